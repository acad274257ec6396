//! Leaving out whole sites, each with all its times and replicates, from the one factor of all the data (Lemma 32).
//!
//! A site's stations are kriged as new sites are, by regressions that pass over the site itself. The solutions `X` correct and
//! measure those once the site's own rows of them are taken as zero. That gives each station's [`Kriged`] row. The mean's
//! coefficients and any effects are then [fitted again](super::refit) without the site.

use std::ops::Range;
use std::sync::Arc;

use check::{Judge, Regressed};
use geometry::{Bounds, Dataset, Half, halving_order};
use itertools::{Itertools, chain, izip};
use serde::Serialize;
use tile::{Original, PANEL, Strided, add_matrix_product};

use super::regression::Regression;
use super::stations::point;
use super::{Boxes, Mapping};

/// A site's stations are taken out of the solutions in runs of at most this many.
const RUN: usize = 256;
/// A run is passed over if no target has this correlation with it. So a long series takes time in proportion to its length.
const UNCORRELATED: f64 = 1e-7;
/// So many of the probes go on to measure the errors of the refit.
pub(super) const PROBES: usize = 12;

/// Which of a problem's stations are at each site.
#[derive(Serialize)]
pub(super) struct WholeSites {
    /// The stations of each site in turn. Those of one site are in halving order.
    stations: Vec<u32>,
    /// Where each site's stations start, and where the last one's end.
    starts: Vec<usize>,
    /// The place of each of them in the order of the [data](Mapping::data).
    places: Vec<u32>,
    /// Whether some site has several stations in one replicate. If none has, it is enough to leave out one station at a time,
    /// and neighbouring sites can share a regression.
    pub are_series: bool,
}

/// What the other sites say of one station, if the mean and the effects are known. It is in the units of the scaled matrix.
pub(super) struct Kriged<'a> {
    /// Of the error, without the station's noise.
    pub variance: f64,
    /// About the most by which that is too large.
    pub excess: f64,
    /// A bound on its rounding.
    pub rounding: f64,
    /// What some probes show of the errors of its weights. Their mean square estimates the excess.
    pub probes: &'a [f64],
    /// The simple kriging of each of the data's vectors.
    pub vectors: &'a [f64],
    /// The station's entry of the solution `x`, for each of those.
    pub solutions: &'a [f64],
    /// The error of kriging `Sigma x - v` for each. It corrects the solutions for the factor's error.
    pub residuals: &'a [f64],
}

impl<'a> Kriged<'a> {
    /// How many numbers its row has, for so many of the data's `vectors`.
    pub fn numbers(vectors: usize) -> usize {
        3 + PROBES + 3 * vectors
    }

    pub fn read(row: &'a [f64]) -> Self {
        let (probes, rest) = row[3..].split_at(PROBES);
        let (vectors, rest) = rest.split_at(rest.len() / 3);
        let (solutions, residuals) = rest.split_at(vectors.len());
        Self { variance: row[0], excess: row[1], rounding: row[2], probes, vectors, solutions, residuals }
    }
}

impl WholeSites {
    /// Of a dataset whose rows are stations.
    pub fn new(dataset: &Dataset, data: &Boxes) -> Self {
        let marked = dataset.marked();
        let site_of = marked.site_numbers().of_row;
        let by_site =
            (0..dataset.len() as u32).sorted_by_key(|&station| site_of[station as usize]).collect_vec();
        let (mut stations, mut starts) = (Vec::new(), vec![0]);
        for own in by_site.chunk_by(|&a, &b| site_of[a as usize] == site_of[b as usize]) {
            stations.extend(halving_order(&dataset.sites().select(own)).iter().map(|&nth| own[nth as usize]));
            starts.push(stations.len());
        }
        let mut place_of = vec![0; stations.len()];
        data.rows.iter().zip(0..).for_each(|(&station, place)| place_of[station as usize] = place);
        let places = stations.iter().map(|&station| place_of[station as usize]).collect();
        Self { are_series: marked.series().count < stations.len(), stations, starts, places }
    }

    /// The stations as targets: site by site if they [are series](Self::are_series), and else in the order of the `data`.
    pub fn targets(&self, data: &Arc<Boxes>) -> Arc<Boxes> {
        match self.are_series {
            true => Arc::new(Boxes {
                rows: self.stations.clone().into(),
                sites: data.sites.select(&self.places).into(),
            }),
            false => data.clone(),
        }
    }

    /// The stations of each site.
    pub fn each(&self) -> impl Iterator<Item = &[u32]> {
        self.starts.iter().tuple_windows().map(|(&start, &end)| &self.stations[start..end])
    }

    /// The targets at the same site as this one.
    fn site_of(&self, target: usize) -> Range<usize> {
        let next = self.starts.partition_point(|&start| start <= target);
        self.starts[next - 1]..self.starts[next]
    }

    /// Cuts some targets into those of each site.
    pub fn cut(&self, part: Half) -> impl Iterator<Item = Half> {
        let Range { start, end } = part.range();
        let edges =
            std::iter::successors(Some(start), move |&at| (at < end).then(|| self.site_of(at).end.min(end)));
        edges.tuple_windows().map(|(start, end)| Half::root(start..end, 0, 1))
    }

    /// The places in the data of all stations at the site of these targets.
    pub fn places(&self, part: Half) -> &[u32] {
        &self.places[self.site_of(part.range().start)]
    }

    /// `c'X` for each of some targets, where `c` is its covariances with the field at all stations, its own among them.
    pub fn products(&self, mapping: &Mapping, part: Half, [x, residuals]: [&[f64]; 2]) -> Vec<f64> {
        let (Mapping { setup, data, .. }, width) = (mapping, mapping.width());
        let of_target = |target: usize| {
            let (place, station) = (self.places[target] as usize, self.stations[target]);
            let noise = setup.covariance.noise(&data.sites, place).hi;
            let value =
                move |nth| if nth < setup.data_vectors() { setup.value_in_row(nth, station) } else { 0.0 };
            izip!(0..width, &x[place * width..], &residuals[place * width..])
                .map(move |(nth, x, residual)| residual + value(nth) - noise * x)
        };
        part.range().flat_map(of_target).collect()
    }

    /// Makes the [`gaps`](Regressed::gaps) of a regression those that it would have if `X` were zero at the targets' site.
    pub fn take_out(
        &self,
        mapping: &Mapping,
        (regression, part): (&Regression, Half),
        x: &[f64],
        gaps: &mut [f64],
    ) {
        let (covariance, sites, width) =
            (&mapping.setup.covariance, &*mapping.targets.sites, mapping.width());
        let bounds = |some: Range<usize>| Bounds::of(some.map(|target| point(sites, target)));
        let (site, own) = (self.site_of(part.range().start), bounds(part.range()));
        let weights = Original::from(regression.weights.clone());
        for run in site.clone().step_by(RUN).map(|first| first..site.end.min(first + RUN)) {
            if covariance.at_squared_distance(own.squared_gap(&bounds(run.clone()))).abs()
                < UNCORRELATED * mapping.sill()
            {
                continue;
            }
            // The covariances of the targets' errors with the field at these stations.
            let mut errors = covariance.between((sites, part.range()), (sites, run.clone()));
            let with_predictors =
                regression.predictors.with(covariance, (sites, Half::root(run.clone(), 0, 1)));
            errors.add_product_transposed(-1.0, weights.whole(), Original::from(with_predictors).whole());
            let rows = self.places[run].iter().flat_map(|&place| &x[place as usize * width..][..width]);
            let negated = rows.map(|x| -x).collect_vec();
            for (gaps, panel) in gaps.chunks_mut(PANEL * width).zip(errors.panels()) {
                add_matrix_product(
                    gaps,
                    Strided::by_rows(panel.as_flattened(), PANEL).transposed(),
                    &negated,
                    width,
                );
            }
        }
    }

    /// Appends the [`Kriged`] row of a target. Its regression has `kriged` the `residuals`, which are `Sigma X - [v 0]`.
    pub fn write(
        &self,
        (mapping, judge): (&Mapping, &Judge),
        (target, found, kriged): (usize, &Regressed, &[f64]),
        [x, residuals]: [&[f64]; 2],
        rows: &mut Vec<f64>,
    ) {
        let (Mapping { setup, data, .. }, count) = (mapping, mapping.fitted_vectors());
        let (gaps, probes) = (&found.gaps[..count], &found.gaps[setup.data_vectors()..][..PROBES]);
        let excess = judge.reducible_excess(found.gaps) / judge.margin + found.rounding;
        if self.are_series {
            let own = self.places[target] as usize * mapping.width();
            rows.extend([(mapping.sill() - found.explained).max(0.0), excess, found.rounding]);
            rows.extend(chain!(probes, gaps, &x[own..][..count]));
            rows.extend(izip!(&residuals[own..][..count], kriged).map(|(own, kriged)| own - kriged));
        } else {
            // Here the regression has found the station's diagonal entry of the inverse, and has corrected its entries of the solutions.
            let whole = found.explained.recip();
            rows.push(whole - setup.covariance.noise(&data.sites, target).hi);
            rows.extend([excess, found.rounding].map(|it| it * whole * whole));
            rows.extend(probes.iter().map(|gap| whole * gap));
            rows.extend(
                gaps.iter()
                    .enumerate()
                    .map(|(nth, gap)| setup.value_in_row(nth, data.rows[target]) - whole * gap),
            );
            rows.extend(gaps.iter().copied().chain(std::iter::repeat_n(0.0, count)));
        }
    }
}
