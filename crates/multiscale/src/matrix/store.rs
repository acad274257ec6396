//! The pairs above the finest level that are dear to make, and are wanted again by the next patch or level.
//!
//! A pair is a function of the sites and the model alone, so what a node has kept changes no bit.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Mutex, PoisonError};

use graph::faults::{self, Place};
use graph::{note_freed, note_kept};
use tile::{Fingerprint, Quad};

use super::table::Table;
use super::{Extent, Pair, Purpose};
use crate::shape::Shape;

/// The tables of a level have room for this many pairs in the row of each cell that a node works on, on average.
const ROW: usize = 256;
/// About this many cells are near each cell in a plane, and before it.
const USUALLY_NEAR: usize = 48;
/// A node has the pairs of about this many cells of level 1 round its own, and of half as many with each level up.
const HALO_CELLS: usize = 400;
/// What all tables take for one pair, at most.
const PAIR_BYTES: usize = 600;
/// Whole pairs of the first level above the finest are dropped, the oldest first, when they take more than this.
const WINDOW_BYTES: usize = 512 << 20;

struct Kept {
    /// With its balance. It is all that the next level wants, unless that is mixed.
    smooth: (Quad, Fingerprint),
    whole: Option<Whole>,
    /// Otherwise it is an expansion, which is too rough for the next level.
    is_near: bool,
}

/// A pair that counts against its attempt's memory.
struct Whole(Box<Pair>);

impl Whole {
    fn new(pair: &Pair) -> Self {
        note_kept(size_of::<Pair>());
        Self(Box::new(*pair))
    }
}

impl Drop for Whole {
    fn drop(&mut self) {
        note_freed(size_of::<Pair>());
    }
}

pub(super) struct Store {
    /// From level 1.
    levels: Vec<Table<Kept>>,
    /// The whole pairs of level 1, in the order in which they were made.
    window: Mutex<VecDeque<[u32; 2]>>,
}

/// A table for each level from the first, and last for the coarse matrix.
pub(super) fn tables<T>(shape: &Shape) -> Vec<Table<T>> {
    (1..=shape.levels).map(|level| Table::new(shape.cells_in(level), room(shape, level))).collect()
}

/// A node works on its share of the cells, and on those round it.
fn room(shape: &Shape, level: usize) -> usize {
    let cells = shape.cells_in(level);
    (ROW * cells.min(2 * cells / shape.nodes + 2_048)).min(cells * (cells + 1) / 2)
}

impl Store {
    pub fn new(shape: &Shape) -> Self {
        Self { levels: tables(shape), window: Mutex::default() }
    }

    /// About what the tables of some levels take over a whole gang, and on each node besides.
    pub fn bytes(shape: &Shape, levels: RangeInclusive<usize>) -> [f64; 2] {
        let pairs = |cells: usize| cells * USUALLY_NEAR.min(cells.div_ceil(2));
        // Above a mixed level a pair is kept before its rotation too.
        let each = |level: usize| PAIR_BYTES + size_of::<Pair>() * if level == 1 { 1 } else { 2 };
        let of_at_most = |most: usize| -> usize {
            levels
                .clone()
                .map(|level| pairs(shape.cells_in(level).min(most >> (level - 1))) * each(level))
                .sum()
        };
        [usize::MAX, HALO_CELLS].map(|most| of_at_most(most) as f64)
    }

    pub fn forget(&self, level: usize) {
        if level == 1 {
            *self.window.lock().unwrap_or_else(PoisonError::into_inner) = VecDeque::new();
        }
        self.levels[level - 1].clear();
    }

    /// Returns whether it had that much of the pair.
    pub fn copy(
        &self,
        level: usize,
        cells: [usize; 2],
        (extent, purpose): (Extent, Purpose),
        to: &mut Pair,
    ) -> bool {
        let copy = |kept: &mut Kept| {
            match (extent, &kept.whole) {
                _ if !kept.is_near && purpose == Purpose::NextLevel => return false,
                (Extent::Smooth, _) => (to.quads[0], to.balances[0]) = kept.smooth,
                (Extent::All, Some(whole)) => *to = *whole.0,
                (Extent::All, None) => return false,
            }
            true
        };
        self.levels[level - 1].with(cells, copy).unwrap_or(false)
    }

    pub fn has_only_smooth(&self, level: usize, cells: [usize; 2]) -> bool {
        self.levels[level - 1].with(cells, |kept| kept.whole.is_none()).unwrap_or(false)
    }

    /// Keeps the smooth quad of a near pair, with its balance.
    pub fn keep_smooth(&self, level: usize, cells: [usize; 2], smooth: (Quad, Fingerprint)) {
        self.levels[level - 1].add(cells, Kept { smooth, whole: None, is_near: true }, |_, _| ());
    }

    pub fn keep(&self, level: usize, cells: [usize; 2], pair: &Pair, is_near: bool) {
        let mut whole = Whole::new(pair);
        faults::expose(Place::Remembered, whole.0.quads.as_flattened_mut().as_flattened_mut());
        let kept = Kept { smooth: (whole.0.quads[0], whole.0.balances[0]), whole: Some(whole), is_near };
        if self.levels[level - 1].add(cells, kept, |old, new| old.whole = new.whole) && level == 1 {
            let mut window = self.window.lock().unwrap_or_else(PoisonError::into_inner);
            window.push_back(cells.map(|cell| cell as u32));
            let is_full = window.len() > WINDOW_BYTES / size_of::<Pair>();
            if let Some(oldest) = window.pop_front_if(|_| is_full) {
                self.keep_only_smooth(oldest);
            }
        }
    }

    /// Drops the older half of the whole pairs of level 1, and returns how many. They are made straight from the sites,
    /// whereas a pair above them stands on all the near pairs below it.
    pub fn halve_window(&self) -> usize {
        let mut window = self.window.lock().unwrap_or_else(PoisonError::into_inner);
        let half = window.len().div_ceil(2);
        window.drain(..half).for_each(|cells| self.keep_only_smooth(cells));
        half
    }

    fn keep_only_smooth(&self, cells: [u32; 2]) {
        self.levels[0].with(cells.map(|cell| cell as usize), |kept| kept.whole = None);
    }
}
