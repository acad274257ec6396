//! Passes over the entries of a tile: casts, sums and norms.
//!
//! These are plain loops, which the compiler vectorizes for each instruction set. They round alike on all.

use std::ops::Range;

use super::family::{Family, Job};
use super::simd::Isa;
use crate::buffer::Buffer;
use crate::format::{DOUBLE_FLOOR, Scale, flush, from_bf16_pair, single_to_bf16, to_bf16, to_f16, to_f32};
use crate::{Cast, Dense, PANEL, Precision, STRIP, Singles};

/// The entries in one strip of one panel. Every tile is a whole number of these.
const PIECE: usize = PANEL * STRIP;

/// Defines a function whose body is compiled for each instruction set, which it knows as `$isa`.
macro_rules! vectorized {
    ($(#[$doc:meta])* fn $name:ident<$a:lifetime>($isa:pat, $($argument:ident: $type:ty),*) -> $result:ty $body:block) => {
        $(#[$doc])*
        pub(crate) fn $name<$a>($($argument: $type),*) -> $result {
            struct Arguments<$a> { $($argument: $type),* }
            impl<$a> Job for Arguments<$a> {
                type Output = $result;

                #[inline(always)]
                fn run<I: Isa>(self, $isa: I) -> $result {
                    let Self { $($argument),* } = self;
                    $body
                }
            }
            Family::current().run(Arguments { $($argument),* })
        }
    };
}

vectorized! {
    fn flush_doubles<'a>(_, entries: &'a mut [f64]) -> () {
        for entry in entries {
            *entry = flush(*entry, DOUBLE_FLOOR);
        }
    }
}

vectorized! {
    fn add_doubles<'a>(_, entries: &'a mut [f64], others: &'a [f64]) -> () {
        for (entry, other) in entries.iter_mut().zip(others) {
            *entry += other;
        }
    }
}

vectorized! {
    fn subtract_singles<'a>(_, entries: &'a mut [f64], others: &'a [f32]) -> () {
        for (entry, other) in entries.iter_mut().zip(others) {
            *entry -= f64::from(*other);
        }
    }
}

vectorized! {
    fn strip_squares<'a>(_, tile: &'a Dense) -> Vec<f64> {
        let mut strips = vec![[0.0; 2 * PANEL]; tile.shape.width() / STRIP];
        for panel in tile.buffer.entries::<[[f64; 2 * PANEL]; STRIP / 2]>().chunks_exact(strips.len()) {
            for (strip, piece) in strips.iter_mut().zip(panel) {
                let mut sums = *strip;
                for pair in piece {
                    for (sum, entry) in sums.iter_mut().zip(pair) {
                        let entry = flush(*entry, DOUBLE_FLOOR);
                        *sum += entry * entry;
                    }
                }
                *strip = sums;
            }
        }
        strips.iter().map(|sums| sums.iter().sum()).collect()
    }
}

vectorized! {
    fn strip_squares_of_singles<'a>(_, tile: &'a Singles) -> Vec<f64> {
        let mut strips = vec![[0.0; 4 * PANEL]; tile.shape.width() / STRIP];
        for panel in tile.buffer.entries::<[[f32; 4 * PANEL]; STRIP / 4]>().chunks_exact(strips.len()) {
            for (strip, piece) in strips.iter_mut().zip(panel) {
                let mut sums = *strip;
                for columns in piece {
                    sums.iter_mut().zip(columns).for_each(|(sum, entry)| *sum += entry * entry);
                }
                *strip = sums;
                keep_lanes_together();
            }
        }
        strips.iter().map(|sums| sums.iter().sum::<f32>().into()).collect()
    }
}

vectorized! {
    /// The entries of a tile, as doubles.
    fn widened<'a>(isa, tile: &'a Cast) -> Buffer {
        let entries = tile.header.shape.entries();
        let mut buffer = Buffer::with_capacity::<f64>(entries);
        for start in (0..entries).step_by(PIECE) {
            widen_to_doubles(isa, tile, start, buffer.grow(PIECE));
        }
        buffer
    }
}

/// Rounds a tile of doubles.
pub(crate) fn narrowed(doubles: &Buffer, precision: Precision) -> (Buffer, Scale) {
    let scale = if precision == Precision::F16 { scale_of(doubles) } else { Scale::default() };
    (narrowed_under(doubles, precision, scale), scale)
}

vectorized! {
    fn scale_of<'a>(_, doubles: &'a Buffer) -> Scale {
        Scale::fitting(largest(doubles.entries()))
    }
}

vectorized! {
    fn narrowed_under<'a>(_, doubles: &'a Buffer, precision: Precision, scale: Scale) -> Buffer {
        let mut buffer = Buffer::with_capacity::<u8>(doubles.entries::<f64>().len() * precision.bytes());
        for piece in doubles.entries() {
            append_narrowed(&mut buffer, piece, precision, scale);
        }
        buffer
    }
}

vectorized! {
    /// Rounds a finished tile. Widening is exact, so this too rounds once.
    fn recast<'a>(isa, tile: &'a Cast, precision: Precision) -> (Buffer, Scale) {
        if tile.precision() == Precision::F64 {
            return narrowed(tile.buffer(), precision);
        }
        let entries = tile.header.shape.entries();
        let mut buffer = Buffer::with_capacity::<u16>(entries);
        if precision == Precision::F16 {
            let scale = Scale::fitting(largest_single(tile.buffer().entries()).into());
            let inverse = scale.factor().recip() as f32;
            for piece in tile.buffer().entries::<[[f32; PANEL]; STRIP]>() {
                for (halves, column) in buffer.grow(STRIP).iter_mut().zip(piece) {
                    let mut scaled = *column;
                    scaled.iter_mut().for_each(|single| *single *= inverse);
                    *halves = isa.narrow_f16(scaled);
                    keep_lanes_together();
                }
            }
            return (buffer, scale);
        }
        let mut widened = [0.0; PIECE];
        for start in (0..entries).step_by(PIECE) {
            let piece: &[f32] = if tile.precision() == Precision::F32 {
                &tile.buffer().entries()[start..][..PIECE]
            } else {
                widen(isa, tile, start, &mut widened);
                &widened
            };
            let pairs = bytemuck::cast_slice::<f32, [[f32; PANEL]; 2]>(piece);
            for (words, [even, odd]) in buffer.grow::<[u32; PANEL]>(STRIP / 2).iter_mut().zip(pairs) {
                let mut paired = [0; PANEL];
                for lane in 0..PANEL {
                    paired[lane] = single_to_bf16(even[lane]) >> 16 | single_to_bf16(odd[lane]);
                }
                *words = paired;
                keep_lanes_together();
            }
        }
        (buffer, Scale::default())
    }
}

/// The largest finite magnitude.
#[inline(always)]
fn largest_single(entries: &[f32]) -> f32 {
    let mut most = 0;
    for entry in entries {
        most = most.max(if entry.is_finite() { entry.abs().to_bits() } else { 0 });
    }
    f32::from_bits(most)
}

/// The largest finite magnitude.
#[inline(always)]
fn largest(entries: &[f64]) -> f64 {
    let mut most = 0;
    for entry in entries {
        most = most.max(if entry.is_finite() { entry.abs().to_bits() } else { 0 });
    }
    f64::from_bits(most)
}

#[inline(always)]
fn append_narrowed(buffer: &mut Buffer, entries: &[f64; PIECE], precision: Precision, scale: Scale) {
    match precision {
        Precision::F64 => buffer.grow(entries.len()).copy_from_slice(entries),
        Precision::F32 => {
            for (single, entry) in buffer.grow(entries.len()).iter_mut().zip(entries) {
                *single = to_f32(*entry);
            }
        }
        Precision::F16 => {
            let inverse = scale.factor().recip();
            for (half, entry) in buffer.grow(entries.len()).iter_mut().zip(entries) {
                *half = to_f16(entry * inverse);
            }
        }
        Precision::Bf16 => {
            let mut rounded = [0; PIECE];
            for (word, entry) in rounded.iter_mut().zip(entries) {
                *word = to_bf16(*entry);
            }
            let pairs = bytemuck::cast_slice::<u32, [[u32; PANEL]; 2]>(&rounded);
            for (words, [even, odd]) in buffer.grow::<[u32; PANEL]>(STRIP / 2).iter_mut().zip(pairs) {
                for lane in 0..PANEL {
                    words[lane] = even[lane] >> 16 | odd[lane];
                }
                keep_lanes_together();
            }
        }
    }
}

/// Stops the compiler from vectorizing a loop over columns across the columns, with gathers, when its body
/// is a whole vector already.
#[inline(always)]
pub(crate) fn keep_lanes_together() {
    std::hint::black_box(());
}

/// Fills `wide` with the stored entries from `start` on. Both are whole pairs of columns.
#[inline(always)]
fn widen<I: Isa, T: From<f32> + bytemuck::Pod>(isa: I, tile: &Cast, start: usize, wide: &mut [T]) {
    let columns = bytemuck::cast_slice_mut::<T, [T; PANEL]>(wide);
    match tile.precision() {
        Precision::F64 => unreachable!("doubles are copied"),
        Precision::F32 => {
            for (entry, single) in
                columns.as_flattened_mut().iter_mut().zip(&tile.buffer().entries::<f32>()[start..])
            {
                *entry = T::from(*single);
            }
        }
        Precision::F16 => {
            let factor = tile.header.scale.factor() as f32;
            for (column, halves) in columns.iter_mut().zip(&tile.buffer().entries()[start / PANEL..]) {
                for (entry, single) in column.iter_mut().zip(isa.widen_f16(halves)) {
                    *entry = T::from(single * factor);
                }
                keep_lanes_together();
            }
        }
        Precision::Bf16 => {
            let stored = &tile.buffer().entries::<[u32; PANEL]>()[start / (2 * PANEL)..];
            for ([even, odd], &words) in columns.as_chunks_mut().0.iter_mut().zip(stored) {
                for lane in 0..PANEL {
                    let pair = from_bf16_pair(words[lane]);
                    (even[lane], odd[lane]) = (T::from(pair[0]), T::from(pair[1]));
                }
                keep_lanes_together();
            }
        }
    }
}

/// Fills `wide` with the stored entries from `start` on. Both are whole pairs of columns.
#[inline(always)]
pub(super) fn widen_to_doubles<I: Isa>(isa: I, tile: &Cast, start: usize, wide: &mut [f64]) {
    match tile.precision() {
        Precision::F64 => wide.copy_from_slice(&tile.buffer().entries()[start..][..wide.len()]),
        _ => widen(isa, tile, start, wide),
    }
}

/// Copies some strips of a 16-bit tile to `wide`, as a tile of their own.
#[inline(always)]
pub(super) fn widen_to_singles<I: Isa>(isa: I, tile: &Cast, columns: Range<usize>, wide: &mut [f32]) {
    for (p, panel) in wide.chunks_exact_mut(columns.len() * PANEL).enumerate() {
        let start = (p * tile.header.shape.width() + columns.start) * PANEL;
        widen(isa, tile, start, panel);
    }
}
