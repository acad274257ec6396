//! Ordering a fit's dataset while its driver still searches for a starting point, so that its first gang need not wait.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledger::{Caller, DatasetId, Drive};
use serde::{Deserialize, Serialize};
use transport::Endpoint;

use super::calls::{self, Question, Service};
use super::{Node, records};

const TIMEOUT: Duration = Duration::from_secs(1);

/// Asks a node to order a dataset for attempts like this one. It must be repeated for as long as that is wanted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ahead {
    caller: Caller,
    dataset: DatasetId,
    attempt: Bytes,
}

impl Question for Ahead {
    const SERVICE: Service = Service::Ahead;
    type Answer = ();
}

impl Ahead {
    /// Nothing unless such an `attempt` runs on a stored form.
    pub fn new(drive: &Drive, attempt: Bytes) -> Option<Self> {
        let suits = records::attempt(&attempt)?.suits_stored_form(drive.dataset.n);
        suits.then(|| Self { caller: drive.caller.clone(), dataset: drive.dataset.id, attempt })
    }

    /// Waits for nothing.
    pub fn ask(&self, endpoint: &Endpoint, orderer: SocketAddr) {
        let (endpoint, question) = (endpoint.clone(), self.clone());
        tokio::spawn(async move { calls::ask(&endpoint, orderer, &question, TIMEOUT).await });
    }
}

/// Does what drivers ask.
pub fn answer(node: &Arc<Node>) {
    let own = node.clone();
    calls::answer(&node.endpoint, move |Ahead { caller, dataset, attempt }| {
        let node = own.clone();
        async move {
            if let Some((dataset, attempt)) =
                node.ledger.dataset(&caller, dataset).await.ok().zip(records::attempt(&attempt))
            {
                node.datasets.order_ahead(caller, dataset, attempt);
            }
        }
    });
}
