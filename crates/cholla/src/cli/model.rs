//! The flags that describe a model, and tables of estimates.

use api::{Error, Estimates, Mean, Parameters, invalid};
use covariance::{Extension, Model, NoLogarithm};
use itertools::Itertools;

use super::data::{Data, Terms};
use super::output::{self, figure};

#[derive(clap::Args)]
pub struct ParameterOptions {
    /// The variance of the field
    #[arg(long)]
    variance: Option<f64>,

    /// The distance that scales the correlation; in km for lon,lat
    #[arg(long)]
    range: Option<f64>,

    /// Of the Matérn covariance, in (0, 10]; 0.5 is the exponential covariance
    #[arg(long)]
    smoothness: Option<f64>,

    /// The variance of the measurement error
    #[arg(long)]
    nugget: Option<f64>,

    #[command(flatten)]
    covariance: CovarianceOption,

    /// The covariance's further parameters, and the shift of a transform
    #[arg(long, value_name = "NAME=VALUE,...", value_delimiter = ',')]
    with: Vec<String>,
}

#[derive(clap::Args)]
pub struct CovarianceOption {
    /// One of those that `cholla covariances` lists, such as network for stations over time, or several with commas between [default: matern]
    #[arg(long, value_name = "NAME[,NAME]")]
    pub covariance: Option<String>,

    // Off by default: see `NewEvaluation::transform` for what it gains, and when to turn it on (journal/decisions/logs.md).
    /// Model log(value + shift), and answer in the value's units. Variances and known noise are on the log scale.
    /// `fit` estimates the shift; elsewhere it is 0 unless given
    #[arg(long, value_enum)]
    pub transform: Option<api::Transform>,
}

impl CovarianceOption {
    /// A model of that kind, whose values are placeholders.
    pub fn model(&self) -> Result<Model, Error> {
        api::model_named(self.covariance.as_deref(), self.transform)
    }
}

impl ParameterOptions {
    /// The parameters that have flags of their own.
    pub const NAMED: [&str; 4] = ["variance", "range", "smoothness", "nugget"];
    pub const FLAGS: [&str; 7] =
        ["variance", "range", "smoothness", "nugget", "covariance", "transform", "with"];

    /// Whether any value was given.
    pub fn any(&self) -> bool {
        self.flagged().next().is_some() || !self.with.is_empty()
    }

    /// The model, if every parameter was given and is valid.
    pub fn all(&self) -> Result<Model, Error> {
        let (given, named) = (self.given()?, self.covariance.covariance.as_deref());
        let bivariate = given.get("scale2").or(given.get("correlation")).map(|_| Extension::Bivariate.name());
        let both = bivariate.map(|it| named.into_iter().chain([it]).join(","));
        given.model(both.as_deref().or(named), self.covariance.transform)
    }

    /// The model, with what was not given taken from `defaults`, or else from the covariance itself.
    pub fn or(&self, defaults: Model) -> Result<Model, Error> {
        let model = self.covariance.model()?;
        let (defaults, given) = (Parameters::from(&defaults), self.given()?);
        let model =
            api::Effects::added_to(None, model, given.get(covariance::EFFECT_VARIANCE.name).is_some())?;
        let model = model.with_kinds(Model::nuggets_among(given.iter().map(|it| it.0))).map_err(invalid)?;
        let model = model.with_slopes(Model::slopes_among(given.iter().map(|it| it.0))).map_err(invalid)?;
        let model =
            model.with_scale(&Model::scale_terms_among(given.iter().map(|it| it.0))).map_err(invalid)?;
        let shared = defaults.iter().filter(|(name, _)| model.index(name).is_ok());
        let model = model.with_some(shared.chain(given.iter())).map_err(invalid)?;
        model.validate().map(|()| model).map_err(invalid)
    }

    fn flagged(&self) -> impl Iterator<Item = (&'static str, f64)> {
        let values = [self.variance, self.range, self.smoothness, self.nugget];
        Self::NAMED.into_iter().zip(values).filter_map(|(name, value)| Some((name, value?)))
    }

    fn given(&self) -> Result<Parameters, Error> {
        let with = settings(&self.with)?;
        if let Some((name, _)) = self.flagged().find(|(name, _)| with.get(name).is_some()) {
            return Err(invalid(format!("`{name}` is given both as --{name} and in --with; drop one")));
        }
        Ok(self.flagged().map(|(name, value)| (name as &str, value)).chain(with.iter()).collect())
    }
}

/// Refuses a shift that leaves a value without a logarithm. The cluster would too, but it does not count dropped rows.
pub fn check_shift(data: &Data, shift: Option<f64>) -> Result<(), Error> {
    let values = data.dataset.values();
    match shift.and_then(|shift| Some((shift, values.iter().position_min_by(|a, b| a.total_cmp(b))?))) {
        Some((shift, nth)) if values[nth] + shift <= 0.0 => {
            Err(invalid(NoLogarithm { row: data.rows.number(nth), least: values[nth], shift }))
        }
        _ => Ok(()),
    }
}

/// Reads pairs such as `range=0.1`.
pub fn settings(pairs: &[String]) -> Result<Parameters, Error> {
    fn read(pair: &str) -> Option<(&str, f64)> {
        let (name, value) = pair.rsplit_once('=')?;
        Some((name.trim(), value.trim().parse().ok().filter(|value: &f64| value.is_finite())?))
    }
    // The flags are split at commas, but a level of the scale may have one in its name.
    let is_cut = |pair: &str| pair.trim().starts_with("scale_") && read(pair).is_none();
    let joined =
        |pair: String, next| if is_cut(&pair) { Ok(format!("{pair},{next}")) } else { Err((pair, next)) };
    Vec::from_iter(pairs.iter().cloned().coalesce(joined))
        .iter()
        .map(|pair| read(pair).ok_or_else(|| invalid(format!("`{pair}` is not NAME=NUMBER"))))
        .collect()
}

#[derive(clap::Args)]
#[command(next_help_heading = "The mean")]
pub struct MeanOptions {
    // Spares `loglik` from needing centred values. Off there, so that a bare `loglik` is that of the zero-mean
    // model; other commands have it on. Turn it on to compare with a fit. Its gain was not measured. See
    // journal/decisions/mean-model.md.
    /// Give the mean a constant term [default, except for `loglik` with none of these flags]
    #[arg(long, conflicts_with = "no_intercept")]
    intercept: bool,

    // Gives a zero mean, or a coefficient for every level of the first factor. Off, since data are seldom
    // centred. Turn it on for residuals or anomalies. Nothing was measured. See journal/bugs/no-intercept.md.
    /// Leave the constant term out; with no covariates, the mean is zero
    #[arg(long)]
    no_intercept: bool,

    /// Columns of the data that the mean is linear in; one that holds text is a factor
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    covariates: Vec<String>,

    /// Columns whose values are categories, even if they are numbers
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    factors: Vec<String>,

    // Off by default: see `Mean::reml` for what it gains, why, and when to turn it on
    // (journal/bugs/absorbed-field.md).
    /// Use the restricted likelihood, which allows for the coefficients being estimated
    #[arg(long)]
    reml: bool,
}

impl MeanOptions {
    /// These flags, completed from a saved fit. Its covariates, its factors, its intercept and its kind of likelihood are each
    /// kept unless a flag gives that part. An empty list gives none.
    pub fn or(&self, saved: Terms, mean: Option<&Mean>) -> Self {
        let or = |own: &[String], saved| match own {
            [] => saved,
            _ => own.iter().filter(|name| !name.is_empty()).cloned().collect(),
        };
        let (covariates, factors) =
            (or(&self.covariates, saved.covariates), or(&self.factors, saved.factors));
        let intercept = self.intercept || !self.no_intercept && mean.is_some_and(|mean| mean.intercept);
        let reml = self.reml || mean.is_some_and(|mean| mean.reml);
        Self { intercept, no_intercept: !intercept, covariates, factors, reml }
    }

    /// Whether any of the flags was given.
    pub fn any(&self) -> bool {
        self.intercept
            || self.no_intercept
            || self.reml
            || !self.covariates.is_empty()
            || !self.factors.is_empty()
    }

    pub fn terms(&self) -> Terms {
        Terms {
            covariates: self.covariates.clone(),
            factors: self.factors.clone(),
            every_level: self.no_intercept,
            ..Terms::default()
        }
    }

    /// Nothing for a zero mean.
    pub fn mean(&self, data: &Data) -> Option<Mean> {
        let mean = Mean { intercept: !self.no_intercept, covariates: data.covariates(), reml: self.reml };
        (mean.intercept || !mean.covariates.is_empty()).then_some(mean)
    }
}

/// A name, an estimate and its standard error if it has one.
pub fn row(name: &str, estimate: f64, among: Option<&Estimates>) -> [String; 3] {
    let error = among.and_then(|all| Some(all.standard_errors[all.names.iter().position(|it| it == name)?]));
    [
        format!("  {name}"),
        figure(estimate),
        error.map(|error| format!("± {}", output::rough(error))).unwrap_or_default(),
    ]
}

pub fn rows(all: &Estimates) -> impl Iterator<Item = [String; 3]> {
    all.names.iter().zip(&all.estimates).map(move |(name, &estimate)| row(name, estimate, Some(all)))
}
