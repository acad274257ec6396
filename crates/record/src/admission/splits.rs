//! What becomes of the runs when a large part of the cluster falls silent, as in a split. A pure function.
//!
//! The leader is slow to evict so many, since the fault may be its own, and until then no run with one of them goes on. A young run
//! loses less by starting again on the nodes that answer. It is then also divided evenly, which a repair of half a gang is not.
//! See `journal/decisions/splits.md`.

use std::collections::{BTreeMap, BTreeSet};

use super::decision::Decision;
use super::{Capacities, Node, Queue, Running};
use crate::record::RunId;

/// A run starts again if its members that answer have been at it for at most this many milliseconds, counted over the whole gang.
/// That is about what it would wait for the eviction and the repair. Nor may a narrower gang take longer by more, since a gang never
/// grows, and the silent ones may come back at once.
const MOST_LOST: u64 = 12_000;

/// Puts those runs back at the heads of their queues.
pub fn recall(queues: &mut [Queue], nodes: &mut [Node]) -> Vec<Decision> {
    let silent = Vec::from_iter(nodes.iter().filter(|node| node.is_silent));
    // Fewer are evicted at once, and their runs are repaired.
    if silent.len() <= (nodes.len() / 3).max(3) {
        return Vec::new();
    }
    let mut lacks = BTreeMap::<RunId, usize>::new();
    silent.iter().flat_map(|node| &node.runs).for_each(|it| *lacks.entry(it.run).or_default() += 1);
    let left = Capacities::of(nodes.iter().filter(|node| node.answering));
    let starts_again = |&Running { job, run, width, age }: &Running| {
        // The silent ones may yet come back, so a run is never taken to have lost over half of its work.
        let kept = |&lacking: &usize| width.saturating_sub(lacking).max(width.div_ceil(2));
        let is_young = |kept: usize| age.saturating_mul(kept as u64) <= MOST_LOST * width as u64;
        let narrower = (width * left.0.len()).div_ceil(nodes.len()).max(1);
        job.forced.is_none()
            && job.milliseconds_on(narrower) <= job.milliseconds_on(width) + MOST_LOST
            && lacks.get(&run).map(kept).is_some_and(is_young)
            && left.widths(&job.demand).is_some()
    };
    let mut recalled = BTreeSet::new();
    for queue in queues {
        for Running { job, run, .. } in
            queue.running.extract_if(.., |it| starts_again(it)).collect::<Vec<_>>().into_iter().rev()
        {
            recalled.insert(run);
            queue.jobs.push_front(job);
        }
    }
    nodes.iter_mut().for_each(|node| node.runs.retain(|tenant| !recalled.contains(&tenant.run)));
    recalled.into_iter().map(Decision::Recall).collect()
}
