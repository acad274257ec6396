//! A node's seeds, as far as their names have resolved, and which of them a blank node believes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::Config;
use crate::directory::Lineage;
use crate::wire::encode;

/// Every greeting carries this many seeds' addresses at most.
const SHOWN: usize = 5;

/// Hashes of a node's seeds, whatever their order. Two nodes may spell one address differently, or resolve one name differently.
#[derive(Serialize, Deserialize)]
pub struct Fingerprint {
    names: Option<u64>,
    addresses: u64,
    /// The least few addresses, since the same names can be pointed at other machines.
    least: BTreeSet<SocketAddr>,
}

pub struct Seeds {
    named: usize,
    names: Option<u64>,
    known: Mutex<Vec<SocketAddr>>,
    /// The seeds that were heard to be blank, or to have other seeds than this node and be of this lineage.
    heard: Mutex<BTreeMap<SocketAddr, Option<Lineage>>>,
    doubted_since: Mutex<Option<Instant>>,
    /// When a cluster with these seeds last called, and was not believed at once.
    last_called: Mutex<Option<Instant>>,
    patience: Duration,
}

fn hash<T: Serialize + Ord>(seeds: &[T]) -> u64 {
    XxHash3_64::oneshot(&encode(&BTreeSet::from_iter(seeds)))
}

impl Seeds {
    pub fn new(config: &Config) -> Self {
        let names = &config.seed_names;
        Self {
            named: names.len(),
            names: (!names.is_empty()).then(|| hash(names)),
            known: Mutex::new(config.seeds.clone()),
            heard: Mutex::default(),
            doubted_since: Mutex::default(),
            last_called: Mutex::default(),
            patience: config.failure_timeout,
        }
    }

    pub fn known(&self) -> Vec<SocketAddr> {
        self.known.lock().clone()
    }

    pub fn add(&self, seed: SocketAddr) {
        self.known.lock().push(seed);
    }

    pub fn are_all_known(&self) -> bool {
        self.known.lock().len() >= self.named
    }

    pub fn fingerprint(&self) -> Fingerprint {
        let known = self.known();
        let addresses = hash(&known);
        Fingerprint {
            names: self.names,
            addresses,
            least: BTreeSet::from_iter(known).into_iter().take(SHOWN).collect(),
        }
    }

    pub fn are_like(&self, theirs: &Fingerprint) -> bool {
        let ours = self.fingerprint();
        let mostly_agree =
            2 * ours.least.intersection(&theirs.least).count() > ours.least.len().min(theirs.least.len());
        ours.addresses == theirs.addresses
            || (ours.names.is_some() && ours.names == theirs.names && mostly_agree)
    }

    pub fn note_blank(&self, node: SocketAddr) {
        if self.known.lock().contains(&node) {
            self.heard.lock().insert(node, None);
        }
    }

    /// Whether the blank node at `me` may join the cluster of this seed. One that has other seeds may have been retired and
    /// reused elsewhere, so it is believed only when the rest have been heard, or have had their time.
    pub fn believe(&self, me: SocketAddr, seed: SocketAddr, theirs: &Fingerprint, lineage: Lineage) -> bool {
        self.are_like(theirs) || {
            self.heard.lock().insert(seed, Some(lineage));
            self.is_doubt_over(me, lineage)
        }
    }

    /// The same for a restored cluster that has these seeds, but neither began at one nor has one as a voter.
    pub fn believe_caller(&self, me: SocketAddr, lineage: Lineage) -> bool {
        *self.last_called.lock() = Some(Instant::now());
        self.is_doubt_over(me, lineage)
    }

    /// Whether such a cluster is calling. No other may be founded on its seeds meanwhile.
    pub fn are_claimed(&self) -> bool {
        self.last_called.lock().is_some_and(|at| at.elapsed() < self.patience)
    }

    /// A restored cluster may be a copy of the one that the seeds are in, so their silence says nothing for it. Each must be
    /// in it or be blank, and the original's other nodes must have had their time to call.
    fn is_doubt_over(&self, me: SocketAddr, lineage: Lineage) -> bool {
        let (are_all_known, known) = (self.are_all_known(), self.known());
        let heard = self.heard.lock();
        let are_all_heard = are_all_known && known.iter().all(|it| *it == me || heard.contains_key(it));
        let has_waited = self.doubted_since.lock().get_or_insert_with(Instant::now).elapsed() > self.patience;
        match lineage.is_restored() {
            true => {
                are_all_heard && has_waited && heard.values().flatten().all(|it| it.is_same_cluster(lineage))
            }
            false => are_all_heard || has_waited,
        }
    }

    pub fn is_one_doubted(&self) -> bool {
        self.doubted_since.lock().is_some()
    }
}
