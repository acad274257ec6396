//! A precedent's *remainder*: what the earlier remainders do not predict of its quads, in whole steps.
//!
//! Quads are kept in *chunks*, each with a checksum that is linear in them. So the checksums' combination is the witness of the
//! quads' own, and shows a flipped bit in memory too.

use std::num::Wrapping;

use bytemuck::{Pod, Zeroable, cast_slice};
use graph::Failure;
use graph::faults::{self, Place};
use problem::precedents::Sheet;
use tile::{Fingerprint, PANEL};

use super::record::{self, Counts, Writer, add};
use super::sections::{self, Reader, append};
use super::{CHUNK, Index, Numbers, step, with_room_for};
use crate::matrix::Errors;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// The quads of a precedent, as a matrix gave them.
pub(crate) struct Made {
    /// Any beyond those that have errors mean nothing.
    pub quads: Vec<Numbers>,
    /// For each, those of its pair of cells. They are in whole chunks.
    pub errors: Vec<Errors>,
    /// What the fingerprint of all must be.
    pub sealed: Fingerprint,
}

impl Made {
    /// For so many quads, which are yet to be written into some `room`.
    pub fn new(count: usize, room: Vec<Numbers>) -> Self {
        let count = count.next_multiple_of(CHUNK);
        let mut quads = with_room_for(count, room);
        quads[count - CHUNK..count].fill(Numbers::default());
        Self { quads, errors: vec![Errors::default(); count], sealed: Wrapping(0) }
    }

    /// The size of the largest entry in each run of so many quads, once for each quad.
    pub fn sizes(&self, run: usize) -> impl Iterator<Item = f64> {
        let largest = |quads: &[Numbers]| quads.iter().map(Numbers::largest).fold(0.0, f64::max);
        self.quads.chunks(run).flat_map(move |quads| std::iter::repeat_n(largest(quads), run))
    }
}

/// What is known of one chunk.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    /// The first word of its record.
    start: u64,
    counts: Counts,
    /// The size of its largest entry.
    largest: f64,
    /// The most steps by which an entry of a combination is off, for each unit of its coefficients' sizes (Lemma 75).
    error: f64,
}

/// An error in steps, rounded up to a quarter of an octave.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Code(u8);

impl Code {
    const SHIFT: u32 = f64::MANTISSA_DIGITS - 3;
    /// The first code stands for zero, and the next for a little over two to the power of -34. The last is infinite.
    const BIAS: u64 = 4 * (f64::MAX_EXP as u64 - 1 - 34);

    #[inline(always)]
    fn of(steps: f64) -> Self {
        let code = steps.to_bits().div_ceil(1 << Self::SHIFT).saturating_sub(Self::BIAS);
        Self(code.clamp(u64::from(steps != 0.0), u8::MAX.into()) as u8)
    }

    #[inline(always)]
    pub fn steps(self) -> f64 {
        match self.0 {
            0 => 0.0,
            u8::MAX => f64::INFINITY,
            code => f64::from_bits((u64::from(code) + Self::BIAS) << Self::SHIFT),
        }
    }
}

/// A sheet that has a remainder.
#[derive(Clone, Copy)]
pub(super) struct Remainder<'a> {
    heads: &'a [Head],
    seal_of_errors: u64,
    /// For each quad, the largest [`Errors`] that its pair of cells has had in this precedent or an earlier one.
    pub errors: &'a [[Code; 2]],
    records: &'a [u64],
}

impl<'a> Remainder<'a> {
    pub fn of(sheet: &'a Sheet) -> Self {
        let mut reader = Reader::new(sheet);
        let (heads, seal) = (reader.section::<Head>(), reader.section::<u64>());
        let words = heads.len() * CHUNK * size_of::<[Code; 2]>() / size_of::<u64>();
        let (errors, records) = reader.bulk().split_at(words);
        Self { heads, seal_of_errors: seal[0], errors: cast_slice(errors), records }
    }

    pub fn has_its_errors(&self) -> bool {
        tile::checksum(self.errors) == self.seal_of_errors
    }

    /// See [`Head::error`].
    pub fn error(&self, chunk: usize) -> f64 {
        self.heads[chunk].error
    }

    fn record(&self, chunk: usize) -> &'a [u64] {
        let start = |chunk: usize| self.heads.get(chunk).map_or(self.records.len(), |it| it.start as usize);
        &self.records[start(chunk)..start(chunk + 1)]
    }

    #[inline(always)]
    fn add(&self, chunk: usize, factor: f64, sums: &mut [Numbers; CHUNK]) {
        self.heads.get(chunk + 4).into_iter().for_each(tile::prefetch);
        add(self.record(chunk), self.heads[chunk].counts, factor, self.record(chunk + 1), sums);
    }
}

/// Writes a combination of the remainders of one chunk, in steps. Later ones are smaller, and are added first. But the `last` comes
/// after all others, so that a precedent's own combination is what is at hand when it has been set.
#[inline(always)]
pub(super) fn combine(
    (remainders, factors): (&[Remainder], &[f64]),
    last: Option<usize>,
    chunk: usize,
    sums: &mut [Numbers; CHUNK],
) {
    sums.fill(Numbers::default());
    for nth in (0..last.unwrap_or(remainders.len())).rev().chain(last) {
        remainders[nth].add(chunk, factors[nth], sums);
    }
}

/// That of a chunk's quads, each times its `scale`. Every place has another weight, from 1 to 2.
#[inline(always)]
pub(super) fn checksum(quads: &[Numbers], scale: impl Fn(usize) -> f64) -> Numbers {
    let mut sum = Numbers::default();
    for (place, quad) in quads.iter().enumerate() {
        sum.add(&quad.0, (1.0 + place as f64 / CHUNK as f64) * scale(place));
    }
    sum
}

/// Whether some quads whose [`checksum`] is `found` are that combination, but for rounding and this `error` in each entry.
#[inline(always)]
pub(super) fn agrees(
    (remainders, factors): (&[Remainder], &[f64]),
    chunk: usize,
    mut found: Numbers,
    error: f64,
) -> bool {
    let mut size = 0.0;
    for (it, &factor) in remainders.iter().zip(factors) {
        found.add(record::checksum(it.record(chunk)), -factor);
        size += factor.abs() * it.heads[chunk].largest;
    }
    let roundings = (2 * (CHUNK + remainders.len()) + 12) as f64;
    found.largest() <= 2.0 * CHUNK as f64 * (error + roundings * ROUNDOFF * (size + error))
}

/// The sheet that follows some others, for quads that their remainders predict by these `factors`. Those are left as the sheets give
/// them back, in steps.
pub(crate) fn remainder(
    name: u64,
    before: &[&Sheet],
    factors: &[f64],
    made: &mut Made,
) -> Result<Sheet, Failure> {
    let earlier = Vec::from_iter(before[1..].iter().map(|it| Remainder::of(it)));
    let (exponents, last) = (Index::of(before[0]).exponents, earlier.last());
    let (mut heads, mut writer, mut unmatched) = (Vec::new(), Writer::default(), made.sealed);
    let mut records = Vec::with_capacity(last.map_or(0, |it| it.records.len() / 8 * 9));
    let ([predicted, own], mut is_right) = (&mut *Box::new([[Numbers::default(); CHUNK]; 2]), true);
    tile::vectorized(
        #[inline(always)]
        || {
            for (chunk, (quads, exponents)) in
                made.quads.chunks_mut(CHUNK).zip(exponents.chunks(CHUNK)).enumerate()
            {
                let inverse = |place: usize| step(-exponents[place]);
                combine((&earlier, factors), None, chunk, predicted);
                for (place, (quad, predicted)) in quads.iter().zip(predicted.iter()).enumerate() {
                    let mut left = quad.times(inverse(place));
                    for lane in 0..PANEL {
                        left.0[lane] = (left.0[lane] - predicted.0[lane]).round_ties_even();
                    }
                    faults::expose(Place::Remainder, &mut left.0);
                    writer.push(place, left);
                }
                let (start, (counts, largest)) = (records.len(), writer.finish(&mut records));
                // The checksum is of what has been written. It must be what the earlier ones leave of that of the quads.
                own.fill(Numbers::default());
                add(&records[start..], counts, 1.0, &[], own);
                let (of_own, mut found) = (checksum(own, |_| 1.0), checksum(quads, inverse));
                records[start..][..PANEL].copy_from_slice(cast_slice(&of_own.0));
                found.add(&of_own.0, -1.0);
                let rounding = (2 * CHUNK + 8) as f64 * ROUNDOFF * largest;
                is_right &= agrees((&earlier, factors), chunk, found, 0.5 + rounding);
                unmatched -= tile::fingerprint(cast_slice(quads));
                for ((quad, predicted), own) in quads.iter_mut().zip(predicted.iter()).zip(own.iter()) {
                    *quad = *predicted;
                    quad.add(&own.0, 1.0);
                }

                let sizes = earlier.iter().zip(factors).map(|(it, by)| by.abs() * it.heads[chunk].largest);
                let terms = sizes.chain([largest]).enumerate();
                let rounding = ROUNDOFF * terms.map(|(nth, size)| (2 * nth + 8) as f64 * size).sum::<f64>();
                let error = (0.5 + rounding).max(last.map_or(0.0, |it| it.error(chunk)));
                heads.push(Head { start: start as u64, counts, largest, error });
            }
        },
    );
    let of_quad = |(number, (errors, &exponent)): (usize, (&Errors, &i8))| {
        let [expansions, rounding] = last.map_or_else(Default::default, |it| it.errors[number]);
        let code = |error: f64| Code::of(error * step(-exponent));
        [expansions.max(code(errors.expansions)), rounding.max(code(errors.rounding))]
    };
    let errors = Vec::from_iter(made.errors.iter().zip(exponents).enumerate().map(of_quad));
    let (seal, mut words) = ([tile::checksum(&errors)], Vec::new());
    append(&mut words, cast_slice(&errors));
    let sheet = sections::write(
        name,
        before.last().copied(),
        &[cast_slice(&heads), cast_slice(&seal)],
        &[&words, &records],
    );
    is_right &= unmatched.0 == 0;
    (is_right && last.is_none_or(Remainder::has_its_errors)).then_some(sheet).ok_or(Failure::Damaged)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_is_never_rounded_down_and_seldom_far_up() {
        for steps in (-400..400).map(|nth| 1.1_f64.powi(nth)).chain([0.0, 1.0, 1.25, f64::MIN_POSITIVE]) {
            let rounded = Code::of(steps).steps();
            assert!(rounded >= steps && (rounded <= 1.25 * steps || !(1e-10..1e8).contains(&steps)));
        }
        assert_eq!([0.0, f64::NAN].map(|it| Code::of(it).steps()), [0.0, f64::INFINITY]);
    }
}
