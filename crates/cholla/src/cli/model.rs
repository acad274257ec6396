//! The flags that describe a model, and tables of estimates.

use super::output::{self, figure};
use crate::api::{self, Error, Estimates, Mean, Parameters, invalid};

#[derive(clap::Args)]
pub struct ParameterOptions {
    /// The variance of the field
    #[arg(long)]
    variance: Option<f64>,

    /// The distance that scales the correlation; in km for lon,lat
    #[arg(long)]
    range: Option<f64>,

    /// In (0, 10]; 0.5 is the exponential covariance
    #[arg(long)]
    smoothness: Option<f64>,

    /// The variance of the measurement error
    #[arg(long)]
    nugget: Option<f64>,
}

impl ParameterOptions {
    pub const FLAGS: [&str; 4] = ["variance", "range", "smoothness", "nugget"];

    /// For a command that takes the parameters from nowhere else.
    pub fn require(flag: clap::Arg) -> clap::Arg {
        if Self::FLAGS.contains(&flag.get_id().as_str()) { flag.required(true) } else { flag }
    }

    /// Whether any was given.
    pub fn any(&self) -> bool {
        self.variance.or(self.range).or(self.smoothness).or(self.nugget).is_some()
    }

    /// All four, if they were given and are valid.
    pub fn all(&self) -> Result<api::Parameters, Error> {
        let Self {
            variance: Some(variance),
            range: Some(range),
            smoothness: Some(smoothness),
            nugget: Some(nugget),
        } = *self
        else {
            return Err(invalid("give --variance, --range, --smoothness and --nugget"));
        };
        let parameters = Parameters { variance, range, smoothness, nugget };
        covariance::Model::from(parameters).validate().map_err(invalid)?;
        Ok(parameters)
    }

    pub fn or(&self, defaults: Parameters) -> Parameters {
        Parameters {
            variance: self.variance.unwrap_or(defaults.variance),
            range: self.range.unwrap_or(defaults.range),
            smoothness: self.smoothness.unwrap_or(defaults.smoothness),
            nugget: self.nugget.unwrap_or(defaults.nugget),
        }
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "The mean")]
pub struct MeanOptions {
    /// Give the mean a constant term [default, except for `loglik` with none of these flags]
    #[arg(long, conflicts_with = "no_intercept")]
    intercept: bool,

    /// Leave the constant term out; with no covariates, the mean is zero
    #[arg(long)]
    no_intercept: bool,

    /// Columns of the data that the mean is linear in
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    covariates: Vec<String>,

    /// Use the restricted likelihood, which allows for the coefficients being estimated
    #[arg(long)]
    reml: bool,
}

impl MeanOptions {
    /// Whether any of the flags was given.
    pub fn any(&self) -> bool {
        self.intercept || self.no_intercept || self.reml || !self.covariates.is_empty()
    }

    /// Nothing for a zero mean.
    pub fn mean(&self) -> Option<Mean> {
        let covariates = self.covariates.iter().map(|name| name.trim().into()).collect();
        let mean = Mean { intercept: !self.no_intercept, covariates, reml: self.reml };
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
