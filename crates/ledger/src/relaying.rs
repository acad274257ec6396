//! Answering another node's call for the leader: as the leader, as a relay, or with the leader's address.

use std::net::SocketAddr;
use std::sync::Arc;

use openraft::ServerState;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, timeout_at};

use crate::context::{Context, Leading};
use crate::voter::Voter;
use crate::wire::{Answer, Call, Request};

pub async fn answer_call(context: Arc<Context>, call: Call) -> Option<Answer> {
    let office = context.office.borrow().clone();
    if let Some(office) = office {
        return Some(settle(&*office, call.request).await);
    }
    let voter = context.voter.borrow().clone();
    // A voter that was replaced is not told of later leaders.
    let Some(voter) = voter.filter(|_| context.directory.borrow().voters.contains(&context.address)) else {
        return Some(no_leader(&context));
    };
    // Only a member that canvasses lists the voter that it calls.
    if matches!(call.request, Request::Beat(_)) && call.relay_to.contains(&context.address) {
        return answer_overdue_beat(&context, &voter, call).await;
    }
    match other_leader(&context, &voter) {
        None => Some(no_leader(&context)),
        Some(leader) if !call.relay_to.contains(&leader) => Some(Answer::Elsewhere(Some(leader))),
        Some(leader) => tokio::select! {
            answer = relay(&context, leader, call.request) => answer,
            () = voter.until_deposed(leader) => Some(Answer::Elsewhere(voter.leader())),
        },
    }
}

/// Every voter gets a copy of such a heartbeat, and from every member if the leader is silent or slow.
///
/// So only a few are relayed at a time, or a slow leader would get five times its load. And a voter that is elected meanwhile
/// answers them itself. It then hears at once from all the members that live, and need not wait to learn which do not.
async fn answer_overdue_beat(context: &Context, voter: &Voter, call: Call) -> Option<Answer> {
    // Its sender waits no longer, and it would no longer show that its sender lives.
    let deadline = Instant::now() + context.config.beat() * 2;
    if let Some(leader) = other_leader(context, voter) {
        let relayed = async {
            let Ok(Ok(_turn)) = timeout_at(deadline, context.overdue_beats.acquire()).await else {
                return Some(Answer::Elsewhere(Some(leader)));
            };
            relay(context, leader, call.request.clone()).await
        };
        tokio::select! {
            answer = relayed => return answer,
            () = voter.until_deposed(leader) => {}
        }
    }
    Some(match timeout_at(deadline, coming_office(context, voter)).await {
        Ok(Some(office)) if Instant::now() < deadline => settle(&*office, call.request).await,
        _ => {
            other_leader(context, voter).map_or_else(|| no_leader(context), |it| Answer::Elsewhere(Some(it)))
        }
    })
}

/// This node's office once it opens. Nothing as soon as the node neither stands for it nor has won it.
async fn coming_office(context: &Context, voter: &Voter) -> Option<Arc<dyn Leading>> {
    let (mut office, mut metrics) = (context.office.subscribe(), voter.raft.server_metrics());
    let is_standing = |state| matches!(state, ServerState::Candidate | ServerState::Leader);
    let follows = async {
        loop {
            let state = metrics.borrow_watched().state;
            if !is_standing(state) || metrics.changed().await.is_err() {
                return;
            }
        }
    };
    tokio::select! {
        office = office.wait_for(Option::is_some) => office.ok()?.clone(),
        () = follows => None,
    }
}

async fn settle(office: &dyn Leading, request: Request) -> Answer {
    office.answer(request).await.map_or(Answer::Elsewhere(None), |outcome| Answer::Settled(Box::new(outcome)))
}

async fn relay(context: &Context, leader: SocketAddr, request: Request) -> Option<Answer> {
    let (service, call) = (request.service(), Call { request, relay_to: Vec::new() });
    context.call(leader, service, &call, context.config.failure_timeout).await.ok()
}

fn other_leader(context: &Context, voter: &Voter) -> Option<SocketAddr> {
    voter.leader().filter(|&leader| leader != context.address)
}

fn no_leader(context: &Context) -> Answer {
    context.held_up.lock().clone().map_or(Answer::Elsewhere(None), Answer::HeldUp)
}
