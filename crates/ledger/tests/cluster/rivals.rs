//! Recoveries from two survivors, of which neither knew of the other.

use ledger::{Error, FitId};

use crate::disks::with_one_behind;
use crate::harness::*;

/// Node 0 has three results. A recovery that kept five has worked on nodes 1, 3, 4 and 5, which are still up.
fn beside_a_recovery() -> (Cluster, FitId) {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..3);
    cluster.back_up(0);
    cluster.kill(&[0]);
    cluster.settle();
    cluster.save(fit, 3..5);
    cluster.kill(&[1, 2]);
    cluster.recover(&[1, 3, 4]);
    [1, 3, 4, 5].into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    (cluster, fit)
}

fn worker(cluster: &Cluster) -> usize {
    let voters = cluster.settle().voters;
    cluster.awake().into_iter().find(|&node| !voters.contains(&cluster.address(node))).unwrap()
}

/// The same once those are lost. Node 2 has heard of them, and has no log.
fn after_a_lost_recovery() -> (Cluster, FitId) {
    let (mut cluster, fit) = beside_a_recovery();
    cluster.kill(&[3, 4, 5]);
    cluster.wipe(2);
    cluster.start(2);
    eventually("it hears", || (cluster.on(2, async |l| l.outage()) != Error::Unfounded).then_some(()));
    cluster.assert_unavailable(TIMEOUT);
    cluster.kill(&[1, 2]);
    cluster.wipe(1);
    (cluster, fit)
}

#[test]
fn a_node_that_remembers_a_lost_recovery_joins_the_next_however_late() {
    let (mut cluster, fit) = after_a_lost_recovery();
    cluster.recover(&[0, 1]);
    (0..2).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.start(2);
    cluster.settle();
    cluster.assert_saved(fit, 3);
}

#[test]
fn a_log_that_was_set_aside_for_a_lost_recovery_can_be_recovered() {
    let (mut cluster, fit) = after_a_lost_recovery();
    [0, 2].into_iter().for_each(|node| cluster.start(node));
    eventually("it gives way", || cluster.dir(0).join("ledger.superseded").exists().then_some(()));
    cluster.assert_unavailable(TIMEOUT);
    cluster.kill(&[0]);
    assert!(cluster.recover(&[0, 2]).was_set_aside);
    cluster.start(0);
    cluster.assert_saved(fit, 3);
}

#[test]
fn a_needless_recovery_gives_way_and_takes_no_worker_away() {
    let (mut cluster, fit) = beside_a_recovery();
    let worker = worker(&cluster);
    cluster.recover(&[0, worker, 3, 4]);
    cluster.start(0);
    cluster.settle();
    cluster.assert_saved(fit, 5);
    eventually("it answers", || cluster.on(worker, async |l| l.fits(&operator(), 1).await).ok());
}

#[test]
fn of_two_recoveries_that_have_not_worked_the_longer_log_wins_whichever_was_made_last() {
    for order in [[0, 1], [1, 0]] {
        let (mut cluster, fit) = with_one_behind();
        order.into_iter().for_each(|node| _ = cluster.recover(&[node, 1 - node, 3]));
        [3, 0, 1].into_iter().for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.assert_saved(fit, 5);
    }
}

#[test]
fn a_recovery_that_was_made_and_never_started_does_not_replace_a_later_one_that_is_down() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 2]);
    cluster.recover(&[1, 3]);
    [1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.kill(&[3]);
    cluster.wipe(2);
    cluster.start(2);
    eventually("it hears", || (cluster.on(2, async |l| l.outage()) != Error::Unfounded).then_some(()));
    cluster.kill(&[1]);
    cluster.start(0);
    cluster.assert_unavailable(TIMEOUT * 3);
    [1, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_saved(fit, 5);
}
