//! What a [scale](Scale) needs of all the rows: its centre, its extremes and its log-determinant.

use geometry::{DataError, Dataset, Sites};
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};
use tile::Twofold;

use crate::{Local, MOST_EXPONENT, Model, Scale, ScaleError};

/// The sizes of the terms of a scale's exponent may add up to this (Lemma 70).
const MOST_CANCELLED: f64 = 1e9;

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

    /// Refuses a scale that may be out of range at some row. Terms that cancel pass only if all the `rows` are at hand to show it.
    pub fn check(&self, scale: &Scale, rows: Option<&Sites>) -> Result<(), ScaleError> {
        let most: f64 =
            izip!(self.reaches(scale), scale.slopes).map(|(reach, slope)| reach * slope.abs()).sum();
        let are_in_range = |rows: &Sites| {
            let exponent = |row: usize| scale.exponent(rows.scale_terms().iter().map(|term| term[row])).hi;
            most <= MOST_CANCELLED && (0..rows.len()).all(|row| exponent(row).abs() <= MOST_EXPONENT)
        };
        if most <= MOST_EXPONENT || rows.is_some_and(are_in_range) {
            Ok(())
        } else {
            Err(ScaleError::Extreme)
        }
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
