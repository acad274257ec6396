//! Getting a dataset ready to compute on, from the cache, the disk or another node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledger::{Dataset, Digest, Ledger};
use likelihood::Problem;
use parking_lot::Mutex;
use tile::Intact;
use tokio::sync::mpsc;
use transport::{Endpoint, Peer};

use super::Allotment;
use super::ailments::Ailments;
use super::askers::Askers;
use super::cache::{Cache, Lease, Origin};
use super::content::{FILES, Verified};
use super::disk::Disk;
use super::files::{File, Files, Named};
use super::findings::Findings;
use super::guarantor::Guarantee;
use super::parts::{Download, Parts};
use super::repairs::Repairs;
use super::rows::Rows;
use super::spread::Sources;
use super::stored::{Stored, Uses};
use super::typed::TypedForms;
use super::view::View;
use crate::blocking;
use crate::memory::Account;
use crate::shares::Shares;

/// Where the files are, in a data folder and in a backup.
pub const FOLDER: &str = ledger::DATASETS_FOLDER;
/// Threads that read or prepare datasets, beyond one for each worker. An analyst may have one more than the workers,
/// so the system shares the cores about evenly between the analysts, and a long reading holds up only its owner.
const FURTHER_SCANS: u64 = 16;
/// How often work that waits for memory looks whether files have taken it.
const GLANCE: Duration = Duration::from_secs(1);

pub struct Datasets {
    pub(super) ledger: Ledger,
    pub(super) endpoint: Endpoint,
    pub(super) files: Arc<Files>,
    pub(super) cache: Arc<Cache>,
    pub(super) forms: Arc<TypedForms>,
    /// The handles that are in use.
    rows: Mutex<Vec<Weak<Rows>>>,
    /// Likewise.
    pub(super) stored: Mutex<Vec<Weak<Stored>>>,
    pub(super) uses: Uses,
    pub(super) threads: usize,
    /// For the scrub, which takes it.
    pub(super) doubted: Mutex<Option<mpsc::Receiver<Digest>>>,
    pub(super) damage_found: AtomicU64,
    parts: Arc<Parts>,
    pub(super) repairs: Repairs,
    /// Turns at going through a whole dataset.
    scans: Shares,
    /// The same for uploads and downloads. Work that holds memory of the runs' must not queue behind those.
    pub(super) transfers: Shares,
    pub(super) account: Arc<Account>,
    /// For the sweep, which takes them.
    pub(super) first_findings: Mutex<Findings>,
    pub(super) askers: Arc<Askers>,
    pub(super) guarantee: Guarantee,
    pub(super) set_aside: Mutex<Option<api::SetAside>>,
}

impl Datasets {
    pub fn open(
        folder: PathBuf,
        ledger: Ledger,
        endpoint: Endpoint,
        account: Arc<Account>,
        threads: usize,
    ) -> Self {
        let repairs = Repairs::new(&folder, ledger.has_a_new_folder());
        let own = ledger.clone();
        let disk = Disk::open(folder).leaving_room().noting(move || own.lineage());
        let findings = Findings::at_start(&disk);
        let guarantee = Guarantee::serve(&endpoint, &ledger, &findings);
        let (first_findings, askers) = (findings.into(), Askers::serve(&endpoint));
        let (files, doubted) = Files::start(endpoint.clone(), disk, account.clone(), Some(ledger.clone()));
        let forms = TypedForms::start(endpoint.clone(), files.clone());
        super::copies::serve(&endpoint, files.clone(), forms.clone(), ledger.clone());
        let cache = Arc::new(Cache::new(account.budget.work / 4));
        account.add_cache(&cache);
        let uses = Uses::start(&endpoint);
        super::lengths::serve(&endpoint, uses.clone());
        Self {
            stored: Mutex::default(),
            uses,
            threads,
            parts: Parts::start(endpoint.clone(), files.clone()),
            ledger,
            endpoint,
            files,
            forms,
            rows: Mutex::default(),
            cache,
            doubted: Mutex::new(Some(doubted)),
            damage_found: AtomicU64::new(0),
            repairs,
            first_findings,
            askers,
            guarantee,
            set_aside: Mutex::default(),
            transfers: Shares::with_limit(threads as u64 + FURTHER_SCANS, threads as u64 + 1),
            scans: Shares::with_limit(threads as u64 + FURTHER_SCANS, threads as u64 + 1),
            account,
        }
    }

    #[cfg(simulated)]
    pub async fn save_spare(&self, file: Verified) -> std::io::Result<()> {
        self.files.save(self.files.adopt(file).await).await
    }

    pub fn is_cached(&self, hash: &Digest) -> bool {
        self.cache.hashes().contains(hash)
    }

    /// The most sites of any one dataset that have been in this node's memory for evaluations.
    pub fn peak_sites(&self) -> usize {
        self.cache.peak_sites()
    }

    /// The dataset's rows, fetched if need be along with the rest of `gang`.
    pub async fn obtain(&self, dataset: &Dataset, gang: &[Peer]) -> Result<Arc<Rows>, api::Error> {
        let rows = self.rows(dataset);
        rows.fetch(&self.forms, dataset, (self.endpoint.me(), gang), &[]).await.map(|()| rows.clone())
    }

    /// Lets other nodes fetch a file that is not in the ledger, for as long as it is held.
    pub async fn publish(&self, file: Verified) -> File {
        self.files.adopt(file).await
    }

    /// Fetches such a file from one of its `holders`, or through the rest of a `gang` that is fetching it too.
    pub async fn fetch(&self, (hash, size): Named, holders: &[SocketAddr], gang: &[Peer]) -> Option<File> {
        let mut sources = Sources::new(self.endpoint.me(), &[], gang);
        sources.others.splice(..0, holders.iter().copied());
        self.files.obtain(hash, size, &sources).await
    }

    /// The handle that is already in use, or else a new one.
    fn rows(&self, dataset: &Dataset) -> Arc<Rows> {
        let mut in_use = self.rows.lock();
        in_use.retain(|rows| rows.strong_count() > 0);
        let found =
            in_use.iter().filter_map(Weak::upgrade).find(|it| it.hash == dataset.hash && !it.is_damaged());
        found.unwrap_or_else(|| {
            let rows = Arc::new(Rows::new(self.endpoint.me(), dataset, self.files.clone()));
            in_use.push(Arc::downgrade(&rows));
            rows
        })
    }

    /// Begins a download at `from`, and reads its first part. That may hash a whole file, so it takes one of the
    /// client's turns.
    pub async fn download(
        &self,
        reader: &str,
        dataset: &Dataset,
        from: u64,
    ) -> Result<(Bytes, Download), api::Error> {
        let (_turn, mut download) = (self.transfers.take(reader, 1).await, self.parts.download(dataset));
        let first = if from < dataset.size { download.read(from).await? } else { Bytes::new() };
        Ok((first, download))
    }

    pub fn ailments(&self) -> &Ailments {
        &self.files.disk().ailments
    }

    /// Waits for a reservation, but not behind files that are in memory for want of a disk. One may be the caller's own.
    pub async fn unless_crowded_out<T>(&self, reserve: impl Future<Output = T>) -> Result<T, api::Error> {
        let crowded_out = async {
            loop {
                tokio::time::sleep(GLANCE).await;
                let account = self.account.clone();
                if account.holds_much(FILES) && !blocking(move || account.evict_chores_of(FILES)).await {
                    return self.ailments().note_shortage();
                }
            }
        };
        tokio::select! {
            biased;
            reservation = reserve => Ok(reservation),
            () = crowded_out => Err(self.files.no_room()),
        }
    }

    /// The parsed dataset for a run, whose reservation covers it.
    pub async fn lease(
        &self,
        allotment: &mut Allotment<'_>,
        rows: Arc<Rows>,
        view: View,
    ) -> Result<Lease, api::Error> {
        let hash = rows.hash;
        let cached = self.cache.lease(&hash, &view);
        allotment.reservation.make_room().await;
        if let Some(lease) = cached {
            return Ok(lease);
        }
        let (cache, files, name) = (self.cache.clone(), self.files.clone(), allotment.owner.to_owned());
        let load = move || match cache.lease(&hash, &view) {
            Some(lease) => Ok(lease),
            None => {
                let dataset = parse(&cache, &files, &rows)?;
                Ok(cache.insert(&name, Origin::Parsed(rows), Some(view), Problem::new(dataset)))
            }
        };
        self.scan_within(allotment, load).await?
    }

    /// Runs `work`, which goes through a dataset, on another thread and in `owner`'s turn. It is interrupted if
    /// the caller stops waiting.
    pub async fn scan<T: Send + 'static>(&self, owner: &str, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.scans.take(owner, 1).await.hold_during(work).await
    }

    /// The same, for work whose memory is reserved and whose time is limited.
    pub async fn scan_within<T: Send + 'static>(
        &self,
        allotment: &mut Allotment<'_>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, api::Error> {
        allotment.spend(&self.scans, work).await
    }

    /// What to make of an `error` that came from reading these rows. See `Files::blame`.
    pub async fn blame(&self, owner: &str, rows: Arc<Rows>, error: api::Error) -> api::Error {
        self.scan(owner, move || rows.blame(error)).await
    }
}

/// Copies the dataset from the cache, or else reads it and keeps its files. It blocks.
pub(super) fn parse(
    cache: &Cache,
    files: &Arc<Files>,
    rows: &Arc<Rows>,
) -> Result<geometry::Dataset, api::Error> {
    let copy = cache.find(&rows.hash).map(|problem| problem.dataset().clone());
    if let Some(dataset) = copy.filter(Intact::is_intact) {
        return Ok(dataset);
    }
    let dataset = geometry::Dataset::read(rows.clone()).map_err(|error| rows.blame(api::invalid(error)))?;
    // These copies only spare a later fetch, so nothing waits for them.
    for (files, file) in rows.texts().map(|file| (files.clone(), file.clone())) {
        tokio::spawn(async move { files.save(file).await });
    }
    Ok(dataset)
}
