//! Datasets in parts, and the uploads that collect those parts.
//!
//! Each part is a file like any other, with its own holders, repairs and era. A *whole* is a list of parts: first an
//! unfinished upload, and then a file that has no bytes of its own, and whose hash is that of the list. A part stays
//! for as long as some whole has it.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::State;
use super::datasets::File;
use super::keys::Subject;
use crate::record::*;
use crate::{Error, Kind, Resource};

/// One owner's unfinished uploads.
const MOST_UNFINISHED: usize = 64;
/// One owner's finished uploads that are remembered, so that a request which is repeated late gets its answer.
const FINISHED_KEPT: usize = 1024;
/// A part takes at least this much of the quota, which bounds the files in the record.
const LEAST_CHARGE: u64 = 256 << 10;

/// What has a file as one of its parts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Whole {
    Upload(UploadId),
    File(Digest),
}

/// An upload whose parts are still arriving.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Unfinished {
    pub owner: String,
    pub loan: Option<LoanId>,
    most_rows: usize,
    pub parts: Vec<Option<Digest>>,
    /// That of the first part to arrive.
    header: Option<Digest>,
    /// Some part was not read, so the parts can only be a dataset that the owner has already.
    is_unread: bool,
    /// See [`Part::sketch`].
    sketch: Vec<u64>,
    /// The storage that the owner has been charged.
    charged: u64,
    /// The log index of its last change.
    touched: u64,
}

impl Unfinished {
    pub(super) fn all_parts(&self) -> Result<Vec<Digest>, Error> {
        self.parts.iter().zip(1..).map(|(hash, part)| hash.ok_or(Error::PartMissing { part })).collect()
    }
}

impl File {
    /// What it takes of its owner's storage.
    pub(super) fn charge(&self) -> u64 {
        self.size.max(LEAST_CHARGE * self.parts.len() as u64)
    }
}

impl State {
    pub(super) fn open_upload(&mut self, caller: &Caller, new: NewUpload) -> Result<Subject, Error> {
        if self.unfinished.values().filter(|it| it.owner == caller.owner).count() >= MOST_UNFINISHED {
            return Err(Error::TooManyUploads { limit: MOST_UNFINISHED });
        }
        let upload = Unfinished {
            owner: caller.owner.clone(),
            loan: new.loan,
            most_rows: new.most_rows,
            parts: vec![None; new.parts],
            header: None,
            is_unread: false,
            sketch: Vec::new(),
            charged: 0,
            touched: self.index,
        };
        let id = self.next_upload();
        self.unfinished.insert(id, upload);
        Ok(Subject::Upload(id))
    }

    pub(super) fn next_upload(&self) -> UploadId {
        self.unfinished.last_key_value().map_or(0, |(id, _)| id + 1).max(self.index + self.uploads_skipped)
    }

    /// The same part may come again, which restores its copies.
    pub(super) fn record_part(
        &mut self,
        caller: &Caller,
        file: Upload,
        part: Part,
    ) -> Result<Subject, Error> {
        let (id, hash) = (part.upload, file.hash);
        let known = *self.own_parts(caller, id)?.get(part.number).ok_or(Error::NotFound(Kind::Part))?;
        if known.is_some_and(|known| known != hash) {
            return Err(Error::PartDiffers);
        }
        let Some(upload) = self.unfinished.get(&id) else { return Ok(Subject::Upload(id)) };
        let others = upload.parts.iter().flatten().map(|it| self.files[it].n).sum::<usize>();
        if upload.header.zip(part.header).is_some_and(|(first, own)| first != own) {
            return Err(Error::OtherHeader);
        } else if known.is_none() && others + file.n > upload.most_rows {
            return Err(Error::TooManyRows { limit: upload.most_rows });
        }
        let holders = self.countable_holders(&file)?;
        file.arrival.into_iter().for_each(|id| self.refund_arrival(id));
        if known.is_none() && !self.has_in_a_dataset(&caller.owner, &hash) {
            self.check_quotas(caller, &[(Resource::Storage, file.size.max(LEAST_CHARGE))])?;
        }
        let upload = self.unfinished.get_mut(&id).expect("it was found above");
        (upload.parts[part.number], upload.header, upload.touched) =
            (Some(hash), upload.header.or(part.header), self.index);
        // A part that comes again need not be read again.
        upload.is_unread |= part.header.is_none() && !(known.is_some() && self.keeps_every_file);
        upload.sketch = upload.sketch.iter().copied().merge(part.sketch).dedup().take(SKETCH).collect();
        self.file_entry(hash).within.insert(Whole::Upload(id));
        self.note_copies(&file, holders);
        self.recharge(id);
        Ok(Subject::Upload(id))
    }

    /// Makes a dataset of the parts. One part alone is the same dataset as if it had come by itself.
    pub(super) fn finish_upload(
        &mut self,
        caller: &Caller,
        id: UploadId,
        doubts: Option<Doubts>,
    ) -> Result<Subject, Error> {
        let upload = self.own_upload(caller, id)?.clone();
        let parts = upload.all_parts()?;
        if !parts.iter().all(|part| self.is_saved(&self.files[part])) {
            return Err(Error::TooFewCopies);
        }
        let files = || parts.iter().map(|part| &self.files[part]);
        let (n, size) = (files().map(|it| it.n).sum::<usize>(), files().map(|it| it.size).sum());
        let sites = distinct(&upload.sketch).min(files().map(|it| it.n - it.repeats).sum());
        let whole = File { n, repeats: n - sites, size, parts: parts.clone(), ..File::default() };
        let (hash, charge) = match parts[..] {
            [only] => (only, size),
            _ => (blake3::derive_key("cholla dataset in parts", parts.as_flattened()), whole.charge()),
        };
        self.check_upload(caller, &hash, charge.saturating_sub(upload.charged))?;
        let is_known = self.has_file(caller, &hash);
        if upload.is_unread && !is_known {
            return Err(Error::PartUnread);
        } else if parts.len() > 1 && !is_known {
            parts.iter().for_each(|&part| _ = self.file_entry(part).within.insert(Whole::File(hash)));
            let file = self.file_entry(hash);
            let datasets = std::mem::take(&mut file.datasets);
            *file = File { datasets, era: file.era, checks_labels: file.checks_labels, ..whole };
        }
        let last = self.last_dataset();
        let dataset = self.add_owner(&caller.owner, hash, true, doubts);
        self.note_loan(dataset, dataset > last, upload.loan);
        self.provisional.remove(&dataset);
        self.end_upload(id);
        self.recharge_all(&caller.owner);
        if self.has_format_19 {
            let finished = self.finished.entry(upload.owner).or_default();
            finished.push_front((id, dataset));
            finished.truncate(FINISHED_KEPT);
        }
        Ok(Subject::Dataset(dataset))
    }

    /// Cancelling what has gone already changes nothing.
    pub(super) fn cancel_upload(&mut self, caller: &Caller, id: UploadId) -> Result<Subject, Error> {
        if self.unfinished.get(&id).is_some_and(|upload| caller.may_see(&upload.owner)) {
            self.end_upload(id);
        }
        Ok(Subject::Nothing)
    }

    pub(super) fn end_uploads_on_loan(&mut self, owner: &str, loan: LoanId) {
        let lent = self.unfinished.iter().filter(|(_, it)| it.owner == owner && it.loan == Some(loan));
        Vec::from_iter(lent.map(|(&id, _)| id)).into_iter().for_each(|id| self.end_upload(id));
    }

    /// Each unfinished upload, with the index of its last change.
    pub fn unfinished_uploads(&self) -> Vec<(UploadId, u64)> {
        self.unfinished.iter().map(|(&id, upload)| (id, upload.touched)).collect()
    }

    pub(super) fn lapse_upload(&mut self, id: UploadId, touched: u64) {
        if self.unfinished.get(&id).is_some_and(|upload| upload.touched == touched) {
            self.end_upload(id);
        }
    }

    pub(super) fn end_upload(&mut self, id: UploadId) {
        let Some(upload) = self.unfinished.remove(&id) else { return };
        self.refund(&upload.owner, &[(Resource::Storage, upload.charged)]);
        self.release_parts(Whole::Upload(id), upload.parts.into_iter().flatten());
    }

    /// Condemns those of a whole's parts that nothing else wants.
    pub(super) fn release_parts(&mut self, whole: Whole, parts: impl IntoIterator<Item = Digest>) {
        for hash in parts {
            let file = self.file_entry(hash);
            if file.within.remove(&whole) && !file.is_wanted() {
                self.condemn(hash);
            }
        }
    }

    /// For an owner who has gained or lost a dataset.
    pub(super) fn recharge_all(&mut self, owner: &str) {
        if let Some(later) = &mut self.recharges {
            later.insert(owner.into());
            return;
        }
        let own = self.unfinished.iter().filter(|(_, upload)| upload.owner == owner);
        Vec::from_iter(own.map(|(&id, _)| id)).into_iter().for_each(|id| self.recharge(id));
    }

    /// Makes a `change` that may delete many datasets, and goes through their owners' unfinished uploads only once.
    pub(super) fn recharging_once<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        self.recharges = Some(BTreeSet::new());
        let made = change(self);
        self.recharges.take().into_iter().flatten().for_each(|owner| self.recharge_all(&owner));
        made
    }

    /// A part that its owner has in a dataset is free for now, so that a dataset can be sent again under a full quota.
    fn recharge(&mut self, id: UploadId) {
        let Unfinished { owner, parts, charged, .. } = &self.unfinished[&id];
        let new = parts.iter().flatten().filter(|part| !self.has_in_a_dataset(owner, part));
        let due = new.map(|part| self.files[part].size.max(LEAST_CHARGE)).sum();
        let (owner, charged) = (owner.clone(), *charged);
        self.refund(&owner, &[(Resource::Storage, charged)]);
        self.charge(&owner, &[(Resource::Storage, due)]);
        self.unfinished.entry(id).and_modify(|upload| upload.charged = due);
    }

    /// See [`Query::Surplus`](super::Query::Surplus).
    pub(super) fn surplus(&self, beside: &[(Digest, u64)]) -> Vec<Digest> {
        let mut taken = BTreeMap::<&str, u64>::new();
        let lacks_room = |&&(hash, bytes): &&(Digest, u64)| {
            let Some(file) = self.files.get(&hash).filter(|file| file.is_wanted()) else { return false };
            let uploader =
                |whole: &Whole| if let Whole::Upload(id) = whole { self.unfinished.get(id) } else { None };
            let uploaders = file.within.iter().filter_map(uploader).map(|upload| upload.owner.as_str());
            let has_room = |&owner: &&str| {
                let analyst = Caller { owner: owner.into(), role: Role::Analyst };
                self.check_quotas(&analyst, &[(Resource::Storage, taken.get(owner).unwrap_or(&0) + bytes)])
                    .is_ok()
            };
            let owner = self.datasets_with(file).map(|(owner, _)| owner).chain(uploaders).find(has_room);
            owner.map(|owner| *taken.entry(owner).or_default() += bytes).is_none()
        };
        beside.iter().filter(lacks_room).map(|(hash, _)| *hash).collect()
    }

    fn has_in_a_dataset(&self, owner: &str, hash: &Digest) -> bool {
        self.files.get(hash).is_some_and(|file| self.datasets_with(file).any(|(name, _)| name == owner))
    }

    /// The owners and the ids of the datasets that are this file, or have it as a part.
    pub(super) fn datasets_with<'a>(&'a self, file: &'a File) -> impl Iterator<Item = (&'a str, DatasetId)> {
        let wholes = file.within.iter().filter_map(|whole| match whole {
            Whole::File(hash) => Some(&*self.files[hash]),
            Whole::Upload(_) => None,
        });
        wholes.chain([file]).flat_map(|file| &file.datasets).map(|(owner, &id)| (owner.as_str(), id))
    }

    /// A file's hash, and those of any parts.
    pub(super) fn with_parts(&self, hash: Digest) -> impl Iterator<Item = Digest> {
        self.files.get(&hash).into_iter().flat_map(|file| &file.parts).copied().chain([hash])
    }

    /// Whether a file is on enough disks and in enough zones to be acknowledged.
    fn is_saved(&self, file: &File) -> bool {
        let disks = self.sure_holders(file).map(|member| member.disk).collect();
        self.suffice(&disks)
    }

    /// Whether an acknowledged part has to be sent again. It does not while the cluster can mend it unaided, or while a
    /// holder has been away for no longer than a restart takes.
    fn is_lost(&self, file: &File, now: Stamp) -> bool {
        match self.sound_sources(file).next() {
            Some(_) => !self.is_saved(file) && !file.stalled.is_empty(),
            None => !file.holders.difference(&file.unsound).any(|&disk| self.has_just_gone(disk, now)),
        }
    }

    pub(super) fn own_upload(&self, caller: &Caller, id: UploadId) -> Result<&Unfinished, Error> {
        self.unfinished.get(&id).filter(|it| it.owner == caller.owner).ok_or(Error::NotFound(Kind::Upload))
    }

    /// The owner and the parts of an upload that is unfinished, or whose dataset is still there.
    fn parts_of(&self, id: UploadId) -> Option<(&String, Vec<Option<Digest>>)> {
        if let Some(Unfinished { owner, parts, .. }) = self.unfinished.get(&id) {
            return Some((owner, parts.clone()));
        }
        let &(_, dataset) = self.finished.values().flatten().find(|(upload, _)| *upload == id)?;
        let dataset = self.recorded(dataset).filter(|dataset| !dataset.deleted)?;
        let parts = match &self.files.get(&dataset.hash)?.parts[..] {
            [] => vec![Some(dataset.hash)],
            parts => parts.iter().copied().map(Some).collect(),
        };
        Some((&dataset.owner, parts))
    }

    pub(super) fn own_parts(&self, caller: &Caller, id: UploadId) -> Result<Vec<Option<Digest>>, Error> {
        let own = self.parts_of(id).filter(|(owner, _)| **owner == caller.owner);
        own.map(|(_, parts)| parts).ok_or(Error::NotFound(Kind::Upload))
    }

    /// Those that the caller may see. `now` is on the leader's clock.
    pub fn show_uploads(&self, caller: &Caller, now: Stamp) -> Vec<Progress> {
        let visible = self.unfinished.iter().filter(|(_, upload)| caller.may_see(&upload.owner));
        visible.filter_map(|(&id, _)| self.show_upload(id, now).ok()).collect()
    }

    pub(super) fn show_upload(&self, id: UploadId, now: Stamp) -> Result<Progress, Error> {
        let (owner, parts) = self.parts_of(id).ok_or(Error::NotFound(Kind::Upload))?;
        let numbered = parts.iter().enumerate().filter_map(|(nth, hash)| Some((nth, &self.files[&(*hash)?])));
        let saved = BTreeMap::from_iter(numbered.filter(|(_, file)| !self.is_lost(file, now)));
        Ok(Progress {
            id,
            owner: owner.clone(),
            parts: parts.len(),
            missing: (0..parts.len()).filter(|nth| !saved.contains_key(nth)).collect(),
            rows: saved.values().map(|file| file.n).sum(),
            bytes: saved.values().map(|file| file.size).sum(),
        })
    }
}

/// About how many different hashes there are, if these are the least of them.
fn distinct(sketch: &[u64]) -> usize {
    let beyond = |&last: &u64| (((SKETCH as u128 - 1) << 64) / (u128::from(last) + 1)) as usize;
    sketch.get(SKETCH - 1).map_or(sketch.len(), beyond)
}
