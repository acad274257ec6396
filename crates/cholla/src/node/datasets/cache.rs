//! The parsed datasets that a node keeps between evaluations.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use ledger::Digest;
use likelihood::Problem;

use super::files::File;

/// What the cache may hold beside its newest entry.
const CACHE_BYTES: usize = 192 << 20;
/// A parsed site, with an ordering for each method and the multiscale method's rotations.
const BYTES_PER_SITE: usize = 384;

/// Most recently used first.
#[derive(Default)]
pub struct Cache(VecDeque<Entry>);

struct Entry {
    /// For whom it was parsed.
    owner: String,
    /// Kept for the rest of the gang, even if this node's disk is full.
    file: File,
    problem: Arc<Problem>,
}

impl Entry {
    fn bytes(&self) -> usize {
        self.file.verified.content.bytes_in_memory() + BYTES_PER_SITE * self.problem.dataset().len().max(1024)
    }
}

impl Cache {
    pub fn get(&mut self, hash: &Digest) -> Option<Arc<Problem>> {
        self.0.retain(|entry| !entry.file.verified.content.is_damaged());
        let place = self.0.iter().position(|entry| entry.file.verified.hash == *hash)?;
        self.0.make_contiguous()[..=place].rotate_right(1);
        Some(self.0[0].problem.clone())
    }

    pub fn insert(&mut self, owner: &str, file: File, problem: Arc<Problem>) {
        self.forget(&[file.verified.hash]);
        self.make_room();
        self.0.push_front(Entry { owner: owner.into(), file, problem });
    }

    /// Leaves only what may be kept beside a new entry.
    pub fn make_room(&mut self) {
        while self.0.iter().map(Entry::bytes).sum::<usize>() > CACHE_BYTES {
            self.evict();
        }
    }

    pub fn hashes(&self) -> impl Iterator<Item = Digest> {
        self.0.iter().map(|entry| entry.file.verified.hash)
    }

    pub fn forget(&mut self, hashes: &[Digest]) {
        self.0.retain(|entry| !hashes.contains(&entry.file.verified.hash));
    }

    /// Drops the least recently used entry of the analyst who has most here, so that one analyst's stream of
    /// datasets does not push out what the others are working on.
    fn evict(&mut self) {
        let mut held = HashMap::<&str, usize>::new();
        self.0.iter().for_each(|entry| *held.entry(&entry.owner).or_default() += entry.bytes());
        // Of equal ones, `max_by_key` gives the last.
        let victim = (0..self.0.len()).max_by_key(|&place| held[self.0[place].owner.as_str()]);
        victim.and_then(|place| self.0.remove(place));
    }
}
