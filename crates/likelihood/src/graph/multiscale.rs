//! The graph of the multiscale method, round the Cholesky graph of its coarse matrix.
//!
//! | tile      | a step for each      | reads                      | holds                                       |
//! |-----------|----------------------|----------------------------|---------------------------------------------|
//! | `Patch`   |                      |                            | the columns of `U` for some blocks          |
//! | `Reach`   |                      | its `Patch`                | those columns times `[w G]`                 |
//! | `Coarse`  |                      |                            | a tile of the coarse matrix                 |
//! | `Probes`  | patch, coarse block  | `Reach`, the Back sweep    | `X = U [w G]` on a span                     |
//! | `Product` | pair of spans        | their `Probes`             | `Sigma_ij X_j` and `Sigma_ji X_i`           |
//! | `Share`   | product of one node  | it                         | their sum on a span                         |
//! | `Image`   | node                 | its `Share`                | `Sigma X - [v 0]` on a span, in wavelets    |
//! | `Top`     | span                 | its `Image`                | the coarse variables, for the Defect sweep  |
//! | `Defect`  | span                 | its `Image`, the `Patch`   | the check's sums over `U'` times that       |
//! | `Audit`   |                      | the summary of its `Patch` | its entries' fingerprint, from another pass |

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use ptg::{Form, Home, Inputs, Plan, Reads};
use serde::{Deserialize, Serialize};
use tile::{Fingerprint, QUADS_IN_PANEL};

use super::sweeps::Sweep;
use super::{Index, LikelihoodGraph, Summary};
use crate::Tiling;
use crate::multiscale::Shape;

/// The tiles that only this method has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "see the table above")]
pub enum Tile {
    Patch { patch: Index },
    Reach { patch: Index },
    Coarse { i: Index, j: Index },
    Probes { span: Index },
    Product { row: Index, column: Index },
    Share { span: Index, node: Index },
    Image { span: Index },
    Top { t: Index },
    Defect { patch: Index },
    Audit { patch: Index },
}

/// What is announced about a patch's columns of `U`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    /// For each block, the quads of its level in which it has rows.
    pub(crate) quads: Vec<Vec<u32>>,
    /// The cells of all those, in order.
    pub(crate) cells: Arc<[u32]>,
    /// Its share of the log-determinant, to first order.
    pub(crate) logdet: f64,
    /// The same but for rounding, from the regressions' pivots.
    pub(crate) log_pivots: f64,
    /// The sum of its blocks' fingerprints.
    pub(crate) fingerprint: Fingerprint,
    /// The checksum of the columns that this was computed from.
    pub(crate) seal: u64,
}

impl Patch {
    /// For each block, where its quads are among those of the patch's cells.
    pub(crate) fn places(&self) -> impl Iterator<Item = Vec<usize>> {
        let place = |&quad: &u32| {
            let cell = self.cells.binary_search(&(quad / QUADS_IN_PANEL as u32)).expect("it is listed");
            cell * QUADS_IN_PANEL + quad as usize % QUADS_IN_PANEL
        };
        self.quads.iter().map(move |quads| quads.iter().map(place).collect())
    }
}

/// A task on one of these tiles.
#[derive(Clone, Debug)]
pub enum Task {
    /// All of a tile that reads nothing.
    Make,
    /// Multiply by a patch's columns, or by their transpose. This finishes the tile.
    Apply(Arc<Patch>),
    /// Take the fingerprint of a patch's entries again. This finishes the tile.
    Compare(Arc<Patch>),
    /// Add what a patch gives to these cells.
    Spread {
        /// The patch's level.
        level: usize,
        /// In the order of the operand's squares.
        cells: Arc<[u32]>,
    },
    /// Add a block of the coarse solution.
    SpreadCoarse(Index),
    /// Multiply by one tile of the matrix and by its transpose.
    Multiply(Index, Index),
    /// Add the span's part of a product, whose spans these are.
    Take(Arc<[u32]>),
    /// Add a share.
    Add,
    /// Copy cells out of a span's image: the coarse ones, or these of a patch's level.
    Copy(Index, Option<Arc<[u32]>>),
    /// Finish the tile.
    Close,
}

impl Tile {
    pub(super) fn class(self) -> &'static str {
        match self {
            Self::Patch { .. } => "regress",
            Self::Coarse { .. } => "coarse",
            Self::Reach { .. } | Self::Probes { .. } => "back",
            Self::Product { .. } => "product",
            Self::Share { .. } | Self::Image { .. } | Self::Top { .. } | Self::Defect { .. } => "check",
            Self::Audit { .. } => "check",
        }
    }
}

impl fmt::Display for Tile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Patch { patch } => write!(f, "the regressions of patch {patch}"),
            Self::Reach { patch } => write!(f, "the probes of patch {patch}"),
            Self::Coarse { i, j } => write!(f, "tile ({i}, {j}) of the coarse matrix"),
            Self::Probes { span } => write!(f, "the probes of span {span}"),
            Self::Product { row, column } => write!(f, "product ({row}, {column})"),
            Self::Share { span, node } => write!(f, "share {node} of the products of span {span}"),
            Self::Image { span } => write!(f, "the products of span {span}"),
            Self::Top { t } => write!(f, "block {t} of the coarse products"),
            Self::Defect { patch } => write!(f, "the check of patch {patch}"),
            Self::Audit { patch } => write!(f, "the audit of patch {patch}"),
        }
    }
}

impl From<Tile> for super::Tile {
    fn from(tile: Tile) -> Self {
        Self::Multiscale(tile)
    }
}

pub(super) fn home(tiling: &Tiling, tile: Tile) -> Home {
    let dealt = |nth: usize| Home { node: nth % tiling.nodes, strand: nth / tiling.nodes };
    let (shape, wide) = (tiling.shape(), usize::from);
    match tile {
        Tile::Patch { patch } | Tile::Reach { patch } | Tile::Defect { patch } => {
            shape.home_of_patch(patch.into())
        }
        Tile::Audit { patch } => match tiling.grid.nodes() {
            busy if shape.audits_early() && 2 * busy <= tiling.nodes => {
                Home { node: busy + wide(patch) % (tiling.nodes - busy), strand: patch.into() }
            }
            _ => shape.home_of_patch(patch.into()),
        },
        Tile::Coarse { i, j } => dealt(wide(i) * (wide(i) + 1) / 2 + wide(j)),
        Tile::Probes { span } | Tile::Image { span } => shape.home_of_span(span.into()),
        Tile::Product { row, column } => {
            let home = shape.grid.home(row.into(), column.into());
            Home { strand: home.strand * shape.parts + wide(column) / shape.grid.cols, ..home }
        }
        Tile::Share { span, node } => Home { node: node.into(), strand: wide(span) % shape.products().0 },
        Tile::Top { t } => tiling.grid.home(t.into(), t.into()),
    }
}

/// A node's tiles, in order of rank. There are only a few for each span or patch, so all are looked at.
pub(super) fn tiles(tiling: &Tiling, node: usize) -> Vec<super::Tile> {
    let (shape, upto) = (tiling.shape(), |count: usize| 0..count as Index);
    let (patches, spans, blocks) = (upto(shape.patches()), upto(shape.spans()), upto(tiling.tiles()));
    let products = itertools::iproduct!(upto(shape.products().0), upto(shape.products().1));
    let shared = spans.clone().filter(|&span| shares_in(shape, node, span.into()));
    let audits = |is_early| {
        patches.clone().filter(move |_| shape.audits_early() == is_early).map(|patch| Tile::Audit { patch })
    };
    let all = (patches.clone().flat_map(|patch| [Tile::Patch { patch }, Tile::Reach { patch }]))
        .chain(blocks.clone().flat_map(|j| (j..blocks.end).map(move |i| Tile::Coarse { i, j })))
        .chain(audits(true))
        .chain(spans.clone().map(|span| Tile::Probes { span }))
        .chain(products.map(|(row, column)| Tile::Product { row, column }))
        .chain(shared.map(|span| Tile::Share { span, node: node as Index }))
        .chain(spans.map(|span| Tile::Image { span }))
        .chain(blocks.clone().map(|t| Tile::Top { t }))
        .chain(patches.clone().map(|patch| Tile::Defect { patch }))
        .chain(audits(false));
    all.filter(|&tile| home(tiling, tile).node == node).map(Into::into).collect()
}

/// Whether a node's products can give anything to a span: it is in the span's row or column of the grid.
fn shares_in(shape: &Shape, node: usize, span: usize) -> bool {
    shape.grid.position(node).is_some_and(|(r, c)| r == span % shape.grid.rows || c == span % shape.grid.cols)
}

/// The coarse blocks that overlap a span.
fn blocks_of(tiling: &Tiling, span: Index) -> Range<usize> {
    let (sites, size) =
        (tiling.shape().sites(span.into()), tiling.shape().sites_in_coarse_variable() * tiling.tile);
    sites.start / size..sites.end.div_ceil(size)
}

/// The spans that overlap a coarse block.
fn spans_of(tiling: &Tiling, t: Index) -> Range<usize> {
    let (shape, variables) = (tiling.shape(), tiling.sites(t.into()));
    let size = shape.span / shape.sites_in_coarse_variable();
    variables.start / size..variables.end.div_ceil(size)
}

/// What each step of a tile reads before the last, which finishes it.
enum Source {
    Reach(usize),
    Solved(usize),
    Pair(usize, usize),
    Product(usize, usize),
    Share(usize),
    Image(usize),
}

fn sources<'a>(tiling: &'a Tiling, tile: Tile) -> Box<dyn Iterator<Item = Source> + 'a> {
    let shape = tiling.shape();
    let ((rows, columns), grid) = (shape.products(), shape.grid);
    match tile {
        Tile::Patch { .. } | Tile::Reach { .. } | Tile::Coarse { .. } | Tile::Audit { .. } => {
            Box::new(std::iter::empty())
        }
        Tile::Probes { span } => Box::new(
            (0..shape.patches()).map(Source::Reach).chain(blocks_of(tiling, span).map(Source::Solved)),
        ),
        Tile::Product { row, column } => {
            Box::new(shape.pairs(row.into(), column.into()).map(|(i, j)| Source::Pair(i, j)))
        }
        Tile::Share { span, node } => {
            let ((r, c), span) = (grid.position(node.into()).expect("it is on the grid"), usize::from(span));
            let own = itertools::iproduct!((r..rows).step_by(grid.rows), (c..columns).step_by(grid.cols));
            let own = own.filter(move |&(row, column)| row == span % rows || column == span % columns);
            Box::new(own.map(|(row, column)| Source::Product(row, column)))
        }
        Tile::Image { span } => Box::new(
            (0..grid.nodes()).filter(move |&node| shares_in(shape, node, span.into())).map(Source::Share),
        ),
        Tile::Top { t } => Box::new(spans_of(tiling, t).map(Source::Image)),
        Tile::Defect { .. } => Box::new((0..shape.spans()).map(Source::Image)),
    }
}

fn source(tiling: &Tiling, tile: Tile, step: u32) -> Option<Source> {
    let (step, shape) = (step as usize, tiling.shape());
    // The two long lists are indexed, and not walked.
    match tile {
        Tile::Probes { .. } if step < shape.patches() => Some(Source::Reach(step)),
        Tile::Defect { .. } => (step < shape.spans()).then_some(Source::Image(step)),
        _ => sources(tiling, tile).nth(step),
    }
}

pub(super) fn steps(tiling: &Tiling, tile: Tile) -> u32 {
    sources(tiling, tile).count() as u32 + 1
}

pub(super) fn inputs(tiling: &Tiling, tile: Tile, step: u32) -> Inputs<LikelihoodGraph> {
    let own = |tiles: &[Tile]| tiles.iter().map(|&tile| tile.into()).collect();
    let (probes, image) =
        (|span| Tile::Probes { span: span as Index }, |span| Tile::Image { span: span as Index });
    match (tile, source(tiling, tile, step)) {
        (_, Some(Source::Reach(patch))) => own(&[Tile::Reach { patch: patch as Index }]),
        (_, Some(Source::Solved(t))) => {
            [super::Tile::Solved { sweep: Sweep::Back, t: t as Index }].into_iter().collect()
        }
        (_, Some(Source::Pair(i, j))) => own(&[probes(i), probes(j)]),
        (_, Some(Source::Product(row, column))) => {
            own(&[Tile::Product { row: row as Index, column: column as Index }])
        }
        (Tile::Image { span }, Some(Source::Share(node))) => {
            own(&[Tile::Share { span, node: node as Index }])
        }
        (Tile::Defect { patch }, Some(Source::Image(span))) => own(&[image(span), Tile::Patch { patch }]),
        (_, Some(Source::Image(span))) => own(&[image(span)]),
        // Its `Defect` shows that the products are done.
        (Tile::Audit { patch }, _) if !tiling.shape().audits_early() => {
            own(&[Tile::Patch { patch }, Tile::Defect { patch }])
        }
        (Tile::Reach { patch } | Tile::Defect { patch } | Tile::Audit { patch }, _) => {
            own(&[Tile::Patch { patch }])
        }
        (Tile::Image { span }, _) => own(&[Tile::Probes { span }]),
        _ => own(&[]),
    }
}

pub(super) fn plan(tiling: &Tiling, tile: Tile, step: u32, summaries: &[&Summary]) -> Plan<LikelihoodGraph> {
    let shape = tiling.shape();
    let touches =
        |cells: &[u32], level: usize, span: usize| !within(cells, shape.cells(level, span)).is_empty();
    let level = |patch: usize| shape.patch(patch).0;
    let task = match (tile, source(tiling, tile, step), summaries) {
        (_, _, [Summary::Nothing]) => return Plan::Skip,
        (Tile::Probes { span }, Some(Source::Reach(patch)), [Summary::Reach(cells)]) => {
            if !touches(cells, level(patch), span.into()) {
                return Plan::Skip;
            }
            Task::Spread { level: level(patch), cells: cells.clone() }
        }
        (_, Some(Source::Solved(t)), _) => Task::SpreadCoarse(t as Index),
        (_, Some(Source::Pair(i, j)), _) => Task::Multiply(i as Index, j as Index),
        (Tile::Share { span, .. }, _, [Summary::Product { spans, .. }]) if spans.contains(&span.into()) => {
            Task::Take(spans.clone())
        }
        (_, Some(Source::Product(..)), _) => return Plan::Skip,
        (_, Some(Source::Share(_)), _) => Task::Add,
        (Tile::Defect { patch }, Some(Source::Image(span)), [_, Summary::Patch(regressed)]) => {
            if !touches(&regressed.cells, level(patch.into()), span) {
                return Plan::Skip;
            }
            Task::Copy(span as Index, Some(regressed.cells.clone()))
        }
        (_, Some(Source::Image(span)), _) => Task::Copy(span as Index, None),
        (Tile::Audit { .. }, _, [Summary::Patch(regressed), ..]) => Task::Compare(regressed.clone()),
        (_, _, [Summary::Patch(regressed)]) => Task::Apply(regressed.clone()),
        (Tile::Patch { .. } | Tile::Coarse { .. }, ..) => Task::Make,
        _ => Task::Close,
    };
    let count = match task {
        Task::Compare(_) => 0,
        Task::Copy(..) => 1,
        _ => 2,
    };
    let reads = inputs(tiling, tile, step).into_iter().take(count).map(|input| (input, Form::Whole));
    Plan::Run(super::Task::Multiscale(task), Reads::<LikelihoodGraph>::from_iter(reads))
}

/// The places in a sorted list of the cells that lie in a range.
pub(crate) fn within(cells: &[u32], range: Range<usize>) -> Range<usize> {
    let place = |bound: usize| cells.partition_point(|&cell| (cell as usize) < bound);
    place(range.start)..place(range.end)
}

/// The rows and columns of a tile's data.
pub(super) fn size(tiling: &Tiling, tile: Tile, summary: &Summary) -> (usize, usize) {
    let (span, vectors) = (tiling.shape().span, tiling.vectors());
    match (tile, summary) {
        (Tile::Reach { .. }, Summary::Reach(cells)) => (vectors, cells.len() * tile::PANEL),
        (Tile::Product { .. }, Summary::Product { spans, .. }) => (vectors, spans.len() * span),
        (Tile::Coarse { .. }, _) => (tiling.tile, tiling.tile),
        (Tile::Top { .. }, _) => (vectors, tiling.tile),
        (Tile::Image { .. }, _) => (vectors, span * 4 / 3),
        // A patch never travels.
        _ => (vectors, span),
    }
}
