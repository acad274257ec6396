//! Disks that come back empty, old or damaged.

use std::fs;
use std::time::Duration;

use ledger::*;

use crate::harness::*;

/// A stopped node's file as it is now. The node is started again.
fn back_up(cluster: &mut Cluster, node: usize) -> Vec<u8> {
    cluster.kill(&[node]);
    let old = fs::read(cluster.store(node)).unwrap();
    cluster.start(node);
    cluster.settle();
    old
}

#[test]
fn a_whole_cluster_restarts_whatever_became_of_one_disk() {
    for fate in ["kept", "empty", "old", "torn", "gone"] {
        let mut cluster = Cluster::new(3);
        let fit = cluster.fit(None);
        let old = back_up(&mut cluster, 0);
        cluster.save(fit, 0..15);
        cluster.run(fit, "unfinished", 3);
        cluster.kill(&[0, 1, 2]);
        match fate {
            "empty" => cluster.wipe(0),
            "old" => cluster.roll_back(0, &old),
            "torn" => cluster.roll_back(0, &old[..old.len() / 3]),
            _ => {}
        }
        (usize::from(fate == "gone")..3).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.assert_saved(fit, 15);
        assert_eq!(cluster.finish(fit, 15).state, EvaluationState::Saved("unfinished".into()), "{fate}");
    }
}

/// Results reach only nodes 0 and 1. Node 0 forgets them, and meets node 2, which never had them.
fn amnesia(tune: fn(&mut Config), forget: impl FnOnce(&Cluster, &[u8])) {
    let mut cluster = Cluster::with(3, 3, tune);
    let fit = cluster.fit(None);
    let old = back_up(&mut cluster, 0);
    cluster.save(fit, 0..3);
    cluster.kill(&[2]);
    cluster.settle();
    cluster.save(fit, 3..6);
    cluster.kill(&[0, 1]);
    forget(&cluster, &old);
    cluster.start(0);
    cluster.start(2);
    cluster.assert_unavailable(TIMEOUT * 3);
    cluster.start(1);
    cluster.assert_saved(fit, 6);
}

fn impatient(config: &mut Config) {
    config.patience = Some(Duration::ZERO);
}

#[test]
fn an_empty_disk_makes_no_majority_with_one_that_missed_the_writes() {
    amnesia(impatient, |cluster, _| cluster.wipe(0));
}

#[test]
fn nor_does_a_disk_that_another_knows_to_have_gone_back() {
    amnesia(impatient, |cluster, old| cluster.roll_back(0, old));
}

#[test]
fn nor_does_a_restored_copy_that_no_other_disk_contradicts() {
    let mut cluster = Cluster::with(3, 3, impatient);
    let fit = cluster.fit(None);
    cluster.kill(&[0, 1, 2]);
    let backup = cluster.dir(0).join("backup");
    fs::copy(cluster.store(0), &backup).unwrap();
    (0..2).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.save(fit, 0..3);
    cluster.kill(&[0, 1]);
    fs::rename(backup, cluster.store(0)).unwrap();
    cluster.start(0);
    cluster.start(2);
    cluster.assert_unavailable(TIMEOUT * 3);
    cluster.start(1);
    cluster.assert_saved(fit, 3);
}

#[test]
fn a_disk_that_nothing_gives_away_waits_for_the_third() {
    let mut cluster = Cluster::with(3, 3, |config| config.patience = Some(Duration::MAX));
    let fit = cluster.fit(None);
    cluster.kill(&[0, 1, 2]);
    let old = [0, 2].map(|node| fs::read(cluster.store(node)).unwrap());
    (0..3).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.save(fit, 0..3);
    cluster.kill(&[0, 1, 2]);
    for (node, old) in [0, 2].into_iter().zip(old) {
        cluster.roll_back(node, &old);
        cluster.start(node);
    }
    cluster.assert_unavailable(TIMEOUT * 3);
    cluster.start(1);
    cluster.assert_saved(fit, 3);
}

#[test]
fn each_voter_in_turn_can_be_wiped() {
    for nodes in [2, 3] {
        let mut cluster = Cluster::new(nodes);
        let fit = cluster.fit(None);
        cluster.save(fit, 0..15);
        for node in 0..nodes {
            cluster.kill(&[node]);
            cluster.wipe(node);
            cluster.start(node);
            cluster.settle();
            // The loss is made good only when the log is back, which nothing outside can see.
            std::thread::sleep(TIMEOUT);
            cluster.assert_saved(fit, 15);
        }
    }
}

#[test]
fn a_wiped_first_node_with_no_other_seed_founds_no_second_cluster() {
    let mut cluster = Cluster::with(3, 1, |config| config.founding_wait = TIMEOUT * 2);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..3);
    cluster.kill(&[0]);
    cluster.settle();
    cluster.wipe(0);
    cluster.start(0);
    cluster.settle();
    cluster.assert_saved(fit, 3);
}

#[test]
fn an_operator_recovers_from_the_one_disk_that_is_left() {
    let mut cluster = Cluster::new(4);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..15);
    let leader = cluster.leader();
    cluster.kill(&[0, 1, 2]);
    let recovered = force_recovery(cluster.dir(leader), cluster.address(leader)).unwrap();
    assert_eq!((recovered.saved, recovered.needs_a_second_node), (15, true));
    cluster.start(leader);
    cluster.settle();
    cluster.save(fit, 15..17);

    // The others were not gone after all. They must not bring the old history back.
    (0..3).filter(|&node| node != leader).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_saved(fit, 17);
}
