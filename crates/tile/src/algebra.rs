//! Sums, factors, solves and casts of dense tiles, each by one of the kernels.

use crate::format::Scale;
use crate::kernels::{convert, single_solve, triangular};
use crate::wire::Header;
use crate::{Cast, Dense, Pivot, Precision, Singles};

impl Dense {
    /// The sum of squares of each [`STRIP`](crate::STRIP) of columns. The bits are the same on every CPU.
    pub fn strip_squares(&self) -> Vec<f64> {
        convert::strip_squares(self)
    }

    /// Adds a double tile of the same shape.
    pub fn add(&mut self, other: &Cast) {
        assert_eq!((other.header.shape, other.precision()), (self.shape, Precision::F64));
        convert::add_doubles(self.buffer.entries_mut(), other.buffer().entries());
    }

    /// Replaces the tile by its lower Cholesky factor. Reads the lower half and zeroes the upper.
    /// After an error the entries are arbitrary.
    pub fn cholesky(&mut self) -> Result<(), Pivot> {
        triangular::cholesky(self)
    }

    /// `self <- self inv(L)'`, by substitution, for a lower triangular double `L`.
    pub fn solve_transposed(&mut self, l: &Cast) {
        triangular::solve::<true>(self, l);
    }

    /// `self inv(L)'` in single arithmetic, for an `L` in single: twice as fast.
    pub fn solved_in_single(&self, l: &Cast) -> Singles {
        Singles { shape: self.shape, buffer: single_solve::solved(self, l) }
    }

    /// `self <- self inv(L)`, by substitution, for a lower triangular double `L`.
    pub fn solve(&mut self, l: &Cast) {
        triangular::solve::<false>(self, l);
    }

    /// With one correct rounding of each entry. A double tile stays where it lies.
    pub(crate) fn finished(self, precision: Precision) -> Cast {
        let Self { shape, mut buffer } = self;
        let mut scale = Scale::default();
        if precision == Precision::F64 {
            convert::flush_doubles(buffer.entries_mut());
        } else {
            (buffer, scale) = convert::narrowed(&buffer, precision);
        }
        Cast::new(Header::dense(shape, precision, scale), buffer)
    }
}

impl Cast {
    /// A new work tile with exactly these values.
    pub fn to_dense(&self) -> Dense {
        Dense { shape: self.header.shape, buffer: convert::widened(self) }
    }
}

impl Singles {
    /// The sum of squares of each [`STRIP`](crate::STRIP) of columns, to single precision.
    pub fn strip_squares(&self) -> Vec<f64> {
        convert::strip_squares_of_singles(self)
    }
}
