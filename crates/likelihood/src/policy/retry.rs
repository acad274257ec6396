//! What follows an attempt that gave no answer.
//!
//! Each kind of trouble has a count of its own, so retries for memory do not use up those for accuracy.

use super::attempt::{Attempt, Budget};
use super::verdict::{Refusal, Verdict};
use crate::check::{Checked, Probes, TOLERANCE};
use crate::graph::{Failure, Tally};
use crate::methods::extended;
use crate::problem::Ordered;
use crate::report::{Reason, Retry};
use crate::request::{Method, Places, Product};

/// Attempts that miss the tolerance before a method gives way: multiscale to the whole factor, and that to all double.
const INACCURATE_ATTEMPTS: usize = 3;
/// Likewise for attempts that find damage. After that many by the whole factor, the hardware is at fault.
const DAMAGED_ATTEMPTS: usize = 3;
/// The share of the tolerance that a retry aims to use. Time grows slowly with accuracy, and failing doubles it.
const AIM: f64 = 0.4;
/// Regressions are made more accurate by at most a factor of `n / SITES_A_TIGHTENING` squared. Their cost grows with
/// about the fourth root of that, and the whole factor's cost a site with about the square root of `n`.
const SITES_A_TIGHTENING: f64 = 1_000.0;
/// And at any size by this.
const LEAST_TIGHTENING: f64 = 30.0;
/// Regressions that leave more than this many budgets have met their limit, and a smaller budget would not help them.
const BEYOND_REACH: f64 = 4.0;
/// What the most probes are then hoped to gain on a second pass, for each doubling: both its margin and its rank fall.
const GAIN_OF_DOUBLING: f64 = 3.0;
/// With fewer sites than these, the whole factor is quicker than one attempt with the most probes, and than two.
const FOR_MOST_PROBES: [usize; 2] = [60_000, 100_000];
/// An attempt that needs more than this many times the usual memory does without a second pass.
const MOST_MEMORY_TO_DEFLATE: f64 = 4.0;
/// Asking for more than this many times the usual memory would not be asking for more.
const MOST_MEMORY_FACTOR: f64 = 30.0;
/// An attempt that others squeezed out asks for only a little more: enough that its retries come to an end.
const SQUEEZED_GROWTH: f64 = 1.1;
/// A refusal blames the size of the log-likelihood if the bound would have passed with this much for each site.
const NEAR_ZERO: f64 = 0.02;

/// An attempt that has ended without an answer.
pub(crate) struct Failed<'a> {
    pub attempt: &'a Attempt,
    /// The error budget that it had.
    pub budget: f64,
    pub probes: Probes,
    /// The order in which it took the sites.
    pub order: &'a Ordered,
    /// What it and all before it cost.
    pub spent: Tally,
}

impl Failed<'_> {
    /// It stopped before its check.
    pub fn stopped(self, failure: Failure) -> Verdict {
        match failure {
            Failure::Damaged => self.damaged(),
            Failure::Memory => self.with_more_memory(2.0, Reason::Memory),
            Failure::Squeezed => self.with_more_memory(SQUEEZED_GROWTH, Reason::Squeezed),
            Failure::Pivot { site } if self.is_double() => {
                let row = self.order.rows[site] as usize + 1;
                self.last_resort(Reason::Pivot, Refusal::NotPositiveDefinite { row })
            }
            Failure::Pivot { .. } => self.give_way(Reason::Pivot, None),
            Failure::Unpredictable => Verdict::Refused(Refusal::Unpredictable),
            Failure::Crowded => self.give_way(Reason::Crowded, None),
        }
    }

    /// The bound on its log-likelihood was too wide.
    pub fn inaccurate(self, checked: &Checked) -> Verdict {
        let reason = Reason::Inaccurate { bound: checked.error() / checked.loglik.abs() };
        if self.is_double() {
            let refusal = refusal(checked, self.order.rows.len());
            return self.last_resort(reason, refusal);
        }
        // A smaller budget tightens the far field too, but only down to its rounding.
        let [is_rough, is_rounded] =
            checked.far_field_errors().map(|error| error > AIM * TOLERANCE * checked.loglik.abs());
        if self.attempt.request.product.is_none()
            && (is_rounded || is_rough && !self.attempt.retries.is_empty())
        {
            let mut next = self.next(reason);
            next.request.product = Some(Product::EveryEntry);
            return Verdict::Again(next);
        }
        let allowed = TOLERANCE * checked.loglik.abs() - checked.rounding_error;
        if self.attempt.method == Method::Multiscale && checked.squared_norm() > BEYOND_REACH * self.budget {
            let gain = GAIN_OF_DOUBLING.powf((Probes::MOST.count as f64 / self.probes.count as f64).log2());
            let is_worth_it = self.attempt.deflates && self.order.rows.len() >= FOR_MOST_PROBES[0];
            if self.probes == Probes::MOST && self.order.rows.len() <= FOR_MOST_PROBES[1] {
                return self.give_way(reason, Some(checked));
            } else if is_worth_it && self.probes != Probes::MOST && checked.deflated_error() < gain * allowed
            {
                let budget = Budget::Given(self.budget);
                return Verdict::Again(Attempt { budget, probes: Probes::MOST, ..self.next(reason) });
            }
        }
        self.tightened(AIM * allowed / checked.factor_error, reason, checked)
    }

    /// The bound on a prediction's variance was `excess` times too wide.
    pub fn unpredictable(self, checked: &Checked, excess: f64) -> Verdict {
        if self.is_double() {
            return self.last_resort(Reason::Unpredictable, Refusal::Unpredictable);
        }
        self.tightened(AIM / excess, Reason::Unpredictable, checked)
    }

    /// A node's receive budget is too small for its tiles. Those of a second pass are the widest, and can be done without.
    pub fn short_of_room(self, otherwise: Refusal) -> Verdict {
        match self.attempt.method == Method::Multiscale && self.attempt.deflates {
            true => Verdict::Again(Attempt { deflates: false, ..self.next(Reason::Memory) }),
            false => Verdict::Refused(otherwise),
        }
    }

    fn is_double(&self) -> bool {
        self.attempt.method == Method::Cholesky && self.budget == 0.0
    }

    /// How many attempts by this method, with this one, have ended for such a reason.
    fn count(&self, is_such: impl Fn(Reason) -> bool) -> usize {
        let earlier = self.attempt.retries.iter().filter(|retry| retry.method == self.attempt.method);
        1 + earlier.filter(|retry| is_such(retry.reason)).count()
    }

    /// The next attempt has its budget multiplied by `factor`, unless that is hopeless.
    fn tightened(self, factor: f64, reason: Reason, checked: &Checked) -> Verdict {
        let misses = self.count(|reason| matches!(reason, Reason::Inaccurate { .. } | Reason::Unpredictable));
        // More probes cost less than the more accurate regressions that they save. The terms of third order gain only about
        // the square root of what the margin does.
        let probes = self.probes.at_least_many();
        let factor = match self.attempt.method {
            Method::Multiscale => {
                (factor * (self.probes.spread_margin / probes.spread_margin).sqrt()).min(1.0)
            }
            _ => factor,
        };
        let most = match self.attempt.method {
            Method::Multiscale => {
                (self.order.rows.len() as f64 / SITES_A_TIGHTENING).powi(2).max(LEAST_TIGHTENING)
            }
            Method::Cholesky => self.budget / f64::EPSILON,
        };
        if misses < INACCURATE_ATTEMPTS && factor * most > 1.0 {
            let budget = Budget::Given(self.budget * factor);
            return Verdict::Again(Attempt { budget, probes, ..self.next(reason) });
        }
        self.give_way(reason, Some(checked))
    }

    /// The multiscale method gives way to the whole factor, and that to all double. Each has its own forecast of memory.
    fn give_way(self, reason: Reason, measured: Option<&Checked>) -> Verdict {
        let budget = match self.attempt.method {
            Method::Multiscale => measured.map_or(Budget::Predicted, budget_after),
            Method::Cholesky => Budget::AllDouble,
        };
        Verdict::Again(Attempt { method: Method::Cholesky, budget, memory_factor: 1.0, ..self.next(reason) })
    }

    /// All double gives way to double-double, if the family has that and the matrix is small enough.
    fn last_resort(self, reason: Reason, otherwise: Refusal) -> Verdict {
        let Attempt { request, budget, .. } = self.attempt;
        let is_possible =
            request.model.family().expansions().is_some() && self.order.rows.len() <= extended::MOST_SITES;
        // There is no gradient in double-double, and no map.
        if !is_possible
            || self.attempt.maps()
            || !request.gradient.is_empty()
            || *budget == Budget::Extended
            || otherwise == Refusal::Overflow
        {
            return Verdict::Refused(otherwise);
        }
        Verdict::Again(Attempt { budget: Budget::Extended, memory_factor: 1.0, ..self.next(reason) })
    }

    fn damaged(self) -> Verdict {
        match self.attempt.method {
            _ if self.count(|reason| reason == Reason::Damaged) < DAMAGED_ATTEMPTS => {
                Verdict::Again(self.next(Reason::Damaged))
            }
            Method::Multiscale => self.give_way(Reason::Damaged, None),
            Method::Cholesky => Verdict::Refused(Refusal::Damaged),
        }
    }

    fn with_more_memory(self, growth: f64, reason: Reason) -> Verdict {
        let memory_factor = self.attempt.memory_factor;
        if memory_factor > MOST_MEMORY_FACTOR {
            return Verdict::Refused(Refusal::OutOfMemory);
        }
        let memory_factor = growth * memory_factor;
        let deflates = self.attempt.deflates && memory_factor <= MOST_MEMORY_TO_DEFLATE;
        Verdict::Again(Attempt { memory_factor, deflates, ..self.next(reason) })
    }

    /// The same again, with new probes.
    fn next(self, reason: Reason) -> Attempt {
        let mut next = self.attempt.clone();
        next.request.predict.take_if(|_| next.request.places != Places::Listed);
        next.retries.push(Retry { method: next.method, reason });
        Attempt {
            spent: Tally {
                strips: [0; 4],
                regressed: Default::default(),
                timeline: Vec::new(),
                ..self.spent
            },
            ..next
        }
    }
}

impl Attempt {
    /// This follows an attempt that had lost a node. If that ran out of memory, the likely cause is the heir's double
    /// share. A new gang has no heir, so this asks for no more than that did, which the survivors may not have.
    pub fn follow_repair(&mut self, repaired: &Attempt) {
        let grew = self.memory_factor > repaired.memory_factor;
        if grew && self.method == repaired.method {
            (self.memory_factor, self.deflates) = (repaired.memory_factor, repaired.deflates);
        }
    }
}

/// How to take the whole factor, from what the multiscale method measured before it gave way.
fn budget_after(checked: &Checked) -> Budget {
    let size = checked.loglik.abs() - checked.error();
    if !size.is_finite() || size <= 0.0 {
        Budget::Predicted
    } else if TOLERANCE * size < checked.rounding_error {
        // Rounding alone will use up the tolerance.
        Budget::AllDouble
    } else {
        Budget::Informed(size)
    }
}

fn refusal(checked: &Checked, n: usize) -> Refusal {
    if !checked.loglik.is_finite() {
        Refusal::Overflow
    } else if checked.error() < TOLERANCE * NEAR_ZERO * n as f64 {
        Refusal::NearZero { loglik: checked.loglik, bound: checked.error() }
    } else {
        Refusal::IllConditioned { bound: checked.error() / checked.loglik.abs() }
    }
}

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;
    use geometry::Dataset;

    use super::*;
    use crate::request::Request;

    fn after(attempt: &Attempt, end: impl FnOnce(Failed) -> Verdict) -> Attempt {
        let order = Ordered::new(&Dataset::from_csv(b"x,y,value\n0,0,1\n").unwrap(), vec![0]);
        match end(Failed {
            attempt,
            budget: 1e-6,
            probes: Probes::FEWEST,
            order: &order,
            spent: Tally::default(),
        }) {
            Verdict::Again(next) => next,
            other => panic!("{other:?}"),
        }
    }

    #[test]
    fn a_repair_that_runs_out_of_memory_starts_over_without_asking_for_more() {
        let repaired = Attempt::first(Request::at(Case::Medium.model()), 1);
        let mut next = after(&repaired, |failed| failed.stopped(Failure::Memory));
        assert_eq!(next.memory_factor, 2.0);
        next.follow_repair(&repaired);
        assert_eq!((next.memory_factor, next.retries.len()), (1.0, 1));
    }

    #[test]
    fn retries_for_memory_leave_those_for_accuracy_and_are_not_carried_into_all_double() {
        let mut attempt = Attempt::first(Request::at(Case::Medium.model()), 1);
        for _ in 0..INACCURATE_ATTEMPTS {
            attempt = after(&attempt, |failed| failed.stopped(Failure::Memory));
        }
        let checked = Checked::new(&crate::check::tests::passing(), &crate::check::tests::PLAIN);
        for _ in 1..INACCURATE_ATTEMPTS {
            attempt = after(&attempt, |failed| failed.unpredictable(&checked, 2.0));
            assert!(matches!(attempt.budget, Budget::Given(_)) && attempt.memory_factor == 8.0);
        }
        attempt = after(&attempt, |failed| failed.unpredictable(&checked, 2.0));
        assert_eq!((attempt.budget, attempt.memory_factor), (Budget::AllDouble, 1.0));
    }
}
