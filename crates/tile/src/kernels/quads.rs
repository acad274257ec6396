//! A sparse matrix of 4 by 4 blocks, made by rotating squares on both sides.
//!
//! A *rotation* is a square whose entry `[r][v]` is the weight of old variable `r` in new variable `v`.

use super::family::{Family, Job};
use super::fingerprint::{self, Fingerprint};
use super::prefetch;
use super::simd::{Isa, Solving, Vector};
use crate::buffer::LINE;
use crate::{Aligned, PANEL, Square};

/// Variables that are taken or left together.
pub const QUAD: usize = 4;
/// Along the side of a square.
pub const QUADS_IN_PANEL: usize = PANEL / QUAD;

/// Indexed by column, then by row.
pub type Quad = [[f64; QUAD]; QUAD];

/// Names a stored quad, or its transpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuadId(u32);

impl QuadId {
    /// The same numbers, with rows for columns.
    pub fn transposed(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Whether it names the transpose.
    pub fn is_transposed(self) -> bool {
        self.0 & 1 == 1
    }

    /// How many quads were stored before it.
    pub fn index(self) -> usize {
        self.0 as usize / 2
    }

    /// Names the quad that has this index.
    pub fn new(index: usize, is_transposed: bool) -> Self {
        Self(2 * index as u32 + u32::from(is_transposed))
    }

    /// Another quad of the rotated square that this is the first of.
    pub fn at(self, row: usize, column: usize) -> Self {
        Self(self.0 + 2 * (column * QUADS_IN_PANEL + row) as u32)
    }
}

type Stored = Aligned<Quad>;

/// Quads, in the order in which they were made.
#[derive(Default)]
pub struct Quads(Vec<Stored>);

impl Quads {
    /// Forgets all, and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// What they take.
    pub fn bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Stores some quads, and names the first.
    #[inline]
    pub fn extend(&mut self, quads: &[Quad]) -> QuadId {
        let first = QuadId(2 * self.0.len() as u32);
        self.0.extend(quads.iter().copied().map(Aligned));
        // The memory that comes next has long left the caches.
        (0..quads.len() as u32).for_each(|nth| self.prefetch(QuadId(first.0 + 2 * (2 * PANEL as u32 + nth))));
        first
    }

    /// Asks for a quad to be brought into the cache. A patch has more of them than fit there.
    #[inline(always)]
    pub fn prefetch(&self, id: QuadId) {
        let quad = self.0.as_ptr().wrapping_add(id.0 as usize / 2).cast::<u8>();
        prefetch::into_l2(quad);
        prefetch::into_l2(quad.wrapping_add(LINE));
    }

    /// A copy of one quad.
    #[inline(always)]
    pub fn get(&self, id: QuadId) -> Quad {
        let quad = &self.0[id.0 as usize / 2].0;
        if id.0 & 1 == 0 { *quad } else { std::array::from_fn(|c| std::array::from_fn(|r| quad[r][c])) }
    }

    /// The sum of the squares of each row of `sum row[k] weights[k]'`. The row that is to come `next` is fetched meanwhile.
    pub fn squared_product(&self, row: &[QuadId], weights: &[Quad], next: &[QuadId]) -> [f64; QUAD] {
        Family::current().run(SquaredProduct { quads: self, row, weights, next })
    }

    /// Square `j` of the panel that has these four rows of quads. It is transposed if `TRANSPOSED`.
    #[inline(always)]
    pub(super) fn gather<I: Isa, const TRANSPOSED: bool>(
        &self,
        isa: I,
        rows: &[Vec<QuadId>],
        j: usize,
        square: &mut Square,
    ) {
        for (r, row) in rows[..QUADS_IN_PANEL].iter().enumerate() {
            for (c, id) in row[j * QUADS_IN_PANEL..][..QUADS_IN_PANEL].iter().enumerate() {
                let quad = isa.transposed_if(id.is_transposed() != TRANSPOSED, &self.0[id.index()].0);
                let (r, c) = if TRANSPOSED { (c, r) } else { (r, c) };
                for v in 0..QUAD {
                    square[c * QUAD + v].as_chunks_mut().0[r] = quad[v];
                }
            }
        }
    }

    /// Asks for the quads of that square, if there is one.
    #[inline(always)]
    pub(super) fn prefetch_square(&self, rows: &[Vec<QuadId>], j: usize) {
        for row in rows.iter().take(QUADS_IN_PANEL) {
            for &id in row.get(j * QUADS_IN_PANEL..(j + 1) * QUADS_IN_PANEL).unwrap_or_default() {
                self.prefetch(id);
            }
        }
    }
}

/// Writes the quads of `rows' square columns`, for two rotations, column after column.
pub fn rotate(quads: &mut [Quad; PANEL], square: &Square, rows: &Square, columns: &Square) {
    Family::current().run(Rotate { quads, square, rows, columns });
}

/// The first of those, with the same bits.
pub fn project(square: &Square, rows: &Square, columns: &Square) -> Quad {
    Family::current().run(Project { square, rows, columns })
}

struct Project<'a> {
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
}

impl Job for Project<'_> {
    type Output = Quad;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Quad {
        let Aligned(half) = &combine(isa, self.square, |c, v| self.columns[c][v]);
        let mut quad = [[0.0; QUAD]; QUAD];
        for (r, weights) in self.rows.iter().enumerate() {
            for (sums, half) in quad.iter_mut().zip(half) {
                *sums = isa.add_multiple(*sums, weights.as_chunks().0[0], half[r]);
            }
        }
        quad
    }
}

struct Rotate<'a> {
    quads: &'a mut [Quad; PANEL],
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
}

impl Job for Rotate<'_> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        for first in (0..PANEL).step_by(QUAD) {
            let Aligned(half) = &combine(isa, self.square, |c, v| self.columns[c][first + v]);
            let Aligned(whole) = &combine(isa, self.rows, |r, v| half[v][r]);
            for (row, quad) in self.quads[first..][..QUADS_IN_PANEL].iter_mut().enumerate() {
                *quad = std::array::from_fn(|v| whole[v].as_chunks().0[row]);
            }
        }
    }
}

/// A second look at some quads, and at the square that they were rotated from.
pub struct Review<const N: usize> {
    /// By how much the sums of their rows, all told, miss what they should be. It is mere rounding if they are right.
    pub gap: f64,
    /// Of the square.
    pub square: Fingerprint,
    /// Of each quad.
    pub quads: [Fingerprint; N],
}

/// Reviews the result of [`project`] or [`rotate`], by rotating the sum of the columns, as Huang and Abraham do.
pub fn review<const N: usize>(
    quads: &[Quad; N],
    square: &Square,
    rows: &Square,
    columns: &Square,
) -> Review<N> {
    Family::current().run(Reviewing { quads, square, rows, columns })
}

struct Reviewing<'a, const N: usize> {
    quads: &'a [Quad; N],
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
}

impl<const N: usize> Job for Reviewing<'_, N> {
    type Output = Review<N>;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Review<N> {
        let (across, mut half) = (const { N.isqrt() }, [[0.0; QUAD]; QUADS_IN_PANEL]);
        for (column, weights) in self.square.iter().zip(self.columns) {
            let weights = weights.as_chunks::<QUAD>().0;
            let [a, b, c, d] = (1..across).fold(weights[0], |sum, k| isa.add_multiple(sum, weights[k], 1.0));
            for (half, &part) in half.iter_mut().zip(column.as_chunks().0) {
                *half = isa.add_multiple(*half, part, (a + c) + (b + d));
            }
        }
        let mut gap = 0.0;
        for row in 0..across {
            let mut sums = [[0.0; QUAD]; QUAD];
            for (r, (weights, &half)) in self.rows.iter().zip(half.as_flattened()).enumerate() {
                sums[r % QUAD] = isa.add_multiple(sums[r % QUAD], weights.as_chunks().0[row], half);
            }
            for column in 0..across {
                for (sums, &part) in sums.iter_mut().zip(&self.quads[column * across + row]) {
                    *sums = isa.add_multiple(*sums, part, -1.0);
                }
            }
            let add = |a, b| isa.add_multiple(a, b, 1.0);
            let [a, b, c, d] = add(add(sums[0], sums[1]), add(sums[2], sums[3]));
            gap += (a.abs() + c.abs()) + (b.abs() + d.abs());
        }
        let mut quads = [Fingerprint::default(); N];
        for (sum, quad) in quads.iter_mut().zip(self.quads) {
            *sum = fingerprint::sum(quad.as_flattened());
        }
        Review { gap, square: fingerprint::sum(self.square.as_flattened()), quads }
    }
}

/// Four combinations of some columns.
#[inline(always)]
pub(super) fn combine<I: Isa>(
    _: I,
    columns: &[[f64; PANEL]],
    weight: impl Fn(usize, usize) -> f64,
) -> Aligned<[[f64; PANEL]; QUAD]> {
    let (mut combined, lanes) = (Aligned([[0.0; PANEL]; QUAD]), I::Double::LANES);
    for lane in (0..PANEL).step_by(2 * lanes) {
        // SAFETY: the first argument proves the features, and two vectors divide a panel.
        unsafe {
            let mut sums = [[I::Double::zero(); 2]; QUAD];
            for (c, column) in columns.iter().enumerate() {
                let start = column.as_ptr().add(lane);
                let column = [I::Double::load(start), I::Double::load(start.add(lanes))];
                for (v, sums) in sums.iter_mut().enumerate() {
                    let weight = I::Double::splat(weight(c, v));
                    *sums = [column[0].mul_add(weight, sums[0]), column[1].mul_add(weight, sums[1])];
                }
            }
            for (column, sums) in combined.0.iter_mut().zip(sums) {
                sums[0].store(column.as_mut_ptr().add(lane));
                sums[1].store(column.as_mut_ptr().add(lane + lanes));
            }
        }
    }
    combined
}

struct SquaredProduct<'a> {
    quads: &'a Quads,
    next: &'a [QuadId],
    row: &'a [QuadId],
    weights: &'a [Quad],
}

impl Job for SquaredProduct<'_> {
    type Output = [f64; QUAD];

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Self::Output {
        let mut sums = [[[0.0; QUAD]; QUAD]; 2];
        for (k, (id, weights)) in self.row.iter().zip(self.weights).enumerate() {
            self.quads.prefetch(*self.next.get(k).unwrap_or(id));
            let quad = isa.transposed_if(id.is_transposed(), &self.quads.0[id.index()].0);
            for (c, v) in (0..QUAD * QUAD).map(|entry| (entry / QUAD, entry % QUAD)) {
                sums[c % 2][v] = isa.add_multiple(sums[c % 2][v], quad[c], weights[c][v]);
            }
        }
        let [even, odd] = &sums;
        std::array::from_fn(|r| even.iter().zip(odd).map(|(even, odd)| (even[r] + odd[r]).powi(2)).sum())
    }
}
