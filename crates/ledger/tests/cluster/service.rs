//! With no faults.

use std::time::Duration;

use ledger::*;

use crate::harness::*;

#[test]
fn one_node_works_and_says_that_nothing_is_saved_twice() {
    let mut cluster = Cluster::new(1);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..20);
    assert!(!cluster.status().replicated);
    cluster.kill(&[0]);
    cluster.start(0);
    cluster.assert_saved(fit, 20);
}

#[test]
fn a_key_has_its_effect_once_through_any_node() {
    let cluster = Cluster::new(4);
    let fit = cluster.fit(None);
    let submit = |node, request: &str| {
        cluster
            .on(node, async |l| l.submit(&operator(), Some("key".into()), fit, submission(request, 1)).await)
    };
    for node in 0..4 {
        assert_eq!(eventually("an answer", || submit(node, "a").ok()).seq, 0);
    }
    assert_eq!(submit(3, "b"), Err(Error::KeyReused));
}

#[test]
fn an_evaluation_that_can_start_is_logged_with_its_start() {
    let cluster = Cluster::new(3);
    let (fit, mut seqs) = (cluster.fit(None), 0..);
    // Any other entry on its way makes the leader take the two steps apart.
    eventually("both have one stamp, ten times in a row", || {
        let has_one_stamp = |seq: u64| {
            cluster.run(fit, &seq.to_string(), 2);
            let evaluation = cluster.finish(fit, seq);
            evaluation.started == Some(evaluation.submitted)
        };
        seqs.by_ref().take(10).all(has_one_stamp).then_some(())
    });
}

#[test]
fn submissions_that_race_for_a_place_each_get_their_own_gang() {
    let cluster = Cluster::new(4);
    cluster.settle();
    let fit = cluster.fit(None);
    for round in 0..30 {
        let submit = |nodes: usize| {
            let (key, submission) = (Some(format!("{round} {nodes}")), submission("a", nodes));
            let submit = async |l: &Ledger| l.submit(&operator(), key.clone(), fit, submission.clone()).await;
            (eventually("an answer", || cluster.on(nodes, submit).ok()).seq, nodes)
        };
        let mut submitted = std::thread::scope(|scope| {
            [1, 2, 3].map(|nodes| scope.spawn(move || submit(nodes))).map(|it| it.join().unwrap())
        });
        submitted.sort_unstable();
        for (seq, nodes) in submitted {
            let width = cluster.finish(fit, seq).nodes;
            // A gang is narrower than was asked for if a member is late.
            assert!(width <= nodes, "evaluation {seq} asked for {nodes} nodes, and had {width}");
        }
    }
}

#[test]
fn a_long_poll_ends_with_the_verdict() {
    let cluster = Cluster::new(4);
    let fit = cluster.fit(None);
    cluster.run(fit, "a", 4);
    let wait =
        async |ledger: &Ledger| ledger.evaluation(&operator(), fit, 0, Duration::from_secs(3600)).await;
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| cluster.insist(wait));
        cluster.finish(fit, 0);
        assert_eq!(waiting.join().unwrap().state, EvaluationState::Saved("a".into()));
    });
}

#[test]
fn all_the_voters_can_leave_at_once() {
    let cluster = Cluster::new(5);
    std::thread::scope(|scope| {
        for node in 0..3 {
            let cluster = &cluster;
            scope.spawn(move || eventually("it leaves", || cluster.on(node, async |l| l.leave().await).ok()));
        }
    });
    // Those who left still run, and remember leaders that are no more.
    std::thread::sleep(TIMEOUT * 2);
    for node in 3..5 {
        let status = eventually("an answer", || cluster.on(node, async |l| l.status(&operator()).await).ok());
        assert_eq!((status.members.len(), status.losses), (2, 0));
    }
}

#[test]
fn a_vote_is_not_left_to_a_node_that_has_just_died() {
    leave_beside_a_dead_voter(Cluster::new(3));
}

#[test]
fn nor_to_one_that_is_not_yet_evicted_when_the_leaver_has_waited_for_others() {
    leave_beside_a_dead_voter(Cluster::with(3, 3, |config| config.failure_timeout = PATIENT * 2));
}

fn leave_beside_a_dead_voter(mut cluster: Cluster) {
    let leader = cluster.leader();
    cluster.kill(&[(leader + 1) % 3]);
    let leaving = cluster.begin_leaving((leader + 2) % 3);
    eventually("the dead node is evicted", || (cluster.status().members.len() < 3).then_some(()));
    assert!(!leaving.is_finished());
    cluster.start(3);
    eventually("it leaves", || leaving.is_finished().then_some(()));
    cluster.kill(&[(leader + 2) % 3]);
    cluster.save(cluster.fit(None), 0..1);
}

#[test]
fn a_cluster_grows_to_five_voters_and_shrinks_without_a_loss() {
    let mut cluster = Cluster::new(1);
    let fit = cluster.fit(None);
    cluster.save(fit, 0..20);
    cluster.grow(2);
    (2..7).for_each(|node| cluster.start(node));
    assert_eq!(cluster.settle().voters.len(), 5);
    for _ in 0..5 {
        let leader = cluster.leader();
        let leaving = cluster.begin_leaving(leader);
        eventually("it leaves", || {
            for node in cluster.awake().into_iter().filter(|&node| node != leader) {
                // Stands in for the node's copying or checking of the file.
                cluster.on(node, async |ledger| ledger.holds([7; 32], 0).await).ok();
            }
            leaving.is_finished().then_some(())
        });
        cluster.kill(&[leader]);
    }
    let status = cluster.settle();
    assert_eq!((status.voters.len(), status.losses), (2, 0));
    cluster.save(fit, 20..21);
    cluster.assert_saved(fit, 21);
}

#[test]
fn shelved_results_pass_to_new_voters_until_their_fit_is_deleted() {
    let mut cluster = Cluster::new(3);
    let (kept, deleted) = (cluster.fit(None), cluster.fit(None));
    for seqs in [0..5, 5..10, 10..15] {
        [kept, deleted].into_iter().for_each(|fit| cluster.save(fit, seqs.clone()));
        std::thread::sleep(TIMEOUT / 4);
    }
    cluster.insist(async |ledger| ledger.delete_fit(&operator(), Some("delete".into()), deleted).await);
    cluster.save(cluster.fit(None), 0..15);
    for first in 0..3 {
        cluster.start(3 + first);
        cluster.settle();
        cluster.kill(&[first]);
        let address = cluster.address(first);
        eventually("it loses its seat", || (!cluster.settle().voters.contains(&address)).then_some(()));
    }
    cluster.kill(&[3, 4, 5]);
    (3..6).for_each(|node| cluster.start(node));
    cluster.assert_saved(kept, 15);
    assert_eq!(cluster.evaluation(kept, 7).state, EvaluationState::Saved("7".into()));
    assert!(
        cluster.insist(async |ledger| ledger.fits(&operator(), 1).await).iter().all(|fit| fit.id != deleted)
    );
}

#[test]
fn the_copies_of_an_upload_that_never_ends_are_condemned() {
    let cluster = Cluster::with(3, 3, |config| config.upload_patience = TIMEOUT / 4);
    let _never_ended = cluster.insist(async |ledger| {
        let mut arrival = ledger::Arrival::new(ledger, &operator());
        arrival.allow(1, 0).await?;
        arrival.begin_copies([9; 32]).await.map(|_| arrival)
    });
    eventually("it is given up", || cluster.insist(async |ledger| ledger.condemned(&[[9; 32]]).await).pop());
}

#[test]
fn an_upload_is_kept_for_as_long_as_its_copies_are_being_made() {
    let cluster = Cluster::with(3, 3, |config| config.upload_patience = TIMEOUT * 2);
    let condemned = cluster.insist(async |ledger| {
        let mut arrival = ledger::Arrival::new(ledger, &operator());
        arrival.allow(1, 0).await?;
        let era = arrival.begin_copies([9; 32]).await?;
        arrival.during([9; 32], tokio::time::sleep(TIMEOUT * 4)).await;
        Ok(arrival.begin_copies([9; 32]).await? > era)
    });
    assert!(!condemned);
}
