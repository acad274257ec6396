//! Random effects in Vecchia's approximation.
//!
//! A level or a knot spans many blocks, so no block could be conditioned on it. Instead the indicators and loadings are whitened along with
//! the mean's terms, and the effects are then integrated out of the sums exactly.

use covariance::{BLOCKS, Blocks};
use itertools::{Itertools, iproduct};
use tile::{Cast, Dense, Original};

use super::sums::Sums;

/// The sums for the matrix with effects, from those whose first vectors are the effects' loadings. These come in `blocks`, each with its
/// variance. Some of the derivatives have their `places` kept for that of a block. Nothing if rounding has spoilt them.
///
/// Between the other parameters, the information stays that of a model that knows the effects, which is larger.
pub(super) fn integrated(
    sums: Sums,
    (blocks, variances): (Blocks, [f64; BLOCKS]),
    places: &[(usize, usize)],
) -> Option<Sums> {
    let (width, count) = (sums.gram.len().isqrt(), sums.derivatives.len());
    let deviations = blocks.each().map(|block| variances[block].sqrt()).collect_vec();
    let (levels, others) = (deviations.len(), width - deviations.len());
    let symmetric = |form: &[f64], r: usize, c: usize| form[r * width + c].midpoint(form[c * width + r]);
    let part = |form: &[f64], side: usize| cast(Dense::from_fn(side, side, |r, c| symmetric(form, r, c)));
    // With `Q` the inverse without effects and `T` their variances, this is `I + sqrt(T) Z'QZ sqrt(T)`.
    let mut factor = Dense::from_fn(levels, levels, |r, c| {
        f64::from(r == c) + deviations[r] * symmetric(&sums.gram, r, c) * deviations[c]
    });
    factor.cholesky().ok()?;
    let logdet = sums.logdet + (0..levels).map(|d| 2.0 * factor.get(d, d).ln()).sum::<f64>();
    let factor = cast(factor);
    // Multiplies each row by the inverse of that. The ladders of a survey need it only for a few.
    let reversed = cast(Dense::from_fn(levels, levels, |r, c| factor.get(levels - 1 - c, levels - 1 - r)));
    let solved = |mut rows: Dense| {
        for factor in [&factor, &reversed] {
            rows.solve_transposed(factor);
            rows = Dense::from_fn(rows.rows(), levels, |r, c| rows.get(r, levels - 1 - c));
        }
        rows
    };
    // The fitted effects of the vectors from the `first` on, in their own standard deviations.
    let fitted = |first: usize| {
        solved(Dense::from_fn(width - first, levels, |r, c| {
            symmetric(&sums.gram, first + r, c) * deviations[c]
        }))
    };
    // Those vectors less their fitted effects, as weights of all the vectors.
    let rest_of = |first: usize, fitted: &Dense| {
        cast(Dense::from_fn(width - first, width, |r, c| {
            f64::from(c == first + r) - if c < levels { deviations[c] * fitted.get(r, c) } else { 0.0 }
        }))
    };
    let (effects, gram) = (fitted(levels), part(&sums.gram, width));
    let (rest, effects) = (rest_of(levels, &effects), cast(effects));
    let among_rest = |form: &Cast| listed(&times(&rest, &times(&rest, form)));
    let (mut derivatives, mut information) = (Vec::new(), sums.information);
    if count > 0 {
        let inverse = solved(Dense::from_fn(levels, levels, |r, c| f64::from(r == c)));
        let of_effects =
            cast(Dense::from_fn(levels, levels, |r, c| deviations[r] * inverse.get(r, c) * deviations[c]));
        // Its row for a vector `v` has the weights of `inv(Q) P v`, where `P` is the inverse with effects. So this is `v'Pv`.
        let shrunk = rest_of(0, &fitted(0));
        let precision = times(&shrunk, &gram);
        let among_levels = Vec::from_iter(sums.derivatives.iter().map(|(_, form)| part(form, levels)));
        for ((trace, form), own) in sums.derivatives.iter().zip(&among_levels) {
            derivatives.push((trace - of_effects.inner_product(own), among_rest(&part(form, width))));
        }
        for &(place, block) in places {
            let own = blocks.range(block);
            let of_own = |rows: usize, entry: &dyn Fn(usize, usize) -> f64| {
                let within = |r, c| if c < own.len() { entry(own.start + c, r) } else { 0.0 };
                cast(Dense::from_fn(rows, own.len().max(1), within))
            };
            let weights = of_own(levels, &|effect, r| shrunk.get(effect, r));
            let squared = times(&weights, &weights);
            for (other, form) in among_levels.iter().enumerate() {
                let entry = match places.iter().find(|it| it.0 == other) {
                    Some(&(_, its)) => iproduct!(own.clone(), blocks.range(its))
                        .map(|(a, b)| precision.get(a, b) * precision.get(b, a))
                        .sum(),
                    None => squared.inner_product(form),
                };
                (information[place * count + other], information[other * count + place]) =
                    (entry / 2.0, entry / 2.0);
            }
            let totals = of_own(others, &|effect, r| precision.get(levels + r, effect));
            derivatives[place] = (own.map(|d| precision.get(d, d)).sum(), listed(&times(&totals, &totals)));
        }
    }
    // The fitted effects count too, by their own density.
    let gram =
        among_rest(&gram).into_iter().zip(listed(&times(&effects, &effects))).map(|(rest, own)| rest + own);
    Some(Sums {
        logdet,
        gram: gram.collect(),
        derivatives,
        information,
        jacobian: sums.jacobian,
        vectors: Vec::from_iter(0..others),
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
