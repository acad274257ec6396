//! Makes the answers at very near points of a fit differ as the exact values do, so that finite differences work.
//!
//! An answer's last digits are noise, which swamps the change over a step of 1e-8. So a point that is very near an earlier
//! one, its *base*, is evaluated and checked as usual, and its answer is then moved to the base's answer plus the change that
//! a gradient predicts. The move is added to its bound, so nothing is trusted (Lemma 66 of `docs/method.md`).
//!
//! The neighbours follow from the evaluations before the point's `seq`, and are chosen for good when its answer is saved. So it
//! does not matter how the requests arrived, or which were cancelled. They are also foreseen at its submission and at the start
//! of its run, so that it seldom has to be evaluated twice. See `journal/decisions/neighbours.md`.

mod choice;
mod recent;
mod smoothing;

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::{EvaluationState, Submission};
use likelihood::{Attempt, Machine, Smoothing};

use self::choice::{Earlier, Known, Point, Tie};
pub use self::recent::{RecentPoints, Requests, for_each};
use self::smoothing::Answered;
use super::pricing;
use super::records::{self, Saved};

/// The step of a gradient by differences, as a share of each parameter's size. The error of a parabola is about its square.
const STEP: f64 = 1e-3;

/// A point, and what the ledger shows of the points that it is tied to.
pub struct Neighbours {
    point: Point,
    tie: Option<Tie>,
    /// Those of them that are saved, by `seq`.
    answers: BTreeMap<u64, Answered>,
    /// Whether no outcome of an earlier point could give it a tie.
    is_alone: bool,
}

/// What a point needs before its answer can be brought into line.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Needs {
    /// The last of its neighbours, if that has not ended.
    pub awaits: Option<u64>,
    /// If no neighbour has a gradient for it, and it asks for none: the places of the parameters that it needs one by.
    pub gradient: Option<Vec<usize>>,
}

impl Needs {
    /// Whether the answer of this `attempt` could be saved now.
    pub fn are_met_by(&self, attempt: &Attempt) -> bool {
        self.awaits.is_none() && !self.lack_a_gradient_in(attempt)
    }

    /// Whether they call for a gradient that this `attempt` neither seeks nor has given up.
    pub fn lack_a_gradient_in(&self, attempt: &Attempt) -> bool {
        self.gradient.is_some() && attempt.needed_gradient().is_none() && !attempt.has_forgone_gradient()
    }
}

impl Neighbours {
    pub fn needs(&self) -> Needs {
        let Some(Tie { base, source, changed }) = &self.tie else { return Needs::default() };
        let last = source.unwrap_or(*base).max(*base);
        let finds_its_own = source.is_none() && !self.point.asks_for_gradient();
        Needs {
            awaits: Some(last).filter(|seq| !self.answers.contains_key(seq)),
            gradient: finds_its_own.then(|| changed.clone()),
        }
    }

    /// The record of the point's `answer`, moved into line. Its [needs](Self::needs) must be met. Nothing if it has changed in memory.
    pub fn smooth(&self, answer: &[u8]) -> Option<Bytes> {
        let make = || {
            let read = || Some(Answered { point: self.point.clone(), saved: Saved::read(answer).ok()? });
            let Some(Tie { base, source, .. }) = &self.tie else {
                return Some(records::encode(&read()?.alone()));
            };
            let own = read()?;
            let source = source.map_or(&own, |seq| &self.answers[&seq]);
            Some(records::encode(&read()?.smoothed(*base, &self.answers[base], source)))
        };
        // The numbers are outside their seal meanwhile, so this is done twice.
        make().filter(|smoothed| Some(smoothed) == make().as_ref())
    }
}

/// The neighbours of a `request` that has this `seq`. Nothing if it is of a kind that has none.
pub async fn of(
    requests: Requests<'_>,
    request: &[u8],
    seq: u64,
) -> Result<Option<Neighbours>, ledger::Error> {
    let Some(point) = records::decode(request).ok().and_then(|it| Point::new(&it)) else { return Ok(None) };
    let recent = requests.before(seq).await?;
    // The outcomes of earlier points are read only if their requests show that it may have a tie.
    let first = recent.iter().find(|(_, it)| point.reaches(it)).map(|(seq, _)| *seq);
    let Some(first) = first.filter(|_| point.tie(&in_view(&recent, &BTreeMap::new())).is_some()) else {
        return Ok(Some(Neighbours { point, tie: None, answers: BTreeMap::new(), is_alone: true }));
    };
    let mut outcomes = BTreeMap::new();
    let read = |it: &ledger::Evaluation| match &it.state {
        EvaluationState::Saved(answer) => _ = outcomes.insert(it.seq, Saved::read(answer).ok()),
        EvaluationState::Failed(_) => _ = outcomes.insert(it.seq, None),
        EvaluationState::Queued | EvaluationState::Running => {}
    };
    for_each(requests.ledger, (requests.caller, requests.fit), first..seq, read).await?;
    let tie = point.tie(&in_view(&recent, &outcomes));
    let is_tied = |seq: u64| tie.as_ref().is_some_and(|it| it.base == seq || it.source == Some(seq));
    let answered = |(seq, point)| Some((seq, Answered { point, saved: outcomes.remove(&seq)?? }));
    let answers = recent.into_iter().filter(|(seq, _)| is_tied(*seq)).filter_map(answered).collect();
    Ok(Some(Neighbours { point, tie, answers, is_alone: false }))
}

/// The `recent` points as their `outcomes` show them, where those are known, and else as they are expected to end.
fn in_view(recent: &[(u64, Point)], outcomes: &BTreeMap<u64, Option<Saved>>) -> Vec<Earlier> {
    let mut earlier = Vec::new();
    for (seq, point) in recent.iter().cloned() {
        match outcomes.get(&seq) {
            None => earlier.push(Earlier::expected(seq, point, &earlier)),
            Some(None) => {}
            Some(Some(saved)) => {
                let gradient = Known::Saved(saved.any_gradient().cloned());
                earlier.push(Earlier { seq, point, base: saved.report.smoothed_from, gradient });
            }
        }
    }
    earlier
}

/// The same `submission`, made ready for the neighbours that it has if it is the next of its `fit`. It then waits for their
/// answers, and finds the gradient if none of them does.
pub async fn foreseen(
    requests: Requests<'_>,
    (fit, machine): (&ledger::Fit, Machine),
    submission: Submission,
) -> Result<Submission, ledger::Error> {
    let Some(neighbours) = of(requests, &submission.request, fit.submitted).await? else {
        return Ok(submission);
    };
    let smoothing = if neighbours.is_alone { Smoothing::NotIfAt(fit.submitted) } else { Smoothing::Perhaps };
    let attempt = records::attempt(&submission.attempt).expect("this build has just stored it");
    let (mut attempt, mut demand) = (attempt.with_smoothing(smoothing), submission.demand);
    let Needs { awaits, gradient } = neighbours.needs();
    if let Some(needed) = gradient {
        let Requests { ledger, caller, .. } = requests;
        let (refusal, most) = tokio::try_join!(ledger.refusal(fit.id, demand), ledger.most_seconds(caller))?;
        // An attempt with such a gradient is never refused, so what admission would refuse must not become one.
        if refusal.is_none() || demand.is_raised {
            attempt = with_gradient(attempt, &needed, |it| pricing::is_affordable(it, fit.n, machine, most));
            demand = pricing::demand_of(&attempt, fit.n, machine);
        }
    }
    demand.awaits = demand.awaits.max(awaits);
    Ok(Submission { attempt: records::enclose(attempt), demand, ..submission })
}

/// The `first` attempt at a request, with the best gradient by the `needed` parameters that its quota `allows`.
pub fn with_gradient(first: Attempt, needed: &[usize], allows: impl Fn(&Attempt) -> bool) -> Attempt {
    let exact = first.clone().with_unasked_gradient(needed);
    if allows(&exact) { exact } else { with_differences(first, needed, allows) }
}

/// The same with a gradient by differences: by every parameter, so that later points can share it, or else by the `needed` ones.
pub fn with_differences(first: Attempt, needed: &[usize], allows: impl Fn(&Attempt) -> bool) -> Attempt {
    let steps = Vec::from_iter(choice::sizes(&first.request().model).map(|size| STEP * size));
    let all = Vec::from_iter(0..steps.len());
    let rows = [&all, needed].into_iter().filter_map(|places| first.clone().with_differences(places, &steps));
    rows.into_iter().find(allows).unwrap_or_else(|| first.forgoing_gradient())
}
