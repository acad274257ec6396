//! How an owner's share of a node's workers is divided between their runs.
//!
//! Among many jobs, equal parts would draw a few seconds of work out for so long that it met one fault after another. So the
//! job with the oldest run has half, and the others divide the rest. See `journal/bugs/work-crawls-among-many-fits.md`.

use std::collections::BTreeSet;

/// The part of each run, given their owners and their jobs, the oldest first.
pub(crate) fn parts(runs: &[(u64, u64)]) -> Vec<f64> {
    let part = |&(owner, job): &(u64, u64)| {
        let jobs = runs.iter().filter(|run| run.0 == owner).map(|run| run.1);
        let of_job = match BTreeSet::from_iter(jobs.clone()).len() {
            1 => 1.0,
            _ if jobs.clone().next() == Some(job) => 0.5,
            all => 0.5 / (all - 1) as f64,
        };
        of_job / jobs.filter(|&other| other == job).count() as f64
    };
    runs.iter().map(part).collect()
}
