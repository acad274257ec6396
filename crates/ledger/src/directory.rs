//! What a node knows of its cluster. It travels with every call and every answer.
//!
//! Nodes work together only within one [`Lineage`], in which Raft keeps their logs alike. Whatever could make two logs
//! differ behind Raft's back begins a new lineage: a forced recovery, and every start of a sole voter, whose disk nobody
//! can outvote. [`Directory::gives_way_to`] says which of two is the cluster's.

use std::net::SocketAddr;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::seat::LogId;
use crate::wire::encode;

/// Names a cluster, and one unbroken history of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Lineage {
    /// The upper half is a hash of the founder's address, and the lower half is drawn.
    cluster: u64,
    recoveries: u32,
    /// The last entry that the last recovery kept. Of two that did not know of each other, the one that kept more wins.
    #[serde(default)]
    kept: Option<LogId>,
    /// Orders two that kept the same.
    draw: u32,
    #[serde(default)]
    branch: Branch,
    /// After several recoveries, the last entry that the first of them kept.
    #[serde(default)]
    first_kept: Option<LogId>,
    /// The same for the recoveries before the last, latest first.
    #[serde(default)]
    kept_before: [Option<LogId>; 3],
    #[serde(default)]
    restore: Option<Restore>,
}

/// How a cluster came from a backup.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Restore {
    /// The founded cluster that the backup goes back to, through any number of restores.
    origin: u64,
    /// The time in microseconds. It is later than that of the cluster that was backed up, whatever the clock says.
    at: u64,
}

fn microseconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |now| now.as_micros() as u64)
}

/// The last start of a voter that was alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Branch {
    /// The log index of the last change of voters that its disk had.
    since: u64,
    starts: u32,
    /// The time in microseconds, which tells two starts from copies of one disk apart.
    #[serde(default)]
    began: u64,
}

impl Lineage {
    pub fn found(founder: SocketAddr) -> Self {
        let cluster = Self::mark_of(founder) << 32 | u64::from(rand::random::<u32>());
        Self { cluster, ..Self::unrelated() }
    }

    /// The lineage of a new cluster, which is restored at `address` from a backup of this one.
    pub fn restored(self, address: SocketAddr) -> Self {
        let Restore { origin, at } = self.descent();
        Self { restore: Some(Restore { origin, at: microseconds().max(at + 1) }), ..Self::found(address) }
    }

    fn descent(self) -> Restore {
        self.restore.unwrap_or(Restore { origin: self.cluster, at: 0 })
    }

    pub fn is_restored(self) -> bool {
        self.restore.is_some()
    }

    pub fn is_same_cluster(self, other: Self) -> bool {
        self.cluster == other.cluster
    }

    fn mark_of(founder: SocketAddr) -> u64 {
        XxHash3_64::oneshot(&encode(&founder)) & u64::from(u32::MAX)
    }

    /// Whether the cluster was founded, or restored from a backup, at this address.
    pub fn began_at(self, address: SocketAddr) -> bool {
        self.cluster >> 32 == Self::mark_of(address)
    }

    /// For a node that founds a cluster by itself. That is no other's rival, even at its founder's address.
    pub fn unrelated() -> Self {
        Self {
            cluster: rand::random(),
            recoveries: 0,
            kept: None,
            draw: 0,
            branch: Branch::default(),
            first_kept: None,
            kept_before: Default::default(),
            restore: None,
        }
    }

    /// The lineage after a forced recovery, which replaces this one.
    pub fn recovered(self, kept: Option<LogId>) -> Self {
        let first_kept = if self.recoveries == 1 { self.kept } else { self.first_kept };
        let (recoveries, kept_before) =
            (self.recoveries + 1, [self.kept, self.kept_before[0], self.kept_before[1]]);
        Self { recoveries, kept, first_kept, kept_before, draw: rand::random(), ..self.trunk() }
    }

    /// The lineage after a recovery that took no work is recovered again. It replaces this one, and has kept no more.
    pub fn recovered_again(self, kept: Option<LogId>) -> Self {
        match self.kept {
            Some(_) => {
                Self { draw: self.draw.saturating_add(rand::random_range(1..1 << 16)), ..self.trunk() }
            }
            None => self.recovered(kept),
        }
    }

    /// Whether `later` is a recovery that lacks this lineage's `entry`, or is too many recoveries on to show that it has it.
    pub fn is_cut_short_by(self, later: Self, entry: LogId) -> bool {
        match later.recoveries.checked_sub(self.recoveries) {
            _ if later.trunk() == self.trunk() => false,
            // Two recoveries of one history. The entry after the last that was kept only names the new voter.
            Some(0) => self.kept.is_some_and(|kept| entry.index > kept.index + 1),
            Some(1) => later.kept.is_some_and(|kept| entry > kept),
            Some(_) if self.recoveries == 0 => later.first_kept.is_some_and(|kept| entry > kept),
            Some(missed) => {
                let kept = later.kept_before.get(missed as usize - 2).copied().flatten();
                kept.is_none_or(|kept| entry > kept)
            }
            None => false,
        }
    }

    /// How often the cluster has been recovered. One that took no work and was repeated counts once.
    pub fn recoveries(self) -> u32 {
        self.recoveries
    }

    /// The lineage of a sole voter that starts, and whose log last changed the voters at `since`.
    pub fn branched(self, since: u64) -> Self {
        Self { branch: Branch { since, starts: self.branch.starts + 1, began: microseconds() }, ..self }
    }

    /// Whether a sole voter has started exactly once since the founding or the last recovery.
    pub fn is_first_branch(self) -> bool {
        self.branch.starts == 1
    }

    /// What all branches since the last recovery have in common.
    pub fn trunk(self) -> Self {
        Self { branch: Branch::default(), ..self }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    pub lineage: Option<Lineage>,
    pub voters: Vec<SocketAddr>,
    /// The log index at which these became the voters.
    pub as_of: u64,
    /// The highest log index known to be committed. Any node is a witness against a log that is shorter.
    pub witnessed: u64,
}

impl Directory {
    /// Whether both clusters were restored, and this one has the shorter log, or else is the later.
    pub fn is_lesser_restore(&self, other: &Self) -> bool {
        let at = |it: &Self| Some(it.lineage?.restore?.at);
        // A restore or a recovery has witnessed nothing until it first leads.
        let length = |it: &Self| it.witnessed.max(it.as_of);
        at(self).zip(at(other)).is_some_and(|(ours, theirs)| (length(self), theirs) < (length(other), ours))
    }

    pub fn has_one_voter(&self) -> bool {
        self.voters.len() == 1
    }

    /// Whether the other's lineage replaces this one. Two branches that have each gained voters replace neither.
    pub fn gives_way_to(&self, other: &Self) -> bool {
        let Some(theirs) = other.lineage else { return false };
        let Some(ours) = self.lineage else { return true };
        if ours == theirs || ours.cluster != theirs.cluster {
            return false;
        }
        if ours.trunk() != theirs.trunk() {
            return ours < theirs;
        }
        match (self.has_one_voter(), other.has_one_voter()) {
            (true, true) => (self.as_of, ours) < (other.as_of, theirs),
            // The cluster grew after this voter's disk was written.
            (true, false) => ours.branch.since < other.as_of,
            // The cluster has been down to one voter since.
            (false, _) => self.as_of <= theirs.branch.since && ours < theirs,
        }
    }

    /// Whether neither will ever take in the other's knowledge.
    pub fn is_at_odds_with(&self, other: &Self) -> bool {
        self.lineage != other.lineage && !self.gives_way_to(other) && !other.gives_way_to(self)
    }

    /// Whether this is an old disk's branch that has gained voters of its own. Of two that are at odds, that is the one
    /// that began later: the cluster's own had grown by then.
    pub fn is_offshoot_of(&self, other: &Self) -> bool {
        let began = |directory: &Self| directory.lineage.map(|lineage| lineage.branch.began);
        !self.is_foreign(other) && self.is_at_odds_with(other) && began(self) > began(other)
    }

    /// Whether the two were founded apart.
    pub fn is_foreign(&self, other: &Self) -> bool {
        self.lineage.zip(other.lineage).is_some_and(|(ours, theirs)| ours.cluster != theirs.cluster)
    }

    /// Whether this cluster was restored from a backup of the other, or after it from one of the same origin.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        let descent = |directory: &Self| directory.lineage.map(Lineage::descent);
        descent(self)
            .zip(descent(other))
            .is_some_and(|(ours, theirs)| ours.origin == theirs.origin && ours.at > theirs.at)
    }

    /// Whether the other cluster ever lived on these `seeds`: it has this one's founder, or most of them as voters.
    pub fn is_rival(&self, other: &Self, seeds: &[SocketAddr]) -> bool {
        let founder = |directory: &Self| directory.lineage.map(|lineage| lineage.cluster >> 32);
        founder(self) == founder(other)
            || 2 * other.voters.iter().filter(|voter| seeds.contains(voter)).count() > seeds.len()
    }

    /// Takes in another node's knowledge. Returns whether the lineage or the voters changed.
    pub fn learn(&mut self, other: &Self) -> bool {
        if self.gives_way_to(other) {
            self.clone_from(other);
            return true;
        }
        // What former voters have committed is either older than the change, or was never the cluster's.
        if self.lineage != other.lineage || other.as_of < self.as_of {
            return false;
        }
        let newer = other.as_of > self.as_of;
        if newer {
            self.clone_from(other);
        }
        self.witnessed = self.witnessed.max(other.witnessed);
        newer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn directory(lineage: Lineage, voters: u16, as_of: u64) -> Directory {
        let voters = (0..voters).map(|node| ([127, 0, 0, 1], node).into()).collect();
        Directory { lineage: Some(lineage), voters, as_of, witnessed: as_of }
    }

    #[test]
    fn a_sole_voter_gives_way_only_to_voters_that_came_after_its_disk() {
        let first = Lineage::found(([127, 0, 0, 1], 0).into());
        let grown = directory(first, 3, 12);
        let replaces = |new: &Directory, old: &Directory| old.gives_way_to(new) && !new.gives_way_to(old);
        assert!(replaces(&grown, &directory(first.branched(0).branched(0), 1, 0)));
        assert!(replaces(&grown, &directory(first.branched(5), 1, 30)));
        assert!(replaces(&directory(first.branched(0), 1, 0), &directory(first, 1, 0)));
        assert!(replaces(&directory(first.branched(50), 1, 50), &grown));
        assert!(replaces(&directory(first.branched(50), 3, 60), &grown));
        let offshoot = directory(first.branched(0), 2, 20);
        assert!(offshoot.is_offshoot_of(&grown) && !grown.is_offshoot_of(&offshoot));
    }

    #[test]
    fn a_copy_is_younger_than_all_that_it_descends_from() {
        let address = ([127, 0, 0, 1], 0).into();
        let first = Lineage::found(address);
        let second = first.restored(address).recovered(None);
        let all = [first, second, second.restored(address)].map(|lineage| directory(lineage, 3, 0));
        for (this, copy) in all.iter().enumerate() {
            assert!(all.iter().enumerate().all(|(that, other)| copy.is_copy_of(other) == (this > that)));
            assert!(!copy.is_copy_of(&directory(Lineage::found(address), 3, 0)));
        }
    }

    #[test]
    fn no_number_of_recoveries_hides_an_entry_that_one_of_them_lacked() {
        let address = ([127, 0, 0, 1], 0).into();
        let entry = |index| LogId::new(crate::seat::Vote::new(1, address).leader_id, index);
        let mut all = vec![Lineage::found(address)];
        (1..9).for_each(|count| all.push(all[count - 1].recovered(Some(entry(10 * count as u64)))));
        for (old, survivor) in all.iter().enumerate() {
            for (missed, &later) in (1..).zip(&all[old + 1..]) {
                let kept = 10 * (old as u64 + 1);
                assert!(survivor.is_cut_short_by(later, entry(kept + 1)));
                assert_eq!(survivor.is_cut_short_by(later, entry(kept)), old > 0 && missed > 4);
            }
        }
    }
}
