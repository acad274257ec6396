//! Predictions at new sites, from what kriging measured.

use check::{Checked, Sums};
use covariance::{FEW_LEVELS, too_many_sites};
use geometry::{Dataset, TIME};
use itertools::Itertools;
use problem::Targets;
use problem::request::Request;
use problem::setup::Setup;
use serde::{Deserialize, Serialize};

use super::loose::{TOLERANCE, allowed_error};

/// The most new sites that a request may list. More are stored as a dataset.
pub const MAX_NEW_SITES: usize = 4096;

/// The bound on a variance's rounding is a worst case, thousands of times its true error. So it may be this many times what a map allows.
const BLURRED: f64 = 300.0;

/// A prediction by sweeps with the whole factor, and how well its variances are known.
pub struct Swept {
    /// It has a warning if it is blurred.
    pub prediction: Prediction,
    /// The worst ratio of an error to what is allowed.
    pub excess: f64,
    /// Whether some variance is small beside the bound on its rounding, so that more digits are worth their cost.
    pub is_blurred: bool,
}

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
    /// A row of each whole site that is given no prediction, since too much cancelled as it was left out. Those whose values
    /// are farthest from their fit come first.
    pub cancelled: Vec<u32>,
    /// If whole sites were left out: whether some values are grossly off, which can spoil every site.
    pub has_wild_values: bool,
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
            Some(series) if series <= FEW_LEVELS || request.model.is_of_panels() => self.warnings.push(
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

    /// Of all its numbers.
    pub fn checksum(&self) -> u64 {
        tile::checksum_of(self)
    }

    pub(super) fn push(&mut self, mean: f64, variance: f64, [mean_error, variance_error]: [f64; 2]) {
        self.mean.push(mean);
        self.variance.push(variance);
        self.mean_error_bound = self.mean_error_bound.max(mean_error);
        self.variance_error_bound = self.variance_error_bound.max(variance_error);
    }

    /// Those at some `targets` by sweeps. If the factor `may_improve`, its part of each
    /// variance's error is also held to the tolerance of a map, which goes by that variance itself.
    pub fn swept(
        targets: &Targets,
        (setup, sites): (&Setup, usize),
        checked: &Checked,
        sums: &Sums,
        may_improve: bool,
    ) -> Swept {
        let (unit, sill) = (setup.unit(), setup.covariance.at_squared_distance(0.0));
        let (mut all, mut excess, mut blurred) = (Self::default(), 0.0_f64, 0);
        // A variance is at least the noise times its squared weights. So errors in the matrix move it by no larger a share than
        // their norm is of the noise.
        let may_blur = sites as f64 * f64::EPSILON * sill > TOLERANCE * setup.noise.least;
        for (index, site) in sums.kriged.iter().enumerate() {
            let one = checked.predict(site, &targets.trend(setup, index), targets.sill(setup, index));
            let [mean, mean_error] = [one.mean, one.mean_error].map(|scaled| scaled * unit);
            let [variance, variance_error] =
                [one.variance, one.variance_error].map(|scaled| scaled * unit * unit);
            let is_number = (mean + mean_error + variance + variance_error).is_finite();
            excess = excess.max(if is_number { one.excess } else { f64::INFINITY });
            if may_improve {
                excess = excess.max(one.of_factor / allowed_error(one.variance, sill));
            }
            blurred +=
                usize::from(may_blur && one.variance_error > BLURRED * allowed_error(one.variance, sill));
            all.push(mean, variance, [mean_error, variance_error]);
        }
        if blurred > 0 {
            all.warnings.push(format!(
                "at {blurred} of the sites the variance is so small that rounding may have moved it by over 1%, either \
                 way; add `variance_error_bound` to be safe, or raise the nugget"
            ));
        }
        Swept { prediction: all, excess, is_blurred: blurred > 0 }
    }
}
