//! Idempotency keys: what each recent order came to.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twox_hash::{XxHash3_64, XxHash3_128};

use super::{Key, Order, Place};
use crate::Error;
use crate::record::{DatasetId, FitId};
use crate::wire::encode;

/// Clients' keys kept for each owner, so that one owner's flood cannot push out another's.
const GIVEN_KEPT: usize = 100_000;
/// A node's own keys only have to outlive its retries.
const DRAWN_KEPT: usize = 10_000;
/// Keys are forgotten this many at a time.
const GENERATION: usize = 5_000;

/// What an order made or changed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Token(u64),
    Dataset(DatasetId),
    Fit(FitId),
    Evaluation(Place),
    Nothing,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys {
    given: BTreeMap<String, Generations>,
    drawn: BTreeMap<String, Generations>,
}

/// Newest first. Only the newest changes, so a snapshot shares the rest.
type Generations = VecDeque<Arc<Generation>>;

/// Gists and subjects, in the order of their keys' digests. A tree would take twice the memory.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Generation(Vec<([u8; 16], (u64, Subject))>);

impl Generation {
    fn place(&self, digest: &[u8; 16]) -> Result<usize, usize> {
        self.0.binary_search_by(|(kept, _)| kept.cmp(digest))
    }

    fn get(&self, digest: &[u8; 16]) -> Option<&(u64, Subject)> {
        Some(&self.0[self.place(digest).ok()?].1)
    }

    fn insert(&mut self, digest: [u8; 16], value: (u64, Subject)) {
        match self.place(&digest) {
            Ok(place) => self.0[place].1 = value,
            Err(place) => self.0.insert(place, (digest, value)),
        }
        if self.0.len() == GENERATION {
            self.0.shrink_to_fit();
        }
    }
}

impl Keys {
    pub fn recall(&self, owner: &str, key: &Key, gist: u64) -> Result<Option<Subject>, Error> {
        match self.find(owner, key) {
            Some(&(first, _)) if first != gist => Err(Error::KeyReused),
            known => Ok(known.map(|&(_, subject)| subject)),
        }
    }

    /// What the first order with this key was about, unless that order only cancelled it.
    pub fn subject(&self, owner: &str, key: &Key) -> Subject {
        match self.find(owner, key) {
            Some(&(first, Subject::Fit(fit))) if first == gist(&Order::CancelFit(fit)) => Subject::Nothing,
            Some(&(first, Subject::Evaluation(place))) if first == gist(&Order::CancelEvaluation(place)) => {
                Subject::Nothing
            }
            known => known.map_or(Subject::Nothing, |&(_, subject)| subject),
        }
    }

    fn find(&self, owner: &str, key: &Key) -> Option<&(u64, Subject)> {
        let (owners, digest) =
            (if matches!(key, Key::Given(_)) { &self.given } else { &self.drawn }, digest(key));
        owners.get(owner).into_iter().flatten().find_map(|generation| generation.get(&digest))
    }

    pub fn remember(&mut self, owner: &str, key: &Key, gist: u64, subject: Subject) {
        let (owners, kept) = match key {
            Key::Given(_) => (&mut self.given, GIVEN_KEPT),
            Key::Drawn(_) => (&mut self.drawn, DRAWN_KEPT),
        };
        let generations = owners.entry(owner.to_owned()).or_default();
        if generations.front().is_none_or(|newest| newest.0.len() >= GENERATION) {
            generations.truncate(kept / GENERATION);
            generations.push_front(Arc::default());
        }
        Arc::make_mut(&mut generations[0]).insert(digest(key), (gist, subject));
    }
}

/// An owner who contrives a collision confuses only their own requests.
fn digest(key: &Key) -> [u8; 16] {
    XxHash3_128::oneshot(&encode(key)).to_le_bytes()
}

/// Hashes what the client chose, and not what the node added, which may differ from one try to the next.
///
/// Gists are stored, so an order must keep its gist from release to release. An order that gains a field needs an arm
/// of its own here, which hashes the same bytes as before while that field has its default.
pub fn gist(order: &Order) -> u64 {
    XxHash3_64::oneshot(&match order {
        Order::IssueToken { grantee, .. } => encode(&("token", grantee)),
        Order::RecordDataset(upload) => encode(&("dataset", upload.hash)),
        Order::Submit { fit, submission, .. } => {
            encode(&("submit", fit, &submission.request, submission.nodes))
        }
        Order::CreateSearch { dataset, spec, .. } => {
            return gist(&Order::CreateFit { dataset: *dataset, spec: Some(spec.clone()) });
        }
        whole => encode(&("order", whole)),
    })
}
