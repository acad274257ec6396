//! `/metrics` and `/metrics/cluster`, for Prometheus. All but the counts of requests is read when scraped.

use std::time::Instant;

use api::{Code, Error};
use axum::extract::{MatchedPath, Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::text;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;

use super::app::{App, Exchange, Requests};
use super::extract::require_operator;
use super::ready::VOTERS_TO_SPARE_ONE;
use super::sessions::operator;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// An analyst sees the memory of work rounded up to one of so many steps.
const COARSE_STEPS: u64 = 16;

/// Counts and logs each request.
pub async fn observe(State(requests): State<Requests>, request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("other", MatchedPath::as_str).to_owned();
    let (method, started) = (request.method().clone(), Instant::now());
    let response = next.run(request).await;
    let status = response.status().as_u16();
    // The manual names this target, so it does not follow the crate.
    tracing::debug!(target: "cholla::http", %method, route, status, seconds = started.elapsed().as_secs_f64(), "answered");
    requests.get_or_create(&Exchange { route, status }).inc();
    response
}

/// This node's metrics.
#[utoipa::path(get, path = "/metrics", tag = "cluster",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub async fn node_metrics(app: App) -> Result<Response, Error> {
    let (usage, traffic) = (app.node.own_usage(), app.node.traffic());
    let assigned = app.ledger.assignments().borrow().clone();
    let mut registry = Registry::with_prefix("cholla");
    let build = [("version", env!("CARGO_PKG_VERSION")), ("arithmetic", tile::arithmetic())];
    registry.register("build", "The program and its kernels", Info::new(build));
    registry.register("http_requests", "Requests answered", app.common.requests.clone());
    registry.register(
        "retries",
        "Attempts that ended on this node without an answer",
        app.node.retries.clone(),
    );
    registry.register(
        "busy_seconds",
        "Time in tasks, over all workers",
        ConstCounter::new(usage.busy_seconds),
    );
    let counters = [
        ("sent_bytes", "Bytes sent to other nodes", traffic.bytes_sent),
        ("received_bytes", "Bytes received from other nodes", traffic.bytes_received),
        ("posted_parcels", "Messages of gangs handed over to be sent", traffic.parcels_posted),
        ("dropped_parcels", "Parcels given up unsent, to be asked for again", traffic.parcels_dropped),
        ("corrupt_frames", "Connections dropped for a bad checksum or length", traffic.corrupt_frames),
        ("strangers", "Connections that did not prove the cluster's secret", traffic.strangers),
        ("detours", "Connections made through a third node, because a peer was silent", traffic.detours),
        ("ended_detours", "Detours given up because the peer answered again", traffic.detours_ended),
        ("errands", "Parts of other nodes' searches for a starting point", app.node.errands_run.get()),
        ("relayed_bytes", "Bytes passed on between two other nodes", traffic.bytes_relayed),
        (
            "damaged_copies",
            "Copies of datasets found damaged or missing here",
            app.node.datasets.damage_found(),
        ),
    ];
    // The memory that work takes follows from the size of its dataset, so an analyst sees only how full the node is.
    let is_operator = require_operator(&app.caller).is_ok();
    let step = if is_operator { 1 } else { app.node.account.budget.memory / COARSE_STEPS };
    let memory = |bytes: u64| bytes.next_multiple_of(step);
    let mut gauges = vec![
        ("member", "1 while this node is a member of the cluster", u64::from(assigned.me.is_some())),
        ("workers", "Worker threads", app.node.workers() as u64),
        ("runs", "Gangs that this node is in", assigned.runs.len() as u64),
        (
            "admitted_bytes",
            "Memory admitted to those runs",
            memory(assigned.runs.iter().map(|run| run.memory).sum()),
        ),
        (
            "reserved_bytes",
            "Memory that runs and searches have reserved",
            memory(app.node.account.reserved_bytes()),
        ),
        (
            "request_bytes",
            "Memory that bodies and answers have reserved",
            memory(app.node.account.requests.used()),
        ),
        ("cached_bytes", "Memory in caches that can be evicted", memory(app.node.account.cached_bytes())),
        ("peak_resident_bytes", "The most memory that the process has had", usage.peak_rss_bytes),
        ("optimizers", "Fits that this node drives", assigned.drives.len() as u64),
        ("owed_copies", "Datasets that this node has yet to save", assigned.owed_copies as u64),
    ];
    if is_operator {
        let help = "The most sites of one dataset that evaluations have held here";
        gauges.push(("peak_sites", help, app.node.datasets.peak_sites() as u64));
    }
    render(registry, &counters, &gauges)
}

/// The cluster's metrics, which are the same from every node.
#[utoipa::path(get, path = "/metrics/cluster", tag = "cluster",
    responses((status = OK, body = String, content_type = "application/openmetrics-text")))]
pub async fn cluster_metrics(app: App) -> Result<Response, Error> {
    // Only totals are shown, so a scraper need not hold an operator's token.
    let can_lose = app.tolerance().await?;
    let status = app.ledger.totals(&operator()).await?;
    let living_voters = status.living_voters;
    // A lost voter soon gives up its seat. If that leaves no voter to spare, the seat counts until it is filled or forgotten.
    let voters = status.voters.max(VOTERS_TO_SPARE_ONE.min(living_voters + status.lost));
    let counters = [
        ("saved_evaluations", "Evaluations with an answer", status.saved),
        ("failed_evaluations", "Evaluations refused or cancelled", status.failed),
        ("lost_nodes", "Nodes that went without leaving", status.losses),
    ];
    let gauges = [
        ("nodes", "Living nodes", status.members as u64),
        ("missing_nodes", "Lost nodes that are neither back nor forgotten", status.lost as u64),
        ("voters", "Nodes that keep the ledger, or should for it to spare one, living or not", voters as u64),
        ("living_voters", "Those of them that are alive", living_voters as u64),
        ("can_lose_nodes", "Any this many nodes could be lost at once", can_lose.nodes as u64),
        ("can_lose_neighbours", "Or this many with neighbouring addresses", can_lose.neighbours as u64),
        ("can_lose_zones", "Or any this many zones", can_lose.zones as u64),
        ("workers", "Worker threads", status.threads),
        ("memory_bytes", "Memory that runs may be admitted to", status.memory),
        ("queued_evaluations", "Evaluations that wait for a gang", status.queued as u64),
        ("running_evaluations", "Evaluations that have one", status.runs.len() as u64),
        ("sound_copies", "Copies of datasets that were whole when last checked", status.copies.sound),
        ("unsound_copies", "Copies found damaged or missing, and not replaced yet", status.copies.unsound),
        ("unreadable_files", "Files with no sound copy on a living node", status.copies.files_with_none),
    ];
    render(Registry::with_prefix("cholla_cluster"), &counters, &gauges)
}

/// A name, its help, and its value.
type Reading = (&'static str, &'static str, u64);

fn render(mut registry: Registry, counters: &[Reading], gauges: &[Reading]) -> Result<Response, Error> {
    counters.iter().for_each(|&(name, help, value)| registry.register(name, help, ConstCounter::new(value)));
    gauges
        .iter()
        .for_each(|&(name, help, value)| registry.register(name, help, ConstGauge::new(value as f64)));
    let mut page = String::new();
    text::encode(&mut page, &registry).map_err(|error| Error::new(Code::Internal, error))?;
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], page).into_response())
}
