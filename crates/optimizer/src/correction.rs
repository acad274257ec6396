//! How the likelihood's true curvature differs from Fisher's information. See `journal/decisions/whole-fits.md`.
//!
//! The two agree only if the covariance suits the data. On real data they differ twofold or more in some direction, and
//! Fisher scoring then overshoots. An approximation of the likelihood shows nearly the same difference, at little cost.

use api::Error;
use covariance::{Model, SmallFactor};
use serde::{Deserialize, Serialize};
use tile::dot;

use super::quadratic::Quadratic;
use super::space::{Point, Space};
use super::uncertainty::Directions;
use super::value::Value;

/// A curvature outside these multiples of Fisher's, in any direction, is not believed.
const BELIEVED: (f64, f64) = (0.25, 8.0);

/// The observed information, between directions in which Fisher's is the identity. The ledger keeps these field names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Correction {
    /// The axes that were not on a bound. The directions come from the factor of the information among them.
    axes: Vec<usize>,
    matrix: Vec<Vec<f64>>,
}

impl Correction {
    /// Measures the correction near a value, on which the space is centred. It takes differences of the `gradients`, at one
    /// further point for each axis.
    pub fn measure(
        space: &Space,
        centre: Value,
        gradients: impl Fn(&[Model]) -> Vec<Result<Value, Error>>,
    ) -> Option<Self> {
        let centre = space.point(centre);
        let directions = Directions::new(space, &centre, &centre.x)?;
        let beside = |outcome: Result<Value, Error>| {
            Some(space.point(outcome.ok()?)).filter(|it: &Point| !space.straddles_tip(&centre.x, &it.x))
        };
        let ends: Vec<_> =
            gradients(&directions.ends(space, &centre)).into_iter().map(beside).collect::<Option<_>>()?;
        let matrix = directions.bends(space, &centre, &ends);
        let is_definite = |multiple: f64, sign: f64| {
            let entry = |r: usize, c: usize| sign * (matrix[r][c] - multiple * f64::from(r == c));
            SmallFactor::new(matrix.len(), matrix.len(), entry).is_some()
        };
        (is_definite(BELIEVED.0, 1.0) && is_definite(BELIEVED.1, -1.0))
            .then(|| Self { axes: directions.into_axes(), matrix })
    }

    /// Corrects a quadratic model whose curvature is Fisher's information. Returns `None` if that is singular.
    pub fn applied_to(&self, model: &Quadratic) -> Option<Quadratic> {
        let factor = model.factor(&self.axes)?;
        let whitened = |row: &Vec<f64>| factor.forward(self.axes.iter().map(|&axis| row[axis]).collect());
        let rows: Vec<_> = model.curvature.iter().map(whitened).collect();
        let mut corrected = model.clone();
        for (row, a) in corrected.curvature.iter_mut().zip(&rows) {
            let image: Vec<_> = self.matrix.iter().zip(a).map(|(bends, own)| dot(bends, a) - own).collect();
            row.iter_mut().zip(&rows).for_each(|(entry, b)| *entry += dot(&image, b));
        }
        Some(corrected)
    }
}
