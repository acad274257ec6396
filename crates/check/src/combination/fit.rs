//! Least squares on columns that are nearly dependent. No bound relies on it, but it has the same bits on every CPU.

/// The weights are made again this many times.
const ROUNDS: usize = 12;
/// A coefficient below this is charged as if it were this large.
const SMALL: f64 = 0.02;

/// With four sums side by side, in a fixed order.
fn dot(a: &[f64], b: &[f64]) -> f64 {
    let ((a, rest_of_a), (b, rest_of_b), mut sums) = (a.as_chunks::<4>(), b.as_chunks::<4>(), [0.0; 4]);
    for (a, b) in a.iter().zip(b) {
        sums = std::array::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
    }
    sums.iter().sum::<f64>() + rest_of_a.iter().zip(rest_of_b).map(|(a, b)| a * b).sum::<f64>()
}

/// Takes from each column its parts along what is left of those before it, and returns their factors. One that has less than this
/// `share` of its length left is not used.
pub(super) fn orthogonalize(mut columns: Vec<Vec<f64>>, share: f64) -> Vec<Vec<f64>> {
    let least = Vec::from_iter(columns.iter().map(|column| share * share * dot(column, column)));
    let mut factors = vec![Vec::new(); columns.len()];
    for (nth, least) in least.into_iter().enumerate() {
        let (own, later) = columns[nth..].split_first_mut().expect("it is a column");
        let square = dot(own, own);
        for (column, factors) in later.iter_mut().zip(&mut factors[nth + 1..]) {
            let factor = if square > least { dot(own, column) / square } else { 0.0 };
            column.iter_mut().zip(&*own).for_each(|(entry, own)| *entry -= factor * own);
            factors.push(factor);
        }
    }
    factors
}

/// Coefficients `c` for which `|columns * c - wanted|_1 + price * |c|_1` is nearly least. The price must be positive.
pub(super) fn least_sizes(columns: &[Vec<f64>], wanted: &[f64], price: f64) -> Vec<f64> {
    let (count, negligible) = (columns.len(), SMALL * price / wanted.len() as f64);
    let total: f64 = wanted.iter().map(|it| it.abs()).sum();
    // The first guess is that the errors add up to the price, and are spread as the root of what is wanted.
    let mut errors = Vec::from_iter(wanted.iter().map(|it| price * (it.abs() / total).sqrt()));
    let mut coefficients = vec![1.0_f64; count];
    for _ in 0..ROUNDS {
        let weights = Vec::from_iter(errors.iter().map(|error| (error.abs() + negligible).sqrt().recip()));
        let weighted = |(nth, column): (usize, &[f64])| {
            let charge = |(other, it): (usize, &f64)| match other == nth {
                true => (price / (it.abs() + SMALL)).sqrt(),
                false => 0.0,
            };
            let rows = column.iter().zip(&weights).map(|(entry, weight)| entry * weight);
            Vec::from_iter(rows.chain(coefficients.iter().enumerate().map(charge)))
        };
        let all = columns.iter().map(Vec::as_slice).chain([wanted]).enumerate().map(weighted);
        let mut factors = orthogonalize(all.collect(), 0.0);
        coefficients = factors.pop().expect("the last column is the wanted one");
        errors.copy_from_slice(wanted);
        for nth in (0..count).rev() {
            let own = coefficients[nth];
            coefficients.iter_mut().zip(&factors[nth]).for_each(|(it, factor)| *it -= own * factor);
            errors.iter_mut().zip(&columns[nth]).for_each(|(error, entry)| *error -= own * entry);
        }
    }
    coefficients
}
