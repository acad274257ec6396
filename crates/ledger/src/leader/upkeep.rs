//! Keeping the record and the disks from filling: shelving settled evaluations, and giving up on uploads.

use std::collections::BTreeMap;
use std::time::Instant;

use tokio::time::sleep;

use super::Office;
use crate::state::Command;

impl Office {
    pub(super) async fn keep_tidy(&self) {
        let config = &self.context.config;
        let mut noticed = BTreeMap::new();
        loop {
            sleep(config.tick()).await;
            if self.voter.record.state().unshelved_bytes() >= config.shelve_bytes {
                self.propose(Command::Shelve).await;
            }
            let expected = self.voter.record.state().expected_uploads().clone();
            noticed.retain(|(hash, since), _| expected.get(hash) == Some(since));
            for (hash, since) in expected {
                if noticed.entry((hash, since)).or_insert_with(Instant::now).elapsed()
                    > config.upload_patience
                {
                    self.propose(Command::AbandonUpload { hash, since }).await;
                }
            }
        }
    }
}
