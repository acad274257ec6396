//! Some two thousand sites that tell most of what only a few sites can tell. See `queries/information.rs` for their use.

use std::collections::BinaryHeap;
use std::ops::Range;

use covariance::Covariance;
use geometry::stored::{Form, Life, Rows, Survey};
use geometry::{Paged, Sites};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Dense, Intact, PANEL, STRIP};

use crate::problem::{Cached, Curve, Problem};
use crate::stations::Merged;

/// Sites that are spread over the domain. They tell of the longest scales.
const SPREAD: usize = 2048;
/// They are pooled into so many local means.
const POOLS: usize = 256;
/// The closest pairs of sites. They tell of a small nugget, and of a range below the usual spacing.
const PAIRS: usize = 96;
/// Pairs are sought within runs of this many sites along a space-filling curve.
const RUN: usize = STRIP;
const RUNS_AT_ONCE: usize = 512;
/// Noise below this share of the sill hardly changes a site's weight in its pool.
const LEAST_NOISE: f64 = 1.0 / 16.0;
/// A term of the mean is even within the pools if less than this share of its length varies there.
const EVEN: f64 = 1e-8;

/// The landmarks of one dataset.
#[derive(Default, Serialize, Deserialize)]
pub struct Landmarks {
    /// Their rows in the dataset, in order.
    rows: Paged<u32>,
    /// They lie all over the dataset, of which a node may hold only a part. Nothing if there are no rows.
    sites: Option<Sites>,
}

impl Cached for Landmarks {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.sites.as_ref().map_or(0, Sites::heap_bytes)
    }
}

impl Intact for Landmarks {
    fn is_intact(&self) -> bool {
        self.rows.is_intact() && self.sites.is_intact()
    }
}

impl Landmarks {
    /// They are chosen once, and cached with the problem.
    pub fn of(problem: &Problem) -> std::sync::Arc<Self> {
        let choose = || Self::choose(problem.dataset().sites(), &Curve::of(problem).0);
        problem.cached(|_| true, || problem.stored().map_or_else(choose, |it| it.form.survey(Candidates)))
    }

    /// Whether this row of the dataset is one.
    pub fn contains(&self, row: u32) -> bool {
        self.rows.binary_search(&row).is_ok()
    }

    /// The sites of some of them.
    pub fn select(&self, rows: impl Iterator<Item = u32>) -> Option<Sites> {
        let places = rows.map(|row| self.rows.binary_search(&row).ok().map(|place| place as u32));
        Some(self.sites.as_ref()?.select(&places.collect::<Option<Vec<_>>>()?))
    }

    /// The same with their noise, if they are stored stations. Otherwise nothing.
    pub fn with_noise(&self, merged: &Merged) -> Option<Self> {
        let noise = merged.look_up(self.rows.to_vec())?.iter().map(|it| it.noise).collect();
        Some(Self { rows: self.rows.clone(), sites: Some(self.sites.clone()?.with_station_noise(noise)) })
    }

    fn choose(sites: &Sites, curve: &[u32]) -> Self {
        let pairs = closest_pairs(sites, curve, RUN, |row| row).flat_map(|it| it.1);
        let rows = spread(curve.len()).map(|place| curve[place]).chain(pairs).sorted().dedup().collect_vec();
        Self { sites: Some(sites.select(&rows)), rows: rows.into() }
    }
}

/// Their places along a curve through so many sites.
fn spread(sites: usize) -> impl Iterator<Item = usize> {
    (0..sites.min(SPREAD)).map(move |nth| nth * sites / sites.min(SPREAD))
}

/// The bits of a squared distance, and the two sites that have it.
type Pair = (u64, [u32; 2]);

/// Chooses the landmarks of a stored form.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Candidates;

impl Survey for Candidates {
    type Part = (Vec<Pair>, Vec<u32>, Sites);
    type Total = Landmarks;
    const LIFE: Life = Life::Form;

    fn of_piece(&self, form: &Form, own: Range<usize>) -> Self::Part {
        let (sites, in_file) = (form.unpadded_sites(), form.along_rows(Rows::in_file));
        let rank = |site: u32| if form.is_merged { site } else { in_file[site as usize] };
        let pairs =
            closest_pairs(&sites, &Vec::from_iter(own.start as u32..own.end as u32), RUN, rank).collect_vec();
        let spread = spread(form.sites).filter(|site| own.contains(site)).map(|site| site as u32);
        let rows = spread.chain(pairs.iter().flat_map(|it| it.1)).sorted().dedup().collect_vec();
        let sites = sites.select(&rows);
        (pairs, rows, sites)
    }

    fn total(&self, form: &Form, parts: Vec<Self::Part>) -> Landmarks {
        let (pairs, rows, sites): (Vec<_>, Vec<_>, Vec<_>) = parts.into_iter().multiunzip();
        let all = Landmarks { rows: rows.concat().into(), sites: Some(Sites::joined(&sites)) };
        let pairs = pairs.into_iter().flatten().k_smallest(PAIRS).flat_map(|it| it.1);
        let rows = spread(form.sites).map(|site| site as u32).chain(pairs).sorted().dedup().collect_vec();
        Landmarks { sites: all.select(rows.iter().copied()), rows: rows.into() }
    }
}

/// The closest pairs that lie within one `run` of these `rows`, which `rank` puts in the order of the file.
fn closest_pairs(
    sites: &Sites,
    rows: &[u32],
    run: usize,
    rank: impl Fn(u32) -> u32 + Sync,
) -> std::vec::IntoIter<Pair> {
    let of_runs = |runs: &[u32]| {
        geometry::checkpoint();
        let rows = runs
            .chunks(run)
            .flat_map(|run| run.iter().copied().sorted_unstable_by_key(|&row| rank(row)))
            .collect_vec();
        let own = sites.select(&rows);
        let (points, mut closest) = (own.points().collect_vec(), BinaryHeap::with_capacity(PAIRS + 1));
        // The points are rounded, by far less than this. Only a pair that they leave in the running needs its true distance.
        let slack = 1e-12 * points.iter().flatten().fold(0.0, |most, it| it.abs().max(most));
        let mut most = f64::INFINITY;
        // Each site, with the nearest of those in later rows of its run.
        for a in 0..rows.len() {
            let is_near = |&b: &usize| {
                (0..3).map(|axis| (points[a][axis] - points[b][axis]).powi(2)).sum::<f64>() <= most
            };
            let later = (a + 1..rows.len().min((a / run + 1) * run)).filter(is_near);
            closest.extend(later.map(|b| (own.squared_distance(a, b).to_bits(), [rows[a], rows[b]])).min());
            if closest.len() > PAIRS {
                most = closest
                    .pop()
                    .map_or(most, |(bits, _)| (f64::from_bits(bits).sqrt() + slack).powi(2) * (1.0 + 1e-9));
            }
        }
        closest.into_vec()
    };
    let closest = geometry::in_parallel(rows.chunks(run * RUNS_AT_ONCE), of_runs);
    closest.into_iter().flatten().k_smallest(PAIRS)
}

/// A few hundred independent combinations of the landmarks, which tell nearly as much as all of them.
///
/// The closest pairs stand alone, and the others are pooled with their neighbours, since a field that is weaker than the noise
/// shows in local means. What a covariate varies within the pools is a combination too. Without it, the pools could not tell
/// that covariate from a field that it follows.
pub struct Pools {
    /// Each has a weight for some of the landmarks.
    combinations: Vec<Vec<(usize, f64)>>,
}

impl Pools {
    /// The most landmarks among so many `sites`, and the most combinations of them for a mean with so many `terms`.
    pub fn most(sites: usize, terms: usize) -> [usize; 2] {
        [SPREAD + 2 * PAIRS, POOLS + 2 * PAIRS + terms].map(|most| most.min(sites))
    }

    /// `terms` has each of the mean's terms at the `sites`.
    pub fn new(sites: &Sites, covariance: &Covariance, terms: impl Iterator<Item = Vec<f64>>) -> Self {
        let count = sites.len();
        if count <= POOLS + 2 * PAIRS {
            return Self { combinations: (0..count).map(|site| vec![(site, 1.0)]).collect() };
        }
        let mut others = geometry::halving_order(sites);
        let alone = closest_pairs(sites, &others, others.len(), |row| row)
            .flat_map(|it| it.1)
            .sorted()
            .dedup()
            .collect_vec();
        others.retain(|site| alone.binary_search(site).is_err());
        let edge = |nth: usize| nth * others.len() / POOLS;
        let pools = alone.chunks(1).chain((0..POOLS).map(|nth| &others[edge(nth)..edge(nth + 1)]));

        // The combinations are orthonormal once each site is divided by the deviation of its noise.
        let least = LEAST_NOISE * covariance.model().sill();
        let scales = (0..count).map(|site| (covariance.noise(sites, site).hi + least).sqrt().recip());
        let scales = scales.collect_vec();
        let mean = |pool: &[u32]| {
            let weights = pool.iter().map(|&site| (site as usize, scales[site as usize])).collect_vec();
            divided(&weights, length(&weights))
        };
        let mut units = pools.map(mean).collect_vec();
        for term in terms {
            let mut rest = term.iter().zip(&scales).map(|(it, scale)| it * scale).enumerate().collect_vec();
            let whole = length(&rest);
            for unit in units.iter().chain(&units) {
                let overlap: f64 = unit.iter().map(|&(site, weight)| weight * rest[site].1).sum();
                unit.iter().for_each(|&(site, weight)| rest[site].1 -= overlap * weight);
            }
            units.extend((length(&rest) > EVEN * whole).then(|| divided(&rest, length(&rest))));
        }
        units.iter_mut().flatten().for_each(|(site, weight)| *weight *= scales[*site]);
        Self { combinations: units }
    }

    /// Combines the columns of a matrix that has one for each landmark.
    pub fn of_columns(&self, matrix: &Dense) -> Dense {
        let panels = matrix.panels().collect_vec();
        Dense::from_panels(matrix.rows(), self.combinations.len(), |nth, panel| {
            for (sums, combination) in panel.iter_mut().zip(&self.combinations) {
                *sums = combination.iter().fold([0.0; PANEL], |sums, &(site, weight)| {
                    std::array::from_fn(|lane| sums[lane] + weight * panels[nth][site][lane])
                });
            }
        })
    }

    /// A covariance or its derivative, between the combinations. Only a strip of that between the `sites` is held at a time.
    pub fn matrix(&self, covariance: &Covariance, sites: &Sites) -> Dense {
        self.weighted_matrix(covariance, sites, |_| 1.0)
    }

    /// The same, once each site's row has been multiplied `by` a number.
    pub fn weighted_matrix(
        &self,
        covariance: &Covariance,
        sites: &Sites,
        by: impl Fn(usize) -> f64,
    ) -> Dense {
        let (all, count) = (0..sites.len(), self.combinations.len());
        let mut sums = vec![vec![0.0; count]; count];
        for first in all.clone().step_by(STRIP) {
            geometry::checkpoint();
            let rows = first..all.end.min(first + STRIP);
            let half = self.of_columns(&covariance.tile(sites, rows.clone(), all.clone()));
            for (sums, combination) in sums.iter_mut().zip(&self.combinations) {
                for &(site, weight) in combination.iter().filter(|(site, _)| rows.contains(site)) {
                    let weight = weight * by(site);
                    sums.iter_mut().zip(0..).for_each(|(sum, c)| *sum += weight * half.get(site - first, c));
                }
            }
        }
        Dense::from_fn(count, count, |r, c| sums[r][c])
    }
}

fn length(weights: &[(usize, f64)]) -> f64 {
    weights.iter().map(|(_, weight)| weight * weight).sum::<f64>().sqrt()
}

fn divided(weights: &[(usize, f64)], by: f64) -> Vec<(usize, f64)> {
    weights.iter().map(|&(site, weight)| (site, weight / by)).collect()
}
