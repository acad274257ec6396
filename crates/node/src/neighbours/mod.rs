//! Makes the answers at very near points of a fit differ as the exact values do, so that finite differences work.
//!
//! An answer's last digits are noise, which swamps the change over a step of 1e-8. So a point that is very near an earlier
//! one, its *base*, is evaluated and checked as usual, and its answer is then moved to the base's answer plus the change that
//! a gradient predicts. The move is added to its bound, so nothing is trusted (Lemma 66 of `docs/method.md`).
//!
//! The base is chosen when the point is submitted, and is saved with the request. So neither timing nor the loss of a node
//! changes a bit. See `journal/bugs/own-optimizers.md`.

mod choice;
mod recent;
mod smoothing;

use std::time::Duration;

use bytes::Bytes;
use ledger::{Caller, Demand, EvaluationState, Ledger, Role, Run, Submission};
use likelihood::{Attempt, Machine, Verdict};

use self::choice::Point;
pub use self::recent::{RecentPoints, for_each};
use self::smoothing::Answered;
use super::build::BUILD_MARK;
use super::pricing;
use super::records::{self, Asked, Neighbours, Saved};

/// The step of a gradient by differences, as a share of each parameter's size. The error of a parabola is about its square.
const STEP: f64 = 1e-3;

/// How a run starts again once a gradient that nobody asked for has failed it.
#[derive(Clone)]
pub enum Afresh {
    ByDifferences,
    /// With this attempt, which takes the differences on the other side of one that was refused.
    Turned(Box<Attempt>),
    AsAsked,
}

impl Afresh {
    /// From the `first` attempt at the request.
    pub fn attempt(self, first: Attempt) -> Attempt {
        let steps = Vec::from_iter(choice::sizes(&first.request().model).map(|size| STEP * size));
        match self {
            Self::ByDifferences => first.with_differences(&steps),
            Self::Turned(next) => *next,
            Self::AsAsked => first,
        }
    }
}

/// The same `submission` to a `fit`, but tied to its neighbours if it has any. It then waits for their answers, and finds the
/// gradient if none of them does.
pub async fn tied(
    (ledger, machine): (&Ledger, Machine),
    (caller, fit): (&Caller, &ledger::Fit),
    recent: &RecentPoints,
    submission: Submission,
) -> Result<Submission, api::Error> {
    let asked: Asked = records::decode(&submission.request)?;
    let Some(point) = Point::new(&asked) else { return Ok(submission) };
    let Some(neighbours) = choose(ledger, (caller, fit), recent, &point).await? else {
        return Ok(submission);
    };
    // An earlier release would refuse such a request.
    if ledger.status(caller).await?.members.iter().any(|member| member.profile.build != BUILD_MARK) {
        return Ok(submission);
    }
    let mut tied = submission.clone();
    if neighbours.gradient.is_none() && !point.asks_for_gradient() {
        let attempt = records::attempt(&submission.attempt).expect("this build has just stored it");
        let (priced, demand) = pricing::price(attempt.clone().with_unasked_gradient(), fit.n, machine);
        if is_refused(ledger, fit.id, demand, ledger.most_seconds(caller).await?).await? {
            tied.attempt = records::enclose(Afresh::ByDifferences.attempt(attempt));
        } else {
            (tied.attempt, tied.demand) =
                (priced, Demand { is_raised: submission.demand.is_raised, ..demand });
        }
    }
    tied.demand.awaits = tied.demand.awaits.max(Some(neighbours.base)).max(neighbours.gradient);
    tied.request = records::encode(&asked.with_neighbours(Some(neighbours)));
    Ok(tied)
}

/// The neighbours of a `point`. The outcomes of earlier points are read only if their requests show that it may have some.
async fn choose(
    ledger: &Ledger,
    (caller, fit): (&Caller, &ledger::Fit),
    recent: &RecentPoints,
    point: &Point,
) -> Result<Option<Neighbours>, ledger::Error> {
    let mut earlier = recent.of(ledger, (caller, fit)).await?;
    let nth = earlier.iter().position(|(_, it)| point.reaches(it));
    let Some(nth) = nth.filter(|_| point.neighbours(&earlier).is_some()) else { return Ok(None) };
    let wanted = earlier[nth].0..fit.submitted;
    earlier.truncate(nth);
    let read = |it: &ledger::Evaluation| {
        earlier.extend(recent::point_of(it).and_then(|point| Some((it.seq, point.after(&it.state)?))));
    };
    recent::for_each(ledger, (caller, fit.id), wanted, read).await?;
    Ok(point.neighbours(&earlier))
}

/// How a `run` should start again, if this `verdict` would cost it its answer, perhaps only because of a gradient that nobody
/// asked for.
pub async fn after_failed_gradient(
    (ledger, machine): (&Ledger, Machine),
    run: Run,
    verdict: &Verdict,
) -> Result<Option<Afresh>, api::Error> {
    let asked = records::decode::<Asked>(&run.request).ok().filter(|it| it.neighbours.is_some());
    let point = asked.and_then(|it| Point::new(&it)).filter(|it| !it.asks_for_gradient());
    let Some((point, attempt)) = point.and_then(|point| Some((point, records::attempt(&run.attempt)?)))
    else {
        return Ok(None);
    };
    let is_elsewhere = attempt.request().model.values() != point.model.values();
    let afresh = match attempt.request().gradient.is_empty() {
        false => Afresh::ByDifferences,
        true if attempt.takes_differences() || is_elsewhere => Afresh::AsAsked,
        true => return Ok(None),
    };
    let has_failed = match verdict {
        // Whatever became of its row of attempts, no answer is saved for another point.
        Verdict::Answer(_) => is_elsewhere,
        Verdict::Refused(_) | Verdict::Short(..) => true,
        Verdict::Again(next) => {
            let demand = pricing::demand_of(next, run.dataset.n, machine);
            is_refused(ledger, run.fit, demand, run.most_seconds).await?
        }
    };
    Ok(has_failed.then(|| attempt.with_differences_turned().map_or(afresh, |it| Afresh::Turned(it.into()))))
}

async fn is_refused(
    ledger: &Ledger,
    fit: ledger::FitId,
    demand: Demand,
    most_seconds: Option<u64>,
) -> Result<bool, ledger::Error> {
    Ok(pricing::is_too_dear(&demand, most_seconds) || ledger.refusal(fit, demand).await?.is_some())
}

/// The `record` of a run's answer, moved into line with its neighbours if it has any. Nothing if it has changed in memory.
pub async fn smoothed(ledger: &Ledger, run: Run, record: Bytes) -> Result<Option<Bytes>, api::Error> {
    let Ok(Asked { neighbours: Some(Neighbours { base, gradient }), .. }) = records::decode(&run.request)
    else {
        return Ok(Some(record));
    };
    // The run has waited for both, so their outcomes are final.
    let owner = Caller { owner: run.analyst.clone(), role: Role::Analyst };
    let base = ledger.evaluation(&owner, run.fit, base, Duration::ZERO).await?;
    let source = match gradient {
        Some(seq) => Some(ledger.evaluation(&owner, run.fit, seq, Duration::ZERO).await?),
        None => None,
    };
    let make = || {
        let own = answered(&run.request, &record)?;
        let source = source.as_ref().map_or_else(|| answered(&run.request, &record), saved_in);
        Some(records::encode(&own.smoothed(base.seq, saved_in(&base).as_ref(), source.as_ref())))
    };
    // The numbers are outside their seal meanwhile, so this is done twice.
    Ok(make().filter(|smoothed| Some(smoothed) == make().as_ref()))
}

fn saved_in(evaluation: &ledger::Evaluation) -> Option<Answered> {
    let EvaluationState::Saved(answer) = &evaluation.state else { return None };
    answered(&evaluation.request, answer)
}

fn answered(request: &[u8], answer: &[u8]) -> Option<Answered> {
    Some(Answered { point: Point::new(&records::decode(request).ok()?)?, saved: Saved::read(answer).ok()? })
}
