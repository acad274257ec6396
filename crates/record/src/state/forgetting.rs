//! Forgetting deleted datasets and their files, so that the record does not grow with their number.
//!
//! A deleted dataset is remembered for as long as a fit or a backup names it, but its parts only for a backup. A disk that was
//! away meanwhile sets its copy aside, and erases it when that time is up.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::State;
use super::datasets::{File, Recorded};
use crate::record::*;

/// What is left of the time up to the last forgetting.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    last_dataset: DatasetId,
    /// Those up to the last that are not forgotten.
    datasets: BTreeMap<DatasetId, Recorded>,
    /// A file that the record does not know starts in this era, so no era of a forgotten one comes again.
    pub first_era: u64,
}

/// Deleted datasets, and condemned files with their eras.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Remains {
    pub datasets: BTreeSet<DatasetId>,
    pub files: BTreeSet<(Digest, u64)>,
}

impl State {
    pub(super) fn last_dataset(&self) -> DatasetId {
        self.history.last_dataset + self.newer_datasets.len() as u64
    }

    /// Nothing if it never existed, or has been forgotten.
    pub(super) fn recorded(&self, id: DatasetId) -> Option<&Recorded> {
        match id.saturating_sub(self.history.last_dataset) {
            0 => self.history.datasets.get(&id),
            nth => self.newer_datasets.get(usize::try_from(nth - 1).ok()?),
        }
    }

    /// For one that exists, or that something in the record names.
    pub(super) fn dataset(&self, id: DatasetId) -> &Recorded {
        self.recorded(id).expect("a dataset that is named is not forgotten")
    }

    pub(super) fn dataset_mut(&mut self, id: DatasetId) -> &mut Recorded {
        match id.saturating_sub(self.history.last_dataset) {
            0 => self.history.datasets.get_mut(&id).expect("a dataset that is named is not forgotten"),
            nth => &mut self.newer_datasets[nth as usize - 1],
        }
    }

    /// All that are remembered, in order, from this one on.
    pub(super) fn datasets_from(&self, from: DatasetId) -> impl Iterator<Item = (DatasetId, &Recorded)> {
        let older = self.history.datasets.range(from..).map(|(&id, dataset)| (id, dataset));
        let newer = from.max(self.history.last_dataset + 1)..=self.last_dataset();
        older.chain(newer.map(|id| (id, self.dataset(id))))
    }

    /// A file's entry, which is made if it has none.
    pub(super) fn file_entry(&mut self, hash: Digest) -> &mut File {
        let new = || Arc::new(File { era: self.history.first_era, ..File::default() });
        Arc::make_mut(self.files.entry(hash).or_insert_with(new))
    }

    /// The files that some remembered `datasets` need, and those that backups do.
    fn files_needed<'a>(&self, datasets: impl Iterator<Item = &'a Recorded>) -> BTreeSet<Digest> {
        let mut needed = self.spared_files();
        for dataset in datasets {
            match dataset.deleted && self.has_format_20 {
                true => _ = needed.insert(dataset.hash),
                false => needed.extend(self.with_parts(dataset.hash)),
            }
        }
        needed
    }

    /// What nothing else in the record needs.
    pub fn remains(&self) -> Remains {
        let mut named = BTreeSet::from_iter(self.fits.values().map(|series| series.dataset));
        named.extend(self.active.keys().flat_map(|&fit| self.tasks_of(fit)).filter_map(|task| task.sites));
        named.extend(self.spared_datasets());
        let is_idle = |&(id, dataset): &(DatasetId, &Recorded)| dataset.deleted && !named.contains(&id);
        let datasets = self.datasets_from(1).filter(is_idle).map(|(id, _)| id).collect();
        let kept = self.datasets_from(1).filter(|it| !is_idle(it));
        let needed = self.files_needed(kept.map(|(_, dataset)| dataset));
        let condemned = self.files.iter().filter(|(hash, file)| file.condemned && !needed.contains(*hash));
        let files = condemned.filter(|(hash, _)| !self.is_being_copied(**hash));
        Remains { datasets, files: files.map(|(hash, file)| (*hash, file.era)).collect() }
    }

    /// Moves the newer datasets into the history. The next one gets the id after `last`.
    pub(super) fn number_datasets_after(&mut self, last: DatasetId) {
        let first = std::mem::replace(&mut self.history.last_dataset, last) + 1;
        self.history.datasets.extend((first..).zip(std::mem::take(&mut self.newer_datasets)));
    }

    /// Passes over whatever has been put to use since it was listed.
    pub(super) fn forget(&mut self, listed: &Remains) {
        let idle = self.remains();
        self.number_datasets_after(self.last_dataset());
        listed.datasets.intersection(&idle.datasets).for_each(|id| _ = self.history.datasets.remove(id));
        let needed = self.files_needed(self.history.datasets.values());
        for (hash, era) in listed.files.intersection(&idle.files).filter(|(hash, _)| !needed.contains(hash)) {
            self.files.remove(hash);
            self.history.first_era = self.history.first_era.max(*era);
        }
        let wholes = self.history.datasets.values().map(|it| it.hash);
        let lacks_a_part = |&hash: &Digest| self.with_parts(hash).any(|part| !self.files.contains_key(&part));
        for hash in Vec::from_iter(wholes.filter(lacks_a_part)) {
            self.file_entry(hash).parts = Vec::new();
        }
    }
}
