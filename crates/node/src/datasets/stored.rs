//! A node's handle on the [stored form](geometry::stored) of a dataset, and the fetching of its records from other nodes.
//!
//! The head and the shards of the body are nameless files, which last as long as the handle. They can always be made again.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use geometry::stored::Body;
use itertools::Itertools;
use ledger::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use transport::Endpoint;

use super::files::{File, Files, Named};
use super::view::View;
use crate::blocking;
use crate::calls::{self, Question, Service};

/// The bytes of records that a node sends in a second. That is about half of what a one-core machine was seen to manage.
const SERVING_RATE: f64 = 40e6;
/// The sending may run this far ahead of that pace.
const BURST: Duration = Duration::from_millis(20);
/// A request that would wait longer is turned away, and is made again.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// The first wait for an answer. It doubles each time that all of a shard's holders have been asked.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long without a record the attempt is given up. The time that an orderer may need to make the body again is added.
const PATIENCE: Duration = Duration::from_secs(30);
/// A slow orderer makes this many bytes of a body in a second.
const SLOWEST_MAKING: u64 = 2 << 20;
/// If a holder takes longer than this, the next is asked as well.
const SLOW: Duration = Duration::from_millis(250);
const PAUSE: Duration = Duration::from_millis(100);

/// The files of a stored form.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub head: Named,
    /// The body, cut between its records.
    pub shards: Vec<Named>,
}

impl Manifest {
    pub fn body_bytes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.1).sum()
    }

    /// The shard that has these bytes of the body, and their place in that.
    fn locate(&self, mut bytes: Range<u64>) -> Option<(usize, Range<u64>)> {
        for (nth, &(_, size)) in self.shards.iter().enumerate() {
            if bytes.start < size {
                return Some((nth, bytes));
            }
            bytes = bytes.start - size..bytes.end - size;
        }
        None
    }
}

/// Where a run's stored form is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Offer {
    pub manifest: Manifest,
    /// One for each shard.
    pub homes: Vec<SocketAddr>,
    /// It has them all.
    pub orderer: SocketAddr,
    /// How many of the run's it allows for.
    pub handovers: usize,
}

/// A node's handle on the stored form of one [`View`] of one dataset.
pub struct Stored {
    pub dataset: Digest,
    pub view: View,
    /// Held while the files are made or gathered, so that runs share that work.
    pub filling: tokio::sync::Mutex<()>,
    /// The making of its files ahead of any run. That goes on while somebody holds it.
    pub ahead: Mutex<Weak<AbortOnDropHandle<()>>>,
    pub head: OnceLock<(Manifest, File)>,
    /// Those that are on this node.
    shards: Mutex<HashMap<Digest, File>>,
    /// That of each run which is using this handle, the newest first.
    offers: Mutex<Vec<Weak<Offer>>>,
    /// It outlasts its run, so that the next finds the shards where they are.
    last_offer: Mutex<Option<Arc<Offer>>>,
    has_failed: AtomicBool,
    endpoint: Endpoint,
    runtime: Handle,
}

/// A piece of a file that is in use on the node that is asked.
#[derive(Serialize, Deserialize)]
struct Excerpt {
    hash: Digest,
    bytes: Range<u64>,
}

impl Question for Excerpt {
    const SERVICE: Service = Service::Excerpt;
    /// At most [`calls::CHUNK`] of those bytes, and none if the file is not there or the node is too busy.
    type Answer = Bytes;
}

/// Answers other nodes' requests for records, at a pace that leaves the node's core and its link room for heartbeats.
pub fn serve(endpoint: &Endpoint, files: Arc<Files>) {
    let free_from = Mutex::new(Instant::now());
    calls::answer(endpoint, move |Excerpt { hash, bytes }| {
        let content = files.in_use(&hash).filter(|content| bytes.start < content.size());
        let most = bytes.end.saturating_sub(bytes.start).min(calls::CHUNK as u64) as usize;
        let turn = content.and_then(|content| Some((content, take_turn(&mut free_from.lock(), most)?)));
        async move {
            let Some((content, wait)) = turn else { return Bytes::new() };
            if wait > BURST {
                tokio::time::sleep(wait - BURST).await;
            }
            blocking(move || content.chunk(bytes.start, most).unwrap_or_default().into()).await
        }
    });
}

/// Books the time to send this many bytes. Returns how long they must wait, or nothing if the queue is full.
fn take_turn(free_from: &mut Instant, bytes: usize) -> Option<Duration> {
    let now = Instant::now();
    let wait = Some(free_from.saturating_duration_since(now)).filter(|&wait| wait <= LONGEST_QUEUE)?;
    *free_from = now + wait + Duration::from_secs_f64(bytes as f64 / SERVING_RATE);
    Some(wait)
}

impl Stored {
    /// With no files yet.
    pub fn new(dataset: Digest, view: View, endpoint: Endpoint) -> Self {
        let (filling, ahead, head, shards, offers, last_offer, has_failed) = Default::default();
        Self {
            dataset,
            view,
            filling,
            ahead,
            head,
            shards,
            offers,
            last_offer,
            has_failed,
            endpoint,
            runtime: Handle::current(),
        }
    }

    /// Whether a record could not be had from anywhere.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn files(&self) -> Vec<File> {
        self.head
            .get()
            .map(|(_, head)| head)
            .into_iter()
            .chain(self.shards.lock().values())
            .cloned()
            .collect()
    }

    pub fn keep(&self, shard: File) {
        self.shards.lock().insert(shard.verified.hash, shard);
    }

    /// Nothing unless it is here, and is not known to be damaged.
    pub fn shard(&self, hash: &Digest) -> Option<File> {
        self.shards.lock().get(hash).filter(|shard| !shard.verified.content.is_damaged()).cloned()
    }

    /// Records are fetched where this offer says, for as long as the caller holds it.
    pub fn read_from(&self, offer: &Arc<Offer>) {
        *self.last_offer.lock() = Some(offer.clone());
        let mut all = self.offers.lock();
        all.retain(|offer| offer.strong_count() > 0);
        all.insert(0, Arc::downgrade(offer));
    }

    pub fn last_offer(&self) -> Option<Arc<Offer>> {
        self.last_offer.lock().clone()
    }

    /// The other nodes that should have a shard, in the order in which to ask them.
    pub fn holders_of(&self, shard: usize) -> Vec<SocketAddr> {
        let (me, offers) = (self.endpoint.me().address, self.offers.lock());
        let holders = offers.iter().filter_map(Weak::upgrade).flat_map(|it| [it.homes[shard], it.orderer]);
        holders.unique().filter(|&holder| holder != me).collect()
    }

    /// Asks one holder for a record. Nothing if it lacks the file, is too busy or is silent.
    async fn ask(
        &self,
        holder: SocketAddr,
        (hash, bytes): &(Digest, Range<u64>),
        patience: Duration,
    ) -> Option<Vec<u8>> {
        let mut record = Vec::new();
        while let rest = (bytes.start + record.len() as u64..bytes.end)
            && !rest.is_empty()
        {
            let piece =
                calls::ask(&self.endpoint, holder, &Excerpt { hash: *hash, bytes: rest }, patience).await;
            record.extend_from_slice(&piece.filter(|piece| !piece.is_empty())?);
        }
        Some(record)
    }

    /// Asks each holder once, and the next as soon as one has failed or is slow.
    async fn ask_each(
        &self,
        holders: &[SocketAddr],
        wanted: &(Digest, Range<u64>),
        is_sound: &dyn Fn(&[u8]) -> bool,
        patience: Duration,
    ) -> Option<Vec<u8>> {
        let (mut untried, mut asked) = (holders.iter(), FuturesUnordered::new());
        loop {
            asked.extend(untried.next().map(|&holder| self.ask(holder, wanted, patience)));
            if let Ok(ended) = timeout(SLOW, asked.next()).await
                && let Some(record) = ended?.filter(|record| is_sound(record))
            {
                return Some(record);
            }
        }
    }

    fn read_here(
        &self,
        (hash, bytes): &(Digest, Range<u64>),
        is_sound: &dyn Fn(&[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let shard = self.shard(hash)?.verified;
        let record = shard.content.chunk(bytes.start, (bytes.end - bytes.start) as usize);
        let sound = record.ok().filter(|record| is_sound(record));
        if sound.is_none() {
            // This marks the file as damaged, so that it is not kept for another run.
            _ = shard.check();
        }
        sound
    }
}

impl Body for Stored {
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        let manifest = &self.head.get()?.0;
        let (shard, within) = manifest.locate(bytes)?;
        let (wanted, began, mut patience) =
            ((manifest.shards[shard].0, within), Instant::now(), FIRST_TIMEOUT);
        while began.elapsed() < PATIENCE + Duration::from_secs(manifest.body_bytes() / SLOWEST_MAKING) {
            geometry::checkpoint();
            let holders = self.holders_of(shard);
            let fetch = || self.runtime.block_on(self.ask_each(&holders, &wanted, is_sound, patience));
            if let Some(record) = self.read_here(&wanted, is_sound).or_else(fetch) {
                tracing::debug!(shard, seconds = began.elapsed().as_secs_f64(), "read a record");
                return Some(record);
            } else if holders.is_empty() {
                break;
            }
            patience = (2 * patience).min(PATIENCE / 4);
            std::thread::sleep(PAUSE);
        }
        tracing::warn!("no sound copy of a part of an ordered dataset could be reached");
        self.has_failed.store(true, Relaxed);
        None
    }
}
