//! Whether a leader that was started on a copy of its folder may be leading a history that has gone back.
//!
//! That takes older disks under a majority of the voters. If half of them are still the processes that had joined before the
//! copy was made, the folder has only moved. Voters of every release show that by their heartbeats.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use openraft::EntryPayload;
use record::MemberId;
use record::state::Command;
use tokio::time::sleep;

use super::Office;
use crate::raft::Proposal;

impl Office {
    /// See [`record::Fates::is_from_a_copy`]. A new leader may have to wait for the voters' first heartbeats.
    pub(super) async fn is_from_a_copy(&self) -> bool {
        let (doubt, config) = (&self.context.started_on_a_copy, &self.context.config);
        while doubt.load(Relaxed) {
            let half = self.voter.record.membership().voter_ids().count().div_ceil(2);
            let elders = self.voters_from_before_the_start().unwrap_or_default();
            let is_heard =
                |&&id: &&MemberId| self.detector.lock().has_heard_within(id, Duration::MAX, Instant::now());
            if elders.iter().filter(is_heard).count() >= half {
                doubt.store(false, Relaxed);
            } else if elders.len() < half || self.began.elapsed() > config.failure_timeout {
                return true;
            } else {
                sleep(config.tick() / 8).await;
            }
        }
        false
    }

    /// The voters whose incarnations had joined in the log that this node was started with. Nothing if the seats have
    /// changed since, or the log no longer tells.
    fn voters_from_before_the_start(&self) -> Option<Vec<MemberId>> {
        let (end, membership) = (self.context.end_at_start?, self.voter.record.membership().clone());
        let mut elders = {
            let state = self.voter.record.state();
            Vec::from_iter(membership.voter_ids().filter_map(|voter| Some(state.member_at(&voter)?.peer.id)))
        };
        let contents = self.voter.store.contents();
        for entry in contents.log.values().rev().take_while(|entry| entry.log_id > end) {
            if let EntryPayload::Normal(Proposal { command: Command::Join(member), .. }) = &entry.payload {
                elders.retain(|&id| id != member.peer.id);
            }
        }
        let is_joint = membership.membership().get_joint_config().len() > 1;
        (!is_joint && contents.purged.max(*membership.log_id()) <= Some(end)).then_some(elders)
    }
}
