//! What all pairs of cells share whose centres are at about one distance: the covariance's series, and bounds on its terms.

use std::array::from_fn;
use std::f64::consts::PI;
use std::num::Wrapping;

use covariance::{Covariance, SERIES_TERMS};
use tile::{Fingerprint, Radial, Twofold, taylor};

use super::chart::Surface;
use super::moments::DEGREES;
use super::series::ROUNDINGS;

const ROUNDOFF: f64 = f64::EPSILON / 2.0;
const ORDER: usize = Radial::MOST_ORDER;
/// The terms of the series that each derivative is summed from.
const STEPS: usize = SERIES_TERMS - ORDER;

/// The series converges while the majorant of Lemma 38 is below 1. The outermost sites may take it to the first of these, and the
/// degrees that are not summed are bounded from where it is the second.
const REACHES: [f64; 2] = [0.62, 0.9];

/// The coefficients of a power series.
type Powers = [f64; SERIES_TERMS];

/// For squared distances within a ninth of the `outer` one.
pub(super) struct Ring {
    outer: f64,
    seal: Fingerprint,
    /// There: each derivative by the squared distance, times that power of it.
    derivatives: [f64; SERIES_TERMS + 4],
    /// The most that the two cells' radii may add up to, in the pair's [unit](Surface::unit).
    pub reach: f64,
    /// All terms of one degree come to at most this, times that power of the sum of the two coordinates' sizes, over its
    /// factorial. The last stands for all higher degrees too.
    pub terms: [f64; DEGREES],
    /// Likewise for all the products that they are computed from.
    pub sizes: [f64; DEGREES],
    /// Within the reach, the derivative by the logarithm of the squared distance is no larger.
    pub slope: f64,
}

impl Ring {
    /// Nothing if the covariance has no series so far out.
    pub fn new(surface: Surface, covariance: &Covariance, [inner, outer]: [f64; 2]) -> Option<Self> {
        let series = covariance.series(outer)?;
        let (beyond, slip) = (beyond_series(covariance, outer)?, covariance.series_error());
        let (mut factorials, mut derivatives) = ([Twofold::from(1.0); SERIES_TERMS], [0.0; SERIES_TERMS + 4]);
        for n in 0..SERIES_TERMS {
            factorials[n] = factorials[n.saturating_sub(1)] * n.max(1) as f64;
            derivatives[n] = (series[n] * factorials[n]).hi;
        }
        let shrinkage = 1.0 - (inner / outer).sqrt();
        let flat = anywhere(&flat_terms(&series, slip), beyond, shrinkage);
        let [least, most] = [inner, outer].map(|square| surface.squared_sine(square));
        let (reach, terms) =
            Majorant { cosine: (1.0 - least).sqrt(), sine: most }.terms(&flat, beyond / (1.0 - shrinkage));

        // A derivative's own terms count once more for each step, as that is how their rounding grows. Its slip counts once, and
        // not for each of the roundings that all its products are charged.
        let width = 1.0 - inner / outer;
        let size = |n: usize| {
            let (mut sum, mut weight) = (0.0, 1.0);
            for k in 0..STEPS {
                sum += weight * ((k + 1) as f64 * series[n + k].hi.abs() + slip / (ROUNDINGS[n] * ROUNDOFF));
                weight *= width * (n + k + 1) as f64 / (k + 1) as f64;
            }
            let rest = series[n + STEPS..].iter().fold(beyond, |most, it| most.max(it.hi.abs() + slip));
            factorials[n].hi * (sum + 2.0 * weight * rest / ROUNDOFF)
        };
        // Each product has a power of the cosine that is at least twice its power of the curvature, so this pair bounds all.
        let (cosine, mut sizes) = ((1.0 - least).sqrt(), [0.0f64; DEGREES]);
        for (a, row) in Radial::sizes(&from_fn(size), most / (1.0 - least)).iter().enumerate() {
            for (b, size) in row[..ORDER - a].iter().enumerate() {
                sizes[a + b] = sizes[a + b].max(size * factorials[a].hi * factorials[b].hi);
            }
        }
        sizes.iter_mut().zip(powers_of(cosine)).for_each(|(size, power)| *size *= power);
        let rest = beyond / (1.0 - shrinkage) * (SERIES_TERMS + 2) as f64 / (1.0 - REACHES[0]);
        let slope = (1..SERIES_TERMS).rfold(rest, |sum, n| n as f64 * flat[n] + REACHES[0] * sum)
            * (1.0 + REACHES[0])
            / 2.0;
        let ring = Self {
            seal: Wrapping(0),
            slope,
            outer,
            derivatives,
            reach,
            terms: from_fn(|n| terms[n] * factorials[n].hi),
            sizes,
        };
        Some(Self { seal: ring.fingerprint(), ..ring })
    }

    /// The bounds are in it too, as they choose a pair's order.
    #[inline(always)]
    fn fingerprint(&self) -> Fingerprint {
        let Self { outer, derivatives, reach, terms, sizes, slope, seal: _ } = self;
        let sum = |numbers: &[f64]| numbers.iter().map(|it| Wrapping(it.to_bits())).sum::<Fingerprint>();
        sum(derivatives) + sum(terms) + sum(sizes) + sum(&[*outer, *reach, *slope])
    }

    /// Thousands of pairs share a ring, and so do their witnesses. So each looks at its seal after use.
    #[inline(always)]
    pub fn is_intact(&self) -> bool {
        self.fingerprint() == self.seal
    }

    /// As in [`tile::Facing`].
    #[inline(always)]
    pub fn derivatives(&self, squared_distance: f64) -> [f64; ORDER] {
        let (step, ratio) = ((squared_distance - self.outer) / self.outer, squared_distance / self.outer);
        *taylor::moved(&self.derivatives, STEPS, [step, ratio]).first_chunk().expect("it has more")
    }
}

/// From the zeroth.
#[inline(always)]
pub(super) fn powers_of(x: f64) -> [f64; DEGREES] {
    let (square, mut powers) = (x * x, [0.0; DEGREES]);
    let (low, fourth) = ([1.0, x, square, square * x], square * square);
    let eighth = fourth * fourth;
    let high = [1.0, fourth, eighth, eighth * fourth, eighth * eighth, eighth * eighth * fourth];
    for (n, power) in powers.iter_mut().enumerate() {
        *power = low[n % 4] * high[n / 4];
    }
    powers
}

/// For each degree, the sum of the sizes of the coefficients of `f(s |1 + d|^2)` in `d` and its conjugate. The `series` is that of
/// `f(s (1 + x))`, and each of its coefficients may be off by the `slip`.
fn flat_terms(series: &[Twofold; SERIES_TERMS], slip: f64) -> Powers {
    let (mut sums, mut row, mut error) = ([0.0; SERIES_TERMS], *series, slip);
    tile::vectorized(
        #[inline(always)]
        || {
            for k in 0..SERIES_TERMS / 2 {
                let inverse = Twofold::from(1.0) / (k + 1) as f64;
                for j in k..SERIES_TERMS - k {
                    sums[j + k] += row[j].hi.abs() * if j == k { 1.0 } else { 2.0 };
                }
                for j in k + 1..SERIES_TERMS - k - 1 {
                    row[j] = (row[j + 1] * (j + 1) as f64 + row[j] * (j - k) as f64) * inverse;
                }
            }
        },
    );
    for sum in &mut sums {
        (*sum, error) = (*sum + error, 2.42 * error);
    }
    sums
}

/// A bound on that sum for every degree beyond the series, from the covariance's branch cut.
fn beyond_series(covariance: &Covariance, squared_distance: f64) -> Option<f64> {
    let half = SERIES_TERMS as f64 / 2.0;
    let laws = covariance.branch_cut()?.into_iter().map(|(cut, range)| {
        let beta =
            libm::lgamma(cut.exponent + 0.75) + libm::lgamma(half - cut.exponent) - libm::lgamma(half + 0.75);
        let size =
            cut.imaginary * libm::pow(squared_distance / range / range, cut.exponent) * libm::exp(beta);
        (cut.exponent < half).then_some((2.0 * half + 1.0).sqrt() / PI * size)
    });
    laws.sum()
}

/// Bounds on those sums at any distance that is shorter by up to this share.
fn anywhere(terms: &Powers, beyond: f64, shrinkage: f64) -> Powers {
    // They are means of the sums of that degree and higher, which go further up the more the distance shrinks.
    from_fn(|n| {
        let (mut chance, mut mean, mut most) = (libm::pow(1.0 - shrinkage, (n + 1) as f64), 0.0, 0.0f64);
        for (i, term) in terms[n..].iter().enumerate() {
            most = most.max(*term);
            mean += chance * most;
            chance *= shrinkage * (n + i + 1) as f64 / (i + 1) as f64;
        }
        let ratio = shrinkage * (SERIES_TERMS + 1) as f64 / (SERIES_TERMS - n + 1) as f64;
        let rest = if ratio < 1.0 { (chance / (1.0 - ratio)).min(1.0) } else { 1.0 };
        (mean + rest * most.max(beyond)) / (1.0 - shrinkage)
    })
}

/// The function `(sqrt(1 - sine r^2) + cosine r) / sqrt(1 - 2 sine r^2) - 1`. On the sphere it stands in for the size of `d`,
/// where the two coordinates' sizes add up to `r`. In the plane it is `r`.
struct Majorant {
    cosine: f64,
    /// Squared.
    sine: f64,
}

impl Majorant {
    /// The [reach](Ring::reach), and the series in `r` of the `flat` one in the majorant, whose later coefficients are at most `beyond`.
    fn terms(&self, flat: &Powers, beyond: f64) -> (f64, [f64; DEGREES]) {
        let ([reach, far], mut sums) = (REACHES.map(|value| self.inverse(value)), *flat);
        if self.sine > 0.0 {
            let own = self.series();
            sums = [0.0; SERIES_TERMS];
            for (n, term) in flat.iter().enumerate().rev() {
                sums = product(&sums, &own, SERIES_TERMS - n);
                sums[0] = *term;
            }
        }
        let whole = flat[1..].iter().rfold(beyond / (1.0 - REACHES[1]), |sum, term| term + REACHES[1] * sum);
        let rest = whole / libm::pow(far, SERIES_TERMS as f64);
        let last = sums[DEGREES - 1..].iter().rfold(rest, |sum, term| term + reach * sum);
        (reach, from_fn(|n| if n + 1 < DEGREES { sums[n] } else { last }))
    }

    /// A little below where it has this value.
    fn inverse(&self, value: f64) -> f64 {
        let at = |r: f64| {
            ((1.0 - self.sine * r * r).sqrt() + self.cosine * r) / (1.0 - 2.0 * self.sine * r * r).sqrt()
        };
        let steps = (1..12).map(|halvings| libm::scalbn(1.0, -halvings));
        steps.fold(0.0, |r, step| if at(r + step) - 1.0 < value { r + step } else { r })
    }

    fn series(&self) -> Powers {
        let binomial = |exponent: f64, factor: f64| {
            let mut series: Powers = from_fn(|n| f64::from(n == 0));
            for k in 1..SERIES_TERMS / 2 {
                series[2 * k] = series[2 * k - 2] * factor * ((k - 1) as f64 - exponent) / k as f64;
                // Or they would become subnormal, which is slow. They are then far below a roundoff of any sum that they are in.
                series[2 * k] *= f64::from(series[2 * k].abs() > 1e-60);
            }
            series
        };
        let mut above = binomial(0.5, self.sine);
        above[1] = self.cosine;
        let mut series = product(&above, &binomial(-0.5, 2.0 * self.sine), SERIES_TERMS);
        series[0] = 0.0;
        series
    }
}

/// As far as so many terms.
fn product(a: &Powers, b: &Powers, terms: usize) -> Powers {
    let mut sums = [0.0; SERIES_TERMS];
    for (n, factor) in a[..terms].iter().enumerate() {
        sums[n..terms].iter_mut().zip(b).for_each(|(sum, term)| *sum += factor * term);
    }
    sums
}
