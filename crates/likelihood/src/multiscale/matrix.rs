//! The covariance between any two cells of a level, from the generator.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use covariance::{Level, Matern, SIBLINGS};
use rustc_hash::FxHashMap;
use tile::{Aligned, BLANK, PANEL, QUAD, Square};

use crate::problem::Ordered;

type Remembered = Mutex<FxHashMap<u32, Box<Square>>>;

/// One node's view of the matrix, at every level.
pub(crate) struct Matrix {
    data: Arc<Ordered>,
    matern: Arc<Matern>,
    /// Squares above the finest level, which take many entries to make and are wanted again by the next patch
    /// or level. By level, row and column. They are a function of the sites alone, so it changes no bit.
    remembered: Vec<Vec<Remembered>>,
    squares_left: AtomicUsize,
}

impl Matrix {
    /// What is remembered takes at most this much.
    pub const MOST_BYTES: usize = 256 << 20;

    pub fn new(data: Arc<Ordered>, matern: Arc<Matern>) -> Self {
        let rows = |level: &Level| level.rotations.iter().map(|_| Mutex::default()).collect();
        let remembered = data.levels.iter().skip(1).map(rows).collect();
        Self {
            data,
            matern,
            remembered,
            squares_left: AtomicUsize::new(Self::MOST_BYTES / size_of::<Square>()),
        }
    }

    pub fn levels(&self) -> &[Level] {
        &self.data.levels
    }

    /// Sixteen rows of the matrix of sites. A site of the filling has variance 1, and is independent of all.
    pub fn generate(&self, row: usize, column: usize, squares: &mut [Square]) {
        let Self { data, matern, .. } = self;
        let (panel, n) = (squares.as_flattened_mut(), data.rows.len());
        let (rows, columns) = (row..row + PANEL, column..column + panel.len());
        matern.panel(&data.sites, row, column, panel);
        if rows.end.max(columns.end) > n {
            for (j, entries) in columns.zip(panel) {
                let filling = rows.clone().zip(entries).filter(|&(i, _)| i.max(j) >= n);
                filling.for_each(|(i, entry)| *entry = f64::from(i == j));
            }
        }
    }

    /// The covariance of the variables of cells `a >= b`, before they are rotated.
    pub fn between(&self, level: usize, a: usize, b: usize, square: &mut Square) {
        let Some(below) = level.checked_sub(1) else {
            return self.generate(a * PANEL, b * PANEL, std::slice::from_mut(square));
        };
        let row = self.remembered.get(below).map(|rows| rows[a].lock().expect("a look-up does not panic"));
        if let Some(known) = row.as_ref().and_then(|row| row.get(&(b as u32))) {
            return *square = **known;
        }
        drop(row);
        let (rotations, Aligned(children)) =
            (&self.levels()[below].rotations, &mut Aligned([BLANK; SIBLINGS]));
        for (r, a) in (a * SIBLINGS..).take(SIBLINGS).enumerate() {
            let (first, count) = (b * SIBLINGS, SIBLINGS.min(a + 1 - b * SIBLINGS));
            if below == 0 {
                self.generate(a * PANEL, first * PANEL, &mut children[..count]);
            } else {
                (first..).zip(&mut children[..count]).for_each(|(b, child)| self.between(below, a, b, child));
            }
            for (c, child) in children[..count].iter().enumerate() {
                let quad = tile::project(child, &rotations[a], &rotations[first + c]);
                square[c * QUAD..]
                    .iter_mut()
                    .zip(quad)
                    .for_each(|(column, part)| column.as_chunks_mut().0[r] = part);
            }
        }
        if a == b {
            (0..PANEL).for_each(|c| (0..c).for_each(|r| square[c][r] = square[r][c]));
        }
    }

    /// As [`Self::between`], for a square that is likely to be wanted again.
    pub fn remember(&self, level: usize, a: usize, b: usize, square: &mut Square) {
        self.between(level, a, b, square);
        if let Some(rows) = level.checked_sub(1).map(|below| &self.remembered[below]) {
            let mut row = rows[a].lock().expect("a look-up does not panic");
            let has_room =
                || self.squares_left.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
            if !row.contains_key(&(b as u32)) && has_room() {
                row.insert(b as u32, Box::new(*square));
            }
        }
    }
}
