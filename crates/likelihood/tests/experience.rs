//! What an evaluation hands on to the next depends on nothing but its numbers.

mod common;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, far_field, problem, reshaped};
use covariance::Model;
use covariance::simulate::Case;
use likelihood::faults::{self, Place};
use likelihood::graph::{Summary, Tile};
use likelihood::{Answer, Attempt, Experience, Kernels, Predictors, Problem, Request, Verdict};
use ptg::{Node, Outcome};

/// Multiplies what each node says that its regressions have cost.
#[derive(Clone)]
struct Miscounting(u64);

impl Spy for Miscounting {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Tally(tally, ..), _) = outcome {
            let flops = &mut Arc::make_mut(tally).regressed.flops;
            (flops.f64, flops.f32) = (self.0 * flops.f64, self.0 * flops.f32);
        }
    }
}

/// A node's counters are lost with it, and they count a patch twice if both its owner and a borrower have made it.
#[test]
fn the_advice_does_not_depend_on_the_nodes_counters() {
    let sites = Experience::FEWEST_SITES;
    let (problem, attempt) =
        (problem(Case::Medium, sites), Attempt::first(far_field(Case::Medium.model()), sites));
    let [lost, repeated] = [0, 100].map(|times| {
        match Trial::on(2).run(&problem, attempt.clone(), Miscounting(times)).unwrap().0 {
            Verdict::Answer(answer) => answer.experience.unwrap(),
            other => panic!("no answer: {other:?}"),
        }
    });
    assert_eq!(lost, repeated);
}

/// A fit on one node.
struct Fit {
    problem: Problem,
    request: Request,
    answers: Vec<Answer>,
}

impl Fit {
    /// On sites whose further columns are made from a number in [0, 1) that is as good as random.
    fn new(request: Request, more: &str, column: impl Fn(f64) -> f64) -> Self {
        let place = |[x, y]: [f64; 2]| format!("{x},{y},{}", column((x * 1e5).fract()));
        let problem = reshaped(request.model, Experience::FEWEST_SITES, place, &format!("x,y,{more}"));
        let first = Trial::on(1).answer(&problem, Attempt::first(request.clone(), Experience::FEWEST_SITES));
        Self { problem, request, answers: vec![first] }
    }

    fn alone(&self, model: Model) -> Attempt {
        Attempt::first(Request { model, ..self.request.clone() }, Experience::FEWEST_SITES)
    }

    fn next(&self, model: Model) -> Attempt {
        let seq = self.answers.len() - 1;
        let mut attempt =
            self.alone(model).learning_from(seq as u64, self.answers[seq].experience.as_ref().unwrap());
        let stored = |seq: u64| -> Predictors { self.answers[seq as usize].predictors.clone().unwrap() };
        assert!(attempt.supply_predictors(stored(attempt.wanted_predictors().unwrap().seq)));
        attempt
    }

    /// The answer at a point, which must pass at once on the predictors that are kept.
    fn go_to(&mut self, model: Model) -> &Answer {
        let answer = Trial::on(1).answer(&self.problem, self.next(model));
        assert!(answer.retries.is_empty() && answer.predictors_from.is_some());
        self.answers.push(answer);
        &self.answers[self.answers.len() - 1]
    }

    /// Nodes that have never seen the anchor must make its basis with the same bits.
    fn assert_same_on_cold_nodes(&mut self, model: Model) {
        let cold = Trial { is_cold: true, ..Trial::on(2) }.answer(&self.problem, self.next(model));
        assert_eq!(self.go_to(model).checksum, cold.checksum);
    }
}

#[test]
fn blocks_add_to_their_predictors_after_a_long_move_and_hand_those_on() {
    let model = Model::matern(1.0, 0.1, 1.2, 0.05);
    let mut fit = Fit::new(Request::at(model), "unused", |_| 0.0);
    let far = model.with("smoothness", 1.05).with("nugget", 0.04);
    let truth = Trial::on(1).answer(&fit.problem, fit.alone(far));
    let found = fit.go_to(far);
    assert!((found.loglik / truth.loglik - 1.0).abs() <= found.error_bound + truth.error_bound);
    assert!(found.predictors.is_some());
    assert_eq!(fit.go_to(far.with("range", 0.101)).predictors_from, Some(1));
}

/// Counts the tiles of a second pass that have numbers.
#[derive(Clone, Default)]
struct SecondPass(Rc<Cell<usize>>);

impl Spy for SecondPass {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let has_numbers = tile.is_second() && matches!(outcome, Outcome::Finished(_, Some(_)));
        self.0.set(self.0.get() + usize::from(has_numbers));
    }
}

/// Without its second weights for the mean, the old basis would leave an error in few directions, which takes a second pass.
#[test]
fn a_rough_field_whose_weights_go_stale_takes_some_that_last_over_long_steps() {
    let model = Model::matern(1.0, 0.3, 0.5, 0.02);
    let mut fit = Fit::new(Request::at(model), "unused", |_| 0.0);
    for nugget in [0.028, 0.04] {
        fit.go_to(model.with("nugget", nugget));
    }
    let anchor = fit.alone(model).learning_from(2, fit.answers[2].experience.as_ref().unwrap());
    assert!(anchor.wanted_predictors().is_none());
    fit.answers.push(Trial::on(1).answer(&fit.problem, anchor));
    for nugget in [0.035, 0.012] {
        let (rotations, second) = (Rc::new(Cell::new(0)), SecondPass::default());
        let made = rotations.clone();
        let count = move |place, _: &mut [f64]| made.set(made.get() + usize::from(place == Place::Rotation));
        let attempt = fit.next(model.with("nugget", nugget));
        let verdict =
            faults::with(count, || Trial::on(1).run(&fit.problem, attempt, second.clone()).unwrap().0);
        assert!(matches!(verdict, Verdict::Answer(_)), "{nugget}");
        assert_eq!((rotations.get(), second.0.get()), (0, 0), "{nugget}");
    }
    fit.assert_same_on_cold_nodes(model.with("nugget", 0.075));
}

#[test]
fn a_layer_keeps_its_predictors_and_their_basis() {
    let model = Model::matern(1.0, 0.05, 0.5, 0.01);
    Fit::new(Request::at(model), "z", |drawn| 0.002 * drawn)
        .assert_same_on_cold_nodes(model.with("range", 0.06));
}

#[test]
fn so_does_a_rough_field_with_known_noise() {
    let model = Model::matern(100.0, 0.2, 0.5, 0.1);
    let mut request = Request::at(model);
    request.marks.noise = Some("noise".into());
    // Its matrix is scaled by another power of four than the anchor's.
    let next = model.with("variance", 130.0).with("range", 0.26).with("nugget", 0.11);
    Fit::new(request, "noise", |drawn| 0.1 + drawn).assert_same_on_cold_nodes(next);
}

/// A band's owner works out what each reader's kept predictors take of it. Any other slice would be sent in vain, and then pulled.
#[test]
fn bands_are_shipped_as_their_readers_want_them() {
    let model = Model::matern(1.0, 0.1, 0.8, 0.01);
    let fit = Fit::new(far_field(model), "unused", |_| 0.0);
    let [pulled, ordered] = [0, 1 << 20].map(|order_bytes| {
        let mut trial = Trial::on(5);
        (trial.cluster.limits.open_tiles, trial.cluster.limits.order_bytes) = (2_048, order_bytes);
        // No question is then asked twice.
        trial.cluster.tick = 1_000_000_000;
        trial.run(&fit.problem, fit.next(model.with("variance", 1.01)), ()).unwrap().1
    });
    assert!(ordered.copies <= pulled.copies && ordered.bytes_moved <= pulled.bytes_moved, "{pulled:?}");
    assert!(20 * ordered.copies_shipped > 19 * ordered.copies, "{ordered:?}");
}

/// One node has finest patches that go before level 1, and hand their covariances up to it. Three nodes have too few sites for that.
#[test]
fn early_patches_change_no_bit_and_a_fault_in_them_is_caught() {
    for model in [Model::matern(1.0, 0.1, 0.8, 0.01), Model::matern(1.0, 0.2, 1.5, 0.5)] {
        let fit = Fit::new(Request::at(model), "unused", |_| 0.0);
        let attempt = fit.next(model.with("variance", 1.01));
        let truth = Trial::on(3).answer(&fit.problem, attempt.clone());
        let run = |spoilt: usize| {
            let visits = Rc::new(Cell::new(0));
            let count = visits.clone();
            let spoil = move |place, entries: &mut [f64]| {
                if place == Place::Generated && count.replace(count.get() + 1) == spoilt {
                    entries[1] += 1e-4;
                }
            };
            let verdict =
                faults::with(spoil, || Trial::on(1).run(&fit.problem, attempt.clone(), ()).unwrap().0);
            (if let Verdict::Answer(answer) = verdict { Some(answer) } else { None }, visits.get())
        };
        let (answer, visits) = run(usize::MAX);
        let bits = |it: &Answer| (it.checksum, it.loglik.to_bits(), it.error_bound.to_bits());
        assert_eq!(bits(&answer.unwrap()), bits(&truth));
        // Some pairs are made for predictors that no block then takes. A fault in one of those must change no bit.
        let is_caught = |nth: usize| {
            let answer = run(visits / 4 + 100 * nth).0;
            answer.inspect(|it| assert_eq!(bits(it), bits(&truth))).is_none()
        };
        assert!((0..4).any(is_caught));
    }
}
