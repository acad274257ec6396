//! What the members of a gang tell each other of a stored form: the orderer offers it, and has each shard's home take a copy.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use itertools::Itertools;
use ledger::RunId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use transport::Endpoint;

use super::files::{File, Files, HOLD, Named};
use super::spread::Sources;
use super::stored::{Offer, Stored};
use crate::calls::{self, Question, Service};

const TIMEOUT: Duration = Duration::from_secs(4);
/// Shards that are on their way from the orderer. More would only queue on its link, in front of its heartbeats.
const SHARDS_AT_ONCE: usize = 6;
/// A home that takes fewer bytes a second is not waited for.
const SLOWEST: u64 = 8 << 20;

/// Asks a run's orderer for its offer. The answer is `None` until it has one that allows for so many handovers.
#[derive(Serialize, Deserialize)]
struct Ready(RunId, usize);

impl Question for Ready {
    const SERVICE: Service = Service::Ready;
    type Answer = Option<Offer>;
}

/// Asks a member of a run to keep a shard, which it can fetch from that node.
#[derive(Serialize, Deserialize)]
struct Take(RunId, Named, SocketAddr);

impl Question for Take {
    const SERVICE: Service = Service::Shard;
    type Answer = ();
}

/// What one run has of a stored form.
struct Use {
    /// Tells it from that of an earlier try of the same run.
    id: u64,
    stored: Arc<Stored>,
    offer: Option<Arc<Offer>>,
    spreading: Option<AbortOnDropHandle<()>>,
}

/// The stored forms that this node's runs use. Clones share it.
#[derive(Clone)]
pub struct Offers {
    endpoint: Endpoint,
    uses: watch::Sender<HashMap<RunId, Use>>,
}

/// One run's use of a stored form, which lasts until this is dropped.
pub struct Subscription {
    run: RunId,
    id: u64,
    offers: Offers,
}

impl Subscription {
    pub(super) fn stored(&self) -> Arc<Stored> {
        self.offers.stored(self.run).expect("it lasts as long as the subscription")
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.offers.uses.send_modify(|uses| uses.retain(|_, it| it.id != self.id));
    }
}

impl Offers {
    pub fn start(endpoint: &Endpoint, files: Arc<Files>) -> Self {
        let offers = Self { endpoint: endpoint.clone(), uses: watch::Sender::default() };
        let this = offers.clone();
        calls::answer(endpoint, move |Ready(run, handovers)| {
            let me = this.endpoint.me().address;
            let is_own = move |offer: &&Offer| offer.orderer == me && offer.handovers >= handovers;
            this.wait_for(run, move |it| it.offer.as_deref().filter(is_own).cloned())
        });
        let this = offers.clone();
        calls::answer(endpoint, move |Take(run, (hash, size), from)| {
            let (stored, files) = (this.wait_for(run, |it| Some(it.stored.clone())), files.clone());
            async move {
                let Some(stored) = stored.await else { return };
                let shard =
                    files.obtain(hash, size, &Sources { others: vec![from], ..Sources::default() }).await;
                shard.into_iter().filter(File::may_idle).for_each(|shard| stored.keep(shard));
            }
        });
        offers
    }

    pub fn subscribe(&self, run: RunId, stored: Arc<Stored>) -> Subscription {
        let id = rand::random();
        self.uses.send_modify(|uses| _ = uses.insert(run, Use { id, stored, offer: None, spreading: None }));
        Subscription { run, id, offers: self.clone() }
    }

    /// Nothing unless the run has subscribed.
    pub fn stored(&self, run: RunId) -> Option<Arc<Stored>> {
        Some(self.uses.borrow().get(&run)?.stored.clone())
    }

    /// How many of the run's handovers its offer allows for.
    pub fn handovers(&self, run: RunId) -> Option<usize> {
        Some(self.uses.borrow().get(&run)?.offer.as_ref()?.handovers)
    }

    /// Gives a run another handle.
    pub fn switch(&self, run: RunId, stored: Arc<Stored>) {
        self.change(run, |it| it.stored = stored);
    }

    /// From now on the run reads where the offer says. If it is this node's own, the others can have it.
    pub fn accept(&self, run: RunId, offer: Offer) {
        self.change(run, |it| it.stored.read_from(it.offer.insert(Arc::new(offer))));
    }

    /// It is `Some(None)` if the orderer is not ready, and `None` if it is silent.
    pub async fn ask(&self, orderer: SocketAddr, run: RunId, handovers: usize) -> Option<Option<Offer>> {
        calls::ask(&self.endpoint, orderer, &Ready(run, handovers), TIMEOUT).await
    }

    /// Has each home take its shard, for as long as the run lasts. Returns once all have, or once they should have.
    pub async fn spread(&self, run: RunId, offer: &Offer) {
        let (endpoint, from) = (self.endpoint.clone(), offer.orderer);
        let patience = |bytes: u64| TIMEOUT + Duration::from_secs(bytes / SLOWEST);
        let take = move |(home, shard): (SocketAddr, Named)| {
            let endpoint = endpoint.clone();
            async move {
                calls::ask(&endpoint, home, &Take(run, shard, from), patience(shard.1)).await.unwrap_or(())
            }
        };
        let shards = Vec::from_iter(
            offer.homes.iter().copied().zip(offer.manifest.shards.clone()).filter(|it| it.0 != from),
        );
        let ((done, ended), bytes) =
            (tokio::sync::oneshot::channel::<()>(), shards.iter().map(|it| it.1.1).sum());
        let spreading = AbortOnDropHandle::new(tokio::spawn(async move {
            stream::iter(shards).for_each_concurrent(SHARDS_AT_ONCE, take).await;
            drop(done);
        }));
        self.change(run, |it| it.spreading = Some(spreading));
        drop(timeout(patience(bytes), ended).await);
    }

    fn change(&self, run: RunId, change: impl FnOnce(&mut Use)) {
        self.uses.send_modify(|uses| _ = uses.get_mut(&run).map(change));
    }

    /// Gives up after a [`HOLD`].
    fn wait_for<T, F: Fn(&Use) -> Option<T>>(
        &self,
        run: RunId,
        pick: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let mut uses = self.uses.subscribe();
        async move {
            let picked = move |uses: &HashMap<RunId, Use>| pick(uses.get(&run)?);
            let mut found = None;
            drop(timeout(HOLD, uses.wait_for(|uses| found.insert(picked(uses)).is_some())).await);
            found.flatten()
        }
    }
}

/// A home among the `members` for each of so many shards, evenly. As many as can stay where they were `before`.
pub fn deal(shards: usize, members: &[SocketAddr], before: &[SocketAddr]) -> Vec<SocketAddr> {
    let (most, mut loads) = (shards.div_ceil(members.len()), vec![0; members.len()]);
    let mut stays = |shard: usize| {
        let member =
            members.iter().position(|it| Some(it) == before.get(shard)).filter(|&it| loads[it] < most)?;
        loads[member] += 1;
        Some(member)
    };
    let places = Vec::from_iter((0..shards).map(&mut stays));
    let mut least_loaded = || {
        let member = loads.iter().position_min().expect("there is a member");
        loads[member] += 1;
        member
    };
    places.into_iter().map(|place| members[place.unwrap_or_else(&mut least_loaded)]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_shards_of_a_lost_member_move_and_a_wider_gang_shares_them_out() {
        let members = Vec::from_iter((0..40).map(|port| SocketAddr::from(([127, 0, 0, 1], port))));
        let first = deal(46, &members[..5], &[]);
        let repaired = deal(46, &members[1..5], &first);
        assert!(first.iter().zip(&repaired).all(|(before, now)| (before == now) == (*before != members[0])));
        assert_eq!(deal(46, &members[1..5], &repaired), repaired);
        assert_eq!(deal(46, &members, &repaired).into_iter().counts().into_values().max(), Some(2));
    }
}
