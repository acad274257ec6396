//! Nodes whose own calls go out while nobody can call them, as when a firewall closes their port.
//!
//! Heartbeats do not show that. A member dials its own, so it looks well. The leader dials Raft's connections, so it keeps
//! its quorum, while all the others look dead to it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Instant;

use futures_util::future::join_all;
use tokio::time::sleep;
use transport::Peer;

use super::Office;
use crate::survey::is_within_reach;

/// A member is uncallable once every voter has failed to call it this many times in a row.
const FAILED_ROUNDS: usize = 4;
/// A leader that has made way is often evicted, and takes a few turns to join again.
const FIRST_TURNS: usize = 6;

impl Office {
    /// Hands the lead on if most voters answer this node's calls, though their heartbeats do not arrive. Returns whether it did.
    pub(super) async fn makes_way_if_uncallable(&self) -> bool {
        let voters = BTreeSet::from_iter(self.voter.record.membership().voter_ids());
        let unheard = self.other_members(|peer| voters.contains(&peer.address) && !self.hears(peer));
        if unheard.len() <= voters.len() / 2 {
            return false;
        }
        let call = async |peer: Peer| self.context.ping(peer.address).await.ok().map(|()| peer.address);
        let living = join_all(unheard.into_iter().map(call)).await.into_iter().flatten().collect();
        let Some(heir) = self.heir_among(&living, voters.len()) else { return false };
        tracing::warn!(%heir, "handing the lead on, because the voters cannot call this node");
        drop(self.voter.raft.trigger().transfer_leader(heir).await);
        true
    }

    /// Calls one member after another, and each time those that were uncallable. The `predecessor` may have made way for just
    /// that reason, so at first it is called each time too, and fewer failures settle it.
    pub(super) async fn keep_calling_members(&self, predecessor: Option<SocketAddr>) {
        for turn in 0_usize.. {
            sleep(self.context.config.beat()).await;
            let all = self.other_members(|_| true);
            let is_suspect = |peer: &Peer| turn < FIRST_TURNS && Some(peer.address) == predecessor;
            let mut due = self
                .other_members(|peer| is_suspect(peer) || self.detector.lock().uncallable.contains(&peer.id));
            due.extend(all.iter().nth(turn % all.len().max(1)));
            let rounds = |peer| if is_suspect(&peer) { FAILED_ROUNDS / 2 } else { FAILED_ROUNDS };
            join_all(due.into_iter().map(|peer| self.call_member(peer, rounds(peer)))).await;
        }
    }

    async fn call_member(&self, peer: Peer, rounds: usize) {
        let context = &self.context;
        for round in 0..rounds {
            let voters = context.directory.borrow().voters.clone();
            // Most answer before any other voter is troubled.
            if round == 0 && context.ping(peer.address).await.is_ok()
                || is_within_reach(context, peer.address, &voters).await
            {
                self.detector.lock().uncallable.remove(&peer.id);
                return;
            }
            sleep(context.config.beat()).await;
            // One that is silent both ways is dead, paused or starved, and is left to the detector.
            if !self.hears(&peer) {
                return;
            }
        }
        if self.detector.lock().uncallable.insert(peer.id) {
            tracing::warn!(%peer, "no voter can call a member, so others get its work and its vote; open its port");
        }
    }

    fn hears(&self, peer: &Peer) -> bool {
        self.detector.lock().is_answering(peer.id, Instant::now())
    }
}
