//! A patch's share of the log-determinant once more, where the worst case of its rounding will not do.
//!
//! The matrix is made again with [exact rotations](Context::exact_matrix), and the trace is summed in double-double.

use std::collections::BTreeMap;
use std::sync::Arc;

use check::{Parts, Remeasured};
use geometry::SIBLINGS;
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, inputs};
use graph::faults::{self, Place};
use graph::{Class, Patch, Stage, Summary};
use itertools::Itertools;
use method::remeasure::{if_wanted, report};
use ptg::{Form, Home};
use tile::{
    BLOCK_QUADS, PANEL, Precision, QUAD, QUADS_IN_PANEL, Quad, Square, TARGET_PANELS, Twofold, TwofoldColumn,
};

use super::columns::{announced, blocks};
use crate::context::Context;
use crate::matrix::pair::Mask;
use crate::matrix::{Maker, Matrix};

/// The quads of a block of cells.
const IN_BLOCK: usize = SIBLINGS * QUADS_IN_PANEL;

pub(super) struct Retraces(pub Arc<Context>);

impl TaskClass<1> for Retraces {
    type Task = Arc<Patch>;
    type State = ();

    const CLASS: Class = Class::Retrace;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.0.shape.patches()).map(|patch| [patch])
    }

    fn home(&self, [patch]: [usize; 1]) -> Home {
        self.0.shape.home_of_patch(patch)
    }

    fn rank(&self, [patch]: [usize; 1]) -> u64 {
        Stage::Remeasure.rank(2, patch, 0)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        2
    }

    fn inputs(&self, at: [usize; 1], step: usize) -> Inputs {
        inputs([if step == 0 { Class::Total.at([]) } else { Class::Patch.at(at) }])
    }

    fn plan(&self, [patch]: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Arc<Patch>> {
        match step {
            0 => if_wanted(Parts::level(self.0.shape.patch(patch).0), inputs[0]),
            _ => Plan::Run(announced(inputs[0])),
        }
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [nth]: [usize; 1], (): &mut (), steps: &[Step<Arc<Patch>>]) -> Ran {
        let (context, patch, tile) = (&self.0, steps[0].task, steps[0].operand(0));
        let blocks = blocks(patch, tile, &context.setup)?.collect_vec();
        let weights = blocks.iter().map(|block| &block.weights[..]).collect_vec();
        let mut logdet = trace(context.exact_matrix(), context.shape.patch(nth).0, &patch.quads, &weights);
        for (weights, v) in itertools::iproduct!(&weights, 0..TARGET_PANELS * PANEL) {
            let panels = weights.len() / TARGET_PANELS;
            logdet += -2.0 * weights[v / PANEL * (panels + 1)][v % PANEL][v % PANEL].ln() - 1.0;
        }
        faults::expose(Place::Retraced, std::slice::from_mut(&mut logdet.hi));
        report(Remeasured { retraced: (logdet - patch.sums.by_weights).hi.abs(), ..Remeasured::default() })
    }
}

/// Some of a regression's quads, all in one block: the number of each within the block, and within the regression.
type Members = Vec<(usize, usize)>;

/// `tr U' Sigma U` over some regressions, a pair of blocks at a time, so that each covariance is made once.
fn trace(matrix: &Matrix, level: usize, quads: &[Vec<u32>], weights: &[&[Square]]) -> Twofold {
    let mut reached = BTreeMap::<usize, BTreeMap<usize, Members>>::new();
    for (regression, quads) in quads.iter().enumerate() {
        for (nth, quad) in quads.iter().map(|&quad| quad as usize).enumerate() {
            reached
                .entry(quad / IN_BLOCK)
                .or_default()
                .entry(regression)
                .or_default()
                .push((quad % IN_BLOCK, nth));
        }
    }
    let (mut sums, mut between) = (TwofoldColumn::default(), Box::new([Quad::default(); BLOCK_QUADS]));
    for (&a, rows) in &reached {
        for (&b, columns) in reached.range(..=a) {
            let shared = rows.iter().filter_map(|(regression, rows)| {
                Some((weights[*regression], rows, columns.get(regression)?))
            });
            let shared = shared.collect_vec();
            let pairs = shared.iter().flat_map(|&(_, rows, columns)| itertools::iproduct!(rows, columns));
            let pairs =
                pairs.map(|(row, column)| [row.0, column.0]).filter(|[row, column]| a > b || row >= column);
            make(matrix, level, [a, b], pairs, &mut between);
            for (weights, rows, columns) in shared {
                add_terms(&mut sums, &between, a == b, weights, [rows, columns]);
            }
        }
    }
    let of_sill =
        quads.iter().zip(weights).map(|(quads, weights)| squared_totals(matrix, level, quads, weights));
    (0..PANEL).map(|lane| sums.get(lane)).sum::<Twofold>() + of_sill.sum::<Twofold>() * matrix.sill
}

/// The sum over a block's regressions of the square of each one's total.
fn squared_totals(matrix: &Matrix, level: usize, quads: &[u32], weights: &[Square]) -> Twofold {
    let of_quad = |&quad: &u32| {
        matrix.totals(level, quad as usize / QUADS_IN_PANEL).as_chunks::<QUAD>().0
            [quad as usize % QUADS_IN_PANEL]
    };
    let totals = quads.iter().flat_map(of_quad).collect_vec();
    let of_panel = |panel: &[[f64; PANEL]]| {
        let mut sums = TwofoldColumn::default();
        tile::vectorized(
            #[inline(always)]
            || panel.iter().zip(&totals).for_each(|(weights, &total)| sums.add_doubles(weights, total)),
        );
        sums.fold();
        (0..PANEL).map(move |lane| sums.get(lane) * sums.get(lane))
    };
    weights.as_flattened().chunks(totals.len()).flat_map(of_panel).sum()
}

/// Where the covariance of two quads is among those between their blocks, as [`tile::rotate_blocks`] orders them.
fn place([row, column]: [usize; 2]) -> usize {
    let cells = column / QUADS_IN_PANEL * SIBLINGS + row / QUADS_IN_PANEL;
    cells * PANEL + column % QUADS_IN_PANEL * QUADS_IN_PANEL + row % QUADS_IN_PANEL
}

/// Writes at least the covariances of these `pairs` of quads of two blocks.
fn make(
    matrix: &Matrix,
    level: usize,
    blocks: [usize; 2],
    pairs: impl Iterator<Item = [usize; 2]>,
    between: &mut [Quad; BLOCK_QUADS],
) {
    let mut masks: [Mask; SIBLINGS * SIBLINGS] = Default::default();
    pairs.map(place).for_each(|place| masks[place / PANEL] |= 1 << (place % PANEL));
    let view = Maker { matrix, readers: None }.view(level);
    for (nth, (mask, quads)) in masks.into_iter().zip(between.chunks_mut(PANEL)).enumerate() {
        view.copy(
            [blocks[0] * SIBLINGS + nth % SIBLINGS, blocks[1] * SIBLINGS + nth / SIBLINGS],
            mask,
            quads,
        );
    }
}

/// Adds one regression's terms between two blocks. The lower half counts twice.
fn add_terms(
    sums: &mut TwofoldColumn,
    between: &[Quad; BLOCK_QUADS],
    is_diagonal: bool,
    weights: &[Square],
    [rows, columns]: [&Members; 2],
) {
    tile::vectorized(
        #[inline(always)]
        || {
            for panel in weights
                .as_flattened()
                .as_chunks::<QUAD>()
                .0
                .chunks(weights.len() / TARGET_PANELS * QUADS_IN_PANEL)
            {
                for &(row, nth) in rows {
                    for (r, own) in panel[nth].iter().enumerate() {
                        let mut product = TwofoldColumn::default();
                        for &(column, nth) in
                            columns.iter().filter(|&&(column, _)| !is_diagonal || column <= row)
                        {
                            let times = if is_diagonal && column == row { 1.0 } else { 2.0 };
                            for (weights, entries) in panel[nth].iter().zip(&between[place([row, column])]) {
                                product.add_doubles(weights, times * entries[r]);
                            }
                        }
                        product.fold();
                        for (lane, &weight) in own.iter().enumerate() {
                            sums.set(lane, sums.get(lane) + product.get(lane) * weight);
                        }
                    }
                }
            }
        },
    );
}
