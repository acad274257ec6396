//! A timeline in the JSON that Perfetto and Chrome open.

use likelihood::Span;
use serde_json::json;

/// One process for each node of the gang, and one thread for each worker.
pub fn chrome_trace(spans: &[Span]) -> Vec<u8> {
    let event = |span: &Span| {
        json!({
            "ph": "X", "name": span.tile.class(), "pid": span.node, "tid": span.worker,
            "ts": span.start, "dur": span.duration, "args": {"tile": span.tile.to_string(), "tasks": span.tasks},
        })
    };
    let nodes = spans.iter().map(|span| span.node + 1).max().unwrap_or(0);
    let name = |node| json!({"ph": "M", "name": "process_name", "pid": node, "args": {"name": format!("node {node}")}});
    let events: Vec<_> = (0..nodes).map(name).chain(spans.iter().map(event)).map(|e| e.to_string()).collect();
    format!("{{\"traceEvents\":[{}]}}", events.join(",\n")).into_bytes()
}
