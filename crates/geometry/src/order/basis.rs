//! Rotations that split variables into smooth ones and details.
//!
//! Each lane of a vector does the sums of one column, in a fixed order and with no fused product. So the bits are the
//! same on every CPU.

use tile::PANEL;

use super::Preferred;
use crate::sites::Bounds;

/// A site's weight in each variable of its cell.
pub(super) type Weights = [f64; PANEL];

/// Enough monomials to put the 32 variables of a mixing in order on a surface.
pub(super) const MOST_DEGREE: usize = 7;
/// Offsets are measured in this many radii of the cell. What the sites see of a distant field is a series in their
/// offsets over its distance, so a low power matters more than a high one, even along a thin axis.
const RADII: f64 = 2.0;
/// The degrees that the smooth variables have room for count this many times more for each step down. A detail that
/// saw the slope across a thin layer would depend on all of the layer.
const LOW_DEGREES_FIRST: f64 = 64.0;
/// [`Preferred`] functions count this many times, which is far more than any monomial does.
const PREFERENCE: f64 = (1 << 30) as f64;

/// Columns that are worked on together.
const LANES: usize = 8;

type Lanes = [f64; LANES];

/// Columns of `N` rows, a few side by side.
pub(super) struct Columns<const N: usize> {
    /// Zeros fill the last.
    groups: Vec<[Lanes; N]>,
    count: usize,
}

impl<const N: usize> Columns<N> {
    /// This many columns of zeros.
    pub fn zeros(count: usize) -> Self {
        Self { groups: vec![[[0.0; LANES]; N]; count.div_ceil(LANES)], count }
    }

    fn push(&mut self, column: [f64; N]) {
        self.groups.resize((self.count + 1).div_ceil(LANES), [[0.0; LANES]; N]);
        for (row, entry) in self.groups[self.count / LANES].iter_mut().zip(column) {
            row[self.count % LANES] = entry;
        }
        self.count += 1;
    }

    /// Takes out a column, and puts the last in its place.
    #[inline(always)]
    fn swap_remove(&mut self, nth: usize) -> [f64; N] {
        self.count -= 1;
        let (last, mut column) = (self.count, [0.0; N]);
        for (r, entry) in column.iter_mut().enumerate() {
            *entry = self.groups[nth / LANES][r][nth % LANES];
            self.groups[nth / LANES][r][nth % LANES] = self.groups[last / LANES][r][last % LANES];
            self.groups[last / LANES][r][last % LANES] = 0.0;
        }
        self.groups.truncate(last.div_ceil(LANES));
        column
    }
}

#[inline(always)]
fn add_multiple<const M: usize>(sums: &mut [f64; M], factor: f64, lanes: &[f64; M]) {
    for lane in 0..M {
        sums[lane] += factor * lanes[lane];
    }
}

/// Stops the compiler from making vectors across the rows of a loop, which it would have to gather.
#[inline(always)]
fn keep_rows_apart() {
    std::hint::black_box(());
}

/// The moments of `N` variables: their products with each monomial up to a degree, and with any `preferred` functions.
/// Higher powers count for less.
///
/// Variables `first..first + W` have these weights at a site, where `weights(site)` gives `first`. Others have none.
pub(super) fn moments<const N: usize, const W: usize>(
    points: &[[f64; 3]],
    degree: usize,
    preferred: &[Preferred],
    weights: impl Fn(usize) -> (usize, [f64; W]),
) -> Columns<N> {
    let bounds = Bounds::of(points.iter().copied());
    let (centre, unit) = (bounds.centre(), (RADII * bounds.diagonal() / 2.0).max(f64::MIN_POSITIVE));
    let highest = bounds.sides().map(|side| if side > 0.0 { degree } else { 0 });
    let exponents = itertools::iproduct!(0..=highest[0], 0..=highest[1], 0..=highest[2]);
    let exponents: Vec<_> = exponents.filter(|(x, y, z)| x + y + z <= degree).collect();
    let steps: [f64; MOST_DEGREE + 1] = std::array::from_fn(|power| (power as f64).sqrt().recip());
    let mut moments = Columns::<N>::zeros(exponents.len());
    // For a few sites at a time, the monomials of each.
    let mut monomials = vec![[[0.0; LANES]; LANES]; moments.groups.len()];
    tile::vectorized(
        #[inline(always)]
        || {
            for (nth, points) in points.chunks(LANES).enumerate() {
                let mut powers = [[[1.0; LANES]; MOST_DEGREE + 1]; 3];
                for (axis, powers) in powers.iter_mut().enumerate() {
                    let mut offsets = [0.0; LANES];
                    for (offset, point) in offsets.iter_mut().zip(points) {
                        *offset = point[axis] - centre[axis];
                    }
                    for offset in &mut offsets {
                        *offset /= unit;
                    }
                    for power in 1..=highest[axis] {
                        for lane in 0..LANES {
                            powers[power][lane] = powers[power - 1][lane] * (offsets[lane] * steps[power]);
                        }
                    }
                }
                for (at, &(x, y, z)) in exponents.iter().enumerate() {
                    let (xs, ys, zs) = (&powers[0][x], &powers[1][y], &powers[2][z]);
                    for (site, monomials) in monomials[at / LANES].iter_mut().enumerate() {
                        monomials[at % LANES] = xs[site] * ys[site] * zs[site];
                    }
                }
                for site in 0..points.len() {
                    let (first, weights) = weights(nth * LANES + site);
                    for (group, monomials) in moments.groups.iter_mut().zip(&monomials) {
                        let lanes = monomials[site];
                        for (sums, &weight) in group[first..][..W].iter_mut().zip(&weights) {
                            add_multiple(sums, weight, &lanes);
                            keep_rows_apart();
                        }
                    }
                }
            }
        },
    );
    let low = if N == PANEL { 1 } else { 2 };
    for (at, &(x, y, z)) in exponents.iter().enumerate().filter(|(_, (x, y, z))| x + y + z <= low) {
        let factor: f64 = (x + y + z..=low).map(|_| LOW_DEGREES_FIRST).product();
        moments.groups[at / LANES].iter_mut().for_each(|lanes| lanes[at % LANES] *= factor);
    }
    let mut columns = vec![[0.0; N]; preferred.first().map_or(0, |functions| functions.len())];
    for (site, functions) in preferred.iter().enumerate() {
        let (first, weights) = weights(site);
        for (column, function) in columns.iter_mut().zip(functions) {
            add_multiple(
                column[first..].first_chunk_mut().expect("they fit"),
                PREFERENCE * function,
                &weights,
            );
        }
    }
    columns.into_iter().for_each(|column| moments.push(column));
    moments
}

/// The orthogonal factor of the moments, by Householder's reflections with the largest column first. So its
/// first variables take up the low powers, and the rest do not see them.
pub(super) fn rotation<const N: usize>(mut moments: Columns<N>) -> [[f64; N]; N] {
    // Each column is a row of the rotation.
    let mut rows = Columns::<N>::zeros(N);
    (0..N).for_each(|r| rows.groups[r / LANES][r][r % LANES] = 1.0);
    tile::vectorized(
        #[inline(always)]
        || {
            for k in 0..N.min(moments.count) {
                let (largest, square) = largest(&moments, k);
                if square < 1e-24 {
                    break;
                }
                let mut mirror = moments.swap_remove(largest);
                mirror[k] += square.sqrt().copysign(mirror[k]);
                let scale = 2.0 / tile::dot(&mirror[k..], &mirror[k..]);
                for groups in [&mut moments.groups, &mut rows.groups] {
                    for group in groups {
                        reflect(&mut group[k..], &mirror[k..], scale);
                    }
                }
            }
            polished(&rows)
        },
    )
}

/// The last of the columns that are longest from row `k` on, and that length squared.
#[inline(always)]
fn largest<const N: usize>(columns: &Columns<N>, k: usize) -> (usize, f64) {
    let mut largest = (0, 0.0);
    for (nth, group) in columns.groups.iter().enumerate() {
        let mut squares = [0.0; LANES];
        for row in &group[k..] {
            for lane in 0..LANES {
                squares[lane] += row[lane] * row[lane];
            }
        }
        // Or the compiler would take the lanes apart in the loop above.
        for (lane, square) in std::hint::black_box(squares).into_iter().enumerate() {
            largest =
                std::hint::select_unpredictable(square >= largest.1, (nth * LANES + lane, square), largest);
        }
    }
    largest
}

#[inline(always)]
fn reflect(rows: &mut [Lanes], mirror: &[f64], scale: f64) {
    let mut along = [0.0; LANES];
    for (row, &entry) in rows.iter().zip(mirror) {
        add_multiple(&mut along, entry, row);
    }
    for along in &mut along {
        *along *= scale;
    }
    for (row, &entry) in rows.iter_mut().zip(mirror) {
        add_multiple(row, -entry, &along);
        keep_rows_apart();
    }
}

/// One step of Newton's towards the nearest orthogonal matrix. The log-determinant counts on its being 1 in size.
#[inline(always)]
fn polished<const N: usize>(rows: &Columns<N>) -> [[f64; N]; N] {
    let (mut rotation, mut transposed) = ([[0.0; N]; N], [[0.0; N]; N]);
    for (r, row) in rotation.iter_mut().enumerate() {
        for (v, entry) in row.iter_mut().enumerate() {
            *entry = rows.groups[r / LANES][v][r % LANES];
            transposed[v][r] = *entry;
        }
    }
    let mut polished = rotation;
    for (r, row) in polished.iter_mut().enumerate() {
        let mut excess: [f64; N] = combined(row, &transposed);
        excess[r] -= 1.0;
        add_multiple(row, -0.5, &combined::<N, N>(&excess, &rotation));
    }
    polished
}

/// The first `M` entries of a combination of rows.
#[inline(always)]
pub(super) fn combined<const M: usize, const N: usize>(weights: &[f64], rows: &[[f64; N]]) -> [f64; M] {
    let mut sums = [0.0; M];
    for (&weight, row) in weights.iter().zip(rows) {
        add_multiple(&mut sums, weight, row.first_chunk().expect("a row is long enough"));
    }
    sums
}
