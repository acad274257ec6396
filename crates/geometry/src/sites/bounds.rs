//! Boxes round sites.

use super::squared_distance;

/// The smallest box round some points.
#[derive(Clone, Copy, Debug)]
pub struct Bounds {
    low: [f64; 3],
    high: [f64; 3],
}

impl Bounds {
    /// Round these points.
    pub fn of(points: impl Iterator<Item = [f64; 3]>) -> Self {
        let (mut low, mut high) = ([f64::INFINITY; 3], [f64::NEG_INFINITY; 3]);
        for point in points {
            for axis in 0..3 {
                low[axis] = low[axis].min(point[axis]);
                high[axis] = high[axis].max(point[axis]);
            }
        }
        Self { low, high }
    }

    /// No two points of these boxes are nearer than the root of this.
    pub fn squared_gap(&self, other: &Self) -> f64 {
        let gap = |axis: usize| (self.low[axis] - other.high[axis]).max(other.low[axis] - self.high[axis]);
        squared_distance([0, 1, 2].map(|axis| gap(axis).max(0.0)), [0.0; 3])
    }

    /// The smallest box round both.
    pub fn joined(&self, other: &Self) -> Self {
        Self::of([self.low, self.high, other.low, other.high].into_iter())
    }

    pub(crate) fn centre(&self) -> [f64; 3] {
        [0, 1, 2].map(|axis| self.low[axis] / 2.0 + self.high[axis] / 2.0)
    }

    /// The length of each side.
    pub fn sides(&self) -> [f64; 3] {
        [0, 1, 2].map(|axis| (self.high[axis] - self.low[axis]).max(0.0))
    }

    /// No two of its points are further apart.
    pub fn diagonal(&self) -> f64 {
        squared_distance(self.sides(), [0.0; 3]).sqrt()
    }

    pub(crate) fn squared_distance_to(&self, point: [f64; 3]) -> f64 {
        squared_distance(point, [0, 1, 2].map(|axis| point[axis].clamp(self.low[axis], self.high[axis])))
    }
}
