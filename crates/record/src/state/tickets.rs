//! Tickets, by which a call is judged once.
//!
//! A node repeats a call by other ways until it is answered, so a copy may lie in a paused node and arrive at any later
//! time. All copies have one ticket. The record keeps what each call came to, until a later ticket of the same sender
//! says that nobody waits for it. A copy gets that same outcome before then, and is turned away afterwards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Outcome, Reply};
use crate::Error;
use crate::record::MemberId;

/// Beyond this many, the sender that has been silent for longest is forgotten.
pub(super) const SENDERS_KEPT: usize = 4096;
/// Beyond this many of one sender, its oldest call counts as over.
pub(super) const OUTCOMES_KEPT: usize = 16_384;

/// Names one call, and all its copies.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Ticket {
    /// Drawn when the node starts.
    pub sender: u64,
    pub number: u64,
    /// The sender's calls below this number are over: answered, or given up.
    pub oldest_open: u64,
}

impl Ticket {
    /// An incarnation joins once, however many of its heartbeats ask for that.
    pub fn to_join(member: MemberId) -> Self {
        Self { sender: member, number: 0, oldest_open: 0 }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Tickets(BTreeMap<u64, Sender>);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sender {
    /// The log index of its latest call.
    heard: u64,
    oldest_open: u64,
    outcomes: BTreeMap<u64, Box<Outcome>>,
}

impl Tickets {
    /// The answer, if this call is not to be judged any more.
    pub fn recall(&self, ticket: Ticket) -> Option<Outcome> {
        let sender = self.0.get(&ticket.sender)?;
        if ticket.number < sender.oldest_open {
            return Some(Err(Error::Unavailable));
        }
        sender.outcomes.get(&ticket.number).map(|outcome| Outcome::clone(outcome))
    }

    pub fn remember(&mut self, ticket: Ticket, index: u64, outcome: &Outcome) {
        let sender = self.0.entry(ticket.sender).or_default();
        sender.heard = index;
        sender.oldest_open = sender.oldest_open.max(ticket.oldest_open);
        if is_kept(outcome) {
            sender.outcomes.insert(ticket.number, Box::new(outcome.clone()));
        }
        while let Some((&oldest, _)) = sender.outcomes.first_key_value()
            && (oldest < sender.oldest_open || sender.outcomes.len() > OUTCOMES_KEPT)
        {
            sender.outcomes.pop_first();
            sender.oldest_open = sender.oldest_open.max(oldest + 1);
        }
        if self.0.len() > SENDERS_KEPT
            && let Some((&silent, _)) = self.0.iter().min_by_key(|(_, sender)| sender.heard)
        {
            self.0.remove(&silent);
        }
    }
}

/// `Unavailable` and `KeyPages` settle nothing, and the call comes again with its ticket. The other replies that are not
/// kept show what an order has made, or a fit that has ended. They are long, and a copy of such a call changes nothing.
fn is_kept(outcome: &Outcome) -> bool {
    match outcome {
        Ok(reply) => matches!(reply, Reply::Done | Reply::Era(_) | Reply::Hindrance(_)),
        Err(error) => *error != Error::Unavailable,
    }
}
