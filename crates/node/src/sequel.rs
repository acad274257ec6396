//! What follows a run that has no answer to save. This is a pure function.
//!
//! An attempt may have *extras*, which nobody asked for: what its fit has learnt, and a gradient for the sake of its neighbours.
//! Whatever goes wrong, those are given up before the evaluation is refused, or waits for members that have gone.
//!
//! | The attempt that fails | is followed by |
//! |---|---|
//! | finds a gradient that nobody asked for | a row of differences, if the quota allows for all of it |
//! | is in such a row | the same row with steps to the other side, if there is one |
//! | any other with extras | the plain attempt |
//! | the plain attempt | the refusal |

use api::Code;
use itertools::Itertools;
use likelihood::{Attempt, Cluster, Members, Verdict};

use super::neighbours::{self, Needs};

/// How a run has ended.
#[expect(clippy::large_enum_variant, reason = "there is one for each run")]
pub enum Ending {
    Verdict(Verdict),
    /// It was stopped for its owner's quota, or could not be prepared.
    Error(api::Error),
    /// It was not run, since it was admitted without the memory for its extras.
    Unheld,
    /// Its answer cannot be brought into line with its neighbours until it has these.
    Unready(Needs),
}

#[expect(clippy::large_enum_variant, reason = "there is one for each run")]
pub enum Sequel {
    /// The `next` starts once the evaluation that it `awaits` has ended.
    Attempt {
        next: Attempt,
        awaits: Option<u64>,
    },
    /// The members that are there cannot hold even the `plain` attempt. The `held` one is judged again once they can, so that a
    /// restart of the whole cluster changes no bit of its answer.
    Hold {
        held: Attempt,
        plain: Attempt,
    },
    Refusal(api::Error),
}

/// What follows the `ending` of the `admitted` attempt, in a `cluster` with a dataset of so many `rows`. `first` is the plain first
/// attempt at the same request, which only a prediction lacks.
pub fn sequel(
    ending: Ending,
    (admitted, first): (&Attempt, Option<Attempt>),
    (cluster, rows): (&impl Cluster, usize),
) -> Sequel {
    let allows = |it: &Attempt| cluster.allows(it);
    let plain = || {
        let first = first.clone().expect("a prediction has neither extras nor neighbours");
        let starts = std::iter::once(first.clone()).chain(first.clone().cheaper_starts(rows));
        let fitting = starts.find_or_last(|it| cluster.holds(it, Members::All) && allows(it));
        fitting.unwrap_or(first).in_place_of(admitted)
    };
    let run = |next| Sequel::Attempt { next, awaits: None };
    let with_less = |error: Option<&api::Error>| run(fall_back(admitted, plain(), error, allows));
    let failed = |error: api::Error| match may_be_for_extras(&error, admitted) {
        true => with_less(Some(&error)),
        false => Sequel::Refusal(error),
    };
    match ending {
        Ending::Error(error) => failed(error),
        Ending::Verdict(verdict) => {
            let is_unsettled = verdict.is_unsettled(admitted);
            match if is_unsettled { verdict.settle(admitted, cluster) } else { verdict } {
                Verdict::Refused(why) => failed(api::Error::stored(why.code(), why)),
                Verdict::Again(next) if next.has_extras() && !allows(&next) => with_less(None),
                Verdict::Again(next) => run(next),
                // Whatever became of its row of attempts, no answer is saved for another point.
                Verdict::Answer(_) => run(plain().forgoing_gradient()),
                Verdict::Short(..) => unreachable!("a shortage is always settled"),
            }
        }
        Ending::Unheld => {
            let (whole, plain) = (admitted.clone().on_hold(false), plain());
            if cluster.holds(&whole, Members::Present) {
                run(whole)
            } else if cluster.holds(&whole, Members::All) && !cluster.holds(&plain, Members::Present) {
                Sequel::Hold { held: whole.on_hold(true), plain }
            } else if whole.takes_differences() {
                run(plain.forgoing_gradient())
            } else {
                with_less(None)
            }
        }
        Ending::Unready(needs) => {
            let next = match admitted.is_untried() && !admitted.has_forgone_gradient() {
                true => needs.added_to(admitted.clone(), allows),
                false if !needs.agree_with(admitted) => needs.added_to(plain(), allows),
                false => admitted.clone(),
            };
            Sequel::Attempt { next, awaits: needs.awaits }
        }
    }
}

/// Whether an `attempt` might not have failed with this `error` if it had had no extras.
fn may_be_for_extras(error: &api::Error, attempt: &Attempt) -> bool {
    let is_of_the_point = matches!(error.code, Code::InvalidInput | Code::NotPositiveDefinite);
    attempt.needed_gradient().is_some() || attempt.leans_on_its_fit() && !is_of_the_point
}

/// The next attempt down from one that has `failed` with its extras, for this `error` or else for its size.
fn fall_back(
    failed: &Attempt,
    plain: Attempt,
    error: Option<&api::Error>,
    allows: impl Fn(&Attempt) -> bool,
) -> Attempt {
    let Some(needed) = failed.needed_gradient() else { return plain };
    if error.is_some_and(|it| it.code == Code::OverQuota) {
        // It has taken far longer than its forecast, and so would a row of attempts.
        plain.forgoing_gradient()
    } else if failed.takes_differences() {
        failed.with_differences_turned().filter(allows).unwrap_or_else(|| plain.forgoing_gradient())
    } else {
        neighbours::with_differences(plain, needed, allows)
    }
}

#[cfg(test)]
mod tests {
    use covariance::Model;
    use likelihood::{Refusal, Request, Smoothing};

    use super::*;

    const ROWS: usize = 30_000;

    /// In units of a plain attempt. One with a gradient counts as two, and one that leans on its fit needs a little more memory.
    #[derive(Clone, Copy)]
    struct Limits {
        present: f64,
        all: f64,
        quota: f64,
    }

    const AMPLE: Limits = Limits { present: 9.0, all: 9.0, quota: 99.0 };

    fn size(attempt: &Attempt) -> f64 {
        if attempt.request().gradient.is_empty() { 1.0 } else { 2.0 }
    }

    impl Cluster for Limits {
        fn holds(&self, attempt: &Attempt, members: Members) -> bool {
            let room = if matches!(members, Members::Present) { self.present } else { self.all };
            size(attempt) + if attempt.leans_on_its_fit() { 0.1 } else { 0.0 } <= room
        }

        fn allows(&self, attempt: &Attempt) -> bool {
            size(attempt) * attempt.attempts_in_its_row() as f64 <= self.quota
        }

        fn lost_a_node(&self) -> bool {
            false
        }
    }

    fn first() -> Attempt {
        Attempt::first(Request::at(Model::matern(1.0, 0.1, 0.5, 0.1)), ROWS)
    }

    fn attempt(kind: &str) -> Attempt {
        let plain = first().with_smoothing(Smoothing::Perhaps);
        match kind {
            "plain" => plain,
            "taught" => plain.awaiting(0),
            "gradient" => plain.with_unasked_gradient(&[1]),
            "held gradient" => attempt("gradient").on_hold(true),
            "curvature" => attempt("gradient").seeking_curvature(true),
            "row" => neighbours::with_differences(plain, &[1], |_| true),
            "turned row" => attempt("row").with_differences_turned().unwrap(),
            _ => unreachable!(),
        }
    }

    fn name(attempt: &Attempt) -> String {
        assert!(attempt.may_have_neighbours(7), "it is still smoothed");
        match attempt {
            it if it.seeks_curvature() => "curvature".into(),
            it if it.takes_differences() => format!("row of {}", it.attempts_in_its_row()),
            it if it.needed_gradient().is_some() => "gradient".into(),
            it if it.has_forgone_gradient() => "plain for good".into(),
            it if it.leans_on_its_fit() => "taught".into(),
            _ => "plain".into(),
        }
    }

    fn outcome(admitted: &str, ending: Ending, limits: Limits) -> String {
        match sequel(ending, (&attempt(admitted), Some(first())), (&limits, ROWS)) {
            Sequel::Attempt { next, awaits } => {
                assert!(!next.is_on_hold());
                name(&next) + &awaits.map(|seq| format!(" after {seq}")).unwrap_or_default()
            }
            Sequel::Hold { held, plain } => {
                assert!(held.is_on_hold() && !plain.has_extras());
                format!("hold {}", name(&held))
            }
            Sequel::Refusal(error) => error.code.to_string(),
        }
    }

    #[test]
    fn extras_are_given_up_before_an_answer_is() {
        let refused = |why| Ending::Verdict(Verdict::Refused(why));
        let error = |code| Ending::Error(api::Error::new(code, ""));
        let again = |kind| Ending::Verdict(Verdict::Again(attempt(kind)));
        let needs = |awaits, lacks: bool| {
            Ending::Unready(Needs { awaits, gradient: lacks.then(|| vec![1]), curvature: false })
        };
        let curvature = || Ending::Unready(Needs { awaits: None, gradient: Some(vec![1]), curvature: true });
        let quota = |quota| Limits { quota, ..AMPLE };
        let memory = |present, all| Limits { present, all, ..AMPLE };
        let singular = || refused(Refusal::NotPositiveDefinite { row: 1 });
        let table = [
            ("plain", refused(Refusal::OutOfMemory), AMPLE, "too_large"),
            ("plain", refused(Refusal::Domain(String::new())), AMPLE, "invalid_input"),
            ("plain", error(Code::OverQuota), AMPLE, "over_quota"),
            // Admission refuses that, and says how much it needs.
            ("plain", again("plain"), quota(0.5), "plain"),
            ("plain", Ending::Verdict(attempt("plain").outgrown()), AMPLE, "plain"),
            ("taught", refused(Refusal::OutOfMemory), AMPLE, "plain"),
            ("taught", refused(Refusal::Unpredictable), AMPLE, "plain"),
            ("taught", error(Code::OverQuota), AMPLE, "plain"),
            ("taught", singular(), AMPLE, "not_positive_definite"),
            ("taught", again("taught"), AMPLE, "taught"),
            ("taught", again("taught"), quota(0.5), "plain"),
            ("taught", Ending::Unheld, memory(1.0, 1.0), "plain"),
            ("taught", Ending::Unheld, memory(1.0, 9.0), "plain"),
            ("taught", Ending::Unheld, memory(0.5, 9.0), "hold taught"),
            ("taught", Ending::Unheld, memory(0.5, 1.0), "plain"),
            // Members have come back since it was admitted.
            ("taught", Ending::Unheld, AMPLE, "taught"),
            ("gradient", refused(Refusal::Unpredictable), AMPLE, "row of 15"),
            ("gradient", refused(Refusal::Unpredictable), quota(14.0), "row of 3"),
            ("gradient", refused(Refusal::Unpredictable), quota(2.5), "plain for good"),
            ("gradient", error(Code::InvalidInput), AMPLE, "row of 15"),
            ("gradient", error(Code::OverQuota), AMPLE, "plain for good"),
            ("gradient", again("gradient"), AMPLE, "gradient"),
            ("gradient", again("gradient"), quota(1.5), "plain for good"),
            ("gradient", Ending::Unheld, memory(1.5, 9.0), "row of 15"),
            ("gradient", Ending::Unheld, memory(0.5, 9.0), "hold gradient"),
            ("held gradient", Ending::Unheld, AMPLE, "gradient"),
            ("held gradient", Ending::Unheld, memory(1.5, 9.0), "row of 15"),
            ("row", again("row"), AMPLE, "row of 15"),
            ("row", singular(), AMPLE, "row of 16"),
            ("row", singular(), quota(15.0), "plain for good"),
            ("turned row", singular(), AMPLE, "plain for good"),
            ("row", error(Code::OverQuota), AMPLE, "plain for good"),
            ("row", Ending::Unheld, memory(0.5, 9.0), "hold row of 15"),
            ("row", Ending::Unheld, memory(0.5, 0.5), "plain for good"),
            ("plain", needs(Some(3), false), AMPLE, "plain after 3"),
            ("plain", needs(Some(3), true), AMPLE, "gradient after 3"),
            ("plain", needs(None, true), quota(1.5), "plain for good"),
            ("taught", needs(Some(3), false), AMPLE, "taught after 3"),
            ("gradient", needs(Some(3), false), AMPLE, "plain after 3"),
            ("gradient", needs(Some(3), true), AMPLE, "gradient after 3"),
            ("gradient", needs(None, false), AMPLE, "plain"),
            ("row", needs(None, false), AMPLE, "plain"),
            ("curvature", needs(None, true), AMPLE, "gradient"),
            ("plain", curvature(), AMPLE, "curvature"),
            ("gradient", curvature(), AMPLE, "curvature"),
            ("plain", curvature(), quota(20.0), "gradient"),
            ("plain", curvature(), quota(1.5), "plain for good"),
            ("curvature", refused(Refusal::Unpredictable), AMPLE, "row of 15"),
        ];
        for (row, (admitted, ending, limits, expected)) in table.into_iter().enumerate() {
            assert_eq!(outcome(admitted, ending, limits), expected, "row {row}");
        }
    }
}
