//! The scores of a validation, for every client. They take one pass over the rows, and little memory.

use std::collections::BTreeMap;
use std::f64::consts::{PI, SQRT_2, TAU};

use api::{Error, GroupScores, Prediction, RowsAside, Scores};
use covariance::{Marginal, Model, SHOW_SPREAD};

use crate::chi_squared;

/// Rows are set aside if their known noise is this many times the variance of all the less noisy rows.
const GAP: f64 = 100.0;
/// Where the noise rises with no such gap, it is this many times more than the variance of their values alone.
const GRADUAL: f64 = 100.0;
/// If those rows are fewer than one in this many, they may vary so little by chance, and the gap must be wider. So it must if they
/// do not vary at all.
const FEW: f64 = 20.0;
const WIDER_GAP: f64 = 1e6;
/// Rows whose mean squared z is at least this are really about as noisy as they are said to be.
const REALLY_NOISY: f64 = 0.1;
/// They are more likely a cheap kind of sensor than set aside, so the gap must be this wide.
const GAP_IF_REALLY_NOISY: f64 = 1e4;

/// The most groups that get scores of their own.
pub const MOST_GROUPS: usize = 10_000;

/// A measurement, and its prediction from other data.
#[derive(Clone, Copy)]
pub struct Held {
    /// In its own units.
    pub value: f64,
    /// That of the measurement. Its variance is infinite if the other data do not determine the mean.
    pub predicted: Marginal,
}

impl Held {
    /// Each of the `values`, with what this model has `found` for it.
    pub fn all(values: impl IntoIterator<Item = f64>, found: &Prediction, model: &Model) -> Vec<Self> {
        let (locations, spreads) = match model.shift() {
            Some(_) => (&found.log_mean, &found.log_variance),
            None => (&found.mean, &found.variance),
        };
        let held = |(value, &location, &spread)| Self {
            value,
            predicted: Marginal { location, spread, shift: model.shift() },
        };
        itertools::izip!(values, locations, spreads).map(held).collect()
    }

    /// The residual in standard errors, on the scale where the model is Gaussian.
    pub fn z(self) -> f64 {
        self.predicted.standardized(self.value)
    }

    /// Whether the other data determine its prediction.
    pub fn is_predicted(self) -> bool {
        self.predicted.variance().is_finite() && self.z().is_finite()
    }

    /// For a lognormal prediction it is that of Baran and Lerch (2015).
    fn crps(self) -> f64 {
        let below = |z: f64| libm::erfc(-z / SQRT_2) / 2.0;
        let (z, deviation) = (self.z(), self.predicted.spread.sqrt());
        let sign = 2.0 * below(z) - 1.0;
        let Some(shift) = self.predicted.shift else {
            return deviation * (z * sign + 2.0 * libm::exp(-z * z / 2.0) / TAU.sqrt() - PI.sqrt().recip());
        };
        let tails = below(z - deviation) - below(-deviation / SQRT_2);
        (self.value + shift) * sign - 2.0 * (self.predicted.mean() + shift) * tails
    }
}

/// The sums that the scores of a set of rows are made from.
pub struct Tally {
    level: f64,
    /// The half width of the intervals, in standard errors.
    half: f64,
    /// By the binary exponent of the rows' known noise, since only all the rows tell which are set aside.
    bins: BTreeMap<u64, Sums>,
    groups: BTreeMap<String, Sums>,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    rows: usize,
    least_noise: f64,
    most_noise: f64,
    /// Of the values on the scale where the model is Gaussian: their mean, and the sum of their squares about it.
    mean: f64,
    squares: f64,
    /// How many of the rows are predicted.
    predicted: usize,
    /// Over those: the logarithm of the prediction's variance without the known noise.
    log_variances: f64,
    /// And the squared error, the absolute error, the CRPS, the interval score, coverage, the error and the squared z.
    scores: [f64; 7],
}

impl Sums {
    fn joined(self, other: Self) -> Self {
        if self.rows == 0 {
            return other;
        }
        let (step, share) = (other.mean - self.mean, other.rows as f64 / (self.rows + other.rows) as f64);
        Self {
            rows: self.rows + other.rows,
            least_noise: self.least_noise.min(other.least_noise),
            most_noise: self.most_noise.max(other.most_noise),
            mean: self.mean + step * share,
            squares: self.squares + other.squares + step * step * share * self.rows as f64,
            predicted: self.predicted + other.predicted,
            log_variances: self.log_variances + other.log_variances,
            scores: std::array::from_fn(|nth| self.scores[nth] + other.scores[nth]),
        }
    }

    /// The variance that a noise must be far above to set a row aside from these rows. Nothing if they show none.
    fn variance(&self) -> Option<f64> {
        // The most precise rows may be those with the least values. Their predictions still show how the field varies.
        let of_predictions = libm::exp(self.log_variances / self.predicted as f64);
        let signal = of_predictions.max(self.squares / self.rows as f64);
        let variance = (self.most_noise + signal).min(GRADUAL * (self.least_noise + signal));
        (signal > 0.0).then_some(variance)
    }

    fn shows_spread(&self) -> bool {
        self.rows >= SHOW_SPREAD && self.squares > 0.0
    }

    fn scores_of_group(&self) -> GroupScores {
        let [squared_error, _, crps, interval_score, coverage, _, mean_squared_z] =
            self.scores.map(|sum| sum / self.predicted as f64);
        GroupScores {
            n: self.predicted,
            rmse: squared_error.sqrt(),
            crps,
            interval_score,
            coverage,
            mean_squared_z,
        }
    }

    fn are_really_noisy(&self) -> bool {
        let [.., squared_z] = self.scores;
        squared_z > REALLY_NOISY * self.predicted as f64
    }
}

impl Tally {
    /// For intervals that have this probability.
    pub fn new(level: f64) -> Self {
        Self {
            level,
            half: chi_squared::quantile(level).sqrt(),
            bins: BTreeMap::new(),
            groups: BTreeMap::new(),
        }
    }

    /// Adds a row that has this known `noise`.
    pub fn add(&mut self, held: Held, noise: f64) {
        let sums = self.sums_of(held, noise);
        let bin = self.bins.entry(noise.abs().to_bits() >> (f64::MANTISSA_DIGITS - 1)).or_default();
        *bin = bin.joined(sums);
    }

    /// Counts a row that is not set aside in the group with this `label` too.
    pub fn add_to_group(&mut self, held: Held, label: &str) -> Result<(), Error> {
        let sums = self.sums_of(held, 0.0);
        if let Some(group) = self.groups.get_mut(label) {
            *group = group.joined(sums);
        } else if self.groups.len() < MOST_GROUPS {
            self.groups.insert(label.into(), sums);
        } else {
            return Err(Self::too_many_groups());
        }
        Ok(())
    }

    /// The refusal of more than [`MOST_GROUPS`].
    pub fn too_many_groups() -> Error {
        api::invalid(format!(
            "`by` may have up to {MOST_GROUPS} levels; cut a measured column into bands first"
        ))
    }

    /// Whether a row's interval has its value. Nothing if it has no prediction.
    pub fn covers(&self, held: Held) -> Option<bool> {
        held.is_predicted().then(|| held.z().abs() <= self.half)
    }

    fn sums_of(&self, held: Held, noise: f64) -> Sums {
        let Held { value, predicted } = held;
        let (noise, z) = (noise.abs(), held.z());
        let gaussian = predicted.shift.map_or(value, |shift| libm::log(value + shift));
        let mut sums =
            Sums { rows: 1, least_noise: noise, most_noise: noise, mean: gaussian, ..Sums::default() };
        if let Some(is_covered) = self.covers(held) {
            let error = value - predicted.mean();
            let [lower, upper] = [-self.half, self.half].map(|z| predicted.quantile(z));
            let interval =
                upper - lower + 2.0 / (1.0 - self.level) * (lower - value).max(value - upper).max(0.0);
            sums.predicted = 1;
            sums.log_variances = libm::log((predicted.spread - noise).max(f64::MIN_POSITIVE));
            sums.scores =
                [error * error, error.abs(), held.crps(), interval, is_covered.into(), error, z * z];
        }
        sums
    }

    /// Of the rows so far, but for those that are set aside: all from the first noise that is far above the rows below it.
    pub fn scores(&self) -> Scores {
        let all: usize = self.bins.values().map(|bin| bin.rows).sum();
        let (mut sound, mut set_aside) = (Sums::default(), None);
        for (nth, &bin) in self.bins.values().enumerate() {
            let is_far_above = |variance: f64| {
                let are_few = FEW * (sound.rows as f64) < all as f64;
                let least_gap = if are_few || !sound.shows_spread() { WIDER_GAP } else { GAP };
                // Beside dry days, the wet ones may be any number of times noisier.
                let limit =
                    GAP_IF_REALLY_NOISY * if sound.shows_spread() { variance } else { bin.least_noise };
                let doubtful = self.bins.values().skip(nth).take_while(|it| it.least_noise <= limit);
                bin.least_noise > least_gap * variance
                    && !doubtful.copied().fold(Sums::default(), Sums::joined).are_really_noisy()
            };
            if sound.variance().is_some_and(is_far_above) {
                set_aside = Some(RowsAside { rows: all - sound.rows, least_noise: bin.least_noise });
                break;
            }
            sound = sound.joined(bin);
        }
        let [squared_error, mae, crps, interval_score, coverage, bias, mean_squared_z] =
            sound.scores.map(|sum| sum / sound.predicted as f64);
        let (sites, rmse, level) = (sound.predicted, squared_error.sqrt(), self.level);
        let by = self.groups.iter().map(|(label, sums)| (label.clone(), sums.scores_of_group())).collect();
        Scores {
            sites,
            rmse,
            mae,
            crps,
            interval_score,
            coverage,
            level,
            bias,
            mean_squared_z,
            set_aside,
            by,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 200 rows are set aside, whose values have a variance of a half and whose predictions have one of 1.
    fn set_aside(noise: impl Fn(i32) -> f64) -> usize {
        let mut tally = Tally::new(0.95);
        for row in 0..200 {
            let predicted = Marginal { location: 1e9, spread: 1.0 + noise(row), shift: None };
            tally.add(Held { value: 1e9 + f64::from(row).sin(), predicted }, noise(row));
        }
        let scores = tally.scores();
        assert_eq!(scores.sites + scores.set_aside.map_or(0, |it| it.rows), 200);
        200 - scores.sites
    }

    #[test]
    fn only_a_noise_far_above_what_the_other_rows_show_sets_rows_aside() {
        assert_eq!(set_aside(|row| if row < 5 { 1e3 * f64::from(row + 1) } else { 0.0 }), 5);
        assert_eq!(set_aside(|row| if row < 195 { 1e100 } else { 0.1 }), 195);
        assert_eq!(set_aside(|_| 1e6), 0);
        assert_eq!(set_aside(|row| if row < 50 { 20.0 } else { 1e-9 }), 0);
        assert_eq!(set_aside(|row| if row < 195 { 1e3 } else { 0.0 }), 0);
        // From the first power of two above 10,000.
        assert_eq!(set_aside(|row| 1.2_f64.powi(row - 100)), 46);
    }
}
