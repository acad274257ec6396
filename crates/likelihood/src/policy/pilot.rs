//! A few milliseconds' guess at the two numbers that set the error budget.
//!
//! Small blocks of neighbouring sites are factored on their own. A site is mostly explained by its
//! neighbours, so the blocks show about how ill-conditioned the whole matrix is and how large the
//! log-likelihood will be. A bad guess costs time, never accuracy: the check has the last word.

use geometry::Dataset;
use tile::{Dense, Original, Precision};

use crate::problem::{Ordered, Problem};
use crate::setup::Setup;

const BLOCK: usize = 64;
const MOST_BLOCKS: usize = 48;
/// The first sites of a block have too few neighbours before them to say much about the likelihood.
const WARM_UP: usize = BLOCK / 3;

/// Evenly spread blocks of sites that are consecutive on the curve.
struct Sample(Ordered);

impl Sample {
    fn new(dataset: &Dataset) -> Self {
        let curve = geometry::curve_order(dataset.sites());
        let blocks = (curve.len() / (4 * BLOCK)).clamp(1, MOST_BLOCKS);
        let parts = curve.chunks(curve.len() / blocks).take(blocks);
        Self(Ordered::new(dataset, parts.flat_map(|part| &part[..part.len().min(BLOCK)]).copied().collect()))
    }
}

pub(super) struct Pilot {
    /// The mean diagonal entry of the inverse: how much an error in the matrix is magnified.
    pub precision: f64,
    /// The mean of `log L_ii^2 + w_i^2`: a site's share of `logdet + quadratic`.
    pub deviance: f64,
}

impl Pilot {
    /// Nothing if even a block cannot be factored.
    pub fn run(problem: &Problem, setup: &Setup) -> Option<Self> {
        let Sample(sample) = &*problem.cached(|_| true, || Sample::new(problem.dataset()));
        let (mut precision, mut deviance, mut settled) = (0.0, 0.0, 0_u32);
        for (block, rows) in sample.rows.chunks(BLOCK).enumerate() {
            let (size, sites) = (rows.len(), block * BLOCK..block * BLOCK + rows.len());
            let mut factor = setup.covariance.tile(&sample.sites, sites.clone(), sites);
            factor.cholesky().ok()?;
            let mut inverse = Dense::from_fn(size, size, |r, c| f64::from(r == c));
            inverse.solve_transposed(Original::new(factor, Precision::F64).whole());
            precision += inverse.strip_squares().iter().sum::<f64>();
            for c in WARM_UP.min(size / 2)..size {
                let whitened: f64 =
                    (0..=c).map(|r| setup.value(sample, 0, block * BLOCK + r) * inverse.get(r, c)).sum();
                deviance += whitened * whitened - 2.0 * inverse.get(c, c).ln();
                settled += 1;
            }
        }
        Some(Self {
            precision: precision / sample.rows.len() as f64,
            deviance: deviance / f64::from(settled),
        })
    }
}
