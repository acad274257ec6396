//! Logging only what every voter can read, while they run two builds.
//!
//! A voter refuses an entry that it does not wholly understand, so it would fall behind until it was upgraded. The leader
//! spares it that by showing each command to the other build first. Nothing but the size of the quorum depends on this.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{join_all, select_ok};
use itertools::Itertools;
use record::state::Command;

use super::Office;
use crate::context::Context;
use crate::wire::{Service, decode, encode};

/// Whether this node understands a command.
pub async fn proofread(_: Arc<Context>, command: Bytes) -> Option<bool> {
    Some(decode::<Command>(&command).is_ok())
}

impl Office {
    /// False if a voter says that it could not read the `command`. The first to answer speaks for its build.
    pub(super) async fn is_understood(&self, command: &Command) -> bool {
        let (context, voters) = (&*self.context, Vec::from_iter(self.voter.record.membership().voter_ids()));
        let by_build = {
            let state = self.voter.record.state();
            let members = voters.iter().filter_map(|voter| state.member_at(voter));
            let others = members.filter(|member| member.profile.build != context.config.profile.build);
            let others = others.filter(|member| member.peer.address != context.address);
            others.map(|member| (member.profile.build.clone(), member.peer.address)).into_group_map()
        };
        if by_build.is_empty() {
            return true;
        }
        let command = &encode(command);
        let ask = |voter| Box::pin(context.call(voter, Service::Proofs, command, context.config.tick()));
        let answers = by_build.into_values().map(|voters| select_ok(voters.into_iter().map(ask)));
        join_all(answers).await.into_iter().flatten().all(|(understands, _)| understands)
    }
}
