//! Conditional draws from the targets' rows, and a check of them, since their simulation has no proved bound. See
//! `journal/decisions/draws.md`.

use covariance::simulate::spare_normals;
use itertools::{Itertools, izip};

use super::ties::{TIES, Tie};
use super::{ESTIMATES, Mapping};

/// Right draws fail the test of their spread with less than this chance, at all sites together.
const FALSE_ALARM: f64 = 1e-6;
/// The simulation's jitter and rounding may add this share of the field's variance, so no site is tested to less.
const JITTER: f64 = 1e-11;

/// What follows the estimates in a target's row, if there are draws. It is in the units of the scaled matrix.
pub(super) struct Drawn<'a> {
    pub ties: &'a [Tie],
    /// One for each draw.
    pub innovations: &'a [f64],
    /// About the mean's coefficients: at most one for each term.
    pub doubts: &'a [f64],
}

impl Drawn<'_> {
    /// How many numbers it takes, for so many draws and terms of the mean.
    pub fn numbers(count: usize, terms: usize) -> usize {
        if count > 0 { 2 * TIES + count + terms } else { 0 }
    }

    pub fn write(&self, mapping: &Mapping, rows: &mut Vec<f64>) {
        let start = rows.len();
        rows.extend(self.ties.iter().flat_map(|&(target, weight)| [target.into(), weight]));
        rows.resize(start + 2 * TIES, 0.0);
        rows.extend(self.innovations.iter().chain(self.doubts));
        rows.resize(start + mapping.columns() - ESTIMATES, 0.0);
    }
}

/// The draws and their warnings, from the `rows` of all targets. Each takes those of the target that is its `source`.
pub(super) fn assemble(mapping: &Mapping, rows: &[f64], sources: &[usize]) -> (Vec<f64>, Vec<String>) {
    let (Mapping { setup, targets, draws, .. }, count) = (mapping, mapping.draws.count);
    let rows = Vec::from_iter(rows.chunks(mapping.columns()).take(sources.len()));
    let parts = |site: usize| {
        let (ties, rest) = rows[site][ESTIMATES..].split_at(2 * TIES);
        (ties.as_chunks().0, rest.split_at(count))
    };
    let (mut all, mut errors) = (vec![0.0; rows.len() * count], vec![0.0; count]);
    for site in mapping.sequence().order().iter().map(|&target| targets.rows[target as usize] as usize) {
        let (ties, (innovations, _)) = parts(site);
        errors.copy_from_slice(innovations);
        for &[earlier, weight] in ties.iter().filter(|[_, weight]| *weight != 0.0) {
            let earlier = &all[targets.rows[earlier as usize] as usize * count..];
            izip!(&mut errors, earlier).for_each(|(sum, error)| *sum += weight * error);
        }
        all[site * count..][..count].copy_from_slice(&errors);
    }
    let mut spare = spare_normals((count, draws.seed));
    let normals = Vec::from_iter(spare.by_ref().take(setup.design.regressors()));
    add_unseen_effects(mapping, spare, &mut all);
    for (site, errors) in all.chunks_mut(count).enumerate() {
        let (_, (_, doubts)) = parts(site);
        for (doubt, normals) in izip!(doubts, &normals) {
            izip!(&mut *errors, normals).for_each(|(sum, normal)| *sum += doubt * normal);
        }
        errors.iter_mut().for_each(|error| *error = rows[site][0] + *error * setup.unit());
    }
    let sill = mapping.sill() * setup.unit().powi(2);
    let warnings = Vec::from_iter(wrong_spread(&rows, &all, sill));
    for (site, source) in sources.iter().enumerate() {
        all.copy_within(source * count..(source + 1) * count, site * count);
    }
    (all, warnings)
}

/// Adds to the draws at the sites of each effect that the data lacks one list of `normals`, scaled to be that effect.
fn add_unseen_effects(mapping: &Mapping, normals: impl Iterator<Item = Vec<f64>>, all: &mut [f64]) {
    let (Mapping { setup, new, .. }, count) = (mapping, mapping.draws.count);
    let of_site = |site| {
        let own = new.iter().flat_map(move |new| new.unseen(setup, site));
        own.map(move |(effect, variance, loading)| (effect, site, variance.sqrt() * loading))
    };
    let unseen = (0..all.len() / count).flat_map(of_site).sorted_by_key(|it| it.0).collect_vec();
    for (sites, normals) in unseen.chunk_by(|a, b| a.0 == b.0).zip(normals) {
        for &(_, site, deviation) in sites {
            izip!(&mut all[site * count..], &normals).for_each(|(sum, normal)| *sum += deviation * normal);
        }
    }
}

/// Tests each site's draws against its variance, which was found without the simulation.
///
/// Their mean square over that variance is a chi-square over its degrees of freedom `k`. By Chernoff's bound that lies
/// beyond `r`, on either side of one, with a chance below `exp(-k (r - 1 - ln r) / 2)`.
fn wrong_spread(rows: &[&[f64]], draws: &[f64], sill: f64) -> Option<String> {
    let (sites, count) = (rows.len(), draws.len() / rows.len());
    let limit = 2.0 * (2.0 * sites as f64 / FALSE_ALARM).ln() / count as f64;
    let surprise = |ratio: f64| ratio - 1.0 - ratio.ln();
    let failure = |(site, draws): (usize, &[f64])| {
        let &[mean, variance, _, variance_error] = rows[site].first_chunk()?;
        let square = draws.iter().map(|draw| (draw - mean).powi(2)).sum::<f64>() / count as f64;
        // The draws' own variance may be less than the reported one by its bound. A large mean rounds them too.
        let rounding = JITTER * sill + (f64::EPSILON * mean).powi(2);
        let least = variance - variance_error - rounding;
        let is_too_wide = square > variance + rounding && surprise(square / (variance + rounding)) > limit;
        let is_too_narrow = square < least && surprise(square / least) > limit;
        (is_too_wide || is_too_narrow).then_some((site, square / variance))
    };
    let failures = Vec::from_iter(draws.chunks(count).enumerate().filter_map(failure));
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
        let mut found = |count: usize, factor: f64| {
            let (rows, mut draws) = ([&[5.0, 4.0, 0.0, 0.0][..]; 1000], Vec::new());
            for site in 1..=1000 {
                let deviation = if site == 700 { 2.0 * factor } else { 2.0 };
                draws.extend((0..count).map(|_| 5.0 + deviation * random.sample::<f64, _>(StandardNormal)));
            }
            wrong_spread(&rows, &draws, 10.0).unwrap_or_default()
        };
        assert!([1, 2, 30, 2000].into_iter().all(|count| found(count, 1.0).is_empty()));
        for factor in [0.8, 1.2] {
            let text = found(2000, factor);
            assert!(text.starts_with("at 1 of 1000") && text.contains("site 700"), "{text}");
        }
    }
}
