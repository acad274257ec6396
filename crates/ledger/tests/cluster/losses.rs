//! Nodes that die, pause or cannot reach each other.

use std::time::Instant;

use ledger::*;

use crate::harness::*;

#[test]
fn an_evaluation_survives_the_leader_and_a_spare_takes_its_vote() {
    let mut cluster = Cluster::new(4);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..15);
    let run = cluster.run(fit, "wide", 4);
    let leader = cluster.leader();
    cluster.kill(&[leader]);
    assert!(!cluster.settle().voters.contains(&cluster.address(leader)));
    let lost = eventually("the gang hears of it", || {
        cluster.run_after(fit, 15, run.run - 1).handovers.first().map(|it| it.from)
    });
    assert_eq!(run.gang[lost].address, cluster.address(leader));
    assert_eq!(cluster.finish(fit, 15).state, EvaluationState::Saved("wide".into()));

    // The next loss is again a first one.
    cluster.kill(&[cluster.leader()]);
    cluster.assert_saved(fit, 15);
}

#[test]
fn a_dead_leader_is_replaced_while_its_lease_lasts() {
    let mut cluster = Cluster::with(3, 3, |config| config.failure_timeout = 3 * DEADLINE);
    let leader = cluster.leader();
    cluster.kill(&[leader]);
    assert_ne!(cluster.leader(), leader);
}

#[test]
fn an_evaluation_keeps_its_run_through_two_losses() {
    let mut cluster = Cluster::new(5);
    let fit = cluster.fit(None);
    let run = cluster.run(fit, "wide", 5).run;
    cluster.kill(&[3, 4]);
    cluster.settle();
    let repaired = eventually("the gang hears of both", || {
        Some(cluster.run_after(fit, 0, run - 1)).filter(|it| it.survivors().len() == 3)
    });
    assert_eq!(repaired.run, run);
    let ended = cluster.finish(fit, 0);
    assert_eq!((ended.state, ended.nodes_lost), (EvaluationState::Saved("wide".into()), 2));
}

#[test]
fn a_paused_node_wakes_changes_nothing_and_rejoins() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    let run = cluster.run(fit, "wide", 3);
    let leader = cluster.leader();
    let old_self = cluster.assignments(leader).me;
    cluster.pause(leader);
    cluster.settle();
    cluster.resume(leader);
    let late =
        cluster.on(leader, async |ledger| ledger.report(run.run, Verdict::Answer("late".into())).await);
    assert_eq!(late, Err(Error::Superseded));
    assert_eq!(cluster.settle().losses, 1);
    assert_ne!(cluster.assignments(leader).me, old_self);
    let ended = cluster.finish(fit, 0);
    assert_eq!((ended.state, ended.nodes_lost), (EvaluationState::Saved("wide".into()), 1));
}

#[test]
fn a_cut_inside_a_gang_costs_one_member_and_is_avoided_afterwards() {
    let cluster = Cluster::new(4);
    let fit = cluster.fit(None);
    let run = cluster.run(fit, "wide", 4);
    let peer = |node| cluster.assignments(node).me.unwrap();
    let lost = eventually("one member is taken out", || {
        for (from, about) in [(3, 1), (3, 2)] {
            let about = peer(about);
            cluster.on(from, async |ledger| ledger.complain(run.run, about));
        }
        cluster.assignments(0).runs.first()?.handovers.first().map(|it| it.from)
    });
    assert_eq!(run.gang[lost], peer(3));
    // Of another fit, since this one still holds all the nodes that it may have.
    assert!(!cluster.run(cluster.fit(None), "next", 4).gang.contains(&peer(3)));
}

#[test]
fn an_optimizer_moves_when_its_node_is_lost() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(Some("spec".into()));
    let driver = |cluster: &Cluster| {
        eventually("a driver", || {
            cluster.awake().into_iter().find(|&n| !cluster.assignments(n).drives.is_empty())
        })
    };
    cluster.kill(&[driver(&cluster)]);
    let heir = driver(&cluster);
    let finished =
        eventually("it ends", || cluster.on(heir, async |l| l.finish_fit(fit, "best".into()).await).ok());
    assert_eq!(finished.state, FitState::Finished("best".into()));
}

#[test]
fn a_search_that_stalls_on_every_node_is_not_moved_for_ever() {
    let cluster = Cluster::new(3);
    let fit = cluster.fit(Some("spec".into()));
    let driver = || (0..3).find(|&node| !cluster.assignments(node).drives.is_empty());
    let first = eventually("a driver", driver);
    for node in 0..3 {
        let stall = |ledger: Ledger| async move { ledger.report_stalled_search::<()>(fit, 1).await };
        cluster.on(node, async |ledger| drop(tokio::spawn(stall(ledger.clone()))));
    }
    let mut latest = (Some(first), Instant::now());
    eventually("it stays on one node", || {
        if driver() != latest.0 {
            latest = (driver(), Instant::now());
        }
        (latest.1.elapsed() > TIMEOUT * 3).then_some(())
    });
}

#[test]
fn a_search_that_cannot_move_hides_none_that_its_node_could_never_hold() {
    const SMALL: u64 = 1 << 20;
    let cluster = Cluster::with(3, 3, |config| {
        if config.profile.url == "node-0" {
            config.profile.memory = SMALL;
        }
    });
    let drives = || Vec::from_iter(cluster.assignments(0).drives.iter().map(|drive| drive.fit));
    (0..6).for_each(|_| _ = cluster.fit(Some("spec".into())));
    let [modest, large] = eventually("it drives two", || drives().try_into().ok());
    // No node has room at present, so the modest one stays where it is.
    (0..3).for_each(|node| cluster.on(node, async |ledger| ledger.report_occupied(1 << 30)));
    std::thread::sleep(TIMEOUT);
    for (fit, bytes) in [(modest, SMALL), (large, 2 * SMALL)] {
        let stall = move |ledger: Ledger| async move { ledger.report_stalled_search::<()>(fit, bytes).await };
        cluster.on(0, async |ledger| drop(tokio::spawn(stall(ledger.clone()))));
        std::thread::sleep(TIMEOUT);
    }
    eventually("the large one moves", || (!drives().contains(&large)).then_some(()));
}

#[test]
fn without_a_quorum_calls_fail_and_afterwards_the_work_goes_on() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    cluster.run(fit, "wide", 3);
    let leader = cluster.leader();
    let others = [(leader + 1) % 3, (leader + 2) % 3];
    cluster.kill(&others);
    cluster.assert_unavailable(TIMEOUT * 2);
    others.into_iter().for_each(|node| cluster.start(node));
    cluster.settle();
    assert_eq!(cluster.finish(fit, 0).state, EvaluationState::Saved("wide".into()));
}
