//! A precedent's *remainder*: what the earlier remainders do not predict of its quads, in whole steps.
//!
//! A quad takes the shortest of four types that holds its entries, or nothing if they are zero. Quads are kept in *chunks*, each with
//! a checksum that is linear in them. So the checksums' combination is the witness of the quads' own, and shows a flipped bit in
//! memory too.

use std::num::Wrapping;

use bytemuck::{Pod, Zeroable, cast_slice};
use graph::Failure;
use graph::faults::{self, Place};
use problem::precedents::Sheet;
use tile::{Fingerprint, PANEL};

use super::sections::{self, Reader, append};
use super::{CHUNK, Index, Numbers, step};
use crate::matrix::Errors;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;

/// The quads of a precedent, as a matrix gave them.
pub(crate) struct Made {
    /// In whole chunks.
    pub quads: Vec<Numbers>,
    /// For each, those of its pair of cells.
    pub errors: Vec<Errors>,
    /// What the fingerprint of all must be.
    pub sealed: Fingerprint,
}

impl Made {
    /// Zeros in place of so many quads, in some `room`.
    pub fn new(count: usize, mut room: Vec<Numbers>) -> Self {
        let count = count.next_multiple_of(CHUNK);
        room.clear();
        graph::note_scratch(count.saturating_sub(room.capacity()) * size_of::<Numbers>());
        room.resize(count, Numbers::default());
        Self { quads: room, errors: vec![Errors::default(); count], sealed: Wrapping(0) }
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
    /// The first word of its record. That has the checksum, the quads of each type from the longest on, and their places.
    start: u32,
    /// Of the quads of each type.
    counts: [u8; 4],
    /// The size of its largest entry.
    largest: f64,
    /// The most steps by which an entry of a combination is off, for each unit of its coefficients' sizes (Lemma 28a).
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

    fn checksum(&self, chunk: usize) -> &'a [f64; PANEL] {
        &cast_slice(&self.record(chunk)[..PANEL])[0]
    }
}

/// Adds a multiple of the quads in a chunk's `record`. Meanwhile it asks for what lies `ahead`.
#[inline(always)]
fn add(record: &[u64], counts: [u8; 4], factor: f64, ahead: &[u64], sums: &mut [Numbers; CHUNK]) {
    #[inline(always)]
    fn of_type<'a, T: Pod + Into<f64>>(
        (quads, places): (&mut &[u64], &mut &[u8]),
        (count, factor): (u8, f64),
        ahead: &mut impl Iterator<Item = &'a [u64; 8]>,
        sums: &mut [Numbers; CHUNK],
    ) {
        let (count, each) = (usize::from(count), size_of::<[T; PANEL]>() / size_of::<u64>());
        let (own, at);
        ((own, *quads), (at, *places)) = (quads.split_at(count * each), places.split_at(count));
        for (quad, &place) in cast_slice::<_, [T; PANEL]>(own).iter().zip(at) {
            ahead.next().inspect(|line| tile::prefetch(&line[0]));
            sums[usize::from(place) % CHUNK].add(quad, factor);
        }
    }
    let places = counts.iter().map(|&count| usize::from(count)).sum::<usize>().div_ceil(size_of::<u64>());
    let (mut quads, places) = record[PANEL..].split_at(record.len() - PANEL - places);
    let (mut places, mut ahead) = (cast_slice(places), ahead.as_chunks().0.iter());
    of_type::<f64>((&mut quads, &mut places), (counts[0], factor), &mut ahead, sums);
    of_type::<i32>((&mut quads, &mut places), (counts[1], factor), &mut ahead, sums);
    of_type::<i16>((&mut quads, &mut places), (counts[2], factor), &mut ahead, sums);
    of_type::<i8>((&mut quads, &mut places), (counts[3], factor), &mut ahead, sums);
    ahead.for_each(|line| tile::prefetch(&line[0]));
}

/// Writes a combination of the remainders of one chunk, in steps. The last are the smallest, and are added first.
#[inline(always)]
pub(super) fn combine(remainders: &[Remainder], factors: &[f64], chunk: usize, sums: &mut [Numbers; CHUNK]) {
    sums.fill(Numbers::default());
    for (it, &factor) in remainders.iter().zip(factors).rev() {
        add(it.record(chunk), it.heads[chunk].counts, factor, it.record(chunk + 1), sums);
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
        found.add(it.checksum(chunk), -factor);
        size += factor.abs() * it.heads[chunk].largest;
    }
    let roundings = (2 * (CHUNK + remainders.len()) + 8) as f64;
    found.largest() <= 2.0 * CHUNK as f64 * (error + roundings * ROUNDOFF * (size + error))
}

/// The quads of one chunk, by their type.
#[derive(Default)]
struct Sorted {
    places: [Vec<u8>; 4],
    quads: [Vec<u64>; 4],
    largest: f64,
}

impl Sorted {
    /// For a quad of whole numbers.
    #[inline(always)]
    fn push(&mut self, place: usize, quad: Numbers) {
        /// Adding this leaves a small whole number in the last bits.
        const LEVER: f64 = (3_u64 << 51) as f64;
        let (largest, mut whole) = (quad.largest(), [0; PANEL]);
        for lane in 0..PANEL {
            whole[lane] = (quad.0[lane] + LEVER).to_bits() as i32;
        }
        self.largest = self.largest.max(largest);
        let mut keep = |nth: usize, words: &[u64]| {
            self.places[nth].push(place as u8);
            self.quads[nth].extend_from_slice(words);
        };
        match largest {
            0.0 => {}
            ..=127.0 => keep(3, &bytemuck::cast::<_, [u64; 2]>(whole.map(|it| it as i8))),
            ..=32_767.0 => keep(2, &bytemuck::cast::<_, [u64; 4]>(whole.map(|it| it as i16))),
            ..=2_147_483_647.0 => keep(1, &bytemuck::cast::<_, [u64; 8]>(whole)),
            _ => keep(0, &bytemuck::cast::<_, [u64; PANEL]>(quad.0)),
        }
    }

    /// Appends its record without the checksum, and is then empty.
    fn write(&mut self, records: &mut Vec<u64>) -> Head {
        let (start, counts) = (records.len() as u32, self.places.each_ref().map(|it| it.len() as u8));
        records.extend([0; PANEL]);
        self.quads.iter_mut().for_each(|quads| records.append(quads));
        let [all, others @ ..] = &mut self.places;
        others.iter_mut().for_each(|places| all.append(places));
        append(records, all);
        all.clear();
        Head { start, counts, largest: std::mem::take(&mut self.largest), error: 0.0 }
    }
}

/// The sheet that follows some others, for quads that their remainders predict by these `factors`.
pub(crate) fn remainder(
    name: u64,
    before: &[&Sheet],
    factors: &[f64],
    made: &Made,
) -> Result<Sheet, Failure> {
    let earlier = Vec::from_iter(before[1..].iter().map(|it| Remainder::of(it)));
    let (exponents, last) = (Index::of(before[0]).exponents, earlier.last());
    let (mut heads, mut sorted) = (Vec::new(), Sorted::default());
    let mut records = Vec::with_capacity(last.map_or(0, |it| it.records.len()));
    let (mut sums, mut is_right) = (Box::new([Numbers::default(); CHUNK]), factors.len() == earlier.len());
    tile::vectorized(
        #[inline(always)]
        || {
            for (chunk, (quads, exponents)) in
                made.quads.chunks(CHUNK).zip(exponents.chunks(CHUNK)).enumerate()
            {
                let inverse = |place: usize| step(-exponents[place]);
                combine(&earlier, factors, chunk, &mut sums);
                for (place, (quad, predicted)) in quads.iter().zip(sums.iter()).enumerate() {
                    let mut left = quad.times(inverse(place));
                    for lane in 0..PANEL {
                        left.0[lane] = (left.0[lane] - predicted.0[lane]).round_ties_even();
                    }
                    faults::expose(Place::Remainder, &mut left.0);
                    sorted.push(place, left);
                }
                let mut head = sorted.write(&mut records);
                let record = &mut records[head.start as usize..];
                // The checksum is of what has been written. It must be what the earlier ones leave of that of the quads.
                sums.fill(Numbers::default());
                add(record, head.counts, 1.0, &[], &mut sums);
                let (own, mut found) = (checksum(&sums[..], |_| 1.0), checksum(quads, inverse));
                record[..PANEL].copy_from_slice(cast_slice(&own.0));
                found.add(&own.0, -1.0);
                let of_own = (2 * CHUNK + 8) as f64 * ROUNDOFF * head.largest;
                is_right &= agrees((&earlier, factors), chunk, found, 0.5 + of_own);

                let sizes = earlier.iter().zip(factors).map(|(it, by)| by.abs() * it.heads[chunk].largest);
                let terms = sizes.chain([head.largest]).enumerate();
                let rounding = ROUNDOFF * terms.map(|(nth, size)| (2 * nth + 8) as f64 * size).sum::<f64>();
                head.error = (0.5 + rounding).max(last.map_or(0.0, |it| it.error(chunk)));
                heads.push(head);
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
    is_right &= tile::fingerprint(cast_slice(&made.quads)) == made.sealed;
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
