//! The memory that regressions are done in.

use tile::{Bordered, QUADS_IN_PANEL};

use super::nearby::Made;

/// A block with this many quads of predictors takes twenty times as long as a usual one.
pub(super) const MOST_PREDICTORS: usize = 320;

/// What one worker regresses in.
pub(crate) struct Workspace {
    pub(super) made: Made,
    pub(super) bordered: Bordered,
}

impl Workspace {
    /// What the covariances may take before they are dropped and made again. The rest of a
    /// [workspace](graph::WORKSPACE_BYTES) is for the factor, the tables, and the covariances of one more block.
    pub(super) const MOST_QUAD_BYTES: usize = 96 << 20;
}

impl Default for Workspace {
    fn default() -> Self {
        Self {
            made: Made::with_room(2 * Self::MOST_QUAD_BYTES),
            bordered: Bordered::new(MOST_PREDICTORS / QUADS_IN_PANEL),
        }
    }
}
