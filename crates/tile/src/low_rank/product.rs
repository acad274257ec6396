//! Products with a low-rank tile.
//!
//! The product of two is `U_a (V_a' V_b) U_b'`. The *core* in the middle is small, and often much smaller in norm and in
//! rank than its factors suggest. It is worked out in double, and only the outer product may be done in a lower precision.

use super::stored;
use crate::kernels::product as dense_product;
use crate::pairs::{self, Side};
use crate::{Cast, Dense, PANEL, Precision, STRIP, Strided, add_matrix_product, vectorized};

/// Pairs are subtracted from a tile this many at a time, so that the tile is not read for each.
const BATCH: usize = STRIP;
/// A core is compressed if the tile has at least this many times as many entries. For a larger one that would take longer
/// than the outer products that it saves.
const ENTRIES_TO_COMPRESS: usize = 64;
/// The rows of a core are padded to a multiple of this.
const LANES: usize = 8;

/// The leading pairs of a low-rank tile, or all of a dense one.
#[derive(Clone, Copy, Debug)]
pub struct Leading<'a> {
    /// The tile.
    pub tile: &'a Cast,
    /// How many pairs take part, as far as the tile has them.
    pub rank: usize,
}

/// A sum of outer products `x y'`.
pub(crate) struct Pairs {
    /// Every `x` and every `y`, one after another, padded to whole panels.
    sides: [Vec<f64>; 2],
    sizes: Vec<f64>,
}

impl Pairs {
    /// Each pair, with its norm.
    pub fn iter(&self) -> impl Iterator<Item = (f64, [&[f64]; 2])> {
        let count = self.sizes.len();
        self.sizes.iter().enumerate().map(move |(nth, &size)| {
            (size, self.sides.each_ref().map(|side| &side[nth * side.len() / count..][..side.len() / count]))
        })
    }
}

/// `A B'` within `tolerance`, if at least one of them has low rank.
pub(crate) fn pairs_of_product(a: Leading, b: Leading, tolerance: f64) -> Pairs {
    assert_eq!(a.tile.cols(), b.tile.cols(), "the tiles of a product have as many columns");
    let [a, b] =
        [a, b].map(|it| Leading { rank: it.rank.max(1).min(pairs::rank(it.tile.header.formats)), ..it });
    if !b.tile.is_low_rank() || a.tile.is_low_rank() && a.rank < b.rank {
        assert!(a.tile.is_low_rank(), "two dense tiles are multiplied as a term");
        let Pairs { sides: [y, x], sizes } = pairs_of_product(b, a, tolerance);
        return Pairs { sides: [x, y], sizes };
    } else if !a.tile.is_low_rank() {
        return with_dense(a.tile, b, tolerance);
    }
    let (mut core, width) = core(a, b);
    if a.rank * b.rank * ENTRIES_TO_COMPRESS <= a.tile.rows() * b.tile.rows() {
        let (left, right, sizes) = compress(&mut core, width, tolerance);
        let x = combined(a, Strided::by_rows(&left, a.rank), sizes.len());
        return Pairs { sides: [x, combined(b, Strided::by_rows(&right, width), sizes.len())], sizes };
    }
    let mut squares = vec![0.0; width];
    core.chunks(width)
        .for_each(|row| squares.iter_mut().zip(row).for_each(|(sum, entry)| *sum += entry * entry));
    let sizes = sizes_above(&squares[..b.rank], tolerance);
    let x = combined(a, Strided::by_rows(&core, width).transposed(), sizes.len());
    Pairs { sides: [x, stored::vectors(b.tile, Side::U, sizes.len())], sizes }
}

/// `V_a' V_b` by rows, and the stride between its rows.
fn core(a: Leading, b: Leading) -> (Vec<f64>, usize) {
    let (length, width) = (stored::length(a.tile, Side::V), b.rank.next_multiple_of(LANES));
    let mut across = vec![0.0; length * width];
    for (pair, vector) in stored::vectors(b.tile, Side::V, b.rank).chunks(length).enumerate() {
        across.chunks_exact_mut(width).zip(vector).for_each(|(row, &entry)| row[pair] = entry);
    }
    let (mut core, along) = (vec![0.0; a.rank * width], stored::vectors(a.tile, Side::V, a.rank));
    add_matrix_product(&mut core, Strided::by_rows(&along, length), &across, width);
    (core, width)
}

/// Gram-Schmidt on the rows of a core, the longest first, until what is left is within `tolerance`. Returns the two
/// vectors of each step, of which the second has length 1, and the lengths of the first.
fn compress(core: &mut [f64], width: usize, tolerance: f64) -> (Vec<f64>, Vec<f64>, Vec<f64>) {
    let (mut left, mut right, mut sizes) = (Vec::new(), Vec::new(), Vec::new());
    vectorized(
        #[inline(always)]
        || {
            let mut squares = vec![0.0; core.len() / width];
            for _ in 0..width {
                for (square, row) in squares.iter_mut().zip(core.chunks_exact(width)) {
                    *square = dot(row, row);
                }
                if squares.iter().sum::<f64>() <= tolerance * tolerance {
                    break;
                }
                let longest =
                    (0..squares.len()).fold(0, |best, r| if squares[r] > squares[best] { r } else { best });
                let inverse = squares[longest].sqrt().recip();
                right.extend(core[longest * width..][..width].iter().map(|entry| entry * inverse));
                let (direction, mut size) = (&right[right.len() - width..], 0.0);
                for row in core.chunks_exact_mut(width) {
                    let along = dot(row, direction);
                    for (entry, unit) in row.iter_mut().zip(direction) {
                        *entry -= along * unit;
                    }
                    left.push(along);
                    size += along * along;
                }
                sizes.push(size.sqrt());
            }
        },
    );
    (left, right, sizes)
}

#[inline(always)]
fn dot(a: &[f64], b: &[f64]) -> f64 {
    let mut sums = [0.0; LANES];
    for (a, b) in a.as_chunks::<LANES>().0.iter().zip(b.as_chunks::<LANES>().0) {
        (0..LANES).for_each(|lane| sums[lane] += a[lane] * b[lane]);
    }
    (sums[0] + sums[4] + (sums[2] + sums[6])) + (sums[1] + sums[5] + (sums[3] + sums[7]))
}

/// The first `count` combinations of a tile's `u`, each by a row of `weights`.
fn combined(of: Leading, weights: Strided, count: usize) -> Vec<f64> {
    let length = stored::length(of.tile, Side::U);
    let mut combinations = vec![0.0; count * length];
    if count > 0 {
        add_matrix_product(&mut combinations, weights, &stored::vectors(of.tile, Side::U, of.rank), length);
    }
    combinations
}

/// The roots of some `squares`, without those at the end that are together within `tolerance`.
fn sizes_above(squares: &[f64], tolerance: f64) -> Vec<f64> {
    let mut sizes: Vec<_> = squares.iter().map(|square| square.sqrt()).collect();
    sizes.truncate(super::profile::tails(&sizes).iter().take_while(|&&tail| tail > tolerance).count());
    sizes
}

/// `(A V) U'`.
fn with_dense(a: &Cast, b: Leading, tolerance: f64) -> Pairs {
    let (v, length) = (stored::vectors(b.tile, Side::V, b.rank), stored::length(b.tile, Side::V));
    let v = Dense::from_fn(b.rank, a.cols(), |pair, c| v[pair * length + c]).finished(Precision::F64);
    let (mut product, length) = (Dense::zeros(v.rows(), a.rows()), a.rows().next_multiple_of(PANEL));
    dense_product::add::<true>(&mut product, 1.0, &v, a);
    let mut x = vec![0.0; b.rank * length];
    for (panel, vectors) in product.panels().zip(x.chunks_mut(PANEL * length)) {
        for (lane, vector) in vectors.chunks_mut(length).enumerate() {
            vector.iter_mut().zip(panel).for_each(|(entry, column)| *entry = column[lane]);
        }
    }
    let sizes = sizes_above(&x.chunks(length).map(|x| dot(x, x)).collect::<Vec<_>>(), tolerance);
    x.truncate(sizes.len() * length);
    Pairs { sides: [x, stored::vectors(b.tile, Side::U, sizes.len())], sizes }
}

/// Outer products in one precision that are yet to be subtracted from a tile.
#[derive(Default)]
pub(crate) struct Pending {
    /// Each pair is a column of both.
    sides: Option<[Dense; 2]>,
    count: usize,
}

impl Pending {
    /// Adds a pair for a tile of this `size`. True if there is no room for another.
    pub fn push(&mut self, size: [usize; 2], pair: [&[f64]; 2]) -> bool {
        let sides = self.sides.get_or_insert_with(|| size.map(|rows| Dense::zeros(rows, BATCH)));
        for (side, vector) in sides.iter_mut().zip(pair) {
            side.panels_mut().zip(vector.as_chunks().0).for_each(|(panel, rows)| panel[self.count] = *rows);
        }
        self.count += 1;
        self.count == BATCH
    }

    /// The two sides, if there are any pairs, and how many strips of them are in use.
    pub fn take(&mut self, precision: Precision) -> Option<([Cast; 2], usize)> {
        let Self { sides, count } = std::mem::take(self);
        Some((sides?.map(|side| side.finished(precision)), count.div_ceil(STRIP)))
    }
}

/// `c += alpha A B'` if `TRANSPOSED`, or else `c += alpha A B`, for a `B` of low rank. All arithmetic is in double.
pub(crate) fn add_product<const TRANSPOSED: bool>(c: &mut Dense, alpha: f64, a: &Cast, b: &Cast) {
    let sides = if TRANSPOSED { [Side::V, Side::U] } else { [Side::U, Side::V] };
    let rank = pairs::rank(b.header.formats);
    let [inner, outer] = sides.map(|side| (stored::vectors(b, side, rank), stored::length(b, side)));
    for (p, panel) in c.panels_mut().enumerate() {
        let (mut weights, rows) = (vec![0.0; rank * PANEL], a.squares(p).as_flattened().as_flattened());
        add_matrix_product(&mut weights, Strided::by_rows(&inner.0, inner.1), rows, PANEL);
        weights.iter_mut().for_each(|weight| *weight *= alpha);
        let outer = Strided::by_rows(&outer.0, outer.1).transposed();
        add_matrix_product(panel.as_flattened_mut(), outer, &weights, PANEL);
    }
}
