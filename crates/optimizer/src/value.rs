//! What an evaluation tells a search, and what follows from it for every multiple of the covariance matrix.

use api::{Estimates, Mean, Optimize};
use covariance::{Model, Parameter, Role, SmallFactor};
use itertools::Itertools;
use likelihood::Gradient;

/// What is promised of every log-likelihood that is reported, relative to its size.
pub const PROMISED: f64 = 1e-8;

/// Maximum likelihood ignores that the fitted mean has absorbed some of the field. Up to this much in a ratio's
/// logarithm, that leaves a test at the 5% level below 7.5%.
const HARMLESS_BIAS: f64 = 0.5;

/// The likelihood at one model.
#[derive(Clone, Debug)]
pub struct Value {
    /// Where it is.
    pub model: Model,
    /// The log-likelihood.
    pub loglik: f64,
    /// `v' inv(Sigma) v`.
    pub quadratic: f64,
    /// A bound on the absolute error of `loglik`.
    pub error: f64,
    /// By at least the parameters that are not fixed, or by none if the search needed none.
    pub gradient: Gradient,
    /// Of the mean, unless it is zero.
    pub coefficients: Option<Estimates>,
}

impl Value {
    /// The log-likelihood, if its bound keeps the promise. Rescaling keeps an absolute error, and not a relative one.
    pub fn vouched(&self) -> Option<f64> {
        (self.error <= PROMISED * self.loglik.abs()).then_some(self.loglik)
    }
}

/// Which multiple of an evaluated matrix a fit is after. The likelihood of one multiple gives that of all.
#[derive(Clone, Copy, Debug)]
pub struct Scale {
    /// The sites, less the mean's coefficients under REML.
    pub observations: f64,
    /// The name and value of a fixed variance or nugget. Only one above zero fixes the scale.
    anchor: Option<(&'static str, f64)>,
    /// Known noise is not scaled with the model, so then only the matrix itself will do.
    pub is_rigid: bool,
    is_restricted: bool,
}

impl Scale {
    /// For a fit to this many sites.
    pub fn new(options: &Optimize, sites: usize) -> Self {
        let terms = Mean::model(options.mean.as_ref().filter(|mean| mean.reml)).terms();
        let fixed = |name| Some((name, options.fixed.get(name).filter(|&value| value > 0.0)?));
        let is_variance = |it: &&Parameter| matches!(it.role, Role::Variance | Role::Nugget | Role::Effect);
        // A field's variance comes before the nugget.
        let by_role = |model: Model| {
            model.parameters().filter(is_variance).sorted_by_key(|it| it.role != Role::Variance)
        };
        let variances = options.model().map(by_role);
        let anchor = variances.into_iter().flatten().find_map(|it| fixed(it.name));
        let (is_rigid, is_restricted) = (options.noise.is_some(), terms > 0);
        Self { observations: sites as f64 - terms as f64, anchor, is_rigid, is_restricted }
    }

    /// How much less the restricted likelihood prefers the `peak` to an `other` model than the plain one does. Zero if that is
    /// harmless, or if the likelihood is restricted already. See `journal/bugs/absorbed-field.md`.
    ///
    /// A shift changes the coefficients' units, by a [stretch](super::Space::stretch), and that is no bias.
    pub(super) fn bias(&self, peak: &Value, other: &Value, stretch: impl Fn(&Model) -> f64) -> f64 {
        // The two differ by half the log-determinant of the coefficients' covariance.
        let restriction = |value: &Value| {
            let covariance = &value.coefficients.as_ref().filter(|_| !self.is_restricted)?.covariance;
            let factor = SmallFactor::new(covariance.len(), covariance.len(), |a, b| covariance[a][b])?;
            let unit = stretch(&value.model).sqrt();
            Some((0..covariance.len()).map(|row| libm::log(factor.row(row)[row] / unit)).sum::<f64>())
        };
        let bias = restriction(other).zip(restriction(peak)).map(|(other, peak)| other - peak);
        bias.filter(|&bias| bias > HARMLESS_BIAS).unwrap_or(0.0)
    }

    /// The factor that restores a fixed variance or nugget to `model`, if there is one.
    pub(super) fn fixed(&self, model: &Model) -> Option<f64> {
        let restoring = |(name, value)| Some(value / model.values()[model.index(name).ok()?]);
        self.is_rigid.then_some(1.0).or_else(|| self.anchor.and_then(restoring))
    }

    /// The best multiple of an evaluated model that the fit allows.
    pub fn best(&self, value: Value) -> Value {
        let factor = self.best_factor(&value.model, value.quadratic);
        self.times(value, factor)
    }

    pub(super) fn best_factor(&self, model: &Model, quadratic: f64) -> f64 {
        self.fixed(model).unwrap_or(quadratic / self.observations)
    }

    /// A factor `c` adds `n log c` to the log-determinant, and divides the quadratic form by `c`.
    fn change(&self, quadratic: f64, factor: f64) -> f64 {
        -0.5 * (self.observations * libm::log(factor) + quadratic * (1.0 - factor) / factor)
    }

    /// What an evaluation of `factor` times the matrix would have given.
    pub(super) fn times(&self, value: Value, factor: f64) -> Value {
        let Value { model, loglik, quadratic, error, mut gradient, coefficients } = value;
        gradient.of_quadratic.iter_mut().for_each(|derivative| *derivative /= factor);
        let coefficients = coefficients.map(|Estimates { names, estimates, mut covariance, .. }| {
            covariance.iter_mut().flatten().for_each(|entry| *entry *= factor);
            Estimates::new(names, estimates, covariance)
        });
        let change = self.change(quadratic, factor);
        Value {
            model: model.scaled(factor),
            loglik: loglik + change,
            quadratic: quadratic / factor,
            // The error may be all in the quadratic form. The change has a few roundings of its own.
            error: error / factor.min(1.0) + 4.0 * f64::EPSILON * (loglik.abs() + quadratic + change.abs()),
            gradient: gradient.divided(|index| model.scaled(factor).unit(index) / model.unit(index)),
            coefficients,
        }
    }
}
