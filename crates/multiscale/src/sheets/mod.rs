//! How the covariances of a fit's [precedents](problem::precedents) are kept, and combined.
//!
//! A *part* of the matrix is the quads that one patch reads, or one tile of the coarse matrix. Its first sheet is an [index], and
//! each further one has the [remainder] of a precedent. A sheet is a function of the attempt alone, and never changes.

mod index;
mod record;
mod remainder;
mod sections;
mod served;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};
use tile::{PANEL, Quad};

pub(crate) use self::index::{Index, Listing};
pub(crate) use self::remainder::{Made, remainder};
pub(crate) use self::sections::{follows, is_whole};
pub(crate) use self::served::{Listed, Mixture, Served};

/// So many quads are combined together.
const CHUNK: usize = 128;

/// The entries of a quad, on two cache lines.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct Numbers(pub [f64; PANEL]);

impl Numbers {
    #[inline(always)]
    pub fn of(quad: Quad) -> Self {
        Self(bytemuck::cast(quad))
    }

    #[inline(always)]
    pub fn quad(&self) -> &Quad {
        bytemuck::cast_ref(&self.0)
    }

    #[inline(always)]
    fn times(self, factor: f64) -> Self {
        let mut product = self;
        for lane in 0..PANEL {
            product.0[lane] *= factor;
        }
        product
    }

    #[inline(always)]
    fn add(&mut self, other: &[f64; PANEL], factor: f64) {
        let (mut sum, other) = (self.0, *other);
        for lane in 0..PANEL {
            sum[lane] = other[lane].mul_add(factor, sum[lane]);
        }
        self.0 = sum;
        // Or the compiler would take one lane of many quads at a time.
        std::hint::black_box(());
    }

    /// The size of the largest.
    #[inline(always)]
    fn largest(&self) -> f64 {
        f64::from_bits(self.0.iter().fold(0, |most, it| it.abs().to_bits().max(most)))
    }
}

/// The same `room` with at least so many quads, whatever they are.
fn with_room_for(count: usize, mut room: Vec<Numbers>) -> Vec<Numbers> {
    if room.len() < count {
        graph::note_scratch(count * size_of::<Numbers>());
        room = bytemuck::zeroed_vec(count + count / 8);
    }
    room
}

/// The step of a quad, from its exponent.
#[inline(always)]
fn step(exponent: i8) -> f64 {
    f64::from_bits(((f64::MAX_EXP - 1 + i32::from(exponent)) as u64) << (f64::MANTISSA_DIGITS - 1))
}
