//! A design's vectors in double-double, for a matrix whose inverse would magnify their rounding to doubles.

use geometry::{DataError, Dataset};
use tile::Twofold;

use super::Design;
use crate::terms::exact_sum;

impl Design {
    /// The residual and then the basis, from the `rows` that it was made from. They are not divided by any scale.
    ///
    /// Each entry is rounded once. That of a residual of logarithms also has the error of [`Twofold::ln`].
    pub fn precise_vectors(&self, rows: &Dataset) -> Result<Vec<Vec<Twofold>>, DataError> {
        let columns = self.mean.columns(rows.len(), rows.columns(&self.mean.covariates)?);
        let entry = |weights: &[f64], row: usize, start: Twofold| {
            let products =
                columns.iter().cycle().zip(weights).map(|(it, &by)| Twofold::product_of(it[row], by));
            let terms = products.chain([start]).flat_map(|term| [term.hi, term.lo]);
            let hi = exact_sum(terms.clone());
            Twofold::sum_of(hi, exact_sum(terms.chain([-hi])))
        };
        let residual = rows.values().iter().enumerate().map(|(row, &value)| {
            let gaussian = self.logs().map_or(value.into(), |logs| logarithm(value, logs.shift()));
            entry(&self.weights[0], row, gaussian)
        });
        let basis = self.weights[1 + self.levels..][..self.terms()].iter().map(|weights| {
            geometry::checkpoint();
            (0..rows.len()).map(|row| entry(weights, row, Twofold::ZERO)).collect()
        });
        Ok([residual.collect()].into_iter().chain(basis).collect())
    }
}

fn logarithm(value: f64, shift: f64) -> Twofold {
    // So many doublings make any positive double a normal one.
    const DOUBLINGS: i32 = 64;
    (Twofold::sum_of(value, shift) * 2_f64.powi(DOUBLINGS)).ln() - Twofold::LN_2 * f64::from(DOUBLINGS)
}
