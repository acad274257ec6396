//! A standard deviation that varies over the map (Lemma 70). See `journal/decisions/scale.md`.
//!
//! A row's *scale* is `s = exp(sum g (z - c))`, for some columns `z` with a centre `c` and a parameter `g` each. It multiplies the
//! field, the nugget's error and any random effect, but not the known noise. No entry of the matrix sees it: the data's vectors are
//! [divided](crate::Design::scaled) by it instead, and the known noise by its square.

use arrayvec::ArrayString;
use geometry::{DataError, Dataset, Paged, Sites};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use tile::Twofold;

use crate::{Domain, Local, Model, Parameter, Role};

/// The most terms that a scale may have.
pub const MOST_SCALE_TERMS: usize = 8;
/// No scale is further from 1 than the exponential of this, which keeps all squares finite.
pub const MOST_EXPONENT: f64 = 100.0;
/// A parameter's name is this, and then its term's.
pub(crate) const PREFIX: &str = "scale_";
const NAME_BYTES: usize = 400;

pub(crate) static PARAMETERS: [Parameter; MOST_SCALE_TERMS] = {
    let mut all = [Parameter {
        name: "scale",
        description: "The change in the logarithm of the standard deviation, for each unit of this term of the scale.",
        domain: Domain::closed(-1e100, 1e100),
        role: Role::Scale(0),
    }; MOST_SCALE_TERMS];
    let mut term = 0;
    while term < MOST_SCALE_TERMS {
        all[term].role = Role::Scale(term);
        term += 1;
    }
    all
};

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
         against the units of their columns"
    )]
    Extreme,
}

/// The names of a scale's parameters, and its centre. They are held inline, so that a model can be copied like a number.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct ScaleTerms {
    /// Each ends in a line feed.
    names: ArrayString<NAME_BYTES>,
    pub count: usize,
    /// Unless it is given, it is found [from the rows](ScaleTotals::centre).
    pub centre: Option<[f64; MOST_SCALE_TERMS]>,
}

impl ScaleTerms {
    pub fn new(terms: &[&str]) -> Result<Self, ScaleError> {
        if terms.len() > MOST_SCALE_TERMS {
            return Err(ScaleError::TooMany);
        } else if let Some(&term) = terms.iter().duplicates().next() {
            return Err(ScaleError::Twice(term.into()));
        } else if let Some(&term) = terms.iter().find(|it| ["", "value"].contains(it) || it.contains('\n')) {
            return Err(ScaleError::Name(term.into()));
        }
        let mut local = terms.iter().filter(|term| Local::is_named(term)).enumerate();
        if let Some((_, &term)) = local.find(|&(nth, term)| nth > 0 || Local::width(term).is_none()) {
            return Err(ScaleError::Local(term.into()));
        }
        let names = terms.iter().map(|term| format!("{PREFIX}{term}\n")).join("");
        let names = ArrayString::from(&names).map_err(|_| ScaleError::TooMany)?;
        Ok(Self { names, count: terms.len(), centre: None })
    }

    pub fn names(&self) -> impl Iterator<Item = &str> + Clone {
        self.names.split_terminator('\n')
    }
}

/// The numbers that give each row's scale. The default has no terms, and is 1 everywhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scale {
    count: usize,
    slopes: [f64; MOST_SCALE_TERMS],
    centre: [f64; MOST_SCALE_TERMS],
}

impl Model {
    /// Whether its standard deviation varies from row to row.
    pub fn has_scale(&self) -> bool {
        self.scale_terms().next().is_some()
    }

    /// The term of its scale that is [worked out from the values](Local), if it has one.
    pub fn local_term(&self) -> Option<&str> {
        self.scale_terms().find(|term| Local::is_named(term))
    }

    /// The terms that some of these names of parameters belong to.
    pub fn scale_terms_among<'a>(names: impl IntoIterator<Item = &'a str>) -> Vec<&'a str> {
        names.into_iter().filter_map(|name| name.strip_prefix(PREFIX)).unique().collect()
    }

    /// Its scale. A centre that it has not been given is zero.
    pub fn scale(&self) -> Scale {
        let mut scale = Scale::default();
        izip!(&mut scale.centre, self.scale_centre()).for_each(|(to, &from)| *to = from);
        for (parameter, &value) in self.parameters().zip(self.values()) {
            if let Role::Scale(term) = parameter.role {
                (scale.count, scale.slopes[term]) = (term + 1, value);
            }
        }
        scale
    }
}

impl Scale {
    /// The most by which a [power](Self::power) is off, in roundoffs: two for the exponential, one for its correction, and far less than one
    /// for the exponent.
    pub const ROUNDINGS: f64 = 4.0;

    /// Whether it has no terms.
    pub fn is_one(&self) -> bool {
        self.count == 0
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

/// All that a scale takes from a pass over the rows, whatever its parameters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScaleTotals {
    rows: f64,
    /// Of each term: its sum, its least value and its greatest.
    terms: Vec<(Twofold, f64, f64)>,
}

impl ScaleTotals {
    fn of_no_rows(terms: usize) -> Self {
        Self { rows: 0.0, terms: vec![(Twofold::ZERO, f64::INFINITY, f64::NEG_INFINITY); terms] }
    }

    fn add(&mut self, row: impl Iterator<Item = f64>) {
        self.rows += 1.0;
        for ((sum, least, most), term) in self.terms.iter_mut().zip(row) {
            (*sum, *least, *most) = (*sum + Twofold::from(term), least.min(term), most.max(term));
        }
    }

    /// Over some of these `sites`.
    pub fn of(sites: &Sites, some: std::ops::Range<usize>) -> Self {
        let (terms, mut totals) = (sites.scale_terms(), Self::of_no_rows(sites.scale_terms().len()));
        some.for_each(|site| totals.add(terms.iter().map(|term| term[site])));
        totals
    }

    /// Over all the rows of a file, even if the `dataset` is a sample of those. A local term is taken to be at its limits.
    pub fn of_file(dataset: &Dataset, terms: &[String]) -> Result<Self, DataError> {
        let (local, mut totals) =
            (terms.iter().position(|it| Local::is_named(it)), Self::of_no_rows(terms.len()));
        let read = |term: &String| if Local::is_named(term) { "value".into() } else { term.clone() };
        let names = terms.iter().map(read).collect_vec();
        dataset.each_row_of_file(&names, |cells| totals.add(cells.iter().copied()))?;
        local.inspect(|&term| totals.terms[term] = (Twofold::ZERO, -Local::MOST, Local::MOST));
        Ok(totals)
    }

    /// Over the rows of both.
    pub fn joined(self, other: Self) -> Self {
        let terms = izip!(self.terms, other.terms).map(|(a, b)| (a.0 + b.0, a.1.min(b.1), a.2.max(b.2)));
        Self { rows: self.rows + other.rows, terms: terms.collect() }
    }

    /// The `model` with a centre. Unless it has one, that is each column's mean. A local term is relative already.
    pub fn centre(&self, model: Model) -> Model {
        if !model.scale_centre().is_empty() {
            return model;
        }
        let mean = |(name, term): (&str, &(Twofold, f64, f64))| {
            if Local::is_named(name) { 0.0 } else { (term.0 / self.rows).hi }
        };
        let centre = model.scale_terms().zip(&self.terms).map(mean).collect_vec();
        model.with_scale_centre(&centre).expect("it has a number for each term")
    }

    /// How far each term is from the centre of this `scale`, at most.
    pub fn reaches(&self, scale: &Scale) -> Vec<f64> {
        izip!(&self.terms, scale.centre)
            .map(|(&(_, least, most), centre)| (most - centre).max(centre - least))
            .collect()
    }

    /// Refuses a scale that may be out of range at some row.
    pub fn check(&self, scale: &Scale) -> Result<(), ScaleError> {
        let most: f64 =
            izip!(self.reaches(scale), scale.slopes).map(|(reach, slope)| reach * slope.abs()).sum();
        if most <= MOST_EXPONENT { Ok(()) } else { Err(ScaleError::Extreme) }
    }

    /// The derivative of the log-determinant of the squared scales by one term's parameter, and a bound on its error.
    pub fn slope_of_logdet(&self, scale: &Scale, term: usize) -> (Twofold, f64) {
        let ((sum, least, most), centre) = (self.terms[term], scale.centre[term]);
        let size = self.rows * (least.abs().max(most.abs()) + centre.abs());
        let error = 4.0 * (self.rows + 16.0) * f64::EPSILON * f64::EPSILON * size;
        ((sum - Twofold::product_of(self.rows, centre)) * 2.0, error)
    }

    /// That log-determinant, and a bound on its error.
    pub fn logdet(&self, scale: &Scale) -> (Twofold, f64) {
        (0..scale.count).fold((Twofold::ZERO, 0.0), |(sum, errors), term| {
            let ((slope, error), by) = (self.slope_of_logdet(scale, term), scale.slopes[term]);
            (sum + slope * by, errors + error * by.abs())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scale_keeps_its_digits_far_from_one() {
        let terms = ["a", "b"].map(String::from);
        let model = Model::matern(1.0, 1.0, 0.5, 0.0)
            .with_scale(&terms)
            .unwrap()
            .with_scale_centre(&[0.1, -1e-3])
            .unwrap();
        let scale = model.with("scale_a", 0.7).with("scale_b", -1.3).scale();
        for row in (0..1000).map(|nth| [60.0 + f64::from(nth) / 71.0, -30.0 + f64::from(nth) / 97.0]) {
            let exact = Twofold::sum_of(row[0], -0.1) * 0.7 + Twofold::sum_of(row[1], 1e-3) * -1.3;
            let error = Twofold::from(scale.power(row, -2.0)).ln() + exact * 2.0;
            assert!(error.hi.abs() <= Scale::ROUNDINGS * f64::EPSILON / 2.0, "{row:?}: {error:?}");
        }
    }

    #[test]
    fn its_parameters_come_before_the_shift_and_travel_with_their_centre() {
        let model = Model::matern(1.0, 1.0, 0.5, 0.0)
            .transformed(Some(crate::Transformation::Log))
            .with("shift", 3.0);
        let model = model.with_scale(&["lat", "local(15)"]).unwrap().with("scale_lat", 0.5);
        let model = model.with_scale_centre(&[50.0, 0.0]).unwrap().with_effects();
        assert_eq!(
            model.names().skip(4).collect_vec(),
            ["effect_variance", "scale_lat", "scale_local(15)", "shift"]
        );
        assert_eq!((model.shift(), model.transformed(None).value("scale_lat")), (Some(3.0), Some(0.5)));
        assert_eq!((model.scale_centre(), model.local_term()), (&[50.0, 0.0][..], Some("local(15)")));
        for terms in [&["a", "a"][..], &["value"], &["local(0)"], &["local(1)", "local(2)"], &["a"; 9]] {
            assert!(ScaleTerms::new(terms).is_err(), "{terms:?}");
        }
    }
}
