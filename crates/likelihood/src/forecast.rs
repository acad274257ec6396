//! What an attempt is expected to cost: the one model behind admission, gang sizes and `cholla plan`.
//!
//! The constants are fitted to the benchmark cases (`journal/scale.md`). A denser factor costs more than this
//! says; a node then stops it before it runs out of memory, and the next attempt asks for more.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::graph::{Detour, Progress};
use crate::methods::multiscale::{self, Difficulty, Multiscale};
use crate::methods::{extended, whole};
use crate::notice::Notice;
use crate::policy::{Attempt, Budget, Layout, Refusal, budget};
use crate::problem::Problem;
use crate::queries::information::information_bytes;
use crate::queries::map::{numbers_a_target, with_map};
use crate::report::Reason;
use crate::request::{Method, Product};
use crate::tiled::forecast::Cost;
use crate::tiled::{Arithmetic, Machine, grid};

/// Twice the nodes must be this much faster to be worth having.
const WORTHWHILE: f64 = 1.06;
const WIDEST_GANG: usize = 4_096;
/// A dear path may take this many times its forecast: on cores that are shared, or with more probes and predictors.
const SLOWER: f64 = 4.0;
/// The time of one pair of sites in the precise forms, as flops of the tile kernels.
const FORM_FLOPS: f64 = 750.0;
/// What the sums over one span have for each pair of levels of the random effects.
const LEVEL_PAIR_BYTES: f64 = 170.0;

/// An attempt's expected needs, on any gang.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Demand {
    /// Memory, spread over the gang.
    pub bytes: u64,
    /// Memory on each node of the gang, on top of that.
    pub bytes_per_node: u64,
    /// How much less than both a gang of one needs.
    pub spared_alone: u64,
    /// More nodes than this would not be worth having.
    pub useful_nodes: usize,
    /// Whether faster nodes can be given [larger shares](crate::Gang::shares).
    pub takes_shares: bool,
}

/// The expected cost of one attempt on `n` sites.
#[derive(Clone, Copy, Debug)]
pub struct Forecast<'a> {
    rows: usize,
    /// The order of the matrix: the rows, or their stations if those are known.
    n: usize,
    attempt: &'a Attempt,
    machine: Machine,
    difficulty: Difficulty,
}

impl<'a> Forecast<'a> {
    /// For a gang of such machines.
    pub fn new(n: usize, attempt: &'a Attempt, machine: Machine) -> Self {
        Self {
            rows: n,
            n: attempt.stations.filter(|_| attempt.merges(n)).unwrap_or(n),
            attempt,
            machine,
            difficulty: Difficulty::USUAL,
        }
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
        let useful_nodes = useful.filter(|_| !self.attempt.keeps_to_one_node).map_or(1, |nodes| {
            match self.attempt.layout(self.n, nodes) {
                Layout::Whole(tiling) => tiling.grid.nodes(),
                _ => grid(nodes).nodes(),
            }
        });
        Demand {
            bytes: bytes as u64,
            bytes_per_node: bytes_per_node as u64,
            spared_alone: self.spared_alone() as u64,
            useful_nodes,
            takes_shares: match self.attempt.layout(self.n, 1) {
                Layout::Multiscale(_) => true,
                Layout::Whole(tiling) => tiling.arithmetic == Arithmetic::Sparse,
                Layout::Extended(_) => false,
            },
        }
    }

    /// The most that a node of a gang of `nodes` has resident for it, beside its inputs.
    pub fn resident_bytes(&self, nodes: usize) -> f64 {
        let Cost { bytes, bytes_per_node, .. } = self.cost(1);
        let set_aside = bytes / nodes as f64 + bytes_per_node;
        match self.attempt.method {
            Method::Multiscale if nodes == 1 => set_aside - self.spared_alone(),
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

    /// What an analyst should be told if the attempt is on a dear path, on a gang of `nodes`. It has no `progress` until it
    /// has started.
    pub fn notice(&self, nodes: usize, progress: Option<&Progress>) -> Option<Notice> {
        let Attempt { method, budget, retries, request, .. } = self.attempt;
        let retry = retries.iter().rfind(|retry| {
            !matches!(retry.reason, Reason::Memory | Reason::Squeezed | Reason::Stuck | Reason::ReceiveBudget)
        });
        let earlier =
            || Some(format!(", since at an earlier point {}", self.attempt.lesson?.advice.detour?.reason));
        let since = retry.map(|retry| format!(", since {}", retry.reason)).or_else(earlier);
        let seconds_of = |attempt: Attempt| Forecast { attempt: &attempt, ..*self }.seconds(nodes);
        let at_least = |seconds: f64| [seconds, SLOWER * seconds];
        let (path, seconds) = match progress.and_then(|progress| progress.detour) {
            Some(detour @ Detour::EveryEntry) => {
                let mut attempt = self.attempt.clone();
                attempt.request.product = Some(Product::EveryEntry);
                let asked =
                    request.product.map_or(", since this model has no far field", |_| ", as was asked");
                (format!("{detour}{}", since.as_deref().unwrap_or(asked)), at_least(seconds_of(attempt)))
            }
            Some(detour @ Detour::Forms) => {
                let flops = (nodes * self.machine.threads) as f64 * self.machine.flops;
                (detour.to_string(), at_least(FORM_FLOPS * (self.n as f64).powi(2) / 2.0 / flops))
            }
            Some(detour) => (detour.to_string(), at_least(self.seconds(nodes) / 2.0)),
            None => {
                let (path, usual) = (
                    |precision| format!("the whole matrix is being factored in {precision}"),
                    at_least(self.seconds(nodes)),
                );
                let (path, seconds) = match (method, budget) {
                    (Method::Multiscale, _) if retry.is_none() => return None,
                    (Method::Multiscale, _) => ("the regressions are being made again".into(), usual),
                    (_, Budget::Extended) => (path("double-double"), usual),
                    (_, Budget::AllDouble) => (path("double precision"), usual),
                    // A matrix that the regressions could not manage may have a factor in which no tile vanishes.
                    _ => {
                        let dense = seconds_of(Attempt { budget: Budget::AllDouble, ..self.attempt.clone() });
                        (path("mixed precision"), [usual[0], dense.max(usual[1])])
                    }
                };
                (path + &since?, seconds)
            }
        };
        Some(Notice { path, seconds }.paced(progress))
    }

    fn spared_alone(&self) -> f64 {
        let request = &self.attempt.request;
        match self.attempt.layout(self.n, 1) {
            Layout::Multiscale(shape) if !self.attempt.maps() => {
                let generated = if request.gradient.is_empty() { 0 } else { request.generated().count() };
                multiscale::forecast::spared_alone(&shape, 1 + self.attempt.probes().count, generated)
            }
            _ => 0.0,
        }
    }

    fn cost(&self, nodes: usize) -> Cost {
        let (request, denser) = (&self.attempt.request, self.attempt.memory_factor);
        let vectors = 1
            + self.attempt.terms()
            + usize::from(request.needs_slopes())
            + self.difficulty.probes.unwrap_or(self.attempt.probes().count);
        let layout = self.attempt.layout(self.n, nodes);
        let targets = request.targets(self.rows);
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
        let spans = match layout {
            Layout::Whole(tiling) | Layout::Extended(tiling) => tiling.tiles(),
            Layout::Multiscale(shape) => shape.spans.count(),
        };
        let cost = Cost {
            bytes: cost.bytes + LEVEL_PAIR_BYTES * (spans * self.attempt.levels.pow(2)) as f64,
            ..cost
        };
        let cost = if targets > swept {
            with_map(
                cost,
                [
                    self.n,
                    targets,
                    vectors,
                    numbers_a_target(request, self.attempt.terms()),
                    request.draws.count,
                    request.model.fields().count(),
                ],
                (nodes, self.attempt.suits_stored_form(self.n)),
                denser,
                self.machine,
            )
        } else {
            cost
        };
        let cost = match layout {
            _ if request.gradient.is_empty() => return cost,
            Layout::Extended(_) => return cost,
            Layout::Whole(tiling) => whole::forecast::with_gradient(cost, &tiling, denser),
            Layout::Multiscale(shape) => {
                multiscale::forecast::with_gradient(cost, &shape, request.generated().count())
            }
        };
        // The information comes last, when a node's open tiles and workspace are free.
        let last = information_bytes(self.n, self.attempt.terms(), vectors, request.gradient.len());
        Cost { bytes_per_node: cost.bytes_per_node.max(last), ..cost }
    }
}

impl Difficulty {
    /// Takes a few seconds. Nothing if the attempt is by the whole factor, or is likely to give way to that.
    pub fn measure(problem: &Problem, attempt: &Attempt) -> Result<Option<Self>, Refusal> {
        let placed = attempt.placed(problem)?;
        let (rows, problem) = (problem, placed.as_deref().unwrap_or(problem));
        let (mut setup, layout) = (attempt.setup(rows, problem)?, attempt.layout(problem.dataset().len(), 1));
        let Layout::Multiscale(shape) = layout else { return Ok(None) };
        let budget = budget::choose(problem, &mut setup, attempt, &layout)?;
        Ok((budget > 0.0)
            .then(|| Multiscale::new(problem, Arc::new(setup), shape, budget).difficulty())
            .flatten())
    }
}
