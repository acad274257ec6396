//! Random effects in Vecchia's approximation.
//!
//! A level spans many blocks, so no block could be conditioned on it. Instead the levels' indicators are whitened along with
//! the mean's terms, and the effects are then integrated out of the sums exactly.

use itertools::iproduct;
use tile::{Cast, Dense, Original};

use super::sums::Sums;

/// The sums for the matrix with effects of this `variance`, from those whose first vectors are the indicators of so many `levels`.
/// One of the derivatives may have its `place` kept for that variance. Nothing if rounding has spoilt them.
///
/// Between the other parameters, the information stays that of a model that knows the effects, which is larger.
pub(super) fn integrated(sums: Sums, levels: usize, variance: f64, place: Option<usize>) -> Option<Sums> {
    let (width, count) = (sums.gram.len().isqrt(), sums.derivatives.len());
    let part = |form: &[f64], rows: usize, columns: usize| {
        cast(Dense::from_fn(rows, columns, |r, c| form[r * width + c].midpoint(form[c * width + r])))
    };
    let (among_levels, with_levels) = (part(&sums.gram, levels, levels), part(&sums.gram, width, levels));
    let mut factor =
        Dense::from_fn(levels, levels, |r, c| f64::from(r == c) + variance * among_levels.get(r, c));
    factor.cholesky().ok()?;
    let logdet = sums.logdet + (0..levels).map(|d| 2.0 * factor.get(d, d).ln()).sum::<f64>();
    let mut root = Dense::from_fn(levels, levels, |r, c| f64::from(r == c));
    root.solve_transposed(&cast(factor));
    let root = cast(root);
    // This is `inv(I + variance Z'QZ)`, where `Q` is the inverse without effects. It turns `Z'Qv` into the same with them.
    let shrinkage = times(&root, &root);
    let totals = times(&with_levels, &shrinkage);
    let totals = cast(Dense::from_fn(width - levels, levels, |r, c| totals.get(levels + r, c)));
    // Each other vector less its fitted effects, as weights of all the vectors.
    let rest = cast(Dense::from_fn(width - levels, width, |r, c| match c < levels {
        true => -variance * totals.get(r, c),
        false => f64::from(c == levels + r),
    }));
    let among_rest = |form: &[f64]| listed(&times(&rest, &times(&rest, &part(form, width, width))));
    let among_totals = listed(&times(&totals, &totals));

    let of_derivative = |(trace, form): &(f64, Vec<f64>)| {
        (trace - variance * shrinkage.inner_product(&part(form, levels, levels)), among_rest(form))
    };
    let (mut derivatives, mut information) =
        (Vec::from_iter(sums.derivatives.iter().map(of_derivative)), sums.information);
    if let Some(place) = place {
        let (squared, precision) = (times(&shrinkage, &shrinkage), times(&among_levels, &shrinkage));
        for (other, (_, form)) in sums.derivatives.iter().enumerate() {
            let entry = squared.inner_product(&part(form, levels, levels)) / 2.0;
            (information[place * count + other], information[other * count + place]) = (entry, entry);
        }
        information[place * count + place] = precision.inner_product(&precision) / 2.0;
        derivatives[place] = (among_levels.inner_product(&shrinkage), among_totals.clone());
    }
    // The fitted effects count too, by their own density.
    let gram = among_rest(&sums.gram).into_iter().zip(among_totals).map(|(rest, own)| rest + variance * own);
    Some(Sums {
        logdet,
        gram: gram.collect(),
        derivatives,
        information,
        jacobian: sums.jacobian,
        vectors: Vec::from_iter(0..width - levels),
    })
}

fn cast(matrix: Dense) -> Cast {
    Original::verbatim(matrix).whole().clone()
}

/// `a b'`.
fn times(a: &Cast, b: &Cast) -> Cast {
    cast(Dense::product_transposed(a, b))
}

/// Row by row.
fn listed(matrix: &Cast) -> Vec<f64> {
    iproduct!(0..matrix.rows(), 0..matrix.cols()).map(|(r, c)| matrix.get(r, c)).collect()
}
