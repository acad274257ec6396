//! Lets an evaluation learn from one of its fit that had not ended when it was submitted. See `journal/decisions/batches.md`.

use std::time::Duration;

use geometry::Census;
use ledger::{Caller, EvaluationState, Ledger, Role, Run, Submission};
use likelihood::{Attempt, Experience, Machine};

use super::records::{self, Earlier, Saved};
use super::{neighbours, pricing};

/// A fit's queue is cut into stretches of this length, and an evaluation awaits only one of its own stretch.
const STRETCH: u64 = 64;

/// The same `submission` to a `fit`, but awaiting one of the evaluations ahead of it if that is worth while. It has learnt
/// from the `earlier` one.
pub async fn in_its_batch(
    (ledger, machine): (&Ledger, Machine),
    (caller, fit): (&Caller, &ledger::Fit),
    (census, earlier): (Census, Option<&Earlier>),
    submission: Submission,
) -> Result<Submission, ledger::Error> {
    let count = (fit.submitted - fit.settled) % STRETCH;
    let own = (count > 0).then(|| records::attempt(&submission.attempt)).flatten();
    let Some(own) = own.filter(|it| it.would_be_an_anchor(fit.n)) else { return Ok(submission) };
    let first_attempt = |evaluation: &ledger::Evaluation| {
        let first = pricing::plain_attempt(&evaluation.request, census)?;
        Some((evaluation.seq, records::taught(first, earlier)))
    };
    let (wanted, mut ahead) = (fit.submitted - count..fit.submitted, Vec::new());
    neighbours::for_each(ledger, (caller, fit.id), wanted, |it| ahead.extend(first_attempt(it))).await?;
    let Some(seq) = own.worth_awaiting(fit.n, ahead) else { return Ok(submission) };
    // An attempt that awaits another is never refused, so what admission would refuse must not become one.
    if !submission.demand.is_raised && ledger.refusal(fit.id, submission.demand).await?.is_some() {
        return Ok(submission);
    }
    let (attempt, demand) = pricing::price(own.awaiting(seq), fit.n, machine);
    Ok(Submission { attempt, demand, ..submission })
}

/// The attempt of a `run`, with what it has learnt from any evaluation that it awaited. That has ended for good, so every
/// member and every heir gets the same. Also returns whether it needs more memory than it was admitted with.
pub async fn after_awaiting(
    (ledger, machine): (&Ledger, Machine),
    run: &Run,
    attempt: Attempt,
) -> Result<(Attempt, bool), api::Error> {
    let Some(seq) = attempt.awaits() else { return Ok((attempt, false)) };
    let owner = Caller { owner: run.analyst.clone(), role: Role::Analyst };
    let awaited = ledger.evaluation(&owner, run.fit, seq, Duration::ZERO).await?;
    // A member that cannot read it must not go on with another attempt than the rest.
    let unreadable = || api::Error::new(api::Code::Unavailable, "an earlier evaluation cannot be read");
    let experience = match &awaited.state {
        EvaluationState::Saved(answer) => Saved::read(answer).map_err(|_| unreadable())?.experience,
        EvaluationState::Failed(_) => None,
        EvaluationState::Queued | EvaluationState::Running => return Err(unreadable()),
    };
    let experience = experience.and_then(|it| serde_json::from_value::<Experience>(it).ok());
    let needs = |attempt: &Attempt| pricing::demand_of(attempt, run.dataset.n, machine);
    let admitted = needs(&attempt);
    let attempt = attempt.after_awaiting(experience.as_ref());
    let ledger::Demand { bytes, bytes_per_node, .. } = needs(&attempt);
    Ok((attempt, bytes > admitted.bytes || bytes_per_node > admitted.bytes_per_node))
}
