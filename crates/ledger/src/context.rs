//! What the parts of one node's ledger share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use record::DiskId;
use record::admission::Health;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio_util::sync::CancellationToken;
use transport::Endpoint;

use crate::Config;
use crate::directory::{Directory, Lineage};
use crate::leader::Office;
use crate::seat::dissent::{self, Dissent};
use crate::seat::{Store, Voter};
use crate::second::Halt;
use crate::seeds::{Fingerprint, Seeds};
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

/// Goes before every call and every answer.
#[derive(Serialize, Deserialize)]
struct Greeting {
    from: SocketAddr,
    directory: Directory,
    halted: bool,
    /// The recovery that the sender refuses.
    refused: Option<Lineage>,
    /// Whether this is a call to one of the caller's seeds.
    to_a_seed: bool,
    seeds: Fingerprint,
    /// Whether the sender's cluster is at work.
    is_led: bool,
}

pub struct Context {
    pub config: Config,
    pub endpoint: Endpoint,
    pub address: SocketAddr,
    pub disk: DiskId,
    pub seeds: Seeds,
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
    pub health: Mutex<Health>,
    pub halt: Halt,
    pub dissent: Dissent,
    /// When a node last refused to work with this one, and what to tell clients of that.
    refusal: Mutex<Option<(Instant, crate::Error)>>,
    twin: Warning,
    stranger: Warning,
    pub stop: CancellationToken,
}

impl Context {
    pub fn new(config: Config, endpoint: Endpoint, disk: DiskId) -> Self {
        Self {
            halt: Halt::recall(&config.dir),
            seeds: Seeds::new(&config),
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
            health: Mutex::default(),
            dissent: Dissent::default(),
            refusal: Mutex::default(),
            twin: Warning::default(),
            stranger: Warning::default(),
            stop: CancellationToken::new(),
        }
    }

    pub fn learn(&self, other: &Directory) {
        let history = || self.directory.borrow().lineage.map(Lineage::trunk);
        let before = history();
        if self.directory.send_if_modified(|directory| directory.learn(other)) && history() != before {
            self.dissent.forget();
        }
        if self.directory.borrow().is_at_odds_with(other) && self.twin.is_due() {
            tracing::error!(
                its_voters = ?other.voters,
                "another cluster shares this one's secret and addresses; see docs/operations.md"
            );
        }
    }

    fn greeting(&self, to_a_seed: bool) -> Greeting {
        let (directory, refused) = (self.directory.borrow().clone(), self.dissent.refused());
        Greeting {
            from: self.address,
            directory,
            halted: self.halt.holds(),
            refused,
            to_a_seed,
            seeds: self.seeds.fingerprint(),
            is_led: self.is_led(),
        }
    }

    /// Whether a leader has lately answered this node's heartbeat.
    pub fn is_led(&self) -> bool {
        self.last_beat.lock().is_some_and(|at| at.elapsed() < self.config.failure_timeout)
    }

    /// Takes in a greeting, and returns whether the two nodes may work together.
    fn meet(&self, theirs: &Greeting) -> bool {
        // A blank node must not be drawn into a halted cluster.
        if !theirs.halted && !dissent::refuses(self, &theirs.directory) {
            self.learn(&theirs.directory);
        }
        dissent::hear(self, theirs.from, theirs.directory.lineage, theirs.refused);
        let ours = self.directory.borrow().clone();
        let is_second = match (theirs.halted, ours.is_foreign(&theirs.directory)) {
            (true, _) => ours.lineage.is_some() && ours.lineage == theirs.directory.lineage,
            (false, true) => self.is_second_to(&ours, theirs),
            (false, false) => ours.is_offshoot_of(&theirs.directory),
        };
        if is_second {
            self.halt.impose();
        }
        let is_kin = theirs.directory.lineage.is_none() || theirs.directory.lineage == ours.lineage;
        is_kin && !theirs.halted && !self.halt.holds()
    }

    /// Whether a caller may tell this node which cluster it is of. A blank node joins that of its seeds, and no other that
    /// has the secret, such as a restored copy. If its seeds are blank too, only a caller with the same seeds can say which
    /// that is. It too may be a copy that was given the same command line. `journal/bug-restore-drill.md` has every case.
    fn heeds(&self, caller: &Greeting) -> bool {
        let (alone, known) = ([self.address], self.seeds.known());
        if known.contains(&caller.from) {
            return self.heeds_seed(caller.from, caller);
        }
        let is_blank = self.directory.borrow().lineage.is_none();
        let Some(lineage) = caller.directory.lineage.filter(|_| is_blank) else { return true };
        let seeds = if known.is_empty() { &alone[..] } else { &known };
        let is_sole_seed = seeds == alone && self.seeds.are_all_known();
        if !(self.seeds.are_like(&caller.seeds) || (is_sole_seed && caller.to_a_seed)) {
            false
        } else if seeds.iter().any(|&it| lineage.began_at(it)) {
            true
        } else if caller.directory.has_one_voter() {
            false
        } else {
            !lineage.is_restored()
                || seeds.iter().any(|it| caller.directory.voters.contains(it))
                || self.seeds.believe_caller(self.address, lineage)
        }
    }

    /// The same for a seed's call or answer.
    fn heeds_seed(&self, seed: SocketAddr, theirs: &Greeting) -> bool {
        if self.directory.borrow().lineage.is_some() {
            true
        } else if let Some(lineage) = theirs.directory.lineage {
            self.seeds.believe(self.address, seed, &theirs.seeds, lineage)
        } else {
            self.seeds.note_blank(seed);
            true
        }
    }

    /// Whether this node's cluster must halt for that of another node. `journal/bug-restore-drill.md` has every case.
    fn is_second_to(&self, ours: &Directory, theirs: &Greeting) -> bool {
        let seeds = &self.seeds.known();
        let is_rival = ours.is_rival(&theirs.directory, seeds);
        let began_here =
            theirs.directory.lineage.is_some_and(|it| seeds.iter().any(|&seed| it.began_at(seed)));
        let votes_here = theirs.directory.voters.iter().any(|it| seeds.contains(it));
        if !(seeds.is_empty() || seeds.contains(&self.address)) {
            false
        } else if theirs.directory.has_one_voter() {
            // A node that brings a cluster of one from elsewhere is a mistake, and no reason to stop this one.
            // But if a backup was restored on several seeds, only the one that has done most may serve.
            ours.is_lesser_restore(&theirs.directory)
                && ours.voters == [self.address]
                && theirs.directory.voters == [theirs.from]
                && seeds.contains(&theirs.from)
                && self.seeds.are_like(&theirs.seeds)
        } else if ours.has_one_voter() {
            // It would deny the other's results, at an address that the other's clients use. But a node that is just
            // joining it under other seeds has been moved here on purpose.
            let has_moved = ours.voters != [self.address] && !self.seeds.are_like(&theirs.seeds);
            is_rival || (theirs.to_a_seed && !has_moved)
        } else if theirs.directory.is_copy_of(ours) {
            // A copy is the younger, whichever addresses it has.
            false
        } else if ours.is_copy_of(&theirs.directory) && theirs.is_led && self.seeds.are_like(&theirs.seeds) {
            // The original is at work after all, and its clients and its new nodes come to this address too. But one
            // that never lived on these seeds has been left behind on other machines.
            is_rival || (theirs.to_a_seed && (began_here || votes_here))
        } else {
            // Only the lowest seed founds a cluster, but one may be restored at any. If that still votes there, the seeds
            // were not all blank, so it may be the younger.
            let is_restored = |it: &Directory| it.lineage.is_some_and(Lineage::is_restored);
            let was_restored_here = began_here
                && !votes_here
                && is_restored(&theirs.directory)
                && self.seeds.are_like(&theirs.seeds);
            let is_founded_over = is_rival || (was_restored_here && !is_restored(ours));
            // Every seed was blank at the founding, so whatever a seed brings is younger.
            is_founded_over && theirs.to_a_seed && !seeds.contains(&theirs.from)
        }
    }

    /// Whether the ledger's file is open, on a disk that has stopped answering.
    pub fn disk_hangs(&self) -> bool {
        self.store.lock().as_ref().is_some_and(|store| store.pulse.hangs())
    }

    /// The voters and then the seeds, without this node.
    pub fn contacts(&self) -> Vec<SocketAddr> {
        let mut contacts = self.directory.borrow().voters.clone();
        contacts
            .extend(self.seeds.known().iter().filter(|seed| !contacts.contains(seed)).collect::<Vec<_>>());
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
        self.call_or(None, to, service, message, timeout).await
    }

    /// The same, with the answer that stands for a node whose folder will never be part of this cluster.
    pub async fn call_or<A: DeserializeOwned>(
        &self,
        of_a_stranger: Option<A>,
        to: SocketAddr,
        service: Service,
        message: &impl Serialize,
        timeout: Duration,
    ) -> Result<A, transport::Error> {
        let to_a_seed = self.seeds.known().contains(&to);
        let request = encode(&(self.greeting(to_a_seed), message));
        let reply = self.endpoint.call(to, service as u8, request, timeout).await.inspect_err(|error| {
            if matches!(error, transport::Error::Stranger | transport::Error::OtherVersion { .. }) {
                self.note_refusal(crate::Error::Refused { node: to, why: error.to_string() });
                if self.stranger.is_due() {
                    tracing::error!(node = %to, "cannot join or work with a node: {error}");
                }
            }
        })?;
        let (theirs, answer): (Greeting, Option<A>) =
            decode(&reply).map_err(|_| transport::Error::Stranger)?;
        // Whoever is at a seed's address may say which cluster it is of, but not vote in another's place.
        let is_heeded = if to_a_seed { self.heeds_seed(to, &theirs) } else { theirs.from == to };
        let answer = (is_heeded && self.meet(&theirs)).then_some(answer).flatten();
        if theirs.from != to && (!to_a_seed || self.could_count_as_a_vote(to, service)) {
            if self.stranger.is_due() {
                tracing::error!(dialled = %to, answered = %theirs.from, "a node's address leads to another; mend its --advertise");
            }
            return Err(transport::Error::Declined);
        }
        let is_stranger = self.directory.borrow().is_at_odds_with(&theirs.directory);
        answer.or(of_a_stranger.filter(|_| is_stranger)).ok_or(transport::Error::Declined)
    }

    /// An address may lead to another node than the one that advertises it, as one that every machine has does, or one that
    /// has moved. That node's vote and disk would then count twice. So only a seed may be named by another of its addresses,
    /// and only if that is not a voter's or a learner's.
    fn could_count_as_a_vote(&self, dialled: SocketAddr, service: Service) -> bool {
        let is_in_log = |store: Store| {
            let contents = store.contents();
            contents.memberships().take(1).any(|(_, latest)| latest.nodes().any(|(&it, ())| it == dialled))
        };
        let is_voter = self.directory.borrow().voters.contains(&dialled);
        let store = self.store.lock().clone();
        matches!(service, Service::Raft | Service::Snapshots) || is_voter || store.is_some_and(is_in_log)
    }

    pub fn note_refusal(&self, refusal: crate::Error) {
        *self.refusal.lock() = Some((Instant::now(), refusal));
    }

    /// A node that refuses this one is not gone, so nobody should be advised to give its disk up.
    pub fn recent_refusal(&self) -> Option<crate::Error> {
        let (when, refusal) = self.refusal.lock().clone()?;
        (when.elapsed() < self.config.failure_timeout * 2).then_some(refusal)
    }

    /// Whether a node's process answers at all, on the connection that heartbeats use.
    pub async fn ping(&self, node: SocketAddr) -> Result<(), transport::Error> {
        self.endpoint.call(node, Service::Beats as u8, Bytes::new(), self.config.beat()).await.map(drop)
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
                let (Some(context), Ok((theirs, question))) = (context, decode::<(Greeting, Q)>(&request))
                else {
                    return Bytes::new();
                };
                // A blank node may not believe our answer. Were it enrolled meanwhile, it would never hear of its work.
                let is_too_soon = matches!(service, Service::Beats) && theirs.directory.lineage.is_none();
                let is_welcome = context.heeds(&theirs) && context.meet(&theirs) && !is_too_soon;
                let lineage = context.directory.borrow().lineage;
                let answer = if is_welcome { handler(context.clone(), question).await } else { None };
                let ours = context.greeting(false);
                let unchanged = lineage.is_none() || lineage == ours.directory.lineage;
                encode(&(ours, answer.filter(|_| unchanged)))
            }
        });
    }
}
