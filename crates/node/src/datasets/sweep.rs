//! Erasing the files that the ledger does not name, such as those of deleted datasets.

use std::sync::Arc;
use std::time::Duration;

use ledger::Digest;
use tokio::time::sleep;

use super::{Datasets, superseded};
use crate::blocking;
use crate::variances::KeptVariances;

const RETRY: Duration = Duration::from_millis(500);
const ROUTINE: Duration = Duration::from_secs(600);

impl Datasets {
    /// Lasts as long as the node.
    pub async fn keep_sweeping(self: Arc<Self>, variances: KeptVariances) {
        tokio::select! {
            () = self.sweep_when_due(&variances) => {}
            () = self.forms.keep_trimming(&self.ledger) => {}
        }
    }

    /// Sweeps on joining and after each deletion, and otherwise every ten minutes. Once there has been a deletion it also
    /// sweeps after saving a file, which may have been condemned while it was on its way.
    async fn sweep_when_due(&self, variances: &KeptVariances) {
        let mut assignments = self.ledger.assignments();
        loop {
            let seen = assignments.borrow_and_update().condemnations;
            let pause = if self.sweep(variances.clone()).await { ROUTINE } else { RETRY };
            tokio::select! {
                changed = assignments.wait_for(|now| now.condemnations != seen) => if changed.is_err() { return },
                () = self.files.saved.notified(), if seen > 0 => {}
                () = sleep(pause) => {}
            }
        }
    }

    /// False if it should be tried again.
    async fn sweep(&self, variances: KeptVariances) -> bool {
        let disk = self.files.disk().clone();
        let (mut held, disk, variances) =
            blocking(move || ([disk.inventory(), variances.datasets()].concat(), disk, variances)).await;
        held.extend(self.cache.hashes().into_iter().chain(self.forms.hashes()));
        let Ok(condemned) = self.erasable(&held).await else { return false };
        let (cache, forms) = (self.cache.clone(), self.forms.clone());
        blocking(move || {
            cache.forget(&condemned);
            forms.forget(&condemned);
            variances.forget(&condemned);
            disk.erase(&condemned)
        })
        .await
    }

    /// The `held` files that may be erased, once those that a recovery has forgotten are [set aside](superseded).
    async fn erasable(&self, held: &[Digest]) -> Result<Vec<Digest>, ledger::Error> {
        let has_read_folder = self.ledger.has_read_folder();
        let condemned = self.ledger.condemned(held).await?;
        let (disk, recovery) = (self.files.disk().clone(), self.ledger.last_recovery());
        let due =
            blocking(move || recovery.filter(|it| superseded::is_due(disk.folder(), it)).zip(Some(disk)));
        let Some((recovery, disk)) = due.await else { return Ok(condemned) };
        let cut_off = if condemned.is_empty() { Vec::new() } else { self.ledger.cut_off_uploads().await? };
        let (ledger, dated, unsorted) = (self.ledger.clone(), disk.clone(), condemned.clone());
        let is_deleted = move |hash: &Digest| {
            !cut_off.contains(hash) && dated.date_of(hash).is_some_and(|date| ledger.remembers(date))
        };
        let (deleted, forgotten): (Vec<_>, _) =
            blocking(move || unsorted.into_iter().partition(is_deleted)).await;
        if !has_read_folder {
            return Ok(deleted);
        }
        match blocking(move || superseded::set_aside(disk.folder(), &forgotten, &recovery)).await {
            Ok(()) => Ok(condemned),
            Err(error) => {
                tracing::warn!(%error, "cannot set aside the files that the recovery does not name");
                Ok(deleted)
            }
        }
    }
}
