//! What a model of logarithms needs of all the rows, whatever its shift.
//!
//! This takes one pass over the data. After that, the data at any shift can be made row by row, so a node that holds only
//! a part of a large dataset never reads the rest.

use std::sync::Arc;

use geometry::Paged;
use geometry::stored::{Reader, Writer};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed};

/// The rows are sorted by value, and cut into at most this many groups.
const GROUPS: usize = 256;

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
    summary: Sealed<Summary>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Summary {
    least: f64,
    /// The first row that has the least value, from 1.
    least_row: usize,
    groups: Vec<Group>,
}

/// Rows that have much the same value.
#[derive(Debug, Serialize, Deserialize)]
struct Group {
    median: f64,
    /// The sum of each vector of the basis over those rows.
    sums: Vec<f64>,
}

impl<B: Basis> Untransformed<B> {
    /// From the values of the dataset that the `design` is of.
    pub fn new(values: &[f64], design: Arc<B>) -> Self {
        let by_value = |&a: &u32, &b: &u32| values[a as usize].total_cmp(&values[b as usize]).then(a.cmp(&b));
        let rows = (0..values.len() as u32).sorted_unstable_by(by_value).collect_vec();
        let group = |rows: &[u32]| {
            geometry::checkpoint();
            let sum = |vector: &Paged<f64>| rows.iter().map(|&row| vector[row as usize]).sum();
            Group {
                median: values[rows[rows.len() / 2] as usize],
                sums: design.basis_vectors().iter().map(sum).collect(),
            }
        };
        let groups = rows.chunks(rows.len().div_ceil(GROUPS)).map(group).collect();
        let summary = Summary { least: values[rows[0] as usize], least_row: rows[0] as usize + 1, groups };
        Self { values: values.to_vec().into(), design, summary: summary.into() }
    }

    /// Writes what a dataset's stored form lacks of it. That has the values and the design already.
    pub fn store(&self, to: &mut Writer) {
        to.value(&self.summary);
    }

    /// Reads that back.
    pub fn load(from: &mut Reader, values: Paged<f64>, design: Arc<B>) -> Option<Self> {
        Some(Self { values, design, summary: from.value()? })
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
        self.values.heap_bytes() + GROUPS * (size_of::<Group>() + 8 * self.design.basis_vectors().len())
    }

    /// The least value plus `shift`, if that has a logarithm.
    pub(super) fn gap(&self, shift: f64) -> Result<f64, NoLogarithm> {
        let &Summary { least, least_row: row, .. } = &*self.summary;
        if least + shift > 0.0 { Ok(least + shift) } else { Err(NoLogarithm { row, least, shift }) }
    }

    pub(super) fn median(&self) -> f64 {
        self.summary.groups[self.summary.groups.len() / 2].median
    }

    /// About the coefficients, on the basis, of the least squares fit to a `function` of the values. Any others would give
    /// the same likelihood, but these leave a small residual, which loses fewer digits.
    pub(super) fn fit(&self, function: impl Fn(f64) -> f64) -> Vec<f64> {
        let groups = &self.summary.groups;
        let heights = groups.iter().map(|group| function(group.median)).collect_vec();
        let coefficient = |term: usize| tile::dot(&heights, groups.iter().map(|group| &group.sums[term]));
        (0..self.design.basis_vectors().len()).map(coefficient).collect()
    }
}

impl<B: Basis> Intact for Untransformed<B> {
    fn is_intact(&self) -> bool {
        self.values.is_intact() && self.design.is_intact() && self.summary.is_intact()
    }
}
