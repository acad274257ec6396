//! Numbers that instruments and programs write for a gap, such as -999, and whether one stands apart from its column.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::Use;
use crate::error::Sighting;
use crate::strays::{Ends, SCALED, Stray, scaled_code_near};

/// Numbers are counted in bins of half an octave, from 1 to 2^128, for each sign.
const BINS: usize = 256;
/// Numbers within this share of a code are its close neighbours.
const CLOSE: f64 = 0.02;
/// The code of images of bytes. It is too common a number to be doubted as the usual codes are.
const LAST_BYTE: f64 = 255.0;

/// The usual codes, by bin.
static CODES: LazyLock<Vec<Vec<f64>>> = LazyLock::new(|| {
    let mut sizes =
        vec![1999.9, 7777.0, 8888.0, 32767.0, 32768.0, 65535.0, 2147483647.0, 2147483648.0, 4294967295.0];
    sizes.extend([i64::MAX as f64, 1e20, 1e30, 1e31, 1e32, 1e33, 1e34, 1e35, 1e36, 1e37, 1e38]);
    sizes.extend([9.96921e36, f32::MAX.into(), f64::MAX]);
    for whole in 2..=10 {
        let nines = |fraction| format!("{}.{}", "9".repeat(whole), "9".repeat(fraction));
        sizes.extend((0..=4).filter_map(|fraction| nines(fraction).parse::<f64>().ok()));
    }
    let only_negative = [
        -9.0, -9.99, -9.999, -200.0, -777.0, -888.0, -998.0, -1111.0, -6999.0, -9900.0, -9990.0, -9998.0,
        -99900.0, -99990.0, -999000.0,
    ];
    let mut codes = vec![Vec::new(); 2 * BINS];
    for code in sizes.into_iter().flat_map(|size| [size, -size]).chain(only_negative) {
        codes[bin(code)].push(code);
    }
    codes
});

#[inline]
fn bin(number: f64) -> usize {
    let half_octaves = (number.abs().to_bits() >> 51) as usize;
    half_octaves.saturating_sub(2 * 1023).min(BINS - 1) + if number < 0.0 { BINS } else { 0 }
}

/// Whether a number is this code, which may have been stored in single precision, or printed with few digits.
#[inline]
pub fn is_written_for(number: f64, code: f64) -> bool {
    if (number - code).abs() > 1e-3 * code.abs() {
        return false;
    }
    let tolerance = match code.abs() {
        1e18.. => 1e-3,
        size if size < 1e5 && code.fract() != 0.0 && number.fract() != 0.0 => 1e-7,
        _ => 0.0,
    };
    (number - code).abs() <= tolerance * code.abs() && code.is_finite() || number == code
}

/// What a refusal says of a code that a column has so many times.
pub fn stands_apart(code: &Apart) -> String {
    let what = if code.is_usual { "is a usual code" } else { "may be a code" };
    format!("{what} for a gap, and stands far from the column's other numbers ({} in all)", code.count)
}

/// A number that stands apart from its column.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Apart<'a> {
    pub seen: &'a Sighting,
    count: u64,
    is_usual: bool,
}

/// How a column's numbers are spread.
pub struct Spread {
    /// Of the numbers that are no code.
    counts: Vec<u32>,
    /// Of those among them that are [close](CLOSE) to a code in their bin.
    close: Vec<u32>,
    /// Of those that are as close below [`LAST_BYTE`].
    below_last_byte: u64,
    /// Of those that are, or are as close short of, each of the [`SCALED`] codes.
    near_scaled: [u64; SCALED.len()],
    ends: Ends,
    /// How often each code came, and where it first did.
    codes: BTreeMap<u64, (u64, Sighting)>,
}

impl Default for Spread {
    fn default() -> Self {
        Self {
            counts: vec![0; 2 * BINS],
            close: vec![0; 2 * BINS],
            below_last_byte: 0,
            near_scaled: [0; SCALED.len()],
            ends: Ends::default(),
            codes: BTreeMap::new(),
        }
    }
}

impl Spread {
    pub fn add(&mut self, number: f64, sighting: impl Fn() -> Sighting) {
        let bin = bin(number);
        if CODES[bin].iter().any(|code| (number - code).abs() <= CLOSE * code.abs()) {
            match CODES[bin].iter().find(|&&code| is_written_for(number, code)) {
                Some(code) => {
                    return self.codes.entry(code.to_bits()).or_insert_with(|| (0, sighting())).0 += 1;
                }
                None => self.close[bin] += 1,
            }
        }
        self.counts[bin] += 1;
        self.below_last_byte += u64::from(((1.0 - CLOSE) * LAST_BYTE..LAST_BYTE).contains(&number));
        if let Some(code) = scaled_code_near(number, CLOSE) {
            self.near_scaled[code] += 1;
        }
        self.ends.add(number, sighting);
    }

    pub fn different_codes(&self) -> usize {
        self.codes.len()
    }

    /// The codes that are far more common than all other numbers of about their size, in the order of their rows.
    /// A pressure of 999 has many neighbours; a concentration of -999 has none.
    pub fn codes_apart(&self, role: Use) -> Vec<Apart<'_>> {
        let is_apart = |code: f64, count: u64| {
            // Small codes are likelier to be measurements, so they must be further from the rest.
            let (bin, (reach, odds)) = (bin(code), if code.abs() <= 200.0 { (3, 4) } else { (1, 2) });
            let neighbours = total(&self.counts[bin - reach..=(bin + reach).min(bin | (BINS - 1))]);
            let is_spike =
                role == Use::Number && code.abs() > 900.0 && count > 4 + 2 * u64::from(self.close[bin]);
            is_spike
                || count > odds * neighbours && (!(-200.0..1e3).contains(&code) || total(&self.counts) >= 5)
        };
        let apart = self.codes.iter().filter(|(code, (count, _))| is_apart(f64::from_bits(**code), *count));
        let usual = apart.map(|(_, (count, seen))| Apart { seen, count: *count, is_usual: true });
        let mut apart = Vec::from_iter(usual.chain(self.strays(role)));
        apart.sort();
        apart.dedup_by(|one, other| one.seen.text == other.seen.text);
        apart
    }

    /// The codes that are in no list. A station's coordinates and covariates come again in each of its rows, however
    /// extreme they are, so fewer numbers are doubted in a covariate, and none in a coordinate.
    fn strays(&self, role: Use) -> impl Iterator<Item = Apart<'_>> {
        let (is_measured, is_term) = (role == Use::Number, role == Use::Term);
        let negatives = self
            .ends
            .negatives()
            .filter(move |it| (is_measured || is_term && it.number == -1.0) && self.is_no_tail(it));
        let ends = self.ends.lowest().into_iter().chain(self.ends.highest()).filter(move |it| {
            // One wild value may be a faulty reading that its known noise sets aside.
            let is_like_a_code = match it.count {
                1 => it.number > -2e5 && is_near_a_limit(-it.number),
                _ => it.number < -100.0 || is_near_a_limit(it.number),
            };
            is_measured && it.count > 2 && self.is_alone(it)
                || (is_measured || is_term) && self.ends_bytes(it, is_measured)
                || (is_measured || is_term) && is_like_a_code && self.dwarfs_all(it)
        });
        let scaled = self.ends.scaled().filter(move |it| {
            let near = scaled_code_near(it.number, CLOSE).map_or(0, |code| self.near_scaled[code]);
            // A station's covariate may well be 25.5 in all its rows.
            let is_doubted = is_measured || is_term && ![2.55, 25.5].contains(&(it.number as f32));
            is_doubted && it.count > 4 + 2 * near.saturating_sub(it.count)
        });
        negatives.chain(ends).chain(scaled).map(|it| Apart {
            seen: &it.seen,
            count: it.count,
            is_usual: false,
        })
    }

    /// The tail of true numbers would have passed through 0 and 1, and through other negative numbers on its way to this one.
    fn is_no_tail(&self, &Stray { number, count, .. }: &Stray) -> bool {
        let (near_zero, has_fractions) = (u64::from(self.counts[0]), self.ends.has_fractions);
        match self.ends.below_zero - count {
            0 => count > near_zero || count > 1 && (has_fractions || number < -1.0),
            others if near_zero == 0 => count > others,
            others => count > 1 + 2 * others && (count > near_zero || has_fractions && count > 5 * others),
        }
    }

    /// Whether whole numbers end in a spike at 255. In a covariate, no other may have half of that.
    fn ends_bytes(&self, end: &Stray, is_measured: bool) -> bool {
        let is_spike = end.number == LAST_BYTE && end.count > 4 + 2 * self.below_last_byte;
        let is_highest = self.ends.highest().is_some_and(|it| it.number == LAST_BYTE);
        let is_far = || total(&self.counts[bin(128.0)..BINS]) == end.count;
        is_spike && is_highest && !self.ends.has_fractions && (is_measured || is_far())
    }

    /// Whether no other number of its sign has over a third of its size, or so.
    fn is_alone(&self, end: &Stray) -> bool {
        let bin = bin(end.number);
        bin % BINS > 3 && total(&self.counts[bin - 3..=bin]) == end.count
    }

    /// The same, for either sign.
    fn dwarfs_all(&self, end: &Stray) -> bool {
        let opposite = bin(-end.number);
        self.is_alone(end) && total(&self.counts[opposite - 3..=opposite | (BINS - 1)]) == 0
    }
}

/// Programs take their codes from the ends of a field's range, which are powers of two or of ten.
fn is_near_a_limit(number: f64) -> bool {
    let is_near = |base: u64| {
        std::iter::successors(Some(base), |power| power.checked_mul(base))
            .any(|power| power.abs_diff(number as u64) <= 10)
    };
    number > 9000.0 && (is_near(2) || is_near(10))
}

fn total(counts: &[u32]) -> u64 {
    counts.iter().map(|&count| u64::from(count)).sum()
}
