//! Admission: which waiting evaluations start now, and on which nodes. A pure function.
//!
//! Every node added to a gang adds traffic, and on small machines traffic costs more than arithmetic. So the
//! nodes are divided evenly between the fits, and a fit's share between its evaluations: a lone evaluation is
//! as wide as is useful, and under load gangs are narrow and have their nodes to themselves. Runs share a
//! node only when a fit would otherwise have to wait for what others hold beyond their share.

#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;

use transport::Peer;

use crate::record::{Demand, RunId};
use crate::state::{Decision, Place};

/// A fit that is below its share starts at once, beside runs that cannot be taken back, up to this many.
pub const MOST_RUNS_PER_NODE: usize = 16;
/// A node with many workers takes a run for each this many, since a small evaluation cannot use them all.
const THREADS_PER_RUN: usize = 8;

/// A member that takes work.
#[derive(Debug, Clone)]
pub struct Node {
    pub peer: Peer,
    pub threads: usize,
    pub memory: u64,
    /// Its runs, and the bytes that each holds.
    pub runs: Vec<(RunId, u64)>,
    /// A quiet node is in no new gang, but its memory still counts against a refusal.
    pub answering: bool,
}

/// A waiting evaluation.
#[derive(Debug, Clone, Copy)]
pub struct Job {
    pub place: Place,
    pub attempts: u32,
    pub demand: Demand,
    pub forced: Option<usize>,
}

/// A fit with work.
#[derive(Debug, Clone)]
pub struct Queue {
    /// The first of its waiting evaluations, in order.
    pub jobs: VecDeque<Job>,
    /// All its evaluations that wait or run.
    pub unfinished: usize,
    /// Nodes that its runs take.
    pub held: usize,
    /// Nodes that all its evaluations could use.
    pub wanted: usize,
    /// The cluster's latest run when it was last served.
    pub since: RunId,
}

/// Pairs of nodes that lately could not reach each other, the lower address first.
pub type Cuts = BTreeSet<(SocketAddr, SocketAddr)>;

/// Decides what starts, and what can never fit. `resting` fits have just had their last answer, and a node is
/// kept for the next point of each.
pub fn admit(nodes: Vec<Node>, mut queues: Vec<Queue>, resting: usize, cuts: &Cuts) -> Vec<Decision> {
    let mut capacities: Vec<u64> = nodes.iter().map(|node| node.memory).collect();
    capacities.sort_unstable_by(|a, b| b.cmp(a));
    let nodes: Vec<Node> = nodes.into_iter().filter(|node| node.answering).collect();
    let share = fair_share(&queues, nodes.len());
    let due: usize = queues.iter().map(|queue| queue.held.max(queue.wanted.min(share))).sum();
    let spare = nodes.len().saturating_sub(due + resting);
    let mut cluster = Cluster { nodes, capacities, cuts, spare, reserved: None };
    let mut decisions = Vec::new();

    queues.retain(|queue| !queue.jobs.is_empty() && !cluster.nodes.is_empty());
    while let Some(next) = (0..queues.len()).min_by_key(|&i| (queues[i].held, queues[i].since)) {
        let queue = &mut queues[next];
        let decision = queue.jobs.pop_front().and_then(|job| cluster.decide(job, queue, share));
        match decision {
            Some(decision) => decisions.push(decision),
            None => drop(queues.swap_remove(next)),
        }
    }
    decisions
}

/// The whole nodes that each fit may count on. What a small fit cannot use goes to the others.
fn fair_share(queues: &[Queue], nodes: usize) -> usize {
    let mut wants: Vec<usize> = queues.iter().map(|queue| queue.wanted).collect();
    wants.sort_unstable();
    let mut left = nodes;
    for (served, &want) in wants.iter().enumerate() {
        let share = left / (wants.len() - served);
        if want > share {
            return share.max(1);
        }
        left -= want;
    }
    nodes.max(1)
}

/// Bytes on each node of a gang. They leave room for the tiles of one lost member, or in the narrowest gangs
/// for some of them: a repair that runs out of memory starts over.
fn footprint(demand: &Demand, width: usize) -> u64 {
    let part = demand.bytes.div_ceil(width as u64);
    let heirloom = if width > 1 { part / (width as u64 - 1).max(4) } else { 0 };
    part.saturating_add(heirloom).saturating_add(demand.bytes_per_node)
}

struct Cluster<'a> {
    nodes: Vec<Node>,
    /// The memory of every member, largest first.
    capacities: Vec<u64>,
    cuts: &'a Cuts,
    /// Nodes that are left when every fit has its share. They go to whoever asks first.
    spare: usize,
    reserved: Option<Reservation>,
}

/// Memory kept for the longest-waiting evaluation that did not fit: runs later than `since` must leave
/// `bytes` on each node. When the earlier ones have ended it fits, and until then small work goes on.
#[derive(Clone, Copy)]
struct Reservation {
    since: RunId,
    bytes: u64,
}

impl Cluster<'_> {
    fn decide(&mut self, job: Job, queue: &mut Queue, share: usize) -> Option<Decision> {
        let Job { place, attempts, demand, forced } = job;
        let fits = |width: usize| footprint(&demand, width) <= self.capacities[width - 1];
        let widths = 1..=self.capacities.len();
        let Some(narrowest) = widths.clone().find(|&width| fits(width)) else {
            let width = self.capacities.len();
            let needed = footprint(&demand, width).saturating_mul(width as u64);
            return Some(Decision::TooLarge { place, needed, available: self.capacities.iter().sum() });
        };
        let widest = widths.clone().rfind(|&width| fits(width)).unwrap_or(narrowest);
        // Where it can, a run leaves a tenth of a node's memory, so that small ones can start beside it.
        let leaves_room = |&width: &usize| footprint(&demand, width) <= self.capacities[width - 1] / 10 * 9;
        let roomy = widths.into_iter().find(leaves_room).unwrap_or(widest);
        let due = share.saturating_sub(queue.held);
        let even =
            (due / (queue.jobs.len() + 1)).max(1) + usize::from(queue.unfinished == 1 && self.spare > 0);
        let width = forced.unwrap_or(even.min(demand.useful_nodes).max(roomy));
        let width = width.min(self.nodes.len()).clamp(narrowest, widest);
        // Where memories differ, a width between two that fit may not fit.
        let width = (narrowest..=width).rfind(|&width| fits(width)).unwrap_or(narrowest);
        // On the last scraps of its fit's share it would end long after it could by waiting for its siblings.
        let if_it_waits = (share / queue.unfinished).min(demand.useful_nodes).min(widest);
        if queue.held > 0 && forced.is_none() && 2 * width < if_it_waits {
            return None;
        }

        let entitled = queue.held == 0 || width <= due;
        let spare = self.spare >= width.saturating_sub(due);
        let has_slot = |node: &Node| match (entitled, node.threads / THREADS_PER_RUN) {
            (true, _) => node.runs.len() < MOST_RUNS_PER_NODE,
            (false, runs) => node.runs.len() < runs.max(usize::from(spare)),
        };
        // Better a narrower gang than one that shares its nodes, and goes at the pace of the busiest.
        let least = if forced.is_some() { width } else { width.div_ceil(2).max(narrowest) };
        let idle = self.nodes.iter().filter(|node| node.runs.is_empty()).count();
        let width = if idle >= least { width.min(idle) } else { width };
        let Some(gang) = self.find_gang(&demand, width, least, narrowest, has_slot) else {
            if queue.held == 0 && self.reserved.is_none() {
                self.reserved = Some(Reservation { since: queue.since, bytes: footprint(&demand, width) });
            }
            return None;
        };
        let memory = footprint(&demand, gang.len());
        gang.iter().for_each(|&i| self.nodes[i].runs.push((RunId::MAX, memory)));
        queue.held += gang.len();
        self.spare = self.spare.saturating_sub(gang.len().saturating_sub(due));
        Some(Decision::Start {
            place,
            attempts,
            gang: gang.iter().map(|&i| self.nodes[i].peer.id).collect(),
            memory,
        })
    }

    /// The least loaded `width` nodes with room, or as few as `least`. Cut links may leave only `narrowest`.
    fn find_gang(
        &self,
        demand: &Demand,
        width: usize,
        least: usize,
        narrowest: usize,
        has_slot: impl Fn(&Node) -> bool,
    ) -> Option<Vec<usize>> {
        let has_room = |i: usize, width| self.room(&self.nodes[i]) >= footprint(demand, width);
        let mut open: Vec<usize> =
            (0..self.nodes.len()).filter(|&i| has_slot(&self.nodes[i]) && has_room(i, width)).collect();
        if open.len() < least {
            return None;
        }
        open.sort_by_cached_key(|&i| {
            let node = &self.nodes[i];
            let cuts = self.cuts.iter().filter(|(a, b)| [a, b].contains(&&node.peer.address)).count();
            // A lone node needs no links. In a gang, one badly connected node would shut out the rest.
            (if width > 1 { cuts } else { 0 }, ((node.runs.len() + 1) << 16) / node.threads.max(1))
        });
        let mut gang: Vec<usize> = Vec::with_capacity(width);
        for i in open {
            if gang.len() < width && (self.cuts.is_empty() || !gang.iter().any(|&j| self.is_cut(i, j))) {
                gang.push(i);
            }
        }
        (gang.len() >= narrowest && gang.iter().all(|&i| has_room(i, gang.len()))).then_some(gang)
    }

    fn room(&self, node: &Node) -> u64 {
        let used_after = |since| node.runs.iter().filter(|run| run.0 > since).map(|run| run.1).sum::<u64>();
        let reserved = self.reserved.map_or(0, |Reservation { since, bytes }| bytes + used_after(since));
        node.memory.saturating_sub(used_after(0).max(reserved))
    }

    fn is_cut(&self, i: usize, j: usize) -> bool {
        let (a, b) = (self.nodes[i].peer.address, self.nodes[j].peer.address);
        self.cuts.contains(&(a.min(b), a.max(b)))
    }
}
