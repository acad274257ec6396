//! Some consecutive rows of a table, as any format hands them over.

use serde::{Deserialize, Serialize};

use crate::error::{InFile, Place, Spot, refused};
use crate::{Error, Result};

/// The longest cell in a column that is used.
pub(crate) const LONGEST_CELL: usize = 4096;

/// What a file says of a column's type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Storage {
    /// Text or bytes, even if they look like numbers.
    Text,
    /// Integers or decimals.
    Exact,
    /// Floating point numbers.
    Rounded,
    /// Durations, which are read in seconds.
    Seconds,
    /// No type, since the file has only gaps in it.
    #[serde(rename(serialize = "untyped"), skip_deserializing)]
    Empty,
    /// Anything else, and every column of a text file or a workbook.
    #[default]
    Untyped,
}

/// What a file says of a column's meaning, beyond its [`Storage`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Declared {
    Truths,
    /// Dates, with any time of day.
    Moments,
    /// They are a factor, even if they are numbers.
    Categories,
    /// Categories that may rank otherwise than their text or their numbers do.
    Ordered,
}

/// A column's name and type.
#[derive(Clone, Debug)]
pub(crate) struct Heading {
    pub name: String,
    pub storage: Storage,
    /// See [`Clock::zone`](crate::Clock::zone).
    pub zone: Option<String>,
    pub declared: Option<Declared>,
}

/// One column of a part.
pub(crate) enum Cells {
    /// All its cells in one string, where each ends, and which are [stored numbers](Cell::Stored), up to the last such.
    Text(String, Vec<u32>, Vec<bool>),
    /// NaN is a gap.
    Doubles(Vec<f64>),
}

impl Cells {
    pub fn text() -> Self {
        Self::Text(String::new(), Vec::new(), Vec::new())
    }

    /// Adds a cell to a column of text, and returns the memory that it takes.
    #[inline]
    pub fn push(&mut self, cell: &str, place: Place, column: usize) -> Result<usize> {
        let Self::Text(text, ends, _) = self else { unreachable!("a format keeps to one kind of cells") };
        if cell.len() > LONGEST_CELL {
            return Err(too_long(place, column));
        }
        text.push_str(cell);
        ends.push(text.len() as u32);
        Ok(cell.len() + 12)
    }

    /// Says that the file has the last cell as a number.
    pub fn mark_as_stored(&mut self) {
        if let Self::Text(_, ends, are_stored) = self {
            are_stored.resize(ends.len() - 1, false);
            are_stored.push(true);
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Cell<'_> {
        match self {
            Self::Doubles(numbers) => Cell::Double(numbers[index]),
            Self::Text(text, ends, are_stored) => {
                let start = index.checked_sub(1).map_or(0, |before| ends[before]);
                let cell = crate::cells::labels::trimmed(&text[start as usize..ends[index] as usize]);
                if are_stored.get(index) == Some(&true) { Cell::Stored(cell) } else { Cell::Text(cell) }
            }
        }
    }
}

#[cold]
pub(crate) fn too_long(place: Place, column: usize) -> Error {
    let column = column + 1;
    refused(format!(
        "{place}, column {column} is longer than {LONGEST_CELL} bytes; shorten it or drop the column"
    ))
}

/// A cell, without the spaces around it.
#[derive(Clone, Copy)]
pub(crate) enum Cell<'a> {
    Text(&'a str),
    /// A number that the file has as such, with all its digits. The rules for decimal marks do not apply to it.
    Stored(&'a str),
    Double(f64),
}

impl<'a> Cell<'a> {
    /// A stored -999 is shown as such, and not as `-999.0`.
    pub fn shown(self) -> String {
        match self {
            Self::Text(text) | Self::Stored(text) => text.into(),
            Self::Double(_) => self.spelt().trim_end_matches(".0").into(),
        }
    }

    /// As a label.
    pub fn spelt(self) -> std::borrow::Cow<'a, str> {
        match self {
            Self::Text(text) | Self::Stored(text) => text.into(),
            Self::Double(number) if number.is_nan() => "".into(),
            // Adding zero makes -0 into 0.
            Self::Double(number) => format!("{:?}", number + 0.0).into(),
        }
    }
}

pub(crate) struct Part {
    /// How many rows came before it.
    pub before: usize,
    pub rows: usize,
    /// The line of each row, if the file has lines.
    pub lines: Vec<usize>,
    pub columns: Vec<Cells>,
    /// If the table has several.
    pub file: Option<InFile>,
}

impl Part {
    /// The fewest of its columns that are worth a thread of their own.
    pub fn columns_a_thread(&self) -> usize {
        1 + 16_000 / (1 + self.rows)
    }

    pub fn place(&self, index: usize) -> Spot {
        let place = Place { row: self.before + index + 1, line: self.lines.get(index).copied() };
        Spot { place, file: self.file.clone() }
    }
}

/// What a format gives each of its parts to.
pub(crate) type Sink<'a> = &'a mut dyn FnMut(Part) -> Result<()>;
