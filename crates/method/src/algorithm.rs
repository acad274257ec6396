//! The one trait through which the policy and the forecasts know a method.

use std::sync::Arc;

use check::Checked;
use problem::Problem;
use problem::aims::Guess;
use problem::request::{Method, Request};
use problem::setup::Setup;
use tiled::forecast::Cost;

use super::factor::Factor;
use super::job::{Budget, Ingredients, Job};
use super::pilot::{Pilot, Singular};
use super::workload::{Difficulty, Workload};

/// A way to factor the covariance matrix. What it says here can cost time or memory, but cannot make an answer wrong: only
/// its [`Factor`] and the check decide that. Every node must get the same from each of these functions.
pub trait Algorithm: Sync {
    // What it can do.

    /// Whether it takes the [models of panels](covariance::Model::is_of_panels). If it does, it takes no other.
    fn takes_panels(&self) -> bool {
        false
    }

    /// Whether it can answer this request on so many `sites`.
    fn accepts(&self, _request: &Request, _sites: usize) -> bool {
        true
    }

    /// Whether a request that it accepts, and that names no method, should begin with it.
    fn is_first_choice(&self, request: &Request, sites: usize) -> bool;

    /// How its check's bound depends on the factor's error.
    fn check_order(&self) -> CheckOrder;

    /// How it predicts at a few listed sites.
    fn predicts(&self) -> Predicts;

    /// Whether it runs with a budget of zero, approximating nothing. If not, it gives way at once when it is given that.
    fn runs_in_all_double(&self) -> bool;

    /// Whether it has more digits than double on so many `sites`, and so may factor what is singular in double.
    fn exceeds_double(&self, _sites: usize) -> bool {
        false
    }

    /// Whether it orders the sites in a hierarchy of cells, so that it can run on a large dataset's stored form.
    fn has_hierarchy(&self) -> bool {
        false
    }

    // Its layout and its cost.

    /// How it deals the job over its gang.
    fn layout(&self, job: &Job) -> Layout;

    /// Of the factor, its solves and its check.
    fn cost(&self, job: &Job, workload: &Workload) -> Cost;

    /// What that `cost` becomes with the request's gradient.
    fn with_gradient(&self, job: &Job, workload: &Workload, cost: Cost) -> Cost;

    /// How much of the memory in its cost it has freed by the time of a map: spread over the gang, and on each node.
    fn freed_for_map(&self, _job: &Job, _workload: &Workload) -> [f64; 2] {
        [0.0; 2]
    }

    /// How much less memory than its cost says it needs on a gang of one.
    fn spared_alone(&self, _job: &Job, _threads: usize) -> f64 {
        0.0
    }

    /// The most that a node has resident, if it has `set_aside` this much and receives so many bytes in all.
    fn resident_bytes(&self, set_aside: f64, _received: f64) -> f64 {
        set_aside
    }

    /// How hard the job's regressions are, from a trial of a few. Nothing if it has none, or is likely to give way.
    fn difficulty(
        &self,
        _job: &Job,
        _problem: &Problem,
        _setup: Arc<Setup>,
        _budget: f64,
    ) -> Option<Difficulty> {
        None
    }

    /// What an analyst is told is going on, when an evaluation has come to this job by a retry.
    fn describe(&self, job: &Job) -> &'static str;

    // Its budget and its factor.

    /// The budget that the pilot's guess calls for, in the method's own unit. This is asked only if its check is of first order.
    fn budget(&self, _job: &Job, _pilot: &Pilot, _guess: Guess) -> Result<f64, Singular> {
        Ok(0.0)
    }

    /// Orders the sites, if that is not yet done.
    fn factor(&self, job: &Job, ingredients: Ingredients) -> Arc<dyn Factor>;

    // What follows if it misses.

    /// By how many times this `budget` may shrink before its fallback is quicker.
    fn most_tightening(&self, _sites: usize, _budget: f64) -> f64 {
        0.0
    }

    /// Whether it would take more digits after one more [miss](Job::misses).
    fn has_more_digits(&self, _job: &Job) -> bool {
        false
    }

    /// What to try when it gives up with this `budget`, having `measured` this if it got as far as its check. Only with a
    /// budget of zero may there be nothing, or a method that does not accept the request.
    fn fallback(&self, budget: f64, measured: Option<&Checked>) -> Option<(Method, Budget)>;
}

/// The power of `F`, the factor's error, with which the bound on the log-likelihood grows.
#[derive(Clone, Copy, PartialEq)]
pub enum CheckOrder {
    /// The probes estimate the trace of `F`. The fewest will do, and the method [sets its own budget](Algorithm::budget).
    First,
    /// The trace of `F` is exact. The budget is `|F|^2`, which the policy sets, trades against more probes or a second pass,
    /// and tunes over a fit.
    Second,
}

/// How a method predicts at a few listed sites. Draws, and sites that are stored or left out, otherwise take a map's regressions.
#[derive(Clone, Copy, PartialEq)]
pub enum Predicts {
    /// By those regressions too, whose variances are never too small.
    AsAMap,
    /// By triangular sweeps, which the query adds to its tile Cholesky.
    BySweeps,
    /// By task classes that its factor adds.
    ByItself,
    /// Likewise, and so too everywhere else, with draws, and with the gradient: see [`Factor::add_answers`].
    WithEveryQuery,
}

/// What admission must know of how a job is dealt over its gang.
pub struct Layout {
    /// How many of the nodes get work.
    pub busy_nodes: usize,
    /// Into how many runs the sites are cut. Each announces its own part of the check's sums.
    pub spans: usize,
    /// Whether faster nodes can be given [larger shares](super::Gang::shares).
    pub takes_shares: bool,
}
