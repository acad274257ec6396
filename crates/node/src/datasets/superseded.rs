//! Setting aside the files that the ledger does not want, but that nobody may have deleted.
//!
//! A record can say that a file was deleted only if its own history has brought that file here. So a folder is *sorted* when it
//! finds itself in another history: after a recovery, or under another cluster's ledger. Its *strays* are the files that this
//! history cannot answer for. They may be the only copies of acknowledged datasets, so they are never just erased.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use ledger::{Digest, Error, Ledger, Lineage, bookmarked_index};

use super::{Disk, Verified};
use crate::blocking;

/// What a running node knows of its folder.
#[derive(Default)]
pub struct Sorting {
    sorted_in: Option<Lineage>,
    /// Those that are not set aside yet.
    strays: HashSet<Digest>,
    /// Whether the next start will know that the folder is sorted.
    is_noted: bool,
}

impl Sorting {
    /// For a node that has saved nothing yet. If a cluster of one has a bookmark or a copy from after the end of its log, its
    /// ledger is an old one, and any file may be of a dataset that it has forgotten. Blocks.
    pub fn at_start(ledger: &Ledger, disk: &Disk) -> Self {
        let Some((history, end)) = ledger.lineage().zip(ledger.end_at_start()).filter(|_| ledger.is_alone())
        else {
            return Self::default();
        };
        let files = disk.inventory();
        let bookmark = disk.folder().parent().and_then(|dir| bookmarked_index(dir, history.cluster()));
        let mut dates =
            files.iter().filter_map(|hash| disk.date_of(hash)).chain(bookmark.map(|it| history.position(it)));
        match dates.any(|date| history.includes(date) && date > history.position(end)) {
            true => Self { strays: HashSet::from_iter(files), ..Self::default() },
            false => Self::default(),
        }
    }

    /// The `held` files that may be erased.
    pub async fn erasable(
        &mut self,
        ledger: &Ledger,
        disk: &Disk,
        held: &[Digest],
    ) -> Result<Vec<Digest>, Error> {
        let (has_read_folder, before) = (ledger.has_read_folder(), ledger.lineage());
        let mut condemned = ledger.condemned(held).await?;
        let unchanged = || before.filter(|_| before == ledger.lineage()).ok_or(Error::Unavailable);
        let history = unchanged()?;
        if self.sorted_in != Some(history) {
            let mut strays = strays(ledger, history, disk, held, &condemned).await?;
            strays.extend(&self.strays);
            let disk = disk.clone();
            let has_seen_all = has_read_folder && blocking(move || can_be_listed(&disk)).await;
            *self = Self { sorted_in: has_seen_all.then_some(unchanged()?), strays, is_noted: false };
        }
        if self.sorted_in.is_some() && !self.is_noted {
            let (disk, mut strays) = (disk.clone(), self.strays.clone());
            (self.is_noted, self.strays) = blocking(move || {
                let warn = |error: &io::Error| tracing::warn!(%error, "cannot set aside a file that the ledger does not name");
                let aside = Disk::open(disk.folder().with_extension("superseded")).leaving_room();
                strays.retain(|hash| set_aside(&disk, &aside, hash).inspect_err(warn).is_err());
                (strays.is_empty() && note(&disk, history), strays)
            })
            .await;
        }
        condemned.retain(|hash| !self.strays.contains(hash));
        Ok(condemned)
    }
}

async fn strays(
    ledger: &Ledger,
    history: Lineage,
    disk: &Disk,
    held: &[Digest],
    condemned: &[Digest],
) -> Result<HashSet<Digest>, Error> {
    let (disk, path, is_alone) = (disk.clone(), note_of(disk), ledger.is_alone());
    let noted = blocking(move || fs::read_to_string(path).ok()).await;
    let is_sorted = noted == Some(history.name());
    // A cluster of one cannot know that its ledger is not an old copy, so it has a look at every start.
    if is_sorted && !is_alone {
        return Ok(HashSet::new());
    }
    // Earlier releases made a note only after a recovery.
    let seems_at_home = is_sorted || noted.is_none() && history.recoveries() == 0;
    let known = HashSet::<Digest>::from_iter(ledger.known_as_deleted(condemned).await?);
    let files = held.to_vec();
    let dates: HashMap<_, _> =
        blocking(move || files.into_iter().filter_map(|hash| Some((hash, disk.date_of(&hash)?))).collect())
            .await;
    let was_deleted = |hash: &Digest| match dates.get(hash) {
        Some(&date) => history.includes(date) && (known.contains(hash) || !is_alone),
        None => seems_at_home && known.contains(hash),
    };
    let mut strays = HashSet::from_iter(condemned.iter().copied().filter(|it| !was_deleted(it)));
    if history.recoveries() > 0 && !is_sorted && !held.is_empty() {
        let passing = HashSet::<Digest>::from_iter(ledger.cut_off_uploads().await?);
        // Another owner may have uploaded it in the part of the log that is lost. A folder that has no note is new or has just
        // been upgraded, perhaps long after the recovery.
        let may_have_come_again =
            |hash: &Digest| dates.get(hash).map_or(noted.is_some(), |&date| !history.includes(date));
        strays.extend(held.iter().filter(|&hash| passing.contains(hash) || may_have_come_again(hash)));
    }
    Ok(strays)
}

/// Names the history in which the folder was last sorted.
fn note_of(disk: &Disk) -> PathBuf {
    disk.folder().with_extension("recoveries")
}

/// Returns whether the note now names this `history`.
fn note(disk: &Disk, history: Lineage) -> bool {
    let (path, name) = (note_of(disk), history.name());
    let draft = path.with_extension("sorted");
    fs::read_to_string(&path).is_ok_and(|noted| noted == name)
        || fs::write(&draft, name).and_then(|()| fs::rename(&draft, path)).is_ok()
}

fn can_be_listed(disk: &Disk) -> bool {
    fs::read_dir(disk.folder()).err().is_none_or(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Gives a file, if it is on the `disk`, a second name outside its folder. That takes a copy if the folder has a disk of its own.
fn set_aside(disk: &Disk, aside: &Disk, hash: &Digest) -> io::Result<()> {
    let (from, to) = (disk.path(hash), aside.path(hash));
    if !from.try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(aside.folder())?;
    fs::hard_link(&from, &to).or_else(|_| aside.save(&Verified::open(&from, *hash)?, None))?;
    tracing::warn!(path = %to.display(), "set aside a file that the ledger does not name");
    File::open(aside.folder())?.sync_all()
}
