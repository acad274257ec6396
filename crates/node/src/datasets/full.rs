//! Accepted work that has a file to store while the disks are full.

use std::io::ErrorKind::StorageFull;
use std::time::Duration;

use tokio::time::sleep;

use super::Datasets;

/// Each try is logged, and so takes a little of the voters' reserves.
const BETWEEN_TRIES: Duration = Duration::from_secs(5);

impl Datasets {
    /// If `storing` fails while this node's disk has no room for any file, that counts as an outage, which a run waits out.
    /// A file that is merely too long for the room that is left still fails.
    pub async fn outlasting_full_disks<T>(
        &self,
        storing: impl Future<Output = Result<T, api::Error>>,
    ) -> Result<T, api::Error> {
        let mut outcome = storing.await;
        if let Err(error @ api::Error { retryable: true, .. }) = &mut outcome {
            error.is_outage |= self.files.check_room_for(1).await.is_err_and(|it| it.kind() == StorageFull);
            if error.is_outage {
                sleep(BETWEEN_TRIES).await;
            }
        }
        outcome
    }
}
