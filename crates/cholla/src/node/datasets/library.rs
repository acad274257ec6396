//! Getting a dataset ready to compute on, from the cache, the disk or another node.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use ledger::{Dataset, Digest, Ledger};
use likelihood::Problem;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc};
use transport::{Endpoint, Peer};

use super::cache::Cache;
use super::content::Verified;
use super::disk::Disk;
use super::files::{File, Files};
use super::spread::Sources;
use crate::api::{self, Code};
use crate::node::blocking;
use crate::node::shares::Shares;

/// Where the files are, in a data folder and in a backup.
pub const FOLDER: &str = "datasets";
/// A parse may inflate its file many times over, so few run at once. One analyst may have two of these.
const SCANS: u64 = 3;
/// A parse of more rows than this takes two.
const ROWS_A_SCAN: usize = 4_000_000;
/// The most that a row takes while it is parsed.
const PARSE_BYTES_A_ROW: u64 = 96;
/// Copies that are checked or fetched at once. A restarted node is asked to check all of its own.
const COPIES_AT_ONCE: usize = 4;

pub struct Datasets {
    pub(super) ledger: Ledger,
    pub(super) endpoint: Endpoint,
    pub(super) files: Arc<Files>,
    pub(super) cache: Mutex<Cache>,
    /// For the scrub, which takes it.
    pub(super) doubted: Mutex<Option<mpsc::Receiver<Digest>>>,
    pub(super) damage_found: AtomicU64,
    copying: Semaphore,
    /// Turns at reading through a whole dataset.
    scans: Shares,
    /// The node's `--memory`.
    memory: u64,
}

impl Datasets {
    pub fn open(folder: PathBuf, ledger: Ledger, endpoint: Endpoint, memory: u64) -> Self {
        let (files, doubted) = Files::start(endpoint.clone(), Disk::open(folder), ledger.disk());
        Self {
            ledger,
            endpoint,
            files,
            cache: Mutex::default(),
            doubted: Mutex::new(Some(doubted)),
            damage_found: AtomicU64::new(0),
            copying: Semaphore::new(COPIES_AT_ONCE),
            scans: Shares::new(SCANS),
            memory,
        }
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
        self.check_memory(dataset)?;
        let file = self.obtain(dataset, gang).await?;
        let problem = self.parse(dataset, file.clone()).await?;
        // This copy only spares a later fetch, so nothing waits for it.
        let files = self.files.clone();
        tokio::spawn(async move { files.save(file).await });
        Ok(problem)
    }

    /// The dataset's file, fetched if need be.
    pub async fn read(&self, dataset: &Dataset) -> Result<Verified, api::Error> {
        Ok(self.obtain(dataset, &[]).await?.verified)
    }

    /// Becomes one of the dataset's holders, or makes sure that it still is one.
    pub async fn hold(&self, dataset: &Dataset) -> Result<(), api::Error> {
        let _turn = self.copying.acquire().await;
        let (disk, hash, me) = (self.files.disk().clone(), dataset.hash, self.endpoint.me());
        if let Err(error) = blocking(move || disk.confirm(&hash)).await {
            if dataset.sources.contains(&me) && !dataset.unsound.contains(&me) {
                self.report_damage(hash, &error).await?;
            }
            let sources = Sources { own_disk: false, ..Sources::new(me, &dataset.sources, &[]) };
            let file = self.obtain_from(dataset, &sources).await?;
            self.files.save(file).await.map_err(|error| api::Error::new(Code::Unavailable, error))?;
        }
        Ok(self.ledger.holds(dataset.hash, dataset.era).await?)
    }

    async fn obtain(&self, dataset: &Dataset, gang: &[Peer]) -> Result<File, api::Error> {
        self.obtain_from(dataset, &Sources::new(self.endpoint.me(), &dataset.sources, gang)).await
    }

    async fn obtain_from(&self, dataset: &Dataset, sources: &Sources) -> Result<File, api::Error> {
        self.files.obtain(dataset.hash, dataset.size, sources).await.ok_or_else(|| {
            let message =
                "no copy of the dataset can be reached; bring back a node that held it, or upload it again";
            api::Error::new(Code::Unavailable, message)
        })
    }

    /// Runs `work`, which reads through a dataset, on another thread and in `owner`'s turn.
    pub async fn scan<T: Send + 'static>(&self, owner: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.scans.take(owner, 1).await.hold_during(work).await
    }

    fn check_memory(&self, dataset: &Dataset) -> Result<(), api::Error> {
        let needed = PARSE_BYTES_A_ROW * dataset.n as u64;
        // The node sets enough aside for smaller ones.
        if dataset.n <= ROWS_A_SCAN || needed <= self.memory {
            return Ok(());
        }
        let (rows, needed, memory) = (dataset.n, needed >> 20, self.memory >> 20);
        let message = format!(
            "reading {rows} rows takes {needed} MiB on each node, and one has only {memory} MiB; use larger nodes or fewer sites"
        );
        Err(api::Error::new(Code::TooLarge, message))
    }

    async fn parse(&self, dataset: &Dataset, file: File) -> Result<Arc<Problem>, api::Error> {
        let scans = if dataset.n > ROWS_A_SCAN { 2 } else { 1 };
        let turn = self.scans.take(&dataset.owner, scans).await;
        if let Some(problem) = self.cached(&dataset.hash) {
            return Ok(problem);
        }
        self.cache.lock().make_room();
        let source = Arc::new(file.verified.clone());
        let parsed = turn.hold_during(move || geometry::Dataset::read(source).map(Problem::new)).await;
        let problem = Arc::new(parsed.map_err(|error| match error {
            // It was whole when it was uploaded, so this node's copy is to blame. The next try fetches another.
            geometry::DataError::Damaged { .. } => api::Error::new(Code::Unavailable, error),
            _ => api::invalid(error),
        })?);
        self.cache.lock().insert(&dataset.owner, file, problem.clone());
        Ok(problem)
    }
}
