//! What a method is told of an attempt.

use std::sync::Arc;

use check::Probes;
use geometry::{Census, Panel};
use problem::request::Request;
use problem::setup::Setup;
use problem::{Problem, Targets};
use serde::{Deserialize, Serialize};

/// One attempt on a gang of some width, as its method sees it. It has no data, so admission can price it.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    /// What was asked for.
    pub request: &'a Request,
    /// The order of the matrix: the rows, or their stations.
    pub sites: usize,
    /// Only a method for panels goes by this.
    pub panel: PanelSize,
    /// The width of the gang.
    pub nodes: usize,
    /// Where its error budget comes from.
    pub budget: Budget,
    /// Those of its check, unless the pilot asks for more.
    pub probes: Probes,
    /// Whether a check of second order may take a second pass.
    pub deflates: bool,
    /// Whether the cluster cannot afford the method's fallback, so that it should go on at any cost in time.
    pub insists: bool,
    /// Whether the regressions of the upper levels may take only the predictors that their node is sent.
    pub is_confined: bool,
    /// Whether a map's regressions will read its [solutions](super::Factor::add_solutions).
    pub maps: bool,
    /// How many earlier attempts by this method missed a tolerance, or lost a pivot.
    pub misses: usize,
    /// Whether an earlier attempt had too wide a bound on its gradient.
    pub missed_gradient: bool,
    /// The widest relative bound with which an earlier attempt by this method missed the tolerance, or zero.
    pub widest_miss: f64,
    /// What only tests choose.
    pub overrides: Overrides,
}

/// How large some rows are as a [`Panel`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PanelSize {
    /// How many stations it has.
    pub stations: usize,
    /// And how many visits.
    pub visits: usize,
    /// The most rows at one site.
    pub longest: usize,
}

impl PanelSize {
    /// If at most a third of it were gaps.
    pub fn guess(Census { rows, repeats, .. }: Census) -> Self {
        let stations = (rows - repeats).clamp(1, covariance::MAX_STATIONS);
        let visits = (3 * rows).div_ceil(2 * stations).min(rows);
        Self { stations, visits, longest: visits }
    }

    /// Whether a forecast for this size will do for an `other`.
    pub fn covers(self, other: Self) -> bool {
        self.stations == other.stations && self.visits >= other.visits && self.longest >= other.longest
    }

    /// By counting.
    pub fn of(panel: &Panel) -> Self {
        let longest = panel.by_site().iter().map(Vec::len).max().unwrap_or(0);
        Self { stations: panel.stations.len(), visits: panel.visits.len(), longest }
    }
}

/// What a node has ready when it builds a job's factor.
pub struct Ingredients<'a> {
    /// With its rows merged and placed for the model.
    pub problem: &'a Problem,
    /// The matrix, the data and the probes.
    pub setup: Arc<Setup>,
    /// The error that the factor may have. Zero stands for all double.
    pub budget: f64,
    /// The nodes that run it.
    pub gang: Gang<'a>,
    /// Where to predict, if anywhere.
    pub targets: Option<Arc<Targets>>,
}

/// What the graph needs to know about its nodes.
#[derive(Clone, Copy, Debug)]
pub struct Gang<'a> {
    /// How many.
    pub nodes: usize,
    /// Whether all multiply bfloat16 faster than single.
    pub fast_bf16: bool,
    /// The multiscale method and a sparse factor give each node work in proportion to its share. With none, all get the same.
    pub shares: &'a [u16],
}

/// Where an attempt's error budget comes from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Budget {
    /// From a pilot on a sample of the sites.
    Predicted,
    /// From the pilot, but for a log-likelihood that is known to be at least this far from zero.
    Informed(f64),
    /// From what the previous attempt measured.
    Given(f64),
    /// There is none: nothing is left out, and no number is narrower than double.
    AllDouble,
}

/// What only tests choose. It does not travel between nodes.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overrides {
    /// The levels of a hierarchy, whatever the number of sites.
    pub levels: Option<usize>,
    /// Whether repeated rows are left as they are.
    pub is_unmerged: bool,
    /// Whether no tile is shielded or compressed.
    pub is_dense: bool,
    /// Whether the search for predictors starts [confined](Job::is_confined), whatever the number of sites.
    pub confines: bool,
    /// How many parcels or groups of them a map may leave ungrouped.
    pub most_tops: Option<usize>,
}
