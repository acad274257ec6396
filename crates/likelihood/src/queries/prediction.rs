//! Predictions at new sites, from what kriging measured.

use covariance::Design;
use geometry::{Columns, DataError, Dataset, Sites};
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed};

use super::map::allowed_error;
use crate::check::{Checked, Sums};
use crate::request::Draws;
use crate::setup::Setup;

/// The most new sites that a request may list. More are stored as a dataset.
pub const MAX_NEW_SITES: usize = 4096;

/// Kriging at new sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prediction {
    /// The best linear unbiased predictor at each.
    pub mean: Vec<f64>,
    /// Its mean squared error for the field, without the nugget. For a site that is left out, that of its measurement.
    pub variance: Vec<f64>,
    /// The draws at each site in turn, if any were asked for.
    pub draws: Vec<f64>,
    /// A bound on the absolute error of every mean.
    pub mean_error_bound: f64,
    /// The same of every variance.
    pub variance_error_bound: f64,
    /// What the user should know before trusting these numbers, a sentence or two each.
    pub warnings: Vec<String>,
}

impl Prediction {
    pub(super) fn push(&mut self, mean: f64, variance: f64, [mean_error, variance_error]: [f64; 2]) {
        self.mean.push(mean);
        self.variance.push(variance);
        self.mean_error_bound = self.mean_error_bound.max(mean_error);
        self.variance_error_bound = self.variance_error_bound.max(variance_error);
    }
}

/// New sites, ready to predict at.
pub(crate) struct Targets {
    pub sites: Sites,
    /// See [`Design::extend`].
    trend: Sealed<Vec<Vec<f64>>>,
}

impl Intact for Targets {
    fn is_intact(&self) -> bool {
        self.sites.is_intact() && self.trend.is_intact()
    }
}

impl Targets {
    pub fn new(
        dataset: &Dataset,
        design: &Design,
        columns: &Columns,
        draws: Draws,
    ) -> Result<Self, DataError> {
        let sites = dataset.locate(columns)?;
        if draws.count > 0 && sites.is_torn() {
            return Err(DataError::TooLongToDraw);
        }
        Ok(Self { sites, trend: design.extend(columns)?.into() })
    }

    /// What the data's vectors would be at a new site whose value is zero.
    pub fn trend(&self, setup: &Setup, site: usize) -> Vec<f64> {
        let mut trend: Vec<f64> = self.trend.iter().map(|vector| vector[site]).collect();
        trend[0] /= setup.unit();
        trend
    }

    /// For each new site, the first that is listed with the same place and the same covariates.
    pub fn first_copies(&self) -> Vec<usize> {
        let key = |site: usize| {
            let place = self.sites.placed(site).into_iter().flat_map(|x| [x.hi, x.lo]);
            // Adding zero turns -0 into 0.
            place.chain(self.trend.iter().map(move |vector| vector[site])).map(|x| (x + 0.0).to_bits())
        };
        let mut firsts = Vec::from_iter(0..self.sites.len());
        let mut sorted = firsts.clone();
        sorted.sort_by(|&a, &b| key(a).cmp(key(b)));
        for copies in sorted.chunk_by(|&a, &b| key(a).eq(key(b))) {
            copies.iter().for_each(|&site| firsts[site] = copies[0]);
        }
        firsts
    }

    /// The predictions, and the worst ratio of an error to what is allowed. If the factor `may_improve`, its part of each
    /// variance's error is also held to the tolerance of a map, which goes by that variance itself.
    pub fn predict(
        &self,
        setup: &Setup,
        checked: &Checked,
        sums: &Sums,
        may_improve: bool,
    ) -> (Prediction, f64) {
        let (unit, sill) = (setup.unit(), setup.covariance.at_squared_distance(0.0));
        let (mut all, mut excess) = (Prediction::default(), 0.0_f64);
        for (index, site) in sums.kriged.iter().enumerate() {
            let one = checked.predict(site, &self.trend(setup, index), sill);
            let [mean, mean_error] = [one.mean, one.mean_error].map(|scaled| scaled * unit);
            let [variance, variance_error] =
                [one.variance, one.variance_error].map(|scaled| scaled * unit * unit);
            let is_number = (mean + mean_error + variance + variance_error).is_finite();
            excess = excess.max(if is_number { one.excess } else { f64::INFINITY });
            if may_improve {
                excess = excess.max(one.of_factor / allowed_error(one.variance, sill));
            }
            all.push(mean, variance, [mean_error, variance_error]);
        }
        (all, excess)
    }
}
