//! What keeps a cluster from a quorum, as far as one node's own calls have shown.
//!
//! A voter that waits at the gate has [its own reasons](crate::survey). This is for all other outages, such as the death of most
//! voters beside one that keeps running.

use std::collections::BTreeMap;
use std::io::ErrorKind::ConnectionRefused;
use std::net::SocketAddr;
use std::time::Instant;

use itertools::Itertools;
use parking_lot::Mutex;

use super::Context;
use crate::Error;

const REFUSES: &str = "it refuses connections, so it is not running, or a firewall rejects its port";
const SILENT: &str = "it does not answer, so it is down, stalled or cut off from this node";
const REJECTS_THE_LOG: &str = "it does not take the log; if it runs an earlier release, upgrade it";
const HAS_NO_FILE: &str = "it cannot write its ledger; check its disk, and see its log";
const IS_DISABLED: &str = "its disk has stopped answering, or its network drops long packets";

/// How the latest calls to each voter have ended.
#[derive(Default)]
pub struct Reach(Mutex<BTreeMap<SocketAddr, Contact>>);

#[derive(Default, Clone, Copy)]
struct Contact {
    answered: Option<Instant>,
    refuses: bool,
    rejected_the_log: Option<Instant>,
}

impl Context {
    pub fn note_call(&self, to: SocketAddr, failure: Option<&transport::Error>) {
        self.update_contact(to, |contact| {
            contact.refuses = matches!(failure, Some(transport::Error::Unreachable(ConnectionRefused)));
            contact.answered = failure.is_none().then(Instant::now).or(contact.answered);
        });
    }

    pub fn note_rejected_log(&self, by: SocketAddr) {
        self.update_contact(by, |contact| contact.rejected_the_log = Some(Instant::now()));
    }

    fn update_contact(&self, node: SocketAddr, update: impl FnOnce(&mut Contact)) {
        let directory = self.directory.borrow();
        if directory.voters.contains(&node) {
            let mut contacts = self.reach.0.lock();
            contacts.retain(|voter, _| directory.voters.contains(voter));
            update(contacts.entry(node).or_default());
        }
    }

    fn trouble_of(&self, voter: SocketAddr) -> Option<&'static str> {
        if voter == self.address {
            let has_no_file = self.store.lock().is_none();
            return has_no_file.then_some(HAS_NO_FILE).or(self.is_disabled().then_some(IS_DISABLED));
        }
        let contact = self.reach.0.lock().get(&voter).copied().unwrap_or_default();
        let is_recent =
            |at: Option<Instant>| at.is_some_and(|at| at.elapsed() < self.config.failure_timeout * 2);
        match () {
            _ if contact.refuses => Some(REFUSES),
            _ if !is_recent(contact.answered) => Some(SILENT),
            _ => is_recent(contact.rejected_the_log).then_some(REJECTS_THE_LOG),
        }
    }

    fn troubles(&self) -> Vec<(SocketAddr, &'static str)> {
        let voters = self.directory.borrow().voters.clone();
        voters.into_iter().filter_map(|voter| Some((voter, self.trouble_of(voter)?))).collect()
    }

    /// A trouble that another node could not see by calling the voters, in a form that every release can read.
    pub fn hidden_trouble(&self) -> Option<Error> {
        let (node, why) = self.troubles().into_iter().find(|(_, why)| ![REFUSES, SILENT].contains(why))?;
        Some(Error::Refused { node, why: why.into() })
    }

    /// Names each voter's trouble. Another node may have `reported` a [hidden](Self::hidden_trouble) one.
    pub fn explain_outage(&self, reported: Option<(SocketAddr, String)>) -> Error {
        let known = self.troubles().into_iter().map(|(voter, why)| (voter, why.to_owned()));
        let troubles = BTreeMap::from_iter(reported.into_iter().chain(known));
        Error::NoQuorum(match () {
            _ if self.is_led() => {
                "its leader answers heartbeats, but has not settled this in time, so the voters' disks or links are slow".into()
            }
            _ if troubles.is_empty() => {
                "all voters answer this node, but no leader does; they may be electing one, or be cut off from each other".into()
            }
            _ => troubles.iter().map(|(voter, why)| format!("the voter at {voter} is missed: {why}")).join("; "),
        })
    }
}
