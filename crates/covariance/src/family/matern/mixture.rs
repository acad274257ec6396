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

pub(crate) struct Mixture {
    /// `(1 / 4u, weight)`.
    nodes: Vec<(f64, f64)>,
    /// The weight of all the nodes below the first, whose Gaussians have died out.
    spent: f64,
    total: f64,
}

#[derive(Clone, Copy)]
pub(crate) struct Correlation {
    /// `f(t)`.
    pub value: f64,
    /// What rounding took from the value, where that is known.
    pub remainder: f64,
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
        let spent = weight_below(libm::scalbn(1.0, first_doubling), smoothness);
        let total = nodes.iter().fold(CompensatedSum::from(spent), |sum, node| sum.plus(node.1)).value();
        Self { nodes, spent, total }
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
        let (value, remainder) =
            if lost < kept { (1.0 - lost, 1.0 - (1.0 - lost) - lost) } else { (kept, 0.0) };
        Correlation { value, remainder, slope: slope / self.total }
    }
}

/// Expands `exp(-u)`, which turns the endless nodes below `u <= 1/8` into geometric series.
fn weight_below(u: f64, smoothness: f64) -> f64 {
    let step = LN_2 / f64::from(DENSITY);
    let (mut sum, mut term) = (CompensatedSum::default(), libm::pow(u, smoothness));
    for power in (0..12).map(f64::from) {
        sum = sum.plus(term / libm::expm1(step * (smoothness + power)));
        term *= -u / (power + 1.0);
    }
    sum.value()
}
