//! Replacing a leader whose process has died, without waiting for its lease to run out.
//!
//! A voter that finds the leader's port closed stops honouring that lease. The voters then stand in turn, from the next address on.
//! They ask for a pre-vote first, so a leader that a majority can still reach is not disturbed. No read relies on a lease.

use std::io::ErrorKind;
use std::net::SocketAddr;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::sleep;

use super::FIRST_PAUSE;
use crate::context::Context;
use crate::raft::Vote;
use crate::voter::Voter;

/// A process that is dying can break a connection or two before its port refuses.
const PINGS: usize = 3;

/// Returns only when Raft has stopped.
pub async fn keep_watching(context: &Context, voter: &Voter) -> Option<()> {
    let mut hangups = context.endpoint.hangups();
    loop {
        drop(hangups.recv().await);
        hangups = hangups.resubscribe();
        let vote = voter.raft.server_metrics().borrow_watched().vote;
        if let Some(leader) = voter.leader().filter(|&leader| leader != context.address)
            && has_died(context, leader).await
        {
            // A transfer to nobody else only ends the lease.
            voter
                .raft
                .handle_transfer_leader(TransferLeaderRequest::new(vote, leader, None))
                .await
                .ok()?
                .ok();
            stand_in_turn(context, voter, leader, vote).await?;
        }
    }
}

async fn has_died(context: &Context, leader: SocketAddr) -> bool {
    for _ in 0..PINGS {
        match context.ping(leader).await {
            Ok(()) => break,
            Err(transport::Error::Unreachable(ErrorKind::ConnectionRefused)) => return true,
            Err(_) => sleep(FIRST_PAUSE).await,
        }
    }
    false
}

/// Stands until the `vote` for the `leader` is superseded, or Raft's own timer is about to take over.
async fn stand_in_turn(context: &Context, voter: &Voter, leader: SocketAddr, vote: Vote) -> Option<()> {
    let place = |address: SocketAddr| (address <= leader, address);
    let voters = context.directory.borrow().voters.clone();
    let ahead = voters.into_iter().filter(|&other| place(other) < place(context.address)).count();
    sleep(context.config.tick() * ahead as u32).await;
    let mut pause = FIRST_PAUSE;
    while pause < context.config.tick() && voter.raft.server_metrics().borrow_watched().vote == vote {
        voter.raft.trigger().elect(true).await.ok()?;
        pause *= 2;
        sleep(pause).await;
    }
    Some(())
}
