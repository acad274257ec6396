//! Silent links, which must cost no living node its membership.

use std::time::Duration;

use ledger::Status;
use ledger::placement::{Candidate, Ring};

use crate::harness::*;
use crate::switchboard::Line;

/// The leader, and the other voters.
fn voters(cluster: &Cluster) -> (usize, Vec<usize>) {
    let status = cluster.status();
    let followers = status.voters.iter().filter(|&&voter| voter != status.leader);
    (cluster.index(status.leader), followers.map(|&voter| cluster.index(voter)).collect())
}

fn silence(cluster: &Cluster, a: usize, b: usize) {
    cluster.lines().set(a, b, Line::Silent);
    cluster.lines().set(b, a, Line::Silent);
}

fn assert_nobody_is_evicted(cluster: &Cluster, cut: impl FnOnce()) {
    let members = || Vec::from_iter(cluster.awake().into_iter().map(|node| cluster.assignments(node).me));
    let before = members();
    cut();
    std::thread::sleep(PATIENT * 3);
    cluster.lines().heal();
    cluster.settle();
    assert_eq!(members(), before);
}

#[test]
fn a_heartbeat_goes_round_the_voters_that_name_the_leader_but_cannot_reach_it() {
    let cluster = Cluster::switched_and_patient(6);
    let (leader, followers) = voters(&cluster);
    let member = (0..6).find(|node| *node != leader && !followers.contains(node)).unwrap();
    assert_nobody_is_evicted(&cluster, || {
        // The voters that are of no use always answer first.
        for &sound in &followers[2..] {
            cluster.lines().set(member, sound, Line::Slow(Duration::from_millis(50)));
        }
        [member, followers[0], followers[1]].into_iter().for_each(|node| silence(&cluster, leader, node));
    });
}

#[test]
fn a_deposed_leader_that_one_voter_still_reaches_stays_a_member() {
    let cluster = Cluster::switched_and_patient(5);
    let (leader, followers) = voters(&cluster);
    assert_nobody_is_evicted(&cluster, || {
        followers[1..].iter().for_each(|&node| silence(&cluster, leader, node));
    });
}

#[test]
fn a_member_that_reaches_only_a_voter_that_it_does_not_know_yet_stays() {
    let mut cluster = Cluster::switched_and_patient(7);
    let (leader, followers) = voters(&cluster);
    // Of the two that do not vote, the one that will not get the vote of the first follower.
    let Status { members, voters, .. } = cluster.status();
    let staying = members.iter().filter(|it| it.peer.address != cluster.address(followers[0]));
    let next = Ring::new(staying.map(Candidate::from), 5).place(Some(cluster.address(leader)), &voters);
    let member = (0..7).find(|&node| node != followers[0] && !next.contains(&cluster.address(node))).unwrap();
    let before = cluster.assignments(member).me;
    // Just after a heartbeat, so that the vote has moved well before the member is late.
    cluster.kill(&[member]);
    cluster.start(member);
    let joined = eventually("it joins", || cluster.assignments(member).me);
    assert_ne!(Some(joined), before);
    followers.iter().chain([&leader]).for_each(|&voter| cluster.lines().set(member, voter, Line::Cut));
    // The answer to a heartbeat that the leader still holds would name the new voter.
    std::thread::sleep(PATIENT * 5 / 16);
    cluster.begin_leaving(followers[0]);
    std::thread::sleep(PATIENT * 2);
    assert!(cluster.status().members.iter().any(|it| it.peer == joined));
}
