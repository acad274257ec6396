//! Whether an evaluation is accepted at all. That is judged by all the members, and not just by those that are there
//! at the moment, so that a loss delays work and never gets it refused for good.

use super::{Capacities, Job, Node, Queue};
use crate::record::{Demand, Failure, Stamp};

/// A smaller cluster does not outlive the loss of a node, so it keeps no memory for that.
const FEWEST_WITH_A_SPARE: usize = 3;
/// Milliseconds for which a member that has gone is expected back: long enough for a slow reboot.
pub const AWAITED_FOR: Stamp = 10 * 60 * 1000;
/// An evaluation is refused once it has had to start over so often because nodes died. It may be what kills them.
pub const MOST_RESTARTS: u8 = 8;

/// A member that has gone, and whose place no other has taken.
#[derive(Debug, Clone, Copy)]
pub struct Gone {
    pub memory: u64,
    pub since: Stamp,
}

impl Gone {
    pub fn is_awaited_at(&self, time: Stamp) -> bool {
        time < self.since.saturating_add(AWAITED_FOR)
    }
}

/// The members that have gone, as they are seen at one moment.
#[derive(Debug, Clone, Default)]
pub struct Absent {
    pub members: Vec<Gone>,
    pub now: Stamp,
}

/// The members that are there, and those that have gone.
pub(super) struct Roster<'a> {
    pub present: &'a Capacities,
    pub absent: &'a Absent,
}

impl Roster<'_> {
    /// What ends an evaluation of this fit. If nothing does, it starts or waits.
    pub fn refusal(&self, job: &Job, fit: &Queue) -> Option<Failure> {
        if job.restarts >= MOST_RESTARTS {
            return Some(Failure::KeptDying);
        }
        // A fit keeps the members that it began with, so the time that they stay away changes no verdict.
        let mut members = self.with_those_awaited_at(fit.opened);
        // Work that was accepted and has outgrown its forecast may have the spare too. So may a fit from before smaller
        // nodes were added, for which its own node would now be the spare, or from a release that kept none. And members
        // that are away never count against work that the others would accept by themselves.
        let is_accepted = job.has_started
            || job.demand.is_raised
            || could_hold(&fit.first_memories, &job.demand)
            || fit.predates_the_spare
            || accepts(&self.present.0, &job.demand);
        let has_spare = !is_accepted && members.set_spare_aside();
        if let Some((needed, available)) = members.shortfall(&job.demand) {
            return Some(match has_spare {
                true => Failure::TooLargeForALoss { needed, available },
                false => Failure::TooLarge { needed, available },
            });
        }
        let (needed, available) = self.present.shortfall(&job.demand)?;
        let hoped_for = self.with_those_awaited_at(self.absent.now);
        hoped_for.shortfall(&job.demand).map(|_| Failure::Stranded { needed, available })
    }

    /// A [raised](Demand::is_raised) demand is never refused, and waits for nobody. If the members that are there cannot hold it,
    /// it starts on one of them with no memory. That member then reports what the evaluation asks for in its place.
    pub fn waive_if_unheld(&self, job: &mut Job) {
        if job.demand.is_raised && !self.present.could_hold(&job.demand) {
            (job.demand, job.forced) = (Demand { useful_nodes: 1, ..Demand::default() }, Some(1));
        }
    }

    fn with_those_awaited_at(&self, time: Stamp) -> Capacities {
        let awaited = self.absent.members.iter().filter(|gone| gone.is_awaited_at(time));
        Capacities::new(self.present.0.iter().copied().chain(awaited.map(|gone| gone.memory)))
    }
}

impl Capacities {
    /// Leaves out the largest member, if the cluster can outlive its loss.
    fn set_spare_aside(&mut self) -> bool {
        let has_spare = self.0.len() >= FEWEST_WITH_A_SPARE;
        if has_spare {
            self.0.remove(0);
        }
        has_spare
    }

    /// If no gang can hold it: what the gang with the most memory would need, and what it has. Of each member, a gang
    /// can use only as much as its smallest has.
    fn shortfall(&self, demand: &Demand) -> Option<(u64, u64)> {
        let usable = |width: usize| self.0[width - 1].saturating_mul(width as u64);
        let sizes = |width| (super::footprint(demand, width).saturating_mul(width as u64), usable(width));
        let most = || (1..=self.0.len()).max_by_key(|&width| usable(width)).map_or((u64::MAX, 0), sizes);
        (!self.could_hold(demand)).then(most)
    }

    fn could_hold(&self, demand: &Demand) -> bool {
        (1..=self.0.len()).any(|width| self.hold(demand, width))
    }
}

/// What would end a new evaluation of this fit, as soon as admission saw it. With no nodes, everything waits.
pub fn refusal(nodes: &[Node], absent: &Absent, fit: &Queue, demand: Demand) -> Option<Failure> {
    if nodes.is_empty() {
        return None;
    }
    let job = Job::new((fit.fit, fit.submitted), demand);
    Roster { present: &Capacities::of(nodes), absent }.refusal(&job, fit)
}

/// Whether a cluster accepts a new evaluation, if its members have these `memories` for runs.
pub fn accepts(memories: &[u64], demand: &Demand) -> bool {
    let mut members = Capacities::new(memories.iter().copied());
    members.set_spare_aside();
    members.could_hold(demand)
}

/// Whether some gang of members with these `memories` could hold an evaluation, if they had nothing else.
pub fn could_hold(memories: &[u64], demand: &Demand) -> bool {
    Capacities::new(memories.iter().copied()).could_hold(demand)
}
