//! Logs that lack a committed change of voters.
//!
//! Such a log is *outdated*. Usually it is only behind. But an old disk and the emptied ones of former voters can pass the
//! gate together, while no other node is in reach, and go on under a later term than the cluster's. Raft would prefer that
//! log. So an outdated log leads nobody, gets no vote and sets no floor, and is set aside once it is seen to differ.
//! See `journal/bugs/former-voters.md`.

use openraft::async_runtime::WatchReceiver;

use crate::context::Context;
use crate::raft::LogId;
use crate::voter::Voter;

impl Voter {
    /// The log index of the last change of voters that this node has, committed or not.
    pub fn as_of(&self) -> u64 {
        self.raft.server_metrics().borrow_watched().membership_config.log_id().map_or(0, |id| id.index)
    }

    pub fn is_outdated(&self, context: &Context) -> bool {
        let committed = context.directory.borrow().as_of;
        self.as_of() < committed
    }

    /// Whether what this node has applied cannot be in a log that has this entry.
    pub fn is_contradicted_by(&self, entry: LogId) -> bool {
        let Some(applied) = self.record.last() else { return false };
        if entry.index > applied.index {
            return entry < applied;
        }
        entry > applied || self.store.contents().log.get(&entry.index).is_some_and(|own| own.log_id != entry)
    }
}
