//! Room for connections. When it is full, one makes way: the oldest of an analyst who has more than their share, or else
//! the oldest that has shown no token which is still in force.
//!
//! A timeout would not do: a stranger can connect again, or ask for `/v1/ready` now and then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::future::OptionFuture;
use ledger::FitId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use super::sessions::Session;
use crate::shares::{Claim, Shares};

/// A new connection has this long to show its token. Without that, a flood would push it out before it could.
const GRACE: Duration = Duration::from_millis(500);
/// How often a full room looks again for a connection that may be displaced.
const RETRY: Duration = Duration::from_millis(5);

/// Why a connection may be displaced, in the order in which they are.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Standing {
    BeyondShare,
    Stranger,
}

/// By standing and order of arrival, each with the time of its arrival.
type Displaceable = Arc<Mutex<BTreeMap<(Standing, u64), (Instant, CancellationToken)>>>;

pub struct Room {
    places: Arc<Semaphore>,
    displaceable: Displaceable,
    /// The places that cannot be taken away.
    kept: Shares,
    arrivals: AtomicU64,
}

/// One connection's place.
pub struct Place {
    pass: Pass,
    _permit: OwnedSemaphorePermit,
}

/// Goes with each request of a connection.
#[derive(Clone)]
pub struct Pass {
    arrival: u64,
    displaced: CancellationToken,
    displaceable: Displaceable,
    kept: Shares,
    voucher: watch::Sender<Option<Voucher>>,
    pub last_submission: Arc<Mutex<Option<Submitted>>>,
}

/// The token that a connection has its place by.
struct Voucher {
    session: Arc<Session>,
    /// Unless the connection is beyond its owner's share.
    claim: Option<Claim>,
}

/// What a connection remembers of a submission. It only says what to ask the ledger at the next, so it changes no answer.
pub struct Submitted {
    pub fit: FitId,
    /// Its place, if the next one is likely to learn from it.
    pub teacher: Option<u64>,
}

impl Room {
    pub fn new(places: usize) -> Self {
        // An eighth of the places is always left for connections that have yet to show their tokens.
        let kept = Shares::new((places - places / 8) as u64);
        Self {
            places: Arc::new(Semaphore::new(places)),
            displaceable: Arc::default(),
            kept,
            arrivals: 0.into(),
        }
    }

    /// Waits only while every place is within its owner's share, or has only just been taken.
    pub async fn enter(&self) -> Place {
        let _permit = loop {
            let has_displaced = self.places.available_permits() == 0 && self.displace();
            let patience = if has_displaced { GRACE } else { RETRY };
            if let Ok(permit) = timeout(patience, self.places.clone().acquire_owned()).await {
                break permit.expect("the semaphore is never closed");
            }
        };
        let (arrival, displaced) = (self.arrivals.fetch_add(1, Ordering::Relaxed), CancellationToken::new());
        self.displaceable.lock().insert((Standing::Stranger, arrival), (Instant::now(), displaced.clone()));
        let (displaceable, kept) = (self.displaceable.clone(), self.kept.clone());
        let (voucher, last_submission) = Default::default();
        Place { pass: Pass { arrival, displaced, displaceable, kept, voucher, last_submission }, _permit }
    }

    fn displace(&self) -> bool {
        let mut displaceable = self.displaceable.lock();
        let first = displaceable.first_entry();
        let due =
            first.filter(|first| first.key().0 == Standing::BeyondShare || first.get().0.elapsed() > GRACE);
        due.map(|due| due.remove().1.cancel()).is_some()
    }
}

impl Place {
    pub fn pass(&self) -> Pass {
        self.pass.clone()
    }

    /// Runs the conversation until it ends or is displaced.
    pub async fn keep_for(&self, conversation: impl Future<Output = ()>) {
        tokio::select! {
            _ = self.pass.displaced.run_until_cancelled(conversation) => {}
            never = self.pass.heed_revocations() => never,
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.pass.unlist();
        self.pass.voucher.send_replace(None);
    }
}

impl Pass {
    /// Closes the connection, and drops whatever is under way on it.
    pub fn hang_up(&self) {
        self.displaced.cancel();
    }

    /// The connection has shown a valid token. It keeps its place until that is revoked, if it is within the owner's share.
    pub fn vouch(&self, session: &Arc<Session>) {
        let Some(listed) = self.unlist() else { return };
        let claim = self.kept.try_take(&session.caller.owner, 1);
        if claim.is_none() {
            self.displaceable.lock().insert((Standing::BeyondShare, self.arrival), listed);
        }
        self.voucher.send_replace(Some(Voucher { session: session.clone(), claim }));
    }

    /// Makes it a stranger's connection again, whenever its token is revoked.
    async fn heed_revocations(&self) {
        let mut voucher = self.voucher.subscribe();
        loop {
            let revoked = voucher.borrow_and_update().as_ref().map(|it| it.session.revoked.clone());
            tokio::select! {
                biased;
                _ = voucher.changed() => {}
                Some(()) = OptionFuture::from(revoked.map(CancellationToken::cancelled_owned)) => {
                    let was_kept = self.voucher.send_replace(None).is_some_and(|it| it.claim.is_some());
                    let listed = self.unlist().or(was_kept.then(|| (Instant::now(), self.displaced.clone())));
                    self.displaceable.lock().extend(listed.map(|it| ((Standing::Stranger, self.arrival), it)));
                }
            }
        }
    }

    fn unlist(&self) -> Option<(Instant, CancellationToken)> {
        let mut displaceable = self.displaceable.lock();
        let standings = [Standing::BeyondShare, Standing::Stranger];
        standings.into_iter().find_map(|standing| displaceable.remove(&(standing, self.arrival)))
    }
}
