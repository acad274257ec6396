//! Holds, which keep deleted files on the disks while a backup copies them. So a backup is of one moment.
//!
//! A hold is taken before the ledger is copied, and covers every dataset. Once the copy is made, the hold is narrowed
//! to the datasets that exist by then, so that later uploads and deletions cannot fill the disks.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::State;
use crate::record::*;
use crate::{Error, Kind};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// The last dataset that it covers.
    up_to: DatasetId,
    /// The log index at which it was last renewed.
    renewed: u64,
    /// The covered datasets that have been deleted, with the disks that held them.
    spared: BTreeMap<DatasetId, BTreeSet<DiskId>>,
}

impl State {
    pub(super) fn take_hold(&mut self, id: HoldId) {
        let hold = self.holds.entry(id).or_default();
        (hold.up_to, hold.renewed) = (DatasetId::MAX, self.index);
    }

    /// The first renewal also narrows it.
    pub(super) fn renew_hold(&mut self, id: HoldId) -> Result<(), Error> {
        let last = self.last_dataset();
        let hold = self.holds.get_mut(&id).ok_or(Error::NotFound(Kind::Hold))?;
        (hold.up_to, hold.renewed) = (hold.up_to.min(last), self.index);
        Ok(())
    }

    pub(super) fn release_hold(&mut self, id: HoldId) {
        if self.holds.remove(&id).is_some_and(|hold| !hold.spared.is_empty()) {
            self.order_sweep(None);
        }
    }

    /// Each hold, with the index at which it was last renewed.
    pub fn holds(&self) -> Vec<(HoldId, u64)> {
        self.holds.iter().map(|(&id, hold)| (id, hold.renewed)).collect()
    }

    /// For a dataset that is about to be deleted.
    pub(super) fn spare(&mut self, id: DatasetId) {
        let files = self.with_parts(self.dataset(id).hash);
        let holders = BTreeSet::from_iter(files.flat_map(|hash| self.files[&hash].holders.iter().copied()));
        for hold in self.holds.values_mut().filter(|hold| id <= hold.up_to) {
            hold.spared.insert(id, holders.clone());
        }
    }

    /// A deleted file gets no new copies, so each disk that has one stays until the backup ends.
    pub(super) fn is_needed_by_a_backup(&self, disk: DiskId) -> bool {
        self.holds.values().flat_map(|hold| hold.spared.values()).any(|disks| disks.contains(&disk))
    }

    pub(super) fn spared_files(&self) -> BTreeSet<Digest> {
        self.spared_datasets().flat_map(|id| self.with_parts(self.dataset(id).hash)).collect()
    }

    pub(super) fn spared_datasets(&self) -> impl Iterator<Item = DatasetId> {
        self.holds.values().flat_map(|hold| hold.spared.keys().copied())
    }

    /// A dataset that exists, or that the hold has spared.
    pub(super) fn show_held(&self, hold: HoldId, id: DatasetId) -> Result<Dataset, Error> {
        let spared = self.holds.get(&hold).ok_or(Error::NotFound(Kind::Hold))?.spared.get(&id);
        let recorded = self.recorded(id).filter(|it| !it.deleted || spared.is_some());
        recorded.ok_or(Error::NotFound(Kind::Dataset))?;
        let mut dataset = self.show_dataset(id);
        let members = spared.into_iter().flatten().filter_map(|disk| self.member(*self.by_disk.get(disk)?));
        let peers = Vec::from_iter(members.map(|member| member.peer));
        dataset.parts.iter_mut().for_each(|part| part.sources.extend(&peers));
        dataset.sources.extend(peers);
        Ok(dataset)
    }
}
