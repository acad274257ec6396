//! A sparse matrix of 4 by 4 blocks, made by rotating squares on both sides.
//!
//! A *rotation* is a square whose entry `[r][v]` is the weight of old variable `r` in new variable `v`.

use super::family::{Family, Job};
use super::prefetch;
use super::simd::{Isa, Solving, Vector};
use crate::buffer::LINE;
use crate::{Aligned, PANEL, Square};

/// Variables that are taken or left together.
pub const QUAD: usize = 4;
/// Along the side of a square.
pub const QUADS_IN_PANEL: usize = PANEL / QUAD;

/// The sums in a [`Sketch`](crate::Sketch).
pub const SKETCHES: usize = 8;

/// Indexed by column, then by row.
pub type Quad = [[f64; QUAD]; QUAD];

/// A bit for each quad of a square, column after column.
pub type Mask = u16;

/// Which rows of quads a mask has any of, and which columns.
#[inline(always)]
pub(super) fn sides(mask: Mask) -> [[bool; QUADS_IN_PANEL]; 2] {
    let (row, column) =
        (|r: usize| mask >> r & 0x1111 != 0, |c: usize| mask >> (c * QUADS_IN_PANEL) & 0xf != 0);
    [[row(0), row(1), row(2), row(3)], [column(0), column(1), column(2), column(3)]]
}

/// All quads that are in one of a mask's rows, and in one of its columns.
#[inline]
pub fn hull(mask: Mask) -> Mask {
    ((mask | mask >> 4 | mask >> 8 | mask >> 12) & 0xf)
        * ((mask | mask >> 1 | mask >> 2 | mask >> 3) & 0x1111)
}

/// Names a stored quad, or its transpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuadId(u32);

impl QuadId {
    /// The same numbers, with rows for columns.
    #[inline]
    pub fn transposed(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Whether it names the transpose.
    #[inline]
    pub fn is_transposed(self) -> bool {
        self.0 & 1 == 1
    }

    /// How many quads were stored before it.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize / 2
    }

    /// Names the quad that has this index.
    #[inline]
    pub fn new(index: usize, is_transposed: bool) -> Self {
        Self(2 * index as u32 + u32::from(is_transposed))
    }

    /// How many stored entries it is to the next row, and to the next column. The flag follows no pattern.
    #[inline(always)]
    pub(super) fn strides(self) -> (usize, usize) {
        let more = (QUAD - 1) * usize::from(self.is_transposed());
        (1 + more, QUAD - more)
    }
}

type Sums = [f64; SKETCHES];

/// Quads that are kept elsewhere, in the order in which they were named.
#[derive(Default)]
pub struct Quads<'a>(Vec<&'a Quad>);

impl<'a> Quads<'a> {
    /// Gives a quad, or its transpose, a new name.
    #[inline(always)]
    pub fn name(&mut self, quad: &'a Quad, is_transposed: bool) -> QuadId {
        self.0.push(quad);
        QuadId::new(self.0.len() - 1, is_transposed)
    }

    /// With room for this many names.
    pub fn with_capacity(count: usize) -> Self {
        Self(Vec::with_capacity(count))
    }

    #[inline(always)]
    pub(super) fn stored(&self, id: QuadId) -> &'a Quad {
        self.0[id.index()]
    }

    /// Asks for a quad to be brought into the cache. A worker has more of them than fit there.
    #[inline(always)]
    pub fn prefetch(&self, id: QuadId) {
        fetch(self.stored(id));
    }

    /// A copy of one quad.
    #[inline(always)]
    pub fn get(&self, id: QuadId) -> Quad {
        let quad = self.stored(id);
        if id.0 & 1 == 0 { *quad } else { std::array::from_fn(|c| std::array::from_fn(|r| quad[r][c])) }
    }

    /// The covariances of a row's four variables with some sums, given the `weights` of its columns in those. The row
    /// that is to come `next` is fetched meanwhile.
    pub fn times(&self, row: &[QuadId], weights: &[Aligned<Sums>], next: &[QuadId]) -> [Sums; QUAD] {
        Family::current().run(Times { quads: self, row, weights, next })
    }

    /// The square between two panels of a matrix that is given by the `rows` of its lower half.
    #[inline(always)]
    pub(super) fn gather_any<I: Isa>(
        &self,
        isa: I,
        rows: &[Vec<QuadId>],
        [a, b]: [usize; 2],
        square: &mut Square,
    ) {
        match a >= b {
            true => self.gather::<I, false>(isa, &rows[a * QUADS_IN_PANEL..], b, square),
            false => self.gather::<I, true>(isa, &rows[b * QUADS_IN_PANEL..], a, square),
        }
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
        let of_row = |r: usize| &rows[r].as_chunks::<QUADS_IN_PANEL>().0[j];
        let ids = [of_row(0), of_row(1), of_row(2), of_row(3)];
        for (c, columns) in square.as_chunks_mut().0.iter_mut().enumerate() {
            for half in 0..2 {
                let id = |r: usize| if TRANSPOSED { ids[c][r].transposed() } else { ids[r][c] };
                let (upper, lower) = (id(2 * half), id(2 * half + 1));
                let quads = [
                    (upper.is_transposed(), self.stored(upper)),
                    (lower.is_transposed(), self.stored(lower)),
                ];
                isa.stack(quads, half, columns);
            }
        }
    }

    /// Asks for the quads between two panels, if there are such.
    #[inline(always)]
    pub(super) fn prefetch_any(&self, rows: &[Vec<QuadId>], [a, b]: [usize; 2]) {
        let (first, j) = (a.max(b) * QUADS_IN_PANEL, a.min(b));
        for row in rows.get(first..first + QUADS_IN_PANEL).into_iter().flatten() {
            for &id in &row.as_chunks::<QUADS_IN_PANEL>().0[j] {
                self.prefetch(id);
            }
        }
    }
}

#[inline(always)]
pub(super) fn fetch(quad: *const Quad) {
    prefetch::into_l2(quad.cast::<u8>());
    prefetch::into_l2(quad.cast::<u8>().wrapping_add(LINE));
}

/// Writes at least those quads of `rows' square columns` that the mask has, for two rotations. Their bits do not depend on it.
pub fn rotate(quads: &mut [Quad; PANEL], mask: Mask, square: &Square, [rows, columns]: [&Square; 2]) {
    Family::current().run(Rotate::<false> { quads, mask, square, rows, columns });
}

/// The same from the transpose of the square, and with other roundings. It is quick if few rows of quads are wanted, and
/// [`rotate`] if few columns are.
pub fn rotate_transposed(
    quads: &mut [Quad; PANEL],
    mask: Mask,
    square: &Square,
    [columns, rows]: [&Square; 2],
) {
    Family::current().run(Rotate::<true> { quads, mask, square, rows, columns });
}

/// The rotations are those of the square as it is given.
struct Rotate<'a, const TRANSPOSED: bool> {
    quads: &'a mut [Quad; PANEL],
    mask: Mask,
    square: &'a Square,
    rows: &'a Square,
    columns: &'a Square,
}

impl<const TRANSPOSED: bool> Job for Rotate<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        // How far it is in the result to the next quad of a column of the square, and to the next column.
        let (down, across) = if TRANSPOSED { (QUADS_IN_PANEL, 1) } else { (1, QUADS_IN_PANEL) };
        for nth in 0..QUADS_IN_PANEL {
            let wanted = self.mask >> (nth * across) & if TRANSPOSED { 0x1111 } else { 0xf };
            if wanted == 0 {
                continue;
            }
            let Aligned(half) = &combine(isa, self.square, |c, v| self.columns[c][nth * QUAD + v]);
            if wanted == 1 {
                let mut quad = [[0.0; QUAD]; QUAD];
                for (r, weights) in self.rows.iter().enumerate() {
                    for (sums, half) in quad.iter_mut().zip(half) {
                        *sums = isa.add_multiple(*sums, weights.as_chunks().0[0], half[r]);
                    }
                }
                self.quads[nth * across] = if TRANSPOSED { isa.transposed_if(true, &quad) } else { quad };
            } else {
                let Aligned(whole) = &combine(isa, self.rows, |r, v| half[v][r]);
                for row in 0..QUADS_IN_PANEL {
                    let mut quad = Quad::default();
                    for v in 0..QUAD {
                        quad[v] = whole[v].as_chunks().0[row];
                    }
                    self.quads[nth * across + row * down] =
                        if TRANSPOSED { isa.transposed_if(true, &quad) } else { quad };
                }
            }
        }
    }
}

#[inline(always)]
pub(super) fn row_sums<I: Isa>(isa: I, [a, b, c, d]: &Quad) -> [f64; QUAD] {
    isa.add_multiple(isa.add_multiple(*a, *b, 1.0), isa.add_multiple(*c, *d, 1.0), 1.0)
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

struct Times<'a> {
    quads: &'a Quads<'a>,
    next: &'a [QuadId],
    row: &'a [QuadId],
    weights: &'a [Aligned<Sums>],
}

impl Job for Times<'_> {
    type Output = [Sums; QUAD];

    #[inline(always)]
    fn run<I: Isa>(self, _: I) -> Self::Output {
        let mut products = [[0.0; SKETCHES]; QUAD];
        for lane in (0..SKETCHES).step_by(I::Double::LANES) {
            // SAFETY: the argument proves the features, vectors divide the sums, and no entry is past the sixteenth.
            unsafe {
                let mut sums = [[I::Double::zero(); QUAD]; 2];
                for (k, (id, weights)) in self.row.iter().zip(self.weights.as_chunks::<QUAD>().0).enumerate()
                {
                    self.quads.prefetch(*self.next.get(k).unwrap_or(id));
                    let quad = self.quads.stored(*id).as_flattened().as_ptr();
                    let (down, across) = id.strides();
                    for (c, Aligned(weights)) in weights.iter().enumerate() {
                        let weights = I::Double::load(weights.as_ptr().add(lane));
                        for (r, sum) in sums[c % 2].iter_mut().enumerate() {
                            *sum = weights.mul_add(I::Double::splat(*quad.add(r * down + c * across)), *sum);
                        }
                    }
                }
                for (r, products) in products.iter_mut().enumerate() {
                    sums[0][r]
                        .mul_add(I::Double::splat(1.0), sums[1][r])
                        .store(products.as_mut_ptr().add(lane));
                }
            }
        }
        products
    }
}
