//! What the rounding of a panel's entries can do (Lemmas 49 and 53).
//!
//! A bound on each entry grows with the square of the rows once it is added up. Most entries are next to zero, though, and
//! the errors of the rest repeat at every time. So for a long panel the errors are charged as a share of the matrix itself.

use covariance::{Pattern, Term};
use itertools::Itertools;

use crate::matrix::{Link, Matrix};

const ROUNDOFF: f64 = f64::EPSILON / 2.0;
/// The check charges a share this many times, for each row.
const CHARGES: f64 = 10.0;
/// To choose between the two bounds, a row is taken to have at least this much variance given the others.
const LEAST_LEFT: f64 = 0.01;
/// A term with less than this share of all the variance may be rounded away in the product, at every row alike.
const FAINT: f64 = 1e-9;

/// The errors `E` of the matrix that the check multiplies by.
#[derive(Clone, Copy)]
pub struct EntryErrors {
    /// No entry of `E` is larger, nor is the error of a target's covariance.
    pub each: f64,
    /// If that is the better bound: `|v'Ev|` is at most this times `v' Sigma v`.
    pub share: Option<f64>,
    /// The least noise of a row.
    pub floor: f64,
}

impl EntryErrors {
    pub fn of(matrix: &Matrix) -> Self {
        let in_space = matrix.correlation.entry_error(&matrix.sites);
        let of_pollutants = 2.0 * ROUNDOFF * f64::from(matrix.panel.has_pollutants);
        let of_pattern =
            |term: &Term| of_pollutants + if term.pattern == Pattern::Field { in_space } else { 0.0 };
        let each =
            matrix.terms.iter().map(|it| matrix.variance(it) * (of_pattern(it) + 6.0 * ROUNDOFF)).sum();
        let floor = matrix.even_noise().fold(f64::INFINITY, f64::min);
        let faint = FAINT * matrix.terms.iter().map(|term| matrix.variance(term)).sum::<f64>();
        let of_term = |term: &Term| {
            let [correlations, failures] = row_sums(matrix, matrix.block_of(term));
            let plain = (of_pattern(term) * correlations + 5.0 * ROUNDOFF * failures) / floor;
            let lasting = of_pattern(term) * matrix.stations() as f64 * totals(matrix);
            let absorbed = if matrix.variance(term) < faint { correlations / floor } else { 0.0 };
            matrix.variance(term) * (absorbed + if term.range.is_none() { plain.min(lasting) } else { plain })
        };
        let share: f64 = matrix.terms.iter().filter(|term| matrix.variance(term) > 0.0).map(of_term).sum();
        let is_better =
            floor > faint && CHARGES * share < each * matrix.rows() as f64 / floor.max(LEAST_LEFT);
        Self { each, share: is_better.then_some(share), floor }
    }
}

/// Bounds on the sums over all the rows, from any one, of a block's correlations and of their chances of one failure.
fn row_sums(matrix: &Matrix, block: usize) -> [f64; 2] {
    let most = |steps: &mut dyn Iterator<Item = (Link, usize)>| {
        let (mut sums, mut most) = ([0.0_f64; 2], [0.0_f64; 2]);
        for (link, rows) in steps {
            // The link between two replicates is exact.
            let failures =
                if link.lag > 0.0 { link.kept * sums[1] + link.lost * sums[0] } else { link.kept * sums[1] };
            sums = [link.kept * sums[0] + rows as f64, failures];
            most = [most[0].max(sums[0]), most[1].max(sums[1])];
        }
        most
    };
    let (links, rows) =
        (matrix.steps.iter().map(|it| it.links[block]), matrix.steps.iter().map(|it| it.rows.len()));
    let past = most(&mut links.clone().zip(rows.clone()));
    let future = most(&mut links.clone().take(1).chain(links.rev()).zip(rows.rev()));
    [past[0] + future[0], past[1] + future[1]]
}

/// The squares of a vector's totals over each station and replicate add up to at most this times `v' Sigma v`.
fn totals(matrix: &Matrix) -> f64 {
    let is_own = |term: &&Term| {
        term.pattern != Pattern::Field
            && matrix.panel.stations.iter().map(|it| (term.pattern.label(it), it.pollutant)).all_unique()
    };
    let by_term = |term: &Term| {
        let links = matrix.steps.iter().map(|step| step.links[matrix.block_of(term)]);
        links.map(|link| link.lost / (1.0 + link.kept)).sum::<f64>() / matrix.variance(term)
    };
    // In their units, the matrix between two pollutants has no eigenvalue below this.
    let least = matrix.model.value("correlation").map_or(1.0, |it| (1.0 - it.abs()) / 4.0);
    matrix.terms.iter().filter(is_own).map(by_term).fold(f64::INFINITY, f64::min) / least
}
