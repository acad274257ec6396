//! Reading pages beside the writes, so that no reading waits for a sync.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{MappedRwLockReadGuard, Mutex, RwLock, RwLockReadGuard};
use record::state::PageId;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

pub(super) const PAGES: TableDefinition<(u64, u64), &[u8]> = TableDefinition::new("pages");

/// The open file, as its readers and its writer share it.
pub(super) struct SharedFile {
    database: RwLock<Option<Database>>,
    /// The pages that are on their way into it.
    pub queued: Mutex<BTreeMap<PageId, Bytes>>,
}

/// The writer's hold on the file. Dropping it closes the file, once the readings that are under way have ended.
pub(super) struct Owner(pub Arc<SharedFile>);

impl Owner {
    pub fn of(database: Database) -> Self {
        Self(Arc::new(SharedFile { database: RwLock::new(Some(database)), queued: Mutex::default() }))
    }

    pub fn database(&self) -> MappedRwLockReadGuard<'_, Database> {
        RwLockReadGuard::map(self.0.database.read(), |it| it.as_ref().expect("only its owner closes it"))
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.0.database.write().take();
        self.0.queued.lock().clear();
    }
}

impl SharedFile {
    /// Nothing if one of the pages is not there. Blocks.
    pub fn read(&self, ids: &[PageId]) -> Result<Option<Vec<Vec<u8>>>, redb::Error> {
        // A page leaves the queue only once it is in the file, so the queue is looked at first.
        let queued = Vec::from_iter(ids.iter().map(|id| self.queued.lock().get(id).cloned()));
        let database = self.database.read();
        let pages = match database.as_ref().ok_or_else(closed)?.begin_read()?.open_table(PAGES) {
            Err(redb::TableError::TableDoesNotExist(_)) => None,
            table => Some(table?),
        };
        let read = |(id, queued): (&PageId, Option<Bytes>)| match (queued, &pages) {
            (None, Some(pages)) => Ok(pages.get((id.number, id.checksum))?.map(|page| page.value().to_vec())),
            (queued, _) => Ok(queued.map(Vec::from)),
        };
        ids.iter().zip(queued).map(read).collect()
    }
}

pub(super) fn closed() -> io::Error {
    io::Error::other("the ledger's file is closed")
}
