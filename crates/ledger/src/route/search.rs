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

use super::{FIRST_PAUSE, Guess, Router, calls_for_a_relay};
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

/// One heartbeat on its way.
struct Search {
    beat: Beat,
    /// Whether its calls may say how long they are to be held.
    may_hold: bool,
    /// The nodes that owe it an answer.
    called: BTreeSet<SocketAddr>,
    /// Those of them that should answer by themselves. If another settles the heartbeat first, the way to them is cut.
    expected: BTreeSet<SocketAddr>,
    next: Option<(SocketAddr, Reason)>,
    /// The voter that has last named a leader, and so can relay to it.
    informant: Option<SocketAddr>,
    /// When the next call is.
    due: Instant,
}

impl Router {
    /// Sends a heartbeat until a leader answers it, or the call timeout is over.
    pub async fn beat(&self, beat: Beat) -> Outcome {
        let config = &self.context.config;
        // In a crowd the first call is held for longer, and so is the last.
        let limit = config.call_timeout.max(config.failure_timeout) + self.context.spread() * 2;
        let bounded = timeout(limit, self.search(beat));
        let Some(Ok(outcome)) = self.context.stop.run_until_cancelled(bounded).await else {
            return Err(self.outage());
        };
        self.end_search();
        outcome
    }

    async fn search(&self, beat: Beat) -> Outcome {
        let (mut office, mut proven) = (self.context.office.subscribe(), self.proven.subscribe());
        let is_first = self.unanswered_beats.load(Relaxed) == 0;
        let mut search = Search {
            may_hold: self.context.may_choose_hold(),
            beat,
            called: BTreeSet::new(),
            expected: BTreeSet::new(),
            next: proven.borrow_and_update().filter(|_| is_first).map(|node| (node, Reason::Proven)),
            informant: None,
            due: Instant::now(),
        };
        let mut calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                () = sleep_until(search.due) => {
                    let leads = office.borrow_and_update().is_some();
                    for (node, reason) in self.whom_to_call(&mut search, leads) {
                        calls.push(self.send(node, reason, self.call_for(node, reason, &search)));
                        search.called.insert(node);
                        search.expected.extend(Some(node).filter(|_| reason != Reason::InTurn));
                    }
                }
                Some((node, reason, answer)) = calls.next() => {
                    if let Some(outcome) = self.take_answer(&mut search, (node, reason), answer) {
                        return outcome;
                    }
                }
                Ok(()) = office.changed() => if office.borrow().is_some() { search.due = Instant::now() },
                // Another request has found the leader.
                Ok(()) = proven.changed() => {
                    if let Some(node) = proven.borrow().filter(|it| !search.called.contains(it)) {
                        (search.next, search.due) = (Some((node, Reason::Named)), Instant::now());
                    }
                }
                () = seat::next_election(&self.context) => search.due = Instant::now(),
            }
        }
    }

    /// The calls that are due now. It also sets the time of the next.
    fn whom_to_call(&self, search: &mut Search, leads: bool) -> Vec<(SocketAddr, Reason)> {
        let is_free = |(node, _): &(SocketAddr, Reason)| !search.called.contains(node);
        let own = leads.then_some((self.context.address, Reason::Proven));
        let due = match own.filter(is_free).or(search.next.take().filter(is_free)) {
            Some(known) => vec![known],
            None => {
                self.is_searching.send_if_modified(|is_searching| !std::mem::replace(is_searching, true));
                let informant = search.informant.take().filter(|node| !search.called.contains(node));
                let nodes = informant.map_or_else(|| self.next_in_turn(&search.called), |node| vec![node]);
                nodes.into_iter().map(|node| (node, Reason::InTurn)).collect()
            }
        };
        let wait =
            due.first().map_or(self.context.config.tick(), |&(_, why)| self.patience(why, &search.beat));
        search.due = Instant::now() + wait;
        self.unanswered_beats.fetch_add(due.len() as u32, Relaxed);
        due
    }

    /// Returns the outcome if the `answer` settles the heartbeat.
    fn take_answer(
        &self,
        search: &mut Search,
        (node, reason): (SocketAddr, Reason),
        answer: Result<Answer, transport::Error>,
    ) -> Option<Outcome> {
        search.called.remove(&node);
        search.expected.remove(&node);
        // If the named node answers and does not lead, the informant is out of date.
        search.informant.take_if(|_| reason == Reason::Named && answer.is_ok());
        match answer {
            Ok(Answer::Settled(outcome)) if *outcome != Err(Error::Unavailable) => {
                search.expected.remove(&self.context.address);
                self.guess.lock().shunned.append(&mut search.expected);
                self.prove(node);
                return Some(*outcome);
            }
            // A named node's own hint is not followed, since hints can form a ring.
            Ok(Answer::Elsewhere(Some(leader)))
                if reason != Reason::Named && leader != self.context.address =>
            {
                search.informant = Some(node);
                if !search.called.contains(&leader) {
                    search.next = Some((leader, Reason::Named));
                    search.due = Instant::now() + self.context.stagger();
                } else if search.expected.insert(leader) {
                    // It has the heartbeat already, and may have been elected only now.
                    search.due = Instant::now() + self.patience(Reason::Named, &search.beat);
                }
                return None;
            }
            Ok(Answer::HeldUp(why)) => self.guess.lock().held_up = Some((why, Instant::now())),
            // Format 17 cannot read of a full disk, and format 23 not of a hold.
            Err(transport::Error::Unread) if search.may_hold || search.beat.health.is_full => {
                (search.may_hold, search.beat.health.is_full) = (false, false);
                (search.next, search.due) = (Some((node, reason)), Instant::now());
                return None;
            }
            Err(error) if calls_for_a_relay(&error, reason == Reason::Named) => {
                self.guess.lock().shunned.insert(node);
            }
            _ => {}
        }
        let awaits_nothing = search.next.is_none() && search.expected.is_empty();
        if awaits_nothing && (search.called.is_empty() || self.is_early()) {
            search.due = search.due.min(Instant::now() + self.pause());
        }
        None
    }

    fn is_early(&self) -> bool {
        self.unanswered_beats.load(Relaxed) < QUICK_CALLS
    }

    /// The next voter that is not `called` already. Those that are shunned are left out at first, unless all are.
    ///
    /// Later a seed is called beside it, in case the votes have moved. A seed without a vote names no leader, so it must not
    /// take a voter's turn.
    fn next_in_turn(&self, called: &BTreeSet<SocketAddr>) -> Vec<SocketAddr> {
        let known = self.context.directory.borrow().voters.clone();
        let (voters, seeds): (Vec<_>, Vec<_>) =
            self.context.contacts().into_iter().partition(|node| known.contains(node));
        let mut guess = self.guess.lock();
        let Guess { turn, seeds_turn, shunned, .. } = &mut *guess;
        let is_free = |node: &SocketAddr| !called.contains(node);
        let is_likely = |node: &SocketAddr| is_free(node) && !(self.is_early() && shunned.contains(node));
        let voter = take_turn(&voters, turn, is_likely).or_else(|| take_turn(&voters, turn, is_free));
        // A crowd would all dial the same few seeds during every election.
        let awaits_an_election = self.context.is_in_a_crowd() && self.context.is_led();
        let wants_a_seed = voters.is_empty() || !self.is_early() && !awaits_an_election;
        let seed = wants_a_seed.then(|| take_turn(&seeds, seeds_turn, is_free)).flatten();
        voter.into_iter().chain(seed).collect()
    }

    /// How long a call is waited for, before another node is called beside it.
    fn patience(&self, reason: Reason, beat: &Beat) -> Duration {
        let config = &self.context.config;
        match reason {
            Reason::Proven => {
                beat.hold.unwrap_or(self.context.beat_interval()).max(config.beat())
                    + config.beat() / 2
                    + self.context.relief()
            }
            Reason::Named if !self.context.spread().is_zero() => self.context.spread() * 2 + config.tick(),
            // A join can wait, and a whole cluster may be joining.
            _ if beat.version.is_some() && (self.is_early() || self.context.spread().is_zero()) => {
                config.tick()
            }
            _ => self.context.backoff().mul_f64(rand::random_range(0.5..1.0)).max(config.beat()),
        }
    }

    /// The pause after a call that has failed. The jitter keeps a thousand nodes from all calling again at once.
    fn pause(&self) -> Duration {
        let doubled = FIRST_PAUSE * (1 << self.unanswered_beats.load(Relaxed).saturating_sub(1).min(16));
        let longest = doubled.min(self.context.config.tick() * 2).max(self.context.backoff());
        longest.mul_f64(rand::random_range(0.5..1.0))
    }

    fn call_for(&self, node: SocketAddr, reason: Reason, search: &Search) -> Call {
        let Search { beat, may_hold, called, .. } = search;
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
        let beat = Beat { hold: hold.filter(|_| *may_hold), ..beat.clone() };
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

/// The first of the `nodes` after the one whose `turn` it was, of those that are wanted.
fn take_turn(
    nodes: &[SocketAddr],
    turn: &mut usize,
    is_wanted: impl Fn(&SocketAddr) -> bool,
) -> Option<SocketAddr> {
    *turn =
        (1..=nodes.len()).map(|step| (*turn + step) % nodes.len()).find(|&place| is_wanted(&nodes[place]))?;
    Some(nodes[*turn])
}
