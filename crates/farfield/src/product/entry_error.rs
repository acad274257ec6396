//! The most by which a generated entry of one block is off.

use covariance::{Accuracy, Covariance};

use super::Operator;
use super::plan::Pair;
use crate::Tree;

/// The bound on the error of a centred entry is at least this share of the sill. A sample of entries is compared with
/// values that are good to `2^-68` of the sill, and could not measure a much smaller error.
const LEAST_CHARGE: f64 = 1.0 / (1_u64 << 58) as f64;

/// The accuracy of a covariance's entries between sites. Its absolute part is in the bound of every block.
pub(super) fn accuracy(covariance: &Covariance, tree: &Tree) -> Accuracy {
    let accuracy = covariance.accuracy(tree.all_sites());
    Accuracy { absolute: accuracy.absolute + LEAST_CHARGE * covariance.subtracted().hi, ..accuracy }
}

impl Operator {
    /// A bound on the error of one entry of a pair's block. It includes the rounding of the places of any interpolation
    /// nodes.
    pub(super) fn entry_error(&self, &Pair { sides, .. }: &Pair) -> f64 {
        let Accuracy { relative, absolute } = self.accuracy;
        let [a, b] = sides.map(|(cluster, _)| &self.tree[cluster].frame);
        let variogram =
            self.is_centred().then(|| self.covariance.at_squared_distance(a.farthest(b).powi(2)).abs());
        let mut with_nodes =
            sides.iter().zip([a, b]).filter_map(|(side, frame)| side.1.map(|_| frame)).peekable();
        let misplacement = match with_nodes.peek() {
            Some(_) => self.bound.misplacement(with_nodes, a.gap(b), variogram.unwrap_or(f64::INFINITY)),
            None => 0.0,
        };
        absolute + relative * variogram.unwrap_or(0.0) + misplacement
    }
}
