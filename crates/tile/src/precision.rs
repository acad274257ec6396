//! The formats that a tile can take.

use serde::{Deserialize, Serialize};

/// A floating-point format, ordered from the coarsest to the finest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Precision {
    /// bfloat16: 8 significant bits. Magnitudes below 2^-60 become zero.
    Bf16,
    /// IEEE binary16: 11 significant bits, under one power-of-two scale for the tile.
    F16,
    /// IEEE binary32. Magnitudes below 2^-60 become zero.
    F32,
    /// IEEE binary64. Magnitudes below 2^-300 become zero.
    F64,
}

impl Precision {
    /// Every format, the coarsest first.
    pub const ALL: [Self; 4] = [Self::Bf16, Self::F16, Self::F32, Self::F64];

    /// The size of one entry.
    pub const fn bytes(self) -> usize {
        match self {
            Self::Bf16 | Self::F16 => 2,
            Self::F32 => 4,
            Self::F64 => 8,
        }
    }

    /// The largest relative error of rounding to this format, within its normal range.
    pub const fn unit_roundoff(self) -> f64 {
        let significant_bits = match self {
            Self::Bf16 => 8,
            Self::F16 => 11,
            Self::F32 => 24,
            Self::F64 => 53,
        };
        1.0 / (1u64 << significant_bits) as f64
    }
}
