//! `U`, the inverse factor of the complete panel: in each mode, a regression of each block on its window (Lemma 55).

use check::{ModeSums, Sums};
use covariance::SmallFactor;
use graph::Failure;
use itertools::Itertools;
use tile::rows::{Rows, add};

use crate::columns::{Block, Columns};
use crate::entries::{Accuracy, Maker, Piece, of_mode, variables};
use crate::ground::Ground;
use crate::knots::Knots;
use crate::modes::InSpace;
use crate::regression::{Combination, Regression, Traced, roundings};
use crate::windows::Window;

/// One region's part of it.
pub struct Complete {
    pub columns: Columns,
    pub sums: Sums,
    /// Of `U'DU`, for each derivative `D`.
    pub traces: Vec<f64>,
}

/// A window's correlations from each of two makers, which must agree.
pub fn made_twice(makers: &mut [Maker; 2], pieces: &[Piece]) -> [Rows; 2] {
    makers.each_mut().map(|maker| maker.among(pieces))
}

/// After their last use.
pub fn compare([first, second]: &[Rows; 2]) -> Result<(), Failure> {
    if first.entries() == second.entries() { Ok(()) } else { Err(Failure::Damaged) }
}

impl Complete {
    pub fn new(ground: &Ground, makers: &mut [Maker; 2], windows: &[Window]) -> Result<Self, Failure> {
        let (Ground { cells, modes, .. }, knots) = (ground, &ground.knots.complete);
        let combination = |(mode, &field)| Combination { weights: &knots.weights[mode], noise: 1.0, field };
        let combinations = modes.values.iter().enumerate().map(combination).collect_vec();
        let principal = principal(knots, &modes.values);
        let (mut blocks, mut sums, mut found) = (Vec::new(), Sums::default(), ModeSums::default());
        let mut slopes =
            ground.slopes.iter().map(|(in_space, it)| (*in_space, it.maker(), 0.0)).collect_vec();
        // In each mode, the forms with the identity and with the correlation.
        let mut forms = vec![[0.0; 2]; modes.values.len()];
        for Window { block, pieces, .. } in windows {
            let (both, accuracy) = (made_twice(makers, pieces), ground.correlations[0].accuracy(pieces));
            let (correlations, own) = (&both[0], cells.size(*block));
            let regressions: Vec<_> = knots
                .values
                .iter()
                .map(|&it| Regression::new(of_mode(correlations, correlations.width(), it), own))
                .try_collect()?;
            let (traced, order) =
                (Traced::new(&regressions, correlations, &combinations), correlations.width());
            let of_entries = of_entries(&regressions, &accuracy);
            sums.log_pivots += traced.share;
            found.witnesses += traced.witness;
            found.rounding += traced.rounding;
            for (combination, own, all) in itertools::izip!(&combinations, &traced.forms, &mut forms) {
                found.rounding +=
                    combination.field * combination.size_with(&of_entries) + cells.skew * own[0];
                add(all, 1.0, own);
            }
            sums.flops.f64 += (knots.count() * order * order * (order / 3 + 2 * own)) as u64;
            compare(&both)?;
            if !slopes.is_empty() {
                let weighted = outer_products(&regressions, &principal);
                slopes
                    .iter_mut()
                    .for_each(|(_, maker, trace)| *trace += weighted.inner(&maker.among(pieces)));
            }
            let layers = regressions.iter().map(Regression::in_single).collect();
            blocks.push(Block { rows: variables(cells, pieces), layers });
        }
        let of_part = |(in_space, in_modes): &(InSpace, Rows)| {
            let with =
                |nth: usize| forms.iter().enumerate().map(|(mode, it)| in_modes[mode][mode] * it[nth]).sum();
            match slopes.iter().find(|it| it.0 == *in_space) {
                Some(slope) => slope.2,
                None => with(usize::from(*in_space == InSpace::Correlation)),
            }
        };
        let traces = ground.derivatives.iter().map(|parts| parts.iter().map(of_part).sum()).collect();
        let columns = Columns::new(blocks, knots.clone());
        Ok(Self {
            sums: Sums { modes: Some(found.into()), checksum: columns.checksum, ..sums },
            columns,
            traces,
        })
    }
}

/// A few combinations of the knots, whose outer products add up to those of all the `modes`, each times its value.
fn principal(knots: &Knots, modes: &[f64]) -> Vec<Vec<f64>> {
    let entry = |a: usize, b: usize| {
        modes
            .iter()
            .enumerate()
            .map(|(mode, value)| value * (knots.weights[mode][a] * knots.weights[mode][b]))
            .sum()
    };
    // Each knot is a mode, so the matrix is definite, but for a knot at zero.
    let first = usize::from(knots.values[0] == 0.0);
    let count = knots.count() - first;
    let factor = SmallFactor::new(count, count, |a, b| entry(first + a, first + b));
    let entry = |row: usize, column: usize| match row.checked_sub(first).filter(|&row| row >= column) {
        Some(row) => factor.as_ref().map_or(f64::NAN, |it| it.row(row)[column]),
        None => 0.0,
    };
    (0..count).map(|column| (0..knots.count()).map(|row| entry(row, column)).collect()).collect()
}

/// The sum of those of the columns of some `combinations`.
fn outer_products(regressions: &[Regression], combinations: &[Vec<f64>]) -> Rows {
    let (order, own) = (regressions[0].columns.count(), regressions[0].columns.width());
    let mut sum = Rows::zeros(order, order);
    for weights in combinations {
        let mut columns = Rows::zeros(order, own);
        for (it, &weight) in regressions.iter().zip(weights).filter(|it| *it.1 != 0.0) {
            add(columns.entries_mut(), weight, it.columns.entries());
        }
        sum.add_gram(1.0, &columns.transposed());
    }
    sum
}

/// For each two regressions, bounds what the errors of the entries, and of their products with the columns, do to their form.
fn of_entries(regressions: &[Regression], Accuracy { masses, errors }: &Accuracy) -> Rows {
    let [mut plain, mut erring] =
        [0, 1].map(|_| Rows::zeros(regressions.len(), regressions[0].columns.width()));
    for (nth, Regression { columns, .. }) in regressions.iter().enumerate() {
        for (row, (mass, error)) in masses.iter().zip(errors).enumerate() {
            let error = 2.0 * error + roundings(masses.len());
            for (plain, erring, weight) in itertools::izip!(&mut plain[nth], &mut erring[nth], &columns[row])
            {
                *plain += mass * weight.abs();
                *erring += error * mass * weight.abs();
            }
        }
    }
    plain.times(&erring.transposed())
}
