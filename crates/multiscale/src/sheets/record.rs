//! The *record* of one chunk of a remainder: its checksum, its quads of whole numbers, and their places in the chunk.
//!
//! A quad's entries take from one to six bytes each, or else are doubles. A quad of zeros is left out. A combination goes as fast as
//! memory gives it these bytes.

use bytemuck::{Pod, cast_slice};
use tile::PANEL;

use super::sections::append;
use super::{CHUNK, Numbers};

/// The bytes of an entry, for each kind of quad.
const WIDTHS: [usize; 7] = [1, 2, 3, 4, 5, 6, 8];
/// The words of a quad, for each byte of an entry.
const WORDS: usize = PANEL / size_of::<u64>();

/// How many quads of each kind a record has. The last is not used.
pub(super) type Counts = [u8; 8];

#[inline(always)]
fn lanes<T: Pod>(words: &[u64]) -> [T; PANEL] {
    cast_slice(&words[..WORDS * size_of::<T>()])[0]
}

/// An entry of three, five or six bytes is kept as a signed upper part and an unsigned lower one. The upper parts come first.
#[inline(always)]
fn unpack<const WIDTH: usize>(words: &[u64]) -> [f64; PANEL] {
    let mut quad = [0.0; PANEL];
    for (lane, entry) in quad.iter_mut().enumerate() {
        *entry = match WIDTH {
            1 => lanes::<i8>(words)[lane].into(),
            2 => lanes::<i16>(words)[lane].into(),
            3 => (i32::from(lanes::<i16>(words)[lane]) << 8
                | i32::from(lanes::<u8>(&words[2 * WORDS..])[lane]))
            .into(),
            4 => lanes::<i32>(words)[lane].into(),
            5 => f64::from(lanes::<i32>(words)[lane])
                .mul_add(256.0, lanes::<u8>(&words[4 * WORDS..])[lane].into()),
            6 => f64::from(lanes::<i32>(words)[lane])
                .mul_add(65_536.0, lanes::<u16>(&words[4 * WORDS..])[lane].into()),
            _ => lanes::<f64>(words)[lane],
        };
    }
    quad
}

/// Appends the part of each of some `whole` numbers that begins so many bytes up.
#[inline(always)]
fn pack<T: Pod>(to: &mut Vec<u64>, whole: &[i64; PANEL], bytes: usize, narrow: impl Fn(i64) -> T) {
    let mut parts = tile::Aligned([T::zeroed(); PANEL]);
    for (part, whole) in parts.0.iter_mut().zip(whole) {
        *part = narrow(whole >> (8 * bytes));
    }
    to.extend_from_slice(cast_slice(&parts.0));
}

pub(super) fn checksum(record: &[u64]) -> &[f64; PANEL] {
    &cast_slice(&record[..PANEL])[0]
}

/// Adds a multiple of the quads in a `record`. Meanwhile it asks for what lies `ahead`.
#[inline(always)]
pub(super) fn add(record: &[u64], counts: Counts, factor: f64, ahead: &[u64], sums: &mut [Numbers; CHUNK]) {
    #[inline(always)]
    fn of_kind<'a, const WIDTH: usize>(
        (quads, places): &mut (&[u64], &[u8]),
        (count, factor): (u8, f64),
        ahead: &mut impl Iterator<Item = &'a [u64; 8]>,
        sums: &mut [Numbers; CHUNK],
    ) {
        let count = usize::from(count);
        let (own, at);
        ((own, *quads), (at, *places)) = (quads.split_at(count * WORDS * WIDTH), places.split_at(count));
        for (quad, &place) in own.chunks_exact(WORDS * WIDTH).zip(at) {
            ahead.take(WIDTH.div_ceil(4)).for_each(|line| tile::prefetch(&line[0]));
            sums[usize::from(place) % CHUNK].add(&unpack::<WIDTH>(quad), factor);
        }
    }
    let places = counts.iter().map(|&count| usize::from(count)).sum::<usize>().div_ceil(size_of::<u64>());
    let (quads, places) = record[PANEL..].split_at(record.len() - PANEL - places);
    let (rest, ahead) = (&mut (quads, cast_slice(places)), &mut ahead.as_chunks().0.iter());
    of_kind::<{ WIDTHS[0] }>(rest, (counts[0], factor), ahead, sums);
    of_kind::<{ WIDTHS[1] }>(rest, (counts[1], factor), ahead, sums);
    of_kind::<{ WIDTHS[2] }>(rest, (counts[2], factor), ahead, sums);
    of_kind::<{ WIDTHS[3] }>(rest, (counts[3], factor), ahead, sums);
    of_kind::<{ WIDTHS[4] }>(rest, (counts[4], factor), ahead, sums);
    of_kind::<{ WIDTHS[5] }>(rest, (counts[5], factor), ahead, sums);
    of_kind::<{ WIDTHS[6] }>(rest, (counts[6], factor), ahead, sums);
    ahead.for_each(|line| tile::prefetch(&line[0]));
}

/// A record that is being made.
#[derive(Default)]
pub(super) struct Writer {
    /// By kind.
    places: [Vec<u8>; WIDTHS.len()],
    quads: [Vec<u64>; WIDTHS.len()],
    largest: f64,
}

impl Writer {
    /// For a quad of whole numbers.
    #[inline(always)]
    pub fn push(&mut self, place: usize, quad: Numbers) {
        /// Adding this leaves a whole number of up to 51 bits in the last bits.
        const LEVER: f64 = (3_u64 << 51) as f64;
        let (largest, mut whole) = (quad.largest(), [0; PANEL]);
        if largest == 0.0 {
            return;
        }
        for (whole, entry) in whole.iter_mut().zip(quad.0) {
            *whole = (entry + LEVER).to_bits().wrapping_sub(LEVER.to_bits()) as i64;
        }
        let bits = (largest.to_bits() >> (f64::MANTISSA_DIGITS - 1)) as usize + 2 - f64::MAX_EXP as usize;
        let kind = (bits / 8).min(WIDTHS.len() - 1);
        let (to, width) = (&mut self.quads[kind], WIDTHS[kind]);
        match width {
            1 => pack(to, &whole, 0, |it| it as i8),
            2 | 3 => pack(to, &whole, width - 2, |it| it as i16),
            4..=6 => pack(to, &whole, width - 4, |it| it as i32),
            _ => to.extend_from_slice(cast_slice(std::slice::from_ref(&quad))),
        }
        match width {
            3 | 5 => pack(to, &whole, 0, |it| it as u8),
            6 => pack(to, &whole, 0, |it| it as u16),
            _ => {}
        }
        self.places[kind].push(place as u8);
        self.largest = self.largest.max(largest);
    }

    /// Appends it with a blank checksum, and is then empty. Also returns the size of its largest entry.
    pub fn finish(&mut self, records: &mut Vec<u64>) -> (Counts, f64) {
        let counts = std::array::from_fn(|kind| self.places.get(kind).map_or(0, |it| it.len() as u8));
        records.extend([0; PANEL]);
        self.quads.iter_mut().for_each(|quads| records.append(quads));
        let [all, others @ ..] = &mut self.places;
        others.iter_mut().for_each(|places| all.append(places));
        append(records, all);
        all.clear();
        (counts, std::mem::take(&mut self.largest))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_numbers_come_back_from_as_few_bytes_as_hold_them() {
        for (bits, less) in itertools::iproduct!(0..60, [0.0, 1.0]) {
            let most = 2_f64.powi(bits) - less;
            let share = |lane: usize| [1.0, -1.0, (lane as f64).sin(), 0.0][lane % 4];
            let quad = Numbers(std::array::from_fn(|lane| (most * share(lane)).trunc()));
            let (mut writer, mut record, mut sums) =
                (Writer::default(), Vec::new(), [Numbers::default(); CHUNK]);
            writer.push(77, quad);
            let (counts, largest) = writer.finish(&mut record);
            add(&record, counts, 1.0, &[], &mut sums);
            assert_eq!((sums[77].0, largest), (quad.0, most));
            let width = WIDTHS.into_iter().find(|&width| most < 2_f64.powi(8 * width as i32 - 1)).unwrap();
            assert_eq!(record.len(), PANEL + if most > 0.0 { WORDS * width + 1 } else { 0 });
        }
    }
}
