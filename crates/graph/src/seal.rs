//! Checksums on the blocks of the check's solution `X`.
//!
//! The probes vouch for `X` as the products read it. A task that reads it later, to take `v'x` say, has no such witness,
//! and a bit that has flipped meanwhile would move the answer in full.

use serde::{Deserialize, Serialize};
use tile::{Cast, Original};

use super::class::{Ran, finish};
use super::failure::Failure;
use super::summary::Summary;

/// The checksum that a tile had when it was finished, if it announced one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal(Option<u64>);

impl Seal {
    /// Finishes a tile, and announces its seal.
    pub fn finish(numbers: Original) -> Ran {
        finish(Summary::Sealed(Self(Some(numbers.checksum()))), numbers)
    }

    /// That of the last of a step's inputs.
    pub fn of_last(inputs: &[&Summary]) -> Self {
        if let Some(&&Summary::Sealed(seal)) = inputs.last() { seal } else { Self(None) }
    }

    /// Fails if the tile has changed. Call it after the tile's use.
    pub fn check(self, tile: &Cast) -> Result<(), Failure> {
        if self.0.is_none_or(|announced| announced == tile.checksum()) {
            Ok(())
        } else {
            Err(Failure::Damaged)
        }
    }
}
