//! Evenly spaced numbers, such as a raster's columns or a network's days, recovered from some of them.

use itertools::Itertools;

use crate::cli::picture::extent;

/// A number may be off its point by this share of a step, as coordinates are that were printed with few digits.
pub const SLACK: f64 = 0.01;

#[derive(Clone, Copy)]
pub struct Lattice {
    pub first: f64,
    pub step: f64,
    pub count: usize,
}

impl Lattice {
    /// The one whose step is the least gap between these numbers. Nothing if any is off it, or if all are equal.
    pub fn through(numbers: &[f64]) -> Option<Self> {
        let distinct = distinct(numbers);
        let gaps = || distinct.iter().tuple_windows().map(|(low, high)| high - low);
        let least = gaps().min_by(f64::total_cmp)?;
        let steps: f64 = gaps().map(|gap| (gap / least).round()).sum();
        let step = (distinct[distinct.len() - 1] - distinct[0]) / steps;
        let lattice = Self { first: distinct[0], step, count: (steps as usize).checked_add(1)? };
        distinct.iter().all(|&number| lattice.is_near(number, SLACK)).then_some(lattice)
    }

    /// The shortest with this `step` that has these numbers, which must be whole steps apart.
    pub fn with_step(numbers: &[f64], step: f64) -> Self {
        let (first, last) = extent(numbers);
        Self { first, step, count: ((last - first) / step).round() as usize + 1 }
    }

    /// Whether a number is within this `share` of a step of a point.
    pub fn is_near(&self, number: f64, share: f64) -> bool {
        (number - self.at(self.index(number))).abs() <= share * self.step
    }

    /// Of the nearest point.
    pub fn index(&self, number: f64) -> usize {
        ((number - self.first) / self.step).round() as usize
    }

    pub fn at(&self, index: usize) -> f64 {
        self.first + index as f64 * self.step
    }
}

/// In order.
pub fn distinct(numbers: &[f64]) -> Vec<f64> {
    numbers.iter().copied().sorted_unstable_by(f64::total_cmp).dedup().collect()
}
