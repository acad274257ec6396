//! What `preparing` hands to the executor.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use likelihood::graph::LikelihoodGraph;
use likelihood::{Allowance, Evaluation};
use tokio::sync::watch;

use super::datasets::{Draft, Lease, Subscription};
use super::memory::Reservation;

/// A run that is ready to start on this node.
pub struct Prepared {
    pub evaluation: Evaluation,
    pub graph: Arc<LikelihoodGraph>,
    pub is_traced: bool,
    /// Whether this node would make the tiles of the others with the same bits.
    pub may_borrow: bool,
    pub allowance: Arc<Allowance>,
    pub stopwatch: Arc<Stopwatch>,
    /// Set when the run is withdrawn.
    pub stop: Arc<AtomicBool>,
    /// An empty file, for spares that have no room in memory.
    pub spares: Box<Draft>,
    pub holdings: Holdings,
}

/// What a run has of its node until its tiles are freed.
pub struct Holdings {
    pub lease: Lease,
    /// If the problem is stored.
    pub _subscription: Option<Subscription>,
    pub _reservation: Arc<Reservation>,
}

/// Adds up the processor time that this node's threads have spent on a run. A pause or a slow node is not its owner's doing.
#[derive(Default)]
pub struct Stopwatch(watch::Sender<Duration>);

impl Stopwatch {
    pub fn add(&self, time: Duration) {
        self.0.send_modify(|spent| *spent += time);
    }

    pub fn seconds(&self) -> f64 {
        self.0.borrow().as_secs_f64()
    }

    pub async fn passes(&self, limit: Duration) {
        _ = self.0.subscribe().wait_for(|&spent| spent > limit).await;
    }
}
