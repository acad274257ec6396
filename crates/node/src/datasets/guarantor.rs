//! What a voter says when it is asked to vouch for the history's [continuity](super::continuity).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use transport::Endpoint;

use crate::calls::{self, Question, Service};

/// How long a voter is waited for, if its answer would decide.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);

/// The answer is a [mark](ledger::Standing::mark).
#[derive(Serialize, Deserialize)]
pub(super) struct UnbrokenSince;

impl Question for UnbrokenSince {
    const SERVICE: Service = Service::Continuity;
    type Answer = Option<u64>;
}

/// This node's answer. It has none until it has a vote, and has held its note against the ledger.
pub(super) struct Guarantee(watch::Sender<Option<u64>>);

impl Guarantee {
    pub fn serve(endpoint: &Endpoint) -> Self {
        let (sender, receiver) = watch::channel(None);
        calls::answer(endpoint, move |UnbrokenSince| {
            let mut since = receiver.clone();
            async move { *timeout(PATIENCE, since.wait_for(Option::is_some)).await.ok()?.ok()? }
        });
        Self(sender)
    }

    pub fn unbroken_since(&self) -> Option<u64> {
        *self.0.borrow()
    }

    pub fn set(&self, since: Option<u64>) {
        self.0.send_replace(since);
    }

    /// Takes it back to an earlier `mark`, if there is an answer at all.
    pub fn extend_to(&self, mark: u64) {
        self.0.send_modify(|since| *since = since.map(|since| since.min(mark)));
    }
}
