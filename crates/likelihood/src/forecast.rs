//! What an attempt is expected to cost: the one model behind admission, gang sizes and `cholla plan`.
//!
//! The constants are fitted to the benchmark cases (`journal/scale.md`). A denser factor costs more than this
//! says; a node then stops it before it runs out of memory, and the next attempt asks for more.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::methods::multiscale::{self, Difficulty, Multiscale};
use crate::methods::{extended, whole};
use crate::policy::{Attempt, Budget, Layout, Refusal, budget};
use crate::problem::Problem;
use crate::queries::map::with_map;
use crate::report::Reason;
use crate::request::Method;
use crate::tiled::forecast::Cost;
use crate::tiled::{Machine, grid};

/// Twice the nodes must be this much faster to be worth having.
const WORTHWHILE: f64 = 1.06;
const WIDEST_GANG: usize = 4_096;

/// An attempt's expected needs, on any gang.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// Memory, spread over the gang.
    pub bytes: u64,
    /// Memory on each node of the gang, on top of that.
    pub bytes_per_node: u64,
    /// More nodes than this would not be worth having.
    pub useful_nodes: usize,
    /// Whether faster nodes can be given [larger shares](crate::Gang::shares).
    pub takes_shares: bool,
}

/// The expected cost of one attempt on `n` sites.
#[derive(Clone, Copy, Debug)]
pub struct Forecast<'a> {
    n: usize,
    attempt: &'a Attempt,
    machine: Machine,
    difficulty: Difficulty,
}

impl<'a> Forecast<'a> {
    /// For a gang of such machines.
    pub fn new(n: usize, attempt: &'a Attempt, machine: Machine) -> Self {
        Self { n, attempt, machine, difficulty: Difficulty::USUAL }
    }

    /// For a point that is known to be this hard.
    pub fn at(self, difficulty: Difficulty) -> Self {
        Self { difficulty, ..self }
    }

    /// What to ask admission for.
    pub fn demand(&self) -> Demand {
        let Cost { bytes, bytes_per_node, .. } = self.cost(1);
        let widths = std::iter::successors(Some(1), |&nodes| Some(nodes + 1 + nodes / 8));
        let price = |&nodes: &usize| self.seconds(nodes) * WORTHWHILE.powf((nodes as f64).log2());
        let useful =
            widths.take_while(|&nodes| nodes <= WIDEST_GANG).min_by(|a, b| price(a).total_cmp(&price(b)));
        let useful_nodes = useful.map_or(1, |nodes| grid(nodes).nodes());
        Demand {
            bytes: bytes as u64,
            bytes_per_node: bytes_per_node as u64,
            useful_nodes,
            takes_shares: self.attempt.method == Method::Multiscale,
        }
    }

    /// The most that a node of a gang of `nodes` has resident for it, beside its inputs.
    pub fn resident_bytes(&self, nodes: usize) -> f64 {
        let Cost { bytes, bytes_per_node, .. } = self.cost(1);
        let set_aside = bytes / nodes as f64 + bytes_per_node;
        match self.attempt.method {
            Method::Multiscale => set_aside,
            Method::Cholesky => {
                whole::forecast::resident_bytes(set_aside, self.bytes_moved(nodes) / nodes as f64)
            }
        }
    }

    /// Bytes sent in a gang of `nodes`.
    pub fn bytes_moved(&self, nodes: usize) -> f64 {
        self.cost(nodes).bytes_moved
    }

    /// From start to verdict, on a gang of `nodes`.
    pub fn seconds(&self, nodes: usize) -> f64 {
        self.cost(nodes).seconds
    }

    /// What an analyst should be told if the attempt is by a far dearer method than the one before, on a gang of `nodes`.
    pub fn notice(&self, nodes: usize) -> Option<String> {
        let Attempt { method, budget, retries, .. } = &self.attempt;
        let path = match (method, budget) {
            (Method::Multiscale, _) => return None,
            (_, Budget::Extended) => "in double-double",
            (_, Budget::AllDouble) => "in double precision",
            _ => "in mixed precision",
        };
        let reason =
            retries.iter().rfind(|retry| !matches!(retry.reason, Reason::Memory | Reason::Squeezed))?.reason;
        let time = match self.seconds(nodes) {
            seconds if seconds < 90.0 => format!("{} s", seconds.ceil()),
            seconds if seconds < 5_400.0 => format!("{:.0} minutes", seconds / 60.0),
            seconds => format!("{:.0} hours", seconds / 3_600.0),
        };
        Some(format!("the whole matrix is being factored {path}, since {reason}; expect about {time}"))
    }

    fn cost(&self, nodes: usize) -> Cost {
        let (request, denser) = (&self.attempt.request, self.attempt.memory_factor);
        let vectors = 1 + request.mean.terms() + self.attempt.probes().count;
        let layout = self.attempt.layout(self.n, nodes);
        let targets = request.targets(self.n);
        let swept = if self.attempt.maps() { 0 } else { targets };
        let cost = match layout {
            Layout::Whole(tiling) => whole::forecast::cost(&tiling, self.machine, vectors, swept, denser),
            Layout::Extended(tiling) => extended::cost(&tiling, self.machine, vectors, swept),
            Layout::Multiscale(shape) => multiscale::forecast::cost(
                &shape,
                self.machine,
                vectors,
                denser,
                self.difficulty,
                request.product,
            ),
        };
        let cost = if targets > swept {
            with_map(
                cost,
                [self.n, targets, vectors, request.draws.count, request.model.fields().count()],
                nodes,
                self.machine,
            )
        } else {
            cost
        };
        match layout {
            _ if request.gradient.is_empty() => cost,
            Layout::Extended(_) => cost,
            Layout::Whole(tiling) => whole::forecast::with_gradient(cost, &tiling, denser),
            Layout::Multiscale(shape) => {
                multiscale::forecast::with_gradient(cost, &shape, request.generated().count())
            }
        }
    }
}

impl Difficulty {
    /// Takes a few seconds. Nothing if the attempt is by the whole factor, or is likely to give way to that.
    pub fn measure(problem: &Problem, attempt: &Attempt) -> Result<Option<Self>, Refusal> {
        let placed = attempt.placed(problem)?;
        let problem = placed.as_deref().unwrap_or(problem);
        let (mut setup, layout) = (attempt.setup(problem)?, attempt.layout(problem.dataset().len(), 1));
        let Layout::Multiscale(shape) = layout else { return Ok(None) };
        let budget = budget::choose(problem, &mut setup, attempt, &layout)?;
        Ok(Multiscale::new(problem, Arc::new(setup), shape, budget).difficulty())
    }
}
