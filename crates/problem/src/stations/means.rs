//! The stations' means of the data's vectors, and the sums over the rows' deviations from them.

use std::sync::Arc;

use check::{DataRounding, DerivativeSums, Member, Term, Within};
use covariance::{Design, StationNoise};
use serde::Serialize;
use tile::{Cast, Dense, Intact, Original, Sealed, Twofold};

use super::Stations;
use super::weights::Split;

/// The stations' means at one nugget, in the data's own units. Every number has the same bits on every CPU.
#[derive(Serialize)]
pub(super) struct Means {
    nugget: f64,
    /// For each station, the noise of its mean and the derivative of that by the nugget.
    noise: Arc<[[f64; 2]]>,
    /// The means, by vector and station.
    vectors: Vec<Vec<f64>>,
    /// The negated derivatives of the means by the nugget, in the same order. Empty without known noise, as they are then
    /// zero.
    drifts: Vec<Vec<f64>>,
    /// The same of `Pi v` in place of the vectors `v`, times the `reference`.
    second_drifts: Vec<Vec<f64>>,
    /// A variance in the data's units, which keeps cubes of precisions within range.
    reference: f64,
    /// For each station, [`Weights::coupling`](super::Weights::coupling). Empty without known noise.
    couplings: Vec<f64>,
    rounding: DataRounding,
    within: Within,
    by_nugget: ByNugget,
}

/// What the deviations add to the derivative by the nugget. `Pi` is their precision matrix.
#[derive(Clone, Default, Serialize)]
pub struct ByNugget {
    /// `tr Pi`.
    pub trace: f64,
    /// `tr Pi^2`.
    pub squared_norm: f64,
    /// `(Pi a)'(Pi b)`, for each two of the data's vectors.
    pub forms: Vec<f64>,
    /// `(Pi a)' Pi (Pi b)`. In `Means` it is times their reference.
    pub cubes: Vec<f64>,
}

/// A sum of outer products, of which only [a few](Within::RUN) at a time are added up in double.
struct Gram {
    total: Vec<Twofold>,
    run: Vec<f64>,
    terms: usize,
}

impl Gram {
    fn new(order: usize) -> Self {
        Self { total: vec![Twofold::ZERO; order * order], run: vec![0.0; order * order], terms: 0 }
    }

    fn add(&mut self, left: &[f64], right: &[f64]) {
        for (sums, left) in self.run.chunks_mut(left.len()).zip(left) {
            sums.iter_mut().zip(right).for_each(|(sum, right)| *sum += left * right);
        }
        self.terms += 1;
        if self.terms.is_multiple_of(Within::RUN) {
            self.end_run();
        }
    }

    fn end_run(&mut self) {
        geometry::checkpoint();
        self.total.iter_mut().zip(&mut self.run).for_each(|(total, run)| *total += std::mem::take(run));
    }

    fn finish(mut self) -> Vec<Twofold> {
        self.end_run();
        self.total
    }
}

impl Means {
    /// See [`DataRounding`] for `most_noise`.
    pub fn new(stations: &Stations, design: &Design, nugget: f64, most_noise: f64) -> Self {
        let (data, has_known) = (design.vectors().len(), stations.known.is_some());
        let (mut within, mut by_nugget) =
            (Within::new(stations.rows.len() - stations.count(), data), ByNugget::default());
        let (mut noise, mut couplings, mut rounding) =
            (Vec::new(), Vec::new(), DataRounding::new(data, most_noise));
        let (mut vectors, mut drifts) =
            (vec![Vec::new(); data], vec![Vec::new(); if has_known { data } else { 0 }]);
        let (mut gram, mut forms, mut cubes) = (Gram::new(data), Gram::new(data), Gram::new(data));
        let (mut second_drifts, reference) = (drifts.clone(), if has_known { most_noise } else { 1.0 });
        let [mut deviations, mut weighted, mut twice] = [(); 3].map(|()| vec![0.0; data]);
        for station in 0..stations.count() {
            let (rows, weights) = (stations.rows(station), stations.weights(station, nugget));
            let entry = |vector: usize, row: usize| design.vectors()[vector][rows[row] as usize];
            let splits = Vec::from_iter((0..data).map(|vector| weights.split(|row| entry(vector, row))));
            noise.push([weights.noise(), weights.slope()]);
            couplings.extend(has_known.then(|| weights.coupling()));
            drifts.iter_mut().chain(&mut second_drifts).for_each(|drift| drift.push(0.0));
            weights.logarithms().for_each(|term| within.add_logarithm(term));
            by_nugget.squared_norm += weights.squared_norm();
            for (vector, split) in splits.iter().enumerate() {
                vectors[vector].push(split.mean());
                // With a mean or a transformation, the design's entries were rounded before they came here.
                let size = |row: usize| design.size(vector, rows[row] as usize);
                let [in_mean, apart] = if design.is_exact() { [0.0; 2] } else { weights.sizes(size) };
                rounding.add(vector, split.mean().abs() + in_mean, noise[station][0]);
                within.deviation_sizes[vector] += apart;
            }
            let once = |vector: usize, row| reference * splits[vector].deviation(row, entry(vector, row))[1];
            let again = Vec::from_iter((0..data).map(|vector| weights.split(|row| once(vector, row))));
            for row in (0..rows.len()).filter(|_| rows.len() > 1) {
                for (vector, split) in splits.iter().enumerate() {
                    [deviations[vector], weighted[vector]] = split.deviation(row, entry(vector, row));
                    twice[vector] = again[vector].deviation(row, reference * weighted[vector])[1];
                }
                cubes.add(&twice, &weighted);
                gram.add(&weighted, &deviations);
                forms.add(&weighted, &weighted);
                by_nugget.trace += weights.own_precision(row);
                drifts
                    .iter_mut()
                    .zip(&weighted)
                    .chain(second_drifts.iter_mut().zip(&twice))
                    .for_each(|(drift, it)| drift[station] += weights.share(row) * it);
            }
        }
        within.gram = gram.finish();
        by_nugget.forms = forms.finish().iter().map(|form| form.hi).collect();
        by_nugget.cubes = cubes.finish().iter().map(|cube| cube.hi).collect();
        Self {
            nugget,
            noise: noise.into(),
            vectors,
            drifts,
            second_drifts,
            reference,
            couplings,
            rounding,
            within,
            by_nugget,
        }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<f64>() * self.noise.len() * (3 + self.vectors.len() + 2 * self.drifts.len())
    }
}

/// The stations of one attempt.
#[derive(Clone)]
pub struct Merged {
    /// Which rows each station has.
    pub stations: Arc<Stations>,
    means: Arc<Sealed<Means>>,
    /// Every row's noise is this many times what `means` assumed. So means without known noise serve for any nugget.
    times: f64,
    /// What a value of 1 is in the data's units, once the matrix is scaled. It is a power of two.
    unit: f64,
}

impl Intact for Merged {
    fn is_intact(&self) -> bool {
        self.stations.is_intact() && self.means.is_intact()
    }
}

impl Merged {
    pub(super) fn new(stations: Arc<Stations>, means: Arc<Sealed<Means>>, times: f64) -> Self {
        Self { stations, means, times, unit: 1.0 }
    }

    /// For the matrix divided by the square of `unit`. The methods below then answer in those units.
    pub fn scaled(self, unit: f64) -> Self {
        Self { unit, ..self }
    }

    /// The scaled noise of each station's mean.
    pub fn noise(&self) -> StationNoise {
        StationNoise { table: self.means.noise.clone(), factor: self.factor() }
    }

    /// The mean of one of the data's vectors at a station.
    #[inline]
    pub fn mean(&self, vector: usize, station: usize) -> f64 {
        self.means.vectors[vector][station] * self.scale_of(vector)
    }

    /// The rounding of the means.
    pub fn rounding(&self) -> DataRounding {
        self.means.rounding.scaled(|vector| self.scale_of(vector), self.factor())
    }

    /// What the deviations add to the log-likelihood.
    pub fn within(&self) -> Within {
        let Within { rows, logdet, logdet_size, gram, deviation_sizes } = &self.means.within;
        let (logarithm, data) = (Twofold::from(self.times).ln() * *rows as f64, deviation_sizes.len());
        Within {
            rows: *rows,
            logdet: *logdet + logarithm,
            logdet_size: *logdet_size,
            gram: gram
                .iter()
                .zip(self.scales_of_pairs())
                .map(|(&sum, scale)| sum * scale / self.factor())
                .collect(),
            deviation_sizes: (0..data)
                .map(|a| deviation_sizes[a] * self.scale_of(a).powi(2) / self.factor())
                .collect(),
        }
    }

    /// What the rows' deviations from their stations' means add to the derivatives by the nugget.
    pub fn by_nugget(&self) -> ByNugget {
        let (ByNugget { trace, squared_norm, forms, cubes }, factor) = (&self.means.by_nugget, self.factor());
        ByNugget {
            trace: trace / factor,
            squared_norm: squared_norm / factor / factor,
            forms: forms
                .iter()
                .zip(self.scales_of_pairs())
                .map(|(sum, scale)| sum * scale / factor / factor)
                .collect(),
            cubes: cubes
                .iter()
                .zip(self.scales_of_pairs())
                .map(|(sum, scale)| sum * scale / factor / factor / (factor * self.means.reference))
                .collect(),
        }
    }

    /// With known noise the rows' weights change with the nugget. This adds what that does to its derivative and to its
    /// information, from a block of `X` whose first columns are at these `stations`.
    pub fn measure_drift(&self, stations: &[u32], x: &Cast, sums: &mut DerivativeSums) {
        let (Means { drifts, second_drifts, reference, couplings, .. }, factor) =
            (&**self.means, self.factor());
        let mut add = |term, weight, entry: &dyn Fn(usize, usize, usize) -> Option<f64>| {
            let entry =
                |r, c| stations.get(c).and_then(|&station| entry(r, c, station as usize)).unwrap_or(0.0);
            sums.add_form(term, weight, x, Original::from(Dense::from_fn(x.rows(), x.cols(), entry)).whole());
        };
        add(Term::Drift, 2.0, &|r, _, station| Some(drifts.get(r)?[station] * self.scale_of(r) / factor));
        add(Term::SecondDrift, 1.0, &|r, _, station| {
            Some(second_drifts.get(r)?[station] * self.scale_of(r) / factor / (factor * reference))
        });
        add(Term::Coupled, 1.0, &|r, c, station| Some(couplings.get(station)? / factor * x.get(r, c)));
    }

    /// What leave-one-out needs to know of each of a station's [rows](Stations::rows).
    #[inline]
    pub fn members(&self, design: &Design, station: usize) -> Vec<Member> {
        let (rows, weights) =
            (self.stations.rows(station), self.stations.weights(station, self.means.nugget));
        let entry = |vector: usize, row: usize| design.vectors()[vector][rows[row] as usize];
        let splits =
            Vec::from_iter((0..design.vectors().len()).map(|vector| weights.split(|row| entry(vector, row))));
        let member = |row: usize| {
            let weighted = |(vector, split): (usize, &Split)| {
                split.deviation(row, entry(vector, row))[1] * self.scale_of(vector) / self.factor()
            };
            Member {
                share: weights.share(row),
                precision: weights.own_precision(row) / self.factor(),
                weighted: splits.iter().enumerate().map(weighted).collect(),
            }
        };
        (0..rows.len()).map(member).collect()
    }

    /// What the means' noises are multiplied by.
    fn factor(&self) -> f64 {
        self.times / self.unit / self.unit
    }

    /// Only the values are scaled with the matrix.
    fn scale_of(&self, vector: usize) -> f64 {
        if vector == 0 { self.unit.recip() } else { 1.0 }
    }

    fn scales_of_pairs(&self) -> impl Iterator<Item = f64> {
        let all = 0..self.means.vectors.len();
        itertools::iproduct!(all.clone(), all).map(|(a, b)| self.scale_of(a) * self.scale_of(b))
    }
}
