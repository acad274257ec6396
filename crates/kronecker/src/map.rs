//! Predictions, from each target's products with the solutions and from what the rows explain of it (Lemma 60).

use check::{Checked, Direction, FormBounds};
use graph::Failure;

use queries::{Loose, Prediction};
use tile::dot;
use tile::rows::Rows;

use crate::exchange::Parcel;
use crate::ground::Ground;
use crate::targets::Wanted;

/// The far field's tolerance, for solutions of length 1; and that of its witness.
const TOLERANCES: [f64; 2] = [1e-8, 1.6e-7];

/// For each of the data's vectors, a bound on the error of its products; and then each target's products with them all.
pub fn products(ground: &Ground, wanted: &Wanted, x: &Rows) -> Result<Parcel, Failure> {
    let (squares, covariance) = (ground.gram(x, x), &ground.correlations[0].covariance);
    let size = squares[0][0].sqrt().max(1.0);
    let far_fields = wanted.new.as_ref().map(|it| [it.far_field.clone(), it.far_field.loosened()]);
    let [first, second] = [0, 1].map(|nth| {
        wanted.products(
            x,
            far_fields.as_ref().map(|it| {
                it[nth].product(
                    covariance,
                    TOLERANCES[nth] / size,
                    wanted.columns_at_once(x.count(), x.width()),
                )
            }),
        )
    });
    let (((products, errors), (again, _)), field) = ((first?, second?), &wanted.layout.field);
    let longest =
        (0..field.count()).map(|visit| dot(&field[visit], &field[visit]).sqrt()).fold(0.0, f64::max);
    let bound = |vector: usize| {
        let moved = errors.moved.chunks(field.width()).nth(vector).map_or(0.0, |it| dot(it, it).sqrt());
        let differences = (0..products.count()).map(|it| (products[it][vector] - again[it][vector]).abs());
        longest * (errors.norms * squares[vector][vector].sqrt() + moved)
            + differences.max_by(f64::total_cmp).unwrap_or(0.0)
    };
    Ok((0..squares.width()).map(bound).chain(products.entries().iter().copied()).collect())
}

pub struct Map<'a> {
    pub ground: &'a Ground,
    pub wanted: &'a Wanted,
    pub checked: &'a Checked,
    pub bounds: &'a FormBounds,
}

impl Map<'_> {
    /// From the [`products`], and from each target's explained variance with its bound. A row that is left out needs the
    /// `values`, on the scale where the model is Gaussian.
    pub fn prediction(
        &self,
        products: &[f64],
        explained: &[f64],
        value: impl Fn(usize) -> f64,
    ) -> Result<Prediction, Failure> {
        let Self { ground: ground @ Ground { setup, .. }, wanted, checked, bounds } = *self;
        let (unit, sill, vectors) = (setup.unit(), ground.model().total_variance(), setup.data_vectors());
        let (errors, products) = products.split_at(vectors);
        // The error of a direction's solution in its own norm, and that of its products.
        let errors_of = |along: &Direction| {
            let size = |each: &[f64]| {
                along.weights.iter().zip(each).map(|(weight, it)| weight.abs() * it).sum::<f64>()
            };
            let of_matrix = 2.0 * bounds.share * along.reach.whitened + size(&bounds.vectors);
            [1.3 * (along.residual + size(&bounds.residuals)) + of_matrix, size(errors)]
        };
        // It bounds the root of `c'Pc`.
        let own = |time: usize| dot(&ground.modes.vectors[time], &ground.modes.vectors[time]);
        let length =
            if wanted.new.is_some() { sill } else { (0..ground.grid.times()).map(own).fold(0.0, f64::max) }
                .sqrt();
        let mut all = Prediction {
            mean: vec![0.0; wanted.count()],
            variance: vec![0.0; wanted.count()],
            ..Prediction::default()
        };
        let (mut loose, widening) =
            (Loose::new(sill * unit * unit), 1.0 + checked.factors_inverse_error().min(1.0));
        for (&row, products, &[explained, excess]) in
            itertools::izip!(&wanted.panel.rows, products.chunks(vectors), explained.as_chunks().0)
        {
            let (row, excess) = (row as usize, widening * excess + 2.0 * bounds.share * explained);
            let trend = wanted.new.as_ref().map(|it| it.targets.trend(setup, row)).unwrap_or_default();
            let ([mean, mean_error], [doubt, most_doubt]) =
                checked.with_fitted_mean(products, &trend, |along| dot(&[length, 1.0], &errors_of(along)));
            let error = excess + most_doubt * (1.0 + 2.0 * checked.mean_error()) - doubt;
            if !(mean + mean_error + error).is_finite() {
                return Err(Failure::Unpredictable);
            }
            let [mean, mean_error, variance, variance_error] = match explained - doubt {
                _ if wanted.new.is_some() => {
                    [unit * mean, unit * mean_error, (sill - explained).max(0.0) + doubt + error, 2.0 * error]
                }
                // The row alone determines a coefficient.
                precision if precision <= 10.0 * error && 100.0 * error < explained => {
                    [value(row), 0.0, f64::INFINITY, 0.0]
                }
                precision if precision <= 10.0 * error => return Err(Failure::Unpredictable),
                precision => {
                    let (least, miss) = (precision - error, unit * mean / precision);
                    let of_mean =
                        (unit * mean_error + miss.abs() * error) / least + f64::EPSILON * value(row).abs();
                    [value(row) - miss, of_mean, 1.0 / least, 1.0 / least - 1.0 / (precision + error)]
                }
            };
            (all.mean[row], all.variance[row]) = (mean, variance * unit * unit);
            loose.add(all.variance[row], variance_error * unit * unit);
            all.mean_error_bound = all.mean_error_bound.max(mean_error + 4.0 * f64::EPSILON * mean.abs());
            all.variance_error_bound = all.variance_error_bound.max(variance_error * unit * unit);
        }
        // No setting narrows the bounds, as for rows that are left out.
        all.warnings.extend(loose.warning(false));
        if wanted.new.is_none() {
            all.warnings.push(
                "each row was left out by itself, which shows how well gaps are filled; to judge a map of so many stations, \
                 hold out folds of whole stations"
                    .into(),
            );
        }
        Ok(all)
    }
}
