//! The smooth quads of far pairs at level 1, each expanded once for both of its readers.
//!
//! The regressions of level 1 read these quads, and just afterwards the near pairs of level 2 are put together from
//! nearly the same ones. Together they are most of all expansions. So both take the quad at the accuracy that
//! level 2 needs, and the node remembers the latest. What it remembers changes no bit.

use std::sync::{Mutex, MutexGuard, PoisonError};

use tile::{Aligned, Quad};

use super::{Matrix, Purpose};

/// The level of these pairs.
pub(super) const LEVEL: usize = 1;
/// A pair's place is given by the last bits of its two cells. Cells that are close together seldom share those.
const ROWS: usize = 1_024;
const COLUMNS: usize = 256;

/// The cells are apart from the quads, so that looking for a pair that is not there seldom misses the cache.
struct Row {
    cells: [[u32; 2]; COLUMNS],
    quads: Aligned<[Quad; COLUMNS]>,
}

/// The quads that were expanded last. A row is empty until it is used.
pub(super) struct Recent(Vec<Mutex<Option<Box<Row>>>>);

impl Recent {
    pub fn new() -> Self {
        Self((0..ROWS).map(|_| Mutex::default()).collect())
    }

    /// What it takes on a node that works on this many cells.
    pub fn bytes(cells: usize) -> usize {
        cells.min(ROWS) * size_of::<Row>()
    }

    /// Gives back its memory.
    pub fn clear(&self) {
        (0..ROWS).for_each(|a| *self.row(a) = None);
    }

    fn get(&self, cells @ [a, b]: [usize; 2]) -> Option<Quad> {
        let row = self.row(a);
        let row = row.as_deref().filter(|row| row.cells[b % COLUMNS] == cells.map(|cell| cell as u32))?;
        Some(row.quads.0[b % COLUMNS])
    }

    fn put(&self, cells @ [a, b]: [usize; 2], quad: Quad) {
        let mut row = self.row(a);
        let row = row.get_or_insert_with(|| {
            Box::new(Row { cells: [[u32::MAX; 2]; COLUMNS], quads: Aligned([Quad::default(); COLUMNS]) })
        });
        (row.cells[b % COLUMNS], row.quads.0[b % COLUMNS]) = (cells.map(|cell| cell as u32), quad);
    }

    fn row(&self, a: usize) -> MutexGuard<'_, Option<Box<Row>>> {
        self.0[a % ROWS].lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Matrix {
    /// The smooth quad of a pair, which is its own source. Nothing if the cells are too near to be expanded so well.
    pub(super) fn shared(&self, cells: [usize; 2]) -> Option<Quad> {
        self.recent.get(cells).or_else(|| {
            let (quad, _) = self.expand_shared(cells)?;
            self.recent.put(cells, quad);
            Some(quad)
        })
    }

    /// A new generation of that quad, and a bound on the Frobenius norm of its error.
    pub(super) fn expand_shared(&self, cells: [usize; 2]) -> Option<(Quad, f64)> {
        let (far, plan) = (self.far.as_ref()?, self.plan(LEVEL, cells, Purpose::NextLevel).0?);
        let mut quads = [Quad::default()];
        let (error, _) = far.expand(LEVEL, cells, &plan, &mut quads);
        self.note_use(LEVEL, cells);
        Some((quads[0], error))
    }
}
