//! Telling a folder that has moved from one that has gone back, by asking the voters.
//!
//! A copied [note](super::history) may be an old one, and then misses the uploads that an older ledger lacks. But the history
//! goes back only if most voters do. So every voter is a *guarantor*: it keeps a note even if it has no file, and says since
//! which mark it knows the history to be unbroken. A copy is believed if half the voters go back as far as its own mark.
//!
//! A guarantor whose note is missing or in doubt begins at the present mark, and then takes over what half the voters know.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Fates, Lineage};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use transport::Endpoint;

use super::Datasets;
use super::findings::{Findings, Sign};
use crate::calls::{self, Question, Service};

/// How long a voter is waited for, if its answer would decide.
const PATIENCE: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(250);

/// The answer is a [mark](ledger::Standing::mark).
#[derive(Serialize, Deserialize)]
struct UnbrokenSince;

impl Question for UnbrokenSince {
    const SERVICE: Service = Service::Continuity;
    type Answer = Option<u64>;
}

/// What this node says as a guarantor. Nothing until it has a vote, and has held its note against the ledger.
pub(super) struct Continuity(watch::Sender<Option<u64>>);

impl Continuity {
    pub fn serve(endpoint: &Endpoint) -> Self {
        let (sender, receiver) = watch::channel(None);
        calls::answer(endpoint, move |UnbrokenSince| {
            let mut since = receiver.clone();
            async move { *timeout(PATIENCE, since.wait_for(Option::is_some)).await.ok()?.ok()? }
        });
        Self(sender)
    }

    pub fn unbroken_since(&self) -> Option<u64> {
        *self.0.borrow()
    }
}

impl Datasets {
    /// Nobody could ask a cluster of one.
    pub(super) fn is_a_guarantor(&self) -> bool {
        self.ledger.has_a_vote() && !self.ledger.is_alone()
    }

    /// Lasts as long as the node. Whenever that gets a vote, it makes a note and learns what the other voters know.
    pub(super) async fn keep_vouching(&self) {
        if self.ledger.is_alone() {
            return std::future::pending().await;
        }
        drop(self.ledger.assignments().wait_for(|it| it.me.is_some()).await);
        loop {
            self.ledger.until_vote_is(true).await;
            drop(self.askers.next_note().await);
            let earlier = self.continuity.unbroken_since().and_then(|mark| mark.checked_sub(1));
            if let Some(mark) = earlier
                && self.is_vouched_for(mark).await
            {
                drop(self.askers.next_note().await);
            }
            self.ledger.until_vote_is(false).await;
        }
    }

    /// Whether the history may have gone back since the note of these `findings`. The `fates` are those of its mark.
    pub(super) async fn may_have_gone_back(
        &self,
        findings: &Findings,
        history: Lineage,
        fates: &Fates,
    ) -> bool {
        let sign = findings.sign(history, fates);
        // The ledger may have a disk of its own, and have gone back alone.
        let note = findings.note.as_ref().filter(|it| it.mark.is_some() && !self.ledger.is_from_a_copy());
        let noted = note.map(|it| it.unbroken_since);
        let known = self.continuity.unbroken_since().or(noted).filter(|_| sign == Sign::Unbroken);
        // The others hear this at once, or copies would wait for each other.
        let since = known.or(fates.standing.map(|it| it.mark));
        self.continuity.0.send_replace(since.filter(|_| self.is_a_guarantor()));
        match sign {
            Sign::Unbroken => false,
            Sign::Copied { mark } => self.ledger.is_alone() || !self.is_vouched_for(mark).await,
            Sign::Broken => true,
        }
    }

    /// Whether half the voters know the history to be unbroken since this `mark`. Every majority has one of those, so no
    /// majority has gone back. A guarantor takes over what they know.
    async fn is_vouched_for(&self, mark: u64) -> bool {
        let voters = self.ledger.voters();
        let needed = voters.len().div_ceil(2).max(1);
        let mut answers =
            FuturesUnordered::from_iter(voters.iter().map(|&it| timeout(PATIENCE, self.hear(it))));
        let mut vouching = Vec::new();
        while vouching.len() < needed {
            if vouching.len() + answers.len() < needed {
                return false;
            }
            vouching.extend(answers.next().await.and_then(Result::ok).filter(|&since| since <= mark));
        }
        let since = vouching.into_iter().max();
        self.continuity.0.send_modify(|own| *own = since.min(*own));
        true
    }

    /// Keeps asking until the `voter` says since when the history is unbroken.
    async fn hear(&self, voter: SocketAddr) -> u64 {
        loop {
            match calls::try_to_ask(&self.endpoint, voter, &UnbrokenSince, PATIENCE).await {
                Ok(Some(since)) => return since,
                // Up to format 24 a voter is no guarantor, and the leader speaks for it.
                Err(transport::Error::Declined) if let Ok(fates) = self.ledger.fates(&[], None).await => {
                    return if fates.is_from_a_copy { u64::MAX } else { 0 };
                }
                _ => sleep(PAUSE).await,
            }
        }
    }
}
