//! The solutions for the data, by iterative refinement, and the check of their quadratic forms (Lemma 58).
//!
//! Each vector has its gaps *filled*, and is solved for in the complete panel. The right fills leave no weight on a gap.

use check::{FormBounds, Grams, ModeSums, Sums};
use graph::Failure;

use tile::Twofold;
use tile::rows::{Rows, add, dot};

use crate::ROUNDOFF;
use crate::exchange::{Parcel, joined};
use crate::grid::Grid;
use crate::ground::Ground;
use crate::modes::InSpace;
use crate::vectors::add_mixed;

/// A prediction's error is of first order in the residual, so it needs this share of the usual square.
const FOR_A_MAP: f64 = 1e-3;
/// The fine operator aims at this share of the allowed error.
const FINE: f64 = 1e-4;
/// The operator that is its witness is this many times as rough.
const ROUGHER: f64 = 16.0;
/// Sums are taken over about so many cells at a time.
const GROUP: usize = 1_024;

fn groups(grid: &Grid) -> impl Iterator<Item = std::ops::Range<usize>> {
    let each = GROUP.div_ceil(grid.times());
    (0..grid.stations()).step_by(each).map(move |first| first..grid.stations().min(first + each))
}

pub enum Progress {
    Residuals(Rows),
    /// With the quadratic forms.
    Ended(Box<Sums>),
}

pub struct Solution {
    /// A batch.
    pub weights: Rows,
    /// A row for each gap.
    pub fills: Rows,
}

impl Solution {
    /// No weights, and each station's mean in its gaps.
    pub fn first(ground: &Ground) -> Self {
        let (Ground { grid, setup, .. }, vectors) = (ground, ground.setup.data_vectors());
        let mut fills = Rows::zeros(grid.gaps(), vectors);
        for (station, vector) in itertools::iproduct!(0..grid.stations(), 0..vectors) {
            let (rows, gaps) = (grid.rows_of(station).flatten(), grid.gaps_of(station..station + 1));
            let sum: f64 = rows.map(|row| setup.value_in_row(vector, row)).sum();
            gaps.clone().for_each(|gap| fills[gap][vector] = sum / (grid.times() - gaps.len()) as f64);
        }
        Self { weights: Rows::zeros(grid.stations(), vectors * grid.times()), fills }
    }

    pub fn parcel(&self) -> Parcel {
        [self.weights.entries(), self.fills.entries()].concat()
    }

    pub fn of_pieces(Ground { grid, setup, .. }: &Ground, pieces: &[Parcel]) -> Self {
        let vectors = setup.data_vectors();
        let mut numbers = joined(pieces, vectors * (grid.cells() + grid.gaps())).into_iter();
        let mut next = |_, _| numbers.next().expect("the parcel has them all");
        let weights = Rows::from_fn(grid.stations(), vectors * grid.times(), &mut next);
        Self { weights, fills: Rows::from_fn(grid.gaps(), vectors, next) }
    }

    /// The filled values, by time.
    fn filled(&self, Ground { grid, setup, .. }: &Ground) -> Rows {
        let (mut all, mut gaps) = (Rows::zeros(grid.stations(), self.weights.width()), 0);
        for station in 0..grid.stations() {
            for (time, row) in grid.rows_of(station).enumerate() {
                for (vector, entry) in all[station][time..].iter_mut().step_by(grid.times()).enumerate() {
                    *entry =
                        row.map_or_else(|| self.fills[gaps][vector], |row| setup.value_in_row(vector, row));
                }
                gaps += usize::from(row.is_none());
            }
        }
        all
    }

    /// The same in modes, and what the weights leave of them, if they have this `product` with the correlation.
    fn values_and_residuals(&self, ground: &Ground, product: Rows) -> [Rows; 2] {
        let mut values = Rows::zeros(product.count(), product.width());
        add_mixed(&mut values, &self.filled(ground), &ground.modes.vectors);
        let mut residuals = ground.add_noise(&self.weights, product).negated();
        add(residuals.entries_mut(), 1.0, values.entries());
        [values, residuals]
    }

    /// It ends if it `is_last`, or if the residuals and the weights on the gaps are small enough.
    pub fn judge(&self, ground: &Ground, predicts: bool, is_last: bool) -> Result<Progress, Failure> {
        let product = match self.weights.entries().iter().all(|&weight| weight == 0.0) {
            true => self.weights.clone(),
            false => ground.product(InSpace::Correlation, self.weights.width()).times(&self.weights)?.0,
        };
        let [values, residuals] = self.values_and_residuals(ground, product);
        let (left, forms) = (self.left_out(ground, &residuals), ground.gram(&values, &self.weights));
        let share =
            if predicts { FOR_A_MAP } else { 1.0 } * ground.aims.residual / ground.grid.cells() as f64;
        if !is_last && (0..forms.width()).any(|it| left[it][it] > share * forms[it][it]) {
            return Ok(Progress::Residuals(residuals));
        } else if !ground.aims.is_checked {
            return Ok(Progress::Ended(self.sums(ground, &values, &residuals).into()));
        }
        drop((values, residuals));
        Ok(Progress::Ended(self.check(ground)?.into()))
    }

    /// Without any bound.
    fn sums(
        &self,
        ground @ Ground { grid, setup, modes, .. }: &Ground,
        values: &Rows,
        residuals: &Rows,
    ) -> Sums {
        let mut grams = Grams::zeros(setup.data_vectors());
        for some in groups(grid) {
            let [x, values, residuals] =
                [&self.weights, values, residuals].map(|all| all.select(some.clone()));
            let parts = [ground.gram(&values, &x), ground.gram(&x, &residuals)];
            for (nth, form) in grams.quadratic.iter_mut().enumerate() {
                *form += Twofold::sum_of(parts[0].entries()[nth], parts[1].entries()[nth]);
            }
        }
        grams.residual = self.left_out(ground, residuals).entries().to_vec();
        grams.jacobian = setup.jacobian(grid.observed());
        Sums { log_pivots: modes.logdet * grid.stations() as f64, grams, ..Sums::default() }
    }

    /// A Gram matrix whose lengths bound what the forms leave out.
    fn left_out(&self, ground: &Ground, residuals: &Rows) -> Rows {
        let (model, on_gaps) = (ground.model(), ground.at_gaps(&self.weights));
        // The trace of the covariance matrix of the gaps.
        let largest = ground.grid.gaps() as f64 * (model.total_variance() + model.nugget());
        let mut gram = ground.gram(residuals, residuals);
        tile::rows::scale(gram.entries_mut(), 3.0);
        add(gram.entries_mut(), 3.0 * largest, on_gaps.transposed_times(&on_gaps).entries());
        gram
    }

    /// The quadratic forms, with their bounds. They hold for any weights and any fills.
    fn check(&self, ground: &Ground) -> Result<Sums, Failure> {
        let (Ground { grid, setup, modes, .. }, x) = (ground, &self.weights);
        let (vectors, times, stations) = (setup.data_vectors(), grid.times(), grid.stations() as f64);
        let mut squares = vec![0.0; x.width()];
        x.entries()
            .chunks(x.width())
            .for_each(|row| squares.iter_mut().zip(row).for_each(|(sum, x)| *sum += x * x));
        let tolerance = FINE * ground.aims.allowed / dot(&modes.values, &squares).max(stations);
        let [fine, witness] =
            [(&ground.far_field, 1.0), (&ground.far_field.loosened(), ROUGHER)].map(|(far, factor)| {
                far.product(&ground.correlations[0].covariance, factor * tolerance, x.width()).times(x)
            });
        let ((product, errors), (mut differences, _)) = (fine?, witness?);
        for (differences, product) in
            differences.entries_mut().chunks_mut(times).zip(product.entries().chunks(times))
        {
            itertools::izip!(differences, product, &modes.values)
                .for_each(|(it, own, value)| *it = value * (*it - own));
        }
        let [values, residuals] = self.values_and_residuals(ground, product);

        let (mut witness, group) = (vec![0.0; vectors * vectors], GROUP.div_ceil(times));
        for some in groups(grid) {
            let part = ground.gram(&x.select(some.clone()), &differences.select(some));
            witness.iter_mut().zip(part.entries()).for_each(|(sum, part)| *sum += part.abs());
        }
        let mut bounds = FormBounds { share: modes.share, witness, ..FormBounds::default() };
        let all = [x, &values, &residuals, &differences, &self.filled(ground)].map(|it| ground.gram(it, it));
        let (basis, model) = (modes.vectors.inner(&modes.vectors).sqrt(), ground.model());
        let deviation = (grid.gaps() as f64 * (model.total_variance() + model.nugget())).sqrt();
        for vector in 0..vectors {
            let [x, value, residual, difference, filled] =
                all.each_ref().map(|gram| gram[vector][vector].sqrt());
            let sizes: f64 =
                grid.observed().map(|&row| setup.design.size(vector, row as usize).powi(2)).sum();
            let given = sizes.sqrt() / if vector == 0 { setup.unit() } else { 1.0 };
            let of_residual = 8.0 * ROUNDOFF * (x + value + residual);
            let of_sums = (group * times) as f64 * ROUNDOFF * (value + residual);
            bounds.vectors.push(basis * ROUNDOFF * (given + times as f64 * filled) + of_residual + of_sums);
            let (mut in_form, mut in_product) = (0.0, 0.0);
            for (column, value) in (vector * times..).zip(&modes.values) {
                let rounding = errors.weights[column] + errors.coefficients[column];
                in_form += value * (errors.norms * squares[column] + rounding);
                let moved = errors.norms * squares[column].sqrt() + errors.moved[column] * stations.sqrt();
                in_product += (value * moved).powi(2);
            }
            let on_gaps = deviation * times as f64 * ROUNDOFF * basis * x;
            bounds.operator.push(f64::sqrt(in_form));
            bounds.residuals.push(2.0 * (f64::sqrt(in_product) + difference + of_residual + on_gaps));
        }
        let found = ModeSums { forms: Some(bounds), ..ModeSums::default() };
        Ok(Sums { modes: Some(found.into()), ..self.sums(ground, &values, &residuals) })
    }
}
