//! Checksums on the blocks of the check's solution `X`.
//!
//! The probes vouch for `X` as the products read it. A task that reads it later, to take `v'x` say, has no such witness,
//! and a bit that has flipped meanwhile would move the answer in full.

use serde::{Deserialize, Serialize};
use tile::Cast;

use super::failure::Failure;

/// The checksum that a tile had when it was finished, if it announced one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seal(pub(crate) Option<u64>);

impl Seal {
    /// Fails if the tile has changed. Call it after the tile's use.
    pub fn check(self, tile: &Cast) -> Result<(), Failure> {
        if self.0.is_none_or(|announced| announced == tile.checksum()) {
            Ok(())
        } else {
            Err(Failure::Damaged)
        }
    }
}
