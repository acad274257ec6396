//! How far an information that is a mean over probes can be trusted.

use covariance::SmallFactor;

type Square = Vec<Vec<f64>>;

/// The [scatter](crate::Gradient::scatter) of the mean of `all` the probes' estimates, once that is `corrected`. It goes by the
/// parameters that `count`, less any that the matrix does not depend on. A singular information has none.
pub fn jackknife(
    all: &[Square],
    counts: impl Fn(usize) -> bool,
    corrected: impl Fn(Square) -> Square,
) -> f64 {
    let square = |entry: &dyn Fn(usize, usize) -> f64| -> Square {
        (0..all[0].len()).map(|r| (0..all[0].len()).map(|c| entry(r, c)).collect()).collect()
    };
    let (total, count) = (square(&|a, b| all.iter().map(|it| it[a][b]).sum()), all.len() as f64);
    let shown = Vec::from_iter((0..total.len()).filter(|&nth| counts(nth) && total[nth][nth] > 0.0));
    let order = shown.len();
    let logarithms_of_errors = |own: &Square| {
        let others = corrected(square(&|a, b| (total[a][b] - own[a][b]) / (count - 1.0)));
        let factor = SmallFactor::new(order, order, |a, b| others[shown[a]][shown[b]])?;
        let variance = |nth| factor.solve((0..order).map(|it| f64::from(it == nth)).collect())[nth];
        Some(Vec::from_iter((0..order).map(|nth| libm::log(variance(nth)) / 2.0)))
    };
    let Some(all) = all.iter().map(logarithms_of_errors).collect::<Option<Vec<_>>>() else { return 0.0 };
    let of_parameter = |nth: usize| {
        let mean = all.iter().map(|it| it[nth]).sum::<f64>() / count;
        (all.iter().map(|it| (it[nth] - mean).powi(2)).sum::<f64>() * (count - 1.0) / count).sqrt()
    };
    (0..order).map(of_parameter).fold(0.0, f64::max)
}
