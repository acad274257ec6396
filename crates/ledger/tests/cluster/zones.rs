//! Voters that begin in one zone, and are moved over three.

use std::time::Instant;

use ledger::*;

use crate::harness::*;
use crate::switchboard::{Line, Switchboard, contains};

/// The first three nodes share a zone, and each later one has its own.
fn in_zones(config: &mut Config) {
    let name = config.profile.url.as_str();
    config.profile.zone = Some(if name < "node-3" { "first" } else { name }.into());
    config.failure_timeout = PATIENT;
}

#[test]
fn nothing_is_acknowledged_in_one_zone_while_the_voters_move_out_of_it() {
    let mut cluster = Cluster::launch(3, 3, in_zones, Some(Switchboard::new()));
    let fit = cluster.fit(None);
    cluster.save(fit, 0..2);
    // The newcomers can join, but cannot be sent the log.
    for (voter, newcomer) in (0..3).flat_map(|voter| [(voter, 3), (voter, 4)]) {
        cluster.lines().set(voter, newcomer, Line::Cut);
    }
    let (leader, began) = (cluster.leader(), Instant::now());
    [3, 4].into_iter().for_each(|node| cluster.start(node));
    eventually("they join", || cluster.assignments(3).me.and(cluster.assignments(4).me));
    let submit =
        async |it: &Ledger| it.submit(&operator(), Some("key".into()), fit, submission("held", 1)).await;
    let early = cluster.on(leader, submit);
    // After three failure timeouts the leader gives up on a newcomer, whose zone then no longer counts.
    assert!(early.is_err() || began.elapsed() > PATIENT * 3, "acknowledged in one zone");

    cluster.lines().heal();
    eventually("the file is copied", || cluster.on(3, async |ledger| ledger.holds([7; 32], 0).await).ok());
    assert_eq!(cluster.insist(submit).seq, 2);
    eventually("any zone can go", || {
        Some(cluster.insist(Ledger::tolerance).zones).filter(|&zones| zones == 1)
    });
    cluster.kill(&[0, 1, 2]);
    cluster.assert_saved(fit, 2);
    assert_eq!(cluster.evaluation(fit, 2).request, "held");
}

/// Newcomers whose logs end amid the change need a majority of the first zone.
#[test]
fn no_zone_can_go_until_the_newcomers_have_the_end_of_the_change_of_voters() {
    let mut cluster = Cluster::launch(3, 3, in_zones, Some(Switchboard::new()));
    let leader = cluster.leader();
    let new_set_alone = record::stored::encode(&[cluster.addresses(&[leader, 3, 4])]).to_vec().leak();
    for newcomer in [3, 4] {
        cluster.lines().set(leader, newcomer, Line::Withholding(new_set_alone));
        cluster.start(newcomer);
    }
    eventually("the leader ends the change", || {
        contains(&std::fs::read(cluster.store(leader)).unwrap(), new_set_alone).then_some(())
    });
    let told = cluster.on(leader, Ledger::tolerance);
    assert!(!told.is_ok_and(|it| it.zones > 0), "the first zone is said to be dispensable");

    cluster.lines().heal();
    eventually("any zone can go", || {
        Some(cluster.insist(Ledger::tolerance).zones).filter(|&zones| zones == 1)
    });
    cluster.kill(&[0, 1, 2]);
    cluster.status();
}
