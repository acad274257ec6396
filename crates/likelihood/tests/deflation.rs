//! A check that misses is followed by a second pass on the same factor, whose answer is within its bound whatever befalls it.

mod common;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, far_field, multiscale, problem};
use covariance::Mean;
use covariance::simulate::Case;
use itertools::{Itertools, iproduct};
use likelihood::graph::{Class, Detour, Failure, Summary, Tile};
use likelihood::{
    Answer, Attempt, Forecast, Held, Kernels, Machine, Method, Mode, Problem, Request, Verdict,
};
use ptg::sim::Faults;
use ptg::{Graph, Node, Outcome};
use tile::{Original, Precision};

/// Notes the tiles of the second pass that have numbers, and may flip a bit in the largest entry of one row of one.
#[derive(Clone, Default)]
struct Meddler {
    held: Rc<RefCell<Vec<Tile>>>,
    flip: Option<(Tile, usize, u32)>,
}

impl Spy for Meddler {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let (Outcome::Finished(_, Some(held)), true) = (outcome, tile.is_second()) else { return };
        self.held.borrow_mut().push(tile);
        let Some((_, row, bit)) = self.flip.filter(|flip| flip.0 == tile) else { return };
        let mut numbers = held.numbers().to_dense();
        let row = row % numbers.rows();
        let column = (0..numbers.cols()).max_by_key(|&c| numbers.get(row, c).abs().to_bits()).unwrap();
        numbers.set(row, column, f64::from_bits(numbers.get(row, column).to_bits() ^ 1 << bit));
        *held = Held::Whole(Arc::new(Original::new(numbers, Precision::F64)));
    }
}

/// An attempt whose budget is so loose that only its second pass can vouch for it.
struct Missing {
    problem: Problem,
    attempt: Attempt,
    truth: f64,
    answer: Answer,
    held: Vec<Tile>,
}

impl Missing {
    fn new(sites: usize, request: Request, levels: usize) -> Self {
        let problem = problem(Case::Medium, sites);
        let double = Attempt::first(Request { precision: Mode::Double, ..request.clone() }, 0);
        let truth = Trial::on(1).answer(&problem, double).loglik;
        let first = |doublings| {
            let attempt = multiscale(request.clone(), levels, 32).with_budget(1e-5 * 2_f64.powi(doublings));
            let meddler = Meddler::default();
            let verdict = Trial::on(2).run(&problem, attempt.clone(), meddler.clone()).unwrap().0;
            Some((attempt, verdict, meddler.held.take())).filter(|(.., held)| !held.is_empty())
        };
        let Some((attempt, Verdict::Answer(answer), held)) = (0..12).find_map(first) else {
            panic!("the second pass did not mend a narrow miss")
        };
        let missing = Self { problem, attempt, truth, answer, held };
        missing.assert_within_bound(&missing.answer, "left alone");
        missing
    }

    fn assert_within_bound(&self, answer: &Answer, what: &str) {
        let error = (answer.loglik / self.truth - 1.0).abs();
        assert!(error <= answer.error_bound + 1e-13, "{what}: {error:e}, over {:e}", answer.error_bound);
    }
}

#[test]
fn the_answer_is_right_with_a_mean_and_the_same_after_any_loss() {
    let model = Case::Medium.model();
    let mean = Mean { intercept: true, covariates: Vec::new() };
    for (request, levels) in
        [(Request::at(model), 1), (Request { mean, restricted: true, ..far_field(model) }, 2)]
    {
        let missing = Missing::new(1_500, request, levels);
        for (seed, nodes) in [3, 4, 5, 7].into_iter().enumerate() {
            let mut trial = Trial { is_cold: true, ..Trial::on(nodes) };
            let (calm, measures) = trial.run(&missing.problem, missing.attempt.clone(), ()).unwrap();
            trial.faults = Faults::draw(seed as u64, nodes, measures.elapsed);
            let stormy = trial.run(&missing.problem, missing.attempt.clone(), ()).unwrap().0;
            let (Verdict::Answer(calm), Verdict::Answer(stormy)) = (calm, stormy) else {
                panic!("no answer")
            };
            assert_eq!((stormy.loglik, stormy.checksum), (calm.loglik, missing.answer.checksum));
            missing.assert_within_bound(&stormy, "after a loss");
        }
    }
}

#[test]
fn a_flipped_bit_in_any_class_is_stopped_or_harmless() {
    let missing = Missing::new(1_000, far_field(Case::Medium.model()), 1);
    let tiles = missing.held.iter().unique_by(|tile| tile.class);
    let mut stopped = 0;
    // A probe, the residual, and an image of the first pass.
    for (&tile, (row, bit)) in iproduct!(tiles, [(5, 46), (127, 50), (150, 42)]) {
        let meddler = Meddler { flip: Some((tile, row, bit)), ..Meddler::default() };
        if let Verdict::Answer(answer) =
            Trial::on(2).run(&missing.problem, missing.attempt.clone(), meddler).unwrap().0
        {
            missing.assert_within_bound(&answer, &format!("{tile}, row {row}, bit {bit}"));
        } else {
            stopped += 1;
        }
    }
    assert!(stopped > 0, "no flip was stopped, so none was large enough to test the check");
}

/// Keeps the check's total.
#[derive(Clone, Default)]
struct Listener(Rc<RefCell<Option<Summary>>>);

impl Spy for Listener {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let (Outcome::Finished(summary, _), true) = (outcome, tile == Class::Total.at([])) {
            self.0.replace(Some(summary.clone()));
        }
    }
}

#[test]
fn progress_moves_through_the_gradient_and_starts_again_for_the_second_pass() {
    let request = Request { gradient: vec![0, 1, 2, 3], ..far_field(Case::Medium.model()) };
    let (Missing { problem, attempt, .. }, total) = (Missing::new(1500, request, 2), Listener::default());
    Trial::on(1).run(&problem, attempt.clone(), total.clone()).unwrap();
    let graph = common::evaluation(&problem, &attempt, 1).graph();
    let is_work = |tile: &Tile| [Class::Patch, Class::PatchTrace, Class::SpanProduct].contains(&tile.class);
    let (second, first): (Vec<_>, Vec<_>) = graph.tiles(0).filter(is_work).partition(|tile| tile.is_second());
    assert_eq!(graph.progress(Some(second[0])).detour, None, "it only waits for the total");

    graph.plan(Class::Remeasured.at([]), 0, &[&total.0.take().unwrap()]);
    for (tiles, detour) in [(first, None), (second, Some(Detour::SecondPass))] {
        let all = tiles.iter().map(|&tile| graph.progress(Some(tile))).collect_vec();
        assert!(all.iter().all(|it| it.detour == detour && it.share > 0.0 && it.share < 0.99), "{all:?}");
        assert!(all.is_sorted_by_key(|it| it.share) && all[0].share < 0.2, "{all:?}");
        let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network: 1e9 };
        let notice = Forecast::new(1500, &attempt, machine).notice(1, all.first());
        assert_eq!(notice.is_some_and(|it| it.to_string().contains("second pass, since")), detour.is_some());
    }
}

/// Makes the second pass run out of memory.
#[derive(Clone)]
struct Cramped;

impl Spy for Cramped {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if tile.is_second() && tile.class == Class::Probes && matches!(outcome, Outcome::Finished(_, Some(_)))
        {
            *outcome = Outcome::Finished(Summary::Failed(Failure::Memory), None);
        }
    }
}

#[test]
fn without_memory_for_it_the_next_attempt_has_better_regressions_and_the_same_demand() {
    let missing = Missing::new(1_500, Request::at(Case::Medium.model()), 1);
    let run = |attempt: &Attempt| Trial::on(2).run(&missing.problem, attempt.clone(), Cramped).unwrap().0;
    let Verdict::Again(next) = run(&missing.attempt) else { panic!("it was not stopped") };
    let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network: 1e9 };
    let demand = |attempt| Forecast::new(1_500, attempt, machine).demand().bytes;
    assert_eq!(demand(&next), demand(&missing.attempt));
    let Verdict::Answer(answer) = run(&next) else { panic!("the next attempt gave no answer") };
    assert_eq!(answer.report.method, Method::Multiscale);
    missing.assert_within_bound(&answer, "without a second pass");
}

/// An heir has two nodes' tiles, so it may lack memory where the whole gang had enough.
#[test]
fn a_repair_that_had_no_memory_for_it_starts_over_and_gives_the_bits_of_its_twin() {
    let Missing { problem, attempt, .. } = Missing::new(1_500, far_field(Case::Medium.model()), 1);
    let repaired = Trial { room: likelihood::Unconstrained { lost_a_node: true }, ..Trial::on(2) };
    let Verdict::Again(next) = repaired.run(&problem, attempt.clone(), Cramped).unwrap().0 else {
        panic!("it was not stopped")
    };
    let [twin, answer] = [attempt, next].map(|attempt| Trial::on(2).answer(&problem, attempt));
    assert_eq!((answer.checksum, answer.loglik), (twin.checksum, twin.loglik));
}

/// Stops the first pass.
#[derive(Clone)]
struct Stopper(Failure);

impl Spy for Stopper {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if tile.class == Class::Probes && matches!(outcome, Outcome::Finished(_, Some(_))) {
            *outcome = Outcome::Finished(Summary::Failed(self.0), None);
        }
    }
}

#[test]
fn an_evaluation_whose_data_can_never_be_fetched_is_refused_as_unavailable() {
    let Missing { problem, mut attempt, .. } = Missing::new(1_500, far_field(Case::Medium.model()), 1);
    let refusal = loop {
        match Trial::on(2).run(&problem, attempt, Stopper(Failure::Unavailable)).unwrap().0 {
            Verdict::Again(next) => attempt = next,
            last => break last,
        }
    };
    assert!(matches!(&refusal, Verdict::Refused(why) if why.code() == "unavailable"), "{refusal:?}");
}

/// A lost node leaves the others less memory, also for the evaluations that begin afterwards.
#[test]
fn an_attempt_that_lacked_memory_or_was_stuck_is_followed_by_one_with_its_bits() {
    let Missing { problem, attempt, .. } = Missing::new(1_500, far_field(Case::Medium.model()), 1);
    let stopped = |failure| Trial::on(2).run(&problem, attempt.clone(), Stopper(failure)).unwrap().0;
    let twin = Trial::on(2).answer(&problem, attempt.clone());
    for verdict in
        [stopped(Failure::Memory), stopped(Failure::Squeezed), attempt.clone().stuck("a test".into())]
    {
        let Verdict::Again(next) = verdict else { panic!("it was not stopped") };
        let answer = Trial::on(2).answer(&problem, next);
        assert_eq!((answer.loglik, answer.error_bound), (twin.loglik, twin.error_bound));
    }
}
