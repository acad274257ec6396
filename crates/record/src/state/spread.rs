//! Applying the [placement](crate::placement) to files and to gangs.
//!
//! No command's outcome depends on what is chosen here. The leader logs the copies that it orders, so a later release
//! with another placement still replays the log to the same record.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use itertools::Itertools;

use super::State;
use super::datasets::File;
use super::parts::Whole;
use super::stalls::Suspects;
use crate::placement::{Candidate, Ring, STRIPES, stripe, team_size, zones_required};
use crate::record::*;

/// Members offered to an upload, so that some that fail can be passed over.
const OFFERED: usize = 8;
/// Files among which one with no living holder looks for a team to join. There may be thousands like it.
const LOOKED_AT_IN_A_REPAIR: usize = 64;

/// A copy that a file lacks.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct MissingCopy {
    /// The file.
    pub hash: Digest,
    /// Who should fetch it.
    pub member: MemberId,
    /// Whether the file has too few copies, or has them in too few zones. If not, they are only too close in address.
    pub is_urgent: bool,
}

/// The rings that one look at the files has needed so far.
struct Rings<'a> {
    state: &'a State,
    made: BTreeMap<(BTreeSet<MemberId>, usize), Ring>,
    suspects: Option<Suspects>,
}

impl<'a> Rings<'a> {
    fn of(state: &'a State) -> Self {
        Self { state, made: BTreeMap::new(), suspects: None }
    }

    fn around(&mut self, file: &File, size: usize) -> &Ring {
        let state = self.state;
        let passed_over = match file.stalled.is_empty() {
            true => BTreeSet::new(),
            false => state.passed_over(file, self.suspects.get_or_insert_with(|| state.suspects())),
        };
        self.made.entry((passed_over, size)).or_insert_with_key(|(those, _)| state.ring_without(those, size))
    }
}

impl State {
    /// The log index at which a file may last have come to lack a copy. It is `None` before the first
    /// [`Command::Copy`](super::Command::Copy).
    pub fn copies_disturbed(&self) -> Option<u64> {
        self.copies_disturbed
    }

    /// The copies that would give every file a team that is well spread, and every part the team of its stripe.
    pub fn missing_copies(&self) -> impl Iterator<Item = MissingCopy> {
        let mut rings = Rings::of(self);
        let mut missing = Vec::new();
        for (&hash, file) in self.files.iter().filter(|(_, file)| !file.datasets.is_empty()) {
            let parts = if file.parts.is_empty() { &[hash][..] } else { &file.parts };
            missing.extend(
                self.copies_missing_from(&Vec::from_iter(parts.iter().copied().map(Some)), &mut rings),
            );
        }
        missing
            .extend(self.unfinished.values().flat_map(|it| self.copies_missing_from(&it.parts, &mut rings)));
        missing.into_iter()
    }

    /// Most uploads reach their whole team, and then the leader need not look at every file again.
    pub(super) fn lacks_a_copy(&self, hash: Digest) -> bool {
        let (within, mut rings) = (&self.files[&hash].within, Rings::of(self));
        let parts = match within.iter().at_most_one() {
            Ok(None) => vec![Some(hash)],
            Ok(Some(Whole::Upload(id))) if let Some(upload) = self.unfinished.get(id) => {
                self.concerned_with(hash, &upload.parts)
            }
            _ => return true,
        };
        !self.copies_missing_from(&parts, &mut rings).is_empty()
    }

    /// Of an upload's `parts`, only one and those that it follows or that follow it. The first part of a stripe that has a
    /// copy chooses the team of all.
    fn concerned_with(&self, hash: Digest, parts: &[Option<Digest>]) -> Vec<Option<Digest>> {
        let mut firsts = [None; STRIPES];
        let mut is_concerned = |nth: usize, part: Digest| {
            let first = &mut firsts[stripe(nth)];
            if first.is_none() && !self.incumbents(&self.files[&part]).is_empty() {
                *first = Some(part);
            }
            part == hash || [Some(part), Some(hash)].contains(first)
        };
        parts.iter().enumerate().map(|(nth, part)| part.filter(|&part| is_concerned(nth, part))).collect()
    }

    /// Of the files that make up one dataset, or that have arrived of one.
    fn copies_missing_from(&self, parts: &[Option<Digest>], rings: &mut Rings) -> Vec<MissingCopy> {
        let (mut missing, size) = (Vec::new(), team_size(parts.len()));
        let mut teams: [Vec<SocketAddr>; STRIPES] = Default::default();
        for (nth, hash) in parts.iter().enumerate().filter_map(|(nth, hash)| Some((nth, (*hash)?))) {
            let (file, of_stripe) = (&self.files[&hash], &mut teams[stripe(nth)]);
            if self.is_sought_in_vain(file) {
                continue;
            }
            let (present, ring) = (self.incumbents(file), rings.around(file, size));
            let team = match [&of_stripe[..], &present].concat() {
                none if none.is_empty() => self.team_for(hash, ring, LOOKED_AT_IN_A_REPAIR),
                incumbents => ring.place(None, &incumbents),
            };
            let zones = |nodes: &[SocketAddr]| self.at(nodes).map(Member::zone).unique().count();
            let is_urgent = || present.len() < team.len() || zones(&present) < zones(&team);
            let newcomers = self.at(&team).filter(|member| !present.contains(&member.peer.address));
            missing.extend(newcomers.map(|it| MissingCopy {
                hash,
                member: it.peer.id,
                is_urgent: is_urgent(),
            }));
            if of_stripe.is_empty() && !present.is_empty() {
                *of_stripe = team;
            }
        }
        missing
    }

    /// The file's team first, then its other holders, then substitutes. Members that are leaving come last.
    pub(super) fn upload_targets(&self, hash: Digest) -> Vec<Member> {
        self.targets_beside(self.files.get(&hash).map(|file| &**file), hash, COPIES)
    }

    /// The same for one of an upload's `parts`, which goes where its stripe is. Nothing if there is no such part.
    pub(super) fn part_targets(
        &self,
        id: UploadId,
        parts: &[Option<Digest>],
        nth: usize,
    ) -> Option<Vec<Member>> {
        parts.get(nth)?;
        let mut of_stripe = parts.iter().enumerate().filter(|(other, _)| stripe(*other) == stripe(nth));
        let first = of_stripe.find_map(|(_, hash)| Some(&*self.files[&(*hash)?]));
        // Parts that arrive side by side must agree on a team before any of them is recorded.
        let seed = blake3::hash(&crate::compact::encode(&(id, stripe(nth)))).into();
        Some(self.targets_beside(first, seed, team_size(parts.len())))
    }

    /// For a team of this `size`: that of the `file`, or else the one that the `seed` picks.
    fn targets_beside(&self, file: Option<&File>, seed: Digest, size: usize) -> Vec<Member> {
        let ring = self.ring_without(&BTreeSet::new(), size);
        let team = match file.map(|file| self.incumbents(file)).filter(|present| !present.is_empty()) {
            Some(present) => ring.place(None, &present),
            None => self.team_for(seed, &ring, usize::MAX),
        };
        let line = ring.with_substitutes(&team, OFFERED);
        let substitutes = self.at(&line).chain(self.members()).unique_by(|it| it.peer).take(OFFERED);
        let holders = file.into_iter().flat_map(|file| self.sources(file));
        self.at(&team).chain(holders).chain(substitutes).unique_by(|it| it.peer).cloned().collect()
    }

    /// The team of a file that has no copy. Its hash picks one member, and it joins a team which that member is in
    /// already. The fewer teams there are, the less likely it is that a few losses at random take a whole one.
    fn team_for(&self, hash: Digest, ring: &Ring, most_files: usize) -> Vec<SocketAddr> {
        let Some(first) = self.ranked_for(hash).next() else { return Vec::new() };
        // Going on from the hash shares the files out between the member's teams.
        let files = self.files.range(hash..).chain(self.files.range(..hash)).map(|(_, file)| &**file);
        let sound_team = |file| {
            let present = [vec![first.peer.address], self.incumbents(file)].concat();
            Some(ring.place(None, &present))
                .filter(|team| team.first() == present.first() && team.iter().all(|it| present.contains(it)))
        };
        let joined =
            files.take(most_files).filter(|file| file.holders.contains(&first.disk)).find_map(sound_team);
        joined.unwrap_or_else(|| ring.place(None, &[first.peer.address]))
    }

    fn ring_without(&self, stalled: &BTreeSet<MemberId>, size: usize) -> Ring {
        Ring::new(self.members().filter(|member| self.can_hold(member, stalled)).map(Candidate::from), size)
    }

    /// Of two members with copies of one folder, only the later counts.
    pub(super) fn can_hold(&self, member: &Member, stalled: &BTreeSet<MemberId>) -> bool {
        let id = member.peer.id;
        !member.leaving && !stalled.contains(&id) && self.by_disk.get(&member.disk) == Some(&id)
    }

    /// The members that have a file and stay, and then those that are expected to get it.
    fn incumbents(&self, file: &File) -> Vec<SocketAddr> {
        let fetching = file.fetching.iter().filter_map(|&id| self.member(id));
        let all = self.sources(file).chain(fetching.filter(|member| !file.holders.contains(&member.disk)));
        all.filter(|member| self.can_hold(member, &file.stalled)).map(|member| member.peer.address).collect()
    }

    fn at<'a>(&'a self, addresses: &[SocketAddr]) -> impl Iterator<Item = &'a Member> {
        addresses.iter().filter_map(|address| self.member_at(address))
    }

    /// Whether an upload's disks are known to be in fewer zones than are required. The node that made the copies has
    /// counted their zones too, but a disk may have left since.
    pub(super) fn are_in_too_few_zones(&self, disks: &BTreeSet<DiskId>) -> bool {
        let zone =
            |disk| self.by_disk.get(disk).and_then(|&id| self.member(id)).map(Member::zone).ok_or(disk);
        let staying = self.members().filter(|member| !member.leaving);
        self.copies_disturbed.is_some()
            && disks.iter().map(zone).unique().count() < zones_required(staying.map(Member::zone))
    }

    /// Whether these holders of a file share one zone, though a member of another could take a copy.
    pub(super) fn lack_a_second_zone(&self, file: &File, holders: &[&Member]) -> bool {
        let Ok(zone) = holders.iter().map(|holder| holder.zone()).all_equal_value() else { return false };
        self.copies_disturbed.is_some()
            && self.members().any(|member| member.zone() != zone && self.can_hold(member, &file.stalled))
    }
}
