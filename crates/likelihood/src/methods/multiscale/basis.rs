//! The wavelet basis of a dataset, of which a node makes and keeps only the parts that it reads.
//!
//! The model decides which blocks are [mixed](geometry::Hierarchy): those in which noise outweighs the details of the
//! field. Every part is a function of the sites and the model alone, so it has the same bits whether a node makes it,
//! has kept it from an earlier evaluation, or [is sent it](super::classes).

use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use covariance::Covariance;
use geometry::{Cells, Hierarchy, Level, Rotations, SIBLINGS};

use super::lazy::Lazy;
use super::matrix::{Cuboids, Moments};
use crate::faults::{self, Place};
use crate::problem::{Cached, Ordered, Problem};

/// A block is mixed if the field's details have at most this many times the variance of the noise. Near this ratio
/// both ways cost the same (`journal/wavelet-basis.md`).
const MOST_SIGNAL: f64 = 0.2;
/// Grains are rounded down to a power of this, so that nearby models share a basis.
const GRAIN_STEP: f64 = std::f64::consts::SQRT_2;

pub(super) struct Basis {
    /// The sites in cells, and then the padding.
    pub order: Arc<Ordered>,
    pub levels: Vec<Level>,
    /// By level and block.
    pub rotations: Lazy<Rotations>,
    /// Set up for the first model that can use them.
    moments: OnceLock<Moments>,
    cuboids: Arc<OnceLock<Arc<Cuboids>>>,
}

/// What all bases of a dataset share, and the one that was used last.
struct Kept {
    order: Arc<Ordered>,
    cells: Vec<Arc<Cells>>,
    cuboids: Arc<OnceLock<Arc<Cuboids>>>,
    last: Mutex<Option<Arc<Basis>>>,
}

impl Cached for Kept {
    fn heap_bytes(&self) -> usize {
        let last = self.last.lock().unwrap_or_else(PoisonError::into_inner);
        self.order.heap_bytes()
            + self.cells.iter().map(|cells| cells.heap_bytes()).sum::<usize>()
            + self.cuboids.get().map_or(0, |cuboids| cuboids.heap_bytes())
            + last.as_ref().map_or(0, |basis| basis.heap_bytes())
    }
}

impl Basis {
    pub fn of(problem: &Problem, covariance: &Covariance, levels: usize) -> Arc<Self> {
        let make = || {
            let Hierarchy { rows, sites, levels: cells } = Hierarchy::new(problem.dataset().sites(), levels);
            Kept {
                order: Arc::new(Ordered { rows, sites }),
                cells,
                cuboids: Arc::default(),
                last: Mutex::default(),
            }
        };
        let kept = problem.cached(|kept: &Kept| kept.cells.len() == levels, make);
        let noise = covariance.usual_noise(problem.dataset().sites());
        let mut fields: Vec<_> = covariance.model().fields().collect();
        fields.sort_by(|a, b| b.range().total_cmp(&a.range()));
        let apart: Vec<_> = fields.iter().filter(|_| fields.len() > 1).map(Covariance::new).collect();
        let (longest, shorter) = apart.split_first().unwrap_or((covariance, &[]));
        let level = |(level, cells): (usize, &Arc<Cells>)| {
            Level::new(cells.clone(), widest_noisy_grain(longest, shorter, noise, level))
        };
        let levels: Vec<_> = kept.cells.iter().enumerate().map(level).collect();

        let mut last = kept.last.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(same) =
            last.as_ref().filter(|it| it.levels.iter().zip(&levels).all(|(a, b)| a.mixes_like(b)))
        {
            return same.clone();
        }
        let basis = Self {
            order: kept.order.clone(),
            rotations: Lazy::new(levels.iter().map(|level| level.count() / SIBLINGS)),
            levels,
            moments: OnceLock::new(),
            cuboids: kept.cuboids.clone(),
        };
        last.iter().for_each(|last| basis.inherit(last));
        last.insert(Arc::new(basis)).clone()
    }

    /// Takes over what another basis of the same sites has made, wherever the same blocks are mixed underneath.
    fn inherit(&self, other: &Self) {
        let mut are_same = Vec::<Vec<bool>>::new();
        for (own, its) in self.levels.iter().zip(&other.levels) {
            let is_same = |cells: &[usize]| {
                own.is_mixed(cells[0]) == its.is_mixed(cells[0])
                    && are_same.last().is_none_or(|below| cells.iter().all(|&cell| below[cell]))
            };
            are_same.push(Vec::from_iter(0..own.count()).chunks(SIBLINGS).map(is_same).collect());
        }
        self.rotations.inherit(&other.rotations, |level, block| are_same[level][block]);
        if let Some(moments) = other.moments.get() {
            self.moments().cells.inherit(&moments.cells, |level, cell| are_same[level - 1][cell]);
        }
    }

    /// Those of one block. If the node lacks them it makes them, with all those below.
    #[inline]
    pub fn rotations(&self, level: usize, block: usize) -> &Rotations {
        self.rotations.get_or_make(level, block, || {
            let (sites, is_mixed) =
                ((&self.order.sites, self.order.rows.len()), self.levels[level].is_mixed(block * SIBLINGS));
            let mut made =
                Rotations::new(sites, (level, block), is_mixed, &|level, block| self.rotations(level, block));
            let mixings = made.mixing.iter_mut().flat_map(|mixing| mixing.as_flattened_mut());
            for rotation in made.cells.iter_mut().chain(mixings) {
                faults::expose(Place::Rotation, rotation.as_flattened_mut());
            }
            made
        })
    }

    /// The sites must have at most three coordinates.
    #[inline]
    pub fn moments(&self) -> &Moments {
        self.moments.get_or_init(|| {
            Moments::new(
                self.cuboids.get_or_init(|| Arc::new(Cuboids::new(&self.order, self.levels.len()))).clone(),
            )
        })
    }

    fn heap_bytes(&self) -> usize {
        self.rotations.heap_bytes() + self.moments.get().map_or(0, |moments| moments.cells.heap_bytes())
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
