//! Picks well-spread sites: each time, the one furthest from all that were picked before.
//!
//! A gap counts for more where sites are dense. Without that weight a tight cluster would get
//! hardly a pick, and its part of the factor would stay dense.

use std::ops::Range;

use tile::STRIP;

use super::bisection::{Site, cut};
use crate::sites::{Bounds, squared_distance};

/// The gap of a site that has been picked; below that of any other, even a repeat of it.
const PICKED: f64 = -1.0;

/// Reorders sites bisected into strips, so that every prefix of up to `count` is well spread.
pub(super) fn spread_first(sites: &[Site], count: usize) -> Vec<Site> {
    let mut gaps = vec![f64::MAX; sites.len()];
    let mut root = Cell::new(sites, 0..sites.len());
    let mut order = Vec::with_capacity(sites.len());
    for _ in 0..count {
        crate::checkpoint();
        let picked = root.best.position;
        order.push(sites[picked]);
        gaps[picked] = PICKED;
        root.approach(picked, sites, &mut gaps);
    }
    order.extend(sites.iter().zip(gaps).filter(|&(_, gap)| gap != PICKED).map(|(site, _)| site));
    order
}

struct Cell {
    positions: Range<usize>,
    bounds: Bounds,
    halves: Option<Box<[Cell; 2]>>,
    /// The largest squared distance from a site in here to its nearest pick.
    widest_gap: f64,
    best: Candidate,
}

#[derive(Clone, Copy)]
struct Candidate {
    merit: f64,
    position: usize,
}

impl Candidate {
    fn or_better(self, other: Self) -> Self {
        if other.merit > self.merit { other } else { self }
    }
}

impl Cell {
    fn new(sites: &[Site], positions: Range<usize>) -> Self {
        let halves = (positions.len() > STRIP).then(|| {
            let middle = positions.start + cut(positions.len(), STRIP);
            Box::new([Self::new(sites, positions.start..middle), Self::new(sites, middle..positions.end)])
        });
        let bounds = Bounds::of(sites[positions.clone()].iter().map(|site| site.point));
        let best = Candidate { merit: f64::MAX, position: positions.start };
        Self { positions, bounds, halves, widest_gap: f64::MAX, best }
    }

    /// Narrows the gaps that a new pick changes, visiting only the cells within their reach.
    fn approach(&mut self, picked: usize, sites: &[Site], gaps: &mut [f64]) {
        let point = sites[picked].point;
        if !self.positions.contains(&picked) && self.bounds.squared_distance_to(point) >= self.widest_gap {
            return;
        }
        if let Some([low, high]) = self.halves.as_deref_mut() {
            low.approach(picked, sites, gaps);
            high.approach(picked, sites, gaps);
            (self.widest_gap, self.best) =
                (low.widest_gap.max(high.widest_gap), low.best.or_better(high.best));
            return;
        }
        let mut best = Candidate { merit: PICKED, position: self.positions.start };
        for position in self.positions.clone() {
            gaps[position] = gaps[position].min(squared_distance(sites[position].point, point));
            best = best.or_better(Candidate { merit: gaps[position], position });
        }
        self.widest_gap = best.merit;
        let size = self.bounds.diagonal().max(1e-100);
        self.best = Candidate { merit: best.merit / (size * size.sqrt()), ..best };
    }
}
