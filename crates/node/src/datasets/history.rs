//! Noticing that the ledger's history is not the one in which a folder got its files.
//!
//! That is so after a recovery, under another cluster's ledger, and when all voters get older ledgers. Any file may
//! then belong to a dataset that the ledger has forgotten, even one that it knows as a loan or as another owner's.

use std::fs;
use std::path::PathBuf;

use ledger::{Ledger, Lineage};

use super::Disk;

/// How the ledger compares with what a folder last knew of it.
#[derive(PartialEq)]
pub enum Since {
    WentBack,
    /// It has ordered no deletion, as far as can be told.
    Nothing,
    /// It has ordered deletions that the folder has missed.
    Deletions,
}

/// A small file with the name of the history, and a line that says how far that had come. For a cluster of one that is an index
/// of its log. Other nodes may have no log, so they note the number of deletions. Every call here blocks.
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

    /// For a ledger that is now in this `history`, and has ordered so many `deletions`.
    pub fn compare(&self, history: Lineage, deletions: u64) -> Since {
        let note = fs::read_to_string(&self.path).ok();
        let mut lines = note.iter().flat_map(|note| note.lines());
        let is_another_history = match note {
            Some(_) => lines.next() != Some(&history.name()),
            None => self.had_files && history.recoveries() > 0,
        };
        let noted = lines.next().and_then(|number| number.parse().ok());
        if is_another_history || noted > Some(self.log_end.unwrap_or(deletions)) {
            Since::WentBack
        } else if self.log_end.is_some() || noted == Some(deletions) {
            Since::Nothing
        } else {
            Since::Deletions
        }
    }

    /// If the disk refuses it, the note stays as it was.
    pub fn write(&self, history: Lineage, progress: u64) {
        let text = format!("{}\n{progress}", history.name());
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
