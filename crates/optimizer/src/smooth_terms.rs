//! Which of the mean's terms vary so slowly that their standard errors cannot be trusted. Those take the covariance as known.

use api::Estimates;
use covariance::{Design, EFFECT_VARIANCE, Model, Role, slope_named};
use itertools::Itertools;

/// That needs data that are worth about this many independent observations of the term.
const FEWEST_OBSERVATIONS: f64 = 200.0;
/// Rows that are simply few do not count against a term: the field must inflate its variance this many times.
const INFLATED: f64 = 2.0;
const MOST_NAMED: usize = 5;

/// How well independent rows would estimate the mean's terms.
#[derive(Clone, Debug, Default)]
pub struct IfIndependent {
    /// The variance of each coefficient times the number of rows, if each row had a variance of 1.
    variances: Vec<f64>,
    /// The median of the rows' known noise.
    noise: f64,
}

impl IfIndependent {
    /// The rows of the `design` may be a sample.
    pub fn of(design: &Design, noise: Option<&[f64]>) -> Self {
        let (vectors, rows) = (design.vectors().len(), design.vectors()[0].len() as f64);
        let mut variances = vec![0.0; design.mean().terms()];
        // The basis is orthonormal, so its own coefficients would be independent.
        for basis in (1 + design.levels()..).take(design.terms()) {
            let weights = design.coefficients(&(0..vectors).map(|it| f64::from(it == basis)).collect_vec());
            variances.iter_mut().zip(weights).for_each(|(sum, weight)| *sum += rows * weight * weight);
        }
        let median = |mut all: Vec<f64>| {
            let middle = all.len() / 2;
            *all.select_nth_unstable_by(middle, f64::total_cmp).1
        };
        Self { variances, noise: noise.map_or(0.0, |all| median(all.to_vec())) }
    }

    /// What to say of the `coefficients` that this `model` has on so many `rows`, if any term is too smooth.
    pub fn note(&self, model: &Model, coefficients: &Estimates, rows: usize) -> Option<String> {
        let share = |(parameter, value): (&covariance::Parameter, &f64)| match parameter.role {
            Role::Variance | Role::Effect
                if parameter.name != EFFECT_VARIANCE.name && slope_named(parameter.name).is_none() =>
            {
                *value
            }
            Role::Nugget => value / model.kinds() as f64,
            _ => 0.0,
        };
        let of_a_row = self.noise + model.parameters().zip(model.values()).map(share).sum::<f64>();
        let smooth = itertools::izip!(&coefficients.names, &coefficients.standard_errors, &self.variances)
            .filter(|&(_, error, variance)| {
                let observations = of_a_row * variance / (error * error);
                0.0 < observations && observations < FEWEST_OBSERVATIONS.min(rows as f64 / INFLATED)
            })
            .map(|(name, ..)| format!("`{name:.40}`"))
            .collect_vec();
        let more = smooth.len().saturating_sub(MOST_NAMED);
        let more = if more > 0 { format!(" and {more} more") } else { String::new() };
        (!smooth.is_empty()).then(|| {
            format!(
                "The standard error may be too small for {}{more}, as the data span too few ranges for so smooth a term.",
                smooth.iter().take(MOST_NAMED).join(", ")
            )
        })
    }
}
