//! The attempts at a [hold-out](HoldOut). Each is an ordinary prediction at listed sites, with its own forecast and retries.
//! If it is refused, the attempt that wanted it goes on. But a screening's flags must not depend on the memory at hand.

use std::sync::Arc;

use covariance::{Design, Extension, MeanError};
use geometry::{Columns, Dataset};
use graph::Tally;
use problem::request::{Method, Mode, Places, Request};
use problem::summaries::Summaries;
use problem::{Problem, Targets};
use queries::{HoldOut, Prediction};

use super::size::Size;
use super::{Attempt, Refusal};

/// Up to so many sites, a hold-out is in all double. That is cheap, and its errors stay small beside the wildest values.
const MOST_IN_DOUBLE: usize = 5_000;

impl Attempt {
    fn wanted_hold_out(&self) -> Option<&HoldOut> {
        self.progress.screening.wanted().or(self.progress.replacements.wanted())
    }

    /// If it is at a hold-out: the attempt that wants that, and which one it is.
    pub(crate) fn hold_out(&self) -> Option<(&Self, &HoldOut)> {
        self.progress.serves.as_deref().and_then(|(served, _)| Some((served, served.wanted_hold_out()?)))
    }

    /// Itself, or the first attempt at a hold-out that it wants before, on a dataset of so many `rows`.
    pub(crate) fn or_its_hold_out(self, rows: usize) -> Self {
        self.or_hold_out_in_double_up_to(MOST_IN_DOUBLE, rows)
    }

    fn or_hold_out_in_double_up_to(self, most: usize, rows: usize) -> Self {
        let Some(HoldOut { targets, .. }) = self.wanted_hold_out() else { return self };
        let sites = self.size.stations.unwrap_or(rows);
        let is_small = sites <= most && !self.request.model.is_of_panels();
        let listed = [("row".into(), targets.iter().copied().map(f64::from).collect())];
        let request = Request {
            precision: if is_small { Mode::Double } else { self.request.precision },
            predict: Some(Arc::new(Columns(listed.into()))),
            places: Places::Listed,
            map_only: true,
            summaries: Summaries::default(),
            screen: None,
            ..self.request.clone()
        };
        let first = Self::first(request, sites);
        let mut first = if self.method == Method::Kronecker { first.by_modes() } else { first };
        first.size = Size { fewest_stations: None, only_counts: false, ..self.size };
        (first.accuracy.nth, first.memory.holds_all_sites) = (self.accuracy.nth, true);
        first.progress.spent = self.progress.spent.clone();
        first.progress.serves = Some(Box::new((self, rows)));
        first
    }

    /// The `rows` that its hold-out keeps, with the values that any screening has mended. Nothing unless it is at one.
    pub(crate) fn kept_rows(&self, rows: &Problem) -> Result<Option<Problem>, Refusal> {
        let Some((served, hold_out)) = self.hold_out() else { return Ok(None) };
        let (mended, others) = (served.mended(rows)?, hold_out.others(rows.dataset().len()));
        if others.is_empty() {
            return Err(Refusal::Unpredictable);
        }
        Ok(Some(Problem::new(mended.as_ref().unwrap_or(rows).dataset().select(others))))
    }

    /// Some `targets` among `all` the rows, as new sites of those that are `kept`.
    pub(crate) fn held_targets(
        &self,
        (all, targets): (&Dataset, &[u32]),
        kept: &Dataset,
        design: &Design,
    ) -> Result<Targets, MeanError> {
        let (held, names) = (all.select(targets.to_vec()), &self.request.mean.covariates);
        let marked = self.marked(&held)?.into_new_sites(self.request.model.has(Extension::Bivariate));
        let mut columns = self.request.predict.as_deref().cloned().unwrap_or_default();
        columns.0.extend(names.iter().cloned().zip(held.columns(names).map_err(MeanError::Data)?));
        let terms = marked.sites().scale_terms().iter().map(|term| term.to_vec());
        columns.0.extend(self.request.marks.scale.iter().cloned().zip(terms));
        Targets::of_marked(kept, design, (&marked, &columns), &self.request).map_err(MeanError::Data)
    }

    /// What follows its hold-out, which has `found` this of the field. `all` are the rows as they were read.
    pub(crate) fn after_hold_out(
        &self,
        mut found: Prediction,
        all: &Dataset,
        spent: Tally,
    ) -> Result<Self, Refusal> {
        let (served, HoldOut { targets, .. }) = self.hold_out().expect("it is at a hold-out");
        let (marked, model) = (self.marked(all)?, &self.request.model);
        for (variance, &row) in found.variance.iter_mut().zip(targets) {
            *variance += model.noise(&marked, row as usize);
        }
        let mut next = served.clone().with(|it| it.progress.spent = spent);
        match served.request.screen {
            Some(limit) => next.progress.screening.take_in(&found, (all.values(), &marked), model, limit),
            None => next.progress.replacements.take_in(Some(found)),
        }
        Ok(next.or_its_hold_out(all.len()))
    }

    /// If it is at a hold-out in all double: the same in the precision that was asked for, which may take less memory.
    pub(super) fn with_leaner_hold_out(&self) -> Option<Self> {
        let (served, rows) = self.progress.serves.as_deref()?;
        (self.request.precision != served.request.precision)
            .then(|| served.clone().or_hold_out_in_double_up_to(0, *rows))
    }

    /// What follows if it is at a hold-out that the cluster has no room for. Its rows then go without a prediction, and a
    /// warning says so. Nothing follows in a screening, since it would flag other rows.
    pub(super) fn forgoing_hold_out(&self) -> Option<Self> {
        self.without_hold_out().filter(|_| self.hold_out().is_some_and(|it| it.0.request.screen.is_none()))
    }

    /// What follows if it is at a hold-out, and that is refused.
    pub fn without_hold_out(&self) -> Option<Self> {
        let (mut next, rows) = self.progress.serves.as_deref()?.clone();
        next.progress.screening.do_without();
        next.progress.replacements.take_in(None);
        Some(next.or_its_hold_out(rows))
    }
}
