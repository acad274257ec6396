//! Sending a heartbeat, and looking for the leader if it is not answered.
//!
//! A member cannot tell a cut link from a leader that is dead or overloaded, and in the last two cases all members search at once.
//! So a search must cost no voter more than the heartbeats cost the leader. It calls one voter after another, and none twice at a
//! time. Each of them [holds the call](crate::relaying) until it knows a leader, and no call is given up for a later one.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use record::state::Outcome;
use tokio::time::{Instant, sleep_until, timeout};

use super::{FIRST_PAUSE, Router, calls_for_a_relay};
use crate::wire::{Answer, Beat, Call, Request, Service};
use crate::{Error, seat};

/// The first calls of a search follow each other quickly, so that a member has tried all five voters before it is evicted.
const QUICK_CALLS: u32 = 5;

/// Why a node is called.
#[derive(Clone, Copy, PartialEq)]
enum Reason {
    /// It settled the last request.
    Proven,
    /// A voter has named it as the leader.
    Named,
    InTurn,
}

impl Router {
    /// Sends a heartbeat until a leader answers it, or the call timeout is over.
    pub async fn beat(&self, beat: Beat) -> Outcome {
        let config = &self.context.config;
        let bounded = timeout(config.call_timeout.max(config.failure_timeout), self.search(beat));
        let Some(Ok(outcome)) = self.context.stop.run_until_cancelled(bounded).await else {
            return Err(self.outage());
        };
        self.end_search();
        outcome
    }

    async fn search(&self, mut beat: Beat) -> Outcome {
        let (mut calls, mut called) = (FuturesUnordered::new(), BTreeSet::new());
        // Those that should have answered at once. If another settles the heartbeat first, the way to them is cut.
        let mut expected = BTreeSet::new();
        let (mut office, mut proven) = (self.context.office.subscribe(), self.proven.subscribe());
        let is_first = self.unanswered_beats.load(Relaxed) == 0;
        let mut next = proven.borrow_and_update().filter(|_| is_first).map(|node| (node, Reason::Proven));
        let (mut due, mut may_hold) = (Instant::now(), self.context.may_choose_hold());
        loop {
            tokio::select! {
                () = sleep_until(due) => {
                    if office.borrow_and_update().is_some() && !called.contains(&self.context.address) {
                        next = Some((self.context.address, Reason::Proven));
                    }
                    let known = next.take().filter(|(node, _)| !called.contains(node));
                    if known.is_none() {
                        self.begin_search();
                    }
                    let Some((node, reason)) = known.or_else(|| Some((self.next_in_turn(&called)?, Reason::InTurn))) else {
                        due = Instant::now() + self.context.config.tick();
                        continue;
                    };
                    due = Instant::now() + self.patience(reason, &beat);
                    self.unanswered_beats.fetch_add(1, Relaxed);
                    calls.push(self.send(node, reason, self.call_for(node, reason, (&beat, may_hold), &called)));
                    called.insert(node);
                    expected.extend(Some(node).filter(|_| reason != Reason::InTurn));
                }
                Some((node, reason, answer)) = calls.next() => {
                    called.remove(&node);
                    expected.remove(&node);
                    match answer {
                        Ok(Answer::Settled(outcome)) if *outcome != Err(Error::Unavailable) => {
                            expected.remove(&self.context.address);
                            self.guess.lock().shunned.append(&mut expected);
                            self.prove(node);
                            return *outcome;
                        }
                        // A named node's own hint is not followed, since hints can form a ring.
                        Ok(Answer::Elsewhere(Some(leader)))
                            if reason != Reason::Named && leader != self.context.address && !called.contains(&leader) =>
                        {
                            (next, due) = (Some((leader, Reason::Named)), Instant::now() + self.context.stagger());
                            continue;
                        }
                        // It has the heartbeat already, and may have been elected only now.
                        Ok(Answer::Elsewhere(Some(leader))) if called.contains(&leader) => {
                            if expected.insert(leader) {
                                due = Instant::now() + self.patience(Reason::Named, &beat);
                            }
                            continue;
                        }
                        Ok(Answer::HeldUp(why)) => self.guess.lock().held_up = Some((why, Instant::now())),
                        // Format 17 cannot read of a full disk, and format 23 not of a hold.
                        Err(transport::Error::Unread) if may_hold || beat.health.is_full => {
                            (may_hold, beat.health.is_full) = (false, false);
                            (next, due) = (Some((node, reason)), Instant::now());
                            continue;
                        }
                        Err(error) if calls_for_a_relay(&error, reason == Reason::Named) => {
                            self.guess.lock().shunned.insert(node);
                        }
                        _ => {}
                    }
                    self.begin_search();
                    if called.is_empty() || next.is_none() && expected.is_empty() && self.is_early() {
                        due = due.min(Instant::now() + self.pause());
                    }
                }
                Ok(()) = office.changed() => if office.borrow().is_some() { due = Instant::now() },
                // Another request has found the leader.
                Ok(()) = proven.changed() => if let Some(node) = proven.borrow().filter(|it| !called.contains(it)) {
                    (next, due) = (Some((node, Reason::Named)), Instant::now());
                },
                () = seat::next_election(&self.context) => due = Instant::now(),
            }
        }
    }

    fn begin_search(&self) {
        self.is_searching.send_if_modified(|is_searching| !std::mem::replace(is_searching, true));
    }

    fn is_early(&self) -> bool {
        self.unanswered_beats.load(Relaxed) < QUICK_CALLS
    }

    /// The next contact that has no call of this search. Those that are shunned are left out at first, unless all are.
    fn next_in_turn(&self, called: &BTreeSet<SocketAddr>) -> Option<SocketAddr> {
        let (contacts, mut guess) = (self.context.contacts(), self.guess.lock());
        let voters = self.context.directory.borrow().voters.clone();
        let places = || (1..=contacts.len()).map(|step| (guess.turn + step) % contacts.len());
        let is_free = |place: &usize| !called.contains(&contacts[*place]);
        let is_likely =
            |place: &usize| !guess.shunned.contains(&contacts[*place]) && voters.contains(&contacts[*place]);
        let likely = places().filter(is_free).find(is_likely).filter(|_| self.is_early());
        guess.turn = likely.or_else(|| places().find(is_free))?;
        Some(contacts[guess.turn])
    }

    /// How long a call is waited for, before another node is called beside it.
    fn patience(&self, reason: Reason, beat: &Beat) -> Duration {
        let config = &self.context.config;
        match reason {
            Reason::Proven => self.context.beat_interval() + config.beat() / 2,
            Reason::Named if !self.context.spread().is_zero() => self.context.spread() * 2 + config.tick(),
            // A join can wait, and a whole cluster may be joining.
            _ if self.is_early() && beat.version.is_some() => config.tick(),
            _ => self.context.backoff().mul_f64(rand::random_range(0.5..1.0)).max(config.beat()),
        }
    }

    /// The pause after a call that has failed. The jitter keeps a thousand nodes from all calling again at once.
    fn pause(&self) -> Duration {
        let doubled = FIRST_PAUSE * (1 << self.unanswered_beats.load(Relaxed).saturating_sub(1).min(16));
        let longest = doubled.min(self.context.config.tick() * 2).max(self.context.backoff());
        longest.mul_f64(rand::random_range(0.5..1.0))
    }

    /// `called` has the nodes that owe this search an answer.
    fn call_for(
        &self,
        node: SocketAddr,
        reason: Reason,
        (beat, may_hold): (&Beat, bool),
        called: &BTreeSet<SocketAddr>,
    ) -> Call {
        let mut relay_to = self.guess.lock().shunned.clone();
        relay_to.remove(&node);
        let hold = if reason == Reason::Proven {
            beat.hold
                .or(Some(self.context.beat_interval()))
                .filter(|&hold| hold != self.context.config.beat())
        } else {
            relay_to.extend(called);
            // Any other node is to answer at once, and so say who the voters are.
            relay_to.extend(Some(node).filter(|node| self.context.directory.borrow().voters.contains(node)));
            Some(self.context.stagger())
        };
        let beat = Beat { hold: hold.filter(|_| may_hold), ..beat.clone() };
        Call { request: Request::Beat(beat), relay_to: Vec::from_iter(relay_to) }
    }

    async fn send(
        &self,
        node: SocketAddr,
        reason: Reason,
        call: Call,
    ) -> (SocketAddr, Reason, Result<Answer, transport::Error>) {
        // A voter may wait two beats for its office, and then hold the heartbeat.
        let limit = self.context.beat_interval() + self.context.config.beat() * 2 + self.context.spread();
        if node == self.context.address {
            let office = self.context.office.borrow().clone();
            let settled = async { timeout(limit, office?.answer(call.request)).await.ok()? };
            let answer = settled.await.map_or(Answer::Elsewhere(None), |it| Answer::Settled(Box::new(it)));
            return (node, reason, Ok(answer));
        }
        let once = || self.context.call(node, Service::Beats, &call, limit);
        match once().await {
            // A link that has just healed loses its old connection, and what was sent on it.
            Err(transport::Error::Lost) if reason == Reason::InTurn => (node, reason, once().await),
            answer => (node, reason, answer),
        }
    }
}
