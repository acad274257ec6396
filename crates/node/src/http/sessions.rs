//! The tokens that are in use on this node, each with one watch for its revocation.
//!
//! A request whose token is being watched begins without asking the leader. That gives nothing away: each of its calls to the
//! ledger carries the token, and the [gate](super::gate) lets no answer out that the ledger has not confirmed.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use ledger::turns::ByOwner;
use ledger::{CallKind, Caller, Digest, Error, Ledger, Outcome, Role};
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::lanes::Lane;
use crate::Node;

/// How often the leader is asked about a token that some connection or request has.
const GLANCE: Duration = Duration::from_secs(1);
/// Who owns the work of the token that the nodes were started with.
pub const OPERATOR: &str = "operator";

/// Whom the token that the nodes were started with stands for.
pub fn operator() -> Caller {
    Caller { owner: OPERATOR.into(), role: Role::Operator }
}

pub struct Sessions {
    node: Arc<Node>,
    /// That of the token which the nodes were started with. It cannot be revoked.
    first: Arc<Session>,
    /// The tokens that were in force when they were last checked.
    known: Mutex<HashMap<Digest, Known>>,
    lanes: ByOwner<Lane>,
    strangers: Arc<Lane>,
}

struct Known {
    /// Its owner's, in which it is checked when it comes again.
    lane: Arc<Lane>,
    session: Weak<Session>,
}

/// A token, for as long as any connection or request has it.
pub struct Session {
    pub caller: Caller,
    /// The token's hash, if it is one that can be revoked.
    pub token: Option<Digest>,
    pub lane: Arc<Lane>,
    pub revoked: CancellationToken,
    /// The last check found no leader. A node that is cut off from the quorum would never hear of a revocation.
    is_in_doubt: AtomicBool,
}

impl Sessions {
    pub fn new(node: Arc<Node>) -> Self {
        let lanes = ByOwner::default();
        let first = Session::new(operator(), None, &lanes);
        Self { node, first, known: Mutex::default(), lanes, strangers: Arc::default() }
    }

    /// The session of the token with this `hash`, and whether the leader has just confirmed it.
    pub async fn open(&self, hash: Digest) -> Result<(Arc<Session>, bool), Error> {
        if self.node.secrets.is_operator(&hash) {
            return Ok((self.first.clone(), true));
        }
        let lane = self.known.lock().get(&hash).map_or(&self.strangers, |known| &known.lane).clone();
        let watched = || self.watched(&hash).filter(|it| it.is_in_force()).map(|it| (it, false));
        let check = async {
            // Another request may have shown the token while this one waited.
            if let Some(found) = watched() {
                return Ok(found);
            }
            let Some(caller) = self.node.ledger.authenticate(hash).await? else {
                self.known.lock().remove(&hash);
                return Err(Error::Revoked);
            };
            Ok((self.begin(hash, caller), true))
        };
        match watched() {
            Some(found) => Ok(found),
            None => lane.call(CallKind::Read, check).await,
        }
    }

    fn watched(&self, hash: &Digest) -> Option<Arc<Session>> {
        self.known.lock().get(hash)?.session.upgrade()
    }

    /// For a token that the leader has just confirmed.
    fn begin(&self, hash: Digest, caller: Caller) -> Arc<Session> {
        if let Some(session) =
            self.watched(&hash).filter(|it| it.caller == caller && !it.revoked.is_cancelled())
        {
            session.is_in_doubt.store(false, Relaxed);
            return session;
        }
        let session = Session::new(caller, Some(hash), &self.lanes);
        self.known
            .lock()
            .insert(hash, Known { lane: session.lane.clone(), session: Arc::downgrade(&session) });
        tokio::spawn(watch(self.node.ledger.clone(), hash, Arc::downgrade(&session)));
        session
    }
}

impl Session {
    fn new(caller: Caller, token: Option<Digest>, lanes: &ByOwner<Lane>) -> Arc<Self> {
        let (lane, revoked) = (lanes.of(&caller.owner), CancellationToken::new());
        Arc::new(Self { caller, token, lane, revoked, is_in_doubt: false.into() })
    }

    /// As far as this node can tell.
    pub fn is_in_force(&self) -> bool {
        !self.revoked.is_cancelled() && !self.is_in_doubt.load(Relaxed)
    }
}

async fn watch(ledger: Ledger, hash: Digest, session: Weak<Session>) {
    loop {
        sleep(GLANCE).await;
        let Some(session) = session.upgrade().filter(|it| !it.revoked.is_cancelled()) else { return };
        match ledger.authenticate(hash).await {
            Ok(caller) if caller.as_ref() != Some(&session.caller) => session.revoked.cancel(),
            found => session.is_in_doubt.store(found.is_err(), Relaxed),
        }
    }
}

/// One request's use of its token.
pub struct Bearer {
    pub session: Arc<Session>,
    /// The ledger has looked at the token, and the request has not waited for anything since.
    is_confirmed: AtomicBool,
    /// A long poll answers with what was true in its last slice, even if there is no leader by now.
    has_polled: AtomicBool,
    /// The ledger decides whether an order came in time. A request that has had its effect must be told so.
    has_ordered: AtomicBool,
}

impl Bearer {
    pub fn new(session: Arc<Session>) -> Self {
        Self { session, is_confirmed: false.into(), has_polled: false.into(), has_ordered: false.into() }
    }

    /// Makes one of the request's calls to the leader, in its analyst's lane.
    pub async fn call(&self, kind: CallKind, call: impl Future<Output = Outcome>) -> Outcome {
        let noted = async {
            self.has_polled.fetch_or(kind == CallKind::Wait, Relaxed);
            self.has_ordered.fetch_or(kind == CallKind::Order, Relaxed);
            call.await
        };
        let outcome = self.session.lane.call(kind, noted).await;
        if outcome == Err(Error::Revoked) {
            self.session.revoked.cancel();
        }
        self.set_confirmed(!outcome.as_ref().is_err_and(Error::is_outage));
        outcome
    }

    pub fn set_confirmed(&self, is_confirmed: bool) {
        self.is_confirmed.store(is_confirmed, Relaxed);
    }

    /// Whether the ledger must look at the token once more, before the answer may leave.
    pub fn needs_confirming(&self) -> bool {
        ![&self.is_confirmed, &self.has_polled, &self.has_ordered].iter().any(|it| it.load(Relaxed))
    }

    /// Returns when the request is to be ended, because its token is revoked.
    pub async fn called_off(&self) {
        self.session.revoked.cancelled().await;
        if self.has_ordered.load(Relaxed) {
            std::future::pending().await
        }
    }
}
