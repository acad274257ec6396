//! Which members compute while the cluster is upgraded.
//!
//! The members of a gang must run one build, or each would wait in a graph of its own. An attempt can be read only by the
//! build that wrote it, too. So all gangs are of one build, which changes once as the nodes are upgraded in turn.

use itertools::Itertools;

use super::State;

impl State {
    /// The build that most of the members' threads run.
    pub fn commonest_build(&self) -> Option<&str> {
        let profiles = self.members().filter(|member| !member.leaving).map(|member| &member.profile);
        let threads = profiles.map(|it| (it.build.as_str(), it.threads)).into_grouping_map().sum();
        threads.into_iter().max_by_key(|&(build, threads)| (threads, build)).map(|(build, _)| build)
    }
}
