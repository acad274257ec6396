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
mod second;
mod smoothing;

use std::collections::BTreeMap;

use bytes::Bytes;
use ledger::{EvaluationState, Submission};
use likelihood::curvature::is_flat;
use likelihood::{Attempt, Cluster, Machine, Smoothing};

use self::choice::{Earlier, Known, Point, Tie};
pub use self::recent::{RecentPoints, Requests, for_each};
use self::second::Corners;
use self::smoothing::Answered;
use super::pricing;
use super::records::{self, Saved};

/// The step of a gradient by differences, as a share of each parameter's size. The error of a parabola is about its square.
const STEP: f64 = 1e-3;

/// A point, and what the ledger shows of the points that it is tied to.
pub struct Neighbours {
    point: Point,
    tie: Option<Tie>,
    /// If it completes a second difference at the peak. That goes before its tie.
    corners: Option<Corners>,
    /// An evaluation that has not ended, and whose gradient could still change those.
    doubt: Option<u64>,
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
    /// Whether that gradient is to lead to the curvature.
    pub curvature: bool,
}

impl Needs {
    /// Whether the answer of this `attempt` could be saved now.
    pub fn are_met_by(&self, attempt: &Attempt) -> bool {
        self.awaits.is_none() && self.agree_with(attempt)
    }

    /// Whether this `attempt` seeks just the gradient that they call for, or has given that up. One that they do not call for
    /// would change the answer's last digits, which would then depend on what was known at its submission.
    pub fn agree_with(&self, attempt: &Attempt) -> bool {
        let is_alike = match (&self.gradient, attempt.needed_gradient()) {
            (Some(needed), Some(sought)) => needed.iter().all(|place| sought.contains(place)),
            (needed, sought) => needed.is_none() && sought.is_none(),
        };
        attempt.has_forgone_gradient() || is_alike && self.curvature == attempt.has_considered_curvature()
    }

    /// The `first` attempt at a request, with as much of the gradient and the curvature that they call for as its quota `allows`.
    pub fn added_to(&self, first: Attempt, allows: impl Fn(&Attempt) -> bool) -> Attempt {
        let first = first.without_unasked_gradient();
        let Some(needed) = &self.gradient else { return first };
        let mut exact = first.clone().with_unasked_gradient(needed);
        if self.curvature {
            let seeking = exact.clone().seeking_curvature(true);
            exact = exact.seeking_curvature(allows(&seeking));
        }
        if allows(&exact) { exact } else { with_differences(first.in_place_of(&exact), needed, allows) }
    }
}

impl Neighbours {
    /// The evaluations whose answers it may be made from.
    fn seqs(&self) -> impl Iterator<Item = u64> {
        let of_tie = self.tie.iter().flat_map(|it| [Some(it.base), it.source]);
        let of_corners = self
            .corners
            .iter()
            .flat_map(|it| [Some(it.beside[0]), Some(it.beside[1]), Some(it.opposite), it.source]);
        of_tie.chain(of_corners).flatten()
    }

    pub fn needs(&self) -> Needs {
        let awaits = self.seqs().max().filter(|seq| !self.answers.contains_key(seq)).max(self.doubt);
        let gradient = match (&self.corners, &self.tie) {
            (Some(Corners { source: None, changed, .. }), _) => Some(changed),
            (None, Some(Tie { source: None, changed, .. })) if !self.point.asks_for_gradient() => {
                Some(changed)
            }
            _ => None,
        };
        Needs { awaits, curvature: gradient.is_some() && self.corners.is_some(), gradient: gradient.cloned() }
    }

    /// The record of the point's `answer` by some `attempt`, moved into line. Its [needs](Self::needs) must be met. Nothing if
    /// it has changed in memory.
    pub fn smooth(&self, answer: &[u8], attempt: &Attempt) -> Option<Bytes> {
        let read = || {
            let mut saved = Saved::read(answer).ok()?;
            if attempt.seeks_curvature() && attempt.takes_differences() {
                saved.curvature = saved.gradient.take();
            }
            Some(Answered { point: self.point.clone(), saved })
        };
        let make = || {
            let (own, at) = (read()?, |seq: &u64| &self.answers[seq]);
            let saved = match (&self.corners, &self.tie) {
                (Some(it), _) if it.source.is_some() || own.saved.curvature.is_some() => {
                    let others = (it.beside.each_ref().map(at), at(&it.opposite));
                    read()?.completing(it.opposite, others, it.source.as_ref().map_or(&own, at))
                }
                (_, Some(it)) => read()?.smoothed(it.base, at(&it.base), it.source.as_ref().map_or(&own, at)),
                _ => own.alone(),
            };
            Some(records::encode(&saved))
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
    let mut found =
        Neighbours { point, tie: None, corners: None, doubt: None, answers: BTreeMap::new(), is_alone: true };
    let point = &found.point;
    // The outcomes of earlier points are read only if their requests show that it may have neighbours.
    if !recent.iter().any(|(_, it)| point.reaches(it) || point.may_share_a_side(it)) {
        return Ok(Some(found));
    }
    let expected = in_view(&recent, &BTreeMap::new());
    let has_corners = point.corners(&expected).is_some();
    let matters = |it: &Point| {
        point.shares_a_neighbour_with(it)
            || has_corners && (point.may_share_a_difference(it) || point.is_near_for_curvature(it))
    };
    let first = recent.iter().find(|(_, it)| matters(it)).map(|(seq, _)| *seq);
    let Some(first) = first.filter(|_| has_corners || point.tie(&expected).is_some()) else {
        return Ok(Some(found));
    };
    let mut outcomes = BTreeMap::new();
    let read = |it: &ledger::Evaluation| match &it.state {
        EvaluationState::Saved(answer) => _ = outcomes.insert(it.seq, Saved::read(answer).ok()),
        EvaluationState::Failed(_) => _ = outcomes.insert(it.seq, None),
        EvaluationState::Queued | EvaluationState::Running => {}
    };
    for_each(requests.ledger, (requests.caller, requests.fit), first..seq, read).await?;
    let earlier = in_view(&recent, &outcomes);
    let tie = point.tie(&earlier);
    // Away from the peak, such points are more likely an optimizer's than a Hessian's, and the curvature is not worth its cost.
    let slope = tie.as_ref().and_then(|it| outcomes.get(&it.source?)?.as_ref()?.any_gradient());
    let is_worth_it =
        |it: &Corners| it.source.is_some() || slope.is_none_or(|slope| is_flat(slope, &it.changed));
    found.corners = has_corners.then(|| point.corners(&earlier)).flatten().filter(is_worth_it);
    (found.tie, found.is_alone) = (tie, false);
    let awaited =
        earlier.iter().filter(|it| it.seq >= first && (point.reaches(&it.point) || found.corners.is_some()));
    let first_gradient =
        earlier.iter().find(|it| point.reaches(&it.point) && it.has_gradient()).map(|it| it.seq);
    found.doubt = awaited
        .filter_map(|it| it.hangs_on)
        .chain(first_gradient)
        .max()
        .filter(|seq| *seq >= first && !outcomes.contains_key(seq));
    let seqs = Vec::from_iter(found.seqs());
    let answered = |(seq, point)| Some((seq, Answered { point, saved: outcomes.remove(&seq)?? }));
    found.answers = recent.into_iter().filter(|(seq, _)| seqs.contains(seq)).filter_map(answered).collect();
    Ok(Some(found))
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
                let curvature = saved.curvature.as_ref().map(|it| it.parameters.clone()).unwrap_or_default();
                let (base, row) = (saved.report.smoothed_from, point.row(&earlier));
                earlier.push(Earlier { seq, point, base, gradient, curvature, row, hangs_on: None });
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
    let needs = neighbours.needs();
    if needs.gradient.is_some() {
        let Requests { ledger, caller, .. } = requests;
        let (refusal, most, memories, overview) = tokio::try_join!(
            ledger.refusal(fit.id, demand),
            ledger.most_seconds(caller),
            ledger.memories(fit.id),
            Box::pin(ledger.overview()),
        )?;
        let cluster = pricing::Capacity::at_first(fit.n, machine, &memories, most).with(&overview);
        // An attempt with such a gradient is never refused, so what admission would refuse must not become one.
        if refusal.is_none() || demand.is_raised {
            attempt = needs.added_to(attempt, |it| cluster.allows(it));
            demand = pricing::demand_of(&attempt, fit.n, machine);
        }
    }
    demand.awaits = demand.awaits.max(needs.awaits);
    Ok(Submission { attempt: records::enclose(attempt), demand, ..submission })
}

/// The `first` attempt at a request, with a gradient by differences if its quota `allows`: by every parameter, so that later
/// points can share it, or else by the `needed` ones.
pub fn with_differences(first: Attempt, needed: &[usize], allows: impl Fn(&Attempt) -> bool) -> Attempt {
    let steps = Vec::from_iter(choice::sizes(&first.request().model).map(|size| STEP * size));
    let all = Vec::from_iter(0..steps.len());
    let rows = [&all, needed].into_iter().filter_map(|places| first.clone().with_differences(places, &steps));
    rows.into_iter().find(allows).unwrap_or_else(|| first.forgoing_gradient())
}
