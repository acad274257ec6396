//! Mean models, standard errors and predictions.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use super::{Interval, RatioTest};

/// A mean that is linear in columns of the data. Its coefficients are profiled out of the likelihood.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Mean {
    /// Whether it has a constant term; true unless told otherwise.
    pub intercept: bool,
    /// Up to 100 numeric columns, by name.
    pub covariates: Vec<String>,
    // Allows for what the fitted mean absorbs: with a linear trend on 100 sites, plain likelihood ratios
    // rejected the true range or variance in 31 to 33% of datasets, and restricted ones were right. (Tests now
    // correct for that; the estimates keep the bias.) Off, since restricted likelihoods of different means
    // cannot be compared. Turn it on if the mean has a trend or many terms. See journal/bugs/absorbed-field.md
    // and journal/decisions/mean-model.md.
    /// Use the restricted likelihood.
    pub reml: bool,
}

impl Default for Mean {
    fn default() -> Self {
        Self { intercept: true, covariates: Vec::new(), reml: false }
    }
}

impl Mean {
    /// The terms of a mean that may have been left out.
    pub fn model(mean: Option<&Self>) -> covariance::Mean {
        let terms =
            |it: &Self| covariance::Mean { intercept: it.intercept, covariates: it.covariates.clone() };
        mean.map(terms).unwrap_or_default()
    }
}

/// Some estimates and their uncertainty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Estimates {
    /// What is estimated. The other fields are in this order.
    pub names: Vec<String>,
    /// The estimates.
    pub estimates: Vec<f64>,
    /// The roots of the diagonal of `covariance`.
    pub standard_errors: Vec<f64>,
    /// Of the estimates, row by row.
    pub covariance: Vec<Vec<f64>>,
}

impl Estimates {
    /// Works out the standard errors.
    pub fn new(names: Vec<String>, estimates: Vec<f64>, covariance: Vec<Vec<f64>>) -> Self {
        let standard_errors = covariance.iter().enumerate().map(|(index, row)| row[index].sqrt()).collect();
        Self { names, estimates, standard_errors, covariance }
    }

    /// All but the one in this place.
    pub fn without(&self, place: usize) -> Self {
        fn others<T: Clone>(all: &[T], place: usize) -> Vec<T> {
            [&all[..place], &all[place + 1..]].concat()
        }
        let covariance = others(&self.covariance, place).iter().map(|row| others(row, place)).collect();
        Self::new(others(&self.names, place), others(&self.estimates, place), covariance)
    }
}

/// The curvature of the log-likelihood that standard errors are taken from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Information {
    /// Fisher's, which the search has anyway.
    #[default]
    Expected,
    // Follows the curvature of these very data, which differs from Fisher's where the model fits badly. That
    // gain was not measured. Off, since Fisher's costs no evaluation. Turn it on if the model is in doubt. See
    // journal/decisions/scoring.md.
    /// That of these data, from two more evaluations for each parameter.
    Observed,
}

/// What a finished fit says about its model, besides the parameters.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Inference {
    /// The mean that was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// The mean's coefficients, with standard errors that take the covariance parameters as known.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coefficients: Option<Estimates>,
    /// The covariance parameters that are free and not on a bound, with their standard errors.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uncertainty: Option<Estimates>,
    /// Which information those are from.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub information: Option<Information>,
    /// The number of free covariance parameters and coefficients.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub degrees_of_freedom: Option<u64>,
    /// Under a transform, `loglik` has the Jacobian of every row, even of those that REML uses up or a huge noise sets aside.
    /// Adding this takes their part out. That sum is what the fit maximizes, and what to compare fits by.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub surplus: Option<f64>,
    /// Akaike's criterion. With REML, it only compares fits that have the same mean.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aic: Option<f64>,
    /// On the error of the fit's `loglik`, relative to its size. It is at most 1e-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_bound: Option<f64>,
    /// The profile likelihood intervals that were asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub intervals: Vec<Interval>,
    /// The likelihood-ratio test, if one was asked for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub test: Option<RatioTest>,
    /// What to print beside the coefficients, such as that a standard error may be too small.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
}

impl Inference {
    /// Akaike's criterion, if the fit has this `loglik`.
    pub fn aic_at(&self, loglik: f64) -> f64 {
        2.0 * (self.degrees_of_freedom.unwrap_or(0) as f64 - loglik - self.surplus.unwrap_or(0.0))
    }
}

/// Up to 4,096 new sites: a column for each coordinate and each covariate, named as in the dataset.
pub type NewSites = BTreeMap<String, Vec<f64>>;

/// Reads new sites, and refuses a column that is given twice. A plain map would keep the last.
pub(super) fn distinct_columns<'de, D: Deserializer<'de>>(from: D) -> Result<Option<NewSites>, D::Error> {
    from.deserialize_option(DistinctColumns)
}

struct DistinctColumns;

impl<'de> Visitor<'de> for DistinctColumns {
    type Value = Option<NewSites>;

    fn expecting(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("a map")
    }

    fn visit_none<E>(self) -> Result<Self::Value, E> {
        Ok(None)
    }

    fn visit_some<D: Deserializer<'de>>(self, from: D) -> Result<Self::Value, D::Error> {
        from.deserialize_map(self)
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Self::Value, M::Error> {
        let mut sites = NewSites::new();
        while let Some((name, column)) = map.next_entry::<String, _>()? {
            if sites.contains_key(&name) {
                return Err(de::Error::custom(format_args!("column `{name}` is given twice")));
            }
            sites.insert(name, column);
        }
        Ok(Some(sites))
    }
}

/// What a prediction's interval is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum IntervalOf {
    /// For the field itself.
    Field,
    /// For a new measurement, which has the nugget too.
    Measurement,
}

/// JSON has no infinity, so such a bound is left out.
fn no_bound() -> f64 {
    f64::INFINITY
}

fn is_no_bound(bound: &f64) -> bool {
    *bound == no_bound()
}

/// Sets of new sites, such as the cells of a town or the days of one cell.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Regions {
    /// New sites that have the same number in this column are one region. Those with a negative one are in none.
    pub column: String,
    /// A column with each site's weight, such as its population; all are 1 unless given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weights: Option<String>,
    /// Also predict this weighted percentile, from 0 to 100, of each region's values.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub percentile: Option<f64>,
}

impl From<Regions> for likelihood::Regions {
    fn from(Regions { column, weights, percentile }: Regions) -> Self {
        Self { column, weights, percentile }
    }
}

/// Kriging at new sites, in their order. It is in the value's own units, also under a transform.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Prediction {
    /// The expected value of the field, given the data. Without a transform, that is the best linear unbiased predictor.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub mean: Vec<f64>,
    /// Its mean squared error for the field. Without a transform, add the nugget for a new measurement. For rows that are left out it is
    /// that of the measurement already.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub variance: Vec<f64>,
    /// The lower end of the `interval`, if one was asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lower: Vec<f64>,
    /// Its upper end.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upper: Vec<f64>,
    /// The chance of being above the `limit`, if one was given.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exceedance: Vec<f64>,
    /// Under a transform: the mean of `log(value + shift)`, which is normal.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_mean: Vec<f64>,
    /// Its variance. The nugget and any known noise are on this scale.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub log_variance: Vec<f64>,
    /// For new sites under a `scale`: what multiplies the standard deviations there. A new measurement has the nugget times its square.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub scale: Vec<f64>,
    /// With `predict_at` or `draws`, and for rows that are left out, all those are columns of a CSV file instead. This is its id among
    /// your datasets, for `GET /v1/datasets/{id}/content`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    /// For a client that has read that file: the draws at each site in turn, which are its further columns.
    #[serde(skip)]
    pub draws: Vec<f64>,
    /// Likewise the columns that only regions have, by name.
    #[serde(skip)]
    pub others: Vec<(String, Vec<f64>)>,
    /// No mean is further than this from the exact one. With `leave_sites_out` there is no such bound.
    #[serde(default = "no_bound", skip_serializing_if = "is_no_bound")]
    pub mean_error_bound: f64,
    /// The same of the variances.
    #[serde(default = "no_bound", skip_serializing_if = "is_no_bound")]
    pub variance_error_bound: f64,
    /// With `leave_one_out`: true if a fifth of the rows or more repeat a site. Only `leave_sites_out` then shows how well the
    /// model predicts at a new site.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub sites_repeat: bool,
    /// What to know before trusting the variances or the draws.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// True if the draws must not be used for the error of a mean over several times. A warning says why.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub withholds_period_errors: bool,
}

impl Prediction {
    /// The fields that have a number for each site or are empty, by name, in the order of a file's columns.
    pub fn columns_mut(&mut self) -> [(&'static str, &mut Vec<f64>); 8] {
        [
            ("mean", &mut self.mean),
            ("variance", &mut self.variance),
            ("lower", &mut self.lower),
            ("upper", &mut self.upper),
            ("exceedance", &mut self.exceedance),
            ("log_mean", &mut self.log_mean),
            ("log_variance", &mut self.log_variance),
            ("scale", &mut self.scale),
        ]
    }

    /// One of those, or else one of the [others](Self::others), which is added if it is new.
    pub fn column_mut(&mut self, name: &str) -> &mut Vec<f64> {
        if let Some(nth) = self.columns_mut().iter().position(|column| column.0 == name) {
            return self.columns_mut().into_iter().nth(nth).expect("it was just found").1;
        }
        let nth = self.others.iter().position(|column| column.0 == name).unwrap_or_else(|| {
            self.others.push((name.into(), Vec::new()));
            self.others.len() - 1
        });
        &mut self.others[nth].1
    }
}
