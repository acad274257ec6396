//! Where a search looks for the shift of a model of logarithms. See `journal/decisions/logs.md`.
//!
//! Its coordinate is the logarithm of the *gap*, which is the least value plus the shift. As the gap shrinks to nothing the
//! likelihood grows without limit (Hill, 1963), so the estimate is the peak above a least gap that the data can resolve. As
//! the gap grows the model tends to that of the values themselves, and the likelihood levels off.

use std::sync::Arc;

use api::{Error, Mean, Optimize, invalid};
use covariance::{Design, Logs, Model, NoLogarithm, SHOW_SPREAD, Untransformed};
use geometry::Dataset;
use itertools::{Itertools, izip};
use libm::{exp, log};

use super::surplus::{Heights, Surplus};

/// So many evenly spaced quantiles stand for the values.
const QUANTILES: usize = 49;
/// The least gap, as a share of the step from the least value to the next: if only one row has the least value, and if
/// several have. Such ties are rounded values or a detection limit. A density within half a step of them means nothing.
const LEAST_GAP: [f64; 2] = [1e-3, 0.5];
/// It is also at least this share of the least value, so that a double can tell nearby shifts apart.
const RESOLVED: f64 = 1e-8;
/// The greatest gap, and the greatest that a search starts from, in units of the mean's excess over the least value. At the
/// first of them the logarithm is straight to a hundredth.
const MOST_GAP: [f64; 2] = [100.0, 3.0];
/// A search starts from at least this many times the least gap.
const CLEAR_OF_BOUND: f64 = 2.0;
/// Beyond this share of the gap, two standard errors below the estimate come close to the pole.
const SYMMETRIC: f64 = 0.45;
/// The least value's normal density takes back the rest of what its Jacobian gains. This share is from simulation.
const OF_POLE: f64 = 0.8;
/// With an [allowance](Shifts::allowance) of up to this much, the chi-squared rule holds well enough.
const HARMLESS: f64 = 0.3;
/// The value of a row that is set aside is much nearer to the mean than its noise suggests: the square of that distance is below
/// this share of the noise.
const UNLIKE_ITS_NOISE: f64 = 0.1;
/// Known noise is a squared relative error, and one below 100% may be a sensor's true error.
const LEAST_ASIDE: f64 = 1.0;

/// What the values say of the shift.
#[derive(Clone, Debug)]
pub struct Shifts {
    /// Of the rows that are not set aside.
    lowest: Lowest,
    /// Of all the rows, each of which needs a logarithm.
    lowest_of_all: Lowest,
    quantiles: Arc<[f64]>,
    /// The least and the greatest gap.
    gaps: [f64; 2],
    /// The user's shift, or else a guess. The [scales](super::scales::Scales) of the data are those at this shift.
    pub start: f64,
    /// Nothing if the likelihood is a density of all the rows.
    pub surplus: Option<Arc<Surplus>>,
}

/// The rows that the user has set aside, by a known noise that is far larger than their values show.
struct Aside<'a> {
    column: &'a str,
    /// That column, for the rows that the search has read.
    noise: &'a [f64],
    /// A row with more noise than this is set aside.
    most_sound: f64,
}

impl<'a> Aside<'a> {
    /// Nothing if there are no such rows. It goes by the data alone, so that fits which are compared set the same rows aside.
    fn of(column: &'a str, noise: &'a [f64], logs: &[f64]) -> Option<Self> {
        let trust = covariance::trust(logs, noise, SHOW_SPREAD)?;
        let mean =
            izip!(logs, &trust).map(|(log, weight)| log * weight).sum::<f64>() / trust.iter().sum::<f64>();
        let (sound, mut doubtful): (Vec<_>, Vec<_>) =
            (0..noise.len()).partition(|&row| trust[row] == 1.0 || noise[row] < LEAST_ASIDE);
        let mut most_sound = sound.into_iter().map(|row| noise[row]).fold(0.0, f64::max);
        // Three in four rows are as far out as a true noise says, and few that were set aside. The best cut parts those at a third.
        let vote =
            |&row: &usize| if (logs[row] - mean).powi(2) > UNLIKE_ITS_NOISE * noise[row] { 2 } else { -1 };
        doubtful.sort_by(|&a, &b| noise[a].total_cmp(&noise[b]));
        let mut lead = 0_i64;
        for alike in doubtful.chunk_by(|&a, &b| noise[a] == noise[b]) {
            lead += alike.iter().map(vote).sum::<i64>();
            if lead > 0 {
                (most_sound, lead) = (most_sound.max(noise[alike[0]]), 0);
            }
        }
        let least_aside = noise.iter().copied().filter(|&it| it > most_sound).reduce(f64::min)?;
        // If these rows are a sample, the file's other rows may fall between the two.
        Some(Self { column, noise, most_sound: most_sound.max(least_aside / 2.0) })
    }
}

/// Gives `visit` each value, and whether its row is set aside. It reads the whole file, since a sample would allow shifts that
/// leave other rows without a logarithm.
fn each_value(
    dataset: &Dataset,
    aside: Option<&Aside>,
    mut visit: impl FnMut(f64, bool),
) -> Result<(), Error> {
    let outcome = match aside {
        Some(it) => {
            dataset.each_noisy_value_of_file(it.column, |value, noise| visit(value, noise > it.most_sound))
        }
        None => dataset.each_value_of_file(|value| visit(value, false)),
    };
    outcome.map_err(invalid)
}

/// The low end of the values.
#[derive(Clone, Copy, Debug)]
struct Lowest {
    least: f64,
    /// The first row that has it, from 1.
    row: usize,
    is_tied: bool,
    /// The least of the other values.
    next: f64,
}

impl Lowest {
    const OF_NO_ROWS: Self = Self { least: f64::INFINITY, row: 0, is_tied: false, next: f64::INFINITY };

    fn with(self, value: f64, row: usize) -> Self {
        match value {
            _ if value < self.least => Self { least: value, row, is_tied: false, next: self.least },
            _ if value == self.least => Self { is_tied: true, ..self },
            _ => Self { next: self.next.min(value), ..self },
        }
    }

    /// The least gap of these rows that leaves a logarithm to `all` the rows, if some of those are lower.
    fn gap_for(&self, all: &Self) -> Option<f64> {
        let depth = self.least - all.least;
        (depth > 0.0).then(|| depth + (LEAST_GAP[0] * depth).max(RESOLVED * all.least.abs()))
    }
}

impl Shifts {
    fn of(dataset: &Dataset, options: &Optimize, aside: Option<&Aside>) -> Result<Self, Error> {
        let (mut lowest, mut lowest_of_all, mut row) = (Lowest::OF_NO_ROWS, Lowest::OF_NO_ROWS, 0);
        each_value(dataset, aside, |value, is_aside| {
            row += 1;
            lowest_of_all = lowest_of_all.with(value, row);
            if !is_aside {
                lowest = lowest.with(value, row);
            }
        })?;
        let Lowest { least, is_tied, next, .. } = lowest;
        if next.is_infinite() {
            return Err(invalid("every value is the same, so there is nothing to fit"));
        }
        let sound = (0..dataset.len()).filter(|&row| aside.is_none_or(|it| it.noise[row] <= it.most_sound));
        let sorted = sound.map(|row| dataset.values()[row]).sorted_unstable_by(f64::total_cmp).collect_vec();
        let quantiles: Arc<[f64]> =
            (0..QUANTILES).map(|nth| sorted[(2 * nth + 1) * sorted.len() / (2 * QUANTILES)]).collect();
        let excess = sorted.iter().map(|value| (value - least) / sorted.len() as f64).sum::<f64>();
        let least_gap = (LEAST_GAP[usize::from(is_tied)] * (next - least)).max(RESOLVED * least.abs());
        let least_gap = least_gap.max(lowest.gap_for(&lowest_of_all).unwrap_or(0.0));
        let [most_gap, most_at_start] = MOST_GAP.map(|times| times * excess.max(least_gap));
        // This gap puts the logarithm of the median midway between those of a low and a high quantile.
        let [low, median, high] = [2, QUANTILES / 2, QUANTILES - 3].map(|nth| quantiles[nth] - least);
        let skew = low + high - 2.0 * median;
        let even = if skew > 0.0 { (median * median - low * high) / skew } else { f64::INFINITY };
        let guess = even.max(low / 2.0).min(most_at_start).max(CLEAR_OF_BOUND * least_gap) - least;
        let start = options.fixed.get("shift").or(options.start.get("shift")).unwrap_or(guess);
        let removed = Mean::model(options.mean.as_ref().filter(|mean| mean.reml)).terms() as f64;
        let mut surplus = None;
        if removed > 0.0 || aside.is_some() {
            let (mut heights, least) = (<[Heights; 2]>::default(), lowest_of_all.least);
            each_value(dataset, aside, |value, is_aside| heights[usize::from(is_aside)].add(value - least))?;
            let [sound, aside] = heights;
            surplus = Some(Arc::new(Surplus { sound, aside, least, removed }));
        }
        Ok(Self { lowest, lowest_of_all, quantiles, gaps: [least_gap, most_gap], start, surplus })
    }

    /// Why an estimate on the lower bound is refused, if that bound is only there for a row that is set aside.
    pub fn refusal_of_lower_bound(&self) -> Option<Error> {
        let Lowest { least, row, .. } = self.lowest_of_all;
        (self.lowest.gap_for(&self.lowest_of_all) == Some(self.gaps[0])).then(|| {
            invalid(format!(
                "row {row}: the value {least:?} is set aside by its noise, but it has no logarithm at the shift that \
                 the other rows show; drop the row, or give it an ordinary value"
            ))
        })
    }

    /// By how much more than the chi-squared rule allows the log-likelihood may fall from the `estimate` to a larger true `shift`.
    /// Where the gap is small beside the step to the next value, the estimate has climbed the pole of the least value's Jacobian.
    /// That value is then a threshold too, which is worth about a second degree of freedom. See `journal/bugs/shift-near-its-pole.md`.
    pub fn allowance(&self, estimate: f64, shift: f64) -> f64 {
        let Lowest { least, next, is_tied: false, .. } = self.lowest else { return 0.0 };
        let pole = |shift: f64| log((next + shift) / (least + shift));
        let allowance = OF_POLE * (pole(estimate) - pole(shift)) + (next - least) / (next + estimate);
        if shift > estimate && allowance > HARMLESS { allowance } else { 0.0 }
    }

    /// Refuses a shift that leaves a value without a logarithm.
    pub fn check(&self, shift: f64) -> Result<(), Error> {
        let Lowest { least, row, .. } = self.lowest_of_all;
        if least + shift > 0.0 { Ok(()) } else { Err(invalid(NoLogarithm { row, least, shift })) }
    }

    /// The coordinate of a shift.
    pub fn coordinate(&self, shift: f64) -> f64 {
        log(self.lowest.least + shift)
    }

    /// The shift at a coordinate.
    pub fn at(&self, x: f64) -> f64 {
        exp(x) - self.lowest.least
    }

    /// The bounds of the coordinate, stretched to hold a `start`.
    pub fn bounds(&self, start: f64) -> [f64; 2] {
        let ([lower, upper], start) = (self.gaps.map(log), self.coordinate(start));
        [lower.min(start), upper.max(start)]
    }

    /// About how many times as large the variance of the logarithms is at the shift of this model as at the start. The
    /// variances are searched in this unit. Otherwise they would lie with the shift on a narrow ridge that bends.
    pub fn stretch(&self, model: &Model) -> f64 {
        let shift = model.shift().unwrap_or(self.start);
        let logs = self.quantiles.iter().map(|value| log((value + self.start) / (value + shift)));
        exp(2.0 * logs.sum::<f64>() / QUANTILES as f64)
    }

    /// Why the standard `error` of this estimate is withheld, if it is too large a part of the gap to describe the likelihood.
    pub fn doubt(&self, shift: f64, error: f64) -> Option<String> {
        let warning = "the likelihood of the shift is lopsided, so it has no standard error; ask for its \
                       profile interval, or fix it";
        (error > SYMMETRIC * (self.lowest.least + shift)).then(|| warning.into())
    }

    /// What it means that an estimate is on the lower bound, or else on the upper.
    pub fn meaning_of_bound(&self, is_low: bool) -> &'static str {
        match (is_low, self.lowest.is_tied) {
            (true, true) => {
                ": many rows have the least value, as at a detection limit, and would pull it lower still"
            }
            (true, false) => {
                ": the likelihood has no peak, but grows as the least value loses its logarithm; fix the shift"
            }
            (false, _) => ": the values are not skewed to the right, so they need no transform",
        }
    }
}

/// The data's vectors where a search starts; and for a model of logarithms, what they say of its shift.
pub fn design(
    dataset: &Dataset,
    options: &Optimize,
    noise: Option<&[f64]>,
) -> Result<(Design, Option<Shifts>), Error> {
    let plain = || {
        Design::with_noise(dataset, &Mean::model(options.mean.as_ref()), &options.marks()).map_err(invalid)
    };
    if options.transform.is_none() {
        return Ok((plain()?, None));
    }
    let mut aside = None;
    if let Some((column, noise)) = options.noise.as_deref().zip(noise) {
        let guess = Shifts::of(dataset, &Optimize::default(), None)?.start;
        aside =
            Aside::of(column, noise, &dataset.values().iter().map(|value| log(value + guess)).collect_vec());
    }
    let shifts = Shifts::of(dataset, options, aside.as_ref())?;
    shifts.check(shifts.start)?;
    let logs = Logs::new(Untransformed::new(dataset.values(), plain()?.into()).into(), shifts.start);
    Ok((logs.map_err(invalid)?.design(false), Some(shifts)))
}
