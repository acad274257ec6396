//! When the search for predictors is [confined](method::Job::is_confined), and how a retry lifts that limit.
//!
//! A free search can triple the memory of a node at a hollow edge of the sites, so a large evaluation starts confined, and stays
//! so after a narrow miss. If the limit may be why it fails, it starts afresh without one. That retry is recorded as
//! [`Reason::Crowded`], and the record is all that lifts the limit. A smaller one is confined once it has run out of memory, and
//! the cluster has little more to give. See `journal/decisions/confined-search.md`.

use check::Probes;
use geometry::Sites;
use geometry::stored::FEWEST_STORED;
use method::{Budget, Extent};

use super::attempt::Attempt;
use crate::report::{Reason, Retry};

/// An evaluation starts confined if it has more sites than this.
const MOST_UNCONFINED: usize = 1 << 21;

impl Attempt {
    /// See [`method::Job::is_confined`].
    pub(crate) fn is_confined(&self, sites: usize) -> bool {
        self.starts_confined(sites) && self.lifting_retry().is_none()
    }

    /// Whether a [frugal](super::attempt::Memory::is_frugal) attempt on these `sites` may need less than this one. In a solid, what
    /// is near a node's own sites is all the rest.
    pub(super) fn could_be_frugal(&self, sites: &Sites) -> bool {
        let would_change =
            !self.starts_confined(sites.len()) && self.lifting_retry().is_none() || self.maps();
        would_change
            && !self.memory.is_frugal
            && self.has_hierarchy()
            && sites.len() >= FEWEST_STORED
            && Extent::of(sites) != Extent::Cloud
    }

    /// What follows this confined attempt: a free search, with the budget and the probes of a first attempt.
    pub(super) fn unconfined(self) -> Self {
        self.after(Reason::Crowded)
            .with(|it| (it.accuracy.budget, it.accuracy.probes) = (Budget::Predicted, Probes::USUAL))
    }

    /// The retries that count against its method. Those of a confined search no longer do once its limit is lifted.
    pub(super) fn counted_retries(&self, sites: usize) -> &[Retry] {
        let lifted = self.lifting_retry().filter(|_| self.starts_confined(sites));
        &self.progress.retries[lifted.map_or(0, |nth| nth + 1)..]
    }

    fn starts_confined(&self, sites: usize) -> bool {
        self.has_hierarchy() && (sites > MOST_UNCONFINED || self.memory.is_frugal || self.overrides.confines)
    }

    fn lifting_retry(&self) -> Option<usize> {
        self.progress.retries.iter().position(|retry| retry.reason == Reason::Crowded)
    }
}
