//! The means of all the stations, as one attempt sees them.

use std::ops::Range;
use std::sync::Arc;

use check::{DataRounding, DerivativeSums, Member, Term, Within};
use covariance::{Design, NoiseLevels, StationNoise};
use geometry::Paged;
use geometry::stored::{CHUNK, Form, Life, Lookup, Survey, require};
use serde::{Deserialize, Serialize};
use tile::{Cast, Dense, Intact, Original, Sealed, Twofold};

use super::Stations;
use super::means::{ByNugget, Means, Noises, Sums};
use super::run::Runs;
use super::weights::Split;
use crate::stored::Vectors;

/// The [`Means`] of each run of stations. Those of a stored form are made as they are read.
pub(super) struct AllMeans {
    each: Paged<Means>,
    noise: Arc<Paged<[f64; 2]>>,
    sums: Sealed<Sums>,
    name: Sealed<Merging>,
}

impl AllMeans {
    pub fn new(runs: &Arc<Runs>, design: &Arc<Design>, noises: Noises) -> Self {
        let name = Merging(Vectors::of(design), noises.clone());
        let Some(form) = &runs.form else {
            let means = Means::new(&runs.each[0], [0, runs.stations], design, &noises);
            let (noise, sums) = (Arc::new(means.noise.clone().into()), means.sums.clone().into());
            return Self { each: vec![means].into(), noise, sums, name: name.into() };
        };
        let each = by_chunk(runs.clone(), design.clone(), noises);
        let own = each.clone();
        let noise =
            Paged::lazy(runs.stations, CHUNK, move |stations| own[stations.start / CHUNK].noise.clone());
        Self { each, noise: noise.into(), sums: form.survey(name.clone()).into(), name: name.into() }
    }

    pub fn heap_bytes(&self) -> usize {
        self.each.held().flatten().map(Means::heap_bytes).sum::<usize>() + self.noise.heap_bytes()
    }
}

fn by_chunk(runs: Arc<Runs>, design: Arc<Design>, noises: Noises) -> Paged<Means> {
    Paged::lazy(runs.each.len(), 1, move |Range { start: nth, .. }| {
        vec![Means::new(&runs.each[nth], [nth * CHUNK, runs.stations], &design, &noises)]
    })
}

/// Names the means of a stored form, so that the home of a piece can make them too.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Merging(Vectors, Noises);

impl Merging {
    fn with_means<T>(&self, form: &Form, work: impl FnOnce(&Paged<Means>, &Runs, &Design) -> T) -> T {
        let (runs, design) = (Arc::new(Runs::of_stored(form)), Arc::new(self.0.design(form)));
        let means = by_chunk(runs.clone(), design.clone(), self.1.clone());
        let made = work(&means, &runs, &design);
        require(means.is_intact() && runs.each.is_intact() && design.is_intact());
        made
    }
}

impl Survey for Merging {
    type Part = Sums;
    type Total = Sums;
    const LIFE: Life = Life::Run;

    fn of_piece(&self, form: &Form, stations: Range<usize>) -> Sums {
        self.with_means(form, |means, _, _| {
            self.total(form, stations.step_by(CHUNK).map(|first| means[first / CHUNK].sums.clone()).collect())
        })
    }

    fn total(&self, _: &Form, parts: Vec<Sums>) -> Sums {
        parts.into_iter().reduce(Sums::joined).expect("there is a station")
    }
}

/// What the pilot and the landmarks need of one station.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct OfStation {
    /// As [`StationNoise::table`] has it.
    pub noise: [f64; 2],
    /// Of the first of the data's vectors, in the data's own units.
    pub mean: f64,
    /// The sum of its rows' logarithms, if the values are transformed.
    pub logs: f64,
}

impl Lookup for Merging {
    type Item = OfStation;

    fn at(&self, form: &Form, stations: &[u32]) -> Vec<OfStation> {
        self.with_means(form, |means, runs, design| {
            let of_station = |(run, nth): (usize, usize)| {
                let rows = runs.each[run].rows(nth).iter().map(|&row| row as usize);
                let logs = design.logs().map_or(0.0, |logs| logs.jacobian(rows).logs.hi);
                OfStation { noise: means[run].noise[nth], mean: means[run].vectors[0][nth], logs }
            };
            stations.iter().map(|&station| of_station(runs.locate(station as usize))).collect()
        })
    }
}

/// The stations of one attempt.
#[derive(Clone)]
pub struct Merged {
    /// Which rows each station has.
    pub stations: Arc<Stations>,
    means: Arc<AllMeans>,
    /// Every row's noise is this many times what `means` assumed. So means without known noise serve for any nugget.
    times: f64,
    /// What a value of 1 is in the data's units, once the matrix is scaled. It is a power of two.
    unit: f64,
    /// The variance of each station's effect in the data's units, if that has joined its noise.
    effect: Option<f64>,
}

impl Intact for Merged {
    fn is_intact(&self) -> bool {
        self.stations.is_intact()
            && self.means.each.is_intact()
            && self.means.noise.is_intact()
            && self.means.sums.is_intact()
            && self.means.name.is_intact()
    }
}

impl Merged {
    pub(super) fn new(stations: Arc<Stations>, means: Arc<AllMeans>, times: f64) -> Self {
        Self { stations, means, times, unit: 1.0, effect: None }
    }

    /// For the matrix divided by the square of `unit`. The methods below then answer in those units.
    pub fn scaled(self, unit: f64) -> Self {
        Self { unit, ..self }
    }

    /// The same, if each station has an `effect` of this variance to itself.
    pub fn with_effect(self, effect: Option<f64>) -> Self {
        Self { effect, ..self }
    }

    /// That variance, scaled.
    pub fn effect(&self) -> Option<f64> {
        self.effect.map(|variance| variance / self.unit / self.unit)
    }

    /// The scaled noise of each station's mean.
    pub fn noise(&self) -> StationNoise {
        StationNoise {
            table: self.means.noise.clone(),
            factor: self.factor(),
            effect: self.effect().unwrap_or(0.0),
        }
    }

    /// The mean of one of the data's vectors at a station.
    #[inline]
    pub fn mean(&self, vector: usize, station: usize) -> f64 {
        let (run, station) = self.stations.runs.locate(station);
        self.means.each[run].vectors[vector][station] * self.scale_of(vector)
    }

    /// What those noises are like, beside a field with this `sill`.
    pub fn noise_levels(&self, sill: f64) -> NoiseLevels {
        self.means.sums.noise.levels(sill, |noise, _| self.factor() * noise + self.effect().unwrap_or(0.0))
    }

    /// Some `stations` that lie all over a stored form, without reading their chunks. Nothing unless they are stored.
    pub fn look_up(&self, stations: Vec<u32>) -> Option<Vec<OfStation>> {
        Some(self.stations.runs.form.as_ref()?.look_up(Merging::clone(&self.means.name), stations))
    }

    /// The rounding of the means.
    pub fn rounding(&self) -> DataRounding {
        self.means.sums.rounding.scaled(|vector| self.scale_of(vector), self.factor())
    }

    /// What the deviations add to the log-likelihood.
    pub fn within(&self) -> Within {
        let Within { rows, logdet, logdet_size, gram, deviation_sizes } = &self.means.sums.within;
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

    /// What the rows' deviations from their stations' means add to the derivatives by the nugget of one `kind`.
    pub fn by_nugget(&self, kind: usize) -> ByNugget {
        let (ByNugget { trace, squared_norm, forms, cubes }, factor) =
            (&self.means.sums.by_nugget[kind], self.factor());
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
                .map(|(sum, scale)| sum * scale / factor / factor / (factor * self.means.sums.reference))
                .collect(),
        }
    }

    /// With known noise the rows' weights change with the nugget. This adds what that does to its derivative and to its
    /// information, from a block of `X` whose first columns are at these `stations`.
    pub fn measure_drift(&self, stations: &[u32], x: &Cast, sums: &mut DerivativeSums) {
        (0..self.means.sums.by_nugget.len()).for_each(|kind| self.measure_drift_of(kind, stations, x, sums));
    }

    fn measure_drift_of(&self, kind: usize, stations: &[u32], x: &Cast, sums: &mut DerivativeSums) {
        let (reference, factor, runs) = (self.means.sums.reference, self.factor(), &self.stations.runs);
        let own = |(run, nth): (usize, usize)| {
            (usize::from(runs.each[run].kinds[nth]) == kind).then(|| (&self.means.each[run], nth))
        };
        let places = Vec::from_iter(stations.iter().map(|&station| own(runs.locate(station as usize))));
        type Entry<'a> = &'a dyn Fn([usize; 2], &Means, usize) -> Option<f64>;
        let mut add = |term, weight, entry: Entry| {
            let at = |r, c: usize| places.get(c).copied()?.and_then(|(means, nth)| entry([r, c], means, nth));
            let entries = Dense::from_fn(x.rows(), x.cols(), |r, c| at(r, c).unwrap_or(0.0));
            sums.add_form(term, weight, x, Original::from(entries).whole());
        };
        add(Term::Drift(kind), 2.0, &|[r, _], means, nth| {
            Some(means.drifts.get(r)?[nth] * self.scale_of(r) / factor)
        });
        add(Term::SecondDrift(kind), 1.0, &|[r, _], means, nth| {
            Some(means.second_drifts.get(r)?[nth] * self.scale_of(r) / factor / (factor * reference))
        });
        add(Term::Coupled(kind), 1.0, &|[r, c], means, nth| {
            Some(means.couplings.get(nth)? / factor * x.get(r, c))
        });
    }

    /// What leave-one-out needs to know of each of a station's [rows](Stations::rows).
    #[inline]
    pub fn members(&self, design: &Design, station: usize) -> Vec<Member> {
        let (run, station) = self.stations.runs.locate(station);
        let run = &self.stations.runs.each[run];
        let (rows, weights) = (run.rows(station), run.weights(station, &self.means.name.1.nuggets));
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
        let all = 0..self.means.sums.within.deviation_sizes.len();
        itertools::iproduct!(all.clone(), all).map(|(a, b)| self.scale_of(a) * self.scale_of(b))
    }
}
