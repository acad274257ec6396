//! A low-rank tile in memory and on the wire.
//!
//! After the header come the [`Scales`] of the pairs, and then the pairs: `u` and then `v`, each padded to whole panels.
//! A vector's entries share one scale, so they are in fixed point and need no exponents. Each pair takes just as many bytes
//! an entry as its norm calls for.
//!
//! A vector is stored as *planes* of integers of four, two and one bytes, whichever add up to its width. Each plane holds
//! what the ones before it have left over.

use super::profile::tails;
use super::{Factors, Profile};
use crate::buffer::{Buffer, LINE, Shape};
use crate::format::{DOUBLE_FLOOR, Scale};
use crate::pairs::{Formats, Scales, Side, WIDEST, entries, rank, size, start_of, widths};
use crate::wire::Header;
use crate::{Cast, PANEL, Precision, vectorized};

/// Rounding a tile to a floating format moves it by about this share of the unit roundoff, times its norm.
const USUAL_ROUNDING: f64 = 1.0 / 3.0;

/// Rounds each pair once. The pairs of one width and all after them are expected to lose at most `tolerance` together.
pub(crate) fn keep(factors: &Factors, tolerance: f64) -> Cast {
    let (shape, sizes) = (Shape { rows: factors.u.cols(), cols: factors.v.cols() }, factors.sizes());
    let [u, v] = [&factors.u, &factors.v].map(|side| side.panels().flat_map(largest));
    let scale = |(&size, (u, v)): (&f64, (f64, f64))| Scales {
        size,
        peaks: [u, v / size.max(DOUBLE_FLOOR)].map(|peak| (peak as f32).next_up()),
    };
    let scales: Vec<_> = sizes.iter().zip(u.zip(v)).map(scale).collect();
    // What each pair would lose in steps as large as its peaks.
    let coarsest = |&Scales { size, peaks }: &Scales| {
        let [u, v] = peaks.map(|peak| f64::from(peak).powi(2));
        size * ((u * shape.rows as f64 + v * shape.cols as f64) / 12.0).sqrt()
    };
    let mut formats = Formats::default();
    for tail in tails(&scales.iter().map(coarsest).collect::<Vec<_>>()) {
        let is_enough = |&width: &usize| tail <= tolerance * (1_u64 << (8 * width - 1)) as f64;
        formats[WIDEST - (1..WIDEST).find(is_enough).unwrap_or(WIDEST)] += 1;
    }
    let norm = tails(&sizes)[0];
    let is_enough = |format: &Precision| USUAL_ROUNDING * format.unit_roundoff() * norm <= tolerance;
    let precision = [Precision::F16, Precision::F32].into_iter().find(is_enough).unwrap_or(Precision::F64);
    let header = Header { formats, ..Header::dense(shape, precision, Scale::default()) };
    pack(header, &scales, |side, pair, vector| {
        let source = if side == Side::U { &factors.u } else { &factors.v };
        let panel = source.panels().nth(pair / PANEL).expect("a pair is a row");
        vector.iter_mut().zip(panel).for_each(|(entry, column)| *entry = column[pair % PANEL]);
    })
}

/// The largest entry of each row of a panel.
fn largest(panel: &[[f64; PANEL]]) -> [f64; PANEL] {
    panel.iter().fold([0.0; PANEL], |most, column| std::array::from_fn(|r| most[r].max(column[r].abs())))
}

/// The leading pairs of an original, each rounded once more.
pub(crate) fn narrowed(whole: &Cast, precision: Precision) -> Cast {
    let formats = profile(whole).formats_in(precision);
    let header = Header { precision, formats, whole: false, ..whole.header };
    let sides = [Side::U, Side::V].map(|side| vectors(whole, side, rank(formats)));
    pack(header, &scales(whole)[..rank(formats)], |side, pair, vector| {
        vector.copy_from_slice(&sides[side as usize][pair * vector.len()..][..vector.len()]);
    })
}

impl Cast {
    /// How many of its pairs each accuracy takes, if it has low rank.
    pub fn profile(&self) -> Option<Profile> {
        self.is_low_rank().then(|| profile(self))
    }
}

fn profile(tile: &Cast) -> Profile {
    Profile::new(&scales(tile).iter().map(|it| it.size).collect::<Vec<_>>(), tile.header.formats)
}

/// One side of the first `rank` pairs, a vector after another. Each has the [`length`] of that side. Every CPU gets the
/// same bits.
pub(super) fn vectors(tile: &Cast, side: Side, rank: usize) -> Vec<f64> {
    let Header { shape, formats, .. } = tile.header;
    let (entries, pair_length) = (entries(shape, side), entries(shape, Side::V).end);
    let (mut all, mut rest) =
        (Vec::with_capacity(rank * entries.len()), &tile.body()[start_of(shape, formats, 0)..]);
    vectorized(
        #[inline(always)]
        || {
            for (width, scales) in widths(formats).zip(&scales(tile)[..rank]) {
                let pair = rest.split_off(..pair_length * width).expect("the header gives the size");
                let (mut words, first) = (&pair[entries.start * width..], all.len());
                for (bytes, step) in planes(width, scales, side) {
                    let plane = words.split_off(..entries.len() * bytes).expect("planes add up to the width");
                    match bytes {
                        4 => read::<i32>(plane, step, &mut all, first),
                        2 => read::<i16>(plane, step, &mut all, first),
                        _ => read::<i8>(plane, step, &mut all, first),
                    }
                }
            }
        },
    );
    all
}

/// Appends a vector's first plane to `all`, or adds a later one to the vector that starts at `first`.
#[inline(always)]
fn read<W: bytemuck::Pod + Into<f64>>(plane: &[u8], step: f64, all: &mut Vec<f64>, first: usize) {
    let entries = bytemuck::cast_slice::<u8, W>(plane).iter().map(|&word| word.into() * step);
    if all.len() == first {
        all.extend(entries);
    } else {
        all[first..].iter_mut().zip(entries).for_each(|(sum, entry)| *sum += entry);
    }
}

/// The length of a vector, with its padding.
pub(super) fn length(tile: &Cast, side: Side) -> usize {
    entries(tile.header.shape, side).len()
}

fn scales(tile: &Cast) -> &[Scales] {
    bytemuck::cast_slice(&tile.body()[..rank(tile.header.formats) * size_of::<Scales>()])
}

/// For each plane of a vector, the bytes of its integers and what one unit of them stands for.
#[inline(always)]
fn planes(width: usize, scales: &Scales, side: Side) -> impl Iterator<Item = (usize, f64)> {
    let length = if side == Side::U { 1.0 } else { scales.size };
    let mut range = (length * f64::from(scales.peaks[side as usize])).max(DOUBLE_FLOOR);
    [4, 2, 1].into_iter().filter(move |bytes| width & bytes != 0).map(move |bytes| {
        let step = range / ((1_u64 << (8 * bytes - 1)) - 1) as f64;
        range = step / 2.0;
        (bytes, step)
    })
}

fn pack(header: Header, scales: &[Scales], mut fill: impl FnMut(Side, usize, &mut [f64])) -> Cast {
    let Header { shape, formats, .. } = header;
    let mut buffer = Buffer::with_capacity::<u8>(size(shape, formats) - LINE);
    buffer.append(scales);
    buffer.grow::<u8>(start_of(shape, formats, 0) - size_of_val(scales));
    let mut vectors = [Side::U, Side::V].map(|side| (side, vec![0.0; entries(shape, side).len()]));
    for (pair, (width, scales)) in widths(formats).zip(scales).enumerate() {
        for (side, vector) in &mut vectors {
            fill(*side, pair, vector);
            vectorized(
                #[inline(always)]
                || {
                    for (bytes, step) in planes(width, scales, *side) {
                        match bytes {
                            4 => append(&mut buffer, vector, step, i32::MAX, |bits| bits as i32),
                            2 => append(&mut buffer, vector, step, i16::MAX, |bits| bits as i16),
                            _ => append(&mut buffer, vector, step, i8::MAX, |bits| bits as i8),
                        }
                    }
                },
            );
        }
    }
    Cast::new(header, buffer)
}

/// Appends the multiples of `step` that are nearest to some entries, and leaves the entries as what is left over.
#[inline(always)]
fn append<W: bytemuck::Pod + Into<f64>>(
    buffer: &mut Buffer,
    vector: &mut [f64],
    step: f64,
    most: W,
    low_bits: impl Fn(u64) -> W,
) {
    /// Adding this rounds a small number to an integer, which is then in the low bits of the sum.
    const ROUNDING: f64 = (3_u64 << 51) as f64;
    let (inverse, most) = (step.recip(), most.into());
    for (word, entry) in buffer.grow::<W>(vector.len()).iter_mut().zip(vector) {
        *word = low_bits(((*entry * inverse).max(-most).min(most) + ROUNDING).to_bits());
        *entry -= (*word).into() * step;
    }
}
