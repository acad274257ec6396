//! A low-rank tile in memory and on the wire.
//!
//! After the header come the norms of the pairs, in double, and then the pairs: `u` and then `v`, each padded to whole
//! panels. A `v` is divided by a power of two near its length, so that every format has the range for it.

use super::profile::tails;
use super::{Factors, Profile};
use crate::buffer::{Buffer, LINE, Shape};
use crate::format::{DOUBLE_FLOOR, Scale, flush, power_of_two, to_f16, to_f32};
use crate::kernels::convert::widen_halves;
use crate::pairs::{FORMATS, Formats, Side, entries, rank, size, start_of};
use crate::wire::Header;
use crate::{Cast, PANEL, Precision, vectorized};

/// No scaled entry is above 2. Those in binary16 are stored times this, so that the small ones are not subnormal.
const HALF_GAIN: f64 = power_of_two(14);

/// Rounds each pair once, to the precision that `format` gives for the norm of it and all later pairs.
pub(crate) fn keep(factors: &Factors, format: impl Fn(f64) -> Precision) -> Cast {
    let (shape, sizes) = (Shape { rows: factors.u.cols(), cols: factors.v.cols() }, factors.sizes());
    let chosen: Vec<_> = tails(&sizes).into_iter().map(|tail| format(tail).max(Precision::F16)).collect();
    let formats = FORMATS.map(|format| chosen.iter().filter(|&&it| it == format).count() as u16);
    let header = Header { formats, ..Header::dense(shape, chosen[0], Scale::default()) };
    pack(header, &sizes, |side, pair, vector| {
        let source = if side == Side::U { &factors.u } else { &factors.v };
        let panel = source.panels().nth(pair / PANEL).expect("a pair is a row");
        vector.iter_mut().zip(panel).for_each(|(entry, column)| *entry = column[pair % PANEL]);
    })
}

/// The leading pairs of an original. Widening is exact, so each is rounded at most once more.
pub(crate) fn narrowed(whole: &Cast, precision: Precision) -> Cast {
    let formats = profile(whole).formats_in(precision);
    let header = Header { precision, formats, whole: false, ..whole.header };
    pack(header, &sizes(whole)[..rank(formats)], |side, pair, vector| read(whole, side, pair, vector))
}

impl Cast {
    /// How many of its pairs each accuracy takes, if it has low rank.
    pub fn profile(&self) -> Option<Profile> {
        self.is_low_rank().then(|| profile(self))
    }
}

fn profile(tile: &Cast) -> Profile {
    Profile::new(sizes(tile), tile.header.formats)
}

/// One side of the first `rank` pairs, exactly, a vector after another. Each has the [`length`] of that side.
pub(super) fn vectors(tile: &Cast, side: Side, rank: usize) -> Vec<f64> {
    let length = length(tile, side);
    let mut all = vec![0.0; rank * length];
    all.chunks_mut(length).enumerate().for_each(|(pair, vector)| read(tile, side, pair, vector));
    all
}

/// The length of a vector, with its padding.
pub(super) fn length(tile: &Cast, side: Side) -> usize {
    entries(tile.header.shape, side).len()
}

fn sizes(tile: &Cast) -> &[f64] {
    bytemuck::cast_slice(&tile.body()[..rank(tile.header.formats) * size_of::<f64>()])
}

fn format_of(formats: Formats, pair: usize) -> Precision {
    let [doubles, singles, _] = formats.map(usize::from);
    FORMATS[usize::from(pair >= doubles) + usize::from(pair >= doubles + singles)]
}

/// The power of two that the stored entries of a vector are multiplied by, if its pair has this `size`.
fn unit(side: Side, size: f64, format: Precision) -> f64 {
    let exponent = if side == Side::U { 0 } else { (size.max(DOUBLE_FLOOR).to_bits() >> 52) as i32 - 1023 };
    power_of_two(exponent) / if format == Precision::F16 { HALF_GAIN } else { 1.0 }
}

fn pack(header: Header, sizes: &[f64], mut fill: impl FnMut(Side, usize, &mut [f64])) -> Cast {
    let Header { shape, formats, .. } = header;
    let mut buffer = Buffer::with_capacity::<u8>(size(shape, formats) - LINE);
    buffer.grow::<f64>(start_of(shape, formats, 0) / size_of::<f64>())[..sizes.len()].copy_from_slice(sizes);
    let mut vectors = [Side::U, Side::V].map(|side| (side, vec![0.0; entries(shape, side).len()]));
    for (pair, &size) in sizes.iter().enumerate() {
        for (side, vector) in &mut vectors {
            fill(*side, pair, vector);
            let format = format_of(formats, pair);
            let inverse = unit(*side, size, format).recip();
            vectorized(
                #[inline(always)]
                || match format {
                    Precision::F64 => {
                        append(&mut buffer, vector, |entry| flush(entry * inverse, DOUBLE_FLOOR))
                    }
                    Precision::F32 => append(&mut buffer, vector, |entry| to_f32(entry * inverse)),
                    _ => append(&mut buffer, vector, |entry| to_f16(entry * inverse)),
                },
            );
        }
    }
    Cast::new(header, buffer)
}

#[inline(always)]
fn append<W: bytemuck::Pod>(buffer: &mut Buffer, vector: &[f64], round: impl Fn(f64) -> W) {
    for (word, &entry) in buffer.grow(vector.len()).iter_mut().zip(vector) {
        *word = round(entry);
    }
}

fn read(tile: &Cast, side: Side, pair: usize, vector: &mut [f64]) {
    let Header { shape, formats, .. } = tile.header;
    let (format, entries) = (format_of(formats, pair), entries(shape, side));
    let unit = unit(side, sizes(tile)[pair], format);
    let words = &tile.body()[start_of(shape, formats, pair)..];
    let words = &words[entries.start * format.bytes()..entries.end * format.bytes()];
    match format {
        Precision::F64 => widen::<f64>(words, unit, vector),
        Precision::F32 => widen::<f32>(words, unit, vector),
        _ => widen_halves(bytemuck::cast_slice(words), unit, vector),
    }
}

fn widen<W: bytemuck::Pod + Into<f64>>(words: &[u8], unit: f64, vector: &mut [f64]) {
    vectorized(
        #[inline(always)]
        || {
            for (entry, &word) in vector.iter_mut().zip(bytemuck::cast_slice::<u8, W>(words)) {
                *entry = word.into() * unit;
            }
        },
    );
}
