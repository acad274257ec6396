//! The Matérn correlation to full accuracy, slowly, as a mixture of Gaussians.
//!
//! With `t = (d/range)^2`, the correlation is the mean of `exp(-t / 4u)` for `u ~ Gamma(nu)`. In
//! `log u` the trapezoid rule converges geometrically, every term is positive, and whole orders
//! are no special case, as they are in the series for `K_nu`.

use std::f64::consts::LN_2;

use tile::CompensatedSum;

/// Nodes for each doubling of `u`. Four would leave an error of 1e-15 at smoothness 10.
const DENSITY: i32 = 5;
/// Nodes end at `u = 2^8`, where the Gamma density is below 1e-90.
const LAST_DOUBLING: i32 = 8;
/// From one node to the next, in `log u`.
const STEP: f64 = LN_2 / DENSITY as f64;

pub(super) struct Mixture {
    /// `(1 / 4u, weight)`.
    nodes: Vec<(f64, f64)>,
    /// The weight of all the nodes below the first, whose Gaussians have died out.
    spent: f64,
    total: f64,
    smoothness: f64,
    /// The first node is at `u = 2^first_doubling`.
    first_doubling: i32,
}

#[derive(Clone, Copy)]
pub(super) struct Correlation {
    /// `f(t)`.
    pub value: f64,
    /// `t f'(t)`.
    pub slope: f64,
}

impl Mixture {
    /// A rule that holds for every `t` from `least` up.
    pub fn new(smoothness: f64, least: f64) -> Self {
        let first_doubling = (libm::ilogb(least) - 9).min(-3);
        let nodes: Vec<_> = (first_doubling * DENSITY..LAST_DOUBLING * DENSITY)
            .map(|step| {
                let fraction = f64::from(step.rem_euclid(DENSITY)) / f64::from(DENSITY);
                let u = libm::scalbn(libm::exp2(fraction), step.div_euclid(DENSITY));
                (0.25 / u, libm::pow(u, smoothness) * libm::exp(-u))
            })
            .collect();
        let below = weights_below(first_doubling, smoothness);
        let spent = below.fold(CompensatedSum::default(), |sum, (weight, _)| sum.plus(weight)).value();
        let total = nodes.iter().fold(CompensatedSum::from(spent), |sum, node| sum.plus(node.1)).value();
        Self { nodes, spent, total, smoothness, first_doubling }
    }

    pub fn at(&self, t: f64) -> Correlation {
        let (mut kept, mut lost, mut slope) =
            (CompensatedSum::default(), CompensatedSum::from(self.spent), 0.0);
        for &(rate, weight) in &self.nodes {
            let exponent = t * rate;
            let (gaussian, complement) = if exponent < LN_2 {
                let complement = -libm::expm1(-exponent);
                (1.0 - complement, complement)
            } else {
                let gaussian = libm::exp(-exponent);
                (gaussian, 1.0 - gaussian)
            };
            kept = kept.plus(weight * gaussian);
            lost = lost.plus(weight * complement);
            slope -= weight * exponent * gaussian;
        }
        // Close sites make the matrix ill-conditioned, so near 1 the last bit matters most.
        let (kept, lost) = (kept.value() / self.total, lost.value() / self.total);
        Correlation { value: if lost < kept { 1.0 - lost } else { kept }, slope: slope / self.total }
    }

    /// The derivative of `f(t)` by the smoothness, where `known` is the correlation at `t`.
    ///
    /// A node's weight is in proportion to `u^nu`, so its derivative is the weight times `log u` less the mean of that.
    pub fn by_smoothness(&self, t: f64, known: f64) -> f64 {
        let logs = (self.first_doubling * DENSITY..).map(|step| f64::from(step) * STEP);
        let nodes =
            self.nodes.iter().zip(logs).map(|(&(rate, weight), log)| (rate, weight / self.total, log));
        let below = weights_below(self.first_doubling, self.smoothness);
        let spent_log: f64 = below.map(|(weight, log)| weight / self.total * log).sum();
        let mean_log = spent_log + nodes.clone().map(|(_, weight, log)| weight * log).sum::<f64>();
        let (mut kept, mut lost) = (0.0, spent_log - self.spent / self.total * mean_log);
        for (rate, weight, log) in nodes {
            let (exponent, change) = (t * rate, weight * (log - mean_log));
            kept += change * libm::exp(-exponent);
            lost -= change * libm::expm1(-exponent);
        }
        // The two add up to zero. The one with the smaller terms has the smaller rounding error.
        if known > 0.5 { -lost } else { kept }
    }
}

/// Expands `exp(-u)`, which turns the endless nodes below `u = 2^doubling <= 1/8` into geometric series. Gives the
/// weight of each series, and the mean of `log u` under it.
fn weights_below(doubling: i32, smoothness: f64) -> impl Iterator<Item = (f64, f64)> {
    let u = libm::scalbn(1.0, doubling);
    let mut term = libm::pow(u, smoothness);
    (0..12).map(f64::from).map(move |power| {
        let growth = libm::expm1(STEP * (smoothness + power));
        let weight = term / growth;
        term *= -u / (power + 1.0);
        (weight, f64::from(doubling) * LN_2 - STEP * (1.0 + 1.0 / growth))
    })
}
