//! Whom a node asks for a dataset, so that its few holders do not serve a whole gang.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use rand::seq::SliceRandom;
use transport::Peer;

/// How many members of a gang fetch from each.
const FAN_OUT: usize = 3;
/// How many other members are tried when no holder answers.
const LAST_RESORTS: usize = 4;

/// Where to look for a file.
#[derive(Clone, Debug, Default)]
pub struct Sources {
    /// This node is a holder, so the file should be on its own disk.
    pub own_disk: bool,
    /// Nodes that are fetching the file too, and are worth waiting for: a parent, and one to stand in for it.
    pub elders: Vec<SocketAddr>,
    /// To be tried in this order after them.
    pub others: Vec<SocketAddr>,
}

impl Sources {
    /// A gang forms a tree whose top fetches from `holders`. An elder's id is always less than its child's,
    /// so overlapping gangs cannot wait for each other in a ring.
    pub fn new(me: Peer, holders: &[Peer], gang: &[Peer]) -> Self {
        let mut gang = gang.to_vec();
        gang.sort_unstable();
        let rank = gang.binary_search(&me).unwrap_or(0);
        let elders = (rank / FAN_OUT).checked_sub(1).map_or(&[][..], |parent| &gang[parent..parent + 2]);
        let elders = Vec::from_iter(elders.iter().map(|peer| peer.address));
        let own_disk = holders.contains(&me);
        let mut holders = holders.to_vec();
        holders.shuffle(&mut rand::rng());
        gang.shuffle(&mut rand::rng());
        let others = holders.iter().chain(gang.iter().take(LAST_RESORTS)).map(|peer| peer.address);
        let mut named: BTreeSet<_> = elders.iter().copied().chain([me.address]).collect();
        Self { others: others.filter(|&address| named.insert(address)).collect(), elders, own_disk }
    }

    /// For another file than the holders' own, of which only this one is known to have a copy.
    pub fn preferring(&self, holder: SocketAddr) -> Self {
        let mut others = self.others.clone();
        others.sort_by_key(|&other| other != holder);
        Self { own_disk: false, elders: self.elders.clone(), others }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_members_form_a_tree() {
        let peer = |port: u16| Peer { id: port.into(), address: ([127, 0, 0, 1], port).into() };
        let gang: Vec<_> = (1..=1000).rev().map(peer).collect();
        let mut children = [0; 1001];
        for &member in &gang {
            let elders = Sources::new(member, &[peer(2000)], &gang).elders;
            assert!(elders.iter().all(|&elder| elder < member.address));
            let parent = elders.first().map_or(0, SocketAddr::port);
            children[usize::from(parent)] += 1;
        }
        assert!(children.iter().all(|&count| count <= FAN_OUT));
    }
}
