//! Leave-one-out for a *lone* row: one that shares a coefficient of the mean only with very noisy rows.
//!
//! Its precision is a difference that rounding hides. But beside such noise the field hardly counts. So it is predicted by
//! least squares, with the other rows weighted by their noises `N`. If `l` is the weights of that prediction's error, the
//! exact variance lies between `l'Nl` and `l'Nl + sill |l|_1^2`, since no covariance of the field is above the sill.

use check::Estimate;
use itertools::{Itertools, izip};
use tile::Twofold;

use super::{Mapping, UNDETERMINED};
use crate::loose::TOLERANCE;

/// The rows times the square of the terms. This takes a few seconds.
const MOST_WORK: usize = 200_000_000;
/// Beside a variance of so many sills, the field moves a mean by about a thousandth of a standard error.
const HUGE: f64 = 1e6;

/// The rows that may be lone, by their `results`: first those with no variance, and then those with a huge and loose one.
pub(super) fn candidates(mapping: &Mapping, results: &[f64]) -> Vec<usize> {
    let all = || results.chunks(mapping.columns()).take(mapping.results());
    let huge = HUGE * mapping.sill() * mapping.setup.unit().powi(2);
    let is_loose = |variance: f64, error: f64| variance > huge && error > TOLERANCE * (variance - error);
    let rows =
        all().positions(|row| row == UNDETERMINED).chain(all().positions(|row| is_loose(row[1], row[3])));
    // The leverages add up to the number of terms, so no more rows than that are lone.
    rows.take(mapping.setup.design.terms()).collect()
}

/// Estimates for those of some `rows` for which that range is within the tolerance. Each mean is less the row's own value.
/// The `quadratic` form is that of all the rows.
pub(super) fn estimates(mapping: &Mapping, rows: &[usize], quadratic: f64) -> Vec<(usize, Estimate)> {
    let (vectors, unit) =
        (&mapping.setup.design.vectors()[..=mapping.setup.design.terms()], mapping.setup.unit());
    let (count, terms) = (mapping.results(), vectors.len() - 1);
    if rows.is_empty() || count * terms * terms > MOST_WORK {
        return Vec::new();
    }
    let noises = noises(mapping);
    let entries = |row: usize| {
        let all = vectors[1..].iter().map(|vector| vector[row]).chain([vectors[0][row] / unit]);
        Vec::from_iter(all.map(Twofold::from))
    };
    let others = |row: usize| (0..count).filter(move |&other| other != row);
    let mut shared = Fit::new(terms);
    (0..count).filter(|row| !rows.contains(row)).for_each(|row| shared.add(entries(row), noises[row]));
    let estimate = |&row: &usize| {
        let mut fit = shared.clone();
        rows.iter().filter(|&&other| other != row).for_each(|&other| fit.add(entries(other), noises[other]));
        let (white, residual) = fit.forward(entries(row));
        let (least, along) = (noises[row] + fit.square(&white), fit.backward(white));
        let weight = |other: usize| {
            let products = izip!(&along, &vectors[1..]).map(|(&along, vector)| along * vector[other]);
            products.sum::<Twofold>().hi.abs() / noises[other]
        };
        let (slip, precisions) = (fit.slip(), others(row).map(|other| noises[other].recip()).sum::<f64>());
        let absolute = 1.0 + others(row).map(weight).sum::<f64>() + slip * (least * precisions).sqrt();
        let excess = mapping.sill() * absolute * absolute + slip * least;
        let variance_error = excess + slip * least;
        // The two predictions differ by weights whose variance is at most that, and which vanish on the mean's terms.
        let mean_error = (variance_error * quadratic).sqrt();
        let estimate = Estimate { mean: -residual, variance: least + excess, mean_error, variance_error };
        (variance_error / least < TOLERANCE / 2.0 && mean_error.is_finite()).then_some((row, estimate))
    };
    rows.iter().filter_map(estimate).collect()
}

/// Of each row of the data, with the nugget.
pub(super) fn noises(mapping: &Mapping) -> Vec<f64> {
    let (Mapping { setup, data, .. }, mut noises) = (mapping, vec![0.0; mapping.values.len()]);
    for (site, &row) in data.rows.iter().enumerate() {
        let (row, noise) = (row as usize, setup.covariance.noise(&data.sites, site).hi);
        match &setup.merged {
            Some(merged) => izip!(merged.stations.rows(row), merged.members(&setup.design, row))
                .for_each(|(&row, member)| noises[row as usize] = noise / member.share),
            None => noises[row] = noise,
        }
    }
    noises
}

/// Weighted least squares by Gentleman's rotations, which take rows of any weight. The terms' Gram matrix is `R'DR`.
#[derive(Clone)]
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

    /// A row has its terms and then its value. One without `noise` leaves no numbers, so that nothing is estimated.
    fn add(&mut self, mut entries: Vec<Twofold>, noise: f64) {
        izip!(&mut self.squares, &entries).for_each(|(sum, entry)| *sum += entry.hi * entry.hi / noise);
        let mut weight = Twofold::from(1.0) / noise;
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
