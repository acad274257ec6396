//! What the pairs' errors add up to on one region.

use covariance::{Sample, Sampling};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::plan::{Pair, Side, points};
use super::{Operator, add};
use crate::tree::Id;
use crate::{Tree, lebesgue};

/// Bounds on `E`, the true matrix less the operator in exact arithmetic, and on rounding, for the rows of one region.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errors {
    /// At least the sum of the norms of the blocks of `E` that any one site is in. If this is `d`, then
    /// `|x'Ey|^2 <= sum(d x^2) sum(d y^2)` over all sites, and the largest `d` bounds the eigenvalues of `E`.
    pub norms: f64,
    /// At least the sum of the squares of the entries of `E`.
    pub squares: f64,
    /// The most by which the rounding of generated entries moves an entry of an interpolated block, or of any block of a
    /// centred covariance.
    pub magnified: f64,
    /// No generated entry was charged a smaller error.
    pub least_rounding: f64,
    /// For each vector. If these add up to `a` and `b` over all regions, the rounding of generated entries moves the
    /// bilinear form of two vectors by at most `sqrt(a b)`.
    pub weights: Vec<f64>,
    /// The `weights` of any vector add up to at most its squared length times the largest of these.
    pub gain: f64,
    /// For each vector, the most by which the rounding of generated entries moves its product at one site.
    pub moved: Vec<f64>,
    /// If entries were [sampled](super::Operator::sampled): how, and what their rounding did to the quadratic form.
    pub sample: Option<(Sampling, Sample)>,
}

/// What the sides of one region's pairs say of the rounding of their entries.
///
/// A side's terms are a list of numbers: its [weights](Errors::weights), what it adds to [`Errors::moved`] at each of its
/// sites, and the two sums of its sample.
pub(super) struct Rounding {
    weights: Vec<f64>,
    moved: FxHashMap<Id, Vec<f64>>,
    sample: Sample,
}

impl Rounding {
    /// For this many vectors.
    pub fn new(width: usize) -> Self {
        Self { weights: vec![0.0; width], moved: FxHashMap::default(), sample: Sample::default() }
    }

    /// The length of a side's list.
    pub fn numbers(width: usize) -> usize {
        2 * width + 2
    }

    /// Takes in a side that has these sites of the region. Of all the regions that a side has, only one `counts` its sums.
    pub fn add(&mut self, sites: Id, terms: &[f64], counts: bool) {
        let width = self.weights.len();
        add(self.moved.entry(sites).or_insert_with(|| vec![0.0; width]), &terms[width..]);
        if counts {
            add(&mut self.weights, terms);
            self.sample.add(&Sample { sum: terms[2 * width], squares: terms[2 * width + 1] });
        }
    }

    /// A site is moved by all the sides that it is in.
    fn most_moved(&self, tree: &Tree) -> Vec<f64> {
        let (mut most, mut on_path) = (Vec::new(), vec![0.0; self.weights.len()]);
        for &cluster in self.moved.keys() {
            on_path.fill(0.0);
            tree.path(cluster)
                .filter_map(|id| self.moved.get(&id))
                .for_each(|moved| add(&mut on_path, moved));
            keep_larger(&mut most, &on_path);
        }
        most
    }
}

fn keep_larger(most: &mut Vec<f64>, others: &[f64]) {
    most.resize(most.len().max(others.len()), 0.0);
    most.iter_mut().zip(others).for_each(|(most, other)| *most = most.max(*other));
}

impl Errors {
    /// From all the pairs that have rows in a region. Nothing unless they have as many entries there as the matrix.
    pub(super) fn of<'a>(
        operator: &Operator,
        region: usize,
        pairs: impl Iterator<Item = &'a Pair>,
        rounding: Rounding,
        sampling: Option<Sampling>,
    ) -> Option<Self> {
        let (tree, least_rounding) = (&*operator.tree, operator.accuracy.absolute);
        let (moved, Rounding { weights, sample, .. }) = (rounding.most_moved(tree), rounding);
        let sample = sampling.map(|sampling| (sampling, sample));
        let (mut errors, mut entries) =
            (Self { weights, moved, sample, least_rounding, ..Self::default() }, 0);
        let size = |(cluster, _): Side| tree[cluster].sites.len();
        let run = tree.run(region);
        let meets_region = |id: Id| tree[id].sites.start < run.end && run.start < tree[id].sites.end;
        let magnification = |(_, orders): Side| orders.map_or(1.0, lebesgue);
        // For each cluster, its terms of the norms and of the gain.
        let mut terms = FxHashMap::<Id, [f64; 2]>::default();
        for &Pair { sides: [a, b], error, rounding, is_dropped } in pairs {
            let ways = [[a, b], [b, a]].into_iter().take(if a == b { 1 } else { 2 });
            for [own, other] in ways.filter(|[own, _]| meets_region(own.0)) {
                let count = size(own).min(run.len()) * size(other);
                entries += count;
                errors.squares += count as f64 * error * error;
                if own.1.or(other.1).is_some() || operator.is_centred() {
                    errors.magnified =
                        errors.magnified.max(rounding * magnification(own) * magnification(other));
                }
                let [norms, gain] = terms.entry(own.0).or_default();
                *norms += error * (size(own) as f64 * size(other) as f64).sqrt();
                if !is_dropped {
                    let ratio = points(tree, other) as f64 / points(tree, own) as f64;
                    *gain += rounding * ratio * magnification(own).powi(2) * size(own) as f64;
                }
            }
        }
        [errors.norms, errors.gain] = [0, 1].map(|nth| {
            let on_path =
                |&cluster: &Id| tree.path(cluster).filter_map(|it| Some(terms.get(&it)?[nth])).sum();
            terms.keys().map(on_path).fold(0.0, f64::max)
        });
        (entries == run.len() * size((tree.root(), None))).then_some(errors)
    }

    /// Takes in those of another region. The `squares`, the `weights` and the sample add up, and of the rest the larger is kept.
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
        self.magnified = self.magnified.max(other.magnified);
        self.weights.resize(self.weights.len().max(other.weights.len()), 0.0);
        add(&mut self.weights, &other.weights);
        keep_larger(&mut self.moved, &other.moved);
    }
}
