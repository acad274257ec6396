//! The *patch* of sites from which a block's [kriging weights](crate::influence) come.
//!
//! Its edge shows in the weights, so it must be wide. But the sites further out act only through the field's smooth part, and a few of
//! them together do so much as one with less noise would. So on a surface only the nearest sites are taken one by one. That takes a sixth of
//! the flops for the same weights (`journal/decisions/thinned-patches.md`).

use std::ops::Range;

use geometry::{Bounds, Hierarchy, Level, SIBLINGS};
use itertools::Itertools;
use problem::Ordered;
use tile::PANEL;

/// The most sites in a group of one of the nearer cells. In the other cells all are one group.
const SMALL_GROUP: usize = 5;
/// The site that stands for a group has at most this many times the least noise in it. The excess is subtracted from its variance,
/// and a huge one would leave nothing of the field's.
const MOST_NOISIER: f64 = 100.0;

/// How much a patch has besides its block.
#[derive(Clone, Copy)]
pub(super) struct Width {
    /// The sites that are taken one by one.
    pub singles: usize,
    /// The cells whose other sites are taken in [small groups](SMALL_GROUP).
    pub nearer: usize,
    /// Those, and the cells that are taken as a whole.
    pub cells: usize,
}

#[derive(Default)]
pub(super) struct Patch {
    /// One of each group, then those that stand for themselves, and last the block's own.
    pub sites: Vec<u32>,
    /// For each group, its noise as a share of that of the site that stands for it.
    pub shares: Vec<f64>,
    /// How many sites all those stand for.
    pub covered: usize,
}

#[derive(Clone, Copy)]
struct Site {
    number: usize,
    place: [f64; 3],
    /// From the block's box.
    squared_gap: f64,
}

impl Patch {
    /// That of a block of the `finest` level. Each site has a `place`, and a variance of its `noise`.
    pub fn new(
        (order, finest): (&Ordered, &Level),
        block: usize,
        width: Width,
        place: impl Fn(usize) -> [f64; 3],
        noise: impl Fn(usize) -> f64,
    ) -> Self {
        let own = sites_under(order, 1, block);
        let bounds = Bounds::of(own.clone().map(&place));
        let site = |number| {
            let place = place(number);
            Site { number, place, squared_gap: bounds.squared_gap(&Bounds::of([place].into_iter())) }
        };
        let of_cell = |&cell: &usize| {
            let sites = sites_under(order, 0, cell).map(site).collect_vec();
            (sites.iter().map(|it| it.squared_gap).sum::<f64>() / sites.len() as f64, sites)
        };
        let count = (3 * width.cells / 2).max(2 * (width.singles / PANEL + SIBLINGS));
        let mut cells = cells_round(finest, block, count)[SIBLINGS..].iter().map(of_cell).collect_vec();
        cells.sort_by(|a, b| a.0.total_cmp(&b.0));

        // A gap is not negative, so its bits are in its order.
        let rank = |site: &Site| (site.squared_gap.to_bits(), site.number);
        let mut ranks = cells.iter().flat_map(|(_, sites)| sites).map(rank).collect_vec();
        let beyond = (ranks.len() > width.singles).then(|| *ranks.select_nth_unstable(width.singles).1);
        let (mut patch, mut singles) = (Self::default(), Vec::new());
        for (nth, (_, mut sites)) in cells.into_iter().enumerate().rev() {
            let nearest = sites.extract_if(.., |it| beyond.is_none_or(|beyond| rank(it) < beyond));
            singles.extend(nearest.map(|it| it.number));
            if nth < width.cells && !sites.is_empty() {
                patch.add_groups(&mut sites, if nth < width.nearer { SMALL_GROUP } else { PANEL }, &noise);
            }
        }
        patch.covered += singles.len() + own.len();
        patch.sites.extend(singles.into_iter().chain(own).map(|site| site as u32));
        patch
    }

    /// Halves some `sites` until each group has at `most` so many. The one in the middle of a group stands for it.
    fn add_groups(&mut self, sites: &mut [Site], most: usize, noise: &impl Fn(usize) -> f64) {
        if sites.len() > most {
            let sides = Bounds::of(sites.iter().map(|it| it.place)).sides();
            let widest = sides.into_iter().position_max_by(f64::total_cmp).expect("there are axes");
            sites.sort_by(|a, b| a.place[widest].total_cmp(&b.place[widest]));
            let halves: [_; 2] = sites.split_at_mut(sites.len() / 2).into();
            return halves.into_iter().for_each(|half| self.add_groups(half, most, noise));
        }
        let mean =
            [0, 1, 2].map(|axis| sites.iter().map(|it| it.place[axis]).sum::<f64>() / sites.len() as f64);
        let offset = |site: &Site| site.place.iter().zip(mean).map(|(a, b)| (a - b) * (a - b)).sum::<f64>();
        let least = sites.iter().map(|it| noise(it.number)).fold(f64::INFINITY, f64::min);
        let candidates = sites.iter().filter(|it| noise(it.number) <= MOST_NOISIER * least);
        let middle = candidates.min_by(|a, b| offset(a).total_cmp(&offset(b))).expect("it has a site");
        let own = noise(middle.number);
        let weight = |site: &Site| if own > 0.0 { own / noise(site.number) } else { 1.0 };
        self.sites.push(middle.number as u32);
        self.shares.push(sites.iter().map(weight).sum::<f64>().recip());
        self.covered += sites.len();
    }
}

/// A block's cells, and then their neighbours and so on, until there are about so many in all.
fn cells_round(finest: &Level, block: usize, count: usize) -> Vec<usize> {
    let (mut cells, mut nth) = (Vec::from_iter(block * SIBLINGS..(block + 1) * SIBLINGS), 0);
    while nth < cells.len() && cells.len() < count {
        for cell in finest.neighbours(cells[nth]..cells[nth] + 1) {
            if !cells.contains(&(cell as usize)) {
                cells.push(cell as usize);
            }
        }
        nth += 1;
    }
    cells
}

/// The sites under a cell, without the padding.
pub(super) fn sites_under(order: &Ordered, level: usize, cell: usize) -> Range<usize> {
    let [start, end] =
        [cell, cell + 1].map(|cell| order.rows.len().min(cell * Hierarchy::sites_in_cell(level)));
    start..end
}

#[cfg(test)]
mod tests {
    use geometry::Dataset;
    use problem::Problem;

    use super::*;

    /// The patch of a block on a square grid, whose sites have this `noise`.
    fn on_a_grid(side: usize, width: Width, noise: impl Fn(usize) -> f64) -> Patch {
        let row = |site: usize| format!("{},{},1\n", site % side, site / side);
        let csv = format!("x,y,value\n{}", String::from_iter((0..side * side).map(row)));
        let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
        let Hierarchy { rows, sites, levels } = Hierarchy::new(problem.dataset().sites(), 1);
        let (order, finest) = (Ordered { rows: rows.into(), sites }, Level::new(levels[0].clone(), -1.0));
        Patch::new((&order, &finest), 1, width, |site| order.sites.charted(site), noise)
    }

    #[test]
    fn the_groups_of_a_patch_have_the_precision_of_all_their_sites() {
        for noise in [0.0, 0.3] {
            let patch = on_a_grid(64, Width { singles: 96, nearer: 24, cells: 64 }, |_| noise);
            assert_eq!((patch.covered, patch.sites.len() - patch.shares.len()), (64 + 64 * PANEL, 64 + 96));
            let in_groups: f64 = patch.shares.iter().map(|share| share.recip()).sum();
            assert!((in_groups - (64 * PANEL - 96) as f64).abs() < 1e-9);
            assert!(patch.sites.len() < 300 && patch.sites.iter().all_unique());
            assert!(patch.sites.ends_with(&Vec::from_iter(64..128)));
        }
    }

    #[test]
    fn a_site_with_a_huge_noise_stands_for_no_precise_ones() {
        let noise = |site: usize| if site.is_multiple_of(3) { 1e20 } else { 0.3 };
        let patch = on_a_grid(64, Width { singles: 96, nearer: 24, cells: 64 }, noise);
        assert!(patch.shares.len() > 50 && patch.shares.iter().all(|&share| share >= 1.0 / PANEL as f64));
    }

    #[test]
    fn a_patch_that_is_wider_than_the_data_has_each_site_once() {
        let patch = on_a_grid(11, Width { singles: 96, nearer: 24, cells: 64 }, |_| 0.3);
        assert_eq!(Vec::from_iter(patch.sites.into_iter().sorted()), Vec::from_iter(0..121));
    }
}
