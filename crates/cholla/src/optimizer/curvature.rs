//! Standard errors of the covariance parameters, from the curvature of the likelihood at its peak.
//!
//! The differences are taken in the search's own coordinates, where the likelihood is nearly quadratic, and
//! carried over to the parameters by the delta method. A profiled variance needs no evaluations of its own.

use covariance::Role;
use tile::{Dense, Original, Precision};

use super::Peak;
use crate::api::Estimates;

/// In the search's coordinates, which are logarithms.
pub const STEP: f64 = 0.03;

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
    reported: &[bool],
) -> Option<Estimates> {
    let (axes, count) = (stencil.len().isqrt(), reported.len());
    let slope = |axis, parameter: usize| {
        let [up, down] = [0, 1].map(|end| ends(stencil, axis, axis)[end].model.values()[parameter]);
        (up - down) / (2.0 * STEP)
    };
    // Independent errors of unit variance, as what each does to the parameters.
    let mut errors: Vec<Vec<f64>> = Vec::new();
    if axes > 0 {
        let mut information = Dense::from_fn(axes, axes, |a, b| information(centre, stencil, a, b));
        information.cholesky().ok()?;
        let mut slopes = Dense::from_fn(count, axes, |parameter, axis| slope(axis, parameter));
        slopes.solve_transposed(Original::new(information, Precision::F64).whole());
        errors
            .extend((0..axes).map(|axis| (0..count).map(|parameter| slopes.get(parameter, axis)).collect()));
    }
    let (parameters, values): (Vec<_>, _) = (centre.model.parameters().collect(), centre.model.values());
    let scales = |parameter: usize| matches!(parameters[parameter].role, Role::Variance | Role::Nugget);
    let size = |parameter| if scales(parameter) { values[parameter] } else { 0.0 };
    errors.extend(
        observations.map(|n| (0..count).map(|parameter| size(parameter) * (2.0 / n).sqrt()).collect()),
    );

    let shown = || (0..count).filter(|&parameter| reported[parameter]);
    let covariance = |a: usize, b: usize| errors.iter().map(|error| error[a] * error[b]).sum();
    Some(Estimates::new(
        shown().map(|parameter| parameters[parameter].name.into()).collect(),
        shown().map(|parameter| values[parameter]).collect(),
        shown().map(|a| shown().map(|b| covariance(a, b)).collect()).collect(),
    ))
}
