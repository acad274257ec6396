//! The note by which a node sees that the ledger's history is not the one in which its folder got its files.
//!
//! That is so after a recovery, under another cluster's ledger, and when all voters get older ledgers. Any file may
//! then belong to a dataset that the ledger has forgotten, even one that it knows as a loan or as another owner's.
//!
//! The note lies among the files, for as long as there are any or the node is a [guarantor](super::continuity). Every call here blocks.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ledger::{Lineage, NOTE_STEM, Origin};

/// What a folder last knew of the ledger. A note of format 21 has only the name.
#[derive(Clone, PartialEq)]
pub(super) struct Note {
    /// Of the history.
    pub name: String,
    /// How many of those that the ledger had ordered were carried out here.
    pub deletions: Option<u64>,
    /// See [`ledger::Standing::mark`].
    pub mark: Option<u64>,
    /// The mark since which the history is [known not to have gone back](super::continuity).
    pub unbroken_since: u64,
    /// The mark of the latest break that a voter has declared, or 0.
    pub broken_at: u64,
}

impl Note {
    pub fn of(history: Lineage) -> Self {
        Self { name: history.name(), deletions: None, mark: None, unbroken_since: 0, broken_at: 0 }
    }
}

/// How a note has come to be where it is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Provenance {
    /// It was written there.
    Original,
    /// Up to format 23 it could not tell.
    Unknown,
    /// Its whole folder is a copy, which may be old or may only have moved.
    CopiedWithItsFolder,
    /// It has been put back into the folder in which it was written.
    PutBack,
}

/// The small file that holds a [`Note`], one field to a line.
///
/// It also has its own [`Origin`], its folder's, and that of an empty file, its *tag*. Every write replaces the note or the
/// tag with a new file, so an older note that is copied over it names one that is gone.
#[derive(Clone)]
pub(super) struct NoteFile {
    folder: PathBuf,
}

impl NoteFile {
    pub fn in_folder(folder: &Path) -> Self {
        Self { folder: folder.into() }
    }

    fn path(&self) -> PathBuf {
        self.folder.join(NOTE_STEM).with_extension("txt")
    }

    fn draft(&self) -> PathBuf {
        self.path().with_extension("draft")
    }

    fn tag(&self) -> PathBuf {
        self.path().with_extension("tag")
    }

    /// Where a member kept its note up to format 23.
    fn former_path(&self) -> PathBuf {
        self.folder.with_extension("recoveries")
    }

    pub fn exists(&self) -> bool {
        self.path().exists()
    }

    pub fn read(&self) -> Option<(Note, Provenance)> {
        let lines = |path| Some(Vec::from_iter(fs::read_to_string(path).ok()?.lines().map(String::from)));
        let lines = match (lines(self.path()), lines(self.former_path())) {
            // Up to format 23, a cluster of one that grew left its own note behind.
            (Some(own), Some(former)) if own.len() <= 3 && own.first() != former.first() => former,
            (own, former) => own.or(former)?,
        };
        let is_copied = |nth: usize, path: &Path| {
            lines.get(nth).is_some_and(|noted| !noted.is_empty() && *noted != origin_of(path))
        };
        let provenance =
            match (is_copied(3, &self.path()) || is_copied(5, &self.tag()), is_copied(4, &self.folder)) {
                _ if lines.len() <= 3 => Provenance::Unknown,
                (false, _) => Provenance::Original,
                (true, true) => Provenance::CopiedWithItsFolder,
                (true, false) => Provenance::PutBack,
            };
        let number = |nth: usize| lines.get(nth)?.parse().ok();
        let (name, [unbroken_since, broken_at]) =
            (lines.first()?.clone(), [6, 7].map(|nth| number(nth).unwrap_or(0)));
        Some((Note { name, deletions: number(1), mark: number(2), unbroken_since, broken_at }, provenance))
    }

    /// Returns once the note would survive a loss of power. Only one call may be under way.
    pub fn write(&self, note: &Note) -> io::Result<()> {
        fs::create_dir_all(&self.folder)?;
        let draft = self.draft();
        drop(File::create_new(self.tag()));
        let fill = |mut file: File, path: &Path| {
            let (own, folder) = (Origin::of(path)?, Origin::of(&self.folder)?);
            let [deletions, mark] =
                [note.deletions, note.mark].map(|it| it.map(|it| it.to_string()).unwrap_or_default());
            let (Note { name, unbroken_since, broken_at, .. }, tag) = (note, origin_of(&self.tag()));
            let text = format!(
                "{name}\n{deletions}\n{mark}\n{own}\n{folder}\n{tag}\n{unbroken_since}\n{broken_at}\n"
            );
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
            file.sync_all()
        };
        drop(fs::remove_file(&draft));
        let drafted = File::create_new(&draft).and_then(|file| fill(file, &draft));
        if let Err(error) = drafted.and_then(|()| fs::rename(&draft, self.path())) {
            drop(fs::remove_file(&draft));
            if !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
                return Err(error);
            }
            // Neither a new tag nor a write in place takes room, and the disk writes so few bytes at once.
            let file = File::options().write(true).open(self.path())?;
            if File::create_new(&draft).and_then(|_| fs::rename(&draft, self.tag())).is_err() {
                drop(fs::remove_file(self.tag()));
            }
            fill(file, &self.path())?;
        }
        File::open(&self.folder)?.sync_all()?;
        drop(fs::remove_file(self.former_path()));
        Ok(())
    }

    pub fn remove(&self) {
        drop([self.path(), self.draft(), self.former_path()].map(fs::remove_file));
        if !self.exists() {
            drop(fs::remove_file(self.tag()));
        }
    }
}

/// Empty if there is no such file.
fn origin_of(path: &Path) -> String {
    Origin::of(path).map(|origin| origin.to_string()).unwrap_or_default()
}

/// Notes that the files in a `folder`, which were of the `former` history, go on in the `new` one with all that it had.
/// If they were of any other, the note stays as it is.
pub fn continue_history(folder: &Path, former: Lineage, new: Lineage) -> io::Result<()> {
    let file = NoteFile::in_folder(folder);
    match file.read() {
        Some((note, Provenance::Original | Provenance::Unknown)) if note.name == former.name() => {
            file.write(&Note { name: new.name(), ..note })
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(name: &str, mark: u64) -> Note {
        Note { name: name.into(), deletions: None, mark: Some(mark), unbroken_since: 0, broken_at: 0 }
    }

    #[test]
    fn the_notes_of_earlier_releases_are_read_in_both_their_places() {
        let data = tempfile::tempdir().unwrap();
        let file = NoteFile::in_folder(&data.path().join("datasets"));
        let is_read_as = |note| file.read().is_some_and(|(read, _)| read == note);
        fs::create_dir(&file.folder).and_then(|()| fs::write(file.path(), "alone\n\n7")).unwrap();
        assert!(is_read_as(note("alone", 7)));
        fs::write(file.former_path(), "grown\n\n8").unwrap();
        assert!(is_read_as(note("grown", 8)));
        file.write(&note("recovered", 9)).unwrap();
        assert!(!file.former_path().exists());
        fs::write(file.former_path(), "grown\n\n8").unwrap();
        assert!(is_read_as(note("recovered", 9)));
    }
}
