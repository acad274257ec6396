//! How to try for a request this time.

use std::sync::Arc;

use covariance::MeanError;
use geometry::Columns;
use serde::{Deserialize, Serialize};

use super::Refusal;
use crate::check::Probes;
use crate::graph::Tally;
use crate::methods::multiscale::Shape;
use crate::methods::{extended, whole};
use crate::problem::Problem;
use crate::report::Retry;
use crate::request::{Method, Mode, Request};
use crate::setup::Setup;
use crate::tiled::{Arithmetic, Tiling};

/// Below this the whole factor is about as quick: the two were timed alike at 3,500 to 4,500 sites.
const FEWEST_FOR_MULTISCALE: usize = 6_000;

/// Where an attempt's error budget comes from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Budget {
    /// From a pilot on a sample of the sites.
    Predicted,
    /// From the pilot, but for a log-likelihood that is known to be at least this far from zero.
    Informed(f64),
    /// From what the previous attempt measured.
    Given(f64),
    /// There is none: all is in double.
    AllDouble,
    /// Even that would not do: all is in double-double.
    Extended,
}

/// One try at a request. Every node of a gang builds the same graph from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub(crate) request: Request,
    pub(crate) method: Method,
    /// Why each earlier try gave no answer.
    pub(crate) retries: Vec<Retry>,
    pub(crate) budget: Budget,
    /// Those of the multiscale method, unless its pilot asks for more.
    pub(super) probes: Probes,
    /// Whether that method's check may take a second pass. No memory is set aside for one, since few attempts need it.
    pub(crate) deflates: bool,
    /// How many times the memory that such a factor usually takes to ask for.
    pub(crate) memory_factor: f64,
    /// What the earlier attempts cost.
    pub(crate) spent: Tally,
    #[serde(skip)]
    pub(crate) overrides: Overrides,
}

/// What only tests choose. It does not travel between nodes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Overrides {
    levels: Option<usize>,
    pub is_unscouted: bool,
}

/// How an attempt's work is cut up and dealt over a gang.
#[expect(clippy::large_enum_variant, reason = "an attempt has one, briefly")]
pub(crate) enum Layout {
    Whole(Tiling),
    Multiscale(Shape),
    Extended(Tiling),
}

impl Attempt {
    /// The first try, on `n` sites.
    pub fn first(request: Request, n: usize) -> Self {
        let budget = match request.precision {
            Mode::Mixed => Budget::Predicted,
            Mode::Double => Budget::AllDouble,
        };
        let method = match request.method {
            _ if budget == Budget::AllDouble => Method::Cholesky,
            Some(method) => method,
            None if n >= FEWEST_FOR_MULTISCALE && request.tile.is_none() => Method::Multiscale,
            None => Method::Cholesky,
        };
        Self {
            request,
            method,
            retries: Vec::new(),
            budget,
            probes: Probes::USUAL,
            deflates: true,
            memory_factor: 1.0,
            spent: Tally::default(),
            overrides: Overrides::default(),
        }
    }

    /// With the rows of the dataset that the request [names](crate::Places::Stored).
    pub fn with_new_sites(mut self, columns: Arc<Columns>) -> Self {
        self.request.predict = Some(columns);
        self
    }

    /// Whether it predicts by sweeps with the whole factor. That is the more accurate way, but suits only a few sites.
    pub(crate) fn sweeps_new_sites(&self) -> bool {
        self.method == Method::Cholesky && self.request.predicts_little() && self.request.predict.is_some()
    }

    /// Whether it predicts by [regressions](crate::queries::map) instead.
    pub(crate) fn maps(&self) -> bool {
        !self.sweeps_new_sites() && self.request.targets(1) > 0
    }

    /// Gives a small problem the levels of a large one, for the simulator.
    #[cfg(feature = "testing")]
    pub fn with_levels(self, levels: usize) -> Self {
        Self { overrides: Overrides { levels: Some(levels), ..self.overrides }, ..self }
    }

    /// With this budget for `|F|^2`, so that the multiscale method's check can be made to miss.
    #[cfg(feature = "testing")]
    pub fn with_budget(self, budget: f64) -> Self {
        Self { budget: Budget::Given(budget), ..self }
    }

    /// The last attempt, in double-double, without those that come before it.
    #[cfg(feature = "testing")]
    pub fn extended(self) -> Self {
        Self { method: Method::Cholesky, budget: Budget::Extended, ..self }
    }

    /// The worst case of the whole factor, in its usual order: no tile is scouted, narrowed or skipped.
    #[cfg(feature = "testing")]
    pub fn at_its_densest(self) -> Self {
        let budget = if self.budget == Budget::AllDouble { Budget::AllDouble } else { Budget::Given(0.0) };
        Self { overrides: Overrides { is_unscouted: true, ..self.overrides }, budget, ..self }
    }

    /// The problem [placed](Problem::placed) for its model, if that is another one.
    pub(crate) fn placed(&self, problem: &Problem) -> Result<Option<Arc<Problem>>, Refusal> {
        problem
            .placed(&self.request.model, &self.request.marks)
            .map_err(|why| Refusal::Input(why.to_string()))
    }

    /// Its scaled matrix, data and probes, on the placed problem.
    pub(crate) fn setup(&self, problem: &Problem) -> Result<Setup, MeanError> {
        Ok(Setup::new(
            self.request.model,
            problem.design(&self.request.mean)?,
            problem.dataset().sites(),
            self.method,
            self.retries.len() as u32,
        )
        .with_gradient(problem, &self.request))
    }

    /// The probes that it takes, unless its pilot asks for more.
    pub(crate) fn probes(&self) -> Probes {
        if self.method == Method::Multiscale { self.probes } else { Probes::FEWEST }
    }

    /// For `n` sites on a gang of `nodes`.
    pub(crate) fn layout(&self, n: usize, nodes: usize) -> Layout {
        let arithmetic =
            if self.budget == Budget::AllDouble { Arithmetic::Double } else { Arithmetic::Mixed };
        match self.method {
            _ if self.budget == Budget::Extended => Layout::Extended(extended::tiling(n, nodes)),
            Method::Cholesky => Layout::Whole(whole::tiling(n, nodes, self.request.tile, arithmetic)),
            Method::Multiscale => {
                Layout::Multiscale(Shape::choose(n, nodes, self.overrides.levels, self.request.tile))
            }
        }
    }

    /// How this try factors the matrix.
    pub fn method(&self) -> Method {
        self.method
    }

    /// Why each earlier try gave no answer.
    pub fn retries(&self) -> &[Retry] {
        &self.retries
    }

    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }
}
