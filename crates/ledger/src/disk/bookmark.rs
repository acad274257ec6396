//! Noticing that a cluster of one has been given an older copy of its ledger, which no other voter could tell it.
//!
//! Its *bookmark* is an empty file beside the datasets. That is named after the last log entry that may have made a dataset
//! last. The index is in the name, so that moving the bookmark takes no room, and an older folder that is copied over this one
//! does not replace it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use openraft::EntryPayload;
use record::state::{Command, Order};

use super::store::Store;
use crate::identity::ClusterId;
use crate::raft::Entry;

/// Where a folder's bookmark is to go.
pub(super) struct Bookmark {
    dir: PathBuf,
    cluster: ClusterId,
    index: u64,
}

impl Bookmark {
    /// For `entries` that are about to be logged, if they move it.
    pub fn after(entries: &[Entry], store: &Store) -> Option<Self> {
        let index = entries.iter().rfind(|entry| may_keep_a_dataset(entry))?.log_id.index;
        let directory = &store.contents().directory;
        let cluster = directory.lineage.filter(|_| directory.voters.len() == 1)?.cluster();
        Some(Self { dir: store.dir.to_path_buf(), cluster, index })
    }

    /// For when the entries are synced, so that it is never ahead of the ledger that is in use. Blocks.
    pub fn place(self) -> io::Result<()> {
        let path = self.dir.join(format!("{}{}", prefix(self.cluster), self.index));
        Vec::from_iter(bookmarks(&self.dir, self.cluster))
            .iter()
            .try_for_each(|(old, _)| fs::rename(old, &path))?;
        File::create(path)?;
        File::open(self.dir)?.sync_all()
    }
}

/// An index that the log of this cluster of one has reached in this folder. Blocks.
pub fn bookmarked_index(dir: &Path, cluster: ClusterId) -> Option<u64> {
    bookmarks(dir, cluster).map(|(_, index)| index).max()
}

/// A fit keeps a dataset that would have gone with its loan.
fn may_keep_a_dataset(entry: &Entry) -> bool {
    use Order::*;
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    let (Command::Client { order, .. } | Command::Bearer { order, .. }) = &proposal.command else {
        return false;
    };
    matches!(order, RecordDataset(_) | FinishUpload(..) | CreateFit { .. } | CreateSearch { .. })
}

fn bookmarks(dir: &Path, cluster: ClusterId) -> impl Iterator<Item = (PathBuf, u64)> {
    fs::read_dir(dir).into_iter().flatten().flatten().filter_map(move |file| {
        let index = file.file_name().to_str()?.strip_prefix(&prefix(cluster))?.parse().ok()?;
        Some((file.path(), index))
    })
}

fn prefix(cluster: ClusterId) -> String {
    format!("datasets.bookmark-{cluster}-")
}
