//! One vector's expansion, in the whole box round its staircase.
//!
//! Few vectors fill no register. So a register takes a part of a line, and a step along any axis is a matrix product.

use tile::{Doubles, LineMatrix, Strided, add_matrix_product};

use super::split::LANES;
use super::staircase::Staircase;
use crate::MAX_ORDER;

/// A staircase, and where its lines start.
type Layout<'a> = (Staircase, &'a [u32]);

pub(super) struct Padded<'a> {
    layout: Layout<'a>,
    /// From one line to the next.
    stride: usize,
    numbers: &'a mut [f64],
    spare: &'a mut [f64],
    /// Room for a matrix along the first axis.
    matrix: &'a mut [f64],
}

impl<'a> Padded<'a> {
    /// For these degrees, in this memory.
    pub fn new(layout: Layout<'a>, memory: &'a mut Doubles) -> Self {
        let [length, lines, planes] = layout.0.orders();
        let stride = length.next_multiple_of(LANES);
        let (matrix, both) =
            memory.reuse((length + 2 * lines * planes) * stride).split_at_mut(length * stride);
        let (numbers, spare) = both.split_at_mut(lines * planes * stride);
        Self { layout, stride, numbers, spare, matrix }
    }

    /// Copies the first vector of an expansion that has its degrees at least, in rows of `width`.
    pub fn read(&mut self, from: &[f64], (layout, width): (Layout, usize)) {
        self.numbers.fill(0.0);
        self.lines(layout, |line, first| match width {
            1 => line.copy_from_slice(&from[first..][..line.len()]),
            _ => line
                .iter_mut()
                .zip(from[first * width..].iter().step_by(width))
                .for_each(|(to, from)| *to = *from),
        });
    }

    /// Adds it to the first vector of such an expansion.
    pub fn add_to(&mut self, to: &mut [f64], (layout, width): (Layout, usize)) {
        self.lines(layout, |line, first| match width {
            1 => to[first..].iter_mut().zip(line).for_each(|(sum, more)| *sum += *more),
            _ => {
                to[first * width..].iter_mut().step_by(width).zip(line).for_each(|(sum, more)| *sum += *more)
            }
        });
    }

    /// Visits each line that is not empty, with its first row in another staircase.
    fn lines(&mut self, (other, its_starts): Layout, mut visit: impl FnMut(&mut [f64], usize)) {
        let ((degrees, starts), its_lines) = (self.layout, other.orders()[1]);
        let [_, lines, planes] = degrees.orders();
        for k in 0..planes {
            for (j, ends) in
                starts[k * lines..][..=lines].windows(2).enumerate().filter(|it| it.1[0] < it.1[1])
            {
                let line = &mut self.numbers[(k * lines + j) * self.stride..][..(ends[1] - ends[0]) as usize];
                visit(line, its_starts[k * its_lines + j] as usize);
            }
        }
    }

    /// Multiplies the lines along an axis.
    pub fn multiply(&mut self, axis: usize, LineMatrix { entries, is_transposed, .. }: LineMatrix) {
        let (orders, stride) = (self.layout.0.orders(), self.stride);
        self.spare.fill(0.0);
        if axis == 0 {
            for (index, row) in self.matrix.chunks_exact_mut(stride).enumerate() {
                match is_transposed {
                    true => row.copy_from_slice(&entries[index][..stride]),
                    false => {
                        row[orders[0]..].fill(0.0);
                        row.iter_mut().zip(&entries[..orders[0]]).for_each(|(to, from)| *to = from[index]);
                    }
                }
            }
            add_matrix_product(self.spare, Strided::by_rows(self.numbers, stride), self.matrix, stride);
        } else {
            let (matrix, width) =
                (Strided::by_rows(entries.as_flattened(), MAX_ORDER), stride * [1, orders[1]][axis - 1]);
            let (matrix, sheet) =
                (if is_transposed { matrix.transposed() } else { matrix }, width * orders[axis]);
            for (to, from) in self.spare.chunks_mut(sheet).zip(self.numbers.chunks(sheet)) {
                add_matrix_product(to, matrix, from, width);
            }
        }
        std::mem::swap(&mut self.numbers, &mut self.spare);
    }
}
