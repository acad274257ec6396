//! Getting a request to the leader, wherever that is.
//!
//! While a member's [heartbeat](search) is overdue, it alone looks for the leader, and the other requests wait for it.

mod round_trips;
mod search;
mod touch;

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use parking_lot::Mutex;
use record::state::{OLDEST_FORMAT, Outcome, Ticket};
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::context::Context;
use crate::wire::{Answer, Call, Request};
use crate::{Error, seat};

const FIRST_PAUSE: Duration = Duration::from_millis(5);

pub struct Router {
    context: Arc<Context>,
    guess: Mutex<Guess>,
    /// The node that last settled a request. When it changes, calls waiting on any other are given up.
    proven: watch::Sender<Option<SocketAddr>>,
    writes: Mutex<Writes>,
    /// Whether the heartbeat is looking for the leader.
    is_searching: watch::Sender<bool>,
    /// The heartbeats that were sent since the last that was answered.
    unanswered_beats: AtomicU32,
}

/// This node's writes, as their [tickets](Ticket) number them.
struct Writes {
    sender: u64,
    next: u64,
    open: BTreeSet<u64>,
}

/// A write that is waited for, until this is dropped.
struct OpenWrite<'a>(&'a Mutex<Writes>, Ticket);

impl<'a> OpenWrite<'a> {
    fn new(all: &'a Mutex<Writes>) -> Self {
        let mut writes = all.lock();
        let number = writes.next;
        writes.next += 1;
        writes.open.insert(number);
        let oldest_open = writes.open.first().map_or(number, |&oldest| oldest);
        Self(all, Ticket { sender: writes.sender, number, oldest_open })
    }

    /// The older writes have run out of time too, even if their tasks have yet to notice. So the very next ticket
    /// says that this one is over.
    fn time_out(self) {
        self.0.lock().open.retain(|&number| number > self.1.number);
    }
}

impl Drop for OpenWrite<'_> {
    fn drop(&mut self) {
        self.0.lock().open.remove(&self.1.number);
    }
}

#[derive(Default)]
struct Guess {
    target: Option<SocketAddr>,
    /// Whether the target is only another node's word. Its own hint is then not followed: hints can form a ring.
    hearsay: bool,
    turn: usize,
    seeds_turn: usize,
    /// Nodes that could not be called. A leader among them is called through another voter.
    shunned: BTreeSet<SocketAddr>,
    /// Why another node said it was kept at the gate, and when.
    held_up: Option<(Error, Instant)>,
}

impl Router {
    pub fn new(context: Arc<Context>) -> Self {
        let writes = Mutex::new(Writes { sender: rand::random(), next: 0, open: BTreeSet::new() });
        // Nodes that search together begin with different voters and seeds.
        let turn = rand::random::<u16>().into();
        Self {
            context,
            guess: Mutex::new(Guess { turn, seeds_turn: turn, ..Guess::default() }),
            proven: watch::Sender::default(),
            writes,
            is_searching: watch::Sender::new(true),
            unanswered_beats: AtomicU32::default(),
        }
    }

    /// Repeats the request until a leader settles it, or the call timeout is over.
    pub async fn ask(&self, mut request: Request) -> Outcome {
        let mut write = None;
        if let Request::Write { ticket, .. } = &mut request {
            *ticket = Some(write.insert(OpenWrite::new(&self.writes)).1);
        }
        let config = &self.context.config;
        let (mut pause, longest_pause) = (FIRST_PAUSE, config.tick() * 2);
        let each_try = match &request {
            Request::Beat(_) | Request::Timing(_) | Request::Tolerance | Request::Claim(..) => {
                config.beat() * 2
            }
            Request::Read { hold, .. } => *hold + config.beat() * 2,
            Request::Write { .. } => config.beat() * 3,
        };
        let tries = async {
            loop {
                self.until_search_ends().await;
                let mut proven = self.proven.subscribe();
                match self.try_once(&request, each_try).await {
                    Some(Err(Error::Unavailable)) | None => {}
                    Some(outcome) => return outcome,
                }
                // The jitter keeps a thousand nodes from all calling again at once. A hint is followed without a pause.
                let has_a_hint = self.guess.lock().hearsay;
                let longest = if has_a_hint { FIRST_PAUSE } else { pause.max(self.context.backoff()) };
                let jittered = longest.mul_f64(rand::random_range(0.5..1.0));
                tokio::select! {
                    () = sleep(jittered) => {}
                    _ = proven.changed() => {}
                    () = seat::next_election(&self.context) => pause = FIRST_PAUSE,
                }
                pause = longest_pause.min(pause * 2);
            }
        };
        let bounded = async {
            tokio::select! {
                outcome = timeout(config.call_timeout.max(each_try), tries) => outcome.ok(),
                () = self.until_long_cut_off(), if matches!(request, Request::Read { .. }) => None,
            }
        };
        if let Some(Some(outcome)) = self.context.stop.run_until_cancelled(bounded).await {
            return outcome;
        }
        if let Some(write) = write {
            write.time_out();
        }
        Err(self.outage())
    }

    /// Returns once a member of a large cluster has had no leader for the call timeout. A client that tries one node after another
    /// would otherwise spend that long at each that is on the wrong side of a split.
    async fn until_long_cut_off(&self) {
        let (context, config) = (&self.context, &self.context.config);
        loop {
            sleep(config.tick() * 2).await;
            let silence = context.last_beat.lock().map(|at| at.elapsed()).unwrap_or_default();
            let is_large = context.members.load(Relaxed) > crate::pace::FEW_MEMBERS;
            if is_large
                && silence > config.call_timeout.max(config.failure_timeout)
                && *self.is_searching.borrow()
            {
                return;
            }
        }
    }

    /// Voters are few, and may be the first to know the leader, so they do not wait.
    async fn until_search_ends(&self) {
        let (mut is_searching, mut directory) =
            (self.is_searching.subscribe(), self.context.directory.subscribe());
        tokio::select! {
            biased;
            _ = is_searching.wait_for(|is_searching| !is_searching) => {}
            _ = directory.wait_for(|directory| directory.voters.contains(&self.context.address)) => {}
        }
    }

    /// For a node that sends no more heartbeats. Each request then looks for the leader by itself.
    pub fn end_search(&self) {
        self.is_searching.send_if_modified(std::mem::take);
        self.unanswered_beats.store(0, Relaxed);
    }

    /// Why no leader answers, as far as this node knows.
    pub fn outage(&self) -> Error {
        let lineage = self.context.directory.borrow().lineage;
        let otherwise = self.outage_of_own_cluster();
        self.context.recovery.borrow().outage(self.context.address, lineage, otherwise)
    }

    fn outage_of_own_cluster(&self) -> Error {
        if let Some(refusal) = self.context.recent_refusal() {
            return refusal;
        }
        let is_full = self.context.store.lock().as_ref().map(|store| store.is_full());
        let full_disk =
            is_full.unwrap_or(self.context.lacks_room.load(Relaxed)).then_some(Error::NoRoomForLedger);
        if self.context.directory.borrow().lineage.is_none() {
            return full_disk.unwrap_or(Error::Unfounded);
        }
        let own = self.context.held_up.lock().clone();
        let heard = self.guess.lock().held_up.clone();
        let heard = heard.filter(|(_, when)| when.elapsed() < self.context.config.failure_timeout * 2);
        match own.or(heard.map(|(why, _)| why)).unwrap_or(Error::Unavailable) {
            // A file that cannot be written passes for an empty one at the gate.
            why @ Error::TooFewLogs => full_disk.unwrap_or(why),
            Error::Unavailable => full_disk.unwrap_or_else(|| self.context.explain_outage(None)),
            Error::Refused { node, why } => {
                full_disk.unwrap_or_else(|| self.context.explain_outage(Some((node, why))))
            }
            why => why,
        }
    }

    async fn try_once(&self, request: &Request, limit: Duration) -> Option<Outcome> {
        let office = self.context.office.borrow().clone();
        if let Some(office) = office {
            let outcome = timeout(limit, office.answer(request.clone())).await.ok()??;
            self.prove(self.context.address);
            return Some(outcome);
        }
        let (target, relay_to) = self.aim()?;
        let call = Call { request: request.clone(), relay_to };
        let (mut proven, mut office) = (self.proven.subscribe(), self.context.office.subscribe());
        let before = *proven.borrow_and_update();
        let answer = tokio::select! {
            answer = self.context.call(target, request.service(), &call, limit) => answer,
            _ = proven.wait_for(|now| *now != before && *now != Some(target)) => return None,
            _ = office.wait_for(Option::is_some) => return None,
        };
        match answer {
            Ok(Answer::Settled(outcome)) => {
                self.prove(target);
                return Some(*outcome);
            }
            Ok(Answer::Elsewhere(hint)) => self.retarget(target, hint),
            Ok(Answer::HeldUp(why)) => {
                self.guess.lock().held_up = Some((why, Instant::now()));
                self.retarget(target, None);
            }
            // The leader, or the voter that relays to it, is of an earlier release.
            Err(transport::Error::Unread)
                if before == Some(target) && request.least_format() > OLDEST_FORMAT =>
            {
                return Some(Err(Error::UpgradeAwaited));
            }
            Err(error) => {
                let mut guess = self.guess.lock();
                if calls_for_a_relay(&error, guess.hearsay && guess.target == Some(target)) {
                    guess.shunned.insert(target);
                }
                drop(guess);
                self.retarget(target, None);
            }
        }
        None
    }

    fn aim(&self) -> Option<(SocketAddr, Vec<SocketAddr>)> {
        let mut guess = self.guess.lock();
        if guess.target.is_none() {
            let mut contacts = self.context.contacts();
            if contacts.iter().any(|contact| !guess.shunned.contains(contact)) {
                contacts.retain(|contact| !guess.shunned.contains(contact));
            }
            guess.target = contacts.get(guess.turn.checked_rem(contacts.len())?).copied();
            guess.turn += 1;
        }
        Some((guess.target?, guess.shunned.iter().copied().collect()))
    }

    fn prove(&self, target: SocketAddr) {
        let mut guess = self.guess.lock();
        if self.proven.send_if_modified(|proven| proven.replace(target) != Some(target)) {
            guess.target = Some(target).filter(|&target| target != self.context.address);
        }
        guess.held_up = None;
        guess.shunned.remove(&target);
        guess.hearsay &= guess.target.is_some_and(|aimed| aimed != target);
    }

    /// Moves on from `tried`, unless another call already has.
    fn retarget(&self, tried: SocketAddr, hint: Option<SocketAddr>) {
        let mut guess = self.guess.lock();
        if guess.target == Some(tried) {
            guess.target = hint.filter(|&hint| hint != self.context.address && !guess.hearsay);
            guess.hearsay = guess.target.is_some();
        }
    }
}

/// Whether a node whose call failed so is to be called through another. A refused connection mostly means that nothing listens
/// there. But if a voter has named it as the leader, it may be a firewall's.
fn calls_for_a_relay(error: &transport::Error, is_named_as_leader: bool) -> bool {
    match error {
        transport::Error::Unreachable(ErrorKind::ConnectionRefused) | transport::Error::Lost => {
            is_named_as_leader
        }
        transport::Error::Unreachable(_) | transport::Error::TimedOut => true,
        _ => false,
    }
}
