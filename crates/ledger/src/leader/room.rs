//! Keeping the voters' reserves for deletions, once their disks are full.
//!
//! New work is then refused, and accepted work waits. All else that frees nothing shares one small ration.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use record::Member;
use record::state::{Command, Need};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Office;
use crate::{Error, wire};

/// The bytes of that ration. Outcomes get only the first half.
const RATION: u64 = 1 << 20;
/// About what an entry takes in the file, beside its command.
const ENTRY_BYTES: u64 = 128;
/// The bytes of requests and answers that may be on their way into the log. A voter must have room for them when it says
/// that it is full.
const IN_FLIGHT: usize = 1 << 20;

pub struct Room {
    /// Of the ration, since the disks last had room.
    spent: AtomicU64,
    in_flight: Semaphore,
}

impl Default for Room {
    fn default() -> Self {
        Self { spent: 0.into(), in_flight: Semaphore::new(IN_FLIGHT) }
    }
}

impl Office {
    /// Whether the voters that have room are no majority. One that has not been heard yet is taken to be like this one.
    pub(super) fn are_disks_full(&self) -> bool {
        let voters = Vec::from_iter(self.voter.record.membership().voter_ids());
        let (state, detector, now) = (self.voter.record.state(), self.detector.lock(), Instant::now());
        let present = Vec::from_iter(voters.iter().filter_map(|voter| state.member_at(voter)));
        let is_full = |Member { peer, .. }: &&&Member| match peer.address != self.context.address
            && detector.has_heard_within(peer.id, Duration::MAX, now)
        {
            true => detector.health(peer.id).is_full,
            false => self.voter.store.is_full(),
        };
        let full = present.iter().filter(is_full).count();
        full > 0 && present.len() - full <= voters.len() / 2
    }

    /// Leave to log a node's command, which is to be held until that is done.
    pub(super) async fn room_for(&self, command: &Command) -> Result<Option<SemaphorePermit<'_>>, Error> {
        let turn = match command.bulk().min(IN_FLIGHT) {
            0 => None,
            bulk => self.room.in_flight.acquire_many(bulk as u32).await.ok(),
        };
        if !self.are_disks_full() {
            self.room.spent.store(0, Relaxed);
            return Ok(turn);
        }
        let limit = match self.voter.record.state().need_of(command) {
            Need::Vital => return Ok(turn),
            Need::Minor => RATION,
            Need::Outcome => RATION / 2,
            Need::Growth => 0,
        };
        let bytes = ENTRY_BYTES + wire::length(command);
        let spend = |spent| Some(spent + bytes).filter(|&total| total <= limit);
        self.room.spent.fetch_update(Relaxed, Relaxed, spend).map(|_| turn).map_err(|_| Error::DisksFull)
    }
}
