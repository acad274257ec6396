//! Deleting datasets, and telling nodes which files they may erase.
//!
//! A file is *condemned* when its last dataset is deleted. Nodes erase the files that are condemned, and set
//! aside those that are unknown.
//! The same bytes may be uploaded again at any moment, so an upload first lifts the sentence and notes the
//! file's *era*, which every condemnation ends. Copies that were made in an earlier era may have been erased,
//! and are not recorded. So it is always safe to condemn the file of an upload that seems to have failed.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::State;
use super::accounts::dataset_cost;
use super::keys::Subject;
use super::parts::Whole;
use crate::record::*;
use crate::{Error, Kind};

impl State {
    pub(super) fn delete_dataset(&mut self, caller: &Caller, id: DatasetId) -> Result<Subject, Error> {
        let dataset = self.recorded(id).filter(|dataset| caller.may_see(&dataset.owner));
        if dataset.ok_or(Error::NotFound(Kind::Dataset))?.deleted {
            return Ok(Subject::Dataset(id));
        }
        if let Some(fit) = self.fit_at_work_on(id) {
            return Err(Error::DatasetInUse { fit });
        }
        self.remove_dataset(id);
        Ok(Subject::Dataset(id))
    }

    pub(super) fn remove_dataset(&mut self, id: DatasetId) {
        self.spare(id);
        self.provisional.remove(&id);
        self.lent.remove(&id);
        let dataset = self.dataset_mut(id);
        (dataset.deleted, dataset.doubts) = (true, Vec::new());
        let (hash, owner) = (dataset.hash, dataset.owner.clone());
        let file = Arc::make_mut(self.files.entry(hash).or_default());
        file.datasets.remove(&owner);
        let charge = file.charge();
        if file.is_wanted() {
            // Nodes may keep things for the dataset, apart from its file.
            self.order_sweep(Some(Condemned::new(&hash, Some(id))));
        } else {
            self.condemn_with(hash, Some(id));
        }
        self.refund(&owner, &dataset_cost(charge));
        self.recharge_all(&owner);
    }

    /// A fit that computes on the dataset, or has an unfinished evaluation that predicts at its sites or has it as
    /// its result.
    pub(super) fn fit_at_work_on(&self, dataset: DatasetId) -> Option<FitId> {
        let driven = self.members.values().flat_map(|enrolled| &enrolled.drives);
        let mut at_work = self.active.keys().chain(&self.undriven).chain(driven).copied();
        let predicts_at = |fit| self.tasks_of(fit).any(|task| task.sites == Some(dataset));
        let maker = self.unshown_results.iter().find(|(id, _)| *id == dataset).map(|&(_, (fit, _))| fit);
        at_work.find(|&fit| self.series(fit).dataset == dataset || predicts_at(fit)).or(maker)
    }

    pub(super) fn condemn(&mut self, hash: Digest) {
        self.condemn_with(hash, None);
    }

    fn condemn_with(&mut self, hash: Digest, dataset: Option<DatasetId>) {
        let file = Arc::make_mut(self.files.entry(hash).or_default());
        // An emptied tree keeps its last node, unless it is cleared.
        file.datasets.clear();
        file.holders.clear();
        file.unsound.clear();
        file.fetching.clear();
        file.stalled.clear();
        file.has_returned = false;
        file.condemned = true;
        file.era += 1;
        let parts = file.parts.clone();
        self.release_parts(Whole::File(hash), parts);
        self.expected_uploads.remove(&hash);
        let relieved = self.members.iter_mut().filter_map(|(&id, it)| it.fetches.remove(&hash).then_some(id));
        Vec::from_iter(relieved).into_iter().for_each(|id| _ = self.touch(id));
        self.order_sweep(Some(Condemned::new(&hash, dataset)));
    }

    /// Returns the file's era.
    pub(super) fn expect_upload(&mut self, hash: Digest) -> u64 {
        let file = self.file_entry(hash);
        file.condemned = false;
        let era = file.era;
        if !file.is_wanted() {
            self.expected_uploads.insert(hash, self.index);
        }
        era
    }

    /// It may be on its way, or deleted.
    pub fn knows_a_file(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn expected_uploads(&self) -> &BTreeMap<Digest, u64> {
        &self.expected_uploads
    }

    pub(super) fn abandon_upload(&mut self, hash: Digest, since: u64) {
        if self.expected_uploads.get(&hash) == Some(&since) {
            self.condemn(hash);
        }
    }

    /// Restores the sentence that was lifted for an upload that will not be recorded, unless another upload of the
    /// same file is under way.
    pub(super) fn drop_upload(&mut self, hash: Digest) {
        if self.files.get(&hash).is_some_and(|file| !file.is_wanted() && !file.condemned)
            && !self.is_being_copied(hash)
        {
            self.condemn(hash);
        }
    }

    pub(super) fn fates(&self, among: &[Digest], mark: Option<u64>) -> Fates {
        let (deleted, unknown) =
            self.condemned(among, true).into_iter().partition(|it| self.files.contains_key(it));
        let (condemnations, has_format_24) = (self.condemnations, self.has_format_24);
        let standing = Some(self.standing(mark));
        Fates { deleted, unknown, condemnations, standing, has_format_24, is_from_a_copy: false }
    }

    pub(super) fn standing(&self, earlier: Option<u64>) -> Standing {
        let went_back = earlier.is_some_and(|mark| !self.marks.has_passed(mark));
        Standing { mark: self.marks.latest(), went_back, is_upgraded: self.has_format_22 }
    }

    /// Those of these files that no dataset, upload or backup needs. Files of which the record knows nothing are
    /// included only if `or_unknown`.
    pub(super) fn condemned(&self, among: &[Digest], or_unknown: bool) -> Vec<Digest> {
        let is_condemned = |hash: &Digest| self.files.get(hash).map_or(or_unknown, |file| file.condemned);
        let spared = self.spared_files();
        among.iter().copied().filter(|hash| is_condemned(hash) && !spared.contains(hash)).collect()
    }
}
