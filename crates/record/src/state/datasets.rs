//! Datasets, and which disks hold their files.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::State;
use super::accounts::dataset_cost;
use super::members::Enrolled;
use super::parts::Whole;
use crate::record::*;
use crate::{Error, Kind};

/// A member is told of this many of its fetches at a time.
const FETCHES_SHOWN: usize = 32;
const LATER_FETCHES_SHOWN: usize = 1_024;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Recorded {
    pub owner: String,
    pub hash: Digest,
    pub deleted: bool,
    #[serde(default)]
    pub doubts: crate::record::Doubts,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub n: usize,
    #[serde(default)]
    pub repeats: usize,
    #[serde(default)]
    pub checks_labels: bool,
    pub size: u64,
    /// Each owner's dataset with this content.
    pub datasets: BTreeMap<String, DatasetId>,
    /// Every disk that ever held it. None is forgotten: it may come back with the last copy.
    pub holders: BTreeSet<DiskId>,
    /// Those of them whose copy was found damaged or missing, and has not been replaced yet.
    #[serde(default)]
    pub unsound: BTreeSet<DiskId>,
    /// The members that were told to fetch or recheck it, and have not yet answered.
    pub fetching: BTreeSet<MemberId>,
    /// Those of them that are not expected to succeed, and so count as no copy.
    pub stalled: BTreeSet<MemberId>,
    /// Nodes may erase it.
    pub condemned: bool,
    /// How often it has been condemned.
    pub era: u64,
    /// A disk that held it has come back since it was uploaded, and may be an old one.
    #[serde(default)]
    pub has_returned: bool,
    /// If it has [parts](super::parts), no disk holds it.
    #[serde(default)]
    pub parts: Vec<Digest>,
    /// What it is a part of.
    #[serde(default)]
    pub within: BTreeSet<Whole>,
}

impl File {
    /// Whether a dataset or an unfinished upload has it.
    pub(super) fn is_wanted(&self) -> bool {
        !self.datasets.is_empty() || !self.within.is_empty()
    }

    /// Whether it is to be on disks.
    pub(super) fn needs_copies(&self) -> bool {
        self.is_wanted() && self.parts.is_empty()
    }
}

impl State {
    pub(super) fn record_dataset(&mut self, caller: &Caller, upload: Upload) -> Result<DatasetId, Error> {
        let (hash, holders) = (upload.hash, self.countable_holders(&upload)?);
        upload.arrival.into_iter().for_each(|id| self.refund_arrival(id));
        if let Err(refusal) = self.check_upload(caller, &hash, upload.size) {
            self.drop_upload(hash);
            return Err(refusal);
        }
        self.file_entry(hash).size = upload.size;
        let id = self.add_owner(&caller.owner, hash, upload.checks_labels, upload.doubts.clone());
        self.note_copies(&upload, holders);
        Ok(id)
    }

    /// The disks whose copies of an upload still count, if they are enough.
    pub(super) fn countable_holders(&self, upload: &Upload) -> Result<BTreeSet<DiskId>, Error> {
        let holders =
            upload.holders.iter().copied().filter(|&disk| !self.has_left(upload.arrival, disk)).collect();
        let may_be_erased = match self.files.get(&upload.hash) {
            Some(file) => file.condemned || file.era != upload.era,
            None => upload.era < self.history.first_era,
        };
        if self.suffice(&holders) && !may_be_erased { Ok(holders) } else { Err(Error::TooFewCopies) }
    }

    /// Whether a file on these disks may be acknowledged.
    pub(super) fn suffice(&self, disks: &BTreeSet<DiskId>) -> bool {
        disks.len() >= self.copies_required() && !self.are_in_too_few_zones(disks)
    }

    /// Gives an owner a dataset with this content, unless they have one.
    pub(super) fn add_owner(
        &mut self,
        owner: &str,
        hash: Digest,
        checks_labels: bool,
        doubts: Option<Doubts>,
    ) -> DatasetId {
        let next = self.last_dataset() + 1;
        let file = self.file_entry(hash);
        file.checks_labels |= checks_labels && file.datasets.is_empty();
        let (id, charge) = (*file.datasets.entry(owner.into()).or_insert(next), file.charge());
        if id == next {
            let doubts = doubts.unwrap_or_default();
            self.newer_datasets.push(Recorded { owner: owner.into(), hash, deleted: false, doubts });
            self.charge(owner, &dataset_cost(charge));
        } else if doubts.is_some_and(|doubts| doubts.is_empty()) {
            self.dataset_mut(id).doubts.clear();
        }
        id
    }

    /// For an uploaded file that has just become wanted, or was already.
    pub(super) fn note_copies(&mut self, upload: &Upload, holders: BTreeSet<DiskId>) {
        let &Upload { hash, n, repeats, size, .. } = upload;
        self.expected_uploads.remove(&hash);
        let file = self.file_entry(hash);
        (file.n, file.repeats, file.size) = (n, repeats, size);
        // A disk that came back old since it saved its copy was not yet a holder, so it had no recheck.
        for disk in Vec::from_iter(holders.into_iter().filter(|&disk| file.holders.insert(disk))) {
            if let Some(&member) = self.by_disk.get(&disk) {
                self.order_fetch(member, hash);
            }
        }
        self.announce_sources(hash);
        self.replenish(Some(hash));
    }

    /// The files on the disks that make up the datasets, each with one of those, and with its bytes in that one.
    pub fn files_in_use(&self) -> BTreeMap<Digest, (DatasetId, Range<u64>)> {
        let mut in_use = BTreeMap::new();
        for &id in self.files.values().filter_map(|file| file.datasets.values().min()) {
            let mut end = 0;
            for file in self.show_dataset(id).files() {
                in_use.entry(file.hash).or_insert((id, end..end + file.size));
                end += file.size;
            }
        }
        in_use
    }

    /// For a restored backup: every file is on this one disk, which is all that the cluster has so far.
    pub fn move_onto(&mut self, disk: DiskId) {
        // A backup has no parts of unfinished uploads.
        self.unfinished_uploads().into_iter().for_each(|(id, _)| self.end_upload(id));
        for file in self.files.values_mut().filter(|file| file.needs_copies()).map(Arc::make_mut) {
            file.holders = BTreeSet::from([disk]);
            file.unsound.clear();
        }
        self.holds.clear();
        self.replicated = false;
    }

    pub(super) fn copies_required(&self) -> usize {
        if self.replicated { 2 } else { 1 }
    }

    /// Rendezvous hashing: spreads files evenly, and sends a repeated upload to the same disks.
    pub(super) fn ranked_for(&self, hash: Digest) -> impl Iterator<Item = &Member> {
        let mut members: Vec<_> = self.members().collect();
        members
            .sort_by_cached_key(|member| (member.leaving, XxHash3_64::oneshot_with_seed(member.disk, &hash)));
        members.into_iter()
    }

    pub(super) fn sources<'a>(&'a self, file: &'a File) -> impl Iterator<Item = &'a Member> {
        file.holders.iter().filter_map(|disk| self.member(*self.by_disk.get(disk)?))
    }

    /// The sources whose copies have not been found damaged or missing.
    pub(super) fn sound_sources<'a>(&'a self, file: &'a File) -> impl Iterator<Item = &'a Member> {
        self.sources(file).filter(|member| !file.unsound.contains(&member.disk))
    }

    pub(super) fn confirm_copy(&mut self, id: MemberId, hash: Digest, era: u64) {
        // A whole gang may offer its spare copies at once, and only the first few are needed.
        let is_needless = |file: &File| {
            !file.fetching.contains(&id) && self.sure_holders(file).filter(|it| !it.leaving).count() >= COPIES
        };
        if self.keeps_every_file && self.files.get(&hash).is_some_and(|file| is_needless(file)) {
            return;
        }
        let wanted = self
            .files
            .get_mut(&hash)
            .filter(|file| file.era == era && file.needs_copies())
            .map(Arc::make_mut);
        let (Some(file), Some(enrolled)) = (wanted, self.members.get_mut(&id)) else {
            return;
        };
        enrolled.fetches.remove(&hash);
        file.fetching.remove(&id);
        file.stalled.remove(&id);
        file.holders.insert(enrolled.member.disk);
        file.unsound.remove(&enrolled.member.disk);
        self.touch(id);
        self.announce_sources(hash);
    }

    /// Stops counting a member's copy, and has the member replace it. The member stays a source, since a read
    /// error may pass and its copy may be the last.
    pub(super) fn order_repair(&mut self, id: MemberId, hash: Digest) {
        let Some(disk) = self.member(id).map(|member| member.disk) else { return };
        if let Some(file) =
            self.files.get_mut(&hash).filter(|file| file.holders.contains(&disk)).map(Arc::make_mut)
        {
            file.unsound.insert(disk);
            self.order_fetch(id, hash);
            self.announce_sources(hash);
        }
    }

    /// Whether each file has sound copies on two members. Those of a cluster of one do so only some time after it has grown.
    pub(super) fn has_copied_every_file(&self) -> bool {
        self.kept_files().all(|(_, file)| self.sure_holders(file).count() > 1)
    }

    /// The members that have a sound copy.
    pub(super) fn sure_holders<'a>(&'a self, file: &'a File) -> impl Iterator<Item = &'a Member> {
        // A disk that has come back may be an old one, until it has looked for the file. The copies of an upload are
        // looked for too, but they have just been written.
        let is_in_doubt = |it: &Member| file.has_returned && file.fetching.contains(&it.peer.id);
        self.sound_sources(file).filter(move |it| !is_in_doubt(it))
    }

    pub(super) fn count_copies(&self) -> Copies {
        let mut copies = Copies::default();
        for (_, file) in self.kept_files() {
            let unsound = self.sources(file).filter(|member| file.unsound.contains(&member.disk)).count();
            let sound = self.sources(file).count() - unsound;
            copies.sound += sound as u64;
            copies.unsound += unsound as u64;
            copies.files_with_none += u64::from(sound == 0);
        }
        copies
    }

    /// A disk that comes back may be an old one, so its new incarnation looks for each file again.
    pub(super) fn recheck_copies(&mut self, id: MemberId) {
        for hash in self.held_by(self.members[&id].member.disk) {
            self.file_entry(hash).has_returned = true;
            self.order_fetch(id, hash);
            self.announce_sources(hash);
        }
    }

    pub(super) fn forget_source(&mut self, gone: &Enrolled) {
        for hash in &gone.fetches {
            if let Some(file) = self.files.get_mut(hash).map(Arc::make_mut) {
                file.fetching.remove(&gone.member.peer.id);
                file.stalled.remove(&gone.member.peer.id);
            }
        }
        self.held_by(gone.member.disk).into_iter().for_each(|hash| self.announce_sources(hash));
    }

    /// In ascending order.
    pub(super) fn held_by(&self, disk: DiskId) -> Vec<Digest> {
        self.files.iter().filter(|(_, file)| file.holders.contains(&disk)).map(|(hash, _)| *hash).collect()
    }

    /// A disk is about to go. The copies that are to stand in for its own may be damaged, or on a node that has just
    /// died, so each counts only once it has been checked again.
    pub(super) fn recheck_other_copies(&mut self, disk: DiskId) {
        for hash in self.held_by(disk) {
            let staying = self.sources(&self.files[&hash]).filter(|member| !member.leaving);
            for id in Vec::from_iter(staying.map(|member| member.peer.id)) {
                self.order_fetch(id, hash);
            }
        }
    }

    /// Passes over a file that has been deleted since the leader looked, and a member that has gone.
    pub(super) fn order_copies(&mut self, copies: &[(Digest, MemberId)]) {
        self.copies_disturbed.get_or_insert(self.index);
        for &(hash, member) in copies {
            if self.files.get(&hash).is_some_and(|file| file.needs_copies()) {
                self.order_fetch(member, hash);
            }
        }
    }

    /// Has the leader look for [missing copies](Self::missing_copies), because this file may lack one, or else any.
    pub(super) fn replenish(&mut self, file: Option<Digest>) {
        if self.copies_disturbed.is_none() {
            let files = file.map_or_else(|| self.files.keys().copied().collect(), |hash| vec![hash]);
            files.into_iter().for_each(|hash| self.replenish_in_an_old_log(hash));
        } else if file.is_none_or(|hash| self.lacks_a_copy(hash)) {
            self.copies_disturbed = Some(self.index);
        }
    }

    /// Up to format 13 the choice of new holders was not logged, so a replay has to make it again.
    fn replenish_in_an_old_log(&mut self, hash: Digest) {
        let file = &self.files[&hash];
        let fetching = file.fetching.iter().filter_map(|&id| self.member(id));
        let eligible = |member: &&Member| !member.leaving && !file.stalled.contains(&member.peer.id);
        let covered: BTreeSet<DiskId> =
            self.sources(file).chain(fetching).filter(eligible).map(|m| m.disk).collect();
        if covered.len() >= COPIES || !file.needs_copies() {
            return;
        }
        let spare = self.ranked_for(hash).filter(eligible).filter(|member| !covered.contains(&member.disk));
        let chosen: Vec<_> = spare.take(COPIES - covered.len()).map(|member| member.peer.id).collect();
        chosen.into_iter().for_each(|id| self.order_fetch(id, hash));
    }

    fn order_fetch(&mut self, id: MemberId, hash: Digest) {
        if let Some(enrolled) = self.touch(id) {
            enrolled.fetches.insert(hash);
            Arc::make_mut(self.files.entry(hash).or_default()).fetching.insert(id);
        }
    }

    /// What a member is told of its fetches. Each that ends has its assignments sent again, so those must be short.
    /// The files with the fewest sure copies come first. Among those each member has an order of its own, so that two which
    /// have lost their disks do not both save the same files while others have one copy.
    ///
    /// One that may never end takes no place from the others, and even adds one. So a member whose disk is full soon
    /// owns up to all that it lacks.
    pub(super) fn next_fetches<'a>(&'a self, enrolled: &'a Enrolled) -> impl Iterator<Item = &'a Digest> {
        let mut places = FETCHES_SHOWN;
        let is_stuck = |hash: &Digest| {
            let file = &self.files[hash];
            file.stalled.contains(&enrolled.member.peer.id)
                || self.ignores_stalls_of(file)
                || self.sources(file).next().is_none()
        };
        self.fetches_in_order(enrolled).into_iter().take_while(move |hash| {
            let has_place = places > 0;
            places = if is_stuck(hash) { places + 1 } else { places.saturating_sub(1) };
            has_place
        })
    }

    fn fetches_in_order<'a>(&self, enrolled: &'a Enrolled) -> Vec<&'a Digest> {
        let mut owed = Vec::from_iter(&enrolled.fetches);
        owed.sort_by_cached_key(|&hash| {
            let file = &self.files[hash];
            let is_sure = |source: &&Member| !source.leaving && !file.fetching.contains(&source.peer.id);
            (
                self.sources(file).filter(is_sure).count(),
                XxHash3_64::oneshot_with_seed(!enrolled.member.disk, hash),
            )
        });
        owed
    }

    /// A page of the fetches that come after those that a member is told of, of files up to the `longest`.
    pub(super) fn later_fetches(&self, id: MemberId, longest: u64) -> Vec<Dataset> {
        let Some(enrolled) = self.members.get(&id) else { return Vec::new() };
        let later = self.fetches_in_order(enrolled).into_iter().skip(self.next_fetches(enrolled).count());
        let short = later.filter(|&hash| self.files[hash].size <= longest);
        short.take(LATER_FETCHES_SHOWN).map(|hash| self.show_file(hash)).collect()
    }

    /// Tells every member that may be looking for the file that its sources have changed.
    fn announce_sources(&mut self, hash: Digest) {
        let uses =
            |fit: FitId| self.with_parts(self.dataset(self.series(fit).dataset).hash).any(|it| it == hash);
        let concerned = |enrolled: &Enrolled| {
            enrolled.fetches.contains(&hash)
                || enrolled.drives.iter().any(|&fit| uses(fit))
                || enrolled.runs.iter().any(|run| uses(self.runs[run].place.0))
        };
        let members: Vec<_> = self.members.iter().filter(|(_, e)| concerned(e)).map(|(id, _)| *id).collect();
        for id in members {
            self.touch(id);
        }
    }

    pub(super) fn check_dataset(&self, caller: &Caller, id: DatasetId) -> Result<(), Error> {
        let dataset = self.recorded(id).filter(|dataset| !dataset.deleted && caller.may_see(&dataset.owner));
        dataset.map(|_| ()).ok_or(Error::NotFound(Kind::Dataset))
    }

    pub(super) fn file_of(&self, id: DatasetId) -> &File {
        &self.files[&self.dataset(id).hash]
    }

    pub(super) fn show_dataset(&self, id: DatasetId) -> Dataset {
        let Recorded { owner, hash, doubts, .. } = self.dataset(id).clone();
        Dataset { id, owner, doubts, ..self.show_file(&hash) }
    }

    /// With no doubts, and only the part that has the fewest sound copies.
    pub(super) fn show_outline(&self, id: DatasetId) -> Dataset {
        let Recorded { owner, hash, .. } = self.dataset(id);
        let copies = |part: &&Digest| self.sound_sources(&self.files[*part]).count();
        let weakest = self.files[hash].parts.iter().min_by_key(copies);
        let parts = Vec::from_iter(weakest.map(|part| self.show_file(part)));
        Dataset { id, owner: owner.clone(), parts, ..self.show_without_parts(hash) }
    }

    /// For a run or a drive. Hundreds of those are sent at every change, so they list only a few parts, unless a member
    /// may be of an earlier release, which cannot ask for the rest.
    pub(super) fn show_briefly(&self, id: DatasetId) -> Dataset {
        const MOST_LISTED: usize = 8;
        let Recorded { owner, hash, .. } = self.dataset(id);
        let parts = self.files[hash].parts.len();
        if parts <= MOST_LISTED || !self.keeps_every_file {
            return Dataset { id, owner: owner.clone(), ..self.show_file(hash) };
        }
        Dataset { id, owner: owner.clone(), unlisted_parts: Some(parts), ..self.show_without_parts(hash) }
    }

    /// Those of a dataset's parts that are in this range.
    pub(super) fn show_parts(&self, id: DatasetId, range: std::ops::Range<usize>) -> Option<Vec<Dataset>> {
        let parts = self.files.get(&self.recorded(id)?.hash)?.parts.get(range)?;
        Some(parts.iter().map(|part| self.show_file(part)).collect())
    }

    /// With no owner, and with the id of any dataset that has it, or else zero.
    pub(super) fn show_file(&self, hash: &Digest) -> Dataset {
        let parts = self.files[hash].parts.iter().map(|part| self.show_file(part)).collect();
        Dataset { parts, ..self.show_without_parts(hash) }
    }

    fn show_without_parts(&self, hash: &Digest) -> Dataset {
        let file = &self.files[hash];
        let unsound = self.sources(file).filter(|member| file.unsound.contains(&member.disk));
        Dataset {
            id: self.datasets_with(file).map(|(_, id)| id).min().unwrap_or(0),
            hash: *hash,
            n: file.n,
            repeats: file.repeats,
            checks_labels: file.checks_labels,
            size: file.size,
            era: file.era,
            sources: self.sources(file).map(|member| member.peer).collect(),
            unsound: unsound.map(|member| member.peer).collect(),
            ..Dataset::default()
        }
    }
}
