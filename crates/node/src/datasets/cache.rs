//! The parsed datasets that a node keeps between evaluations.
//!
//! A [`Problem`] keeps what evaluations have worked out from it. So that one run's reservation covers all of that, each
//! entry serves only one [`View`] of its dataset. An entry that no run uses counts its real bytes, and can be evicted.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use ledger::Digest;
use likelihood::Problem;
use parking_lot::Mutex;

use super::files::File;
use super::rows::Rows;
use super::stored::Stored;
use super::view::View;
use crate::memory;

const MOST_IDLE: usize = 64;
/// What an entry takes beside its problem, such as a short file.
const ENTRY_BYTES: u64 = 256 << 10;
/// The handle on one of its files.
const FILE_BYTES: u64 = 1 << 10;

pub struct Cache {
    /// Most recently used first.
    entries: Mutex<Vec<Entry>>,
    /// What idle entries may take beside the newest, even if the node has memory to spare.
    most_bytes: u64,
    peak_sites: AtomicUsize,
}

/// Where an entry's problem came from. Its files are kept for the rest of the gang, even if this node's disk is full.
#[derive(Clone)]
pub enum Origin {
    Parsed(Arc<Rows>),
    Stored(Arc<Stored>),
}

struct Entry {
    /// For whom it was parsed.
    owner: String,
    origin: Origin,
    /// Of a parsed one, once a run has used it.
    view: Option<View>,
    problem: Arc<Problem>,
    leases: usize,
    /// As measured when it was last idle.
    bytes: u64,
}

/// A run's use of an entry.
pub struct Lease {
    cache: Arc<Cache>,
    pub problem: Arc<Problem>,
}

impl Entry {
    fn is_parsed(&self, hash: &Digest) -> bool {
        !self.problem.is_damaged()
            && matches!(&self.origin, Origin::Parsed(it) if it.hash == *hash && !it.is_damaged())
    }

    fn is_loaded_from(&self, stored: &Arc<Stored>) -> bool {
        matches!(&self.origin, Origin::Stored(own) if Arc::ptr_eq(own, stored))
    }

    /// Of the dataset.
    fn hash(&self) -> Digest {
        match &self.origin {
            Origin::Parsed(rows) => rows.hash,
            Origin::Stored(stored) => stored.dataset,
        }
    }

    /// Evicting an entry must free all that it holds, but a file that is in memory has a reservation of its own.
    fn may_idle(&self) -> bool {
        match &self.origin {
            Origin::Parsed(rows) => !rows.is_damaged() && rows.files().all(File::may_idle),
            Origin::Stored(stored) => {
                stored.members.rest();
                true
            }
        }
    }

    fn idle_bytes(&self) -> u64 {
        if self.leases == 0 { self.bytes } else { 0 }
    }
}

impl Cache {
    pub fn new(most_bytes: u64) -> Self {
        Self { entries: Mutex::default(), most_bytes, peak_sites: AtomicUsize::new(0) }
    }

    /// The whole dataset, under any view.
    pub fn find(&self, hash: &Digest) -> Option<Arc<Problem>> {
        self.entries.lock().iter().find(|entry| entry.is_parsed(hash)).map(|entry| entry.problem.clone())
    }

    pub fn lease(self: &Arc<Self>, hash: &Digest, view: &View) -> Option<Lease> {
        self.lease_any(view, |entry| {
            entry.is_parsed(hash) && entry.view.as_ref().is_none_or(|own| own == view)
        })
    }

    pub fn lease_stored(self: &Arc<Self>, stored: &Arc<Stored>) -> Option<Lease> {
        self.lease_any(&stored.view, |entry| entry.is_loaded_from(stored) && !entry.problem.is_damaged())
    }

    fn lease_any(self: &Arc<Self>, view: &View, serves: impl Fn(&Entry) -> bool) -> Option<Lease> {
        let mut entries = self.entries.lock();
        let place = entries.iter().position(serves)?;
        entries[..=place].rotate_right(1);
        let entry = &mut entries[0];
        entry.view.get_or_insert_with(|| view.clone());
        entry.leases += 1;
        Some(Lease { cache: self.clone(), problem: entry.problem.clone() })
    }

    pub fn insert(
        self: &Arc<Self>,
        owner: &str,
        origin: Origin,
        view: Option<View>,
        problem: Problem,
    ) -> Lease {
        let lease = Lease { cache: self.clone(), problem: Arc::new(problem) };
        let entry =
            Entry { owner: owner.into(), origin, view, problem: lease.problem.clone(), leases: 1, bytes: 0 };
        self.entries.lock().insert(0, entry);
        lease
    }

    pub fn hashes(&self) -> Vec<Digest> {
        self.entries.lock().iter().map(Entry::hash).collect()
    }

    pub fn forget(&self, hashes: &[Digest]) {
        self.forget_each(|entry| hashes.contains(&entry.hash()));
    }

    pub fn forget_stored(&self, is_named: impl Fn(&Arc<Stored>) -> bool) {
        self.forget_each(|entry| matches!(&entry.origin, Origin::Stored(it) if is_named(it)));
    }

    /// The most sites that one problem has held for runs.
    pub fn peak_sites(&self) -> usize {
        let entries = self.entries.lock();
        let used = entries.iter().filter(|entry| entry.view.is_some());
        used.map(|entry| entry.problem.sites_held()).fold(self.peak_sites.load(Relaxed), usize::max)
    }

    fn forget_each(&self, is_named: impl Fn(&Entry) -> bool) {
        let forgotten = Vec::from_iter(self.entries.lock().extract_if(.., |entry| is_named(entry)));
        drop(forgotten);
    }

    fn is_overfull(&self) -> bool {
        let entries = self.entries.lock();
        let idle = || entries.iter().filter(|entry| entry.leases == 0);
        idle().count() > MOST_IDLE || idle().skip(1).map(|entry| entry.bytes).sum::<u64>() > self.most_bytes
    }
}

impl memory::Cache for Cache {
    fn bytes(&self) -> u64 {
        self.entries.lock().iter().map(Entry::idle_bytes).sum()
    }

    /// Drops the least recently used entry of the analyst who has most here, so that one analyst's stream of
    /// datasets does not push out what the others are working on.
    fn evict(&self) {
        let mut entries = self.entries.lock();
        let mut held = HashMap::<&str, u64>::new();
        entries.iter().for_each(|entry| *held.entry(&entry.owner).or_default() += entry.idle_bytes());
        // Of equal ones, `max_by_key` gives the last.
        let idle = (0..entries.len()).filter(|&place| entries[place].leases == 0);
        let victim = idle.max_by_key(|&place| held[entries[place].owner.as_str()]);
        let evicted = victim.map(|place| entries.remove(place));
        drop((entries, evicted));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut entries = self.cache.entries.lock();
        let Some(place) = entries.iter().position(|entry| Arc::ptr_eq(&entry.problem, &self.problem)) else {
            return;
        };
        let entry = &mut entries[place];
        self.cache
            .peak_sites
            .fetch_max(entry.view.as_ref().map_or(0, |_| self.problem.sites_held()), Relaxed);
        entry.leases -= 1;
        if entry.leases > 0 {
            return;
        }
        let files = if let Origin::Parsed(rows) = &entry.origin { rows.files().count() as u64 } else { 0 };
        entry.bytes = ENTRY_BYTES + FILE_BYTES * files + entry.problem.heap_bytes() as u64;
        if !entry.may_idle() || entry.problem.is_damaged() {
            entries.remove(place);
        }
        drop(entries);
        while self.cache.is_overfull() {
            memory::Cache::evict(&*self.cache);
        }
    }
}
