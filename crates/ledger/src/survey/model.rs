//! An exhaustive check of the gate, in a small model.
//!
//! A history is one log: its first voters, some changes of them, and a result. A change takes three entries, as in Raft
//! (learners, both sets, the new set), and the log may end amid one. Every node has any part of the log that it can have
//! been sent, as long as each change was committed before the next began. Any nodes may be silent or have moved, and any
//! that have retired may be empty or belong to another cluster. Besides, one disk is faulty: old, empty or a stranger's.
//! The real [`weigh`] judges each such scene, with no witness to help it. Terms and votes are not modelled.
//! With two faulty disks a result may be lost, but not for the sake of a third log or a vacant seat.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use itertools::Itertools;

use super::gate::{Finding, Testimony, unheard, weigh};
use crate::directory::Lineage;
use crate::disk::receipt::Receipt;
use crate::identity::ClusterId;
use crate::raft::{LogId, Vote};

/// A set of nodes, a bit for each.
type Nodes = u8;

/// An entry of the log, as the membership that is in force there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    /// The same set twice, unless a change is under way.
    voters: [Nodes; 2],
    /// Voters and learners.
    named: Nodes,
}

/// What became of a node.
#[derive(Debug, Clone, Copy)]
struct Fate {
    /// How many entries it acknowledged.
    had: usize,
    /// How many its disk shows, unless it is silent.
    shows: Option<usize>,
    is_vacant: bool,
    is_faulty: bool,
}

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], node as u16).into()
}

fn has(nodes: Nodes, node: usize) -> bool {
    nodes >> node & 1 == 1
}

fn addresses(nodes: Nodes) -> BTreeSet<SocketAddr> {
    (0..8).filter(|&node| has(nodes, node)).map(address).collect()
}

/// The id of the last of so many entries.
fn last_of(length: usize) -> LogId {
    LogId::new(Vote::new(1, address(0)).leader_id, length as u64)
}

/// Every log with up to so many changes, but for the order of the nodes.
fn histories(nodes: usize, changes: usize) -> Vec<Vec<Entry>> {
    let sets = (0..1 << nodes).filter(|set: &Nodes| set.count_ones() >= 2);
    let is_in_order = |sets: &Vec<Nodes>| {
        (0..nodes).is_sorted_by_key(|node| Vec::from_iter(sets.iter().map(|&it| !has(it, node))))
    };
    let plain = |voters| Entry { voters: [voters; 2], named: voters };
    let mut logs = Vec::new();
    for sets in std::iter::repeat_n(sets, changes + 1).multi_cartesian_product().filter(is_in_order) {
        let mut log = vec![plain(sets[0])];
        for (old, new) in sets.into_iter().dedup().tuple_windows() {
            let named = old | new;
            log.extend((named != old).then_some(Entry { named, ..plain(old) }));
            log.extend([Entry { voters: [old, new], named }, plain(new)]);
        }
        // The result changes no membership, so it repeats the entry before it.
        logs.extend((1..=log.len()).map(|end| [&log[..end], &[log[end - 1]]].concat()));
    }
    logs.into_iter().unique().collect()
}

fn testimony(log: &[Entry], length: usize) -> Testimony {
    let Some(latest) = log[..length].last() else { return Testimony::default() };
    let contenders = log[..length].iter().rev().dedup().take(2).fold(0, |all, entry| all | entry.named);
    Testimony {
        last: Some(last_of(length)),
        voters: latest.voters.into_iter().dedup().map(addresses).collect(),
        contenders: addresses(contenders),
        ..Testimony::default()
    }
}

/// A node that shows less than it had is taken to have had all that it can, which commits the most.
fn fates(log: &[Entry], node: usize) -> Vec<Fate> {
    // A node may also get the entry that removes it.
    let is_sent = |&length: &usize| log[..length].iter().rev().take(2).any(|entry| has(entry.named, node));
    let lengths = Vec::from_iter((0..=log.len()).filter(|length| *length == 0 || is_sent(length)));
    let had = lengths[lengths.len() - 1];
    let has_retired = !log.iter().rev().take(3).any(|entry| has(entry.named, node));
    let mut fates = vec![Fate { had, shows: None, is_vacant: false, is_faulty: false }];
    for (length, is_vacant) in lengths.into_iter().cartesian_product([false, true]) {
        let shows = Some(length);
        fates.push(Fate { had: length, shows, is_vacant, is_faulty: false });
        if length < had {
            fates.push(Fate { had, shows, is_vacant, is_faulty: length > 0 || !has_retired });
        }
    }
    fates
}

/// Whether a quorum of its voters had the entry at this `index`, if the nodes that the scene leaves open had it.
fn is_committed(log: &[Entry], scene: &[Fate], index: usize) -> bool {
    let lacking = scene.iter().positions(|fate| fate.had <= index).fold(0, |all, node| all | 1 << node);
    log[index].voters.iter().all(|voters| 2 * (voters & !lacking).count_ones() > voters.count_ones())
}

fn for_each_scene(
    log: &[Entry],
    fates: &[Vec<Fate>],
    faults: usize,
    scene: &mut Vec<Fate>,
    judge: &mut impl FnMut(&[Fate]),
) {
    let Some(choices) = fates.get(scene.len()) else { return judge(scene) };
    for &fate in choices {
        scene.push(fate);
        if scene.iter().filter(|fate| fate.is_faulty).count() <= faults
            && (0..log.len() - 2).all(|index| is_committed(log, scene, index))
        {
            for_each_scene(log, fates, faults, scene, judge);
        }
        scene.pop();
    }
}

/// The one case that no design can prevent (`docs/promises.md`): an old copy and a second log, both from before a committed
/// change of voters, meet beside the emptied address of a retired voter, and no node that knows better answers.
fn is_a_former_quorum(log: &[Entry], scene: &[Fate], committed: usize) -> bool {
    let written = Vec::from_iter(scene.iter().filter_map(|fate| fate.shows).filter(|&length| length > 0));
    let is_outdated =
        |&length: &usize| !log[length - 1..committed.max(length)].iter().map(|it| it.voters).all_equal();
    written.len() >= 2
        && written.iter().all(is_outdated)
        && scene.iter().any(|fate| fate.is_faulty && fate.shows > Some(0))
        && scene.iter().any(|fate| !fate.is_faulty && fate.shows == Some(0) && fate.had > 0)
}

/// Whether the gate has to open: all nodes answer, and at most one is not as it was, where it was.
fn must_open(log: &[Entry], scene: &[Fate], has_receipt: bool) -> bool {
    let is_odd = |fate: &Fate| fate.is_vacant || fate.shows != Some(fate.had);
    let Ok(odd) = scene.iter().positions(is_odd).at_most_one() else { return false };
    let Some(lengths) = scene.iter().map(|fate| fate.shows).collect::<Option<Vec<_>>>() else { return false };
    let Some(newest) = lengths.iter().max().and_then(|&longest| log[..longest].last()) else { return false };
    let is_electable =
        |&node: &usize| has(newest.voters[0] | newest.voters[1], node) && !scene[node].is_vacant;
    let in_reach = (0..scene.len()).filter(is_electable).map(|node| lengths[node]).max();
    // A moved folder's longer log is copied first, which makes this another scene.
    if scene.iter().any(|fate| fate.is_vacant && fate.shows > in_reach) {
        return false;
    }
    newest.voters.iter().all(|&voters| {
        let have_had_logs = (0..scene.len()).all(|node| !has(voters, node) || scene[node].had > 0);
        let knows_the_pair = |(node, fate): (usize, &Fate)| {
            let three = voters | 1 << node;
            three != voters && log[..fate.had].last().is_some_and(|entry| entry.named & three == three)
        };
        have_had_logs
            && match odd.filter(|&node| has(voters, node) && voters.count_ones() == 2).map(|node| scene[node])
            {
                // Both of two must vote.
                Some(Fate { is_vacant: true, .. }) => false,
                Some(Fate { shows: Some(0), .. }) => {
                    has_receipt || scene.iter().enumerate().any(knows_the_pair)
                }
                _ => true,
            }
    })
}

/// How many entries were committed.
fn committed(log: &[Entry], scene: &[Fate]) -> usize {
    (0..log.len()).rfind(|&index| is_committed(log, scene, index)).map_or(0, |it| it + 1)
}

/// What the nodes say, given the testimony of a log of each length. An old disk is a copy.
fn disks(testimonies: &[Testimony], scene: &[Fate]) -> BTreeMap<SocketAddr, Testimony> {
    let says = |(node, &Fate { shows, is_vacant, is_faulty, .. }): (usize, &Fate)| {
        let is_a_copy = is_faulty && shows > Some(0);
        Some((address(node), Testimony { is_vacant, is_a_copy, ..testimonies[shows?].clone() }))
    };
    scene.iter().enumerate().filter_map(says).collect()
}

/// Whether the gate opens on a floor that lacks a committed entry.
fn is_denied(disks: &BTreeMap<SocketAddr, Testimony>, committed: usize) -> bool {
    matches!(weigh(disks, 0, None), Finding::Sure(floor) if floor.log < last_of(committed))
}

fn check_two_faults(nodes: usize, changes: usize) {
    let (mut scenes, mut denied) = (0, 0);
    for log in histories(nodes, changes) {
        let testimonies = Vec::from_iter((0..=log.len()).map(|length| testimony(&log, length)));
        let fates = Vec::from_iter((0..nodes).map(|node| fates(&log, node)));
        for_each_scene(&log, &fates, 2, &mut Vec::new(), &mut |scene| {
            let (committed, mut disks) = (committed(&log, scene), disks(&testimonies, scene));
            scenes += 1;
            if is_denied(&disks, committed) {
                denied += 1;
                disks.retain(|_, disk| !disk.is_vacant || (disk.last.is_some() && !disk.is_a_copy));
                disks.values_mut().for_each(|disk| disk.contenders.clear());
                // A sound folder that has moved is as good as it was at its address.
                let mut unmoved = disks.clone();
                unmoved.values_mut().for_each(|disk| disk.is_vacant = false);
                disks.retain(|_, disk| !disk.is_vacant);
                assert!(
                    is_denied(&disks, committed) || is_denied(&unmoved, committed),
                    "the voters alone would have waited: {log:?} {scene:?}"
                );
            }
        });
    }
    println!("{scenes} scenes with up to two faults: a result is denied in {denied}");
    assert!(denied > 0);
}

fn check(nodes: usize, changes: usize) {
    let (mut scenes, mut opened, mut demanded, mut excused) = (0, 0, 0, 0);
    for log in histories(nodes, changes) {
        let testimonies = Vec::from_iter((0..=log.len()).map(|length| testimony(&log, length)));
        let fates = Vec::from_iter((0..nodes).map(|node| fates(&log, node)));
        let [old, new] = log[log.len() - 1].voters;
        let receipt =
            Receipt { lineage: Lineage::new(ClusterId(1)), voters: addresses(new), last: last_of(log.len()) };
        for_each_scene(&log, &fates, 1, &mut Vec::new(), &mut |scene| {
            let (committed, disks) = (committed(&log, scene), disks(&testimonies, scene));
            let may_have_receipt = committed == log.len() && old == new && new.count_ones() == 2;
            for receipt in [None].into_iter().chain(may_have_receipt.then_some(Some(&receipt))) {
                let must_open = must_open(&log, scene, receipt.is_some());
                scenes += 1;
                demanded += u64::from(must_open);
                let Finding::Sure(floor) = weigh(&disks, 0, receipt) else {
                    assert!(!must_open, "the gate stays shut: {log:?} {scene:?}");
                    continue;
                };
                opened += 1;
                if floor.log < last_of(committed) {
                    assert!(
                        is_a_former_quorum(&log, scene, committed),
                        "a result is denied: {log:?} {scene:?}"
                    );
                    excused += 1;
                }
                let mut seated = disks.values().filter(|disk| !disk.is_vacant);
                assert!(
                    seated.any(|disk| disk.last == Some(floor.log)),
                    "nobody has the floor: {log:?} {scene:?}"
                );
            }
        });
    }
    println!(
        "{scenes} scenes: the gate opens in {opened}, must in {demanded}, and meets a former quorum in {excused}"
    );
    assert!(demanded > 0);
}

#[test]
fn three_nodes_and_four_changes_of_voters() {
    check(3, 4);
}

#[test]
fn four_nodes_and_two_changes_of_voters() {
    check(4, 2);
}

#[test]
fn five_nodes_and_one_change_of_voters() {
    check(5, 1);
}

#[test]
fn no_third_log_or_vacant_seat_helps_two_faulty_disks_to_deny_a_result() {
    check_two_faults(3, 4);
    check_two_faults(4, 1);
}

#[test]
#[ignore = "takes minutes; run it after a change to the gate"]
fn one_more_change_of_voters() {
    check(4, 3);
    check(5, 2);
}

#[test]
#[ignore = "takes minutes; run it after a change to the gate"]
fn two_faulty_disks_in_a_larger_world() {
    check_two_faults(4, 2);
    check_two_faults(5, 1);
}

/// The node that had the seat may only be cut off, and still be counting promises.
#[test]
fn a_vacant_seat_is_fenced() {
    let log = [Entry { voters: [0b111; 2], named: 0b111 }];
    let says = |node| (address(node), Testimony { is_vacant: node == 2, ..testimony(&log, 1) });
    assert_eq!(unheard(&(0..3).map(says).collect()), [address(2)].into());
}
