//! Reading untrusted CSV: its rows, its columns by name, and which numbers each kind of column may hold.

pub(crate) mod columns;
mod error;
mod records;
mod table;
pub(crate) mod typed;

use std::fmt::Debug;
use std::io::BufRead;

pub use columns::Columns;
pub use error::{CellProblem, DataError};
pub(crate) use table::find;
pub use table::{MAX_ROWS, Table, is_sampled};
pub use typed::{Typing, header};

/// The rows of a dataset, which can be read any number of times. They are in *parts*: plain or gzipped CSV files that
/// all have the same header.
pub trait Source: Debug + Send + Sync {
    /// How many parts there are.
    fn parts(&self) -> usize {
        1
    }

    /// One of them, from its start.
    fn text(&self, part: usize) -> Box<dyn BufRead + '_>;

    /// What a [`Typing`] made of it, if that is at hand.
    fn typed(&self, _part: usize) -> Option<Box<dyn BufRead + '_>> {
        None
    }
}

impl Source for Vec<u8> {
    fn text(&self, _: usize) -> Box<dyn BufRead + '_> {
        Box::new(self.as_slice())
    }
}

impl Source for &[u8] {
    fn text(&self, _: usize) -> Box<dyn BufRead + '_> {
        Box::new(*self)
    }
}

/// Says what is wrong with a finite number in some column, if anything.
pub(crate) type Domain = fn(f64) -> Option<CellProblem>;

pub(crate) fn measurement(number: f64) -> Option<CellProblem> {
    (number.abs() > 1e100).then_some(CellProblem::TooLarge)
}

pub(crate) fn variance(number: f64) -> Option<CellProblem> {
    (number < 0.0).then_some(CellProblem::Negative).or_else(|| measurement(number))
}

/// Within these limits no squared distance overflows or underflows, even in units of the range.
pub(crate) fn coordinate(number: f64) -> Option<CellProblem> {
    if number.abs() > 1e50 {
        return Some(CellProblem::TooLarge);
    }
    (number != 0.0 && number.abs() < 1e-80).then_some(CellProblem::TooSmall)
}

pub(crate) fn longitude(degrees: f64) -> Option<CellProblem> {
    (degrees.abs() > 360.0).then_some(CellProblem::Longitude).or_else(|| coordinate(degrees))
}

pub(crate) fn latitude(degrees: f64) -> Option<CellProblem> {
    (degrees.abs() > 90.0).then_some(CellProblem::Latitude).or_else(|| coordinate(degrees))
}
