//! A mean model and kriging, through damage and through the loss of a node.

mod common;

use std::sync::Arc;

use common::{Spy, Trial, assert_well_formed, evaluation, multiscale, problem};
use covariance::Mean;
use covariance::simulate::Case;
use geometry::Columns;
use likelihood::Method::DoubleDouble;
use likelihood::graph::{Class, Tile};
use likelihood::{Answer, Attempt, Held, Kernels, Mode, Request, Verdict};
use ptg::sim::Faults;
use ptg::{Node, Outcome};
use tile::Original;

/// Two batches of new sites, a trend in `x` and `y`, and REML.
fn attempt(precision: Mode) -> Attempt {
    let column = |step: f64| (0..140).map(|site| (f64::from(site) * step).fract()).collect();
    let new_sites = Columns([("x".into(), column(0.618)), ("y".into(), column(0.0071))].into());
    Attempt::first(
        Request {
            precision,
            tile: Some(32),
            mean: Mean { intercept: true, covariates: vec!["x".into(), "y".into()] },
            restricted: true,
            predict: Some(Arc::new(new_sites)),
            ..Request::at(Case::Medium.model())
        },
        0,
    )
}

/// Whether every figure of an answer is within its stated bound, and that of the `truth`.
fn keeps_its_bounds(answer: &Answer, truth: &Answer) -> bool {
    let within = |a: &[f64], b: &[f64], bound| {
        a.len() == b.len() && a.iter().zip(b).all(|(a, b)| (a - b).abs() <= bound)
    };
    let [ours, true_ones] = [answer, truth].map(|it| it.coefficients.as_ref().unwrap());
    let in_errors = |estimates: &[f64]| -> Vec<f64> {
        estimates
            .iter()
            .enumerate()
            .map(|(at, estimate)| estimate / true_ones.covariance[at][at].sqrt())
            .collect()
    };
    let [a, b] = [answer, truth].map(|it| it.prediction.as_ref().unwrap());
    (answer.loglik / truth.loglik - 1.0).abs() <= answer.error_bound + 1e-13
        && within(&in_errors(&ours.estimates), &in_errors(&true_ones.estimates), ours.error_bound + 1e-13)
        && within(&a.mean, &b.mean, a.mean_error_bound + 1e-12)
        && within(&a.variance, &b.variance, a.variance_error_bound + 1e-13)
}

#[derive(Clone, Copy, Debug)]
struct Flip {
    tile: Tile,
    row: usize,
    bit: u32,
}

impl Spy for Flip {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let (Outcome::Finished(_, Some(held)), true) = (outcome, tile == self.tile) {
            let mut numbers = held.numbers().to_dense();
            numbers.set(self.row, 0, f64::from_bits(numbers.get(self.row, 0).to_bits() ^ 1 << self.bit));
            *held = Held::Whole(Arc::new(Original::new(numbers, held.numbers().precision())));
        }
    }
}

#[test]
fn a_flipped_bit_in_any_vector_is_caught_or_bounded() {
    let (problem, trial) = (problem(Case::Medium, 384), Trial::on(3));
    let truth = trial.answer(&problem, attempt(Mode::Double));
    use Class::*;
    for (sweep, part, batch) in
        [(Whiten, WhitenPart, 0), (Back, BackPart, 0), (Check, CheckPart, 0), (Krige, KrigePart, 1)]
    {
        let tiles = [sweep.at([3, batch]), part.at([3, 0, batch])];
        for row in 0..4 {
            let mut stopped = 0;
            for (tile, bit) in
                tiles.into_iter().flat_map(|tile| [30, 36, 42, 48, 55, 62].map(|bit| (tile, bit)))
            {
                for mode in [Mode::Mixed, Mode::Double] {
                    let flip = Flip { tile, row, bit };
                    match trial.run(&problem, attempt(mode), flip).unwrap().0 {
                        Verdict::Answer(answer) => {
                            assert!(keeps_its_bounds(&answer, &truth), "{flip:?} {mode:?}")
                        }
                        _ => stopped += 1,
                    }
                }
            }
            assert!(stopped > 0, "row {row} of {sweep:?} never mattered, so this shows nothing");
        }
    }
}

#[test]
fn kriging_is_well_formed_on_any_gang() {
    for (n, nodes) in [(5, 1), (5, 40), (400, 7), (400, 16), (400, 45)] {
        assert_well_formed(&problem(Case::Medium, n), &attempt(Mode::Mixed), nodes);
    }
}

#[test]
fn predictions_survive_faults_in_the_least_receive_budget() {
    let problem = problem(Case::Medium, 384);
    let truth = Trial::on(1).answer(&problem, attempt(Mode::Double));
    for (seed, nodes) in (0..60).zip([2, 3, 7, 16].into_iter().cycle()) {
        let mut trial = Trial::on(nodes);
        let budget = evaluation(&problem, &attempt(Mode::Mixed), nodes).least_receive_bytes();
        trial.cluster.limits.receive_bytes = budget;
        let (Verdict::Answer(calm), measures) = trial.run(&problem, attempt(Mode::Mixed), ()).unwrap() else {
            panic!("no answer on {nodes} nodes")
        };
        assert!(keeps_its_bounds(&calm, &truth) && measures.peak_receive_bytes <= budget);
        trial.faults = Faults::draw(seed, nodes, measures.elapsed);
        let stormy = trial.answer(&problem, attempt(Mode::Mixed));
        let [calm, stormy] = [calm, stormy].map(|it| it.prediction.map(|it| (it.mean, it.variance)));
        assert_eq!(calm, stormy, "seed {seed}");
    }
}

/// A fit's next point comes from these bits, and seeds the probes there.
#[test]
fn an_answer_has_the_same_bits_on_any_gang() {
    let problem = problem(Case::Medium, 700);
    let with_gradient =
        |precision| Request { gradient: vec![0, 1, 2, 3], ..attempt(precision).request().clone() };
    let attempts = [
        Attempt::first(with_gradient(Mode::Mixed), 0),
        Attempt::first(with_gradient(Mode::Double), 0),
        // With so many tiles the factor is sparse.
        Attempt::first(Request { tile: Some(10), ..Request::at(Case::Medium.model()) }, 0),
        attempt(Mode::Double).exactly_by(DoubleDouble),
        multiscale(with_gradient(Mode::Mixed), 1, 16),
    ];
    for (nth, attempt) in attempts.into_iter().enumerate() {
        let numbers = |nodes| {
            let Answer { loglik, quadratic, error_bound, gradient, coefficients, prediction, .. } =
                Trial::on(nodes).answer(&problem, attempt.clone());
            format!("{:?}", (loglik, quadratic, error_bound, gradient, coefficients, prediction))
        };
        let alone = numbers(1);
        for nodes in [2, 3, 12] {
            assert!(numbers(nodes) == alone, "attempt {nth} on {nodes} nodes");
        }
    }
}
