//! What the parts of one node's ledger share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use transport::Endpoint;

use crate::Config;
use crate::directory::Directory;
use crate::leader::Office;
use crate::record::DiskId;
use crate::seat::{Store, Voter};
use crate::wire::{Service, decode, encode};

const WARNING_EVERY: Duration = Duration::from_secs(60);

/// Keeps a lasting trouble from flooding the log.
#[derive(Default)]
struct Warning(Mutex<Option<Instant>>);

impl Warning {
    fn is_due(&self) -> bool {
        let mut given = self.0.lock();
        given.take_if(|at| at.elapsed() > WARNING_EVERY);
        given.is_none() && given.replace(Instant::now()).is_none()
    }
}

pub struct Context {
    pub config: Config,
    pub endpoint: Endpoint,
    pub address: SocketAddr,
    pub disk: DiskId,
    pub directory: watch::Sender<Directory>,
    /// Present while the disk works.
    pub store: Mutex<Option<Store>>,
    /// Present once the node has passed the gate.
    pub voter: watch::Sender<Option<Arc<Voter>>>,
    /// Present while the node leads a quorum.
    pub office: watch::Sender<Option<Arc<Office>>>,
    /// The voters without whose disks this node cannot pass the gate.
    pub awaited: Mutex<Vec<SocketAddr>>,
    /// Rung when Raft calls on a node that is not yet running it.
    pub summons: Notify,
    /// When a leader last answered this node's heartbeat.
    pub last_beat: Mutex<Option<Instant>>,
    twin: Warning,
    stranger: Warning,
    pub stop: CancellationToken,
}

impl Context {
    pub fn new(config: Config, endpoint: Endpoint, disk: DiskId) -> Self {
        Self {
            config,
            address: endpoint.me().address,
            endpoint,
            disk,
            directory: watch::Sender::default(),
            store: Mutex::default(),
            voter: watch::Sender::default(),
            office: watch::Sender::default(),
            awaited: Mutex::default(),
            summons: Notify::new(),
            last_beat: Mutex::default(),
            twin: Warning::default(),
            stranger: Warning::default(),
            stop: CancellationToken::new(),
        }
    }

    pub fn learn(&self, other: &Directory) {
        self.directory.send_if_modified(|directory| directory.learn(other));
        if self.directory.borrow().is_foreign(other) && self.twin.is_due() {
            tracing::error!(
                its_voters = ?other.voters,
                "a second cluster shares this one's secret and addresses; if the seeds were wiped, stop \
                 the nodes of the newer one, move their folders away and start them again"
            );
        }
    }

    /// The voters and then the seeds, without this node.
    pub fn contacts(&self) -> Vec<SocketAddr> {
        let mut contacts = self.directory.borrow().voters.clone();
        contacts.extend(self.config.seeds.iter().filter(|seed| !contacts.contains(seed)).collect::<Vec<_>>());
        contacts.retain(|&contact| contact != self.address);
        contacts
    }

    /// Calls another node. A node of another lineage declines, and at most teaches us its own.
    pub async fn call<A: DeserializeOwned>(
        &self,
        to: SocketAddr,
        service: Service,
        message: &impl Serialize,
        timeout: Duration,
    ) -> Result<A, transport::Error> {
        let request = encode(&(self.directory.borrow().clone(), message));
        let reply = self.endpoint.call(to, service as u8, request, timeout).await.inspect_err(|error| {
            if *error == transport::Error::Stranger && self.stranger.is_due() {
                tracing::error!(node = %to, "cannot join or work with a node: {error}");
            }
        })?;
        let (theirs, answer): (Directory, Option<A>) =
            decode(&reply).map_err(|_| transport::Error::Stranger)?;
        self.learn(&theirs);
        answer.filter(|_| self.is_kin(&theirs)).ok_or(transport::Error::Declined)
    }

    /// Answers calls to a service. The handler may decline with `None`.
    pub fn serve<Q, A, F>(self: &Arc<Self>, service: Service, handler: fn(Arc<Self>, Q) -> F)
    where
        Q: DeserializeOwned + Send + 'static,
        A: Serialize + Send + 'static,
        F: Future<Output = Option<A>> + Send + 'static,
    {
        // The endpoint keeps the handler and the context keeps the endpoint, so this must be weak.
        let context = Arc::downgrade(self);
        self.endpoint.serve(service as u8, move |_, request| {
            let context = context.upgrade().filter(|context| !context.stop.is_cancelled());
            async move {
                let (Some(context), Ok((theirs, question))) = (context, decode::<(Directory, Q)>(&request))
                else {
                    return Bytes::new();
                };
                context.learn(&theirs);
                let lineage = context.directory.borrow().lineage;
                let answer =
                    if context.is_kin(&theirs) { handler(context.clone(), question).await } else { None };
                let ours = context.directory.borrow().clone();
                let unchanged = lineage.is_none() || lineage == ours.lineage;
                encode(&(ours, answer.filter(|_| unchanged)))
            }
        });
    }

    fn is_kin(&self, other: &Directory) -> bool {
        other.lineage.is_none() || other.lineage == self.directory.borrow().lineage
    }
}
