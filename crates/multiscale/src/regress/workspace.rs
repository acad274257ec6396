//! The memory that regressions are done in.

use tile::{Bordered, QUADS_IN_PANEL};

use super::foresight::Foresight;

/// A block with this many quads of predictors takes twenty times as long as a usual one.
pub(super) const MOST_PREDICTORS: usize = 320;

/// What one worker regresses in. Most of a [workspace](graph::WORKSPACE_BYTES) is for the covariances that it reads, which
/// are in the matrix's own store.
pub(crate) struct Workspace {
    pub(super) foresight: Foresight,
    pub(super) bordered: Bordered,
}

impl Default for Workspace {
    fn default() -> Self {
        Self { foresight: Foresight::default(), bordered: Bordered::new(MOST_PREDICTORS / QUADS_IN_PANEL) }
    }
}
