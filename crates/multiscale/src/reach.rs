//! Which cells of the upper levels a node is likely to read.
//!
//! Predictors are chosen as a regression goes, so this is a guess. It only decides what the node is sent ahead of time.
//! Whatever else the node comes to want, it makes for itself from the sites, with the same bits. That is cheap at
//! level 2 and costs sixteen times as much with each level above, so the guesses for those are generous.

use std::ops::Range;

use geometry::{Level, SIBLINGS};

use super::basis::Basis;
use super::matrix::Readers;
use super::matrix::pair::SMOOTH;
use super::shape::{FIRST_SHARED, FIRST_TOP, Shape};

/// Two cells are near, so that their pair is put together from their children, up to about this many hops apart.
const NEAR_HOPS: u8 = 6;

/// Up to how many hops from a block its predictors may be details, and smooth variables. A *hop* is from a cell to a
/// neighbour.
fn predictor_hops(level: usize) -> [u8; 2] {
    if level < FIRST_TOP { [4, 8] } else { [12, 12] }
}

/// How much of a cell or of a pair is read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Extent {
    Smooth,
    All,
}

/// For each shared level, with the coarse variables last.
pub(super) struct Reach(Vec<OfLevel>);

/// For each cell of a level.
struct OfLevel {
    /// How much of it the node's regressions may read.
    predictors: Vec<Option<Extent>>,
    /// Whether another node's may read any of it.
    is_read_elsewhere: Vec<bool>,
    /// Whether it is near a cell whose pairs the node makes.
    is_near_rows: Vec<bool>,
    /// Whether the node takes vectors through its rotation.
    is_in_span: Vec<bool>,
}

impl Reach {
    pub fn new(basis: &Basis, shape: &Shape, node: usize) -> Self {
        let level = |level: usize| {
            let count = shape.cells_in(level);
            let rows = shape.blocks_of_node(level - 1, node);
            let Some(cells) = basis.levels.get(level) else {
                let (factors, others) =
                    (node < shape.tiling.grid.nodes(), shape.tiling.grid.nodes() > 1 || node > 0);
                return OfLevel {
                    predictors: vec![factors.then_some(Extent::All); count],
                    is_read_elsewhere: vec![others; count],
                    is_near_rows: vec![!rows.is_empty(); count],
                    is_in_span: vec![false; count],
                };
            };
            let (blocks, [details, smooth]) = (shape.blocks_of_node(level, node), predictor_hops(level));
            let own = blocks.start * SIBLINGS..blocks.end * SIBLINGS;
            let extent = |hops: u8| {
                (hops <= smooth).then_some(if hops <= details { Extent::All } else { Extent::Smooth })
            };
            let within = |from: &mut dyn Iterator<Item = usize>, most| -> Vec<_> {
                hops_from(cells, from, most).into_iter().map(|hops| hops <= most).collect()
            };
            let mut is_in_span = vec![false; count];
            for span in shape.spans_with(level).filter(|&span| shape.home_of_span(span).node == node) {
                is_in_span[shape.cells(level, span)].fill(true);
            }
            OfLevel {
                predictors: hops_from(cells, own.clone(), smooth).into_iter().map(extent).collect(),
                is_read_elsewhere: within(&mut (0..count).filter(|cell| !own.contains(cell)), smooth),
                is_near_rows: within(&mut { rows }, NEAR_HOPS),
                is_in_span,
            }
        };
        Self((FIRST_SHARED..=shape.levels).map(level).collect())
    }

    /// How much of a cell the node's regressions, or its part of the coarse matrix, may read.
    pub fn predictor(&self, level: usize, cell: usize) -> Option<Extent> {
        self.0[level - FIRST_SHARED].predictors[cell]
    }

    /// Whether those of another node may read it.
    pub fn is_read_elsewhere(&self, level: usize, cell: usize) -> bool {
        self.0[level - FIRST_SHARED].is_read_elsewhere[cell]
    }

    /// Whether the node may read a cell's rotation.
    pub fn has_rotation(&self, level: usize, cell: usize) -> bool {
        let OfLevel { predictors, is_near_rows, is_in_span, .. } = &self.0[level - FIRST_SHARED];
        predictors[cell].is_some() || is_near_rows[cell] || is_in_span[cell]
    }

    /// Whether it may read the cell's moments. A mixed block below takes its smooth covariances from this level.
    pub fn has_moments(&self, basis: &Basis, level: usize, cell: usize) -> bool {
        let OfLevel { predictors, is_near_rows, .. } = &self.0[level - FIRST_SHARED];
        predictors[cell].is_some() || is_near_rows[cell] && basis.levels[level - 1].has_mixed()
    }
}

/// For each cell of a level, how many hops it is from the nearest of some others, or `u8::MAX` beyond the `most`.
fn hops_from(level: &Level, from: impl Iterator<Item = usize>, most: u8) -> Vec<u8> {
    let (mut hops, mut edge) = (vec![u8::MAX; level.count()], Vec::from_iter(from));
    for hop in 0..=most {
        edge.retain(|&cell| {
            let is_new = hops[cell] == u8::MAX;
            hops[cell] = hops[cell].min(hop);
            is_new
        });
        edge = edge
            .into_iter()
            .flat_map(|cell| level.neighbours(cell..cell + 1))
            .map(|cell| cell as usize)
            .collect();
    }
    hops
}

impl Reach {
    /// How much of the pair of cells `a >= b` the node reads, given the `rows` whose parents' pairs it makes. It is only a guess
    /// unless the `readers` are known.
    pub fn extent_of_pair(
        &self,
        (basis, readers): (&Basis, Option<&Readers>),
        (level, cells @ [a, _]): (usize, [usize; 2]),
        rows: &Range<usize>,
    ) -> Option<Extent> {
        let (is_handed_up, own) = (rows.contains(&a), basis.levels.get(level));
        // A block may search beyond its kept predictors, and a pair of a top level is very dear to make from the sites.
        let read = |cells: [usize; 2]| match readers.filter(|_| own.is_some() && level < FIRST_TOP) {
            Some(readers) => match readers.mask(level, cells) {
                0 => None,
                SMOOTH => Some(Extent::Smooth),
                _ => Some(Extent::All),
            },
            None => Some(self.predictor(level, cells[0])?.max(self.predictor(level, cells[1])?)),
        };
        // Whatever is read between two blocks of which one is mixed takes all their pairs in full.
        if own.is_some_and(|own| cells.iter().any(|&cell| own.is_mixed(cell))) {
            let [rows, columns] = cells.map(|cell| (cell - cell % SIBLINGS..).take(SIBLINGS));
            let is_read = || itertools::iproduct!(rows, columns).any(|pair| read(pair.into()).is_some());
            return (is_handed_up || is_read()).then_some(Extent::All);
        }
        read(cells).or(is_handed_up.then_some(Extent::Smooth))
    }
}
