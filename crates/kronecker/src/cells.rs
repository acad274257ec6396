//! A binary tree of cells of stations.
//!
//! A cell's *moments* are orthonormal sums of its stations, whose weights are polynomials of degree two or less. They are
//! sums of its halves' moments. The stations and all cells' moments are the *variables*, and are numbered in that order.

use std::ops::Range;

use geometry::{Bounds, Sites};
use itertools::Itertools;
use tile::rows::{Rows, add, scale};
use tile::{Intact, PANEL, add_matrix_product, checksum_of, dot};

use crate::ROUNDOFF;

/// How many moments there are of each degree or less.
pub const RANKS: [usize; 3] = [1, 3, 6];
pub const MOMENTS: usize = RANKS[2];

pub struct Cell {
    pub stations: Range<usize>,
    pub halves: Option<[usize; 2]>,
    pub bounds: Bounds,
    /// The most steps from it down to a leaf.
    pub height: usize,
    /// A column for each moment. The rows are its stations if it is a leaf, and otherwise its halves' moments.
    pub weights: Rows,
}

/// Each cell comes after its halves.
pub struct Cells {
    cells: Vec<Cell>,
    /// The Gram matrix of any cell's moments is within this of the identity, in norm.
    pub skew: f64,
    seal: u64,
}

impl std::ops::Index<usize> for Cells {
    type Output = Cell;

    fn index(&self, cell: usize) -> &Cell {
        &self.cells[cell]
    }
}

impl Intact for Cells {
    fn is_intact(&self) -> bool {
        self.seal == self.checksum()
    }
}

impl Cells {
    /// For at least [`MOMENTS`] sites in their [order along a curve](geometry::curve_order).
    pub fn new(sites: &Sites) -> Self {
        let mut all = Self { cells: Vec::new(), skew: 0.0, seal: 0 };
        all.grow(sites, 0..sites.len());
        let skew = |cell: &Cell| {
            let mut gram = cell.weights.transposed_times(&cell.weights);
            (0..MOMENTS).for_each(|nth| gram[nth][nth] -= 1.0);
            gram.inner(&gram).sqrt() + (MOMENTS * cell.weights.count()) as f64 * ROUNDOFF
        };
        all.skew = (all[all.root()].height + 1) as f64 * all.cells.iter().map(skew).fold(0.0, f64::max);
        Self { seal: all.checksum(), ..all }
    }

    fn checksum(&self) -> u64 {
        let each = self.cells.iter().map(|it| (&it.stations, it.halves, &it.weights));
        checksum_of(&(each.collect_vec(), self.skew))
    }

    /// The weights have the same bits on every CPU, since all nodes must mean the same by a variable.
    fn grow(&mut self, sites: &Sites, stations: Range<usize>) -> usize {
        let middle = stations.start + geometry::curve_cut(stations.len());
        let halves = (stations.len() > PANEL && stations.end - middle >= MOMENTS)
            .then(|| [stations.start..middle, middle..stations.end].map(|half| self.grow(sites, half)));
        let bounds = Bounds::of(stations.clone().map(|station| sites.point(station)));
        let (centre, sides) = (bounds.centre(), bounds.sides());
        let axes = (0..3).sorted_by(|&a, &b| sides[b].total_cmp(&sides[a])).collect_vec();
        let powers = |station: usize| {
            let point = sites.point(station);
            let [x, y] =
                [axes[0], axes[1]].map(|it| (point[it] - centre[it]) / sides[it].max(f64::MIN_POSITIVE));
            [1.0, x, y, x * x, x * y, y * y]
        };
        let parts = match halves {
            Some(halves) => halves.map(|half| self.sums(half, &powers)).concat(),
            None => stations.clone().map(powers).collect(),
        };
        let height = halves.iter().flatten().map(|&half| 1 + self[half].height).max().unwrap_or(0);
        self.cells.push(Cell { stations, halves, bounds, height, weights: orthonormal(&parts) });
        self.cells.len() - 1
    }

    /// A cell's moments of some functions, without the kernels.
    fn sums(&self, cell: usize, values: &impl Fn(usize) -> [f64; MOMENTS]) -> [[f64; MOMENTS]; MOMENTS] {
        let (Cell { stations, halves, weights, .. }, mut sums) = (&self[cell], [[0.0; MOMENTS]; MOMENTS]);
        let take = |(nth, part): (usize, [f64; MOMENTS])| {
            sums.iter_mut().zip(&weights[nth]).for_each(|(sum, &weight)| add(sum, weight, &part));
        };
        match halves {
            Some(halves) => {
                halves.iter().flat_map(|&half| self.sums(half, values)).enumerate().for_each(take)
            }
            None => stations.clone().map(values).enumerate().for_each(take),
        }
        sums
    }

    pub fn root(&self) -> usize {
        self.cells.len() - 1
    }

    pub fn size(&self, cell: usize) -> usize {
        self[cell].stations.len()
    }

    /// The largest cells within one that have at most so many stations, or are leaves. They are in order.
    pub fn within(&self, cell: usize, most: usize) -> Vec<usize> {
        match self[cell].halves.filter(|_| self.size(cell) > most) {
            Some(halves) => halves.map(|half| self.within(half, most)).concat(),
            None => vec![cell],
        }
    }

    /// The one of those with the least `gap`, and that gap, unless the `best` so far is no further. No half is nearer than its cell.
    pub fn nearest(
        &self,
        cell: usize,
        most: usize,
        gap: &impl Fn(usize) -> f64,
        best: (f64, usize),
    ) -> (f64, usize) {
        match self[cell].halves.filter(|_| self.size(cell) > most) {
            _ if gap(cell) >= best.0 && best.1 != self.root() => best,
            Some([a, b]) => {
                let halves = if gap(a) <= gap(b) { [a, b] } else { [b, a] };
                halves.into_iter().fold(best, |best, half| self.nearest(half, most, gap, best))
            }
            None => (gap(cell), cell),
        }
    }

    /// The roundoffs in a cell's moments of some vectors, as a share of their norm (Lemma 55).
    pub fn roundings(&self, cell: usize) -> f64 {
        // A leaf has fewer than 40 stations, and each further sum has twice as many terms as there are moments.
        (40 + 2 * MOMENTS * self[cell].height) as f64 * (MOMENTS as f64).sqrt()
    }

    pub fn variables(&self) -> usize {
        self.moments(self.root()).end
    }

    /// The variables that are a cell's moments.
    pub fn moments(&self, cell: usize) -> Range<usize> {
        let first = self.size(self.root()) + MOMENTS * cell;
        first..first + MOMENTS
    }

    /// A cell's moments of some vectors, from their rows at its stations.
    pub fn moments_of(&self, cell: usize, values: &[f64]) -> Rows {
        let width = values.len() / self.size(cell);
        let Some([first, second]) = self[cell].halves else {
            let mut sums = Rows::zeros(MOMENTS, width);
            add_matrix_product(sums.entries_mut(), self[cell].weights.view().transposed(), values, width);
            return sums;
        };
        let (before, after) = values.split_at(self.size(first) * width);
        self.joined(cell, [&self.moments_of(first, before), &self.moments_of(second, after)])
    }

    /// The same from those of its halves.
    pub fn joined(&self, cell: usize, halves: [&Rows; 2]) -> Rows {
        let (width, both) = (halves[0].width(), halves.map(Rows::entries).concat());
        let mut sums = Rows::zeros(MOMENTS, width);
        add_matrix_product(sums.entries_mut(), self[cell].weights.view().transposed(), &both, width);
        sums
    }

    /// The variables that a cell's moments are sums of.
    fn parts(&self, cell: usize) -> Vec<usize> {
        match self[cell].halves {
            Some(halves) => halves.iter().flat_map(|&half| self.moments(half)).collect(),
            None => self[cell].stations.clone().collect(),
        }
    }

    /// All the variables of some vectors on the stations.
    pub fn up(&self, values: &Rows) -> Rows {
        let mut all = Rows::zeros(self.variables(), values.width());
        all.part_mut(0..values.count()).copy_from_slice(values.entries());
        for (nth, cell) in self.cells.iter().enumerate() {
            let sums = cell.weights.transposed_times(&all.select(self.parts(nth).into_iter()));
            all.part_mut(self.moments(nth)).copy_from_slice(sums.entries());
        }
        all
    }

    /// Its transpose: the vectors on the stations that some weights of all the variables stand for.
    pub fn down(&self, mut all: Rows) -> Rows {
        for (nth, cell) in self.cells.iter().enumerate().rev() {
            let shares = cell.weights.times(&all.select(self.moments(nth)));
            self.parts(nth)
                .into_iter()
                .enumerate()
                .for_each(|(row, it)| add(&mut all[it], 1.0, &shares[row]));
        }
        all.truncated(self.size(self.root()))
    }
}

/// Gram and Schmidt's method, with each step taken twice. A column that depends on the earlier ones, as where the stations
/// are in a line, gives way to a unit vector.
fn orthonormal(rows: &[[f64; MOMENTS]]) -> Rows {
    const INDEPENDENT: f64 = 1e-6;
    let given = (0..MOMENTS).map(|column| rows.iter().map(|row| row[column]).collect_vec());
    let units = (0..rows.len()).map(|one| (0..rows.len()).map(|row| f64::from(row == one)).collect_vec());
    let mut columns = Vec::<Vec<f64>>::new();
    for mut column in given.chain(units) {
        let before = dot(&column, &column).sqrt();
        for earlier in columns.iter().chain(&columns) {
            let overlap = dot(earlier, &column);
            add(&mut column, -overlap, earlier);
        }
        let length = dot(&column, &column).sqrt();
        if length > INDEPENDENT * before.max(INDEPENDENT) {
            scale(&mut column, length.recip());
            columns.push(column);
        }
        if columns.len() == MOMENTS {
            break;
        }
    }
    Rows::from_fn(rows.len(), MOMENTS, |r, c| columns[c][r])
}
