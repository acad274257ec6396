//! Room for connections. When it is full, the oldest that has shown no valid token makes way.
//!
//! A timeout would not do: a stranger can connect again, or ask for `/v1/ready` now and then. An analyst's
//! connections beyond their share are served too, but make way as a stranger's do.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::CancellationToken;

use crate::node::shares::{Claim, Shares};

/// By order of arrival.
type Strangers = Arc<Mutex<BTreeMap<u64, CancellationToken>>>;

pub struct Room {
    places: Arc<Semaphore>,
    strangers: Strangers,
    /// The places that cannot be taken away.
    kept: Shares,
    arrivals: AtomicU64,
}

/// One connection's place.
pub struct Place {
    pass: Pass,
    displaced: CancellationToken,
    _permit: OwnedSemaphorePermit,
}

/// Goes with each request of a connection.
#[derive(Clone)]
pub struct Pass {
    arrival: u64,
    strangers: Strangers,
    kept: Shares,
    claim: Arc<OnceLock<Claim>>,
}

impl Room {
    pub fn new(places: usize) -> Self {
        let kept = Shares::new(places as u64);
        Self { places: Arc::new(Semaphore::new(places)), strangers: Arc::default(), kept, arrivals: 0.into() }
    }

    /// Waits only while every place is taken by a client with a token.
    pub async fn enter(&self) -> Place {
        if self.places.available_permits() == 0
            && let Some((_, oldest)) = self.strangers.lock().pop_first()
        {
            oldest.cancel();
        }
        let _permit = self.places.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (arrival, displaced) = (self.arrivals.fetch_add(1, Ordering::Relaxed), CancellationToken::new());
        self.strangers.lock().insert(arrival, displaced.clone());
        let pass = Pass {
            arrival,
            strangers: self.strangers.clone(),
            kept: self.kept.clone(),
            claim: Arc::default(),
        };
        Place { pass, displaced, _permit }
    }
}

impl Place {
    pub fn pass(&self) -> Pass {
        self.pass.clone()
    }

    /// Runs the conversation until it ends or is displaced.
    pub async fn keep_for(&self, conversation: impl Future<Output = ()>) {
        self.displaced.run_until_cancelled(conversation).await;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pass.strangers.lock().remove(&self.pass.arrival);
    }
}

impl Pass {
    /// The connection has shown a valid token. It keeps its place from now on, if that is within the owner's share.
    pub fn vouch(&self, owner: &str) {
        if self.claim.get().is_none()
            && let Some(claim) = self.kept.try_take(owner, 1)
        {
            self.claim.get_or_init(|| claim);
            self.strangers.lock().remove(&self.arrival);
        }
    }
}
