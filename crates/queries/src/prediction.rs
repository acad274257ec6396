//! Predictions at new sites, from what kriging measured.

use check::{Checked, Sums};
use covariance::{Design, MAX_LEVELS, too_many_sites};
use geometry::{Columns, DataError, Dataset, Sites, TIME};
use itertools::Itertools;
use problem::request::{Draws, Request};
use problem::setup::Setup;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed};

use super::loose::allowed_error;

/// The most new sites that a request may list. More are stored as a dataset.
pub const MAX_NEW_SITES: usize = 4096;

/// Kriging at new sites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Prediction {
    /// The best linear unbiased predictor at each.
    pub mean: Vec<f64>,
    /// Its mean squared error for the field, without the nugget. For a site that is left out, that of its measurement.
    pub variance: Vec<f64>,
    /// The [summaries](problem::summaries::Summaries) that were asked for, and those two on the scale of any transformation; by name.
    pub further: Vec<(String, Vec<f64>)>,
    /// The draws at each site in turn, if any were asked for.
    pub draws: Vec<f64>,
    /// A bound on the absolute error of every mean.
    pub mean_error_bound: f64,
    /// The same of every variance.
    pub variance_error_bound: f64,
    /// What the user should know before trusting these numbers, a sentence or two each.
    pub warnings: Vec<String>,
    /// Whether the draws must not be used for the error of a mean over several times.
    pub withholds_period_errors: bool,
    /// If rows were left out singly: whether so many share a site that whole sites should be left out too.
    pub sites_repeat: bool,
    /// If whole sites were left out, the two bounds are zero and mean nothing.
    pub is_unbounded: bool,
}

impl Prediction {
    /// Says so if it has draws at several times, from a model in which nothing lasts at the sites of a panel. Means of such draws
    /// over a period vary far too little.
    pub fn doubting_periods(mut self, request: &Request, dataset: &Dataset) -> Self {
        let times = request.predict.as_ref().and_then(|new| new.0.get(TIME));
        let is_at_risk = request.draws.count > 0
            && request.model.effect_variance().is_none()
            && !request.forgoes_effects
            && times.is_some_and(|times| !times.iter().all_equal());
        match is_at_risk.then(|| dataset.marked().series_in_panel()).flatten() {
            None | Some(..=1) => {}
            Some(..=MAX_LEVELS) => self.warnings.push(
                "the data return to their sites, but nothing lasts at a site in this model, so a mean over a period looks \
                 far surer than it is; fit again, which gives each site an effect, or set `effects` to `none`"
                    .into(),
            ),
            Some(series) => {
                self.warnings.push(too_many_sites(series));
                self.withholds_period_errors = true;
            }
        }
        self
    }

    pub(super) fn push(&mut self, mean: f64, variance: f64, [mean_error, variance_error]: [f64; 2]) {
        self.mean.push(mean);
        self.variance.push(variance);
        self.mean_error_bound = self.mean_error_bound.max(mean_error);
        self.variance_error_bound = self.variance_error_bound.max(variance_error);
    }
}

/// New sites, ready to predict at.
pub struct Targets {
    /// Placed as the dataset's are.
    pub sites: Sites,
    /// See [`Design::extend`].
    trend: Sealed<Vec<Vec<f64>>>,
    /// The [level](Dataset::levels_of) of each, if the model has random effects.
    levels: Sealed<Vec<u32>>,
}

impl Intact for Targets {
    fn is_intact(&self) -> bool {
        self.sites.is_intact() && self.trend.is_intact() && self.levels.is_intact()
    }
}

impl Targets {
    /// Reads the new sites' columns, and checks them against the dataset and its mean.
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
        let levels = if design.levels() > 0 { dataset.levels_of(columns)? } else { Vec::new() };
        Ok(Self { sites, trend: design.extend(columns)?.into(), levels: levels.into() })
    }

    /// What the data's vectors would be at a new site whose value is zero.
    pub fn trend(&self, setup: &Setup, site: usize) -> Vec<f64> {
        let mut trend: Vec<f64> = self.trend.iter().map(|vector| vector[site]).collect();
        trend[0] /= setup.unit();
        let indicators = (0..setup.effects.levels as u32).map(|level| f64::from(level == self.levels[site]));
        trend.splice(1..1, indicators);
        trend
    }

    /// The level of a new site, if that is not among the data's. Its effect is then independent of all the data.
    pub fn unseen_level(&self, setup: &Setup, site: usize) -> Option<u32> {
        self.levels.get(site).copied().filter(|&level| level as usize >= setup.effects.levels)
    }

    /// The variance at a new site before any data, but for a level that the data has: the doubt about the mean includes that.
    pub fn sill(&self, setup: &Setup, site: usize) -> f64 {
        setup.covariance.at_squared_distance(0.0)
            + self.unseen_level(setup, site).map_or(0.0, |_| setup.effects.variance)
    }

    /// For each new site, the first that is listed with the same place, covariates and level.
    pub fn first_copies(&self) -> Vec<usize> {
        let key = |site: usize| {
            let place = self.sites.placed(site).into_iter().flat_map(|x| [x.hi, x.lo]);
            let place = place.chain(self.levels.get(site).map(|&level| f64::from(level)));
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
            let one = checked.predict(site, &self.trend(setup, index), self.sill(setup, index));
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
