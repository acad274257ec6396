//! Disks that come back empty, old or damaged.

use std::fs;

use ledger::*;

use crate::harness::*;

#[test]
fn a_whole_cluster_restarts_whatever_became_of_one_disk() {
    for fate in ["kept", "empty", "old", "torn"] {
        let mut cluster = Cluster::new(3);
        let fit = cluster.fit(None);
        let old = cluster.back_up(0);
        cluster.save(fit, 0..15);
        cluster.run(fit, "unfinished", 3);
        cluster.kill(&[0, 1, 2]);
        match fate {
            "empty" => cluster.wipe(0),
            "old" => cluster.roll_back(0, &old),
            "torn" => cluster.roll_back(0, &old[..old.len() / 3]),
            _ => {}
        }
        (0..3).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.assert_saved(fit, 15);
        assert_eq!(cluster.finish(fit, 15).state, EvaluationState::Saved("unfinished".into()), "{fate}");
    }
}

#[test]
fn a_bare_majority_waits_until_the_third_voter_returns_or_an_operator_gives_it_up() {
    for remedy in ["returns", "returns empty", "recover"] {
        let mut cluster = Cluster::new(4);
        let fit = cluster.fit(None);
        cluster.save(fit, 0..15);
        cluster.run(fit, "unfinished", 3);
        let leader = cluster.leader();
        let absent = (leader + 1) % 3;
        cluster.kill(&[0, 1, 2, 3]);
        (0..4).filter(|&node| node != absent).for_each(|node| cluster.start(node));
        cluster.assert_awaits(absent);
        match remedy {
            "returns" => cluster.start(absent),
            "returns empty" => {
                cluster.wipe(absent);
                cluster.start(absent);
            }
            _ => {
                cluster.kill(&[leader]);
                cluster.recover(&[leader, 3]);
                cluster.start(leader);
            }
        }
        cluster.settle();
        cluster.assert_saved(fit, 15);
        assert_eq!(cluster.finish(fit, 15).state, EvaluationState::Saved("unfinished".into()), "{remedy}");
    }
}

#[test]
fn five_nodes_restart_by_themselves_without_their_leader() {
    let mut cluster = Cluster::new(5);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..15);
    let leader = cluster.leader();
    cluster.kill(&[0, 1, 2, 3, 4]);
    (0..5).filter(|&node| node != leader).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_saved(fit, 15);
}

#[test]
fn a_node_that_was_lost_long_ago_is_not_waited_for() {
    for nodes in 3..=5 {
        let mut cluster = Cluster::new(nodes);
        let fit = cluster.fit(None);
        let lost = cluster.leader();
        cluster.kill(&[lost]);
        let address = cluster.address(lost);
        eventually("it loses its seat", || (!cluster.settle().voters.contains(&address)).then_some(()));
        cluster.save(fit, 0..3);
        let rest = cluster.awake();
        for restarted in rest.chunks(1).chain([&rest[..]]) {
            cluster.kill(restarted);
            restarted.iter().for_each(|&node| cluster.start(node));
            cluster.settle();
            cluster.assert_saved(fit, 3);
        }
        // Once back it votes again, so the next loss is again a first one.
        cluster.start(lost);
        cluster.settle();
        cluster.kill(&rest[..1]);
        cluster.assert_saved(fit, 3);
    }
}

/// Results reach only nodes 0 and 1. Node 0 forgets them, and meets node 2, which never had them.
fn amnesia(forget: impl FnOnce(&Cluster, &[u8])) {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    let old = cluster.back_up(0);
    cluster.save(fit, 0..3);
    cluster.kill(&[2]);
    cluster.settle();
    cluster.save(fit, 3..6);
    cluster.kill(&[0, 1]);
    forget(&cluster, &old);
    cluster.start(0);
    cluster.start(2);
    cluster.assert_awaits(1);
    cluster.start(1);
    cluster.assert_saved(fit, 6);
}

#[test]
fn an_empty_disk_makes_no_majority_with_one_that_missed_the_writes() {
    amnesia(|cluster, _| cluster.wipe(0));
}

#[test]
fn nor_does_a_disk_that_has_gone_back() {
    amnesia(|cluster, old| cluster.roll_back(0, old));
}

#[test]
fn nor_does_a_restored_copy() {
    amnesia(|cluster, old| {
        let backup = cluster.dir(0).join("backup");
        fs::write(&backup, old).unwrap();
        fs::rename(backup, cluster.store(0)).unwrap();
    });
}

#[test]
fn a_disk_that_nothing_gives_away_waits_for_the_third() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    cluster.kill(&[0, 1, 2]);
    let old = [0, 2].map(|node| fs::read(cluster.store(node)).unwrap());
    (0..3).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.save(fit, 0..3);
    // Any two disks save a result, and node 1 may lag. A write without node 2 needs it, and brings it all before.
    cluster.kill(&[2]);
    cluster.fit(None);
    cluster.kill(&[0, 1]);
    for (node, old) in [0, 2].into_iter().zip(old) {
        cluster.roll_back(node, &old);
        cluster.start(node);
    }
    cluster.assert_awaits(1);
    cluster.start(1);
    cluster.assert_saved(fit, 3);
}

#[test]
fn a_disk_from_before_the_cluster_grew_never_leads() {
    for nodes in [2, 3] {
        let mut cluster = Cluster::with(1, 1, |_| {});
        let old = cluster.back_up(0);
        cluster.grow(nodes);
        let fit = cluster.fit(None);
        cluster.save(fit, 0..3);
        cluster.kill(&Vec::from_iter(0..nodes));
        cluster.roll_back(0, &old);
        assert!(cluster.refusal_to_start(0).contains("holds a cluster of one"));
        if nodes == 2 {
            cluster.recover(&[1, 0]);
        }
        (1..nodes).for_each(|node| cluster.start(node));
        if nodes == 3 {
            cluster.vacate(0);
            cluster.assert_saved(fit, 3);
        }
        cluster.wipe(0);
        cluster.start(0);
        cluster.settle();
        cluster.assert_saved(fit, 3);
    }
}

/// A cluster that began with nodes 0 and 1 has gone on without node 1, has saved three results, and is stopped.
/// Also returns the first two disks as they were before that.
fn with_a_former_voter() -> (Cluster, FitId, [Vec<u8>; 2]) {
    let mut cluster = Cluster::with(2, 2, |_| {});
    let fit = cluster.fit(None);
    let old = [0, 1].map(|node| cluster.back_up(node));
    (2..4).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.kill(&[1]);
    let former = cluster.address(1);
    eventually("it loses its seat", || (!cluster.settle().voters.contains(&former)).then_some(()));
    cluster.save(fit, 0..3);
    cluster.kill(&[0, 2, 3]);
    (cluster, fit, old)
}

#[test]
fn an_emptied_former_voter_elects_no_old_disk() {
    let (mut cluster, fit, old) = with_a_former_voter();
    cluster.roll_back(0, &old[0]);
    cluster.wipe(1);
    (0..2).for_each(|node| cluster.start(node));
    cluster.assert_unavailable(TIMEOUT * 3);
    (2..4).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_saved(fit, 3);
}

#[test]
fn a_quorum_of_old_disks_overwrites_nothing_however_long_it_has_led() {
    for entries in [1, 100] {
        let (mut cluster, fit, old) = with_a_former_voter();
        (0..2).for_each(|node| cluster.roll_back(node, &old[node]));
        // Each start is a later term.
        for _ in 0..3 {
            cluster.kill(&[0, 1]);
            (0..2).for_each(|node| cluster.start(node));
            cluster.settle();
        }
        for _ in 0..entries {
            cluster.insist(async |ledger| ledger.take_hold(1).await);
        }
        (2..4).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster.assert_saved(fit, 3);
        // Whichever node leads has them.
        cluster.kill(&[cluster.leader()]);
        cluster.settle();
        cluster.assert_saved(fit, 3);
    }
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
            if nodes == 2 {
                let other = 1 - node;
                eventually("it says why", || {
                    (cluster.on(node, async |l| l.outage()) == Error::TooFewLogs).then_some(())
                });
                cluster.kill(&[other]);
                cluster.recover(&[other, node]);
                cluster.start(other);
            }
            cluster.settle();
            // The loss is made good only when the log is back, which nothing outside can see.
            std::thread::sleep(TIMEOUT);
            cluster.assert_saved(fit, 15);
        }
    }
}

#[test]
fn a_wiped_first_node_with_no_other_seed_founds_no_second_cluster() {
    let mut cluster = Cluster::with(3, 1, |_| {});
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
fn nor_do_all_the_seeds_while_other_nodes_have_the_record() {
    let mut cluster = Cluster::with(5, 3, |_| {});
    let fit = cluster.fit(None);
    cluster.save(fit, 0..3);
    for seed in 0..3 {
        cluster.kill(&[seed]);
        let address = cluster.address(seed);
        eventually("it loses its seat", || (!cluster.settle().voters.contains(&address)).then_some(()));
        cluster.wipe(seed);
    }
    (0..3).for_each(|seed| cluster.start(seed));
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
    let recovered = cluster.recover(&[leader, 3]);
    assert_eq!(recovered.saved, 15);
    cluster.start(leader);
    cluster.settle();
    cluster.save(fit, 15..17);

    // The others were not gone after all. They must not bring the old history back.
    (0..3).filter(|&node| node != leader).for_each(|node| cluster.start(node));
    cluster.settle();
    cluster.assert_saved(fit, 17);
}

/// Three stopped voters, of which node 0 has none of the five results.
pub fn with_one_behind() -> (Cluster, FitId) {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    // A voter that has restarted and settled has caught up.
    cluster.back_up(0);
    cluster.kill(&[0]);
    cluster.settle();
    cluster.save(fit, 0..5);
    cluster.kill(&[1, 2]);
    (cluster, fit)
}

#[test]
fn a_recovery_from_the_survivor_that_lags_is_refused_and_names_the_other() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 3]);
    cluster.start(0);
    cluster.start(1);
    let (said, longer) =
        (|node| cluster.on(node, async |l| l.fits(&operator(), 1).await), cluster.address(1));
    eventually("it says why", || (said(0) == Err(Error::LongerLog(longer))).then_some(()));
    eventually("so does the other", || {
        matches!(said(1), Err(Error::LogKept { node, .. }) if node == longer).then_some(())
    });
    cluster.kill(&[1]);
    cluster.start(3);
    cluster.assert_unavailable(TIMEOUT * 2);
    cluster.recover(&[1, 0]);
    cluster.start(1);
    cluster.settle();
    cluster.assert_saved(fit, 5);
}

#[test]
fn a_refused_recovery_does_not_answer_at_its_next_start() {
    let (mut cluster, _) = with_one_behind();
    cluster.recover(&[0, 3]);
    cluster.start(1);
    cluster.start(0);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || (cluster.on(0, async |l| l.outage()) == refusal).then_some(()));
    cluster.kill(&[0, 1]);
    cluster.start(0);
    cluster.start(3);
    cluster.assert_unavailable(TIMEOUT * 3);
}

#[test]
fn an_operator_can_give_up_the_longer_log() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 1]);
    cluster.start(0);
    cluster.start(1);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || (cluster.on(0, async |l| l.outage()) == refusal).then_some(()));
    cluster.kill(&[1]);
    cluster.wipe(1);
    cluster.start(1);
    cluster.settle();
    cluster.save(fit, 0..1);
}

#[test]
fn a_seed_that_once_ran_alone_is_refused_until_it_is_emptied() {
    for stray in [0, 2] {
        let mut cluster = Cluster::new(3);
        let fit = cluster.fit(None);
        cluster.save(fit, 0..3);
        cluster.kill(&[stray]);
        cluster.settle();
        // The others must not hear of it meanwhile.
        let sound = cluster.awake();
        cluster.kill(&sound);
        cluster.wipe(stray);
        let key = std::mem::replace(&mut cluster.credential, Credential::None);
        cluster.start(stray);
        cluster.settle();
        cluster.kill(&[stray]);
        cluster.credential = key;
        assert!(cluster.refusal_to_start(stray).contains("holds a cluster of one"));
        sound.iter().for_each(|&node| cluster.start(node));
        cluster.vacate(stray);
        cluster.assert_saved(fit, 3);
        cluster.wipe(stray);
        cluster.start(stray);
        cluster.settle();
        cluster.assert_saved(fit, 3);
    }
}

#[test]
fn no_id_is_given_out_again_after_a_recovery_or_a_restore() {
    let mut cluster = Cluster::new(1);
    let make = |cluster: &Cluster, name: u8| {
        let holders = vec![cluster.on(0, async |ledger| ledger.disk())];
        let upload = Upload { hash: [name; 32], n: 100, size: 1000, holders, ..Upload::default() };
        let dataset = cluster.insist(async |l| l.record_dataset(&operator(), None, upload.clone()).await).id;
        let fit = cluster.insist(async |l| l.create_fit(&operator(), None, dataset, None).await).id;
        let token =
            cluster.insist(async |l| l.issue_token(&operator(), None, [name; 32], operator(), true).await);
        [dataset, fit, token.id]
    };
    let kept = make(&cluster, 1);
    let old = cluster.back_up(0);
    let mut lost = vec![make(&cluster, 2)];
    for is_restore in [false, true, true] {
        cluster.kill(&[0]);
        cluster.roll_back(0, &old);
        match is_restore {
            true => restore_backup(&cluster.dir(0), ClusterId::draw(), &[cluster.address(0)]).unwrap(),
            false => _ = cluster.recover(&[0]),
        }
        cluster.start(0);
        let new = make(&cluster, 3);
        let listed = cluster.insist(async |ledger| ledger.datasets(&operator(), 1).await);
        assert_eq!(Vec::from_iter(listed.iter().map(|dataset| dataset.id)), [kept[0], new[0]]);
        cluster.on(0, async |ledger| {
            for &[dataset, fit, token] in &lost {
                assert_eq!(ledger.dataset(&operator(), dataset).await, Err(Error::NotFound(Kind::Dataset)));
                assert_eq!(ledger.delete_fit(&operator(), None, fit).await, Err(Error::NotFound(Kind::Fit)));
                assert_eq!(ledger.revoke_token(&operator(), token).await, Err(Error::NotFound(Kind::Token)));
            }
        });
        lost.push(new);
    }
}

#[test]
fn a_survivor_that_returns_after_work_has_gone_on_keeps_its_log_and_stops_nobody() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 3]);
    cluster.start(0);
    cluster.start(3);
    cluster.settle();
    cluster.start(1);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || (cluster.on(1, async |l| l.outage()) == refusal).then_some(()));
    cluster.save(fit, 0..1);
    assert!(!cluster.dir(1).join("ledger.superseded").exists());
}

#[test]
fn so_does_one_that_returns_after_a_second_recovery() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 3]);
    cluster.start(0);
    cluster.start(3);
    cluster.settle();
    cluster.save(fit, 0..1);
    cluster.kill(&[0, 3]);
    cluster.wipe(3);
    cluster.recover(&[0, 3]);
    cluster.start(1);
    cluster.start(0);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || (cluster.on(1, async |l| l.outage()) == refusal).then_some(()));
    cluster.start(3);
    cluster.save(fit, 1..2);
    assert!(!cluster.dir(1).join("ledger.superseded").exists());
}

#[test]
fn so_does_a_survivor_of_a_recovered_history_that_misses_two_more() {
    let mut cluster = Cluster::new(3);
    let fit = cluster.fit(None);
    let recover = |cluster: &mut Cluster, others: &[usize]| {
        cluster.kill(&cluster.awake());
        cluster.recover(&[&[0], others].concat());
        [0].iter().chain(others).for_each(|&node| cluster.start(node));
        cluster.settle();
    };
    cluster.back_up(0);
    recover(&mut cluster, &[1, 2]);
    fs::remove_file(cluster.dir(1).join("ledger.superseded")).unwrap();
    cluster.kill(&[0]);
    cluster.settle();
    cluster.save(fit, 0..5);
    for seq in 0..2 {
        recover(&mut cluster, &[3 + seq as usize]);
        cluster.save(fit, seq..seq + 1);
    }
    cluster.start(1);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || {
        assert!(!cluster.dir(1).join("ledger.superseded").exists());
        (cluster.on(1, async |l| l.outage()) == refusal).then_some(())
    });
    cluster.save(fit, 2..3);
}

#[test]
fn a_survivor_whose_file_opens_late_still_refuses_a_recovery_that_lags() {
    let (mut cluster, fit) = with_one_behind();
    cluster.recover(&[0, 1]);
    // A folder in the file's place stands for a disk that fails.
    let (file, aside) = (cluster.store(1), cluster.dir(1).join("aside"));
    fs::rename(&file, &aside).unwrap();
    fs::create_dir(&file).unwrap();
    cluster.start(0);
    cluster.start(1);
    eventually("it hears of the recovery", || {
        (cluster.on(1, async |l| l.outage()) != Error::Unfounded).then_some(())
    });
    // Paused, so that it never finds the place empty.
    cluster.pause(1);
    fs::remove_dir(&file).unwrap();
    fs::rename(&aside, &file).unwrap();
    cluster.resume(1);
    let refusal = Error::LongerLog(cluster.address(1));
    eventually("it says why", || (cluster.on(0, async |l| l.outage()) == refusal).then_some(()));
    cluster.kill(&[1]);
    cluster.recover(&[1, 0]);
    cluster.start(1);
    cluster.settle();
    cluster.assert_saved(fit, 5);
}

#[test]
fn a_recovery_erases_no_file_while_it_may_be_refused() {
    let mut cluster = Cluster::new(3);
    let hash = [9; 32];
    // The recovery ends this upload, which a longer log may have recorded.
    let _upload = cluster.on(0, async |ledger| {
        let mut arrival = Arrival::new(ledger, &operator());
        arrival.allow(1, 0).await.unwrap();
        arrival.begin_copies(hash).await.unwrap();
        arrival
    });
    let leader = cluster.leader();
    cluster.kill(&[0, 1, 2]);
    cluster.recover(&[leader, 3]);
    cluster.start(leader);
    assert!(cluster.on(leader, async |ledger| ledger.condemned(&[hash]).await).is_err());
    cluster.start(3);
    assert_eq!(cluster.insist(async |ledger| ledger.condemned(&[hash]).await), [hash]);
}
