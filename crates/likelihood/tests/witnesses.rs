//! Later points of a fit make each entry once, and their rough witnesses stop any fault that the bound does not cover.

mod common;

use std::cell::RefCell;
use std::rc::Rc;

use common::{Trial, drawn};
use covariance::Model;
use covariance::simulate::Case;
use itertools::{Itertools, iproduct};
use likelihood::faults::{self, Place};
use likelihood::{Answer, Attempt, Experience, Problem, Request, Verdict};
use tile::Square;

/// The smoothness and the nugget of a model whose blocks are not mixed, and of one whose blocks are.
const UNMIXED: [f64; 2] = [0.5, 0.05];
const MIXED: [f64; 2] = [1.5, 0.5];

/// A dataset, and an attempt with the predictors of an anchor nearby.
fn later(sites: usize, [smoothness, nugget]: [f64; 2]) -> (Problem, Attempt) {
    let model = |range| Model::matern(1.0, range, smoothness, nugget);
    let (problem, at) =
        (drawn(Case::Medium, model(0.1), sites), |range| Attempt::first(Request::at(model(range)), sites));
    let Answer { experience, predictors, .. } = Trial::on(1).answer(&problem, at(0.1));
    let mut later = at(0.101).learning_from(0, &experience.unwrap());
    assert!(later.supply_predictors(predictors.unwrap()));
    (problem, later)
}

/// Shows `fault` the numbers at a place, each time with how often it was passed before.
fn run(
    (problem, attempt): &(Problem, Attempt),
    place: Place,
    mut fault: impl FnMut(usize, &mut [f64]) + 'static,
) -> Option<Answer> {
    let mut visits = 0..;
    let at_place = move |at, numbers: &mut [f64]| {
        if at == place {
            fault(visits.next().unwrap(), numbers);
        }
    };
    match faults::with(at_place, || Trial::on(1).run(problem, attempt.clone(), ()).unwrap().0) {
        Verdict::Answer(answer) => Some(answer),
        _ => None,
    }
}

/// The answer, and a hash of each run of so many numbers that passes a place.
fn watched(at: &(Problem, Attempt), place: Place, length: usize) -> (Answer, Vec<u64>) {
    let hashes = Rc::new(RefCell::new(Vec::new()));
    let noted = hashes.clone();
    let note =
        move |_, numbers: &mut [f64]| noted.borrow_mut().extend(numbers.chunks(length).map(tile::checksum));
    (run(at, place, note).unwrap(), hashes.take())
}

#[test]
fn a_later_point_generates_most_entries_once_and_has_the_same_bits() {
    let at = &later(32_000, UNMIXED);
    let [(cold, twice), _, (warm, once)] =
        [(); 3].map(|()| watched(at, Place::Generated, size_of::<Square>() / size_of::<f64>()));
    let times = |squares: &[u64]| squares.len() as f64 / squares.iter().unique().count() as f64;
    // A quarter of the patches are late, and generate some of their entries again.
    assert!((2.0..2.5).contains(&times(&twice)), "{}", times(&twice));
    assert!(times(&once) < 1.4, "{}", times(&once));
    assert_eq!(
        (cold.loglik, cold.error_bound, cold.checksum),
        (warm.loglik, warm.error_bound, warm.checksum)
    );
}

/// Spoils one of the numbers that pass a place only once. A fault passes only if it is tiny, and then takes little of the bound.
fn assert_stopped(model: [f64; 2], place: Place) {
    let at = &later(Experience::FEWEST_SITES, model);
    let [_, _, (calm, made)] = [(); 3].map(|()| watched(at, place, usize::MAX));
    let counts = made.iter().counts();
    let once = made.iter().positions(|hash| counts[hash] == 1).collect_vec();
    assert!(8 * once.len() > made.len(), "{} of {}", once.len(), made.len());
    let mut stopped = 0;
    for (quarter, error) in iproduct!(1..4, [1e-12, 1e-10, 2e-8]) {
        let visit = once[once.len() * quarter / 4];
        let fault = move |nth, numbers: &mut [f64]| numbers[5] += if nth == visit { error } else { 0.0 };
        let Some(answer) = run(at, place, fault) else {
            stopped += 1;
            continue;
        };
        // A few quads are made and never read.
        let most = if error < 1e-8 { answer.error_bound / 100.0 } else { 0.0 };
        let moved = (answer.loglik / calm.loglik - 1.0).abs();
        assert!(moved <= most, "{error:e} at {visit} moved it by {moved:e}");
    }
    assert!(stopped > 0, "no fault mattered, so this shows nothing");
}

#[test]
fn a_fault_in_an_entry_is_caught_or_bounded() {
    assert_stopped(UNMIXED, Place::Generated);
}

#[test]
fn so_it_is_between_mixed_blocks() {
    assert_stopped(MIXED, Place::Generated);
}

#[test]
fn so_is_one_in_a_rotation() {
    assert_stopped(UNMIXED, Place::Projected);
}

#[test]
fn so_is_one_in_a_series() {
    assert_stopped(UNMIXED, Place::Expanded);
}
