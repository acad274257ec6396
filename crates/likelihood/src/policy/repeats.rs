//! Finding a site that a dataset has twice. Without a nugget that makes the matrix singular.

use covariance::Model;
use problem::{Cached, Problem};

use super::verdict::Refusal;

/// See [`geometry::Sites::first_repeat`].
struct Repeat(Option<[usize; 2]>);

impl Cached for Repeat {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// Only rows whose nugget is zero count. It costs a sort, where a factorization would cost far more. If that is all the rows, it
/// is done once for each dataset. A stored one has found its repeats already.
pub(crate) fn refuse(problem: &Problem, model: &Model) -> Result<(), Refusal> {
    let (sites, nuggets) = (problem.dataset().sites(), model.nugget_values());
    let repeat = match model.nugget_range() {
        [least, _] if least > 0.0 => None,
        _ if let Some(stored) = problem.stored() => {
            stored.form.first_repeat(|kind| nuggets.get(kind) == Some(&0.0))
        }
        [_, 0.0] => problem.cached(|_| true, || Repeat(sites.first_repeat())).0,
        _ => sites.first_repeat_among(|row| nuggets[sites.kind(row)] == 0.0),
    };
    repeat.map_or(Ok(()), |[first, row]| Err(Refusal::RepeatedSite { row: row + 1, first: first + 1 }))
}
