//! The members that have gone, for as long as no other has taken their places. No command's outcome depends on them:
//! they only inform the leader's decisions.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::State;
use crate::admission::{Absent, Gone};
use crate::record::*;

const ABSENCES_KEPT: usize = 1024;
/// The milliseconds for which a member that has gone is taken to be restarting.
pub(super) const RESTART: Stamp = 30_000;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Absence {
    pub(super) address: SocketAddr,
    pub(super) disk: DiskId,
    memory: u64,
    /// After a restore or a recovery it is unknown, and counts from when the first node joins.
    pub(super) since: Option<Stamp>,
}

impl State {
    /// Notes that a member takes no more work. One that leaves is awaited like one that is lost, since a reboot
    /// begins with leaving.
    pub(super) fn note_absence(&mut self, id: MemberId) {
        let Some(member) = self.member(id).filter(|member| !member.leaving) else { return };
        // It may be back already, at another address.
        if self.by_disk.get(&member.disk).is_some_and(|&latest| latest != id) {
            return;
        }
        let absence = Absence {
            address: member.peer.address,
            disk: member.disk,
            memory: member.profile.memory,
            since: Some(self.now),
        };
        self.absences.retain(|earlier| earlier.address != absence.address);
        if self.absences.len() == ABSENCES_KEPT {
            self.absences.remove(0);
        }
        self.absences.push(absence);
    }

    /// A new member takes its own former place, or else that of the largest which it can stand in for. One that has only
    /// come back to finish leaving takes none.
    pub(super) fn fill_absence(&mut self, member: &Member) {
        if member.leaving {
            return;
        }
        let is_own = |it: &Absence| it.address == member.peer.address || it.disk == member.disk;
        let is_new = !self.by_disk.contains_key(&member.disk);
        let places = self.absences.iter().enumerate();
        let places = places.filter(|(_, it)| is_own(it) || (is_new && it.memory <= member.profile.memory));
        if let Some((place, _)) = places.max_by_key(|(_, it)| (is_own(it), it.memory)) {
            self.absences.remove(place);
        }
        self.absences.iter_mut().for_each(|absence| _ = absence.since.get_or_insert(self.now));
    }

    /// Has these absent members awaited from when the next node joins, however old the record is.
    pub(super) fn forget_when_they_went(&mut self, members: &[Member]) {
        let theirs =
            self.absences.iter_mut().filter(|it| members.iter().any(|member| member.disk == it.disk));
        theirs.for_each(|absence| absence.since = None);
    }

    /// After an outage, which began at the earliest `then`. The members that were awaited have had no chance to come back.
    pub(super) fn await_afresh(&mut self, then: Stamp) {
        for Absence { memory, since, .. } in &mut self.absences {
            if since.is_some_and(|since| Gone { memory: *memory, since }.is_awaited_at(then)) {
                *since = Some(self.now);
            }
        }
    }

    /// `now` is on the leader's clock.
    pub fn absent(&self, now: Stamp) -> Absent {
        let gone = |it: &Absence| Gone { memory: it.memory, since: it.since.unwrap_or(now) };
        Absent { members: self.absences.iter().map(gone).collect(), now }
    }

    pub(super) fn has_just_gone(&self, disk: DiskId, now: Stamp) -> bool {
        self.absences.iter().any(|it| it.disk == disk && it.since.is_none_or(|since| now < since + RESTART))
    }

    /// The members that take work, with those that have gone and have not been replaced.
    pub fn places(&self) -> usize {
        self.members().filter(|member| !member.leaving).count() + self.absences.len()
    }

    /// The memory for runs of each member that is there, and then of each that admission counts for this fit.
    pub(super) fn memories(&self, fit: FitId) -> [Vec<u64>; 2] {
        let opened = self.fits.get(&fit).map_or(self.now, |series| series.created);
        let present = Vec::from_iter(self.members().filter(|it| !it.leaving).map(|it| it.profile.memory));
        let awaited = self.absent(self.now).members.into_iter().filter(|gone| gone.is_awaited_at(opened));
        let all = present.iter().copied().chain(awaited.map(|gone| gone.memory)).collect();
        [present, all]
    }
}
