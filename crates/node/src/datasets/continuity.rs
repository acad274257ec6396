//! Telling a folder that has moved from one that has gone back, by asking the voters.
//!
//! A copied [note](super::history) may be an old one, and then misses the uploads that an older ledger lacks. But the history
//! goes back only if most voters do, and then every quorum has one of those. So every voter is a *guarantor*: it keeps a note
//! even if it has no file, and says since which mark it knows the history to be unbroken.
//!
//! A voter that starts on a copy is a *suspect*. Unless half the voters vouch for its mark, it declares a *break*. The voters
//! pass that on and keep it, and no earlier copy is believed again, whoever votes by then.
//!
//! Any other node waits until no voter is a suspect. Then one voter's knowledge is enough, so new voters count for nothing.

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ledger::{Fates, Lineage};
use tokio::time::{sleep, timeout};

use super::Datasets;
use super::findings::{Findings, Sign};
use super::guarantor::{Compare, Statement};
use crate::calls;

const PAUSE: Duration = Duration::from_millis(250);
/// How long the voters are waited for.
const PATIENCE: Duration = Duration::from_secs(15);

impl Datasets {
    /// Nobody could ask a cluster of one.
    pub(super) fn is_a_guarantor(&self) -> bool {
        self.ledger.has_a_vote() && !self.ledger.is_alone()
    }

    /// Lasts as long as the node. It compares notes with the voters whenever it gets a vote or learns of a break.
    pub(super) async fn keep_vouching(&self) {
        if self.ledger.is_alone() {
            return std::future::pending().await;
        }
        drop(self.ledger.assignments().wait_for(|it| it.me.is_some()).await);
        let mut passed_on = 0;
        loop {
            tokio::select! {
                () = self.ledger.until_vote_is(true) => {}
                // A suspect may lose its vote before it has declared the break.
                () = self.guarantee.until_broken_after(passed_on), if self.guarantee.voters_at_start.is_some() => {}
            }
            passed_on = self.guarantee.statement().broken_at;
            let term = async {
                let has_a_file = self.ledger.has_logged_a_file();
                drop(self.askers.next_note().await);
                tokio::join!(self.take_over(), async {
                    if !has_a_file {
                        self.note_the_first_file().await;
                    }
                });
                self.ledger.until_vote_is(false).await;
            };
            tokio::select! {
                () = term => {}
                () = self.guarantee.until_broken_after(passed_on) => {}
            }
        }
    }

    /// Learns what the voters know, and notes that.
    async fn take_over(&self) {
        loop {
            match self.among_the_same_voters(|| self.ask_all()).await {
                Some(since) if self.guarantee.extend_to(since) => return drop(self.askers.next_note().await),
                None if self.ledger.has_a_vote() => sleep(PAUSE).await,
                _ => return,
            }
        }
    }

    async fn note_the_first_file(&self) {
        while self.ledger.has_a_vote() && !self.ledger.has_logged_a_file() {
            sleep(PAUSE).await;
        }
        drop(self.askers.next_note().await);
    }

    /// Whether the history may have gone back since the note of these `findings`. The `fates` are those of its mark.
    pub(super) async fn may_have_gone_back(
        &self,
        findings: &Findings,
        history: Lineage,
        fates: &Fates,
    ) -> bool {
        let sign = findings.sign(history, fates);
        if self.ledger.is_alone() {
            return !matches!(sign, Sign::Unbroken | Sign::Untold { .. });
        }
        let note = findings.note.as_ref().filter(|it| it.name == history.name() && it.mark.is_some());
        let (mark, present) = (note.and_then(|it| it.mark), fates.standing.map(|it| it.mark));
        let (own, has_voted) = (self.guarantee.statement(), self.guarantee.voters_at_start.is_some());
        let inquire = || async move {
            let is_suspect = own.is_suspect && (has_voted || self.is_a_guarantor());
            if matches!(sign, Sign::Untold { .. }) && !is_suspect {
                self.hear_of_breaks().await;
            }
            let since = match sign {
                _ if is_suspect => self.ask_half(mark.unwrap_or(u64::MAX)).await,
                Sign::Unbroken | Sign::Untold { .. } => {
                    own.unbroken_since.or(note.filter(|_| has_voted).map(|it| it.unbroken_since))
                }
                Sign::Copied { .. } => self.ask_all().await,
                Sign::Broken => None,
            };
            (is_suspect, since)
        };
        let (is_suspect, since) = self.among_the_same_voters(inquire).await;
        let has_seen_a_break = fates.standing.is_some_and(|it| it.went_back) && mark >= Some(own.broken_at);
        if has_seen_a_break || is_suspect && since.is_none() {
            self.guarantee.add_break(present.unwrap_or_default());
        }
        self.guarantee.settle(since.or(present).filter(|_| self.is_a_guarantor()));
        match sign {
            Sign::Unbroken => false,
            Sign::Copied { mark } => {
                since.is_none_or(|it| mark < it.max(self.guarantee.statement().broken_at))
            }
            Sign::Untold { mark } => mark < self.guarantee.statement().broken_at,
            Sign::Broken => true,
        }
    }

    /// Begins an inquiry again whenever the voters change. A node that has moved would otherwise wait for its own former address.
    async fn among_the_same_voters<F: Future>(&self, inquire: impl Fn() -> F) -> F::Output {
        loop {
            let voters = self.ledger.voters();
            let changed = async {
                while self.ledger.voters() == voters {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                biased;
                outcome = inquire() => return outcome,
                () = changed => {}
            }
        }
    }

    /// Since when half the voters know the history to be unbroken, if that is no later than this `mark`. Every majority has
    /// one of those, so no majority has gone back.
    async fn ask_half(&self, mark: u64) -> Option<u64> {
        // Fewer are left if some of those that went back have not started.
        let former = self.guarantee.voters_at_start.unwrap_or(0);
        let needed = |voters: usize| voters.max(former).div_ceil(2).min(voters).max(1);
        let is_broken = || self.guarantee.statement().broken_at > mark;
        let vouched_since = |heard: &[Statement]| {
            let mut marks = Vec::from_iter(heard.iter().filter_map(|it| it.unbroken_since));
            marks.sort_unstable();
            marks.get(needed(heard.len()) - 1).copied().filter(|&since| since <= mark && !is_broken())
        };
        let is_decided = |heard: &[Statement]| {
            let sound = heard.iter().filter(|it| !it.is_suspect).count();
            is_broken() || sound < needed(heard.len()) || vouched_since(heard).is_some()
        };
        vouched_since(&self.hear_until(is_decided).await)
    }

    /// The earliest mark that any voter vouches for, if half of them answer and none is a suspect.
    async fn ask_all(&self) -> Option<u64> {
        let heard = self.hear_until(|heard| heard.iter().all(|it| it.unbroken_since.is_some())).await;
        let marks = Vec::from_iter(heard.iter().filter_map(|it| it.unbroken_since));
        let is_settled = 2 * marks.len() >= heard.len() && !heard.iter().any(|it| it.is_suspect);
        marks.into_iter().min().filter(|_| is_settled)
    }

    /// Waits until half the voters have answered, and are no suspects. If a majority has gone back, one of those knows of the break.
    async fn hear_of_breaks(&self) {
        let voters = self.ledger.voters();
        let until_settled = |&voter: &SocketAddr| async move {
            loop {
                let statement = self.hear(voter).await.inspect(|it| self.guarantee.add_break(it.broken_at));
                if statement.is_some_and(|it| !it.is_suspect) {
                    return;
                }
                sleep(PAUSE).await;
            }
        };
        let settled = FuturesUnordered::from_iter(voters.iter().map(until_settled));
        _ = timeout(PATIENCE, settled.take(voters.len().div_ceil(2)).count()).await;
    }

    /// Keeps asking the voters, and returns the latest statement of each. That of a silent one is empty.
    async fn hear_until(&self, is_decided: impl Fn(&[Statement]) -> bool) -> Vec<Statement> {
        let voters = &self.ledger.voters();
        let mut heard = vec![Statement::default(); voters.len()];
        let ask = |nth: usize, pause| async move {
            sleep(pause).await;
            (nth, self.hear(voters[nth]).await)
        };
        let mut answers = FuturesUnordered::from_iter((0..voters.len()).map(|nth| ask(nth, Duration::ZERO)));
        let listen = async {
            while !is_decided(&heard)
                && let Some((nth, answer)) = answers.next().await
            {
                heard[nth] = answer.unwrap_or(heard[nth]);
                self.guarantee.add_break(heard[nth].broken_at);
                answers.push(ask(nth, PAUSE));
            }
        };
        _ = timeout(PATIENCE, listen).await;
        heard
    }

    async fn hear(&self, voter: SocketAddr) -> Option<Statement> {
        let question = Compare { broken_at: self.guarantee.statement().broken_at };
        match calls::try_to_ask(&self.endpoint, voter, &question, PATIENCE).await {
            // Up to format 24 a voter is no guarantor, and the leader speaks for it. One that is still starting declines too.
            Err(transport::Error::Declined) if self.ledger.is_older_than(voter, 25).await => {
                let is_suspect = self.ledger.fates(&[], None).await.ok()?.is_from_a_copy;
                Some(Statement { unbroken_since: (!is_suspect).then_some(0), broken_at: 0, is_suspect })
            }
            answer => answer.ok(),
        }
    }
}
