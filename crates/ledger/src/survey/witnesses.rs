//! Hearing of logs that the gate needs, and could not ask for by itself. Their nodes offer them.
//!
//! Two voters need a third log if one of them has lost its disk. Their own logs may no longer name the former voter that has
//! it, and it need not be a seed. And a voter whose port is closed can be asked only in the answer to a call of its own.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::gate::Testimony;
use super::{Question, Statement, ask, depose};
use crate::context::{Context, Summons, Witness};
use crate::disk::store::Store;
use crate::wire::{decode, encode};

/// Offers this node's log for as long as no leader answers it. A voter always offers it to the others, since one that nobody
/// can call may well be their leader.
pub async fn keep_offering(context: &Context, store: &Store) {
    loop {
        let (mut doors, voters) = (context.contacts(), context.directory.borrow().voters.clone());
        let (has_log, is_led) = (store.contents().last_log_id().is_some(), context.is_led());
        doors.retain(|door| {
            has_log && (!is_led || voters.contains(&context.address) && voters.contains(door))
        });
        tokio::join!(
            join_all(doors.into_iter().map(|door| offer(context, store, door))),
            sleep(context.config.tick() * 2)
        );
    }
}

async fn offer(context: &Context, store: &Store, door: SocketAddr) {
    let witness = context.address;
    if let Some(Statement::Summons(Summons { nonce, fenced })) =
        ask(context, door, &Question::Witness(witness)).await
        && let Some(testimony) = depose(context, store, &fenced).await
    {
        ask(context, door, &Question::Deposition { witness, nonce, testimony: encode(&testimony) }).await;
    }
}

/// Answers a [`Question::Witness`].
pub(super) fn note(context: &Context, node: SocketAddr) -> Statement {
    let mut witnesses = context.witnesses.lock();
    let awaited = witnesses.remove(&node).and_then(|it| it.awaited).filter(|(_, asker)| !asker.is_closed());
    let summons = awaited.as_ref().map(|(summons, _)| summons.clone());
    witnesses.insert(node, Witness { offered: Instant::now(), awaited });
    summons.map_or(Statement::Heard, Statement::Summons)
}

/// Takes in a [`Question::Deposition`].
pub(super) fn take(context: &Context, node: SocketAddr, nonce: u64, testimony: Bytes) {
    if let Some(witness) = context.witnesses.lock().get_mut(&node)
        && let Some((_, asker)) = witness.awaited.take_if(|(summons, _)| summons.nonce == nonce)
    {
        _ = asker.send(testimony);
    }
}

/// What the disk of a node that cannot be called says once it has `fenced` these voters, if that node keeps calling.
pub(super) async fn summon(
    context: &Context,
    node: SocketAddr,
    fenced: &BTreeSet<SocketAddr>,
) -> Option<Testimony> {
    let ((asker, testimony), patience) = (oneshot::channel(), context.config.beat() * 3 / 2);
    let summons = Summons { nonce: rand::random(), fenced: fenced.clone() };
    context.witnesses.lock().get_mut(&node).filter(|it| it.offered.elapsed() < patience)?.awaited =
        Some((summons, asker));
    decode(&timeout(patience, testimony).await.ok()?.ok()?).ok()
}

pub(super) fn recent(context: &Context) -> Vec<SocketAddr> {
    let mut witnesses = context.witnesses.lock();
    witnesses.retain(|_, witness| witness.offered.elapsed() < context.config.failure_timeout);
    witnesses.keys().copied().collect()
}
