//! `/v1/ready`. It needs no token, so what it costs the leader must not depend on how often it is asked.

use std::sync::Arc;
use std::time::Duration;

use api::{Code, Error, Ready};
use axum::Json;
use axum::extract::State;

use super::errors::Reply;
use super::rounds::Rounds;
use crate::Node;

const READY_TIMEOUT: Duration = Duration::from_secs(2);
/// The least time between two checks. It is longer in a large cluster.
const PAUSE: Duration = Duration::from_millis(50);
pub(super) const VOTERS_TO_SPARE_ONE: usize = 3;

/// All that a route without a token can reach.
pub struct Readiness {
    node: Arc<Node>,
    checks: Rounds<Ready>,
}

impl Readiness {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node, checks: Rounds::default() })
    }
}

/// Whether this node takes work. Needs no token.
#[utoipa::path(get, path = "/v1/ready", tag = "cluster", security(()), responses((status = OK, body = Ready)))]
pub async fn ready(State(readiness): State<Arc<Readiness>>) -> Reply<Ready> {
    let Readiness { node, checks } = &*readiness;
    checks.join(node.ledger.between_chores(PAUSE), check(node.clone())).await.map(Json)
}

async fn check(node: Arc<Node>) -> Result<Ready, Error> {
    let not_ready = || match node.ledger.outage() {
        ledger::Error::NoQuorum(cause) if node.ledger.is_taking_its_seat() => Error::new(
            Code::Unavailable,
            format!("this node is waiting for a quorum to bring its ledger up to date; {cause}"),
        ),
        ledger::Error::NoQuorum(cause) => {
            Error::new(Code::Unavailable, format!("this node is not in a cluster with a quorum yet; {cause}"))
        }
        explained => explained.into(),
    };
    let me = node.ledger.assignments().borrow().me.ok_or_else(not_ready)?;
    let status = async {
        node.ledger.ready().await;
        node.ledger.overview().await
    };
    let status = tokio::time::timeout(READY_TIMEOUT, status).await.map_err(|_| not_ready())??;
    // Whoever restarts nodes in turn takes this as the sign that the next may go.
    if status.voters.len() < VOTERS_TO_SPARE_ONE && !status.voters.contains(&me.address) {
        return Err(Error::new(
            Code::Unavailable,
            "the cluster has no voter to spare yet; this node is to become one",
        ));
    }
    if node.ledger.may_replace_a_voter(&status.voters).await {
        return Err(Error::new(
            Code::Unavailable,
            "a voter is missing; this node is ready once that one is back or replaced",
        ));
    }
    if status.voters.contains(&me.address) && !node.ledger.has_its_file() {
        return Err(Error::new(
            Code::Unavailable,
            "this node is a voter, and cannot open its ledger; check its disk",
        ));
    }
    let awaited = tokio::time::timeout(READY_TIMEOUT, node.datasets.files_awaited()).await;
    let catching_up = |why: &str| Error::new(Code::Unavailable, format!("this node is catching up: {why}"));
    if let files @ 1.. =
        awaited.map_err(|_| catching_up("it is telling the cluster which files it has"))??
    {
        return Err(catching_up(&format!(
            "copies of {files} files are still being made or checked; if that lasts, its disk may be full \
             while a file has one copy; make room, or add a node that has some"
        )));
    }
    Ok(Ready { nodes: status.members as u64, voters: status.voters.len() as u64 })
}
