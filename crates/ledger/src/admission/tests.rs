use proptest::prelude::*;

use super::*;

const GIB: u64 = 1 << 30;

fn nodes(count: u64) -> Vec<Node> {
    let node = |id| {
        let peer = Peer { id, address: ([127, 0, 0, 1], id as u16).into() };
        Node { peer, threads: 1, memory: 4 * GIB, runs: Vec::new(), answering: true }
    };
    (0..count).map(node).collect()
}

fn queue(fit: u64, jobs: u64, bytes: u64, useful_nodes: usize) -> Queue {
    let demand = Demand { bytes, bytes_per_node: 1 << 20, useful_nodes };
    let jobs: VecDeque<_> =
        (0..jobs).map(|seq| Job { place: (fit, seq), attempts: 1, demand, forced: None }).collect();
    Queue { unfinished: jobs.len(), wanted: jobs.len() * useful_nodes.max(1), jobs, held: 0, since: 0 }
}

/// The fit and the width of each start.
fn starts(nodes: Vec<Node>, queues: Vec<Queue>) -> Vec<(u64, usize)> {
    let start = |decision| match decision {
        Decision::Start { place: (fit, _), gang, .. } => (fit, gang.len()),
        refusal => panic!("{refusal:?}"),
    };
    admit(nodes, queues, 0, &Cuts::new()).into_iter().map(start).collect()
}

#[test]
fn a_lone_evaluation_is_as_wide_as_is_useful() {
    assert_eq!(starts(nodes(16), vec![queue(1, 1, GIB, 5)]), [(1, 5)]);
    assert_eq!(starts(nodes(16), vec![queue(1, 1, GIB, 50)]), [(1, 16)]);
}

#[test]
fn twelve_fits_have_nodes_to_themselves_and_the_spare_ones_are_spread() {
    let twelve = || (1..=12).map(|fit| queue(fit, 1, GIB, 24)).collect();
    let widths = |count| Vec::from_iter(starts(nodes(count), twelve()).iter().map(|start| start.1));
    assert_eq!(widths(24), [2; 12]);
    assert_eq!(widths(16), [2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1]);
    assert_eq!(widths(4), [1; 12]);
}

#[test]
fn a_node_is_kept_for_a_fit_between_two_points() {
    let decisions = admit(nodes(3), vec![queue(1, 1, GIB, 3), queue(2, 1, GIB, 3)], 1, &Cuts::new());
    assert!(decisions.iter().all(|start| matches!(start, Decision::Start { gang, .. } if gang.len() == 1)));
}

#[test]
fn a_batch_runs_on_gangs_of_one_and_does_not_hold_up_a_small_fit() {
    assert_eq!(starts(nodes(4), vec![queue(1, 40, GIB, 4)]), [(1, 1); 4]);
    let mut full = nodes(4);
    full.iter_mut().for_each(|node| node.runs = vec![(1, GIB), (2, GIB)]);
    let batch = Queue { held: 8, unfinished: 40, ..queue(1, 32, GIB, 4) };
    assert_eq!(starts(full, vec![batch, queue(2, 1, 1 << 20, 1)]), [(2, 1)]);
}

#[test]
fn an_evaluation_waits_for_its_siblings_rather_than_start_on_scraps() {
    let third = |held| {
        let mut cluster = nodes(86);
        cluster[..held].iter_mut().for_each(|node| node.runs = vec![(1, GIB)]);
        starts(cluster, vec![Queue { held, unfinished: 3, wanted: 126, ..queue(1, 1, GIB, 42) }])
    };
    assert_eq!(third(84), []);
    assert_eq!(third(60), [(1, 26)]);
}

#[test]
fn memory_is_kept_for_a_huge_evaluation_while_small_ones_use_the_rest() {
    let mut busy = nodes(4);
    busy.iter_mut().for_each(|node| node.runs = vec![(5, 2 * GIB)]);
    let huge = Queue { since: 5, ..queue(1, 1, 9 * GIB, 4) };
    let later = |fit, bytes| Queue { since: 6, ..queue(fit, 1, bytes, 1) };
    assert_eq!(starts(busy, vec![huge, later(2, 3 * GIB / 2), later(3, GIB / 2)]), [(3, 1)]);
}

#[test]
fn only_what_no_gang_could_hold_is_too_large() {
    let mut quiet = nodes(4);
    quiet[0].answering = false;
    assert_eq!(starts(quiet, vec![queue(1, 1, 11 * GIB, 4)]), []);
    let refused = admit(nodes(4), vec![queue(1, 1, 14 * GIB, 4)], 0, &Cuts::new());
    assert!(matches!(refused[..], [Decision::TooLarge { needed, available, .. }] if needed > available));
}

#[test]
fn a_gang_that_would_need_nodes_too_small_for_it_is_narrowed() {
    let mut cluster = nodes(8);
    cluster.iter_mut().for_each(|node| node.memory = if node.peer.id < 3 { 2 * GIB } else { 8 * GIB });
    let mut queue = queue(1, 1, 12_878_610_438, 0);
    queue.jobs[0].forced = Some(6);
    assert_eq!(starts(cluster, vec![queue]), [(1, 5)]);
}

proptest! {
    #[test]
    fn no_node_is_given_more_than_its_memory_and_an_idle_cluster_starts_something(
        memories in prop::collection::vec(1..16u64, 1..12),
        fits in prop::collection::vec((1..6u64, 1..40 * GIB, 0..20usize, prop::option::of(0..20usize)), 1..8),
    ) {
        let mut cluster = nodes(memories.len() as u64);
        cluster.iter_mut().zip(&memories).for_each(|(node, memory)| node.memory = memory * GIB);
        let queues = (1..).zip(fits).map(|(fit, (jobs, bytes, useful, forced))| {
            let mut queue = queue(fit, jobs, bytes, useful);
            queue.jobs.iter_mut().for_each(|job| job.forced = forced);
            queue
        });
        let decisions = admit(cluster.clone(), queues.collect(), 0, &Cuts::new());
        prop_assert!(!decisions.is_empty());
        for decision in decisions {
            let Decision::Start { gang, memory, .. } = decision else { continue };
            prop_assert_eq!(BTreeSet::from_iter(&gang).len(), gang.len());
            for id in gang {
                let node = &mut cluster[id as usize];
                prop_assert!(node.memory >= memory);
                node.memory -= memory;
            }
        }
    }
}
