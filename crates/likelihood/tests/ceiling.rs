//! The memory ceiling may stop any task, also during a repair. That costs an attempt, and never the answer.
//!
//! `CHOLLA_STOPS=2000` tries more schedules.

mod common;

use std::cell::Cell;
use std::sync::Arc;

use common::{Spy, Trial, attempt, multiscale, problem};
use covariance::simulate::Case;
use geometry::Columns;
use likelihood::graph::Tile;
use likelihood::{Answer, Attempt, Ceiling, Kernels, Mode, Problem, Request, Verdict};
use ptg::sim::Faults;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

thread_local! {
    static LOOKS: Cell<u64> = const { Cell::new(0) };
    /// The first look that finds a node full.
    static FULL_AT: Cell<u64> = const { Cell::new(u64::MAX) };
    /// For how many looks it stays so, within that task. A second follows the release, and a third an eviction.
    static FULL_FOR: Cell<u64> = const { Cell::new(u64::MAX) };
}

fn resident() -> u64 {
    let look = LOOKS.replace(LOOKS.get() + 1);
    u64::from(look.checked_sub(FULL_AT.get()).is_some_and(|since| since < FULL_FOR.get()))
}

/// Ends the shortage with the task that met it.
#[derive(Clone)]
struct Relief;

impl Spy for Relief {
    fn after(&self, _: ptg::Node, _: Tile, _: &mut ptg::Outcome<Kernels>) {
        if LOOKS.get() > FULL_AT.get() {
            FULL_AT.set(u64::MAX);
        }
    }
}

/// The verdict, and how many tasks looked at the ceiling.
fn run(trial: &Trial, problem: &Problem, attempt: &Attempt, full_at: u64) -> Result<(Verdict, u64), String> {
    LOOKS.set(0);
    FULL_AT.set(full_at);
    Ok((trial.run(problem, attempt.clone(), Relief)?.0, LOOKS.get()))
}

fn figures(answer: &Answer) -> impl PartialEq + std::fmt::Debug + use<> {
    let prediction = answer.prediction.as_ref().map(|it| (it.mean.clone(), it.variance.clone()));
    (answer.checksum, answer.loglik, answer.error_bound, prediction)
}

fn may_be_stopped_anywhere(problem: &Problem, attempt: &Attempt, schedules: u64) {
    let schedules = std::env::var("CHOLLA_STOPS").map_or(schedules, |count| count.parse().unwrap());
    let mut stopped = 0;
    for nodes in [2, 3, 7] {
        let ceiling = Ceiling { bytes: 0, resident, release: || (), least_blamed: 0, ..Ceiling::NONE };
        let mut trial = Trial { ceiling, ..Trial::on(nodes) };
        FULL_AT.set(u64::MAX);
        let (Verdict::Answer(calm), measures) = trial.run(problem, attempt.clone(), ()).unwrap() else {
            panic!("no answer on {nodes} nodes")
        };
        for seed in 0..schedules {
            trial.faults = Faults::draw(seed, nodes, measures.elapsed);
            let (_, looks) = run(&trial, problem, attempt, u64::MAX).unwrap();
            // As often near the end as anywhere else, since the sweeps have few of the tasks.
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let full_at = looks - 1 - (rng.random_range(0..looks) >> rng.random_range(0..8));
            match run(&trial, problem, attempt, full_at).unwrap_or_else(|why| panic!("seed {seed}: {why}")).0
            {
                // A lost node's failure is forgotten with it, and nobody may need a tile that is made again.
                Verdict::Answer(answer) if !trial.faults.losses.is_empty() => {
                    assert_eq!(figures(&answer), figures(&calm), "seed {seed} on {nodes} nodes");
                }
                Verdict::Again(_) => stopped += 1,
                other => panic!("seed {seed} on {nodes} nodes: {other:?}"),
            }
        }
    }
    assert!(stopped > schedules, "only {stopped} attempts were stopped");
}

#[test]
fn a_whole_factor_and_its_predictions() {
    let column = |step: f64| (0..140).map(|site| (f64::from(site) * step).fract()).collect();
    let predict = Some(Arc::new(Columns([("x".into(), column(0.618)), ("y".into(), column(0.0071))].into())));
    let request = Request { tile: Some(32), predict, ..Request::at(Case::Medium.model()) };
    may_be_stopped_anywhere(&problem(Case::Medium, 300), &Attempt::first(request, 0), 20);
}

#[test]
fn a_sparse_factor() {
    let attempt = attempt(Case::Strong.model(), Mode::Mixed, 4);
    may_be_stopped_anywhere(&problem(Case::Strong, 300), &attempt, 2);
}

#[test]
fn the_multiscale_method() {
    let attempt = multiscale(Request::at(Case::Cities.model()), 2, 24);
    may_be_stopped_anywhere(&problem(Case::Cities, 1_530), &attempt, 4);
}

#[test]
fn a_full_node_that_can_evict_pairs_goes_on_and_gives_the_same_answer() {
    let request = Request { gradient: vec![0, 1, 2, 3], ..Request::at(Case::Cities.model()) };
    let (problem, attempt) = (problem(Case::Cities, 1_530), multiscale(request, 2, 24));
    let trial = Trial {
        ceiling: Ceiling { bytes: 0, resident, release: || (), least_blamed: 0, ..Ceiling::NONE },
        ..Trial::on(3)
    };
    let (Verdict::Answer(calm), looks) = run(&trial, &problem, &attempt, u64::MAX).unwrap() else {
        panic!("no answer")
    };
    FULL_FOR.set(2);
    let mut answers = 0;
    for nth in 1..10 {
        if let Verdict::Answer(answer) = run(&trial, &problem, &attempt, looks * nth / 10).unwrap().0 {
            assert_eq!((figures(&answer), &answer.gradient), (figures(&calm), &calm.gradient));
            answers += 1;
        }
    }
    assert!(answers >= 3, "only {answers} attempts had pairs to evict");
}

#[test]
fn nodes_that_are_short_of_memory_fetch_tiles_again_and_give_the_same_answer() {
    let problem = problem(Case::Cities, 1_530);
    let whole = attempt(Case::Cities.model(), Mode::Double, 128);
    for attempt in [whole, multiscale(Request::at(Case::Cities.model()), 2, 24)] {
        let run = |faults| match (Trial { faults, ..Trial::on(3) }).run(&problem, attempt.clone(), ()) {
            Ok((Verdict::Answer(answer), measures)) => (figures(&answer), measures),
            other => panic!("{other:?}"),
        };
        let (calm, usual) = run(Faults::default());
        let (short, measures) = run(Faults { shortage: 0..u64::MAX, ..Faults::default() });
        assert_eq!(short, calm);
        assert!(measures.elapsed > usual.elapsed, "they pulled ahead as usual");
        for seed in 0..4 {
            let shortage = usual.elapsed * seed / 4..u64::MAX;
            assert_eq!(run(Faults { shortage, ..Faults::draw(seed, 3, usual.elapsed) }).0, calm);
        }
    }
}
