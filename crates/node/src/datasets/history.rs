//! Noticing that the ledger's history is not the one in which a folder got its files.
//!
//! That is so after a recovery, under another cluster's ledger, and when a cluster of one gets an older ledger. Any file may
//! then belong to a dataset that the ledger has forgotten, even one that it knows as a loan or as another owner's.

use std::fs;
use std::path::PathBuf;

use ledger::{Ledger, Lineage};

use super::Disk;

/// A small file with the name of the history. In a cluster of one, a second line has an index that the log has reached.
/// Every call here blocks.
#[derive(Clone)]
pub struct HistoryNote {
    path: PathBuf,
    /// In a cluster of one, the index at which the log ended when the node started.
    log_end: Option<u64>,
    had_files: bool,
}

impl HistoryNote {
    /// For a node that has saved nothing yet.
    pub fn at_start(ledger: &Ledger, disk: &Disk) -> Self {
        let log_end = ledger.is_alone().then(|| ledger.end_at_start().unwrap_or(0));
        // No other voter can tell a cluster of one that its ledger is old, so its note must travel with the files.
        let path = match log_end {
            Some(_) => disk.folder().join("history.txt"),
            None => disk.folder().with_extension("recoveries"),
        };
        Self { path, log_end, had_files: !disk.list().is_ok_and(|files| files.is_empty()) }
    }

    /// Whether the ledger, which is now in this `history`, may lack something that happened to the folder.
    pub fn has_gone_back(&self, history: Lineage) -> bool {
        let Ok(note) = fs::read_to_string(&self.path) else {
            return self.had_files && history.recoveries() > 0;
        };
        let mut lines = note.lines();
        lines.next() != Some(&history.name())
            || lines.next().and_then(|index| index.parse().ok()) > self.log_end
    }

    /// If the disk refuses it, the note stays as it was.
    pub fn write(&self, history: Lineage, index: Option<u64>) {
        let text = index.map_or(history.name(), |index| format!("{}\n{index}", history.name()));
        if !fs::read_to_string(&self.path).is_ok_and(|note| note == text) {
            let draft = self.path.with_extension("draft");
            drop(fs::write(&draft, text).and_then(|()| fs::rename(&draft, &self.path)));
            drop(fs::remove_file(draft));
        }
    }

    pub fn remove(&self) {
        drop(fs::remove_file(&self.path));
    }
}
