//! The question by which one node has another bring its [note](super::history) up to date.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;
use transport::Endpoint;

use crate::calls::{self, Question, Service};

/// How long an answer is waited for.
pub(super) const PATIENCE: Duration = Duration::from_secs(60);

/// The answer says whether the node's note is on its disk, and covers all that the ledger had recorded when it was asked.
#[derive(Serialize, Deserialize)]
pub(super) struct TakeNote;

impl Question for TakeNote {
    const SERVICE: Service = Service::Note;
    type Answer = bool;
}

/// The calls that wait for this node's next sweep. They share its reading and its sync.
#[derive(Default)]
pub(super) struct Askers {
    pub waiting: Mutex<Vec<oneshot::Sender<bool>>>,
    pub bell: Notify,
}

impl Askers {
    pub fn serve(endpoint: &Endpoint) -> Arc<Self> {
        let askers = Arc::<Self>::default();
        let this = askers.clone();
        calls::answer(endpoint, move |TakeNote| {
            let noted = this.next_note();
            async { timeout(PATIENCE, noted).await == Ok(Ok(true)) }
        });
        askers
    }

    /// Orders a sweep, which then says whether the note is on the disk.
    pub fn next_note(&self) -> oneshot::Receiver<bool> {
        let (sender, noted) = oneshot::channel();
        self.waiting.lock().push(sender);
        self.bell.notify_one();
        noted
    }
}
