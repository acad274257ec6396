//! What becomes of the runs when a large part of the cluster is lost at once, as in a split. These are pure functions.
//!
//! A young run then starts again on the nodes that answer. It is divided evenly there, which a repair of half a gang is not. And the
//! leader may be slow to evict so many, since the fault may be its own. See `journal/decisions/splits.md`.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::decision::Decision;
use super::moves::WIDE;
use super::{Capacities, Node, Queue, Running};
use crate::record::RunId;

/// A run starts again if its members that answer have been at it for at most this many milliseconds, counted over the whole gang.
/// That is about what it would wait for the eviction and the repair. Nor may a narrower gang take longer by more, since a gang never
/// grows, and the silent ones may come back at once.
const MOST_LOST: u64 = 12_000;

/// The runs that had better start again than be repaired.
pub fn to_start_again(queues: &[Queue], nodes: &[Node]) -> BTreeSet<RunId> {
    let is_silent = |node: &Node| node.is_silent && !node.answering;
    let members = |is_counted: &dyn Fn(&Node) -> bool| {
        nodes.iter().filter(|node| is_counted(node)).flat_map(|node| &node.runs).counts_by(|it| it.run)
    };
    let (all, answering, silent) = (members(&|_| true), members(&|it| it.answering), members(&is_silent));
    // Fewer are evicted at once.
    let are_many_silent = nodes.iter().filter(|node| is_silent(node)).count() > (nodes.len() / 3).max(3);
    let is_harmed = |&&Running { run, width, .. }: &&Running| {
        let [all, answering] = [&all, &answering].map(|it| it.get(&run).copied().unwrap_or(0));
        let has_lost_many = width >= WIDE && all < width && 3 * answering <= 2 * width;
        has_lost_many || are_many_silent && silent.contains_key(&run)
    };
    let harmed = queues.iter().flat_map(|queue| &queue.running).filter(is_harmed).collect_vec();
    if harmed.is_empty() {
        return BTreeSet::new();
    }
    let left = Capacities::of(nodes.iter().filter(|node| node.answering));
    let gains = |&&Running { job, run, width, age }: &&Running| {
        // The silent ones may yet come back, so a run is never taken to have lost over half of its work.
        let kept = answering.get(&run).copied().unwrap_or(0).max(width.div_ceil(2));
        let narrower = (width * left.0.len()).div_ceil(nodes.len().max(1)).max(1);
        job.forced.is_none()
            && age.saturating_mul(kept as u64) <= MOST_LOST * width as u64
            && job.milliseconds_on(narrower) <= job.milliseconds_on(width) + MOST_LOST
            && left.widths(&job.demand).is_some()
    };
    harmed.into_iter().filter(gains).map(|it| it.run).collect()
}

/// Puts those runs back at the heads of their queues.
pub(super) fn recall(queues: &mut [Queue], nodes: &mut [Node]) -> Vec<Decision> {
    let recalled = to_start_again(queues, nodes);
    for Queue { jobs, running, .. } in queues {
        running.iter().rev().filter(|it| recalled.contains(&it.run)).for_each(|it| jobs.push_front(it.job));
        running.retain(|it| !recalled.contains(&it.run));
    }
    nodes.iter_mut().for_each(|node| node.runs.retain(|tenant| !recalled.contains(&tenant.run)));
    recalled.into_iter().map(Decision::Recall).collect()
}
