//! Dataset files across the cluster: serving them in chunks, fetching them, and saving them on request.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Digest, Ledger};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, timeout, timeout_at};
use transport::Endpoint;

use super::content::{Content, Draft, Verified, damage};
use super::disk::Disk;
use super::pending::Pending;
use super::spread::Sources;
use crate::calls::{self, Question, Service};
use crate::memory::Account;
use crate::{blocking, interruptible};

/// The most bytes in one uploaded file, which may be one of a dataset's parts.
pub const LARGEST_FILE: u64 = 4 << 30;
/// The most bytes in any file that is fetched. The stored form of a dataset can be larger than its text.
const LARGEST_FETCHED: u64 = 4 * LARGEST_FILE;
pub(super) const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a parent holds a request for a file that it does not have yet.
pub(super) const HOLD: Duration = Duration::from_secs(1);
/// After this long without an answer a second source is asked.
pub(super) const SECOND_SOURCE: Duration = Duration::from_millis(1500);
/// How long a child waits for the next chunk of its parent's own fetch.
const PARENT_PATIENCE: Duration = Duration::from_secs(20);

/// Chunks that are on their way here, from nodes that have the whole file. Each takes a few megabytes meanwhile.
const CHUNKS_AT_ONCE: usize = 4;
/// Threads that save or confirm files. A disk that hangs keeps each for good, and runs need the others.
const SYNCS_AT_ONCE: usize = 40;
const SYNC_PATIENCE: Duration = Duration::from_secs(60);
/// Doubts beyond this many are dropped. The scrub finds those copies later.
const MOST_DOUBTS: usize = 256;

/// A file whose hash was checked. Other nodes can fetch it from here for as long as a clone lives.
#[derive(Clone)]
pub struct File {
    pub verified: Verified,
    _served: Arc<Slot>,
}

/// The hash and the size of a file.
pub type Named = (Digest, u64);

impl File {
    pub fn named(&self) -> Named {
        (self.verified.hash, self.verified.content.size())
    }

    /// Whether a cache may keep it. One that is in memory for want of a disk has a reservation, which no eviction would free.
    pub fn may_idle(&self) -> bool {
        !self.verified.content.is_damaged() && !self.verified.content.holds_a_reservation()
    }
}

/// A file that is in use, or being fetched.
#[derive(Default)]
struct Slot {
    /// Callers share one fetch.
    whole: OnceCell<Verified>,
    /// What has arrived of it. It is passed on at once, so that a tree of nodes fetches a file in about the time
    /// that one level of it takes.
    arriving: Mutex<Option<Content>>,
    /// How many chunks other nodes have asked for.
    asked: AtomicU64,
    /// How many chunks have come from other nodes.
    received: AtomicU64,
    /// Turns at sending it to each holder.
    pushes: Mutex<HashMap<SocketAddr, Arc<tokio::sync::Mutex<()>>>>,
}

#[derive(Serialize, Deserialize)]
struct Chunk {
    hash: Digest,
    offset: u64,
    /// The asker has reason to think that the file is on its way.
    expected: bool,
}

#[derive(Serialize, Deserialize)]
enum Piece {
    Here(Bytes),
    Coming,
    Missing,
}

impl Question for Chunk {
    const SERVICE: Service = Service::Chunk;
    type Answer = Piece;
}

/// The asker did not get this file whole from here, so this node should check its copy.
#[derive(Serialize, Deserialize)]
struct Doubt(Digest);

impl Question for Doubt {
    const SERVICE: Service = Service::Doubt;
    type Answer = ();
}

/// One of the [`SYNCS_AT_ONCE`]. It stays with the thread, even if the caller stops waiting.
struct Turn {
    disk: Disk,
    _place: OwnedSemaphorePermit,
}

impl Turn {
    fn disk(&self) -> &Disk {
        &self.disk
    }
}

pub struct Files {
    /// Rung after each save.
    pub saved: Arc<Notify>,
    pub(super) pending: Pending,
    /// Without one, no file counts as deleted.
    ledger: Option<Ledger>,
    account: Arc<Account>,
    chunks: Semaphore,
    syncs: Arc<Semaphore>,
    doubts: mpsc::Sender<Digest>,
    endpoint: Endpoint,
    disk: Disk,
    slots: Mutex<HashMap<Digest, Weak<Slot>>>,
    arrivals: watch::Sender<()>,
}

impl Files {
    /// Also returns the files whose copies here a reading has put in doubt.
    pub fn start(
        endpoint: Endpoint,
        disk: Disk,
        account: Arc<Account>,
        ledger: Option<Ledger>,
    ) -> (Arc<Self>, mpsc::Receiver<Digest>) {
        let (doubts, doubted) = mpsc::channel(MOST_DOUBTS);
        let (slots, arrivals) = (Mutex::default(), watch::Sender::new(()));
        let files = Arc::new(Self {
            saved: Arc::default(),
            pending: Pending::default(),
            ledger,
            account,
            chunks: Semaphore::new(CHUNKS_AT_ONCE),
            syncs: Arc::new(Semaphore::new(SYNCS_AT_ONCE)),
            doubts,
            endpoint,
            disk,
            slots,
            arrivals,
        });
        let this = files.clone();
        calls::answer(&files.endpoint, move |Doubt(hash)| {
            this.doubt(hash);
            std::future::ready(())
        });
        let this = files.clone();
        calls::answer(&files.endpoint, move |chunk: Chunk| this.clone().piece(chunk));
        (files, doubted)
    }

    pub fn doubt(&self, hash: Digest) {
        _ = self.doubts.try_send(hash);
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    /// A file that was damaged after it was opened, or misread just once, can look like bad input. If so, this returns an error that says to
    /// try again, and the next try fetches another copy. Otherwise it returns `error`. It blocks.
    pub fn blame(&self, file: &Verified, error: api::Error) -> api::Error {
        let checked = if file.content.is_damaged() { Err(damage()) } else { file.check() };
        let Err(damage) = checked else { return error };
        self.doubt(file.hash);
        api::Error::new(api::Code::Unavailable, damage)
    }

    /// For a fetch that began when there had been so many `shortages`.
    pub fn why_not_fetched(&self, shortages: u64) -> api::Error {
        if self.disk.ailments.shortages() > shortages { self.no_room() } else { no_copy() }
    }

    pub fn no_room(&self) -> api::Error {
        let node = self.endpoint.me().address;
        let message = format!(
            "the disk of node {node} is full or does not answer, and its memory cannot hold the dataset as well; make room there, or add a node"
        );
        api::Error::new(api::Code::Unavailable, message)
    }

    /// For a file that is about to arrive.
    pub fn draft(&self) -> Draft {
        self.disk.draft(&self.account)
    }

    /// Takes in a file that a client sent.
    pub async fn adopt(&self, file: Verified) -> File {
        let slot = self.slot(file.hash);
        let verified = slot.whole.get_or_init(async || file).await.clone();
        self.arrivals.send_replace(());
        File { verified, _served: slot }
    }

    /// Finds a file in use here, on disk, or on another node. Each source is tried once.
    pub async fn obtain(&self, hash: Digest, size: u64, sources: &Sources) -> Option<File> {
        let slot = self.slot(hash);
        let find = async || loop {
            // The next try does without the disk.
            tokio::select! {
                found = self.find(hash, size, sources) => break found.ok_or(()),
                () = self.disk.ailments.pulse.next_hang() => drop(slot.arriving.lock().take()),
            }
        };
        let found = slot.whole.get_or_try_init(find).await;
        slot.arriving.lock().take();
        let verified = found.ok()?.clone();
        self.arrivals.send_replace(());
        Some(File { verified, _served: slot })
    }

    /// Returns once the file is synced to this node's disk, or is known to have been [deleted on its way](super::pending).
    /// The ledger then records no copy that was begun before, just as if this one had been saved and erased.
    pub async fn save(&self, file: File) -> io::Result<()> {
        let (bell, hash) = (self.saved.clone(), file.verified.hash);
        let pending = self.pending.add(hash);
        if let Some(ledger) = &self.ledger
            && !self.has(hash).await
            && Box::pin(ledger.is_deleted(hash)).await.map_err(io::Error::other)?
        {
            return Ok(());
        }
        // Rung by the thread that saves, because the caller gives up if the file is condemned meanwhile.
        let save = move |disk: &Disk| {
            let saved = disk.save(&file.verified);
            drop(pending);
            bell.notify_one();
            saved
        };
        let saved = match timeout(SYNC_PATIENCE, self.turn_to_sync()).await {
            Ok(turn) => blocking(move || save(turn.disk())).await,
            Err(_) => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "the disk is busy, or has stopped answering"))
            }
        };
        saved.inspect_err(|error| tracing::warn!(%error, "cannot save a dataset"))
    }

    /// A `holder` keeps one draft of a file for each sender, so uploads of the same file must send it in turn.
    pub async fn turn_to_push(&self, hash: Digest, holder: SocketAddr) -> tokio::sync::OwnedMutexGuard<()> {
        let turns = self.slot(hash).pushes.lock().entry(holder).or_default().clone();
        turns.lock_owned().await
    }

    /// Fails if this node's disk is known to be too full for a file of this `size`.
    pub async fn check_room_for(&self, size: u64) -> io::Result<()> {
        let disk = self.disk.clone();
        tokio::select! {
            room = blocking(move || disk.check_room_for(size)) => room,
            () = self.disk.ailments.pulse.next_hang() => Ok(()),
        }
    }

    /// Whether this node's disk has a file with this name, sound or not.
    pub async fn has(&self, hash: Digest) -> bool {
        let disk = self.disk.clone();
        tokio::select! {
            has = blocking(move || disk.has(&hash)) => has,
            () = self.disk.ailments.pulse.next_hang() => false,
        }
    }

    /// Succeeds if the file is on this node's disk, sound and synced.
    pub async fn confirm(&self, hash: Digest) -> io::Result<()> {
        let turn = self.turn_to_sync().await;
        blocking(move || turn.disk().confirm(&hash)).await
    }

    async fn turn_to_sync(&self) -> Turn {
        let _place = self.syncs.clone().acquire_owned().await.expect("it is never closed");
        Turn { disk: self.disk.clone(), _place }
    }

    /// The bytes of a file, if it is whole and something here holds it.
    pub fn in_use(&self, hash: &Digest) -> Option<Content> {
        Some(self.slots.lock().get(hash)?.upgrade()?.whole.get()?.content.clone())
    }

    /// A count that grows while other nodes are fetching a file that is in use here.
    pub fn demand(&self, hash: &Digest) -> u64 {
        self.slots.lock().get(hash).and_then(Weak::upgrade).map_or(0, |slot| slot.asked.load(Relaxed))
    }

    /// A count that grows while this node is fetching a file.
    pub fn received(&self, hash: &Digest) -> u64 {
        self.slots.lock().get(hash).and_then(Weak::upgrade).map_or(0, |slot| slot.received.load(Relaxed))
    }

    fn slot(&self, hash: Digest) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        let usable = |slot: &Arc<Slot>| !slot.whole.get().is_some_and(|file| file.content.is_damaged());
        slots.get(&hash).and_then(Weak::upgrade).filter(usable).unwrap_or_else(|| {
            let slot = Arc::default();
            slots.retain(|_, slot| slot.strong_count() > 0);
            slots.insert(hash, Arc::downgrade(&slot));
            slot
        })
    }

    async fn find(&self, hash: Digest, size: u64, sources: &Sources) -> Option<Verified> {
        let disk = self.disk.clone();
        if let Some(file) = interruptible(move || disk.read(&hash)).await {
            return Some(file);
        }
        if sources.own_disk {
            self.doubt(hash);
        }
        let mut untried = sources.elders.iter().chain(&sources.others).copied();
        let answered = Notify::new();
        let mut downloads = FuturesUnordered::new();
        loop {
            // No more than two, or a network that is merely slow would be asked for ever more.
            if downloads.len() < 2
                && let Some(source) = untried.next()
            {
                let first = Chunk { hash, offset: 0, expected: sources.elders.contains(&source) };
                downloads.push(self.download(source, first, size, &answered));
            }
            let silence = async { while timeout(SECOND_SOURCE, answered.notified()).await.is_ok() {} };
            tokio::select! {
                ended = downloads.next() => if let Some(file) = ended? { return Some(file) },
                () = silence => {}
            }
        }
    }

    async fn download(
        &self,
        source: SocketAddr,
        mut next: Chunk,
        size: u64,
        answered: &Notify,
    ) -> Option<Verified> {
        let (slot, mut draft, mut progressed) = (self.slot(next.hash), self.draft(), Instant::now());
        while next.offset < size.min(LARGEST_FETCHED) {
            // A source takes a turn only once it has answered, or silent ones could hold them all.
            let _turn =
                if next.expected || next.offset == 0 { None } else { self.chunks.acquire().await.ok() };
            let Some(piece) = calls::ask(&self.endpoint, source, &next, CHUNK_TIMEOUT).await else {
                self.disk.ailments.note_silence();
                return None;
            };
            match piece {
                Piece::Here(piece) if !piece.is_empty() => {
                    slot.received.fetch_add(1, Relaxed);
                    next.offset += piece.len() as u64;
                    let appended = blocking(move || draft.append(&piece).map(|()| draft)).await;
                    draft =
                        appended.inspect_err(|error| tracing::warn!(%error, "no room for a dataset")).ok()?;
                    *slot.arriving.lock() = Some(draft.content().clone());
                    self.arrivals.send_replace(());
                    progressed = Instant::now();
                }
                Piece::Coming if progressed.elapsed() < PARENT_PATIENCE => {}
                _ if next.expected => return None,
                _ => break,
            }
            answered.notify_one();
        }
        let file = blocking(move || draft.finish()).await;
        if file.hash != next.hash {
            let endpoint = self.endpoint.clone();
            tokio::spawn(
                async move { calls::ask(&endpoint, source, &Doubt(next.hash), CHUNK_TIMEOUT).await },
            );
            return None;
        }
        tracing::debug!(size, %source, "fetched a file");
        Some(file)
    }

    /// Some bytes of a file, to be sent to a node that has not asked. They count as [demand](Self::demand).
    pub async fn chunk(self: Arc<Self>, hash: Digest, offset: u64) -> Option<Bytes> {
        let piece = self.piece(Chunk { hash, offset, expected: false }).await;
        if let Piece::Here(bytes) = piece { Some(bytes) } else { None }
    }

    async fn piece(self: Arc<Self>, Chunk { hash, offset, expected }: Chunk) -> Piece {
        let slot = || self.slots.lock().get(&hash).and_then(Weak::upgrade);
        slot().inspect(|slot| _ = slot.asked.fetch_add(1, Relaxed));
        let (mut arrivals, deadline) = (self.arrivals.subscribe(), Instant::now() + HOLD);
        loop {
            let at_hand = slot().and_then(|slot| match slot.whole.get() {
                Some(file) => Some(file.content.clone()),
                None => slot.arriving.lock().clone().filter(|_| expected),
            });
            let disk = self.disk.clone();
            let read = move || {
                at_hand.map_or_else(
                    || disk.chunk(&hash, offset, calls::CHUNK),
                    |content| content.chunk(offset, calls::CHUNK),
                )
            };
            match blocking(read).await {
                Ok(piece) if !piece.is_empty() => return Piece::Here(piece.into()),
                _ if !expected => return Piece::Missing,
                _ if timeout_at(deadline, arrivals.changed()).await.is_ok() && Instant::now() < deadline => {}
                _ => return if slot().is_some() { Piece::Coming } else { Piece::Missing },
            }
        }
    }
}

pub(super) fn no_copy() -> api::Error {
    let message = "no copy of the dataset can be reached; bring back a node that held it, or upload it again";
    api::Error::new(api::Code::Unavailable, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn node(folder: &tempfile::TempDir, name: &str) -> (Arc<Files>, SocketAddr) {
        let secret = transport::Secret::new("a secret of the test cluster").unwrap();
        let endpoint = Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret).await.unwrap();
        let address = endpoint.me().address;
        let account = Account::new(crate::Budget::new(1 << 30, None).unwrap(), 1);
        (Files::start(endpoint, Disk::open(folder.path().join(name)), account, None).0, address)
    }

    #[tokio::test]
    async fn a_fetch_passes_over_empty_and_damaged_holders() {
        let folder = tempfile::tempdir().unwrap();
        let bytes: Bytes = (0..5 * calls::CHUNK / 2).map(|i| (i % 251) as u8).collect();
        let (file, size) = (Verified::of(&bytes), bytes.len() as u64);
        let hash = file.hash;
        let (_empty, empty) = node(&folder, "empty").await;
        let (damaged_files, damaged) = node(&folder, "damaged").await;
        damaged_files.disk.save(&file).unwrap();
        let path = folder.path().join("damaged").join(blake3::Hash::from(hash).to_hex().as_str());
        std::fs::write(path, vec![0; bytes.len()]).unwrap();
        let (sound_files, sound) = node(&folder, "sound").await;
        sound_files.disk.save(&Verified::of(&bytes)).unwrap();

        let (files, _) = node(&folder, "asker").await;
        let mut sources = Sources { others: vec![empty, damaged], ..Sources::default() };
        assert!(files.obtain(hash, size, &sources).await.is_none());
        sources.others.push(sound);
        let fetched = files.obtain(hash, size, &sources).await.unwrap().verified;
        assert!(io::Read::bytes(fetched.reader()).map(Result::unwrap).eq(bytes));
    }

    #[tokio::test]
    async fn a_second_source_is_asked_while_the_first_is_silent() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = Bytes::from_static(b"x,y,value");
        let (first_files, first) = node(&folder, "first").await;
        let (second_files, second) = node(&folder, "second").await;
        // The first answers only once the second has been asked, and the second never does.
        let (asked, file) = (Arc::new(Notify::new()), bytes.clone());
        let heard = asked.clone();
        calls::answer(&second_files.endpoint, move |_: Chunk| {
            asked.notify_one();
            std::future::pending()
        });
        calls::answer(&first_files.endpoint, move |_: Chunk| {
            let (heard, file) = (heard.clone(), file.clone());
            async move {
                heard.notified().await;
                Piece::Here(file)
            }
        });
        let (files, _) = node(&folder, "asker").await;
        let sources = Sources { elders: vec![first], others: vec![second], own_disk: false };
        assert!(files.obtain(Verified::of(&bytes).hash, bytes.len() as u64, &sources).await.is_some());
    }
}
