//! What only a node itself knows, asked of it when a client wants it. None of this passes through the ledger.

use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use executor::RunStatus;
use futures_util::{Stream, StreamExt, stream};
use ledger::{Hindrance, Member, Run, RunId};
use likelihood::Forecast;
use serde::{Deserialize, Serialize};
use transport::{Counters, Peer};

use super::calls::{self, Question, Service};
use super::evaluating::Evaluating;
use super::{Node, host, records};

const USAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for an election, since another node's leaving may have brought one about.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(8);
/// Long enough for a first contact.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(3);
const USAGES_AT_ONCE: usize = 128;
const PROGRESS_TIMEOUT: Duration = Duration::from_millis(150);
/// Members of a gang keep roughly in step, so a few speak for all.
const MOST_ASKED: usize = 3;
/// A member that waits asks again every two seconds, so after this long nothing is merely lost or late.
const STUCK_AFTER: Duration = Duration::from_secs(15);

#[derive(Default, Serialize, Deserialize)]
pub struct Usage {
    pub busy_seconds: f64,
    pub peak_rss_bytes: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<api::SetAside>,
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    /// Nothing until a member that answers has started.
    pub done: Option<f64>,
    pub waiting_for: Option<String>,
    /// Why it takes a dear path, and for how long.
    pub notice: Option<String>,
    /// See [`RunStatus::still_for`].
    still_for: Duration,
}

#[derive(Serialize, Deserialize)]
struct HowBusy;

impl Question for HowBusy {
    const SERVICE: Service = Service::Usage;
    type Answer = Usage;
}

#[derive(Serialize, Deserialize)]
struct HowFar(RunId);

impl Question for HowFar {
    const SERVICE: Service = Service::Progress;
    type Answer = Progress;
}

#[derive(Serialize, Deserialize)]
struct HowDear(RunId);

impl Question for HowDear {
    const SERVICE: Service = Service::Spent;
    /// Seconds of processor time.
    type Answer = Option<f64>;
}

#[derive(Serialize, Deserialize)]
struct WhichRank(RunId);

impl Question for WhichRank {
    const SERVICE: Service = Service::Frontier;
    /// See [`Evaluating::frontier`]. Nothing until the member has started.
    type Answer = Option<u64>;
}

/// Addressed to one incarnation.
#[derive(Serialize, Deserialize)]
struct Leave(u64);

impl Question for Leave {
    const SERVICE: Service = Service::Leave;
    type Answer = Option<Hindrance>;
}

pub(super) fn answer(node: &Arc<Node>) {
    let this = node.clone();
    calls::answer(&node.endpoint, move |HowBusy| ready(this.own_usage()));
    let this = node.clone();
    calls::answer(&node.endpoint, move |HowFar(run)| {
        let this = this.clone();
        async move { this.own_progress(run).await }
    });
    let this = node.clone();
    calls::answer(&node.endpoint, move |HowDear(run)| {
        let this = this.clone();
        async move { this.executor.inspect(run, |it, _| it.stopwatch.seconds()).await }
    });
    let this = node.clone();
    calls::answer(&node.endpoint, move |WhichRank(run)| {
        let this = this.clone();
        async move { this.executor.inspect(run, Evaluating::frontier).await }
    });
    let this = node.clone();
    calls::answer(&node.endpoint, move |Leave(id)| {
        // A task of its own, so that a node that is counted as leaving does leave, even if the caller has gone.
        let agreeing = tokio::spawn(this.clone().agree_to_leave(id));
        async { agreeing.await.unwrap_or(Some(Hindrance::OutOfTouch)) }
    });
}

impl Node {
    pub(crate) fn own_usage(&self) -> Usage {
        let Counters { bytes_sent, bytes_received, .. } = self.traffic();
        let busy_seconds = self.executor.busy_seconds();
        let set_aside = self.datasets.set_aside();
        Usage { busy_seconds, peak_rss_bytes: host::peak_rss(), bytes_sent, bytes_received, set_aside }
    }

    pub(crate) fn traffic(&self) -> Counters {
        self.endpoint.counters()
    }

    pub(crate) fn workers(&self) -> usize {
        self.executor.workers()
    }

    /// One entry for each member: `None` if it is silent.
    pub async fn usage(&self, members: &[Member]) -> Vec<Option<Usage>> {
        let addresses: Vec<_> = members.iter().map(|member| member.peer.address).collect();
        let ask = |address| calls::ask(&self.endpoint, address, &HowBusy, USAGE_TIMEOUT);
        stream::iter(addresses).map(ask).buffered(USAGES_AT_ONCE).collect().await
    }

    /// How far a run has come, by the mean of a few members, and what the first of them that waits is waiting for.
    pub async fn progress(&self, run: RunId, gang: &[Member]) -> Progress {
        let (few, question) = (&gang[..gang.len().min(MOST_ASKED)], HowFar(run));
        let asked = few
            .iter()
            .map(|member| calls::ask(&self.endpoint, member.peer.address, &question, PROGRESS_TIMEOUT));
        let answers = futures_util::future::join_all(asked).await;
        let heard = answers.iter().flatten().count();
        let shares = answers.iter().flatten().filter_map(|progress| progress.done);
        let done = shares.map(|done| done / heard as f64).reduce(|a, b| a + b);
        let notice = answers.iter().flatten().find_map(|progress| progress.notice.clone());
        let waiting_for = few.iter().zip(answers).find_map(|(member, answer)| match answer {
            Some(progress) => Some(format!("{} (on node {})", progress.waiting_for?, member.peer.address)),
            None => Some(format!("node {}, which is slow to answer", member.peer.address)),
        });
        Progress { done, waiting_for, notice, still_for: Duration::ZERO }
    }

    /// The answers of a run's members, as they come. This node is left out unless it `asks_itself`.
    fn poll<'a, Q: Question + Sync>(
        &'a self,
        run: &Run,
        question: &'a Q,
        asks_itself: bool,
    ) -> impl Stream<Item = Option<Q::Answer>> + use<'a, Q> {
        let members = run.survivors().into_iter().filter(|&it| asks_itself || it != self.endpoint.me());
        let ask = |peer: Peer| calls::ask_any_way(&self.endpoint, peer.address, question, MEMBER_TIMEOUT);
        stream::iter(Vec::from_iter(members.map(ask))).buffer_unordered(USAGES_AT_ONCE)
    }

    fn is_first_of(&self, run: &Run) -> bool {
        run.survivors().first().is_some_and(|first| first.id == self.endpoint.me().id)
    }

    /// The processor time that the other members have spent on a run, as far as they answer.
    pub async fn spent_by_others(&self, run: &Run) -> f64 {
        let answers: Vec<_> = self.poll(run, &HowDear(run.run), false).collect().await;
        answers.into_iter().flatten().flatten().sum()
    }

    /// The rank before which all of a run's tiles are finished, if every member says how far it is. The first of them asks.
    pub async fn frontier_of(&self, run: &Run) -> Option<u64> {
        self.is_first_of(run).then_some(())?;
        let answers: Vec<_> = self.poll(run, &WhichRank(run.run), true).collect().await;
        answers.into_iter().map(Option::flatten).min()?
    }

    /// What a run waits for, if every member has long had nothing to do and nothing on its way. The first of them asks.
    pub async fn stuck_on(&self, run: &Run) -> Option<String> {
        self.is_first_of(run).then_some(())?;
        let own = self.executor.status(run.run).await.filter(|own| own.still_for >= STUCK_AFTER)?;
        let (began, question) = (Instant::now(), HowFar(run.run));
        let answers = self.poll(run, &question, true).map(|answer| Some((answer?, began.elapsed())));
        let theirs = all_still(answers).await?;
        Some(own.waiting_for.or(theirs).unwrap_or_else(|| "nothing".into()))
    }

    /// Asks the member to finish its runs, hand over its copies and exit. Returns why it has not agreed.
    pub async fn dismiss(&self, member: &Member) -> Option<Hindrance> {
        let question = Leave(member.peer.id);
        let answer = calls::ask(&self.endpoint, member.peer.address, &question, LEAVE_TIMEOUT).await;
        answer.unwrap_or(Some(Hindrance::OutOfTouch))
    }

    async fn agree_to_leave(self: Arc<Self>, id: u64) -> Option<Hindrance> {
        if self.endpoint.me().id != id {
            return Some(Hindrance::OutOfTouch);
        }
        let hindrance = self.ledger.offer_to_leave(id).await;
        if hindrance.is_none() {
            self.ask_to_leave();
        }
        hindrance
    }

    async fn own_progress(&self, run: RunId) -> Progress {
        let mine = self.ledger.assignments().borrow().runs.iter().find(|mine| mine.run == run).cloned();
        let progress = self.executor.inspect(run, Evaluating::progress).await;
        let notice = mine.as_ref().and_then(|run| {
            let attempt = records::attempt(&run.attempt)?;
            let forecast = Forecast::new(run.dataset.n, &attempt, self.machine);
            forecast.notice(run.width, progress.as_ref()).map(|notice| notice.to_string())
        });
        if let Some(RunStatus { waiting_for, still_for }) = self.executor.status(run).await {
            return Progress { done: progress.map(|it| it.share), waiting_for, notice, still_for };
        }
        let hash = mine.map(|run| run.dataset.hash);
        let fetching = hash.is_some_and(|hash| !self.datasets.is_cached(&hash));
        let waiting_for = hash.map(|_| match fetching {
            _ if self.account.has_waiting_run() => "memory that other work holds",
            true => "the dataset",
            false => "the preparation of its data",
        });
        Progress { done: None, waiting_for: waiting_for.map(Into::into), notice, still_for: Duration::ZERO }
    }
}

/// Whether all the members were still together, for half of [`STUCK_AFTER`] before the first was asked. If so, returns what one of
/// them waits for. Each answer comes with the time since then, so it does not matter how long the asking takes.
async fn all_still(answers: impl Stream<Item = Option<(Progress, Duration)>>) -> Option<Option<String>> {
    let (mut answers, mut awaited) = (pin!(answers), None);
    while let Some(answer) = answers.next().await {
        let (progress, after) = answer?;
        (progress.still_for >= STUCK_AFTER.max(after + STUCK_AFTER / 2)).then_some(())?;
        awaited = awaited.or(progress.waiting_for);
    }
    Some(awaited)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 499 members answer 100 ms apart, and had been still for so many seconds when the first was asked.
    async fn is_stuck(seconds_before: impl Fn(u32) -> f64) -> bool {
        let answer = |nth: u32| {
            let after = Duration::from_millis(100) * nth;
            let still_for = Duration::from_secs_f64(after.as_secs_f64() + seconds_before(nth));
            Some((Progress { done: None, waiting_for: None, notice: None, still_for }, after))
        };
        all_still(stream::iter(0..499).map(answer)).await.is_some()
    }

    #[tokio::test]
    async fn a_run_is_stuck_if_all_were_still_at_once_however_long_the_asking_takes() {
        assert!(is_stuck(|_| 15.0).await);
        assert!(!is_stuck(|nth| if nth == 400 { -10.0 } else { 15.0 }).await);
    }
}
