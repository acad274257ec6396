//! A worker thread's loop.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ptg::{Kernel, Outcome, Stint};

use crate::board::Work;
use crate::duty::{Duty, Event};
use crate::program::{Observation, Place, Program};
use crate::run::Run;
use crate::shared::Shared;

/// The output of a run that has just ended, early or not.
type Ended<P> = Result<Option<<P as Program>::Output>, <P as Program>::Output>;

/// The board may be half changed after a panic. A dead node is repaired; a wedged one would hang its gangs.
pub(crate) fn or_die(task: impl FnOnce()) {
    if catch_unwind(AssertUnwindSafe(task)).is_err() {
        std::process::abort();
    }
}

pub(crate) fn serve<P: Program>(shared: &Shared<P>, number: usize) {
    while let Some(work) = next_work(shared, number) {
        perform(shared, number, work);
    }
}

/// Starts any [stand-ins](crate::stand_ins) that are due. One that cannot be started is due again at the next call.
pub(crate) fn start_stand_ins<P: Program>(shared: &Arc<Shared<P>>) {
    let hired = shared.board.lock().hire_stand_ins();
    for (number, owner) in hired {
        let own = shared.clone();
        let stand_in = move || {
            while let Some(work) = next_work_of(&own, number, owner) {
                perform(&own, number, work);
            }
        };
        if std::thread::Builder::new().name(format!("stand-in-{number}")).spawn(|| or_die(stand_in)).is_err()
        {
            shared.board.lock().roster.dismiss(number);
        }
    }
}

fn perform<P: Program>(shared: &Shared<P>, number: usize, work: Work<P>) {
    let (run, ended) = match work {
        Work::Prepare(run, me, duty) => (run, prepare(shared, number, run, me, &duty)),
        Work::Compute(run, program, stint) => (run, compute(shared, number, run, &*program, stint)),
        Work::Discard(run) => return drop(run),
    };
    if let Some(output) = ended.unwrap_or_else(Some) {
        // Nobody is listening only if the node is stopping.
        _ = shared.events.blocking_send(Event::Ended { run, output });
    }
}

fn next_work<P: Program>(shared: &Shared<P>, worker: usize) -> Option<Work<P>> {
    let mut board = shared.board.lock();
    while !board.closed {
        let work = board.take_work();
        let owner = work.as_ref().and_then(|work| board.owner_of(work));
        board.roster.assign(worker, owner);
        if work.is_some() {
            shared.release(board);
            return work;
        }
        shared.work.wait(&mut board);
    }
    None
}

fn next_work_of<P: Program>(shared: &Shared<P>, stand_in: usize, owner: u64) -> Option<Work<P>> {
    let mut board = shared.board.lock();
    while !board.closed && board.roster.are_workers_held() {
        if let Some(work) = board.take_work_of(|it| it == owner) {
            shared.release(board);
            return Some(work);
        }
        if !board.has_runs_of(owner) {
            break;
        }
        shared.stand_ins.wait(&mut board);
    }
    board.roster.dismiss(stand_in);
    None
}

/// A stand-in's time by the clock is left out, since all the workers count as busy meanwhile.
fn count_busy<P: Program>(shared: &Shared<P>, worker: usize, took: Duration, used: Duration) {
    shared.busy.add(if worker < shared.config.threads { took } else { Duration::ZERO }, used);
}

fn prepare<P: Program>(shared: &Shared<P>, worker: usize, id: u64, me: usize, duty: &Duty<P>) -> Ended<P> {
    let (started, before) = (Instant::now(), crate::thread_time());
    let place = Place { me, receive_budget: shared.config.receive_budget, busy: shared.busy.clone() };
    let start = |program| Run::new(program, me, shared.config.threads);
    let run = contain(|| (duty.prepare)(place).map(start)).map_err(P::panicked)??;
    count_busy(shared, worker, started.elapsed(), crate::thread_time().saturating_sub(before));
    let mut board = shared.board.lock();
    board.start(id, Box::new(run));
    shared.release(board);
    Ok(None)
}

fn compute<P: Program>(
    shared: &Shared<P>,
    worker: usize,
    id: u64,
    program: &P,
    stint: Stint<P::Kernel>,
) -> Ended<P> {
    let (tile, tasks, started) = (stint.tile, stint.steps.len(), Instant::now());
    let before = crate::thread_time();
    let run = || {
        let outcome = program.kernel().run(stint);
        let output = match &outcome {
            Outcome::Finished(summary, _) => program.output(tile, summary),
            Outcome::Open(_) | Outcome::Jump(..) => None,
        };
        (outcome, output)
    };
    let (outcome, output) = contain(|| P::attend(id, run)).map_err(P::panicked)?;
    let (took, used) = (started.elapsed(), crate::thread_time().saturating_sub(before));
    count_busy(shared, worker, took, used);
    program.observe(Observation::Ran { worker, tile, tasks, started, took, used });
    let mut board = shared.board.lock();
    board.charge(id, took.as_secs_f64());
    let output = board.run(id).and_then(|run| {
        run.engine.complete(tile, outcome);
        run.has_ended |= output.is_some();
        output
    });
    shared.release(board);
    Ok(output)
}

/// Turns a panic in the numerics into its message, so that it ends only that one run.
fn contain<T>(task: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(task)).map_err(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        text.unwrap_or("a kernel panicked").to_owned()
    })
}
