//! Standard errors of the covariance parameters, from the curvature of the likelihood at its peak.
//!
//! The differences are taken in the search's own coordinates, where the likelihood is nearly quadratic, and
//! carried over to the parameters by the delta method. A profiled variance needs no evaluations of its own.

use tile::{Dense, Original, Precision};

use super::Peak;
use crate::api::{Estimates, Parameters};

/// In the search's coordinates, which are logarithms.
pub const STEP: f64 = 0.03;
const NAMES: [&str; 4] = ["variance", "range", "smoothness", "nugget"];

/// A step each way along every axis and every diagonal of two axes.
pub fn stencil(centre: &[f64], axes: &[usize]) -> Vec<Vec<f64>> {
    let point = |(a, b): (usize, usize), step: f64| {
        let moves = |axis| axis == axes[a] || axis == axes[b];
        centre.iter().enumerate().map(|(axis, x)| if moves(axis) { x + step } else { *x }).collect()
    };
    pairs(axes.len()).flat_map(|pair| [point(pair, STEP), point(pair, -STEP)]).collect()
}

pub fn pairs(axes: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..axes).flat_map(|a| (0..=a).map(move |b| (a, b)))
}

fn ends(stencil: &[Peak], a: usize, b: usize) -> &[Peak] {
    &stencil[a * (a + 1) + 2 * b..][..2]
}

/// Minus the log-likelihood's second derivative along two of the stencil's axes.
pub fn information(centre: Peak, stencil: &[Peak], a: usize, b: usize) -> f64 {
    let drop = |a, b| ends(stencil, a, b).iter().map(|end| centre.loglik - end.loglik).sum::<f64>();
    let bend = |a, b| drop(a, b) / (STEP * STEP);
    let (a, b) = (a.max(b), a.min(b));
    if a == b { bend(a, a) } else { (bend(a, b) - bend(a, a) - bend(b, b)) / 2.0 }
}

/// The parameters that are `reported`, given the values on the stencil. If the variance is profiled, it is so
/// over this many `observations`. Nothing if the centre is not a peak.
pub fn uncertainty(
    centre: Peak,
    stencil: &[Peak],
    observations: Option<f64>,
    reported: [bool; 4],
) -> Option<Estimates> {
    let axes = stencil.len().isqrt();
    let slope = |axis, parameter: usize| {
        let [up, down] = [0, 1].map(|end| listed(ends(stencil, axis, axis)[end].parameters)[parameter]);
        (up - down) / (2.0 * STEP)
    };
    // Independent errors of unit variance, as what each does to the parameters.
    let mut errors: Vec<[f64; 4]> = Vec::new();
    if axes > 0 {
        let mut information = Dense::from_fn(axes, axes, |a, b| information(centre, stencil, a, b));
        information.cholesky().ok()?;
        let mut slopes = Dense::from_fn(4, axes, |parameter, axis| slope(axis, parameter));
        slopes.solve_transposed(Original::new(information, Precision::F64).whole());
        errors.extend((0..axes).map(|axis| [0, 1, 2, 3].map(|parameter| slopes.get(parameter, axis))));
    }
    let Parameters { variance, nugget, .. } = centre.parameters;
    errors.extend(observations.map(|n| [variance, 0.0, 0.0, nugget].map(|size| size * (2.0 / n).sqrt())));

    let shown = || (0..4).filter(|&parameter| reported[parameter]);
    let covariance = |a: usize, b: usize| errors.iter().map(|error| error[a] * error[b]).sum();
    Some(Estimates::new(
        shown().map(|parameter| NAMES[parameter].into()).collect(),
        shown().map(|parameter| listed(centre.parameters)[parameter]).collect(),
        shown().map(|a| shown().map(|b| covariance(a, b)).collect()).collect(),
    ))
}

fn listed(Parameters { variance, range, smoothness, nugget }: Parameters) -> [f64; 4] {
    [variance, range, smoothness, nugget]
}
