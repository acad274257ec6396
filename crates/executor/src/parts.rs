//! How an owner's share of a node's workers is divided between their runs.
//!
//! Among many jobs, equal parts would draw a few seconds of work out for so long that it met one fault after another. So a
//! job has more, the fewer have older runs. See `journal/bug-work-crawls-among-many-fits.md`.

use std::collections::BTreeMap;

/// Each job has half as much as the one before it, down to this one. So none has less than a seventh of an equal part.
const LOWEST_RANK: u32 = 5;

/// The part of each run, given their owners and their jobs, the oldest first.
pub(crate) fn parts(runs: &[(u64, u64)]) -> Vec<f64> {
    let (mut ranks, mut jobs) = (BTreeMap::new(), BTreeMap::<u64, u32>::new());
    for &(owner, job) in runs {
        ranks
            .entry((owner, job))
            .or_insert_with(|| *jobs.entry(owner).and_modify(|count| *count += 1).or_insert(1));
    }
    let part = |run @ (owner, _): &(u64, u64)| {
        let of_job = weight(ranks[run]) / (1..=jobs[owner]).map(weight).sum::<f64>();
        of_job / runs.iter().filter(|&other| other == run).count() as f64
    };
    runs.iter().map(part).collect()
}

fn weight(rank: u32) -> f64 {
    0.5_f64.powi(rank.min(LOWEST_RANK) as i32)
}
