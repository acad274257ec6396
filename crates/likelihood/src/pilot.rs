//! A few milliseconds' guess at the two numbers that set the error budget.
//!
//! Small blocks of neighbouring sites are factored on their own. A site is mostly explained by its
//! neighbours, so the blocks show about how ill-conditioned the whole matrix is and how large the
//! log-likelihood will be. A bad guess costs time, never accuracy: the check has the last word.

use covariance::Covariance;
use geometry::Sites;
use tile::{Dense, Original, Precision};

const BLOCK: usize = 64;
const MOST_BLOCKS: usize = 48;
/// The first sites of a block have too few neighbours before them to say much about the likelihood.
const WARM_UP: usize = BLOCK / 3;

/// Evenly spread blocks of sites that are consecutive on the curve.
pub(crate) fn sample(curve: &[u32]) -> Vec<u32> {
    let blocks = (curve.len() / (4 * BLOCK)).clamp(1, MOST_BLOCKS);
    let parts = curve.chunks(curve.len() / blocks).take(blocks);
    parts.flat_map(|part| &part[..part.len().min(BLOCK)]).copied().collect()
}

pub(crate) struct Pilot {
    /// The mean diagonal entry of the inverse: how much an error in the matrix is magnified.
    pub precision: f64,
    /// The mean of `log L_ii^2 + w_i^2`: a site's share of `logdet + quadratic`.
    pub deviance: f64,
}

impl Pilot {
    /// Nothing if even a block cannot be factored. `value` gives that of a row of the dataset.
    pub fn run(
        (sample, sampled): (&[u32], &Sites),
        covariance: &Covariance,
        value: impl Fn(u32) -> f64,
    ) -> Option<Self> {
        let (mut precision, mut deviance, mut settled) = (0.0, 0.0, 0_u32);
        for (block, rows) in sample.chunks(BLOCK).enumerate() {
            let (size, sites) = (rows.len(), block * BLOCK..block * BLOCK + rows.len());
            let mut factor = covariance.tile(sampled, sites.clone(), sites);
            factor.cholesky().ok()?;
            let mut inverse = Dense::from_fn(size, size, |r, c| f64::from(r == c));
            inverse.solve_transposed(Original::new(factor, Precision::F64).whole());
            precision += inverse.strip_squares().iter().sum::<f64>();
            for c in WARM_UP.min(size / 2)..size {
                let whitened: f64 = (0..=c).map(|r| value(rows[r]) * inverse.get(r, c)).sum();
                deviance += whitened * whitened - 2.0 * inverse.get(c, c).ln();
                settled += 1;
            }
        }
        Some(Self { precision: precision / sample.len() as f64, deviance: deviance / f64::from(settled) })
    }
}
