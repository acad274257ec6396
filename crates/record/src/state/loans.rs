//! Loans: fits and datasets that a client wants for one piece of work, and then has deleted all at once.
//!
//! A client cannot simply delete what it has uploaded. The same file from the same owner is the same dataset, and so
//! are equal results, so another program may be using it or may want to keep it. A dataset therefore goes only with the
//! last of its loans, and never once it has also come without one.

use std::collections::BTreeSet;
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::State;
use super::keys::Subject;
use crate::Error;
use crate::record::*;

/// A dataset with more loans than this is kept for good, which bounds the record.
const MOST_LOANS: usize = 256;

impl State {
    pub(super) fn lend_fit(
        &mut self,
        caller: &Caller,
        dataset: DatasetId,
        loan: LoanId,
    ) -> Result<Subject, Error> {
        let created = self.create_fit(caller, dataset, None)?;
        self.series_mut(self.last_fit).loan = Some(loan);
        Ok(created)
    }

    /// For a dataset that has just been recorded, perhaps again.
    pub(super) fn note_loan(&mut self, id: DatasetId, is_new: bool, loan: Option<LoanId>) {
        let loans = if is_new { Some(BTreeSet::new()) } else { self.lent.remove(&id) };
        if let Some((mut loans, loan)) = loans.filter(|loans| loans.len() < MOST_LOANS).zip(loan) {
            loans.insert(loan);
            self.lent.insert(id, loans);
        }
    }

    /// How a dataset knows an `owner`'s loan. An operator's fit may use anybody's dataset, and two owners' loans may have one name.
    fn loan_on(&self, dataset: DatasetId, owner: &str, loan: LoanId) -> LoanId {
        let is_own = self.dataset(dataset).owner == owner;
        if is_own { loan } else { XxHash3_64::oneshot_with_seed(loan, owner.as_bytes()) }
    }

    /// The datasets of an `owner`'s loan, each with that loan as it [knows](Self::loan_on) it.
    fn lent_to(&self, owner: &str, loan: LoanId) -> impl Iterator<Item = (DatasetId, LoanId)> {
        self.lent
            .iter()
            .filter_map(move |(&id, loans)| Some((id, *loans.get(&self.loan_on(id, owner, loan))?)))
    }

    pub(super) fn has_on_loan(&self, owner: &str, loan: LoanId) -> bool {
        self.fits.values().any(|it| it.loan == Some(loan) && it.owner == owner)
            || self.unfinished.values().any(|it| it.loan == Some(loan) && it.owner == owner)
            || self.lent_to(owner, loan).next().is_some()
    }

    /// Even an operator ends only their own.
    pub(super) fn end_loan(&mut self, caller: &Caller, loan: LoanId) -> Result<Subject, Error> {
        let fits =
            self.fits.iter().filter(|(_, series)| series.loan == Some(loan) && series.owner == caller.owner);
        for fit in Vec::from_iter(fits.map(|(&fit, _)| fit)) {
            self.cancel_fit(caller, fit)?;
            self.delete_fit(caller, fit)?;
        }
        self.end_uploads_on_loan(&caller.owner, loan);
        for (id, loan) in Vec::from_iter(self.lent_to(&caller.owner, loan)) {
            if self.lent.get_mut(&id).is_some_and(|loans| loans.remove(&loan) && loans.is_empty()) {
                self.lent.remove(&id);
                self.release_dataset(id);
            }
        }
        Ok(Subject::Nothing)
    }

    /// Deletes a dataset whose purpose is served, unless its owner has seen it in a listing and put it to use. If only fits
    /// on loan use it, it goes with their loans.
    pub(super) fn release_dataset(&mut self, id: DatasetId) {
        let at_work = self.fit_at_work_on(id).map(|fit| self.series(fit));
        let users = self.fits.values().filter(|series| series.dataset == id);
        let loans = users.map(Arc::as_ref).chain(at_work).map(|series| {
            series
                .loan
                .map(|loan| if self.has_format_20 { self.loan_on(id, &series.owner, loan) } else { loan })
        });
        match loans.collect::<Option<BTreeSet<_>>>() {
            Some(loans) if loans.is_empty() => self.remove_dataset(id),
            Some(loans) if self.keeps_every_file => self.lent.entry(id).or_default().extend(loans),
            _ => {}
        }
    }
}
