//! What a model of logarithms needs of all the rows, whatever its shift.
//!
//! This takes one pass over the data. After that, the data at any shift can be made row by row, so a node that holds only
//! a part of a large dataset never reads the rest.

use std::sync::Arc;

use geometry::Paged;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed, Twofold};

/// A sample of up to about the second number of values is sorted, and cut into at most the first number of groups.
const GROUPS: usize = 256;
const SAMPLE: usize = 16_384;

/// What the logarithms need of a model's mean. The [design](crate::Design) has that, and in turn may be made of logarithms.
pub trait Basis: Intact {
    /// An orthonormal basis of the mean's terms.
    fn basis_vectors(&self) -> &[Paged<f64>];

    /// Whether the first of those is a constant.
    fn has_intercept(&self) -> bool;
}

/// The least value has no logarithm at some shift.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[error(
    "row {row}: the value {least:?} has no logarithm at a shift of {shift:?}. It is the least value, so the shift \
     must be above {:?}; give such a shift, let a fit estimate it, or drop the row",
    0.0 - least
)]
pub struct NoLogarithm {
    /// The first row that has it, from 1.
    pub row: usize,
    /// That value.
    pub least: f64,
    /// The shift that was tried.
    pub shift: f64,
}

/// The values as they were given, with the basis of the mean's terms.
#[derive(Debug)]
pub struct Untransformed<B> {
    pub(super) values: Paged<f64>,
    /// Its residual is not used.
    design: Arc<B>,
    summary: Sealed<ValueGroups>,
}

/// Groups of rows that have much the same value.
#[derive(Debug, Serialize, Deserialize)]
pub struct ValueGroups {
    /// The least value, and the first row that has it.
    least: (f64, u32),
    /// A row belongs to the group whose median is nearest.
    medians: Vec<f64>,
    /// The sum of each vector of the basis over each group.
    sums: Vec<Vec<Twofold>>,
}

impl ValueGroups {
    /// Those values that are in the sample, among some `rows` of so many in `all`. Each comes after its number in the file.
    pub fn sample(all: usize, rows: impl Iterator<Item = (u32, f64)>) -> Vec<f64> {
        let thinning = all.div_ceil(SAMPLE) as u64;
        rows.filter(|row| geometry::is_sampled(row.0 as usize + 1, thinning)).map(|row| row.1).collect()
    }

    /// From all of that sample, with no rows yet.
    pub fn new(mut sample: Vec<f64>) -> Self {
        sample.sort_unstable_by(f64::total_cmp);
        let medians =
            sample.chunks(sample.len().div_ceil(GROUPS)).map(|group| group[group.len() / 2]).collect();
        Self { least: (f64::INFINITY, 0), medians, sums: Vec::new() }
    }

    /// Each row comes as its number in the file, its value, and its place in the vectors of the `basis`.
    pub fn add(&mut self, rows: impl Iterator<Item = (u32, f64, usize)>, basis: &[Paged<f64>]) {
        let edges = self.medians.windows(2).map(|two| two[0].midpoint(two[1])).collect_vec();
        self.sums.resize(basis.len(), vec![Twofold::ZERO; self.medians.len()]);
        for (row, value, place) in rows {
            if place.is_multiple_of(SAMPLE) {
                geometry::checkpoint();
            }
            let group = edges.partition_point(|&edge| edge < value);
            self.sums.iter_mut().zip(basis).for_each(|(sums, vector)| sums[group] += vector[place]);
            self.lower_to((value, row));
        }
    }

    /// With the rows of both.
    pub fn joined(mut self, other: Self) -> Self {
        self.lower_to(other.least);
        self.sums
            .iter_mut()
            .flatten()
            .zip(other.sums.into_iter().flatten())
            .for_each(|(sum, its)| *sum += its);
        self
    }

    fn lower_to(&mut self, row: (f64, u32)) {
        self.least = if row < self.least { row } else { self.least };
    }
}

impl<B: Basis> Untransformed<B> {
    /// From the values of the dataset that the `design` is of.
    pub fn new(values: &[f64], design: Arc<B>) -> Self {
        let rows = (0..).zip(values.iter().copied());
        let mut groups = ValueGroups::new(ValueGroups::sample(values.len(), rows.clone()));
        groups.add(rows.map(|(row, value)| (row, value, row as usize)), design.basis_vectors());
        Self::of_groups(values.to_vec().into(), design, groups)
    }

    /// The same without reading them, if all the rows have been added to these `groups`.
    pub fn of_groups(values: Paged<f64>, design: Arc<B>, groups: ValueGroups) -> Self {
        Self { values, design, summary: groups.into() }
    }

    /// The design that it was made with.
    pub fn design(&self) -> &Arc<B> {
        &self.design
    }

    /// How many values there are.
    pub fn rows(&self) -> usize {
        self.values.len()
    }

    /// All that the data's vectors are made from in one row: its value, and then its entries of the basis.
    pub fn row(&self, row: usize) -> impl Iterator<Item = f64> + Clone {
        [&self.values].into_iter().chain(self.design.basis_vectors()).map(move |column| column[row])
    }

    /// The memory that it holds now, without the design.
    pub fn heap_bytes(&self) -> usize {
        self.values.heap_bytes() + GROUPS * size_of::<Twofold>() * (1 + self.summary.sums.len())
    }

    /// The least value plus `shift`, if that has a logarithm.
    pub(super) fn gap(&self, shift: f64) -> Result<f64, NoLogarithm> {
        let (least, row) = (self.summary.least.0, self.summary.least.1 as usize + 1);
        if least + shift > 0.0 { Ok(least + shift) } else { Err(NoLogarithm { row, least, shift }) }
    }

    pub(super) fn median(&self) -> f64 {
        self.summary.medians[self.summary.medians.len() / 2]
    }

    /// About the coefficients, on the basis, of the least squares fit to a `function` of the values. Any others would give
    /// the same likelihood, but these leave a small residual, which loses fewer digits.
    pub(super) fn fit(&self, function: impl Fn(f64) -> f64) -> Vec<f64> {
        let heights = self.summary.medians.iter().copied().map(function).collect_vec();
        self.summary.sums.iter().map(|sums| tile::dot(&heights, sums.iter().map(|sum| &sum.hi))).collect()
    }
}

impl<B: Basis> Intact for Untransformed<B> {
    fn is_intact(&self) -> bool {
        self.values.is_intact() && self.design.is_intact() && self.summary.is_intact()
    }
}
