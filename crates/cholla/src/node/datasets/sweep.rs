//! Erasing the files of deleted datasets.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;

use super::Datasets;
use crate::node::blocking;

const RETRY: Duration = Duration::from_secs(2);
/// A copy that was on its way during a sweep is found by the next.
const ROUTINE: Duration = Duration::from_secs(600);

impl Datasets {
    /// Sweeps on joining and after each deletion, but never in a cluster that has had none.
    pub async fn keep_sweeping(self: Arc<Self>) {
        let mut assignments = self.ledger.assignments();
        loop {
            let seen = assignments.borrow_and_update().condemnations;
            let pause = if seen == 0 || self.sweep().await { ROUTINE } else { RETRY };
            if let Ok(Err(_)) = timeout(pause, assignments.wait_for(|now| now.condemnations != seen)).await {
                return;
            }
        }
    }

    /// False if it should be tried again.
    async fn sweep(&self) -> bool {
        let disk = self.files.disk().clone();
        let (inventory, disk) = blocking(move || (disk.inventory(), disk)).await;
        let mut held = inventory.hashes.clone();
        held.extend(self.cache.lock().hashes());
        let Ok(condemned) = self.ledger.condemned(&held).await else { return false };
        self.cache.lock().forget(&condemned);
        blocking(move || disk.erase(&condemned, &inventory)).await
    }
}
