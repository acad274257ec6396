//! Points that are served by poor precedents keep within their bounds, and would not without the term for that (Lemma 74).

mod common;

use std::cell::RefCell;
use std::rc::Rc;

use check::{Checked, Setting, Sums};
use common::{Spy, Trial, evaluation, far_field};
use covariance::Model;
use covariance::simulate::{Layout, Simulation};
use geometry::Dataset;
use likelihood::graph::{Summary, Tile};
use likelihood::{Answer, Attempt, Kernels, Problem};
use ptg::{Node, Outcome};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Every level then has a cell with both sites and padding.
const SITES: usize = 20_333;
const LEVELS: usize = 4;

/// Keeps the sums that a graph ends with.
#[derive(Clone, Default)]
struct Ended(Rc<RefCell<Option<Sums>>>);

impl Spy for Ended {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Ending(ending), _) = outcome {
            self.0.replace(ending.sums.as_ref().ok().map(|sums| Sums::clone(sums)));
        }
    }
}

fn alone(model: Model) -> Attempt {
    Attempt::first(far_field(model), SITES).with_levels(LEVELS)
}

/// A point, with an anchor beside it and its answer to many digits.
struct Point {
    problem: Problem,
    model: Model,
    anchor: Answer,
    truth: Answer,
}

impl Point {
    fn new(layout: Layout, model: Model) -> Self {
        let sample = Simulation { layout, model, sites: SITES, seed: 1 }.draw().unwrap();
        let problem = Problem::new(Dataset::from_csv(&sample.to_csv()).unwrap());
        let anchor = Trial::on(1).answer(&problem, alone(model.with("range", 1.01 * model.range())));
        let truth = Trial::on(1).answer(&problem, alone(model).with_budget(1e-5));
        Self { problem, model, anchor, truth }
    }

    /// What the check has to go on, if the point is served by so many precedents, whose logarithms are within `spread` of its own. Their
    /// errors aim at this share of the log-likelihood. Nothing if they are too poor for a factor.
    fn served(
        &self,
        (count, spread): (usize, f64),
        share: f64,
        rng: &mut impl Rng,
    ) -> Option<(Sums, Setting)> {
        let mut moved = |value: &f64| value * rng.random_range(-spread..=spread).exp();
        let mut near =
            |_| self.model.with_values(&Vec::from_iter(self.model.values().iter().map(&mut moved)));
        let attempt = alone(self.model).learning_from(0, self.anchor.experience.as_ref().unwrap());
        let mut attempt =
            attempt.served_by(&Vec::from_iter((0..count).map(&mut near)), share * self.truth.loglik.abs());
        attempt.supply_predictors(self.anchor.predictors.clone()?).then_some(())?;
        let (ended, setting) = (Ended::default(), evaluation(&self.problem, &attempt, 1).setting().clone());
        Trial::on(1).run(&self.problem, attempt, ended.clone()).unwrap();
        ended.0.take().filter(|_| setting.combination_error > 0.0).map(|sums| (sums, setting))
    }

    /// The least that its error can be, over its bound.
    fn excess(&self, sums: &Sums, setting: &Setting) -> f64 {
        let (checked, Answer { loglik, error_bound, .. }) = (Checked::new(sums, setting), &self.truth);
        ((checked.loglik - loglik).abs() - error_bound * loglik.abs()) / checked.error()
    }
}

#[test]
fn a_point_is_within_its_bound_only_if_what_its_combination_lacks_is_charged() {
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    let cases = [
        (Layout::Uniform, Model::matern(1.0, 0.3, 0.6, 0.05)),
        (Layout::Cities, Model::matern(3e4, 0.2, 1.2, 1e4)),
        (Layout::Sphere, Model::matern(1.0, 3_000.0, 0.7, 0.1)),
    ];
    for point in cases.map(|(layout, model)| Point::new(layout, model)) {
        let (sums, setting) = point.served((2, 1e-4), 1e-10, rng).unwrap();
        let without = Setting { combination_error: 0.0, ..setting.clone() };
        let [with, without] = [setting, without].map(|it| point.excess(&sums, &it));
        assert!(with <= 1.0 && without > 1.0, "{}: {with}, {without}", point.model);
    }
}

/// It prints each point's error over its bound.
#[test]
#[ignore = "a search, which takes a quarter of an hour"]
fn no_drawn_point_is_outside_its_bound() {
    let seed = std::env::var("CHOLLA_TEST_SEED").map_or(1, |it| it.parse().unwrap());
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    for layout in [Layout::Uniform, Layout::Cities, Layout::Sphere].repeat(8) {
        let mut power = |least: f64, most: f64| 10_f64.powf(rng.random_range(least..most));
        let (variance, width) = (power(-6.0, 6.0), if layout == Layout::Sphere { 2e4 } else { 1.0 });
        let model =
            Model::matern(variance, width * power(-2.0, 0.5), power(-0.7, 0.3), variance * power(-3.0, 1.0));
        let point = Point::new(layout, model);
        for (count, spread) in [(1, 1e-5), (3, 1e-3), (6, 1e-2), (14, 0.1)] {
            let Some((sums, setting)) = point.served((count, spread), 1e-10, rng) else { continue };
            let (excess, bound) = (point.excess(&sums, &setting), Checked::new(&sums, &setting).error());
            println!(
                "{layout:?}, {model}, {count}: {excess:.4}, and {:.2} of the bound is the lack",
                setting.combination_error / 2.0 / bound
            );
            assert!(excess <= 1.0);
        }
    }
}
