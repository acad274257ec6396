//! Datasets on a node: uploads, the copies that the ledger asks for, and a cache of parsed ones.

mod disk;
mod files;
mod spread;
mod sweep;
mod upload;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use ledger::{Dataset, Digest, Ledger};
use likelihood::Problem;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use transport::{Endpoint, Peer};

pub use files::LARGEST_FILE;
use files::{File, Files};
use spread::Sources;
pub(super) use sweep::keep_sweeping;

use super::blocking;
use crate::api::{self, Code};

/// What the cache may hold beside its newest entry.
const CACHE_BYTES: usize = 192 << 20;
/// A parsed site, with an ordering for each method and the multiscale method's rotations.
const BYTES_PER_SITE: usize = 384;

struct Cached {
    /// Kept for the rest of the gang, even if this node's disk is full.
    file: File,
    problem: Arc<Problem>,
}

pub struct Datasets {
    ledger: Ledger,
    endpoint: Endpoint,
    files: Arc<Files>,
    /// Most recently used first.
    cache: Mutex<VecDeque<Cached>>,
    /// A parse may inflate its file many times over, so few run at once.
    parsers: Arc<Semaphore>,
}

impl Datasets {
    pub fn open(folder: PathBuf, ledger: Ledger, endpoint: Endpoint) -> Self {
        let files = Files::start(endpoint.clone(), disk::Disk::open(folder), ledger.disk());
        Self { ledger, endpoint, files, cache: Mutex::default(), parsers: Arc::new(Semaphore::new(2)) }
    }

    /// The parsed dataset, if it is at hand.
    pub fn cached(&self, hash: &Digest) -> Option<Arc<Problem>> {
        let mut cache = self.cache.lock();
        let place = cache.iter().position(|cached| cached.file.hash == *hash)?;
        cache.make_contiguous()[..=place].rotate_right(1);
        Some(cache[0].problem.clone())
    }

    /// The parsed dataset, fetched if need be along with the rest of `gang`.
    pub async fn load(&self, dataset: &Dataset, gang: &[Peer]) -> Result<Arc<Problem>, api::Error> {
        if let Some(problem) = self.cached(&dataset.hash) {
            return Ok(problem);
        }
        let file = self.obtain(dataset, gang).await?;
        let problem = self.parse(file.clone()).await?;
        // This copy only spares a later fetch, so nothing waits for it.
        let files = self.files.clone();
        tokio::spawn(async move { files.save(file).await });
        Ok(problem)
    }

    /// Becomes one of the dataset's holders.
    pub async fn hold(&self, dataset: &Dataset) -> Result<(), api::Error> {
        let file = self.obtain(dataset, &[]).await?;
        self.files.save(file).await.map_err(|error| api::Error::new(Code::Unavailable, error))?;
        Ok(self.ledger.holds(dataset.hash, dataset.era).await?)
    }

    async fn obtain(&self, dataset: &Dataset, gang: &[Peer]) -> Result<File, api::Error> {
        let sources = Sources::new(self.endpoint.me(), &dataset.sources, gang);
        self.files.obtain(dataset.hash, dataset.size, &sources).await.ok_or_else(|| {
            let message =
                "no copy of the dataset can be reached; bring back a node that held it, or upload it again";
            api::Error::new(Code::Unavailable, message)
        })
    }

    async fn parse(&self, file: File) -> Result<Arc<Problem>, api::Error> {
        let permit = self.parsers.clone().acquire_owned().await;
        if let Some(problem) = self.cached(&file.hash) {
            return Ok(problem);
        }
        let bytes = file.bytes.clone();
        let parsed = blocking(move || {
            let _permit = permit;
            geometry::Dataset::from_csv(&bytes).map(Problem::new)
        });
        let problem = Arc::new(parsed.await.map_err(api::invalid)?);

        let mut cache = self.cache.lock();
        let mut bytes = 0;
        cache.retain(|cached| {
            bytes += cached.file.bytes.len() + BYTES_PER_SITE * cached.problem.dataset().len().max(1024);
            bytes <= CACHE_BYTES && cached.file.hash != file.hash
        });
        cache.push_front(Cached { file, problem: problem.clone() });
        Ok(problem)
    }
}
