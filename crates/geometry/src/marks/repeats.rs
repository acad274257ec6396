//! Finding the rows that were measured at one place. A *station* is all the rows with one site, time and replicate,
//! with one kind, and with the same loadings on any random effects: one label, and one value in the column of each slope.

use std::collections::HashSet;

use super::MarkedSites;
use crate::hashing::hash;
use crate::{Paged, Sites};

/// Estimates how many different sites there are among some, in one pass and little memory. It keeps only the hashes that
/// begin with `zeros` zero bits, so each stands for `2^zeros` sites.
#[derive(Default)]
pub(crate) struct Distinct {
    kept: HashSet<u64>,
    zeros: u32,
}

impl Distinct {
    /// Up to this many are counted exactly. Beyond that the estimate is good to about 1%.
    const MOST_KEPT: usize = 32_768;

    pub fn add(&mut self, coordinates: impl Iterator<Item = f64>) {
        let hash = hash(coordinates.map(bits));
        if hash.leading_zeros() >= self.zeros && self.kept.insert(hash) && self.kept.len() > Self::MOST_KEPT {
            self.zeros += 1;
            self.kept.retain(|hash| hash.leading_zeros() >= self.zeros);
        }
    }

    pub fn estimate(&self) -> usize {
        self.kept.len() << self.zeros
    }

    /// The least hashes in order, and up to half as many as are counted exactly.
    pub fn least(&self, count: usize) -> Vec<u64> {
        itertools::Itertools::k_smallest_relaxed(self.kept.iter().copied(), count).collect()
    }
}

impl Sites {
    /// An estimate of how many different sites there are. It takes one pass, and little memory.
    pub fn estimate_distinct(&self) -> usize {
        let mut distinct = Distinct::default();
        (0..self.len()).for_each(|site| distinct.add(self.coordinates(site)));
        distinct.estimate()
    }

    /// The earliest site that is the same as an earlier one, after that one. Only those without known noise count.
    pub fn first_repeat(&self) -> Option<[usize; 2]> {
        self.first_repeat_among(|_| true)
    }

    /// The same among the sites that `count`.
    pub fn first_repeat_among(&self, count: impl Fn(usize) -> bool) -> Option<[usize; 2]> {
        let is_exact = |row: usize| self.noise().is_none_or(|noise| noise[row] == 0.0);
        let exact = (0..self.len()).filter(|&row| is_exact(row) && count(row));
        let key = |row| self.placed(row).map(|it| [it.hi, it.lo].map(bits));
        let mut rows: Vec<_> = exact.map(|row| (hash(self.point(row).map(bits).into_iter()), row)).collect();
        rows.sort_unstable_by_key(|row| row.0);
        rows.chunk_by_mut(|a, b| a.0 == b.0)
            .for_each(|alike| alike.sort_unstable_by_key(|it| (key(it.1), it.1)));
        let repeats = rows.windows(2).filter(|two| two[0].0 == two[1].0 && key(two[0].1) == key(two[1].1));
        repeats.map(|two| [two[0].1, two[1].1]).min_by_key(|rows| rows[1])
    }

    pub(super) fn coordinates(&self, site: usize) -> impl Iterator<Item = f64> {
        (0..self.parts_used()).map(move |part| self.part(part, site))
    }
}

impl MarkedSites {
    /// For each row, the first row of its station. Rows are compared as they were given, so no metric changes this.
    pub fn first_repeats(&self) -> Vec<u32> {
        self.first_repeats_with(&self.slopes)
    }

    /// The same for rows that have these `slopes`.
    pub(crate) fn first_repeats_with(&self, slopes: &[Paged<f64>]) -> Vec<u32> {
        let key = |row: u32| {
            let time = self.times.iter().map(move |times| bits(times[row as usize]));
            let labels = [&self.replicates, &self.groups, &self.kinds].into_iter().flatten();
            let labels = labels.map(move |all| u64::from(all[row as usize]));
            let slopes = slopes.iter().map(move |all| bits(all[row as usize]));
            self.sites.coordinates(row as usize).map(bits).chain(time).chain(labels).chain(slopes)
        };
        let mut rows: Vec<_> = (0..self.sites.len() as u32).map(|row| (hash(key(row)), row)).collect();
        rows.sort_unstable();
        // Two keys with one hash may cut a station in two. Each part is then a station of its own, and the likelihood is
        // still exact.
        let mut first = vec![0; rows.len()];
        for station in rows.chunk_by(|a, b| a.0 == b.0 && key(a.1).eq(key(b.1))) {
            station.iter().for_each(|&(_, row)| first[row as usize] = station[0].1);
        }
        first
    }

    /// These rows, each of which stands for a [station](Sites::station).
    pub fn as_stations(&self, rows: &[u32]) -> Self {
        let selected = self.select(rows);
        Self { sites: selected.sites.numbered(), ..selected }
    }
}

/// The bits of a number. Adding zero turns -0 into +0, so that the two compare equal.
pub(super) fn bits(number: f64) -> u64 {
    (number + 0.0).to_bits()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_station_has_one_site_and_one_time() {
        let sites = Sites::from_points([0.0, 1.0, -0.0, 0.0, 1.0 + f64::EPSILON].map(|x| [x, 2.0, 0.0]));
        let first = |times| MarkedSites::at_times(sites.clone(), times).first_repeats();
        assert_eq!(first(None), [0, 1, 0, 0, 4]);
        assert_eq!(first(Some(vec![5.0, 5.0, 6.0, 5.0, 5.0])), [0, 1, 2, 0, 4]);
    }

    #[test]
    fn the_sites_of_a_grid_are_counted_well() {
        for distinct in [200_000, 150_000] {
            let at = |nth: u32| [f64::from(nth % distinct % 500), f64::from(nth % distinct / 500), 0.0];
            let estimate = Sites::from_points((0..200_000).map(at)).estimate_distinct();
            assert!((estimate as f64 / f64::from(distinct) - 1.0).abs() < 0.04, "{estimate}");
        }
    }
}
