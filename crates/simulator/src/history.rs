//! What the cluster has acknowledged to clients. Each of those facts can be put to any node, at any later time.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use ledger::*;

use crate::system::elapsed;

/// Each dataset and fit has an owner of its own, by which it is told from any other that may get its id.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Fact {
    Dataset { id: DatasetId, owner: String },
    Fit { id: FitId, owner: String, dataset: DatasetId },
    Submitted { fit: FitId, seq: u64, request: Bytes },
    Saved { fit: FitId, seq: u64, answer: Bytes },
    Issued { id: u64, hash: Digest },
    Revoked { hash: Digest },
}

#[derive(Default)]
pub struct History {
    /// In the order in which they were acknowledged.
    facts: Vec<Fact>,
    /// Those that an operator has given up, and the tokens that may have been revoked. They may hold, or be unknown.
    excused: BTreeSet<Fact>,
    ids: BTreeMap<(&'static str, u64, u64), Fact>,
    /// Of all that was acknowledged, and when.
    course: DefaultHasher,
    /// The disks of the nodes that have run, which stand in for the holders of a dataset.
    pub disks: BTreeMap<usize, DiskId>,
}

pub fn history() -> MutexGuard<'static, History> {
    static HISTORY: LazyLock<Mutex<History>> = LazyLock::new(Mutex::default);
    HISTORY.try_lock().expect("the history is not held while time passes")
}

impl History {
    /// Fails if the fact has the id of another.
    pub fn note(&mut self, fact: Fact) {
        tracing::debug!(?fact, "acknowledged");
        (&fact, elapsed()).hash(&mut self.course);
        let id = match fact {
            Fact::Dataset { id, .. } => Some(("dataset", id, 0)),
            Fact::Fit { id, .. } => Some(("fit", id, 0)),
            Fact::Submitted { fit, seq, .. } => Some(("evaluation", fit, seq)),
            Fact::Issued { id, .. } => Some(("token", id, 0)),
            Fact::Saved { .. } | Fact::Revoked { .. } => None,
        };
        if let Some(earlier) = id.and_then(|id| self.ids.insert(id, fact.clone())) {
            assert!(self.has_lost_its_place(&earlier), "an id came twice: {earlier:?}, and then {fact:?}");
        }
        self.facts.push(fact);
    }

    /// A fit's evaluations are numbered without gaps, so the number of a lost one is given out again.
    fn has_lost_its_place(&self, fact: &Fact) -> bool {
        matches!(fact, Fact::Submitted { .. } | Fact::Saved { .. }) && self.excused.contains(fact)
    }

    pub fn count(&self) -> usize {
        self.facts.len()
    }

    pub fn facts(&self) -> &[Fact] {
        &self.facts
    }

    /// The facts that must still hold, the latest first.
    pub fn binding(&self) -> impl Iterator<Item = &Fact> {
        self.facts.iter().rev().filter(|fact| !self.excused.contains(fact))
    }

    pub fn excuse(&mut self, fact: Fact) {
        self.excused.insert(fact);
    }

    /// For a history that goes back, and has kept only the first `kept` facts for sure. No token has to work after that.
    /// A revocation is never excused.
    pub fn go_back_to(&mut self, kept: usize) {
        let is_excused = |(place, fact): &(usize, &Fact)| match fact {
            Fact::Revoked { .. } => false,
            Fact::Issued { .. } => true,
            _ => *place >= kept,
        };
        self.excused.extend(self.facts.iter().enumerate().filter(is_excused).map(|(_, fact)| fact.clone()));
    }

    pub fn summary(&self) -> String {
        format!("{} facts, course {:016x}", self.facts.len(), self.course.finish())
    }
}

pub fn operator(name: &str) -> Caller {
    Caller { owner: name.into(), role: Role::Operator }
}

/// A request that has come with a token.
pub struct Bearer(pub Digest);

impl Room for Bearer {
    fn make(&self, _: u64) -> BoxFuture<'_, bool> {
        Box::pin(async { true })
    }

    fn token(&self) -> Option<Digest> {
        Some(self.0)
    }
}

/// Panics if the node denies the fact. An error means that it has given no answer.
pub async fn verify(ledger: &Ledger, fact: &Fact) -> Result<(), Error> {
    let is_true = match ask(ledger, fact).await {
        Err(error) if error.is_outage() => return Err(error),
        answer => answer,
    };
    let history = history();
    let is_excused = match is_true {
        Ok(is_true) => is_true || history.has_lost_its_place(fact),
        Err(_) => history.excused.contains(fact),
    };
    let place = history.facts.iter().position(|it| it == fact);
    assert!(is_excused, "fact {place:?} was denied with {is_true:?}: {fact:?}");
    Ok(())
}

async fn ask(ledger: &Ledger, fact: &Fact) -> Result<bool, Error> {
    let auditor = operator("auditor");
    let evaluation = |fit, seq| ledger.evaluation(&auditor, fit, seq, Duration::ZERO);
    Ok(match fact {
        Fact::Dataset { id, owner } => ledger.dataset(&auditor, *id).await?.owner == *owner,
        Fact::Fit { id, owner, dataset } => {
            // The request that made it is sent again, under the same key.
            ledger.fit(&auditor, *id, Duration::ZERO).await?.owner == *owner
                && ledger.create_fit(&operator(owner), Some(owner.clone()), *dataset, None).await?.id == *id
        }
        Fact::Submitted { fit, seq, request } => evaluation(*fit, *seq).await?.request == request,
        Fact::Saved { fit, seq, answer } => {
            evaluation(*fit, *seq).await?.state == EvaluationState::Saved(answer.clone())
        }
        Fact::Issued { hash, .. } => {
            ledger.within(Arc::new(Bearer(*hash))).quotas(&auditor).await.map(|_| true)?
        }
        Fact::Revoked { hash } => {
            let bearer = ledger.within(Arc::new(Bearer(*hash)));
            let (read, written) = tokio::join!(bearer.quotas(&auditor), bearer.end_loan(&auditor, 0));
            is_refused(read)? && is_refused(written)?
        }
    })
}

fn is_refused<T>(outcome: Result<T, Error>) -> Result<bool, Error> {
    match outcome {
        Err(error) if error.is_outage() => Err(error),
        outcome => Ok(outcome.is_err()),
    }
}
