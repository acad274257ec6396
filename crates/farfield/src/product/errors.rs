//! What the pairs' errors add up to on one region.

use covariance::{Sample, Sampling};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::plan::{Pair, Side, magnification, points};
use super::{Operator, add};
use crate::tree::Id;

/// Bounds on `E`, the true matrix less the operator in exact arithmetic, and on rounding, for the rows of one region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errors {
    /// At least the sum of the norms of the blocks of `E` that any one site is in. If this is `d`, then
    /// `|x'Ey|^2 <= sum(d x^2) sum(d y^2)` over all sites, and the largest `d` bounds the eigenvalues of `E`.
    pub norms: f64,
    /// At least the sum of the squares of the entries of `E`.
    pub squares: f64,
    /// The most by which rounding moves an entry of an interpolated block, or of any block of a centred covariance.
    pub magnified: f64,
    /// At least the sum of the squares of what it moves them by.
    pub rounded_squares: f64,
    /// No generated entry was charged a smaller error.
    pub least_rounding: f64,
    /// For each vector. If these add up to `a` and `b` over all regions, the rounding of generated entries moves the
    /// bilinear form of two vectors by at most `sqrt(a b)`.
    pub weights: Vec<f64>,
    /// The same for the rounding of the tables' coefficients, which no sample measures.
    pub coefficients: Vec<f64>,
    /// The `weights` and `coefficients` of any vector add up to at most its squared length times the largest of these.
    pub gain: f64,
    /// For each vector, the most by which both kinds of rounding move its product at one site.
    pub moved: Vec<f64>,
    /// If entries were [sampled](super::Operator::sampled): how, and what their rounding did to the quadratic form.
    pub sample: Option<(Sampling, Sample)>,
}

/// What the pairs of one cluster add to its [`Errors`], of those that are known only once they have been multiplied.
#[derive(Clone, Default)]
pub(super) struct Charges {
    pub norms: f64,
    /// These two are for each of its sites.
    pub squares: f64,
    pub rounded_squares: f64,
    pub magnified: f64,
    pub gain: f64,
    pub sample: Sample,
    /// Empty unless the operator has weights.
    pub vectors: Vec<OfVector>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct OfVector {
    pub weights: f64,
    pub coefficients: f64,
    pub moved: f64,
}

impl Charges {
    pub fn add(&mut self, other: &Self) {
        self.norms += other.norms;
        self.squares += other.squares;
        self.rounded_squares += other.rounded_squares;
        self.magnified = self.magnified.max(other.magnified);
        self.gain += other.gain;
        self.sample.add(&other.sample);
        for (own, its) in self.vectors.iter_mut().zip(&other.vectors) {
            own.weights += its.weights;
            own.coefficients += its.coefficients;
            own.moved += its.moved;
        }
    }

    /// Rounding moves each entry of a block with this many `columns` by at most `error`.
    pub fn round(&mut self, error: f64, columns: f64) {
        self.magnified = self.magnified.max(error);
        self.rounded_squares += columns * error * error;
    }

    /// As a tile carries them.
    pub fn numbers(&self) -> Vec<f64> {
        let Self { norms, squares, rounded_squares, magnified, gain, sample, ref vectors } = *self;
        let vectors = vectors.iter().flat_map(|it| [it.weights, it.coefficients, it.moved]);
        [norms, squares, rounded_squares, magnified, gain, sample.sum, sample.squares]
            .into_iter()
            .chain(vectors)
            .collect()
    }

    /// Overwrites them with the first of some [numbers](Self::numbers), and returns the rest.
    pub fn read<'a>(&mut self, numbers: &'a [f64]) -> &'a [f64] {
        let (&first, rest) = numbers.split_first_chunk().expect("they were written");
        [
            self.norms,
            self.squares,
            self.rounded_squares,
            self.magnified,
            self.gain,
            self.sample.sum,
            self.sample.squares,
        ] = first;
        for (own, &its) in self.vectors.iter_mut().zip(rest.as_chunks().0) {
            [own.weights, own.coefficients, own.moved] = its;
        }
        &rest[3 * self.vectors.len()..]
    }

    /// What they do to the sites of one region in a union. Only one region `counts` the sums over the whole union.
    pub fn for_region(mut self, counts: bool) -> Self {
        if !counts {
            self.sample = Sample::default();
            self.vectors.iter_mut().for_each(|it| *it = OfVector { moved: it.moved, ..OfVector::default() });
        }
        self
    }
}

fn keep_larger(most: &mut Vec<f64>, others: &[f64]) {
    most.resize(most.len().max(others.len()), 0.0);
    most.iter_mut().zip(others).for_each(|(most, other)| *most = most.max(*other));
}

impl Errors {
    /// From all the pairs that have rows in a region, and from the charges of the clusters that have. Nothing unless the pairs
    /// have as many entries there as the matrix.
    pub(super) fn of<'a>(
        operator: &Operator,
        region: usize,
        pairs: impl Iterator<Item = &'a Pair>,
        charges: &mut FxHashMap<Id, Charges>,
    ) -> Option<Self> {
        let (tree, mut entries) = (&*operator.tree, 0);
        let (size, run) = (|(cluster, _): Side| tree[cluster].sites.len(), tree.run(region));
        let meets_region = |id: Id| tree[id].sites.start < run.end && run.start < tree[id].sites.end;
        for &Pair { sides: [a, b], error, rounding, is_dropped, ref grid, .. } in pairs {
            let ways = [[a, b], [b, a]].into_iter().take(if a == b { 1 } else { 2 });
            for [own, other] in ways.filter(|[own, _]| meets_region(own.0)) {
                entries += size(own).min(run.len()) * size(other);
                let charges = charges.entry(own.0).or_insert_with(|| operator.no_charges());
                charges.squares += size(other) as f64 * error * error;
                charges.norms += error * (size(own) as f64 * size(other) as f64).sqrt();
                if grid.is_some() || is_dropped {
                    continue;
                }
                if own.1.or(other.1).is_some() || operator.is_centred() {
                    charges.round(rounding * magnification(own) * magnification(other), size(other) as f64);
                }
                let ratio = points(tree, other) as f64 / points(tree, own) as f64;
                charges.gain += rounding * ratio * magnification(own).powi(2) * size(own) as f64;
            }
        }
        let (mut errors, mut all) = (Self::default(), operator.no_charges());
        for (&cluster, own) in &*charges {
            // A site is charged for all the clusters that it is in.
            let mut on_path = operator.no_charges();
            tree.path(cluster).filter_map(|id| charges.get(&id)).for_each(|more| on_path.add(more));
            (errors.norms, errors.gain) = (errors.norms.max(on_path.norms), errors.gain.max(on_path.gain));
            keep_larger(&mut errors.moved, &on_path.vectors.iter().map(|it| it.moved).collect::<Vec<_>>());
            let rows = tree[cluster].sites.len().min(run.len()) as f64;
            errors.squares += own.squares * rows;
            errors.rounded_squares += own.rounded_squares * rows;
            all.add(own);
        }
        (entries == run.len() * size((tree.root(), None))).then(|| Self {
            magnified: all.magnified,
            least_rounding: operator.accuracy.absolute,
            weights: all.vectors.iter().map(|it| it.weights).collect(),
            coefficients: all.vectors.iter().map(|it| it.coefficients).collect(),
            sample: operator.sampler.as_ref().map(|sampler| (sampler.sampling.clone(), all.sample)),
            ..errors
        })
    }

    /// Takes in those of another region. Both `squares`, the `weights`, `coefficients` and the sample add up, and of the rest the
    /// larger is kept.
    pub fn add(&mut self, other: &Self) {
        match (&mut self.sample, &other.sample) {
            (sample, more) if self.weights.is_empty() => sample.clone_from(more),
            (Some((sampling, sample)), Some((its, more))) if sampling == its => sample.add(more),
            // A sample that lacks a region shows nothing.
            (sample, _) => *sample = None,
        }
        self.norms = self.norms.max(other.norms);
        self.least_rounding = self.least_rounding.max(other.least_rounding);
        self.gain = self.gain.max(other.gain);
        self.squares += other.squares;
        self.rounded_squares += other.rounded_squares;
        self.magnified = self.magnified.max(other.magnified);
        for (sums, more) in
            [(&mut self.weights, &other.weights), (&mut self.coefficients, &other.coefficients)]
        {
            sums.resize(sums.len().max(more.len()), 0.0);
            add(sums, more);
        }
        keep_larger(&mut self.moved, &other.moved);
    }
}
