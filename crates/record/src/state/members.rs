//! Who is in the cluster, and what follows when a node comes or goes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::{State, Topic};
use crate::record::*;

/// Addresses of lost members that are remembered.
const MISSING_KEPT: usize = 1024;

/// A member and its duties.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Enrolled {
    pub member: Member,
    /// The log index at which its assignments last changed.
    pub version: u64,
    pub runs: BTreeSet<RunId>,
    pub drives: BTreeSet<FitId>,
    pub fetches: BTreeSet<Digest>,
    /// Whether it is leaving because an operator told it to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_dismissed: bool,
}

impl State {
    pub fn members(&self) -> impl ExactSizeIterator<Item = &Member> {
        self.members.values().map(|enrolled| &enrolled.member)
    }

    pub fn member(&self, id: MemberId) -> Option<&Member> {
        self.members.get(&id).map(|enrolled| &enrolled.member)
    }

    /// The member that has this address now.
    pub fn member_at(&self, address: &SocketAddr) -> Option<&Member> {
        self.member(*self.by_address.get(address)?)
    }

    /// Whether every voter is a member that `is_there`.
    pub fn are_voters(&self, is_there: impl Fn(MemberId) -> bool) -> bool {
        self.voters.iter().all(|voter| self.by_address.get(voter).is_some_and(|&id| is_there(id)))
    }

    pub fn missing(&self) -> &BTreeSet<SocketAddr> {
        &self.missing
    }

    pub(super) fn join(&mut self, member: Member) {
        let (id, address) = (member.peer.id, member.peer.address);
        if self.members.contains_key(&id) {
            return;
        }
        if let Some(&old_self) = self.by_address.get(&address) {
            self.lose(old_self);
        }
        self.missing.remove(&address);
        self.fill_absence(&member);
        self.unlist_as_lost(&member);
        self.by_address.insert(address, id);
        self.by_disk.insert(member.disk, id);
        let (runs, drives, fetches, is_dismissed) = Default::default();
        self.members
            .insert(id, Enrolled { member, version: self.index, runs, drives, fetches, is_dismissed });
        self.replicated |= self.members.len() > 1;
        self.recheck_copies(id);
        self.share_out();
    }

    pub(super) fn evict(&mut self, members: &[MemberId]) {
        members.iter().for_each(|&id| self.lose(id));
        self.share_out();
    }

    pub(super) fn begin_leaving(&mut self, id: MemberId) {
        self.note_absence(id);
        let Some(enrolled) = self.members.get_mut(&id) else { return };
        enrolled.member.leaving = true;
        self.undriven.append(&mut enrolled.drives);
        let disk = enrolled.member.disk;
        self.recheck_other_copies(disk);
        self.touch(id);
        self.share_out();
    }

    /// Counting and marking are one step, so that members who ask at once do not each count on the others.
    pub(super) fn offer_to_leave(&mut self, id: MemberId) -> Option<Hindrance> {
        let staying = self.members().filter(|member| !member.leaving && member.peer.id != id).count();
        match self.member(id).map(|member| member.leaving) {
            None => return Some(Hindrance::OutOfTouch),
            Some(false) if staying < FEWEST_STAYING => return Some(Hindrance::TooFewStay(staying)),
            Some(false) => self.begin_leaving(id),
            Some(true) => {}
        }
        self.members.entry(id).and_modify(|enrolled| enrolled.is_dismissed = self.has_format_22);
        None
    }

    pub(super) fn depart(&mut self, id: MemberId) {
        let Some(enrolled) = self.members.get(&id) else { return };
        enrolled.runs.clone().into_iter().for_each(|run| self.requeue(run));
        self.strike_off(id);
        self.share_out();
    }

    /// Lets a leaving member go if its disk can be destroyed, and otherwise says why not. That is one step, so
    /// nothing can come to depend on the disk in between.
    pub(super) fn retire(&mut self, id: MemberId) -> Option<Hindrance> {
        let hindrance =
            self.hindrance_among(id, |it| self.keeps_every_file || matches!(it, Hindrance::Copies(_)));
        if hindrance.is_none() {
            self.discount_in_arrivals(self.members[&id].member.disk);
            self.list_if_missed(id);
            self.depart(id);
        }
        hindrance
    }

    /// What still depends on a leaving member. Nothing is known of one that has been evicted.
    pub(super) fn hindrance(&self, id: MemberId) -> Option<Hindrance> {
        self.hindrance_among(id, |_| true)
    }

    /// The same, but a file hinders only if it `counts`.
    fn hindrance_among(&self, id: MemberId, counts: impl Fn(&Hindrance) -> bool) -> Option<Hindrance> {
        let Some(enrolled) = self.members.get(&id).filter(|enrolled| enrolled.member.leaving) else {
            return Some(Hindrance::OutOfTouch);
        };
        if !enrolled.runs.is_empty() {
            return Some(Hindrance::Runs);
        }
        let needed = match self.voters.contains(&enrolled.member.peer.address) {
            true => Hindrance::Vote,
            false => self.depends_on(enrolled.member.disk).filter(counts)?,
        };
        let staying = self.members().filter(|member| !member.leaving).count();
        Some(if staying < FEWEST_STAYING { Hindrance::TooFewStay(staying) } else { needed })
    }

    fn lose(&mut self, id: MemberId) {
        let Some(enrolled) = self.members.get(&id) else { return };
        if self.missing.len() == MISSING_KEPT {
            self.missing.pop_last();
        }
        self.missing.insert(enrolled.member.peer.address);
        self.losses += 1;
        self.list_as_lost(id);
        self.lose_from_runs(id);
        self.strike_off(id);
    }

    fn strike_off(&mut self, id: MemberId) {
        self.note_absence(id);
        let Some(mut enrolled) = self.members.remove(&id) else { return };
        self.by_address.remove(&enrolled.member.peer.address);
        if self.by_disk.get(&enrolled.member.disk) == Some(&id) {
            self.by_disk.remove(&enrolled.member.disk);
        }
        self.undriven.append(&mut enrolled.drives);
        self.forget_source(&enrolled);
        if self.keeps_every_file {
            self.reseat_disk(enrolled.member.disk);
        }
        self.end_arrivals_at(id);
        self.changed.push(Topic::Member(id));
    }

    /// Of two members with copies of one folder, only one counts as having the disk. If that one has gone, the other does,
    /// and has to look for all the disk's files.
    pub(super) fn reseat_disk(&mut self, disk: DiskId) {
        if self.by_disk.contains_key(&disk) {
            return;
        }
        let Some(id) = self.members().find(|it| it.disk == disk).map(|it| it.peer.id) else { return };
        self.by_disk.insert(disk, id);
        self.recheck_copies(id);
    }

    /// Finds members for the duties that have none.
    fn share_out(&mut self) {
        self.appoint_drivers();
        self.replenish(None);
    }

    /// Marks a member's assignments as changed, and lends them out for the change.
    pub(super) fn touch(&mut self, id: MemberId) -> Option<&mut Enrolled> {
        let enrolled = self.members.get_mut(&id)?;
        enrolled.version = self.index;
        self.changed.push(Topic::Member(id));
        Some(enrolled)
    }

    pub fn assignments_version(&self, id: MemberId) -> Option<u64> {
        self.members.get(&id).map(|enrolled| enrolled.version)
    }

    pub fn assignments(&self, id: MemberId) -> Option<Assignments> {
        let enrolled = self.members.get(&id)?;
        Some(Assignments {
            me: Some(enrolled.member.peer),
            runs: enrolled.runs.iter().map(|&run| self.show_run(run)).collect(),
            drives: enrolled.drives.iter().filter_map(|&fit| self.show_drive(fit)).collect(),
            fetches: self.next_fetches(enrolled).map(|hash| self.show_file(hash)).collect(),
            owed_copies: enrolled.fetches.len(),
            condemnations: self.condemnations,
            latest_condemned: self.latest_condemned.clone(),
        })
    }
}
