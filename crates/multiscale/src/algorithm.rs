//! What the multiscale method tells the policy: when to try it, its cost and its fallback.

use std::sync::Arc;

use check::{Checked, TOLERANCE};
use method::{
    Algorithm, Budget, CheckOrder, Difficulty, Factor, Ingredients, Job, Layout, Predicts, Workload,
};
use problem::Problem;
use problem::request::{Method, Request};
use problem::setup::Setup;
use tiled::forecast::Cost;
use tiled::grid;

use super::shape::Shape;
use super::{Multiscale, difficulty, forecast};

/// Below this the whole factor is about as quick: the two were timed alike at 3,500 to 4,500 sites.
const FEWEST_FOR_MULTISCALE: usize = 6_000;
/// Regressions are made more accurate by at most a factor of `n / SITES_A_TIGHTENING` squared. Their cost grows with
/// about the fourth root of that, and the whole factor's cost a site with about the square root of `n`.
const SITES_A_TIGHTENING: f64 = 1_000.0;
/// And at any size by this.
const LEAST_TIGHTENING: f64 = 30.0;

/// With no more sites than this, a node keeps all that it has made of their basis, wherever its share goes.
const MOST_FOR_ANY_STRETCH: usize = 1 << 21;

/// This method.
pub struct ByWavelets;

impl Algorithm for ByWavelets {
    fn is_first_choice(&self, request: &Request, sites: usize) -> bool {
        sites >= FEWEST_FOR_MULTISCALE && request.tile.is_none()
    }

    fn check_order(&self) -> CheckOrder {
        CheckOrder::Second
    }

    fn predicts(&self) -> Predicts {
        Predicts::AsAMap
    }

    fn runs_in_all_double(&self) -> bool {
        false
    }

    fn has_hierarchy(&self) -> bool {
        true
    }

    fn layout(&self, job: &Job) -> Layout {
        Layout { busy_nodes: grid(job.nodes).nodes(), spans: shape(job).spans.count(), takes_shares: true }
    }

    fn cost(&self, job: &Job, &Workload { machine, vectors, denser, difficulty, .. }: &Workload) -> Cost {
        let difficulty = if job.insists { difficulty::utmost() } else { difficulty };
        forecast::cost(&shape(job), machine, vectors, denser, difficulty, job.request.product)
    }

    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost {
        forecast::with_gradient(cost, &shape(job), workload.vectors, job.request.generated().count())
    }

    fn freed_for_map(&self, job: &Job, workload: &Workload) -> [f64; 2] {
        forecast::freed_for_map(&shape(job), workload.vectors)
    }

    fn spared_alone(&self, job: &Job, threads: usize) -> f64 {
        if job.maps {
            return 0.0;
        }
        forecast::spared_alone(&shape(job), 1 + job.probes.count, job.request.generated().count(), threads)
    }

    fn difficulty(&self, job: &Job, problem: &Problem, setup: Arc<Setup>, budget: f64) -> Option<Difficulty> {
        difficulty::measure(&Multiscale::new(problem, setup, shape(job), budget).context())
    }

    fn describe(&self, _: &Job) -> &'static str {
        "the regressions are being made again"
    }

    fn factor(
        &self,
        job: &Job,
        Ingredients { problem, setup, budget, gang, .. }: Ingredients,
    ) -> Arc<dyn Factor> {
        if let Some(place) = setup.place.filter(|_| job.sites > MOST_FOR_ANY_STRETCH) {
            let before = |place: usize| match gang.shares.len() == gang.nodes {
                true => gang.shares[..place].iter().map(|&share| f64::from(share)).sum(),
                false => place as f64,
            };
            let all = before(gang.nodes);
            crate::Kept::of(problem, shape(job).levels).move_to(before(place) / all..before(place + 1) / all);
        }
        let factor = Multiscale::new(problem, setup, shape(job), budget).shared_out(gang.shares);
        if let Some((stored, place)) = problem.stored().zip(factor.setup.place).filter(|_| gang.nodes > 1) {
            stored.form.read_ahead(&crate::reach::chunks(&factor.basis, &factor.shape, place));
        }
        Arc::new(factor.with_remedies(job).with_product(problem, job))
    }

    fn most_tightening(&self, sites: usize, _: f64) -> f64 {
        (sites as f64 / SITES_A_TIGHTENING).powi(2).max(LEAST_TIGHTENING)
    }

    fn fallback(&self, _: f64, measured: Option<&Checked>) -> Option<(Method, Budget)> {
        Some((Method::Cholesky, measured.map_or(Budget::Predicted, budget_after)))
    }
}

fn shape(job: &Job) -> Shape {
    let shape = Shape::choose(job.sites, job.nodes, job.overrides.levels, job.request.tile);
    Shape { is_confined: job.is_confined, ..shape }
}

/// The sites in a span of this job.
pub fn span(job: &Job) -> usize {
    shape(job).spans.size
}

/// How to take the whole factor, from what the multiscale method measured before it gave way.
fn budget_after(checked: &Checked) -> Budget {
    let size = checked.loglik.abs() - checked.error();
    if !size.is_finite() || size <= 0.0 {
        Budget::Predicted
    } else if checked.allowed() - TOLERANCE * checked.error() < checked.rounding_error {
        // Rounding alone will use up the tolerance.
        Budget::AllDouble
    } else {
        Budget::Informed(size)
    }
}
