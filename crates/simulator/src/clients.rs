//! The load on a node: clients that make things and ask for them again, and a stub that does the node's duties.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use ledger::*;
use rand::seq::IteratorRandom;
use rand::{random, random_range};
use tokio::time::sleep;

use crate::history::{Fact, history, operator, verify};

/// Clients mostly deal with this many of the latest facts, which are the likeliest to be lost.
const RECENT: usize = 8;

/// Never returns. Counts the writes that this node has acknowledged.
pub async fn keep_busy(ledger: Ledger, writes: Arc<AtomicU64>) {
    let writing = async {
        loop {
            // Long scenes would otherwise spend most of their time on a large record.
            let facts = history().count() as u64;
            pause((facts * 25).clamp(1500, 5000)).await;
            if write(&ledger).await.is_ok() {
                writes.fetch_add(1, Relaxed);
            }
        }
    };
    let reading = async {
        loop {
            pause(1000).await;
            let fact = history().facts().iter().rev().take(RECENT).choose(&mut rand::rng()).cloned();
            if let Some(fact) = fact {
                _ = verify(&ledger, &fact).await;
            }
        }
    };
    tokio::join!(writing, reading, do_duties(&ledger));
}

async fn pause(most_millis: u64) {
    sleep(Duration::from_millis(random_range(0..most_millis))).await;
}

/// What `choose` makes of one of the latest facts that it has a use for.
fn pick<T>(choose: impl FnMut(&Fact) -> Option<T>) -> Option<T> {
    history().binding().filter_map(choose).take(RECENT).choose(&mut rand::rng())
}

async fn write(ledger: &Ledger) -> Result<(), Error> {
    let name = format!("{:012x}", random::<u64>() >> 16);
    let (caller, key) = (operator(&name), Some(name.clone()));
    let dataset = pick(|fact| if let Fact::Dataset { id, .. } = *fact { Some(id) } else { None });
    let fit = pick(|fact| if let Fact::Fit { id, .. } = *fact { Some(id) } else { None });
    let token = pick(|fact| if let Fact::Issued { id, hash } = *fact { Some((id, hash)) } else { None });
    let fact = match (random_range(0..10), dataset, fit, token) {
        (0..3, Some(dataset), ..) => {
            Fact::Fit { id: ledger.create_fit(&caller, key, dataset, None).await?.id, owner: name, dataset }
        }
        (3..6, _, Some(fit), _) => return evaluate(ledger, fit, name).await,
        (6, .., Some((id, hash))) => {
            history().excuse(Fact::Issued { id, hash });
            ledger.revoke_token(&caller, id).await?;
            Fact::Revoked { hash }
        }
        (7..9, ..) => {
            let hash = random();
            Fact::Issued { id: ledger.issue_token(&caller, key, hash, caller.clone(), false).await?.id, hash }
        }
        _ => {
            let holders = history().disks.values().copied().collect();
            let upload = Upload { hash: random(), n: 100, size: 1000, holders, ..Upload::default() };
            Fact::Dataset { id: ledger.record_dataset(&caller, key, upload).await?.id, owner: name }
        }
    };
    history().note(fact);
    Ok(())
}

async fn evaluate(ledger: &Ledger, fit: FitId, name: String) -> Result<(), Error> {
    let (caller, request) = (operator(&name), Bytes::from(name.clone()));
    let demand = Demand { bytes: 1 << 20, useful_nodes: random_range(1..4), ..Demand::default() };
    let submission = Submission { request: request.clone(), demand, ..Submission::default() };
    let seq = ledger.submit(&caller, Some(name), fit, submission).await?.seq;
    history().note(Fact::Submitted { fit, seq, request });
    if let EvaluationState::Saved(answer) =
        ledger.evaluation(&caller, fit, seq, Duration::from_secs(1)).await?.state
    {
        history().note(Fact::Saved { fit, seq, answer });
    }
    Ok(())
}

/// Answers every run, each time differently, and claims to have fetched every file.
async fn do_duties(ledger: &Ledger) {
    loop {
        sleep(Duration::from_millis(200)).await;
        let Assignments { runs, fetches, .. } = ledger.assignments().borrow().clone();
        let answer = || Verdict::Answer(random::<u32>().to_string().into());
        tokio::join!(
            futures_util::future::join_all(runs.iter().map(|run| ledger.report(run.run, answer()))),
            futures_util::future::join_all(fetches.iter().map(|file| ledger.holds(file.hash, file.era))),
        );
    }
}
