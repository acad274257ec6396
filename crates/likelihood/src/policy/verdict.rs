//! How an attempt ends.

use covariance::{MAX_STATIONS, MeanError, ScaleError};
use graph::Interval;
use problem::predictors::Predictors;
use queries::{Coefficients, Gradient, Prediction};
use serde::{Deserialize, Serialize};
use tile::{Intact, checksum_of};

use super::attempt::Attempt;
use super::experience::Experience;
use super::shortage::Shortage;
use super::variances::Variances;
use crate::report::{Report, Retry};

/// What an attempt comes to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Verdict {
    /// The check passed.
    Answer(Answer),
    /// It did not, and this should be run next.
    Again(Attempt),
    /// This attempt lacked memory. What follows depends on the cluster, and must be [settled](Self::settle).
    Short(Attempt, Shortage),
    /// No attempt can succeed.
    Refused(Refusal),
}

/// A log-likelihood that has passed the check.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    /// The log-likelihood.
    pub loglik: f64,
    /// The log-determinant of the covariance matrix.
    pub logdet: f64,
    /// `v' inv(Sigma) v`, of the values less their fitted mean.
    pub quadratic: f64,
    /// What a transformation of the values adds to `loglik`.
    pub log_jacobian: Option<f64>,
    /// A bound on the error of `loglik`, relative to its size. Only for a map can it be above 1e-8.
    pub error_bound: f64,
    /// Whether it is a map whose `logdet` and `quadratic` cannot be vouched for either.
    pub is_rough: bool,
    /// Unless the mean is zero.
    pub coefficients: Option<Coefficients>,
    /// By the parameters that were asked for, which may be none.
    pub gradient: Gradient,
    /// If new sites were given.
    pub prediction: Option<Prediction>,
    /// Of every bit of the factor.
    pub checksum: u64,
    /// Why each earlier attempt gave no answer.
    pub retries: Vec<Retry>,
    /// The earlier evaluation of its fit that it [learnt from](Attempt::learning_from).
    pub learned_from: Option<u64>,
    /// The one that chose its predictors, if it did not choose its own.
    pub predictors_from: Option<u64>,
    /// What a later one can learn from it.
    pub experience: Option<Experience>,
    /// If later ones are to use them.
    pub predictors: Option<Predictors>,
    /// Those of its map, if later maps may use them.
    pub variances: Option<Variances>,
    /// Whether its map has those of an earlier one. It then has no log-likelihood.
    pub reused_variances: bool,
    /// What it cost.
    pub report: Report,
    /// For each node, its part of the last attempt's work over the seconds that this took its workers. There are none
    /// unless the method takes [shares](crate::Gang::shares).
    #[serde(skip)]
    pub rates: Vec<f64>,
    /// The timeline of the last attempt, if one was asked for.
    pub trace: Option<Vec<Interval>>,
    /// Of all that the check vouches for.
    pub(crate) seal: u64,
}

impl Answer {
    pub(crate) fn sealed(self) -> Self {
        Self { seal: self.checksum_of_numbers(), ..self }
    }

    fn checksum_of_numbers(&self) -> u64 {
        let value =
            (self.loglik, self.logdet, self.quadratic, self.log_jacobian, self.error_bound, self.is_rough);
        checksum_of(&(value, &self.coefficients, &self.gradient, &self.prediction))
    }
}

impl Intact for Answer {
    fn is_intact(&self) -> bool {
        self.checksum_of_numbers() == self.seal
    }
}

/// Why there is no answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The covariates or the new sites cannot be used.
    #[error("{0}")]
    Input(String),
    /// A parameter is outside the values that this data allows.
    #[error("{0}")]
    Domain(String),
    /// The log-likelihood passed, but its predictions or its gradient did not.
    #[error(
        "the prediction variances or the gradient cannot be vouched for even in double precision; raise the nugget, \
         or lower the range or the smoothness"
    )]
    Unpredictable,
    /// The simulation behind its draws cannot be vouched for.
    #[error("{}, or predict without draws", covariance::simulate::TooSmooth)]
    TooSmooth,
    /// What is left to try would take too long.
    #[error(
        "no method that takes time in proportion to the sites could vouch for this answer, and with over {} sites the \
         others would take days; try a larger nugget or a lower smoothness, or fit one region at a time",
        super::MOST_FOR_EVERY_PAIR
    )]
    Quadratic,
    /// A pivot failed in double precision.
    #[error(
        "the covariance matrix is not positive definite in double precision: the site in data row {row} \
         repeats, or all but repeats, other sites; raise the nugget, or merge repeated sites"
    )]
    NotPositiveDefinite {
        /// Counted from 1, without the header.
        row: usize,
    },
    /// Two rows are at one site, and there is no nugget.
    #[error(
        "the covariance matrix is not positive definite: the site in data row {row} repeats that in data row \
         {first}, and the nugget is 0; raise the nugget, or merge repeated sites"
    )]
    RepeatedSite {
        /// Counted from 1, without the header.
        row: usize,
        /// The earlier row.
        first: usize,
    },
    /// Rounding in double precision is too coarse for this matrix.
    #[error(
        "the covariance matrix is too ill-conditioned for 1e-8 even in double precision (the relative error \
         could be {bound:.1e}); raise the nugget, or lower the range or the smoothness"
    )]
    IllConditioned {
        /// The relative error bound that was reached.
        bound: f64,
    },
    /// The terms of the log-likelihood all but cancel.
    #[error(
        "the log-likelihood is so near zero ({loglik:.3e}, give or take {bound:.1e}) that 1e-8 of it is below \
         double precision's rounding; rescale the values, or move the variance slightly"
    )]
    NearZero {
        /// The value found.
        loglik: f64,
        /// Its absolute error bound.
        bound: f64,
    },
    /// The log-likelihood is beyond the range of a double.
    #[error("the log-likelihood overflows double precision; rescale the values or raise the variance")]
    Overflow,
    /// One task's inputs do not fit in the receive budget.
    #[error(
        "tiles of {tile} sites need a receive budget of {needed} bytes, and a node has {budget}; \
         raise its --receive-budget, or use smaller tiles or one node"
    )]
    ReceiveBudget {
        /// Sites in a tile.
        tile: usize,
        /// The least budget that would do.
        needed: u64,
        /// The node's budget.
        budget: u64,
    },
    /// The factor outgrew the memory that was set aside for it, again and again.
    #[error(
        "the factor outgrew the nodes' memory, though more was set aside at each try; add nodes or memory"
    )]
    OutOfMemory,
    /// Every gang that it had lost a node, and the cluster has no more memory to give it.
    #[error(
        "it ran out of memory again and again after losing a node; mend that node or add one, and submit it again"
    )]
    OutOfMemoryAfterLosses,
    /// Every attempt found that numbers had changed in memory.
    #[error(
        "numbers changed in the nodes' memory at every attempt; test the nodes' hardware, and submit again"
    )]
    Damaged,
    /// A kernel panicked. The evaluation ends, so that it cannot take down one node after another.
    #[error("a fault in Cholla stopped the evaluation ({0}); please report it")]
    Bug(String),
    /// One attempt after another was [stuck](Attempt::stuck), the last for this reason.
    #[error(
        "the evaluation was stuck each time that it was started ({0}); check the network, and else please report it"
    )]
    Stuck(String),
    /// In one attempt after another, a task could not get the part of the dataset that it reads.
    #[error(
        "a part of the dataset could not be fetched from the nodes that hold it; check them, and submit again"
    )]
    Unfetched,
    /// The method for so many stations has not reached the tolerance, and the filter would take too much time or memory.
    #[error(
        "1e-8 cannot be vouched for in a panel of so many stations at these parameters: either the nugget is next to \
         nothing, or each gap depends on thousands of others, as in a very weak field or an outage of a whole region; \
         raise the nugget, drop the times of such outages, or take a shorter period, or one region of up to \
         {MAX_STATIONS} stations at a time"
    )]
    LargePanel,
}

impl From<MeanError> for Refusal {
    fn from(why: MeanError) -> Self {
        match why {
            MeanError::NoLogarithm(_) | MeanError::Scale(ScaleError::Extreme) => {
                Self::Domain(why.to_string())
            }
            _ => Self::Input(why.to_string()),
        }
    }
}

impl Refusal {
    /// The code that the ledger keeps.
    pub fn code(&self) -> &'static str {
        match self {
            Self::Input(_) => "invalid_input",
            Self::Domain(_) => "outside_domain",
            Self::NotPositiveDefinite { .. } | Self::RepeatedSite { .. } => "not_positive_definite",
            Self::IllConditioned { .. }
            | Self::NearZero { .. }
            | Self::Overflow
            | Self::Unpredictable
            | Self::LargePanel
            | Self::Quadratic
            | Self::TooSmooth => "inaccurate",
            Self::ReceiveBudget { .. } | Self::OutOfMemory => "too_large",
            Self::Damaged | Self::Bug(_) | Self::Stuck(_) => "internal",
            Self::Unfetched | Self::OutOfMemoryAfterLosses => "unavailable",
        }
    }
}
