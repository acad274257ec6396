//! Finding a site that a dataset has twice. Without a nugget that makes the matrix singular.

use super::verdict::Refusal;
use crate::problem::{Cached, Problem};

/// The two earliest rows of the dataset that are at one site and have no known noise, if any are.
struct Repeat(Option<[usize; 2]>);

impl Cached for Repeat {
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// For a model with no nugget. It costs a sort, once for each dataset, where a factorization would cost far more.
pub(super) fn refuse(problem: &Problem) -> Result<(), Refusal> {
    let find = || {
        let all = problem.dataset().sites();
        let exact = (0..all.len()).filter(|&row| all.noise().is_none_or(|noise| noise[row] == 0.0));
        // Adding zero makes the two zeros of floating point one.
        let bits = |row| all.placed(row).map(|it| [it.hi, it.lo].map(|part| (part + 0.0).to_bits()));
        let mut sites: Vec<_> = exact.map(|row| (bits(row), row + 1)).collect();
        sites.sort_unstable();
        let repeats =
            sites.windows(2).filter(|pair| pair[0].0 == pair[1].0).map(|pair| [pair[0].1, pair[1].1]);
        Repeat(repeats.min_by_key(|rows| rows[1]))
    };
    problem.cached(|_| true, find).0.map_or(Ok(()), |[first, row]| Err(Refusal::RepeatedSite { row, first }))
}
