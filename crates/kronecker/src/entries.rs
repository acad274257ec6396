//! The correlations among the variables of a window, or a derivative of them (Lemma 55).

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use covariance::Covariance;
use geometry::Sites;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use tile::rows::Rows;
use tile::{Dense, Doubles, PANEL, add_matrix_product};

use crate::ROUNDOFF;
use crate::cells::{Cell, Cells, MOMENTS};

/// A pair of cells with so many stations each is read by many regions, so a node keeps it.
const LARGE: usize = 256;

/// What a window has of one cell: all its stations, or its first few moments.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Piece {
    pub cell: usize,
    /// Nothing stands for the stations of a leaf.
    pub moments: Option<usize>,
}

impl Piece {
    pub fn variables(self, cells: &Cells) -> Range<usize> {
        let first = cells.moments(self.cell).start;
        self.moments.map_or(cells[self.cell].stations.clone(), |count| first..first + count)
    }
}

/// Those of some pieces, in turn.
pub fn variables(cells: &Cells, pieces: &[Piece]) -> Vec<u32> {
    pieces.iter().flat_map(|piece| piece.variables(cells)).map(|it| it as u32).collect()
}

/// Between all the moments of the first cell, and either those of the second or, if the flag is set, its stations.
type Pair = (usize, usize, bool);

/// One matrix, on one node.
pub struct Entries {
    pub covariance: Arc<Covariance>,

    cells: Arc<Cells>,
    /// Of an entry between two stations.
    error: f64,

    large: Mutex<FxHashMap<Pair, Arc<OnceLock<Arc<Rows>>>>>,
}

/// The same, with what one task has made of it.
pub struct Maker<'a> {
    entries: &'a Entries,
    made: FxHashMap<Pair, Arc<Rows>>,
    panel: Doubles,
}

/// For each variable of a window. The entry between two is off by at most the product of their masses, times the sum of
/// their errors. The entry itself is at most the product of their masses.
pub struct Accuracy {
    pub masses: Vec<f64>,
    pub errors: Vec<f64>,
}

impl Accuracy {
    pub fn select(&self, places: &[usize]) -> Self {
        let (masses, errors) = places.iter().map(|&it| (self.masses[it], self.errors[it])).unzip();
        Self { masses, errors }
    }
}

impl Entries {
    pub fn new(covariance: Arc<Covariance>, cells: Arc<Cells>) -> Self {
        Self { error: covariance.entry_error(&cells.points), covariance, cells, large: Mutex::default() }
    }

    pub fn maker(&self) -> Maker<'_> {
        Maker { entries: self, made: FxHashMap::default(), panel: Doubles::default() }
    }

    /// Between the variables of a window and at most a panel of `new` sites, which have a column each.
    pub fn with_sites(&self, pieces: &[Piece], new: (&Sites, Range<usize>)) -> Vec<[f64; PANEL]> {
        let of_piece = |&Piece { cell, moments }: &Piece| {
            let Cell { points, weights, .. } = &self.cells[cell];
            let mut block = vec![[0.0; PANEL]; points.len()];
            self.covariance.panels_between(new.clone(), (&self.cells.points, points.clone()))(0, &mut block);
            let sums = |count| {
                let mut sums = vec![[0.0; PANEL]; count];
                add_matrix_product(
                    sums.as_flattened_mut(),
                    weights.view().transposed(),
                    block.as_flattened(),
                    PANEL,
                );
                sums
            };
            moments.map(sums).unwrap_or(block)
        };
        pieces.iter().flat_map(of_piece).collect()
    }

    pub fn accuracy(&self, pieces: &[Piece]) -> Accuracy {
        let of_piece = |piece: &Piece| {
            let points = self.cells[piece.cell].points.len() as f64;
            let (mass, error) =
                piece.moments.map_or((1.0, 0.0), |_| (points.sqrt(), (points + 1.0) * ROUNDOFF));
            piece.variables(&self.cells).map(move |_| (mass, self.error / 2.0 + error))
        };
        let (masses, errors) = pieces.iter().flat_map(of_piece).unzip();
        Accuracy { masses, errors }
    }
}

impl Maker<'_> {
    /// The whole symmetric matrix.
    pub fn among(&mut self, pieces: &[Piece]) -> Rows {
        geometry::checkpoint();
        let cells = &*self.entries.cells;
        let counts = pieces.iter().map(|piece| piece.variables(cells).len());
        let places =
            counts.scan(0, |next, count| Some(std::mem::replace(next, *next + count)..*next)).collect_vec();
        let order = places.last().expect("a window has a piece").end;
        let mut matrix = Rows::zeros(order, order);
        for (a, b) in (0..pieces.len()).flat_map(|a| (0..=a).map(move |b| (a, b))) {
            let is_turned = key(cells, pieces[a]) < key(cells, pieces[b]);
            let [first, second] = if is_turned { [pieces[b], pieces[a]] } else { [pieces[a], pieces[b]] };
            let block = match first.moments {
                Some(_) => self.pair((first.cell, second.cell, second.moments.is_none())),
                None => self.generated(first.cell, second.cell).into(),
            };
            for (r, row) in places[a].clone().enumerate() {
                let entries = matrix[row][places[b].clone()].iter_mut();
                match is_turned {
                    true => entries.enumerate().for_each(|(c, to)| *to = block[c][r]),
                    false => entries.zip(&block[r]).for_each(|(to, &entry)| *to = entry),
                }
            }
        }
        matrix.mirror();
        matrix
    }

    /// Between the stations of two leaves.
    fn generated(&mut self, a: usize, b: usize) -> Rows {
        self.by_panels([a, b], self.entries.cells.size(a), |entries, rows| rows.copy_from_slice(entries))
    }

    /// Between the moments of one cell and the points of another.
    fn with_points(&mut self, a: usize, b: usize) -> Rows {
        let weights = self.entries.cells[a].weights.view().transposed();
        self.by_panels([a, b], MOMENTS, |entries, sums| add_matrix_product(sums, weights, entries, PANEL))
    }

    /// A column for each point of `b`. `reduce` makes so many `rows` of a panel of those, from one for each point of `a`.
    fn by_panels(&mut self, [a, b]: [usize; 2], rows: usize, reduce: impl Fn(&[f64], &mut [f64])) -> Rows {
        let Entries { covariance, cells, .. } = self.entries;
        let [own, columns] = [a, b].map(|it| cells[it].points.clone());
        let (panel, mut block) = (self.panel.reuse(own.len() * PANEL), Rows::zeros(rows, columns.len()));
        let fill = covariance.panels_between((&cells.points, columns), (&cells.points, own));
        if block.width() == PANEL {
            fill(0, panel.as_chunks_mut().0);
            reduce(panel, block.entries_mut());
            return block;
        }
        for nth in 0..block.width().div_ceil(PANEL) {
            let mut part = Rows::zeros(rows, PANEL);
            fill(nth, panel.as_chunks_mut().0);
            reduce(panel, part.entries_mut());
            (0..rows).for_each(|row| tile::rows::add(&mut block[row][nth * PANEL..], 1.0, &part[row]));
        }
        block
    }

    fn pair(&mut self, pair @ (a, b, _): Pair) -> Arc<Rows> {
        if let Some(known) = self.made.get(&pair) {
            return known.clone();
        }
        let Entries { cells, large, .. } = self.entries;
        let block = if cells.size(a).min(cells.size(b)) >= LARGE {
            let slot = large.lock().unwrap_or_else(PoisonError::into_inner).entry(pair).or_default().clone();
            slot.get_or_init(|| self.make(pair).into()).clone()
        } else {
            self.make(pair).into()
        };
        self.made.insert(pair, block.clone());
        block
    }

    fn make(&mut self, (a, b, at_stations): Pair) -> Rows {
        let cells = &*self.entries.cells;
        let Cell { stations, weights, .. } = &cells[b];
        if at_stations {
            return self.with_points(a, b);
        } else if cells[b].stride > 1 {
            return self.with_points(a, b).times(weights);
        }
        // A leaf's block serves all the small cells that it lies in.
        let mut block = Rows::zeros(MOMENTS, MOMENTS);
        for leaf in cells.within(b, 0) {
            let (part, first) = (self.pair((a, leaf, true)), cells[leaf].stations.start - stations.start);

            add_matrix_product(
                block.entries_mut(),
                part.view(),
                weights.part(first..first + part.width()),
                MOMENTS,
            );
        }
        block
    }
}

/// The piece with the larger key has the rows of their block.
fn key(cells: &Cells, piece: Piece) -> (bool, usize, usize) {
    (piece.moments.is_some(), cells.size(piece.cell), piece.cell)
}

/// The lower half of `I + value K`, up to this `order`, as a tile.
pub fn of_mode(correlations: &Rows, order: usize, value: f64) -> Dense {
    Dense::from_panels(order, order, |nth, panel| {
        let rows = nth * PANEL..order.min((nth + 1) * PANEL);
        for (column, lanes) in panel.iter_mut().enumerate().take(rows.end) {
            lanes
                .iter_mut()
                .zip(&correlations[column][rows.clone()])
                .for_each(|(to, entry)| *to = value * entry);
        }
        rows.for_each(|row| panel[row][row % PANEL] += 1.0);
    })
}
