//! Rotations that split variables into smooth ones and details.

use tile::{PANEL, dot};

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

/// The moments of `N` variables: their products with each monomial up to a degree. Higher powers count for less.
///
/// Variables `first..first + W` have these weights at a site, where `weights(site)` gives `first`. Others have none.
pub(super) fn moments<const N: usize, const W: usize>(
    points: &[[f64; 3]],
    degree: usize,
    weights: impl Fn(usize) -> (usize, [f64; W]),
) -> Vec<[f64; N]> {
    let bounds = Bounds::of(points.iter().copied());
    let (centre, unit) = (bounds.centre(), (RADII * bounds.diagonal() / 2.0).max(f64::MIN_POSITIVE));
    let highest = bounds.sides().map(|side| if side > 0.0 { degree } else { 0 });
    let exponents = itertools::iproduct!(0..=highest[0], 0..=highest[1], 0..=highest[2]);
    let exponents: Vec<_> = exponents.filter(|(x, y, z)| x + y + z <= degree).collect();
    let steps: [f64; MOST_DEGREE + 1] = std::array::from_fn(|power| (power as f64).sqrt().recip());
    let mut moments = vec![[0.0; N]; exponents.len()];
    for (site, point) in points.iter().enumerate() {
        let [xs, ys, zs] = [0, 1, 2].map(|axis| {
            let (mut powers, offset) = ([1.0; MOST_DEGREE + 1], (point[axis] - centre[axis]) / unit);
            (1..=degree).for_each(|power| powers[power] = powers[power - 1] * (offset * steps[power]));
            powers
        });
        let (first, weights) = weights(site);
        for (moments, &(x, y, z)) in moments.iter_mut().zip(&exponents) {
            let monomial = xs[x] * ys[y] * zs[z];
            moments[first..][..W].iter_mut().zip(weights).for_each(|(sum, weight)| *sum += weight * monomial);
        }
    }
    let low = if N == PANEL { 1 } else { 2 };
    for (moments, &(x, y, z)) in moments.iter_mut().zip(&exponents) {
        let factor: f64 = (x + y + z..=low).map(|_| LOW_DEGREES_FIRST).product();
        moments.iter_mut().for_each(|moment| *moment *= factor);
    }
    moments
}

/// The orthogonal factor of the moments, by Householder's reflections with the largest column first. So its
/// first variables take up the low powers, and the rest do not see them.
pub(super) fn rotation<const N: usize>(mut moments: Vec<[f64; N]>) -> [[f64; N]; N] {
    let mut rotation = [[0.0; N]; N];
    (0..N).for_each(|r| rotation[r][r] = 1.0);
    for k in 0..N.min(moments.len()) {
        let squares = moments.iter().map(|column| dot(&column[k..], &column[k..]));
        let (largest, square) =
            squares.enumerate().max_by(|a, b| a.1.total_cmp(&b.1)).expect("there is a column");
        if square < 1e-24 {
            break;
        }
        let mut mirror = moments.swap_remove(largest);
        mirror[..k].fill(0.0);
        mirror[k] += square.sqrt().copysign(mirror[k]);
        let scale = 2.0 / dot(&mirror, &mirror);
        for vector in moments.iter_mut().chain(&mut rotation) {
            let along = scale * dot(&mirror[k..], &vector[k..]);
            vector.iter_mut().zip(&mirror).for_each(|(entry, mirror)| *entry -= along * mirror);
        }
    }
    polished(&rotation)
}

/// One step of Newton's towards the nearest orthogonal matrix. The log-determinant counts on its being 1 in size.
fn polished<const N: usize>(rotation: &[[f64; N]; N]) -> [[f64; N]; N] {
    std::array::from_fn(|r| {
        let mut change = [0.0; N];
        for (other, row) in rotation.iter().enumerate() {
            let excess = dot(&rotation[r], row) - f64::from(r == other);
            change.iter_mut().zip(row).for_each(|(sum, entry)| *sum += excess * entry);
        }
        std::array::from_fn(|v| rotation[r][v] - change[v] / 2.0)
    })
}
