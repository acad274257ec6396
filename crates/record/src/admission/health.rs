//! Which nodes are much slower than the others, by their own measurements.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{MOST_RUNS_PER_NODE, Node};
use crate::record::{FitId, RunId};

/// A node is slow below this fraction of the median's speed. Smaller differences come and go, and following them
/// would move fits off their warm nodes.
const SLOW: f64 = 0.6;
/// A node is distant if its round trip is this much longer than twice the median's.
const DISTANT: Duration = Duration::from_millis(30);

/// Its link is bad if its round trip stays this much longer than that.
pub const BAD_LINK: Duration = Duration::from_millis(100);

/// What a node says of itself in each heartbeat.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Health {
    /// The fraction of a core that each of its workers gets while it has work.
    pub speed: f64,
    /// How much work one of its workers has lately done in a second, in any unit that all nodes share.
    pub throughput: Option<f64>,
    /// The shortest of its latest round trips to the voters, once it has made any.
    pub round_trip: Option<Duration>,
    /// The shortest of the last few such times. One burst of traffic does not raise it.
    pub lasting_round_trip: Option<Duration>,
    /// The bytes of its memory for runs that other work has reserved, or waits for.
    pub occupied: u64,
    /// Its runs that have not begun to compute, and then zeros.
    pub preparing: [RunId; MOST_RUNS_PER_NODE],
    /// Whether its disk hangs, or it has lately had no room for what a run needs, or no way to it.
    pub is_sick: bool,
    /// Whether its disk is too full for the reserve of a ledger.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_full: bool,
    /// The least bytes that any of its searches has been waiting for, and that search's fit: of those that it could
    /// hold, and of those that it never could. They move by different rules, so neither kind may hide the other.
    pub stalled_searches: [Option<(u64, FitId)>; 2],
}

impl Default for Health {
    fn default() -> Self {
        Self {
            speed: 1.0,
            throughput: None,
            round_trip: None,
            lasting_round_trip: None,
            occupied: 0,
            preparing: [0; _],
            is_sick: false,
            is_full: false,
            stalled_searches: [None; 2],
        }
    }
}

/// Whether each node's link has been so bad for some seconds that its gangs are quicker without it.
pub fn have_bad_links(healths: &[Health]) -> Vec<bool> {
    let mut round_trips = Vec::from_iter(healths.iter().filter_map(|health| health.round_trip));
    round_trips.sort_unstable();
    let usual = round_trips.get(round_trips.len().saturating_sub(1) / 2);
    let limit = usual.map_or(Duration::MAX, |usual| usual.saturating_mul(2).saturating_add(BAD_LINK));
    healths.iter().map(|health| health.lasting_round_trip.is_some_and(|own| own > limit)).collect()
}

/// Marks the nodes that are slow or distant. `healths` is in the order of `nodes`.
pub fn grade(nodes: &mut [Node], healths: &[Health]) {
    let mut speeds = Vec::from_iter(healths.iter().map(|health| health.speed));
    let mut round_trips = Vec::from_iter(healths.iter().filter_map(|health| health.round_trip));
    let throughput = |health: &Health| health.throughput.filter(|&it| it.is_normal() && it > 0.0);
    let mut throughputs = Vec::from_iter(healths.iter().filter_map(throughput));
    throughputs.sort_unstable_by(f64::total_cmp);
    speeds.sort_unstable_by(f64::total_cmp);
    round_trips.sort_unstable();
    let usual_round_trip = round_trips.get(round_trips.len().saturating_sub(1) / 2);
    for (node, health) in nodes.iter_mut().zip(healths) {
        (node.occupied, node.is_sick) = (health.occupied, health.is_sick);
        node.preparing = health.preparing.into_iter().filter(|&run| run != 0).collect();
        node.core_share = health.speed;
        let speed = health.speed / speeds[speeds.len() / 2];
        node.speed = if speed < SLOW { speed } else { 1.0 };
        node.throughput = throughput(health).map_or(1.0, |own| own / throughputs[throughputs.len() / 2]);
        let round_trips = health.round_trip.zip(usual_round_trip);
        node.is_distant =
            round_trips.is_some_and(|(own, &usual)| own > usual.saturating_mul(2).saturating_add(DISTANT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_is_bad_only_if_it_stays_far_slower_than_most() {
        let health = |[latest, lasting]: [u64; 2]| Health {
            round_trip: Some(Duration::from_millis(latest)),
            lasting_round_trip: Some(Duration::from_millis(lasting)),
            ..Health::default()
        };
        let near = [[2, 2], [2, 2], [2, 2], [300, 2], [300, 200]].map(health);
        assert_eq!(have_bad_links(&near), [false, false, false, false, true]);
        assert_eq!(have_bad_links(&[[200, 200], [200, 200], [300, 300]].map(health)), [false; 3]);
    }
}
