//! The predictors of a [`Cover`]: for each box the mean of some of its stations, and perhaps their slopes.
//!
//! Where noise dominates, the kriging weights are the stations' precisions times a smooth function. Means follow that
//! function in steps. With slopes, boxes can be several times as wide.

use std::ops::Range;

use covariance::Covariance;
use geometry::{Half, Sites};
use itertools::{Itertools, izip};
use tile::{Dense, PANEL, Strided, add_matrix_product, dot};

use super::cover::{Cover, ENTRY_FLOPS, Piece, flops};
use super::quadrature::Quadrature;
use super::stations::{AXES, Stations};

/// A slope is left out if the mean and the slopes before it leave less than this share of its sum of squares.
const INDEPENDENT: f64 = 1e-3;
/// A [`Quadrature`] is tried for runs of so many stations of a box.
const IN_QUADRATURE: Range<usize> = 12..256;

/// Each is a weighted sum of the stations that are taken from one box. The 1-norm of its weights is 1.
pub(super) struct Predictors<'a> {
    pub stations: &'a Stations,
    taken: Sums,
    /// The sums that stand for those in covariances of the field. They are the same but for any quadratures.
    nodes: Sums,
    /// Where the nodes are.
    sites: Sites,
    /// For each predictor: a bound on the standard deviation of what its nodes miss.
    pub misses: Vec<f64>,
    /// The entries that the quadratures took.
    entries: usize,
}

/// Weighted sums of stations, box by box.
#[derive(Default)]
struct Sums {
    stations: Vec<usize>,
    blocks: Vec<Block>,
    weights: Vec<f64>,
}

/// The sums of one box.
struct Block {
    stations: Range<usize>,
    /// The first is the mean.
    predictors: Range<usize>,
    /// A row for each predictor, with a number for each station.
    weights: Range<usize>,
}

impl Sums {
    fn count(&self) -> usize {
        self.blocks.last().map_or(0, |last| last.predictors.end)
    }

    /// Adds a block.
    fn push(&mut self, stations: &[usize], weights: &[f64]) {
        let after = |first: usize, count: usize| first..first + count;
        self.blocks.push(Block {
            stations: after(self.stations.len(), stations.len()),
            predictors: after(self.count(), weights.len() / stations.len()),
            weights: after(self.weights.len(), weights.len()),
        });
        self.stations.extend(stations);
        self.weights.extend(weights);
    }

    /// Each predictor of a block, with its weights.
    fn rows(&self, block: &Block) -> impl Iterator<Item = (usize, &[f64])> {
        block.predictors.clone().zip(self.weights[block.weights.clone()].chunks(block.stations.len()))
    }

    /// Each block with its stations.
    fn boxes(&self) -> impl Iterator<Item = (&Block, &[usize])> {
        self.blocks.iter().map(|block| (block, &self.stations[block.stations.clone()]))
    }

    /// From a column for each station of the first so many blocks, one for each of their predictors.
    fn combine(&self, blocks: usize, columns: &[[f64; PANEL]], sums: &mut [[f64; PANEL]]) {
        for Block { stations, predictors, weights } in &self.blocks[..blocks] {
            match (&columns[stations.clone()], &self.weights[weights.clone()]) {
                ([column], [1.0]) => sums[predictors.start] = *column,
                (columns, weights) => {
                    let sums = sums[predictors.clone()].as_flattened_mut();
                    sums.fill(0.0);
                    let weights = Strided::by_rows(weights, columns.len());
                    add_matrix_product(sums, weights, columns.as_flattened(), PANEL);
                }
            }
        }
    }
}

impl<'a> Predictors<'a> {
    /// The `field` is the covariance, and a bound on the error of its entries. No predictor takes any of the stations that
    /// the cover is [without](Cover::without).
    pub fn new(
        stations: &'a Stations,
        (cover, passed_over): (&Cover, &[usize]),
        field: (&Covariance, f64),
    ) -> Self {
        let (taken, nodes, misses, entries) = Default::default();
        let mut it = Self { stations, taken, nodes, sites: stations.select(&[]), misses, entries };
        let mut sample = Vec::new();
        for piece in &cover.0 {
            sample.clear();
            let is_taken = |station: &usize| passed_over.binary_search(station).is_err();
            sample.extend(stations.sample(piece.cell, piece.samples).filter(is_taken));
            if sample.is_empty() {
                sample.extend(piece.cell.range().find(is_taken));
            }
            let weights: &[f64] =
                if sample.len() == 1 { &[1.0] } else { &mean_and_slopes(stations, piece, &sample) };
            it.taken.push(&sample, weights);
            it.misses.resize(it.taken.count(), 0.0);
            if sample.len() < IN_QUADRATURE.start {
                it.nodes.push(&sample, weights);
            } else {
                it.push_nodes(field, (sample.clone(), weights.to_vec()), piece.tolerance);
            }
        }
        Self { sites: stations.select(&it.nodes.stations), ..it }
    }

    /// Adds the nodes of the last box that was taken. Quadratures thin runs of its stations, and then runs of their nodes.
    fn push_nodes(
        &mut self,
        field: (&Covariance, f64),
        (taken, weights): (Vec<usize>, Vec<f64>),
        tolerance: f64,
    ) {
        let (runs, misses) =
            (taken.len().div_ceil(IN_QUADRATURE.end), &mut self.misses[self.nodes.count()..]);
        let for_each = if runs > 1 { tolerance / 2.0 / runs as f64 } else { tolerance };
        let (mut nodes, mut rows) = (Vec::new(), vec![Vec::new(); misses.len()]);
        for run in (0..runs).map(|nth| nth * taken.len() / runs..(nth + 1) * taken.len() / runs) {
            let sums = Vec::from_iter(weights.chunks(taken.len()).map(|row| &row[run.clone()]));
            let own = &taken[run];
            self.entries += own.len() * own.len();
            match Quadrature::new(field, &self.stations.select(own), &sums, for_each) {
                Some(found) => {
                    nodes.extend(found.nodes.iter().map(|&node| own[node]));
                    izip!(&mut rows, found.weights).for_each(|(row, weights)| row.extend(weights));
                    izip!(&mut *misses, found.misses).for_each(|(sum, miss)| *sum += miss);
                }
                None => {
                    nodes.extend(own);
                    izip!(&mut rows, sums).for_each(|(row, weights)| row.extend(weights));
                }
            }
        }
        if runs > 1 && (IN_QUADRATURE.start..taken.len() / 2).contains(&nodes.len()) {
            self.push_nodes(field, (nodes, rows.concat()), tolerance / 2.0);
        } else {
            self.nodes.push(&nodes, &rows.concat());
        }
    }

    pub fn count(&self) -> usize {
        self.taken.count()
    }

    /// Those of each piece of the cover. The first is its mean.
    pub fn by_piece(&self) -> impl Iterator<Item = Range<usize>> {
        self.taken.blocks.iter().map(|block| block.predictors.clone())
    }

    /// For each piece: the error variance of its mean, times the stations that it takes.
    pub fn noises(&self) -> impl Iterator<Item = f64> {
        self.taken.boxes().map(|(block, stations)| {
            let terms = izip!(&self.taken.weights[block.weights.clone()], stations);
            stations.len() as f64 * terms.map(|(w, &at)| w * w * self.stations.noise(at)).sum::<f64>()
        })
    }

    /// About what they and a regression of this many targets take. Finding nodes doubles the cost of an entry.
    pub fn flops(&self, targets: usize) -> f64 {
        flops(self.count(), self.sites.len(), targets) + 2.0 * ENTRY_FLOPS * self.entries as f64
    }

    /// The predictor that is this station by itself.
    pub fn of_station(&self, station: usize) -> usize {
        let Sums { stations, blocks, .. } = &self.taken;
        blocks[blocks.partition_point(|it| stations[it.stations.start] < station)].predictors.start
    }

    /// Whether no station is taken twice, and each that is `left_out` is a predictor by itself. The bounds rely on nothing else of a cover.
    pub fn are_sound(&self, mut left_out: impl Iterator<Item = usize>) -> bool {
        let Sums { stations, blocks, .. } = &self.taken;
        let is_alone = |station: usize| {
            let block = blocks.get(blocks.partition_point(|it| stations[it.stations.start] < station));
            block.is_some_and(|it| stations[it.stations.clone()] == [station])
        };
        stations.iter().sorted_unstable().tuple_windows().all(|(a, b)| a < b) && left_out.all(is_alone)
    }

    /// No predictor sums more sites.
    pub fn longest(&self) -> usize {
        let sites = |&station: &usize| self.stations.members(station).len();
        self.taken.boxes().map(|(_, stations)| stations.iter().map(sites).sum()).max().unwrap_or(1)
    }

    /// For each predictor: the 1-norm of its weights on the nodes, if that is above 1.
    pub fn node_norms(&self) -> Vec<f64> {
        let rows = self.nodes.blocks.iter().flat_map(|block| self.nodes.rows(block));
        rows.map(|(_, weights)| weights.iter().map(|it| it.abs()).sum::<f64>().max(1.0)).collect()
    }

    /// Any combination of predictors has weights on the sites whose squares sum to at most its squared coefficients
    /// times these.
    pub fn squared_lengths(&self) -> Vec<f64> {
        let of_station =
            |station| self.stations.members(station).iter().map(|it| it.share * it.share).sum::<f64>();
        let mut lengths = Vec::with_capacity(self.count());
        for (block, stations) in self.taken.boxes() {
            for (_, weights) in self.taken.rows(block) {
                let squares: f64 = izip!(weights, stations).map(|(w, &at)| w * w * of_station(at)).sum();
                lengths.push(block.predictors.len() as f64 * squares);
            }
        }
        lengths
    }

    /// The lower half of their covariance matrix.
    pub fn among(&self, covariance: &Covariance) -> Dense {
        let (Self { nodes, sites, .. }, count) = (self, self.count());
        let (mut entries, mut sums) = (vec![[0.0; PANEL]; sites.len()], vec![[0.0; PANEL]; count]);
        let mut matrix = Dense::zeros(count, count);
        let mut panels: Vec<_> = matrix.panels_mut().collect();
        for first in (0..sites.len()).step_by(PANEL) {
            let end = sites.len().min(first + PANEL);
            let blocks = &nodes.blocks[..nodes.blocks.partition_point(|it| it.stations.start < end)];
            let columns = blocks.last().expect("every node is in a block").stations.end;
            covariance.panels_between((sites, first..end), (sites, 0..columns))(0, &mut entries[..columns]);
            nodes.combine(blocks.len(), &entries, &mut sums);
            for block in blocks.iter().rev().take_while(|it| it.stations.end > first) {
                let own = block.stations.start.max(first)..block.stations.end.min(end);
                let lanes = own.start - first..own.end - first;
                for (row, weights) in nodes.rows(block) {
                    let weights = &weights[own.start - block.stations.start..][..own.len()];
                    let pairs = panels[row / PANEL].iter_mut().zip(&sums[..=row]);
                    match *weights {
                        [weight] => pairs.for_each(|(to, sum)| to[row % PANEL] += weight * sum[lanes.start]),
                        _ => pairs.for_each(|(to, sum)| to[row % PANEL] += dot(weights, &sum[lanes.clone()])),
                    }
                }
            }
        }
        for (block, stations) in self.taken.boxes() {
            for (row, a) in self.taken.rows(block) {
                for (column, b) in self.taken.rows(block).take_while(|it| it.0 <= row) {
                    let noise: f64 =
                        izip!(a, b, stations).map(|(a, b, &at)| a * b * self.stations.noise(at)).sum();
                    panels[row / PANEL][column][row % PANEL] += noise;
                }
            }
        }
        matrix
    }

    /// Their covariances with some new sites, a row for each.
    pub fn with(&self, covariance: &Covariance, (new_sites, part): (&Sites, Half)) -> Dense {
        let fill = covariance.panels_between((new_sites, part.range()), (&self.sites, 0..self.sites.len()));
        let mut entries = vec![[0.0; PANEL]; self.sites.len()];
        Dense::from_panels(part.count(), self.count(), |p, panel| {
            fill(p, &mut entries);
            self.nodes.combine(self.nodes.blocks.len(), &entries, panel);
        })
    }

    /// For a panel of combinations of the predictors: their covariances with the field at some other `sites`.
    pub fn at(
        &self,
        covariance: &Covariance,
        combinations: &[[f64; PANEL]],
        sites: &Sites,
    ) -> Vec<[f64; PANEL]> {
        let mut on_nodes = vec![[0.0; PANEL]; self.sites.len()];
        for block in &self.nodes.blocks {
            for (predictor, weights) in self.nodes.rows(block) {
                for (sums, weight) in izip!(&mut on_nodes[block.stations.clone()], weights) {
                    izip!(sums, combinations[predictor]).for_each(|(sum, share)| *sum += weight * share);
                }
            }
        }
        covariances(covariance, sites, (&self.sites, 0..on_nodes.len()), &on_nodes)
    }

    /// Their values for vectors on the data, which have a row of `width` for each site. Likewise for each predictor.
    pub fn of_vectors(&self, vectors: &[impl Copy + Into<f64>], width: usize) -> Vec<f64> {
        let mut values = vec![0.0; self.count() * width];
        for (block, stations) in self.taken.boxes() {
            for (predictor, weights) in self.taken.rows(block) {
                let value = &mut values[predictor * width..][..width];
                for (weight, &station) in izip!(weights, stations) {
                    for member in self.stations.members(station) {
                        let (weight, row) =
                            (weight * member.share, &vectors[self.stations.row_of(member, width)..]);
                        value.iter_mut().zip(row).for_each(|(sum, &entry)| *sum += weight * entry.into());
                    }
                }
            }
        }
        values
    }
}

/// A row of weights on the `taken` stations for each predictor of a piece. Their noises are about independent.
fn mean_and_slopes(stations: &Stations, piece: &Piece, taken: &[usize]) -> Vec<f64> {
    // In a sample, a station also stands for its share of those that are passed over.
    let is_sample = taken.len() < piece.cell.count();
    let least = if is_sample { stations.total_precision(piece.cell) / piece.samples as f64 } else { 0.0 };
    let masses: Vec<_> = taken.iter().map(|&station| stations.precision(station).max(least)).collect();
    let weights = |function: &Vec<f64>| {
        let norm: f64 = function.iter().zip(&masses).map(|(value, mass)| (value * mass).abs()).sum();
        Vec::from_iter(function.iter().zip(&masses).map(|(value, mass)| value * mass / norm))
    };
    linear_functions(stations, piece, taken, &masses).iter().flat_map(weights).collect()
}

/// A constant and the piece's slopes at the `taken` stations. They are orthogonal if those have these `masses`.
pub(super) fn linear_functions(
    stations: &Stations,
    piece: &Piece,
    taken: &[usize],
    masses: &[f64],
) -> Vec<Vec<f64>> {
    let product = |a: &[f64], b: &[f64]| izip!(a, b, masses).map(|(a, b, m)| a * b * m).sum::<f64>();
    // A precise station as the origin keeps the coordinates nearly orthogonal to the mean.
    let heaviest = (0..taken.len()).max_by(|&a, &b| masses[a].total_cmp(&masses[b]));
    let origin = stations.point(taken[heaviest.expect("some are taken")]);
    let mut functions = vec![vec![1.0; taken.len()]];
    for axis in (0..AXES).filter(|&axis| piece.slopes[axis]) {
        let mut along = Vec::from_iter(taken.iter().map(|&it| stations.point(it)[axis] - origin[axis]));
        let squares = product(&along, &along);
        for earlier in &functions {
            let share = product(&along, earlier) / product(earlier, earlier);
            along.iter_mut().zip(earlier).for_each(|(it, earlier)| *it -= share * earlier);
        }
        if product(&along, &along) > INDEPENDENT * squares {
            functions.push(along);
        }
    }
    functions
}

/// The covariances of the field at some `sites` with a panel of weighted sums of it at `others`.
pub(super) fn covariances(
    covariance: &Covariance,
    sites: &Sites,
    others: (&Sites, Range<usize>),
    weights: &[[f64; PANEL]],
) -> Vec<[f64; PANEL]> {
    let fill = covariance.panels_between((sites, 0..sites.len()), others);
    let (mut entries, mut all) = (vec![[0.0; PANEL]; weights.len()], vec![[0.0; PANEL]; sites.len()]);
    for (p, rows) in all.chunks_mut(PANEL).enumerate() {
        fill(p, &mut entries);
        let entries = Strided::by_rows(entries.as_flattened(), PANEL).transposed();
        add_matrix_product(rows.as_flattened_mut(), entries, weights.as_flattened(), PANEL);
    }
    all
}
