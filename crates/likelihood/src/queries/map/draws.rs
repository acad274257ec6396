//! Two checks of conditional draws, whose simulation has no proved bound. See `journal/draws.md`.

use super::ESTIMATES;

/// Right draws fail the test of their spread with less than this chance, at all sites together.
const FALSE_ALARM: f64 = 1e-6;
/// The simulation's jitter and rounding may add this share of the field's variance, so no site is tested to less.
const JITTER: f64 = 1e-11;
/// A simulation is reported if it is more [unsettled](covariance::simulate::joint_draws) than this.
const UNSETTLED: f64 = 0.1;

/// For the targets' `rows`, which have `count` draws each, of a field with the variance `sill`.
pub(super) fn warnings(rows: &[f64], count: usize, sill: f64) -> impl Iterator<Item = String> + use<> {
    let unsettled = rows[ESTIMATES + count];
    let cut_short = (unsettled > UNSETTLED).then(|| {
        "the field is too smooth for the simulation behind the draws, which reached its limit of work. The spread of \
         the draws, and so a region's standard error, may be off by a percent or more. Means and variances are not affected"
            .into()
    });
    cut_short.into_iter().chain(wrong_spread(rows, count, sill))
}

/// Tests each site's draws against its variance, which was found without the simulation.
///
/// Their mean square over that variance is a chi-square over its degrees of freedom `k`. By Chernoff's bound that lies
/// beyond `r`, on either side of one, with a chance below `exp(-k (r - 1 - ln r) / 2)`.
fn wrong_spread(rows: &[f64], count: usize, sill: f64) -> Option<String> {
    let rows = rows.chunks(ESTIMATES + count + 1);
    let sites = rows.len();
    let limit = 2.0 * (2.0 * sites as f64 / FALSE_ALARM).ln() / count as f64;
    let surprise = |ratio: f64| ratio - 1.0 - ratio.ln();
    let failure = |(site, row): (usize, &[f64])| {
        let (&[mean, variance, _, variance_error], draws) = row[..ESTIMATES + count].split_first_chunk()?;
        let square = draws.iter().map(|draw| (draw - mean).powi(2)).sum::<f64>() / count as f64;
        // The draws' own variance may be less than the reported one by its bound. A large mean rounds them too.
        let rounding = JITTER * sill + (f64::EPSILON * mean).powi(2);
        let least = variance - variance_error - rounding;
        let is_too_wide = square > variance + rounding && surprise(square / (variance + rounding)) > limit;
        let is_too_narrow = square < least && surprise(square / least) > limit;
        (is_too_wide || is_too_narrow).then_some((site, square / variance))
    };
    let failures = Vec::from_iter(rows.enumerate().filter_map(failure));
    let (site, ratio) = failures.iter().max_by(|a, b| surprise(a.1).total_cmp(&surprise(b.1)))?;
    Some(format!(
        "at {} of {sites} new sites the draws do not have the spread that the variance says. At site {} their standard \
         deviation is {:.2} times the right one. Do not rely on the draws or on regions' standard errors there",
        failures.len(),
        site + 1,
        ratio.sqrt()
    ))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use rand_distr::StandardNormal;

    use super::*;

    #[test]
    fn one_wrong_site_in_a_thousand_is_reported_and_right_ones_are_not() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut found = |count: usize, factor: f64, unsettled: f64| {
            let mut rows = Vec::new();
            for site in 1..=1000 {
                rows.extend([5.0, 4.0, 0.0, 0.0]);
                let deviation = if site == 700 { 2.0 * factor } else { 2.0 };
                rows.extend((0..count).map(|_| 5.0 + deviation * random.sample::<f64, _>(StandardNormal)));
                rows.push(unsettled);
            }
            Vec::from_iter(warnings(&rows, count, 10.0)).join("\n")
        };
        assert!([1, 2, 30, 2000].into_iter().all(|count| found(count, 1.0, 0.01).is_empty()));
        for factor in [0.8, 1.2] {
            let text = found(2000, factor, 0.01);
            assert!(text.starts_with("at 1 of 1000") && text.contains("site 700"), "{text}");
        }
        assert!(found(30, 1.0, 0.5).contains("limit of work"));
    }
}
