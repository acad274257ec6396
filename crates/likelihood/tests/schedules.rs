//! Real engines and real tiles through seeded schedules of crashes, pauses, cuts, duplicates and delays.
//!
//! `CHOLLA_SEEDS=0..10000` chooses the seeds, and `CHOLLA_SEEDS=17..18` replays one.

mod common;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use common::{Spy, Trial, attempt, evaluation, far_field, multiscale, problem, reshaped, road};
use covariance::simulate::Case;
use itertools::Itertools;
use likelihood::graph::Tile;
use likelihood::{Answer, Attempt, Kernels, Method, Mode, Problem, Request, Verdict};
use ptg::sim::{Faults, Loss, Measures, Time};
use ptg::{Graph, Handover, Limits, Node, Outcome, Stint};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// What the kernels were asked to do to one tile on one node, and what came of it.
#[derive(Clone, Debug, Default, PartialEq)]
struct Life {
    steps: Vec<u32>,
    /// Once it is finished: its bytes, if it has any.
    bytes: Option<Option<Vec<u8>>>,
}

/// Counts from outside the engine.
#[derive(Clone, Default)]
struct Witness(Rc<RefCell<BTreeMap<(Tile, Node), Life>>>);

impl Spy for Witness {
    fn before(&self, node: Node, stint: &mut Stint<Kernels>) {
        let mut lives = self.0.borrow_mut();
        lives.entry((stint.tile, node)).or_default().steps.extend(stint.steps.iter().map(|step| step.index));
    }

    fn after(&self, node: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(_, data) = outcome {
            let bytes = data.as_ref().map(|held| held.numbers().to_wire().to_vec());
            self.0.borrow_mut().get_mut(&(tile, node)).unwrap().bytes = Some(bytes);
        }
    }
}

type Record = (Answer, Measures, BTreeMap<(Tile, Node), Life>);

fn record(trial: &Trial, problem: &Problem, attempt: &Attempt) -> Result<Record, String> {
    let witness = Witness::default();
    match trial.run(problem, attempt.clone(), witness.clone())? {
        (Verdict::Answer(answer), measures) => Ok((answer, measures, witness.0.take())),
        (other, _) => Err(format!("no answer: {other:?}")),
    }
}

/// A problem, and its attempt with tiles of any size.
type Subject = (Problem, Box<dyn Fn(usize) -> Attempt + Sync>);

/// Shares of the work, of which some come to nothing.
const UNEVEN: [u16; 16] = [1, 90, 30, 1, 100, 50, 250, 10, 80, 100, 100, 3, 60, 200, 40, 100];

/// Draws a schedule from a seed, the size of the gang, and the length of a calm run.
type Draw = fn(u64, usize, Time) -> Faults;

/// Returns whether a lost node's tiles were made again.
fn survives(seed: u64, draw: Draw, subjects: &[Subject]) -> Result<bool, String> {
    survives_within(seed, draw, subjects, |_| ()).map(|(has_rebuilt, _)| has_rebuilt)
}

/// The same, if `change` has its way with the limits that are drawn. Also returns the measures of the run with faults.
fn survives_within(
    seed: u64,
    draw: Draw,
    subjects: &[Subject],
    change: impl Fn(&mut Limits),
) -> Result<(bool, Measures), String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let (problem, attempt) = subjects.choose(rng).unwrap();
    let (nodes, tile) = (*[2, 3, 4, 5, 7, 9, 12, 16].choose(rng).unwrap(), rng.random_range(20..=32));
    // Now and then, tiles so small and many that the factor is sparse.
    let tile = if seed.is_multiple_of(25) { (problem.dataset().len() / 64).max(1) } else { tile };
    let attempt = attempt(tile);
    let mut trial = Trial::on(nodes);
    trial.is_cold = attempt.method() == Method::Multiscale && seed % 2 == 1;
    trial.gang.shares = if seed.is_multiple_of(3) { &UNEVEN[..nodes] } else { &[] };
    trial.gang.fast_bf16 = rng.random();
    trial.cluster.workers = rng.random_range(1..=3);
    let limits = &mut trial.cluster.limits;
    limits.receive_bytes =
        evaluation(problem, &attempt, nodes).least_receive_bytes() << rng.random_range(0..6);
    (limits.open_tiles, limits.stint_length) = (1 << rng.random_range(0..6), 1 << rng.random_range(0..5));
    limits.fan_out = rng.random_range(1..=3);
    change(limits);
    let (expected, calm, lives) = record(&trial, problem, &attempt)?;
    let expected_lives: BTreeMap<_, _> =
        lives.into_iter().map(|((tile, node), life)| (tile, (node, life))).collect();

    trial.faults = draw(seed, nodes, calm.elapsed);
    let (answer, measures, lives) = record(&trial, problem, &attempt)?;
    let lost = Vec::from_iter(trial.faults.losses.iter().map(|loss| loss.handover.from));
    let mut makers = BTreeMap::<Tile, Vec<Node>>::new();
    for ((tile, node), life) in lives {
        let (home, expected) = &expected_lives[&tile];
        let is_right =
            if life.bytes.is_some() { life == *expected } else { expected.steps.starts_with(&life.steps) };
        if !is_right {
            return Err(format!(
                "{tile} on node {node} took steps {:?}, not {:?}, or has other bits",
                life.steps, expected.steps
            ));
        }
        if node != *home && !lost.contains(home) {
            return Err(format!("{tile} was redone by node {node}, though its owner was not lost"));
        }
        makers.entry(tile).or_default().extend((node != *home).then_some(node));
    }
    let bits = |answer: &Answer| (answer.checksum, answer.loglik.to_bits(), answer.error_bound.to_bits());
    let are_too_many = |heirs: &Vec<Node>| {
        heirs.len() > lost.len() || heirs.iter().filter(|heir| !lost.contains(heir)).count() > 1
    };
    if makers.values().any(are_too_many) {
        Err("a tile was rebuilt twice, though its heir was not lost".into())
    } else if bits(&answer) != bits(&expected) || answer.gradient != expected.gradient {
        Err(format!("the answer was {answer:?}, not {expected:?}"))
    } else if measures.peak_receive_bytes > trial.cluster.limits.receive_bytes {
        Err(format!("a node held {} bytes", measures.peak_receive_bytes))
    } else {
        Ok((makers.values().any(|heirs| !heirs.is_empty()), measures))
    }
}

fn seeds(usual: &str) -> Range<u64> {
    let range = std::env::var("CHOLLA_SEEDS").unwrap_or_else(|_| usual.into());
    let (start, end) = range.split_once("..").expect("CHOLLA_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn faults_change_no_bit_and_each_update_is_applied_once() {
    let problems = [(Case::Medium, 90), (Case::Strong, 300), (Case::Cities, 450)];
    let subjects = problems.map(|(case, sites)| -> Subject {
        (problem(case, sites), Box::new(move |tile| attempt(case.model(), Mode::Mixed, tile)))
    });
    all_survive(seeds("0..400"), &subjects);
}

/// With over 64 tiles a side, most have low rank or are shielded, and their chains branch.
#[test]
fn nor_do_they_in_a_sparse_factor() {
    let subjects = [Case::Medium, Case::Cities].map(|case| -> Subject {
        (problem(case, 2_100), Box::new(move |tile| attempt(case.model(), Mode::Mixed, tile.max(28))))
    });
    all_survive(seeds("0..8"), &subjects);
}

#[test]
fn nor_do_they_by_the_multiscale_method() {
    let problems = [
        (Case::Medium, 120, 1),
        (Case::Strong, 1_100, 1),
        (Case::Cities, 1_530, 2),
        (Case::Medium, 2_040, 3),
    ];
    let subjects = problems.map(|(case, sites, levels)| -> Subject {
        (problem(case, sites), Box::new(move |tile| multiscale(Request::at(case.model()), levels, tile)))
    });
    all_survive(seeds("0..48"), &subjects);
}

#[test]
fn nor_do_they_with_merged_stations_or_in_a_layer() {
    let model = Case::Medium.model();
    let problems = [
        reshaped(
            model,
            2_500,
            |[x, y]| format!("{},{}", (40.0 * x).round() / 40.0, (30.0 * y).round() / 30.0),
            "x,y",
        ),
        reshaped(model, 1_500, |[x, y]| format!("{x},{y},{}", 0.003 * (x * 1e5).fract()), "x,y,z"),
    ];
    let subjects = problems.map(|problem| -> Subject {
        (problem, Box::new(move |tile| multiscale(Request::at(model), 2, tile)))
    });
    all_survive(seeds("0..20"), &subjects);
}

#[test]
fn nor_do_they_with_the_far_field() {
    let problems = [(road(2_200), 2), (problem(Case::Cities, 1_530), 2), (problem(Case::Medium, 120), 1)];
    let subjects = problems.map(|(problem, levels)| -> Subject {
        (problem, Box::new(move |tile| multiscale(far_field(Case::Medium.model()), levels, tile)))
    });
    all_survive(seeds("0..36"), &subjects);
}

/// As on real nodes, all tiles are open from the start. The room of an order is from too little for any copy to plenty.
#[test]
fn nor_do_they_when_many_copies_are_shipped_unasked() {
    let subjects =
        [(road(5_000), 3), (problem(Case::Cities, 1_530), 2)].map(|(problem, levels)| -> Subject {
            (problem, Box::new(move |tile| multiscale(far_field(Case::Medium.model()), levels, tile)))
        });
    all_pass(seeds("0..20"), "shipped many copies and rebuilt tiles", |seed, draw| {
        let (has_rebuilt, measures) = survives_within(seed, draw, &subjects, |limits| {
            (limits.open_tiles, limits.order_bytes) = (2_048, 1 << (12 + seed % 7));
            limits.receive_bytes *= 8;
        })?;
        Ok(has_rebuilt && 4 * measures.copies_shipped > measures.copies)
    });
}

/// An order in another form than its step reads would have the tile sent twice.
#[test]
fn standing_orders_ship_most_copies_and_nothing_that_is_not_read() {
    let (problem, attempt) = (road(12_000), multiscale(far_field(Case::Medium.model()), 3, 32));
    let [pulled, ordered] = [0, 1 << 20].map(|order_bytes| {
        let mut trial = Trial::on(5);
        (trial.cluster.limits.open_tiles, trial.cluster.limits.order_bytes) = (2_048, order_bytes);
        // No question is then asked twice.
        trial.cluster.tick = 1_000_000_000;
        // What the nodes keep with the problem is then the same for both runs.
        record(&trial, &problem, &attempt).unwrap();
        record(&trial, &problem, &attempt).unwrap().1
    });
    assert_eq!([ordered.copies, ordered.bytes_moved], [pulled.copies, pulled.bytes_moved]);
    assert!(pulled.copies_shipped == 0 && 3 * ordered.copies_shipped > 2 * ordered.copies, "{ordered:?}");
}

#[test]
fn nor_do_they_change_the_gradient() {
    let with_gradient = |request| Request { gradient: vec![0, 1, 2, 3], ..request };
    let at = move |case: Case| with_gradient(Request::at(case.model()));
    let subjects: [Subject; 3] = [
        (
            problem(Case::Cities, 450),
            Box::new(move |tile| Attempt::first(Request { tile: Some(tile), ..at(Case::Cities) }, 450)),
        ),
        (problem(Case::Cities, 1_530), Box::new(move |tile| multiscale(at(Case::Cities), 2, tile))),
        (
            road(1_300),
            Box::new(move |tile| multiscale(with_gradient(far_field(Case::Medium.model())), 2, tile)),
        ),
    ];
    all_survive(seeds("0..18"), &subjects);
}

#[test]
fn nor_do_they_change_a_panel_with_its_gradient_or_its_predictions() {
    let panel = || {
        let place = |[x, y]: [f64; 2]| {
            format!("{},{},{}", (3.0 * x).round(), (3.0 * y).round(), (x * 1e4).round() % 20.0)
        };
        reshaped(Case::Medium.model(), 300, place, "x,y,time")
    };
    let values = [1.0, 2.0, 0.7, 0.2, 2.0, 0.1, 0.2, 9.0, 0.1];
    let plain = Request::at(covariance::Model::named("network").unwrap().with_values(&values));
    let requests = [
        Request { gradient: (0..values.len()).collect(), ..plain.clone() },
        Request { places: likelihood::Places::SitesLeftOut, ..plain },
    ];
    let subjects = requests
        .map(|request| -> Subject { (panel(), Box::new(move |_| Attempt::first(request.clone(), 300))) });
    all_survive(seeds("0..60"), &subjects);
}

#[test]
fn nor_a_large_panel_with_gaps_and_its_gradient() {
    let (problem, attempt) = common::large_panel();
    common::assert_well_formed(&problem, &attempt, 3);
    all_survive(seeds("0..24"), &[(problem, Box::new(move |_| attempt.clone()))]);
}

/// As [`survives`], while idle nodes borrow tiles. Returns whether any was made by a borrower.
fn survives_loans(seed: u64, draw: Draw, subjects: &[Subject]) -> Result<bool, String> {
    let rng = &mut ChaCha8Rng::seed_from_u64(!seed);
    let (problem, attempt) = subjects.choose(rng).unwrap();
    let (nodes, attempt) = (rng.random_range(2..=9), attempt(rng.random_range(20..=32)));
    let mut trial = Trial { is_cold: rng.random(), ..Trial::on(nodes) };
    // The nodes with the least shares are idle from the start.
    trial.gang.shares = &UNEVEN[..nodes];
    trial.cluster.workers = rng.random_range(1..=2);
    trial.cluster.limits.open_tiles = 1 << rng.random_range(2..9);
    trial.cluster.limits.receive_bytes =
        evaluation(problem, &attempt, nodes).least_receive_bytes() << rng.random_range(0..6);
    let (expected, calm, lives) = record(&trial, problem, &attempt)?;
    let expected_lives: BTreeMap<_, _> =
        lives.into_iter().map(|((tile, node), life)| (tile, (node, life))).collect();

    // Tasks are then long beside a message, as they are on real machines.
    (trial.cluster.limits.borrowing_reach, trial.cluster.latency) = (rng.random_range(1..=4), 100);
    trial.faults = draw(seed, nodes, calm.elapsed);
    let (answer, measures, lives) = record(&trial, problem, &attempt)?;
    let (graph, ownership) = (evaluation(problem, &attempt, nodes).graph(), trial.faults.ownership(nodes));
    let mut has_lent = false;
    for ((tile, node), life) in lives {
        let (home, expected) = &expected_lives[&tile];
        // A borrower may be lent a tile again, after its owner has given up waiting for it.
        let steps = match graph.may_lend(tile) && node != *home {
            true => life.steps.into_iter().dedup().collect(),
            false => life.steps,
        };
        let is_right = match life.bytes {
            Some(bytes) => Life { steps, bytes: Some(bytes) } == *expected,
            None => expected.steps.starts_with(&steps),
        };
        let is_abroad = node != *home && ownership.is_member(*home);
        if !is_right || is_abroad && !graph.may_lend(tile) {
            return Err(format!(
                "{tile} took other steps on node {node}, has other bits, or is not to be lent"
            ));
        }
        has_lent |= is_abroad;
    }
    let bits = |answer: &Answer| (answer.checksum, answer.loglik.to_bits(), answer.error_bound.to_bits());
    if bits(&answer) != bits(&expected) || answer.gradient != expected.gradient {
        Err(format!("the answer was {answer:?}, not {expected:?}"))
    } else if measures.peak_receive_bytes > trial.cluster.limits.receive_bytes {
        Err(format!("a node held {} bytes", measures.peak_receive_bytes))
    } else {
        Ok(has_lent)
    }
}

#[test]
fn nor_does_work_that_changes_hands() {
    let with_gradient = |request| Request { gradient: vec![0, 1, 2, 3], ..request };
    let subjects: [Subject; 2] = [
        (
            problem(Case::Cities, 2_040),
            Box::new(move |tile| multiscale(with_gradient(Request::at(Case::Cities.model())), 2, tile)),
        ),
        (road(3_000), Box::new(move |tile| multiscale(far_field(Case::Medium.model()), 2, tile))),
    ];
    all_pass(seeds("0..24"), "lent a tile", |seed, draw| survives_loans(seed, draw, &subjects));
}

/// A patch in a layer reads slices of other nodes' kriging weights, and a fine product reads its owner's bundle.
#[test]
fn nor_do_loans_that_read_other_nodes_tiles() {
    let model = covariance::Model::matern(1.0, 2.0, 0.5, 0.05);
    let in_a_layer = |[x, y]: [f64; 2]| format!("{},{},{}", 16.0 * x, y / 4.0, (1e4 * y).fract() / 1e2);
    let subjects: [Subject; 2] = [
        (
            reshaped(model, 3_001, in_a_layer, "x,y,z"),
            Box::new(move |tile| multiscale(Request::at(model), 3, tile)),
        ),
        (
            problem(Case::Cities, 2_900),
            Box::new(move |tile| multiscale(far_field(Case::Cities.model()), 2, tile)),
        ),
    ];
    all_pass(seeds("0..6"), "lent a tile", |seed, draw| survives_loans(seed, draw, &subjects));
}

/// The oldest of three members gives way to a newcomer so often that none lives as long as a calm run takes.
#[test]
fn a_run_that_outlasts_each_of_its_nodes_ends_with_the_same_bits() {
    const LOSSES: usize = 60;
    let with_gradient = |request| Request { gradient: vec![0, 1, 2, 3], ..request };
    let model = Case::Medium.model();
    let subjects = [
        (problem(Case::Medium, 900), attempt(model, Mode::Double, 20)),
        (problem(Case::Medium, 900), attempt(model, Mode::Mixed, 20)),
        (road(3_000), multiscale(with_gradient(Request::at(model)), 2, 20)),
        (road(3_000), multiscale(with_gradient(far_field(model)), 2, 20)),
    ];
    for (problem, attempt) in subjects {
        let mut trial = Trial::on(3);
        (trial.cluster.latency, trial.cluster.bytes_per_second) = (100, 1e12);
        let (expected, calm, _) = record(&trial, &problem, &attempt).unwrap();
        let at = |nth: usize| (nth as Time + 1) * calm.elapsed / 4;
        let loss = |from| {
            let handover = Handover { from, heirs: vec![from + 3] };
            Loss { handover, at: at(from), noticed_within: 0, crashed: true }
        };
        trial.faults.losses = (0..LOSSES).map(loss).collect();
        for are_nodes_full in [false, true] {
            trial.faults.are_nodes_full = are_nodes_full;
            let (answer, harmed, _) = record(&trial, &problem, &attempt).unwrap();
            assert!(harmed.elapsed < at(LOSSES / 2), "{:?} ended only once the losses had", attempt.method());
            assert_eq!((answer.checksum, answer.loglik), (expected.checksum, expected.loglik));
            assert_eq!(answer.gradient, expected.gradient);
        }
    }
}

fn all_survive(seeds: Range<u64>, subjects: &[Subject]) {
    all_pass(seeds, "rebuilt a lost node's tiles", |seed, draw| survives(seed, draw, subjects));
}

/// The `test` returns whether its schedule has `done` what it is there for. Some must have. Each seed is tried with
/// at most one loss, and two in five with many too.
fn all_pass(seeds: Range<u64>, done: &str, test: impl Fn(u64, Draw) -> Result<bool, String> + Sync) {
    let count = AtomicU64::new(0);
    let next = AtomicU64::new(seeds.start);
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().unwrap().get() {
            scope.spawn(|| {
                for seed in
                    std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&seed| seed < seeds.end)
                {
                    let has_done =
                        test(seed, Faults::draw).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
                    if seed % 5 < 2 {
                        test(seed, Faults::with_many_losses)
                            .unwrap_or_else(|why| panic!("seed {seed}, many losses: {why}"));
                    }
                    count.fetch_add(has_done.into(), Relaxed);
                }
            });
        }
    });
    assert!(seeds.end - seeds.start < 20 || count.load(Relaxed) > 0, "no schedule {done}");
    println!("seeds {seeds:?} passed; {count:?} of them {done}");
}
