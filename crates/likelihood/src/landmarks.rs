//! A few hundred sites that tell most of what only a few sites can tell. See `queries/information.rs` for their use.

use geometry::{Paged, Sites};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tile::Intact;

use crate::problem::{Cached, Curve, Problem};

/// Sites that are spread over the domain. They tell of the longest scales.
const SPREAD: usize = 256;
/// The closest pairs of sites. They tell of a small nugget, and of a range below the usual spacing.
const PAIRS: usize = 96;
/// Pairs are sought within runs of this many sites along a space-filling curve.
const RUN: usize = tile::STRIP;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Landmarks {
    /// Their rows in the dataset, in order.
    rows: Paged<u32>,
    /// They lie all over the dataset, of which a node may hold only a part. Nothing if there are no rows.
    sites: Option<Sites>,
}

impl Cached for Landmarks {
    fn heap_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.sites.as_ref().map_or(0, Sites::heap_bytes)
    }
}

impl Intact for Landmarks {
    fn is_intact(&self) -> bool {
        self.rows.is_intact() && self.sites.is_intact()
    }
}

impl Landmarks {
    pub fn of(problem: &Problem) -> std::sync::Arc<Self> {
        problem.cached(|_| true, || Self::choose(problem.dataset().sites(), &Curve::of(problem).0))
    }

    pub fn contains(&self, row: u32) -> bool {
        self.rows.binary_search(&row).is_ok()
    }

    /// The sites of some of them.
    pub fn select(&self, rows: impl Iterator<Item = u32>) -> Option<Sites> {
        let places = rows.map(|row| self.rows.binary_search(&row).ok().map(|place| place as u32));
        Some(self.sites.as_ref()?.select(&places.collect::<Option<Vec<_>>>()?))
    }

    /// The same landmarks, of a dataset that has these `rows` of theirs in turn.
    pub fn reordered(&self, rows: &[u32]) -> Self {
        let (own, places): (Vec<u32>, Vec<u32>) =
            rows.iter().zip(0..).filter(|(row, _)| self.contains(**row)).unzip();
        Self { rows: places.into(), sites: self.select(own.into_iter()) }
    }

    fn choose(sites: &Sites, curve: &[u32]) -> Self {
        let spread = curve.iter().copied().step_by(curve.len().div_ceil(SPREAD));
        // Each site of a run, with the nearest of those in later rows.
        let nearest = |run: &[u32]| {
            let rows = run.iter().copied().sorted_unstable().collect_vec();
            let own = sites.select(&rows);
            let pair = |a: usize, b: usize| (own.squared_distance(a, b).to_bits(), [rows[a], rows[b]]);
            let of_site = |a| (a + 1..rows.len()).map(|b| pair(a, b)).min();
            tile::vectorized(
                #[inline(always)]
                || (0..rows.len()).filter_map(of_site).collect_vec(),
            )
        };
        let pairs = curve.chunks(RUN).flat_map(nearest);
        let rows =
            spread.chain(pairs.k_smallest(PAIRS).flat_map(|(_, pair)| pair)).sorted().dedup().collect_vec();
        Self { sites: Some(sites.select(&rows)), rows: rows.into() }
    }
}
