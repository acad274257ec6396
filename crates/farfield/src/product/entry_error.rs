//! The most by which a generated entry of one block is off, or a value in one table.

use std::sync::Arc;

use covariance::{Accuracy, Covariance, Precise};
use geometry::EARTH_RADIUS_KM;

use super::Operator;
use super::table::Grade;
use crate::{Frame, Tree};

/// The bound on the error of a centred entry is at least this share of the sill. A sample of entries is compared with
/// values that are good to `2^-68` of the sill, and could not measure a much smaller error.
const LEAST_CHARGE: f64 = 1.0 / (1_u64 << 58) as f64;
/// A node in double-double is within this share of its place: of its distance in flat space, and of the sphere's radius.
const PRECISE_PLACE: f64 = 1.0 / (1_u128 << 96) as f64;

/// The covariance of an operator, or one of its derivatives.
pub(super) struct Kernel {
    pub covariance: Arc<Covariance>,
    /// The operator's tolerance and its errors are those of this many times the covariance.
    pub factor: f64,
    /// That of its entries between sites. Its absolute part is in the bound of every block.
    pub accuracy: Accuracy,
    /// That of a [precise](Grade::Precise) value and of a [full](Grade::Full) one, if there are any.
    precise: Option<[f64; 2]>,
}

impl Kernel {
    pub fn new(covariance: Arc<Covariance>, factor: f64, tree: &Tree) -> Self {
        let (sites, sill) = (tree.all_sites(), covariance.model().sill());
        let (Accuracy { relative, absolute }, blur) =
            (covariance.accuracy(sites), covariance.placement_error(sites));
        let (absolute, precise) = match covariance.is_derivative().then(|| covariance.derivative_error(sites))
        {
            Some(error) => (error + blur, [error / 16.0; 2]),
            None => (absolute, [Precise::ACCURACY, Precise::FULL_ACCURACY].map(|share| share * sill)),
        };
        Self {
            accuracy: Accuracy {
                relative,
                absolute: factor * (absolute + LEAST_CHARGE * covariance.subtracted().hi),
            },
            precise: covariance.precise().map(|_| precise.map(|error| factor * (error + blur))),
            covariance,
            factor,
        }
    }

    pub fn is_precise(&self) -> bool {
        self.precise.is_some()
    }
}

impl Operator {
    /// The largest size of a centred entry between two frames.
    pub(super) fn variogram(&self, [a, b]: [&Frame; 2]) -> Option<f64> {
        self.is_centred().then(|| self.kernels[0].covariance.at_squared_distance(a.farthest(b).powi(2)).abs())
    }

    /// A bound on the error of one entry between two frames with this [variogram](Self::variogram). It includes the rounding of
    /// the places of the nodes, in those that have some.
    pub(super) fn entry_error(
        &self,
        frames: [&Frame; 2],
        has_nodes: [bool; 2],
        variogram: Option<f64>,
    ) -> f64 {
        let Accuracy { relative, absolute } = self.accuracy;
        let with_nodes = frames.into_iter().zip(has_nodes).filter_map(|(frame, has)| has.then_some(frame));
        let misplacement = match has_nodes {
            [false, false] => 0.0,
            _ => self.bound.misplacement(
                with_nodes,
                frames[0].gap(frames[1]),
                variogram.unwrap_or(f64::INFINITY),
            ),
        };
        absolute + relative * variogram.unwrap_or(0.0) + misplacement
    }

    /// The same for a value in double-double, between nodes that are at least `gap` apart. Nothing if there are no such values.
    pub(super) fn precise_error(&self, grade: Grade, gap: f64) -> Option<f64> {
        let larger =
            |most: f64, kernel: &Kernel| Some(most.max(kernel.precise?[usize::from(grade == Grade::Full)]));
        Some(self.kernels.iter().try_fold(0.0, larger)? + self.precise_misplacement(gap))
    }

    /// What the places of such nodes add to the error of a value.
    pub(super) fn precise_misplacement(&self, gap: f64) -> f64 {
        // No Gaussian has a slope above 1 over the distance.
        self.bound.largest(0.0)
            * (PRECISE_PLACE * if self.tree.is_spherical() { EARTH_RADIUS_KM / gap } else { 1.0 })
    }
}
