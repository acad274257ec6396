//! Whether this node's network carries packets of full size.
//!
//! After a wrong MTU on a switch or a tunnel, only short ones pass. Heartbeats are short, so the node looks well. But its
//! assignments, files and answers are not, and whatever work it was given would wait for ever.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::sleep;
use transport::Error;

use crate::context::Context;
use crate::route::Router;
use crate::wire::Service;

/// Longer than a jumbo frame.
const LONG: &[u8] = &[0; 10_000];

/// Has a voter send a long message back now and then, and sets [`Context::is_muffled`] while none can.
pub async fn keep_testing(context: Arc<Context>, router: Arc<Router>) {
    context.endpoint.serve(Service::Echo as u8, |_, message| std::future::ready(message));
    // One voter, so that this takes one connection, and each node another.
    let choice = rand::random::<u32>() as usize;
    let usual = context.config.failure_timeout;
    for round in 0_u64.. {
        sleep(if round == 0 { usual } else { context.between_chores(usual) }).await;
        // Only now is the cluster's size known. A crowd that has started together must not test together.
        if round == 0 && context.is_in_a_crowd() {
            sleep(context.between_chores(usual).mul_f64(rand::random())).await;
        }
        // The voters may be overloaded, which would pass for this fault.
        if !context.backoff().is_zero() {
            continue;
        }
        let voters = router.voters_for_chores();
        let is_muffled = !voters.is_empty()
            && passes(&context, voters[choice % voters.len()]).await != Some(true)
            && passes_nowhere(&context).await;
        if context.is_muffled.swap(is_muffled, Relaxed) != is_muffled && is_muffled {
            tracing::warn!(
                "only short messages pass between this node and the voters, so others get its work and its vote; \
                 check the MTU of its network"
            );
        }
    }
}

async fn passes_nowhere(context: &Context) -> bool {
    let mut voters = context.directory.borrow().voters.clone();
    voters.retain(|&voter| voter != context.address);
    let outcomes = join_all(voters.iter().map(|&voter| passes(context, voter))).await;
    outcomes.contains(&Some(false)) && !outcomes.contains(&Some(true))
}

/// Whether a long message gets to a voter and back. Its failure shows nothing unless short ones still pass.
async fn passes(context: &Context, voter: SocketAddr) -> Option<bool> {
    let (message, patience) = (Bytes::from_static(LONG), context.config.failure_timeout);
    // Once may be a pause of either node.
    for _ in 0..2 {
        match context.endpoint.transfer(voter, Service::Echo as u8, message.clone(), patience).await {
            // A handshake is long too, so only the connections from before the trouble work at all.
            Err(Error::TimedOut | Error::Lost | Error::Unreachable(ErrorKind::TimedOut)) => {
                (is_answered(context) || context.ping(voter).await.is_ok()).then_some(())?;
            }
            outcome => return outcome.is_ok().then_some(true),
        }
    }
    Some(false)
}

/// Whether another node has just answered this one's heartbeat.
fn is_answered(context: &Context) -> bool {
    let lately = context.beat_interval() + context.config.beat();
    let is_fresh = context.last_beat.lock().is_some_and(|at| at.elapsed() < lately);
    is_fresh && context.office.borrow().is_none()
}
