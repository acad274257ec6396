//! Raft's messages over the transport.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{RPCOption, RaftNetworkFactory, RaftNetworkV2};
use openraft::raft::*;
use record::state::{Manifest, Page, PageId, State};
use record::stored::FORMAT;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::context::Context;
use crate::directory::Lineage;
use crate::disk::archive;
use crate::disk::store::Store;
use crate::raft::{LogId, Snapshot, SnapshotMeta, Types, Vote};
use crate::survey::fence;
use crate::voter::Voter;
use crate::wire::{Service, decode, decode_pair, encode};

const CHUNK_BYTES: usize = 4 << 20;
const PAGES_OFFERED: usize = 4096;

#[derive(Serialize, Deserialize)]
pub enum Message {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    Transfer(TransferLeaderRequest<Types>),
    /// Before a snapshot: which of its pages are missing there?
    Offer(Vec<PageId>),
    /// Those. They are committed, so it does not matter who sends them.
    Pages(Vec<Page>),
    /// Part of a snapshot. The last part is empty, and is answered when the whole is installed.
    Chunk {
        vote: Vote,
        meta: SnapshotMeta,
        offset: usize,
        bytes: Bytes,
        /// That of the sender's release.
        format: u32,
    },
}

impl Message {
    /// The vote of the campaign that would count the answer.
    fn seeks_promise(&self) -> Option<Vote> {
        match self {
            Self::Append(AppendEntriesRequest { vote, .. })
            | Self::Vote(VoteRequest { vote, .. })
            | Self::Chunk { vote, .. } => Some(*vote),
            Self::PreVote(_) | Self::Transfer(_) | Self::Offer(_) | Self::Pages(_) => None,
        }
    }

    /// Some entries of the log that it is to bring.
    fn entries(&self) -> Vec<LogId> {
        match self {
            Self::Append(rpc) => {
                rpc.prev_log_id.into_iter().chain(rpc.entries.iter().map(|it| it.log_id)).collect()
            }
            Self::Chunk { meta, .. } => Vec::from_iter(meta.last_log_id),
            _ => Vec::new(),
        }
    }
}

/// openraft's `AppendError`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
enum Rejection {
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

#[derive(Clone)]
pub struct Network {
    pub context: Arc<Context>,
    pub lineage: Lineage,
    pub store: Store,
}

pub struct Link {
    network: Network,
    to: SocketAddr,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, to: SocketAddr, _: &()) -> Link {
        Link { network: self.clone(), to }
    }
}

impl Link {
    /// Raft's own deadline is one heartbeat, too short for a sync on a busy disk, so it is not used.
    async fn send<A: DeserializeOwned>(&self, message: Message) -> Result<A, Unreachable<Types>> {
        let Network { context, lineage, .. } = &self.network;
        let (service, limit) = match message {
            Message::Offer(_) | Message::Pages(_) | Message::Chunk { .. } => {
                (Service::Snapshots, context.config.failure_timeout * 8)
            }
            _ => (Service::Raft, context.config.beat() * 2),
        };
        let as_of = context.voter.borrow().as_ref().map_or(0, |voter| voter.as_of());
        let answer: Result<Bytes, _> =
            context.call(self.to, service, &(lineage, as_of, &message), limit).await;
        if let (Err(transport::Error::Unread), _) | (Err(transport::Error::Declined), Message::Chunk { .. }) =
            (&answer, &message)
        {
            context.note_rejected_log(self.to);
        }
        decode(&answer.map_err(|error| Unreachable::new(&error))?).map_err(|error| Unreachable::new(&error))
    }

    /// Sends only what is missing, so that a transfer that is broken off is not wasted.
    async fn send_pages(&self, snapshot: &[u8]) -> Result<(), Unreachable<Types>> {
        let unreadable = |error: std::io::Error| Unreachable::new(&error);
        for offered in archive::manifest(snapshot).map_err(unreadable)?.pages.chunks(PAGES_OFFERED) {
            let lacking: Vec<PageId> = self.send(Message::Offer(offered.to_vec())).await?;
            for some in archive::lots(&self.network.store, &lacking) {
                let pages = archive::read(&self.network.store, some).await.map_err(unreadable)?;
                for message in archive::messages(&pages) {
                    self.send::<()>(Message::Pages(message.to_vec())).await?;
                }
            }
        }
        Ok(())
    }
}

type Rpc<T> = Result<T, RPCError<Types>>;

impl RaftNetworkV2<Types> for Link {
    type SnapshotData = Bytes;

    async fn append_entries(
        &mut self,
        rpc: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Rpc<AppendResult<Types>> {
        let appended: Result<_, Rejection> = self.send(Message::Append(rpc)).await?;
        Ok(appended.map_err(|rejection| match rejection {
            Rejection::Conflict(log_id, hint) => {
                AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) }
            }
            Rejection::HigherVote(vote) => AppendError::HigherVote(vote),
        }))
    }

    async fn pre_vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(self.send(Message::PreVote(rpc)).await?)
    }

    async fn vote(&mut self, rpc: VoteRequest<Types>, _: RPCOption) -> Rpc<VoteResponse<Types>> {
        Ok(self.send(Message::Vote(rpc)).await?)
    }

    async fn transfer_leader(
        &mut self,
        rpc: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Rpc<TransferLeaderResponse<Types>> {
        Ok(self.send(Message::Transfer(rpc)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        Snapshot { meta, snapshot }: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let chunk =
            |offset, bytes| Message::Chunk { vote, meta: meta.clone(), offset, bytes, format: FORMAT };
        let sending = async {
            self.send_pages(&snapshot).await?;
            for (i, part) in snapshot.chunks(CHUNK_BYTES).enumerate() {
                self.send::<()>(chunk(i * CHUNK_BYTES, snapshot.slice_ref(part))).await?;
            }
            Ok(self.send(chunk(snapshot.len(), Bytes::new())).await?)
        };
        tokio::select! {
            sent = sending => sent,
            closed = cancel => Err(closed.into()),
        }
    }
}

/// Answers a Raft message, or declines it if this node has not passed the gate, or the sender's log is outdated.
pub async fn answer(
    context: Arc<Context>,
    (lineage, as_of, message): (Lineage, u64, Message),
) -> Option<Bytes> {
    if !matches!(message, Message::PreVote(_) | Message::Vote(_)) {
        context.is_sent_the_log.store(true, Ordering::Relaxed);
    }
    let voter = seated(&context).await.filter(|voter| voter.lineage == lineage)?;
    if as_of < context.directory.borrow().as_of {
        return None;
    }
    // A leader that is no older than this node's vote has all that was committed, unless one of the two has gone astray.
    if message.entries().into_iter().any(|entry| voter.is_contradicted_by(entry))
        && message.seeks_promise().map(|vote| vote.leader_id)
            >= voter.store.contents().vote.map(|vote| vote.leader_id)
    {
        if voter.is_outdated(&context) {
            voter.is_astray.store(true, Ordering::Relaxed);
            voter.store.close().await;
        }
        return None;
    }
    let (vote, is_append) = (message.seeks_promise(), matches!(message, Message::Append(_)));
    let answer = consult(&voter, message).await?;
    let Some(vote) = vote.filter(|vote| fence::bars(&voter.store, vote)) else { return Some(answer) };
    // A candidate stands again by itself, but a leader has to be told that its term is over.
    let later = Vote::new(vote.leader_id.term + 1, context.address);
    is_append.then(|| encode(&Err::<(), _>(Rejection::HigherVote(later))))
}

async fn consult(voter: &Voter, message: Message) -> Option<Bytes> {
    let raft = &voter.raft;
    Some(match message {
        Message::Append(rpc) => encode(&raft.append_entries(rpc).await.ok()?.map_err(|error| match error {
            AppendError::Conflict { log_id, hint } => {
                Rejection::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            AppendError::HigherVote(vote) => Rejection::HigherVote(vote),
        })),
        Message::PreVote(rpc) if voter.may_elect(rpc.last_log_id) => encode(&raft.pre_vote(rpc).await.ok()?),
        Message::Vote(rpc) if voter.may_elect(rpc.last_log_id) => encode(&raft.vote(rpc).await.ok()?),
        Message::Transfer(rpc) if voter.is_caught_up() => {
            encode(&raft.handle_transfer_leader(rpc).await.ok()?)
        }
        Message::PreVote(_) | Message::Vote(_) | Message::Transfer(_) => return None,
        Message::Offer(ids) => encode(&archive::lacking(&voter.store, ids)),
        Message::Pages(pages) => {
            let pages = pages.iter().all(Page::is_intact).then_some(pages)?;
            encode(&voter.store.write(archive::pack(pages).await.ok()?).await.ok()?)
        }
        Message::Chunk { vote, meta, offset, bytes, format } => {
            let whole = voter.incoming.lock().add(vote, &meta, offset, &bytes)?;
            let Some(snapshot) = whole else { return Some(encode(&())) };
            // An earlier release's snapshot may have fields that have since been dropped.
            if format > FORMAT {
                decode_pair::<Manifest, State>(&snapshot).ok()?;
            }
            // The disk may have gone back since the offer.
            archive::lacking(&voter.store, archive::manifest(&snapshot).ok()?.pages)
                .is_empty()
                .then_some(())?;
            encode(&raft.install_full_snapshot(vote, Snapshot { meta, snapshot }).await.ok()?)
        }
    })
}

/// The gate usually opens within a round trip, which is much sooner than the caller would try again.
async fn seated(context: &Context) -> Option<Arc<Voter>> {
    let mut voter = context.voter.subscribe();
    if voter.borrow().is_none() {
        context.summons.notify_one();
    }
    timeout(context.config.tick() * 2, voter.wait_for(Option::is_some)).await.ok()?.ok()?.clone()
}
