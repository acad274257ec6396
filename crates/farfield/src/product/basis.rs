//! The polynomials that an operator's moments are taken against.

use std::sync::LazyLock;

use itertools::izip;

use crate::MAX_ORDER;

/// A family of polynomials on `[-1, 1]`, none of which is above 1 in size there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Basis {
    /// These give the weights at nodes of any order. A table reads them only as a [coupling](super::coupling).
    Chebyshev,
    /// A table's convolution reads these. To get weights at nodes from them magnifies their rounding by up to 2.42 for each degree. That is
    /// harmless where the covariance's coefficients fall faster, until the weights themselves are swamped.
    Powers,
}

/// The most degrees, over all axes, at which [`Basis::Powers`] may give weights at nodes.
pub(super) const MOST_DEGREES: usize = 44;

/// Row `k` has the coefficients of the powers in `T_k`. These whole numbers are below 2^53, so they are exact.
pub(super) static CHEBYSHEV: LazyLock<[[f64; MAX_ORDER]; MAX_ORDER]> = LazyLock::new(|| {
    let mut rows = [[0.0; MAX_ORDER]; MAX_ORDER];
    (rows[0][0], rows[1][1]) = (1.0, 1.0);
    for (k, j) in itertools::iproduct!(2..MAX_ORDER, 0..MAX_ORDER) {
        rows[k][j] = j.checked_sub(1).map_or(0.0, |lower| 2.0 * rows[k - 1][lower]) - rows[k - 2][j];
    }
    rows
});

impl Basis {
    /// Writes the first polynomials at some places, a row for each.
    #[inline(always)]
    pub fn evaluate<const N: usize>(self, places: &[f64; N], rows: &mut [[f64; N]]) {
        let (count, mut rows) = (rows.len(), rows.iter_mut());
        self.visit(
            places,
            count,
            #[inline(always)]
            |terms| *rows.next().expect("they were counted") = *terms,
        );
    }

    /// Shows so many of them to `visit`, in order.
    #[inline(always)]
    pub fn visit<const N: usize>(self, places: &[f64; N], count: usize, mut visit: impl FnMut(&[f64; N])) {
        let (mut before, mut last) = (*places, [1.0; N]);
        for _ in 0..count {
            let row = last;
            visit(&row);
            for lane in 0..N {
                last[lane] = match self {
                    Self::Chebyshev => 2.0 * places[lane] * last[lane] - before[lane],
                    Self::Powers => places[lane] * last[lane],
                };
            }
            before = row;
            // Or the compiler would make vectors across the rows, which it would have to gather.
            std::hint::black_box(());
        }
    }

    /// Writes in row `k`, which must be zero, the coefficients of polynomial `k` of `shift + scale * x`.
    pub fn shift(self, (shift, scale): (f64, f64), rows: &mut [[f64; MAX_ORDER]]) {
        rows[0][0] = 1.0;
        tile::vectorized(
            #[inline(always)]
            || {
                // The last row, between margins. `2 x T_j` is `T_(j+1) + T_|j-1|`.
                let mut last = [0.0; MAX_ORDER + 2];
                for k in 1..rows.len() {
                    last[1..=MAX_ORDER].copy_from_slice(&rows[k - 1]);
                    let (half, before) = if k == 1 { (0.5, [0.0; MAX_ORDER]) } else { (1.0, rows[k - 2]) };
                    let (row, terms) = (&mut rows[k], last.array_windows());
                    if self == Self::Powers {
                        for (entry, [lower, same, _]) in row.iter_mut().zip(terms) {
                            *entry = flushed(shift * same + scale * lower);
                        }
                        continue;
                    }
                    for (entry, [lower, same, higher], before) in izip!(&mut *row, terms, before) {
                        *entry = half * (2.0 * shift * same + scale * (lower + higher)) - before;
                    }
                    row[1] += half * scale * last[1];
                }
            },
        );
    }
}

/// Subnormal numbers are slow. Beside a sum of about 1, a term so small is far below the rounding of the others.
#[inline(always)]
pub(super) fn flushed(number: f64) -> f64 {
    if number.abs() < 1e-90 { 0.0 } else { number }
}
