//! The state of a node's repairs.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, SemaphorePermit, watch};

/// Copies that are checked or fetched at once. A restarted node is asked to check all of its own.
/// A short one only waits, for the network and for syncs that it can share with the others.
const COPIES_AT_ONCE: usize = 32;
/// A copy counts once for each this many bytes, up to [`MOST_COUNTED`] times.
pub(super) const SHORT: u64 = 128 << 10;
const MOST_COUNTED: u64 = 8;
const LACKS_AT_ONCE: usize = 16;
/// How long a node that has kept its folder [awaits second copies](Repairs::awaits_second_copies).
const LAST_COPY_PATIENCE: Duration = Duration::from_secs(3_600);

/// What a node's repairs share.
pub struct Repairs {
    copying: Semaphore,
    /// Turns at telling the ledger that a copy is still lacking.
    pub lacking: Semaphore,
    /// Whether the node has told the ledger what its disk has, since it started.
    pub has_declared: watch::Sender<bool>,
    pub has_caught_up: AtomicBool,
    pub started: Instant,
    /// The empty file that marks a new folder until it has caught up, however often its node restarts.
    mark_as_new: Option<PathBuf>,
}

impl Repairs {
    /// For the datasets in this `folder`. One that `is_new` lacks its mark while its disk takes no writes. Blocks.
    pub fn new(folder: &Path, is_new: bool) -> Self {
        let mark = folder.with_file_name(ledger::NEW_FOLDER_MARK);
        Self {
            copying: Semaphore::new(COPIES_AT_ONCE),
            lacking: Semaphore::new(LACKS_AT_ONCE),
            has_declared: watch::Sender::default(),
            has_caught_up: AtomicBool::default(),
            started: Instant::now(),
            mark_as_new: (is_new || mark.try_exists().unwrap_or(true)).then_some(mark),
        }
    }

    /// Whether the node stays unready while a file has one copy, and no disk can take the second. A new folder may be the work of
    /// a rollout that would wipe that copy next, so it does for as long as that lasts.
    pub fn awaits_second_copies(&self) -> bool {
        self.mark_as_new.is_some() || self.started.elapsed() < LAST_COPY_PATIENCE
    }

    pub async fn note_caught_up(&self) {
        if let Some(mark) = &self.mark_as_new {
            drop(tokio::fs::remove_file(mark).await);
        }
        self.has_caught_up.store(true, Relaxed);
    }

    /// A turn at checking or fetching a file of this `size`.
    pub async fn turn_to_copy(&self, size: u64) -> SemaphorePermit<'_> {
        let count = size.div_ceil(SHORT).clamp(1, MOST_COUNTED) as u32;
        self.copying.acquire_many(count).await.expect("it is never closed")
    }
}
