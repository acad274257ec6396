//! Backups. A backup is a ledger's file like any voter's, with a snapshot and no log, so a later release converts it
//! as it converts any other.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::{fs, io};

use record::{DatasetId, Digest};
use tokio::task::spawn_blocking;

use crate::directory::{Directory, Lineage};
use crate::disk::archive;
use crate::disk::founding::{offline, replay, restart_history, skip_lost_ids};
use crate::disk::store::{FILE, Store, Write};
use crate::identity::ClusterId;
use crate::voter::Voter;

/// The name of the ledger's file, in a data folder and in a backup.
pub const LEDGER_FILE: &str = FILE;
/// The folder, inside a voter's, in which a copy is put together.
const DRAFT: &str = "backup.part";
const PAGES_AT_ONCE: usize = 64;

/// What a backup holds.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Inventory {
    /// The files that belong beside it, each with one of the datasets that have it, and its bytes in that one.
    pub files: BTreeMap<Digest, (DatasetId, std::ops::Range<u64>)>,
    /// How many fits it has.
    pub fits: u64,
}

impl Voter {
    /// Copies the record as it is now, with its pages, into a file that has no name and ends with the handle.
    pub async fn back_up(&self, dir: &Path, directory: Directory) -> io::Result<fs::File> {
        let _alone = self.backing_up.lock().await;
        drop(tokio::fs::remove_dir_all(dir.join(DRAFT)).await);
        let draft = tempfile::Builder::new().prefix(DRAFT).rand_bytes(0).tempdir_in(dir)?;
        let (applied, path) = (self.record.copy(), draft.path().to_owned());
        let copy = spawn_blocking(move || Store::open(&path)).await??;
        for ids in applied.state.manifest().pages.chunks(PAGES_AT_ONCE) {
            copy.write(archive::pack(archive::read(&self.store, ids).await?).await?).await?;
        }
        let state = applied.state.clone();
        let (meta, snapshot) = spawn_blocking(move || applied.into_snapshot()).await?;
        self.check_seals(state.records().collect()).await?;
        let mut writes = Vec::from_iter(meta.last_log_id.map(Write::Purge));
        writes.extend([Write::Snapshot(meta, snapshot), Write::Directory(directory)]);
        copy.write(writes).await?;
        copy.close().await;
        fs::File::open(draft.path().join(FILE))
    }
}

/// Reads the ledger's file in `dir` through, checking every page, and says what it holds. Blocks.
///
/// It opens a copy, because opening converts a file, and the release that wrote this one must still be able to restore it.
pub fn inspect_backup(dir: &Path) -> io::Result<Inventory> {
    let scratch = tempfile::tempdir_in(dir)?;
    fs::copy(dir.join(FILE), scratch.path().join(FILE))?;
    offline(scratch.path(), async |store| {
        let (applied, _) = replay(store)?;
        for ids in applied.state.manifest().pages.chunks(PAGES_AT_ONCE) {
            archive::read(store, ids).await?;
        }
        Ok(Inventory { files: applied.state.files_in_use(), fits: applied.state.fit_count() })
    })
}

/// Makes the copy of a backup in `dir` the first log of a new cluster. The caller puts the datasets' files beside it. Blocks.
///
/// The cluster is not the one that was backed up, and no token of that one opens it.
pub fn restore_backup(dir: &Path, cluster: ClusterId, voters: &[SocketAddr]) -> io::Result<()> {
    offline(dir, async move |store| {
        let ((mut applied, _), disk) = (replay(store)?, rand::random());
        applied.state.move_onto(disk);
        applied.state.part_from_original(voters);
        skip_lost_ids(&mut applied);
        restart_history(store, applied, Lineage::new(cluster), voters).await?;
        store.write(vec![Write::Disk(disk)]).await
    })
}
