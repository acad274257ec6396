//! Whole vectors, and their parcels to and from the regions.
//!
//! A *batch* is a few whole vectors, which one task has. It has a row for each station, and in that each vector's modes in turn.
//! A region has all the vectors, but only on its *reach*: the variables or the gaps that its columns have.

use itertools::Itertools;
use tile::Strided;
use tile::rows::{Rows, add, add_product, dot};

use crate::exchange::Parcel;
use crate::ground::Ground;

/// A batch has about this many numbers a station, which makes good use of the far field; but no more in all than the second.
const BATCH: [usize; 2] = [96, 20_000_000];

/// Some vectors, cut into batches.
#[derive(Clone, Copy)]
pub struct Batches {
    pub vectors: usize,
    /// The last batch may have fewer.
    pub each: usize,
}

impl Batches {
    pub fn new(vectors: usize, stations: usize, times: usize) -> Self {
        Self { vectors, each: (BATCH[0].min(BATCH[1] / stations) / times).clamp(1, vectors) }
    }

    /// With so many vectors in place of each.
    pub fn times(self, factor: usize) -> Self {
        Self { vectors: factor * self.vectors, each: factor * self.each }
    }

    pub fn count(self) -> usize {
        self.vectors.div_ceil(self.each)
    }

    pub fn range(self, batch: usize) -> std::ops::Range<usize> {
        batch * self.each..self.vectors.min((batch + 1) * self.each)
    }

    /// For a region: the vectors in each of so many `layers`, from the batches' parcels on a reach of so many `rows`.
    pub fn join(self, parcels: &[Parcel], rows: usize, layers: usize) -> Vec<Rows> {
        let mut all = (0..layers).map(|_| Rows::zeros(rows, self.vectors)).collect_vec();
        for row in 0..rows {
            for (layer, all) in all.iter_mut().enumerate() {
                for (some, parcel) in all[row].chunks_mut(self.each).zip(parcels) {
                    let given = parcel[row * some.len() * layers + layer..].iter().step_by(layers);
                    some.iter_mut().zip(given).for_each(|(to, &entry)| *to = entry);
                }
            }
        }
        all
    }

    /// The inverse of that.
    pub fn split(self, layers: &[Rows]) -> Vec<Parcel> {
        let (rows, count) = (layers[0].count(), layers.len());
        let mut parcels =
            (0..self.count()).map(|it| parcel(rows * count * self.range(it).len())).collect_vec();
        for row in 0..rows {
            for (batch, parcel) in parcels.iter_mut().enumerate() {
                self.range(batch).for_each(|vector| parcel.extend(layers.iter().map(|it| it[row][vector])));
            }
        }
        parcels
    }
}

/// An empty one, with room for so many numbers and its padding.
fn parcel(numbers: usize) -> Parcel {
    Vec::with_capacity(numbers + tile::STRIP)
}

/// The reach of each region.
pub struct Reaches(Vec<Vec<usize>>);

impl Reaches {
    /// A region has three: that of its columns of `U`, that of all its windows, and that of its columns of `V`.
    pub fn parcel(reaches: [&[u32]; 3]) -> Parcel {
        let lengths = reaches.map(|reach| reach.len() as u32);
        lengths.iter().chain(reaches.into_iter().flatten()).map(|&it| f64::from(it)).collect()
    }

    pub fn of_parcels(parcels: &[Parcel]) -> [Self; 3] {
        std::array::from_fn(|nth| {
            let of_region = |parcel: &Parcel| {
                let first = 3 + parcel[..nth].iter().sum::<f64>() as usize;
                parcel[first..][..parcel[nth] as usize].iter().map(|&it| it as usize).collect()
            };
            Self(parcels.iter().map(of_region).collect())
        })
    }

    fn gather<'a>(&self, width: usize, row: impl Fn(usize) -> &'a [f64]) -> Vec<Parcel> {
        let of_region = |reach: &Vec<usize>| {
            let mut parcel = parcel(reach.len() * width);
            reach.iter().for_each(|&it| parcel.extend_from_slice(row(it)));
            parcel
        };
        self.0.iter().map(of_region).collect()
    }

    /// The rows of the regions' parcels, each with its variable or its gap.
    fn rows<'a>(
        &'a self,
        parcels: &'a [Parcel],
        width: usize,
    ) -> impl Iterator<Item = (&'a usize, &'a [f64])> {
        self.0.iter().zip(parcels).flat_map(move |(reach, parcel)| reach.iter().zip(parcel.chunks(width)))
    }

    /// Each region's variables of a batch of `values`.
    pub fn deal(&self, ground: &Ground, values: &Rows) -> Vec<Parcel> {
        let moments = ground.cells.up(values);
        self.gather(values.width(), |it| {
            it.checked_sub(values.count()).map_or_else(|| &values[it], |it| &moments[it])
        })
    }

    /// Its transpose: a batch of so many `vectors` of weights, from the regions' sums of the complete panel's columns.
    pub fn weights(&self, Ground { grid, cells, .. }: &Ground, parcels: &[Parcel], vectors: usize) -> Rows {
        let [mut weights, mut moments] =
            [grid.stations(), cells.all_moments()].map(|rows| Rows::zeros(rows, vectors * grid.times()));
        for (&row, more) in self.rows(parcels, weights.width()) {
            add(
                row.checked_sub(grid.stations()).map_or_else(|| &mut weights[row], |it| &mut moments[it]),
                1.0,
                more,
            );
        }
        cells.down(&moments, &mut weights);
        weights
    }

    /// Each region's rows of some vectors on the gaps.
    pub fn deal_gaps(&self, all: &Rows) -> Vec<Parcel> {
        self.gather(all.width(), |gap| &all[gap])
    }

    /// Its transpose, from sums of their columns.
    pub fn fills(&self, ground: &Ground, parcels: &[Parcel], vectors: usize) -> Rows {
        let mut all = Rows::zeros(ground.grid.gaps(), vectors);
        self.rows(parcels, vectors).for_each(|(&gap, more)| add(&mut all[gap], 1.0, more));
        all
    }
}

impl Ground {
    /// The products of each vector of one batch with each of another.
    pub fn gram(&self, left: &Rows, right: &Rows) -> Rows {
        let times = self.grid.times();
        let (vectors, mut sums) = (left.width() / times, vec![0.0; left.width() * left.width() / times]);
        tile::vectorized(
            #[inline(always)]
            || {
                for row in 0..left.count() {
                    let pairs = itertools::iproduct!(left[row].chunks(times), right[row].chunks(times));
                    for (sums, (a, b)) in sums.chunks_mut(times).zip(pairs) {
                        itertools::izip!(sums, a, b).for_each(|(sum, a, b)| *sum += a * b);
                    }
                }
            },
        );
        Rows::from_fn(vectors, vectors, |r, c| sums[(r * vectors + c) * times..][..times].iter().sum())
    }

    /// What a batch of weights has at the gaps.
    pub fn at_gaps(&self, weights: &Rows) -> Rows {
        let times = self.grid.times();
        Rows::from_fn(self.grid.gaps(), weights.width() / times, |gap, vector| {
            let [station, time] = self.grid.gap(gap);
            dot(&self.modes.vectors[time], &weights[station][vector * times..])
        })
    }

    /// Its transpose: adds values that are zero but at the gaps to a batch.
    pub fn add_fills(&self, weight: f64, fills: &Rows, values: &mut Rows) {
        for gap in 0..self.grid.gaps() {
            let [station, time] = self.grid.gap(gap);
            for (modes, fill) in values[station].chunks_mut(self.grid.times()).zip(&fills[gap]) {
                add(modes, weight * fill, &self.modes.vectors[time]);
            }
        }
    }

    /// Turns the product of a batch `x` with the correlation into that with the complete panel's matrix.
    pub fn add_noise(&self, x: &Rows, mut product: Rows) -> Rows {
        let times = self.grid.times();
        for (product, x) in product.entries_mut().chunks_mut(times).zip(x.entries().chunks(times)) {
            itertools::izip!(product, x, &self.modes.values).for_each(|(it, x, value)| *it = value * *it + x);
        }
        product
    }
}

/// Adds the products of each vector's modes at each station with a matrix.
pub fn add_mixed(sums: &mut Rows, batch: &Rows, matrix: &Rows) {
    add_product(sums.entries_mut(), Strided::by_rows(batch.entries(), matrix.count()), matrix);
}
