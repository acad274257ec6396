//! How many rows each part of a dataset has, which is all that a stored form must know of them beforehand.
//!
//! The ledger's list of 400 parts has about 100 kB. If a gang of hundreds asks for it at once, the leader loses its quorum
//! (`journal/decisions/hundred-million.md`). So one member asks, and the others hear the lengths along a tree.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use geometry::stored::Home;
use ledger::{Digest, Ledger, Run};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use transport::Endpoint;

use super::members::source;
use super::stored::{Stored, Uses};
use crate::calls::{self, Question, Service};

/// A member waits so long for its parent in the tree, and then asks the leader. Each first contact on the way can take seconds.
const PATIENCE: Duration = Duration::from_secs(10);

/// Asks for those of the dataset with this hash.
#[derive(Serialize, Deserialize)]
struct Lengths(Digest);

impl Question for Lengths {
    const SERVICE: Service = Service::Lengths;
    type Answer = Option<Vec<usize>>;
}

pub(super) fn serve(endpoint: &Endpoint, uses: Uses) {
    calls::answer(endpoint, move |Lengths(dataset)| {
        let uses = uses.clone();
        async move { Some(timeout(PATIENCE, uses.form_of(dataset)).await.ok()??.store.parts.clone()) }
    });
}

/// Those of the run's dataset: from this node's `own` form of it, from another member, or else from the ledger.
pub(super) async fn of(
    run: &Run,
    own: Option<Arc<Stored>>,
    (endpoint, ledger): (&Endpoint, &Ledger),
) -> Result<Vec<usize>, ledger::Error> {
    let (dataset, me) = (&run.dataset, endpoint.me().address);
    if dataset.unlisted_parts.is_some() {
        let known = match (own, source(run, Home::Everyone, me)) {
            (Some(own), _) => Some(own.store.parts.clone()),
            (None, parent) if parent == me => None,
            (None, parent) => hear(run, parent, (endpoint, ledger)).await,
        };
        if let Some(lengths) = known.filter(|it| it.iter().sum::<usize>() == dataset.n) {
            return Ok(lengths);
        }
    }
    Ok(ledger.with_parts(dataset.clone()).await?.files().iter().map(|part| part.n).collect())
}

/// The wait ends when the `parent` leaves the gang. Otherwise all the members below a silent one would run out of patience together.
async fn hear(run: &Run, parent: SocketAddr, (endpoint, ledger): (&Endpoint, &Ledger)) -> Option<Vec<usize>> {
    let (question, mut assignments) = (Lengths(run.dataset.hash), ledger.assignments());
    let has_left = |now: &Run| now.run == run.run && now.survivors().iter().all(|it| it.address != parent);
    tokio::select! {
        answer = calls::ask(endpoint, parent, &question, PATIENCE) => answer?,
        () = assignments.wait_for(|now| now.runs.iter().any(has_left)).map(drop) => None,
    }
}
