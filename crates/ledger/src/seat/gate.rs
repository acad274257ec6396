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
    /// How much of the log each voter is known to have had.
    pub held: Vec<(SocketAddr, u64)>,
    /// Whether this very file was once caught up.
    pub sealed: bool,
    /// Whether it leads, and a quorum confirmed that after the question came.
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
    /// A majority of the voters answered and none of them looks stale, but one could be.
    Likely(Floor),
    /// Too few answered.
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
    let (mut sure, mut likely) = (true, true);
    for voters in &newest.voters {
        let heard = voters.iter().filter(|voter| disks.contains_key(voter)).count();
        let sound = voters.iter().filter(|&&voter| looks_sound(voter, disks)).count();
        let majority = voters.len() / 2 + 1;
        // Every majority then shares two disks with those heard, and one with those that look sound.
        let outside = voters.len() - majority;
        sure &= heard == voters.len() || (heard >= outside + 2 && sound > outside);
        likely &= sound >= majority;
    }
    match (sure, likely) {
        (false, false) => Finding::TooFew,
        _ if log.index < witnessed => Finding::Incomplete,
        (true, _) => Finding::Sure(floor),
        (false, true) => Finding::Likely(floor),
    }
}

fn looks_sound(voter: SocketAddr, disks: &BTreeMap<SocketAddr, Testimony>) -> bool {
    let Some(Testimony { sealed: true, last: Some(last), .. }) = disks.get(&voter) else { return false };
    disks.values().flat_map(|disk| &disk.held).all(|&(who, held)| who != voter || held <= last.index)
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
        Testimony { vote: Some(vote), last, voters, held: Vec::new(), sealed: true, leads: false }
    }

    /// Entry 9 was committed on some majority. One disk has since lost it, and some nodes answer.
    fn every_case(check: impl Fn(bool, Finding)) {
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
                    assert!(heard + 1 != 1 << n || matches!(finding, Finding::Sure(_)));
                    check(wiped, finding);
                }
            }
        }
    }

    #[test]
    fn a_sure_floor_holds_whichever_disk_is_stale() {
        every_case(|_, finding| assert!(!matches!(finding, Finding::Sure(floor) if floor.log.index < 9)));
    }

    #[test]
    fn a_likely_floor_is_wrong_only_for_a_stale_disk_that_looks_sound() {
        every_case(|wiped, finding| {
            assert!(!(wiped && matches!(finding, Finding::Likely(floor) if floor.log.index < 9)));
        });
    }

    #[test]
    fn any_witness_of_a_later_commit_shuts_the_gate() {
        let disks = BTreeMap::from([(address(0), disk(3, 5)), (address(1), disk(3, 5))]);
        assert!(matches!(weigh(&disks, 5), Finding::Likely(_)));
        assert_eq!(weigh(&disks, 6), Finding::Incomplete);
    }
}
