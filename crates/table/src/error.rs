//! Why a table was refused, and how a refusal shows the user's text.

use std::fmt::{self, Display};
use std::sync::Arc;

/// The outcome of reading.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a table was not read.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Error {
    /// It is damaged or ambiguous. The message says where, and what to do.
    #[error("{0}")]
    Refused(String),
}

pub(crate) fn refused(message: impl Display) -> Error {
    Error::Refused(message.to_string())
}

/// Where a row is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Place {
    /// From 1 below the header, which is row 0. Empty rows and comments do not count.
    pub row: usize,
    /// The line that an editor shows, if the file has lines.
    pub line: Option<usize>,
}

impl Display for Place {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.line.filter(|&line| line != self.row + 1) {
            Some(line) => write!(out, "row {} (line {line})", self.row),
            None => write!(out, "row {}", self.row),
        }
    }
}

/// One of the files of a table that has several.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct InFile {
    /// The rows of the files before it.
    pub before: usize,
    pub name: Arc<str>,
    /// Whether its separator and its first rows speak for a decimal point, and for a decimal comma.
    pub shows: [bool; 2],
}

/// A place in the whole table. It is shown as in its own file.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Spot {
    pub place: Place,
    pub file: Option<InFile>,
}

impl From<Place> for Spot {
    fn from(place: Place) -> Self {
        Self { place, file: None }
    }
}

impl Display for Spot {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &self.file {
            Some(InFile { before, name, .. }) => {
                write!(out, "{name}: {}", Place { row: self.place.row - before, ..self.place })
            }
            None => self.place.fmt(out),
        }
    }
}

/// A cell that a refusal may have to name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Sighting {
    pub place: Spot,
    pub text: String,
}

/// At most this many characters of a text, with `?` for any that is undecoded or could steer a terminal.
pub(crate) fn excerpt(text: &str, most: usize) -> String {
    let shown = |it: char| if it.is_control() || it == char::REPLACEMENT_CHARACTER { '?' } else { it };
    let rest = if text.chars().nth(most).is_some() { "..." } else { "" };
    text.chars().take(most).map(shown).chain(rest.chars()).collect()
}

/// The first of some names, for a message.
pub(crate) fn listed(names: &[String]) -> String {
    excerpt(&names[..names.len().min(400)].join(","), 400)
}
