//! The double-precision tile that work is done on.

use crate::{PANEL, STRIP};

/// A tile of doubles, stored as panels of [`PANEL`] rows, column after column within a panel.
#[derive(Clone, Debug)]
pub struct Dense {
    rows: usize,
    cols: usize,
    data: Vec<[f64; PANEL]>,
}

impl Dense {
    /// A tile of zeros.
    pub fn zeros(rows: usize, cols: usize) -> Self {
        let len = rows.next_multiple_of(STRIP) / PANEL * cols.next_multiple_of(STRIP);
        Self { rows, cols, data: vec![[0.0; PANEL]; len] }
    }

    /// A tile whose entry in row `r` and column `c` is `entry(r, c)`.
    pub fn from_fn(rows: usize, cols: usize, mut entry: impl FnMut(usize, usize) -> f64) -> Self {
        let mut tile = Self::zeros(rows, cols);
        (0..rows).for_each(|r| (0..cols).for_each(|c| tile.set(r, c, entry(r, c))));
        tile
    }

    /// Builds a tile without zeroing it first. `fill(p, columns)` must write every column of panel `p`,
    /// whose old contents are arbitrary; what it leaves in rows past the last is discarded.
    pub fn from_panels(rows: usize, cols: usize, mut fill: impl FnMut(usize, &mut [[f64; PANEL]])) -> Self {
        let mut tile = Self::zeros(rows, cols);
        for (p, panel) in tile.panels_mut().enumerate() {
            fill(p, panel);
            panel.iter_mut().for_each(|column| column[(rows - p * PANEL).min(PANEL)..].fill(0.0));
        }
        tile
    }

    /// The number of rows, without padding.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// The number of columns, without padding.
    pub fn cols(&self) -> usize {
        self.cols
    }

    /// One entry.
    pub fn get(&self, r: usize, c: usize) -> f64 {
        self.data[r / PANEL * self.cols.next_multiple_of(STRIP) + c][r % PANEL]
    }

    /// Overwrites one entry.
    pub fn set(&mut self, r: usize, c: usize, value: f64) {
        self.data[r / PANEL * self.cols.next_multiple_of(STRIP) + c][r % PANEL] = value;
    }

    /// The panels that hold at least one row, each indexed by column.
    pub fn panels(&self) -> impl Iterator<Item = &[[f64; PANEL]]> {
        let panels = self.data.chunks(self.cols.next_multiple_of(STRIP));
        panels.take(self.rows.div_ceil(PANEL)).map(|panel| &panel[..self.cols])
    }

    /// As [`Self::panels`]. The caller leaves rows past the last at zero.
    pub fn panels_mut(&mut self) -> impl Iterator<Item = &mut [[f64; PANEL]]> {
        let panels = self.data.chunks_mut(self.cols.next_multiple_of(STRIP));
        panels.take(self.rows.div_ceil(PANEL)).map(|panel| &mut panel[..self.cols])
    }
}
