//! Datasets that were stored for an evaluation, and go with it: new sites that were too many for the ledger, and
//! the results of a map that is then cancelled.

use std::collections::BTreeSet;

use super::accounts::dataset_cost;
use super::keys::Subject;
use super::{Place, State};
use crate::Error;
use crate::record::*;

impl State {
    /// Records a dataset. If it is new and is `for` an evaluation, it is provisional.
    pub(super) fn record_for(
        &mut self,
        caller: &Caller,
        upload: Upload,
        evaluation: Option<Place>,
    ) -> Result<DatasetId, Error> {
        let (last, loan) =
            (self.last_dataset(), evaluation.map_or(upload.loan, |(fit, _)| self.series(fit).loan));
        let id = self.record_dataset(caller, upload)?;
        self.note_loan(id, id > last, loan);
        match evaluation {
            None => _ = self.provisional.remove(&id),
            Some(place) if id > last => _ = self.provisional.insert(id, BTreeSet::from([place])),
            Some(place) => _ = self.provisional.get_mut(&id).map(|places| places.insert(place)),
        }
        Ok(id)
    }

    /// Records a client's upload, or the result of a run that is still under way.
    pub(super) fn record_upload(&mut self, caller: &Caller, upload: Upload) -> Result<Subject, Error> {
        let place = |run| self.runs.get(&run).map(|underway| underway.place).ok_or(Error::Superseded);
        let evaluation = upload.result_of.map(place).transpose()?;
        let payer = upload.result_of.filter(|_| upload.is_prepaid);
        let id = self.record_for(caller, upload, evaluation)?;
        self.unshown_results.extend(evaluation.filter(|_| self.keeps_every_file).map(|place| (id, place)));
        if let Some(bytes) = payer.and_then(|run| self.runs.get_mut(&run)?.task.result_bytes.take()) {
            self.refund(&caller.owner, &dataset_cost(bytes));
        }
        Ok(Subject::Dataset(id))
    }

    /// For an evaluation that has ended, and had these new `sites`. If it is saved, its result stays for good.
    pub(super) fn settle_provisional(&mut self, place: Place, sites: Option<DatasetId>, is_saved: bool) {
        self.unshown_results.retain(|&(_, of)| is_saved || of != place);
        let mut unwanted = Vec::new();
        self.provisional.retain(|&id, places| match places.remove(&place) {
            true if is_saved && Some(id) != sites => false,
            true if places.is_empty() => {
                unwanted.push(id);
                false
            }
            _ => true,
        });
        for id in unwanted {
            if self.keeps_every_file {
                self.release_dataset(id);
            } else if self.fit_at_work_on(id).is_none() {
                self.remove_dataset(id);
            }
        }
    }
}
