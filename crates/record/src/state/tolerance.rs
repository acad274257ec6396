//! What the cluster could lose at this moment, worked out from where its voters and its copies are.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use itertools::Itertools;

use super::State;
use crate::record::*;

impl State {
    /// There are two sets of `voters` during a change, and both need a majority.
    /// `current` are the nodes that have the whole log. A member that is not `answering` counts as lost already.
    pub fn tolerance(
        &self,
        voters: &[BTreeSet<SocketAddr>],
        current: &BTreeSet<SocketAddr>,
        answering: impl Fn(&Member) -> bool,
    ) -> Tolerance {
        let members = self.members().filter(|member| answering(member));
        let members = Vec::from_iter(members.sorted_unstable_by_key(|member| member.peer.address));
        let place = |node: &SocketAddr| members.binary_search_by_key(node, |member| member.peer.address).ok();

        let (mut teams, mut unreadable) = (BTreeSet::new(), BTreeSet::new());
        for (_, file) in self.kept_files() {
            if self.sound_sources(file).next().is_none() {
                unreadable.extend(self.datasets_with(file).map(|(_, id)| id));
            } else {
                let holders = self.sure_holders(file).filter_map(|member| place(&member.peer.address));
                teams.insert(Vec::from_iter(holders.sorted_unstable()));
            }
        }
        let of_files = teams.iter().map(|team| Tolerance::of(&members, team, 1));
        let of_the_log = voters.iter().map(|voters| {
            let team = Vec::from_iter(voters.intersection(current).filter_map(place));
            Tolerance::of(&members, &team, voters.len() / 2 + 1)
        });
        Tolerance {
            unreadable_datasets: unreadable.len(),
            ..of_files.chain(of_the_log).reduce(Tolerance::and).unwrap_or_default()
        }
    }
}

impl Tolerance {
    /// For one thing that `needs` so many of its `team`. Those are places among the `members`, and both are in order.
    fn of(members: &[&Member], team: &[usize], needs: usize) -> Self {
        let spare = team.len().saturating_sub(needs);
        let by_zone = team.iter().map(|&place| members[place].zone()).counts();
        let worst_losses = by_zone.values().sorted_unstable().rev().scan(0, |lost, more| {
            *lost += more;
            Some(*lost)
        });
        Self {
            nodes: spare,
            neighbours: team.windows(spare + 1).map(|run| run[spare] - run[0]).min().unwrap_or(0),
            zones: worst_losses.take_while(|&lost| lost <= spare).count(),
            vital_zones: by_zone.iter().filter(|it| *it.1 > spare).map(|it| it.0.to_string()).collect(),
            ..Self::default()
        }
    }

    fn and(mut self, other: Self) -> Self {
        self.nodes = self.nodes.min(other.nodes);
        self.neighbours = self.neighbours.min(other.neighbours);
        self.zones = self.zones.min(other.zones);
        self.vital_zones.extend(other.vital_zones);
        self
    }
}
