//! How a method with a budget for `|F|^2` shares it with the check's product.

use operator::Aim;
use problem::Problem;
use problem::setup::Setup;

use super::{Extent, Job, Pilot};

/// The far field may add this share of what the terms of second order are expected to. A tenth as much costs a
/// quarter more of its time.
const FAR_FIELD_SHARE: f64 = 0.17;

/// What the far field aims at, if the method has this budget. A retry tightens both alike.
pub fn for_far_field(problem: &Problem, setup: &Setup, job: &Job, budget: f64) -> Aim {
    let is_in_space = Extent::of(problem.dataset().sites()) != Extent::Surface;
    Aim {
        precision: is_in_space.then(|| Pilot::new(problem, setup).precision().ok()).flatten(),
        error: FAR_FIELD_SHARE * setup.aims_with(problem.dataset().len(), budget).far_field,
        squared_norm: (1.0 - FAR_FIELD_SHARE) * budget,
        is_retry: job.misses > 0 || job.missed_gradient,
    }
}

/// What a sample of entries aims to keep their rounding below, in the product by every entry. The far field's has as much.
pub fn for_rounding(setup: &Setup, n: usize, budget: f64) -> f64 {
    FAR_FIELD_SHARE / 3.0 * setup.aims_with(n, budget).far_field
}
