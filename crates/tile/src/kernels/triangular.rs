//! The Cholesky factor of a tile, and solves with one.
//!
//! Both go a panel at a time. Each square takes the product of the finished ones from the micro-kernel, and is
//! then solved by substitution. No triangle is inverted, which would cost backward stability.

use super::family::{Family, Job};
use super::prefetch::{Ahead, Wanted};
use super::real::{Real, SquareOf};
use super::simd::{Isa, Solving};
use super::squares::multiply;
use super::unroll;
use crate::{Cast, Dense, PANEL, Pivot, Precision, Square};

/// `x <- x inv(L)'` if `TRANSPOSED`, or else `x <- x inv(L)`.
pub(crate) fn solve<const TRANSPOSED: bool>(x: &mut Dense, l: &Cast) {
    assert_eq!(l.precision(), Precision::F64, "a diagonal tile is double");
    assert_eq!((l.rows(), l.cols()), (x.cols(), x.cols()), "{l:?} must fit {x:?}");
    Family::current().run(Solve::<TRANSPOSED> { x, l });
}

pub(crate) fn cholesky(tile: &mut Dense) -> Result<(), Pivot> {
    assert_eq!(tile.rows(), tile.cols(), "a diagonal tile is square");
    Family::current().run(Cholesky(tile))
}

struct Solve<'a, const TRANSPOSED: bool> {
    x: &'a mut Dense,
    l: &'a Cast,
}

impl<const TRANSPOSED: bool> Job for Solve<'_, TRANSPOSED> {
    type Output = ();

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) {
        let Self { x, l } = self;
        let (shape, squares) = (x.shape, l.header.shape.panels());
        let across = shape.width() / PANEL;
        // Zeros keep the padding zero.
        let mut reciprocals = vec![[0.0; PANEL]; squares];
        (0..shape.cols).for_each(|c| reciprocals[c / PANEL][c % PANEL] = 1.0 / l.get(c, c));
        let l = l.buffer().entries::<Square>();
        let mut wanted = Wanted::default();
        for (i, panel) in
            x.buffer.entries_mut::<Square>().chunks_exact_mut(across).take(shape.panels()).enumerate()
        {
            wanted.clear();
            if i + 1 < shape.panels() {
                wanted.push(panel.as_ptr_range().end.cast(), size_of_val(panel));
            }
            let mut ahead = wanted.ahead();
            for step in 0..squares {
                let j = if TRANSPOSED { step } else { squares - 1 - step };
                let (before, rest) = panel[..squares].split_at_mut(j);
                let (square, after) = rest.split_at_mut(1);
                if TRANSPOSED {
                    subtract::<I, true>(isa, &mut square[0], before, &l[j * across..], 1, &mut ahead);
                } else if !after.is_empty() {
                    subtract::<I, false>(
                        isa,
                        &mut square[0],
                        after,
                        &l[(j + 1) * across + j..],
                        across,
                        &mut ahead,
                    );
                }
                substitute::<I, f64, TRANSPOSED>(isa, &mut square[0], &l[j * across + j], &reciprocals[j]);
            }
        }
    }
}

struct Cholesky<'a>(&'a mut Dense);

impl Job for Cholesky<'_> {
    type Output = Result<(), Pivot>;

    #[inline(always)]
    fn run<I: Isa>(self, isa: I) -> Self::Output {
        let shape = self.0.shape;
        let across = shape.width() / PANEL;
        let mut reciprocals = Vec::with_capacity(shape.panels());
        let mut idle = Ahead::default();
        for i in 0..shape.panels() {
            let (l, panel) = self.0.buffer.entries_mut::<Square>().split_at_mut(i * across);
            for j in 0..i {
                let (before, rest) = panel.split_at_mut(j);
                subtract::<I, true>(isa, &mut rest[0], before, &l[j * across..], 1, &mut idle);
                substitute::<I, f64, true>(isa, &mut rest[0], &l[j * across + j], &reciprocals[j]);
            }
            let (before, rest) = panel[..across].split_at_mut(i);
            subtract::<I, true>(isa, &mut rest[0], before, before, 1, &mut idle);
            let order = PANEL.min(shape.rows - i * PANEL);
            reciprocals.push(factor(&mut rest[0], order).map_err(|row| Pivot { index: i * PANEL + row })?);
            rest[1..].as_flattened_mut().as_flattened_mut().fill(0.0);
        }
        Ok(())
    }
}

/// Subtracts `a[k] b[k]'` for each k if `TRANSPOSED`, or else `a[k] b[k * step]`.
#[inline(always)]
fn subtract<I: Isa, const TRANSPOSED: bool>(
    isa: I,
    square: &mut Square,
    a: &[Square],
    b: &[Square],
    step: usize,
    ahead: &mut Ahead,
) {
    multiply::<I, TRANSPOSED>(isa, (square, -1.0), a, (b, step), ahead);
}

/// Solves one square against the lower half of `l`, given the reciprocals of its diagonal.
#[inline(always)]
pub(super) fn substitute<I: Isa, T: Real, const TRANSPOSED: bool>(
    _: I,
    x: &mut SquareOf<T>,
    l: &SquareOf<T>,
    reciprocals: &[T; PANEL],
) {
    // SAFETY: the first argument proves the features.
    unsafe { substitute_lanes::<T::Vector<I>, T, TRANSPOSED>(x, l, reciprocals) };
    // Far entries decay from one square to the next, and would end as subnormals.
    for entry in x.as_flattened_mut() {
        *entry = entry.flushed();
    }
}

/// # Safety
/// The CPU has the features of `V`.
#[inline(always)]
unsafe fn substitute_lanes<V: Solving<Word = T>, T: Real, const TRANSPOSED: bool>(
    x: &mut SquareOf<T>,
    l: &SquareOf<T>,
    reciprocals: &[T; PANEL],
) {
    for lane in (0..PANEL).step_by(V::LANES) {
        // SAFETY: the lanes of a vector divide a panel, and the caller vouches for the features.
        unsafe {
            let mut columns = [V::zero(); PANEL];
            for (column, stored) in columns.iter_mut().zip(&*x) {
                *column = V::load(stored.as_ptr().add(lane));
            }
            unroll!(step in [0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
                let k = if TRANSPOSED { step } else { PANEL - 1 - step };
                columns[k].mul(V::splat(reciprocals[k])).store(x[k].as_mut_ptr().add(lane));
                let negated = columns[k].mul(V::splat(-reciprocals[k]));
                for j in if TRANSPOSED { k + 1..PANEL } else { 0..k } {
                    columns[j] = negated.mul_add(V::splat(if TRANSPOSED { l[k][j] } else { l[j][k] }), columns[j]);
                }
            });
        }
    }
}

/// Factors the leading `order` columns of a diagonal square. Returns the reciprocals of the factor's diagonal,
/// or the row of the pivot that failed.
#[inline(always)]
pub(super) fn factor<T: Real>(square: &mut SquareOf<T>, order: usize) -> Result<[T; PANEL], usize> {
    let mut reciprocals = [T::ZERO; PANEL];
    for k in 0..order {
        let pivot = square[k][k];
        if !(pivot > T::ZERO && pivot.into().is_finite()) {
            return Err(k);
        }
        let root = pivot.sqrt();
        reciprocals[k] = T::ONE / root;
        let mut column = square[k];
        for (r, entry) in column.iter_mut().enumerate() {
            let below = if r > k { (*entry * reciprocals[k]).flushed() } else { T::ZERO };
            *entry = if r == k { root } else { below };
        }
        square[k] = column;
        // Unrolled, or the compiler would take one entry of each column at a time.
        unroll!(later in [1 2 3 4 5 6 7 8 9 10 11 12 13 14 15] {
            if k < later && later < order {
                for (entry, factor) in square[later].iter_mut().zip(column) {
                    *entry = *entry - factor * column[later];
                }
            }
        });
    }
    square[order..].fill([T::ZERO; PANEL]);
    Ok(reciprocals)
}
