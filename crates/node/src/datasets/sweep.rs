//! Clearing away the files that the ledger does not want.
//!
//! A node erases only what the ledger says was deleted. Any other such file is first [set aside](super::aside). So is every
//! file when the ledger's [history has gone back](super::history).

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Assignments, Digest, Error, Lineage};
use tokio::time::sleep;

use super::Datasets;
use super::aside::Aside;
use super::history::Since;
use crate::blocking;
use crate::variances::KeptVariances;

const RETRY: Duration = Duration::from_millis(500);
const ROUTINE: Duration = Duration::from_secs(600);
/// While the status lists files, which an operator may remove by hand.
const WATCHFUL: Duration = Duration::from_secs(30);

/// What one sweep leaves to the next.
#[derive(Default)]
struct Findings {
    history: Option<Lineage>,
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

    /// Sweeps on joining and after each deletion or recovery, and otherwise every ten minutes. It also sweeps after saving a
    /// file, if that may have been condemned on its way, or if a cluster of one has to note how far its log has come.
    async fn sweep_when_due(&self, variances: &KeptVariances) {
        let (mut assignments, disk) = (self.ledger.assignments(), self.files.disk().clone());
        let (aside, mut findings) = (blocking(move || Aside::of(&disk)).await, Findings::default());
        loop {
            let Assignments { me, condemnations: seen, .. } = *assignments.borrow_and_update();
            let history = self.ledger.lineage();
            let is_due = |now: &Assignments| {
                (now.me, now.condemnations) != (me, seen) || self.ledger.lineage() != history
            };
            let is_swept = self.sweep(&aside, &mut findings).await.unwrap_or(false);
            let pause = match is_swept & variances.sweep(&self.ledger).await.is_ok() {
                false => RETRY,
                true if self.set_aside.lock().is_some() => WATCHFUL,
                true => ROUTINE,
            };
            tokio::select! {
                changed = assignments.wait_for(is_due) => if changed.is_err() { return },
                () = self.files.saved.notified(), if seen > 0 || self.ledger.is_alone() => {}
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
        let (listed, saved, mut set_aside) =
            blocking(move || (disk.list().ok(), disk.begin_sweep(), folder.files())).await;
        findings.seen_wanted.extend(saved);
        let (is_listed, held) = (listed.is_some(), listed.unwrap_or_default());

        let before = self.ledger.lineage();
        let all = [&held[..], &set_aside, &self.cache.hashes(), &self.forms.hashes()].concat();
        let unwanted = HashSet::<Digest>::from_iter(self.ledger.condemned(&all).await?);
        let (going, staying): (Vec<_>, Vec<_>) = held.iter().partition(|&hash| unwanted.contains(hash));
        let deleted = HashSet::<Digest>::from_iter(self.ledger.known_as_deleted(&going).await?);
        let deletions = deletions()?;
        let progress = if is_alone { self.ledger.index().await? } else { deletions };
        let history = before.filter(|_| before == self.ledger.lineage()).ok_or(Error::Unavailable)?;

        let note = self.history_note.clone();
        let since = match is_listed && findings.history.replace(history) != Some(history) {
            true => blocking(move || note.compare(history, deletions)).await,
            false => Since::Nothing,
        };
        // A deletion that is older than the copy may be that of an old ledger, which lacks a later upload of the same file.
        let is_recent = |hash| since == Since::Deletions || findings.seen_wanted.contains(hash);
        findings.doubtful.extend(going.iter().filter(|&hash| !(deleted.contains(hash) && is_recent(hash))));
        if since == Since::WentBack {
            findings.doubtful.extend(held);
        }
        going.iter().for_each(|hash| _ = findings.seen_wanted.remove(hash));
        findings.seen_wanted.extend(&staying);

        let (disk, aside, note) = (self.files.disk().clone(), aside.clone(), self.history_note.clone());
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
                if is_alone && staying.is_empty() { note.remove() } else { note.write(history, progress) }
            }
            (is_done, failed, aside.review(&set_aside, &unwanted))
        })
        .await;
        (findings.doubtful, *self.set_aside.lock()) = (failed, listing);
        Ok(is_done)
    }
}
