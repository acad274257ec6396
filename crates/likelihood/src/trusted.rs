//! What the check takes on trust: the data, the model, and all that a node has worked out from them before the graph.
//!
//! A number that changes there is wrong for the factor and for the check alike, so no probe can show it. Each is therefore
//! [sealed](tile::Sealed) when it is made. A copy gets a seal of its own, so whatever it was copied from is looked at too.
//! Every node does that after its last task, and the one that judges looks again at what its judgement has read.

use std::sync::Arc;

use check::Setting;
use method::Factor;
use problem::setup::Setup;
use problem::{Source, Targets};
use queries::map::Mapping;
use tile::{Intact, Sealed};

use crate::policy::Attempt;

/// Those of one attempt, on one node.
pub(crate) struct Trusted {
    /// The rows as they were read, and then as a screening has mended them and as the model has placed them, if those differ.
    pub sources: Vec<Arc<Source>>,
    pub attempt: Arc<Sealed<Attempt>>,
    pub setup: Arc<Setup>,
    pub setting: Arc<Sealed<Setting>>,
    pub factor: Arc<dyn Factor>,
    pub targets: Option<Arc<Targets>>,
    pub mapping: Option<Arc<Mapping>>,
}

impl Intact for Trusted {
    fn is_intact(&self) -> bool {
        self.is_intact_with(|factor| factor.is_intact())
    }
}

impl Trusted {
    /// Whether all that a verdict reads is intact. Of the factor that is only its order, and hints for later evaluations.
    pub fn is_intact_for_verdict(&self) -> bool {
        self.is_intact_with(|factor| factor.order().is_intact())
    }

    /// If it is not, the problem is [marked](crate::Problem::is_damaged), so that no later attempt is given it.
    fn is_intact_with(&self, of_factor: impl FnOnce(&dyn Factor) -> bool) -> bool {
        let Self { sources, attempt, setup, setting, factor, targets, mapping } = self;
        let is_intact = sources.is_intact()
            && attempt.is_intact()
            && setup.is_intact()
            && setting.is_intact()
            && of_factor(&**factor)
            && targets.is_intact()
            && mapping.is_intact();
        if !is_intact {
            sources[0].condemn();
        }
        is_intact
    }
}
