//! How each precision rounds a double, and reads it back.
//!
//! Every narrowing goes straight from the double, because rounding to single on the way would round twice.
//! The functions have no branches that cannot become selects, so that loops over them are vectorized.

/// Doubles below this become zero, so that a product of three is still normal: subnormals stall the CPU.
pub(crate) const DOUBLE_FLOOR: f64 = power_of_two(-300);
/// Likewise for a product of two singles.
pub(crate) const SINGLE_FLOOR: f64 = power_of_two(-60);

const EXPONENT: u64 = 0x7ff << 52;

pub(crate) const fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

#[inline(always)]
pub(crate) fn flush(x: f64, floor: f64) -> f64 {
    if x.abs() < floor { 0.0 } else { x }
}

#[inline(always)]
pub(crate) fn to_f32(x: f64) -> f32 {
    flush(x, SINGLE_FLOOR) as f32
}

/// The nearest bfloat16, in the upper half of the word.
#[inline(always)]
pub(crate) fn to_bf16(x: f64) -> u32 {
    const DROPPED: u64 = (1 << 45) - 1;
    let bits = x.to_bits();
    // Adding just under half a unit, or exactly half if the last kept bit is odd, rounds ties to even.
    let rounded = f64::from_bits(bits.wrapping_add(DROPPED / 2 + (bits >> 45 & 1)) & !DROPPED);
    let kept = if x.abs() < SINGLE_FLOOR { 0.0 } else { rounded };
    let kept = if x.is_nan() { f64::NAN } else { kept };
    (kept as f32).to_bits()
}

/// As [`to_bf16`], for twice as many entries to a vector.
#[inline(always)]
pub(crate) fn single_to_bf16(x: f32) -> u32 {
    let bits = x.to_bits();
    let rounded = bits.wrapping_add(0x7fff + (bits >> 16 & 1)) & 0xffff_0000;
    let kept = if x.abs() < SINGLE_FLOOR as f32 { 0 } else { rounded };
    if x.is_nan() { f32::NAN.to_bits() } else { kept }
}

/// The even and the odd column's entry of a word that holds two bfloat16s.
#[inline(always)]
pub(crate) fn from_bf16_pair(word: u32) -> [f32; 2] {
    [f32::from_bits(word << 16), f32::from_bits(word & 0xffff_0000)]
}

/// The nearest IEEE binary16.
#[inline(always)]
pub(crate) fn to_f16(x: f64) -> u16 {
    const LEAST_NORMAL: u64 = power_of_two(-14).to_bits();
    // 2^16 encodes as infinity.
    let magnitude = if x.abs() < 65536.0 { x.abs() } else { 65536.0 };
    let binade = (magnitude.to_bits() & EXPONENT).max(LEAST_NORMAL);
    // Doubles near 2^42 times the binade are spaced as binary16s are in it, so this addition is the rounding.
    let offset = binade + (42 << 52);
    let units = (magnitude + f64::from_bits(offset)).to_bits() - offset;
    let unsigned = if x.is_nan() { 0x7e00 } else { units + ((binade - LEAST_NORMAL) >> 42) };
    (unsigned | (x.to_bits() >> 48 & 0x8000)) as u16
}

#[inline(always)]
pub(crate) fn from_f16(half: u16) -> f32 {
    let unsigned = u32::from(half & 0x7fff);
    let magnitude = if unsigned < 0x400 {
        (unsigned as f32 * power_of_two(-24) as f32).to_bits()
    } else if unsigned < 0x7c00 {
        (unsigned << 13) + ((127 - 15) << 23)
    } else {
        unsigned << 13 | 0x7f80_0000
    };
    f32::from_bits(magnitude | u32::from(half & 0x8000) << 16)
}

/// The power of two that multiplies the stored values of a binary16 tile.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Scale(pub i8);

impl Scale {
    /// Puts the largest magnitude in [2^14, 2^15), where it cannot round to infinity, unless that would take
    /// the least binary16 below [`SINGLE_FLOOR`] or the greatest beyond the singles.
    pub fn fitting(largest: f64) -> Self {
        let exponent = ((largest.to_bits() & EXPONENT) >> 52) as i32 - 1023;
        Self((exponent - 14).clamp(-36, 111) as i8)
    }

    pub fn factor(self) -> f64 {
        power_of_two(self.0.into())
    }
}

/// A double as a finished tile keeps it. A tiny one becomes zero, and a zero loses its sign.
#[inline(always)]
pub fn as_kept(double: f64) -> f64 {
    flush(double, DOUBLE_FLOOR)
}
