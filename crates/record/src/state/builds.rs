//! Which members compute while the cluster is upgraded, and whose rules are in force.
//!
//! The members of a gang must run one build, or each would wait in a graph of its own. An attempt can be read only by the
//! build that wrote it, too. So all gangs are of one build, which changes once as the nodes are upgraded in turn.

use itertools::Itertools;

use super::{Command, State};

impl State {
    /// Whether [`Command::AdoptFormat19`] has been applied.
    pub fn has_format_19(&self) -> bool {
        self.has_format_19
    }

    pub(super) fn adopt_format_19(&mut self) {
        if !std::mem::replace(&mut self.has_format_19, true) {
            self.presume_ignored_stalls();
        }
        self.keep_every_file();
    }

    /// Whether [`Command::AdoptFormat20`] has been applied.
    pub fn has_format_20(&self) -> bool {
        self.has_format_20
    }

    pub(super) fn adopt_format_20(&mut self) {
        self.adopt_format_19();
        self.has_format_20 = true;
    }

    /// Whether [`Command::AdoptFormat22`] has been applied.
    pub fn has_format_22(&self) -> bool {
        self.has_format_22
    }

    pub(super) fn adopt_format_22(&mut self) {
        self.adopt_format_20();
        if !std::mem::replace(&mut self.has_format_22, true) {
            self.list_earlier_losses();
        }
    }

    /// Whether [`Command::AdoptFormat23`] has been applied.
    pub fn has_format_23(&self) -> bool {
        self.has_format_23
    }

    pub(super) fn adopt_format_23(&mut self) {
        self.adopt_format_22();
        self.has_format_23 = true;
    }

    /// The latest format whose rules are in force, and the command that put them so. Only a release that can read that
    /// command knows them.
    pub fn rules_in_force(&self) -> Option<(u32, Command)> {
        (self.has_format_23.then_some((23, Command::AdoptFormat23)))
            .or(self.has_format_22.then_some((22, Command::AdoptFormat22)))
            .or(self.has_format_20.then_some((20, Command::AdoptFormat20)))
            .or(self.has_format_19.then_some((19, Command::AdoptFormat19)))
            .or(self.keeps_every_file.then_some((18, Command::KeepEveryFile)))
    }

    /// The build that most of the members' threads run.
    pub fn commonest_build(&self) -> Option<&str> {
        let profiles = self.members().filter(|member| !member.leaving).map(|member| &member.profile);
        let threads = profiles.map(|it| (it.build.as_str(), it.threads)).into_grouping_map().sum();
        threads.into_iter().max_by_key(|&(build, threads)| (threads, build)).map(|(build, _)| build)
    }
}
