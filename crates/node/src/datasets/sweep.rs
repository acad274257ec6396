//! Erasing the files that the ledger does not name, such as those of deleted datasets.

use std::sync::Arc;
use std::time::Duration;

use ledger::Assignments;
use tokio::time::sleep;

use super::Datasets;
use super::superseded::Sorting;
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

    /// Sweeps on joining and after each deletion or recovery, and otherwise every ten minutes. Once there has been a deletion it also
    /// sweeps after saving a file, which may have been condemned while it was on its way.
    async fn sweep_when_due(&self, variances: &KeptVariances) {
        let mut assignments = self.ledger.assignments();
        let mut sorting = std::mem::take(&mut *self.sorting.lock());
        loop {
            let seen = assignments.borrow_and_update().condemnations;
            let history = self.ledger.lineage();
            let is_due = |now: &Assignments| now.condemnations != seen || self.ledger.lineage() != history;
            let is_done = self.sweep(&mut sorting).await & variances.sweep(&self.ledger).await.is_ok();
            let pause = if is_done { ROUTINE } else { RETRY };
            tokio::select! {
                changed = assignments.wait_for(is_due) => if changed.is_err() { return },
                () = self.files.saved.notified(), if seen > 0 => {}
                () = sleep(pause) => {}
            }
        }
    }

    /// False if it should be tried again.
    async fn sweep(&self, sorting: &mut Sorting) -> bool {
        let disk = self.files.disk().clone();
        let (mut held, disk) = blocking(move || (disk.inventory(), disk)).await;
        held.extend(self.cache.hashes().into_iter().chain(self.forms.hashes()));
        let Ok(condemned) = sorting.erasable(&self.ledger, &disk, &held).await else { return false };
        let (cache, forms) = (self.cache.clone(), self.forms.clone());
        blocking(move || {
            cache.forget(&condemned);
            forms.forget(&condemned);
            disk.erase(&condemned)
        })
        .await
    }
}
