//! The nodes that are kept for a fit while it searches for its starting point. They help with that, and then make its first gang.

use std::collections::HashMap;

use super::{Capacities, Node, Queue, divide};
use crate::record::{FitId, MemberId};

/// The fit's share of the nodes, beginning with its `driver`. It keeps those that it has, unless others are freer.
pub fn home(mut nodes: Vec<Node>, queues: &[Queue], fit: FitId, driver: MemberId) -> Vec<Node> {
    nodes.retain(|node| node.answering);
    let shares = divide(&nodes, &Capacities::of(&nodes), queues);
    let Some((own, share)) = queues.iter().zip(&shares).find(|(queue, _)| queue.fit == fit) else {
        return Vec::new();
    };
    let mut kept = HashMap::<MemberId, usize>::new();
    for (other, share) in queues.iter().zip(&shares).filter(|(it, _)| it.fit != fit && it.running.is_empty())
    {
        other.last_gang.iter().take(share.of_fit).for_each(|&node| *kept.entry(node).or_default() += 1);
    }
    let places: HashMap<_, _> = own.last_gang.iter().zip(0..).collect();
    nodes.retain(|node| node.peer.id == driver || node.is_sound());
    nodes.sort_by_cached_key(|Node { peer, runs, datasets, .. }| {
        let load = runs.len() + kept.get(&peer.id).unwrap_or(&0);
        let place = places.get(&peer.id).copied().unwrap_or(usize::MAX);
        (peer.id != driver, load, place, !datasets.contains(&own.dataset), datasets.len())
    });
    nodes.truncate(share.of_fit);
    nodes
}
