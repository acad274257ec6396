//! What all of an endpoint's connections use, whether it dialled them or admitted them.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, broadcast};
use tokio_util::sync::CancellationToken;

use crate::census::{Census, Entry};
use crate::{Counters, Hangup, Secret};

pub(crate) type Service =
    Arc<dyn Fn(u64, Bytes) -> Pin<Box<dyn Future<Output = Bytes> + Send>> + Send + Sync>;
type ParcelHandler = Arc<dyn Fn(u64, Bytes, Bytes) + Send + Sync>;

pub(crate) struct Shared {
    pub secret: Secret,
    pub services: RwLock<HashMap<u8, Service>>,
    pub parcels: RwLock<Option<ParcelHandler>>,
    pub counters: Mutex<Counters>,
    pub open: CancellationToken,
    pub hangups: broadcast::Sender<Hangup>,
    /// See [`Endpoint::set_patience`](crate::Endpoint::set_patience).
    pub patience: AtomicU32,
    /// For each service, the connections that others have open to it.
    pub callers: [AtomicUsize; 256],
    pub census: Arc<Census>,
    /// See [`Endpoint::set_vital`](crate::Endpoint::set_vital).
    pub vital: RwLock<BTreeSet<u8>>,
    /// Places for the connections that this node relays.
    pub carried: Semaphore,
    /// Where others are told to dial.
    pub address: SocketAddr,
}

impl Shared {
    /// Counts a new connection, which is for this `service` if it carries calls.
    pub fn count(&self, service: Option<u8>) -> Entry {
        self.census.enter(service.is_some_and(|service| self.vital.read().contains(&service)))
    }

    /// Notes why a connection ended.
    pub fn broken(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%error, "dropped a connection");
            self.counters.lock().corrupt_frames += 1;
        } else {
            tracing::debug!(%error, "a connection ended");
        }
    }
}
