//! Some rows in double-double, a panel after another, and the triangular algebra on them.

use std::ops::Range;

use tile::{Cast, Dense, PANEL, Square, Twofold, TwofoldColumn};

/// An update goes through this many columns at a time, which stay in the nearest cache.
const COLUMNS_IN_CACHE: usize = 64;

/// The most that this many rows and columns take as a tile.
pub(super) fn bytes(rows: usize, columns: usize) -> u64 {
    (rows.div_ceil(PANEL) * columns.next_multiple_of(PANEL) * size_of::<TwofoldColumn>()) as u64 + (8 << 10)
}

/// Panels of one width, which is a multiple of [`PANEL`].
#[derive(Clone, Default)]
pub(super) struct Rows {
    width: usize,
    columns: Vec<TwofoldColumn>,
}

impl Rows {
    pub fn zeros(rows: usize, width: usize) -> Self {
        Self { width, columns: vec![TwofoldColumn::default(); rows.div_ceil(PANEL) * width] }
    }

    pub fn panels_mut(&mut self) -> impl Iterator<Item = &mut [TwofoldColumn]> {
        self.columns.chunks_mut(self.width)
    }

    pub fn view(&self) -> View<'_> {
        View { width: self.width, columns: &self.columns }
    }

    pub fn set(&mut self, row: usize, column: usize, value: Twofold) {
        self.columns[row / PANEL * self.width + column].set(row % PANEL, value);
    }

    pub fn add(&mut self, row: usize, column: usize, value: Twofold) {
        self.set(row, column, self.view().get(row, column) + value);
    }

    /// A tile that carries some sets of rows, one after another.
    pub fn tile(parts: &[&Self]) -> Dense {
        let squares = |part: &&Self| bytemuck::cast_slice::<_, Square>(&part.columns).to_vec();
        Dense::carrying(&parts.iter().map(squares).collect::<Vec<_>>())
    }

    /// One step of `self <- self inv(L)'`: solves for these `columns`, whose rows of `L` are `block`.
    pub fn solve_forward(&mut self, columns: Range<usize>, block: View) {
        for (first, l) in columns.step_by(PANEL).zip(block.panels()) {
            geometry::checkpoint();
            self.panels_mut().for_each(|panel| solve_panel(panel, first, l));
        }
    }

    /// One step of `self <- self inv(L)`, likewise. The blocks come from the last to the first.
    pub fn solve_backward(&mut self, columns: Range<usize>, block: View) {
        for (first, l) in columns.step_by(PANEL).zip(block.panels()).rev() {
            for panel in self.panels_mut() {
                for k in (0..first + PANEL).rev() {
                    let (open, solved) = panel[..first + PANEL].split_at_mut(first.max(k + 1));
                    let skipped = PANEL - solved.len();
                    open[k].add_combination(solved, |r| -l[k].get(skipped + r));
                    if k >= first {
                        divide(&mut open[k], l[k].get(k - first));
                    }
                }
            }
        }
    }

    /// Finishes rows of the factor whose diagonal block starts at column `start`. Returns the first row whose pivot,
    /// squared, is not above `least`.
    pub fn factor_diagonal(&mut self, start: usize, least: f64) -> Result<(), usize> {
        for (nth, first) in (start..self.width).step_by(PANEL).enumerate() {
            let (l, later) = self.columns[nth * self.width..].split_at_mut(self.width);
            for c in 0..PANEL {
                let (done, open) = l.split_at_mut(first + c);
                open[0].add_combination(done, |k| -done[k].get(c));
                let square = open[0].get(c);
                if square.hi.is_nan() || square.hi <= least {
                    return Err(first + c);
                }
                divide(&mut open[0], square.sqrt());
                (0..c).for_each(|row| open[0].set(row, Twofold::ZERO));
            }
            l[first + PANEL..].fill(TwofoldColumn::default());
            later.chunks_mut(self.width).for_each(|panel| solve_panel(panel, first, l));
        }
        Ok(())
    }
}

/// [`Rows`] as they lie in a finished tile.
#[derive(Clone, Copy)]
pub(super) struct View<'a> {
    width: usize,
    columns: &'a [TwofoldColumn],
}

impl<'a> View<'a> {
    /// The `N` sets of this many `rows` that a [tile](Rows::tile) carries.
    pub fn of<const N: usize>(tile: &'a Cast, rows: usize, width: usize) -> [Self; N] {
        let (all, count): (&[TwofoldColumn], _) =
            (bytemuck::cast_slice(tile.all_squares()), rows.div_ceil(PANEL) * width);
        std::array::from_fn(|nth| Self { width, columns: &all[nth * count..][..count] })
    }

    pub fn panels(self) -> std::slice::Chunks<'a, TwofoldColumn> {
        self.columns.chunks(self.width)
    }

    #[inline(always)]
    pub fn get(self, row: usize, column: usize) -> Twofold {
        self.columns[row / PANEL * self.width + column].get(row % PANEL)
    }
}

/// Solves for the [`PANEL`] columns from `first`, given the panel `l` of the factor that has those rows.
fn solve_panel(panel: &mut [TwofoldColumn], first: usize, l: &[TwofoldColumn]) {
    let (done, open) = panel[..first + PANEL].split_at_mut(first);
    for (done, l) in done.chunks(COLUMNS_IN_CACHE).zip(l.chunks(COLUMNS_IN_CACHE)) {
        for (c, column) in open.iter_mut().enumerate() {
            column.add_combination(done, |k| -l[k].get(c));
        }
    }
    for c in 0..PANEL {
        let (done, open) = open.split_at_mut(c);
        open[0].add_combination(done, |k| -l[first + k].get(c));
        divide(&mut open[0], l[first + c].get(c));
    }
}

fn divide(column: &mut TwofoldColumn, by: Twofold) {
    let (given, inverse) = (std::mem::take(column), Twofold::from(1.0) / by);
    column.add_combination(&[given], |_| inverse);
}
