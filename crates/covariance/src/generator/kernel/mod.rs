//! Fills one panel of a tile, with the same instruction set as the tile kernels.
//!
//! A vector kernel makes two passes over a block. The first writes the squared distances and the offsets of
//! their pieces. The second loads each entry's piece whole, and transposes those of a vector into one
//! register for each power. So the time does not depend on how far apart the block's distances lie.
#![allow(unsafe_code)]
#![cfg_attr(not(target_arch = "x86_64"), allow(dead_code))]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod table;

use std::mem::MaybeUninit;

use geometry::{PARTS, precise_squared_distance};
use table::Source;
pub(super) use table::Table;
use tile::PANEL;

use super::Covariance;

const BLOCK_COLUMNS: usize = 32;

/// The sites of a panel's rows, part by part.
pub(super) type Rows<'a> = [&'a [f64; PANEL]; PARTS];
pub(super) type Columns<'a> = [&'a [f64]; PARTS];
pub(super) type Column = [f64; PANEL];
/// Where the pieces of a column's entries lie in the [`Table`].
type Offsets = MaybeUninit<[u32; PANEL]>;

/// A way to fill panels. Holding one proves that this CPU can run it.
#[derive(Clone, Copy)]
pub(super) struct Kernel(unsafe fn(&Covariance, &Rows, &Columns, &mut [Column]));

impl Kernel {
    /// For the [family](tile::arithmetic) of that name, and sites that are zero after `parts_used` parts.
    pub fn new(family: &str, parts_used: usize) -> Self {
        match parts_used {
            2 => Self::with::<2>(family),
            3 => Self::with::<3>(family),
            _ => Self::with::<PARTS>(family),
        }
    }

    fn with<const USED: usize>(_family: &str) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(is_wide) = has_wide_vectors(_family) {
            return Self(if is_wide { avx512::fill::<USED> } else { avx2::fill::<USED> });
        }
        Self(one_by_one)
    }

    #[inline(always)]
    pub fn fill(self, covariance: &Covariance, rows: &Rows, columns: &Columns, panel: &mut [Column]) {
        // SAFETY: the function's features were detected when `self` was made.
        unsafe { self.0(covariance, rows, columns, panel) }
    }
}

/// A way to replace squared distances by covariances. Holding one proves that this CPU can run it.
#[derive(Clone, Copy)]
pub(super) struct Evaluator(unsafe fn(&Covariance, &mut [Column]));

impl Evaluator {
    /// For the [family](tile::arithmetic) of that name.
    pub fn new(_family: &str) -> Self {
        #[cfg(target_arch = "x86_64")]
        if let Some(is_wide) = has_wide_vectors(_family) {
            return Self(if is_wide { avx512::at_squares } else { avx2::at_squares });
        }
        Self(each_entry)
    }

    #[inline(always)]
    pub fn at_squares(self, covariance: &Covariance, panel: &mut [Column]) {
        // SAFETY: the function's features were detected when `self` was made.
        unsafe { self.0(covariance, panel) }
    }
}

/// Whether a family has AVX-512 or else AVX2, on this CPU. `None` if it has neither.
#[cfg(target_arch = "x86_64")]
fn has_wide_vectors(family: &str) -> Option<bool> {
    (family != "portable" && is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"))
        .then(|| family != "avx2" && is_x86_feature_detected!("avx512f"))
}

/// The two passes of a vector kernel over a block. Each needs the CPU features of the implementing type.
trait Passes {
    /// The registers that hold one column of a panel.
    type Vectors: bytemuck::Pod;

    /// Writes every squared distance and its offset. Returns the least and the most among their upper halves.
    unsafe fn measure<const USED: usize>(
        rows: [Self::Vectors; USED],
        columns: [&[f64]; USED],
        block: &mut [Column],
        offsets: &mut [Offsets],
    ) -> (u32, u32);

    /// The same for squared distances that are given.
    unsafe fn locate(block: &[Column], offsets: &mut [Offsets]) -> (u32, u32);

    /// Replaces squared distances by covariances. The offsets must be written, each that of a piece from `table`.
    unsafe fn evaluate(table: *const u8, block: &mut [Column], offsets: &[Offsets]);
}

/// Runs both passes over each block.
///
/// # Safety
/// The CPU has the features of `P`.
#[inline(always)]
unsafe fn in_blocks<P: Passes, const USED: usize>(
    covariance: &Covariance,
    rows: &Rows,
    columns: &Columns,
    panel: &mut [Column],
) {
    let mut offsets = [Offsets::uninit(); BLOCK_COLUMNS];
    for (index, block) in panel.chunks_mut(BLOCK_COLUMNS).enumerate() {
        let offsets = &mut offsets[..block.len()];
        let (rows, columns) = parts::<P::Vectors, USED>(rows, columns, index * BLOCK_COLUMNS, block.len());
        // SAFETY: the caller vouches for the features, and `measure` writes the offsets.
        unsafe {
            let ends = P::measure(rows, columns, block, offsets);
            look_up::<P>(covariance, ends, block, offsets);
        }
    }
}

/// The same for a panel that holds its squared distances.
///
/// # Safety
/// The CPU has the features of `P`.
#[inline(always)]
unsafe fn at_squares<P: Passes>(covariance: &Covariance, panel: &mut [Column]) {
    let mut offsets = [Offsets::uninit(); BLOCK_COLUMNS];
    for block in panel.chunks_mut(BLOCK_COLUMNS) {
        // SAFETY: the caller vouches for the features, and `locate` writes the offsets.
        unsafe {
            let ends = P::locate(block, &mut offsets);
            look_up::<P>(covariance, ends, block, &mut offsets);
        }
    }
}

/// The second pass.
///
/// # Safety
/// The CPU has the features of `P`, whose first pass wrote the block's offsets and returned `least` and `most`.
#[inline(always)]
unsafe fn look_up<P: Passes>(
    covariance: &Covariance,
    (least, most): (u32, u32),
    block: &mut [Column],
    offsets: &mut [Offsets],
) {
    // Sites that coincide have no piece in the table. They take the largest distance, and are mended afterwards.
    if least == 0 && most > 0 {
        let (mut zeros, largest) = ([0_u16; BLOCK_COLUMNS], f64::from_bits(u64::from(most) << 32));
        for (column, zeros) in block.iter_mut().zip(&mut zeros) {
            for (lane, square) in column.iter_mut().enumerate() {
                *zeros |= u16::from(*square == 0.0) << lane;
                *square = if *square == 0.0 { largest } else { *square };
            }
        }
        // SAFETY: the caller vouches for the features, and `locate` writes the offsets.
        unsafe { from_table::<P>(covariance, P::locate(block, offsets), block, offsets) };
        let at_zero = covariance.at_squared_distance(0.0);
        for (column, zeros) in block.iter_mut().zip(zeros) {
            for (lane, entry) in column.iter_mut().enumerate() {
                *entry = if zeros >> lane & 1 == 1 { at_zero } else { *entry };
            }
        }
    } else {
        // SAFETY: the caller vouches for all of it.
        unsafe { from_table::<P>(covariance, (least, most), block, offsets) }
    }
}

/// As [`look_up`], with the same terms of safety. It is slow if two sites coincide.
#[inline(always)]
unsafe fn from_table<P: Passes>(
    covariance: &Covariance,
    (least, most): (u32, u32),
    block: &mut [Column],
    offsets: &[Offsets],
) {
    match covariance.table.source(least, most, |exponent| covariance.octave(exponent)) {
        // SAFETY: the table has every piece from `least` to `most`, and the caller vouches for the rest.
        Source::Pieces(table) => unsafe { P::evaluate(table, block, offsets) },
        Source::FarAway => block.fill([covariance.far_away; PANEL]),
        Source::Elsewhere => each_entry(covariance, block),
    }
}

#[inline(always)]
fn each_entry(covariance: &Covariance, panel: &mut [Column]) {
    for entry in panel.as_flattened_mut() {
        *entry = covariance.at_squared_distance(*entry);
    }
}

/// The parts that are used: the rows' as vectors, and those of `count` columns from `first`.
#[inline(always)]
fn parts<'a, V: bytemuck::Pod, const USED: usize>(
    rows: &Rows,
    columns: &Columns<'a>,
    first: usize,
    count: usize,
) -> ([V; USED], [&'a [f64]; USED]) {
    // A loop, as `array::from_fn` is not inlined into code with other features.
    let mut used = ([V::zeroed(); USED], [&[][..]; USED]);
    for part in 0..USED {
        (used.0[part], used.1[part]) = (bytemuck::cast(*rows[part]), &columns[part][first..][..count]);
    }
    used
}

/// The doubles of one cache line.
pub(super) type Line = [f64; 8];

/// Each word of these lines, a line to a lane.
#[inline(always)]
pub(super) fn transposed(lines: &[&Line; PANEL]) -> [Column; 8] {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512f") {
        // SAFETY: the feature was just detected.
        return unsafe { avx512::transposed(lines) };
    }
    let mut words = [[0.0; PANEL]; 8];
    for (lane, line) in lines.iter().enumerate() {
        words.iter_mut().zip(*line).for_each(|(word, &value)| word[lane] = value);
    }
    words
}

fn one_by_one(covariance: &Covariance, rows: &Rows, columns: &Columns, panel: &mut [Column]) {
    for (index, column) in panel.iter_mut().enumerate() {
        let site = columns.map(|part| part[index]);
        for (lane, entry) in column.iter_mut().enumerate() {
            *entry =
                covariance.at_squared_distance(precise_squared_distance(rows.map(|part| part[lane]), site));
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Model;

    proptest! {
        #[test]
        fn every_kernel_gives_the_same_bits(
            sites in prop::collection::vec(prop::array::uniform6(-1.0..1.0f64), PANEL + 1..100),
            used in prop::sample::select(vec![2, 3, PARTS]),
            range in -5.0..7.0f64,
            coincide: bool,
        ) {
            let covariance =
                Covariance::new(&Model::matern(0.7, 10f64.powf(range), 1.3, 0.0));
            let parts: [Vec<f64>; PARTS] = std::array::from_fn(|part| {
                sites.iter().map(|site| if part < used { site[part] } else { 0.0 }).collect()
            });
            let rows = parts.each_ref().map(|part| part.first_chunk().unwrap());
            let columns = parts.each_ref().map(|part| &part[PANEL - usize::from(coincide)..]);
            let [portable, narrow, wide] = ["portable", "avx2", "avx512"].map(|family| {
                let mut panel = vec![[f64::NAN; PANEL]; columns[0].len()];
                Kernel::new(family, used).fill(&covariance, &rows, &columns, &mut panel);
                let square = |column: usize, lane: usize| {
                    precise_squared_distance(rows.map(|part| part[lane]), columns.map(|part| part[column]))
                };
                let mut again: Vec<Column> =
                    (0..panel.len()).map(|column| std::array::from_fn(|lane| square(column, lane))).collect();
                Evaluator::new(family).at_squares(&covariance, &mut again);
                assert_eq!(again, panel);
                panel.as_flattened().iter().map(|entry| entry.to_bits()).collect::<Vec<_>>()
            });
            prop_assert!(portable == narrow && portable == wide);
        }
    }
}
