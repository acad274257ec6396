//! Cuts that the leader cannot see: members that reach it, but not each other. Pure.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use record::RunId;
use record::admission::Cuts;
use transport::Peer;

/// Failure timeouts for which two nodes are kept out of the same gang.
const CUTS_KEPT_FOR: u32 = 15;
const MOST_COMPLAINTS: usize = 1 << 16;
const MOST_CUTS: usize = 1 << 12;

pub struct Complaints {
    timeout: Duration,
    /// By run, accuser and accused: when it was first and last heard.
    open: BTreeMap<(RunId, Peer, Peer), (Instant, Instant)>,
    cuts: BTreeMap<(SocketAddr, SocketAddr), Instant>,
}

impl Complaints {
    pub fn new(timeout: Duration) -> Self {
        Self { timeout, open: BTreeMap::new(), cuts: BTreeMap::new() }
    }

    pub fn hear(&mut self, run: RunId, from: Peer, about: Peer, now: Instant) {
        if self.open.len() < MOST_COMPLAINTS || self.open.contains_key(&(run, from, about)) {
            self.open.entry((run, from, about)).or_insert((now, now)).1 = now;
        }
    }

    /// For each run with a complaint that has lasted, the one member that best explains all of the run's.
    ///
    /// `is_answering` says who reaches the leader, and `lost_before` whose loss the run has already counted.
    pub fn culprits(
        &mut self,
        now: Instant,
        takes_part: impl Fn(Peer, RunId) -> bool,
        is_answering: impl Fn(Peer) -> bool,
        lost_before: impl Fn(Peer, RunId) -> bool,
    ) -> Vec<(RunId, Peer)> {
        let timeout = self.timeout;
        self.cuts.retain(|_, at| now - *at < timeout * CUTS_KEPT_FOR);
        self.open.retain(|&(run, from, about), (_, last)| {
            now - *last < timeout * 3 / 4 && takes_part(from, run) && takes_part(about, run)
        });
        // A member that was only busy is heard from again before a complaint has been repeated for so long.
        let lasting = self.open.iter().filter(|(_, (first, last))| *last - *first >= timeout * 3 / 8);
        let mut runs: Vec<RunId> = lasting.map(|(&(run, ..), _)| run).collect();
        runs.dedup();

        for &(_, from, about) in self.open.keys().filter(|(run, ..)| runs.contains(run)) {
            // A dead node's links are not cut, and its successor should not be shunned.
            if is_answering(about) && self.cuts.len() < MOST_CUTS {
                self.cuts.insert((from.address.min(about.address), from.address.max(about.address)), now);
            }
        }
        let culprit = |run: RunId| {
            let mut blame: BTreeMap<Peer, (usize, usize)> = BTreeMap::new();
            for &(_, from, about) in self.open.keys().filter(|complaint| complaint.0 == run) {
                blame.entry(from).or_default().0 += 1;
                let (involved, accused) = blame.entry(about).or_default();
                (*involved, *accused) = (*involved + 1, *accused + 1);
            }
            let rank = |&(peer, (involved, accused)): &(Peer, (usize, usize))| {
                let cuts = self.cuts.keys().filter(|(a, b)| *a == peer.address || *b == peer.address).count();
                (involved, !is_answering(peer), lost_before(peer, run), cuts, accused)
            };
            blame.into_iter().max_by_key(rank).map(|(peer, _)| (run, peer))
        };
        runs.into_iter().filter_map(culprit).collect()
    }

    pub fn cuts(&self) -> Cuts {
        self.cuts.keys().copied().collect()
    }
}
