//! A linear combination of the data's vectors, and the lengths that its share of the bound is made from.

use serde::Serialize;
use tile::Twofold;

/// A linear combination of the data's vectors, with bounds on the lengths of what the solves made of it.
#[derive(Clone, Debug, Serialize)]
pub struct Direction {
    /// The weight of each of the data's vectors.
    pub weights: Vec<f64>,
    /// `v'x - w'z`.
    pub quadratic: Twofold,
    /// The length of its computed products with the basis of the mean, or with the directions before it in that basis.
    pub skew: f64,
    /// A bound on `|z|`.
    pub residual: f64,
    /// A bound on the error that the solves left in `z`: `delta` of Lemma 5.
    pub z_error: f64,
    /// The root mean square of `z'Fg` over the probes, as their images were computed. Zero at first order.
    pub probed: f64,
    /// A bound on `|x|`.
    pub solution: f64,
    /// The lengths that its rounding errors are in proportion to.
    pub reach: Reach,
    /// If it is [pooled](Self::pooled): its weights on the vectors that the far field multiplied, in the check's first pass and in its second.
    /// Its own have lost their signs, so these no longer follow from them.
    pub(super) multiplied: Option<[Vec<f64>; 2]>,
}

/// The lengths of a direction's `w`, `z`, `x` and `v` by the triangle inequality, as if nothing in the combination
/// cancelled. Rounding errors are in proportion to these, and not to the true lengths.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reach {
    pub whitened: f64,
    pub residual: f64,
    /// That of the error in `z`.
    pub z_error: f64,
    /// In the 1-norm.
    pub solution: f64,
    /// That of the error in `v`, in roundoffs. Zero if the values are exactly as given.
    pub data: f64,
}

impl Direction {
    /// One that stands for `some` in a bound. Each of its numbers is the root of the sum of their squares, so a bound that adds up
    /// products of such numbers is at least the Frobenius norm of their own bounds (Lemma 30).
    /// `multiplied` gives a direction's weights on what the far field multiplied, in the first pass or in the second.
    pub(super) fn pooled(some: &[Self], multiplied: impl Fn(usize, &Self) -> Vec<f64>) -> Self {
        let pooled_weights = |of: &dyn Fn(&Self) -> Vec<f64>| {
            let each = Vec::from_iter(some.iter().map(of));
            Vec::from_iter(
                (0..each[0].len()).map(|at| each.iter().map(|it| it[at] * it[at]).sum::<f64>().sqrt()),
            )
        };
        let length = |of: &dyn Fn(&Self) -> f64| some.iter().map(|it| of(it).powi(2)).sum::<f64>().sqrt();
        Self {
            weights: pooled_weights(&|it| it.weights.clone()),
            multiplied: Some([0, 1].map(|pass| pooled_weights(&|it| multiplied(pass, it)))),
            quadratic: some.iter().map(|it| it.quadratic.hi.abs()).sum(),
            skew: length(&|it| it.skew),
            residual: length(&|it| it.residual),
            z_error: length(&|it| it.z_error),
            probed: length(&|it| it.probed),
            solution: length(&|it| it.solution),
            reach: Reach {
                whitened: length(&|it| it.reach.whitened),
                residual: length(&|it| it.reach.residual),
                z_error: length(&|it| it.reach.z_error),
                solution: length(&|it| it.reach.solution),
                data: length(&|it| it.reach.data),
            },
        }
    }

    /// By how much its computed square exceeds 1.
    pub(super) fn surplus(&self) -> f64 {
        (self.quadratic - 1.0).hi
    }

    /// Bounds its length in any norm by the triangle inequality, from the squared length of each of the data's vectors.
    pub fn reach_of(&self, squares: impl Iterator<Item = f64>) -> f64 {
        self.weights.iter().zip(squares).map(|(weight, square)| weight.abs() * square.abs().sqrt()).sum()
    }
}
