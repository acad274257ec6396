//! Admission on 499 members, under analysts who ask for one point of 800,000 sites after another.
//!
//! A point's time is modelled on what real gangs took (`journal/decisions/steady-gangs.md`).

use std::time::{Duration, Instant};

use super::*;

const MEMBERS: u64 = 499;
const TICKS_A_SECOND: u64 = 10;
/// What a first point takes beside its usual time, and what a later one takes on a gang of another width.
const FIRST_SECONDS: f64 = 6.0;
const MOVE_SECONDS: f64 = 3.0;

/// For a width: the seconds in which a member computes, and those in which it waits.
type Model = fn(f64) -> [f64; 2];
/// It is fastest on about 42 members.
const MEASURED: Model = |width| [1.75 * (42.0 / width).powf(0.7), 1.65 * (width / 42.0).powf(0.7)];

#[derive(Default)]
struct Analyst {
    /// The earlier fit whose owner and dataset it has.
    follows: Option<FitId>,
    /// The tick at which it submits its next point.
    asks_at: u64,
    answers: u64,
    /// Its run, with the tick at which the point first started and the seconds that are left.
    run: Option<(RunId, u64, f64)>,
    started: Option<u64>,
    gang: Vec<MemberId>,
    shares: Vec<u16>,
}

/// What has happened in some seconds.
#[derive(Debug, Default)]
struct Tally {
    answers: u64,
    longest_wait: f64,
    /// Starts on a gang of another width, or with a survivor in another place.
    moves: usize,
    /// Other starts with new shares.
    new_shares: usize,
}

struct World {
    members: BTreeSet<MemberId>,
    analysts: BTreeMap<FitId, Analyst>,
    useful: usize,
    model: Model,
    history: History,
    rates: Rates,
    began: Instant,
    tick: u64,
    last_run: RunId,
}

impl World {
    /// The analysts arrive a tick apart. The forecast says that so many nodes are `useful` to each.
    fn new(members: u64, analysts: u64, useful: usize, model: Model) -> Self {
        let analysts =
            (0..analysts).map(|fit| (fit, Analyst { asks_at: fit, ..Analyst::default() })).collect();
        let (history, rates) = Default::default();
        let (members, began) = ((0..members).collect(), Instant::now());
        Self { members, analysts, useful, model, history, rates, began, tick: 0, last_run: 0 }
    }

    /// Twelve analysts, after they have settled.
    fn steady() -> Self {
        let mut world = Self::new(MEMBERS, 12, 49, MEASURED);
        world.run(120);
        world
    }

    fn run(&mut self, seconds: u64) -> Tally {
        let mut tally = Tally::default();
        for _ in 0..seconds * TICKS_A_SECOND {
            let now = self.began + Duration::from_secs(self.tick) / TICKS_A_SECOND as u32;
            self.work(&mut tally, now);
            self.admit(&mut tally, now);
            self.tick += 1;
        }
        println!("{tally:?}, widths {:?}", self.widths());
        tally
    }

    fn widths(&self) -> Vec<usize> {
        self.analysts.values().map(|it| it.gang.len()).collect()
    }

    fn shares_a_node(&self) -> bool {
        let seats = BTreeSet::from_iter(self.analysts.values().flat_map(|it| &it.gang));
        seats.len() < self.widths().iter().sum()
    }

    /// A gang goes at the pace of its most crowded member.
    fn work(&mut self, tally: &mut Tally, now: Instant) {
        let mut loads = BTreeMap::<MemberId, f64>::new();
        let seats = self.analysts.values().filter(|it| it.run.is_some()).flat_map(|it| &it.gang);
        seats.for_each(|&member| *loads.entry(member).or_default() += 1.0);
        for (&fit, analyst) in &mut self.analysts {
            let Some((run, _, left)) = &mut analyst.run else { continue };
            *left -=
                1.0 / TICKS_A_SECOND as f64 / analyst.gang.iter().map(|id| loads[id]).fold(1.0, f64::max);
            if *left > 0.0 {
                continue;
            }
            // Machines differ for good, and also from one run to the next.
            let scatter = |seed: u64| 0.85 + 0.3 * (seed.pow(3) % 1_013) as f64 / 1_013.0;
            let width = analyst.gang.len() as f64;
            let usual = 1.0 / (width * (self.model)(width)[0]);
            let rate = |&id: &MemberId| (id, usual * scatter(id) * scatter(7 * id + 31 * *run));
            let timing = Timing { dataset: fit, rates: analyst.gang.iter().map(rate).collect() };
            if analyst.gang.iter().all(|id| self.members.contains(id)) {
                self.history.time(&timing, now);
                self.rates.note(timing, now);
            }
            let wait = (self.tick - analyst.asks_at) as f64 / TICKS_A_SECOND as f64;
            (tally.answers, tally.longest_wait) = (tally.answers + 1, tally.longest_wait.max(wait));
            (analyst.answers, analyst.asks_at) = (analyst.answers + 1, self.tick + 1);
            (analyst.run, analyst.started) = (None, None);
        }
    }

    fn admit(&mut self, tally: &mut Tally, now: Instant) {
        let node =
            |&id| (id, Node::new(Peer { id, address: ([127, 0, 0, 1], id as u16).into() }, 1, 3 << 30));
        let (mut nodes, mut queues) = (BTreeMap::from_iter(self.members.iter().map(node)), Vec::new());
        let demand = Demand {
            bytes: 7 << 30,
            bytes_per_node: 450 << 20,
            useful_nodes: self.useful,
            efficient_nodes: Some(12),
            work: 48_000,
            takes_shares: true,
            ..Demand::default()
        };
        for (&fit, analyst) in self.analysts.iter().filter(|(_, it)| it.asks_at <= self.tick) {
            let job =
                Job { has_started: analyst.started.is_some(), ..Job::new((fit, analyst.answers), demand) };
            let (submitted, want) = (analyst.answers + 1, job.want());
            let owner = analyst.follows.unwrap_or(fit);
            let mut queue =
                Queue { fit, owner, dataset: owner, submitted, unfinished: 1, want, ..Queue::default() };
            if let Some((run, started, _)) = analyst.run {
                let age = (self.tick - started) * 1_000 / TICKS_A_SECOND;
                queue.running.push(Running { job, run, width: analyst.gang.len(), age });
                (queue.last_gang, queue.last_shares) = (analyst.gang.clone(), analyst.shares.clone());
                for id in &analyst.gang {
                    nodes
                        .entry(*id)
                        .and_modify(|it| it.runs.push(Tenant { run, owner: fit, memory: 700 << 20 }));
                }
            } else {
                queue.jobs.push_back(job);
            }
            queues.push(queue);
        }
        self.history.complete(&mut queues, |fit| self.analysts.contains_key(&fit), now);
        if queues.iter().all(|queue| queue.jobs.is_empty()) {
            return;
        }
        let mut nodes = Vec::from_iter(nodes.into_values());
        self.rates.fill_in(&mut nodes, now);
        self.history.warm(&mut nodes);
        let decisions = admit(nodes, &Absent::default(), queues, &Cuts::new());
        self.history.note(&decisions);
        for decision in decisions {
            let Decision::Start { place: (fit, _), gang, shares, .. } = decision else {
                assert!(matches!(decision, Decision::Recall(_)), "{decision:?}");
                continue;
            };
            let analyst = self.analysts.get_mut(&fit).unwrap();
            let has_left = |(id, old): (&MemberId, &MemberId)| id != old && self.members.contains(old);
            let is_move = gang.len() != analyst.gang.len() || gang.iter().zip(&analyst.gang).any(has_left);
            let extra = if analyst.answers == 0 { FIRST_SECONDS } else { MOVE_SECONDS * f64::from(is_move) };
            tally.moves += usize::from(is_move && analyst.answers > 0);
            tally.new_shares += usize::from(!is_move && shares != analyst.shares);
            self.last_run += 1;
            let seconds = (self.model)(gang.len() as f64).iter().sum::<f64>() + extra;
            analyst.run = Some((self.last_run, *analyst.started.get_or_insert(self.tick), seconds));
            (analyst.gang, analyst.shares) = (gang, shares);
        }
    }

    /// The leader is among them, so what it has seen is lost too. The runs under way go on as if repaired.
    fn lose(&mut self, is_lost: impl Fn(MemberId) -> bool) {
        while self.analysts.values().any(|it| it.run.is_none()) {
            let now = self.began + Duration::from_secs(self.tick) / TICKS_A_SECOND as u32;
            self.admit(&mut Tally::default(), now);
            self.tick += 1;
        }
        self.members.retain(|&id| !is_lost(id));
        (self.history, self.rates) = Default::default();
        self.admit(
            &mut Tally::default(),
            self.began + Duration::from_secs(self.tick) / TICKS_A_SECOND as u32,
        );
    }
}

#[test]
fn twelve_who_arrive_together_divide_the_nodes_at_once_and_then_stay() {
    let mut world = World::new(MEMBERS, 12, 49, MEASURED);
    world.analysts.iter_mut().for_each(|(fit, analyst)| analyst.asks_at = 2 * fit);
    let first = world.run(13);
    assert!(first.answers >= 12 && first.longest_wait <= 12.0 && first.moves == 0);
    assert!(world.widths().iter().all(|width| (33..=49).contains(width)) && !world.shares_a_node());
    world.run(60);
    let later = world.run(120);
    assert!(later.moves <= 2 && 10 * later.new_shares < later.answers as usize);
}

#[test]
fn a_lost_rack_moves_each_gang_once_at_most_and_so_does_its_return() {
    let racks: [fn(MemberId) -> bool; 2] = [|id| id % 16 == 3, |id| id / 32 == 3];
    for is_lost in racks {
        let mut world = World::steady();
        let (before, gangs) =
            (world.run(60), Vec::from_iter(world.analysts.values().map(|it| it.gang.clone())));
        world.lose(is_lost);
        let after = world.run(60);
        assert!(after.moves <= 12 && after.longest_wait <= 12.0 && 10 * after.answers >= 9 * before.answers);
        assert!(!world.shares_a_node());
        for (before, analyst) in gangs.iter().zip(world.analysts.values()) {
            let stayed = Vec::from_iter(analyst.gang.iter().filter(|id| before.contains(id)));
            assert!(
                before.iter().filter(|id| stayed.contains(id)).eq(stayed.clone()),
                "survivors keep their order"
            );
        }
        world.members.extend((0..MEMBERS).filter(|&id| is_lost(id)).map(|id| 1_000 + id));
        let back = world.run(240);
        assert!(back.moves <= 14 && back.longest_wait <= 7.0 && world.widths().iter().sum::<usize>() >= 485);
    }
}

#[test]
fn spare_nodes_take_the_places_of_lost_ones_and_nobody_else_moves() {
    let mut world = World::new(MEMBERS, 8, 49, MEASURED);
    world.run(120);
    world.lose(|id| id % 16 == 3);
    assert_eq!(world.run(60).moves, 0);
    assert!(world.analysts.values().flat_map(|it| &it.gang).all(|id| id % 16 != 3));
}

#[test]
fn an_analyst_who_comes_and_goes_moves_each_gang_once_at_most() {
    let mut world = World::steady();
    world.analysts.insert(12, Analyst { asks_at: world.tick, ..Analyst::default() });
    let arrival = world.run(60);
    assert!(arrival.moves <= 13 && !world.shares_a_node() && world.widths().iter().all(|&width| width >= 31));
    world.analysts.remove(&12);
    assert!(world.run(10).moves < 6, "most are in no hurry");
    assert!(world.run(240).moves <= 14 && world.widths().iter().sum::<usize>() >= 485);
}

#[test]
fn a_latecomer_who_found_few_nodes_idle_gets_its_share_in_time() {
    let mut world = World::new(84, 2, 49, MEASURED);
    world.analysts.get_mut(&1).unwrap().asks_at = 20 * TICKS_A_SECOND;
    world.run(35);
    assert_eq!(world.widths(), [49, 35]);
    assert_eq!((world.run(120).moves, world.widths()), (2, vec![42, 42]));
    assert_eq!(world.run(120).moves, 0);
}

#[test]
fn an_analyst_who_pauses_comes_back_to_the_same_places() {
    let mut world = World::steady();
    world.lose(|id| id % 16 == 3);
    world.members.extend(1_000..1_100);
    world.run(240);
    let (analyst, tick) = (world.analysts.get_mut(&5).unwrap(), world.tick);
    (analyst.run, analyst.asks_at) = (None, tick + 5 * TICKS_A_SECOND);
    let gang = analyst.gang.clone();
    world.run(10);
    assert_eq!(world.analysts[&5].gang, gang);
}

#[test]
fn an_analysts_next_fit_begins_in_the_places_of_the_last() {
    let mut world = World::steady();
    let last = world.analysts.get_mut(&5).unwrap();
    (last.run, last.asks_at) = (None, u64::MAX);
    let gang = last.gang.clone();
    world.analysts.insert(12, Analyst { follows: Some(5), asks_at: world.tick + 1, ..Analyst::default() });
    world.run(1);
    assert_eq!(world.analysts[&12].gang, gang);
}

/// Whatever the forecast says, and whether a wide gang is far better or far worse than it was measured to be.
#[test]
fn a_lone_analyst_ends_near_the_fastest_width() {
    let models: [Model; 3] = [
        MEASURED,
        |width| [1.75 * 42.0 / width, 0.3 * (width / 42.0).powf(0.5)],
        |width| [0.5 * 42.0 / width, 2.0 * width / 42.0],
    ];
    for (model, useful) in models.into_iter().flat_map(|model| [(model, 49), (model, 196)]) {
        let mut world = World::new(MEMBERS, 1, useful, model);
        world.run(150);
        let seconds = |width: usize| model(width as f64).iter().sum::<f64>();
        let least = (1..=MEMBERS as usize).map(seconds).fold(f64::MAX, f64::min);
        assert!(seconds(world.widths()[0]) < 1.15 * least, "{:?} from {useful}", world.widths());
        assert_eq!(world.run(150).moves, 0);
    }
}

#[test]
fn a_trial_that_the_cluster_cuts_short_is_taken_back_too() {
    let mut world = World::new(30, 1, 25, |width| [1.3 * (width / 25.0).sqrt(), 0.8]);
    assert_eq!((world.run(120).moves, world.widths()), (2, vec![25]));
}
