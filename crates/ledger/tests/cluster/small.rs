//! Clusters of two or three voters that go on by themselves, each beside the nearest history in which they must not.

use std::fs;

use crate::harness::*;

fn take_the_seat_of(cluster: &mut Cluster, node: usize) {
    cluster.kill(&[node]);
    let address = cluster.address(node);
    eventually("it loses its seat", || (!cluster.settle().voters.contains(&address)).then_some(()));
}

#[test]
fn two_voters_that_lose_a_disk_go_on_once_the_third_node_is_back() {
    for is_leader_wiped in [false, true] {
        let mut cluster = Cluster::new(3);
        let fit = cluster.fit(None);
        take_the_seat_of(&mut cluster, 2);
        cluster.save(fit, 0..15);
        let wiped = if is_leader_wiped { cluster.leader() } else { 1 - cluster.leader() };
        cluster.kill(&[wiped]);
        cluster.wipe(wiped);
        cluster.start(wiped);
        cluster.assert_unavailable(TIMEOUT * 2);
        cluster.start(2);
        cluster.settle();
        cluster.assert_saved(fit, 15);
    }
}

#[test]
fn a_third_node_that_has_voted_since_vouches_for_no_old_copy() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    take_the_seat_of(&mut cluster, 2);
    let old = cluster.back_up(0);
    cluster.start(2);
    cluster.settle();
    cluster.kill(&[1]);
    cluster.settle();
    cluster.save(fit, 0..3);
    cluster.kill(&[0, 2]);
    cluster.roll_back(0, &old);
    cluster.wipe(1);
    (0..3).for_each(|node| cluster.start(node));
    cluster.assert_saved(fit, 3);
}

/// Node 0 lags, and node 1 has gone back, so only the folder that has moved from node 2 to node 3 has the results.
#[test]
fn a_moved_folder_hands_over_what_only_it_has() {
    let mut cluster =
        Cluster::with(3, 3, |config| (config.snapshot_every, config.failure_timeout) = (8192, PATIENT));
    let fit = cluster.fit(None);
    cluster.kill(&[0, 1, 2]);
    let old = [0, 1].map(|node| fs::read(cluster.store(node)).unwrap());
    (0..3).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.save(fit, 0..3);
    cluster.back_up(2);
    cluster.kill(&[0, 1, 2]);
    fs::rename(cluster.dir(2), cluster.dir(3)).unwrap();
    for (node, old) in old.iter().enumerate() {
        cluster.roll_back(node, old);
        cluster.start(node);
    }
    cluster.assert_awaits(2);
    cluster.start(3);
    cluster.assert_saved(fit, 3);
    // The old address still has its seat.
    cluster.on(3, async |ledger| ledger.ready().await);
    std::thread::sleep(TIMEOUT / 2);
    cluster.kill(&[0, 1, 3]);
    [0, 1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_saved(fit, 3);
    assert_eq!(cluster.settle().voters, cluster.addresses(&[0, 1, 3]));
}

/// The folders may be copies, and their originals a quorum that is cut off.
#[test]
fn moved_folders_make_no_quorum() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    cluster.kill(&[0, 1, 2]);
    for node in [1, 2] {
        fs::create_dir(cluster.dir(node + 2)).unwrap();
        fs::copy(cluster.store(node), cluster.store(node + 2)).unwrap();
        cluster.start(node);
    }
    cluster.start(0);
    cluster.settle();
    cluster.kill(&[0]);
    cluster.settle();
    cluster.save(fit, 0..3);
    cluster.kill(&[1, 2]);
    [0, 3, 4].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_unavailable(TIMEOUT * 5);
    cluster.kill(&[3, 4]);
    [1, 2].into_iter().for_each(|node| cluster.start(node));
    cluster.assert_saved(fit, 3);
}

fn pair_with_a_receipt() -> Cluster {
    let mut cluster = Cluster::new(2);
    cluster.kill(&[0, 1]);
    fs::write(cluster.receipt(), "").unwrap();
    (0..2).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster
}

#[test]
fn each_of_two_voters_with_a_receipt_can_be_wiped_in_turn() {
    let mut cluster = pair_with_a_receipt();
    let fit = cluster.fit(None);
    cluster.save(fit, 0..15);
    for node in 0..2 {
        cluster.kill(&[node]);
        cluster.wipe(node);
        cluster.start(node);
        cluster.settle();
        cluster.assert_saved(fit, 15);
    }
}

#[test]
fn a_receipt_vouches_for_no_old_copy_and_for_nothing_once_it_is_torn() {
    let mut cluster = pair_with_a_receipt();
    let fit = cluster.fit(None);
    let old = cluster.back_up(0);
    cluster.save(fit, 0..1);
    cluster.kill(&[0, 1]);
    cluster.roll_back(0, &old);
    cluster.wipe(1);
    let receipt = fs::read(cluster.receipt()).unwrap();
    for length in [receipt.len(), receipt.len() / 2, 0] {
        fs::write(cluster.receipt(), &receipt[..length]).unwrap();
        (0..2).for_each(|node| cluster.start(node));
        cluster.assert_unavailable(TIMEOUT * 2);
        cluster.kill(&[0, 1]);
    }
}

#[test]
fn a_change_of_voters_removes_the_receipt() {
    let mut cluster = pair_with_a_receipt();
    cluster.start(2);
    cluster.settle();
    assert!(!cluster.receipt().exists());
}
