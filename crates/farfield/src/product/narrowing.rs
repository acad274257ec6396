//! Moments in fewer bytes, for an operator that is rough.
//!
//! A moment of high degree counts for little, so its last bytes are rounded away, and an export leaves them out. Every moment is
//! rounded as it is made, whether or not it is sent, so no bit of a product depends on the gang. That rounding is not symmetric, and
//! the check measures it with the rest (Lemma 5).

use std::sync::LazyLock;

use super::expansion::View;
use super::staircase::Staircase;
use crate::MAX_ORDER;

/// The sum of a vector over one site keeps this many bits beyond the tolerance. The rounding then moves a product by about
/// 5e-5 tolerances, where interpolation moves it by 1e-2. `journal/far-field-moments.md` has the measurements.
const SPARE_BITS: i32 = 17;
/// The sign and the exponent of a double.
const HEAD_BITS: i32 = 12;
const BYTES: [i32; 2] = [3, 8];

/// By total degree, how many bits fewer a moment needs than that sum.
static SAVED: LazyLock<[i32; 3 * MAX_ORDER]> = LazyLock::new(|| {
    std::array::from_fn(|degree| (0.3 * degree as f64 + 4.0 * libm::log2(1.0 + degree as f64)) as i32)
});

/// The bits of a moment of degree zero.
#[derive(Clone, Copy)]
pub(super) struct Narrowing(i32);

impl Narrowing {
    /// Keeps every byte.
    pub const NONE: Self = Self(1_000);

    pub fn new(tolerance: f64) -> Self {
        Self(HEAD_BITS + SPARE_BITS - libm::ilogb(tolerance).clamp(-1_000, 0))
    }

    /// For a cluster of this many sites. Its moments grow as their root, but the check sees their errors mostly at the edges of boxes.
    pub fn for_sites(self, sites: usize) -> Self {
        Self(self.0 + sites.ilog2() as i32 / 4)
    }

    /// About what some moments of one vector take, in doubles.
    pub fn guess_rows(self, degrees: Staircase) -> usize {
        degrees.len() * self.bytes(degrees.orders().iter().sum::<usize>() / 3) / size_of::<f64>()
    }

    /// Rounds moments to the nearest that can be packed.
    pub fn round(self, degrees: Staircase, numbers: &mut [f64]) {
        if self.bytes(SAVED.len() - 1) == size_of::<f64>() {
            return;
        }
        let mut rows = numbers.chunks_mut(numbers.len() / degrees.len());
        tile::vectorized(
            #[inline(always)]
            || {
                for (bytes, row) in self.of_rows(degrees).zip(&mut rows) {
                    let step = 1_u64 << (64 - 8 * bytes);
                    for number in row {
                        *number = f64::from_bits(number.to_bits().saturating_add(step / 2) & !(step - 1));
                    }
                }
            },
        );
    }

    /// The leading bytes of rounded moments, one after another, in whole rows of `width`.
    pub fn pack(self, (degrees, numbers): View, width: usize) -> tile::Doubles {
        // A spare row lets each number be written and read as a whole word.
        let rows = self.of_rows(degrees).sum::<usize>().div_ceil(size_of::<f64>()) + 1;
        let (mut packed, mut end) = (tile::Doubles::zeros(rows * width), 0);
        let all: &mut [u8] = bytemuck::cast_slice_mut(&mut packed);
        for (bytes, row) in self.of_rows(degrees).zip(numbers.chunks(width)) {
            for number in row {
                all[end..][..8].copy_from_slice(&(number.to_bits() >> (64 - 8 * bytes)).to_le_bytes());
                end += bytes;
            }
        }
        packed
    }

    /// The other way round.
    pub fn unpack(self, (degrees, packed): View, numbers: &mut [f64]) {
        let (all, mut end) = (bytemuck::cast_slice::<f64, u8>(packed), 0);
        for (bytes, row) in self.of_rows(degrees).zip(numbers.chunks_mut(numbers.len() / degrees.len())) {
            for number in row {
                let word = all[end..].first_chunk().expect("there is a spare row");
                *number = f64::from_bits(u64::from_le_bytes(*word) << (64 - 8 * bytes));
                end += bytes;
            }
        }
    }

    #[inline(always)]
    fn of_rows(self, degrees: Staircase) -> impl Iterator<Item = usize> {
        degrees.lines().flat_map(move |([j, k], length)| (0..length).map(move |i| self.bytes(i + j + k)))
    }

    #[inline(always)]
    fn bytes(self, degree: usize) -> usize {
        ((self.0 - SAVED[degree] + 7) / 8).clamp(BYTES[0], BYTES[1]) as usize
    }
}
