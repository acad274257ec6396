//! What a voter says when it is asked about the history's [continuity](super::continuity).

use ledger::Ledger;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use transport::Endpoint;

use super::findings::Findings;
use super::history::Provenance;
use crate::calls::{self, Question, Service};

/// What one node knows of the history. The numbers are [marks](ledger::Standing::mark).
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Statement {
    /// It knows nothing of the time before. There is none until the node has a vote, and has held its note against the ledger.
    pub unbroken_since: Option<u64>,
    /// The history may have gone back just before this, whatever any node vouches for.
    pub broken_at: u64,
    /// The node has started on a copy, and has yet to learn whether that was a move or a rollback.
    pub is_suspect: bool,
}

/// Tells a voter of the latest break that the asker knows, and asks what it knows itself.
#[derive(Serialize, Deserialize)]
pub(super) struct Compare {
    pub broken_at: u64,
}

impl Question for Compare {
    const SERVICE: Service = Service::Continuity;
    type Answer = Statement;
}

/// This node's statement.
#[derive(Clone)]
pub(super) struct Guarantee {
    statement: watch::Sender<Statement>,
    /// Whether the node has swept since its start. That settles any suspicion.
    pub has_swept: watch::Sender<bool>,
    /// How many voters there were when the node started, if it was one of them.
    pub voters_at_start: Option<usize>,
}

impl Guarantee {
    /// For a node that has not swept yet, since a sweep lets the leader clear [its ledger's doubt](Ledger::is_from_a_copy).
    pub fn serve(endpoint: &Endpoint, ledger: &Ledger, findings: &Findings) -> Self {
        let voters_at_start = ledger.has_a_vote().then(|| ledger.voters().len());
        let is_suspect =
            matches!(findings.provenance, Some(Provenance::CopiedWithItsFolder | Provenance::PutBack))
                || voters_at_start.is_some() && ledger.is_from_a_copy();
        let broken_at = findings.note.as_ref().map_or(0, |note| note.broken_at);
        let statement = watch::Sender::new(Statement { unbroken_since: None, broken_at, is_suspect });
        let guarantee = Self { statement, has_swept: watch::Sender::default(), voters_at_start };
        let served = guarantee.clone();
        calls::answer(endpoint, move |Compare { broken_at }| {
            served.add_break(broken_at);
            std::future::ready(served.statement())
        });
        guarantee
    }

    pub fn statement(&self) -> Statement {
        *self.statement.borrow()
    }

    /// Until then the node cannot vouch for the next one that is moved.
    pub async fn until_judged(&self) {
        if self.statement().is_suspect {
            drop(self.has_swept.subscribe().wait_for(|&has| has).await);
        }
    }

    /// Ends any suspicion.
    pub fn settle(&self, unbroken_since: Option<u64>) {
        self.statement.send_modify(|it| (it.unbroken_since, it.is_suspect) = (unbroken_since, false));
    }

    /// Takes it back to a `mark`, if it vouches at all. False if that is no earlier.
    pub fn extend_to(&self, mark: u64) -> bool {
        self.statement.send_if_modified(|it| {
            it.unbroken_since.as_mut().filter(|since| mark < **since).map(|since| *since = mark).is_some()
        })
    }

    pub fn add_break(&self, mark: u64) {
        self.statement.send_modify(|it| it.broken_at = it.broken_at.max(mark));
    }

    pub async fn until_broken_after(&self, mark: u64) {
        drop(self.statement.subscribe().wait_for(|it| it.broken_at > mark).await);
    }
}
