//! The stations' means of the data's vectors, and the sums over the rows' deviations from them.

use check::{DataRounding, Within};
use covariance::{Design, NoiseSample};
use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::run::Run;

/// What the means take from a model.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Noises {
    /// One for each kind.
    pub nuggets: Vec<f64>,
    /// See [`DataRounding`]. It is infinite for means that serve for any multiple of the nugget.
    pub most_noise: f64,
}

/// The means of a run of stations under one model, in the data's own units. Every number has the same bits on every CPU.
#[derive(Clone, Serialize)]
pub(super) struct Means {
    /// For each station, the noise of its mean and the derivative of that by its nugget.
    pub noise: Vec<[f64; 2]>,
    /// The means, by vector and station.
    pub vectors: Vec<Vec<f64>>,
    /// The negated derivatives of the means by the nugget, in the same order. Empty without known noise, as they are then
    /// zero.
    pub drifts: Vec<Vec<f64>>,
    /// The same of `Pi v` in place of the vectors `v`, times the `reference`.
    pub second_drifts: Vec<Vec<f64>>,
    /// For each station, the coupling of its weights. Empty without known noise.
    pub couplings: Vec<f64>,
    pub sums: Sums,
}

/// Those over some stations.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sums {
    /// A variance in the data's units, which keeps cubes of precisions within range.
    pub reference: f64,
    pub noise: NoiseSample,
    pub rounding: DataRounding,
    pub within: Within,
    /// For each kind.
    pub by_nugget: Vec<ByNugget>,
}

impl Sums {
    pub fn joined(mut self, other: Self) -> Self {
        for (own, its) in self.by_nugget.iter_mut().zip(other.by_nugget) {
            let sums = [&mut own.trace, &mut own.squared_norm]
                .into_iter()
                .chain(&mut own.forms)
                .chain(&mut own.cubes);
            let terms = [its.trace, its.squared_norm].into_iter().chain(its.forms).chain(its.cubes);
            sums.zip(terms).for_each(|(sum, term)| *sum += term);
        }
        Self {
            noise: self.noise.joined(other.noise),
            rounding: self.rounding.joined(other.rounding),
            within: self.within.joined(other.within),
            ..self
        }
    }
}

/// What the deviations of one kind add to the derivative by its nugget. `Pi` is their precision matrix.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ByNugget {
    /// `tr Pi`.
    pub trace: f64,
    /// `tr Pi^2`.
    pub squared_norm: f64,
    /// `(Pi a)'(Pi b)`, for each two of the data's vectors.
    pub forms: Vec<f64>,
    /// `(Pi a)' Pi (Pi b)`. In `Sums` it is times their reference.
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
    /// The `stations` are those from the `first` on, among so many in `all`.
    pub fn new(
        stations: &Run,
        [first, all]: [usize; 2],
        design: &Design,
        &Noises { ref nuggets, most_noise }: &Noises,
    ) -> Self {
        let (data, has_known) = (design.vectors().len(), stations.known.is_some());
        let (mut within, mut gram) =
            (Within::new(stations.rows.len() - stations.count(), data), Gram::new(data));
        let (mut noise, mut couplings, mut rounding) =
            (Vec::new(), Vec::new(), DataRounding::new(data, most_noise));
        let (mut vectors, mut drifts) =
            (vec![Vec::new(); data], vec![Vec::new(); if has_known { data } else { 0 }]);
        let mut by_kind =
            Vec::from_iter(nuggets.iter().map(|_| (ByNugget::default(), Gram::new(data), Gram::new(data))));
        let (mut second_drifts, reference) =
            (drifts.clone(), if most_noise.is_finite() { most_noise } else { 1.0 });
        let [mut deviations, mut weighted, mut twice] = [(); 3].map(|()| vec![0.0; data]);
        for station in 0..stations.count() {
            let (rows, weights) = (stations.rows(station), stations.weights(station, nuggets));
            let (by_nugget, forms, cubes) = &mut by_kind[usize::from(stations.kinds[station])];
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
        let rounded = |sums: Gram| sums.finish().iter().map(|sum| sum.hi).collect();
        let finished =
            |(sums, forms, cubes)| ByNugget { forms: rounded(forms), cubes: rounded(cubes), ..sums };
        let by_nugget = by_kind.into_iter().map(finished).collect();
        // These noises include their nuggets, so the sample need not tell the kinds apart.
        let sample =
            NoiseSample::of(all, first..first + noise.len(), |station| (noise[station - first][0], 0));
        let sums = Sums { reference, noise: sample, rounding, within, by_nugget };
        Self { noise, vectors, drifts, second_drifts, couplings, sums }
    }

    pub fn heap_bytes(&self) -> usize {
        size_of::<f64>() * self.noise.len() * (3 + self.vectors.len() + 2 * self.drifts.len())
    }
}
