//! A standard deviation that varies over the map (Lemma 70). See `journal/decisions/scale.md`.
//!
//! A row's *scale* is `s = exp(sum g (z - c))`, for some columns `z` with a centre `c` and a parameter `g` each. It multiplies the
//! field, the nugget's error and any random effect, but not the known noise. No entry of the matrix sees it: the data's vectors are
//! [divided](crate::Design::scaled) by it instead, and the known noise by its square.

use geometry::{Paged, Sites};
use itertools::izip;
use serde::{Deserialize, Serialize};
use tile::Twofold;

/// The most terms that a scale may have.
pub const MOST_SCALE_TERMS: usize = 8;
/// No scale is further from 1 than the exponential of this, which keeps all squares finite.
pub const MOST_EXPONENT: f64 = 100.0;
/// A parameter's name is this, and then its term's.
pub(crate) const PREFIX: &str = "scale_";

/// Why a model cannot have a scale.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message is the documentation")]
pub enum ScaleError {
    #[error(
        "a scale may have at most {MOST_SCALE_TERMS} terms, with names of about 40 letters; drop or rename some"
    )]
    TooMany,
    #[error("the scale names `{0}` twice; drop one")]
    Twice(String),
    #[error(
        "{0:?} cannot be a term of the scale; name another column, or `local(KM)` for the roughness of nearby values"
    )]
    Name(String),
    #[error("`{0}` needs a positive distance, as in `local(15)`, and a scale may have only one such term")]
    Local(String),
    #[error(
        "`scale` does not go with the covariances `separable`, `network` and `bivariate`; drop it, or use `spacetime`"
    )]
    Panel,
    #[error("`scale_centre` must have a number for each of the {0} terms of `scale`")]
    Centre(usize),
    #[error("parameter `{PREFIX}{0}` belongs to a scale; name `{0}` in `scale`, or drop the parameter")]
    Unnamed(String),
    #[error(
        "the scale could be beyond exp({MOST_EXPONENT}) or below its reciprocal at some rows; check the `scale_` parameters \
         against the units of their columns, and centre a column before you square it"
    )]
    Extreme,
}

/// The numbers that give each row's scale. The default has no terms, and is 1 everywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    pub(crate) count: usize,
    pub(crate) slopes: [f64; MOST_SCALE_TERMS],
    pub(crate) centre: [f64; MOST_SCALE_TERMS],
}

impl Scale {
    /// The most by which a [power](Self::power) is off, in roundoffs: two for the exponential, one for its correction, and far less than one
    /// for the exponent.
    pub const ROUNDINGS: f64 = 4.0;

    /// Whether it has no terms.
    pub fn is_one(&self) -> bool {
        self.count == 0
    }

    /// That of one term.
    pub fn centre(&self, term: usize) -> f64 {
        self.centre[term]
    }

    /// One of the terms at a site, less its centre.
    pub fn centred(&self, term: usize, sites: &Sites, index: usize) -> f64 {
        sites.scale_terms()[term][index] - self.centre[term]
    }

    /// The logarithm of the scale of a row with these `terms`. It is in double-double, since the exponential would turn its absolute error
    /// into a relative one.
    pub fn exponent(&self, terms: impl IntoIterator<Item = f64>) -> Twofold {
        let each = izip!(terms, &self.centre, &self.slopes[..self.count]);
        each.map(|(term, &centre, &slope)| Twofold::sum_of(term, -centre) * slope).sum()
    }

    /// That scale to a `power`, which is 1 or 2 in size.
    pub fn power(&self, terms: impl IntoIterator<Item = f64>, power: f64) -> f64 {
        let Twofold { hi, lo } = self.exponent(terms);
        let rough = libm::exp(power * hi);
        rough.mul_add(power * lo, rough)
    }

    /// The same at one of some rows, from their [terms](Sites::scale_terms). It is 1 if they have none.
    #[inline]
    pub fn at(&self, terms: &[Paged<f64>], index: usize, power: f64) -> f64 {
        if terms.is_empty() { 1.0 } else { self.power(terms.iter().map(|term| term[index]), power) }
    }

    /// The known noise of a site, once its value has been divided by its scale.
    #[inline]
    pub fn known_noise(&self, sites: &Sites, index: usize) -> f64 {
        sites.noise().map_or(0.0, |known| known[index] * self.at(sites.scale_terms(), index, -2.0))
    }
}
