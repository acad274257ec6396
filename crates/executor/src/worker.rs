//! A worker thread's loop.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Instant;

use likelihood::{Kernels, Refusal, Verdict};
use ptg::{Kernel, Stint};

use crate::board::Job;
use crate::run::{Run, Tools};
use crate::{Duty, Event, Shared};

/// The board may be half changed after a panic. A dead node is repaired; a wedged one would hang its gangs.
pub(crate) fn or_die(task: impl FnOnce()) {
    if catch_unwind(AssertUnwindSafe(task)).is_err() {
        std::process::abort();
    }
}

pub(crate) fn serve(shared: &Shared, number: usize) {
    while let Some(job) = next_job(shared) {
        let (run, verdict) = match job {
            Job::Prepare(run, me, duty) => (run, prepare(shared, run, me, &duty)),
            Job::Compute(run, tools, stint) => (run, compute(shared, number, run, &tools, stint)),
            Job::Discard(run) => {
                drop(run);
                continue;
            }
        };
        if let Some(verdict) = verdict.unwrap_or_else(|refusal| Some(Verdict::Refused(refusal))) {
            // Nobody is listening only if the node is stopping.
            _ = shared.events.blocking_send(Event::Ended { run, verdict: Box::new(verdict) });
        }
    }
}

fn next_job(shared: &Shared) -> Option<Job> {
    let mut board = shared.board.lock();
    while !board.closed {
        if let Some(job) = board.take_job() {
            shared.release(board);
            return Some(job);
        }
        shared.work.wait(&mut board);
    }
    None
}

fn prepare(shared: &Shared, id: u64, me: usize, duty: &Duty) -> Result<Option<Verdict>, Refusal> {
    let started = Instant::now();
    let run = contain(|| Run::prepare(shared, duty, me))??;
    shared.busy.add(started.elapsed());
    let mut board = shared.board.lock();
    board.start(id, Box::new(run));
    shared.release(board);
    Ok(None)
}

fn compute(
    shared: &Shared,
    worker: usize,
    id: u64,
    tools: &Tools,
    stint: Stint<Kernels>,
) -> Result<Option<Verdict>, Refusal> {
    let (tile, count, started) = (stint.tile, stint.steps.len(), Instant::now());
    let outcome = contain(|| tools.kernels.run(stint))?;
    let took = started.elapsed();
    shared.busy.add(took);
    tools.meter.ran(worker, tile, count, started, took);
    let mut board = shared.board.lock();
    board.charge(id, took.as_secs_f64());
    let verdict = board.run(id).and_then(|run| run.complete(tile, outcome));
    shared.release(board);
    Ok(verdict)
}

/// Turns a panic in the numerics into a refusal of that one evaluation.
fn contain<T>(task: impl FnOnce() -> T) -> Result<T, Refusal> {
    catch_unwind(AssertUnwindSafe(task)).map_err(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Refusal::Bug(text.unwrap_or("a kernel panicked").to_owned())
    })
}
