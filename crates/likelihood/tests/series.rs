//! Which points of a fit have precedents. See `policy/precedents.rs`.

mod common;

use std::cell::Cell;
use std::sync::Arc;

use common::{Trial, drawn, evaluation, far_field};
use covariance::Model;
use covariance::simulate::Case;
use likelihood::faults::{self, Place};
use likelihood::precedents::{Sheet, Shelf, Unlimited};
use likelihood::{Answer, Attempt, Problem, Request, Verdict};

const SITES: usize = 20_000;

/// A fit that has just set its second precedent.
struct Fit {
    problem: Problem,
    trial: Trial,
    /// From the first on.
    answers: Vec<Answer>,
}

/// The `nth` point. All are near the first.
fn point(nth: usize) -> Request {
    let factor = |by: f64, turn: usize| 1.0 + by * ((turn * nth) as f64).sin();
    far_field(Model::matern(
        factor(0.1, 1),
        0.3 * factor(0.01, 2),
        0.6 * factor(0.002, 3),
        0.3 * factor(0.1, 4),
    ))
}

impl Fit {
    fn new() -> Self {
        let problem = drawn(Case::Medium, point(0).model, SITES);
        let trial = Trial { shelves: vec![Arc::new(Unlimited::default())], ..Trial::on(1) };
        let first = trial.answer(&problem, Attempt::first(point(0), SITES));
        let mut fit = Self { problem, trial, answers: vec![first] };
        for nth in 1..=5 {
            let answer = fit.answer(fit.after(&fit.answers[nth - 1], point(nth)).with_precedents());
            assert_eq!(answer.has_precedents, nth > 3, "point {nth}");
            fit.answers.push(answer);
        }
        fit
    }

    /// Late in the fit, and as yet without room for precedents.
    fn after(&self, earlier: &Answer, request: Request) -> Attempt {
        self.following(100, earlier, request)
    }

    fn following(&self, seq: u64, earlier: &Answer, request: Request) -> Attempt {
        self.supplied(Attempt::first(request, SITES).learning_from(seq, earlier.experience.as_ref().unwrap()))
    }

    fn supplied(&self, mut attempt: Attempt) -> Attempt {
        let mut kept = self.answers.iter().filter_map(|it| it.predictors.clone());
        assert!(attempt.wanted_predictors().is_none() || kept.any(|it| attempt.supply_predictors(it)));
        attempt
    }

    fn answer(&self, attempt: Attempt) -> Answer {
        self.trial.answer(&self.problem, attempt)
    }

    /// What the check charges for its combination, which is zero if it has none.
    fn lack(&self, attempt: Attempt) -> f64 {
        evaluation(&self.problem, &attempt, 1).setting().combination_error
    }

    fn goes_on(&self, earlier: &Answer, nth: usize) -> bool {
        self.lack(self.after(earlier, point(nth)).with_precedents()) > 0.0
    }

    fn next(&self) -> Attempt {
        self.after(&self.answers[5], point(6)).with_precedents()
    }
}

#[test]
fn only_a_long_fit_of_single_values_with_room_has_any() {
    let fit = Fit::new();
    assert!(fit.goes_on(&fit.answers[3], 4) && fit.goes_on(&fit.answers[5], 6));
    assert_eq!(fit.lack(fit.following(10, &fit.answers[3], point(4)).with_precedents()), 0.0);
    assert_eq!(fit.lack(fit.next().with_room_for_precedents(SITES, u64::MAX)), 0.0);
    assert_eq!(fit.lack(fit.next().with_room_for_precedents(1 << 20, 1 << 30)), 0.0);
    let with_gradient =
        fit.after(&fit.answers[5], Request { gradient: vec![1], ..point(5) }).with_precedents();
    // A point that is not its fit's only one has no room. What the one before it has set would be forgotten, and so it is after a gradient.
    for answer in [with_gradient, fit.after(&fit.answers[4], point(6))].map(|it| fit.answer(it)) {
        assert!(!answer.has_precedents && !fit.goes_on(&answer, 7));
    }
}

#[test]
fn the_last_point_has_the_same_bits_again_and_despite_a_flipped_coefficient() {
    let fit = Fit::new();
    let again = fit.answer(fit.after(&fit.answers[5], point(5)).with_precedents());
    assert_eq!((again.checksum, again.loglik), (fit.answers[5].checksum, fit.answers[5].loglik));
    // Only the variance is new, so it is served.
    let served =
        || fit.after(&fit.answers[5], far_field(point(5).model.with("variance", 1.0))).with_precedents();
    let is_first = Cell::new(true);
    let flip = move |place, numbers: &mut [f64]| {
        if place == Place::Coefficients && is_first.replace(false) {
            numbers[1] = f64::from_bits(numbers[1].to_bits() ^ 1 << 10);
        }
    };
    assert_eq!(faults::with(flip, || fit.lack(served())), fit.lack(served()));
}

#[derive(Debug)]
struct Cramped;

impl Shelf for Cramped {
    fn can_serve(&self, _: u64, _: bool) -> bool {
        false
    }

    fn sheets(&self, _: usize) -> Vec<Arc<Sheet>> {
        Vec::new()
    }

    fn keep(&self, _: usize, _: Vec<Arc<Sheet>>, _: bool) {}
}

#[test]
fn a_series_ends_with_damage_or_with_a_node_that_cannot_serve_it() {
    let fit = Fit::new();
    let cramped = evaluation(&fit.problem, &fit.next().with_shelf(Arc::new(Cramped)), 1).foregone();
    let spoil = |place, numbers: &mut [f64]| {
        numbers.iter_mut().take(usize::from(place == Place::Served)).for_each(|it| *it *= 1.001)
    };
    let damaged = faults::with(spoil, || fit.trial.run(&fit.problem, fit.next(), ()).unwrap().0);
    for verdict in [cramped.unwrap(), damaged] {
        let Verdict::Again(next) = verdict else { panic!("it ended in {verdict:?}") };
        let answer = fit.answer(fit.supplied(next));
        assert!(!answer.has_precedents && !fit.goes_on(&answer, 6) && !fit.goes_on(&answer, 7));
    }
}
