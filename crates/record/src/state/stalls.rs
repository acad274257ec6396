//! Fetches that have stalled, and who is asked instead.
//!
//! The search for a new holder passes any number of full disks. It stays short because a member that cannot take one
//! file is passed over for the others. That member goes on trying, so it counts again as soon as it has room.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::State;
use super::datasets::File;
use crate::record::*;

/// A file with no sound copy is asked of only this many members. Up to format 18, that held for every file.
const MOST_STALLED: usize = 16;

/// The members that fail to fetch a file although several others have it, each with the size of the smallest such file.
pub(super) struct Suspects(BTreeMap<MemberId, u64>);

impl State {
    pub(super) fn discount_copy(&mut self, id: MemberId, hash: Digest) {
        let is_news = |file: &File| file.fetching.contains(&id) && !self.ignores_stalls_of(file);
        if self.files.get(&hash).is_some_and(|file| is_news(file)) {
            self.file_entry(hash).stalled.insert(id);
            self.touch(id);
            self.replenish(Some(hash));
        }
    }

    /// Whether the rules of format 18 keep the record from learning of more.
    pub(super) fn ignores_stalls_of(&self, file: &File) -> bool {
        !self.has_format_19 && file.stalled.len() >= MOST_STALLED
    }

    /// A member tells of a stall only once, so any that may have been ignored must be taken as told.
    pub(super) fn presume_ignored_stalls(&mut self) {
        for file in self.files.values_mut().filter(|file| !file.stalled.is_empty()).map(Arc::make_mut) {
            file.stalled.clone_from(&file.fetching);
        }
    }

    /// Whether it is of no use to ask more members.
    pub(super) fn is_sought_in_vain(&self, file: &File) -> bool {
        file.stalled.len() >= MOST_STALLED && self.sound_sources(file).next().is_none()
    }

    /// A count that changes when a stall ends, or a stalled file gains or loses a source. Others may then have to be asked.
    pub fn weight_of_stalls(&self) -> usize {
        self.stalled_files().map(|file| file.stalled.len() * self.sound_sources(file).count()).sum()
    }

    pub(super) fn suspects(&self) -> Suspects {
        let mut least = BTreeMap::new();
        for file in self.stalled_files().filter(|file| self.sound_sources(file).count() > 1) {
            for &id in &file.stalled {
                least.entry(id).and_modify(|size| *size = file.size.min(*size)).or_insert(file.size);
            }
        }
        Suspects(least)
    }

    /// The members from which no copy of a file is expected. Even the suspects are asked, if it is not safe without them.
    pub(super) fn passed_over(&self, file: &File, suspects: &Suspects) -> BTreeSet<MemberId> {
        if file.stalled.is_empty() {
            return BTreeSet::new();
        }
        let too_small = suspects.0.iter().filter(|(_, size)| **size <= file.size);
        let unasked = too_small
            .filter_map(|(&id, _)| self.member(id))
            .filter(|it| !file.holders.contains(&it.disk) && !file.fetching.contains(&it.peer.id));
        let all = unasked.map(|it| it.peer.id).chain(file.stalled.iter().copied()).collect();
        let rest = Vec::from_iter(self.members().filter(|member| self.can_hold(member, &all)));
        if self.are_too_few(file, &rest) { file.stalled.clone() } else { all }
    }

    fn stalled_files(&self) -> impl Iterator<Item = &File> {
        self.files.values().map(Arc::as_ref).filter(|file| !file.stalled.is_empty())
    }
}
