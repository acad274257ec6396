//! One block of entries, generated a panel at a time and used both ways.

use tile::{Doubles, LaneSums, PANEL, Strided, add_matrix_product, multiply_both_ways};

/// Up to this many vectors are multiplied one by one.
pub(super) const FEW: usize = 4;

/// Vectors on the rows or the columns of a block, and their products so far. Each has a row for each point.
pub(super) struct Vectors<'a> {
    pub points: usize,
    /// Empty if no product reads them.
    pub x: &'a [f64],
    /// Nothing if they are not wanted.
    pub y: Option<&'a mut [f64]>,
}

/// The memory that blocks are multiplied in.
pub(super) struct Multiplier {
    width: usize,
    panel: Doubles,
    sums: Doubles,
    by_vector: Vec<f64>,
}

impl Multiplier {
    /// For this many vectors.
    pub fn new(width: usize) -> Self {
        Self { width, panel: Doubles::default(), sums: Doubles::default(), by_vector: Vec::new() }
    }

    /// Adds the block times the columns' vectors to the rows' products, and the other way round. Of a block on the
    /// diagonal only the lower half is generated.
    pub fn multiply(
        &mut self,
        mut fill: impl FnMut(usize, &mut [[f64; PANEL]]),
        [mut rows, mut columns]: [Vectors; 2],
        is_diagonal: bool,
    ) {
        let (width, count) = (self.width, columns.points);
        let few = if width <= FEW { width } else { 0 };
        self.by_vector.clear();
        (0..few).for_each(|vector| self.by_vector.extend(columns.x.iter().skip(vector).step_by(width)));
        self.by_vector.resize(few * count, 0.0);
        let panel: &mut [[f64; PANEL]] = self.panel.reuse(count * PANEL).as_chunks_mut().0;
        let sums: &mut [LaneSums] =
            self.sums.reuse(few * count * LaneSums::default().len()).as_chunks_mut().0;
        sums.fill(LaneSums::default());
        for index in 0..rows.points.div_ceil(PANEL) {
            let own = index * PANEL * width..rows.points.min((index + 1) * PANEL) * width;
            let x = rows.x.get(own.clone()).unwrap_or_default();
            // The square on the diagonal has both halves, so it is used only one way.
            let both_ways = if is_diagonal { index * PANEL } else { count };
            let panel = &mut panel[..count.min(both_ways + PANEL)];
            fill(index, panel);
            let mut y = rows.y.as_mut().map(|y| &mut y[own]);
            if width > FEW {
                let entries = Strided::by_rows(panel.as_flattened(), PANEL);
                if let Some(y) = &mut y {
                    add_matrix_product(y, entries.transposed(), &columns.x[..panel.len() * width], width);
                }
                if let Some(y) = &mut columns.y {
                    add_matrix_product(&mut y[..both_ways * width], entries, x, width);
                }
            }
            for (vector, (by_column, sums)) in
                self.by_vector.chunks(count).zip(sums.chunks_mut(count)).enumerate()
            {
                let by_row = std::array::from_fn(|row| x.get(row * width + vector).copied().unwrap_or(0.0));
                let product = multiply_both_ways(panel, (&by_row, by_column), sums);
                sums[both_ways..panel.len()].fill(LaneSums::default());
                if let Some(y) = &mut y {
                    y[vector..].iter_mut().step_by(width).zip(product).for_each(|(y, more)| *y += more);
                }
            }
        }
        let Some(y) = columns.y else { return };
        for (vector, sums) in sums.chunks(count).enumerate() {
            let total = |[a, b, c, d, e, f, g, h]: &LaneSums| ((a + e) + (c + g)) + ((b + f) + (d + h));
            y[vector..].iter_mut().step_by(width).zip(sums).for_each(|(y, lanes)| *y += total(lanes));
        }
    }
}
