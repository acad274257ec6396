//! Idempotency keys: what each recent order came to.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{Key, Order, Place};
use crate::Error;
use crate::record::{DatasetId, FitId};
use crate::wire::encode;

/// Clients' keys kept for each owner, so that one owner's flood cannot push out another's.
const GIVEN_KEPT: usize = 100_000;
/// A node's own keys only have to outlive its retries.
const DRAWN_KEPT: usize = 10_000;

/// What an order made or changed.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    Token(u64),
    Dataset(DatasetId),
    Fit(FitId),
    Evaluation(Place),
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Keys(BTreeMap<String, Ring>);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Ring {
    known: BTreeMap<Key, (u64, Subject)>,
    given: VecDeque<Key>,
    drawn: VecDeque<Key>,
}

impl Keys {
    pub fn recall(&self, owner: &str, key: &Key, fingerprint: u64) -> Result<Option<Subject>, Error> {
        match self.0.get(owner).and_then(|ring| ring.known.get(key)) {
            Some(&(first, _)) if first != fingerprint => Err(Error::KeyReused),
            known => Ok(known.map(|&(_, subject)| subject)),
        }
    }

    pub fn remember(&mut self, owner: &str, key: Key, fingerprint: u64, subject: Subject) {
        let ring = self.0.entry(owner.to_owned()).or_default();
        let (order, bound) = match key {
            Key::Given(_) => (&mut ring.given, GIVEN_KEPT),
            Key::Drawn(_) => (&mut ring.drawn, DRAWN_KEPT),
        };
        order.push_back(key.clone());
        ring.known.insert(key, (fingerprint, subject));
        if order.len() > bound
            && let Some(oldest) = order.pop_front()
        {
            ring.known.remove(&oldest);
        }
    }
}

/// Hashes what the client chose, and not what the node added, which may differ from one try to the next.
pub fn fingerprint(order: &Order) -> u64 {
    xxh3_64(&match order {
        Order::IssueToken { grantee, .. } => encode(&("token", grantee)),
        Order::RecordDataset(upload) => encode(&("dataset", upload.hash)),
        Order::Submit { fit, submission, .. } => {
            encode(&("submit", fit, &submission.request, submission.nodes))
        }
        whole => encode(&("order", whole)),
    })
}
