//! The loop between the ledger and the executor: assignments go down, verdicts come back.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use executor::{Duty, Event};
use ledger::{Assignments, Dataset, Digest, FitId, Run, RunId};
use likelihood::{Allowance, Problem, Verdict};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::evaluating::Evaluating;
use super::{Node, driver, records};
use crate::api;

const FETCH_PAUSE: Duration = Duration::from_millis(300);
const REPAIR_PAUSE: Duration = Duration::from_secs(3);

/// Follows the ledger's assignments for as long as the node runs.
pub async fn follow(node: Arc<Node>, mut events: mpsc::Receiver<Event<Evaluating>>) {
    let mut assignments = node.ledger.assignments();
    let (loaded, mut problems) = mpsc::channel(16);
    let mut duties = Duties {
        node: node.clone(),
        problems: HashMap::new(),
        loaded,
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
    repairs: Tasks<Digest>,
    drivers: Tasks<FitId>,
}

impl Duties {
    /// Never waits: whatever is slow gets a task, and a run starts when its own dataset is here.
    fn reconcile(&mut self, assigned: &Assignments) {
        let node = &self.node;
        let mut before = std::mem::take(&mut self.problems);
        let (mut duties, mut missing) = (Vec::new(), Vec::new());
        for run in &assigned.runs {
            let hash = run.dataset.hash;
            let known = self.problems.get(&hash).cloned().or_else(|| before.remove(&hash));
            match known.or_else(|| node.datasets.cached(&hash)) {
                Some(problem) => {
                    self.problems.insert(hash, problem.clone());
                    duties.extend(duty(node, run, problem));
                }
                None => missing.push((hash, load(node.clone(), hash, self.loaded.clone()))),
            }
        }
        node.executor.reconcile(duties);
        self.loads.keep(missing);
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

fn duty(node: &Node, run: &Run, problem: Arc<Problem>) -> Option<Duty<Evaluating>> {
    let Some(attempt) = records::attempt(&run.attempt) else {
        match records::start_afresh(run, node.machine) {
            Ok(again) => hand_in(node, run.run, again),
            Err(error) => refuse(node, run.run, &error),
        }
        return None;
    };
    let &Run { run: id, owner, fit, lost, memory, bf16, .. } = run;
    let pool = node.pool.clone();
    let prepare = move |place| {
        let program =
            Evaluating::new(&problem, attempt.clone(), bf16, Allowance::new(pool.clone(), memory), place);
        program.map_err(|why| Box::new(Verdict::Refused(why)))
    };
    Some(Duty { run: id, owner, job: fit, gang: run.gang.to_vec(), lost, prepare: Arc::new(prepare) })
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
    let n =
        node.ledger.assignments().borrow().runs.iter().find(|mine| mine.run == run).map(|run| run.dataset.n);
    let Some(n) = n else { return };
    if let Verdict::Again(next) = &verdict
        && let Some(&likelihood::Retry { method, reason }) = next.retries().last()
    {
        node.retries.get_or_create(&[("reason", reason.code())]).inc();
        match reason {
            likelihood::Reason::Damaged => tracing::warn!(run, ?method, %reason, "trying again"),
            _ => tracing::info!(run, ?method, %reason, "trying again"),
        }
    }
    let mut location = None;
    if let Verdict::Answer(answer) = &mut verdict
        && let Some(timeline) = answer.trace.take()
    {
        location = Some(node.traces.keep(run, timeline).await);
    }
    if let Err(error) = node.ledger.report(run, records::verdict(verdict, n, node.machine, location)).await {
        tracing::debug!(run, %error, "a verdict was not recorded");
    }
}
