//! Which members compute while the cluster is upgraded, and whose rules are in force.
//!
//! The members of a gang must run one build, or each would wait in a graph of its own. An attempt can be read only by the
//! build that wrote it, too. So all gangs are of one build, which changes once as the nodes are upgraded in turn.

use itertools::Itertools;

use super::State;
use super::formats::OLDEST_FORMAT;

impl State {
    pub(super) fn adopt_format_19(&mut self) {
        if !std::mem::replace(&mut self.has_format_19, true) {
            self.presume_ignored_stalls();
        }
        self.keep_every_file();
    }

    pub(super) fn adopt_format_20(&mut self) {
        self.adopt_format_19();
        self.has_format_20 = true;
    }

    pub(super) fn adopt_format_22(&mut self) {
        self.adopt_format_20();
        if !std::mem::replace(&mut self.has_format_22, true) {
            self.list_earlier_losses();
        }
    }

    pub(super) fn adopt_format_23(&mut self) {
        self.adopt_format_22();
        self.has_format_23 = true;
    }

    pub(super) fn adopt_format_24(&mut self) {
        self.adopt_format_23();
        self.has_format_24 = true;
    }

    pub(super) fn adopt_format_25(&mut self) {
        self.adopt_format_24();
        self.has_format_25 = true;
    }

    pub(super) fn adopt_format_26(&mut self) {
        self.adopt_format_25();
        self.has_format_26 = true;
    }

    /// The latest format whose rules are in force. No member is of an earlier one.
    pub fn format(&self) -> u32 {
        let adopted = [
            (26, self.has_format_26),
            (25, self.has_format_25),
            (24, self.has_format_24),
            (23, self.has_format_23),
            (22, self.has_format_22),
            (20, self.has_format_20),
            (19, self.has_format_19),
            (18, self.keeps_every_file),
        ];
        adopted.into_iter().find(|&(_, is_adopted)| is_adopted).map_or(OLDEST_FORMAT, |(format, _)| format)
    }

    /// The build that most of the members' threads run.
    pub fn commonest_build(&self) -> Option<&str> {
        let profiles = self.members().filter(|member| !member.leaving).map(|member| &member.profile);
        let threads = profiles.map(|it| (it.build.as_str(), it.threads)).into_grouping_map().sum();
        threads.into_iter().max_by_key(|&(build, threads)| (threads, build)).map(|(build, _)| build)
    }
}
