use std::time::{Duration, Instant};

use proptest::prelude::*;

use super::*;
use crate::record::Failure;

const GIB: u64 = 1 << 30;

fn nodes(count: u64) -> Vec<Node> {
    let node = |id| {
        let peer = Peer { id, address: ([127, 0, 0, 1], id as u16).into() };
        Node::new(peer, 1, 4 * GIB)
    };
    (0..count).map(node).collect()
}

fn queue(fit: u64, jobs: u64, bytes: u64, useful_nodes: usize) -> Queue {
    let demand = Demand { bytes, bytes_per_node: 1 << 20, useful_nodes, ..Demand::default() };
    let jobs: VecDeque<_> = (0..jobs).map(|seq| Job::new((fit, seq), demand)).collect();
    let want = Want::total(jobs.iter().map(Job::want));
    Queue { fit, dataset: fit, unfinished: jobs.len(), want, jobs, ..Queue::default() }
}

/// The same with evaluations that have had a gang before, and so may take every node's memory.
fn begun(mut queue: Queue) -> Queue {
    queue.jobs.iter_mut().for_each(|job| job.has_started = true);
    queue
}

/// A fit with one evaluation, which takes `seconds` on one node.
fn sized(fit: u64, seconds: u64, efficient: usize, useful: usize) -> Queue {
    let mut queue = queue(fit, 1, GIB, useful);
    let job = &mut queue.jobs[0];
    (job.demand.work, job.demand.efficient_nodes) = (1000 * seconds, Some(efficient));
    Queue { want: job.want(), ..queue }
}

/// Gives the fit a run on these nodes, which takes `memory` on each.
fn occupy(nodes: &mut [Node], queue: &mut Queue, run: RunId, memory: u64) {
    nodes.iter_mut().for_each(|node| node.runs.push(Tenant { run, owner: queue.owner, memory }));
    let job = queue.jobs.pop_back().unwrap();
    queue.running.push(Running { job, run, width: nodes.len(), age: 0 });
}

/// The gang of each fit that starts.
fn gangs(nodes: Vec<Node>, queues: Vec<Queue>) -> BTreeMap<FitId, Vec<MemberId>> {
    let start = |decision| match decision {
        Decision::Start { place: (fit, _), gang, .. } => Some((fit, gang)),
        _ => None,
    };
    admit(nodes, &Absent::default(), queues, &Cuts::new()).into_iter().filter_map(start).collect()
}

fn widths(nodes: Vec<Node>, queues: Vec<Queue>) -> Vec<usize> {
    gangs(nodes, queues).values().map(Vec::len).collect()
}

/// The fit and the width of each start.
fn starts(nodes: Vec<Node>, queues: Vec<Queue>) -> Vec<(u64, usize)> {
    let start = |decision| match decision {
        Decision::Start { place: (fit, _), gang, .. } => (fit, gang.len()),
        refusal => panic!("{refusal:?}"),
    };
    admit(nodes, &Absent::default(), queues, &Cuts::new()).into_iter().map(start).collect()
}

#[test]
fn a_lone_evaluation_is_as_wide_as_is_useful() {
    assert_eq!(starts(nodes(16), vec![queue(1, 1, GIB, 5)]), [(1, 5)]);
    assert_eq!(starts(nodes(16), vec![queue(1, 1, GIB, 50)]), [(1, 16)]);
}

#[test]
fn a_gang_keeps_off_a_node_that_is_sick_or_that_it_has_lost_unless_it_needs_its_memory() {
    for is_sick in [true, false] {
        let gang = |bytes, forced| {
            let (mut nodes, mut queue) = (nodes(4), begun(queue(1, 1, bytes, 4)));
            (nodes[0].is_sick, queue.jobs[0].forced) = (is_sick, forced);
            queue.lost_before.extend((!is_sick).then_some((0, 0)));
            gangs(nodes, vec![queue]).remove(&1).unwrap()
        };
        assert_eq!(
            [None, Some(4), Some(1)].map(|forced| gang(GIB, forced)),
            [&[1, 2, 3][..], &[1, 2, 3], &[1]]
        );
        assert_eq!(gang(11 * GIB, None), [0, 1, 2, 3]);
    }
}

#[test]
fn long_work_that_a_death_has_made_start_over_gets_a_gang_that_can_be_repaired() {
    let mut queues = Vec::from_iter((0..6).map(|fit| sized(fit, if fit == 1 { 0 } else { 20 }, 8, 24)));
    queues[..2].iter_mut().for_each(|queue| queue.jobs[0].restarts = 1);
    assert_eq!(widths(nodes(3), queues.clone()), [2, 1, 1, 1, 1, 1]);
    queues[1].jobs[0].restarts = 3;
    assert_eq!(widths(nodes(3), queues), [2, 2, 1, 1, 1, 1]);

    // Even if that takes a node that it has lost before.
    let mut queue = Queue { lost_before: vec![(0, 0)], ..sized(1, 20, 8, 24) };
    queue.jobs[0].restarts = 1;
    assert_eq!(gangs(nodes(3), vec![queue.clone()])[&1], [1, 2]);
    assert_eq!(gangs(nodes(2), vec![queue])[&1], [0, 1]);
}

#[test]
fn so_does_work_that_asked_for_one_node_once_it_has_started_over_twice() {
    let width_after = |restarts| {
        let mut queue = sized(1, 20, 8, 24);
        (queue.jobs[0].forced, queue.jobs[0].restarts) = (Some(1), restarts);
        widths(nodes(3), vec![queue])[0]
    };
    assert_eq!([0, 1, 2].map(width_after), [1, 1, 2]);
}

#[test]
fn twelve_fits_have_nodes_to_themselves_and_the_quickest_get_the_spare_ones() {
    let seconds = |fit| [9, 9, 3, 9, 9, 7, 9, 9, 7, 5, 9, 16][fit as usize];
    let twelve = || (0..12).map(|fit| sized(fit, seconds(fit), 8, 24)).collect();
    assert_eq!(widths(nodes(24), twelve()), [2; 12]);
    assert_eq!(widths(nodes(16), twelve()), [1, 1, 2, 1, 1, 2, 1, 1, 2, 2, 1, 1]);
    assert_eq!(widths(nodes(4), twelve()), [1; 12]);
}

#[test]
fn nodes_that_a_fit_needs_for_its_memory_are_not_also_given_to_others() {
    let mut fits = Vec::from_iter((0..4).map(|fit| sized(fit, 5, 8, 24)));
    fits[3].jobs[0].demand.bytes = 8 * GIB;
    assert_eq!(widths(nodes(6), fits), [1, 1, 1, 3]);
}

#[test]
fn nodes_that_would_mostly_wait_in_one_gang_go_to_another() {
    assert_eq!(widths(nodes(100), vec![sized(1, 2, 8, 40), sized(2, 200, 120, 300)]), [8, 92]);
    assert_eq!(widths(nodes(100), vec![sized(1, 2, 8, 40)]), [40]);
}

#[test]
fn nodes_are_divided_between_analysts_before_fits() {
    let modest = Queue { owner: 1, ..sized(99, 5, 16, 16) };
    let gangs = gangs(nodes(16), (0..40).map(|fit| sized(fit, 5, 16, 16)).chain([modest]).collect());
    assert_eq!(gangs[&99].len(), 8);
    assert!(gangs.range(..99).flat_map(|(_, gang)| gang).all(|node| !gangs[&99].contains(node)));
}

/// The leader does nothing else meanwhile. If each turn took a look at every fit, this would take minutes.
#[test]
fn a_long_queue_of_fits_is_gone_through_once() {
    let (queues, began) = ((0..200_000).map(|fit| queue(fit, 1, 1, 1)).collect(), Instant::now());
    assert_eq!(starts(nodes(3), queues).len(), 36);
    assert!(began.elapsed() < Duration::from_secs(30));
}

#[test]
fn one_analyst_leaves_slots_for_another() {
    assert_eq!(starts(nodes(1), (0..40).map(|fit| queue(fit, 1, 1, 1)).collect()).len(), 12);
}

#[test]
fn fits_come_back_to_their_own_nodes_in_whatever_order_they_submit() {
    let (mut history, now) = (History::default(), Instant::now());
    let mut admit = |fits: &[FitId], submitted| {
        let mut queues = fits.iter().map(|&fit| Queue { submitted, ..sized(fit, fit, 8, 8) }).collect();
        history.complete(&mut queues, |_| true, now);
        history.note(&admit(nodes(7), &Absent::default(), queues.clone(), &Cuts::new()));
        gangs(nodes(7), queues)
    };
    admit(&[1, 2, 3], 1);
    let first = admit(&[1, 2, 3], 2);
    for fit in [3, 1, 2, 2, 3] {
        assert_eq!(BTreeSet::from_iter(&admit(&[fit], 3)[&fit]), BTreeSet::from_iter(&first[&fit]));
    }
}

#[test]
fn a_fit_that_does_not_come_back_is_forgotten() {
    let (mut history, now) = (History::default(), Instant::now());
    history.complete(&mut vec![sized(1, 5, 8, 8)], |_| true, now);
    let mut resting = |seconds| {
        let mut queues = Vec::new();
        history.complete(&mut queues, |_| true, now + Duration::from_secs(seconds));
        Vec::from_iter(queues.iter().map(|queue| queue.want))
    };
    assert_eq!((resting(1), resting(2)), (vec![Want::ONE_NODE], vec![]));
}

#[test]
fn a_burst_recalls_a_young_run_but_not_an_old_one() {
    let burst = |age| {
        let (mut cluster, mut queues) =
            (nodes(60), Vec::from_iter((1..=6).map(|fit| sized(fit, 200, 60, 60))));
        occupy(&mut cluster, &mut queues[0], 1, GIB);
        queues[0].running[0].age = age;
        widths(cluster, queues)
    };
    assert_eq!((burst(100), burst(3_000)), (vec![10; 6], vec![10; 5]));
}

#[test]
fn a_wide_first_point_starts_again_for_its_like_but_not_for_a_short_evaluation() {
    let widths_beside = |newcomer| {
        let (mut cluster, mut first) = (nodes(32), Queue { submitted: 1, ..sized(1, 48, 12, 49) });
        occupy(&mut cluster, &mut first, 1, GIB);
        first.running[0].age = 3_000;
        widths(cluster, vec![first, Queue { owner: 2, submitted: 1, ..newcomer }])
    };
    assert_eq!(widths_beside(sized(2, 48, 12, 49)), [16, 16]);
    assert_eq!(widths_beside(sized(2, 1, 1, 1)), [1]);
}

#[test]
fn a_slow_or_distant_node_is_used_only_where_it_helps() {
    let well = Health {
        speed: 0.9,
        throughput: None,
        round_trip: Some(Duration::from_millis(1)),
        ..Health::default()
    };
    for sick in
        [Health { speed: 0.25, ..well }, Health { round_trip: Some(Duration::from_millis(200)), ..well }]
    {
        let mut cluster = nodes(4);
        grade(&mut cluster, &[sick, well, Health { speed: 0.7, ..well }, well]);
        assert_eq!(gangs(cluster.clone(), vec![sized(1, 9, 4, 4)])[&1], [1, 2, 3]);
        assert_eq!(widths(cluster.clone(), vec![begun(queue(1, 1, 12 * GIB, 4))]), [4]);
        assert_eq!(starts(cluster, vec![queue(1, 40, GIB, 4)]).len(), 4);
    }
}

#[test]
fn the_last_fit_to_start_does_not_go_without_all_the_nodes_that_no_gang_wants() {
    let ailments: [fn(&mut Node); 3] =
        [|node| node.is_distant = true, |node| node.is_sick = true, |node| node.speed = 0.3];
    for ail in ailments {
        let mut cluster = nodes(132);
        cluster.iter_mut().step_by(11).for_each(ail);
        let fits = (0..3).map(|fit| Queue { owner: fit, ..sized(fit, 48, 12, 49) });
        assert_eq!(widths(cluster, fits.collect()), [40; 3]);
    }
}

#[test]
fn a_batch_runs_on_gangs_of_one_and_does_not_hold_up_a_small_fit() {
    assert_eq!(starts(nodes(4), vec![queue(1, 40, GIB, 4)]), [(1, 1); 4]);
    let (mut full, mut batch) = (nodes(4), queue(1, 40, GIB, 4));
    (1..=2).for_each(|run| occupy(&mut full, &mut batch, run, GIB));
    assert_eq!(starts(full, vec![batch, queue(2, 1, 1 << 20, 1)]), [(2, 1)]);
}

#[test]
fn an_evaluation_waits_for_its_siblings_rather_than_start_on_scraps() {
    let third = |held| {
        let (mut cluster, mut queue) = (nodes(86), queue(1, 3, GIB, 42));
        cluster[..held].chunks_mut(held / 2).for_each(|gang| occupy(gang, &mut queue, 1, GIB));
        starts(cluster, vec![queue])
    };
    assert_eq!(third(84), []);
    assert_eq!(third(60), [(1, 26)]);
}

#[test]
fn memory_is_kept_for_a_huge_evaluation_while_small_ones_use_the_rest() {
    let mut busy = nodes(4);
    occupy(&mut busy, &mut queue(9, 1, GIB, 4), 5, 2 * GIB);
    let huge = Queue { since: 5, ..queue(1, 1, 9 * GIB, 4) };
    let later = |fit, bytes| Queue { since: 6, ..queue(fit, 1, bytes, 1) };
    assert_eq!(starts(busy, vec![huge, later(2, 3 * GIB / 2), later(3, GIB / 2)]), [(3, 1)]);
}

#[test]
fn only_what_no_gang_could_hold_is_too_large() {
    let mut quiet = nodes(4);
    quiet[0].answering = false;
    assert_eq!(starts(quiet.clone(), vec![begun(queue(1, 1, 11 * GIB, 4))]), []);
    quiet[1].answering = false;
    assert_eq!(starts(quiet, vec![queue(1, 1, 8 * GIB, 4)]), []);
    let refused = admit(nodes(4), &Absent::default(), vec![begun(queue(1, 1, 14 * GIB, 4))], &Cuts::new());
    let [Decision::Refuse { failure, .. }] = &refused[..] else { panic!("{refused:?}") };
    assert!(matches!(failure, Failure::TooLarge { needed, available } if needed > available));
}

#[test]
fn three_nodes_or_more_accept_only_what_they_could_hold_without_the_largest() {
    let refusal = |memories: &[u64], bytes, is_raised| {
        let (mut cluster, mut queue) = (nodes(memories.len() as u64), queue(1, 1, bytes, 1));
        cluster.iter_mut().zip(memories).for_each(|(node, memory)| node.memory = memory * GIB);
        let is_accepted = accepts(&Vec::from_iter(cluster.iter().map(|it| it.memory)), &queue.jobs[0].demand);
        queue.jobs[0].demand.is_raised = is_raised;
        let refusal = match admit(cluster, &Absent::default(), vec![queue], &Cuts::new()).remove(0) {
            Decision::Refuse { failure, .. } => Some(failure),
            _ => None,
        };
        assert!(is_raised || is_accepted == refusal.is_none());
        refusal
    };
    assert_eq!(refusal(&[4, 4], 6 * GIB, false), None);
    assert_eq!(refusal(&[4, 4, 4], 6 * GIB, false), None);
    assert!(matches!(refusal(&[4, 4], 7 * GIB, false), Some(Failure::TooLarge { .. })));
    for memories in [[4, 4, 4], [4, 40, 4]] {
        let Some(Failure::TooLargeForALoss { needed, available }) = refusal(&memories, 7 * GIB, false) else {
            panic!("{memories:?}")
        };
        assert!(needed > available && available == 8 * GIB);
        assert_eq!(refusal(&memories, 7 * GIB, true), None);
    }
}

#[test]
fn a_raised_demand_that_the_members_cannot_hold_starts_with_no_memory() {
    let mut raised = queue(1, 1, 14 * GIB, 4);
    (raised.jobs[0].demand.is_raised, raised.jobs[0].forced) = (true, Some(4));
    let awaited = Absent { members: vec![Gone { memory: 4 * GIB, since: 0 }; 3], now: 1 };
    for absent in [Absent::default(), awaited] {
        let decisions = admit(nodes(4), &absent, vec![raised.clone()], &Cuts::new());
        assert!(
            matches!(&decisions[..], [Decision::Start { memory: 0, gang, .. }] if gang.len() == 1),
            "{decisions:?}"
        );
    }
}

#[test]
fn a_gang_that_would_need_nodes_too_small_for_it_is_narrowed() {
    let mut cluster = nodes(8);
    cluster.iter_mut().for_each(|node| node.memory = if node.peer.id < 3 { 2 * GIB } else { 8 * GIB });
    let mut queue = queue(1, 1, 12_878_610_438, 0);
    queue.jobs[0].forced = Some(6);
    assert_eq!(starts(cluster, vec![queue]), [(1, 5)]);
}

#[test]
fn quick_work_passes_a_large_evaluation_only_while_that_could_not_start_anyway() {
    let decide = |slow_run: RunId| {
        let (mut cluster, mut slow) = (nodes(3), queue(1, 1, GIB, 1));
        occupy(&mut cluster[..1], &mut slow, slow_run, GIB);
        let large = Queue { since: 5, ..begun(queue(2, 1, 9 * GIB, 3)) };
        let (quick, long) = (
            Queue { owner: 1, since: 6, ..sized(3, 1, 1, 1) },
            Queue { owner: 2, since: 6, ..sized(4, 60, 1, 1) },
        );
        Vec::from_iter(gangs(cluster, vec![slow, Queue { owner: 3, ..large }, quick, long]).into_keys())
    };
    assert_eq!(decide(4), [3]);
    // Now only a run that has itself passed the large one is in its way.
    assert!(decide(6).is_empty());
}

#[test]
fn one_small_run_of_each_other_analyst_starts_on_a_full_node() {
    let (mut cluster, mut full) = (nodes(1), queue(1, 1, GIB, 1));
    cluster[0].small_lane = 64 << 20;
    occupy(&mut cluster, &mut full, 1, 4 * GIB);
    let small = |fit, owner| Queue { owner, ..queue(fit, 2, 16 << 20, 1) };
    assert_eq!(starts(cluster, vec![full, small(2, 0), small(3, 1)]), [(3, 1)]);
}

#[test]
fn small_runs_that_pass_a_large_evaluation_keep_to_the_lane_and_are_not_in_its_way() {
    let lane = 64 << 20;
    let large = Queue { owner: 1, since: 5, ..queue(1, 1, 4 * GIB - (2 << 20), 1) };
    let small = |fit, owner| Queue { owner, since: 6, ..queue(fit, 1, 24 << 20, 1) };
    let mut cluster = nodes(1);
    cluster[0].small_lane = lane;

    let (mut passed, mut stream) = (cluster.clone(), small(2, 2));
    occupy(&mut passed, &mut stream, 6, lane);
    assert_eq!(starts(passed, vec![large.clone(), stream]), [(1, 1)]);

    // While it waits for an earlier run, the lane takes two of these. Its own owner's do not pass it.
    let mut earlier = queue(2, 1, GIB, 1);
    occupy(&mut cluster, &mut earlier, 4, GIB);
    let queues = [large, earlier, small(3, 1), small(4, 4), small(5, 5), small(6, 6)];
    let started = starts(cluster, queues.into());
    assert!(started.len() == 2 && !started.contains(&(3, 1)), "{started:?}");
}

#[test]
fn runs_that_wait_to_be_prepared_give_way_to_another_analyst() {
    let decide = |preparing: &[RunId], bytes| {
        let (mut cluster, mut batch) = (nodes(1), queue(1, 4, GIB, 1));
        (1..=4).for_each(|run| occupy(&mut cluster, &mut batch, run, GIB));
        cluster[0].preparing = preparing.into();
        admit(
            cluster,
            &Absent::default(),
            vec![batch, Queue { owner: 1, since: 4, ..queue(2, 1, bytes, 1) }],
            &Cuts::new(),
        )
    };
    assert_eq!(decide(&[2, 3, 4], GIB), [Decision::Recall(3), Decision::Recall(4)]);
    assert!(decide(&[4], GIB / 2).is_empty() && decide(&[2, 3, 4], 3 * GIB).is_empty());
}

proptest! {
    #[test]
    fn no_node_is_given_more_than_its_memory_and_an_idle_cluster_starts_something(
        memories in prop::collection::vec(1..16u64, 1..12),
        fits in prop::collection::vec((1..6u64, 1..40 * GIB, 0..20usize, prop::option::of(0..20usize)), 1..8),
        have_begun: bool,
    ) {
        let mut cluster = nodes(memories.len() as u64);
        cluster.iter_mut().zip(&memories).for_each(|(node, memory)| node.memory = memory * GIB);
        let queues = (1..).zip(fits).map(|(fit, (jobs, bytes, useful, forced))| {
            let mut queue = queue(fit, jobs, bytes, useful);
            queue.jobs.iter_mut().for_each(|job| job.forced = forced);
            if have_begun { begun(queue) } else { queue }
        });
        let decisions = admit(cluster.clone(), &Absent::default(), queues.collect(), &Cuts::new());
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

/// Each point needs 15 nodes to leave half of their memory, and fits on nine.
#[test]
fn queued_points_run_in_equal_lanes_that_have_room_for_a_second_pass() {
    let points = |count| queue(1, count, 27 * GIB, 64);
    assert_eq!(starts(nodes(42), vec![points(1)]), [(1, 42)]);
    assert_eq!(starts(nodes(42), vec![points(5)]), [(1, 21); 2]);
    assert_eq!(starts(nodes(48), vec![points(5)]), [(1, 16); 3]);
    assert_eq!(starts(nodes(12), vec![points(5)]), [(1, 12)]);
    let (mut nodes, mut queue) = (nodes(42), points(5));
    occupy(&mut nodes[..32], &mut queue, 1, GIB);
    assert_eq!(starts(nodes, vec![queue]), []);
}

#[test]
fn fits_that_search_have_their_shares_kept_and_start_on_them() {
    let (mut history, now) = (History::default(), Instant::now());
    let searching =
        |fit| Queue { owner: fit, want: Want::ONE_NODE, last_gang: vec![fit], ..queue(fit, 0, 0, 0) };
    let seen = |history: &mut History, mut queues: Vec<Queue>, now| {
        history.complete(&mut queues, |_| true, now);
        queues
    };
    let mut claim = |fit, fits| {
        history.claim(fit, sized(fit, 100, 20, 30).want, now);
        let queues = seen(&mut history, (0..fits).map(searching).collect(), now);
        let ids = Vec::from_iter(home(nodes(12), &queues, fit, fit).iter().map(|node| node.peer.id));
        history.settle(fit, ids.clone());
        ids
    };
    assert_eq!(claim(0, 1).len(), 12);
    let [_, _, homes @ ..] = [1, 2, 0, 1, 2].map(|fit| BTreeSet::from_iter(claim(fit, 3)));
    assert_eq!(homes.each_ref().map(BTreeSet::len), [4; 3]);
    assert_eq!(BTreeSet::from_iter(homes.iter().flatten()).len(), 12, "{homes:?}");

    let first =
        || vec![searching(0), Queue { owner: 1, submitted: 1, ..sized(1, 100, 20, 30) }, searching(2)];
    let gang = |queues| BTreeSet::from_iter(gangs(nodes(12), queues).remove(&1).unwrap());
    assert_eq!(gang(seen(&mut history, first(), now)), homes[1]);
    // Claims that are not renewed lapse.
    assert_eq!(gang(seen(&mut history, first(), now + Duration::from_secs(2))).len(), 10);
}

/// Twelve analysts ask for one point after another. Each forecast varies by a tenth, and some are of one dataset.
#[test]
fn fits_that_go_on_keep_their_nodes() {
    for count in [16, 32, 512] {
        let (mut history, began) = (History::default(), Instant::now());
        // For each fit: its points so far, its gang while it has one, and the tick at which that ends or it asks again.
        let mut fits: [(u64, Vec<MemberId>, u64); 12] =
            std::array::from_fn(|fit| (0, Vec::new(), fit as u64));
        let (mut last_gangs, mut seats, mut moves) = (BTreeMap::new(), 0, 0);
        for tick in 0..2_000 {
            let (mut nodes, mut queues) = (nodes(count), Vec::new());
            for (fit, (points, gang, due)) in (0..).zip(&mut fits) {
                if tick == *due && !gang.is_empty() {
                    (*points, *gang, *due) = (*points + 1, Vec::new(), tick + fit % 2);
                }
                let seconds = [50, 50, 50, 70, 70, 90, 90, 90, 90, 110, 130, 150][fit as usize];
                let seconds = seconds * (95 + (7 * *points + 3 * fit) % 11) / 100;
                let mut queue = Queue { owner: fit, submitted: *points + 1, ..sized(fit, seconds, 60, 90) };
                if let Some(job) = queue.jobs.pop_front_if(|_| !gang.is_empty()) {
                    gang.iter().for_each(|&id| {
                        nodes[id as usize].runs.push(Tenant { run: fit + 1, owner: fit, memory: GIB })
                    });
                    queue.running.push(Running { job, run: fit + 1, width: gang.len(), age: u64::MAX });
                }
                queues.extend((tick >= *due || !gang.is_empty()).then_some(queue));
            }
            history.complete(&mut queues, |_| true, began + Duration::from_millis(20 * tick));
            history.warm(&mut nodes);
            let decisions = admit(nodes, &Absent::default(), queues, &Cuts::new());
            history.note(&decisions);
            for decision in decisions {
                let Decision::Start { place: (fit, _), gang, .. } = decision else { panic!("{decision:?}") };
                let before = last_gangs.insert(fit, gang.clone()).unwrap_or_default();
                if tick > 500 {
                    seats += gang.len();
                    moves += gang.iter().filter(|node| !before.contains(node)).count();
                }
                (fits[fit as usize].1, fits[fit as usize].2) = (gang, tick + 20 + 3 * fit);
            }
        }
        assert!(seats > 500 && 30 * moves < seats, "on {count} nodes, {moves} of {seats} seats moved");
    }
}

#[test]
fn a_fit_that_has_just_had_an_answer_goes_after_one_that_waited_meanwhile() {
    let (mut history, now) = (History::default(), Instant::now());
    let fit = |fit, jobs| Queue { submitted: 2, since: 1, ..begun(queue(fit, jobs, 3 * GIB, 1)) };
    history.complete(&mut vec![fit(1, 2), fit(2, 2)], |_| true, now);
    let mut queues = vec![fit(1, 1), fit(2, 2)];
    history.complete(&mut queues, |_| true, now);
    assert_eq!(starts(nodes(1), queues), [(2, 1)]);
}

/// Twelve fits that each need the memory of three of 28 nodes, and submit again a moment after each answer.
#[test]
fn fits_that_take_turns_for_memory_seldom_move_and_none_waits_long() {
    const TICKS_A_RUN: u64 = 100;
    let (mut history, began, mut nodes) = (History::default(), Instant::now(), nodes(28));
    let mut fits = Vec::from_iter((0..12).map(|fit| Queue { submitted: 1, ..queue(fit, 1, 8 * GIB, 42) }));
    let (mut ends, mut answered, mut gangs) = ([0; 12], [0; 12], vec![Vec::new(); 12]);
    let (mut runs, mut moves, mut longest_wait) = (0, 0, 0);
    for tick in 1..40 * TICKS_A_RUN {
        for (nth, fit) in fits.iter_mut().enumerate() {
            if fit.unfinished == 0 {
                *fit = Queue { submitted: fit.submitted + 1, since: runs, ..queue(fit.fit, 1, 8 * GIB, 42) };
            } else if let Some(ended) = fit.running.pop_if(|_| tick >= ends[nth]) {
                nodes.iter_mut().for_each(|node| node.runs.retain(|it| it.run != ended.run));
                (fit.unfinished, answered[nth]) = (0, tick);
            }
        }
        let mut queues = Vec::from_iter(fits.iter().filter(|fit| fit.unfinished > 0).cloned());
        history.complete(&mut queues, |_| true, began + Duration::from_millis(100 * tick));
        history.warm(&mut nodes);
        let decisions = admit(nodes.clone(), &Absent::default(), queues, &Cuts::new());
        history.note(&decisions);
        for decision in decisions {
            let Decision::Start { place: (fit, _), mut gang, memory, .. } = decision else {
                panic!("{decision:?}")
            };
            gang.sort_unstable();
            let (nth, fit) = (fit as usize, &mut fits[fit as usize]);
            runs += 1;
            gang.iter().for_each(|&id| nodes[id as usize].runs.push(Tenant { run: runs, owner: 0, memory }));
            fit.running.extend(fit.jobs.pop_front().map(|job| Running {
                job,
                run: runs,
                width: gang.len(),
                age: 0,
            }));
            (fit.since, ends[nth]) = (runs, tick + TICKS_A_RUN + runs * 7 % 20);
            longest_wait = longest_wait.max(tick - answered[nth]);
            moves += u64::from(std::mem::replace(&mut gangs[nth], gang) != gangs[nth]);
        }
    }
    println!("{runs} runs, {moves} moves, waits of up to {longest_wait}");
    assert!(runs > 310 && 3 * moves < runs && longest_wait < 3 * TICKS_A_RUN);
    assert!(fits.iter().all(|fit| 15 * fit.submitted > runs));
}

/// Four analysts have one point of two to five seconds after another, each on a node of its own, and out of step. A fifth has points of
/// `WIDE_SECONDS`, which need nearly all the memory of all four nodes. A `bystander` has a long run on a fifth node, which
/// is a fit's if that `is_seen`. Returns the longest that one of the wide points waited.
fn wait_of_wide_points([bystander, is_seen]: [bool; 2]) -> u64 {
    const WIDE_SECONDS: u64 = 100;
    let (mut history, zero, mut nodes) =
        (History::default(), Instant::now(), nodes(4 + u64::from(bystander)));
    let point = |fit, submitted, since| {
        let (bytes, useful, seconds) =
            if fit == 4 { (12 * GIB, 5, 4 * WIDE_SECONDS) } else { (2 * GIB, 1, 2 + fit) };
        let mut queue = Queue { owner: fit, submitted, since, ..begun(queue(fit, 1, bytes, useful)) };
        (queue.jobs[0].demand.work, queue.jobs[0].place.1) = (1000 * seconds, submitted);
        queue
    };
    nodes[4..].iter_mut().for_each(|node| node.runs.push(Tenant { run: 1, owner: 5, memory: 4 * GIB }));
    let mut fits = Vec::from_iter((0..5).map(|fit| point(fit, 1, 1)));
    // In tenths of a second.
    let (mut asked, mut ends, mut last_run, mut longest) = ([0, 5, 10, 15, 50], [0; 5], 1, 0);
    for tick in 0..50 * WIDE_SECONDS {
        for (nth, fit) in fits.iter_mut().enumerate() {
            if let Some(ended) = fit.running.pop_if(|_| tick >= ends[nth]) {
                nodes.iter_mut().for_each(|node| node.runs.retain(|it| it.run != ended.run));
                (*fit, asked[nth]) = (point(fit.fit, fit.submitted + 1, last_run), tick);
            } else if tick == asked[nth] {
                fit.since = last_run;
            }
        }
        longest = longest.max(tick.saturating_sub(asked[4]) * fits[4].jobs.len() as u64);
        let mut queues = Vec::from_iter(fits.iter().filter(|it| asked[it.fit as usize] <= tick).cloned());
        if is_seen {
            queues.push(point(5, 1, 1));
            occupy(&mut nodes.clone()[4..], queues.last_mut().unwrap(), 1, 4 * GIB);
        }
        history.complete(&mut queues, |_| true, zero + Duration::from_millis(100 * tick));
        for decision in admit(nodes.clone(), &Absent::default(), queues, &Cuts::new()) {
            let Decision::Start { place: (fit, _), gang, memory, .. } = decision else {
                panic!("{decision:?}")
            };
            last_run += 1;
            let (tenant, queue) = (Tenant { run: last_run, owner: fit, memory }, &mut fits[fit as usize]);
            gang.iter().for_each(|&id| nodes[id as usize].runs.push(tenant));
            let job = queue.jobs.pop_front().unwrap();
            queue.running.push(Running { job, run: last_run, width: gang.len(), age: 0 });
            (queue.since, ends[fit as usize]) = (last_run, tick + job.demand.work / 100 / gang.len() as u64);
        }
    }
    assert!(fits.iter().all(|fit| fit.submitted > 1), "one has had no answer");
    longest / 10
}

#[test]
fn short_points_pass_a_wide_one_only_for_a_few_of_their_own_lengths() {
    let waits = [[false, false], [true, false], [true, true]].map(wait_of_wide_points);
    assert!(waits.iter().all(|&seconds| seconds <= 20), "{waits:?}");
}

#[test]
fn a_fast_node_with_room_only_for_a_gang_that_cannot_form_keeps_no_narrower_one_from_starting() {
    let (mut nodes, wide) = (nodes(8), begun(queue(1, 1, 16 * GIB, 8)));
    nodes[0].runs.push(Tenant { run: 1, owner: 5, memory: 4 * GIB });
    (nodes[1].threads, nodes[1].memory) = (4, footprint(&wide.jobs[0].demand, 8));
    assert_eq!(gangs(nodes, vec![wide]).remove(&1), Some(Vec::from_iter(2..8)));
}

#[test]
fn an_attempt_that_cuts_keep_starting_over_gets_as_few_nodes_as_can_hold_it() {
    let width = |splits, bytes, forced| {
        let mut queue = begun(queue(1, 1, bytes, 8));
        (queue.jobs[0].splits, queue.jobs[0].forced) = (splits, forced);
        widths(nodes(8), vec![queue])[0]
    };
    for forced in [None, Some(8)] {
        assert_eq!([width(1, GIB, forced), width(7, GIB, forced), width(7, 5 * GIB, forced)], [8, 1, 2]);
    }
}

/// One node, with a run of `LONG` seconds that has gone on for `age`. From then on another analyst always has an evaluation of
/// `short` seconds, which does not fit beside it. Returns when the first of those ends, and when the long one does.
fn contest(age: u64, short: u64) -> (u64, u64) {
    let (mut history, zero) = (History::default(), Instant::now() + Duration::from_secs(LONG));
    let (mut running, mut last_run, mut ends) = (Some((0, 0)), 1, Vec::new());
    for second in age..10 * LONG {
        let length = |fit| if fit == 0 { LONG } else { short };
        ends.extend(running.take_if(|(fit, began)| second >= *began + length(*fit)).map(|it| (it.0, second)));
        let end_of = |fit| ends.iter().find(|it| it.0 == fit).map(|it| it.1);
        if let Some(both) = end_of(1).zip(end_of(0)) {
            return both;
        }
        let (mut nodes, mut queues) = (nodes(1), Vec::new());
        for fit in u64::from(end_of(0).is_some())..2 {
            let submitted = 1 + ends.iter().filter(|it| it.0 == fit).count() as u64;
            let mut queue =
                Queue { owner: fit, submitted, since: last_run, ..begun(queue(fit, 1, 3 * GIB, 1)) };
            (queue.jobs[0].demand.work, queue.jobs[0].place.1) = (1000 * length(fit), submitted);
            if let Some((_, began)) = running.filter(|it| it.0 == fit) {
                occupy(&mut nodes, &mut queue, last_run, 3 * GIB);
                queue.running[0].age = 1000 * if fit == 0 { second } else { second - began };
            }
            queues.push(queue);
        }
        history.complete(&mut queues, |_| false, zero + Duration::from_secs(second));
        history.warm(&mut nodes);
        let decisions = admit(nodes, &Absent::default(), queues, &Cuts::new());
        history.note(&decisions);
        for decision in decisions {
            match decision {
                Decision::Recall(_) => running = None,
                Decision::Start { place: (fit, _), .. } => {
                    assert_eq!(running.replace((fit, second)), None, "two runs have the same memory");
                    last_run += 1;
                }
                other => panic!("{other:?}"),
            }
        }
    }
    panic!("one of them never ends");
}

const LONG: u64 = 3600;

#[test]
fn a_long_run_gives_way_to_anothers_short_ones_and_still_ends() {
    for (age, short) in [(0, 2), (100, 2), (440, 30), (1700, 20)] {
        let (first, long) = contest(age, short);
        assert_eq!(first, age + short);
        assert!(long < 5 * LONG / 2, "it took {long} s");
    }
}

#[test]
fn a_long_run_goes_on_if_it_would_lose_more_than_the_other_gains() {
    assert_eq!([contest(1900, 2).1, contest(0, LONG / 2).1], [LONG; 2]);
}

/// A fit with evaluations that each take this many milliseconds on one node, and could use no second.
fn brief(fit: u64, jobs: u64, milliseconds: u64) -> Queue {
    let mut queue = queue(fit, jobs, 1 << 20, 1);
    queue
        .jobs
        .iter_mut()
        .for_each(|job| (job.demand.work, job.demand.efficient_nodes) = (milliseconds, Some(1)));
    Queue { want: Want::total(queue.jobs.iter().map(Job::want)), ..queue }
}

#[test]
fn analysts_with_light_work_are_charged_a_part_of_a_node_each() {
    let width_beside = |others: u64, jobs| {
        let (mut cluster, mut queues) = (nodes(4), vec![sized(0, 20, 8, 24)]);
        for fit in 1..=others {
            let mut queue = Queue { owner: fit, last_gang: vec![fit % 4], ..brief(fit, jobs, 5) };
            if fit % 2 == 1 {
                occupy(&mut cluster[fit as usize % 4..][..1], &mut queue, fit, 1 << 20);
            }
            queues.push(queue);
        }
        gangs(cluster, queues)[&0].len()
    };
    assert_eq!([3, 4, 40].map(|others| width_beside(others, 1)), [4, 3, 1]);
    assert_eq!(width_beside(1, 40), 2, "a batch is not light");
}

#[test]
fn a_batch_of_light_points_takes_a_worker_for_each() {
    let started = |milliseconds| {
        let cluster = Vec::from_iter(nodes(2).into_iter().map(|node| Node { threads: 4, ..node }));
        starts(cluster, vec![brief(1, 40, milliseconds)]).len()
    };
    assert_eq!([5, 500].map(started), [8, 2]);
}

#[test]
fn a_quick_evaluation_starts_beside_its_owners_long_one_on_a_shared_node() {
    let gang = |milliseconds, memory| {
        let mut cluster =
            Vec::from_iter(nodes(3).into_iter().map(|node| Node { small_lane: 64 << 20, ..node }));
        let mut queues = Vec::from_iter((0..6).map(|fit| Queue { owner: fit, ..sized(fit, 600, 8, 24) }));
        for (run, queue) in queues.iter_mut().enumerate() {
            occupy(&mut cluster[run / 2..][..1], queue, 1 + run as u64, memory);
        }
        queues.push(Queue { owner: 3, since: 6, ..brief(9, 1, milliseconds) });
        gangs(cluster, queues).remove(&9)
    };
    for (milliseconds, memory) in [(0, GIB), (3_000, GIB), (0, 2 * GIB)] {
        assert_eq!(gang(milliseconds, memory), Some(vec![1]));
    }
    assert_eq!(gang(600_000, GIB), None);
}

#[test]
fn a_place_among_each_nodes_runs_is_kept_for_a_gang_that_waits() {
    let decide = |runs: [u64; 2]| {
        let (mut cluster, mut gang) = (nodes(2), sized(0, 1, 2, 2));
        gang.jobs[0].forced = Some(2);
        for (node, runs) in cluster.iter_mut().zip(runs) {
            node.runs.extend((1..=runs).map(|run| Tenant { run, owner: run, memory: 1 }));
        }
        starts(cluster, vec![gang, Queue { owner: 99, since: 20, ..brief(1, 1, 5) }])
    };
    assert_eq!([[16, 14], [16, 15], [15, 15]].map(decide), [vec![(1, 1)], vec![], vec![(0, 2)]]);
}

/// Six analysts have gangs of 41 on 250 nodes, of this `age` and so many `seconds` of work. Returns how many are recalled, and the widths of those that start.
fn after_a_split([age, seconds]: [u64; 2], is_silent: impl Fn(usize) -> bool) -> (usize, Vec<usize>) {
    let mut nodes = nodes(250);
    let mut queues =
        Vec::from_iter((0..6).map(|fit| Queue { owner: fit, ..begun(sized(fit, seconds, 60, 99)) }));
    for ((queue, gang), run) in queues.iter_mut().zip(nodes.chunks_mut(41)).zip(1..) {
        occupy(gang, queue, run, GIB);
        (queue.running[0].age, queue.submitted) = (age, 9);
        queue.last_gang = gang.iter().map(|node| node.peer.id).collect();
    }
    for (_, node) in nodes.iter_mut().enumerate().filter(|(nth, _)| is_silent(*nth)) {
        (node.answering, node.is_silent) = (false, true);
    }
    let decisions = admit(nodes, &Absent::default(), queues, &Cuts::new());
    let width = |it: &Decision| if let Decision::Start { gang, .. } = it { Some(gang.len()) } else { None };
    let recalled = decisions.iter().filter(|it| matches!(it, Decision::Recall(_)));
    (recalled.count(), decisions.iter().filter_map(width).collect())
}

#[test]
fn young_runs_start_again_on_their_shares_of_what_a_split_leaves() {
    for is_silent in [|nth| nth % 2 == 0, |nth| nth % 16 < 8, |nth| nth % 41 < 4 + 6 * (nth / 41)] {
        let (recalled, widths) = after_a_split([7_000, 250], is_silent);
        assert!(recalled == 6 && widths.len() == 6 && widths.iter().all(|&it| it >= 18), "{widths:?}");
    }
}

#[test]
fn old_or_long_runs_await_the_eviction_and_the_loss_of_a_rack_is_repaired() {
    assert_eq!(after_a_split([5_000, 2_000], |nth| nth % 2 == 0), (0, vec![]));
    assert_eq!(after_a_split([60_000, 250], |nth| nth % 2 == 0), (0, vec![]));
    assert_eq!(after_a_split([7_000, 250], |nth| nth % 16 == 0), (0, vec![]));
}

#[test]
fn work_that_starts_again_has_its_whole_share_though_others_use_some_of_it() {
    let (mut nodes, mut other) = (nodes(40), sized(1, 110, 60, 99));
    occupy(&mut nodes[..27], &mut other, 1, GIB);
    other.running[0].age = 60_000;
    let mut again = Queue { owner: 2, ..begun(sized(2, 110, 60, 99)) };
    again.jobs[0].demand.takes_shares = true;
    assert_eq!(widths(nodes, vec![other, again]), [20]);
}

#[test]
fn first_points_that_are_under_way_take_no_nodes_from_a_second_one() {
    let (mut nodes, mut queues) = (nodes(12 * 41), Vec::new());
    for (fit, gang) in (0..12).zip(nodes.chunks_mut(41)) {
        let last_gang = gang.iter().map(|node| node.peer.id).collect();
        let work = if fit == 0 { sized(fit, 100, 22, 45) } else { sized(fit, 250, 45, 90) };
        queues.push(Queue { owner: fit, last_gang, submitted: 1 + u64::from(fit == 0), ..work });
        if fit > 0 {
            occupy(gang, &mut queues[fit as usize], fit, GIB);
        }
    }
    assert_eq!(widths(nodes, queues), [41]);
}

#[test]
fn a_wide_gang_takes_the_nodes_of_fits_that_stay_away_only_once_a_fault_is_some_time_past() {
    let (mut history, began) = (History::default(), Instant::now());
    let mut width_after = |seconds| {
        let (last_gang, submitted) = (Vec::from_iter(0..41), 9 + seconds);
        let mut queues = vec![Queue { last_gang, submitted, ..sized(1, 110, 60, 99) }];
        history.complete(&mut queues, |_| true, began + Duration::from_secs(seconds));
        widths(nodes(82), queues)
    };
    assert_eq!([0, 10, 30].map(&mut width_after), [[41], [41], [82]]);
}

#[test]
fn a_long_run_on_crowded_cores_is_not_taken_to_be_nearly_done() {
    let yields = |core_share| {
        let (mut history, mut nodes, mut long) = (History::default(), nodes(1), sized(1, 60, 1, 1));
        occupy(&mut nodes, &mut long, 1, GIB);
        (long.running[0].age, nodes[0].core_share) = (60_000, core_share);
        history.complete(&mut vec![long], |_| true, Instant::now() + Duration::from_secs(60));
        history.warm(&mut nodes);
        !nodes[0].yielding.is_empty()
    };
    assert_eq!([1.0, 0.15].map(yields), [false, true]);
}

#[test]
fn a_lost_members_work_goes_to_those_that_have_room_for_it() {
    let heirs = |tight: &[usize]| {
        let demand = Demand { bytes: 24 * GIB, ..Demand::default() };
        let (mut nodes, tenant) = (nodes(12), Tenant { run: 1, owner: 1, memory: footprint(&demand, 12) });
        nodes.iter_mut().for_each(|node| node.runs.push(tenant));
        tight.iter().for_each(|&place| nodes[place].occupied = 4 * GIB - tenant.memory);
        let damaged = Damaged {
            tenant,
            dataset: 1,
            gang: (0..12).map(|id| Some(id).filter(|&id| id != 5)).collect(),
            width: 12,
            handovers: Vec::new(),
            demand,
            eligible: Vec::new(),
            is_patient: false,
        };
        let [Decision::HandOver { handover, .. }] = &appoint_heirs(vec![damaged], &mut nodes)[..] else {
            panic!()
        };
        handover.heirs[..3].to_vec()
    };
    assert_eq!([heirs(&[]), heirs(&[4, 7])], [[4, 6, 3], [6, 3, 2]]);
}

#[test]
fn a_young_wide_run_that_has_lost_a_third_of_its_members_is_not_repaired() {
    let starts_again = |evicted: usize, late: usize| {
        let (mut nodes, mut queue) = (nodes(250), sized(1, 110, 60, 99));
        occupy(&mut nodes[..41], &mut queue, 1, GIB);
        nodes[..late].iter_mut().for_each(|node| node.answering = false);
        !to_start_again(&[queue], &nodes[evicted..]).is_empty()
    };
    assert!(starts_again(20, 20) && starts_again(1, 20));
    assert!(!starts_again(3, 3) && !starts_again(0, 20));
}
