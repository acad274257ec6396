//! The loop between the ledger and the executor: assignments go down, verdicts come back.

use std::collections::HashMap;
use std::hash::Hash;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use executor::{Duty, Event};
use futures_util::FutureExt;
use futures_util::future::OptionFuture;
use ledger::{Assignments, Caller, Demand, Digest, FitId, Ledger, Role, Run, RunId};
use likelihood::{Answer, Attempt, Smoothing, Verdict};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;
use transport::spawn_vital;

use super::blocking::StopWhenDropped;
use super::datasets::{OVERRUN, overrun};
use super::evaluating::Evaluating;
use super::neighbours::Neighbours;
use super::prepared::{Prepared, Stopwatch};
use super::preparing;
use super::sequel::{Ending, Sequel, sequel};
use super::{Node, blocking, driver, maps, neighbours, pricing, records, requests, watchdog};

const FETCH_PAUSE: Duration = Duration::from_millis(300);
const STUCK_PAUSE: Duration = Duration::from_secs(2);
/// How long the leader has to take a sick node out of a gang.
const EXCLUSION_PATIENCE: Duration = Duration::from_secs(8);
const HEADWAY_PAUSE: Duration = Duration::from_secs(1);
/// For each loss, one member may do the lost one's part besides its own, and again whatever that one had been sent.
const PARTS_FOR_A_LOSS: f64 = 2.0;
/// A gang spends at least this share of its limit before its members add up their times again.
const LEAST_BETWEEN_LOOKS: f64 = 0.05;

/// Follows the ledger's assignments for as long as the node runs.
pub async fn follow(node: Arc<Node>, mut events: mpsc::Receiver<Event<Evaluating>>) {
    let mut assignments = node.ledger.assignments();
    let (prepared, mut readied) = mpsc::channel(16);
    let mut duties = Duties {
        node: node.clone(),
        ready: HashMap::new(),
        prepared,
        runs: Tasks(HashMap::new()),
        repairs: Tasks(HashMap::new()),
        drivers: Tasks(HashMap::new()),
    };
    let mut reports = JoinSet::new();
    loop {
        let assigned = assignments.borrow_and_update().clone();
        duties.reconcile(&assigned);
        loop {
            tokio::select! {
                changed = assignments.changed() => if changed.is_ok() { break } else { return },
                Some((run, prepared)) = readied.recv() => {
                    duties.ready.insert(run, prepared);
                    break;
                }
                event = events.recv() => match event {
                    Some(Event::Ended { run, output }) => drop(reports.spawn(or_refuse(&node, run, report(node.clone(), run, Ending::Verdict(*output))))),
                    Some(Event::Unreachable { run, peer }) => node.ledger.complain(run, peer),
                    Some(Event::Undeliverable { run, why }) => drop(reports.spawn(or_refuse(&node, run, unstick(node.clone(), run, why)))),
                    None => return,
                },
                Some(_) = reports.join_next() => {}
            }
        }
    }
}

/// A prepared run, until a worker takes it.
type Handover = Arc<Mutex<Option<Prepared>>>;

struct Duties {
    node: Arc<Node>,
    /// The runs that the executor has been given.
    ready: HashMap<RunId, Handover>,
    prepared: mpsc::Sender<(RunId, Handover)>,
    runs: Tasks<RunId>,
    repairs: Tasks<Digest>,
    drivers: Tasks<FitId>,
}

impl Duties {
    /// Never waits: whatever is slow gets a task, and a run starts when it has been prepared.
    fn reconcile(&mut self, assigned: &Assignments) {
        let node = &self.node;
        self.ready.retain(|&id, _| assigned.runs.iter().any(|run| run.run == id));
        let duties =
            assigned.runs.iter().filter_map(|run| Some(duty(run, self.ready.get(&run.run)?.clone())));
        node.executor.reconcile(duties.collect());
        node.ledger.report_preparing(
            assigned.runs.iter().map(|run| run.run).filter(|run| !self.ready.contains_key(run)),
        );
        // These futures are large, and each move of one would take that much of the stack.
        let attend = |run: &Run| {
            or_refuse(node, run.run, Box::pin(attend(node.clone(), run.clone(), self.prepared.clone())))
        };
        self.runs.keep(assigned.runs.iter().map(|run| (run.run, attend(run))));
        let repair = |hash| (hash, node.datasets.clone().repair(hash, node.dataset_patience / 2));
        self.repairs.keep(assigned.fetches.iter().map(|wanted| repair(wanted.hash)));
        self.drivers.keep(
            assigned
                .drives
                .iter()
                .map(|drive| (drive.fit, Box::pin(driver::run(node.clone(), drive.clone())))),
        );
    }
}

/// One task for each key that is wanted.
struct Tasks<K>(HashMap<K, AbortOnDropHandle<()>>);

impl<K: Eq + Hash> Tasks<K> {
    /// Starts the wanted tasks that are not running, and stops all others.
    fn keep(&mut self, wanted: impl IntoIterator<Item = (K, impl Future<Output = ()> + Send + 'static)>) {
        let mut before = std::mem::take(&mut self.0);
        for (key, task) in wanted {
            let running = before.remove(&key).filter(|task| !task.is_finished());
            self.0
                .entry(key)
                .or_insert_with(|| running.unwrap_or_else(|| AbortOnDropHandle::new(spawn_vital(task))));
        }
    }
}

/// Does some `work` for a run, and refuses the run if that panics. Otherwise the run would never get a verdict, or would
/// take down one node after another.
fn or_refuse<F: Future<Output = ()>>(
    node: &Arc<Node>,
    run: RunId,
    work: F,
) -> impl Future<Output = ()> + use<F> {
    let node = node.clone();
    AssertUnwindSafe(watchdog::RUN.scope(run, work)).catch_unwind().map(move |ended| {
        if ended.is_err() {
            let why = likelihood::Refusal::Bug("a node's work on it panicked; see its log".into());
            refuse(&node, run, &api::Error::new(api::Code::Internal, why));
        }
    })
}

/// Replaces an attempt that another build stored by this build's first attempt at the same request.
async fn start_afresh(node: &Node, run: &Run) {
    let reader = &Caller { owner: run.analyst.clone(), role: Role::Operator };
    let price = move |run: Run| async move {
        let sites =
            OptionFuture::from(run.sites.map(|id| node.ledger.dataset(reader, id))).await.transpose()?;
        let submission = match pricing::afresh(&run, sites.as_ref(), node.machine) {
            Ok(submission) => submission,
            Err(error) => return Ok(records::refusal(&error)),
        };
        let is_search = node.ledger.fit(reader, run.fit, Duration::ZERO).await?.spec.is_some();
        let to = pricing::Destination { fit: run.fit, census: requests::census(&run.dataset), is_search };
        let most_seconds = std::future::ready(Ok(run.most_seconds));
        let ledger::Submission { attempt, demand, .. } =
            pricing::for_its_fit((&node.ledger, node.machine), to, most_seconds, submission).await?;
        let attempt = records::attempt(&attempt).expect("this build has just stored it");
        let smoothing = if is_search { Smoothing::Never } else { Smoothing::Perhaps };
        let attempt = records::enclose(attempt.with_smoothing(smoothing));
        let [memories, _] = node.ledger.memories(run.fit).await?;
        Ok(ledger::Verdict::Again { attempt, demand: with_the_benefit_of_the_doubt(demand, &memories) })
    };
    if let Some(verdict) = persevere(node, run.run, price).await {
        hand_in(node, run.run, verdict);
    }
}

/// An earlier release has accepted this work. If ours forecasts a few percent more than the members' `memories` hold, it is
/// tried in what there is. Like any run, it is stopped if it outgrows that.
fn with_the_benefit_of_the_doubt(demand: ledger::Demand, memories: &[u64]) -> ledger::Demand {
    let scaled = |percent: u64| ledger::Demand {
        bytes: demand.bytes.saturating_mul(percent) / 100,
        bytes_per_node: demand.bytes_per_node.saturating_mul(percent) / 100,
        spared_alone: demand.spared_alone.saturating_mul(percent) / 100,
        ..demand
    };
    (90..=100).rev().map(scaled).find(|it| ledger::could_hold(memories, it)).unwrap_or(demand)
}

fn duty(run: &Run, handover: Handover) -> Duty<Evaluating> {
    let &Run { run: id, owner, fit, .. } = run;
    let (gang, handovers) = (run.gang.to_vec(), run.handovers.to_vec());
    let prepare = move |place| Evaluating::new(handover.lock().take().expect("a run starts once"), place);
    Duty { run: id, owner, job: fit, gang, handovers, prepare: Arc::new(prepare) }
}

/// Prepares a run, and stops it if it is stuck or takes far longer than its owner may spend. Lasts until the run is withdrawn.
async fn attend(node: Arc<Node>, run: Run, prepared: mpsc::Sender<(RunId, Handover)>) {
    let (stopwatch, guard) = (Arc::new(Stopwatch::default()), StopWhenDropped::default());
    let start = async {
        let Some(attempt) = records::attempt(&run.attempt) else {
            Box::pin(start_afresh(&node, &run)).await;
            return None;
        };
        if let Some(ending) = Box::pin(reason_not_to_start(&node, &run, &attempt)).await? {
            report(node.clone(), run.run, ending).await;
            return None;
        }
        let (node, attempt, stopwatch, guard) = (&node, &attempt, &stopwatch, &guard);
        let prepare = move |run: Run| async move {
            preparing::prepare(node, &run, attempt.clone(), (stopwatch.clone(), guard.flag())).await
        };
        match keep_trying(node, run.run, prepare).await? {
            Ok(Ok(ready)) => drop(prepared.send((run.run, Arc::new(Mutex::new(Some(ready))))).await),
            Ok(Err(verdict)) => report(node.clone(), run.run, Ending::Verdict(*verdict)).await,
            Err(error) => report(node.clone(), run.run, Ending::Error(error)).await,
        }
        Some(())
    };
    let stop_if_dear = async {
        let Some(most) = run.most_seconds else { return };
        let limit = OVERRUN * most as f64 * node.machine.threads as f64;
        let look = || async {
            let Some(now) = assigned(&node, run.run) else { return (0, 0.0) };
            (now.handovers.len(), node.spent_by_others(&now).await)
        };
        overruns(&stopwatch, (limit, run.width), look).await;
        report(node.clone(), run.run, Ending::Error(overrun("this evaluation", most))).await;
    };
    let stop_if_stuck = async {
        while let Some(run) = assigned(&node, run.run) {
            if let Some(awaited) = node.stuck_on(&run).await {
                unstick(node.clone(), run.run, format!("all its nodes were idle, waiting for {awaited}"))
                    .await;
            }
            sleep(STUCK_PAUSE).await;
        }
    };
    let is_preparing = AtomicBool::new(true);
    let work = async {
        start.await;
        is_preparing.store(false, Relaxed);
        tokio::join!(stop_if_dear, stop_if_stuck, keep_reporting_headway(&node, run.run));
    };
    tokio::join!(work, give_up_if_hung(&node, run.run, &is_preparing));
    std::future::pending().await
}

/// Why a run should end before it is prepared, if it should. Nothing if it has been withdrawn or refused.
async fn reason_not_to_start(node: &Node, run: &Run, attempt: &Attempt) -> Option<Option<Ending>> {
    if attempt.has_extras() && (run.memory == 0 || attempt.is_on_hold()) {
        return Some(Some(Ending::Unheld));
    }
    // This only spares work, since the neighbours are chosen again at the end. So one member is enough.
    if run.gang[0] != node.endpoint.me() || !attempt.is_untried() {
        return Some(None);
    }
    let needs = neighbours_of(node, run, attempt).await?.map(|it| it.needs());
    Some(needs.filter(|it| !it.are_met_by(attempt)).map(Ending::Unready))
}

/// Those of a run's point, now that its place in the fit is known. Nothing if the run has been withdrawn or refused.
async fn neighbours_of(node: &Node, run: &Run, attempt: &Attempt) -> Option<Option<Neighbours>> {
    if !attempt.may_have_neighbours(run.seq) {
        return Some(None);
    }
    let owner = &Caller { owner: run.analyst.clone(), role: Role::Analyst };
    let choose = move |run: Run| async move {
        Ok(neighbours::of(node.recent_points.of(&node.ledger, owner, run.fit), &run.request, run.seq).await?)
    };
    Box::pin(persevere(node, run.run, choose)).await
}

/// If a run's work [hangs](watchdog) here, the node is sick. A run that cannot go on without it starts again.
async fn give_up_if_hung(node: &Arc<Node>, run: RunId, is_preparing: &AtomicBool) {
    watchdog::hang_of(run, is_preparing).await;
    tracing::error!(run, "this node's work on a run stands still, so others get it");
    sleep(EXCLUSION_PATIENCE).await;
    let why = format!("its work stood still on node {}", node.endpoint.me().address);
    Box::pin(unstick(node.clone(), run, why)).await;
}

/// Tells the ledger whenever a run with repeated losses has come further. Work that kills its nodes never passes the tile that does so.
async fn keep_reporting_headway(node: &Node, id: RunId) {
    let mut reported = 0;
    while let Some(run) = assigned(node, id) {
        if run.handovers.len() > 1
            && let Some(rank) = node.frontier_of(&run).await.filter(|&rank| rank > reported)
            && node.ledger.report_headway(id, rank).await.is_ok()
        {
            reported = rank;
        }
        sleep(HEADWAY_PAUSE).await;
    }
}

/// Returns once the `width` members of a run have spent more than its `limit` of seconds, and what its losses may add to that.
/// `look` gives the losses, and what the other members have spent. It is asked whenever this one has used its part of what was left.
async fn overruns<F: Future<Output = (usize, f64)>>(
    stopwatch: &Stopwatch,
    (limit, width): (f64, usize),
    look: impl Fn() -> F,
) {
    let (mut own, mut left) = (0.0, limit);
    while left >= 0.0 {
        let next = own + left.max(LEAST_BETWEEN_LOOKS * limit) / width as f64;
        stopwatch.passes(Duration::try_from_secs_f64(next).unwrap_or(Duration::MAX)).await;
        let (losses, others) = look().await;
        own = stopwatch.seconds();
        left = (1.0 + PARTS_FOR_A_LOSS * losses as f64) * limit - others - own;
    }
}

/// Ends an attempt that would never end by itself.
async fn unstick(node: Arc<Node>, run: RunId, why: String) {
    if let Some(attempt) = assigned(&node, run).and_then(|run| records::attempt(&run.attempt)) {
        tracing::error!(run, why, "a run is stuck");
        report(node, run, Ending::Verdict(attempt.stuck(why))).await;
    }
}

fn assigned(node: &Node, run: RunId) -> Option<Run> {
    node.ledger.assignments().borrow().runs.iter().find(|mine| mine.run == run).cloned()
}

/// As [`keep_trying`], but a failure gets the run refused.
async fn persevere<T, F>(node: &Node, run: RunId, step: impl Fn(Run) -> F) -> Option<T>
where
    F: Future<Output = Result<T, api::Error>>,
{
    keep_trying(node, run, step).await?.inspect_err(|error| refuse(node, run, error)).ok()
}

/// Tries something that a run needs until it succeeds, fails for good or for too long, or the run is withdrawn.
/// Each try gets the run as it then is, since its dataset's sources change as nodes come and go.
///
/// An outage of the quorum is waited out, and the patience then starts anew: until then no refusal could be recorded either.
async fn keep_trying<T, F>(node: &Node, run: RunId, step: impl Fn(Run) -> F) -> Option<Result<T, api::Error>>
where
    F: Future<Output = Result<T, api::Error>>,
{
    let mut assignments = node.ledger.assignments();
    let withdrawn =
        async { drop(assignments.wait_for(|now| now.runs.iter().all(|mine| mine.run != run)).await) };
    let tries = async {
        let (mut began, mut first_failure, mut was_late) = (Instant::now(), None, false);
        loop {
            let is_late = node.is_late(began);
            let error = match node.datasets.ailments().duty(is_late, step(assigned(node, run)?)).await {
                Ok(done) => return Some(Ok(done)),
                Err(error) => error,
            };
            // A question can outlast an outage and so miss it. But then the try has named it, or the heartbeats show it.
            let is_outage = error.is_outage || error.retryable && !node.ledger.is_led();
            if is_outage || error.retryable && await_quorum(node, assigned(node, run)?.fit).await {
                sleep(FETCH_PAUSE).await;
                (began, first_failure, was_late) = (Instant::now(), None, false);
                continue;
            }
            // One try can outlast the patience. If it has made the node sick, the leader needs the next to act on that.
            let is_overdue = first_failure.get_or_insert_with(Instant::now).elapsed() > node.dataset_patience;
            if !error.retryable || is_overdue && was_late {
                return Some(Err(error));
            }
            was_late = is_late;
            sleep(FETCH_PAUSE).await;
        }
    };
    tokio::select! {
        done = tries => done,
        () = withdrawn => None,
    }
}

/// Waits until the ledger answers a question. Returns whether there was an outage.
async fn await_quorum(node: &Node, fit: FitId) -> bool {
    let mut was_away = false;
    while Box::pin(node.ledger.memories(fit)).await.is_err_and(|error| error.is_outage()) {
        was_away = true;
        sleep(FETCH_PAUSE).await;
    }
    was_away
}

fn refuse(node: &Node, run: RunId, error: &api::Error) {
    tracing::warn!(run, %error, "refusing a run");
    hand_in(node, run, records::refusal(error));
}

fn hand_in(node: &Node, run: RunId, verdict: ledger::Verdict) {
    let ledger = node.ledger.clone();
    spawn_vital(async move { insist(&ledger, run, verdict).await });
}

/// Saves a run's answer, or else hands in its [sequel].
async fn report(node: Arc<Node>, run: RunId, ending: Ending) {
    let Some(run) = assigned(&node, run) else { return };
    let Some(admitted) = records::attempt(&run.attempt) else {
        return Box::pin(start_afresh(&node, &run)).await;
    };
    let ending = match ending {
        Ending::Verdict(Verdict::Answer(answer)) if !admitted.is_elsewhere() => {
            let Some(neighbours) = neighbours_of(&node, &run, &admitted).await else { return };
            match neighbours.as_ref().map(Neighbours::needs).filter(|it| !it.are_met_by(&admitted)) {
                Some(needs) => Ending::Unready(needs),
                None => return Box::pin(save(&node, &run, answer, neighbours.zip(Some(admitted)))).await,
            }
        }
        ending => ending,
    };
    Box::pin(go_on(&node, &run, &admitted, ending)).await;
}

/// Hands in the next attempt of a run that has no answer to save, or its refusal.
async fn go_on(node: &Node, run: &Run, admitted: &Attempt, mut ending: Ending) {
    let (ledger, machine, rows) = (&node.ledger, node.machine, run.dataset.n);
    if let Ending::Verdict(Verdict::Again(next)) = &ending
        && admitted.only_counts()
        && let Some(error) = pricing::refusal_for_the_spare((ledger, machine), run, next).await
    {
        ending = Ending::Error(error);
    }
    let memories = |run: Run| async move { Ok(ledger.memories(run.fit).await?) };
    let Some(memories) = persevere(node, run.run, memories).await else { return };
    let mut cluster = pricing::Capacity::after(run, machine, &memories);
    if matches!(ending, Ending::Unready(_)) {
        let overview = |_| async move { Ok(ledger.overview().await?) };
        let Some(overview) = Box::pin(persevere(node, run.run, overview)).await else { return };
        cluster = cluster.with(&overview);
    }
    let first = pricing::plain_attempt(&run.request, requests::census(&run.dataset));
    let verdict = match sequel(ending, (admitted, first), (&cluster, rows)) {
        Sequel::Attempt { next, awaits } => {
            note_retry(node, run.run, admitted, &next);
            let (attempt, demand) = pricing::price(next, rows, machine);
            ledger::Verdict::Again { attempt, demand: Demand { awaits: demand.awaits.max(awaits), ..demand } }
        }
        Sequel::Hold { held, plain } => ledger::Verdict::Again {
            attempt: records::enclose(held),
            demand: pricing::demand_of(&plain, rows, machine),
        },
        Sequel::Refusal(error) => {
            tracing::info!(run = run.run, %error, "refusing a run");
            records::refusal(&error)
        }
    };
    record(node, run, verdict, &[]).await;
}

fn note_retry(node: &Node, run: RunId, admitted: &Attempt, next: &Attempt) {
    if next.retries().len() > admitted.retries().len()
        && let Some(&likelihood::Retry { method, reason }) = next.retries().last()
    {
        node.retries.get_or_create(&[("reason", reason.code())]).inc();
        match reason {
            likelihood::Reason::Damaged => tracing::warn!(run, ?method, %reason, "trying again"),
            _ => tracing::info!(run, ?method, %reason, "trying again"),
        }
    }
}

/// Hands in an answer, in line with its point's `neighbours`. Those come with the attempt that has found it.
async fn save(node: &Node, run: &Run, answer: Answer, neighbours: Option<(Neighbours, Attempt)>) {
    let (rates, has_chosen) = (answer.rates.clone(), answer.predictors.is_some());
    let Some((answer, apart)) = store_apart(node, run, answer).await else { return };
    let make = move || match (records::answer(&answer, apart)?, neighbours) {
        (answer, Some((neighbours, attempt))) => neighbours.smooth(&answer, &attempt),
        (answer, None) => Some(answer),
    };
    match blocking(make).await {
        Some(answer) => record(node, run, ledger::Verdict::Answer(answer), &rates).await,
        None => return report_spoilt(node, run).await,
    }
    if !has_chosen && let Some(kept) = records::attempt(&run.attempt).and_then(|it| it.wanted_predictors()) {
        Box::pin(node.anchors.replace_lost_copies(&node.ledger, run, kept)).await;
    }
}

async fn record(node: &Node, run: &Run, verdict: ledger::Verdict, rates: &[f64]) {
    // The rates leave first, so that they are in time for the fit's next evaluation.
    let ((), reported) =
        tokio::join!(node.ledger.report_rates(run, rates), insist(&node.ledger, run.run, verdict));
    match reported {
        // Nobody else will end the run.
        Err(error @ ledger::Error::TooLong { .. }) => {
            let why = format!("its outcome cannot be saved: {error}");
            refuse(node, run.run, &api::Error::new(api::Code::TooLarge, why));
        }
        Err(ledger::Error::BrokenSeal) => report_spoilt(node, run).await,
        Err(error) => {
            let why = format!("its outcome cannot be saved: {error}");
            refuse(node, run.run, &api::Error::new(api::Code::Internal, why));
        }
        Ok(()) => {}
    }
}

/// Reports a verdict for as long as that may yet succeed, and the run is this node's. The member that has a verdict never counts
/// as stuck, so nothing else would end the run.
async fn insist(ledger: &Ledger, run: RunId, verdict: ledger::Verdict) -> Result<(), ledger::Error> {
    while ledger.assignments().borrow().runs.iter().any(|mine| mine.run == run) {
        match ledger.report(run, verdict.clone()).await {
            Err(ledger::Error::Superseded) => break,
            Err(error) if error.retryable() && error != ledger::Error::BrokenSeal => {
                tracing::debug!(run, %error, "a verdict was not recorded")
            }
            reported => return reported,
        }
        sleep(FETCH_PAUSE).await;
    }
    Ok(())
}

/// Asks for another attempt, because the answer has changed in memory.
async fn report_spoilt(node: &Node, run: &Run) {
    if let Some(attempt) = records::attempt(&run.attempt) {
        Box::pin(go_on(node, run, &attempt, Ending::Verdict(attempt.clone().spoilt()))).await;
    }
}

/// Stores the parts of an answer that are too large for the ledger. Nothing if the run has been withdrawn or refused.
async fn store_apart(node: &Node, run: &Run, mut answer: Answer) -> Option<(Arc<Answer>, records::Apart)> {
    let mut apart = records::Apart::default();
    if let Some(predictors) = answer.predictors.take() {
        apart.predictors = node.anchors.store(&node.ledger, run, predictors).await;
    }
    if let Some(variances) = answer.variances.take() {
        node.variances.store(&node.ledger, &run.dataset, variances).await;
    }
    if let Some(timeline) = answer.trace.take() {
        apart.trace = node.traces.keep(run, timeline, node.datasets.draft()).await;
    }
    let answer = Arc::new(answer);
    if answer.prediction.is_some()
        && records::attempt(&run.attempt).is_some_and(|it| !it.request().predicts_little())
    {
        let store = |_| node.datasets.outlasting_full_disks(maps::store(node, run, answer.clone()));
        apart.map = Some(persevere(node, run.run, store).await?);
    }
    Some((answer, apart))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In a gang of four that may spend 40 seconds.
    async fn is_stopped(own: u64, others: u64, losses: usize) -> bool {
        let (stopwatch, look) = (Stopwatch::default(), || std::future::ready((losses, others as f64)));
        stopwatch.add(Duration::from_secs(own));
        tokio::time::timeout(Duration::ZERO, overruns(&stopwatch, (40.0, 4), look)).await.is_ok()
    }

    #[tokio::test]
    async fn a_member_may_spend_what_the_others_do_not() {
        assert!(!is_stopped(36, 3, 0).await && is_stopped(38, 3, 0).await);
    }

    #[tokio::test]
    async fn an_heir_has_time_for_the_lost_members_part_too() {
        let is_stopped = async |seconds, losses| is_stopped(seconds, 3 * seconds, losses).await;
        assert!(!is_stopped(9, 0).await && is_stopped(11, 0).await);
        assert!(!is_stopped(21, 1).await && is_stopped(31, 1).await);
        assert!(!is_stopped(69, 3).await && is_stopped(71, 3).await);
    }
}
