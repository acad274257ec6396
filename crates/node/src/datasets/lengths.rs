//! How many rows each part of a dataset has, which is all that a stored form must know of them beforehand.
//!
//! The ledger's list of 400 parts has about 100 kB. If a gang of hundreds asks for it at once, the leader loses its quorum
//! (`journal/decisions/hundred-million.md`). So one member asks, and the others hear the lengths along a tree.

use std::sync::Arc;
use std::time::Duration;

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
            (None, parent) => calls::ask(endpoint, parent, &Lengths(dataset.hash), PATIENCE).await.flatten(),
        };
        if let Some(lengths) = known.filter(|it| it.iter().sum::<usize>() == dataset.n) {
            return Ok(lengths);
        }
    }
    Ok(ledger.with_parts(dataset.clone()).await?.files().iter().map(|part| part.n).collect())
}
