//! `/v1/status` and `/v1/nodes`.

use std::collections::HashMap;

use api::{Code, Error, NodeRole, Status};
use axum::Json;
use futures_util::TryStreamExt;
use ledger::{FitState, Hindrance, Member};
use serde::Deserialize;

use super::app::App;
use super::errors::{Reply, not_found};
use super::extract::{Key, Path, Query, require_operator};
use super::fits;
use crate::inquiries::Usage;

/// The status lists fits until they take about this much, each with its options.
const MOST_LISTED_BYTES: usize = 1 << 20;
const FIT_BYTES: usize = 256;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Detail {
    /// If false, the nodes are not asked how busy they are: their counters are zero, and none is `silent`.
    usage: Option<bool>,
}

/// The nodes, the queue, and the fits with work in hand.
#[utoipa::path(get, path = "/v1/status", tag = "cluster", params(Detail), responses((status = OK, body = Status)))]
pub async fn status(app: App, Query(detail): Query<Detail>) -> Reply<Status> {
    let (mut pages, mut fits, mut bytes) = (std::pin::pin!(fits::pages(&app, 1)), Vec::new(), 0);
    while bytes < MOST_LISTED_BYTES
        && let Some(page) = pages.try_next().await?
    {
        let is_at_work = |fit: &ledger::Fit| {
            fit.state == FitState::Open && (fit.spec.is_some() || fit.settled < fit.submitted)
        };
        for (_, fit) in page.into_iter().filter(|(_, fit)| is_at_work(fit)) {
            bytes += FIT_BYTES + fit.spec.as_ref().map_or(0, |spec| spec.len());
            fits.extend((bytes < MOST_LISTED_BYTES).then_some(fit));
        }
    }
    // In this order, so that voters who are said to be at rest are the ones that are listed.
    let (tolerance, status) = (app.tolerance().await?, app.ledger.status(&app.caller).await?);
    if bytes > super::pacing::FRAME {
        app.holding.reserve(4 * bytes.min(MOST_LISTED_BYTES) as u64).await?;
    }
    let mut usage: Vec<_> = match detail.usage {
        Some(false) => status.members.iter().map(|_| Some(Usage::default())).collect(),
        _ => app.node.usage(&status.members).await,
    };
    if require_operator(&app.caller).is_err() {
        usage.iter_mut().flatten().for_each(|it| it.set_aside = None);
    }
    let gangs = gangs(&status);
    let nodes: Vec<_> = status
        .members
        .iter()
        .zip(usage)
        .map(|(member, usage)| show(member, &status, &gangs, usage))
        .collect();
    Ok(Json(Status {
        leader: nodes.iter().find(|node| node.role == NodeRole::Leader).map(|node| node.id.clone()),
        voters: nodes
            .iter()
            .filter(|node| node.role != NodeRole::Other)
            .map(|node| node.id.clone())
            .collect(),
        saved_twice: status.replicated,
        can_lose: api::CanLose {
            nodes: tolerance.nodes as u64,
            neighbours: tolerance.neighbours as u64,
            zones: tolerance.zones as u64,
            vital_zones: tolerance.vital_zones.into_iter().collect(),
            unreadable_datasets: tolerance.unreadable_datasets as u64,
            voters_are_moving: tolerance.voters_are_moving,
        },
        nodes,
        lost: status.lost.iter().map(show_lost).collect(),
        queued: status.queued as u64,
        running: status.runs.len() as u64,
        fits: fits.iter().map(fits::listed).collect(),
    }))
}

/// Have a node finish its runs, hand over its copies and its vote, and exit. For operators.
#[utoipa::path(post, path = "/v1/nodes/{id}/leave", tag = "cluster", params(("id" = String, Path)),
    responses((status = OK, body = api::Node)))]
pub async fn leave(app: App, Path(id): Path<String>, Key(key): Key) -> Reply<api::Node> {
    require_operator(&app.caller)?;
    let number = u64::from_str_radix(&id, 16).map_err(|_| not_found("node"))?;
    // The key is taken before the node is asked. That the node has agreed is noted under another, which no header can spell.
    if let Some(key) = &key {
        app.ledger.note_dismissal(&app.caller, key.clone(), number).await?;
        app.holding.unused_key.lock().take();
    }
    let key = key.map(|key| key + "\nagreed");
    let is_repeat = match key.clone() {
        Some(key) => app.ledger.has_dismissed(&app.caller, key, number).await?,
        None => false,
    };
    let status = app.ledger.status(&app.caller).await?;
    let Some(member) = status.members.iter().find(|member| name(member.peer.id) == id) else {
        if !is_repeat && status.lost.iter().any(|lost| lost.peer.id == number) {
            let why =
                "this node is lost, so it cannot hand anything over; `cholla forget` takes it off the list";
            return Err(Error::new(Code::NotFound, why));
        }
        let gone = api::Node { id, leaving: true, silent: true, ..Default::default() };
        return if is_repeat { Ok(Json(gone)) } else { Err(not_found("node")) };
    };
    match if member.leaving || is_repeat { None } else { app.node.dismiss(member).await } {
        None => {}
        Some(why @ Hindrance::TooFewStay(_)) => {
            return Err(Error::new(Code::Conflict, format!("the node cannot be spared: {why}")));
        }
        Some(_) => {
            let why = "the node does not answer; if it stays silent it will be dropped";
            return Err(Error::new(Code::Unavailable, why));
        }
    }
    if let Some(key) = key.filter(|_| !is_repeat) {
        app.ledger.note_dismissal(&app.caller, key, number).await?;
    }
    Ok(Json(api::Node { leaving: true, ..show(member, &status, &gangs(&status), Some(Usage::default())) }))
}

/// Take a lost node off the status and the metrics. It may still come back. For operators.
#[utoipa::path(delete, path = "/v1/nodes/{id}", tag = "cluster", params(("id" = String, Path)),
    responses((status = OK, body = api::ForgottenNode)))]
pub async fn forget(app: App, Path(id): Path<String>, Key(key): Key) -> Reply<api::ForgottenNode> {
    require_operator(&app.caller)?;
    let number = u64::from_str_radix(&id, 16).map_err(|_| ledger::Error::NotFound(ledger::Kind::LostNode))?;
    app.ledger.forget_node(&app.caller, key, number).await?;
    tracing::info!(node = name(number), by = app.caller.owner, "forgot a lost node");
    Ok(Json(api::ForgottenNode { id: name(number) }))
}

fn name(node: ledger::MemberId) -> String {
    format!("{node:016x}")
}

fn show_lost(lost: &ledger::LostNode) -> api::LostNode {
    api::LostNode {
        id: name(lost.peer.id),
        address: lost.peer.address.to_string(),
        url: lost.url.clone(),
        zone: lost.zone.clone(),
        since: lost.since / 1000,
    }
}

/// How many gangs each node is in.
fn gangs(status: &ledger::Status) -> HashMap<u64, u64> {
    let mut gangs = HashMap::new();
    status
        .runs
        .iter()
        .flat_map(|run| run.survivors())
        .for_each(|peer| *gangs.entry(peer.id).or_default() += 1);
    gangs
}

fn show(
    member: &Member,
    status: &ledger::Status,
    gangs: &HashMap<u64, u64>,
    usage: Option<Usage>,
) -> api::Node {
    let address = member.peer.address;
    let role = match status.voters.contains(&address) {
        true if status.leader == address => NodeRole::Leader,
        true => NodeRole::Voter,
        false => NodeRole::Other,
    };
    let silent = usage.is_none();
    let Usage { busy_seconds, peak_rss_bytes, bytes_sent, bytes_received, set_aside } =
        usage.unwrap_or_default();
    api::Node {
        id: name(member.peer.id),
        address: address.to_string(),
        url: member.profile.url.clone(),
        zone: member.zone().to_string(),
        build: member.profile.build.clone(),
        role,
        leaving: member.leaving,
        silent,
        threads: member.profile.threads as u64,
        memory: member.profile.memory,
        busy_seconds,
        peak_rss_bytes,
        bytes_sent,
        bytes_received,
        runs: gangs.get(&member.peer.id).copied().unwrap_or(0),
        set_aside,
    }
}
