//! Orders a large dataset on the nodes that a fit has claimed, while its driver searches for a starting point.
//!
//! Those nodes are likely to be the fit's first gang, which then finds its [stored form](geometry::stored) in their caches.
//! Nothing depends on that. So the ledger knows nothing of it, nothing is repaired, and a node gives it up for any run.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use ledger::{Drive, Run, RunId};
use likelihood::Attempt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use transport::Peer;

use super::calls::{self, Question, Service};
use super::datasets::Allotment;
use super::memory::sizes;
use super::{Node, blocking, records};

/// The driver asks each node this often, unless they are so many that it would ask more than one in the second of these times.
const RENEWAL: [Duration; 2] = [Duration::from_millis(500), Duration::from_millis(5)];
/// A node gives up if it has not been asked for so many renewals.
const LAPSE: u32 = 3;
/// Fits that arrive together change each other's shares at first. So the nodes must have been the same for this long.
const SETTLED: Duration = Duration::from_millis(300);
/// After so many gangs, the first evaluation is left to order the dataset.
const MOST_TRIES: usize = 3;

/// Has a node take part, or go on doing so.
#[derive(Serialize, Deserialize)]
struct Order {
    id: RunId,
    /// The [`Run`] that the first evaluation is expected to be, as the ledger would encode it. Only the first question has it.
    run: Option<Bytes>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Stage {
    Ordering,
    /// The node has the form, and still makes records for the others.
    Done,
    GivenUp,
}

impl Question for Order {
    const SERVICE: Service = Service::Order;
    type Answer = Stage;
}

/// A node's part in one ordering.
struct Part {
    asked: Mutex<Instant>,
    stage: Mutex<Stage>,
}

/// Has the `claimed` nodes order a fit's dataset, if its `first` attempt will be on the stored form. It never returns.
pub async fn lead(
    node: &Node,
    drive: &Drive,
    first: Bytes,
    mut claimed: watch::Receiver<Vec<Peer>>,
) -> Infallible {
    let suits = |it: Attempt| {
        // With either of these, the order depends on where the search ends.
        let likelihood::Request { model, marks, .. } = it.request();
        it.suits_stored_form(drive.dataset.n)
            && model.metric().anisotropy.is_none()
            && marks.replicate.is_none()
    };
    let tries = if records::attempt(&first).is_some_and(suits) { MOST_TRIES } else { 0 };
    for _ in 0..tries {
        while let Ok(Ok(())) = timeout(SETTLED, claimed.changed()).await {}
        let gang: Arc<[Peer]> = claimed.borrow_and_update()[..].into();
        let run = Run {
            // The ledger's numbers are far below these.
            run: rand::random::<u64>() | 1 << 63,
            fit: drive.fit,
            analyst: drive.caller.owner.clone(),
            dataset: drive.dataset.clone(),
            width: gang.len(),
            gang,
            attempt: first.clone(),
            owner: 0,
            sites: None,
            most_seconds: None,
            seq: 0,
            handovers: Arc::default(),
            memory: 0,
            request: Bytes::new(),
            bf16: false,
            is_alike: false,
            shares: Arc::default(),
        };
        tokio::select! {
            is_ordered = order(node, &run), if run.width > 1 => if is_ordered { break },
            _ = claimed.changed() => {}
        }
        if run.width > 1 {
            sleep(LAPSE * renewal(&run)).await;
        }
    }
    pending().await
}

fn renewal(run: &Run) -> Duration {
    RENEWAL[0].max(RENEWAL[1] * run.width as u32)
}

/// Returns whether every member of a `run` has the form, as soon as that is known.
async fn order(node: &Node, run: &Run) -> bool {
    let mut question = Order { id: run.run, run: Some(ledger::encode_message(run)) };
    loop {
        let ask = |peer: &Peer| calls::ask(&node.endpoint, peer.address, &question, renewal(run));
        let stages = join_all(run.gang.iter().map(ask)).await;
        if stages.iter().all(|&it| it == Some(Stage::Done)) {
            return true;
        } else if stages.contains(&Some(Stage::GivenUp)) {
            return false;
        } else if !stages.contains(&None) {
            question.run = None;
        }
        sleep(renewal(run)).await;
    }
}

/// Takes part in the orderings that drivers ask for.
pub fn answer(node: &Arc<Node>) {
    let (own, parts) = (node.clone(), Arc::<Mutex<HashMap<RunId, Arc<Part>>>>::default());
    calls::answer(&node.endpoint, move |Order { id, run }| {
        let mut all = parts.lock();
        if !all.contains_key(&id)
            && let Some(run) = run.and_then(|it| ledger::decode_message::<Run>(&it).ok())
        {
            let part = Arc::new(Part { asked: Instant::now().into(), stage: Stage::Ordering.into() });
            all.insert(id, part.clone());
            let (node, parts) = (own.clone(), parts.clone());
            tokio::spawn(async move {
                part.play(&node, &run).await;
                parts.lock().remove(&id);
            });
        }
        let renew = |part: &Arc<Part>| {
            *part.asked.lock() = Instant::now();
            *part.stage.lock()
        };
        std::future::ready(all.get(&id).map_or(Stage::GivenUp, renew))
    });
}

impl Part {
    /// Returns when the driver has stopped asking.
    async fn play(&self, node: &Node, run: &Run) {
        let mut assignments = node.ledger.assignments();
        let work = async {
            tokio::select! {
                biased;
                () = assignments.wait_for(|now| !now.runs.is_empty()).map(drop) => {}
                _ = AssertUnwindSafe(self.order(node, run)).catch_unwind() => {}
            }
            *self.stage.lock() = Stage::GivenUp;
            pending().await
        };
        let lapse = async {
            while let due = { *self.asked.lock() + LAPSE * renewal(run) }
                && Instant::now() < due
            {
                sleep_until(due).await;
            }
        };
        tokio::select! {
            () = work => {}
            () = lapse => {}
        }
    }

    /// Returns only if it fails. The first evaluation then meets the same trouble, and reports it.
    async fn order(&self, node: &Node, run: &Run) -> Option<Infallible> {
        let attempt = records::attempt(&run.attempt)?;
        let (account, owner) = (node.account.clone(), run.analyst.clone());
        let bytes = sizes::head_start(run.dataset.n, &attempt, run.width);
        let reservation = Arc::new(blocking(move || account.try_reserve(&owner, bytes)).await?);
        let (what, spent) = ("the ordering of a dataset", Duration::ZERO);
        let mut allotment = Allotment { owner: &run.analyst, reservation, what, most_seconds: None, spent };
        tracing::info!(fit = run.fit, nodes = run.width, "ordering ahead of a fit's first evaluation");
        let subscription = Box::pin(node.datasets.subscribe_ahead(run, &attempt)).await.ok()?;
        let lease = node.datasets.lease_stored(&mut allotment, &subscription, &attempt).await.ok()?.ok()?;
        let prime = move || geometry::stored::reading(|| attempt.prime(&lease.problem));
        node.datasets.scan_within(&mut allotment, prime).await.ok()?.ok()?;
        drop(allotment);
        *self.stage.lock() = Stage::Done;
        pending().await
    }
}
