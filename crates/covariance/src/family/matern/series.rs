//! The Matérn's tables, from Taylor series. These are faster and more accurate than interpolation.

use std::array::from_fn;

use tile::Twofold;

use super::descent::Descent;
use crate::expansions::{Expansions, expansion_middle};
use crate::family::{Curve, NEGLIGIBLE, SERIES_TERMS, Scaled};
use crate::octave::{GROUP, GROUP_TERMS, Octave, PIECES, Piece, Series, group_middle, piece_offset, pieces};

/// The derivative by the smoothness is a central difference in double-double, with this relative step. The error of
/// that is below a third of a roundoff (Lemma 23 of `docs/method.md`).
const STEP: f64 = 1.0 / (1_u64 << 31) as f64;

/// All pieces are cut from values in double-double, so that their error can be proved.
pub(super) fn octave(scaled: &Scaled, smoothness: f64, start: Twofold) -> Box<Octave> {
    let descent = |smoothness| Descent::to(smoothness, start);
    let middles: [_; PIECES / GROUP] = from_fn(group_middle);
    match scaled.curve {
        Curve::Correlation if scaled.is_centred => {
            let all = descent(smoothness).series(middles);
            Octave::from_groups(|group| {
                let f: [_; GROUP_TERMS] = all[group];
                let Twofold { hi: value, lo: remainder } = f[0] - 1.0;
                Some(pieces(scaled.factor, value, from_fn(|k| if k == 0 { remainder } else { f[k].hi })))
            })
        }
        Curve::Correlation => {
            let (all, start) = (descent(smoothness).at(middles), start.hi);
            Octave::from_groups(|group| {
                let (middle, [value, fall]) = (middles[group], all[group]);
                let series = taylor(smoothness, start, middle, value.hi, -fall.hi / middle);
                (value.hi >= NEGLIGIBLE)
                    .then(|| expand(smoothness, scaled.factor, start, middle, value, &series))
            })
        }
        Curve::Slope => {
            let all = descent(smoothness).series(middles);
            of_derivative(scaled, |group| {
                let (middle, f): (_, [_; GROUP_TERMS + 1]) = (middles[group], all[group]);
                (f[0], from_fn(|k| (f[k + 1] * (middle * (k + 1) as f64) + f[k] * k as f64).hi))
            })
        }
        Curve::ByShape(_) => {
            let step = step(smoothness);
            let both = [smoothness - step, smoothness + step].map(|it| descent(it).series(middles));
            of_derivative(scaled, |group| {
                let [below, above]: [[_; GROUP_TERMS]; 2] = both.each_ref().map(|all| all[group]);
                (above[0], from_fn(|k| ((above[k] - below[k]) / (2.0 * step)).hi))
            })
        }
    }
}

/// The same curves in double-double.
pub(super) fn expansions(curve: Curve, smoothness: f64, start: Twofold) -> Box<Expansions> {
    Box::new(precise(curve, smoothness, start, from_fn(expansion_middle)))
}

/// See [`LongSeries`](crate::family::LongSeries).
pub(super) fn long(scaled: &Scaled, start: Twofold, mantissa: f64) -> [Twofold; SERIES_TERMS] {
    let [series]: [[_; SERIES_TERMS + 1]; 1] =
        precise(scaled.curve, super::order(scaled.shape), start, [mantissa]);
    let mut power = Twofold::from(1.0);
    from_fn(|k| {
        let term = series[k] * power - f64::from(k == 0 && scaled.is_centred);
        power = power * mantissa;
        term
    })
}

/// A curve's Taylor series in the mantissa, about some `middles` in an octave. The last term of a slope is not whole.
fn precise<const TERMS: usize, const N: usize>(
    curve: Curve,
    smoothness: f64,
    start: Twofold,
    middles: [f64; N],
) -> [[Twofold; TERMS]; N] {
    let step = if matches!(curve, Curve::ByShape(_)) { step(smoothness) } else { 0.0 };
    let series = |smoothness| Descent::to(smoothness, start).series::<TERMS, N>(middles);
    let (below, own) = ((step > 0.0).then(|| series(smoothness - step)), series(smoothness + step));
    from_fn(|nth| {
        let (middle, f) = (middles[nth], own[nth]);
        let next = |k: usize| f.get(k + 1).copied().unwrap_or_default();
        match &below {
            Some(below) => from_fn(|k| (f[k] - below[nth][k]) / (2.0 * step)),
            None if curve == Curve::Slope => {
                from_fn(|k| next(k) * (middle * (k + 1) as f64) + f[k] * k as f64)
            }
            None => f,
        }
    })
}

/// Adding or subtracting it is exact.
fn step(smoothness: f64) -> f64 {
    (smoothness + STEP * smoothness) - smoothness
}

/// `at` gives the correlation at the middle of a group, and the derivative's Taylor series there.
fn of_derivative(scaled: &Scaled, at: impl Fn(usize) -> (Twofold, Series)) -> Box<Octave> {
    Octave::from_groups(|group| {
        let (correlation, mut series) = at(group);
        (correlation.hi >= NEGLIGIBLE).then(|| pieces(scaled.factor, std::mem::take(&mut series[0]), series))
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
    let offsets: [f64; GROUP] = from_fn(piece_offset);
    let (mut rises, mut slopes) = ([0.0; GROUP], [0.0; GROUP]);
    for term in series[1..].iter().rev() {
        for ((rise, slope), offset) in rises.iter_mut().zip(&mut slopes).zip(offsets) {
            let sum = *rise + variance * term;
            (*rise, *slope) = (sum * offset, *slope * offset + sum);
        }
    }
    from_fn(|piece| {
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
