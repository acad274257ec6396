//! Leave-one-out for a *lone* row: one that shares a coefficient of the mean only with very noisy rows.
//!
//! Its precision is a difference that rounding hides. But beside such noise the field hardly counts. So it is predicted by
//! least squares, with the other rows weighted by their noises `N`. If `l` is the weights of that prediction's error, the
//! exact variance lies between `l'Nl` and `l'Nl + sill |l|_1^2`, since no covariance of the field is above the sill.

use std::ops::Range;

use check::Estimate;
use geometry::Sites;
use geometry::stored::{CHUNK, Form, Life, Survey};
use itertools::{Itertools, izip};
use problem::setup::{Point, Setup};
use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::Mapping;
use crate::loose::TOLERANCE;

/// The rows times the square of the terms. This takes a few seconds.
const MOST_WORK: usize = 200_000_000;
/// Beside a variance of so many sills, the field moves a mean by about a thousandth of a standard error.
const HUGE: f64 = 1e6;

/// Whether a left-out row's `variance` is huge, and rounding has left its `error` beyond the tolerance.
pub(super) fn is_huge_and_loose(mapping: &Mapping, variance: f64, error: f64) -> bool {
    variance > HUGE * mapping.sill() * mapping.setup.unit().powi(2) && error > TOLERANCE * (variance - error)
}

/// The rows that may be lone, by their `results`: first those with no variance, and then those with a huge and loose one.
fn candidates(mapping: &Mapping, results: &[f64]) -> Vec<usize> {
    let all = || results.chunks(mapping.columns()).take(mapping.results());
    let is_loose = |variance, error| is_huge_and_loose(mapping, variance, error);
    let rows =
        all().positions(|row| row[1].is_infinite()).chain(all().positions(|row| is_loose(row[1], row[3])));
    // The leverages add up to the number of terms, so no more rows than that are lone.
    rows.take(mapping.setup.design.terms()).collect()
}

/// The prediction of a lone row.
#[derive(Serialize)]
pub(super) struct Lone {
    /// Its number in the file.
    pub row: usize,
    /// As it was given.
    pub value: f64,
    /// What its [estimate](Self::estimate) is yet to be multiplied by.
    pub scale: f64,
    residual: f64,
    least: f64,
    excess: f64,
    variance_error: f64,
}

impl Lone {
    /// Those among the `results` of a map for which the range of the variance is within the tolerance.
    pub fn all(mapping: &Mapping, results: &[f64]) -> Vec<Self> {
        let terms = mapping.setup.design.terms();
        let leaves_out_rows = mapping.new.is_none() && mapping.whole_sites.is_none();
        if !leaves_out_rows
            || mapping.setup.effects.levels > 0
            || mapping.results() * terms * terms > MOST_WORK
        {
            return Vec::new();
        }
        let skipped = candidates(mapping, results);
        if skipped.is_empty() {
            return Vec::new();
        }
        let Passed { fit: shared, skipped: rows, .. } =
            Pass { skipped: skipped.clone(), predictions: Vec::new() }.take(mapping);
        let others = |own: usize| rows.iter().filter(move |other| other.number != own);
        let fit_without = |row: &Row| {
            let mut fit = shared.clone();
            others(row.number).for_each(|other| fit.add(other));
            (fit.forward(row.entries.clone()), fit)
        };
        let fits = Vec::from_iter(rows.iter().map(fit_without));
        let predictions = fits.iter().map(|((white, _), fit)| fit.backward(white.clone())).collect();
        let second = Pass { skipped, predictions };
        let Passed { weights, precisions, .. } = second.take(mapping);
        let mut all = Vec::new();
        for (row, ((white, residual), fit), along, weights) in
            izip!(&rows, fits, &second.predictions, weights)
        {
            let (least, slip) = (row.noise + fit.square(&white), fit.slip());
            let precisions = precisions + others(row.number).map(|other| other.noise.recip()).sum::<f64>();
            let weights = weights + others(row.number).map(|other| other.weight(along)).sum::<f64>();
            let absolute = 1.0 + weights + slip * (least * precisions).sqrt();
            let excess =
                (mapping.sill() + mapping.setup.joined_effect().unwrap_or(0.0)) * absolute * absolute
                    + slip * least;
            let variance_error = excess + slip * least;
            if variance_error / least < TOLERANCE / 2.0 {
                let &Row { number, value, scale, .. } = row;
                all.push(Self { row: number, value, scale, residual, least, excess, variance_error });
            }
        }
        all
    }

    /// Its mean is less the row's own value. The `quadratic` form is that of all the rows.
    pub fn estimate(&self, quadratic: f64) -> Option<Estimate> {
        let &Self { residual, least, excess, variance_error, .. } = self;
        // The two predictions differ by weights whose variance is at most that, and which vanish on the mean's terms.
        let mean_error = (variance_error * quadratic).sqrt();
        let estimate = Estimate { mean: -residual, variance: least + excess, mean_error, variance_error };
        mean_error.is_finite().then_some(estimate)
    }
}

/// One row of the data.
#[derive(Serialize, Deserialize)]
struct Row {
    number: usize,
    value: f64,
    scale: f64,
    /// Its terms, and then its entry of the data's vector.
    entries: Vec<Twofold>,
    noise: f64,
}

impl Row {
    /// From its place in the design and its noise, and from its number and value in the file.
    fn new(setup: &Setup, (place, noise): (usize, f64), (number, value): (usize, f64)) -> Self {
        let vectors = &setup.design.vectors()[..=setup.design.terms()];
        let all = vectors[1..].iter().map(|vector| vector[place]).chain([vectors[0][place] / setup.unit()]);
        Self {
            number,
            value,
            scale: setup.design.scale_of(place),
            entries: all.map(Twofold::from).collect(),
            noise,
        }
    }

    /// Its size in the prediction that has these weights `along` the terms.
    fn weight(&self, along: &[Twofold]) -> f64 {
        izip!(along, &self.entries).map(|(&along, entry)| along * entry.hi).sum::<Twofold>().hi.abs()
            / self.noise
    }
}

/// A pass over all the rows but a few. It fits them, or if it has `predictions`, adds up their weights in each.
#[derive(Clone, Serialize, Deserialize)]
struct Pass {
    skipped: Vec<usize>,
    predictions: Vec<Vec<Twofold>>,
}

/// What a pass has found.
#[derive(Serialize, Deserialize)]
pub(super) struct Passed {
    fit: Fit,
    skipped: Vec<Row>,
    weights: Vec<f64>,
    precisions: f64,
}

impl Pass {
    fn take(&self, Mapping { setup, data, values, .. }: &Mapping) -> Passed {
        if let Some(form) = &setup.form {
            return form.survey(AllPassed(setup.point(), self.clone()));
        }
        let rows =
            data.rows.iter().enumerate().flat_map(|(site, &row)| rows_at(setup, &data.sites, site, row));
        self.over(setup, rows.map(|row @ (place, _)| Row::new(setup, row, (place, values[place]))))
    }

    fn over(&self, setup: &Setup, rows: impl Iterator<Item = Row>) -> Passed {
        let (fit, weights) = (Fit::new(setup.design.terms()), vec![0.0; self.predictions.len()]);
        let mut passed = Passed { fit, skipped: Vec::new(), weights, precisions: 0.0 };
        for row in rows {
            if self.skipped.contains(&row.number) {
                passed.skipped.push(row);
            } else if self.predictions.is_empty() {
                passed.fit.add(&row);
            } else {
                passed.precisions += row.noise.recip();
                izip!(&mut passed.weights, &self.predictions)
                    .for_each(|(sum, along)| *sum += row.weight(along));
            }
        }
        passed
    }
}

/// A pass over a stored form.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AllPassed(Point, Pass);

impl Survey for AllPassed {
    type Part = Passed;
    type Total = Passed;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, sites: Range<usize>) -> Passed {
        self.0.with_setup(form, |setup, order| {
            let of_chunk = |first: usize| {
                let (chunk, start) = (form.chunk(first / CHUNK), form.rows_of_chunk(first / CHUNK).start);
                let in_file =
                    Vec::from_iter(chunk.in_file().into_iter().map(|it| it as usize).zip(chunk.values()));
                (first..sites.end.min(first + CHUNK))
                    .flat_map(|site| rows_at(setup, &order.sites, site, order.rows[site]))
                    .map(move |row @ (place, _)| Row::new(setup, row, in_file[place - start]))
            };
            self.1.over(setup, sites.clone().step_by(CHUNK).flat_map(of_chunk))
        })
    }

    fn total(&self, _: &Form, parts: Vec<Passed>) -> Passed {
        let joined = |mut all: Passed, part: Passed| {
            all.fit.join(part.fit);
            all.skipped.extend(part.skipped);
            operator::add(&mut all.weights, &part.weights);
            Passed { precisions: all.precisions + part.precisions, ..all }
        };
        parts.into_iter().reduce(joined).expect("there is a piece")
    }
}

/// The place in the design and the noise of each row at one of the `sites`, which stands for this `row` or station.
fn rows_at(setup: &Setup, sites: &Sites, site: usize, row: u32) -> Vec<(usize, f64)> {
    let (row, noise) =
        (row as usize, (setup.covariance.noise(sites, site) - setup.joined_effect().unwrap_or(0.0)).hi);
    let Some(merged) = &setup.merged else { return vec![(row, noise)] };
    izip!(merged.stations.rows(row), merged.members(&setup.design, row))
        .map(|(&row, member)| (row as usize, noise / member.share))
        .collect()
}

/// Of each row of the data, with the nugget.
pub(super) fn noises(Mapping { setup, data, values, .. }: &Mapping) -> Vec<f64> {
    let mut noises = vec![0.0; values.len()];
    for (site, &row) in data.rows.iter().enumerate() {
        rows_at(setup, &data.sites, site, row).into_iter().for_each(|(row, noise)| noises[row] = noise);
    }
    noises
}

/// Weighted least squares by Gentleman's rotations, which take rows of any weight. The terms' Gram matrix is `R'DR`.
#[derive(Clone, Serialize, Deserialize)]
struct Fit {
    /// `D`.
    pivots: Vec<Twofold>,
    /// `R` above its unit diagonal, with a last column for the values.
    rows: Vec<Vec<Twofold>>,
    /// The diagonal of the Gram matrix.
    squares: Vec<f64>,
}

impl Fit {
    fn new(terms: usize) -> Self {
        let zeros = |count| vec![Twofold::from(0.0); count];
        Self { pivots: zeros(terms), rows: vec![zeros(terms + 1); terms], squares: vec![0.0; terms] }
    }

    /// A row without noise leaves no numbers, so that nothing is estimated.
    fn add(&mut self, Row { entries, noise, .. }: &Row) {
        izip!(&mut self.squares, entries).for_each(|(sum, entry)| *sum += entry.hi * entry.hi / noise);
        self.rotate_in(entries.clone(), Twofold::from(1.0) / *noise);
    }

    /// Takes in the rows of another fit, for which those of its `R` can stand.
    fn join(&mut self, other: Self) {
        operator::add(&mut self.squares, &other.squares);
        for (k, (pivot, mut row)) in izip!(other.pivots, other.rows).enumerate() {
            row[k] = Twofold::from(1.0);
            self.rotate_in(row, pivot);
        }
    }

    fn rotate_in(&mut self, mut entries: Vec<Twofold>, mut weight: Twofold) {
        for (k, (pivot, row)) in izip!(&mut self.pivots, &mut self.rows).enumerate() {
            let (entry, before) = (entries[k], *pivot);
            *pivot += weight * entry * entry;
            if pivot.hi != 0.0 {
                let (kept, share) = (before / *pivot, weight * entry / *pivot);
                weight = weight * kept;
                for (new, old) in izip!(&mut entries, row).skip(k + 1) {
                    // The shorter `old + share * new`, with the new `new`, loses all digits after a pivot that was only rounding.
                    (*new, *old) = (*new - entry * *old, kept * *old + share * *new);
                }
            }
        }
    }

    /// `inv(R')` times a row's terms, and its value less the fit.
    fn forward(&self, mut entries: Vec<Twofold>) -> (Vec<Twofold>, f64) {
        for (k, row) in self.rows.iter().enumerate() {
            let entry = entries[k];
            izip!(&mut entries, row).skip(k + 1).for_each(|(later, &by)| *later = *later - entry * by);
        }
        let residual = entries.pop().expect("a row ends with its value").hi;
        (entries, residual)
    }

    /// `inv(DR)` times that.
    fn backward(&self, mut white: Vec<Twofold>) -> Vec<Twofold> {
        for (k, row) in self.rows.iter().enumerate().rev() {
            let later: Twofold = izip!(&white, row).skip(k + 1).map(|(&it, &by)| it * by).sum();
            white[k] = white[k] / self.pivots[k] - later;
        }
        white
    }

    /// The variance of the fit at that row.
    fn square(&self, white: &[Twofold]) -> f64 {
        izip!(white, &self.pivots).map(|(entry, pivot)| entry.hi * entry.hi / pivot.hi).sum()
    }

    /// The most by which one rounding of each of the design's entries changes a variance, as a share of it.
    fn slip(&self) -> f64 {
        let terms = self.pivots.len();
        let inflation = |(k, square): (usize, &f64)| {
            let unit = (0..=terms).map(|other| Twofold::from(f64::from(other == k))).collect();
            square * self.square(&self.forward(unit).0)
        };
        let inflations: f64 = self.squares.iter().enumerate().map(inflation).sum();
        8.0 * f64::EPSILON * (terms as f64 * inflations).sqrt()
    }
}
