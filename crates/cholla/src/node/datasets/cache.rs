//! The parsed datasets that a node keeps between evaluations.
//!
//! A [`Problem`] keeps what evaluations have worked out from it. So that one run's reservation covers all of that, each
//! entry serves only one [`View`] of its dataset. An entry that no run uses counts its real bytes, and can be evicted.

use std::collections::HashMap;
use std::sync::Arc;

use covariance::Mean;
use geometry::Marks;
use ledger::Digest;
use likelihood::{Problem, Request};
use parking_lot::Mutex;

use super::files::File;
use crate::node::memory;

/// Each keeps a file open.
const MOST_IDLE: usize = 64;
/// What an entry takes beside its problem, such as a short file.
const ENTRY_BYTES: u64 = 256 << 10;

/// What a request makes of a dataset's columns.
#[derive(Clone, PartialEq)]
pub struct View {
    mean: Mean,
    marks: Marks,
    is_euclidean: bool,
}

impl View {
    pub fn of(request: &Request) -> Self {
        let is_euclidean = request.model.metric().is_euclidean();
        Self { mean: request.mean.clone(), marks: request.marks.clone(), is_euclidean }
    }
}

pub struct Cache {
    /// Most recently used first.
    entries: Mutex<Vec<Entry>>,
    /// What idle entries may take beside the newest, even if the node has memory to spare.
    most_bytes: u64,
}

struct Entry {
    /// For whom it was parsed.
    owner: String,
    /// Kept for the rest of the gang, even if this node's disk is full.
    file: File,
    /// Nothing until a run has used it.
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
    pub file: File,
}

impl Entry {
    fn is_of(&self, hash: &Digest) -> bool {
        self.file.verified.hash == *hash && !self.file.verified.content.is_damaged()
    }

    fn idle_bytes(&self) -> u64 {
        if self.leases == 0 { self.bytes } else { 0 }
    }
}

impl Cache {
    pub fn new(most_bytes: u64) -> Self {
        Self { entries: Mutex::default(), most_bytes }
    }

    /// The dataset with its file, under any view.
    pub fn find(&self, hash: &Digest) -> Option<(Arc<Problem>, File)> {
        self.entries
            .lock()
            .iter()
            .find(|entry| entry.is_of(hash))
            .map(|it| (it.problem.clone(), it.file.clone()))
    }

    pub fn lease(self: &Arc<Self>, hash: &Digest, view: &View) -> Option<Lease> {
        let mut entries = self.entries.lock();
        let serves = |entry: &Entry| entry.is_of(hash) && entry.view.as_ref().is_none_or(|own| own == view);
        let place = entries.iter().position(serves)?;
        entries[..=place].rotate_right(1);
        let entry = &mut entries[0];
        entry.view.get_or_insert_with(|| view.clone());
        entry.leases += 1;
        Some(Lease { cache: self.clone(), problem: entry.problem.clone(), file: entry.file.clone() })
    }

    pub fn insert(self: &Arc<Self>, owner: &str, file: File, view: Option<View>, problem: Problem) -> Lease {
        let lease = Lease { cache: self.clone(), problem: Arc::new(problem), file: file.clone() };
        let entry =
            Entry { owner: owner.into(), file, view, problem: lease.problem.clone(), leases: 1, bytes: 0 };
        self.entries.lock().insert(0, entry);
        lease
    }

    pub fn hashes(&self) -> Vec<Digest> {
        self.entries.lock().iter().map(|entry| entry.file.verified.hash).collect()
    }

    pub fn forget(&self, hashes: &[Digest]) {
        let is_named = |entry: &mut Entry| hashes.contains(&entry.file.verified.hash);
        let forgotten = Vec::from_iter(self.entries.lock().extract_if(.., is_named));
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
        entry.leases -= 1;
        if entry.leases > 0 {
            return;
        }
        entry.bytes = ENTRY_BYTES + entry.problem.heap_bytes() as u64;
        // Evicting an entry must free all that it holds, but a file that is in memory has a reservation of its own.
        let content = &entry.file.verified.content;
        if content.is_damaged() || content.holds_a_reservation() {
            entries.remove(place);
        }
        drop(entries);
        while self.cache.is_overfull() {
            memory::Cache::evict(&*self.cache);
        }
    }
}
