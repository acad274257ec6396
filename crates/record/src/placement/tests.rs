use proptest::prelude::*;

use super::*;

const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

fn address(node: usize) -> SocketAddr {
    ([10, 0, (node / 256) as u8, node as u8], 7400).into()
}

fn number(address: &SocketAddr) -> usize {
    (0..).find(|&node| self::address(node) == *address).unwrap()
}

/// Machines that were given no zone.
fn hosts(nodes: impl IntoIterator<Item = usize>) -> Vec<Candidate<'static>> {
    let host = |address: SocketAddr| Candidate { address, zone: Zone::Host(address.ip()), is_eligible: true };
    nodes.into_iter().map(address).map(host).collect()
}

/// Zones of any sizes, in runs or mixed, with some nodes that are not eligible.
fn any_nodes() -> impl Strategy<Value = Vec<Candidate<'static>>> {
    let nodes = prop::collection::vec((0..64usize, prop::bool::weighted(0.85)), 0..40);
    (nodes, 1..=NAMES.len(), any::<bool>()).prop_map(|(mut nodes, zones, is_in_runs)| {
        if is_in_runs {
            nodes.sort_by_key(|node| node.0);
        }
        let candidate = |(node, (draw, is_eligible)): (usize, (usize, bool))| Candidate {
            address: address(node),
            zone: Zone::Named(NAMES[draw * draw * zones / (64 * 64)]),
            is_eligible,
        };
        nodes.into_iter().enumerate().map(candidate).collect()
    })
}

fn some_of(nodes: usize) -> impl Strategy<Value = Vec<SocketAddr>> {
    prop::collection::vec((0..nodes).prop_map(address), 0..7)
}

/// The most of a team that any `run` of neighbours holds.
fn most_within(run: usize, team: &[SocketAddr]) -> usize {
    let team = Vec::from_iter(team.iter().map(number));
    team.iter().map(|&from| team.iter().filter(|it| (from..from + run).contains(it)).count()).max().unwrap()
}

proptest! {
    #[test]
    fn a_team_is_full_and_no_swap_would_divide_it_more_evenly(
        nodes in any_nodes(), size in 0..7usize, fixed in prop::option::of(0..40usize), incumbents in some_of(40),
    ) {
        let (ring, fixed) = (Ring::new(nodes.clone(), size), fixed.map(address));
        let team = ring.place(fixed, &incumbents);
        let eligible = Vec::from_iter(nodes.iter().filter(|node| node.is_eligible));
        prop_assert_eq!(team.len(), size.min(eligible.len()));
        if size > 0 && eligible.iter().any(|node| Some(node.address) == fixed) {
            prop_assert_eq!(Some(team[0]), fixed);
        }
        let line = ring.with_substitutes(&team, 9);
        prop_assert!(line.starts_with(&team) && line.len() == eligible.len().min(9));
        for length in team.len()..=line.len() {
            let (inside, outside): (Vec<&Candidate>, Vec<_>) =
                eligible.iter().partition(|node| line[..length].contains(&node.address));
            prop_assert_eq!(inside.len(), length);
            let count = |node: &&Candidate| inside.iter().filter(|it| it.zone == node.zone).count();
            let most = inside.iter().map(count).max().unwrap_or(0);
            prop_assert!(outside.iter().all(|node| count(node) + 1 >= most));
        }
    }

    #[test]
    fn a_team_that_was_placed_stays_whatever_the_order_of_the_nodes(
        nodes in any_nodes(), size in 1..7usize, fixed in prop::option::of(0..40usize), incumbents in some_of(40),
    ) {
        let team = Ring::new(nodes.clone(), size).place(fixed.map(address), &incumbents);
        let again = Ring::new(nodes.into_iter().rev(), size);
        prop_assert_eq!(&again.place(fixed.map(address), &team), &team);
        // The replicas that were moved are not erased, and must cause no further ones.
        let all = [incumbents, team].concat();
        prop_assert!(again.place(fixed.map(address), &all).iter().all(|node| all.contains(node)));
    }

    #[test]
    fn without_zones_no_third_of_the_nodes_holds_most_voters_and_no_half_all_copies(
        (nodes, incumbents) in (5..300usize).prop_flat_map(|nodes| (Just(nodes), some_of(nodes))),
        is_one_host: bool,
    ) {
        let mut all = hosts(0..nodes);
        all.iter_mut().filter(|_| is_one_host).for_each(|node| node.zone = Zone::Named("a"));
        let voters = Ring::new(all.clone(), 5).place(incumbents.first().copied(), &incumbents);
        prop_assert!(most_within(nodes / 3, &voters) <= 2);
        let copies = Ring::new(all, 3).place(None, &incumbents);
        prop_assert!(most_within(nodes / 4, &copies) == 1 && most_within(nodes / 2, &copies) <= 2);
    }

    #[test]
    fn one_node_that_goes_from_a_large_cluster_moves_only_its_own_replica(
        (nodes, first, gone) in (40..300usize).prop_flat_map(|nodes| (Just(nodes), 0..nodes, 0..nodes)),
        size in 2..6usize,
        is_of_the_team: bool,
    ) {
        let team = Ring::new(hosts(0..nodes), size).place(None, &[address(first)]);
        let gone = if is_of_the_team { number(&team[gone % size]) } else { gone };
        let after = Ring::new(hosts((0..nodes).filter(|&node| node != gone)), size).place(None, &team);
        prop_assert!(team.iter().all(|node| after.contains(node) || *node == address(gone)));
    }
}

#[test]
fn a_fresh_team_is_as_far_apart_as_any_can_be() {
    for (nodes, size) in (1..=5).flat_map(|size| (size..70).map(move |nodes| (nodes, size))) {
        let best = Vec::from_iter((1..size).map(|steps| steps * nodes / size));
        assert_eq!(Ring::new(hosts(0..nodes), size).standard, best, "{size} of {nodes}");
    }
}

#[test]
fn two_zones_are_required_only_where_one_of_three_may_be_lost() {
    let required = |zones: &[usize]| zones_required(zones.iter().map(|&zone| Zone::Named(NAMES[zone])));
    assert_eq!([required(&[]), required(&[0, 1, 0, 1]), required(&[0, 0, 1, 2])], [1, 1, 2]);
}
