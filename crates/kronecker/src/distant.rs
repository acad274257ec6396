//! The correlations of a huge cell's moments with a distant cell, by interpolation (Lemmas 13 and 55).
//!
//! Without it, the entries of the windows would take time in proportion to the square of the stations.

use std::sync::OnceLock;

use covariance::Covariance;
use farfield::{ErrorBound, Frame, Orders, Points, lebesgue, rank};
use geometry::Sites;
use rustc_hash::FxHashMap;
use tile::Dense;
use tile::rows::Rows;

use crate::ROUNDOFF;
use crate::cells::Cells;

/// A cell with so many stations may be interpolated.
const HUGE: usize = 4_096;
/// But not in a panel with at most so many, which is quick enough without that error.
const FEW_STATIONS: usize = 40_000;
/// What that adds to the error of its moments. The weights on such a cell are small.
pub const ERROR: f64 = 1e-10;
/// The nodes along each side.
const ORDER: usize = 16;

pub fn is_huge(cells: &Cells, cell: usize) -> bool {
    cells.size(cell) >= HUGE && cells.size(cells.root()) > FEW_STATIONS
}

pub struct Distant {
    bound: ErrorBound,
    /// Of each huge cell.
    nodes: FxHashMap<usize, Nodes>,
}

struct Nodes {
    frame: Frame,
    orders: Orders,
    /// A row for each moment, with its weight at each node.
    weights: OnceLock<Rows>,
}

/// What the entries are of.
pub type Matrix<'a> = (&'a Covariance, &'a Sites, &'a Cells);

impl Distant {
    pub fn new((covariance, sites, cells): Matrix) -> Self {
        let nodes = |cell: usize| {
            let frame = Frame::around(sites, cells[cell].stations.clone());
            let orders = frame.half_sides().map(|half| if half > 0.0 { ORDER } else { 1 });
            (rank(orders) <= ORDER * ORDER).then(|| (cell, Nodes { frame, orders, weights: OnceLock::new() }))
        };
        Self {
            bound: ErrorBound::new(covariance).expect("a Matérn has a far field"),
            nodes: (0..cells.root()).filter(|&cell| is_huge(cells, cell)).filter_map(nodes).collect(),
        }
    }

    /// Between the moments of `a`, and those of `b` or its stations. Nothing unless `a` is huge, and they are far enough apart.
    pub fn between(
        &self,
        (covariance, sites, cells): Matrix,
        [a, b]: [usize; 2],
        at_stations: bool,
    ) -> Option<Rows> {
        let (rows, columns, stations) = (self.nodes.get(&a)?, self.nodes.get(&b), cells[b].stations.clone());
        let own = columns.is_none().then(|| Frame::around(sites, stations.clone()));
        let frame = own.as_ref().or(columns.map(|it| &it.frame))?;
        let (gap, both) =
            (Some(rows.frame.gap(frame)).filter(|&gap| gap > 0.0)?, || [rows].into_iter().chain(columns));
        let of_entry = covariance.entry_error(sites)
            + self.bound.misplacement(both().map(|it| &it.frame), gap, f64::INFINITY);
        let error =
            self.bound.error([(&rows.frame, Some(rows.orders)), (frame, columns.map(|it| it.orders))])
                + of_entry * both().map(|it| lebesgue(it.orders)).product::<f64>();
        // Lemma 55(c) counts the roundings of one side.
        let of_sums = (cells.roundings(cells.root()) + 400.0) * 250.0 + (ORDER * ORDER) as f64 * 640.0;
        (error + of_sums * ROUNDOFF <= ERROR).then_some(())?;
        let points =
            columns.map_or_else(|| Points::of_sites(sites, stations), |it| it.frame.nodes(it.orders));
        let nodes = rows.frame.nodes(rows.orders);
        let entries = Dense::from_panels(nodes.count(), points.count(), nodes.panels(&points, covariance));
        let weights = |cell: usize| {
            self.nodes[&cell].weights.get_or_init(|| self.nodes[&cell].weights_of(sites, cells, cell))
        };
        let block = weights(a).times(&Rows::of_dense(&entries));
        Some(match columns {
            _ if at_stations => block,
            Some(_) => block.times(&weights(b).transposed()),
            None => cells.moments_of(b, block.transposed().entries()).transposed(),
        })
    }
}

impl Nodes {
    /// Those of the moments of a cell within its frame.
    fn weights_of(&self, sites: &Sites, cells: &Cells, cell: usize) -> Rows {
        geometry::checkpoint();
        match cells[cell].halves.map(|halves| halves.map(|half| self.weights_of(sites, cells, half))) {
            Some([first, second]) => cells.joined(cell, [&first, &second]),
            None => {
                cells.moments_of(cell, &self.frame.lagrange(sites, cells[cell].stations.clone(), self.orders))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use covariance::Model;

    use super::*;

    #[test]
    fn interpolated_entries_are_within_their_error() {
        let place =
            |nth: u32| [0.618_033_988_7, 0.754_877_666_2].map(|step| 30.0 * (f64::from(nth) * step).fract());
        let places = || (0..17 * HUGE as u32).map(place);
        for sites in
            [Sites::from_points(places().map(|[x, y]| [1e6 + x, y, 0.0])), Sites::from_lon_lat(places())]
        {
            let sites = sites.select(&geometry::curve_order(&sites));
            let covariance = Covariance::new(&Model::matern(1.0, sites.diameter() / 3.0, 0.7, 0.0));
            let cells = Cells::new(&sites);
            let (matrix, huge) = ((&covariance, &sites, &cells), cells.within(cells.root(), 2 * HUGE));
            let (distant, a, b) = (Distant::new(matrix), huge[0], huge[huge.len() - 1]);
            assert!(distant.between(matrix, [a, huge[1]], false).is_none());
            for b in [b, cells.within(b, 300)[0], cells.within(b, 0)[0]] {
                let [rows, columns] = [a, b].map(|cell| (&sites, cells[cell].stations.clone()));
                let mut exact =
                    cells.moments_of(a, Rows::of_dense(&covariance.between(rows, columns)).entries());
                let at_stations = cells[b].halves.is_none();
                if !at_stations {
                    exact = cells.moments_of(b, exact.transposed().entries()).transposed();
                }
                let found = distant.between(matrix, [a, b], at_stations).expect("they are far apart");
                tile::rows::add(exact.entries_mut(), -1.0, found.entries());
                assert!(exact.inner(&exact) < ERROR * ERROR * (cells.size(a) * cells.size(b)) as f64);
            }
        }
    }
}
