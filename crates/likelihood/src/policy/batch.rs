//! Points that are submitted while earlier ones of their fit have not ended. See `journal/decisions/batches.md`.
//!
//! Choosing predictors takes longer than all the rest of an evaluation. So where several queued points would each choose
//! their own, the first does, and those near it await its answer and learn from that. Which they await is settled when they
//! are submitted, so neither the gangs nor their timing change a bit of an answer.

use covariance::Model;

use super::attempt::Attempt;
use super::distance::{distance, have_same_order};
use super::experience::{Experience, options};

/// A point awaits only one within this [`distance`]. Further off, it would seldom keep the predictors.
const FARTHEST: f64 = 0.8;

impl Attempt {
    /// The evaluation that this first attempt on so many `rows` should await, if any. `ahead` has the first attempts of those
    /// that have not ended, in order, each with its place in the fit.
    pub fn worth_awaiting(&self, rows: usize, ahead: impl IntoIterator<Item = (u64, Self)>) -> Option<u64> {
        let mut anchors = Vec::new();
        for (seq, attempt) in ahead.into_iter().filter(|(_, it)| it.would_be_an_anchor(rows)) {
            if options(&attempt.request) == options(&self.request)
                && nearest(&anchors, &attempt.request.model).is_none()
            {
                anchors.push((seq, attempt.request.model));
            }
        }
        nearest(&anchors, &self.request.model).filter(|_| self.would_be_an_anchor(rows))
    }

    /// The same attempt, to be started once evaluation `seq` has ended.
    pub fn awaiting(self, seq: u64) -> Self {
        self.with(|it| it.progress.awaits = Some(seq))
    }

    /// The evaluation whose outcome each node must [give it](Self::after_awaiting) before it is run.
    pub fn awaits(&self) -> Option<u64> {
        self.progress.awaits
    }

    /// The attempt to run, now that the awaited evaluation has ended with this `experience`, or with none.
    pub fn after_awaiting(mut self, experience: Option<&Experience>) -> Self {
        match self.progress.awaits.take().zip(experience) {
            Some((seq, experience)) => self.learning_from(seq, experience),
            None => self,
        }
    }

    /// Whether it is expected to choose its predictors, and to hand them on.
    pub fn would_be_an_anchor(&self, rows: usize) -> bool {
        rows >= Experience::FEWEST_SITES
            && self.has_hierarchy()
            && self.request.targets(rows) == 0
            && self.wanted_predictors().is_none()
    }
}

/// The place of the nearest of the `anchors` whose predictors would serve this `model`. A point that is asked for again is to
/// have the same bits, and so has nothing to learn.
fn nearest(anchors: &[(u64, Model)], model: &Model) -> Option<u64> {
    if anchors.iter().any(|(_, anchor)| anchor == model) {
        return None;
    }
    let alike = anchors.iter().filter(|(_, anchor)| have_same_order(anchor, model));
    let near = alike.map(|(seq, anchor)| (distance(anchor, model), *seq)).filter(|it| it.0 <= FARTHEST);
    near.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, seq)| seq)
}

#[cfg(test)]
mod tests {
    use problem::request::Request;

    use super::*;

    fn awaited(rows: usize, requests: &[Request]) -> Vec<Option<u64>> {
        let attempts = Vec::from_iter(requests.iter().map(|it| Attempt::first(it.clone(), rows)));
        let of = |nth: usize| attempts[nth].worth_awaiting(rows, (0..).zip(attempts[..nth].iter().cloned()));
        (0..attempts.len()).map(of).collect()
    }

    fn at(range: f64) -> Request {
        Request::at(Model::matern(1.0, range, 0.5, 0.1))
    }

    #[test]
    fn a_point_awaits_the_nearest_that_awaits_none() {
        let batch = [0.1, 0.15, 0.3, 0.2, 0.12, 5.0].map(at);
        assert_eq!(awaited(100_000, &batch), [None, Some(0), None, Some(2), Some(0), None]);
        assert_eq!(awaited(5_000_000, &[at(0.1), at(0.11)]), [None, Some(0)]);
    }

    #[test]
    fn no_point_awaits_one_that_could_not_teach_it() {
        assert_eq!(awaited(10_000, &[at(0.1), at(0.11)]), [None; 2]);
        assert_eq!(awaited(100_000, &[Request { restricted: true, ..at(0.1) }, at(0.11)]), [None; 2]);
    }
}
