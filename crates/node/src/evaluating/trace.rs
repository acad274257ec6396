//! A timeline in the JSON that Perfetto and Chrome open.

use std::iter::once;

use itertools::Itertools;
use likelihood::Interval;
use serde_json::json;

/// One process for each node of the gang, and one thread for each worker. The text comes in pieces.
pub fn chrome_trace(timeline: &[Interval]) -> impl Iterator<Item = String> {
    let event = |interval: &Interval| {
        json!({
            "ph": "X", "name": interval.tile.kind(), "pid": interval.node, "tid": interval.worker,
            "ts": interval.start, "dur": interval.duration, "args": {"tile": interval.tile.to_string(), "tasks": interval.tasks},
        })
    };
    let nodes = timeline.iter().map(|interval| interval.node + 1).max().unwrap_or(0);
    let name = |node| json!({"ph": "M", "name": "process_name", "pid": node, "args": {"name": format!("node {node}")}});
    let events = (0..nodes).map(name).chain(timeline.iter().map(event)).map(|event| event.to_string());
    let events = Itertools::intersperse(events, ",\n".into());
    once("{\"traceEvents\":[".into()).chain(events).chain(once("]}".into()))
}
