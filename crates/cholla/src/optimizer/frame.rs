//! Where BOBYQA starts, and the steps that it takes as units.
//!
//! If the peak's place and shape are roughly known, a unit is a standard error in every direction. The
//! likelihood is then nearly a round bowl, which a few points pin down.

use covariance::SmallFactor;
use tile::dot;

use super::space::Space;

/// The longest unit in the space's own coordinates, however flat the likelihood.
const LONGEST_STEP: f64 = 0.5;
/// In standard errors. To stop the last radius short of the peak loses about 0.001 of the log-likelihood.
const ROUND_RADII: (f64, f64) = (2.0, 0.05);
/// A bound this many standard errors away may well be met.
const WITHIN_REACH: f64 = 5.0;

#[derive(Clone, Debug)]
pub struct Frame {
    origin: Vec<f64>,
    /// For each axis of the space, how far a unit of each coordinate moves it.
    steps: Vec<Vec<f64>>,
    /// The first and the last radius of the trust region.
    pub radii: (f64, f64),
}

impl Frame {
    /// The space's own coordinates, from this start.
    pub fn plain(origin: Vec<f64>, sites: f64) -> Self {
        let steps = diagonal(origin.len(), 1.0);
        // The peak narrows as the root of the number of sites.
        Self { origin, steps, radii: (LONGEST_STEP, (0.1 / sites.sqrt()).min(2e-3)) }
    }

    /// Round a peak, given the `information` on the axes that are `inside` their bounds. Nothing if that is no peak.
    pub fn round(
        space: &Space,
        peak: &[f64],
        inside: &[usize],
        information: &impl Fn(usize, usize) -> f64,
        sites: f64,
    ) -> Option<Self> {
        let (_, lower, upper) = space.limits();
        let mut order: Vec<usize> = (0..inside.len()).collect();
        let errors: Vec<f64> = whitening(information, &order)?.iter().map(|row| length(row)).collect();
        let is_near_a_bound = |k: usize| {
            let axis = inside[k];
            (peak[axis] - lower[axis]).min(upper[axis] - peak[axis]) < WITHIN_REACH * errors[k]
        };
        // BOBYQA's bounds are a box, so an axis that may meet its own keeps a coordinate to itself. The
        // whitening is triangular, and the last axis has that for nothing.
        order.sort_by_key(|&k| is_near_a_bound(k));
        let mut steps = diagonal(peak.len(), (2.0 / sites.sqrt()).min(LONGEST_STEP));
        for (&k, row) in order.iter().zip(whitening(information, &order)?) {
            for (&other, step) in
                order.iter().zip(row).filter(|&(&other, _)| other == k || !is_near_a_bound(k))
            {
                steps[inside[k]][inside[other]] = step;
            }
        }
        Some(Self { origin: peak.to_vec(), steps, radii: ROUND_RADII })
    }

    /// The lower and the upper bounds of the coordinates, which start at zero.
    pub fn limits(&self, space: &Space) -> (Vec<f64>, Vec<f64>) {
        let (_, lower, upper) = space.limits();
        let limits = |(axis, row): (usize, &Vec<f64>)| {
            if row.iter().filter(|&&step| step != 0.0).count() == 1 {
                ((lower[axis] - self.origin[axis]) / row[axis], (upper[axis] - self.origin[axis]) / row[axis])
            } else {
                (-1e6, 1e6)
            }
        };
        self.steps.iter().enumerate().map(limits).collect()
    }

    /// The point of the space at `y`, and a cost for having to pull it back within the bounds.
    pub fn point(&self, space: &Space, y: &[f64]) -> (Vec<f64>, f64) {
        let ((_, lower, upper), mut cost) = (space.limits(), 0.0);
        let place = |(axis, row): (usize, &Vec<f64>)| {
            let free = self.origin[axis] + dot(row, y);
            let held = free.clamp(lower[axis], upper[axis]);
            let excess = (free - held) / length(row);
            cost += excess * excess;
            held
        };
        (self.steps.iter().enumerate().map(place).collect(), cost)
    }
}

/// The rows of `inv(L)'`, where `L L'` is the information with its axes in this order.
fn whitening(information: &impl Fn(usize, usize) -> f64, order: &[usize]) -> Option<Vec<Vec<f64>>> {
    let size = order.len();
    let entry = |r: usize, c: usize| match order.get(r) {
        Some(&axis) => {
            let floor = f64::from(r == c) / (LONGEST_STEP * LONGEST_STEP);
            information(axis, order[c]) + floor
        }
        None => f64::from(r - size == c),
    };
    let factor = SmallFactor::new(2 * size, size, entry)?;
    Some((size..2 * size).map(|r| factor.row(r).to_vec()).collect())
}

fn diagonal(size: usize, entry: f64) -> Vec<Vec<f64>> {
    (0..size).map(|r| (0..size).map(|c| if r == c { entry } else { 0.0 }).collect()).collect()
}

fn length(row: &[f64]) -> f64 {
    dot(row, row).sqrt()
}
