//! Five voters, one of which forgets a promise that another still counts.

use std::thread::sleep;
use std::time::{Duration, Instant};

use ledger::*;

use crate::harness::*;
use crate::switchboard::{Line, contains};

const ANSWER: &str = "an answer that only two disks had";

/// A verdict is on the disks of the leader and one follower. That follower has gone back in time, and is stopped.
struct Forgotten {
    cluster: Cluster,
    fit: FitId,
    leader: usize,
    forgetful: usize,
    others: Vec<usize>,
}

impl Forgotten {
    fn new() -> Self {
        let mut cluster = Cluster::switched(5, 3);
        let fit = cluster.fit(None);
        let forgetful = (cluster.leader() + 1) % 5;
        let old = cluster.back_up(forgetful);
        let run = cluster.run(fit, "request", 5).run;
        let leader = cluster.leader();
        let others = Vec::from_iter((0..5).filter(|node| ![leader, forgetful].contains(node)));
        others
            .iter()
            .for_each(|&other| cluster.lines().set(leader, other, Line::Withholding(ANSWER.as_bytes())));
        cluster.on(leader, async |ledger| {
            let ledger = ledger.clone();
            tokio::spawn(async move { ledger.report(run, Verdict::Answer(ANSWER.into())).await });
        });
        // On a starved machine the run may be over first. The test then proves less, but must not fail.
        within(TIMEOUT, || contains(&std::fs::read(cluster.store(forgetful)).unwrap(), ANSWER.as_bytes()));
        sleep(TIMEOUT / 8);
        cluster.kill(&[forgetful]);
        cluster.roll_back(forgetful, &old);
        Self { cluster, fit, leader, forgetful, others }
    }

    /// Lets the verdict reach a third disk, and then has the three that lack it go on alone.
    fn assert_nothing_shown_is_lost(self) {
        let Self { mut cluster, fit, leader, others, .. } = self;
        let (third, saved) = (others[0], EvaluationState::Saved(ANSWER.into()));
        cluster.lines().set(leader, third, Line::Open);
        let was_shown = within(TIMEOUT, || {
            let look = async |ledger: &Ledger| ledger.evaluation(&operator(), fit, 0, Duration::ZERO).await;
            cluster.on(leader, look).is_ok_and(|evaluation| evaluation.state == saved)
        });
        cluster.kill(&[leader, third]);
        cluster.lines().heal();
        // If they may not go on alone, they wait.
        within(TIMEOUT * 3, || {
            cluster.on(others[1], async |ledger| ledger.fits(&operator(), 1).await).is_ok()
        });
        cluster.start(leader);
        cluster.start(third);
        cluster.settle();
        let state = cluster.evaluation(fit, 0).state;
        assert!(!was_shown || state == saved, "it was shown as saved, and is now {state:?}");
        cluster.finish(fit, 0);
        cluster.save(fit, 1..3);
    }
}

fn within(period: Duration, mut holds: impl FnMut() -> bool) -> bool {
    let began = Instant::now();
    eventually("time passes", || holds().then_some(true).or((began.elapsed() > period).then_some(false)))
}

#[test]
fn a_leader_that_was_not_heard_at_the_gate_cannot_count_a_forgotten_acknowledgement() {
    let mut case = Forgotten::new();
    case.cluster.lines().set(case.leader, case.forgetful, Line::Cut);
    case.cluster.lines().set(case.forgetful, case.leader, Line::Cut);
    case.cluster.start(case.forgetful);
    sleep(TIMEOUT / 2);
    case.assert_nothing_shown_is_lost();
}

#[test]
fn nor_can_one_that_fell_silent_while_the_voter_was_catching_up() {
    let mut case = Forgotten::new();
    case.cluster.lines().set(case.leader, case.forgetful, Line::Cut);
    case.cluster.start(case.forgetful);
    sleep(TIMEOUT / 2);
    case.cluster.lines().set(case.forgetful, case.leader, Line::Cut);
    sleep(TIMEOUT);
    case.assert_nothing_shown_is_lost();
}
