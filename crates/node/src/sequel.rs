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
    Attempt { next: Attempt, awaits: Option<u64> },
    /// The members that are there cannot hold even the `plain` attempt. The `held` one is judged again once they can, so that a
    /// restart of the whole cluster changes no bit of its answer.
    Hold { held: Attempt, plain: Attempt },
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
            if cluster.holds(&whole, Members::Present) && admitted.is_on_hold() {
                run(whole)
            } else if cluster.holds(&whole, Members::All) && !cluster.holds(&plain, Members::Present) {
                Sequel::Hold { held: whole.on_hold(true), plain }
            } else {
                with_less(None)
            }
        }
        Ending::Unready(needs) => {
            let next = match &needs.gradient {
                Some(needed) if needs.lack_a_gradient_in(admitted) => {
                    let start = if admitted.is_untried() { admitted.clone() } else { plain() };
                    neighbours::with_gradient(start, needed, allows)
                }
                None if admitted.is_untried() => admitted.clone().without_unasked_gradient(),
                _ => admitted.clone(),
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
fn fall_back(failed: &Attempt, plain: Attempt, error: Option<&api::Error>, allows: impl Fn(&Attempt) -> bool) -> Attempt {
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
