//! Finding a site that a dataset has twice. Without a nugget that makes the matrix singular.

use covariance::Model;
use problem::{Cached, Problem};

use super::verdict::Refusal;

/// See [`geometry::Sites::first_repeat`].
pub(crate) struct Repeat(pub Option<[usize; 2]>);

impl Cached for Repeat {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// Only rows whose nugget is zero count. It costs a sort, where a factorization would cost far more. If that is all the rows, it
/// is done once for each dataset. Otherwise it is not done for a stored one.
pub(crate) fn refuse(problem: &Problem, model: &Model) -> Result<(), Refusal> {
    let (sites, nuggets) = (problem.dataset().sites(), model.nugget_values());
    let repeat = match model.nugget_range() {
        [_, 0.0] => problem.cached(|_| true, || Repeat(sites.first_repeat())).0,
        [0.0, _] if !problem.is_stored() => sites.first_repeat_among(|kind| nuggets[kind] == 0.0),
        _ => None,
    };
    repeat.map_or(Ok(()), |[first, row]| Err(Refusal::RepeatedSite { row: row + 1, first: first + 1 }))
}
