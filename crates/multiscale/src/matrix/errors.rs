//! How far the covariances of two cells can be from the exact ones (Lemma 28).

use std::f64::consts::SQRT_2;

use bytemuck::{Pod, Zeroable};
use check::{MIXING_ROUNDINGS, ORTHOGONALITY, ROTATION_ROUNDINGS};
use covariance::Accuracy;
use tile::{PANEL, Quad, QuadId, Square};

const ROUNDOFF: f64 = f64::EPSILON / 2.0;
/// What undoing a rotation on both sides adds to the error of a square, as a share of its norm. On each side the arithmetic
/// adds 64 roundoffs, and the rotation is orthogonal to sixteen times what the audit allows in one of its entries.
const UNDOING_ERROR: f64 = 2.0 * (64.0 * ROUNDOFF + PANEL as f64 * ORTHOGONALITY);

/// Rounding a pair to its [step](Errors::step) adds at most this share to the error of its expansions.
const NARROWING_SHARE: f64 = 1.0 / 32.0;
/// With an error of half a step in each entry, a square has one of this many steps.
const STEPS_IN_A_SQUARE: f64 = PANEL as f64 / 2.0;

/// Bounds on the Frobenius norm of the error of some covariances, by its source.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Errors {
    /// The error of all the expansions that the covariances were made from, and of any rounding to a [step](Self::step).
    pub expansions: f64,
    /// The rounding of the entries that they were made from, and of all the rotations since.
    pub rounding: f64,
}

impl Errors {
    /// Those that a quad is kept with.
    #[inline]
    pub fn of(quad: QuadId) -> Self {
        bytemuck::cast(*quad.note())
    }

    /// The errors of a square of entries that has this [`norm`], between cells of this mass.
    pub(super) fn of_entries(size: f64, mass: f64, Accuracy { relative, absolute }: Accuracy) -> Self {
        Self { expansions: 0.0, rounding: relative * size + absolute * mass }
    }

    /// The errors of two disjoint sets of covariances, taken together.
    pub(super) fn beside(self, other: Self) -> Self {
        Self::of_block([self, other].map(|errors| ([0; 2], errors)).into_iter(), false)
    }

    /// The errors of the covariances between two blocks, from those of their pairs of cells. Within one block, only the
    /// lower half of the pairs is made, and stands for its mirror image too.
    pub(super) fn of_block(pairs: impl Iterator<Item = ([usize; 2], Self)>, is_one_block: bool) -> Self {
        let mut squares = [0.0; 2];
        for ([r, c], Self { expansions, rounding }) in pairs {
            let times = if is_one_block && r != c { 2.0 } else { 1.0 };
            squares =
                [squares[0] + times * expansions * expansions, squares[1] + times * rounding * rounding];
        }
        let [expansions, rounding] = squares.map(f64::sqrt);
        Self { expansions, rounding }
    }

    /// After the rotations of two cells, or of one cell on both sides, were given covariances of this norm.
    pub(super) fn rotated(self, size: f64, is_diagonal: bool) -> Self {
        self.rounded(ROTATION_ROUNDINGS * size, is_diagonal)
    }

    /// Likewise after the mixings of two blocks.
    pub(super) fn mixed(self, size: f64, is_diagonal: bool) -> Self {
        self.rounded(MIXING_ROUNDINGS * size, is_diagonal)
    }

    /// Likewise after the rotations of two cells have been undone.
    pub(super) fn undone(self, size: f64) -> Self {
        Self { expansions: self.expansions + UNDOING_ERROR * size, ..self }
    }

    /// The power of two to which a pair with these errors may be rounded, so that it travels in fewer bytes. It has none without
    /// expansions. The errors of rounding do not count, since a second measure may find them far smaller than their bound.
    pub(super) fn step(self) -> Option<Step> {
        let most = NARROWING_SHARE * self.expansions / STEPS_IN_A_SQUARE;
        (1e-150..1e150).contains(&most).then(|| Step(libm::scalbn(1.0, libm::ilogb(most))))
    }

    /// After a pair has been rounded to any such step.
    pub(super) fn narrowed(self, step: Option<Step>) -> Self {
        Self { expansions: self.expansions + step.map_or(0.0, |it| STEPS_IN_A_SQUARE * it.0), ..self }
    }

    /// After the sill's part, which has this norm, has been added to a square. The sill, two totals, two products and the sum
    /// are rounded.
    pub fn with_sill(self, square: &Square, of_sill: f64) -> Self {
        let fresh =
            if of_sill > 0.0 { ROUNDOFF * (6.0 * of_sill + norm(square.as_flattened())) } else { 0.0 };
        Self { rounding: self.rounding + fresh, ..self }
    }

    /// On the diagonal, the fresh error is not symmetric, and a reader may mirror either triangle. That can raise its norm
    /// by the root of 2.
    fn rounded(self, roundoffs: f64, is_diagonal: bool) -> Self {
        let fresh = roundoffs * ROUNDOFF;
        Self { rounding: self.rounding + if is_diagonal { SQRT_2 * fresh } else { fresh }, ..self }
    }
}

/// A power of two.
#[derive(Clone, Copy)]
pub(super) struct Step(f64);

impl Step {
    /// Rounds each entry to the nearest multiple. A zero loses its sign.
    pub fn round(self, quad: &mut Quad) {
        let inverse = self.0.recip();
        tile::vectorized(
            #[inline(always)]
            || {
                for entry in quad.as_flattened_mut() {
                    *entry = (*entry * inverse).round_ties_even() * self.0 + 0.0;
                }
            },
        );
    }
}

/// The Euclidean norm of whole panels of numbers. It is added up in lanes, in one order on every CPU.
pub(super) fn norm(numbers: &[f64]) -> f64 {
    scaled_norm(numbers.as_chunks().0, |_, _| 1.0)
}

/// The same with each number times the `scale` of its column and its lane.
#[inline]
pub(super) fn scaled_norm(columns: &[[f64; PANEL]], scale: impl Fn(usize, usize) -> f64) -> f64 {
    tile::vectorized(
        #[inline(always)]
        || {
            let mut squares = [0.0f64; PANEL];
            for (column, lanes) in columns.iter().enumerate() {
                for lane in 0..PANEL {
                    squares[lane] += (lanes[lane] * scale(column, lane)).powi(2);
                }
            }
            // Or the compiler would take two lanes at a time, as the last sums do.
            let mut squares = std::hint::black_box(squares);
            for half in [8, 4, 2, 1] {
                (0..half).for_each(|lane| squares[lane] += squares[lane + half]);
            }
            squares[0].sqrt()
        },
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every entry lies half way between two multiples of the step, which is the worst case.
    #[test]
    fn rounding_a_pair_to_its_step_is_charged_in_full_and_adds_little() {
        for expansions in [1e-40, 3e-13, 1.0] {
            let errors = Errors { expansions, rounding: 7.0 };
            let step = errors.step().unwrap();
            let before: [Quad; PANEL] = bytemuck::cast(std::array::from_fn::<f64, 256, _>(|nth| {
                (1e6 * nth as f64 - 1e8 + 0.5) * step.0
            }));
            let mut after = before;
            after.iter_mut().for_each(|quad| step.round(quad));
            let [before, after] = [&before, &after].map(|it| it.as_flattened().as_flattened());
            let moved = norm(&Vec::from_iter(before.iter().zip(after).map(|(a, b)| a - b)));
            assert!(errors.narrowed(Some(step)) == Errors { expansions: expansions + moved, rounding: 7.0 });
            assert!((expansions / 64.0..=expansions / 32.0).contains(&moved));
        }
        assert!(Errors { expansions: 0.0, rounding: 1.0 }.step().is_none());
    }
}
