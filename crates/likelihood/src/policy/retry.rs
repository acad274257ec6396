//! What follows an attempt that gave no answer.

use super::attempt::{Attempt, Budget};
use super::budget::NEAR_ZERO;
use super::verdict::{Refusal, Verdict};
use crate::check::{Checked, TOLERANCE};
use crate::graph::{Failure, Tally};
use crate::problem::Ordered;
use crate::request::Method;

/// Attempts by one method before it gives way: multiscale to the whole factor, and that to all double.
const MIXED_ATTEMPTS: u32 = 3;
/// The share of the tolerance that a retry aims to use. Time grows slowly with accuracy, and failing doubles it.
const AIM: f64 = 0.4;
/// Regressions are made more accurate by at most a factor of one for this many sites. Beyond that the whole
/// factor is the better bet, and the larger the matrix the worse a bet it is.
const SITES_A_TIGHTENING: f64 = 200.0;
/// Asking for more than this many times the usual memory would not be asking for more.
const MOST_MEMORY_FACTOR: f64 = 30.0;
/// An attempt that others squeezed out asks for only a little more: enough that its retries come to an end.
const SQUEEZED_GROWTH: f64 = 1.1;

/// An attempt that has ended without an answer.
pub(crate) struct Failed<'a> {
    pub attempt: &'a Attempt,
    /// The error budget that it had.
    pub budget: f64,
    /// The order in which it took the sites.
    pub order: &'a Ordered,
    /// What it and all before it cost.
    pub spent: Tally,
}

impl Failed<'_> {
    /// It stopped before its check.
    pub fn stopped(self, failure: Failure) -> Verdict {
        match failure {
            Failure::Damaged => self.tightened(1.0, None),
            Failure::Memory => self.with_more_memory(2.0),
            Failure::Squeezed => self.with_more_memory(SQUEEZED_GROWTH),
            Failure::Pivot { site } if self.is_double() => {
                Verdict::Refused(Refusal::NotPositiveDefinite { row: self.order.rows[site] as usize + 1 })
            }
            Failure::Pivot { .. } | Failure::Crowded => self.tightened(0.0, None),
        }
    }

    /// The bound on its log-likelihood was too wide.
    pub fn inaccurate(self, checked: &Checked) -> Verdict {
        if self.is_double() {
            return Verdict::Refused(refusal(checked, self.order.rows.len()));
        }
        let allowed = TOLERANCE * checked.loglik.abs() - checked.rounding_error;
        self.tightened(AIM * allowed / checked.factor_error, Some(checked))
    }

    /// The bound on a prediction's variance was `excess` times too wide.
    pub fn unpredictable(self, checked: &Checked, excess: f64) -> Verdict {
        if self.is_double() {
            Verdict::Refused(Refusal::Unpredictable)
        } else {
            self.tightened(AIM / excess, Some(checked))
        }
    }

    fn is_double(&self) -> bool {
        self.attempt.method == Method::Cholesky && self.budget == 0.0
    }

    /// The next attempt, with the budget multiplied by `factor`. If no budget would do, the multiscale method
    /// gives way to the whole factor, and that to all double.
    fn tightened(self, factor: f64, measured: Option<&Checked>) -> Verdict {
        let budget = self.budget * factor;
        let is_hopeful = self.attempt.number + 1 < MIXED_ATTEMPTS && budget > f64::EPSILON;
        let most_tightening = (self.order.rows.len() as f64 / SITES_A_TIGHTENING).max(30.0);
        Verdict::Again(match self.attempt.method {
            Method::Multiscale if !(is_hopeful && factor * most_tightening > 1.0) => {
                let budget = measured.map_or(Budget::Predicted, budget_after);
                Attempt { method: Method::Cholesky, number: 0, memory_factor: 1.0, ..self.next(budget) }
            }
            Method::Cholesky if !is_hopeful => self.next(Budget::AllDouble),
            _ => self.next(Budget::Given(budget)),
        })
    }

    fn with_more_memory(self, growth: f64) -> Verdict {
        let &Attempt { memory_factor, budget, .. } = self.attempt;
        if memory_factor > MOST_MEMORY_FACTOR {
            return Verdict::Refused(Refusal::OutOfMemory);
        }
        Verdict::Again(Attempt { memory_factor: growth * memory_factor, ..self.next(budget) })
    }

    fn next(self, budget: Budget) -> Attempt {
        let spent = Tally { strips: [0; 4], timeline: Vec::new(), ..self.spent };
        Attempt { number: self.attempt.number + 1, budget, spent, ..self.attempt.clone() }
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
