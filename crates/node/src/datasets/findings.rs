//! What a node believes of its files, and so which of them may be erased and which must first be set aside.

use std::collections::HashSet;

use ledger::{Digest, Fates, Lineage};

use super::Disk;
use super::history::{Note, Provenance};

/// What a folder shows of the history since its note.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sign {
    Unbroken,
    /// The folder is a copy, and only [the voters](super::continuity) know whether the history has gone back with it.
    Copied {
        mark: u64,
    },
    /// An earlier release's note cannot tell whether it is a copy. It stands unless the voters have seen a break since.
    Untold {
        mark: u64,
    },
    Broken,
}

/// What one sweep leaves to the next.
#[derive(Default)]
pub(super) struct Findings {
    /// What the folder's note says, or would say if the disk had taken it.
    pub note: Option<Note>,
    /// How the note that the node found at its start had come there. Nothing once that has been judged.
    pub provenance: Option<Provenance>,
    /// Someone has asked for the note, and the disk has yet to take it.
    pub owes_note: bool,
    /// The node found no note at its start, though it may have had files.
    pub lacks_note: bool,
    /// The node found a note and no file at its start, so that note casts no doubt on any.
    pub has_only_a_note: bool,
    pub has_swept: bool,
    pub has_files_aside: bool,
    /// The files whose deletion is believed: this process has saved them or seen them wanted, or it was down meanwhile.
    pub erasable: HashSet<Digest>,
    /// The files that must be set aside before they may be erased.
    pub doubtful: HashSet<Digest>,
    /// The files that the next sweep must ask about.
    pub unsettled: HashSet<Digest>,
}

impl Findings {
    /// For a node that has saved nothing yet. Blocks.
    pub fn at_start(disk: &Disk) -> Self {
        let is_empty = disk.list().is_ok_and(|files| files.is_empty());
        let (note, provenance) = disk.note_file().read().unzip();
        let (lacks_note, has_only_a_note) = (note.is_none() && !is_empty, note.is_some() && is_empty);
        Self { note, provenance, lacks_note, has_only_a_note, ..Self::default() }
    }

    /// The `fates` are those of the note's mark.
    pub fn sign(&self, history: Lineage, fates: &Fates) -> Sign {
        if self.note.as_ref().map_or(self.lacks_note, |note| note.name != history.name())
            || fates.standing.is_some_and(|it| it.went_back)
        {
            return Sign::Broken;
        }
        match (self.provenance, self.note.as_ref().and_then(|note| note.mark)) {
            (None | Some(Provenance::Original), _) => Sign::Unbroken,
            (Some(Provenance::PutBack), _) => Sign::Broken,
            (Some(Provenance::CopiedWithItsFolder), Some(mark)) => Sign::Copied { mark },
            // The note is an earlier release's or a restore's, and older than all that the guarantors know.
            _ if fates.is_from_a_copy => Sign::Broken,
            (Some(Provenance::Unknown), mark) => Sign::Untold { mark: mark.unwrap_or(0) },
            _ => Sign::Unbroken,
        }
    }

    /// Takes in the `fates` of those of the files here that were `asked` about, and returns those that are to go.
    pub fn judge(&mut self, asked: &[Digest], fates: &Fates) -> Vec<Digest> {
        let [deleted, unknown] = [&fates.deleted, &fates.unknown].map(HashSet::<&Digest>::from_iter);
        let carried_out = self.note.as_ref().and_then(|note| note.deletions);
        // Otherwise a deletion may be that of an old ledger, which lacks a later upload of the same file.
        let has_missed_deletions = !self.has_swept && carried_out < Some(fates.condemnations);
        let mut going = Vec::new();
        for &hash in asked {
            let is_wanted = !deleted.contains(&hash) && !unknown.contains(&hash);
            if is_wanted || has_missed_deletions {
                self.erasable.insert(hash);
            }
            if !is_wanted {
                going.push(hash);
                self.doubtful
                    .extend((unknown.contains(&hash) || !self.erasable.contains(&hash)).then_some(hash));
            }
        }
        going
    }
}
