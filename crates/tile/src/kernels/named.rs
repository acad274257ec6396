//! A symmetric matrix whose quads lie anywhere. It is given by the *rows* of its lower half, which name them.

use std::marker::PhantomData;
use std::ptr::{from_ref, with_exposed_provenance};

use super::family::{Family, Job};
use super::quads::{QUAD, QUADS_IN_PANEL, Quad, SKETCHES, fetch};
use super::simd::{Isa, Solving, Vector};
use crate::{Aligned, Square};

/// The bits of a name below the quad's address. The lowest says whether it is transposed, and the others are its tag.
const LOW_BITS: u32 = u8::BITS;

/// Names a stored quad, or its transpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuadId<'a>(u64, PhantomData<&'a Quad>);

impl<'a> QuadId<'a> {
    /// Names a quad that is in no [slot](crate::Slots).
    pub fn new(quad: &'a Quad) -> Self {
        let address = from_ref(quad).expose_provenance() as u64;
        assert!(address.leading_zeros() >= LOW_BITS);
        // SAFETY: the reference vouches for the quad.
        unsafe { Self::tagged(address, 0) }
    }

    /// # Safety
    /// The address leaves room for the low bits, and is exposed. It is that of a quad which does not change during `'a`. The
    /// `tag` is zero, or is the one that the quad has in its slot.
    #[inline(always)]
    pub(super) unsafe fn tagged(address: u64, tag: u64) -> Self {
        Self(address << LOW_BITS | tag << 1, PhantomData)
    }

    #[inline(always)]
    pub(super) fn tag(self) -> usize {
        usize::from(self.0 as u8 >> 1)
    }

    #[inline(always)]
    pub(super) fn address(self) -> *const Quad {
        with_exposed_provenance((self.0 >> LOW_BITS) as usize)
    }

    /// The same numbers, with rows for columns.
    #[inline]
    pub fn transposed(self) -> Self {
        self.transposed_if(true)
    }

    /// The same without a branch.
    #[inline(always)]
    pub fn transposed_if(self, flag: bool) -> Self {
        Self(self.0 ^ u64::from(flag), PhantomData)
    }

    /// Whether it names the transpose.
    #[inline(always)]
    pub fn is_transposed(self) -> bool {
        self.0 & 1 == 1
    }

    /// A copy of what it names.
    #[inline(always)]
    pub fn get(self) -> Quad {
        let quad = self.stored();
        if self.is_transposed() {
            std::array::from_fn(|c| std::array::from_fn(|r| quad[r][c]))
        } else {
            *quad
        }
    }

    /// The diagonal of that.
    #[inline(always)]
    pub fn diagonal(self) -> [f64; QUAD] {
        std::array::from_fn(|d| self.stored()[d][d])
    }

    #[inline(always)]
    fn stored(self) -> &'a Quad {
        // SAFETY: whoever made the name vouched for that.
        unsafe { &*self.address() }
    }

    /// How many stored entries it is to the next row, and to the next column. The flag follows no pattern.
    #[inline(always)]
    fn strides(self) -> (usize, usize) {
        let more = (QUAD - 1) * usize::from(self.is_transposed());
        (1 + more, QUAD - more)
    }
}

/// The square between any two panels.
#[inline(always)]
pub(super) fn gather_any<I: Isa>(isa: I, rows: &[Vec<QuadId>], [a, b]: [usize; 2], square: &mut Square) {
    match a >= b {
        true => gather::<I, false>(isa, &rows[a * QUADS_IN_PANEL..], b, square),
        false => gather::<I, true>(isa, &rows[b * QUADS_IN_PANEL..], a, square),
    }
}

/// Square `j` of the panel that has these four rows of quads. It is transposed if `TRANSPOSED`.
#[inline(always)]
pub(super) fn gather<I: Isa, const TRANSPOSED: bool>(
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
            let quads = [(upper.is_transposed(), upper.stored()), (lower.is_transposed(), lower.stored())];
            isa.stack(quads, half, columns);
        }
    }
}

/// Asks for the quads between two panels, if there are such. A worker has more of them than fit in its cache.
#[inline(always)]
pub(super) fn prefetch_any(rows: &[Vec<QuadId>], [a, b]: [usize; 2]) {
    let (first, j) = (a.max(b) * QUADS_IN_PANEL, a.min(b));
    for row in rows.get(first..first + QUADS_IN_PANEL).into_iter().flatten() {
        for id in &row.as_chunks::<QUADS_IN_PANEL>().0[j] {
            fetch(id.address());
        }
    }
}

type Sums = [f64; SKETCHES];

/// The covariances of a row's four variables with some sums, given the `weights` of its columns in those. The row
/// that is to come `next` is fetched meanwhile.
pub fn row_times(row: &[QuadId], weights: &[Aligned<Sums>], next: &[QuadId]) -> [Sums; QUAD] {
    Family::current().run(Times { row, weights, next })
}

struct Times<'a> {
    next: &'a [QuadId<'a>],
    row: &'a [QuadId<'a>],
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
                    fetch(self.next.get(k).unwrap_or(id).address());
                    let (quad, (down, across)) = (id.address().cast::<f64>(), id.strides());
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
