//! Choosing the nodes of one gang.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use itertools::Itertools;

use super::division::LIGHT_TO_A_NODE;
use super::{Capacities, Claim, Cuts, Job, Node, Queue, Tenant, moves, rates, shares};
use crate::record::{Demand, FitId, MemberId, OwnerId, RunId};
use crate::share_of;

/// A fit that is below its share starts at once, beside runs that cannot be taken back, up to this many.
pub const MOST_RUNS_PER_NODE: usize = 16;
/// A run keeps up to this many of a node's workers busy, and only one if its work is light. The rest are idle.
const THREADS_PER_RUN: usize = 8;
/// In a gang, a node behind a slow link counts as this many times slower than it computes.
const DISTANCE_PENALTY: f64 = 4.0;
/// A run is quick if it is expected to end within this many milliseconds.
const QUICK: u64 = 10_000;
/// A long run gives way only if that gains this many times the length of the evaluation that waits.
const LEAST_GAIN: u64 = 4;

/// A gang's members, the bytes that it has on each, and their shares of the work.
type Gang = (Vec<MemberId>, u64, Vec<u16>);

/// Bytes on each node of a gang. They leave room for the tiles of one lost member, or in the narrowest gangs
/// for some of them: a repair that runs out of memory starts over.
pub fn footprint(demand: &Demand, width: usize) -> u64 {
    let part = demand.bytes.div_ceil(width as u64);
    let inherited = if width > 1 { part / (width as u64 - 1).max(4) } else { 0 };
    let spared = if width == 1 { demand.spared_alone } else { 0 };
    part.saturating_add(inherited).saturating_add(demand.bytes_per_node).saturating_sub(spared)
}

/// With fewer nodes than these to choose from, an evaluation waits.
fn fewest_open(job: &Job, widths: &RangeInclusive<usize>) -> usize {
    if job.forced.is_some() { *widths.end() } else { widths.end().div_ceil(2).max(*widths.start()) }
}

/// Which nodes an evaluation may start on.
#[derive(Clone, Copy, PartialEq)]
pub enum Access {
    /// Any: both its fit and its owner are within their shares.
    Anywhere,
    /// Those that no other analyst uses: its owner has more fits than nodes. A quick one may also join any run of its owner,
    /// since a node divides its workers between analysts, and not between runs.
    BesideOwnRuns,
    /// Only idle ones: its fit has its share already.
    Idle,
}

/// The nodes that answer, with what has been promised on them so far.
pub struct Cluster<'a> {
    pub nodes: Vec<Node>,
    /// For each node, the fit and the owner that it is kept for, until that fit's next evaluation starts.
    kept: Vec<Option<(FitId, OwnerId)>>,
    /// For each node, the fits that [keep it](moves::settle) for their next evaluations, whether or not they run now.
    seated: Vec<Vec<FitId>>,
    /// For each node, those of its runs that use little of it.
    light: Vec<Light>,
    /// All the fits that have a last gang, and no run at present.
    returning: BTreeSet<FitId>,
    /// How long the points of each fit take, and the fit of each run.
    lengths: BTreeMap<FitId, Duration>,
    fits: BTreeMap<RunId, FitId>,
    cuts: &'a Cuts,
    reserved: Option<Reservation>,
    /// The nodes that the evaluation in hand keeps away from.
    shunned: BTreeSet<usize>,
    /// Runs to recall. Their memory is counted on only once they have gone.
    pub giving_way: BTreeSet<RunId>,
    /// Runs to recall before the latest gang starts, since it has their memory.
    pub displaced: Vec<RunId>,
}

/// How many of a node's runs are [light](super::Want::is_light).
#[derive(Clone, Copy, Default)]
struct Light {
    runs: usize,
    /// Those with which all the work of their fits is light. The rest are of batches, which keep a node busy.
    fits: usize,
}

impl Light {
    fn count(&mut self, job: &Job, queue: &Queue) {
        self.runs += usize::from(job.want().is_light());
        self.fits += usize::from(job.want().is_light() && queue.want.is_light());
    }
}

/// Room kept for the longest-waiting evaluation that did not fit: runs later than `since` must leave
/// `bytes` on each node, and a place among its runs. When the earlier ones have ended it fits.
#[derive(Clone, Copy)]
struct Reservation {
    since: RunId,
    owner: OwnerId,
    bytes: u64,
    /// The earlier runs alone still keep it from starting. Until they no longer do, quick runs may use its memory,
    /// which delays it by one of those at most.
    is_blocked: bool,
}

impl<'a> Cluster<'a> {
    pub(super) fn new(nodes: Vec<Node>, claims: &[Claim], cuts: &'a Cuts) -> Self {
        let heavy = claims.iter().filter(|claim| !claim.queue.want.is_light());
        let seats =
            heavy.flat_map(|claim| claim.seats.iter().map(move |&node| (node, claim))).into_group_map();
        let resting = |node: &Node| seats.get(&node.peer.id).into_iter().flatten().filter(|it| it.held == 0);
        let returning = nodes.iter().flat_map(resting).map(|claim| claim.queue.fit).collect();
        let of_node = |node: &Node| {
            let came_last = |&(fit, _): &(FitId, _)| node.last_tenant.is_some_and(|it| it.0 == fit);
            resting(node).map(|claim| (claim.queue.fit, claim.queue.owner)).max_by_key(came_last)
        };
        let kept = nodes.iter().map(of_node).collect();
        let seated =
            |node: &Node| seats.get(&node.peer.id).into_iter().flatten().map(|it| it.queue.fit).collect();
        let seated = nodes.iter().map(seated).collect();
        let queues = claims.iter().map(|claim| &claim.queue);
        let running = queues.flat_map(|queue| queue.running.iter().map(move |it| (it.run, (&it.job, queue))));
        let running = BTreeMap::from_iter(running);
        let mut light = vec![Light::default(); nodes.len()];
        for (light, node) in light.iter_mut().zip(&nodes) {
            let runs = node.runs.iter().filter_map(|tenant| running.get(&tenant.run));
            runs.for_each(|(job, queue)| light.count(job, queue));
        }
        Self {
            nodes,
            kept,
            seated,
            light,
            returning,
            lengths: claims.iter().map(|claim| (claim.queue.fit, claim.queue.length)).collect(),
            fits: running.iter().map(|(&run, (_, queue))| (run, queue.fit)).collect(),
            cuts,
            reserved: None,
            shunned: BTreeSet::new(),
            giving_way: BTreeSet::new(),
            displaced: Vec::new(),
        }
    }

    /// Keeps the next gang off some nodes, if the rest can hold this `demand`. It then returns what they have.
    pub(super) fn shun(&mut self, demand: &Demand, is_unfit: impl Fn(&Node) -> bool) -> Option<Capacities> {
        self.shunned.clear();
        let unfit = BTreeSet::from_iter((0..self.nodes.len()).filter(|&i| is_unfit(&self.nodes[i])));
        unfit.first()?;
        let rest = Capacities::of(self.nodes.iter().filter(|node| !is_unfit(node)));
        rest.widths(demand)?;
        self.shunned = unfit;
        Some(rest)
    }

    /// Whether an evaluation is kept out by the fits that its own is [patient](Queue::is_patient) with, even without any others.
    pub fn is_to_wait(&self, job: &Job, queue: &Queue, widths: RangeInclusive<usize>) -> bool {
        let is_borne = |it: &&Tenant| self.fits.get(&it.run).is_none_or(|&fit| self.bears_with(queue, fit));
        let left = |node: &Node| {
            let borne = node.runs.iter().filter(is_borne).map(|it| it.memory);
            borne.chain([self.spared_on(node, queue)]).fold(node.memory, u64::saturating_sub)
        };
        queue.is_patient && self.widest_within(left, job, &widths).is_none()
    }

    fn bears_with(&self, queue: &Queue, other: FitId) -> bool {
        let is_long = self.lengths.get(&other).is_some_and(|&length| length >= queue.patient_from);
        queue.is_patient && other != queue.fit && is_long
    }

    /// The memory of a node that a fit leaves to another which is between two points.
    fn spared_on(&self, node: &Node, queue: &Queue) -> u64 {
        let is_spared = |other| self.bears_with(queue, other) && self.returning.contains(&other);
        node.last_tenant.filter(|it| is_spared(it.0)).map_or(0, |it| it.1)
    }

    /// The widest of its `widths` on which an evaluation could start, if the nodes had this `room`.
    fn widest_within(
        &self,
        room: impl Fn(&Node) -> u64,
        job: &Job,
        widths: &RangeInclusive<usize>,
    ) -> Option<usize> {
        let usable = (0..self.nodes.len()).filter(|i| !self.shunned.contains(i));
        let left = Capacities::new(usable.map(|i| room(&self.nodes[i])));
        (fewest_open(job, widths)..=left.0.len().min(*widths.end()))
            .rfind(|&width| left.hold(&job.demand, width))
    }

    /// Keeps room for an evaluation that waits, unless an earlier one does. It is for the widest of its `widths` that the earlier
    /// runs leave room for, so that a long run on a few nodes does not let quick ones pass on all the others.
    pub fn reserve(&mut self, job: &Job, &Queue { since, owner, .. }: &Queue, widths: RangeInclusive<usize>) {
        if self.reserved.is_some() {
            return;
        }
        let left_by_earlier = |node: &Node| {
            let earlier = node.runs.iter().filter(|it| it.run <= since).map(|it| it.memory);
            earlier.fold(node.memory, u64::saturating_sub)
        };
        let possible = self.widest_within(left_by_earlier, job, &widths);
        let bytes = footprint(&job.demand, possible.unwrap_or(*widths.end()));
        self.reserved = Some(Reservation { since, owner, bytes, is_blocked: possible.is_none() });
    }

    /// An analyst's runs on a node are prepared a few at a time, and the rest hold memory that they do not use. Those
    /// give way to an evaluation of another `owner`, if it then fits. The oldest on each node goes on, until it is overdue.
    pub fn make_way(&mut self, owner: OwnerId, demand: &Demand, width: usize) {
        let mut idle = BTreeSet::new();
        for node in &self.nodes {
            let preparing =
                || node.runs.iter().filter(|it| it.owner != owner && node.preparing.contains(&it.run));
            let is_behind =
                |it: &&Tenant| preparing().any(|other| other.owner == it.owner && other.run < it.run);
            idle.extend(
                preparing().filter(|it| is_behind(it) || node.overdue.contains(&it.run)).map(|it| it.run),
            );
        }
        let would_fit = |node: &&Node| {
            let staying =
                node.runs.iter().filter(|it| !idle.contains(&it.run)).map(|it| it.memory).sum::<u64>();
            staying.saturating_add(footprint(demand, width)) <= node.memory
        };
        if self.nodes.iter().filter(would_fit).count() >= width {
            self.giving_way.append(&mut idle);
        }
    }

    /// Takes a gang for a short evaluation that other analysts' [long runs](Node::yielding) alone keep out. Those that no
    /// longer fit are [displaced](Self::displaced).
    pub fn take_from_long_runs(
        &mut self,
        job: &Job,
        queue: &Queue,
        widths: RangeInclusive<usize>,
    ) -> Option<Gang> {
        let least_gain = (job.demand.work / *widths.end() as u64).saturating_mul(LEAST_GAIN);
        let (bytes, mut long, mut open) =
            (footprint(&job.demand, *widths.end()), BTreeMap::<_, Vec<_>>::new(), 0);
        for (i, node) in self.nodes.iter().enumerate() {
            let mut left = node.memory;
            for &(run, gain) in node.yielding.iter().filter(|(_, gain)| *gain > least_gain) {
                if let Some(&tenant) = node.runs.iter().find(|it| it.run == run && it.owner != queue.owner) {
                    long.entry((gain, run)).or_default().push((i, tenant));
                    left = left.saturating_sub(tenant.memory);
                }
            }
            open += usize::from(bytes <= left.max(node.small_lane) && !self.shunned.contains(&i));
        }
        if long.is_empty() || open >= fewest_open(job, &widths) {
            return None;
        }
        for &(i, tenant) in long.values().flatten() {
            self.nodes[i].runs.retain(|it| it.run != tenant.run);
        }
        let taken = self.take_gang(job, queue, widths, Access::Anywhere);
        for ((_, run), places) in long {
            let lacks_room = |&(i, tenant): &(usize, Tenant)| {
                let node = &self.nodes[i];
                taken.as_ref().is_some_and(|(gang, ..)| gang.contains(&node.peer.id))
                    && (node.used_after(0) + tenant.memory > node.memory
                        || node.runs.len() >= MOST_RUNS_PER_NODE)
            };
            if places.iter().any(lacks_room) {
                self.displaced.push(run);
            } else {
                places.into_iter().for_each(|(i, tenant)| self.nodes[i].runs.push(tenant));
            }
        }
        taken
    }

    /// Takes the fastest gang with one of these `widths`.
    pub fn take_gang(
        &mut self,
        job: &Job,
        queue: &Queue,
        widths: RangeInclusive<usize>,
        access: Access,
    ) -> Option<Gang> {
        let (narrowest, width) = (*widths.start(), *widths.end());
        let is_known = job.demand.work > 0 || job.want().is_light();
        let is_quick = is_known && job.demand.work / width as u64 <= QUICK;
        let room_on = |i: usize| self.room(i, queue, is_quick);
        let has_room = |i: usize| !self.shunned.contains(&i) && room_on(i) >= footprint(&job.demand, width);
        let may_use = |i: usize| self.has_slot(i, queue) && self.may_use(i, (job, queue), access, is_quick);
        let open = (0..self.nodes.len()).filter(|&i| may_use(i) && has_room(i));
        let mut open = Vec::from_iter(open);
        if open.len() < fewest_open(job, &widths) {
            return None;
        }
        // A narrower gang needs more of each member. A fast node that lacks that would head the gang, and let no width fit.
        while (1..width).contains(&open.len()) {
            let count = open.len();
            let least = footprint(&job.demand, count).min(footprint(&job.demand, 1));
            open.retain(|&i| room_on(i) >= least);
            if open.len() == count {
                break;
            }
        }
        let mut gang = self.best_connected(open, queue, width, footprint(&job.demand, width));

        // A gang goes at the pace of its slowest member, so it is widened only while that makes it faster, or lets it last.
        // Work that starts again finds its share in use by those who lost less, and by their heirs. It joins them, with less to do there.
        let joins_in = job.has_started && job.demand.takes_shares && access == Access::Anywhere;
        let pace =
            |i| if joins_in { self.pace_beside(i, 0, gang.len()) } else { self.pace(i, queue, gang.len()) };
        let (mut room, mut slowest, mut best) = (u64::MAX, u64::MAX, None);
        for (&i, width) in gang.iter().zip(1..) {
            (room, slowest) = (room.min(room_on(i)), slowest.min(pace(i)));
            if width >= narrowest && room >= footprint(&job.demand, width) {
                let pace = if job.forced.is_some() { 1 } else { slowest };
                let lasts = width >= job.narrowest_that_lasts();
                best = best.max(Some(((lasts, pace * width as u64), Reverse(width))));
            }
        }
        gang.truncate(best?.1.0);

        if job.demand.takes_shares {
            gang = self.in_places(&gang, job, queue);
        }
        let members = Vec::from_iter(gang.iter().map(|&i| &self.nodes[i]));
        let speeds = (rates::expected(&members, queue.dataset).into_iter().zip(&gang))
            .map(|(worker, &i)| worker * self.nodes[i].threads as f64 / (self.weight_of_runs(i) + 1) as f64);
        let room = gang.iter().map(|&i| room_on(i)).min()?;
        let fresh = shares::divide(&job.demand, &Vec::from_iter(speeds), room);
        let is_measured = members.iter().any(|node| node.rate.is_some_and(|it| it.dataset == queue.dataset));
        let stayed = members.iter().zip(&queue.last_gang).filter(|(node, id)| node.peer.id == **id).count();
        let is_same_gang = gang.len() == queue.last_gang.len() && 2 * stayed > gang.len();
        let last =
            is_same_gang.then(|| shares::keep(&job.demand, queue, is_measured.then_some(&fresh.0), room));
        let (shares, memory) = last.flatten().unwrap_or(fresh);
        for &i in &gang {
            self.nodes[i].runs.push(Tenant { run: RunId::MAX, owner: queue.owner, memory });
            self.light[i].count(job, queue);
            self.seated[i].extend((!queue.want.is_light()).then_some(queue.fit));
        }
        self.returning.remove(&queue.fit);
        self.kept.iter_mut().for_each(|kept| _ = kept.take_if(|(fit, _)| *fit == queue.fit));
        Some((gang.iter().map(|&i| self.nodes[i].peer.id).collect(), memory, shares))
    }

    /// A member keeps what it has worked out for its place in the gang, so places should not move.
    fn in_places(&self, gang: &[usize], job: &Job, queue: &Queue) -> Vec<usize> {
        let chosen = BTreeMap::from_iter(gang.iter().map(|&i| (self.nodes[i].peer.id, i)));
        let has_had_places = queue.ended() > 0 || job.has_started;
        let last = if has_had_places { &queue.last_gang[..] } else { &[] };
        moves::in_places(last, &Vec::from_iter(chosen.keys().copied())).iter().map(|id| chosen[id]).collect()
    }

    /// Up to `width` of the `open` nodes that reach each other: the fastest first, and of those the warmest.
    fn best_connected(&self, mut open: Vec<usize>, queue: &Queue, width: usize, bytes: u64) -> Vec<usize> {
        let last_gang = BTreeSet::from_iter(&queue.last_gang);
        open.sort_by_cached_key(|&i| {
            let node = &self.nodes[i];
            let cuts = self.cuts.iter().filter(|(a, b)| [a, b].contains(&&node.peer.address)).count();
            // A node that another fit is about to give up is better than one that it keeps.
            let seat = (self.seated[i].contains(&queue.fit), self.seated[i].is_empty());
            let warmth = (seat, last_gang.contains(&node.peer.id), node.datasets.contains(&queue.dataset));
            // A lone node needs no links. In a gang, one badly connected node would shut out the rest.
            let cuts = if width > 1 { cuts } else { 0 };
            let would_wait =
                node.occupied > 0 && node.occupied.saturating_add(node.used_after(0) + bytes) > node.memory;
            (
                cuts,
                would_wait,
                Reverse((self.pace(i, queue, width), warmth)),
                node.runs.len(),
                node.datasets.len(),
            )
        });
        let mut gang: Vec<usize> = Vec::with_capacity(width);
        for i in open {
            if gang.len() < width && (self.cuts.is_empty() || !gang.iter().any(|&j| self.is_cut(i, j))) {
                gang.push(i);
            }
        }
        gang
    }

    /// How fast a new run of a fit would go on a node, in thousandths of a worker.
    fn pace(&self, i: usize, queue: &Queue, width: usize) -> u64 {
        // Light runs spread out, so each counts in full for another.
        let runs = if queue.want.is_light() { self.nodes[i].runs.len() } else { self.weight_of_runs(i) };
        self.pace_beside(i, runs + usize::from(self.is_kept_from(i, queue)), width)
    }

    /// The same beside a `load` of so many runs.
    fn pace_beside(&self, i: usize, load: usize, width: usize) -> u64 {
        let node = &self.nodes[i];
        let speed = node.speed / if node.is_distant && width > 1 { DISTANCE_PENALTY } else { 1.0 };
        (1e3 * speed * node.threads as f64 / (load + 1) as f64) as u64
    }

    /// A node's runs, of which those of light fits count for a part.
    fn weight_of_runs(&self, i: usize) -> usize {
        let light = self.light[i].fits;
        self.nodes[i].runs.len() - light + light / LIGHT_TO_A_NODE
    }

    /// Whether a node is kept for another fit.
    fn is_kept_from(&self, i: usize, queue: &Queue) -> bool {
        self.kept[i].is_some_and(|(other, _)| other != queue.fit)
    }

    /// Whether a node has a place among its runs for one more of this owner.
    fn has_slot(&self, i: usize, queue: &Queue) -> bool {
        let runs = &self.nodes[i].runs;
        let others = runs.iter().filter(|tenant| tenant.owner != queue.owner).count();
        let slots = share_of(MOST_RUNS_PER_NODE as u64, others as u64).max(1) as usize;
        let reserved = usize::from(self.reserved.is_some());
        runs.len() < (MOST_RUNS_PER_NODE - reserved).min(others + slots)
    }

    fn may_use(&self, i: usize, (job, queue): (&Job, &Queue), access: Access, is_quick: bool) -> bool {
        let (node, is_own) = (&self.nodes[i], |tenant: &Tenant| tenant.owner == queue.owner);
        let is_only_own =
            node.runs.iter().all(is_own) && self.kept[i].is_none_or(|(_, owner)| owner == queue.owner);
        match access {
            Access::Anywhere => true,
            Access::BesideOwnRuns if is_only_own || is_quick && node.runs.iter().any(is_own) => true,
            _ => self.has_idle_workers(i, job, queue),
        }
    }

    /// Whether the workers that a node's runs leave idle are as many as this evaluation can use.
    fn has_idle_workers(&self, i: usize, job: &Job, queue: &Queue) -> bool {
        let (node, Light { runs: light, fits }) = (&self.nodes[i], self.light[i]);
        let of_heavy = node.threads.min(THREADS_PER_RUN);
        let heavy = node.runs.len() - light + usize::from(self.is_kept_from(i, queue));
        let (light, wanted) = match job.want().is_light() {
            true => (light, 1),
            false => (light - fits + fits / LIGHT_TO_A_NODE, of_heavy),
        };
        heavy * of_heavy + light + wanted <= node.threads
    }

    /// The most that a new run of a fit may have on a node.
    fn room(&self, i: usize, queue @ &Queue { owner, since, .. }: &Queue, is_quick: bool) -> u64 {
        let node = &self.nodes[i];
        let of_returning = self.spared_on(node, queue);
        let reservation = self.reserved.filter(|reserved| !(is_quick && reserved.is_blocked));
        let reserved = reservation.map_or(0, |it| it.bytes + node.used_after(it.since));
        let used = node.used_after(0);
        // An analyst has one run at most in the lane, so a queue of them cannot fill it.
        let has_small_run = node.runs.iter().any(|it| it.owner == owner && it.memory <= node.small_lane);
        let lane = if has_small_run { 0 } else { node.small_lane };
        let in_lane = lane.saturating_sub(used.saturating_sub(node.memory));
        // What passes a waiting evaluation by the lane must stay within it, and is then not in that one's way.
        let passing = match reservation {
            Some(it) if it.owner == owner => 0,
            Some(it) => lane - node.lane_used_after(it.since, it.owner).min(lane),
            None => lane,
        };
        let in_the_way = used + of_returning - node.lane_used_after(since, owner);
        node.memory.saturating_sub(in_the_way.max(reserved)).max(in_lane.min(passing))
    }

    fn is_cut(&self, i: usize, j: usize) -> bool {
        let (a, b) = (self.nodes[i].peer.address, self.nodes[j].peer.address);
        self.cuts.contains(&(a.min(b), a.max(b)))
    }
}
