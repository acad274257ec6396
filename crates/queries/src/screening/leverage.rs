//! How a fault shows in other rows through the covariates of the mean.
//!
//! If a few sensors determine a coefficient, as those on mountains do for the height, a fault at one moves that coefficient. The
//! others then look wrong, however far away they are. Ordinary least squares tells about how much.

use std::ops::Range;

use covariance::{Design, SmallFactor};
use itertools::{Itertools, iproduct};
use tile::rows::{dot, scale};

use super::series::Series;

/// The mean is taken to leave at least this share of a shift's square unexplained.
const LEAST_LEFT: f64 = 1.0 / 64.0;
/// A sensor all but alone determines a term, if what the mean leaves of its shift falls to this share.
const ALONE: f64 = 0.2;
/// A culprit stands for the sensors in which it has this much of an echo, if it explains the next share of their shifts' square.
const LINKED: f64 = 0.2;
const EXPLAINED: f64 = 0.9;
/// This keeps a Gram matrix positive definite where only faulty sensors have some term.
const RIDGE: f64 = 1e-6;

/// The span of the mean.
pub struct Leverage<'a> {
    series: &'a Series<'a>,
    /// A design that has covariates, with the factor of its basis's Gram matrix.
    design: Option<(&'a Design, SmallFactor)>,
}

/// What a shift of some rows does to the mean's coefficients.
pub struct Pull(Vec<f64>);

impl Pull {
    /// The share of a fault's statistic that shows in that of the `other` rows.
    pub fn echo(&self, other: &Self) -> f64 {
        dot(&self.0, &other.0).abs()
    }
}

/// One faulty sensor that would do nearly as well as several, with other coefficients of the mean.
pub struct Culprit {
    pub sensor: usize,
    pub shift: f64,
    pub instead_of: Vec<usize>,
}

impl<'a> Leverage<'a> {
    /// Any `design` must be of the rows of the `series`.
    pub fn new(series: &'a Series, design: Option<&'a Design>) -> Self {
        let with_factor = |design: &'a Design| {
            let (basis, count) = (design.basis_vectors(), design.terms());
            let product = |r: usize, c: usize| {
                geometry::checkpoint();
                (0..series.rows.len()).map(|row| basis[r][row] * basis[c][row]).sum()
            };
            Some((design, SmallFactor::new(count, count, product)?))
        };
        Self { series, design: design.filter(|it| !it.mean().covariates.is_empty()).and_then(with_factor) }
    }

    /// The part of a shift of length 1 that is in the span, in an orthonormal basis.
    fn projected(&self, places: &Range<usize>) -> Vec<f64> {
        let Some((design, factor)) = &self.design else { return Vec::new() };
        let (rows, length) = (&self.series.rows[places.clone()], (places.len() as f64).sqrt());
        let sums = design.basis_vectors().iter().map(|it| rows.iter().map(|&row| it[row] / length).sum());
        factor.forward(sums.collect())
    }

    /// The share of a shift's square that the mean cannot explain.
    fn left(&self, places: &Range<usize>) -> f64 {
        unexplained(&self.projected(places)).max(LEAST_LEFT)
    }

    pub fn pull(&self, places: &Range<usize>) -> Pull {
        let mut along = self.projected(places);
        let left = unexplained(&along).max(LEAST_LEFT);
        scale(&mut along, left.sqrt().recip());
        Pull(along)
    }

    /// The sensor whose shift best stands for the `shifts` of several whole ones, unless it has been `tried`.
    pub fn culprit(&self, shifts: &[(usize, f64)], tried: &[usize]) -> Option<Culprit> {
        self.design.as_ref().filter(|_| shifts.len() > 1)?;
        let sensors = &self.series.sensors;
        let pulls = sensors.iter().map(|own| self.pull(own)).collect_vec();
        let lengths = sensors.iter().map(|own| (own.len() as f64 * self.left(own)).sqrt()).collect_vec();
        // Of what the mean leaves of two shifts.
        let product = |(a, of_a): (usize, f64), (b, of_b): (usize, f64)| {
            let correlation = if a == b { 1.0 } else { -dot(&pulls[a].0, &pulls[b].0) };
            of_a * lengths[a] * correlation * lengths[b] * of_b
        };
        let with_share = |sensor: usize| {
            let is_linked = |it: &(usize, f64)| it.0 == sensor || pulls[sensor].echo(&pulls[it.0]) > LINKED;
            let linked =
                Some(shifts.iter().copied().filter(is_linked).collect_vec()).filter(|it| it.len() > 1)?;
            let shared: f64 = linked.iter().map(|&it| product(it, (sensor, 1.0))).sum();
            let square: f64 = iproduct!(&linked, &linked).map(|(&a, &b)| product(a, b)).sum();
            let (shift, instead_of) =
                (shared / lengths[sensor].powi(2), linked.iter().map(|it| it.0).collect());
            Some((Culprit { sensor, shift, instead_of }, shift * shared / square))
        };
        let all = (0..sensors.len()).filter(|it| !tried.contains(it)).filter_map(with_share);
        all.filter(|it| it.1 > EXPLAINED).max_by(|a, b| a.1.total_cmp(&b.1)).map(|it| it.0)
    }

    /// A sound sensor may as well be the faulty one, if it all but alone determines a term once these `faulty` ones are gone.
    /// This gives the first row of the faulty one that is most like it, and its own.
    pub fn twins(&self, faulty: &[usize]) -> Option<[usize; 2]> {
        let (terms, sensors) = (self.design.as_ref()?.0.terms(), &self.series.sensors);
        let gone = faulty.iter().map(|&it| self.projected(&sensors[it])).collect_vec();
        let of_rest = SmallFactor::new(terms, terms, |r, c| {
            f64::from(r == c) * (1.0 + RIDGE) - gone.iter().map(|it| it[r] * it[c]).sum::<f64>()
        })?;
        let is_alone = |&sensor: &usize| {
            let along = self.projected(&sensors[sensor]);
            let before = unexplained(&along);
            before > LEAST_LEFT && unexplained(&of_rest.forward(along)) < ALONE * before
        };
        let twin = (0..sensors.len()).filter(is_alone).find(|it| !faulty.contains(it))?;
        let echo = |sensor: usize| self.pull(&sensors[sensor]).echo(&self.pull(&sensors[twin]));
        let flagged = faulty.iter().copied().max_by(|&a, &b| echo(a).total_cmp(&echo(b)))?;
        Some([flagged, twin].map(|it| self.series.rows[sensors[it].start]))
    }
}

fn unexplained(along: &[f64]) -> f64 {
    1.0 - dot(along, along)
}
