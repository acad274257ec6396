//! Noticing that a node's part in a run stands still.
//!
//! Such work waits for other nodes only with timeouts, and for memory and turns only while other work has them. So it can
//! hang only in a thread, be it on a disk, a page or a lock. Every thread for slow work, and every worker's task, is therefore a [`Job`], whose
//! processor time shows whether it lives. One that is starved, or waits for the network, still uses a little.

use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use geometry::Meter;
use ledger::RunId;
use parking_lot::Mutex;

/// Time is a count of these, so that a process that was paused does not blame its threads.
const TICK: Duration = Duration::from_secs(1);
/// A job hangs once it has stood still for this many.
const HUNG: u32 = 25;
/// A silence that is older has ended, or another question would have timed out since.
const RECENT: Duration = Duration::from_secs(8);

static JOBS: Mutex<Vec<Weak<Job>>> = Mutex::new(Vec::new());
static NEXT_ID: AtomicU64 = AtomicU64::new(0);
/// How many questions for a record have gone unanswered.
static SILENCES: AtomicU64 = AtomicU64::new(0);
/// When the last did, here or on a member that this node waits for.
static LAST_SILENCE: Mutex<Option<Instant>> = Mutex::new(None);

tokio::task_local! {
    /// The run that a task works for.
    pub static RUN: RunId;
}

/// Work on a thread of its own, and on any that it starts.
pub struct Job {
    id: u64,
    run: Option<RunId>,
    /// Whether it is a worker's task.
    is_task: bool,
    meter: Meter,
    /// Set once nobody waits for it.
    stop: Arc<AtomicBool>,
    /// What its meter read when it was found to hang.
    hung_at: Mutex<Option<Duration>>,
}

impl Job {
    pub fn new(run: Option<RunId>, stop: Arc<AtomicBool>) -> Arc<Self> {
        Self::listed(run, false, stop)
    }

    pub fn of_a_worker(run: RunId) -> Arc<Self> {
        Self::listed(Some(run), true, Arc::default())
    }

    fn listed(run: Option<RunId>, is_task: bool, stop: Arc<AtomicBool>) -> Arc<Self> {
        let (meter, hung_at) = Default::default();
        let job = Arc::new(Self { id: NEXT_ID.fetch_add(1, Relaxed), run, is_task, meter, stop, hung_at });
        let mut jobs = JOBS.lock();
        jobs.retain(|job| job.strong_count() > 0);
        jobs.push(Arc::downgrade(&job));
        job
    }

    /// Does its `work`, which must be all that this thread does meanwhile.
    pub fn perform<T>(self: Arc<Self>, work: impl FnOnce() -> T) -> T {
        self.meter.clone().count(work)
    }

    fn still_hangs(&self) -> bool {
        self.hung_at.lock().is_some_and(|then| then == self.meter.read())
    }
}

/// The time since a job last ran.
struct Standstill {
    own: Duration,
    /// The jobs that were under way then. It may wait for what one of those is making, so it does not hang while they run.
    /// Tasks are left out, since one often waits for the very member that waits for this job.
    others: Vec<Meter>,
    theirs: Duration,
    ticks: u32,
}

#[derive(Default)]
struct Standstills {
    by_job: HashMap<u64, Standstill>,
    /// What each job's meter read at the last tick.
    readings: HashMap<u64, Duration>,
    /// [`SILENCES`], at the last tick.
    silences: u64,
}

impl Standstills {
    /// Lets time pass, and returns whether one of the `run`'s jobs hangs.
    ///
    /// A job that hangs keeps its turn and its memory. So it counts for any run that `is_preparing` and has no job yet. A task keeps its
    /// worker, and counts for any run that has none. It does not hang while any lasting job or task runs.
    fn tick(&mut self, (run, is_preparing): (RunId, bool), jobs: &[Arc<Job>]) -> bool {
        let mut before = std::mem::take(&mut self.by_job);
        let last =
            std::mem::replace(&mut self.readings, jobs.iter().map(|it| (it.id, it.meter.read())).collect());
        let any_runs = last.iter().any(|(id, then)| self.readings.get(id).is_some_and(|now| now != then));
        let is_own = |job: &Job| job.run == Some(run) && !job.stop.load(Relaxed);
        let is_idle = !jobs.iter().any(|job| is_own(job));
        let holds_it_up = |job: &Job| is_idle && (is_preparing || job.is_task) && job.still_hangs();
        for job in jobs.iter().filter(|job| is_own(job) || holds_it_up(job)) {
            let own = self.readings[&job.id];
            let mut still = before.remove(&job.id).filter(|still| still.own == own).unwrap_or_else(|| {
                let others = jobs.iter().filter(|job| !job.is_task).map(|job| job.meter.clone()).collect();
                Standstill { own, others, theirs: Duration::ZERO, ticks: 0 }
            });
            let theirs = still.others.iter().map(Meter::read).sum();
            let may_wait = std::mem::replace(&mut still.theirs, theirs) != theirs || job.is_task && any_runs;
            still.ticks = if may_wait { 0 } else { still.ticks + 1 };
            if still.ticks >= HUNG {
                *job.hung_at.lock() = Some(own);
            }
            self.by_job.insert(job.id, still);
        }
        self.by_job.values().any(|still| still.ticks >= HUNG)
    }

    /// Begins every count anew if there are more `silences` than before. See [`note_silence`].
    fn excuse(&mut self, silences: u64) {
        if std::mem::replace(&mut self.silences, silences) != silences {
            self.by_job.clear();
        }
    }
}

/// Returns once one of the `run`'s jobs hangs.
pub async fn hang_of(run: RunId, is_preparing: &AtomicBool) {
    let mut standstills = Standstills::default();
    loop {
        tokio::time::sleep(TICK).await;
        standstills.excuse(SILENCES.load(Relaxed));
        if standstills.tick((run, is_preparing.load(Relaxed)), &jobs()) {
            return;
        }
    }
}

/// Says that a member has not answered a question for a record. No job hangs while that goes on: the asker may be one of
/// the executor's workers, and hold a lock that the job waits for. The leader ends such a silence, as soon as there is a leader.
pub fn note_silence() {
    hear_of_silence(Duration::ZERO);
}

/// The same for a silence that another member met so long `ago`, while this node waits for that member. The time keeps two members
/// from excusing each other for ever.
pub fn hear_of_silence(ago: Duration) {
    if ago < RECENT {
        SILENCES.fetch_add(1, Relaxed);
        let mut last = LAST_SILENCE.lock();
        *last = Instant::now().checked_sub(ago).max(*last);
    }
}

/// The time since the last silence, if that may still go on.
pub fn recent_silence() -> Option<Duration> {
    LAST_SILENCE.lock().map(|at| at.elapsed()).filter(|&ago| ago < RECENT)
}

/// Whether a job that was found to hang has not moved since.
pub fn has_hung_job() -> bool {
    jobs().iter().any(|job| job.still_hangs())
}

fn jobs() -> Vec<Arc<Job>> {
    JOBS.lock().iter().filter_map(Weak::upgrade).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_hangs_only_if_neither_it_nor_one_that_it_may_wait_for_runs() {
        let jobs = [None, Some(1), None].map(|run| Job::new(run, Arc::default()));
        let hangs_beside = |busy: usize, run| {
            let mut standstills = Standstills::default();
            standstills.tick(run, &jobs[..2]);
            (0..2 * HUNG).any(|_| {
                let job = jobs[busy].clone();
                std::thread::spawn(|| job.perform(std::thread::yield_now)).join().unwrap();
                standstills.tick(run, &jobs)
            })
        };
        assert_eq!([0, 1, 2].map(|busy| hangs_beside(busy, (1, true))), [false, false, true]);
        jobs[1].stop.store(true, Relaxed);
        assert!(!hangs_beside(2, (1, false)) && hangs_beside(2, (7, true)));
    }

    #[test]
    fn a_workers_task_hangs_unless_another_lasts_and_runs() {
        let jobs = [Job::of_a_worker(1), Job::of_a_worker(2)];
        let hangs = |run, other_runs: bool| {
            let mut standstills = Standstills::default();
            (0..2 * HUNG).any(|_| {
                let job = jobs[1].clone();
                std::thread::spawn(move || other_runs.then(|| job.perform(std::thread::yield_now)))
                    .join()
                    .unwrap();
                standstills.tick((run, false), &jobs)
            })
        };
        // The third run has no task, and waits for the first one's worker.
        assert_eq!(
            [hangs(3, false), hangs(1, true), hangs(1, false), hangs(3, false)],
            [false, false, true, true]
        );
    }

    #[test]
    fn a_job_hangs_only_once_no_member_is_silent() {
        let (jobs, mut standstills) = ([Job::new(Some(1), Arc::default())], Standstills::default());
        let last_silence = 3 * u64::from(HUNG);
        let hung_at = (0..10 * last_silence).find(|&tick| {
            // A question times out after three ticks.
            standstills.excuse(tick.min(last_silence) / 3);
            standstills.tick((1, false), &jobs)
        });
        assert_eq!(hung_at.map(|tick| tick + 1 - last_silence), Some(u64::from(HUNG)));
    }
}
