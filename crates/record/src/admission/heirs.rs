//! Who takes over the work of a member that has gone from a run. A pure function.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ptg::{Handover, USUAL_STRANDS};

use super::decision::Decision;
use super::{MOST_RUNS_PER_NODE, Node, Tenant};
use crate::record::{DatasetId, Demand, MemberId};

/// More heirs than these would each have too little to matter, and every member is told of all of them.
const MOST_HEIRS: usize = 32;
/// A node that has yet to load the dataset joins a run only for a share of at least this many milliseconds.
const WORTH_A_COLD_START: u64 = 5_000;

/// A run that goes on without some members, whose work nobody has been given yet.
#[derive(Debug, Clone)]
pub struct Damaged {
    /// The run, and what it has on each of its nodes.
    pub tenant: Tenant,
    pub dataset: DatasetId,
    /// The member in each place of the gang, if it still takes part.
    pub gang: Vec<Option<MemberId>>,
    /// How many of the places it began with.
    pub width: usize,
    pub handovers: Vec<Handover>,
    pub demand: Demand,
    /// The members that may join it. They have never been in it, and compute the same bits.
    pub eligible: Vec<MemberId>,
    /// Whether it waits for a node to join, if its members lack room or are too few. The [leader](super::History::time_vacancies) says so.
    pub is_patient: bool,
}

/// Names heirs for every vacant place. Only nodes that answer inherit, so the loss of a rack is repaired once, and not
/// handed from one of its dead machines to the next.
pub fn appoint_heirs(runs: Vec<Damaged>, nodes: &mut [Node]) -> Vec<Decision> {
    let mut nodes = BTreeMap::from_iter(nodes.iter_mut().map(|node| (node.peer.id, node)));
    let mut decisions = Vec::new();
    for mut damaged in runs {
        let run = damaged.tenant.run;
        // All that remain are leaving the cluster, and take no more work.
        if !damaged.gang.iter().flatten().any(|member| nodes.contains_key(member)) {
            decisions.push(Decision::Recall(run));
        }
        while let Some(handover) = damaged.next_handover(&mut nodes) {
            damaged.handovers.push(handover.clone());
            let joiner = damaged.gang[handover.heirs[0]].filter(|member| damaged.eligible.contains(member));
            damaged.eligible.retain(|&member| Some(member) != joiner);
            decisions.push(Decision::HandOver { run, handover, joiner });
        }
    }
    decisions
}

/// The memory of a node that nothing has claimed.
fn free(node: &Node) -> u64 {
    node.runs.iter().map(|it| it.memory).chain([node.occupied]).fold(node.memory, u64::saturating_sub)
}

impl Damaged {
    fn next_handover(&mut self, nodes: &mut BTreeMap<MemberId, &mut Node>) -> Option<Handover> {
        let is_vacant =
            |&place: &usize| self.gang[place].is_none() && self.handovers.iter().all(|it| it.from != place);
        let from = (0..self.gang.len()).find(is_vacant)?;
        let answers =
            |&place: &usize| self.gang[place].and_then(|id| nodes.get(&id)).is_some_and(|it| it.answering);
        let mut heirs = Vec::from_iter((0..self.gang.len()).filter(answers));
        heirs.first()?;
        // Neighbours in the gang have neighbouring sites, and so already hold much of what the work reads.
        let is_slow = |place: usize| self.gang[place].is_some_and(|id| !nodes[&id].is_sound());
        heirs.sort_by_cached_key(|&place| (is_slow(place), self.strands_of(place), place.abs_diff(from)));
        let (count, node_at) = (heirs.len(), |place: usize| self.gang[place].and_then(|id| nodes.get(&id)));
        let has_room = |place: usize, heirs: usize, copies: usize| {
            let strands = copies * (self.strands_of(place) + self.strands_of(from).div_ceil(heirs));
            node_at(place).is_some_and(|node| self.bytes_of(strands) <= free(node) + self.tenant.memory)
        };
        // A gang never grows again, so it should not shrink to members that would have no room for spares after the next loss.
        let copies = 1 + usize::from(ptg::calls_for_spares(self.handovers.len() + 2, self.width));
        let is_crowded = !heirs.iter().all(|&place| has_room(place, count, copies));
        // Those that have no room for a part leave it to those that have, as long as that takes none of these beyond its own.
        let roomy = |count: &usize| heirs.iter().filter(|&&place| has_room(place, *count, 1)).count();
        let is_cramped = |place: usize, count: usize| !has_room(place, count, 1);
        let able = (1..count).rfind(|count| roomy(count) >= *count).filter(|_| roomy(&count) < count);
        if let Some(able) = able {
            heirs.retain(|&place| !is_cramped(place, able));
        }
        if let Some(joiner) = self.joiner(nodes, is_crowded) {
            // A member that has other runs does not idle while the joiner works.
            heirs.retain(|&place| {
                let would_idle = node_at(place).is_some_and(|node| node.runs.len() == 1);
                would_idle && self.strands_of(place) <= USUAL_STRANDS && has_room(place, count + 1, 1)
            });
            nodes.get_mut(&joiner)?.runs.push(self.tenant);
            heirs.insert(0, self.gang.len());
            self.gang.push(Some(joiner));
        } else if (is_crowded || self.hangs_by_one()) && self.is_patient {
            return None;
        }
        heirs.truncate(MOST_HEIRS);
        Some(Handover { from, heirs })
    }

    /// Whether it has had losses before, and the next would take all its work.
    pub(super) fn hangs_by_one(&self) -> bool {
        self.gang.iter().flatten().count() == 1 && !self.handovers.is_empty()
    }

    /// About how many strands of the work a place has.
    fn strands_of(&self, place: usize) -> usize {
        let dealt = self.handovers.iter().flat_map(|it| it.heirs.iter().cycle().take(USUAL_STRANDS));
        USUAL_STRANDS * usize::from(place < self.width) + dealt.filter(|&&heir| heir == place).count()
    }

    /// The memory that a node needs for so many strands.
    fn bytes_of(&self, strands: usize) -> u64 {
        let of_each = self.demand.bytes / (self.width * USUAL_STRANDS) as u64;
        of_each.saturating_mul(strands as u64).saturating_add(self.demand.bytes_per_node)
    }

    /// Milliseconds of work in one place's share.
    pub(super) fn share(&self) -> u64 {
        self.demand.work / self.width as u64
    }

    /// A node that could begin soon enough to be of use, and has fewer runs than some member. A run takes any node with room if
    /// it might otherwise lose all its work: because it `is_crowded`, or at the next loss because it has one member left.
    fn joiner(&self, nodes: &BTreeMap<MemberId, &mut Node>, is_crowded: bool) -> Option<MemberId> {
        let is_warm = |node: &Node| node.datasets.contains(&self.dataset);
        let is_alone = self.gang.iter().flatten().count() == 1;
        let members = self.gang.iter().flatten().filter_map(|id| nodes.get(id));
        let most_runs = members.map(|node| node.runs.len()).max()?;
        let suits = |node: &Node| {
            let has_room = self.tenant.memory <= free(node) && node.runs.len() < MOST_RUNS_PER_NODE;
            let is_quick =
                node.runs.len() < most_runs && (is_warm(node) || self.share() >= WORTH_A_COLD_START);
            node.answering && node.is_sound() && has_room && (is_quick || is_alone || is_crowded)
        };
        let suited = self.eligible.iter().filter_map(|id| nodes.get(id)).filter(|node| suits(node));
        suited
            .min_by_key(|node| (node.runs.len(), Reverse((is_warm(node), node.threads))))
            .map(|node| node.peer.id)
    }
}
