//! Keeping the record and the disks from filling: shelving settled evaluations and keys, and giving up on uploads and backups.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use record::state::Command;
use tokio::time::sleep;

use super::Office;
use crate::clock::time_of_day;

/// A backup that has not renewed its hold for this long has been abandoned.
const HOLD_PATIENCE: Duration = Duration::from_secs(300);
/// So has an upload that has gained no part for this long.
const PARTS_PATIENCE: Duration = Duration::from_secs(3_600);
/// A fit's date may be off by so many milliseconds.
const DATES_TOLERANCE: u64 = 10_000;

impl Office {
    /// The record's time never goes back, so it stays ahead after a clock has once been.
    pub(super) async fn note_time_of_day(&self) {
        let stamp = self.stamp();
        let error = self.voter.record.state().time_of_day_at(stamp).abs_diff(time_of_day());
        let can_be_read = self.voter.record.state().format() >= 20;
        if error > DATES_TOLERANCE && can_be_read {
            self.propose(Command::NoteTimeOfDay(time_of_day())).await;
        }
    }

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
