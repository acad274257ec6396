//! Boxes round sites.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::squared_distance;

/// The smallest box round some points.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Bounds<const AXES: usize = 3> {
    low: [f64; AXES],
    high: [f64; AXES],
}

impl<const AXES: usize> Bounds<AXES> {
    /// Round these points.
    pub fn of(points: impl Iterator<Item = [f64; AXES]>) -> Self {
        let mut bounds = Self { low: [f64::INFINITY; AXES], high: [f64::NEG_INFINITY; AXES] };
        points.for_each(|point| bounds.extend(point));
        bounds
    }

    #[inline(always)]
    pub(crate) fn extend(&mut self, point: [f64; AXES]) {
        let Self { low, high } = self;
        for axis in 0..AXES {
            // `min` and `max` would also look for a bound that is not a number, at three times the cost.
            low[axis] = if point[axis] < low[axis] { point[axis] } else { low[axis] };
            high[axis] = if point[axis] > high[axis] { point[axis] } else { high[axis] };
        }
    }

    /// The least and the greatest of each coordinate.
    pub fn corners(&self) -> [[f64; AXES]; 2] {
        [self.low, self.high]
    }

    /// No two points of these boxes are nearer than the root of this.
    pub fn squared_gap(&self, other: &Self) -> f64 {
        let gap = |axis: usize| (self.low[axis] - other.high[axis]).max(other.low[axis] - self.high[axis]);
        (0..AXES).map(|axis| gap(axis).max(0.0)).map(|gap| gap * gap).sum()
    }

    /// The smallest box round both.
    pub fn joined(&self, other: &Self) -> Self {
        Self::of([self.low, self.high, other.low, other.high].into_iter())
    }

    /// Halfway along each side.
    pub fn centre(&self) -> [f64; AXES] {
        std::array::from_fn(|axis| self.low[axis] / 2.0 + self.high[axis] / 2.0)
    }

    /// The length of each side.
    pub fn sides(&self) -> [f64; AXES] {
        std::array::from_fn(|axis| (self.high[axis] - self.low[axis]).max(0.0))
    }

    /// No two of its points are further apart.
    pub fn diagonal(&self) -> f64 {
        self.sides().iter().map(|side| side * side).sum::<f64>().sqrt()
    }
}

impl Bounds {
    #[inline]
    pub(crate) fn squared_distance_to(&self, point: [f64; 3]) -> f64 {
        squared_distance(point, [0, 1, 2].map(|axis| point[axis].clamp(self.low[axis], self.high[axis])))
    }
}

impl Serialize for Bounds {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.corners().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Bounds {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Deserialize::deserialize(deserializer).map(|[low, high]: [_; 2]| Self { low, high })
    }
}
