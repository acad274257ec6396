//! Finding a site that a dataset has twice. Without a nugget that makes the matrix singular.

use problem::{Cached, Problem};

use super::verdict::Refusal;

/// See [`geometry::Sites::first_repeat`].
pub(crate) struct Repeat(pub Option<[usize; 2]>);

impl Cached for Repeat {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// For a model with no nugget. It costs a sort, once for each dataset, where a factorization would cost far more.
pub(crate) fn refuse(problem: &Problem) -> Result<(), Refusal> {
    let Repeat(repeat) = *problem.cached(|_| true, || Repeat(problem.dataset().sites().first_repeat()));
    repeat.map_or(Ok(()), |[first, row]| Err(Refusal::RepeatedSite { row: row + 1, first: first + 1 }))
}
