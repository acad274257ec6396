//! A node's handle on the [stored form](geometry::stored) of a dataset, and the fetching of its records from other nodes.
//!
//! The head and the body are nameless files, which last as long as the handle. They can always be made again.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use geometry::stored::Body;
use ledger::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::runtime::Handle;
use transport::Endpoint;

use super::files::{File, Files};
use super::view::View;
use crate::blocking;
use crate::calls::{self, Question, Service};

/// The bytes of records that a node sends in a second. That is about half of what a one-core machine was seen to manage.
const SERVING_RATE: f64 = 40e6;
/// The sending may run this far ahead of that pace.
const BURST: Duration = Duration::from_millis(20);
/// A request that would wait longer is turned away, and is made again.
const LONGEST_QUEUE: Duration = Duration::from_secs(1);
/// The first wait for a keeper's answer. It doubles each time that all keepers have been asked.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);
/// After this long without a record the attempt is given up. The time that a keeper may need to make the body again is added.
const PATIENCE: Duration = Duration::from_secs(30);
/// A slow keeper makes this many bytes of a body in a second.
const SLOWEST_MAKING: u64 = 2 << 20;
/// If a keeper takes longer than this, the other is asked for the next record.
const SLOW: Duration = Duration::from_millis(100);
const PAUSE: Duration = Duration::from_millis(100);

/// The hash and the size of each of the two files.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub head: (Digest, u64),
    pub body: (Digest, u64),
}

/// A node's handle on the stored form of one [`View`] of one dataset.
pub struct Stored {
    pub dataset: Digest,
    pub view: View,
    /// Held while the files are made or fetched, so that runs share that work.
    pub filling: tokio::sync::Mutex<()>,
    pub head: OnceLock<(Manifest, File)>,
    /// Only on a keeper.
    pub body: OnceLock<File>,
    /// The keepers of each run that is using this handle.
    keepers: Mutex<Vec<Weak<[SocketAddr]>>>,
    /// Which keeper to ask first, modulo their number. It moves on when that one fails or is slow.
    preferred: AtomicUsize,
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
        let (filling, head, body, keepers, has_failed) = Default::default();
        let (preferred, runtime) = (usize::from(rand::random::<u8>()).into(), Handle::current());
        Self { dataset, view, filling, head, body, keepers, preferred, has_failed, endpoint, runtime }
    }

    /// Whether a record could not be had from anywhere.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn files(&self) -> impl Iterator<Item = &File> {
        self.head.get().map(|(_, head)| head).into_iter().chain(self.body.get())
    }

    /// Records are fetched from these nodes for as long as the caller holds their list.
    pub fn fetch_from(&self, keepers: &Arc<[SocketAddr]>) {
        let mut all = self.keepers.lock();
        all.retain(|list| list.strong_count() > 0);
        all.push(Arc::downgrade(keepers));
    }

    /// Asks one keeper for a record. It is empty if the keeper lacks the file or is too busy, and `None` if it is silent.
    async fn ask(&self, keeper: SocketAddr, bytes: Range<u64>, timeout: Duration) -> Option<Vec<u8>> {
        let (hash, mut record) = (self.head.get()?.0.body.0, Vec::new());
        while let rest = (bytes.start + record.len() as u64..bytes.end)
            && !rest.is_empty()
        {
            match calls::ask(&self.endpoint, keeper, &Excerpt { hash, bytes: rest }, timeout).await? {
                piece if piece.is_empty() => return Some(Vec::new()),
                piece => record.extend_from_slice(&piece),
            }
        }
        Some(record)
    }
}

impl Body for Stored {
    fn read(&self, bytes: Range<u64>, is_sound: &dyn Fn(&[u8]) -> bool) -> Option<Vec<u8>> {
        let own =
            |file: &File| file.verified.content.chunk(bytes.start, (bytes.end - bytes.start) as usize).ok();
        if let Some(record) = self.body.get().and_then(own).filter(|record| is_sound(record)) {
            return Some(record);
        }
        // This marks the file as damaged, so that it is not kept for another run.
        _ = self
            .body
            .get()
            .filter(|file| !file.verified.content.is_damaged())
            .map(|file| file.verified.check());
        let patience = PATIENCE + Duration::from_secs(self.head.get()?.0.body.1 / SLOWEST_MAKING);
        let (began, mut timeout) = (Instant::now(), FIRST_TIMEOUT);
        while began.elapsed() < patience {
            let lists = Vec::from_iter(self.keepers.lock().iter().filter_map(Weak::upgrade));
            let (keepers, first) = (lists.concat(), self.preferred.load(Relaxed));
            for turn in first..first + keepers.len() {
                geometry::checkpoint();
                let asked = Instant::now();
                match self.runtime.block_on(self.ask(keepers[turn % keepers.len()], bytes.clone(), timeout)) {
                    Some(record) if is_sound(&record) => {
                        tracing::debug!(
                            from = bytes.start,
                            seconds = began.elapsed().as_secs_f64(),
                            "fetched a record"
                        );
                        if asked.elapsed() > SLOW {
                            self.preferred.store(turn + 1, Relaxed);
                        }
                        return Some(record);
                    }
                    // The keeper is busy, or is still copying the file.
                    Some(record) if record.is_empty() => {}
                    _ => self.preferred.store(turn + 1, Relaxed),
                }
            }
            if keepers.is_empty() {
                break;
            }
            timeout = (2 * timeout).min(PATIENCE / 4);
            std::thread::sleep(PAUSE);
        }
        tracing::warn!("no sound copy of a part of an ordered dataset could be reached");
        self.has_failed.store(true, Relaxed);
        None
    }
}
