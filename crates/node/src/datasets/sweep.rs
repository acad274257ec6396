//! Clearing away the files that the ledger does not want.
//!
//! A node erases only what the ledger says was deleted. Any other such file is first [set aside](super::aside). So is every
//! file when the ledger's [history has gone back](super::history). A sweep decides from one reading of the ledger, and makes
//! none if no file here is concerned.

use std::collections::{BTreeSet, HashSet};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use ledger::{Assignments, Condemned, DatasetId, Digest, Error};
use tokio::time::{Instant, sleep, sleep_until};

use super::Datasets;
use super::aside::Aside;
use super::findings::Findings;
use super::guarantor::Statement;
use super::history::Note;
use crate::blocking;
use crate::variances::KeptVariances;

/// Saves that come within this time share a sweep. It is also the first pause after a sweep that has failed.
const SOON: Duration = Duration::from_millis(500);
const LONGEST_RETRY: Duration = Duration::from_secs(8);
/// After more than these, a sweep that is still to be made asks about all files.
const MOST_NAMED: usize = 64;
const ROUTINE: Duration = Duration::from_secs(600);
/// While the status lists files, which an operator may remove by hand.
const WATCHFUL: Duration = Duration::from_secs(30);

/// Which files a sweep asks about, beside those that were saved since the last or that it left undone.
#[derive(Clone)]
enum Scope {
    All,
    Only(Vec<Condemned>),
}

impl Scope {
    /// Adds what has been condemned since there had been so many condemnations.
    fn widen(&mut self, now: &Assignments, seen: u64) {
        let news =
            now.condemnations.checked_sub(seen).and_then(|new| now.latest_condemned.get(..new as usize));
        match (&mut *self, news) {
            (Self::Only(condemned), Some(news)) if condemned.len() < MOST_NAMED => condemned.extend(news),
            _ => *self = Self::All,
        }
    }

    fn has(&self, matches: impl Fn(&Condemned) -> bool) -> bool {
        match self {
            Self::All => true,
            Self::Only(condemned) => condemned.iter().any(matches),
        }
    }
}

/// What a sweep has achieved.
#[derive(Clone, Copy, Default)]
struct Swept {
    /// It could list the folder.
    is_listed: bool,
    /// The note on the disk is up to date.
    is_noted: bool,
}

impl Datasets {
    /// Lasts as long as the node.
    pub async fn keep_sweeping(self: Arc<Self>, variances: KeptVariances) {
        tokio::select! {
            () = self.sweep_when_due(&variances) => {}
            () = self.keep_vouching() => {}
            () = self.forms.keep_trimming(&self.ledger) => {}
        }
    }

    /// The files that were set aside and not in use at the last sweep.
    pub fn set_aside(&self) -> Option<api::SetAside> {
        self.set_aside.lock().clone()
    }

    /// Sweeps all files on joining, after a recovery, and otherwise every ten minutes. It sweeps some after each deletion,
    /// when it is [asked for a note](super::noting), and after saving a file, which may have been condemned on its way.
    async fn sweep_when_due(&self, variances: &KeptVariances) {
        let (mut assignments, disk) = (self.ledger.assignments(), self.files.disk().clone());
        let (aside, mut findings) =
            (blocking(move || Aside::of(&disk)).await, take(&mut *self.first_findings.lock()));
        let (mut scope, mut askers, mut retry) = (Scope::All, Vec::new(), SOON);
        let (mut seen, mut all_are_due) = (((None, None), 0), Instant::now());
        loop {
            let now = assignments.borrow_and_update().clone();
            let place = (now.me, self.ledger.lineage());
            scope.widen(&now, seen.1);
            if place != seen.0 || Instant::now() >= all_are_due {
                (scope, all_are_due) = (Scope::All, Instant::now() + self.ledger.between_chores(ROUTINE));
            }
            seen = (place, now.condemnations);
            askers.append(&mut self.askers.waiting.lock());
            askers.retain(|asker| !asker.is_closed());
            let swept = match now.me.is_some() || self.ledger.is_alone() || !askers.is_empty() {
                true => self
                    .sweep(&aside, &mut findings, &mut scope, (now.condemnations, !askers.is_empty()))
                    .await
                    .ok(),
                false => None,
            };
            if let Some(swept) = swept {
                self.guarantee.has_swept.send_replace(true);
                askers.drain(..).for_each(|asker| _ = asker.send(swept.is_noted));
            }
            let is_concerned = |dataset: DatasetId| scope.has(|it| it.matches_dataset(dataset));
            let has_ended = swept.is_some() && variances.sweep(&self.ledger, is_concerned).await.is_ok();
            let is_covered = has_ended && swept.is_some_and(|it| it.is_listed);
            if is_covered {
                scope = Scope::Only(Vec::new());
            }
            let is_done = is_covered && findings.unsettled.is_empty() && !findings.owes_note;
            if findings.has_files_aside {
                all_are_due = all_are_due.min(Instant::now() + self.ledger.between_chores(WATCHFUL));
            }
            let next = if is_done { all_are_due } else { Instant::now() + self.ledger.between_chores(retry) };
            // An outage of the ledger ends soon, and a disk's may not.
            retry = if has_ended && !is_done { LONGEST_RETRY.min(2 * retry) } else { SOON };
            let is_due = |now: &Assignments| ((now.me, self.ledger.lineage()), now.condemnations) != seen;
            let saved = async {
                self.files.saved.notified().await;
                sleep(SOON).await;
            };
            tokio::select! {
                changed = assignments.wait_for(is_due) => if changed.is_err() { return },
                () = self.askers.bell.notified() => {}
                () = saved => {}
                () = sleep_until(next) => {}
            }
        }
    }

    /// The `scope` covers so many `condemnations`. It grows if the history has gone back.
    async fn sweep(
        &self,
        aside: &Aside,
        findings: &mut Findings,
        scope: &mut Scope,
        (condemnations, is_note_awaited): (u64, bool),
    ) -> Result<Swept, Error> {
        let (disk, folder) = (self.files.disk().clone(), aside.clone());
        let pending = self.files.pending.files();
        let look = move || (disk.list().ok(), disk.begin_sweep(), folder.files(), disk.note_file().read());
        let (listed, saved, mut set_aside, written) = blocking(look).await;
        // A guarantor has a note to renew even if it has no file.
        let is_note_due = (written.is_some() || self.is_a_guarantor()) && matches!(scope, Scope::All);
        // It makes none before the cluster has a file, so that the folder may still be given a disk of its own.
        let keeps_a_note = self.is_a_guarantor() && (written.is_some() || self.ledger.has_logged_a_file());
        // The first save has begun a note.
        findings.note = findings.note.take().or(written.map(|(note, _)| note));
        findings.erasable.extend(&saved);
        findings.unsettled.extend(&saved);
        let (is_listed, held) = (listed.is_some(), listed.unwrap_or_default());
        findings.erasable.extend(pending.iter().filter(|hash| !held.contains(hash)));
        let present = BTreeSet::from_iter(held.iter().copied().chain(saved).chain(pending));
        let is_note_awaited = is_note_awaited || findings.owes_note;
        let must_ask = is_note_awaited || is_note_due;
        let in_memory = [self.cache.hashes(), self.forms.hashes()].concat();
        let (history, fates, asked, went_back) = loop {
            let is_concerned =
                |hash: &Digest| findings.unsettled.contains(hash) || scope.has(|it| it.matches_file(hash));
            let asked = Vec::from_iter(present.iter().copied().filter(is_concerned));
            if asked.is_empty() && !in_memory.iter().chain(&set_aside).any(is_concerned) && !must_ask {
                if is_listed {
                    self.skip_sweep(findings, &held, &set_aside).await;
                }
                return Ok(Swept { is_listed, is_noted: false });
            }
            let before = self.ledger.lineage();
            let mark = findings.note.as_ref().and_then(|note| note.mark);
            let fates = self.ledger.fates(&[&asked[..], &in_memory, &set_aside].concat(), mark).await?;
            let history = before.filter(|_| before == self.ledger.lineage()).ok_or(Error::Unavailable)?;
            let went_back = self.may_have_gone_back(findings, history, &fates).await;
            if !went_back || matches!(scope, Scope::All) {
                break (history, fates, asked, went_back);
            }
            *scope = Scope::All;
        };
        let going = findings.judge(&asked, &fates);
        if went_back && !findings.has_only_a_note {
            findings.doubtful.extend(&held);
        }
        let last = findings.note.as_ref().filter(|_| !went_back);
        let mark = fates.standing.map(|it| it.mark).or(last.and_then(|it| it.mark));
        let Statement { unbroken_since, broken_at, .. } = self.guarantee.statement();
        let unbroken_since = unbroken_since.or(mark).unwrap_or_default();
        let mut note = Note {
            name: history.name(),
            deletions: last.and_then(|it| it.deletions),
            mark,
            unbroken_since,
            broken_at,
        };
        let deletions = if matches!(scope, Scope::All) { fates.condemnations } else { condemnations };
        let pending = self.files.pending.clone();

        let (disk, aside) = (self.files.disk().clone(), aside.clone());
        let (cache, forms, doubtful) = (self.cache.clone(), self.forms.clone(), findings.doubtful.clone());
        let (unwanted, to_erase) = ([fates.deleted, fates.unknown].concat(), going.clone());
        let (note, is_noted, doubtful, left, listing) = blocking(move || {
            cache.forget(&unwanted);
            forms.forget(&unwanted);
            set_aside.extend(to_erase.iter().filter(|&hash| doubtful.contains(hash)));
            set_aside.sort_unstable();
            set_aside.dedup();
            let mut left = aside.take(doubtful);
            let doubtful = left.clone();
            left.extend(
                disk.erase(&Vec::from_iter(to_erase.iter().copied().filter(|it| !doubtful.contains(it)))),
            );
            let pending = pending.files();
            left.extend(to_erase.iter().filter(|hash| pending.contains(hash)));
            if left.is_empty() {
                // A file whose save has begun meanwhile was not asked about, and one of the latest deletions may be its own.
                let is_quiet = pending.is_empty() && !disk.has_new_saves();
                note.deletions = note.deletions.max(Some(if is_quiet { deletions } else { condemnations }));
            }
            // Until all is set aside, the old note must tell the next process to do so.
            let is_noted = is_listed && doubtful.is_empty() && disk.keep_note(&note, keeps_a_note).is_ok();
            (note, is_noted, doubtful, left, aside.review(&set_aside, &HashSet::from_iter(unwanted)))
        })
        .await;
        going.iter().filter(|&hash| !left.contains(hash)).for_each(|hash| _ = findings.erasable.remove(hash));
        if is_listed {
            (findings.note, findings.has_swept) = (Some(note), true);
            (findings.provenance, findings.lacks_note, findings.has_only_a_note) = (None, false, false);
        }
        findings.unsettled = left;
        findings.owes_note = is_note_awaited && !is_noted && !(is_listed && held.is_empty());
        (findings.doubtful, findings.has_files_aside) = (doubtful, listing.is_some());
        // A node of format 21 could not read a report of usage that had the list.
        let can_be_read = self.ledger.is_alone() || fates.standing.is_some_and(|it| it.is_upgraded);
        *self.set_aside.lock() = listing.filter(|_| can_be_read);
        Ok(Swept { is_listed, is_noted })
    }

    /// For a sweep that has nothing to ask.
    async fn skip_sweep(&self, findings: &mut Findings, held: &[Digest], set_aside: &[Digest]) {
        findings.unsettled.clear();
        if set_aside.is_empty() {
            (findings.has_files_aside, *self.set_aside.lock()) = (false, None);
        }
        let disk = self.files.disk().clone();
        if held.is_empty() && !self.is_a_guarantor() && blocking(move || disk.remove_note_if_empty()).await {
            *findings = Findings {
                has_files_aside: findings.has_files_aside,
                has_swept: true,
                ..Findings::default()
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sweep_asks_about_all_files_only_if_it_has_missed_a_condemnation() {
        let latest_condemned = [3, 2].map(|file| Condemned::new(&[file; 32], None)).into();
        let now = Assignments { condemnations: 3, latest_condemned, ..Assignments::default() };
        let asked_about = |seen| {
            let mut scope = Scope::Only(Vec::new());
            scope.widen(&now, seen);
            Vec::from_iter((1..=4).filter(|&file| scope.has(|it| it.matches_file(&[file; 32]))))
        };
        assert_eq!([3, 2, 1].map(asked_about), [vec![], vec![3], vec![2, 3]]);
        // The second is what a history that has gone back looks like.
        assert_eq!([0, 4].map(asked_about), [[1, 2, 3, 4]; 2]);
    }
}
