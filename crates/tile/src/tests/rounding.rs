//! Proof by exhaustion that the 16-bit casts round correctly.
//!
//! A cast is monotone, so it is right everywhere if it is right at each value, at each midpoint, and at the
//! doubles on either side of each midpoint. The expected values come from the definition of the format alone.

use super::*;
use crate::Widening;
use crate::format::*;
use crate::kernels::convert::narrowed_under;

/// A 16-bit format, by the number of its fraction bits.
#[derive(Clone, Copy)]
struct Format(i32);

const BINARY16: Format = Format(10);
const BFLOAT16: Format = Format(7);

impl Format {
    fn infinity(self) -> u16 {
        0x7fff >> self.0 << self.0
    }

    /// The value of a positive code. That of infinity is the next power of two, as IEEE 754 rounds.
    fn value(self, code: u16) -> f64 {
        let bias = (1 << (14 - self.0)) - 1;
        let (exponent, fraction) = (i32::from(code) >> self.0, i32::from(code) % (1 << self.0));
        let significand = fraction + if exponent == 0 { 0 } else { 1 << self.0 };
        f64::from(significand) * 2f64.powi(exponent.max(1) - bias - self.0)
    }

    /// Doubles of both signs, with the code that each must round to.
    fn cases(self) -> Vec<(f64, u16)> {
        let mut cases = vec![(f64::from_bits(1), 0), (f64::MIN_POSITIVE, 0)];
        for code in 0..self.infinity() {
            let value = self.value(code);
            let midpoint = (value + self.value(code + 1)) / 2.0;
            cases.extend([(value, code), (midpoint.next_down(), code), (midpoint.next_up(), code + 1)]);
            cases.push((midpoint, code + code % 2));
        }
        cases.extend(
            [self.value(self.infinity()), 1e300, f64::MAX, f64::INFINITY].map(|x| (x, self.infinity())),
        );
        cases.into_iter().flat_map(|(x, code)| [(x, code), (-x, code | 0x8000)]).collect()
    }

    fn decode(self, code: u16) -> f64 {
        let magnitude =
            if code & 0x7fff == self.infinity() { f64::INFINITY } else { self.value(code & 0x7fff) };
        if code < 0x8000 { magnitude } else { -magnitude }
    }
}

/// Where case `i` lies in [`tile_of`]: consecutive cases fall in different lanes and columns.
fn position(i: usize) -> (usize, usize) {
    (i % 31, i / 31)
}

fn tile_of(cases: &[(f64, u16)]) -> Dense {
    Dense::from_fn(31, cases.len().div_ceil(31), |r, c| cases.get(c * 31 + r).map_or(0.0, |case| case.0))
}

/// Reads each case back both one at a time and through the vector path.
#[track_caller]
fn assert_holds(cast: &Cast, cases: &[(f64, u16)], expected: impl Fn(u16) -> f64) {
    let dense = cast.to_dense();
    for (i, &(x, code)) in cases.iter().enumerate() {
        let (r, c) = position(i);
        assert_eq!(
            [cast.get(r, c), dense.get(r, c)].map(f64::to_bits),
            [expected(code).to_bits(); 2],
            "{x:e}"
        );
    }
}

#[test]
fn binary16_rounds_correctly_one_at_a_time() {
    for (x, code) in BINARY16.cases() {
        assert_eq!(to_f16(std::hint::black_box(x)), code, "{x:e}");
        assert_eq!(f64::from(from_f16(code)).to_bits(), BINARY16.decode(code).to_bits());
    }
}

#[test]
fn binary16_rounds_correctly_in_vectors() {
    let cases = BINARY16.cases();
    let tile = tile_of(&cases);
    for_each_family(|| {
        let (shape, precision, scale) = (tile.shape, Precision::F16, Scale(0));
        let header = crate::wire::Header::dense(shape, precision, scale);
        let cast = Cast::new(header, narrowed_under(&tile.buffer, precision, scale));
        assert_holds(&cast, &cases, |code| BINARY16.decode(code));
    });
}

#[test]
fn the_scale_of_a_binary16_tile_is_exact() {
    for_each_family(|| {
        for factor in [-36, -15, 0, 40].map(power_of_two) {
            let fitting = BINARY16.cases().into_iter().filter(|(x, _)| x.abs() < 32768.0);
            let cases: Vec<_> = fitting.map(|(x, code)| (x * factor, code)).collect();
            assert_holds(&finished(tile_of(&cases), Precision::F16), &cases, |code| {
                BINARY16.decode(code) * factor
            });
        }
    });
}

#[test]
fn bfloat16_rounds_correctly_above_its_floor_and_is_zero_below() {
    let flushed = |(x, code): (f64, u16)| (x, if x.abs() < 2f64.powi(-60) { 0 } else { code });
    let cases: Vec<_> = BFLOAT16.cases().into_iter().map(flushed).collect();
    for &(x, code) in &cases {
        assert_eq!(to_bf16(std::hint::black_box(x)), u32::from(code) << 16, "{x:e}");
    }
    for_each_family(|| {
        assert_holds(&finished(tile_of(&cases), Precision::Bf16), &cases, |code| BFLOAT16.decode(code));
    });
}

#[test]
fn every_format_keeps_nan_and_drops_what_would_stall() {
    let entries = [f64::NAN, f64::from_bits(u64::MAX), f64::from_bits(0x7ff << 52 | 1), 1e-100, -1e-310, 0.5];
    for_each_family(|| {
        for precision in Precision::ALL {
            let tile = finished(Dense::from_fn(1, 6, |_, c| entries[c]), precision).to_dense();
            assert!((0..3).all(|c| tile.get(0, c).is_nan()), "{precision:?}");
            assert_eq!([3, 4, 5].map(|c| tile.get(0, c)), [0.0, 0.0, 0.5], "{precision:?}");
        }
    });
}

#[test]
fn a_cast_is_one_rounding_of_the_original_and_never_wider() {
    for_each_family(|| {
        for (kept, wanted) in Precision::ALL.into_iter().flat_map(|kept| Precision::ALL.map(|p| (kept, p))) {
            let original = Original::new(random(70, 90, 1), kept);
            if wanted > kept {
                assert_eq!(original.cast(wanted).err(), Some(Widening { kept, wanted }));
                continue;
            }
            let (whole, cast) = (original.whole(), original.cast(wanted).unwrap());
            let direct = finished(whole.to_dense(), wanted);
            assert_close(&cast.to_dense(), 0.0, |r, c| direct.get(r, c));
            assert_close(&cast.to_dense(), wanted.unit_roundoff() / 2.0, |r, c| whole.get(r, c));
            assert!(std::ptr::eq(cast, original.cast(wanted).unwrap()));
        }
    });
}
