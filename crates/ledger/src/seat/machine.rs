//! The record as Raft's state machine. It lives in memory, and is rebuilt from the snapshot and the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use tokio::task::spawn_blocking;

use super::raft::{Entry, LogId, Membership, Snapshot, SnapshotMeta, Types};
use super::store::{Store, Write};
use crate::state::{Outcome, Reply, State, Topic};
use crate::wire::{decode, encode};

/// Long polls wait on one of this many bells, so that a commit wakes few that it does not concern.
const BELLS: usize = 1024;

/// The record, with how much of the log is in it.
#[derive(Clone, Default)]
pub struct Applied {
    pub state: State,
    pub last: Option<LogId>,
    pub membership: Membership,
}

impl Applied {
    pub fn from_snapshot(meta: &SnapshotMeta, bytes: &[u8]) -> io::Result<Self> {
        let state = decode(bytes).map_err(io::Error::other)?;
        Ok(Self { state, last: meta.last_log_id, membership: meta.last_membership.clone() })
    }

    pub fn into_snapshot(self) -> (SnapshotMeta, Bytes) {
        (SnapshotMeta { last_log_id: self.last, last_membership: self.membership }, encode(&self.state))
    }

    pub fn apply(&mut self, entry: Entry) -> Outcome {
        self.last = Some(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(proposal) => {
                return self.state.apply(entry.log_id.index, proposal.at, proposal.command);
            }
            EntryPayload::Membership(membership) => {
                // Half way through a change the old voters are still needed, so the record keeps naming them.
                if let [voters] = &membership.get_joint_config()[..] {
                    self.state.set_voters(voters.clone());
                }
                self.membership = Membership::new(self.last, membership);
            }
            EntryPayload::Blank => {}
        }
        Ok(Reply::Done)
    }
}

/// The record, to be read and waited on.
pub struct Record {
    applied: RwLock<Applied>,
    bells: [Notify; BELLS],
    /// Rung after every command, for the one task that does admission.
    pub changed: Notify,
}

impl Record {
    pub fn state(&self) -> MappedRwLockReadGuard<'_, State> {
        RwLockReadGuard::map(self.applied.read(), |applied| &applied.state)
    }

    pub fn membership(&self) -> MappedRwLockReadGuard<'_, Membership> {
        RwLockReadGuard::map(self.applied.read(), |applied| &applied.membership)
    }

    /// Completes when the topic may have changed since this call. Call it before looking.
    pub fn on(&self, topic: Topic) -> Notified<'_> {
        self.bell(topic).notified()
    }

    fn bell(&self, topic: Topic) -> &Notify {
        let (Topic::Member(id) | Topic::Fit(id)) = topic;
        &self.bells[id as usize % BELLS]
    }
}

#[derive(Clone)]
pub struct Machine {
    pub record: Arc<Record>,
    store: Store,
}

impl Machine {
    pub fn restore(store: Store) -> io::Result<Self> {
        let snapshot = store.contents().snapshot.clone();
        let applied = snapshot.map(|(meta, bytes)| Applied::from_snapshot(&meta, &bytes)).transpose()?;
        let applied = RwLock::new(applied.unwrap_or_default());
        let record =
            Record { applied, bells: std::array::from_fn(|_| Notify::new()), changed: Notify::new() };
        Ok(Self { record: Arc::new(record), store })
    }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let applied = self.record.applied.read();
        Ok((applied.last, applied.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let (outcome, topics) = {
                let mut applied = self.record.applied.write();
                (applied.apply(entry), applied.state.take_changes())
            };
            topics.into_iter().for_each(|topic| self.record.bell(topic).notify_waiters());
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        self.record.changed.notify_one();
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        let (theirs, encoded) = (meta.clone(), bytes.clone());
        let applied = spawn_blocking(move || Applied::from_snapshot(&theirs, &encoded)).await??;
        self.store.write(vec![Write::Snapshot(meta.clone(), bytes)]).await?;
        *self.record.applied.write() = applied;
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.contents().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let record = self.record.clone();
        // The copy shares the answers' bytes, so commands wait only for it, and not for the encoding.
        let (meta, snapshot) = spawn_blocking(move || {
            let copy = record.applied.read().clone();
            copy.into_snapshot()
        })
        .await?;
        self.store.write(vec![Write::Snapshot(meta.clone(), snapshot.clone())]).await?;
        Ok(Snapshot { meta, snapshot })
    }
}
