//! The loop between the ledger and the executor: assignments go down, verdicts come back.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use executor::{Duty, Event};
use geometry::Columns;
use ledger::{Assignments, Dataset, DatasetId, Digest, FitId, Run, RunId};
use likelihood::{Allowance, Attempt, Places, Problem, Request, Verdict};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::evaluating::Evaluating;
use super::{Node, driver, maps, records};
use crate::api;

const FETCH_PAUSE: Duration = Duration::from_millis(300);
const REPAIR_PAUSE: Duration = Duration::from_secs(3);

/// Follows the ledger's assignments for as long as the node runs.
pub async fn follow(node: Arc<Node>, mut events: mpsc::Receiver<Event<Evaluating>>) {
    let mut assignments = node.ledger.assignments();
    let (loaded, mut problems) = mpsc::channel(16);
    let (located, mut new_sites) = mpsc::channel(16);
    let mut duties = Duties {
        node: node.clone(),
        problems: HashMap::new(),
        loaded,
        new_sites: HashMap::new(),
        located,
        locating: Tasks(HashMap::new()),
        loads: Tasks(HashMap::new()),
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
                Some((hash, problem)) = problems.recv() => {
                    duties.problems.insert(hash, problem);
                    break;
                }
                Some((run, columns)) = new_sites.recv() => {
                    duties.new_sites.insert(run, columns);
                    break;
                }
                event = events.recv() => match event {
                    Some(Event::Ended { run, output }) => drop(reports.spawn(report(node.clone(), run, *output))),
                    Some(Event::Unreachable { run, peer }) => node.ledger.complain(run, peer),
                    None => return,
                },
                Some(_) = reports.join_next() => {}
            }
        }
    }
}

struct Duties {
    node: Arc<Node>,
    /// The datasets of the current runs, safe from the cache's evictions.
    problems: HashMap<Digest, Arc<Problem>>,
    loaded: mpsc::Sender<(Digest, Arc<Problem>)>,
    loads: Tasks<Digest>,
    /// Of the current runs that take theirs from a dataset.
    new_sites: HashMap<RunId, Arc<Columns>>,
    located: mpsc::Sender<(RunId, Arc<Columns>)>,
    locating: Tasks<RunId>,
    repairs: Tasks<Digest>,
    drivers: Tasks<FitId>,
}

impl Duties {
    /// Never waits: whatever is slow gets a task, and a run starts when its own dataset is here.
    fn reconcile(&mut self, assigned: &Assignments) {
        let node = &self.node;
        let mut before = std::mem::take(&mut self.problems);
        let (mut duties, mut missing, mut unlocated) = (Vec::new(), Vec::new(), Vec::new());
        self.new_sites.retain(|&id, _| assigned.runs.iter().any(|run| run.run == id));
        for run in &assigned.runs {
            let hash = run.dataset.hash;
            let known = self.problems.get(&hash).cloned().or_else(|| before.remove(&hash));
            match known.or_else(|| node.datasets.cached(&hash)) {
                Some(problem) => {
                    self.problems.insert(hash, problem.clone());
                    let Some(attempt) = attempt(node, run) else { continue };
                    match (attempt.request().places, self.new_sites.get(&run.run)) {
                        (Places::Stored { dataset, .. }, None) => {
                            let wanted = (run.clone(), problem, attempt.request().clone(), dataset);
                            unlocated.push((run.run, locate(node.clone(), wanted, self.located.clone())));
                        }
                        (_, Some(sites)) => {
                            duties.push(duty(node, run, problem, attempt.with_new_sites(sites.clone())))
                        }
                        (_, None) => duties.push(duty(node, run, problem, attempt)),
                    }
                }
                None => missing.push((hash, load(node.clone(), hash, self.loaded.clone()))),
            }
        }
        node.executor.reconcile(duties);
        self.loads.keep(missing);
        self.locating.keep(unlocated);
        self.repairs
            .keep(assigned.fetches.iter().map(|wanted| (wanted.hash, repair(node.clone(), wanted.hash))));
        self.drivers
            .keep(assigned.drives.iter().map(|drive| (drive.fit, driver::run(node.clone(), drive.clone()))));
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
                .or_insert_with(|| running.unwrap_or_else(|| AbortOnDropHandle::new(tokio::spawn(task))));
        }
    }
}

/// Nothing if another build stored it. The run is then started afresh.
fn attempt(node: &Node, run: &Run) -> Option<Attempt> {
    let attempt = records::attempt(&run.attempt);
    if attempt.is_none() {
        match records::start_afresh(run, node.machine) {
            Ok(again) => hand_in(node, run.run, again),
            Err(error) => refuse(node, run.run, &error),
        }
    }
    attempt
}

fn duty(node: &Node, run: &Run, problem: Arc<Problem>, attempt: Attempt) -> Duty<Evaluating> {
    let &Run { run: id, owner, fit, lost, memory, bf16, .. } = run;
    let pool = node.pool.clone();
    let prepare = move |place| {
        Evaluating::new(&problem, attempt.clone(), bf16, Allowance::new(pool.clone(), memory), place)
    };
    Duty { run: id, owner, job: fit, gang: run.gang.to_vec(), lost, prepare: Arc::new(prepare) }
}

/// Fetches and parses a dataset, and refuses the runs that have waited too long for it.
async fn load(node: Arc<Node>, hash: Digest, loaded: mpsc::Sender<(Digest, Arc<Problem>)>) {
    let mut waiting_since = HashMap::new();
    loop {
        let mut runs = node.ledger.assignments().borrow().runs.clone();
        runs.retain(|run| run.dataset.hash == hash);
        let Some(run) = runs.first() else { return };
        let mut gang = run.gang.to_vec();
        gang.retain(|peer| Some(peer) != run.lost.and_then(|lost| run.gang.get(lost)));
        match node.datasets.load(&run.dataset, &gang).await {
            Ok(problem) => return drop(loaded.send((hash, problem)).await),
            Err(error) => {
                for run in &runs {
                    let waited = waiting_since.entry(run.run).or_insert_with(Instant::now).elapsed();
                    if !error.retryable || waited > node.dataset_patience {
                        refuse(&node, run.run, &error);
                    }
                }
            }
        }
        sleep(FETCH_PAUSE).await;
    }
}

/// Fetches and parses a run's new sites.
async fn locate(
    node: Arc<Node>,
    (run, problem, request, dataset): (Run, Arc<Problem>, Request, DatasetId),
    located: mpsc::Sender<(RunId, Arc<Columns>)>,
) {
    let read = || maps::new_sites(&node, (&run, &problem), &request, dataset);
    if let Some(columns) = persevere(&node, run.run, read).await {
        drop(located.send((run.run, columns)).await);
    }
}

/// Tries something that a run needs until it succeeds. If it fails for good or for too long, the run is refused.
async fn persevere<T, F>(node: &Node, run: RunId, step: impl Fn() -> F) -> Option<T>
where
    F: Future<Output = Result<T, api::Error>>,
{
    let started = Instant::now();
    while node.ledger.assignments().borrow().runs.iter().any(|mine| mine.run == run) {
        match step().await {
            Ok(done) => return Some(done),
            Err(error) if error.retryable && started.elapsed() <= node.dataset_patience => {
                sleep(FETCH_PAUSE).await
            }
            Err(error) => {
                refuse(node, run, &error);
                break;
            }
        }
    }
    None
}

/// Makes the copy that the ledger wants here. Stopped when it is no longer wanted.
async fn repair(node: Arc<Node>, hash: Digest) {
    let wanted = || -> Option<Dataset> {
        node.ledger.assignments().borrow().fetches.iter().find(|dataset| dataset.hash == hash).cloned()
    };
    let copying = async {
        while let Some(dataset) = wanted() {
            if let Err(error) = node.datasets.hold(&dataset).await {
                tracing::warn!(dataset = dataset.id, %error, "cannot make a copy yet");
            }
            sleep(REPAIR_PAUSE).await;
        }
    };
    // By the clock, because a disk or a transfer may hang rather than fail. Once for each incarnation.
    let owning_up = async {
        let mut told = None;
        loop {
            sleep(node.dataset_patience / 2).await;
            let me = Some(node.endpoint.me());
            if told != me && node.ledger.lacks(hash).await.is_ok() {
                told = me;
            }
        }
    };
    tokio::select! {
        () = copying => {}
        () = owning_up => {}
    }
}

fn refuse(node: &Node, run: RunId, error: &api::Error) {
    tracing::warn!(run, %error, "refusing a run");
    hand_in(node, run, records::refusal(error));
}

fn hand_in(node: &Node, run: RunId, verdict: ledger::Verdict) {
    let ledger = node.ledger.clone();
    tokio::spawn(async move { ledger.report(run, verdict).await });
}

async fn report(node: Arc<Node>, run: RunId, mut verdict: Verdict) {
    let assigned = node.ledger.assignments().borrow().runs.iter().find(|mine| mine.run == run).cloned();
    let Some(assigned) = assigned else { return };
    if let Verdict::Again(next) = &verdict
        && let Some(&likelihood::Retry { method, reason }) = next.retries().last()
    {
        node.retries.get_or_create(&[("reason", reason.code())]).inc();
        match reason {
            likelihood::Reason::Damaged => tracing::warn!(run, ?method, %reason, "trying again"),
            _ => tracing::info!(run, ?method, %reason, "trying again"),
        }
    }
    let mut apart = records::Apart::default();
    if let Verdict::Answer(answer) = &mut verdict
        && let Some(timeline) = answer.trace.take()
    {
        apart.trace = Some(node.traces.keep(run, timeline).await);
    }
    if let Verdict::Answer(answer) = &mut verdict
        && let Some(prediction) = &mut answer.prediction
        && records::attempt(&assigned.attempt).is_some_and(|it| !it.request().predicts_little())
    {
        let rows = Arc::new(prediction.take_rows());
        let Some(file) = persevere(&node, run, || maps::store(&node, &assigned, rows.clone())).await else {
            return;
        };
        apart.map = Some(file);
    }
    let verdict = records::verdict(verdict, assigned.dataset.n, node.machine, apart);
    if let Err(error) = node.ledger.report(run, verdict).await {
        tracing::debug!(run, %error, "a verdict was not recorded");
    }
}
