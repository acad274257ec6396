//! The wavelet basis of a dataset, which is kept with it.
//!
//! The model decides which blocks are [mixed](geometry::Hierarchy): those in which noise outweighs the details of the
//! field. The basis is a function of the sites and the model alone, whichever ones a node has kept.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use covariance::Covariance;
use geometry::{Hierarchy, Level, SIBLINGS};

use super::matrix::Moments;
use crate::faults::{self, Place};
use crate::problem::{Ordered, Problem};

/// How many bases of one dataset are kept ready. A fit soon settles on one, but several fits may share the dataset.
const KEPT: usize = 3;
/// A block is mixed if the field's details have at most this many times the variance of the noise. Near this ratio
/// both ways cost the same (`journal/wavelet-basis.md`).
const MOST_SIGNAL: f64 = 0.2;
/// Grains are rounded down to a power of this, so that nearby models share a basis.
const GRAIN_STEP: f64 = std::f64::consts::SQRT_2;

pub(super) struct Basis {
    /// The sites in cells, and then the padding.
    pub order: Arc<Ordered>,
    pub levels: Vec<Level>,
    /// Made for the first model that can use them.
    pub moments: OnceLock<Arc<Moments>>,
}

/// The one used last comes first.
#[derive(Default)]
struct Kept(Mutex<VecDeque<Arc<Basis>>>);

impl Basis {
    pub fn of(problem: &Problem, covariance: &Covariance, levels: usize) -> Arc<Self> {
        let noise = covariance.usual_noise(problem.dataset().sites());
        let mut fields: Vec<_> = covariance.model().fields().collect();
        fields.sort_by(|a, b| b.range().total_cmp(&a.range()));
        let apart: Vec<_> = fields.iter().filter(|_| fields.len() > 1).map(Covariance::new).collect();
        let (longest, shorter) = apart.split_first().unwrap_or((covariance, &[]));
        let grains: Vec<_> =
            (0..levels).map(|level| widest_noisy_grain(longest, shorter, noise, level)).collect();
        let will_do = |basis: &Arc<Self>| {
            basis.levels.len() == levels
                && basis.levels.iter().zip(&grains).all(|(level, grain)| level.grains.contains(grain))
        };
        let kept = problem.cached(|_| true, Kept::default);
        let mut kept = kept.0.lock().unwrap_or_else(PoisonError::into_inner);
        let found = kept.iter().position(will_do).and_then(|nth| kept.remove(nth));
        let basis = found.unwrap_or_else(|| Arc::new(Self::new(problem, &grains)));
        kept.push_front(basis.clone());
        kept.truncate(KEPT);
        basis
    }

    fn new(problem: &Problem, grains: &[f64]) -> Self {
        let Hierarchy { rows, sites, mut levels } = Hierarchy::new(problem.dataset().sites(), grains);
        for level in &mut levels {
            let mixings = level.mixings.iter_mut().flatten().flat_map(|mixing| mixing.as_flattened_mut());
            for rotation in level.rotations.iter_mut().chain(mixings) {
                faults::expose(Place::Rotation, rotation.as_flattened_mut());
            }
        }
        Self { order: Arc::new(Ordered { rows, sites }), levels, moments: OnceLock::new() }
    }
}

/// About the variance of the field's details among variables that are this far apart. It is that of a fourth
/// difference, which is blind to what the smooth variables carry.
pub(super) fn detail_variance(covariance: &Covariance, grain: f64) -> f64 {
    const FOURTH_DIFFERENCE: [f64; 5] = [1.0, -112.0 / 70.0, 56.0 / 70.0, -16.0 / 70.0, 2.0 / 70.0];
    let at = |steps: u8| covariance.at_squared_distance((f64::from(steps) * grain).powi(2));
    (0..).zip(FOURTH_DIFFERENCE).map(|(steps, weight)| weight * at(steps)).sum()
}

/// The widest spacing of a level's smooth variables at which noise still outweighs the field's details. Beside a
/// field of longer range, those of `shorter` ones count as noise.
fn widest_noisy_grain(covariance: &Covariance, shorter: &[Covariance], noise: f64, level: usize) -> f64 {
    let range = covariance.model().range();
    let noise = noise / SIBLINGS.pow(level as u32 + 1) as f64;
    // From a power of two near the range, so that the steps do not move with it.
    let widest = 4.0 * f64::from_bits(range.to_bits() >> 52 << 52);
    let grains = std::iter::successors(Some(widest), |grain| Some(grain / 2.0)).take(40);
    let mut grains = grains.flat_map(|grain| [grain, grain / GRAIN_STEP]);
    let noise = |grain| noise + shorter.iter().map(|field| detail_variance(field, grain).abs()).sum::<f64>();
    grains
        .find(|&grain| detail_variance(covariance, grain).abs() < MOST_SIGNAL * noise(grain))
        .unwrap_or(-1.0)
}
