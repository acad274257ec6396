//! The memory that regressions are done in.

use tile::{Bordered, QUADS_IN_PANEL};

use super::foresight::Foresight;

/// A block with this many quads of predictors takes twenty times as long as a usual one. The second number is for an attempt that
/// [insists](method::Job::insists), and for a [solid in time](crate::solid). In a solid, every 90 more leave a tenth of the error.
pub(crate) const MOST_PREDICTORS: [usize; 2] = [320, 640];

/// What one worker regresses in. Most of a [workspace](graph::WORKSPACE_BYTES) is for the covariances that it reads, which
/// are in the matrix's own store.
pub(crate) struct Workspace {
    pub(super) foresight: Foresight,
    pub(super) bordered: Bordered,
    pub(super) most_predictors: usize,
}

impl Workspace {
    fn new(most_predictors: usize) -> Self {
        let bordered = Bordered::new(most_predictors / QUADS_IN_PANEL);
        Self { foresight: Foresight::default(), bordered, most_predictors }
    }

    /// Sets its [limit](MOST_PREDICTORS).
    pub fn suit(&mut self, insists: bool) {
        let most = MOST_PREDICTORS[usize::from(insists)];
        if most != self.most_predictors {
            *self = Self::new(most);
        }
    }
}

impl Default for Workspace {
    fn default() -> Self {
        Self::new(MOST_PREDICTORS[0])
    }
}
