//! Evaluations, as they are asked for and answered.

use covariance::Model;
use geometry::{Centre, Marks};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::statistics::distinct_columns;
use super::{
    Derivatives, Effects, Error, Estimates, GradientBy, IntervalOf, Mean, Method, NewSites, Parameters,
    Precision, Prediction, Product, Regions, Report, Transform, covariance_of, invalid, with_scale,
};

/// A request for one log-likelihood.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewEvaluation {
    /// A name from `GET /v1/covariances`, or several with commas between; `matern` unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    // Suits values that are skewed to the right: on PM10 in Germany it gains about 7,000 in log-likelihood. Off, since
    // it is another model. Turn it on for concentrations. See journal/decisions/logs.md.
    /// Makes the model one for `log(value + shift)`. That adds the parameter `shift`, which is 0 unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transform: Option<Transform>,
    /// Where to evaluate: a value for every parameter of the covariance.
    pub parameters: Parameters,
    /// Mixed unless told otherwise.
    #[serde(default)]
    pub precision: Precision,
    /// What to try first. Unless given, it is multiscale for a large dataset with no `tile`. All double is
    /// always by Cholesky.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    /// For the multiscale method; the cheaper unless given. Cholesky always takes every entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub product: Option<Product>,
    /// Sites along a tile's side; chosen from the data unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tile: Option<usize>,
    /// The size of the gang; chosen from the data and the load unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nodes: Option<usize>,
    // Shows where a gang's time went. Off, since it is of no use to the answer and takes a node's memory. Turn
    // it on to study a slow evaluation. Its cost was not measured. See journal/decisions/node.md, and journal/decisions/domains.md
    // for a use.
    /// Record a timeline of the tasks.
    #[serde(default)]
    pub trace: bool,
    /// Zero unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// New sites to predict at.
    #[serde(default, deserialize_with = "distinct_columns", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, Vec<f64>>>)]
    pub predict: Option<NewSites>,
    /// Or the id of a dataset whose rows are the new sites, however many. Its values are not read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub predict_at: Option<String>,
    // Makes a map of new values at the same sites several times cheaper. Off, since the answer may then lack its
    // log-likelihood. The shell, Python and R turn it on for every map and validation. See journal/decisions/next-hour.md.
    /// Only the prediction is wanted. It may then take the variances of an earlier one that differed only in the data's values,
    /// and have no `loglik`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub map_only: bool,
    // Validates at every site from one factor, where folds need one each. Off, since it is another question
    // than the likelihood, and cost up to 1.6 evaluations on nine datasets and 2.3 on a tenth. Turn it on to
    // judge a fitted model. See journal/decisions/maps.md.
    /// Or predict each measurement from all the others.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leave_one_out: bool,
    // Finds faulty sensors. Off, since real episodes are flagged too, and each round is an evaluation. Turn it on
    // for sensors that nobody has checked. See journal/decisions/screening.md.
    /// With `leave_one_out`: flag the rows that are this many standard errors off, such as 4, and the stretches of one site's rows that
    /// are half as many again. They are mended before the others are predicted. Adds the column `flagged`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub screen: Option<f64>,
    // Shows how well the model predicts at a new site. Off, since it is another question than the likelihood. Turn
    // it on where sites repeat, as the clients do. See journal/decisions/effects.md.
    /// Or predict each measurement from the rows at other sites, whatever their times and replicates.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leave_sites_out: bool,
    /// Also draw the field at the new sites this many times, jointly and given the data.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draws: Option<usize>,
    /// The same seed gives the same draws; 0 unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
    /// Add the columns `lower` and `upper` to the prediction: a central interval for this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub interval: Option<IntervalOf>,
    /// The probability of that interval; 0.95 unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub level: Option<f64>,
    /// Add the column `exceedance` to the prediction: the chance of being above this, which is in the value's own units.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub limit: Option<f64>,
    /// Reduce the prediction to a row for each region of the new sites. It then has 200 `draws` unless told otherwise, or as
    /// many as the sites allow, and does not return them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub regions: Option<Regions>,
    // Saves an optimizer its finite differences. Off for its cost: 65% more at 100,000 sites, measured before
    // the far field, and about 130% by the whole factor at 9,000. Turn it on for an optimizer of your own; the
    // cluster's search does so itself. See journal/decisions/gradient.md.
    /// Also find the gradient and Fisher's information.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gradient: Option<GradientBy>,
    /// A column with a known error variance for each row, which is added to the nugget. Under a `transform`, both are on its scale.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub noise: Option<String>,
    /// A column of labels. Rows that differ in it are independent, and share the parameters.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replicate: Option<String>,
    /// A column of labels. Rows that agree in it share a random level, of variance `effect_variance`. If that parameter is
    /// given without a column, the rows at one site do. `none` says that the lack of effects is meant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub effects: Option<Effects>,
    /// A column of labels, each of which has a nugget of its own: in rising order `nugget`, `nugget2`, `nugget3` and so on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nugget_by: Option<String>,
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
    // Lets a fold hold a whole replicate. Off, since an unknown label is usually a mistake. Turn it on for
    // cross-validation, as the clients do. Nothing was measured. See journal/decisions/schema.md.
    /// Let new sites have labels that the data lacks, as those of a fold may. Each is a further independent replicate.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub new_replicates: bool,
    // Keeps a screening from taking `April` for the month before `August`. Off, since labels mostly have an order. Turn it
    // on where they have none, as the clients do. See journal/bugs/screening-by-letters.md.
    /// With `screen`: the labels of the replicates do not give their order in time, so no stretch spans two of them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unordered_replicates: bool,
    /// For anisotropy with `lon,lat`: the longitude and latitude at which east and north are taken. The dataset's own
    /// centre unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<[f64; 2]>)]
    pub centre: Option<Centre>,
}

impl NewEvaluation {
    /// The likelihood with this mean, and every choice left to the cluster.
    pub fn new(
        model: &Model,
        Marks { noise, replicate, effects, nugget_by, slopes, knots, new_replicates, centre, .. }: Marks,
        mean: Option<Mean>,
        precision: Precision,
    ) -> Self {
        Self {
            covariance: covariance_of(model),
            transform: Transform::of(model),
            parameters: model.into(),
            precision,
            method: None,
            product: None,
            tile: None,
            nodes: None,
            trace: false,
            mean,
            predict: None,
            predict_at: None,
            map_only: false,
            leave_one_out: false,
            screen: None,
            leave_sites_out: false,
            draws: None,
            seed: None,
            interval: None,
            level: None,
            limit: None,
            regions: None,
            gradient: None,
            noise,
            replicate,
            effects: effects.map(Effects::Column),
            nugget_by,
            knots: (!slopes.is_empty()).then_some(knots),
            slopes,
            scale: model.scale_terms().map(Into::into).collect(),
            scale_centre: model.scale_centre().to_vec(),
            new_replicates,
            unordered_replicates: false,
            centre,
        }
    }

    /// What it says about the rows.
    pub fn marks(&self) -> Marks {
        Marks {
            noise: self.noise.clone(),
            replicate: self.replicate.clone(),
            effects: Effects::column(self.effects.as_ref()),
            nugget_by: self.nugget_by.clone(),
            slopes: self.slopes.clone(),
            knots: self.knots.unwrap_or(0.0),
            scale: self.scale.clone(),
            new_replicates: self.new_replicates,
            unordered_replicates: self.unordered_replicates,
            centre: self.centre,
            checks_labels: false,
        }
    }

    /// Its covariance and parameters, if they are valid.
    pub fn model(&self) -> Result<Model, Error> {
        let given = self.parameters.model(self.covariance.as_deref(), self.transform)?;
        let model = Effects::added_to(self.effects.as_ref(), given, given.effect_variance().is_some())?;
        let model = super::with_slopes(model, &self.slopes, self.knots)?;
        let model = model.with_all(Parameters::from(&given).iter()).map_err(invalid)?;
        with_scale(model, &self.scale, &self.scale_centre)
    }
}

/// Where an evaluation stands. It is not final until all earlier ones of its fit are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It waits for a gang.
    Queued,
    /// It computes, or waits for earlier evaluations of its fit.
    Running,
    /// Final: its answer is recorded.
    Saved,
    /// Final: it has an error and no answer.
    Failed,
}

impl State {
    /// Whether the evaluation will never change again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Saved | Self::Failed)
    }
}

/// One log-likelihood, asked for or answered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Evaluation {
    /// Its place in its fit, from 0.
    pub seq: u64,
    /// Until it is final: what tells it from a later evaluation that gets its `seq` because a recovery has lost this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stamp: Option<u64>,
    /// Where it stands.
    pub state: State,
    /// Its covariance, unless that is `matern`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub covariance: Option<String>,
    /// Its transform, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub transform: Option<Transform>,
    /// Where it is evaluated.
    pub parameters: Parameters,
    /// Its mean, unless that is zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// Within `error_bound` of the exact value. A prediction has neither if this is too near zero to be vouched for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loglik: Option<f64>,
    /// The log-determinant of the covariance matrix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logdet: Option<f64>,
    /// `v' inv(Sigma) v`, of the values less their fitted mean.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quadratic: Option<f64>,
    /// With a transform: the part of `loglik` that is its Jacobian's, `-sum log(value + shift)`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_jacobian: Option<f64>,
    /// Relative to `|loglik|`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_bound: Option<f64>,
    /// With REML: `logdet(X' inv(Sigma) X) - logdet(X'X)`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logdet_information: Option<f64>,
    /// Of the mean, by generalized least squares.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coefficients: Option<Estimates>,
    /// If they were asked for.
    #[serde(flatten)]
    pub derivatives: Derivatives,
    /// At the new sites. Not in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prediction: Option<Prediction>,
    /// What it cost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
    /// Once its nodes have prepared it: the share done, between 0 and 1. It starts again with each `notice`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<f64>,
    /// Until it is final: what holds it up, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// While it is on a dear path: which, the reason, and the time that is left.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notice: Option<String>,
    /// While it runs: the URLs of its nodes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gang: Vec<String>,
}

/// A fit's evaluations.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Evaluations {
    /// In order of `seq`.
    pub evaluations: Vec<Evaluation>,
    /// The `from` for the rest, if `limit` has cut the list short.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
}
