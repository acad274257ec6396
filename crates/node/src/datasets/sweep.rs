//! Clearing away the files that the ledger does not want.
//!
//! A node erases only what the ledger says was deleted. Any other such file is first [set aside](super::aside). So is every
//! file when the ledger's [history has gone back](super::history).

use std::collections::HashSet;
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Assignments, Digest, Error};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::Datasets;
use super::aside::Aside;
use super::history::Note;
use crate::blocking;
use crate::variances::KeptVariances;

const RETRY: Duration = Duration::from_millis(500);
const ROUTINE: Duration = Duration::from_secs(600);
/// While the status lists files, which an operator may remove by hand.
const WATCHFUL: Duration = Duration::from_secs(30);
/// The longest that an upload waits for the folder's note, in case the disk hangs.
const NOTE_PATIENCE: Duration = Duration::from_secs(2);

/// What one sweep leaves to the next.
#[derive(Default)]
struct Findings {
    /// Of the last sweep that could list the folder.
    note: Option<Note>,
    has_files_aside: bool,
    /// The files that this process has saved, or has seen the ledger want.
    seen_wanted: HashSet<Digest>,
    /// The files that must be set aside before they may be erased.
    doubtful: HashSet<Digest>,
}

impl Datasets {
    /// Lasts as long as the node.
    pub async fn keep_sweeping(self: Arc<Self>, variances: KeptVariances) {
        tokio::select! {
            () = self.sweep_when_due(&variances) => {}
            () = self.forms.keep_trimming(&self.ledger) => {}
        }
    }

    /// The files that were set aside and not in use at the last sweep.
    pub fn set_aside(&self) -> Option<api::SetAside> {
        self.set_aside.lock().clone()
    }

    /// In a cluster of one, returns once the folder's note covers all that the ledger has recorded. Elsewhere each holder
    /// notes an upload within a second.
    pub async fn note_progress(&self) {
        if self.ledger.is_alone() {
            let (sender, swept) = oneshot::channel();
            self.awaiting_sweep.lock().push(sender);
            self.files.saved.notify_one();
            drop(timeout(NOTE_PATIENCE, swept).await);
        }
    }

    /// Sweeps on joining and after each deletion or recovery, and otherwise every ten minutes. It also sweeps after saving a
    /// file, which may have been condemned on its way, and again a moment later, when the ledger has recorded it.
    async fn sweep_when_due(&self, variances: &KeptVariances) {
        let (mut assignments, disk) = (self.ledger.assignments(), self.files.disk().clone());
        let (aside, mut findings) = (blocking(move || Aside::of(&disk)).await, Findings::default());
        let mut has_saved = false;
        loop {
            let Assignments { me, condemnations: seen, .. } = *assignments.borrow_and_update();
            let history = self.ledger.lineage();
            let is_due = |now: &Assignments| {
                (now.me, now.condemnations) != (me, seen) || self.ledger.lineage() != history
            };
            let awaiting = take(&mut *self.awaiting_sweep.lock());
            let is_swept = self.sweep(&aside, &mut findings).await.unwrap_or(false) & !take(&mut has_saved);
            drop(awaiting);
            let pause = match is_swept & variances.sweep(&self.ledger).await.is_ok() {
                false => RETRY,
                true if findings.has_files_aside => WATCHFUL,
                true => ROUTINE,
            };
            let saved = async {
                self.files.saved.notified().await;
                has_saved = true;
                // If nothing was ever condemned, many saves can share a sweep.
                if seen == 0 && !self.ledger.is_alone() {
                    sleep(RETRY).await;
                }
            };
            tokio::select! {
                changed = assignments.wait_for(is_due) => if changed.is_err() { return },
                () = saved => {}
                () = sleep(pause) => {}
            }
        }
    }

    /// False if it should be tried again.
    async fn sweep(&self, aside: &Aside, findings: &mut Findings) -> Result<bool, Error> {
        let (disk, folder, is_alone) = (self.files.disk().clone(), aside.clone(), self.ledger.is_alone());
        let assignments = self.ledger.assignments();
        // Only a member is told how many there have been.
        let deletions = || {
            let now = assignments.borrow();
            (is_alone || now.me.is_some()).then_some(now.condemnations).ok_or(Error::Unavailable)
        };
        deletions()?;
        let file = self.note_file.clone();
        let (listed, saved, mut set_aside, written) =
            blocking(move || (disk.list().ok(), disk.begin_sweep(), folder.files(), file.read())).await;
        let (is_first, last) = (findings.note.is_none(), findings.note.clone().or(written.clone()));
        findings.seen_wanted.extend(saved);
        let (is_listed, held) = (listed.is_some(), listed.unwrap_or_default());

        let before = self.ledger.lineage();
        let all = [&held[..], &set_aside, &self.cache.hashes(), &self.forms.hashes()].concat();
        let unwanted = HashSet::<Digest>::from_iter(self.ledger.condemned(&all).await?);
        let (going, staying): (Vec<_>, Vec<_>) = held.iter().partition(|&hash| unwanted.contains(hash));
        let deleted = HashSet::<Digest>::from_iter(self.ledger.known_as_deleted(&going).await?);
        let deletions = deletions()?;
        let last_mark = last.as_ref().and_then(|last| last.mark);
        let standing = self.ledger.standing(last_mark).await?;
        let history = before.filter(|_| before == self.ledger.lineage()).ok_or(Error::Unavailable)?;

        let mark = standing.map(|it| it.mark).or(last_mark);
        let note = Note { name: history.name(), deletions: Some(deletions), mark };
        let went_back = match &last {
            Some(last) => last.name != note.name || standing.is_some_and(|it| it.went_back),
            None => self.note_file.is_missed_in(history),
        };
        let has_missed_deletions = is_first && !is_alone && last.and_then(|it| it.deletions) < note.deletions;
        if is_listed {
            findings.note = Some(note.clone());
        }
        // A deletion that is older than the copy may be that of an old ledger, which lacks a later upload of the same file.
        let is_recent = |hash| has_missed_deletions || findings.seen_wanted.contains(hash);
        findings.doubtful.extend(going.iter().filter(|&hash| !(deleted.contains(hash) && is_recent(hash))));
        if went_back {
            findings.doubtful.extend(held);
        }
        going.iter().for_each(|hash| _ = findings.seen_wanted.remove(hash));
        findings.seen_wanted.extend(&staying);

        let (disk, aside, file) = (self.files.disk().clone(), aside.clone(), self.note_file.clone());
        let (cache, forms, doubtful) = (self.cache.clone(), self.forms.clone(), findings.doubtful.clone());
        let (is_done, failed, listing) = blocking(move || {
            let forgotten = Vec::from_iter(unwanted.iter().copied());
            cache.forget(&forgotten);
            forms.forget(&forgotten);
            set_aside.extend(going.iter().filter(|&hash| doubtful.contains(hash)));
            set_aside.sort_unstable();
            set_aside.dedup();
            let failed = aside.take(doubtful);
            let is_done = disk.erase(&Vec::from_iter(going.into_iter().filter(|it| !failed.contains(it))));
            if is_listed && failed.is_empty() {
                // A folder that has no ledger is refused while `datasets/` has any file.
                if is_alone && staying.is_empty() {
                    file.remove();
                } else if written.as_ref() != Some(&note) {
                    file.write(&note);
                }
            }
            (is_done, failed, aside.review(&set_aside, &unwanted))
        })
        .await;
        (findings.doubtful, findings.has_files_aside) = (failed, listing.is_some());
        // A node of format 21 could not read a report of usage that had the list.
        *self.set_aside.lock() = listing.filter(|_| is_alone || standing.is_some_and(|it| it.is_upgraded));
        Ok(is_done)
    }
}
