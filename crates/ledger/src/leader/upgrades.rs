//! Logging only what every voter can read while they run two builds, and keeping earlier releases out afterwards.
//!
//! A voter refuses an entry that it does not wholly understand, so it would fall behind until it was upgraded. The leader
//! spares it that by showing each command to the other build first. Nothing but the size of the quorum depends on this.
//!
//! Once all members run the leader's build, its format's rules come into force. A release that does not know them could
//! neither follow the log nor read its assignments, so it is no member: it gets no work, no vote and no copies.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{join_all, select_ok};
use itertools::Itertools;
use record::Member;
use record::state::Command;
use record::stored::FORMAT;

use super::Office;
use crate::Error;
use crate::context::Context;
use crate::wire::decode;

/// Whether this node understands a command.
pub async fn proofread(_: Arc<Context>, command: Bytes) -> Option<bool> {
    Some(decode::<Command>(&command).is_ok())
}

impl Office {
    /// Whether all voters are members, and all members run this build. Any of them can then read a new command.
    fn is_upgrade_over(&self) -> bool {
        let voters = Vec::from_iter(self.voter.record.membership().voter_ids());
        let state = self.voter.record.state();
        voters.iter().all(|voter| state.member_at(voter).is_some())
            && state.members().all(|member| member.profile.build == self.context.config.profile.build)
    }

    /// Puts this format's rules in force, if they are not yet and can be.
    pub(super) async fn adopt_new_rules(&self) {
        let are_in_force = self.voter.record.state().format() >= FORMAT;
        if !are_in_force && self.is_upgrade_over() {
            self.propose(Command::adopting(FORMAT).expect("each format has its command")).await;
        }
    }

    /// Whether the voters can read the commands of format 22, even if its rules are not in force yet. It is `None` if too few
    /// answer to make a quorum.
    ///
    /// A voter that cannot read an entry never follows the log again. So silence is no consent, unless that voter runs this
    /// build, or no earlier release has ever led the cluster.
    pub(super) async fn voters_know_format_22(&self) -> Option<bool> {
        let (context, voters) = (&*self.context, Vec::from_iter(self.voter.record.membership().voter_ids()));
        let is_new = {
            let state = self.voter.record.state();
            if state.format() >= 22 || state.has_skipped_ids() {
                return Some(true);
            }
            !state.has_accounts() && state.members().len() == 0
        };
        let ask = async |&voter: &SocketAddr| match voter == context.address {
            true => Some(true),
            false => context.can_read(voter, &Command::AdoptFormat22, context.config.tick()).await.ok(),
        };
        let answers = join_all(voters.iter().map(ask)).await;
        let state = self.voter.record.state();
        let runs_this_build =
            |voter| state.member_at(voter).is_some_and(|it| it.profile.build == context.config.profile.build);
        let consents =
            |(voter, answer): (_, &Option<bool>)| answer.unwrap_or(is_new || runs_this_build(voter));
        if voters.iter().zip(&answers).all(consents) {
            (answers.iter().flatten().count() > voters.len() / 2).then_some(true)
        } else {
            Some(false)
        }
    }

    /// Refuses a node whose release is older than the rules in force. One of another build joins only when that is known.
    pub(super) async fn check_release(&self, node: &Member) -> Result<(), Error> {
        match self.knows_the_rules(node).await {
            Some(true) => Ok(()),
            None => self.voter.record.state().member(node.peer.id).map(drop).ok_or(Error::Unavailable),
            Some(false) => {
                tracing::warn!(node = %node.peer.address, "keeping out a node of an earlier release; upgrade it");
                // Earlier releases can read this refusal, and show it in their log and under `/v1/ready`.
                Err(Error::NoBackup(
                    "its release is older than the cluster's; upgrade it, so that it can join".into(),
                ))
            }
        }
    }

    /// The first node to answer speaks for its build.
    async fn knows_the_rules(&self, Member { peer, profile, .. }: &Member) -> Option<bool> {
        let (config, format) = (&self.context.config, self.voter.record.state().format());
        let Some(command) = Command::adopting(format).filter(|_| profile.build != config.profile.build)
        else {
            return Some(true);
        };
        let question = (profile.build.clone(), format);
        if let Some(&knows) = self.known_formats.lock().get(&question) {
            return Some(knows);
        }
        let knows = self.context.can_read(peer.address, &command, config.beat()).await.ok()?;
        self.known_formats.lock().insert(question, knows);
        Some(knows)
    }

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
        let ask = |voter| Box::pin(context.can_read(voter, command, context.config.tick()));
        let answers = by_build.into_values().map(|voters| select_ok(voters.into_iter().map(ask)));
        join_all(answers).await.into_iter().flatten().all(|(understands, _)| understands)
    }
}
