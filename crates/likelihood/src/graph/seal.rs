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
    pub(crate) fn finish(numbers: Original) -> Ran {
        Self::finish_with(numbers.checksum(), numbers)
    }

    /// The same with a checksum of only the numbers that matter, for a tile that is too large to be read whole each time.
    pub(crate) fn finish_with(checksum: u64, numbers: Original) -> Ran {
        finish(Summary::Sealed(Self(Some(checksum))), numbers)
    }

    /// That of the last of a step's inputs.
    pub(crate) fn of_last(inputs: &[&Summary]) -> Self {
        if let Some(&&Summary::Sealed(seal)) = inputs.last() { seal } else { Self(None) }
    }

    /// Fails if the tile has changed. Call it after the tile's use.
    pub(crate) fn check(self, tile: &Cast) -> Result<(), Failure> {
        self.check_with(|| tile.checksum())
    }

    /// The same for a tile that was [finished with](Self::finish_with) a checksum of its own kind.
    pub(crate) fn check_with(self, checksum: impl FnOnce() -> u64) -> Result<(), Failure> {
        if self.0.is_none_or(|announced| announced == checksum()) { Ok(()) } else { Err(Failure::Damaged) }
    }
}
