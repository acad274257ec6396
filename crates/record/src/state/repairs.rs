//! What becomes of a run when one of its members dies, stalls, is cut off or must leave.
//!
//! If the others can go on, the member's place falls vacant, and the leader then [names heirs](crate::admission::appoint_heirs)
//! for it. Otherwise the evaluation is queued again.

use std::net::SocketAddr;

use ptg::{Handover, Home, Ownership};
use serde::{Deserialize, Serialize};

use super::State;
use super::runs::{Headway, Underway};
use crate::admission::{Damaged, MOST_RESTARTS, Tenant, footprint};
use crate::record::*;

/// Times that an attempt starts again because of cuts, before it is refused.
const MOST_SPLITS: u8 = 8;
/// A run starts again once the same tiles have outlived this many owners, and it has made no headway meanwhile. They may be what kills them.
const MOST_OWNERS: usize = 8;
/// So many of those deaths weigh as much as one restart.
const OWNERS_A_RESTART: usize = 2;
/// The record does not know how many strands a graph has. Few have more than these on a node.
const STRANDS_FOLLOWED: usize = 256;

/// A lost node. It is the same node if it comes back with either the same address or the same disk.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Loss {
    address: SocketAddr,
    disk: DiskId,
}

impl Loss {
    pub(super) fn is(&self, member: &Member) -> bool {
        self.address == member.peer.address || self.disk == member.disk
    }
}

impl Underway {
    /// The most owners that any of a member's tiles has had since the run's last headway, the member included.
    fn most_owners(&self, id: MemberId) -> usize {
        let ownership = Ownership::new(self.width(), &self.handovers[..]);
        let gone = self.handovers.iter().map(|it| it.from).filter(|&node| node < self.width());
        let homes = gone.flat_map(|node| (0..STRANDS_FOLLOWED).map(move |strand| Home { node, strand }));
        let inherited = homes.filter(|&home| self.gang[ownership.owner(home)].id == id);
        let absolved = &self.handovers[..self.headway.map_or(0, |it| it.handovers)];
        let counts = |owner: &usize| absolved.iter().all(|it| it.from != *owner);
        inherited.map(|home| ownership.owners(home).filter(counts).count()).max().unwrap_or(1)
    }
}

impl State {
    /// Whether [`Command::RepairAnyLosses`](super::Command::RepairAnyLosses) has been applied.
    pub fn repairs_any_losses(&self) -> bool {
        self.repairs_any_losses
    }

    /// The member's runs that would be repaired without it by most of their gang, and did not ask for a gang of their size.
    pub fn runs_that_can_spare(&self, member: MemberId) -> Vec<RunId> {
        let can_spare = |run: &RunId| self.keeps_half(*run) && self.runs[run].task.nodes.is_none();
        self.runs_of(member).filter(can_spare).collect()
    }

    /// The runs that should not wait for a silent member. It may wake at any moment, so they are those that risk nothing
    /// but its share: each heir has room for that. If it `stutters`, a run that cannot be repaired starts again, once.
    pub fn runs_that_need_not_await(&self, member: MemberId, stutters: bool) -> Vec<RunId> {
        let need_not = |&run: &RunId| {
            let (task, at_work) = (&self.runs[&run].task, self.members_of(run).count());
            let doubled = footprint(&task.demand, at_work.div_ceil(2));
            match self.can_repair(run) {
                true => self.keeps_half(run) && self.members_of(run).all(|it| it.profile.memory >= doubled),
                false => stutters && task.splits == 0,
            }
        };
        self.runs_of(member).filter(need_not).collect()
    }

    /// Whether the member, in any incarnation, is one that the run's evaluation has already lost.
    pub fn lost_before(&self, member: &Member, run: RunId) -> bool {
        self.runs.get(&run).is_some_and(|run| self.step(run.place).losses.iter().any(|loss| loss.is(member)))
    }

    /// The runs with a vacant place.
    pub fn damaged_runs(&self) -> Vec<Damaged> {
        let damaged = |(&run, underway): (&RunId, &Underway)| {
            let Underway { place: (fit, _), task, gang, handovers, memory, .. } = underway;
            if self.members_of(run).count() + handovers.len() == gang.len() {
                return None;
            }
            let (series, model) = (self.series(*fit), &self.members_of(run).next()?.profile);
            let is_eligible = |Member { peer, profile, .. }: &&Member| {
                (&profile.build, &profile.arithmetic, profile.bf16)
                    == (&model.build, &model.arithmetic, model.bf16)
                    && !gang.contains(peer)
            };
            Some(Damaged {
                tenant: Tenant { run, owner: series.owner_id(), memory: *memory },
                dataset: series.dataset,
                gang: gang.iter().map(|peer| Some(peer.id).filter(|&id| self.takes_part(id, run))).collect(),
                width: underway.width(),
                handovers: handovers.to_vec(),
                demand: task.demand,
                is_patient: false,
                eligible: self.members().filter(is_eligible).map(|member| member.peer.id).collect(),
            })
        };
        self.runs.iter().filter_map(damaged).collect()
    }

    /// Takes a dead member out of its runs. It counts as lost even to those that had stopped waiting for it.
    pub(super) fn lose_from_runs(&mut self, id: MemberId) {
        let Some(member) = self.member(id).cloned() else { return };
        let is_harmed = |&(&run, underway): &(&RunId, &Underway)| {
            self.takes_part(id, run)
                || self.repairs_any_losses && !member.leaving && underway.gang.contains(&member.peer)
        };
        for run in Vec::from_iter(self.runs.iter().filter(is_harmed).map(|(&run, _)| run)) {
            self.lose_from(run, &member);
        }
    }

    fn lose_from(&mut self, run: RunId, member: &Member) {
        let Underway { place, pardoned, shows_pardoned, .. } = self.runs[&run];
        if !pardoned && !self.lost_before(member, run) {
            self.step_mut(place).losses.push(Loss { address: member.peer.address, disk: member.disk });
        }
        self.step_mut(place).has_pardoned_loss |= shows_pardoned;
        if !self.takes_part(member.peer.id, run) {
            return;
        }
        if !self.repairs_any_losses && self.step(place).losses.len() > 1 {
            self.end(place, Err(Failure::NodesLost));
        } else if self.can_repair(run) {
            self.vacate(run, member.peer.id);
        } else {
            self.restart_after(run, member.peer.id);
        }
    }

    /// Goes on without a member that is alive but cut off, sick, silent or about to stop. That costs time, and is not counted
    /// as a loss.
    pub(super) fn exclude(&mut self, run: RunId, id: MemberId) {
        if !self.takes_part(id, run) {
            return;
        }
        if self.can_repair(run) {
            self.vacate(run, id);
        } else if self.runs[&run].task.splits < MOST_SPLITS {
            self.runs.entry(run).and_modify(|it| it.task.splits += 1);
            self.requeue(run);
        } else {
            self.end(self.runs[&run].place, Err(Failure::CutOff));
        }
    }

    /// Gives a vacant place to its heirs, unless the record has moved on since the leader named them.
    pub(super) fn fill_vacancy(
        &mut self,
        run: RunId,
        handover: Handover,
        joiner: Option<MemberId>,
    ) -> Option<()> {
        let underway = self.runs.get(&run)?;
        let mut gang = underway.gang.to_vec();
        if let Some(id) = joiner {
            gang.push(self.member(id).filter(|it| !it.leaving && !gang.contains(&it.peer))?.peer);
        }
        let is_there =
            |&place: &usize| gang.get(place).map(|it| Some(it.id) == joiner || self.takes_part(it.id, run));
        let is_vacant =
            !is_there(&handover.from)? && underway.handovers.iter().all(|it| it.from != handover.from);
        let names_joiner = joiner.is_none() || handover.heirs.contains(&underway.gang.len());
        (is_vacant && names_joiner && handover.heirs.iter().all(|heir| is_there(heir) == Some(true)))
            .then_some(())?;

        let underway = self.runs.get_mut(&run)?;
        underway.handovers = underway.handovers.iter().cloned().chain([handover]).collect();
        underway.joined += gang.len() - underway.gang.len();
        underway.gang = gang[..].into();
        gang.iter().for_each(|peer| _ = self.touch(peer.id));
        self.touch(joiner?)?.runs.insert(run);
        Some(())
    }

    /// Whether the run could go on without one more member.
    fn can_repair(&self, run: RunId) -> bool {
        let underway = &self.runs[&run];
        let fewest = if self.repairs_any_losses { 2 } else { underway.gang.len() };
        underway.repairable && self.members_of(run).count() >= fewest
    }

    /// Whether it would then still have half as many as it began with.
    fn keeps_half(&self, run: RunId) -> bool {
        self.can_repair(run) && 2 * (self.members_of(run).count() - 1) >= self.runs[&run].width()
    }

    fn vacate(&mut self, run: RunId, id: MemberId) {
        let restarts_left = MOST_RESTARTS.saturating_sub(self.runs[&run].task.restarts).max(1);
        if self.runs[&run].most_owners(id) < MOST_OWNERS.min(OWNERS_A_RESTART * usize::from(restarts_left)) {
            self.touch(id).map(|enrolled| enrolled.runs.remove(&run));
        } else {
            self.restart_after(run, id);
        }
    }

    /// Admission refuses an evaluation after a few restarts. One counts for more if its tiles have outlived many owners, so
    /// an evaluation that kills whoever runs it does no more harm on a wide gang than on a narrow one.
    fn restart_after(&mut self, run: RunId, dead: MemberId) {
        let Some(underway) = self.runs.get_mut(&run) else { return };
        let weight = underway.most_owners(dead).div_ceil(OWNERS_A_RESTART) as u8;
        underway.task.restarts = underway.task.restarts.saturating_add(weight);
        let Underway { place, shows_pardoned, .. } = *underway;
        self.step_mut(place).pardoned_restarts += u32::from(shows_pardoned);
        self.requeue(run);
    }

    pub(super) fn note_headway(&mut self, run: RunId, rank: u64) {
        let is_further = |it: &&mut Underway| it.headway.is_none_or(|before| rank > before.rank);
        if let Some(underway) = self.runs.get_mut(&run).filter(is_further) {
            // The first report shows only where the run stands.
            let handovers = underway.headway.map_or(0, |_| underway.handovers.len());
            underway.headway = Some(Headway { rank, handovers });
        }
    }

    pub(super) fn pardon(&mut self, is_open: bool) {
        for underway in self.runs.values_mut() {
            underway.pardoned = true;
            underway.shows_pardoned |= is_open;
        }
    }
}
