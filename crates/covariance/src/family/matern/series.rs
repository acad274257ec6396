//! The Matérn's tables, from Taylor series. These are faster and more accurate than interpolation.

use std::cell::LazyCell;

use tile::Twofold;

use super::descent::Descent;
use super::mixture::Mixture;
use crate::generator::octave::{GROUP, GROUP_TERMS, Piece, Series, group_middle, piece_offset, pieces};
use crate::generator::{Curve, NEGLIGIBLE, Octave, Profile};

/// The correlation's pieces are cut from its values in double-double, so that their error can be proved. For the
/// derivative by the smoothness the mixture is summed, once for each group of pieces.
pub(super) fn octave(profile: &Profile, smoothness: f64, start: Twofold) -> Box<Octave> {
    let (descent, start) = (Descent::to(smoothness, start), start.hi);
    let mixture = LazyCell::new(|| Mixture::new(smoothness, start));
    Octave::from_groups(|group| {
        let middle = group_middle(group);
        let [value, fall] = descent.at(middle);
        let correlation = taylor(smoothness, start, middle, value.hi, -fall.hi / middle);
        let mut series = match profile.curve {
            _ if value.hi < NEGLIGIBLE => return None,
            Curve::Correlation => {
                return Some(expand(smoothness, profile.factor, start, middle, value, &correlation));
            }
            Curve::Slope => slope(middle, &correlation),
            Curve::ByShape(_) => {
                let (value, slope) = mixture.by_smoothness(start * middle, value.hi);
                by_smoothness(smoothness, start, middle, [value, slope / middle], &correlation)
            }
        };
        Some(pieces(profile.factor, std::mem::take(&mut series[0]), series))
    })
}

/// The pieces round the point `start * middle`, where the `correlation` has this Taylor `series`.
fn expand(
    smoothness: f64,
    variance: f64,
    start: f64,
    middle: f64,
    correlation: Twofold,
    series: &Series,
) -> [Piece; GROUP] {
    // Kept apart until the end, so that a piece's constant is rounded once.
    let Twofold { hi: value, lo: remainder } = correlation * variance;
    let offsets: [f64; GROUP] = std::array::from_fn(piece_offset);
    let (mut rises, mut slopes) = ([0.0; GROUP], [0.0; GROUP]);
    for term in series[1..].iter().rev() {
        for ((rise, slope), offset) in rises.iter_mut().zip(&mut slopes).zip(offsets) {
            let sum = *rise + variance * term;
            (*rise, *slope) = (sum * offset, *slope * offset + sum);
        }
    }
    std::array::from_fn(|piece| {
        let mut series =
            taylor(smoothness, start, middle + offsets[piece], value + rises[piece], slopes[piece]);
        series[0] = rises[piece] + remainder;
        Piece::new(value, series)
    })
}

/// The series of `f(start (middle + x))` in `x`, from Bessel's equation `4t f'' + 4(1 - nu) f' = f`.
fn taylor<const TERMS: usize>(
    smoothness: f64,
    start: f64,
    middle: f64,
    value: f64,
    slope: f64,
) -> [f64; TERMS] {
    let (mut series, inverse) = ([0.0; TERMS], 1.0 / middle);
    (series[0], series[1]) = (value, slope);
    for power in 1..TERMS - 1 {
        let k = power as f64;
        let sum = 0.25 * start * series[power - 1] - k * (k - smoothness) * series[power];
        series[power + 1] = sum * (inverse * (1.0 / (k * (k + 1.0))));
    }
    series
}

/// The series of `t f'(t)`, from that of `f`.
fn slope(middle: f64, correlation: &Series) -> Series {
    let derivative = |power: usize| correlation.get(power).map_or(0.0, |term| power as f64 * term);
    std::array::from_fn(|power| middle * derivative(power + 1) + derivative(power))
}

/// The series of `g = df/dnu` from its first two terms. Bessel's equation gives `4t g'' + 4(1 - nu) g' = g + 4f'`.
fn by_smoothness(smoothness: f64, start: f64, middle: f64, first: [f64; 2], correlation: &Series) -> Series {
    let mut series = [0.0; GROUP_TERMS];
    series[..2].copy_from_slice(&first);
    for power in 1..GROUP_TERMS - 1 {
        let k = power as f64;
        let sum = 0.25 * start * series[power - 1] - k * (k - smoothness) * series[power];
        series[power + 1] = (sum + k * correlation[power]) / (middle * k * (k + 1.0));
    }
    series
}
