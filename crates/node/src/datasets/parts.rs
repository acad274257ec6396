//! Downloads. A file is sent in parts, and each part is verified as it is read, on whichever node has a sound copy.
//!
//! The ledger has only the hash of a whole file. So a node goes through its copy once, to check that and to note a
//! checksum of each part. After that a piece of the file costs only its own length.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Dataset, Digest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::Endpoint;

use super::disk::Disk;
use super::files::{CHUNK_TIMEOUT, Files, HOLD, SECOND_SOURCE, no_copy};
use super::spread::Sources;
use crate::blocking;
use crate::calls::{self, Question, Service};

/// The length of every part of a file but its last.
pub const PART: usize = 128 << 10;
/// Files whose checksums are kept. Those that were read longest ago are forgotten first.
const MOST_FILES: usize = 64;
/// Parts that are hashed in one go. A reader that hangs up ends the work there, and the next goes on with it.
const STEP: usize = 64;
/// How often a node that is still going through its copy is asked again. Each time it works for a [`HOLD`].
const MOST_HOLDS: usize = 600;

/// The checksums of a file's parts, as far as they have been noted.
#[derive(Default)]
struct Checksums {
    of_parts: Vec<u64>,
    /// Has taken those parts.
    hasher: blake3::Hasher,
    /// They are all the parts, and together they had the file's hash.
    are_trusted: bool,
}

type SharedChecksums = Arc<tokio::sync::Mutex<Checksums>>;

impl Checksums {
    /// It blocks.
    fn advance(&mut self, disk: &Disk, hash: &Digest) -> io::Result<()> {
        for _ in 0..STEP {
            let part = disk.chunk(hash, self.hasher.count(), PART)?;
            self.hasher.update(&part);
            self.of_parts.push(checksum(&part));
            if part.len() < PART {
                self.are_trusted = self.hasher.finalize() == *hash;
                if !self.are_trusted {
                    *self = Self::default();
                    return Err(io::ErrorKind::InvalidData.into());
                }
                break;
            }
        }
        Ok(())
    }
}

fn checksum(part: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(part).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Part {
    hash: Digest,
    number: u64,
}

#[derive(Serialize, Deserialize)]
enum Found {
    Sound(Bytes),
    /// The node is still going through its copy.
    NotYet,
    Nothing,
}

impl Question for Part {
    const SERVICE: Service = Service::Part;
    type Answer = Found;
}

/// Reads verified parts, for this node's clients and for other nodes.
pub struct Parts {
    endpoint: Endpoint,
    files: Arc<Files>,
    /// The most recently used first.
    checksums: Mutex<VecDeque<(Digest, SharedChecksums)>>,
}

impl Parts {
    pub fn start(endpoint: Endpoint, files: Arc<Files>) -> Arc<Self> {
        let parts = Arc::new(Self { endpoint, files, checksums: Mutex::default() });
        let this = parts.clone();
        calls::answer(&parts.endpoint, move |part: Part| {
            let this = this.clone();
            async move {
                let read = timeout(HOLD, this.read_here(part, true)).await;
                read.map_or(Found::NotYet, |read| read.map_or(Found::Nothing, Found::Sound))
            }
        });
        parts
    }

    pub fn download(self: &Arc<Self>, dataset: &Dataset) -> Download {
        let me = self.endpoint.me();
        let download = |file: &Dataset| {
            let Sources { own_disk, mut others, .. } = Sources::new(me, &file.sources, &[]);
            others.insert(0, me.address);
            others.sort_by_key(|&source| file.unsound.iter().any(|peer| peer.address == source));
            OfFile { parts: self.clone(), hash: file.hash, size: file.size, sources: others, own_disk }
        };
        Download(dataset.files().iter().map(download).collect())
    }

    /// A holder that cannot read the part has its copy checked.
    async fn read_here(&self, part: Part, is_holder: bool) -> Option<Bytes> {
        let read = self.read_from_disk(part).await;
        if read.is_none() && is_holder {
            self.files.doubt(part.hash);
        }
        read
    }

    async fn read_from_disk(&self, Part { hash, number }: Part) -> Option<Bytes> {
        let checksums = self.checksums_of(hash);
        loop {
            let (mut noted, disk) = (checksums.clone().lock_owned().await, self.files.disk().clone());
            if noted.are_trusted {
                let expected = *noted.of_parts.get(number as usize)?;
                drop(noted);
                let read = move || disk.chunk(&hash, number * PART as u64, PART).ok();
                return blocking(move || read().filter(|part| checksum(part) == expected))
                    .await
                    .map(Bytes::from);
            }
            blocking(move || noted.advance(&disk, &hash)).await.ok()?;
        }
    }

    fn checksums_of(&self, hash: Digest) -> SharedChecksums {
        let mut all = self.checksums.lock();
        let known = all.iter().position(|entry| entry.0 == hash).and_then(|place| all.remove(place));
        all.push_front(known.unwrap_or_else(|| (hash, Arc::default())));
        all.truncate(MOST_FILES);
        all[0].1.clone()
    }
}

/// One client's reading of a dataset's files, one after another.
pub struct Download(Vec<OfFile>);

impl Download {
    /// The bytes from `offset`, which is within the dataset, to the end of their part.
    pub async fn read(&mut self, mut offset: u64) -> Result<Bytes, api::Error> {
        for file in &mut self.0 {
            match offset.checked_sub(file.size) {
                Some(beyond) => offset = beyond,
                None => return file.read(offset).await,
            }
        }
        Err(no_copy())
    }
}

struct OfFile {
    parts: Arc<Parts>,
    hash: Digest,
    size: u64,
    /// This node and the holders, in the order in which they are tried.
    sources: Vec<SocketAddr>,
    own_disk: bool,
}

impl OfFile {
    async fn read(&mut self, offset: u64) -> Result<Bytes, api::Error> {
        let part = Part { hash: self.hash, number: offset / PART as u64 };
        let (place, bytes) = self.find(part).await.ok_or_else(no_copy)?;
        self.sources.rotate_left(place);
        Ok(bytes.slice(offset as usize % PART..))
    }

    /// Also returns the place of the source that had it. A second is asked while the first is slow.
    async fn find(&self, part: Part) -> Option<(usize, Bytes)> {
        let (mut untried, mut asked) = (0..self.sources.len(), FuturesUnordered::new());
        loop {
            if asked.len() < 2
                && let Some(place) = untried.next()
            {
                asked.push(async move { Some((place, self.ask(self.sources[place], part).await?)) });
            }
            if let Ok(ended) = timeout(SECOND_SOURCE, asked.next()).await
                && let Some(found) = ended?
            {
                return Some(found);
            }
        }
    }

    async fn ask(&self, source: SocketAddr, part: Part) -> Option<Bytes> {
        if source == self.parts.endpoint.me().address {
            return self.parts.read_here(part, self.own_disk).await;
        }
        for _ in 0..MOST_HOLDS {
            match calls::ask(&self.parts.endpoint, source, &part, CHUNK_TIMEOUT).await? {
                Found::Sound(bytes) => return Some(bytes),
                Found::NotYet => {}
                Found::Nothing => break,
            }
        }
        None
    }
}
