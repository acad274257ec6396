//! Finding a site that a dataset has twice. Without a nugget that makes the matrix singular.

use std::hash::BuildHasher;
use std::sync::Arc;

use geometry::Sites;
use problem::{Cached, Problem};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use super::verdict::Refusal;

/// The rows of the dataset that are at the site of an earlier one, among those that have no known noise.
#[derive(Serialize, Deserialize)]
pub(crate) struct Repeat {
    pub count: usize,
    /// The earliest of them, after the row that it repeats.
    first: Option<[usize; 2]>,
}

impl Cached for Repeat {
    fn heap_bytes(&self) -> usize {
        0
    }
}

impl Repeat {
    /// It costs a sort, once for each dataset, where a factorization would cost far more.
    pub fn of(problem: &Problem) -> Arc<Self> {
        problem.cached(|_| true, || Self::find(problem.dataset().sites()))
    }

    fn find(all: &Sites) -> Self {
        let exact = (0..all.len()).filter(|&row| all.noise().is_none_or(|noise| noise[row] == 0.0));
        // Adding zero makes the two zeros of floating point one.
        let bits = |row| all.placed(row).map(|it| [it.hi, it.lo].map(|part| (part + 0.0).to_bits()));
        let hash = |row| FxBuildHasher.hash_one(all.point(row).map(|part| (part + 0.0).to_bits()));
        let mut rows: Vec<_> = exact.map(|row| (hash(row), row)).collect();
        rows.sort_unstable_by_key(|row| row.0);
        rows.chunk_by_mut(|a, b| a.0 == b.0)
            .for_each(|alike| alike.sort_unstable_by_key(|it| (bits(it.1), it.1)));
        let repeats = rows.windows(2).filter(|two| two[0].0 == two[1].0 && bits(two[0].1) == bits(two[1].1));
        let first = repeats.clone().map(|two| [two[0].1 + 1, two[1].1 + 1]).min_by_key(|rows| rows[1]);
        Self { count: repeats.count(), first }
    }
}

/// For a model with no nugget.
pub(super) fn refuse(problem: &Problem) -> Result<(), Refusal> {
    Repeat::of(problem).first.map_or(Ok(()), |[first, row]| Err(Refusal::RepeatedSite { row, first }))
}
