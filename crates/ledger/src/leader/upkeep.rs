//! Keeping the record and the disks from filling: shelving settled evaluations and keys, and giving up on uploads and backups.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use record::state::Command;
use tokio::time::sleep;

use super::Office;

/// A backup that has not renewed its hold for this long has been abandoned.
const HOLD_PATIENCE: Duration = Duration::from_secs(300);
/// So has an upload that has gained no part for this long.
const PARTS_PATIENCE: Duration = Duration::from_secs(3_600);

impl Office {
    pub(super) async fn keep_tidy(&self) {
        let config = &self.context.config;
        let (mut noticed, mut renewals, mut changes) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        loop {
            sleep(config.tick()).await;
            self.adopt_new_rules().await;
            if self.voter.record.state().unshelved_bytes() >= config.shelve_bytes {
                self.propose(Command::Shelve).await;
            }
            if self.voter.record.state().has_many_keys() {
                self.propose(Command::ShelveKeys).await;
            }
            let holds = self.voter.record.state().holds();
            renewals.retain(|hold, _| holds.contains(hold));
            for hold in holds {
                if renewals.entry(hold).or_insert_with(Instant::now).elapsed() > HOLD_PATIENCE {
                    self.propose(Command::ReleaseHold(hold.0)).await;
                }
            }
            let uploads = self.voter.record.state().unfinished_uploads();
            changes.retain(|change, _| uploads.contains(change));
            for (id, touched) in uploads {
                if changes.entry((id, touched)).or_insert_with(Instant::now).elapsed() > PARTS_PATIENCE {
                    self.propose(Command::LapseUpload { id, touched }).await;
                }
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
