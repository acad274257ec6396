//! Where a search looks for the shift of a model of logarithms. See `journal/logs.md`.
//!
//! Its coordinate is the logarithm of the *gap*, which is the least value plus the shift. As the gap shrinks to nothing the
//! likelihood grows without limit (Hill, 1963), so the estimate is the peak above a least gap that the data can resolve. As
//! the gap grows the model tends to that of the values themselves, and the likelihood levels off.

use std::sync::Arc;

use api::{Error, Mean, Optimize, invalid};
use covariance::{Design, Logs, MeanError, Model, NoLogarithm, Untransformed};
use geometry::Dataset;
use itertools::Itertools;
use libm::{exp, log};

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

/// What the values say of the shift.
#[derive(Clone, Debug)]
pub struct Shifts {
    lowest: Lowest,
    quantiles: Arc<[f64]>,
    /// The least and the greatest gap.
    gaps: [f64; 2],
    /// The user's shift, or else a guess. The [scales](super::scales::Scales) of the data are those at this shift.
    pub start: f64,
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
    /// Of the whole file, since a sample would allow shifts that leave other rows without a logarithm.
    fn of(dataset: &Dataset) -> Result<Self, Error> {
        let (mut it, mut row) =
            (Self { least: f64::INFINITY, row: 0, is_tied: false, next: f64::INFINITY }, 0);
        let visit = |value: f64| {
            row += 1;
            it = match value {
                _ if value < it.least => Self { least: value, row, is_tied: false, next: it.least },
                _ if value == it.least => Self { is_tied: true, ..it },
                _ => Self { next: it.next.min(value), ..it },
            };
        };
        dataset.each_value_of_file(visit).map_err(invalid)?;
        Ok(it)
    }
}

impl Shifts {
    fn of(dataset: &Dataset, options: &Optimize) -> Result<Self, Error> {
        let (lowest @ Lowest { least, is_tied, next, .. }, values) = (Lowest::of(dataset)?, dataset.values());
        if next.is_infinite() {
            return Err(invalid("every value is the same, so there is nothing to fit"));
        }
        let sorted = values.iter().copied().sorted_unstable_by(f64::total_cmp).collect_vec();
        let quantiles: Arc<[f64]> =
            (0..QUANTILES).map(|nth| sorted[(2 * nth + 1) * sorted.len() / (2 * QUANTILES)]).collect();
        let excess = sorted.iter().map(|value| (value - least) / sorted.len() as f64).sum::<f64>();
        let least_gap = (LEAST_GAP[usize::from(is_tied)] * (next - least)).max(RESOLVED * least.abs());
        let [most_gap, most_at_start] = MOST_GAP.map(|times| times * excess.max(least_gap));
        // This gap puts the logarithm of the median midway between those of a low and a high quantile.
        let [low, median, high] = [2, QUANTILES / 2, QUANTILES - 3].map(|nth| quantiles[nth] - least);
        let skew = low + high - 2.0 * median;
        let even = if skew > 0.0 { (median * median - low * high) / skew } else { f64::INFINITY };
        let guess = even.max(low / 2.0).min(most_at_start).max(CLEAR_OF_BOUND * least_gap) - least;
        let start = options.fixed.get("shift").or(options.start.get("shift")).unwrap_or(guess);
        Ok(Self { lowest, quantiles, gaps: [least_gap, most_gap], start })
    }

    /// Refuses a shift that leaves a value without a logarithm.
    pub fn check(&self, shift: f64) -> Result<(), Error> {
        let Lowest { least, row, .. } = self.lowest;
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
pub fn design(dataset: &Dataset, options: &Optimize) -> Result<(Design, Option<Shifts>), Error> {
    let shifts = options.transform.map(|_| Shifts::of(dataset, options)).transpose()?;
    shifts.iter().try_for_each(|it| it.check(it.start))?;
    Ok((design_at_start(dataset, options, shifts.as_ref()).map_err(invalid)?, shifts))
}

/// The first of those, given the second.
fn design_at_start(
    dataset: &Dataset,
    options: &Optimize,
    shifts: Option<&Shifts>,
) -> Result<Design, MeanError> {
    let plain = Design::with_noise(dataset, &Mean::model(options.mean.as_ref()), &options.marks())?;
    let Some(shifts) = shifts else { return Ok(plain) };
    Ok(Logs::new(Untransformed::new(dataset.values(), plain.into()).into(), shifts.start)?.design(false))
}
