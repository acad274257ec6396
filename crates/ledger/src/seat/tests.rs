//! Real ledgers, against a puppet that asks for their votes or sends them heartbeats at a moment of the test's choosing.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use openraft::EntryPayload;
use openraft::raft::VoteRequest;
use record::admission::Health;
use record::{Member, Profile};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use transport::{Endpoint, Secret};

use super::network::Message;
use crate::config::Config;
use crate::context::{Context, OVERDUE_BEATS_AT_ONCE};
use crate::directory::{Directory, Lineage};
use crate::disk::folder::Folder;
use crate::disk::store::Write;
use crate::identity::{ClusterId, Credential, Launch, Seeds};
use crate::raft::{Entry, LogId, Vote};
use crate::recovery::Event;
use crate::relaying::answer_call;
use crate::survey::{self, Question};
use crate::wire::{Answer, Beat, Call, Request, Service};

const CLUSTER: ClusterId = ClusterId(1);

struct Stage {
    folder: TempDir,
    host: [u8; 4],
}

impl Stage {
    fn new() -> Self {
        let host = [127, rand::random_range(1..255), rand::random(), rand::random()];
        Self { folder: TempDir::new().unwrap(), host }
    }

    fn address(&self, node: u16) -> SocketAddr {
        (self.host, 7000 + node).into()
    }

    /// A log by which the first of the `nodes` vote, and the rest learn.
    fn log(&self, voters: u16, nodes: u16) -> Vec<Write> {
        let first = |count| BTreeSet::from_iter((0..count).map(|node| self.address(node)));
        let membership = openraft::Membership::new_with_defaults(vec![first(voters)], first(nodes));
        let log_id = LogId::new(Vote::new(0, self.address(0)).leader_id, 0);
        let (lineage, voters) = (Some(Lineage::new(CLUSTER)), Vec::from_iter(first(voters)));
        vec![
            Write::Directory(Directory { lineage, voters, ..Directory::default() }),
            Write::Append(vec![Entry { log_id, payload: EntryPayload::Membership(membership) }]),
        ]
    }

    /// A node that can call, and answers nothing until it is [started](super::start).
    async fn puppet(&self, node: u16, disk: Vec<Write>) -> (Arc<Context>, Folder) {
        let address = self.address(node);
        let launch = Launch { credential: Credential::Key(CLUSTER), seeds: Seeds::Others, address };
        let folder = Folder::open(&self.folder.path().join(node.to_string()), launch).await.unwrap();
        folder.store.as_ref().unwrap().write(disk).await.unwrap();
        let endpoint =
            Endpoint::bind(address, None, Secret::new(b"a secret for the tests only").unwrap()).await;
        let config =
            Config { failure_timeout: Duration::from_secs(2), ..Config::new(Vec::new(), Profile::default()) };
        (Arc::new(Context::new(config, endpoint.unwrap(), &folder)), folder)
    }

    /// Three voters that do not time out, of which the first leads and holds every heartbeat for good. It counts those.
    async fn with_a_stuck_leader(&self) -> (Vec<Arc<Context>>, Arc<AtomicUsize>) {
        let mut voters = Vec::new();
        for node in 0..3 {
            let (mut context, folder) = self.puppet(node, self.log(3, 3)).await;
            Arc::get_mut(&mut context).unwrap().config.failure_timeout = Duration::from_secs(60);
            super::start(&context, folder);
            context.serve(Service::Beats, answer_call);
            voters.push(context);
        }
        let leader = || voters.iter().position(|it| it.office.borrow().is_some());
        let is_known = |it: &Arc<Context>| {
            it.voter.borrow().as_ref().is_some_and(|it| it.leader().is_some() && it.is_caught_up())
        };
        eventually("all know of a leader", async || leader().is_some() && voters.iter().all(is_known)).await;
        let (leader, held) = (leader().unwrap(), Arc::new(AtomicUsize::default()));
        voters.swap(0, leader);
        let counted = held.clone();
        voters[0].endpoint.serve(Service::Beats as u8, move |_, request| {
            counted.fetch_add(usize::from(!request.is_empty()), Relaxed);
            std::future::pending()
        });
        (voters, held)
    }

    async fn start(&self, node: u16, disk: Vec<Write>) -> Arc<Context> {
        let (context, folder) = self.puppet(node, disk).await;
        super::start(&context, folder);
        context
    }
}

async fn eventually(what: &str, holds: impl AsyncFn() -> bool) {
    let waiting = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(90), waiting).await.unwrap_or_else(|_| panic!("never happened: {what}"));
}

async fn is_answered(candidate: &Context, voter: &Context) -> bool {
    let vote = Vote::new(1000, candidate.address);
    let request = Message::Vote(VoteRequest::new(vote, Some(LogId::new(vote.leader_id, 1000))));
    let message = (Lineage::new(CLUSTER), u64::MAX, request);
    candidate
        .call::<Bytes>(voter.address, Service::Raft, &message, candidate.config.failure_timeout)
        .await
        .is_ok()
}

/// The last of the `nodes` is not heard while the others restart. One of them may have voted for it, and forgotten.
async fn gets_no_vote_until_its_campaign_is_over(voters: u16, nodes: u16) {
    let (stage, mut restarted) = (Stage::new(), Vec::new());
    for node in 0..nodes - 1 {
        restarted.push(stage.start(node, stage.log(voters, nodes)).await);
    }
    let is_seated = |node: &Arc<Context>| node.voter.borrow().as_ref().is_some_and(|it| it.is_caught_up());
    eventually("all pass the gate", async || restarted.iter().all(is_seated)).await;
    let (candidate, folder) = stage.puppet(nodes - 1, Vec::new()).await;
    for voter in &restarted {
        assert!(!is_answered(&candidate, voter).await, "{} answers a fenced candidate", voter.address);
    }
    super::start(&candidate, folder);
    for voter in &restarted {
        eventually("the fence is lifted", async || is_answered(&candidate, voter).await).await;
    }
}

#[tokio::test]
async fn a_candidate_that_was_not_heard_at_the_gate_cannot_add_to_a_forgotten_vote() {
    gets_no_vote_until_its_campaign_is_over(5, 5).await;
}

#[tokio::test]
async fn nor_can_a_learner_that_may_alone_have_the_entry_that_promotes_it() {
    gets_no_vote_until_its_campaign_is_over(3, 4).await;
}

#[tokio::test]
async fn a_seed_without_a_log_lifts_its_fences() {
    let stage = Stage::new();
    let seed = stage.start(0, Vec::new()).await;
    let (fenced, folder) = stage.puppet(1, Vec::new()).await;
    let question = Question::Disk([fenced.address].into());
    eventually("it testifies", async || survey::ask(&fenced, seed.address, &question).await.is_some()).await;
    let fences = || seed.store.lock().as_ref().unwrap().contents().fences.len();
    assert_eq!(fences(), 1);
    super::start(&fenced, folder);
    eventually("the fence is lifted", async || fences() == 0).await;
}

#[tokio::test]
async fn a_voter_relays_few_overdue_heartbeats_and_answers_them_all_once_it_is_elected() {
    let stage = Stage::new();
    let (voters, relayed) = stage.with_a_stuck_leader().await;
    let (member, _folder) = stage.puppet(3, Vec::new()).await;
    let beat = Beat {
        member: Member { peer: member.endpoint.me(), disk: 3, profile: Profile::default(), leaving: false },
        version: Some(1),
        can_vote: false,
        health: Health::default(),
        complaints: Vec::new(),
        hold: None,
    };
    let call = Call { request: Request::Beat(beat), relay_to: voters.iter().map(|it| it.address).collect() };
    member.step(Event::Committed(&voters[1].directory.borrow().clone()));
    let canvass =
        |_| member.call::<Answer>(voters[1].address, Service::Beats, &call, Duration::from_secs(90));
    let election = async {
        eventually("some are relayed", async || relayed.load(Relaxed) >= OVERDUE_BEATS_AT_ONCE).await;
        // Calls on one connection arrive in order.
        member.ping(voters[1].address).await.unwrap();
        let leader = voters[0].voter.borrow().clone().unwrap();
        leader.raft.trigger().transfer_leader(voters[1].address).await.unwrap();
    };
    let (answers, ()) = tokio::join!(join_all((0..3 * OVERDUE_BEATS_AT_ONCE).map(canvass)), election);
    assert!(answers.iter().all(|answer| matches!(answer, Ok(Answer::Settled(_)))), "{answers:?}");
    assert_eq!(relayed.load(Relaxed), OVERDUE_BEATS_AT_ONCE);
}
