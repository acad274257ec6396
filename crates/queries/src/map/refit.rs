//! The mean's coefficients and any effects, fitted again without one site, and the predictions of that site's rows (Lemma 32).
//!
//! Without a site, the Gram matrix of the data's vectors loses `x e'` for each of its stations. There `x` is the station's
//! entries of the solutions, and `e` the errors of its [kriging](Kriged) from the other sites.

use check::Checked;
use covariance::SmallFactor;
use itertools::{Itertools, izip};
use tile::{Dense, Original, Strided, add_matrix_product, dot};

use super::whole_sites::{Kriged, WholeSites};
use super::{Mapping, lone};
use crate::Prediction;
use crate::loose::TOLERANCE;

/// The other sites do not determine a coefficient if they leave less than this share of its term's square.
const UNDETERMINED: f64 = 1e-9;

/// What all sites share.
struct Refit<'a> {
    mapping: &'a Mapping,
    checked: &'a Checked,
    /// A [`Kriged`] row for each station.
    kriged: &'a [f64],
    /// Of each of the data's rows.
    noises: Vec<f64>,
    /// How many rows each level of the effects has.
    level_sizes: Vec<f64>,
    /// The plain Gram matrix of the mean's terms, over all rows.
    squares: Vec<f64>,
}

/// Each row's measurement, from the other sites. Nothing unless all are numbers.
pub(super) fn prediction(
    mapping: &Mapping,
    sites: &WholeSites,
    kriged: &[f64],
    checked: &Checked,
) -> Option<Prediction> {
    let (setup, rows) = (&mapping.setup, mapping.values.len());
    let (indicators, terms) =
        setup.design.vectors()[1..mapping.fitted_vectors()].split_at(setup.effects.levels);
    let refit = Refit {
        noises: lone::noises(mapping),
        level_sizes: indicators[setup.effects.blocks.range(0)]
            .iter()
            .map(|indicator| indicator.iter().sum())
            .collect(),
        squares: terms.iter().cartesian_product(terms).map(|(a, b)| dot(a, &**b)).collect(),
        mapping,
        checked,
        kriged,
    };
    let mut all = Prediction {
        mean: (0..rows).map(|row| mapping.value(row)[0]).collect(),
        variance: vec![f64::INFINITY; rows],
        is_unbounded: true,
        ..Prediction::default()
    };
    sites.each().for_each(|stations| refit.predict(stations, &mut all));
    let is_loose = |&(row, station): &(u32, u32)| {
        let unit = setup.unit() * setup.design.scale_of(row as usize);
        refit.kriged(station).excess * unit.powi(2) > TOLERANCE * all.variance[row as usize]
    };
    let loose = sites.each().flat_map(|stations| refit.rows(stations)).filter(is_loose).count();
    all.warnings.extend((loose > 0).then(|| {
        format!(
            "with their sites left out, the variances of {loose} of {rows} rows may be more than {}% too large, and their \
             means are less exact too; to be sure of the scores, hold out the sites in folds",
            100.0 * TOLERANCE
        )
    }));
    izip!(&all.mean, &all.variance)
        .all(|(mean, variance)| mean.is_finite() && !variance.is_nan())
        .then_some(all)
}

impl Refit<'_> {
    fn kriged(&self, station: u32) -> Kriged<'_> {
        let columns = self.mapping.columns();
        Kriged::read(&self.kriged[station as usize * columns..][..columns])
    }

    /// The rows of some stations, each with its station.
    fn rows(&self, stations: &[u32]) -> Vec<(u32, u32)> {
        let Some(merged) = &self.mapping.setup.merged else {
            return stations.iter().map(|&it| (it, it)).collect();
        };
        stations
            .iter()
            .flat_map(|&it| merged.stations.rows(it as usize).iter().map(move |&row| (row, it)))
            .collect()
    }

    /// An entry of one of the data's vectors, on the rows and in the units of the scaled matrix.
    fn entry(&self, vector: usize, row: u32) -> f64 {
        let entry = self.mapping.setup.design.vectors()[vector][row as usize];
        if vector == 0 { entry / self.mapping.setup.unit() } else { entry }
    }

    /// Fills in the rows of one site, unless the other sites do not determine the mean.
    fn predict(&self, stations: &[u32], all: &mut Prediction) {
        geometry::checkpoint();
        let (setup, rows) = (&self.mapping.setup, self.rows(stations));
        let (count, own_levels) = (self.mapping.fitted_vectors(), self.own_levels(&rows));
        if !self.is_determined_without(&rows) {
            return;
        }
        let mut gaps = Vec::with_capacity(rows.len() * count);
        for &(row, station) in &rows {
            let mut kriged = self.kriged(station).vectors.to_vec();
            clear(&own_levels, &mut kriged);
            gaps.extend(kriged.iter().enumerate().map(|(vector, kriged)| self.entry(vector, row) - kriged));
        }
        let Some(errors) = self.errors(&self.gram_without(stations, &own_levels), &gaps) else { return };
        for (&(row, station), [error, doubt]) in izip!(&rows, errors) {
            let variance = self.kriged(station).variance
                + self.noises[row as usize]
                + setup.joined_effect().unwrap_or(0.0)
                + doubt;
            let unit = setup.unit() * setup.design.scale_of(row as usize);
            all.mean[row as usize] -= error * unit;
            all.variance[row as usize] = variance * unit.powi(2);
        }
    }

    /// Each row's error and the variance that the fit adds to it, from the `gaps` between its vectors and their kriging.
    fn errors(&self, gram: &[f64], gaps: &[f64]) -> Option<Vec<[f64; 2]>> {
        let (count, effects) = (self.mapping.fitted_vectors(), self.mapping.setup.effects);
        let (terms, rows) = (count - 1, gaps.len() / count);
        if terms == 0 {
            return Some(gaps.iter().map(|&gap| [gap, 0.0]).collect());
        }
        let noises = effects.prior_noises().collect_vec();
        let ridge = |r: usize, c: usize| noises.get(r).filter(|_| r == c).map_or(0.0, |noise| noise.recip());
        let mut factor = Dense::from_fn(terms, terms, |r, c| gram[(r + 1) * count + c + 1] + ridge(r, c));
        factor.cholesky().ok()?;
        // The last row becomes the whitened coefficients.
        let mut white =
            Dense::from_fn(
                rows + 1,
                terms,
                |r, c| if r < rows { gaps[r * count + c + 1] } else { gram[c + 1] },
            );
        white.solve_transposed(Original::from(factor).whole());
        let product = |a: usize, b: usize| (0..terms).map(|c| white.get(a, c) * white.get(b, c)).sum::<f64>();
        Some((0..rows).map(|r| [gaps[r * count] - product(r, rows), product(r, r)]).collect())
    }

    /// The Gram matrix of the data's vectors on the other sites, under the inverse of their own covariance matrix.
    fn gram_without(&self, stations: &[u32], own_levels: &[OwnLevel]) -> Vec<f64> {
        let (setup, count) = (&self.mapping.setup, self.mapping.fitted_vectors());
        let (mut weighted, mut lost) = (Vec::new(), Vec::new());
        for &station in stations {
            let Kriged { vectors, solutions, .. } = self.kriged(station);
            weighted.extend(solutions);
            lost.extend(
                vectors.iter().enumerate().map(|(nth, kriged)| kriged - setup.value_in_row(nth, station)),
            );
            // Merged rows also lose their deviations from the station's mean.
            let Some(merged) = &setup.merged else { continue };
            for (&row, member) in
                izip!(merged.stations.rows(station as usize), merged.members(&setup.design, station as usize))
            {
                weighted.extend(member.weighted);
                lost.extend(
                    (0..count).map(|vector| setup.value_in_row(vector, station) - self.entry(vector, row)),
                );
            }
        }
        let rows = self.checked.gram.chunks(setup.data_vectors()).take(count);
        let mut gram = rows.flat_map(|row| &row[..count]).copied().collect_vec();
        add_matrix_product(&mut gram, Strided::by_rows(&weighted, count).transposed(), &lost, count);
        let pairs = || (0..count).cartesian_product(0..count);
        for _ in 0..2 {
            gram.chunks_mut(count).for_each(|row| clear(own_levels, row));
            gram = pairs().map(|(a, b)| gram[b * count + a]).collect();
        }
        pairs().map(|(a, b)| gram[a * count + b].midpoint(gram[b * count + a])).collect()
    }

    /// The levels that have no other rows than these.
    fn own_levels(&self, rows: &[(u32, u32)]) -> Vec<OwnLevel> {
        let of_level = |(&size, vector): (&f64, usize)| {
            let own = rows.iter().map(|it| it.0).filter(|&row| self.entry(vector, row) > 0.0).collect_vec();
            let mean = |other| own.iter().map(|&row| self.entry(other, row)).sum::<f64>() / size;
            (own.len() as f64 == size)
                .then(|| OwnLevel { vector, means: (0..self.mapping.fitted_vectors()).map(mean).collect() })
        };
        self.level_sizes.iter().zip(1..).filter_map(of_level).collect()
    }

    /// The Gram matrix without a site is not exact enough to show that it is singular, but the plain one is.
    fn is_determined_without(&self, rows: &[(u32, u32)]) -> bool {
        let (terms, first) = (self.squares.len().isqrt(), 1 + self.mapping.setup.effects.levels);
        let own = |a, b| {
            rows.iter().map(|&(row, _)| self.entry(first + a, row) * self.entry(first + b, row)).sum::<f64>()
        };
        SmallFactor::new(terms, terms, |a, b| self.squares[a * terms + b] - own(a, b)).is_some_and(|factor| {
            (0..terms).all(|a| factor.row(a)[a].powi(2) > UNDETERMINED * self.squares[a * terms + a])
        })
    }
}

/// A level of the effects that only the site which is left out has.
struct OwnLevel {
    /// The place of its indicator among the data's vectors.
    vector: usize,
    /// The mean of each of those vectors over its rows.
    means: Vec<f64>,
}

/// Takes `numbers`, one for each of the data's vectors, that are linear in a vector's entries at the other sites. So an own level's
/// number is only an error, which any vector that is constant on the level shares. A weak ridge would magnify that, so it is taken out.
fn clear(own_levels: &[OwnLevel], numbers: &mut [f64]) {
    for OwnLevel { vector, means } in own_levels {
        let error = numbers[*vector];
        izip!(&mut *numbers, means).for_each(|(number, mean)| *number -= error * mean);
    }
}
