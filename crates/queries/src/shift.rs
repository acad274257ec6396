//! The derivative of the log-likelihood by the shift, and the information on it (Lemma 31).
//!
//! Let `z` be the logarithms, `t` their derivatives by the shift, and `P` the inverse of the matrix with the mean's terms
//! projected out. The derivative is `-t'Pz - sum t`.
//!
//! A larger shift mostly just shrinks the logarithms, which smaller variances would undo. So what the data tell of the shift
//! itself is a small difference of large entries of the information, and the noise of the probes would swamp it. We therefore
//! split `t` into `r - b z`, with `r'Pz = 0`. The second part acts as the scale of the whole matrix does, and its information
//! is estimated together with that on the variances, by the same probes, so that their noise cancels. The information in `r`
//! has no closed expectation, and is taken from the data at hand.

use check::{Checked, Direction, form};
use covariance::{Jacobian, SmallFactor};
use problem::setup::Setup;
use tile::dot;

use super::weights::padded;

/// If the model fits badly, the other parameters may seem to explain more than all of the information in `r`. On average they
/// explain little of it, and with a constant mean none. So what they share with it is shrunk until they explain at most this.
const MOST_EXPLAINED: f64 = 0.5;

/// What the shift's part of a gradient is made from. `t` stands for the [slopes](covariance::Vector::Slope).
pub struct ShiftSums {
    /// The slopes are the derivatives times this.
    pub gap: f64,
    /// Over all the rows.
    pub jacobian: Jacobian,
    /// How many those are.
    pub rows: f64,
    /// The same, less the mean's terms under REML.
    pub observations: f64,
    /// `z'Pz`, `t'Pz` and `t'Pt`.
    pub products: [f64; 3],
    /// For each parameter of the gradient, `z'PDPz` and `t'PDPz`, where `D` is the derivative of the matrix.
    pub forms: Vec<[f64; 2]>,
    /// For each variance of random effects among those: its place, and its value in the unit of its derivative.
    pub effects: Vec<(usize, f64)>,
}

impl ShiftSums {
    /// Nothing unless the gradient is by a shift. `forms` has each parameter's `X'DX`, on a matrix of so many `sites`, and
    /// REML has `removed` so many terms.
    pub fn of(
        setup: &Setup,
        checked: &Checked,
        forms: &[Vec<f64>],
        (sites, removed): (usize, usize),
    ) -> Option<Self> {
        // Of the data's vectors, only the first was divided by this when the matrix was scaled.
        let ((slopes, product), unit) = (checked.slopes.as_ref()?, setup.unit());
        let both = |matrix: &Vec<f64>| {
            let [z, t] = [&checked.residual, slopes].map(|it| padded(&it.weights, matrix.len().isqrt()));
            [form(matrix, &z, &z), form(matrix, &t, &z) / unit]
        };
        let rows = sites + setup.within.as_ref().map_or(0, |within| within.rows);
        let model = setup.covariance.model();
        let of_block = |(place, &index)| {
            Some((place, setup.effects.variances[setup.block_of(index)?] / model.variance()))
        };
        Some(Self {
            gap: setup.design.logs()?.gap(),
            jacobian: checked.jacobian?,
            rows: rows as f64,
            observations: (rows - removed) as f64,
            products: [checked.residual.quadratic.hi, product / unit, slopes.quadratic.hi / unit / unit],
            forms: forms.iter().map(both).collect(),
            effects: setup.gradient.iter().enumerate().filter_map(of_block).collect(),
        })
    }

    /// Fills in the last entry of each part of a [gradient](super::Gradient), which is the shift's. Until then, the last row
    /// and column of the `information` must be those of the logarithm of the scale of the matrix without its effects.
    pub fn complete(&self, of_logdet: &mut [f64], of_quadratic: &mut [f64], information: &mut [Vec<f64>]) {
        let (&Self { gap, jacobian, rows, products: [zz, tz, tt], .. }, last) = (self, information.len() - 1);
        of_logdet[last] = 2.0 * jacobian.slopes.hi / gap;
        of_quadratic[last] = 2.0 * tz / gap;

        for &(place, variance) in &self.effects {
            information.iter_mut().for_each(|row| row[last] += variance * row[place]);
            (0..=last).for_each(|other| information[last][other] += variance * information[place][other]);
        }
        // The data stand in for their expectation at the multiple of the matrix that fits them best. So, like the rest of
        // the information, this does not depend on the multiple that was evaluated.
        let (b, weight) = if zz > 0.0 { (-tz / zz, self.observations / zz) } else { (0.0, 1.0) };
        let scatter = (jacobian.squares - jacobian.slopes * jacobian.slopes / rows).hi;
        let own = weight * (tt + b * tz).max(0.0) + scatter.max(0.0);
        let shared = Vec::from_iter(self.forms[..last].iter().map(|[zz, tz]| -weight * (tz + b * zz)));
        let others = SmallFactor::new(last, last, |r, c| information[r][c]);
        let explained = others.map(|factor| factor.forward(shared.clone())).map_or(0.0, |it| dot(&it, &it));
        let shrinkage = (MOST_EXPLAINED * own / explained).sqrt().min(1.0);
        information[last][last] = (own + 4.0 * b * b * information[last][last]) / gap / gap;
        for (other, shared) in shared.into_iter().enumerate() {
            information[last][other] = (shrinkage * shared + 2.0 * b * information[last][other]) / gap;
            information[other][last] = information[last][other];
        }
    }

    /// A bound on the error of the derivative.
    pub fn error(&self, setup: &Setup, checked: &Checked) -> f64 {
        let of_sum = 4.0 * f64::EPSILON * (self.jacobian.slopes.hi + self.products[1].abs());
        (checked.error_of_slopes().unwrap_or(f64::INFINITY) / setup.unit() + of_sum) / self.gap
    }
}

/// Adds what the rows' deviations from their stations' means tell of the scale of the whole matrix, which is the last
/// parameter of the `information`. Each direction that REML or the effects have `removed` takes off its share within the stations.
pub(super) fn add_deviations(setup: &Setup, removed: &[Direction], information: &mut [Vec<f64>]) {
    let Some((within, merged)) = setup.within.as_ref().zip(setup.merged.as_ref()) else { return };
    let taken = |matrix: &[f64]| removed.iter().map(|it| form(matrix, &it.weights, &it.weights)).sum::<f64>();
    let (last, gram) = (information.len() - 1, Vec::from_iter(within.gram.iter().map(|sum| sum.hi)));
    information[last][last] += (within.rows as f64 - taken(&gram)) / 2.0;
    let model = setup.covariance.model();
    for (nugget, &index) in setup.gradient.iter().enumerate() {
        let Some(kind) = model.kind_of(index) else { continue };
        let (by_nugget, unit) = (merged.by_nugget(kind), model.unit(index));
        information[last][nugget] += unit * (by_nugget.trace - taken(&by_nugget.forms)) / 2.0;
        information[nugget][last] = information[last][nugget];
    }
}
