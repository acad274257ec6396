//! Dataset files across the cluster: serving them in chunks, fetching them, and saving them on request.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Digest, DiskId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, OnceCell, watch};
use tokio::time::{Instant, timeout};
use transport::Endpoint;

use super::disk::{Disk, digest};
use super::spread::Sources;
use crate::node::blocking;
use crate::node::calls::{self, Question, Service};

/// The most bytes in a dataset's file.
pub const LARGEST_FILE: usize = 256 << 20;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a parent holds a request for a file that it does not have yet.
const HOLD: Duration = Duration::from_secs(1);
/// After this long without an answer a second source is asked.
const SECOND_SOURCE: Duration = Duration::from_millis(1500);
/// How long a child waits for its parent's own fetch.
const PARENT_PATIENCE: Duration = Duration::from_secs(20);

/// A file whose hash was checked. Other nodes can fetch it from memory for as long as a clone lives.
#[derive(Clone)]
pub struct File {
    pub hash: Digest,
    pub bytes: Bytes,
    _served: Arc<OnceCell<Bytes>>,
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

/// Fetch a file from `from` and sync it.
#[derive(Serialize, Deserialize)]
pub struct Keep {
    pub hash: Digest,
    pub size: u64,
    pub from: SocketAddr,
}

impl Question for Keep {
    const SERVICE: Service = Service::Keep;
    type Answer = Result<DiskId, String>;
}

pub struct Files {
    endpoint: Endpoint,
    disk: Disk,
    /// Files in use, or being fetched while their cells are empty. Callers share one fetch.
    in_memory: Mutex<HashMap<Digest, Weak<OnceCell<Bytes>>>>,
    arrivals: watch::Sender<()>,
}

impl Files {
    pub fn start(endpoint: Endpoint, disk: Disk, disk_id: DiskId) -> Arc<Self> {
        let files =
            Arc::new(Self { endpoint, disk, in_memory: Mutex::default(), arrivals: watch::Sender::new(()) });
        let this = files.clone();
        calls::answer(&files.endpoint, move |chunk: Chunk| this.clone().piece(chunk));
        let this = files.clone();
        calls::answer(&files.endpoint, move |Keep { hash, size, from }| {
            let this = this.clone();
            async move {
                let sources = Sources { elders: Vec::new(), others: vec![from] };
                let file = this.obtain(hash, size, &sources).await.ok_or("the transfer failed")?;
                this.save(file).await.map(|()| disk_id).map_err(|error| error.to_string())
            }
        });
        files
    }

    pub fn disk(&self) -> &Disk {
        &self.disk
    }

    /// Takes in a file that a client sent.
    pub async fn adopt(&self, bytes: Bytes) -> File {
        let (hash, bytes) = blocking(move || (digest(&bytes), bytes)).await;
        let cell = self.cell(hash);
        let bytes = cell.get_or_init(async || bytes).await.clone();
        self.arrivals.send_replace(());
        File { hash, bytes, _served: cell }
    }

    /// Finds a file in memory, on disk, or on another node. Each source is tried once.
    pub async fn obtain(&self, hash: Digest, size: u64, sources: &Sources) -> Option<File> {
        let cell = self.cell(hash);
        let found = cell.get_or_try_init(async || self.find(hash, size, sources).await.ok_or(())).await;
        let bytes = found.ok()?.clone();
        self.arrivals.send_replace(());
        Some(File { hash, bytes, _served: cell })
    }

    /// Returns once the file is synced to this node's disk.
    pub async fn save(&self, file: File) -> io::Result<()> {
        let disk = self.disk.clone();
        let saved = blocking(move || disk.save(&file.hash, &file.bytes)).await;
        saved.inspect_err(|error| tracing::warn!(%error, "cannot save a dataset"))
    }

    fn cell(&self, hash: Digest) -> Arc<OnceCell<Bytes>> {
        let mut in_memory = self.in_memory.lock();
        in_memory.get(&hash).and_then(Weak::upgrade).unwrap_or_else(|| {
            let cell = Arc::default();
            in_memory.retain(|_, cell| cell.strong_count() > 0);
            in_memory.insert(hash, Arc::downgrade(&cell));
            cell
        })
    }

    async fn find(&self, hash: Digest, size: u64, sources: &Sources) -> Option<Bytes> {
        let disk = self.disk.clone();
        if let Some(bytes) = blocking(move || disk.read(&hash)).await {
            return Some(bytes);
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
                ended = downloads.next() => if let Some(bytes) = ended? { return Some(bytes) },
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
    ) -> Option<Bytes> {
        let started = Instant::now();
        let size = size.min(LARGEST_FILE as u64);
        let mut file = Vec::with_capacity(size as usize);
        while next.offset < size {
            match calls::ask(&self.endpoint, source, &next, CHUNK_TIMEOUT).await? {
                Piece::Here(piece) if !piece.is_empty() => file.extend_from_slice(&piece),
                Piece::Coming if started.elapsed() < PARENT_PATIENCE => {}
                _ => return None,
            }
            answered.notify_one();
            next.offset = file.len() as u64;
        }
        tracing::info!(size, %source, "fetched a dataset");
        blocking(move || (digest(&file) == next.hash).then(|| file.into())).await
    }

    async fn piece(self: Arc<Self>, Chunk { hash, offset, expected }: Chunk) -> Piece {
        let cell = || self.in_memory.lock().get(&hash).and_then(Weak::upgrade);
        let from_memory = || Some(calls::chunk_of(cell()?.get()?, offset));
        if let Some(piece) = from_memory() {
            return Piece::Here(piece);
        }
        let disk = self.disk.clone();
        if let Ok(piece) = blocking(move || disk.chunk(&hash, offset)).await {
            return Piece::Here(piece);
        }
        if !expected {
            return Piece::Missing;
        }
        let mut arrivals = self.arrivals.subscribe();
        drop(timeout(HOLD, arrivals.wait_for(|()| from_memory().is_some())).await);
        match from_memory() {
            Some(piece) => Piece::Here(piece),
            None if cell().is_some() => Piece::Coming,
            None => Piece::Missing,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn node(folder: &tempfile::TempDir, name: &str) -> (Arc<Files>, SocketAddr) {
        let secret = transport::Secret::new("a secret of the test cluster").unwrap();
        let endpoint = Endpoint::bind(([127, 0, 0, 1], 0).into(), None, secret).await.unwrap();
        let address = endpoint.me().address;
        (Files::start(endpoint, Disk::open(folder.path().join(name)), 0), address)
    }

    #[tokio::test]
    async fn a_fetch_passes_over_empty_and_damaged_holders() {
        let folder = tempfile::tempdir().unwrap();
        let bytes: Bytes = (0..5 * calls::CHUNK / 2).map(|i| (i % 251) as u8).collect();
        let (hash, size) = (digest(&bytes), bytes.len() as u64);
        let (_empty, empty) = node(&folder, "empty").await;
        let (damaged_files, damaged) = node(&folder, "damaged").await;
        damaged_files.disk.save(&hash, &vec![0; bytes.len()]).unwrap();
        let (sound_files, sound) = node(&folder, "sound").await;
        sound_files.disk.save(&hash, &bytes).unwrap();

        let (files, _) = node(&folder, "asker").await;
        let mut sources = Sources { elders: Vec::new(), others: vec![empty, damaged] };
        assert!(files.obtain(hash, size, &sources).await.is_none());
        sources.others.push(sound);
        assert!(files.obtain(hash, size, &sources).await.unwrap().bytes == bytes);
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
        let sources = Sources { elders: vec![first], others: vec![second] };
        assert!(files.obtain(digest(&bytes), bytes.len() as u64, &sources).await.is_some());
    }
}
