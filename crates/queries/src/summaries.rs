//! A prediction in the value's own units, with the intervals and the chances that were asked for.

use covariance::{Marginal, Model};
use problem::summaries::{Column, SCALE, Summaries};

use super::Prediction;

impl Prediction {
    /// Takes a prediction from the scale where the model is Gaussian to the value's own, and adds the further columns.
    pub fn summarized(mut self, model: &Model, summaries: Summaries) -> Self {
        let shift = model.shift();
        let marginals = || {
            self.mean.iter().zip(&self.variance).map(|(&location, &spread)| Marginal {
                location,
                spread,
                shift,
            })
        };
        let scales = self.further.iter().find(|it| it.0 == SCALE).map_or(&[][..], |it| &it.1);
        let scales = || scales.iter().copied().chain(std::iter::repeat(1.0));
        let column = |(name, of): Column| {
            (name.into(), marginals().zip(scales()).map(|(it, by)| of(it, by)).collect())
        };
        let columns = Vec::from_iter(summaries.columns(model).into_iter().map(column));
        self.further.splice(..0, columns);
        if shift.is_none() {
            return self;
        }
        let errors = [&mut self.mean_error_bound, &mut self.variance_error_bound].map(std::mem::take);
        for (mean, variance) in self.mean.iter_mut().zip(&mut self.variance) {
            let found = Marginal { location: *mean, spread: *variance, shift };
            (*mean, *variance) = (found.mean(), found.variance());
            let [of_mean, of_variance] = errors_of(found, errors);
            if (of_mean + of_variance).is_finite() {
                self.mean_error_bound = self.mean_error_bound.max(of_mean);
                self.variance_error_bound = self.variance_error_bound.max(of_variance);
            } else {
                // An infinite variance marks a row that the others do not predict. Its mean must still be a number.
                (*mean, *variance) = (found.quantile(0.0).min(f64::MAX), f64::INFINITY);
            }
        }
        self.draws
            .iter_mut()
            .for_each(|draw| *draw = Marginal { location: *draw, spread: 0.0, shift }.mean());
        self
    }

    /// The first target, from 1, that has a result beyond the range of a double.
    pub fn first_overflow(&self) -> Option<usize> {
        let first = |column: &Vec<f64>| {
            Some(1 + column.iter().position(|it| !it.is_finite())? / (column.len() / self.mean.len()))
        };
        [&self.variance, &self.draws]
            .into_iter()
            .chain(self.further.iter().map(|it| &it.1))
            .filter_map(first)
            .min()
    }
}

/// Bounds on the errors of a lognormal's mean and variance, from those on the scale of logarithms. Both are increasing and
/// convex in each argument, so they move furthest upwards.
fn errors_of(found: Marginal, [of_location, of_spread]: [f64; 2]) -> [f64; 2] {
    let rounding = 4.0 * f64::EPSILON * (2.0 + found.location.abs() + found.spread);
    let highest = Marginal {
        location: found.location + of_location + rounding,
        spread: found.spread + of_spread,
        ..found
    };
    let of_shift = 2.0 * f64::EPSILON * found.shift.map_or(0.0, f64::abs);
    [highest.mean() - found.mean() + of_shift, highest.variance() - found.variance()]
}
