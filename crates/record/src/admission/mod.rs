//! Admission: which waiting evaluations start now, and on which nodes. A pure function.
//!
//! Every node added to a gang adds traffic, and on small machines traffic costs more than arithmetic. So the
//! nodes are divided evenly between the analysts, an analyst's share between their fits, and a fit's share between
//! its evaluations. A lone evaluation is as wide as is useful, and under load gangs are narrow and have their nodes
//! to themselves. Runs share a node only when a fit would otherwise have to wait for what others hold beyond their
//! share, or when a run's work is so light that it leaves most of the node idle.
//!
//! | File | Decides |
//! |---|---|
//! | `division` | how many nodes each analyst and each fit may count on |
//! | `roster` | what is refused, and what waits for members that have gone |
//! | this one | whose turn it is, how wide its gang should be, and which young runs give nodes back |
//! | `homes` | which nodes are kept for a fit that searches for its starting point |
//! | `trials` | how wide a gang is useful to a fit, by what its last points took |
//! | `moves` | which members a fit keeps from point to point, and in which places |
//! | `gang` | which nodes |
//! | `shares` | how much of the work each of them gets |
//! | `turns` | which long runs may give their memory up to a short evaluation |
//! | `splits` | which runs start again at once when a large part of the cluster is lost |
//! | `heirs` | who takes over from a member that has gone |
//! | `history`, `health`, `rates` | what the leader has seen of the fits and of the nodes, beyond the record |

mod decision;
mod division;
mod gang;
mod health;
mod heirs;
mod history;
mod homes;
mod moves;
mod rates;
mod roster;
mod shares;
#[cfg(test)]
mod simulation;
mod splits;
#[cfg(test)]
mod tests;
mod trials;
mod turns;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use transport::Peer;

pub use self::decision::{Decision, Place};
use self::division::Share;
pub use self::division::Want;
use self::gang::{Access, Cluster};
pub use self::gang::{MOST_RUNS_PER_NODE, footprint};
pub use self::health::{BAD_LINK, Health, grade, have_bad_links};
pub use self::heirs::{Damaged, appoint_heirs};
pub use self::history::History;
pub use self::homes::home;
pub use self::rates::{Rate, Rates, Timing};
use self::roster::Roster;
pub use self::roster::{Absent, Gone, MOST_RESTARTS, accepts, could_hold, refusal};
pub use self::splits::to_start_again;
use crate::record::{DatasetId, Demand, FitId, MemberId, OwnerId, RunId, Stamp};

/// A run is recalled only if it has used less than this fraction of the time that it will take on its share.
const RECALL_FRACTION: u64 = 8;
/// And only if that time is at least this many milliseconds. A shorter run is soon out of the way.
const SHORTEST_RECALLED: u64 = 1_000;
/// Fits that arrive within this many milliseconds of each other are one burst, and divide the nodes between their first points.
const BURST: u64 = 4_000;
/// An attempt that cuts have made start over so often gets as few nodes as can hold it. A lone node needs no links.
const SPLITS_BEFORE_NARROWING: u8 = 4;

/// A member that takes work.
#[derive(Debug, Clone)]
pub struct Node {
    pub peer: Peer,
    pub threads: usize,
    pub memory: u64,
    /// See [`Profile::small_lane`](crate::Profile::small_lane).
    pub small_lane: u64,
    /// Of `memory`, by work other than runs. A run that needs those bytes waits for them on the node, where it
    /// goes before all later work. So this only steers gangs, and a stream of such work cannot keep runs out.
    pub occupied: u64,
    pub runs: Vec<Tenant>,
    /// Those of them that have not begun to compute.
    pub preparing: Vec<RunId>,
    /// Those of these that have been at it for so long that they give way to another analyst's evaluation.
    pub overdue: Vec<RunId>,
    /// Its long runs that give way to another analyst's short evaluation, each with the milliseconds that this would gain.
    pub yielding: Vec<(RunId, u64)>,
    /// A quiet node is in no new gang, but its memory still counts against a refusal.
    pub answering: bool,
    /// Whether it has been silent for a whole failure timeout. Only if many are, are they still members.
    pub is_silent: bool,
    /// A [sick](Health::is_sick) node is in no gang that can do without it.
    pub is_sick: bool,
    /// One, unless it is much slower than the others.
    pub speed: f64,
    /// The fraction of a core that each of its workers gets.
    pub core_share: f64,
    /// The work that one of its workers does in a second, over the median's.
    pub throughput: f64,
    /// How fast it was in its latest gangs.
    pub rate: Option<Rate>,
    /// Whether its link is much slower than the others'.
    pub is_distant: bool,
    /// Those that it has computed on lately.
    pub datasets: Vec<DatasetId>,
    /// The fit that started a run here last, and the memory of that run.
    pub last_tenant: Option<(FitId, u64)>,
}

/// A run, as one of its nodes sees it.
#[derive(Debug, Clone, Copy)]
pub struct Tenant {
    pub run: RunId,
    pub owner: OwnerId,
    pub memory: u64,
}

/// An evaluation that has not ended.
#[derive(Debug, Clone, Copy)]
pub struct Job {
    pub place: Place,
    pub attempts: u32,
    pub demand: Demand,
    pub forced: Option<usize>,
    /// It has had a gang, and so it was accepted.
    pub has_started: bool,
    /// How often it has had to start over because nodes died.
    pub restarts: u8,
    /// Likewise for its latest attempt, because members of its gang were cut off.
    pub splits: u8,
}

/// An evaluation that has a gang.
#[derive(Debug, Clone, Copy)]
pub struct Running {
    pub job: Job,
    pub run: RunId,
    pub width: usize,
    /// Milliseconds since the evaluation first started.
    pub age: u64,
}

/// A fit that has work, or is about to.
#[derive(Debug, Clone, Default)]
pub struct Queue {
    pub fit: FitId,
    pub owner: OwnerId,
    pub dataset: DatasetId,
    /// When the fit was created.
    pub opened: Stamp,
    /// The memory of each member then, if they were too few to keep a spare. The rest is zero.
    pub first_memories: [u64; 2],
    /// Whether it was opened by an earlier release, which accepted work that needs every member.
    pub predates_the_spare: bool,
    /// The first of its waiting evaluations, in order.
    pub jobs: VecDeque<Job>,
    pub running: Vec<Running>,
    /// All its evaluations that wait or run.
    pub unfinished: usize,
    /// All that it ever had.
    pub submitted: u64,
    pub want: Want,
    /// Whether its useful width is by its own times, and not by a forecast.
    pub is_measured: bool,
    /// The cluster's latest run when it was last served.
    pub since: RunId,
    /// The first run after its latest evaluation ended. However long ago that began, the fit's next turn comes after those
    /// of the fits that waited meanwhile.
    pub answered: RunId,
    /// Whether it has waited for so short a time that it displaces no other fit. Both would then have to order their sites
    /// and make their bases again. See `journal/decisions/batches.md`.
    pub is_patient: bool,
    /// It is patient only with fits whose points take at least this long. The others have had their few.
    pub patient_from: Duration,
    /// How long its own points take.
    pub length: Duration,
    /// Where it ran last, or where it searches for its starting point.
    pub last_gang: Vec<MemberId>,
    /// The shares of the work that those members had, unless they were equal.
    pub last_shares: Vec<u16>,
    /// The members that a waiting evaluation has lost before, by its `seq`. It keeps away from them if it can.
    pub lost_before: Vec<(u64, MemberId)>,
}

/// Pairs of nodes that lately could not reach each other, the lower address first.
pub type Cuts = BTreeSet<(SocketAddr, SocketAddr)>;

impl Node {
    /// A node in good health, with no runs.
    pub fn new(peer: Peer, threads: usize, memory: u64) -> Self {
        let (runs, preparing, datasets) = Default::default();
        Self {
            peer,
            threads,
            memory,
            small_lane: 0,
            occupied: 0,
            overdue: Vec::new(),
            yielding: Vec::new(),
            runs,
            preparing,
            answering: true,
            is_silent: false,
            is_sick: false,
            speed: 1.0,
            core_share: 1.0,
            throughput: 1.0,
            rate: None,
            is_distant: false,
            datasets,
            last_tenant: None,
        }
    }

    /// Whether it would hold no gang back. Other nodes are used when that is faster than doing without them.
    fn is_sound(&self) -> bool {
        self.speed == 1.0 && !self.is_sick && !self.is_distant
    }

    /// The memory of its runs that started after this one.
    fn used_after(&self, since: RunId) -> u64 {
        self.runs.iter().filter(|it| it.run > since).map(|it| it.memory).sum()
    }

    /// How much of that the small lane holds, for others than this `owner`.
    fn lane_used_after(&self, since: RunId, owner: OwnerId) -> u64 {
        let is_in_lane = |it: &&Tenant| it.run > since && it.owner != owner && it.memory <= self.small_lane;
        self.runs.iter().filter(is_in_lane).map(|it| it.memory).sum::<u64>().min(self.small_lane)
    }
}

impl Job {
    pub(crate) fn new(place: Place, demand: Demand) -> Self {
        Self { place, attempts: 1, demand, forced: None, has_started: false, restarts: 0, splits: 0 }
    }

    pub fn want(&self) -> Want {
        Want::of(&self.demand, self.forced)
    }

    /// About how long it takes on a gang, whose members wait for half of the time at its efficient width.
    fn milliseconds_on(&self, width: usize) -> u64 {
        self.demand.work / width as u64 + self.demand.work / self.want().efficient as u64
    }

    /// A lone node takes all its work with it when it dies. So work that has had to start over gets a gang that can be repaired.
    /// Short work gets one only if that goes on, as it can on crowded nodes.
    fn narrowest_that_lasts(&self) -> usize {
        let borne = if self.demand.work >= SHORTEST_RECALLED { 0 } else { 2 };
        if self.restarts > borne { 2 } else { 1 }
    }
}

impl Queue {
    /// How many of its evaluations have ended.
    fn ended(&self) -> u64 {
        self.submitted.saturating_sub(self.unfinished as u64)
    }

    fn without_evaluations(&self) -> Self {
        let (jobs, running, lost_before) = Default::default();
        let (last_gang, last_shares) = (self.last_gang.clone(), self.last_shares.clone());
        Self { jobs, running, lost_before, unfinished: 0, last_gang, last_shares, ..*self }
    }
}

/// A fit's standing while its turns are taken.
struct Claim {
    queue: Queue,
    share: Share,
    /// The members of its last gang that it keeps within that.
    seats: Vec<MemberId>,
    /// The nodes that its runs take.
    held: usize,
}

/// Decides what starts, what is recalled to start again on fewer nodes, and what can never fit.
pub fn admit(mut nodes: Vec<Node>, absent: &Absent, mut queues: Vec<Queue>, cuts: &Cuts) -> Vec<Decision> {
    let capacities = Capacities::of(&nodes);
    let roster = Roster { present: &capacities, absent };
    let mut decisions = splits::recall(&mut queues, &mut nodes);
    nodes.retain(|node| node.answering);
    if nodes.is_empty() {
        return Vec::new();
    }
    queues.iter_mut().flat_map(|queue| &mut queue.jobs).for_each(|job| roster.waive_if_unheld(job));
    let mut shares = divide(&nodes, &capacities, &queues);
    let seats = moves::settle(&mut shares, &queues, &nodes);
    let claim = |((queue, share), seats): ((Queue, Share), _)| Claim {
        held: queue.running.iter().map(|it| it.width).sum(),
        queue,
        share,
        seats,
    };
    let mut claims = Vec::from_iter(queues.into_iter().zip(shares).zip(seats).map(claim));
    decisions.extend(recall(&mut claims, &mut nodes, &capacities));

    let mut cluster = Cluster::new(nodes, &claims, cuts);
    let mut held_by = BTreeMap::<OwnerId, usize>::new();
    claims.iter().for_each(|claim| *held_by.entry(claim.queue.owner).or_default() += claim.held);
    claims.retain(|claim| !claim.queue.jobs.is_empty());
    let mut turns =
        BinaryHeap::from_iter(claims.iter().map(|claim| claim.turn(&held_by)).zip(0..).map(Reverse));
    while let Some(Reverse((turn @ (has_its_share, ..), next))) = turns.pop() {
        let claim: &mut Claim = &mut claims[next];
        // Otherwise another fit has since used up its owner's share, which moves it back.
        if turn == claim.turn(&held_by) {
            let access = if has_its_share { Access::BesideOwnRuns } else { Access::Anywhere };
            let Some(decision) = claim.decide(&mut cluster, &roster, access) else { continue };
            if let Decision::Start { gang, .. } = &decision {
                claim.held += gang.len();
                *held_by.entry(claim.queue.owner).or_default() += gang.len();
            }
            decisions.extend(cluster.displaced.drain(..).map(Decision::Recall));
            decisions.push(decision);
        }
        turns.push(Reverse((claim.turn(&held_by), next)));
    }
    decisions.extend(cluster.giving_way.into_iter().map(Decision::Recall));
    decisions
}

/// The share of each fit, among the nodes that answer.
fn divide(nodes: &[Node], capacities: &Capacities, queues: &[Queue]) -> Vec<Share> {
    let claimant = |queue: &Queue| {
        let job = queue.jobs.front().or(queue.running.first().map(|running| &running.job));
        let least = job.and_then(|job| capacities.widths(&job.demand)).map_or(1, |widths| widths.roomy);
        // A first point wants more than its fit's later ones will, and can take no more nodes once it runs.
        let is_first = queue.submitted == 1 && queue.jobs.is_empty();
        let held = queue.running.first().map(|it| it.width).filter(|&width| is_first && width >= moves::WIDE);
        division::Claimant { owner: queue.owner, want: queue.want.at_most(held.unwrap_or(usize::MAX)), least }
    };
    division::shares(&Vec::from_iter(queues.iter().map(claimant)), count_to_divide(nodes))
}

/// How many nodes the shares add up to. Any that no gang would choose are left out, or the last fit to start would lack them all.
fn count_to_divide(nodes: &[Node]) -> usize {
    match nodes.iter().filter(|node| node.is_sound()).count() {
        0 => nodes.len(),
        sound => sound,
    }
}

/// The gangs on which an idle cluster of like nodes would start these evaluations at once, if each had another owner.
/// An evaluation that would be refused, or would have to wait, has a width of zero.
pub fn rehearse(nodes: usize, threads: usize, memory: u64, demands: &[Demand]) -> Vec<usize> {
    let node = |id| Node::new(Peer { id, address: ([127, 0, 0, 1], 0).into() }, threads, memory);
    let queue = |(fit, &demand)| {
        let job = Job::new((fit, 0), demand);
        Queue {
            fit,
            owner: fit,
            dataset: fit,
            jobs: [job].into(),
            unfinished: 1,
            want: job.want(),
            ..Queue::default()
        }
    };
    let mut widths = vec![0; demands.len()];
    for decision in admit(
        (0..nodes as u64).map(node).collect(),
        &Absent::default(),
        (0..).zip(demands).map(queue).collect(),
        &Cuts::new(),
    ) {
        if let Decision::Start { place: (fit, _), gang, .. } = decision {
            widths[fit as usize] = gang.len();
        }
    }
    widths
}

/// The first of a burst of fits cannot know of the rest, and takes too many nodes. If the rest find too few idle,
/// runs that are wider than their shares and have only just begun go back to the head of their queues.
fn recall(claims: &mut [Claim], nodes: &mut [Node], capacities: &Capacities) -> Vec<Decision> {
    let starving = claims.iter().filter(|claim| claim.held == 0 && !claim.queue.jobs.is_empty());
    let due: usize = starving.clone().map(|claim| claim.share.of_fit).sum();
    if 4 * nodes.iter().filter(|node| node.runs.is_empty()).count() >= 3 * due {
        return Vec::new();
    }
    let stays = starving.map(|claim| claim.queue.jobs[0].milliseconds_on(claim.share.of_fit.max(1)));
    let longest_stay = stays.max().unwrap_or(0);
    let mut recalled = BTreeSet::new();
    for Claim { queue, share, held, .. } in claims {
        for &Running { job, run, width, age } in &queue.running {
            let narrower = || capacities.widths(&job.demand).map_or(width, |it| it.roomy.max(share.of_fit));
            if job.forced.is_none() && width > share.of_fit && width > narrower() {
                let milliseconds = job.demand.work / narrower() as u64;
                let is_young = milliseconds >= SHORTEST_RECALLED && age < milliseconds / RECALL_FRACTION;
                // A first point takes twice its forecast. Until it is half done, it loses less by starting again than by sharing
                // nodes, unless those who would share them are soon gone.
                let is_of_burst = queue.submitted == 1 && width >= moves::WIDE;
                if is_young || is_of_burst && age < BURST.min(job.milliseconds_on(width)).min(longest_stay) {
                    recalled.insert(run);
                    queue.jobs.push_front(job);
                    *held -= width;
                }
            }
        }
    }
    nodes.iter_mut().for_each(|node| node.runs.retain(|tenant| !recalled.contains(&tenant.run)));
    recalled.into_iter().map(Decision::Recall).collect()
}

impl Claim {
    /// The least goes first: whether its owner has their share, how many nodes it has, and when it was last served.
    fn turn(&self, held_by: &BTreeMap<OwnerId, usize>) -> (bool, usize, RunId) {
        let Queue { owner, since, answered, .. } = self.queue;
        (held_by[&owner] >= self.share.of_owner, self.held, since.max(answered))
    }

    /// What becomes of the fit's first waiting evaluation, unless it has to go on waiting.
    fn decide(&mut self, cluster: &mut Cluster, roster: &Roster, access: Access) -> Option<Decision> {
        let job @ Job { place, attempts, demand, forced, .. } = self.queue.jobs.pop_front()?;
        if let Some(failure) = roster.refusal(&job, &self.queue) {
            return Some(Decision::Refuse { place, failure });
        }
        let was_lost = |node: &Node| self.queue.lost_before.contains(&(place.1, node.peer.id));
        let others = cluster.nodes.iter().filter(|node| !node.is_sick && !was_lost(node));
        let would_be_alone = job.narrowest_that_lasts() > 1 && others.count() < 2;
        let without = cluster.shun(&demand, |node| node.is_sick || was_lost(node) && !would_be_alone);
        let capacities = without.as_ref().unwrap_or(roster.present);
        let Widths { narrowest, roomy, ample, widest } = capacities.widths(&demand)?;
        let share = self.share.of_fit;
        // A fit's only evaluation has all of its share, even where that keeps a gang that is a little wider than is useful.
        let useful = job.want().useful.max(if self.queue.unfinished == 1 { share } else { 0 });
        let due = share.saturating_sub(self.held);
        // What is due is cut into equal lanes: one for each waiting evaluation, if they are then wide enough.
        let lane = ample.min(share).min(useful).max(roomy).max(job.narrowest_that_lasts());
        let even = due / (self.queue.jobs.len() + 1).min(due / lane).max(1);
        let width = forced.unwrap_or(even.min(useful).max(lane));
        // Whoever asked for one node would rather have two than no answer.
        let width = if job.restarts > 1 { width.max(job.narrowest_that_lasts()) } else { width };
        let width = if job.splits >= SPLITS_BEFORE_NARROWING { narrowest } else { width };
        let width = width.min(cluster.nodes.len()).clamp(narrowest, widest);
        // Where memories differ, a width between two that fit may not fit.
        let width = (narrowest..=width).rfind(|&width| capacities.hold(&demand, width)).unwrap_or(narrowest);
        // On the last scraps of its fit's share it would end long after it could by waiting for its siblings.
        let if_it_waits = (share / self.queue.unfinished).min(useful).min(widest);
        if self.held > 0 && forced.is_none() && 2 * width < if_it_waits {
            return None;
        }
        let access = if self.held == 0 || width <= due { access } else { Access::Idle };
        let least = if self.held > 0 && forced.is_none() { lane.clamp(narrowest, width) } else { narrowest };
        let mut taken = cluster.take_gang(&job, &self.queue, least..=width, access);
        let insists =
            self.held == 0 && taken.is_none() && !cluster.is_to_wait(&job, &self.queue, least..=width);
        if insists && access == Access::Anywhere {
            taken = cluster.take_from_long_runs(&job, &self.queue, least..=width);
        }
        let Some((gang, memory, shares)) = taken else {
            if insists {
                cluster.reserve(&job, &self.queue, least..=width);
                if access == Access::Anywhere {
                    cluster.make_way(self.queue.owner, &demand, width);
                }
            }
            return None;
        };
        Some(Decision::Start { place, attempts, gang, memory, shares })
    }
}

/// The memory of every member, largest first.
struct Capacities(Vec<u64>);

/// The gangs that could hold an evaluation, if their nodes had nothing else.
struct Widths {
    narrowest: usize,
    /// The narrowest that leaves a tenth of each node's memory, so that small runs can start beside it.
    roomy: usize,
    /// The narrowest that leaves half, for a second pass of the check and for what nodes keep between a fit's points.
    ample: usize,
    widest: usize,
}

impl Capacities {
    fn of<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        Self::new(nodes.into_iter().map(|node| node.memory))
    }

    fn new(memories: impl IntoIterator<Item = u64>) -> Self {
        let mut memories = Vec::from_iter(memories);
        memories.sort_unstable_by(|a, b| b.cmp(a));
        Self(memories)
    }

    fn hold(&self, demand: &Demand, width: usize) -> bool {
        footprint(demand, width) <= self.0[width - 1]
    }

    fn widths(&self, demand: &Demand) -> Option<Widths> {
        let all = || 1..=self.0.len();
        let narrowest = all().find(|&width| self.hold(demand, width))?;
        let widest = all().rfind(|&width| self.hold(demand, width))?;
        let [roomy, ample] = [9, 5]
            .map(|tenths| all().find(|&width| footprint(demand, width) <= self.0[width - 1] / 10 * tenths));
        let roomy = roomy.unwrap_or(widest);
        Some(Widths { narrowest, roomy, ample: ample.unwrap_or(roomy), widest })
    }
}
