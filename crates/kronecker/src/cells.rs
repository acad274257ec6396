//! A binary tree of cells of stations.
//!
//! A cell's *moments* are orthonormal sums of its *points*, whose weights are polynomials of degree three or less. The points
//! are its stations, or an even sample of them if they are many. So no pair of cells takes more than a fixed number of entries.
//! The stations and all cells' moments are the *variables*, and are numbered in that order.

use std::ops::Range;

use geometry::{Bounds, Sites};
use itertools::Itertools;
use tile::rows::{Rows, add, scale};
use tile::{Intact, PANEL, add_matrix_product, checksum_of, dot};

use crate::ROUNDOFF;

/// How many moments there are of each degree or less.
pub const RANKS: [usize; 4] = [1, 3, 6, 10];
pub const MOMENTS: usize = RANKS[RANKS.len() - 1];

/// The most points of a cell.
pub const POINTS: usize = 128;

pub struct Cell {
    pub stations: Range<usize>,
    pub halves: Option<[usize; 2]>,
    pub bounds: Bounds,
    /// Every so many of its stations is a point.
    pub stride: usize,
    /// Their places in [`Cells::points`].
    pub points: Range<usize>,
    /// A row for each point, and a column for each moment.
    pub weights: Rows,
}

/// Each cell comes after its halves.
pub struct Cells {
    cells: Vec<Cell>,
    /// The stations, and then the samples.
    pub points: Sites,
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
        self.seal == self.checksum() && self.points.is_intact()
    }
}

impl Cells {
    /// For at least [`MOMENTS`] sites in their [order along a curve](geometry::curve_order).
    pub fn new(sites: &Sites) -> Self {
        let (mut cells, mut points) = (Vec::new(), (0..sites.len() as u32).collect());
        grow(sites, 0..sites.len(), &mut cells, &mut points);
        let skew = |cell: &Cell| {
            let mut gram = cell.weights.transposed_times(&cell.weights);
            (0..MOMENTS).for_each(|nth| gram[nth][nth] -= 1.0);
            gram.inner(&gram).sqrt() + (MOMENTS * cell.weights.count()) as f64 * ROUNDOFF
        };
        let skew = cells.iter().map(skew).fold(0.0, f64::max);
        let all = Self { cells, points: sites.select(&points), skew, seal: 0 };
        Self { seal: all.checksum(), ..all }
    }

    fn checksum(&self) -> u64 {
        let each = self.cells.iter().map(|it| (&it.stations, it.halves, it.stride, &it.points, &it.weights));
        checksum_of(&(each.collect_vec(), self.skew))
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

    /// How many moments all the cells have.
    pub fn all_moments(&self) -> usize {
        MOMENTS * self.cells.len()
    }

    /// The variables that are a cell's moments.
    pub fn moments(&self, cell: usize) -> Range<usize> {
        let first = self.size(self.root()) + MOMENTS * cell;
        first..first + MOMENTS
    }

    /// Takes some `weights` of a cell's moments to the like weights of a `half`'s. Both are scaled as if no station were left out.
    pub fn handed_down(&self, [cell, half]: [usize; 2], weights: &Rows) -> Rows {
        let (cell, half) = (&self[cell], &self[half]);
        let nearest = cell.weights.select(half.sample().map(|it| (it - cell.stations.start) / cell.stride));
        let mut transfer = half.weights.transposed_times(&nearest);
        scale(transfer.entries_mut(), (half.stride as f64 / cell.stride as f64).sqrt());
        transfer.times(weights).truncated(weights.count())
    }

    /// All the moments of some vectors on the stations.
    pub fn up(&self, values: &Rows) -> Rows {
        let (width, mut all) = (values.width(), Rows::zeros(self.all_moments(), values.width()));
        for (cell, sums) in self.cells.iter().zip(all.entries_mut().chunks_mut(MOMENTS * width)) {
            let sample = (cell.stride > 1).then(|| values.select(cell.sample()));
            let at_points = sample.as_ref().map_or(values.part(cell.stations.clone()), Rows::entries);
            add_matrix_product(sums, cell.weights.view().transposed(), at_points, width);
        }
        all
    }

    /// Its transpose: adds what some weights of all the `moments` stand for to vectors on the stations.
    pub fn down(&self, moments: &Rows, vectors: &mut Rows) {
        let width = vectors.width();
        for (cell, own) in self.cells.iter().zip(moments.entries().chunks(MOMENTS * width)) {
            if cell.stride == 1 {
                add_matrix_product(vectors.part_mut(cell.stations.clone()), cell.weights.view(), own, width);
            } else {
                let mut shares = Rows::zeros(cell.points.len(), width);
                add_matrix_product(shares.entries_mut(), cell.weights.view(), own, width);
                cell.sample().enumerate().for_each(|(row, it)| add(&mut vectors[it], 1.0, &shares[row]));
            }
        }
    }
}

impl Cell {
    /// The stations that are its points.
    fn sample(&self) -> impl ExactSizeIterator<Item = usize> {
        self.stations.clone().step_by(self.stride)
    }
}

/// Adds the cell of some `stations`, and returns its number. The weights have the same bits on every CPU, since all nodes must
/// mean the same by a variable.
fn grow(sites: &Sites, stations: Range<usize>, cells: &mut Vec<Cell>, all: &mut Vec<u32>) -> usize {
    let middle = stations.start + geometry::curve_cut(stations.len());
    let halves = (stations.len() > PANEL && stations.end - middle >= MOMENTS)
        .then(|| [stations.start..middle, middle..stations.end].map(|half| grow(sites, half, cells, all)));
    let bounds = Bounds::of(stations.clone().map(|station| sites.point(station)));
    let (centre, sides) = (bounds.centre(), bounds.sides());
    let axes = (0..3).sorted_by(|&a, &b| sides[b].total_cmp(&sides[a])).collect_vec();
    let powers = |station: usize| {
        let point = sites.point(station);
        let [x, y] = [axes[0], axes[1]].map(|it| (point[it] - centre[it]) / sides[it].max(f64::MIN_POSITIVE));
        let mut all = [1.0; MOMENTS];
        for (degree, (&first, &end)) in (1..).zip(RANKS.iter().tuple_windows()) {
            (first..end - 1).for_each(|nth| all[nth] = x * all[nth - degree]);
            all[end - 1] = y * all[first - 1];
        }
        all
    };
    let stride = stations.len().div_ceil(POINTS);
    let (sample, mut points) = (stations.clone().step_by(stride), stations.clone());
    if stride > 1 {
        points = all.len()..all.len() + sample.len();
        all.extend(sample.clone().map(|it| it as u32));
    }
    let weights = orthonormal(&sample.map(powers).collect_vec());
    cells.push(Cell { stations, halves, bounds, stride, points, weights });
    cells.len() - 1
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
