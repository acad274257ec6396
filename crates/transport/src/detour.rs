//! Finding a third node through which a silent peer can be reached.
//!
//! Only nodes that have lately answered this one directly are asked. A search never opens a path of its own, and
//! when the whole network is slow it adds a few dials a node, however many links are silent.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::IndexedRandom;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::route::Route;
use crate::shared::Shared;
use crate::stream::Stream;
use crate::{Error, Peer, handshake, relay, trial};

/// A search asks another relay this often, without giving up on the last few.
const STAGGER: Duration = Duration::from_millis(500);
const TRIES_AT_ONCE: usize = 3;
/// One try in this many goes to a hub.
const HUB_EVERY: usize = 4;

/// Whom a try asks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Circle {
    /// A node that this one sends parcels to. There are many, so the load spreads.
    Partners,
    /// A node that this one calls. It is likely to reach everyone, but everyone would pick it.
    Hubs,
}

/// An endpoint's searches. Their tries are bounded over all its links.
pub(crate) struct Searches {
    shared: Arc<Shared>,
    /// Lists the links that have lately been answered without a relay.
    answering: Box<dyn Fn() -> Vec<Route> + Send + Sync>,
    partners: Semaphore,
    hubs: Semaphore,
}

impl Searches {
    pub fn new(shared: Arc<Shared>, answering: impl Fn() -> Vec<Route> + Send + Sync + 'static) -> Self {
        Self { shared, answering: Box::new(answering), partners: Semaphore::new(8), hubs: Semaphore::new(1) }
    }

    /// A proven connection that leads `to` there, and its relay. New tries begin only while `is_needed`.
    pub async fn find(&self, me: u64, to: Route, is_needed: impl Fn() -> bool) -> (Stream, SocketAddr) {
        let (mut tries, mut turn, mut next) = (FuturesUnordered::new(), 0, Instant::now());
        loop {
            tokio::select! {
                Some(found) = tries.next() => if let Some(found) = found { return found },
                () = sleep_until(next), if tries.len() < TRIES_AT_ONCE => {
                    next = Instant::now() + STAGGER;
                    if is_needed() {
                        turn += 1;
                        let circle = if turn % HUB_EVERY == 0 { Circle::Hubs } else { Circle::Partners };
                        tries.push(self.try_one(me, to, circle));
                    }
                }
            }
        }
    }

    async fn try_one(&self, me: u64, to: Route, circle: Circle) -> Option<(Stream, SocketAddr)> {
        let Self { shared, partners, hubs, .. } = self;
        let _turn = if circle == Circle::Hubs { hubs } else { partners }.acquire().await.ok()?;
        let began = Instant::now();
        let relay = self.pick(to, circle)?;
        match dial(shared, me, to, relay).await {
            Ok(stream) => Some((stream, relay)),
            Err(error) => {
                tracing::debug!(?to, %relay, %error, "no way through a relay");
                // A relay that is full refuses at once, and must not be asked again as fast.
                sleep_until(began + STAGGER).await;
                None
            }
        }
    }

    fn pick(&self, to: Route, circle: Circle) -> Option<SocketAddr> {
        let address = |route| match (route, circle) {
            (Route::Parcels(Peer { address, .. }), Circle::Partners)
            | (Route::Calls { address, .. }, Circle::Hubs) => Some(address),
            _ => None,
        };
        let mut relays: Vec<_> = (self.answering)().into_iter().filter_map(address).collect();
        relays.retain(|&relay| relay != to.address());
        relays.choose(&mut rand::rng()).copied()
    }
}

async fn dial(shared: &Shared, me: u64, to: Route, relay: SocketAddr) -> Result<Stream, Error> {
    let socket = relay::tunnel(shared, me, relay, to.address()).await?;
    trial::pass(handshake::open_route(socket, &shared.secret, me, to).await?).await
}
