//! One attempt from end to end: choosing its error budget, and judging what it measured.

use std::f64::consts::{LN_2, TAU};
use std::sync::Arc;

use covariance::{Covariance, Design};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

use crate::attempt::Care;
use crate::check::{self, Checked, NORM_MARGIN, Setting, Sums, TOLERANCE, VARIANCE_TOLERANCE};
use crate::graph::{Ending, Failure, LikelihoodGraph};
use crate::pilot::Pilot;
use crate::problem::Ordered;
use crate::statistics::Targets;
use crate::{Answer, Attempt, Method, Problem, Refusal, Report, Rule, Tally, Tiling, Verdict};

/// Attempts by one method before it gives way: multiscale to the whole factor, and that to all double.
const MIXED_ATTEMPTS: u32 = 3;
/// The share of the tolerance that a retry aims to use. Time grows slowly with care, and failing doubles it.
const AIM: f64 = 0.4;
/// Regressions are made more accurate by at most a factor of one for this many sites. Beyond that the whole
/// factor is the better bet, and the larger the matrix the worse a bet it is.
const SITES_A_TIGHTENING: f64 = 200.0;
/// The predicted budget is stretched by this, to where the bound is about a third of the tolerance and seldom all.
const BOLDNESS: f64 = 1.4;
/// Likewise, for the multiscale method. More saves about what the second attempts cost (`journal/multiscale.md`).
const MULTISCALE_BOLDNESS: f64 = 0.8;
/// How far the pilot's log-likelihood may be off, for each site.
const PILOT_DOUBT: f64 = 0.05;
/// The log-likelihood for each site that is assumed when the pilot cannot tell it from zero.
const NEAR_ZERO: f64 = 0.02;
/// Data that the model fits badly make the log-likelihood huge, but a factor must still be a factor.
const MOST_SIZE: f64 = 30.0;
/// Asking for more than this many times the usual memory would not be asking for more.
const MOST_ROOMINESS: f64 = 30.0;
/// An attempt that others squeezed out asks for only a little more: enough that its retries come to an end.
const SQUEEZED_GROWTH: f64 = 1.1;

/// What the graph needs to know about its nodes.
#[derive(Clone, Copy, Debug)]
pub struct Gang {
    /// How many.
    pub nodes: usize,
    /// Whether all multiply bfloat16 faster than single.
    pub fast_bf16: bool,
}

/// One attempt, ready to run. Every node of the gang builds its own.
pub struct Evaluation {
    pub(crate) graph: Arc<LikelihoodGraph>,
    pub(crate) data: Arc<Ordered>,
    pub(crate) design: Arc<Design>,
    pub(crate) targets: Option<Targets>,
    pub(crate) covariance: Arc<Covariance>,
    /// The matrix is divided by `4^exponent` and the values by `2^exponent`. That is exact, and puts the
    /// diagonal near 1, where every format has range to spare.
    exponent: i32,
    /// What the multiscale method aims to keep `|F|^2` below.
    pub(crate) defect_budget: f64,
    pub(crate) attempt: Attempt,
}

impl Evaluation {
    /// Orders the sites if that is not yet done, and sets the error budget.
    pub fn new(problem: &Problem, attempt: Attempt, gang: Gang) -> Result<Self, Refusal> {
        let design = problem.design(&attempt.request.mean).map_err(|why| Refusal::Input(why.to_string()))?;
        let targets =
            attempt.request.predict.as_ref().map(|new| Targets::new(problem.dataset(), &design, new));
        let targets = targets.transpose().map_err(|why| Refusal::Input(format!("in `predict`: {why}")))?;
        let given = attempt.request.model;
        let exponent = ((given.variance() + given.nugget()).log2() / 2.0).round().clamp(-511.0, 511.0) as i32;
        let scale = 2_f64.powi(-exponent);
        let covariance = Arc::new(Covariance::new(&given.scaled(scale * scale)));
        let tiling = Tiling::choose(problem.dataset().len(), &attempt, gang.nodes);
        let value = |row: u32| design.vectors()[0][row as usize] * scale;
        let predicted = |per_site: Option<f64>| {
            Pilot::run(problem.sample(), &covariance, value).map_or(0.0, |pilot| {
                let per_site = per_site.unwrap_or_else(|| guess_size(&pilot, log_scale(exponent)));
                predict_budget(&pilot, &tiling, per_site.min(MOST_SIZE))
            })
        };
        let budget = match attempt.care {
            Care::Predicted => predicted(None),
            Care::Informed(size) => predicted(Some(size / tiling.n as f64)),
            Care::Budget(budget) => budget,
            Care::Double => 0.0,
        };
        let (data, tile_budget, defect_budget) = match tiling.multiscale {
            None => (problem.coarse_to_fine(tiling.tile), budget, 0.0),
            Some(shape) => (problem.in_cells(shape.levels), 0.0, budget),
        };
        let graph =
            Arc::new(LikelihoodGraph { tiling, rule: Rule::new(tiling.tile, tile_budget, gang.fast_bf16) });
        Ok(Self { graph, data, design, targets, covariance, exponent, defect_budget, attempt })
    }

    /// The graph to run.
    pub fn graph(&self) -> &Arc<LikelihoodGraph> {
        &self.graph
    }

    /// Judges what the graph's last tile says.
    pub fn verdict(&self, ending: &Ending) -> Verdict {
        let mut spent = self.attempt.spent.clone();
        spent.add(&ending.tally);
        match &ending.sums {
            Ok(sums) if sums.unmatched.0 == 0 => self.judge(sums, spent),
            Ok(_) | Err(Failure::Damaged) => self.tightened(1.0, None, spent),
            Err(Failure::Memory) => self.with_more_room(2.0, spent),
            Err(Failure::Squeezed) => self.with_more_room(SQUEEZED_GROWTH, spent),
            Err(Failure::Pivot { site }) if self.is_double() => {
                Verdict::Refused(Refusal::NotPositiveDefinite { row: self.data.rows[*site] as usize + 1 })
            }
            Err(Failure::Pivot { .. } | Failure::Crowded) => self.tightened(0.0, None, spent),
        }
    }

    fn judge(&self, sums: &Sums, spent: Tally) -> Verdict {
        let model = self.attempt.request.model;
        let setting = Setting {
            sites: self.graph.tiling.all_sites(),
            diagonal: (model.variance() + model.nugget()) / self.unit() / self.unit(),
            accuracy: self.covariance.accuracy(),
            log_scale: log_scale(self.exponent),
            log_volume: self.design.log_volume(),
            restricted: self.attempt.request.restricted,
        };
        let checked = Checked::new(sums, &setting);
        let retry = |factor, otherwise, spent| match self.is_double() {
            true => Verdict::Refused(otherwise),
            false => self.tightened(factor, Some(&checked), spent),
        };
        if !checked.passes() {
            let allowed = TOLERANCE * checked.loglik.abs() - checked.rounding_error;
            return retry(AIM * allowed / checked.factor_error, refusal(&checked, setting.sites), spent);
        }
        let (coefficients, (prediction, excess)) =
            (self.coefficients(&checked), self.prediction(&checked, sums));
        if excess > 1.0 {
            return retry(AIM / excess, Refusal::Unpredictable, spent);
        }
        if coefficients.as_ref().is_some_and(|coefficients| !coefficients.is_finite()) {
            return Verdict::Refused(Refusal::Input(
                "a coefficient overflows; rescale the covariates".into(),
            ));
        }
        Verdict::Answer(Answer {
            loglik: checked.loglik,
            logdet: checked.logdet,
            quadratic: checked.residual.quadratic,
            error_bound: checked.error() / checked.loglik.abs(),
            coefficients,
            prediction,
            checksum: sums.checksum,
            report: Report::new(&self.graph.tiling, &spent),
            trace: self.attempt.request.trace.then_some(spent.timeline),
        })
    }

    fn is_double(&self) -> bool {
        self.attempt.method == Method::Cholesky && self.graph.rule.budget() == 0.0
    }

    /// What a scaled value of 1 is in the data's units.
    pub(crate) fn unit(&self) -> f64 {
        2_f64.powi(self.exponent)
    }

    /// An entry of one of the data's vectors. The first is scaled to go with the matrix. The filling has zeros.
    pub(crate) fn value(&self, vector: usize, site: usize) -> f64 {
        let entry = self.data.rows.get(site).map_or(0.0, |&row| self.design.vectors()[vector][row as usize]);
        if vector == 0 { entry / self.unit() } else { entry }
    }

    /// Draws one stream of the probes' entries: the same on every node, and new for every point and attempt.
    pub(crate) fn probes(&self, stream: u64) -> impl FnMut() -> f64 + use<> {
        let words = self.attempt.request.model.seed();
        let bytes = words.map(|word| word.wrapping_add(self.attempt.number.into()).to_le_bytes());
        let mut rng = ChaCha8Rng::from_seed(bytes.as_flattened().try_into().expect("four words"));
        rng.set_stream(stream << 1 | u64::from(self.attempt.method == Method::Multiscale));
        move || rng.sample(StandardNormal)
    }

    /// The next attempt, with the budget multiplied by `factor`. If no budget would do, the multiscale method
    /// gives way to the whole factor, and that to all double.
    fn tightened(&self, factor: f64, measured: Option<&Checked>, spent: Tally) -> Verdict {
        let budget = self.graph.rule.budget().max(self.defect_budget) * factor;
        let is_hopeful = self.attempt.number + 1 < MIXED_ATTEMPTS && budget > f64::EPSILON;
        let most_tightening = (self.graph.tiling.all_sites() as f64 / SITES_A_TIGHTENING).max(30.0);
        Verdict::Again(match self.attempt.method {
            Method::Multiscale if !(is_hopeful && factor * most_tightening > 1.0) => {
                let care = measured.map_or(Care::Predicted, care_after);
                Attempt { method: Method::Cholesky, number: 0, roominess: 1.0, ..self.next(care, spent) }
            }
            Method::Cholesky if !is_hopeful => self.next(Care::Double, spent),
            _ => self.next(Care::Budget(budget), spent),
        })
    }

    fn with_more_room(&self, growth: f64, spent: Tally) -> Verdict {
        if self.attempt.roominess > MOST_ROOMINESS {
            return Verdict::Refused(Refusal::OutOfMemory);
        }
        Verdict::Again(Attempt {
            roominess: growth * self.attempt.roominess,
            ..self.next(self.attempt.care, spent)
        })
    }

    fn next(&self, care: Care, spent: Tally) -> Attempt {
        let spent = Tally { strips: [0; 4], timeline: Vec::new(), ..spent };
        Attempt { number: self.attempt.number + 1, care, spent, ..self.attempt.clone() }
    }
}

fn log_scale(exponent: i32) -> f64 {
    2.0 * f64::from(exponent) * LN_2
}

/// How to take the whole factor, from what the multiscale method measured before it gave way.
fn care_after(checked: &Checked) -> Care {
    let size = checked.loglik.abs() - checked.error();
    if !size.is_finite() || size <= 0.0 {
        Care::Predicted
    } else if TOLERANCE * size < checked.rounding_error {
        // Rounding alone will use up the tolerance.
        Care::Double
    } else {
        Care::Informed(size)
    }
}

/// A cautious guess at the size of the log-likelihood, for each site.
fn guess_size(pilot: &Pilot, log_scale: f64) -> f64 {
    let per_site = (0.5 * (TAU.ln() + log_scale + pilot.deviance)).abs();
    (0.8 * per_site - PILOT_DOUBT).max(NEAR_ZERO)
}

/// The error that each tile may have, if all `tiles^2` of them are to add up to what the check tolerates. For the
/// multiscale method it is `|F|^2` itself.
fn predict_budget(pilot: &Pilot, tiling: &Tiling, per_site: f64) -> f64 {
    if let Some(shape) = tiling.multiscale {
        return MULTISCALE_BOLDNESS * check::tolerated_squared_norm(per_site * shape.n as f64, shape.n);
    }
    let for_variances = if tiling.new_sites > 0 { VARIANCE_TOLERANCE / NORM_MARGIN } else { f64::INFINITY };
    let tolerated = check::tolerated_norm(per_site * tiling.n as f64).min(for_variances);
    // The rule counts on rounding errors averaging out over a strip of columns, which a tiny tile lacks.
    let strip = (tiling.tile.min(tile::STRIP) as f64 / tile::STRIP as f64).sqrt();
    let budget = strip * BOLDNESS * tolerated / (pilot.precision * tiling.tiles() as f64);
    if budget > f64::EPSILON { budget } else { 0.0 }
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
