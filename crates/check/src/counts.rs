//! Counts of work that travel with the check's sums.

use serde::{Deserialize, Serialize};

/// A count for each precision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByPrecision {
    /// In double.
    pub f64: u64,
    /// In single.
    pub f32: u64,
    /// In either 16-bit format.
    pub f16: u64,
}

impl std::ops::AddAssign for ByPrecision {
    #[inline]
    fn add_assign(&mut self, Self { f64, f32, f16 }: Self) {
        *self = Self { f64: self.f64 + f64, f32: self.f32 + f32, f16: self.f16 + f16 };
    }
}
