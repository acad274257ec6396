//! Reading pages of old results for callers, in bounded memory.
//!
//! A read waits for the disk, so many wait at once, while their pages are still packed. A caller that
//! times out asks again, and nobody tells the leader. So each wait for a turn is short: a longer queue would hold only
//! requests whose callers have gone (`journal/bugs/swamped-readers.md`).

use std::time::Duration;

use record::state::{Page, PageId};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::disk::archive;
use crate::disk::store::Store;

/// The bytes of packed pages that may be in memory at once. A longer read goes alone.
const PACKED_BYTES: usize = 4 << 20;
/// The calls that may have unpacked pages in memory at once.
const UNPACKERS: usize = 2;

pub struct PageReader {
    store: Store,
    packed_bytes: Semaphore,
    unpackers: Semaphore,
    /// The longest wait for either.
    patience: Duration,
}

impl PageReader {
    pub fn new(store: Store, patience: Duration) -> Self {
        let (packed_bytes, unpackers) = (Semaphore::new(PACKED_BYTES), Semaphore::new(UNPACKERS));
        Self { store, packed_bytes, unpackers, patience }
    }

    /// Returns what `find` finds on the pages, or `None` if they cannot be read now.
    pub async fn read<T>(&self, ids: &[PageId], find: impl FnOnce(&[Page]) -> Option<T>) -> Option<T> {
        let bytes: usize = ids.iter().filter_map(|id| self.store.contents().pages.get(id).copied()).sum();
        let room = self.packed_bytes.acquire_many(bytes.min(PACKED_BYTES) as u32);
        let _room = timeout(self.patience, room).await.ok()?;
        let packed = self.store.read_pages(ids.to_vec()).await.ok()?;
        let _turn = timeout(self.patience, self.unpackers.acquire()).await.ok()?;
        find(&archive::unpack(&self.store, ids, packed).await.ok()?)
    }
}
