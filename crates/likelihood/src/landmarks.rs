//! A few hundred sites that tell most of what only a few sites can tell. See `queries/information.rs` for their use.

use itertools::Itertools;

use crate::problem::{Cached, Problem};

/// Sites that are spread over the domain. They tell of the longest scales.
const SPREAD: usize = 256;
/// The closest pairs of sites. They tell of a small nugget, and of a range below the usual spacing.
const PAIRS: usize = 96;
/// Pairs are sought within runs of this many sites along a space-filling curve.
const RUN: usize = tile::STRIP;

/// Their rows in the dataset, in order.
#[derive(Default)]
pub(crate) struct Landmarks(Vec<u32>);

impl Cached for Landmarks {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

impl Landmarks {
    pub fn of(problem: &Problem) -> std::sync::Arc<Self> {
        problem.cached(|_| true, || Self::choose(problem.dataset().sites()))
    }

    pub fn contains(&self, row: u32) -> bool {
        self.0.binary_search(&row).is_ok()
    }

    fn choose(sites: &geometry::Sites) -> Self {
        let curve = geometry::curve_order(sites);
        let spread = curve.iter().copied().step_by(curve.len().div_ceil(SPREAD));
        let nearest = |run: &[u32], site: u32| {
            let others = run.iter().filter(|&&other| other > site);
            others
                .map(|&other| {
                    (sites.squared_distance(site as usize, other as usize).to_bits(), [site, other])
                })
                .min()
        };
        let pairs = curve.chunks(RUN).flat_map(|run| run.iter().filter_map(|&site| nearest(run, site)));
        Self(spread.chain(pairs.k_smallest(PAIRS).flat_map(|(_, pair)| pair)).sorted().dedup().collect())
    }
}
