//! Rows of doubles in as few bytes as will give back every bit.
//!
//! What a gang sends of the upper levels is rounded as it is made, so that the numbers of a row are small multiples of one power
//! of two. A packed row has that power and a count of bits in two bytes, and then so many bits for each multiple. Any other row
//! follows those two bytes as it is.

/// The most bits of a multiple. Eight bytes then hold it, wherever in the first it begins.
const MOST_BITS: u32 = 56;
/// This count stands for a row that is not packed. It fills the bits of the head that the count has.
const PLAIN: u16 = 63;
/// The rest of the head has the exponent of the power plus this.
const BIAS: i32 = 512;

/// The most bytes that a row of so many numbers takes.
pub(crate) const fn most_bytes(numbers: usize) -> usize {
    size_of::<u16>() + numbers * size_of::<f64>()
}

fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((f64::MAX_EXP - 1 + exponent) as u64) << (f64::MANTISSA_DIGITS - 1))
}

/// The exponent of the greatest power of two that divides all of a row, and their quotients, unless those have too many bits.
fn multiples<const N: usize>(row: &[f64; N]) -> Option<(i32, [i64; N])> {
    let largest = row.iter().fold(0, |most, number| number.abs().to_bits().max(most));
    let top = (largest >> (f64::MANTISSA_DIGITS - 1)) as i32 - (f64::MAX_EXP - 1);
    let finest = if largest == 0 { 0 } else { top + 2 - MOST_BITS as i32 };
    if !(-BIAS..BIAS - MOST_BITS as i32).contains(&finest) {
        return None;
    }
    let (step, inverse) = (power_of_two(finest), power_of_two(-finest));
    let wholes = row.map(|number| (number * inverse) as i64);
    let is_exact = wholes.iter().zip(row).all(|(&whole, it)| (whole as f64 * step).to_bits() == it.to_bits());
    let zeros = wholes.iter().fold(0, |any, whole| any | whole).trailing_zeros() % i64::BITS;
    is_exact.then(|| (finest + zeros as i32, wholes.map(|whole| whole >> zeros)))
}

/// Appends a row.
pub(crate) fn pack<const N: usize>(row: &[f64; N], to: &mut Vec<u8>) {
    let Some((exponent, wholes)) = multiples(row) else {
        to.extend(PLAIN.to_le_bytes());
        return to.extend(bytemuck::cast_slice::<f64, u8>(row));
    };
    // The sign goes to the last bit.
    let folded = wholes.map(|whole| ((whole << 1) ^ (whole >> 63)) as u64);
    let bits = u64::BITS - folded.iter().fold(0, |any, it| any | it).leading_zeros();
    to.extend(((exponent + BIAS) as u16 * (PLAIN + 1) + bits as u16).to_le_bytes());
    let (mut at, mut pending, mut filled) = (to.len(), 0, 0);
    let end = at + (N * bits as usize).div_ceil(8);
    to.resize(end + size_of::<u64>(), 0);
    for number in folded {
        (pending, filled) = (pending | number << filled, filled + bits);
        to[at..][..size_of::<u64>()].copy_from_slice(&pending.to_le_bytes());
        (at, pending, filled) = (at + filled as usize / 8, pending >> (filled / 8 * 8), filled % 8);
    }
    to.truncate(end);
}

/// Takes a row off the front of some bytes. Nothing if they end too soon.
pub(crate) fn unpack<const N: usize>(from: &mut &[u8]) -> Option<[f64; N]> {
    let head = u16::from_le_bytes(read_next(from)?);
    let (bits, exponent) = (usize::from(head & PLAIN), i32::from(head / (PLAIN + 1)) - BIAS);
    // With a spare word, since whole ones are read.
    let (mut words, mut row) = ([[0.0; N]; 2], [0.0; N]);
    let bytes = from.split_off(..if head == PLAIN { size_of_val(&row) } else { (N * bits).div_ceil(8) })?;
    let room: &mut [u8] = bytemuck::cast_slice_mut(words.as_flattened_mut());
    room[..bytes.len()].copy_from_slice(bytes);
    if head == PLAIN {
        return Some(words[0]);
    }
    for (nth, number) in row.iter_mut().enumerate() {
        let word = u64::from_le_bytes(*room[nth * bits / 8..].first_chunk()?);
        let folded = word >> (nth * bits % 8) & ((1 << bits) - 1);
        *number = ((folded >> 1) as i64 ^ -((folded & 1) as i64)) as f64 * power_of_two(exponent);
    }
    Some(row)
}

/// Likewise for a plain value, which was written as it lies in memory.
pub(crate) fn read_next<T: bytemuck::Pod>(from: &mut &[u8]) -> Option<T> {
    from.split_off(..size_of::<T>()).map(bytemuck::pod_read_unaligned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bit_comes_back_and_small_multiples_take_few_bytes() {
        let multiples = |bits: i32, exponent: i32| {
            std::array::from_fn(|nth| {
                let share = (nth as f64 * 0.618_033_988_749_895 + 0.999_999_999_999_999).fract() * 2.0 - 1.0;
                libm::scalbn(libm::scalbn(share, bits).trunc() + 0.0, exponent)
            })
        };
        let exponents = [-1_070, -570, -512, -500, -40, 0, 400, 455, 500, 960];
        let mut rows: Vec<[f64; 8]> = itertools::iproduct!(0..60, exponents)
            .map(|(bits, exponent)| multiples(bits, exponent))
            .collect();
        for odd in [-0.0, f64::NAN, f64::INFINITY, f64::MIN_POSITIVE / 4.0, 1e-30, -(2f64.powi(54))] {
            rows.extend([[odd; 8], [1.0, odd, 0.0, 3.0, -1.0, 0.0, 0.0, 2.0]]);
        }
        let mut packed = Vec::new();
        rows.iter().for_each(|row| pack(row, &mut packed));
        let rest = &mut &packed[..];
        for row in &rows {
            assert_eq!(unpack::<8>(rest).unwrap().map(f64::to_bits), row.map(f64::to_bits));
        }
        assert!(unpack::<8>(rest).is_none());
        for bits in 0..54 {
            packed.clear();
            pack(&multiples(bits, -40), &mut packed);
            assert!(packed.len() <= 2 + bits as usize + 1);
        }
    }
}
