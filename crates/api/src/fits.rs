//! Fits, and how the cluster is to search.

use covariance::{EFFECT_VARIANCE, Model};
use geometry::{Centre, Marks};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    Effects, Error, Inference, Information, Mean, Meaning, Method, Opaque, Parameters, Precision, Product,
    Transform, invalid, model_named,
};

/// A request to open a fit.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFit {
    /// The id of an uploaded dataset.
    pub dataset: String,
    /// Have the cluster search for the maximum. Without this, the client submits the evaluations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub optimize: Option<Optimize>,
}

/// How the cluster should search for the maximum of the likelihood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Optimize {
    /// A name from `GET /v1/covariances`, or several with commas between; `matern` unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    /// Makes the model one for `log(value + shift)`. The `shift` is estimated, unless it is `fixed`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transform: Option<Transform>,
    /// Where to start; the rest is guessed from the data. The first steps are taken on a quick approximation.
    pub start: Parameters,
    /// Parameters to hold at these values.
    pub fixed: Parameters,
    /// Give up the search for the maximum after this many evaluations.
    pub max_evaluations: Option<u32>,
    /// For every evaluation.
    pub precision: Precision,
    /// For every evaluation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    /// For every evaluation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub product: Option<Product>,
    /// For every evaluation.
    pub tile: Option<usize>,
    /// Zero unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    // Gives errors that were a median of 0.9% from the dense ones, for no further evaluation. Off in a bare
    // request, which gets only what it names; the shell, Python and R turn it on. Do so whenever the parameters
    // are reported. See journal/decisions/scoring.md.
    /// Report standard errors of the covariance parameters.
    pub standard_errors: bool,
    /// Which information they are from; the expected one unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub information: Option<Information>,
    /// Parameters to find profile likelihood intervals for, with about six more evaluations for each.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub intervals: Vec<String>,
    /// The confidence level of those; 0.95 unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub level: Option<f64>,
    /// Test by the likelihood ratio whether these parameters have these values. That takes a second search.
    #[serde(skip_serializing_if = "Parameters::is_empty")]
    pub test: Parameters,
    /// A column with a known error variance for each row, which is added to the nugget. Under a `transform`, both are on its scale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noise: Option<String>,
    /// A column of labels. Rows that differ in it are independent, and share the parameters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicate: Option<String>,
    /// A column of labels: rows that agree in it share a random level, of variance `effect_variance`. Or `(site)`, for the rows
    /// at one site; or `none`. Unless it is given, sites that repeat under a covariance in time have effects.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub effects: Option<Effects>,
    /// A column of labels, each of which has a nugget of its own: in rising order `nugget`, `nugget2`, `nugget3` and so on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nugget_by: Option<String>,
    /// How many labels that column has, once a search has counted them.
    #[serde(skip)]
    pub kinds: usize,
    /// Up to four numeric columns whose coefficients vary smoothly over the map, with the variances `slope_variance`,
    /// `slope_variance2` and so on. They vary about zero, unless the columns are among the mean's `covariates` too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slopes: Vec<String>,
    /// The step between the knots of those coefficients, in the units of the range.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub knots: Option<f64>,
    /// Columns that the logarithm of the standard deviation is linear in, each with a parameter `scale_NAME`. One may be `local(KM)`:
    /// the roughness of the values within about that distance.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale: Vec<String>,
    /// The values of those at which the variances are the parameters' own. Their means over the dataset unless given, and 0 for `local`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale_centre: Vec<f64>,
    /// For anisotropy with `lon,lat`: the longitude and latitude at which east and north are taken. The dataset's own
    /// centre unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<[f64; 2]>)]
    pub centre: Option<Centre>,
    /// What to call it in lists, such as its file or its formula. Only the first 200 characters are kept.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// How the client made the dataset from its user's file. The cluster shows this with the fit, and reads only its field
    /// `meaning`, from which it makes the fit's own. It may be nested 32 deep.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub data: Option<Opaque>,
}

impl Optimize {
    /// The model that is searched, with [placeholders](Model::of) for values. It lacks effects and nuggets that only the data can decide on.
    pub fn model(&self) -> Result<Model, Error> {
        let is_named = [&self.start, &self.fixed].iter().any(|it| it.get(EFFECT_VARIANCE.name).is_some());
        let model = model_named(self.covariance.as_deref(), self.transform)?.with_scale(&self.scale);
        let model = model.and_then(|it| it.with_scale_centre(&self.scale_centre)).map_err(invalid)?;
        let model = super::with_slopes(model, &self.slopes, self.knots)?;
        Effects::added_to(self.effects.as_ref(), model.with_kinds(self.kinds).map_err(invalid)?, is_named)
    }

    /// What it says about the rows.
    pub fn marks(&self) -> Marks {
        Marks {
            checks_labels: false,
            noise: self.noise.clone(),
            replicate: self.replicate.clone(),
            effects: Effects::column(self.effects.as_ref()),
            nugget_by: self.nugget_by.clone(),
            slopes: self.slopes.clone(),
            knots: self.knots.unwrap_or(0.0),
            scale: self.scale.clone(),
            new_replicates: false,
            unordered_replicates: false,
            centre: self.centre,
        }
    }
}

/// Where a fit stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FitState {
    /// It takes evaluations from its owner.
    Open,
    /// The cluster is searching for the maximum.
    Running,
    /// The search has ended with an estimate.
    Done,
    /// The search has ended without one.
    Failed,
    /// Its owner cancelled it.
    Cancelled,
}

/// An ordered series of evaluations on one dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fit {
    /// Its name in paths.
    pub id: String,
    /// The id of its dataset.
    pub dataset: String,
    /// The number of sites.
    pub n: u64,
    /// The name on the token that opened it.
    pub owner: String,
    /// What the request had as `optimize.name`. Only a list has this, and `created`: neither is part of a result.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// When it was opened, in seconds since 1970 on the cluster's clock. That never goes back, so it may be ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub created: Option<u64>,
    /// Where it stands.
    pub state: FitState,
    /// How many evaluations were submitted.
    pub evaluations: u64,
    /// How many of them are final.
    pub ended: u64,
    /// The covariance that `parameters` belong to, unless that is `matern`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    /// Their transform, if they have one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transform: Option<Transform>,
    /// The column with known error variances, if the search has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noise: Option<String>,
    /// The same of the column with the labels of replicates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicate: Option<String>,
    /// What the request had as `optimize.effects`. Without it, an `effect_variance` is that of the sites.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub effects: Option<Effects>,
    /// The column whose labels have a nugget each, if the search has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nugget_by: Option<String>,
    /// The columns whose coefficients vary over the map, if the search has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub slopes: Vec<String>,
    /// The step between their knots.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub knots: Option<f64>,
    /// The terms of its scale, if the search has one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale: Vec<String>,
    /// Once it is done: their values where the scale is 1. Give it to evaluations of this model on other rows.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale_centre: Vec<f64>,
    /// For anisotropy with `lon,lat`: where `angle` is measured. Give it to evaluations of this model on other rows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<[f64; 2]>)]
    pub centre: Option<Centre>,
    /// What the request had as `optimize.data`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub data: Option<Opaque>,
    /// The estimate once it is done; until then, the best point so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parameters: Option<Parameters>,
    /// The log-likelihood at `parameters`. A fit that has ended has none if it could not be vouched for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loglik: Option<f64>,
    /// Once it is done: whether the optimizer met its tolerance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub converged: Option<bool>,
    /// Once it is done: what `parameters` mean. Keep it with them, for `POST /v1/transfers`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meaning: Option<Meaning>,
    /// The mean that was asked for and, once it is done, coefficients, standard errors and AIC.
    #[serde(flatten)]
    pub inference: Inference,
    /// What to know before trusting the estimate.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// While it is running: its turn, its starting point or, if asked for singly, what holds up its oldest unfinished evaluation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// While it is running: the `notice` of its oldest unfinished evaluation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notice: Option<String>,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
}

impl Meaning {
    /// The record of a finished fit: this declaration, completed by what the cluster knows.
    pub fn of(self, fit: &Fit) -> Self {
        Self {
            covariance: fit.covariance.clone(),
            transform: fit.transform,
            centre: fit.centre,
            scale: fit.scale.clone(),
            scale_centre: fit.scale_centre.clone(),
            noise: self.noise.or_else(|| fit.noise.clone()),
            replicate: self.replicate.or_else(|| fit.replicate.clone()),
            nugget_by: self.nugget_by.or_else(|| fit.nugget_by.clone().filter(|_| self.response.len() < 2)),
            effects: self.effects.or_else(|| Effects::column(fit.effects.as_ref())),
            slopes: if self.slopes.is_empty() { fit.slopes.clone() } else { self.slopes },
            knots: fit.knots,
            converged: fit.converged,
            ..self
        }
    }
}

/// The fits that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fits {
    /// Oldest first.
    pub fits: Vec<Fit>,
    /// The `from` for the rest, if `limit` has cut the list short.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
}

/// A fit that no longer exists.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletedFit {
    /// The name that it had, which is not given out again.
    pub id: String,
}
