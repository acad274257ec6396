//! Keeping the voters' reserves for deletions, once their disks are full.
//!
//! New work is then refused. Accepted work goes on for one small ration, and then waits. All else that frees nothing
//! shares another.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use record::Member;
use record::state::{Command, Need};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Office;
use crate::{Error, wire};

/// The bytes of each ration. The command that uses it up is still logged.
const RATION: u64 = 512 << 10;
/// About what an entry takes in the file, beside its command.
const ENTRY_BYTES: u64 = 128;
/// The bytes of requests and answers that may be on their way into the log. A voter must have room for them when it says
/// that it is full.
const IN_FLIGHT: usize = 1 << 20;

pub struct Room {
    /// What is left of the rations. Both are renewed while the disks have room.
    for_outcomes: AtomicU64,
    for_the_rest: AtomicU64,
    in_flight: Semaphore,
}

impl Default for Room {
    fn default() -> Self {
        // An earlier leader may have logged outcomes, and those stay.
        Self { for_outcomes: 0.into(), for_the_rest: RATION.into(), in_flight: Semaphore::new(IN_FLIGHT) }
    }
}

impl Office {
    /// Whether the voters that have room are no majority. One that has not been heard yet is taken to be like this one.
    fn are_disks_full(&self) -> bool {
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

    /// Whether a run that starts now may have its outcome saved.
    pub(super) fn has_room_for_outcomes(&self) -> bool {
        self.renew_rations() || self.room.for_outcomes.load(Relaxed) > 0
    }

    /// False if the disks are full.
    fn renew_rations(&self) -> bool {
        let has_room = !self.are_disks_full();
        if has_room {
            self.room.for_outcomes.store(RATION, Relaxed);
            self.room.for_the_rest.store(RATION, Relaxed);
        }
        has_room
    }

    /// Leave to log a node's command, which is to be held until that is done.
    pub(super) async fn room_for(&self, command: &Command) -> Result<Option<SemaphorePermit<'_>>, Error> {
        let turn = match command.bulk().min(IN_FLIGHT) {
            0 => None,
            bulk => self.room.in_flight.acquire_many(bulk as u32).await.ok(),
        };
        if self.renew_rations() {
            return Ok(turn);
        }
        let ration = match self.voter.record.state().need_of(command) {
            Need::Vital => return Ok(turn),
            Need::Minor => &self.room.for_the_rest,
            Need::Outcome => &self.room.for_outcomes,
            Need::Growth => return Err(Error::DisksFull),
        };
        let bytes = ENTRY_BYTES + wire::length(command);
        let spend = |left: u64| (left > 0).then(|| left.saturating_sub(bytes));
        ration.fetch_update(Relaxed, Relaxed, spend).map(|_| turn).map_err(|_| Error::DisksFull)
    }
}
