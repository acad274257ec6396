//! The files that must be kept, and whether they have the copies that they need.
//!
//! A file must be kept from the moment that it is acknowledged: as a dataset, as a result, or as a part of a dataset or of
//! an unfinished upload. Leaving, readiness and the status all judge by [`State::kept_files`].

use super::State;
use super::datasets::File;
use super::parts::Whole;
use crate::record::*;

impl State {
    /// In the order of their hashes.
    pub(super) fn kept_files(&self) -> impl Iterator<Item = (&Digest, &File)> {
        self.files.iter().map(|(hash, file)| (hash, &**file)).filter(|(_, file)| file.needs_copies())
    }

    pub(super) fn keep_every_file(&mut self) {
        self.keeps_every_file = true;
        Vec::from_iter(self.members().map(|it| it.disk)).into_iter().for_each(|it| self.reseat_disk(it));
        self.replenish(None);
    }

    /// Why a disk cannot be destroyed: it holds a file that too few of the members or zones that stay are sure to have, or
    /// a deleted one that a running backup is to copy.
    pub(super) fn depends_on(&self, disk: DiskId) -> Option<Hindrance> {
        let is_scarce = |file: &&File| {
            let sure = |source: &&Member| !source.leaving && !file.fetching.contains(&source.peer.id);
            self.are_too_few(file, &Vec::from_iter(self.sources(file).filter(sure)))
        };
        let held = self.kept_files().map(|(_, file)| file).filter(|file| file.holders.contains(&disk));
        let scarce = Vec::from_iter(held.filter(is_scarce));
        let dataset = scarce.iter().find_map(|file| self.datasets_with(file).map(|(_, id)| id).min());
        let upload = scarce.iter().flat_map(|file| &file.within).find_map(|whole| match whole {
            Whole::Upload(id) => Some(*id),
            Whole::File(_) => None,
        });
        let backup = self.is_needed_by_a_backup(disk).then_some(Hindrance::Backup);
        dataset.map(Hindrance::Copies).or(upload.map(Hindrance::Parts)).or(backup)
    }

    /// Whether a file would not be safe on these members alone.
    pub(super) fn are_too_few(&self, file: &File, holders: &[&Member]) -> bool {
        holders.len() < FEWEST_STAYING || self.lack_a_second_zone(file, holders)
    }

    /// How many files lack a copy that is still to be expected. None is expected of a file that no member has, nor from a
    /// member that is passed over. A copy counts only if its member `is_heard`, since a dead one is not
    /// evicted at once.
    ///
    /// But the `refuser` is not excused from a file that has a single copy.
    pub fn files_being_copied(&self, is_heard: impl Fn(MemberId) -> bool, refuser: Option<MemberId>) -> u64 {
        let suspects = self.suspects();
        let awaits_a_copy = |file: &File| {
            let passed_over = self.passed_over(file, &suspects);
            let able = self.members().filter(|member| self.can_hold(member, &passed_over));
            let sure = self.sure_holders(file).filter(|member| self.can_hold(member, &passed_over));
            sure.filter(|member| is_heard(member.peer.id)).count() < able.take(COPIES).count()
                && !self.ignores_stalls_of(file)
                && self.sound_sources(file).next().is_some()
        };
        let is_left_alone = |file: &File| {
            refuser.is_some_and(|it| file.stalled.contains(&it))
                && self.sound_sources(file).any(|member| Some(member.peer.id) != refuser)
                && self.sure_holders(file).count() < FEWEST_STAYING
        };
        self.kept_files().filter(|(_, file)| awaits_a_copy(file) || is_left_alone(file)).count() as u64
    }

    /// The files that have no copy to spare, and that this disk is not known to hold.
    pub(super) fn sought_from(&self, disk: DiskId) -> impl Iterator<Item = &Digest> {
        let is_sought = move |file: &File| {
            !file.holders.contains(&disk) && self.sound_sources(file).count() < FEWEST_STAYING
        };
        self.kept_files().filter(move |(_, file)| is_sought(file)).map(|(hash, _)| hash)
    }
}
