//! The second witness to what the regressions were given.
//!
//! The check of second order sees a symmetric error only by its square, though it moves the answer in full. But an
//! entry has the same bits wherever it is generated. So two generations can be compared exactly, by fingerprint.

use std::num::Wrapping;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use geometry::{Hierarchy, Level, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Aligned, BLANK, Fingerprint, PANEL, QUADS_IN_PANEL, Square};

use super::matrix::Matrix;
use super::shape::Shape;

/// The fingerprints that a node keeps, by level: enough for 32,000 sites at the finest, and 260,000 at the next.
const MOST_PAIRS: [usize; 2] = [2 << 20, 8 << 20];
/// A rotation is made orthogonal to a few roundings.
const ORTHOGONALITY: f64 = 1e-14;

/// The fingerprints of the entries between the cells of one level, as this node's products have seen them. They save
/// generating those entries a third time.
pub(crate) struct Witnessed {
    level: usize,
    /// Zero stands for none.
    pairs: Vec<AtomicU64>,
}

impl Witnessed {
    pub fn new(shape: &Shape) -> Self {
        let (level, pairs) = Self::choose(shape);
        Self { level, pairs: (0..pairs).map(|_| AtomicU64::new(0)).collect() }
    }

    /// What they take on each node.
    pub fn bytes(shape: &Shape) -> usize {
        Self::choose(shape).1 * size_of::<AtomicU64>()
    }

    /// The finest level that there is room for, and its pairs of cells.
    fn choose(shape: &Shape) -> (usize, usize) {
        let pairs = |level| (level, pair(shape.padded() / Hierarchy::sites_in_cell(level), 0));
        let mut levels = (0..MOST_PAIRS.len()).map(pairs).filter(|_| !shape.audits_early());
        levels.find(|&(level, pairs)| pairs <= MOST_PAIRS[level]).unwrap_or((MOST_PAIRS.len() - 1, 0))
    }

    /// Takes note of a block of squares that starts at cells `a` and `b`, a row after another, and returns its
    /// fingerprint. A square above the diagonal is left out: it is used only one way, so the probes see any fault in it.
    pub fn note(&self, [a, b]: [usize; 2], rows: &[&[Square]]) -> Fingerprint {
        let side = SIBLINGS.pow(self.level as u32);
        let corners = itertools::iproduct!((0..rows.len()).step_by(side), (0..rows[0].len()).step_by(side));
        let of_pair = |(r, c): (usize, usize)| {
            let of_row = |r: usize| {
                let count = if a == b { side.min(r + 1 - c) } else { side };
                tile::fingerprint(rows[r][c..c + count].as_flattened().as_flattened())
            };
            let entries: Fingerprint = (r..r + side).map(of_row).sum();
            let slot = self.pairs.get(pair((a + r) / side, (b + c) / side));
            slot.inspect(|slot| slot.store(entries.0, Relaxed));
            entries
        };
        corners.filter(|&(r, c)| a != b || r >= c).map(of_pair).sum()
    }

    /// The fingerprint of the entries between cells `a >= b`, from another generation than [`Matrix::between`].
    fn entries(&self, matrix: &Matrix, level: usize, a: usize, b: usize) -> Fingerprint {
        let slot = self.pairs.get(pair(a, b)).filter(|_| level == self.level);
        if let Some(seen) = slot.map(|slot| slot.load(Relaxed)).filter(|&seen| seen != 0) {
            return Wrapping(seen);
        }
        let row = |a: usize| {
            let columns = b * SIBLINGS..(a + 1).min((b + 1) * SIBLINGS);
            match (level, self.level) {
                (1, 1) => generated::<SIBLINGS>(matrix, a, columns),
                _ => columns.map(|b| self.entries(matrix, level - 1, a, b)).sum(),
            }
        };
        let entries = match level {
            0 => generated::<1>(matrix, a, b..b + 1),
            _ => (a * SIBLINGS..(a + 1) * SIBLINGS).map(row).sum(),
        };
        slot.inspect(|slot| slot.store(entries.0, Relaxed));
        entries
    }

    /// What the [fingerprints](super::regress::Regression::fingerprint) of some blocks should add up to. Each is given by
    /// the places of its quads among those of the `cells`.
    pub fn of_blocks(
        &self,
        matrix: &Matrix,
        level: usize,
        cells: &[u32],
        blocks: impl Iterator<Item = Vec<usize>>,
    ) -> Fingerprint {
        let (mut known, mut sum) = (vec![0; pair(cells.len(), 0)], Wrapping(0));
        let mut mixed = FxHashMap::default();
        for places in blocks {
            for (nth, &row) in places.iter().enumerate() {
                for &column in &places[..(nth + 1).next_multiple_of(QUADS_IN_PANEL)] {
                    let is_transposed = row / QUADS_IN_PANEL < column / QUADS_IN_PANEL;
                    let (row, column) = if is_transposed { (column, row) } else { (row, column) };
                    let (a, b) = (row / QUADS_IN_PANEL, column / QUADS_IN_PANEL);
                    let entries = &mut known[pair(a, b)];
                    let (a, b) = (cells[a] as usize, cells[b] as usize);
                    if *entries == 0 {
                        let (blocks, cells) = ((a / SIBLINGS, b / SIBLINGS), &matrix.levels()[level]);
                        let of_blocks = || self.entries(matrix, level + 1, blocks.0, blocks.1);
                        *entries = match cells.is_mixed(a) || cells.is_mixed(b) {
                            true => mixed.entry(blocks).or_insert_with(of_blocks).0,
                            false => self.entries(matrix, level, a, b).0,
                        };
                    }
                    let quad = column % QUADS_IN_PANEL * QUADS_IN_PANEL + row % QUADS_IN_PANEL;
                    sum += Wrapping(*entries) + mark([a, b], quad, is_transposed);
                }
            }
        }
        sum
    }
}

/// Tells apart the quads between two blocks and their transposes, which may all come of the same entries.
#[inline]
pub(super) fn mark([a, b]: [usize; 2], quad: usize, is_transposed: bool) -> Fingerprint {
    let quad = (b % SIBLINGS * SIBLINGS + a % SIBLINGS) * PANEL + quad;
    Wrapping(2 * quad as u64 + u64::from(is_transposed)) * Wrapping(0x9e37_79b9_7f4a_7c15)
}

fn pair(a: usize, b: usize) -> usize {
    let (a, b) = (a.max(b), a.min(b));
    a * (a + 1) / 2 + b
}

fn generated<const MOST: usize>(matrix: &Matrix, a: usize, columns: Range<usize>) -> Fingerprint {
    let Aligned(squares) = &mut Aligned([BLANK; MOST]);
    let squares = &mut squares[..columns.len()];
    matrix.entries.generate(a, columns.start, squares);
    tile::fingerprint(squares.as_flattened().as_flattened())
}

/// Whether the bases of these blocks, and of all below them, are still orthogonal. The log-determinant counts on it.
pub(crate) fn are_orthogonal(levels: &[Level], level: usize, blocks: Range<usize>) -> bool {
    let is_near = |a: &[Square], b: &[Square], diagonal: f64| {
        let Aligned(excess) = &mut Aligned(BLANK);
        (0..PANEL).for_each(|d| excess[d][d] = -diagonal);
        tile::add_products_transposed(excess, a, b);
        excess.as_flattened().iter().fold(true, |all, entry| all & (entry.abs() <= ORTHOGONALITY))
    };
    levels.iter().zip((0..=level).rev()).all(|(below, depth)| {
        let size = SIBLINGS.pow(depth as u32);
        (blocks.start * size..blocks.end * size).map(|block| below.basis(block)).all(|basis| {
            basis.rotations.chunks(1).all(|rotation| is_near(rotation, rotation, 1.0))
                && basis
                    .mixing
                    .is_none_or(|[a, b]| is_near(a, a, 1.0) && is_near(a, b, 0.0) && is_near(b, b, 1.0))
        })
    })
}
