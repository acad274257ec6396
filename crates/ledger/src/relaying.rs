//! Answering another node's call for the leader: as the leader, as a relay, or with the leader's address.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use record::state::OLDEST_FORMAT;
use tokio::time::timeout;

use crate::Error;
use crate::context::{Context, Leading};
use crate::voter::Voter;
use crate::wire::{Answer, Beat, Call, Request};

pub async fn answer_call(context: Arc<Context>, call: Call) -> Option<Answer> {
    let office = context.office.borrow().clone();
    if let Some(office) = office {
        return Some(settle(&*office, call.request).await);
    }
    // A voter that was replaced is not told of later leaders.
    if !context.is_a_voter() {
        return Some(no_leader(&context));
    }
    if matches!(call.request, Request::Beat(_)) && call.relay_to.contains(&context.address) {
        return Some(answer_overdue_beat(&context, call).await);
    }
    let Some(voter) = context.voter.borrow().clone() else { return Some(no_leader(&context)) };
    match other_leader(&context, &voter) {
        None => Some(no_leader(&context)),
        Some(leader) if !call.relay_to.contains(&leader) => Some(Answer::Elsewhere(Some(leader))),
        Some(leader) => tokio::select! {
            answer = relay(&context, leader, call.request) => answer,
            () = voter.until_deposed(leader) => Some(Answer::Elsewhere(voter.leader())),
        },
    }
}

/// Holds the heartbeat of a member that searches for the leader, until there is one. So no member has to call again and again,
/// and a voter that is elected hears at once from all that live.
async fn answer_overdue_beat(context: &Context, call: Call) -> Answer {
    let mut office = context.office.subscribe();
    let opened = async { office.wait_for(Option::is_some).await.ok()?.clone() };
    let found = async {
        tokio::select! {
            Some(office) = opened => Ok(office),
            answer = through_another_leader(context, call.clone()) => Err(answer),
        }
    };
    // After that, the heartbeat would no longer show that its sender lives.
    match timeout(context.config.beat() * 2, found).await {
        Ok(Ok(office)) => settle(&*office, call.request).await,
        Ok(Err(answer)) => answer,
        Err(_) => no_leader(context),
    }
}

/// Waits for a leader that the caller can reach, or that answers this node in its place.
///
/// If the leader is slow, every member's heartbeat is overdue. So only a few are relayed at a time.
async fn through_another_leader(context: &Context, call: Call) -> Answer {
    let voter = context.voter.subscribe().wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
    let Some(voter) = voter else { return no_leader(context) };
    let (mut metrics, first) = (voter.raft.server_metrics(), other_leader(context, &voter));
    if first.is_some_and(|leader| !call.relay_to.contains(&leader)) {
        return Answer::Elsewhere(first);
    }
    let relayed = async {
        let (leader, _turn) = (first?, context.overdue_beats.acquire().await);
        relay(context, leader, without_hold(call.request)).await
    };
    // A later leader may owe the caller an answer only because it has held the call until now.
    let successor = async {
        loop {
            match other_leader(context, &voter) {
                leader if leader.is_some() && leader != first => return Answer::Elsewhere(leader),
                _ if metrics.changed().await.is_err() => return no_leader(context),
                _ => {}
            }
        }
    };
    tokio::select! {
        Some(Answer::Settled(outcome)) = relayed => Answer::Settled(outcome),
        answer = successor => answer,
    }
}

/// A heartbeat that the leader is to answer at once, if the leader can be told so.
fn without_hold(request: Request) -> Request {
    match request {
        Request::Beat(beat) => Request::Beat(Beat { hold: beat.hold.and(Some(Duration::ZERO)), ..beat }),
        other => other,
    }
}

async fn settle(office: &dyn Leading, request: Request) -> Answer {
    office.answer(request).await.map_or(Answer::Elsewhere(None), |outcome| Answer::Settled(Box::new(outcome)))
}

async fn relay(context: &Context, leader: SocketAddr, request: Request) -> Option<Answer> {
    let (service, call) = (request.service(), Call { request, relay_to: Vec::new() });
    match context
        .call(leader, service, &call, context.config.longest_beat() + context.config.beat() * 2)
        .await
    {
        Err(transport::Error::Unread) if call.request.least_format() > OLDEST_FORMAT => {
            Some(Answer::Settled(Box::new(Err(Error::UpgradeAwaited))))
        }
        answer => answer.ok(),
    }
}

fn other_leader(context: &Context, voter: &Voter) -> Option<SocketAddr> {
    voter.leader().filter(|&leader| leader != context.address)
}

fn no_leader(context: &Context) -> Answer {
    let held_up = context.held_up.lock().clone();
    held_up.or_else(|| context.hidden_trouble()).map_or(Answer::Elsewhere(None), Answer::HeldUp)
}
