//! The gate: when a node whose disk may have gone back in time can take part in Raft again. Pure.
//!
//! Raft assumes that a voter remembers its vote and every entry that it acknowledged. A process that has
//! just started cannot know that of its own disk, so it compares disks with the others, and learns a
//! [`Floor`]: a vote and a log at least as late as anything that it may have forgotten. It then refuses
//! leaders below that vote and candidates below that log, and does not stand until it has that log itself.
//! See `journal/stale-disks.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::raft::{LogId, Vote};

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
pub fn weigh(disks: &BTreeMap<SocketAddr, Testimony>, witnessed: u64) -> Finding {
    let Some((log, newest)) = disks.values().filter_map(|disk| Some((disk.last?, disk))).max_by_key(|d| d.0)
    else {
        return Finding::TooFew;
    };
    let vote = disks.values().filter_map(|disk| disk.vote).max_by_key(|vote| vote.leader_id);
    let floor = Floor { vote, log };
    if disks.values().any(|disk| disk.leads) {
        return Finding::Sure(floor);
    }
    if !newest.voters.iter().all(|voters| outvote_a_stale_disk(voters, disks)) {
        Finding::TooFew
    } else if log.index < witnessed {
        Finding::Incomplete
    } else {
        Finding::Sure(floor)
    }
}

/// The nodes that have not answered, and may still count a promise that was forgotten. A leader's fresh entry has
/// ended all others' hopes.
pub fn unheard(disks: &BTreeMap<SocketAddr, Testimony>) -> BTreeSet<SocketAddr> {
    if disks.values().any(|disk| disk.leads) {
        return BTreeSet::new();
    }
    let contenders = disks.values().flat_map(|disk| &disk.contenders);
    contenders.filter(|node| !disks.contains_key(node)).copied().collect()
}

/// Whether every majority shares two disks with those heard, and one with those that are not empty.
fn outvote_a_stale_disk(voters: &BTreeSet<SocketAddr>, disks: &BTreeMap<SocketAddr, Testimony>) -> bool {
    let heard: Vec<_> = voters.iter().filter_map(|voter| disks.get(voter)).collect();
    let written = heard.iter().filter(|disk| disk.last.is_some()).count();
    let minority = voters.len().saturating_sub(1) / 2;
    heard.len() == voters.len() || (heard.len() >= minority + 2 && written > minority)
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
                    let finding = weigh(&answered.map(|node| (address(node), says(node))).collect(), 0);
                    match finding {
                        Finding::Sure(floor) => assert_eq!(floor.log.index, 9),
                        _ => assert!((heard.count_ones() as usize) < [2, 3, 3, 4][n - 2]),
                    }
                }
            }
        }
    }

    #[test]
    fn any_witness_of_a_later_commit_shuts_the_gate() {
        let disks = (0..3).map(|node| (address(node), disk(3, 5))).collect();
        assert!(matches!(weigh(&disks, 5), Finding::Sure(_)));
        assert_eq!(weigh(&disks, 6), Finding::Incomplete);
    }
}
