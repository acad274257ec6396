//! Which nodes get the copies of a piece. These are pure functions.
//!
//! The *near* copies are on its maker's neighbours in the gang, who are the likeliest to need it. But a wide gang has many pieces, and
//! a large loss would take all the near copies of one. So each also has *far* copies beside a majority of the voters: in their zones, and
//! close to them in address. Work goes on only where a majority is, and any two share a voter. So no loss of named zones that the cluster outlives takes a piece.

use std::collections::HashMap;
use std::net::SocketAddr;

use itertools::Itertools;
use ledger::{Run, Status, Zone};

/// The far copies go beyond a voter's zone if that has a node only for each so many pieces: if the zone is a host, and if it is named.
/// A node keeps only some hundreds of files.
const MOST_FOR_A_NODE: [usize; 2] = [8, 64];
/// They keep to one of this many parts of the cluster if they can, however large the zone is.
const PARTS: usize = 8;

/// Where the copies of a file should go.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Targets {
    /// The first few that answer take one before the file counts as kept.
    pub near: Vec<SocketAddr>,
    /// Each of these takes one, and nobody waits for that.
    pub far: Vec<SocketAddr>,
}

/// The cluster, as the copies of one fit's pieces are spread over it.
pub(super) struct Spread<'a> {
    /// The members' addresses, in order.
    ring: Vec<SocketAddr>,
    zones: HashMap<SocketAddr, Zone<'a>>,
    gang: Vec<SocketAddr>,
    /// For each voter, the nodes that take the far copies in turn.
    sides: Vec<Vec<SocketAddr>>,
    /// Where those turns begin, so that fits load different nodes.
    first_turn: usize,
}

impl<'a> Spread<'a> {
    /// For so many `pieces` of a `run`. Without a `status`, any neighbours in the gang will do.
    pub fn new(status: Option<&'a Status>, run: &Run, pieces: usize) -> Self {
        let (members, voters) = status.map(|it| (&it.members[..], &it.voters[..])).unwrap_or_default();
        let zones = members.iter().filter(|it| !it.leaving).map(|it| (it.peer.address, it.zone())).collect();
        let gang = run.survivors().iter().map(|peer| peer.address).collect();
        Self { first_turn: run.fit as u16 as usize * pieces, ..Self::of_zones(zones, gang, voters, pieces) }
    }

    fn of_zones(
        zones: HashMap<SocketAddr, Zone<'a>>,
        gang: Vec<SocketAddr>,
        voters: &[SocketAddr],
        pieces: usize,
    ) -> Self {
        let ring = zones.keys().copied().sorted().collect_vec();
        let beside = |voter: &SocketAddr| {
            let (at, zone) = (ring.binary_search(voter).ok()?, zones[voter]);
            let in_zone = zones.values().filter(|&&other| other == zone).count();
            let [usual, fewest] = MOST_FOR_A_NODE.map(|each| pieces.div_ceil(each).max(1));
            let fewest = if matches!(zone, Zone::Named(_)) { fewest } else { usual };
            let count = in_zone.min(usual.max(ring.len() / PARTS)).max(fewest);
            let apart = |place: usize| place.abs_diff(at).min(ring.len() - place.abs_diff(at));
            let nearest = (0..ring.len()).sorted_by_key(|&place| (zones[&ring[place]] != zone, apart(place)));
            Some(nearest.take(count).map(|place| ring[place]).collect())
        };
        let sides = voters.iter().filter_map(beside).collect();
        Self { ring, zones, gang, sides, first_turn: 0 }
    }

    pub fn has(&self, node: &SocketAddr) -> bool {
        self.zones.contains_key(node)
    }

    /// The far copies of the `nth` piece.
    pub fn far(&self, nth: usize) -> Vec<SocketAddr> {
        let (voters, turn) = (self.sides.len(), self.first_turn + nth);
        let majority = (voters / 2 + 1).min(voters);
        let beside = |turn: usize| self.sides[turn % voters][turn / voters % self.sides[turn % voters].len()];
        (turn * majority..(turn + 1) * majority).map(beside).collect()
    }

    /// For the `nth` piece, which the `keeper` has. Nodes that have had a `former` copy go first.
    pub fn targets(&self, nth: usize, keeper: SocketAddr, former: &[SocketAddr]) -> Targets {
        let place = self.gang.iter().position(|&other| other == keeper).unwrap_or(0);
        let round = (0..self.gang.len()).sorted_by_key(|other| other.abs_diff(place)).map(|it| self.gang[it]);
        let far = self.far(nth);
        let former = former.iter().copied().filter(|it| self.has(it) && !far.contains(it));
        let all =
            [keeper].into_iter().chain(former).chain(round).chain(self.ring.iter().copied()).collect_vec();
        let spread = all.iter().unique_by(|&node| self.zones.get(node));
        let near = spread.chain(&all).copied().unique().skip(1).take(2 * ledger::COPIES).collect();
        Targets { near, far }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(nth: usize) -> SocketAddr {
        ([127, 0, 0, 1], nth as u16).into()
    }

    fn spread(
        nodes: usize,
        zone: impl Fn(usize) -> usize,
        voters: &[usize],
        pieces: usize,
    ) -> Spread<'static> {
        let zones = (0..nodes).map(|nth| (node(nth), Zone::Host([10, 0, 0, zone(nth) as u8].into())));
        let voters = voters.iter().copied().map(node).collect_vec();
        Spread::of_zones(zones.collect(), (0..pieces).map(node).collect(), &voters, pieces)
    }

    #[test]
    fn near_copies_go_to_the_nearest_members_of_other_zones() {
        let ports = |in_a_zone: usize| {
            let near = spread(12, |nth| nth / in_a_zone, &[], 12).targets(5, node(5), &[]).near;
            Vec::from_iter(near[..3].iter().map(SocketAddr::port))
        };
        assert_eq!([1, 4, 12].map(ports), [[4, 6, 3], [3, 8, 4], [4, 6, 3]]);
    }

    #[test]
    fn the_zones_of_any_majority_of_the_voters_have_every_piece() {
        let voters = [7, 56, 105, 154, 203];
        for zone in [|nth| nth / 16, |nth| nth % 16] {
            let spread = spread(250, zone, &voters, 41);
            let far = (0..41).map(|nth| spread.targets(nth, node(nth), &[]).far).collect_vec();
            for left in voters.map(zone).into_iter().combinations(3) {
                assert!(
                    far.iter().all(|copies| copies.iter().any(|it| left.contains(&zone(it.port().into()))))
                );
            }
            assert_eq!(far.iter().flatten().counts().into_values().max(), Some(2));
        }
    }

    #[test]
    fn so_do_named_zones_that_are_small_beside_the_gang() {
        let names = (0..12).map(|nth| nth.to_string()).collect_vec();
        let zones = (0..24).map(|nth| (node(nth), Zone::Named(&names[nth % 12]))).collect();
        let spread = Spread::of_zones(zones, Vec::new(), &[0, 5, 10, 14, 19].map(node), 100);
        let zones = |nth| spread.far(nth).iter().map(|it| it.port() % 12).collect_vec();
        assert!(
            (0..100).map(zones).all(|of| of
                .iter()
                .unique()
                .filter(|it| [0, 5, 10, 2, 7].contains(*it))
                .count()
                == 3)
        );
    }

    #[test]
    fn without_zones_they_are_close_to_the_voters_and_few_on_each_node() {
        let spread = spread(250, |nth| nth, &[100], 200);
        let far = (0..200).flat_map(|nth| spread.far(nth)).counts();
        assert!(
            far.iter().all(|(node, &count)| node.port().abs_diff(100) <= 12 && count <= MOST_FOR_A_NODE[0])
        );
    }

    #[test]
    fn former_holders_that_are_still_members_keep_their_copies() {
        let near = spread(30, |nth| nth, &[], 20).targets(5, node(5), &[node(99), node(25)]).near;
        assert_eq!(near[..2], [node(25), node(4)]);
    }
}
