//! Regressing a block on its predictors.

use std::num::Wrapping;
use std::time::{Duration, Instant};

use check::{ByPrecision, Group, SumRounding};
use geometry::SIBLINGS;
use graph::Regressed;
use graph::faults::{self, Place};
use itertools::Itertools;
use method::Pace;
use problem::predictors::OfBlock;
use tile::{
    BLANK, Bordered, Covariances, Fingerprint, Grid, PANEL, Pivot, Precision, QUAD, QUADS_IN_PANEL, QuadId,
    Sketch, Square, TARGET_PANELS,
};

use super::kept;
use super::nearby::{Member, Nearby};
use super::selection::select;
use super::trace;
use super::workspace::Workspace;
use crate::matrix::{Errors, View};

/// The quads of a block.
pub(super) const TARGETS: usize = TARGET_PANELS * QUADS_IN_PANEL;
/// The share of a block's budget that rounding to single may take in the factor.
const ROUNDING_SHARE: f64 = 0.03;
/// The same for rounding the weights to fixed point. Whole bytes have bits to spare, so that takes about a tenth of this.
const FIXED_POINT_SHARE: f64 = 0.1;
/// Errors along the constant field add up over all blocks, so they count this many times.
const ALONG_THE_SILL: f64 = 64.0;
/// A factor in double is dearer by the cube of its order. So one with more quads than this may take a larger share, by that cube.
const CHEAP_IN_DOUBLE: f64 = 96.0;
/// But no more than this, since the share is only estimated.
const MOST_ROUNDING_SHARE: f64 = 0.3;
/// A regression that chooses its predictors takes about this many times as long as one that is given as many.
const CHOOSING: f64 = 1.5;

/// A block's columns of the inverse factor.
pub(crate) struct Regression {
    /// The rows that they have, as numbers of quads in the level: the block's own, and then its predictors.
    pub quads: Vec<u32>,
    /// The columns, transposed, a panel after another.
    pub weights: Vec<Square>,
    /// Their sizes.
    pub groups: Vec<Group>,
    /// What the weights on each variable, in each panel, are rounded to.
    pub grids: Vec<Grid>,
    pub cost: Regressed,
    /// The block's share of `tr F`, which only rounding keeps from zero.
    pub trace: f64,
    /// Its share of `tr F - 2 log det U`: the log-determinant, to first order.
    pub logdet: f64,
    /// The same but for rounding, from the trace's [second witness](tile::Trace::again).
    pub logdet_again: f64,
    /// The most by which the rounding of its own sums has moved the trace.
    pub rounding: SumRounding,
    /// The most by which the errors of its covariances have.
    pub errors: Errors,
    /// That of the quads that the trace read, less their seals. It is zero unless something has gone wrong.
    pub fingerprint: Fingerprint,
    /// A guess at its share of `|F|^2`. There is one only if it searched for predictors.
    pub unexplained: Option<f64>,
}

/// How many weights a block's targets have on later targets. With any, its diagonal would not give the determinant
/// of `U`, and the check would see that error only by its square.
fn strays(weights: &[Square], panels: usize) -> u64 {
    let of_panel = |(t, own): (usize, &[Square])| {
        let rows = own[t..TARGET_PANELS].as_flattened().iter().enumerate();
        rows.flat_map(|(row, lanes)| &lanes[..row.min(PANEL)]).filter(|&&weight| weight != 0.0).count() as u64
    };
    weights.chunks(panels).enumerate().map(of_panel).sum()
}

/// Works on one block.
pub(crate) struct Regressor<'a> {
    pub(super) nearby: Nearby<'a>,
    level: usize,
    bordered: &'a mut Bordered,
    pub(super) most_predictors: usize,
    /// Of the residuals, as the last call of [`Self::sketch`] left them.
    pub(super) sketch: Sketch,
    /// The targets, and then the predictors.
    pub(super) members: Vec<Member>,
    rows: Vec<Vec<QuadId<'a>>>,
    /// Of the members' variables.
    totals: Vec<f64>,
    /// What the next factor begins in. Blocks that follow each other are alike, so this is what the last one needed.
    precision: &'a mut Precision,
}

impl<'a> Regressor<'a> {
    /// The `precision` is handed from each block of a patch to the next, and starts as single.
    pub fn new(
        view: &'a View<'a>,
        Workspace { foresight, bordered, most_predictors }: &'a mut Workspace,
        precision: &'a mut Precision,
    ) -> Self {
        let (sketch, members, rows, totals) = Default::default();
        Self {
            nearby: Nearby::new(view, foresight),
            level: view.level,
            bordered,
            most_predictors: *most_predictors,
            sketch,
            members,
            rows,
            totals,
            precision,
        }
    }

    /// Aims to add no more than `budget` to `|F|^2`.
    pub fn regress(&mut self, block: usize, budget: f64) -> Result<Regression, Pivot> {
        let began = Instant::now();
        self.begin(block);
        let unexplained = select(self, block, budget)?;
        let weights = self.weights(budget)?;
        let regression = self.finish(block, weights, budget, Some(unexplained));
        self.record_pace(&regression, began.elapsed());
        Ok(regression)
    }

    fn record_pace(&self, regression: &Regression, took: Duration) {
        if self.level == 0 {
            let ByPrecision { f64, f32, .. } = regression.cost.flops;
            Pace::record(f64 + f32 / 2, took);
        }
    }

    /// On as many as it needs of the predictors that were chosen before. If they are not valid here, it chooses its own.
    pub fn regress_on(
        &mut self,
        (kept, spare): (&OfBlock, f64),
        block: usize,
        budget: f64,
    ) -> Result<Regression, Pivot> {
        let (began, ranked) = (Instant::now(), kept.ranked(spare, block, self.nearby.cells().count()));
        let Some(ranked) = ranked.filter(|it| SIBLINGS + it.quads.len() <= self.most_predictors) else {
            return self.regress(block, budget);
        };
        self.begin(block);
        (block * SIBLINGS..(block + 1) * SIBLINGS)
            .for_each(|cell| self.push_quad((cell * QUADS_IN_PANEL) as u32));
        let (weights, unexplained) = kept::take(self, &ranked, block, budget)?;
        let regression = self.finish(block, weights, budget, unexplained);
        self.record_pace(&regression, began.elapsed().mul_f64(unexplained.map_or(CHOOSING, |_| 1.0)));
        Ok(regression)
    }

    /// The predictors of the latest `regression`, which had this `budget`, for later evaluations.
    pub fn to_keep(&self, regression: &Regression, budget: f64) -> OfBlock {
        let others = regression.quads.iter().enumerate().skip(TARGETS + SIBLINGS);
        OfBlock::new(others.map(|(nth, &quad)| (quad, self.loss(&regression.weights, nth) / budget)))
    }

    /// About what `|F|^2` would gain without the `nth` member, given the latest `weights`, times [how much that counts](Nearby::weight_of_loss).
    pub(super) fn loss(&self, weights: &[Square], nth: usize) -> f64 {
        let (weights, variables) = (weights.as_flattened(), self.members.len() * QUAD);
        // Without a variable, the targets' residuals would gain its weights times its own residual.
        let loss = |variable: usize| {
            let squares = weights[variable..].iter().step_by(variables).map(|lanes| tile::dot(lanes, lanes));
            2.0 * squares.sum::<f64>() * self.bordered.pivot(variable)
        };
        self.nearby.weight_of_loss(self.members[nth]) * (nth * QUAD..(nth + 1) * QUAD).map(loss).sum::<f64>()
    }

    /// The same from the latest sketch.
    pub(super) fn sketched_loss(&self, nth: usize) -> f64 {
        let loss = |variable: usize| {
            let weights = &self.sketch.weights[variable].0;
            2.0 * tile::dot(weights, weights) * self.bordered.pivot(variable)
        };
        (nth * QUAD..(nth + 1) * QUAD).map(loss).sum()
    }

    /// Rounds the weights, and takes their trace.
    fn finish(
        &mut self,
        block: usize,
        mut weights: Vec<Square>,
        budget: f64,
        unexplained: Option<f64>,
    ) -> Regression {
        // Or `U` would not be triangular, and its diagonal would say nothing of its determinant.
        let is_earlier = |member: &Member| member.quad == 0 || (member.cell as usize) < block * SIBLINGS;
        assert!(self.members[TARGETS..].iter().all(is_earlier));
        let panels = self.members.len() / QUADS_IN_PANEL;
        faults::expose(Place::Regressed, weights.as_flattened_mut().as_flattened_mut());
        let grids = self.round(&mut weights, FIXED_POINT_SHARE * budget);
        let (mut trace, rounding) = trace::of_block(
            &self.nearby,
            &self.members,
            covariances(&self.nearby, &self.rows, &self.totals),
            &weights,
        );
        trace.fingerprint += Wrapping(strays(&weights, panels));
        let diagonal =
            || (0..TARGETS * QUAD).map(|v| weights[v / PANEL * (panels + 1)][v % PANEL][v % PANEL]);
        let (order, of_pairs) = ((TARGETS * QUAD) as f64, diagonal().tuples().map(|(a, b)| (a * b).ln()));
        let mut logdet = (trace.value - order) - 2.0 * diagonal().map(f64::ln).sum::<f64>();
        faults::expose(Place::Trace, std::slice::from_mut(&mut logdet));
        let logdet_again = (trace.again - order) - 2.0 * of_pairs.sum::<f64>();
        let quads: Vec<_> = self.members.iter().map(Member::number).collect();
        let groups = Group::all(self.nearby.cells(), &quads, &weights);
        let audit = self.nearby.audit(&self.members, &self.rows, &groups);
        Regression {
            groups,
            quads,
            weights,
            cost: self.cost(&grids),
            grids,
            trace: trace.value - order,
            logdet,
            logdet_again,
            rounding,
            errors: audit.errors,
            fingerprint: trace.fingerprint - audit.sealed,
            unexplained,
        }
    }

    /// Rounds the weights to fixed point, so that they are expected to add no more than `allowed` to `|F|^2`.
    fn round(&self, weights: &mut [Square], allowed: f64) -> Vec<Grid> {
        // An error in a weight adds twice its square times the variable's variance, and its mean square is a twelfth of the step's.
        let each = 6.0 * allowed.min(FIXED_POINT_SHARE) / (weights.len() * PANEL * PANEL) as f64;
        let variances = self.rows.iter().enumerate().flat_map(|(nth, row)| row[nth].diagonal());
        let sill = ALONG_THE_SILL * self.nearby.sill();
        let longest = |(centred, total): (f64, &f64)| (each / (centred + sill * total * total).abs()).sqrt();
        let steps = Vec::from_iter(variances.zip(&self.totals).map(longest));
        Grid::round(weights.as_flattened_mut(), steps.iter().copied().cycle())
    }

    /// The leading terms. Choosing the predictors is not counted, nor is a factor that was given up.
    fn cost(&self, grids: &[Grid]) -> Regressed {
        let is_narrow = grids.iter().all(|grid| grid.bytes() <= size_of::<f32>());
        let kept_in = if is_narrow { Precision::F32 } else { Precision::F64 };
        let [order, targets, first] =
            [self.members.len() * QUAD, TARGETS * QUAD, PANEL].map(|count| count as u64);
        let (double, working) =
            (order * order * (first + targets), (order - first).pow(2) * ((order - first) / 3 + targets));
        let count = |precision, count| match precision {
            Precision::F32 => ByPrecision { f32: count, ..ByPrecision::default() },
            _ => ByPrecision { f64: count, ..ByPrecision::default() },
        };
        let mut flops = count(self.bordered.precision(), working);
        flops.f64 += double;
        Regressed { flops, bytes: count(kept_in, order * targets * kept_in.bytes() as u64) }
    }

    /// Starts on a block, with no predictors.
    fn begin(&mut self, block: usize) {
        self.bordered.reset(*self.precision);
        let targets = itertools::iproduct!(1..QUADS_IN_PANEL as u8, block * SIBLINGS..(block + 1) * SIBLINGS);
        (self.members, self.rows, self.totals) = Default::default();
        for (quad, cell) in targets {
            let member = self.nearby.member(cell as u32, quad);
            self.push(member, Vec::new());
        }
    }

    /// Adds a predictor, with as much of its row of the matrix as is at hand.
    pub(super) fn push(&mut self, member: Member, row: Vec<QuadId<'a>>) {
        self.members.push(member);
        self.rows.push(row);
        self.totals.extend(self.nearby.totals(member));
    }

    /// The same by its number in the level.
    pub(super) fn push_quad(&mut self, quad: u32) {
        let each = QUADS_IN_PANEL as u32;
        let member = self.nearby.member(quad / each, (quad % each) as u8);
        self.push(member, Vec::new());
    }

    /// Takes the new predictors into the factor, and sketches the residuals.
    pub(super) fn sketch(&mut self, budget: f64) -> Result<(), Pivot> {
        let mut sketch = std::mem::take(&mut self.sketch);
        let result = self.solve(budget, |bordered, matrix| {
            bordered.sketch(matrix, &mut sketch);
            sketch.rounding
        });
        self.sketch = sketch;
        result
    }

    /// Takes any new predictors into the factor, and solves for the weights.
    pub(super) fn weights(&mut self, budget: f64) -> Result<Vec<Square>, Pivot> {
        let mut weights = vec![BLANK; TARGET_PANELS * self.members.len() / QUADS_IN_PANEL];
        self.solve(budget, |bordered, _| bordered.weights(&mut weights)).map(|()| weights)
    }

    /// Completes the factor, and gives it to `solve`, which returns the [rounding](Sketch::rounding). If single precision
    /// fails, or would use too much of the block's `budget`, both are done again in double.
    fn solve(
        &mut self,
        budget: f64,
        mut solve: impl FnMut(&mut Bordered, Covariances) -> f64,
    ) -> Result<(), Pivot> {
        for (nth, (&member, row)) in self.members.iter().zip(&mut self.rows).enumerate() {
            self.nearby.extend(member, row, &self.members[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)]);
        }
        let matrix = covariances(&self.nearby, &self.rows, &self.totals);
        let dearer = (self.members.len() as f64 / CHEAP_IN_DOUBLE).powi(3);
        let allowed = (ROUNDING_SHARE * dearer).clamp(ROUNDING_SHARE, MOST_ROUNDING_SHARE) * budget;
        loop {
            let rounding = self.bordered.extend(matrix).map(|()| solve(self.bordered, matrix));
            let single_will_do = rounding.as_ref().is_ok_and(|&rounding| rounding <= allowed);
            *self.precision = if single_will_do { Precision::F32 } else { Precision::F64 };
            if single_will_do || self.bordered.precision() == Precision::F64 {
                return rounding.map(drop);
            }
            self.bordered.reset(Precision::F64);
        }
    }
}

fn covariances<'a>(nearby: &Nearby, rows: &'a [Vec<QuadId<'a>>], totals: &'a [f64]) -> Covariances<'a> {
    Covariances { rows, totals, sill: nearby.sill() }
}
