//! A *hold-out* drops some rows from the data, and predicts them as new sites. That costs an evaluation. But unlike leaving rows
//! out of the factor of all the data, it subtracts nothing, and it can take many rows at once. See `journal/decisions/hold-outs.md`.

use covariance::Design;
use geometry::MarkedSites;
use itertools::{Itertools, izip};
use serde::{Deserialize, Serialize};

use crate::loose::unresolved;
use crate::{MAX_NEW_SITES, Prediction};

/// A few millionths of a site's own values can leak into its regressions. That matters from so many standard errors on.
pub(crate) const GROSS: f64 = 1e4;
/// The predictions go through the ledger, which has room for so many.
pub(crate) const MOST_KEPT: usize = 40_000;
/// The hold-outs of one request go through about so many rows in all. But there may be at least and at most so many of them.
const MOST_WORK: (usize, [usize; 2]) = (2_000_000, [4, 200]);
/// The same if some sites have [cancelled](Prediction::cancelled), and so have no prediction without one. That is not worth it
/// beside wild values, since those spoil the scores anyway.
const MOST_FOR_CANCELLED: (usize, [usize; 2]) = (20_000_000, [16, 2_000]);
/// A hold-out is refused if the other rows do not determine the mean. After so many, the rest are taken to be alike.
const MOST_REFUSALS: usize = 8;

/// Rows, by their places in the file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HoldOut {
    /// In rising order.
    pub dropped: Vec<u32>,
    /// Those of them that are predicted: up to [`MAX_NEW_SITES`].
    pub targets: Vec<u32>,
}

impl HoldOut {
    /// Those that stay, of so many `rows`.
    pub fn others(&self, rows: usize) -> Vec<u32> {
        (0..rows as u32).filter(|row| self.dropped.binary_search(row).is_err()).collect()
    }
}

/// What was left out of the factor of all the data.
pub enum LeftOut<'a> {
    /// Each row. No node has the design of a stored dataset.
    Rows(Option<&'a Design>),
    /// Each site of these rows.
    Sites {
        /// As they were read.
        rows: &'a MarkedSites,
        /// Whether that was by regressions.
        may_leak: bool,
    },
}

impl LeftOut<'_> {
    /// The rows or the sites whose predictions rounding may have spoilt, the worst first. `value` is on the model's scale.
    fn doubtful(&self, all: &Prediction, value: impl Fn(usize) -> f64) -> Vec<Vec<u32>> {
        match *self {
            Self::Rows(design) => {
                let infinite = all.variance.iter().positions(|it| it.is_infinite()).collect_vec();
                let design = design.filter(|_| !infinite.is_empty());
                let rows = design.map(|it| it.dispensable(&infinite)).unwrap_or(infinite);
                rows.into_iter().map(|row| vec![row as u32]).collect()
            }
            Self::Sites { rows, may_leak } => {
                let doubt = |row: usize| match all.variance[row] {
                    f64::INFINITY => f64::MAX / 2.0 / all.mean.len() as f64,
                    variance if may_leak => (value(row) - all.mean[row]).abs() / variance.sqrt(),
                    _ => 0.0,
                };
                let numbers = rows.site_numbers();
                let mut sites = vec![(0.0_f64, Vec::new()); numbers.count];
                for (row, &site) in numbers.of_row.iter().enumerate() {
                    let (worst, rows) = &mut sites[site as usize];
                    *worst = worst.max(doubt(row));
                    rows.push(row as u32);
                }
                for (&row, nth) in all.cancelled.iter().zip(1_u32..) {
                    sites[numbers.of_row[row as usize] as usize].0 = f64::MAX / f64::from(nth);
                }
                let doubtful = sites.into_iter().filter(|it| it.0 > GROSS);
                doubtful.sorted_by(|a, b| b.0.total_cmp(&a.0)).map(|it| it.1).collect()
            }
        }
    }
}

/// The hold-outs that replace doubtful predictions of what was [left out](LeftOut).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replacements {
    are_planned: bool,
    /// Those that are still to come, the next one last.
    wanted: Vec<HoldOut>,
    refusals: usize,
    /// The targets of the others, and their predictions.
    found: Vec<(Vec<u32>, Prediction)>,
}

impl Replacements {
    /// The next one.
    pub fn wanted(&self) -> Option<&HoldOut> {
        self.wanted.last()
    }

    /// Takes in what that one has `found`, which is nothing if it was refused.
    pub fn take_in(&mut self, found: Option<Prediction>) {
        let Some(HoldOut { dropped, targets }) = self.wanted.pop() else { return };
        if let Some(found) = found {
            self.found.push((targets, found));
        } else {
            self.refusals += 1;
            self.wanted.retain(|it| self.refusals < MOST_REFUSALS && it.dropped != dropped);
        }
    }

    /// Puts those that were found into `all` the predictions, and warns of any that stay doubtful. The first time, it returns a
    /// plan instead, if one is needed and it `may_plan`.
    pub fn complete(
        &self,
        all: &mut Prediction,
        (left_out, value): (&LeftOut, impl Fn(usize) -> f64),
        may_plan: bool,
    ) -> Option<Self> {
        let mut doubtful = left_out.doubtful(all, value);
        if may_plan
            && !self.are_planned
            && let Some(plan) = Self::plan(&doubtful, all)
        {
            return Some(plan);
        }
        for (rows, found) in &self.found {
            // Sweeps err either way, and a variance that has a bound must not be too small.
            let margin = if all.is_unbounded { 0.0 } else { found.variance_error_bound };
            for (&row, mean, variance) in izip!(rows, &found.mean, &found.variance) {
                (all.mean[row as usize], all.variance[row as usize]) = (*mean, variance + margin);
            }
            if !all.is_unbounded {
                all.mean_error_bound = all.mean_error_bound.max(found.mean_error_bound);
                all.variance_error_bound = all.variance_error_bound.max(2.0 * margin);
            }
        }
        all.warnings.extend(self.found.iter().flat_map(|it| &it.1.warnings).next().cloned());
        let replaced = self.found.iter().flat_map(|it| &it.0).sorted().collect_vec();
        doubtful.retain(|rows| rows.iter().any(|row| replaced.binary_search(&row).is_err()));
        let withheld = all.cancelled.iter().filter(|&&row| all.variance[row as usize].is_infinite()).count();
        let has_leaked = |rows: &Vec<u32>| rows.iter().all(|&row| all.variance[row as usize].is_finite());
        let is_wild = doubtful.iter().any(has_leaked) || all.has_wild_values && withheld > 0;
        let warning = match left_out {
            LeftOut::Rows(design) => unresolved(doubtful.len(), all.mean.len(), design.is_some()),
            LeftOut::Sites { .. } => is_wild.then(|| {
                "a value is so far from the other sites' that rounding may have moved the predictions; drop it and validate again".into()
            }),
        };
        all.warnings.extend(warning.into_iter().chain((withheld > 0).then(|| {
            format!(
                "{withheld} sites have no prediction and are not scored: too much cancels as each is left out, and \
                 there was no room or time to predict them afresh; hold out the sites in folds"
            )
        })));
        None
    }

    fn plan(doubtful: &[Vec<u32>], all: &Prediction) -> Option<Self> {
        let (work, [fewest, most]) =
            if all.cancelled.is_empty() || all.has_wild_values { MOST_WORK } else { MOST_FOR_CANCELLED };
        let (mut wanted, mut room) = (Vec::new(), MOST_KEPT);
        for dropped in doubtful.iter().take((work / all.mean.len()).clamp(fewest, most)) {
            let Some(left) = room.checked_sub(dropped.len()) else { continue };
            room = left;
            let part = |targets: &[u32]| HoldOut { dropped: dropped.clone(), targets: targets.to_vec() };
            wanted.extend(dropped.chunks(MAX_NEW_SITES).map(part));
        }
        wanted.reverse();
        (!wanted.is_empty()).then(|| Self { are_planned: true, wanted, ..Self::default() })
    }
}
