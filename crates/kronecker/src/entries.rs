//! The correlations among the variables of a window, or a derivative of them (Lemma 55).

use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use covariance::Covariance;
use geometry::Sites;
use itertools::Itertools;
use rustc_hash::FxHashMap;
use tile::rows::Rows;
use tile::{Dense, PANEL};

use crate::ROUNDOFF;
use crate::cells::Cells;
use crate::distant::{self, Distant};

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
    sites: Arc<Sites>,
    cells: Arc<Cells>,
    /// Of an entry between two stations.
    error: f64,
    distant: Distant,
    large: Mutex<FxHashMap<Pair, Arc<OnceLock<Arc<Rows>>>>>,
}

/// The same, with what one task has made of it.
pub struct Maker<'a> {
    entries: &'a Entries,
    made: FxHashMap<Pair, Arc<Rows>>,
}

/// For each variable of a window. The entry between two is off by at most the product of their masses, times the sum of
/// their errors. The entry itself is at most the product of their masses.
pub struct Accuracy {
    pub masses: Vec<f64>,
    pub errors: Vec<f64>,
}

impl Entries {
    pub fn new(covariance: Arc<Covariance>, sites: Arc<Sites>, cells: Arc<Cells>) -> Self {
        let distant = Distant::new((&covariance, &sites, &cells));
        Self {
            distant,
            error: covariance.entry_error(&sites),
            covariance,
            sites,
            cells,
            large: Mutex::default(),
        }
    }

    pub fn maker(&self) -> Maker<'_> {
        Maker { entries: self, made: FxHashMap::default() }
    }

    /// Between the variables of a window and at most a panel of `new` sites, which have a column each.
    pub fn with_sites(&self, pieces: &[Piece], new: (&Sites, Range<usize>)) -> Vec<[f64; PANEL]> {
        let of_piece = |&Piece { cell, moments }: &Piece| {
            let mut block = vec![[0.0; PANEL]; self.cells.size(cell)];
            self.covariance.panels_between(new.clone(), (&self.sites, self.cells[cell].stations.clone()))(
                0, &mut block,
            );
            let sums = |count| {
                self.cells.moments_of(cell, block.as_flattened()).part(0..count).as_chunks().0.to_vec()
            };
            moments.map(sums).unwrap_or(block)
        };
        pieces.iter().flat_map(of_piece).collect()
    }

    pub fn accuracy(&self, pieces: &[Piece]) -> Accuracy {
        let of_piece = |piece: &Piece| {
            let size = self.cells.size(piece.cell);
            let of_sums = self.cells.roundings(piece.cell) * ROUNDOFF
                + f64::from(distant::is_huge(&self.cells, piece.cell)) * distant::ERROR;
            let (mass, error) = piece.moments.map_or((1.0, 0.0), |_| ((size as f64).sqrt(), of_sums));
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
            let [a, b] = if key(cells, pieces[a]) < key(cells, pieces[b]) { [b, a] } else { [a, b] };
            let block = match pieces[a].moments {
                Some(_) => self.pair((pieces[a].cell, pieces[b].cell, pieces[b].moments.is_none())),
                None => self.generated(pieces[a].cell, pieces[b].cell).into(),
            };
            for (r, row) in places[a].clone().enumerate() {
                for (column, &entry) in places[b].clone().zip(&block[r]) {
                    (matrix[row][column], matrix[column][row]) = (entry, entry);
                }
            }
        }
        matrix
    }

    /// Between the stations of a cell and those of a leaf.
    fn generated(&self, cell: usize, leaf: usize) -> Rows {
        let Entries { covariance, sites, cells, .. } = self.entries;
        let [rows, columns] = [cell, leaf].map(|it| (&**sites, cells[it].stations.clone()));
        if columns.1.len() != PANEL {
            return Rows::of_dense(&covariance.between(rows, columns));
        }
        let mut block = Rows::zeros(rows.1.len(), PANEL);
        covariance.panels_between(columns, rows)(0, block.entries_mut().as_chunks_mut().0);
        block
    }

    fn pair(&mut self, pair @ (a, b, _): Pair) -> Arc<Rows> {
        let Entries { cells, large, .. } = self.entries;
        if cells.size(a).min(cells.size(b)) >= LARGE {
            let slot = large.lock().unwrap_or_else(PoisonError::into_inner).entry(pair).or_default().clone();
            // What it is made from is seldom wanted again.
            return slot.get_or_init(|| self.entries.maker().make(pair).into()).clone();
        } else if let Some(known) = self.made.get(&pair) {
            return known.clone();
        }
        let block = Arc::new(self.make(pair));
        self.made.insert(pair, block.clone());
        block
    }

    fn make(&mut self, (a, b, at_stations): Pair) -> Rows {
        let Entries { covariance, sites, cells, distant, .. } = self.entries;
        if let Some(block) = distant.between((covariance, sites, cells), [a, b], at_stations) {
            return block;
        }
        let halves_first =
            cells.size(a) >= 2 * LARGE && (at_stations || (LARGE..=cells.size(a)).contains(&cells.size(b)));
        if let Some(halves) = cells[a].halves.filter(|_| halves_first) {
            let [first, second] = halves.map(|half| self.pair((half, b, at_stations)));
            cells.joined(a, [&first, &second])
        } else if at_stations {
            cells.moments_of(a, self.generated(a, b).entries())
        } else if let Some(halves) = cells[b].halves {
            let [first, second] = halves.map(|half| self.pair((a, half, false)).transposed());
            cells.joined(b, [&first, &second]).transposed()
        } else {
            cells.moments_of(b, self.pair((a, b, true)).transposed().entries()).transposed()
        }
    }
}

/// The piece with the larger key has the rows of their block.
fn key(cells: &Cells, piece: Piece) -> (bool, usize, usize) {
    (piece.moments.is_some(), cells.size(piece.cell), piece.cell)
}

/// The lower half of `I + value K`, as a tile.
pub fn of_mode(correlations: &Rows, value: f64) -> Dense {
    let order = correlations.width();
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
