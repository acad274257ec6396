//! Numbers that instruments and programs write for a gap, such as -999, and whether one stands apart from its column.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::error::Sighting;

/// Numbers are counted in bins of half an octave, from 1 to 2^128, for each sign.
const BINS: usize = 256;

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
pub fn stands_apart(count: u64) -> String {
    format!("is a usual code for a gap, and stands far from the column's other numbers ({count} in all)")
}

/// How a column's numbers are spread.
pub struct Spread {
    /// Of the numbers that are no code.
    counts: Vec<u32>,
    /// How often each code came, and where it first did.
    codes: BTreeMap<u64, (u64, Sighting)>,
}

impl Default for Spread {
    fn default() -> Self {
        Self { counts: vec![0; 2 * BINS], codes: BTreeMap::new() }
    }
}

impl Spread {
    pub fn add(&mut self, number: f64, sighting: impl FnOnce() -> Sighting) {
        let bin = bin(number);
        match CODES[bin].iter().find(|&&code| is_written_for(number, code)) {
            Some(code) => self.codes.entry(code.to_bits()).or_insert_with(|| (0, sighting())).0 += 1,
            None => self.counts[bin] += 1,
        }
    }

    /// The codes that are far more common than all other numbers of about their size, each with its count, in the
    /// order of their rows. A pressure of 999 has many neighbours; a concentration of -999 has none.
    pub fn codes_apart(&self) -> Vec<(&Sighting, u64)> {
        let total = |counts: &[u32]| counts.iter().map(|&count| u64::from(count)).sum::<u64>();
        let is_apart = |code: f64, count: u64| {
            // Small codes are likelier to be measurements, so they must be further from the rest.
            let (bin, (reach, odds)) = (bin(code), if code.abs() <= 200.0 { (3, 4) } else { (1, 2) });
            let neighbours = total(&self.counts[bin - reach..=(bin + reach).min(bin | (BINS - 1))]);
            count > odds * neighbours && (!(-200.0..1e3).contains(&code) || total(&self.counts) >= 5)
        };
        let apart = self.codes.iter().filter(|(code, (count, _))| is_apart(f64::from_bits(**code), *count));
        let mut apart = Vec::from_iter(apart.map(|(_, (count, first))| (first, *count)));
        apart.sort();
        apart
    }
}
