//! The mean's coefficients and any effects, fitted again without one site, and the predictions of that site's rows (Lemma 32).
//!
//! Without a site, the Gram matrix of the data's vectors loses `x e'` for each of its stations. There `x` is the station's
//! entries of the solutions, and `e` the errors of its [kriging](Kriged) from the other sites. If little is left,
//! the [cancellation](super::cancellation) magnifies the errors of that kriging, and the site is left to a hold-out.

use check::Checked;
use covariance::SmallFactor;
use itertools::{Itertools, izip};
use tile::rows::{Rows, add};
use tile::{Strided, add_matrix_product, dot};

use super::cancellation::{Errors, Lengths, Lost};
use super::whole_sites::{Kriged, PROBES, WholeSites};
use super::{Mapping, lone};
use crate::Prediction;
use crate::hold_out::GROSS;
use crate::loose::TOLERANCE;

/// The other sites do not determine a coefficient if they leave less than this share of its term's square.
const UNDETERMINED: f64 = 1e-9;

/// What all sites share.
struct Refit<'a> {
    mapping: &'a Mapping,
    checked: &'a Checked,
    /// Of the vectors that are fitted, over all sites.
    gram: Rows,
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
    let (setup, rows, count) = (&mapping.setup, mapping.values.len(), mapping.fitted_vectors());
    let (indicators, terms) =
        setup.design.vectors()[1..mapping.fitted_vectors()].split_at(setup.effects.levels);
    // Only the symmetric part of the check's Gram matrix is right to second order.
    let entry = |a: usize, b: usize| checked.gram[a * setup.data_vectors() + b];
    let refit = Refit {
        noises: lone::noises(mapping),
        level_sizes: indicators[setup.effects.blocks.range(0)]
            .iter()
            .map(|indicator| indicator.iter().sum())
            .collect(),
        squares: terms.iter().cartesian_product(terms).map(|(a, b)| dot(a, &**b)).collect(),
        gram: Rows::from_fn(count, count, |a, b| entry(a, b).midpoint(entry(b, a))),
        mapping,
        checked,
        kriged,
    };
    let mut all = Prediction {
        mean: (0..rows).map(|row| mapping.value(row)[0]).collect(),
        variance: vec![f64::INFINITY; rows],
        is_unbounded: true,
        has_wild_values: checked.residual.quadratic.hi > GROSS * GROSS + 2.0 * rows as f64,
        ..Prediction::default()
    };
    let mut cancelled = Vec::new();
    for stations in sites.each() {
        geometry::checkpoint();
        let rows = refit.rows(stations);
        if refit.is_determined_without(&rows) && refit.predict(stations, &rows, &mut all).is_none() {
            let sizes = rows.iter().map(|it| refit.entry(0, it.0).abs());
            cancelled.push((sizes.fold(0.0, f64::max), rows[0].0));
        }
    }
    all.cancelled = cancelled.into_iter().sorted_by(|a, b| b.0.total_cmp(&a.0)).map(|it| it.1).collect();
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

    /// Fills in the rows of one site. Nothing if they cannot be trusted, since too much has cancelled.
    fn predict(&self, stations: &[u32], rows: &[(u32, u32)], all: &mut Prediction) -> Option<()> {
        let (setup, count) = (&self.mapping.setup, self.mapping.fitted_vectors());
        let (own_levels, mut gaps) = (self.own_levels(rows)?, Rows::zeros(rows.len(), count));
        for (nth, &(row, station)) in rows.iter().enumerate() {
            gaps[nth].copy_from_slice(self.kriged(station).vectors);
            clear(&own_levels, &mut gaps[nth]);
            gaps[nth].iter_mut().enumerate().for_each(|(vector, it)| *it = self.entry(vector, row) - *it);
        }
        let lost = self.lost(stations, &own_levels);
        let Fitted { residual, pulls } = self.fitted(&lost, &gaps, &own_levels)?;
        let of_residual = Lengths::of(&residual, &lost, &self.gram).pop()?;
        let mut found = Vec::with_capacity(rows.len());
        for (nth, &(row, station), of_pull) in izip!(0.., rows, Lengths::of(&pulls, &lost, &self.gram)) {
            let (kriged, doubt) = (self.kriged(station), dot(&pulls[nth], &gaps[nth]));
            let known = kriged.variance + self.noises[row as usize] + setup.joined_effect().unwrap_or(0.0);
            let (variance, lengths) = (known + doubt, [&of_pull, &of_residual]);
            let errors = Errors::new(self.checked, (&kriged, stations.len()), [known, doubt], lengths);
            errors.are_small_beside(variance).then_some(())?;
            found.push((row as usize, dot(&residual[0], &gaps[nth]), variance));
        }
        for (row, error, variance) in found {
            let unit = setup.unit() * setup.design.scale_of(row);
            (all.mean[row], all.variance[row]) = (all.mean[row] - error * unit, variance * unit.powi(2));
        }
        Some(())
    }

    /// The fit to the other sites. `gaps` are the errors of kriging the data's vectors at the site's rows.
    fn fitted(&self, lost: &Lost, gaps: &Rows, own_levels: &[OwnLevel]) -> Option<Fitted> {
        let count = self.mapping.fitted_vectors();
        let mut gram = cleared(own_levels, self.gram.clone());
        add(gram.entries_mut(), -1.0, lost.gram.entries());
        izip!(1.., self.mapping.setup.effects.prior_noises())
            .for_each(|(at, noise)| gram[at][at] += noise.recip());
        // The values are no term, so their row and column are left out of the inverse.
        let with_values = Rows::from_fn(1, count, |_, c| gram[0][c]);
        (0..count).for_each(|at| (gram[0][at], gram[at][0]) = (f64::from(at == 0), f64::from(at == 0)));
        let mut whitener = gram.inverse_factor().ok()?;
        whitener[0][0] = 0.0;
        let transposed = whitener.transposed();
        let solved = |rows: &Rows| rows.times(&transposed).times(&whitener);
        let mut residual = solved(&with_values).negated();
        residual[0][0] = 1.0;
        Some(Fitted { residual, pulls: solved(gaps) })
    }

    /// What the Gram matrix loses with some `stations`.
    fn lost(&self, stations: &[u32], own_levels: &[OwnLevel]) -> Lost {
        let (setup, count) = (&self.mapping.setup, self.mapping.fitted_vectors());
        let (mut weighted, mut errors, mut probes) = (Vec::new(), Vec::new(), Vec::new());
        for &station in stations {
            let kriged @ Kriged { vectors, solutions, residuals, .. } = self.kriged(station);
            weighted.extend(solutions);
            errors.extend(
                (0..count).map(|nth| setup.value_in_row(nth, station) - vectors[nth] - residuals[nth]),
            );
            probes.extend(kriged.probes);
        }
        // Merged rows also lose their deviations from the station's mean, which are exact.
        for (merged, &station) in setup.merged.iter().cartesian_product(stations) {
            for (&row, member) in
                izip!(merged.stations.rows(station as usize), merged.members(&setup.design, station as usize))
            {
                weighted.extend(member.weighted);
                errors.extend(
                    (0..count).map(|vector| self.entry(vector, row) - setup.value_in_row(vector, station)),
                );
                probes.extend([0.0; PROBES]);
            }
        }
        [&mut weighted, &mut errors]
            .into_iter()
            .flat_map(|it| it.chunks_mut(count))
            .for_each(|it| clear(own_levels, it));
        let times = |right: &[f64], width: usize| {
            let mut product = Rows::zeros(count, width);
            add_matrix_product(
                product.entries_mut(),
                Strided::by_rows(&weighted, count).transposed(),
                right,
                width,
            );
            product
        };
        let gram = times(&errors, count);
        Lost {
            gram: Rows::from_fn(count, count, |a, b| gram[a][b].midpoint(gram[b][a])),
            probes: times(&probes, PROBES),
        }
    }

    /// The levels that have no other rows than these.
    fn own_levels(&self, rows: &[(u32, u32)]) -> Option<Vec<OwnLevel>> {
        let is_own = |&(&size, vector): &(&f64, usize)| {
            rows.iter().filter(|it| self.entry(vector, it.0) > 0.0).count() as f64 == size
        };
        let own = self.level_sizes.iter().zip(1..).filter(is_own).map(|it| it.1).collect_vec();
        if own.is_empty() {
            return Some(Vec::new());
        }
        let among = Rows::from_fn(own.len(), own.len(), |a, b| self.gram[own[a]][own[b]]);
        let whitener = among.inverse_factor().ok()?;
        let mut shares = whitener.transposed_times(&whitener.times(&self.gram.select(own.iter().copied())));
        for (a, b) in (0..own.len()).cartesian_product(0..own.len()) {
            shares[a][own[b]] = f64::from(a == b);
        }
        Some(
            own.iter()
                .enumerate()
                .map(|(nth, &vector)| OwnLevel { vector, shares: shares[nth].to_vec() })
                .collect(),
        )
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

/// The mean and the effects from the other sites, as weights of the data's vectors.
struct Fitted {
    /// The values less their fit.
    residual: Rows,
    /// For each of the site's rows, its gaps times the covariance matrix of the coefficients.
    pulls: Rows,
}

/// A level of the effects that only the site which is left out has.
struct OwnLevel {
    /// The place of its indicator among the data's vectors.
    vector: usize,
    /// The coefficient of that indicator in each of those vectors, by generalized least squares.
    shares: Vec<f64>,
}

/// Takes `numbers`, one for each of the data's vectors, that are linear in a vector. An own level's indicator is zero at the other
/// sites, so any multiple of it may be taken off. Each vector loses the multiple that leaves it least to cancel.
fn clear(own_levels: &[OwnLevel], numbers: &mut [f64]) {
    for OwnLevel { vector, shares } in own_levels {
        let own = numbers[*vector];
        add(numbers, -own, shares);
    }
}

/// The same on both sides of a symmetric matrix.
fn cleared(own_levels: &[OwnLevel], gram: Rows) -> Rows {
    (0..2).fold(gram, |mut gram, _| {
        (0..gram.count()).for_each(|row| clear(own_levels, &mut gram[row]));
        gram.transposed()
    })
}
