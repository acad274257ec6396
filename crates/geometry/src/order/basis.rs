//! Rotations that split a cell's variables into smooth ones and details.

use tile::{BLANK, PANEL, QUAD, Square, dot};

use crate::sites::Bounds;

/// Enough monomials to put sixteen variables in order on a surface.
const DEGREE: i32 = 5;

/// A site's weight in each of the smooth variables of its cell.
pub(super) type Weights = [f64; QUAD];

/// The moments of a cell's variables: their products with each monomial. Higher powers count for less.
///
/// A cell of sites has a variable for each. Any other cell has the smooth variables of its four `children`,
/// given as the sites in each and their weights.
pub(super) fn moments(points: &[[f64; 3]], children: Option<(usize, &[Weights])>) -> Vec<[f64; PANEL]> {
    let bounds = Bounds::of(points.iter().copied());
    let (centre, radius) = (bounds.centre(), (bounds.diagonal() / 2.0).max(f64::MIN_POSITIVE));
    let highest = bounds.sides().map(|side| if side > 0.0 { DEGREE } else { 0 });
    let exponents = itertools::iproduct!(0..=highest[0], 0..=highest[1], 0..=highest[2]);
    let exponents: Vec<_> = exponents.filter(|(x, y, z)| x + y + z <= DEGREE).collect();
    let mut moments = vec![[0.0; PANEL]; exponents.len()];
    for (site, point) in points.iter().enumerate() {
        let [xs, ys, zs] = [0, 1, 2].map(|axis| {
            let (mut powers, offset) = ([1.0; DEGREE as usize + 1], (point[axis] - centre[axis]) / radius);
            (1..powers.len())
                .for_each(|power| powers[power] = powers[power - 1] * offset / (power as f64).sqrt());
            powers
        });
        for (moments, &(x, y, z)) in moments.iter_mut().zip(&exponents) {
            let monomial = xs[x as usize] * ys[y as usize] * zs[z as usize];
            match children {
                None => moments[site] = monomial,
                Some((each, weights)) => {
                    let sums = &mut moments.as_chunks_mut::<QUAD>().0[site / each];
                    sums.iter_mut().zip(weights[site]).for_each(|(sum, weight)| *sum += weight * monomial);
                }
            }
        }
    }
    moments
}

/// The orthogonal factor of the moments, by Householder's reflections with the largest column first. So its
/// first variables take up the low powers, and the rest do not see them.
pub(super) fn rotation(mut moments: Vec<[f64; PANEL]>) -> Square {
    let mut rotation = BLANK;
    (0..PANEL).for_each(|r| rotation[r][r] = 1.0);
    for k in 0..PANEL.min(moments.len()) {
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
            vector.iter_mut().zip(mirror).for_each(|(entry, mirror)| *entry -= along * mirror);
        }
    }
    polished(&rotation)
}

/// One step of Newton's towards the nearest orthogonal matrix. The log-determinant counts on its being 1 in size.
fn polished(rotation: &Square) -> Square {
    let excess: Square =
        std::array::from_fn(|a| std::array::from_fn(|b| dot(&rotation[a], &rotation[b]) - f64::from(a == b)));
    std::array::from_fn(|r| {
        let shares = excess[r].iter().zip(rotation);
        let change =
            shares.fold([0.0; PANEL], |sums, (share, row)| std::array::from_fn(|v| sums[v] + share * row[v]));
        std::array::from_fn(|v| rotation[r][v] - change[v] / 2.0)
    })
}
