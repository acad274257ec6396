//! Columns of a panel in fixed point, each in as few bytes as its tolerance allows.
//!
//! A column's entries are integers times one power of two, its *step*. They are kept in planes: the lowest byte of
//! each entry, then the next, and so on.

use crate::{PANEL, vectorized};

type Column = [f64; PANEL];

const MANTISSA: u32 = f64::MANTISSA_DIGITS - 1;
const MOST_BYTES: u16 = 6;
/// A [`Grid`] has its number of bytes in this many low bits.
const BYTES_BITS: u32 = 3;

/// The values that the entries of one column may take: the biased exponent of its step, and the bytes of an entry.
#[derive(Clone, Copy, Debug)]
pub struct Grid(u16);

impl Grid {
    /// Rounds each column to the fewest bytes that make its step no longer than the `longest`, but to six at most.
    pub fn round(columns: &mut [Column], longest: impl Iterator<Item = f64>) -> Vec<Self> {
        let mut grids = Vec::with_capacity(columns.len());
        vectorized(
            #[inline(always)]
            || {
                let exponent = |number: f64| (number.abs().to_bits() >> MANTISSA) as u32;
                for (column, longest) in columns.iter().zip(longest) {
                    // Twice the bound on the entries, so that there is room for their sign.
                    let range =
                        2 + column.iter().map(|&entry| exponent(entry)).fold(MANTISSA, u32::max) as u16;
                    let bytes =
                        range.saturating_sub(exponent(longest) as u16).div_ceil(8).clamp(1, MOST_BYTES);
                    grids.push(Self((range - 8 * bytes) << BYTES_BITS | bytes));
                }
                for (column, grid) in columns.iter_mut().zip(&grids) {
                    let (zero, most) = (grid.zero(), (grid.half() - 1.0) * grid.step());
                    for entry in column {
                        *entry = (if *entry > most { most } else { *entry } + zero) - zero;
                    }
                    // Or the compiler would make vectors across the columns, which it would have to gather.
                    std::hint::black_box(());
                }
            },
        );
        grids
    }

    /// Appends `columns` that were rounded to these `grids`. Nothing is lost.
    pub fn pack(grids: &[Self], columns: &[Column], packed: &mut Vec<u8>) {
        packed.extend(grids.iter().flat_map(|grid| grid.0.to_le_bytes()));
        let start = packed.len();
        packed.resize(start + PANEL * grids.iter().map(|grid| grid.bytes()).sum::<usize>(), 0);
        let mut planes = packed[start..].as_chunks_mut::<PANEL>().0.iter_mut();
        vectorized(
            #[inline(always)]
            || {
                for (grid, column) in grids.iter().zip(columns) {
                    let (zero, column) = (grid.zero(), *column);
                    for (nth, plane) in (0..grid.bytes()).zip(&mut planes) {
                        for lane in 0..PANEL {
                            plane[lane] = ((column[lane] + zero).to_bits() >> (8 * nth)) as u8;
                        }
                    }
                }
            },
        );
    }

    /// The inverse, which takes its bytes off the front of `packed`. Nothing if they are too few.
    pub fn unpack(packed: &mut &[u8], columns: &mut [Column]) -> Option<()> {
        let grids = packed.split_off(..size_of::<Self>() * columns.len())?;
        let grids = grids.as_chunks().0.iter().map(|&bytes| Self(u16::from_le_bytes(bytes)));
        let planes = packed.split_off(..PANEL * grids.clone().map(Self::bytes).sum::<usize>())?;
        let mut planes = planes.as_chunks::<PANEL>().0.iter();
        vectorized(
            #[inline(always)]
            || {
                for (grid, column) in grids.zip(columns) {
                    let zero = grid.zero();
                    let mut bits = [zero.to_bits() >> MANTISSA << MANTISSA; PANEL];
                    for (nth, plane) in (0..grid.bytes()).zip(&mut planes) {
                        for lane in 0..PANEL {
                            bits[lane] |= u64::from(plane[lane]) << (8 * nth);
                        }
                    }
                    for lane in 0..PANEL {
                        column[lane] = f64::from_bits(bits[lane]) - zero;
                    }
                }
            },
        );
        Some(())
    }

    /// Of each entry.
    #[inline(always)]
    pub fn bytes(self) -> usize {
        usize::from(self.0 % (1 << BYTES_BITS))
    }

    #[inline(always)]
    fn step(self) -> f64 {
        f64::from_bits(u64::from(self.0 >> BYTES_BITS) << MANTISSA)
    }

    /// Half the number of values.
    #[inline(always)]
    fn half(self) -> f64 {
        ((1_i64 << (8 * self.bytes())) / 2) as f64
    }

    /// The sum of this and an entry is rounded to the step, and has the entry's bytes as its lowest. It is `2^52` and
    /// [half](Self::half) of the values, times the step.
    #[inline(always)]
    fn zero(self) -> f64 {
        f64::from_bits(
            (u64::from(self.0 >> BYTES_BITS) + u64::from(MANTISSA)) << MANTISSA
                | (1 << (8 * self.bytes())) >> 1,
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_is_rounded_within_its_step_and_then_kept_exactly() {
        let edges = [0.0, 1.0, -1.0, 2.0 - f64::EPSILON, f64::EPSILON - 2.0, 1e-30];
        for size in [0.0, 1e-200, 3e-7, 1.0, 255.9, 1e150] {
            let entry = |nth: usize| size * edges.get(nth).copied().unwrap_or((nth as f64).sin());
            let given = Vec::from_iter((0..60).map(|nth| std::array::from_fn(|lane| entry(nth % 7 + lane))));
            let longest = || (0..60).map(|nth| size * 0.5_f64.powi(nth));
            let (mut rounded, mut packed) = (given.clone(), Vec::new());
            let grids = Grid::round(&mut rounded, longest());
            for ((given, rounded), longest) in given.iter().zip(&rounded).zip(longest()) {
                assert!(given.iter().zip(rounded).all(|(a, b)| (a - b).abs() <= longest.max(size * 3e-14)));
                assert!(given.iter().zip(rounded).all(|(&a, &b)| a != 0.0 || b == 0.0));
            }
            assert_eq!([grids[0].bytes(), grids[59].bytes()], [if size == 0.0 { 6 } else { 1 }, 6]);

            Grid::pack(&grids, &rounded, &mut packed);
            let (mut rest, mut unpacked) = (&packed[..], vec![[1.0; PANEL]; given.len()]);
            assert_eq!(Grid::unpack(&mut rest, &mut unpacked), Some(()));
            assert_eq!((rest.len(), &unpacked), (0, &rounded));
            assert_eq!(Grid::unpack(&mut &packed[..packed.len() - 1], &mut unpacked), None);
        }
    }
}
