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
use tokio::time::{sleep, timeout};

use super::Datasets;
use super::findings::{Findings, Sign};
use super::guarantor::{PATIENCE, UnbrokenSince};
use crate::calls;

const PAUSE: Duration = Duration::from_millis(250);

impl Datasets {
    /// Nobody could ask a cluster of one.
    pub(super) fn is_a_guarantor(&self) -> bool {
        self.ledger.has_a_vote() && !self.ledger.is_alone()
    }

    /// Lasts as long as the node. Whenever that gets a vote, it learns what the other voters know, and notes that.
    pub(super) async fn keep_vouching(&self) {
        if self.ledger.is_alone() {
            return std::future::pending().await;
        }
        drop(self.ledger.assignments().wait_for(|it| it.me.is_some()).await);
        loop {
            self.ledger.until_vote_is(true).await;
            drop(self.askers.next_note().await);
            if let Some(earlier) = self.guarantee.unbroken_since().and_then(|mark| mark.checked_sub(1)) {
                self.is_vouched_for(earlier).await;
            }
            while self.ledger.has_a_vote() && !self.ledger.has_logged_a_file() {
                sleep(PAUSE).await;
            }
            drop(self.askers.next_note().await);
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
        let known = self.guarantee.unbroken_since().or(noted).filter(|_| sign == Sign::Unbroken);
        // The others hear this at once, or copies would wait for each other.
        let since = known.or(fates.standing.map(|it| it.mark));
        self.guarantee.set(since.filter(|_| self.is_a_guarantor()));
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
        self.guarantee.extend_to(vouching.into_iter().max().unwrap_or(mark));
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
