//! What a node has while it runs Raft.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;

use crate::clock::Reading;
use crate::directory::Lineage;
use crate::disk::machine::{Machine, Record};
use crate::disk::seals;
use crate::disk::store::Store;
use crate::raft::{LogId, SnapshotMeta, Types, Vote};

pub type Raft = openraft::Raft<Types, Machine>;

/// A node that has passed the gate and runs Raft.
pub struct Voter {
    pub raft: Raft,
    pub record: Arc<Record>,
    pub lineage: Lineage,
    pub store: Store,
    pub reading_at_start: Reading,
    /// The log that this node may once have had, until it has it again.
    pub owed: Mutex<Option<LogId>>,
    pub incoming: Mutex<Incoming>,
    pub backing_up: tokio::sync::Mutex<()>,
    /// Whether it has applied entries that the cluster never had.
    pub is_astray: AtomicBool,
}

impl Voter {
    pub fn leader(&self) -> Option<SocketAddr> {
        self.raft.server_metrics().borrow_watched().current_leader
    }

    pub async fn until_deposed(&self, leader: SocketAddr) {
        let mut metrics = self.raft.server_metrics();
        while self.leader() == Some(leader) && metrics.changed().await.is_ok() {}
    }

    /// Fails if one of the records has changed in memory. The voter then reads its disk again.
    pub async fn check_seals(&self, records: Vec<&bytes::Bytes>) -> io::Result<()> {
        let checked = seals::check(records);
        if checked.is_err() {
            self.store.close().await;
        }
        checked
    }

    pub fn is_caught_up(&self) -> bool {
        self.owed.lock().is_none()
    }

    pub fn may_elect(&self, candidates_log: Option<LogId>) -> bool {
        candidates_log >= *self.owed.lock()
    }
}

/// A snapshot on its way in.
#[derive(Default)]
pub struct Incoming {
    of: Option<(Vote, SnapshotMeta)>,
    bytes: Vec<u8>,
}

impl Incoming {
    /// Returns the snapshot after its last part, and `None` for a part that is out of turn.
    pub fn add(
        &mut self,
        vote: Vote,
        meta: &SnapshotMeta,
        offset: usize,
        bytes: &[u8],
    ) -> Option<Option<Bytes>> {
        let of = Some((vote, meta.clone()));
        if offset == 0 {
            *self = Self { of, bytes: Vec::new() };
        } else if self.of != of || self.bytes.len() != offset {
            return None;
        }
        self.bytes.extend_from_slice(bytes);
        Some(bytes.is_empty().then(|| std::mem::take(self).bytes.into()))
    }
}
