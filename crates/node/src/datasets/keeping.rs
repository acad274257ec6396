//! The stored forms that a node has in use, and the runs to which it offers them as a keeper.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledger::{Digest, RunId};
use likelihood::NotStored;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::timeout;
use transport::Endpoint;

use super::stored::{Manifest, Stored};
use crate::calls::{self, Question, Service};

/// How long a keeper holds the question while it is not ready.
const HOLD: Duration = Duration::from_secs(1);
/// How many datasets a node remembers to have no stored form.
const MOST_UNSUITED: usize = 256;

/// Asks a keeper for the manifest of this run's stored form. The answer is `None` until it is ready.
#[derive(Serialize, Deserialize)]
pub struct Ready(pub RunId);

impl Question for Ready {
    const SERVICE: Service = Service::Ready;
    type Answer = Option<Manifest>;
}

/// The stored forms on one node.
pub struct Keeping {
    pub in_use: Mutex<Vec<Weak<Stored>>>,
    /// The manifest for each run whose body this node has.
    pub offers: Offers,
    pub unsuited: Unsuited,
}

/// The datasets that can never have a stored form, the newest first.
#[derive(Default)]
pub struct Unsuited(Mutex<VecDeque<Digest>>);

impl Unsuited {
    pub fn contains(&self, dataset: &Digest) -> bool {
        self.0.lock().contains(dataset)
    }

    /// Remembers the dataset if the cause lies in its sites. A disk that is full now may have room for the next run.
    pub fn note(&self, dataset: Digest, why: &NotStored) {
        if matches!(why, NotStored::Repeats) {
            let mut datasets = self.0.lock();
            datasets.push_front(dataset);
            datasets.truncate(MOST_UNSUITED);
        }
    }
}

type Offers = watch::Sender<HashMap<RunId, Manifest>>;

/// One run's use of a stored form.
pub struct Subscription {
    pub(super) stored: Arc<Stored>,
    pub(super) run: RunId,
    pub(super) offers: Offers,
    pub(super) _keepers: Arc<[SocketAddr]>,
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.offers.send_modify(|offers| _ = offers.remove(&self.run));
    }
}

impl Keeping {
    pub fn start(endpoint: &Endpoint) -> Self {
        let offers = Offers::default();
        let offered = offers.clone();
        calls::answer(endpoint, move |Ready(run)| {
            let mut offers = offered.subscribe();
            async move {
                let ready = timeout(HOLD, offers.wait_for(|offers| offers.contains_key(&run))).await;
                ready.ok()?.ok()?.get(&run).copied()
            }
        });
        Self { in_use: Mutex::default(), offers, unsuited: Unsuited::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::io::ErrorKind;

    use super::*;

    #[test]
    fn a_full_disk_is_not_held_against_a_dataset() {
        let (unsuited, dataset) = (Unsuited::default(), [1; 32]);
        unsuited.note(dataset, &NotStored::Disk(ErrorKind::StorageFull.into()));
        assert!(!unsuited.contains(&dataset));
        unsuited.note(dataset, &NotStored::Repeats);
        assert!(unsuited.contains(&dataset));
    }
}
