//! Getting a dataset ready to compute on, from the cache, the disk or another node.

use std::path::PathBuf;
use std::sync::Arc;

use ledger::{Dataset, Digest, Ledger};
use likelihood::Problem;
use parking_lot::Mutex;
use transport::{Endpoint, Peer};

use super::cache::Cache;
use super::disk::Disk;
use super::files::{File, Files};
use super::spread::Sources;
use crate::api::{self, Code};
use crate::node::shares::Shares;

/// Where the files are, in a data folder and in a backup.
pub const FOLDER: &str = "datasets";
/// A parse may inflate its file many times over, so few run at once. One analyst may have two of these.
const SCANS: u64 = 3;

pub struct Datasets {
    pub(super) ledger: Ledger,
    pub(super) endpoint: Endpoint,
    pub(super) files: Arc<Files>,
    pub(super) cache: Mutex<Cache>,
    /// Turns at reading through a whole dataset.
    scans: Shares,
}

impl Datasets {
    pub fn open(folder: PathBuf, ledger: Ledger, endpoint: Endpoint) -> Self {
        let files = Files::start(endpoint.clone(), Disk::open(folder), ledger.disk());
        Self { ledger, endpoint, files, cache: Mutex::default(), scans: Shares::new(SCANS) }
    }

    /// The parsed dataset, if it is at hand.
    pub fn cached(&self, hash: &Digest) -> Option<Arc<Problem>> {
        self.cache.lock().get(hash)
    }

    /// The parsed dataset, fetched if need be along with the rest of `gang`.
    pub async fn load(&self, dataset: &Dataset, gang: &[Peer]) -> Result<Arc<Problem>, api::Error> {
        if let Some(problem) = self.cached(&dataset.hash) {
            return Ok(problem);
        }
        let file = self.obtain(dataset, gang).await?;
        let problem = self.parse(&dataset.owner, file.clone()).await?;
        // This copy only spares a later fetch, so nothing waits for it.
        let files = self.files.clone();
        tokio::spawn(async move { files.save(file).await });
        Ok(problem)
    }

    /// The dataset's file, fetched if need be.
    pub async fn read(&self, dataset: &Dataset) -> Result<bytes::Bytes, api::Error> {
        Ok(self.obtain(dataset, &[]).await?.bytes)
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

    /// Runs `work`, which reads through a dataset, on another thread and in `owner`'s turn.
    pub async fn scan<T: Send + 'static>(&self, owner: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.scans.take(owner, 1).await.hold_during(work).await
    }

    pub(super) async fn parse(&self, owner: &str, file: File) -> Result<Arc<Problem>, api::Error> {
        let turn = self.scans.take(owner, 1).await;
        if let Some(problem) = self.cached(&file.hash) {
            return Ok(problem);
        }
        let bytes = file.bytes.clone();
        let parsed = turn.hold_during(move || geometry::Dataset::from_csv(&bytes).map(Problem::new));
        let problem = Arc::new(parsed.await.map_err(api::invalid)?);
        self.cache.lock().insert(owner, file, problem.clone());
        Ok(problem)
    }
}
