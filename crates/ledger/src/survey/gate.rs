//! The gate: when a node whose disk may have gone back in time can take part in Raft again. Pure.
//!
//! Raft assumes that a voter remembers its vote and every entry that it acknowledged. A process that has
//! just started cannot know that of its own disk, so it compares disks with the others, and learns a
//! [`Floor`]: a vote and a log at least as late as anything that it may have forgotten. It then refuses
//! leaders below that vote and candidates below that log, and does not stand until it has that log itself.
//!
//! A floor must be both of these (`journal/decisions/stale-disks.md`):
//!
//! - **High enough:** it covers every entry that was ever committed. So the disks that vouch for it must be able to
//!   know. An empty one knows nothing, not even whether it is still a voter's.
//! - **Within reach:** some voter has it. Only a voter can be elected, and only a leader hands a log on.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::disk::receipt::Receipt;
use crate::raft::{LogId, Vote};

/// What one node's disk says.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Testimony {
    pub vote: Option<Vote>,
    pub last: Option<LogId>,
    /// The latest voters in its log: two sets during a change.
    pub voters: Vec<BTreeSet<SocketAddr>>,
    /// Every node that its last two memberships or its vote name. One that is just joining or leaving the voters
    /// may be gathering promises too.
    pub contenders: BTreeSet<SocketAddr>,
    /// Whether it leads, and has committed an entry that it wrote after the question came.
    pub leads: bool,
    /// Whether its log has no command since its cluster was founded, restored or recovered.
    pub is_unused: bool,
    /// The log index of its last change of voters.
    pub as_of: u64,
    /// Whether the voter's seat is [vacant](super::vacancy): its disk is accounted for, but nobody votes at its address.
    #[serde(skip)]
    pub is_vacant: bool,
    /// Whether its file is a [copy](crate::disk::origin) that has not caught up yet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_a_copy: bool,
}

impl Testimony {
    /// Whether it gives itself away as a disk that may have lost entries.
    fn is_suspect(&self) -> bool {
        self.is_a_copy || self.last.is_none()
    }

    /// A log that lacks the change of voters that was committed at `as_of` counts as the shortest, however late its term.
    pub fn discount_if_outdated(&mut self, as_of: u64) {
        if self.as_of < as_of {
            self.last = self.last.map(|last| LogId::new(Vote::new(0, last.leader_id.node_id).leader_id, 0));
            self.leads = false;
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Floor {
    pub vote: Option<Vote>,
    pub log: LogId,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Finding {
    /// The floor holds whichever one disk is stale.
    Sure(Floor),
    /// Too few answered to outvote a stale disk. A bare majority is too few.
    TooFew,
    /// Some node knows of a commit that none of these disks has.
    Incomplete,
}

/// Weighs the disks that answered, this node's among them. `witnessed` is an index known to be committed.
pub fn weigh(disks: &BTreeMap<SocketAddr, Testimony>, witnessed: u64, receipt: Option<&Receipt>) -> Finding {
    let (Some(newest), Some(log)) = (newest(disks), longest_in_reach(disks)) else { return Finding::TooFew };
    let vote = disks.values().filter_map(|disk| disk.vote).max_by_key(|vote| vote.leader_id);
    let floor = Floor { vote, log };
    if disks.values().any(|disk| disk.leads) {
        return Finding::Sure(floor);
    }
    let is_voter = |node| newest.voters.iter().any(|voters| voters.contains(node));
    let has_two_faults = disks.iter().filter(|(node, disk)| is_voter(*node) && disk.is_suspect()).count() > 1;
    // What only a moved folder has may then be the last copy of a result.
    let awaits_a_tail = has_two_faults && disks.values().any(|disk| disk.is_vacant && disk.last > Some(log));
    let are_enough = |voters: &BTreeSet<SocketAddr>| {
        let has_receipt = receipt.is_some_and(|it| it.voters == *voters && it.last <= log);
        let is_vouched_for = newest.is_unused || has_receipt || has_a_third_disk(voters, disks);
        outvote_a_stale_disk(voters, disks, log, is_vouched_for, has_two_faults)
    };
    if awaits_a_tail || !newest.voters.iter().all(are_enough) {
        Finding::TooFew
    } else if log.index < witnessed {
        Finding::Incomplete
    } else {
        Finding::Sure(floor)
    }
}

/// The disk with the latest log, which says who the voters are.
pub fn newest(disks: &BTreeMap<SocketAddr, Testimony>) -> Option<&Testimony> {
    disks.values().max_by_key(|disk| disk.last)
}

/// The disk of the node that has answered at this address.
pub fn seated<'a>(disks: &'a BTreeMap<SocketAddr, Testimony>, node: &SocketAddr) -> Option<&'a Testimony> {
    disks.get(node).filter(|disk| !disk.is_vacant)
}

/// The latest log of a voter or a leader. A leader that has retired may be left with entries that it can never pass on.
fn longest_in_reach(disks: &BTreeMap<SocketAddr, Testimony>) -> Option<LogId> {
    let voters = newest(disks)?.voters.iter().flatten().filter_map(|voter| seated(disks, voter));
    voters.chain(disks.values().filter(|disk| disk.leads)).filter_map(|disk| disk.last).max()
}

/// The nodes that may still count a promise that was forgotten: they have not answered, or the floor leaves part of
/// their log out. A leader's fresh entry has ended all others' hopes.
pub fn unheard(disks: &BTreeMap<SocketAddr, Testimony>) -> BTreeSet<SocketAddr> {
    if disks.values().any(|disk| disk.leads) {
        return BTreeSet::new();
    }
    let contenders = disks.values().flat_map(|disk| &disk.contenders);
    let floor = longest_in_reach(disks);
    contenders.filter(|node| seated(disks, node).is_none_or(|disk| disk.last > floor)).copied().collect()
}

/// Whether every majority shares two disks with those heard, and those that are not empty are a majority.
///
/// Empty disks may be those of voters that retired long ago, so even all the voters together are too few unless most
/// are written. That the rest have kept running proves nothing: they may have been voted out while they were suspended or
/// cut off. The exception is a log that something else vouches for.
fn outvote_a_stale_disk(
    voters: &BTreeSet<SocketAddr>,
    disks: &BTreeMap<SocketAddr, Testimony>,
    floor: LogId,
    is_vouched_for: bool,
    has_two_faults: bool,
) -> bool {
    // A vacant seat's disk counts only once a voter that can be elected has all of its log, and not as a second fault.
    let counts =
        |it: &&Testimony| it.last <= Some(floor) && !(has_two_faults && it.is_vacant && it.is_suspect());
    let heard = Vec::from_iter(voters.iter().filter_map(|it| disks.get(it)).filter(counts));
    let written = heard.iter().filter(|disk| disk.last.is_some()).count();
    let seated = heard.iter().filter(|disk| !disk.is_vacant).count();
    let needed = voters.len().min(voters.len().saturating_sub(1) / 2 + 2);
    (heard.len() >= needed && 2 * written.min(seated) > voters.len())
        || (seated == voters.len() && is_vouched_for)
}

/// Whether there are two `voters`, one of them has a log, and so has a third node that has voted beside both.
///
/// The three then have two logs, which would have been enough if the third had kept its seat. Had it got a vote since,
/// its log would be the newest, and would name the voters. A copy anywhere would be a second fault, beside the empty disk.
fn has_a_third_disk(voters: &BTreeSet<SocketAddr>, disks: &BTreeMap<SocketAddr, Testimony>) -> bool {
    let is_third = |(node, disk): (&SocketAddr, &Testimony)| {
        let has_voted_beside_both = disk.contenders.contains(node) && disk.contenders.is_superset(voters);
        !voters.contains(node) && disk.last.is_some() && has_voted_beside_both
    };
    let has_log = |voter| disks.get(voter).is_some_and(|disk| disk.last.is_some());
    voters.len() == 2
        && voters.iter().any(has_log)
        && disks.iter().any(is_third)
        && !disks.values().any(|disk| disk.is_a_copy)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn address(node: usize) -> SocketAddr {
        ([127, 0, 0, 1], node as u16).into()
    }

    fn disk(voters: usize, last: u64) -> Testimony {
        let vote = Vote::new_committed(1, address(0));
        let voters = vec![(0..voters).map(address).collect()];
        let last = Some(LogId::new(vote.leader_id, last));
        Testimony { vote: Some(vote), last, voters, ..Testimony::default() }
    }

    /// Entry 9 was committed on some majority. One disk has since lost it, and some nodes answer.
    #[test]
    fn a_floor_holds_whichever_disk_is_stale() {
        for n in 2..=5 {
            let majorities = (0u32..1 << n).filter(|set| set.count_ones() as usize > n / 2);
            for (holders, heard) in majorities.flat_map(|set| (1u32..1 << n).map(move |heard| (set, heard))) {
                for (stale, wiped) in (0..n).flat_map(|node| [(node, false), (node, true)]) {
                    let says = |node: usize| match node == stale {
                        true if wiped => Testimony::default(),
                        true => disk(n, 5),
                        false => disk(n, if holders >> node & 1 == 1 { 9 } else { 5 }),
                    };
                    let answered = (0..n).filter(|node| heard >> node & 1 == 1);
                    let finding = weigh(&answered.map(|node| (address(node), says(node))).collect(), 0, None);
                    let written = (heard & !(u32::from(wiped) << stale)).count_ones() as usize;
                    match finding {
                        // An empty disk completes no majority.
                        _ if 2 * written <= n => assert_eq!(finding, Finding::TooFew),
                        Finding::Sure(floor) => assert_eq!(floor.log.index, 9),
                        _ => assert!((heard.count_ones() as usize) < [2, 3, 3, 4][n - 2]),
                    }
                }
            }
        }
    }

    #[test]
    fn empty_disks_do_not_vouch_for_one_that_may_be_a_former_voters() {
        let among_empty = |voters: usize, written: &[Testimony]| {
            let says = |node| (address(node), written.get(node).cloned().unwrap_or_default());
            weigh(&(0..voters).map(says).collect(), 0, None) != Finding::TooFew
        };
        assert!(!among_empty(2, &[disk(2, 5)]));
        assert!(!among_empty(4, &[disk(4, 5), disk(4, 5)]));
        assert!(!among_empty(3, &[disk(3, 5)]));
        assert!(!among_empty(5, &[disk(5, 5), disk(5, 5)]));
        assert!(among_empty(3, &[Testimony { is_unused: true, ..disk(3, 0) }]));
        assert!(among_empty(5, &[disk(5, 5), disk(5, 5), disk(5, 5)]));
    }

    #[test]
    fn a_retired_leaders_extra_entry_is_fenced_and_not_waited_for() {
        let contenders = BTreeSet::from_iter((0..3).map(address));
        let says =
            |(node, last)| (address(node), Testimony { contenders: contenders.clone(), ..disk(2, last) });
        let disks = [(0, 5), (1, 4), (2, 6)].map(says).into();
        assert!(matches!(weigh(&disks, 5, None), Finding::Sure(floor) if floor.log.index == 5));
        assert_eq!(unheard(&disks), [address(2)].into());
    }

    #[test]
    fn any_witness_of_a_later_commit_shuts_the_gate() {
        let disks = (0..3).map(|node| (address(node), disk(3, 5))).collect();
        assert!(matches!(weigh(&disks, 5, None), Finding::Sure(_)));
        assert_eq!(weigh(&disks, 6, None), Finding::Incomplete);
    }
}
