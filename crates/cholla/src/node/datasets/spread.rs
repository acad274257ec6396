//! Whom a node asks for a dataset, so that its few holders do not serve a whole gang.

use std::net::SocketAddr;

use rand::seq::SliceRandom;
use transport::Peer;

/// How many members of a gang fetch from each.
const FAN_OUT: usize = 3;
/// How many other members are tried when no holder answers.
const LAST_RESORTS: usize = 4;

/// Where to look for a file.
#[derive(Debug, Default)]
pub struct Sources {
    /// A node that is fetching the file too, and is worth waiting for.
    pub parent: Option<SocketAddr>,
    /// To be tried in this order after it.
    pub others: Vec<SocketAddr>,
}

impl Sources {
    /// A gang forms a tree whose top fetches from `holders`. A parent's id is always less than its child's,
    /// so overlapping gangs cannot wait for each other in a ring.
    pub fn new(me: Peer, holders: &[Peer], gang: &[Peer]) -> Self {
        let mut gang = gang.to_vec();
        gang.sort_unstable();
        let rank = gang.binary_search(&me).unwrap_or(0);
        let parent = (rank / FAN_OUT).checked_sub(1).map(|rank| gang[rank].address);
        let mut holders = holders.to_vec();
        holders.shuffle(&mut rand::rng());
        gang.shuffle(&mut rand::rng());
        let others = holders.iter().chain(gang.iter().take(LAST_RESORTS)).map(|peer| peer.address);
        Self { parent, others: others.filter(|&address| address != me.address).collect() }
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
            let parent = Sources::new(member, &[peer(2000)], &gang).parent.map_or(0, |parent| parent.port());
            assert!(parent < member.address.port());
            children[usize::from(parent)] += 1;
        }
        assert!(children.iter().all(|&count| count <= FAN_OUT));
    }
}
