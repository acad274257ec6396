//! Which cells of the upper levels a node is likely to read.
//!
//! Unless they are kept, predictors are chosen as a regression goes, so this is a guess. It only decides what the node is sent ahead of time.
//! Whatever else the node comes to want, it makes for itself from the sites, with the same bits. That is cheap at
//! level 2 and costs sixteen times as much with each level above, so the guesses for those are generous. At the top of a large
//! dataset one cell would take seconds and a hundred megabytes, so there the regressions [keep to the guess](most_hops).

use std::ops::Range;

use geometry::{Hierarchy, Level, SIBLINGS};
use rustc_hash::{FxHashMap, FxHashSet};

use super::basis::Basis;
use super::matrix::Readers;
use super::matrix::pair::{ALL, Mask, SMOOTH};
use super::shape::{FIRST_SHARED, FIRST_TOP, Shape};

/// The quads of a pair between the details of its first cell and the smooth variables of its second.
pub(super) const ROW_DETAILS: Mask = 0x000e;
/// The other way round.
pub(super) const COLUMN_DETAILS: Mask = 0x1110;

/// Two cells are near, so that their pair is put together from their children, up to about this many hops apart.
const NEAR_HOPS: u8 = 6;

/// The furthest that predictors are expected.
const MOST_HOPS: u8 = 12;
/// With fewer sites, each node that has a level above the first top one is sent nearly all of it.
const FEWEST_CONFINED: usize = 1 << 20;

/// The most hops from a block at which its regression may look among the `cells` of a level, if there is a limit.
pub(super) fn most_hops(level: usize, cells: &Level) -> Option<u8> {
    (level > FIRST_TOP && cells.count() * Hierarchy::sites_in_cell(level) > FEWEST_CONFINED)
        .then_some(MOST_HOPS)
}

/// Up to how many hops from a block its predictors may be details, and smooth variables. A *hop* is from a cell to a
/// neighbour. They reach much further where distant data matter, and where blocks are mixed.
fn predictor_hops(basis: &Basis, level: usize) -> [u8; 2] {
    if let Some(most) = most_hops(level, &basis.levels[level]) {
        return [most; 2];
    }
    match (level < FIRST_TOP, basis.influence.is_some()) {
        (true, false) => [4, 8],
        (true, true) => [6, 9],
        (false, false) if !basis.levels[level].has_mixed() => [6, 9],
        (false, _) => [MOST_HOPS; 2],
    }
}

/// For each shared level, with the coarse variables last.
pub(super) struct Reach(Vec<OfLevel>);

/// Some cells of a level.
#[derive(Default)]
struct OfLevel {
    /// Those that the node's regressions may read, and whether that goes for their details too.
    predictors: FxHashMap<usize, bool>,
    /// Those of which no other node's regressions read anything.
    unshared: FxHashSet<usize>,
    /// Those that are near a cell whose pairs the node makes.
    near_rows: FxHashSet<usize>,
    /// Those through whose rotations the node takes vectors.
    in_spans: FxHashSet<usize>,
}

impl Reach {
    pub fn new(basis: &Basis, shape: &Shape, node: usize) -> Self {
        let level = |level: usize| {
            let rows = shape.blocks_of_node(level - 1, node);
            let Some(cells) = basis.levels.get(level) else {
                let all_if = |is_so: bool| 0..if is_so { shape.cells_in(level) } else { 0 };
                let factoring = shape.tiling.grid.nodes();
                return OfLevel {
                    predictors: all_if(node < factoring).map(|cell| (cell, true)).collect(),
                    unshared: all_if(factoring == 1 && node == 0).collect(),
                    near_rows: all_if(!rows.is_empty()).collect(),
                    ..OfLevel::default()
                };
            };
            let (blocks, [details, smooth]) =
                (shape.blocks_of_node(level, node), predictor_hops(basis, level));
            let own = blocks.start * SIBLINGS..blocks.end * SIBLINGS;
            let hops = within_hops(cells, own.clone(), smooth);
            let border = hops.iter().filter(|&(_, &hops)| hops == 1).map(|(&cell, _)| cell);
            let shared = within_hops(cells, border, smooth);
            OfLevel {
                // Only earlier details are predictors.
                predictors: hops
                    .into_iter()
                    .map(|(cell, hops)| (cell, hops <= details && cell < own.end))
                    .collect(),
                unshared: own.filter(|cell| !shared.contains_key(cell)).collect(),
                near_rows: within_hops(cells, rows, NEAR_HOPS).into_keys().collect(),
                in_spans: shape
                    .spans_of_node(level, node)
                    .flat_map(|span| shape.cells(level, span))
                    .collect(),
            }
        };
        Self((FIRST_SHARED..=shape.levels).map(level).collect())
    }

    /// The cells that the node's regressions, or its part of the coarse matrix, may read.
    pub fn predictors(&self, level: usize) -> impl Iterator<Item = usize> {
        self.0[level - FIRST_SHARED].predictors.keys().copied()
    }

    /// Whether those of another node may read a cell.
    pub fn is_read_elsewhere(&self, level: usize, cell: usize) -> bool {
        !self.0[level - FIRST_SHARED].unshared.contains(&cell)
    }

    /// The cells whose rotations the node may read. Some come more than once.
    pub fn rotated(&self, level: usize) -> impl Iterator<Item = usize> {
        let OfLevel { predictors, near_rows, in_spans, .. } = &self.0[level - FIRST_SHARED];
        predictors.keys().chain(near_rows).chain(in_spans).copied()
    }

    /// Likewise for their moments. A mixed block below takes its smooth covariances from this level.
    pub fn expanded(&self, basis: &Basis, level: usize) -> impl Iterator<Item = usize> {
        let OfLevel { predictors, near_rows, .. } = &self.0[level - FIRST_SHARED];
        let of_mixed = basis.levels[level - 1].has_mixed().then_some(near_rows);
        predictors.keys().chain(of_mixed.into_iter().flatten()).copied()
    }

    /// The quads of the cells `a >= b` that the node reads, given the `rows` whose parents' pairs it makes. It is only a guess
    /// unless the `readers` are known.
    pub fn quads(
        &self,
        (basis, readers): (&Basis, Option<&Readers>),
        (level, cells @ [a, _]): (usize, [usize; 2]),
        rows: &Range<usize>,
    ) -> Mask {
        let (is_handed_up, own) = (rows.contains(&a), basis.levels.get(level));
        let read = |cells: [usize; 2]| match readers.filter(|_| own.is_some()) {
            Some(readers) => readers.mask(level, cells),
            None => match cells.map(|cell| self.0[level - FIRST_SHARED].predictors.get(&cell)) {
                [Some(true), Some(true)] => ALL,
                [Some(true), Some(false)] => SMOOTH | ROW_DETAILS,
                [Some(false), Some(true)] => SMOOTH | COLUMN_DETAILS,
                [Some(false), Some(false)] => SMOOTH,
                _ => 0,
            },
        };
        // Whatever is read between two blocks of which one is mixed takes all their pairs in full.
        if own.is_some_and(|own| cells.iter().any(|&cell| own.is_mixed(cell))) {
            let [rows, columns] = cells.map(|cell| (cell - cell % SIBLINGS..).take(SIBLINGS));
            let is_read = || itertools::iproduct!(rows, columns).any(|pair| read(pair.into()) != 0);
            return if is_handed_up || is_read() { ALL } else { 0 };
        }
        read(cells) | if is_handed_up { SMOOTH } else { 0 }
    }
}

/// The cells of a level that are at `most` so many hops from some others, each with its hops from the nearest.
pub(super) fn within_hops(
    level: &Level,
    from: impl Iterator<Item = usize>,
    most: u8,
) -> FxHashMap<usize, u8> {
    let mut edge = Vec::from_iter(from);
    let mut hops = FxHashMap::from_iter(edge.iter().map(|&cell| (cell, 0)));
    for hop in 1..=most {
        for cell in std::mem::take(&mut edge).into_iter().flat_map(|cell| level.neighbours(cell..cell + 1)) {
            hops.entry(cell as usize).or_insert_with(|| {
                edge.push(cell as usize);
                hop
            });
        }
    }
    hops
}
