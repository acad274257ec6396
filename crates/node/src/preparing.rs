//! From an assigned run to a graph that is ready for the workers.
//!
//! This reads files and orders sites, which can take minutes and cannot be cut into tasks. So it is kept off the workers:
//! it runs in its owner's turn, within the run's reservation, and ends soon after the run is withdrawn.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use executor::thread_time;
use futures_util::FutureExt;
use ledger::Run;
use likelihood::{Allowance, Attempt, Evaluation, Gang, Refusal, Verdict};

use super::datasets::{Allotment, Rows, Subscription, View};
use super::memory::Reservation;
use super::prepared::{Holdings, Prepared, Stopwatch};
use super::{Node, batches, maps};

/// Returns the prepared run, or else the verdict if that is known without running it.
pub async fn prepare(
    node: &Node,
    run: &Run,
    attempt: Attempt,
    (stopwatch, stop): (Arc<Stopwatch>, Arc<AtomicBool>),
) -> Result<Result<Prepared, Box<Verdict>>, api::Error> {
    transport::lab::mark("prepare", run.run);
    let id = run.run; let _ = id;
    let method = attempt.method();
    let (attempt, has_grown) = batches::after_awaiting((&node.ledger, node.machine), run, attempt).await?;
    if has_grown || attempt.method() != method {
        return Ok(Err(Verdict::Again(attempt).into()));
    }
    let (file, subscription) = match attempt.suits_stored_form(run.dataset.n) {
        true => (None, Some(Box::pin(node.datasets.subscribe(run, &attempt)).await?)),
        false => {
            let dataset = Box::pin(node.ledger.with_parts(run.dataset.clone())).await?;
            (Some(node.datasets.obtain(&dataset, &run.survivors()).await?), None)
        }
    };
    let reservation = node.account.reserve_for_run(&run.analyst, run.memory);
    let reservation = Arc::new(node.datasets.unless_crowded_out(reservation).await?);
    let (first, data) = (attempt.clone(), (file, subscription));
    match prepare_within(node, (run, reservation.clone()), attempt, data, (stopwatch, stop)).await {
        Err(_) if reservation.was_outgrown() => Ok(Err(first.outgrown().into())),
        outcome => outcome,
    }
}

async fn prepare_within(
    node: &Node,
    (run, reservation): (&Run, Arc<Reservation>),
    mut attempt: Attempt,
    (file, subscription): (Option<Arc<Rows>>, Option<Subscription>),
    (stopwatch, stop): (Arc<Stopwatch>, Arc<AtomicBool>),
) -> Result<Result<Prepared, Box<Verdict>>, api::Error> {
    // Every member of the gang does all of this work, so each has the whole quota for it.
    let mut allotment = Allotment {
        owner: &run.analyst,
        reservation: reservation.clone(),
        what: "the preparation of this evaluation",
        most_seconds: run.most_seconds,
        spent: Duration::ZERO,
    };
    let lease = match (&file, &subscription) {
        (Some(file), _) => {
            node.datasets.lease(&mut allotment, file.clone(), View::of(attempt.request())).await?
        }
        (_, stored) => {
            let lease =
                node.datasets.lease_stored(&mut allotment, stored.as_ref().expect("it has one"), &attempt);
            match AssertUnwindSafe(lease).catch_unwind().await.unwrap_or_else(|_| Ok(Err(crashed())))? {
                Ok(lease) => lease,
                Err(why) => return Ok(Err(Verdict::Refused(why).into())),
            }
        }
    };
    if subscription.is_some() && lease.problem.stations().is_some() {
        // Counting their knots waits for the other members, so it needs a thread that may block.
        let (problem, attempt) = (lease.problem.clone(), attempt.clone());
        let judge = move || geometry::stored::reading(|| attempt.unsuited_to(&problem));
        let judged = AssertUnwindSafe(node.datasets.scan_within(&mut allotment, judge)).catch_unwind().await;
        let judged = judged.unwrap_or_else(|_| Ok(Ok(Some(Verdict::Refused(crashed())))))?;
        if let Some(verdict) = judged.map_err(|error| api::Error::new(api::Code::Unavailable, error))? {
            return Ok(Err(verdict.into()));
        }
    }
    if let Some(id) = run.sites {
        let sites =
            maps::new_sites(node, (run, &mut allotment), (&lease.problem, attempt.request()), id).await?;
        attempt = attempt.with_new_sites(sites);
    }
    if attempt.seeks_variances() {
        let verdict =
            AssertUnwindSafe(maps::reuse(node, (run, &mut allotment), lease, attempt)).catch_unwind();
        return Ok(Err(verdict.await.unwrap_or_else(|_| Ok(Verdict::Refused(crashed())))?.into()));
    }
    let id = run.run;
    transport::lab::mark("leased", id);
    if !node.anchors.supply(&node.ledger, (run, &lease.problem), &mut attempt).await? {
        return Ok(Err(Verdict::Again(attempt.without_anchor()).into()));
    }
    let place = run.gang[..run.width].iter().position(|&member| member == node.endpoint.me());
    attempt = attempt.with_depot(node.anchors.depot(&node.ledger, run)).at_place(place);
    if run.width > 1 && !run.is_alike {
        attempt = attempt.on_unlike_kernels();
    }
    let threads = subscription.as_ref().map_or(1, Subscription::threads);
    let holdings = Holdings { lease, _subscription: subscription, _reservation: reservation };
    let (allowance, nodes) = (Allowance::new(node.pool.clone(), run.memory), run.width);
    let (fast_bf16, may_borrow, shares) = (run.bf16, run.is_alike, run.shares.clone());
    let spares = Box::new(node.datasets.spare_draft());
    let build = move || {
        transport::lab::mark("build", id);
        let gang = Gang { nodes, fast_bf16, shares: &shares };
        let (before, is_traced) = (thread_time(), attempt.request().trace);
        if let Some(next) = attempt.counted(&holdings.lease.problem).map_err(Verdict::Refused)? {
            return Err(Verdict::Again(next).into());
        }
        let instead = attempt.without_hold_out().map(Verdict::Again);
        let evaluation = Evaluation::new(&holdings.lease.problem, attempt, gang)
            .map_err(|why| instead.unwrap_or(Verdict::Refused(why)))?;
        // If that is stopped for want of memory, so is the graph's first task.
        if let Ok(Some(verdict)) = allowance.watching(|| Ok(evaluation.foregone())) {
            return Err(Box::new(verdict));
        }
        transport::lab::mark("evaluation", id);
        let graph = evaluation.graph();
        transport::lab::mark("graph", id);
        stopwatch.add(thread_time().saturating_sub(before));
        Ok(Prepared {
            evaluation,
            graph,
            is_traced,
            may_borrow,
            allowance,
            stopwatch,
            stop,
            spares,
            holdings,
        })
    };
    let unreadable = |error| api::Error::new(api::Code::Unavailable, error);
    let build =
        move || geometry::stored::reading(|| geometry::with_threads(threads, build)).map_err(unreadable);
    let built = AssertUnwindSafe(node.datasets.scan_within(&mut allotment, build)).catch_unwind().await;
    let built = built.unwrap_or_else(|_| Ok(Ok(Err(Verdict::Refused(crashed()).into()))))??;
    if let Err(verdict) = &built
        && let Verdict::Refused(why @ (Refusal::Input(_) | Refusal::Domain(_))) = &**verdict
        && let Some(file) = file
    {
        return Err(node.datasets.blame(&run.analyst, file, api::Error::stored(why.code(), why)).await);
    }
    Ok(built)
}

fn crashed() -> Refusal {
    Refusal::Bug("its preparation panicked; see the node's log".into())
}
