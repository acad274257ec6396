//! What the ledgers of two nodes say to each other.

use std::net::SocketAddr;
use std::time::Duration;

use record::admission::{Health, Timing};
use record::state::{Command, OLDEST_FORMAT, Outcome, Query, Ticket};
pub use record::wire::{decode, decode_pair, encode, length};
use record::{Demand, Digest, FitId, Member, MemberId, RunId};
use serde::{Deserialize, Serialize};

/// Transport services. Each has a connection of its own, so that none waits behind another.
#[derive(Debug, Clone, Copy)]
pub enum Service {
    Raft,
    Snapshots,
    Surveys,
    Beats,
    Calls,
    Proofs,
    Echo,
}

/// A request for the leader.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Request {
    /// An answer of over `most_bytes` is replaced by [`Error::Bulky`](crate::Error::Bulky).
    Write {
        command: Command,
        most_bytes: u64,
        /// The router fills it in.
        ticket: Option<Ticket>,
    },
    /// Held for up to `hold` while a better answer can be expected.
    Read {
        query: Query,
        hold: Duration,
        most_bytes: u64,
        /// The hash of a token that must be in force when the answer is read.
        token: Option<Digest>,
    },
    Beat(Beat),
    /// Only steers admission, so it may be lost.
    Timing(Timing),
    /// Unlike a query, this needs what only the leader knows: who answers, and who has the log.
    Tolerance,
    /// From a fit's driver, while it searches for the starting point. It only steers admission, too.
    Claim(FitId, MemberId, Demand),
}

impl Request {
    pub fn service(&self) -> Service {
        if matches!(self, Self::Beat(_)) { Service::Beats } else { Service::Calls }
    }

    /// A node of an earlier format cannot read it.
    pub fn least_format(&self) -> u32 {
        match self {
            Self::Write { command, .. } => command.least_format(),
            Self::Read { query, .. } => query.least_format(),
            Self::Beat(_) | Self::Timing(_) | Self::Tolerance | Self::Claim(..) => OLDEST_FORMAT,
        }
    }
}

/// A member's heartbeat. It is held until the member's assignments change, or the next is due.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Beat {
    pub member: Member,
    /// The version of the assignments that it has, or `None` if it asks to join.
    pub version: Option<u64>,
    /// Whether its disk can keep the log.
    pub can_vote: bool,
    pub health: Health,
    /// The members that it cannot reach, by run.
    pub complaints: Vec<(RunId, MemberId)>,
    /// For how long it may be held, if that is not the usual time. A leader before format 24 cannot read this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<Duration>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Call {
    pub request: Request,
    /// Nodes that the caller cannot reach. If one of them leads, pass the call on instead of naming it.
    ///
    /// A member that searches for the leader also lists the voter that it calls. That one then waits for a leader.
    pub relay_to: Vec<SocketAddr>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    Settled(Box<Outcome>),
    /// This node cannot answer, and here is who it believes to lead.
    Elsewhere(Option<SocketAddr>),
    /// This node knows of no leader, and is kept at the gate for this reason.
    HeldUp(crate::Error),
}
