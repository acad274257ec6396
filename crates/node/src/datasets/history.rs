//! Noticing that the ledger's history is not the one in which a folder got its files.
//!
//! That is so after a recovery, under another cluster's ledger, and when all voters get older ledgers. Any file may
//! then belong to a dataset that the ledger has forgotten, even one that it knows as a loan or as another owner's.

use std::fs;
use std::path::PathBuf;

use ledger::{Ledger, Lineage};

use super::Disk;

/// What a folder last knew of the ledger. A note of format 21 has only the name.
#[derive(Clone, PartialEq)]
pub struct Note {
    /// Of the history.
    pub name: String,
    /// How many the ledger had ordered.
    pub deletions: Option<u64>,
    /// See [`ledger::Standing::mark`].
    pub mark: Option<u64>,
}

/// The small file that holds a [`Note`], one field to a line. Every call here blocks.
#[derive(Clone)]
pub struct NoteFile {
    path: PathBuf,
    /// Where the note is, unless this is a cluster of one of format 22 or later.
    beside: PathBuf,
    had_files: bool,
}

impl NoteFile {
    /// For a node that has saved nothing yet.
    pub fn at_start(ledger: &Ledger, disk: &Disk) -> Self {
        let beside = disk.folder().with_extension("recoveries");
        // No other voter can tell a cluster of one that its ledger is old, so its note must travel with the files.
        let path = if ledger.is_alone() { disk.folder().join("history.txt") } else { beside.clone() };
        Self { path, beside, had_files: !disk.list().is_ok_and(|files| files.is_empty()) }
    }

    pub fn read(&self) -> Option<Note> {
        let text = fs::read_to_string(&self.path).or_else(|_| fs::read_to_string(&self.beside)).ok()?;
        let line = |nth| text.lines().nth(nth).unwrap_or_default();
        Some(Note { name: line(0).into(), deletions: line(1).parse().ok(), mark: line(2).parse().ok() })
    }

    /// Whether files that have no note may be of another `history`. In a larger cluster they usually came by a restore or a growth.
    pub fn is_missed_in(&self, history: Lineage) -> bool {
        self.had_files && (history.recoveries() > 0 || self.path != self.beside)
    }

    /// If the disk refuses it, the note stays as it was.
    pub fn write(&self, note: &Note) {
        let line = |number: Option<u64>| number.map(|it| it.to_string()).unwrap_or_default();
        let text = [note.name.clone(), line(note.deletions), line(note.mark)].join("\n");
        let draft = self.path.with_extension("draft");
        let written = fs::write(&draft, text).and_then(|()| fs::rename(&draft, &self.path));
        if written.is_ok() && self.path != self.beside {
            drop(fs::remove_file(&self.beside));
        }
        drop(fs::remove_file(draft));
    }

    pub fn remove(&self) {
        drop((fs::remove_file(&self.path), fs::remove_file(&self.beside)));
    }
}
