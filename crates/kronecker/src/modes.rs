//! The change of basis in time (Lemma 54). It has the same bits on every CPU.
//!
//! `Q'AQ` is diagonal, and `Q'NQ` the identity. Values go to modes by `Q'`, and weights on the modes come back by `Q`.

use covariance::{Model, Pattern, Role, SmallFactor, Term, eigenpairs};
use geometry::Moment;
use itertools::Itertools;
use serde::Serialize;
use tile::rows::Rows;
use tile::{Twofold, dot};

use crate::ROUNDOFF;

#[derive(Serialize)]
pub struct Modes {
    /// Each one's `lambda`, in rising order.
    pub values: Vec<f64>,
    /// `Q`, with a column for each.
    pub vectors: Rows,
    /// Of `N`.
    pub logdet: Twofold,
    /// The matrix of the modes is within this share of the true one.
    pub share: f64,
}

/// A matrix among the stations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize)]
pub enum InSpace {
    Identity,
    Correlation,
    /// Its relative derivative by the parameter at this place of [`Model::in_space`].
    Derivative(usize),
}

/// A derivative of the complete panel's matrix: a sum of products of a matrix in space, and a symmetric one among the modes.
pub type Derivative = Vec<(InSpace, Rows)>;

type Precise = Vec<Vec<Twofold>>;

impl Modes {
    /// For so many `stations`. Nothing if `N` is singular.
    pub fn new(model: &Model, moments: &[Moment], stations: usize) -> Option<Self> {
        let times = moments.len();
        let [(field, of_field), (own, of_own)] = [true, false].map(|it| in_time(model, moments, it));
        let factor = SmallFactor::new(times, times, |r, c| own[r][c].hi)?;
        let half = field.iter().map(|row| factor.forward(row.iter().map(|it| it.hi).collect())).collect_vec();
        let whitened =
            (0..times).map(|c| factor.forward(half.iter().map(|row| row[c]).collect())).collect_vec();
        let even = (0..times).map(|r| (0..times).map(|c| whitened[r][c].midpoint(whitened[c][r])).collect());
        let pairs = eigenpairs(even.collect()).into_iter().sorted_by(|a, b| a.0.total_cmp(&b.0));
        let (values, columns): (Vec<_>, Vec<_>) =
            pairs.map(|it| (it.0.max(0.0), factor.backward(it.1))).unzip();
        // No eigenvalue of `K` is above the number of stations.
        let floors = values.iter().map(|value| value + 1.0 / stations as f64).collect_vec();
        let ones = vec![1.0; times];
        let share = defect((&field, of_field), &columns, &values, &floors)
            + defect((&own, of_own), &columns, &ones, &ones);
        let vectors = Rows::from_fn(times, times, |r, c| columns[c][r]);
        Some(Self { values, vectors, logdet: logdet(own), share }).filter(|it| it.share < 1.0)
    }

    /// The Euclidean length of the values.
    pub fn length(&self) -> f64 {
        dot(&self.values, &self.values).sqrt()
    }

    /// The derivative by the parameter at `index`, times its [unit](Model::unit) unless it is a variance. For a shift it is the
    /// matrix itself.
    pub fn derivative(&self, model: &Model, moments: &[Moment], index: usize) -> Derivative {
        let (times, terms) = (moments.len(), model.terms());
        let diagonal =
            |entry: &dyn Fn(usize) -> f64| Rows::from_fn(times, times, |r, c| f64::from(r == c) * entry(r));
        let in_modes = |matrix: Rows| self.vectors.transposed_times(&matrix.times(&self.vectors));
        let of_term = |term: &Term, weight: &dyn Fn(f64) -> f64| {
            let entry =
                |r, c| lag(model, term, moments[r], moments[c]).map_or(0.0, |it| weight(it) * libm::exp(-it));
            let in_space =
                if term.pattern == Pattern::Field { InSpace::Correlation } else { InSpace::Identity };
            vec![(in_space, in_modes(Rows::from_fn(times, times, entry)))]
        };
        let (values, identity) = (diagonal(&|mode| self.values[mode]), diagonal(&|_| 1.0));
        if let Some(term) = terms.iter().find(|term| term.variance == index) {
            of_term(term, &|_| 1.0)
        } else if let Some(term) = terms.iter().find(|term| term.range == Some(index)) {
            of_term(term, &|lag| lag * model.values()[term.variance])
        } else if let Some(place) = model.place_in_space(index) {
            vec![(InSpace::Derivative(place), values)]
        } else if model.role(index) == Role::Shift {
            vec![(InSpace::Correlation, values), (InSpace::Identity, identity)]
        } else {
            vec![(InSpace::Identity, in_modes(identity))]
        }
    }
}

/// In a term's ranges. Nothing if the term does not correlate the two moments at all.
pub fn lag(model: &Model, term: &Term, a: Moment, b: Moment) -> Option<f64> {
    const UNDERFLOW: f64 = 750.0;
    let lag = a.since(b)?.abs();
    Some(term.range.map_or(0.0, |range| lag / model.values()[range])).filter(|&lag| lag < UNDERFLOW)
}

/// `A` if it `is_field`, or else `N`; and a bound on the norm of its error.
fn in_time(model: &Model, moments: &[Moment], is_field: bool) -> (Precise, f64) {
    let terms =
        model.terms().into_iter().filter(|it| (it.pattern == Pattern::Field) == is_field).collect_vec();
    let (mut rows, mut error) = (Vec::new(), 0.0_f64);
    for (time, &moment) in moments.iter().enumerate() {
        let (mut row, mut of_row) = (vec![Twofold::ZERO; moments.len()], 0.0);
        row[time] += if is_field { 0.0 } else { model.nugget() };
        for (entry, &other) in row.iter_mut().zip(moments) {
            for term in &terms {
                let Some(lag) = lag(model, term, moment, other) else { continue };
                let part = Twofold::product_of(model.values()[term.variance], libm::exp(-lag));
                *entry += part;
                of_row += if lag > 0.0 { 2.0 * ROUNDOFF * (1.0 + lag) * part.hi } else { 0.0 };
            }
            // This covers all that is done with it in double-double.
            of_row += 32.0 * moments.len() as f64 * ROUNDOFF * ROUNDOFF * entry.hi;
        }
        rows.push(row);
        error = error.max(of_row);
    }
    (rows, error)
}

/// Bounds the norm of `Q'MQ - diag(values)`, once it is divided on both sides by the roots of the `floors`.
fn defect((matrix, error): (&Precise, f64), columns: &[Vec<f64>], values: &[f64], floors: &[f64]) -> f64 {
    #[inline(always)]
    fn along(precise: &[Twofold], column: &[f64]) -> Twofold {
        tile::vectorized(
            #[inline(always)]
            || precise.iter().zip(column).fold(Twofold::ZERO, |sum, (&entry, &weight)| sum + entry * weight),
        )
    }
    let (mut squares, mut gain) = (0.0, 0.0);
    for (mode, column) in columns.iter().enumerate() {
        geometry::checkpoint();
        let image = matrix.iter().map(|row| along(row, column)).collect_vec();
        squares += ((along(&image, column) - values[mode]).hi / floors[mode]).powi(2);
        for (other, floor) in columns[..mode].iter().zip(floors) {
            squares += 2.0 * along(&image, other).hi.powi(2) / (floor * floors[mode]);
        }
        gain += dot(column, column) / floors[mode];
    }
    squares.sqrt() + error * gain
}

/// By elimination in double-double.
fn logdet(mut matrix: Precise) -> Twofold {
    let mut sum = Twofold::ZERO;
    while let Some(last) = matrix.pop() {
        let pivot = last[matrix.len()];
        for (r, row) in matrix.iter_mut().enumerate() {
            let ratio = last[r] / pivot;
            row[..=r].iter_mut().zip(&last).for_each(|(entry, &its)| *entry = *entry - ratio * its);
        }
        sum += pivot.ln();
    }
    sum
}
