//! A correlation function as a combination of earlier ones, and a bound on what the combination lacks (Lemmas 73 to 75).
//!
//! In one basis, the covariances of the variables are linear in that function. So a fit can keep them from some points, its
//! *precedents*, and serve a later point from those. The probes still meet the true matrix, so only `tr F` is the worse for it.
//!
//! All results have the same bits on every CPU.

mod density;
mod fit;
mod region;
#[cfg(test)]
mod tests;

use covariance::Model;

use self::density::{Density, SMOOTHNESSES, TERMS};
pub use self::region::Region;
use super::{ORTHOGONALITY, ROUNDOFF};

/// The count of roundings in Lemma 74 allows for this many.
pub const MOST_PRECEDENTS: usize = 40;
/// The spectral norm of `W'W - I` is at most this for each level: a rotation has 16 rows, and a mixing 32 (Lemma 12). One roundoff is
/// for adding the nugget.
const SKEW_OF_A_LEVEL: f64 = 48.0 * (ORTHOGONALITY + 35.0 * ROUNDOFF);
/// The bands end where all that lies beyond them is at most this for each site, or else after the next number of them.
const NEGLIGIBLE: f64 = 1e-14;
const MOST_BANDS: usize = 500;
/// Nothing overflows in the bound, if the ratios of the ranges and that of the nugget to the sill are within this factor of 1.
const MOST_RATIO: f64 = 1e12;
/// A precedent that adds less than this share to those before it takes no part in [predictions].
const LEAST_NEWS: f64 = 1e-14;

/// A Matérn field with a nugget.
#[derive(Clone, Copy, Debug)]
pub struct Field {
    range: f64,
    smoothness: f64,
    /// For a sill of 1.
    nugget: f64,
}

impl Field {
    /// Returns `None` if the model is any other, or has next to no nugget or smoothness.
    pub fn of(model: &Model) -> Option<Self> {
        let &[sill, range, smoothness, nugget] = model.values() else { return None };
        let is_plain = *model == Model::matern(sill, range, smoothness, nugget);
        (is_plain && is_moderate(nugget / sill) && SMOOTHNESSES.contains(&smoothness)).then_some(Self {
            range,
            smoothness,
            nugget: nugget / sill,
        })
    }

    fn density(&self, unit: f64, region: &Region) -> Density {
        Density::new(self.range / unit, self.smoothness, region.dimension())
    }
}

fn is_moderate(ratio: f64) -> bool {
    (MOST_RATIO.recip()..=MOST_RATIO).contains(&ratio)
}

/// The most by which `tr F` moves, if the nugget is put on the diagonal as if the basis were exactly orthogonal (Lemma 75). There are so
/// many sites with the padding, and the `nugget` is the scaled one. The check multiplies it by `1 + m`.
pub fn skew(padded: usize, nugget: f64) -> f64 {
    nugget.max(1.0) * SKEW_OF_A_LEVEL * 4.0 / 3.0 * padded as f64
}

/// A precedent is kept as a remainder: what is left of it once multiples of the earlier remainders are taken off. These are the factors
/// that leave the least of each. They do not depend on later precedents, and no bound relies on them.
pub fn predictions(precedents: &[Field], region: &Region) -> Vec<Vec<f64>> {
    let Some(first) = precedents.first() else { return Vec::new() };
    let spectra = Spectra::new(&[], first, region).expect("a field is near itself");
    let scale = |band: &Band| (band.weight() / spectra.own.at(band.middle)).sqrt();
    let scales = Vec::from_iter(spectra.bands.iter().map(scale));
    let column = |field: &Field| {
        let density = field.density(first.range, region);
        let rows = spectra.bands.iter().zip(&scales).map(|(band, scale)| scale * density.at(band.middle));
        Vec::from_iter(rows.map(|it| if it.is_finite() { it } else { 0.0 }))
    };
    fit::orthogonalize(precedents.iter().map(column).collect(), LEAST_NEWS)
}

/// The squared frequencies within `half` of a `middle`.
struct Band {
    middle: f64,
    half: f64,
    /// Bounds on the mass of a density of 1 there, and on the [gain](Region::gain) of its waves.
    measure: f64,
    gain: f64,
}

impl Band {
    fn weight(&self) -> f64 {
        self.measure * self.gain
    }
}

/// The spectral densities of a point and of its precedents, with the point's range as the unit of length.
pub struct Spectra {
    own: Density,
    precedents: Vec<Density>,
    bands: Vec<Band>,
    /// Where the bands end.
    end: f64,
    /// The gains of the waves beyond that end, and of a constant.
    of_tail: f64,
    of_constant: f64,
}

impl Spectra {
    /// Returns `None` if the precedents are too many, or too far from the point, for the bound.
    pub fn new(precedents: &[Field], point: &Field, region: &Region) -> Option<Self> {
        if precedents.len() > MOST_PRECEDENTS
            || !precedents.iter().all(|it| is_moderate(it.range / point.range))
        {
            return None;
        }
        let density = |field: &Field| field.density(point.range, region);
        let (own, precedents) = (density(point), Vec::from_iter(precedents.iter().map(density)));
        let gain = |x: f64| region.gain((&own, point.range), point.nugget, x);
        let of_tail = region.sites as f64 / point.nugget;
        let is_left =
            |x: f64| precedents.iter().chain([&own]).any(|it| it.beyond(x) > NEGLIGIBLE * point.nugget);
        let longest = precedents.iter().map(|it| it.squared_range).fold(1.0, f64::max);
        // The bands' ends are powers of two and one and a half times those, so all their sums are exact.
        let (mut bands, mut ends) = (Vec::new(), [0.0, libm::scalbn(0.25, -libm::ilogb(longest))]);
        while bands.len() < MOST_BANDS && is_left(ends[0]) {
            let [low, high] = ends;
            let (half, measure) = ((high - low) / 2.0, own.root(high) * (high - low));
            bands.push(Band { middle: low + half, half, measure, gain: gain(high) });
            ends = [high, high + libm::scalbn(0.5, libm::ilogb(high))];
        }
        let of_constant = gain(0.0);
        Some(Self { own, precedents, bands, end: ends[0], of_tail, of_constant })
    }

    /// Coefficients that make the [lack](Self::lack) nearly least, once this `price` is added for each unit of their sizes.
    pub fn coefficients(&self, price: f64) -> Vec<f64> {
        // The larger of the sums of the positive and of the negative errors is half of the sum of their sizes, plus half the size of their sum.
        let column = |density: &Density| {
            let mut rows =
                Vec::from_iter(self.bands.iter().map(|it| it.weight() * density.at(it.middle) / 2.0));
            rows.push(rows.iter().sum());
            rows
        };
        fit::least_sizes(&Vec::from_iter(self.precedents.iter().map(column)), &column(&self.own), price)
    }

    /// The most by which `tr F` moves, if the point's centred correlations are replaced by this combination of the precedents'
    /// (Lemma 74). The check multiplies it by `1 + m`.
    pub fn lack(&self, coefficients: &[f64]) -> f64 {
        assert_eq!(coefficients.len(), self.precedents.len());
        let terms = || std::iter::once((&-1.0, &self.own)).chain(coefficients.iter().zip(&self.precedents));
        let beyond = self.of_tail * terms().map(|(by, it)| by.abs() * it.beyond(self.end)).sum::<f64>();
        let (mut up, mut down) = (beyond, beyond);
        for &Band { middle, half, measure, gain } in &self.bands {
            let mut series = [0.0; TERMS];
            let error: f64 = terms().map(|(&by, it)| it.add_series(by, [middle, half], &mut series)).sum();
            let means = || series.iter().zip(1..).map(|(it, k)| it / f64::from(k));
            let (size, mean) = (means().map(f64::abs).sum::<f64>(), means().step_by(2).sum::<f64>());
            let [positive, negative] = [mean, -mean].map(|mean| measure * ((size + mean) / 2.0 + error));
            up += gain * positive + self.of_constant * negative;
            down += gain * negative + self.of_constant * positive;
        }
        if up > down { up } else { down }
    }
}
