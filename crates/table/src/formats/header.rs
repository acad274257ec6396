//! Which row of a text file is the header, and what separates its cells.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ops::Range;

use csv::StringRecord;
use itertools::Itertools;

use crate::cells::labels::{folded, tidied, trimmed};
use crate::cells::{moments, numbers};
use crate::error::refused;
use crate::sites::degrees;
use crate::{Dates, Result};

const SEPARATORS: [u8; 4] = *b",;\t|";
/// The header is among this many rows.
const MOST_ROWS: usize = 300;

pub struct Header {
    pub separator: u8,
    /// How many rows are above it.
    pub above: usize,
    pub names: Vec<String>,
    /// Whether each is an expected name, or a usual one.
    pub are_known: Vec<bool>,
}

impl Header {
    /// The columns from the first that has a name to the last.
    pub fn named(&self) -> Range<usize> {
        let has_name = |name: &String| !name.is_empty();
        let end = self.names.iter().rposition(has_name).map_or(0, |last| last + 1);
        self.names.iter().position(has_name).unwrap_or(0)..end
    }
}

pub fn splitter(separator: u8) -> csv::ReaderBuilder {
    let mut builder = csv::ReaderBuilder::new();
    builder.has_headers(false).flexible(true).delimiter(separator).buffer_capacity(64 << 10);
    builder
}

/// Whether a cell is a number or a date, as no unit is, and few names are.
pub fn is_datum(cell: &str) -> bool {
    let is_date = |order| moments::parse(trimmed(cell), order, true).is_some();
    numbers::readings(trimmed(cell)) != [None; 2] || is_date(Dates::Dmy) || is_date(Dates::Mdy)
}

fn is_known(name: &str, known: &HashSet<String>) -> bool {
    !name.is_empty() && (known.contains(&folded(name)) || degrees(name).is_some())
}

fn filled(row: &StringRecord) -> usize {
    row.iter().filter(|cell| !trimmed(cell).is_empty()).count()
}

/// NumPy writes its header as a comment.
fn names(row: &StringRecord) -> impl Iterator<Item = String> {
    let name =
        |(place, cell): (usize, &str)| tidied(cell.strip_prefix("# ").filter(|_| place == 0).unwrap_or(cell));
    row.iter().enumerate().map(name)
}

/// Finds the header in the `start` of a file: the row that has the most of the `expected` names and the usual ones.
/// Failing that, it is the first that is about as full as the rows below. Nothing if the file is empty.
pub fn find(start: &str, expected: &[String]) -> Result<Option<Header>> {
    let usual = ["x", "y", "value"].map(String::from);
    let known = HashSet::<String>::from_iter(expected.iter().map(|name| folded(&tidied(name))).chain(usual));
    let first_line = start.lines().next().unwrap_or("").trim_matches('"').to_lowercase();
    let stated = first_line.strip_prefix("sep=").and_then(|rest| rest.bytes().next()).filter(u8::is_ascii);
    let mut best: Option<(_, Header, Option<u64>)> = None;
    for &separator in stated.as_ref().map_or(&SEPARATORS[..], std::slice::from_ref) {
        let rows =
            || splitter(separator).from_reader(start.as_bytes()).into_records().map_while(|row| row.ok());
        let shapes = Vec::from_iter(rows().take(MOST_ROWS).map(|row| Shape::of(&row, &known)));
        let Some(above) = place_among(&shapes, usize::from(stated.is_some())) else { continue };
        let names = Vec::from_iter(rows().nth(above).iter().flat_map(names));
        let are_known = names.iter().map(|name| is_known(name, &known)).collect();
        let Shape { known, filled, data } = shapes[above];
        // Tabs that only pad the cells leave the true separators behind, as names.
        let is_clean = !names.iter().any(|name| name.starts_with([',', ';', '|']));
        let merit = (if known >= 2 { known } else { 0 }, filled >= 2, Reverse(above), is_clean, filled);
        if best.as_ref().is_none_or(|(other, ..)| merit > *other) {
            let stray =
                shapes[..above].iter().position(|row| row.data >= 3 && row.filled >= filled && data == 0);
            let line = stray.and_then(|stray| Some(rows().nth(stray)?.position()?.line()));
            best = Some((merit, Header { separator, above, names, are_known }, line));
        }
    }
    match best {
        Some((.., Some(line))) => Err(refused(format!(
            "line {line} looks like a measurement, but is above the header; move it or remove it"
        ))),
        best => Ok(best.map(|(_, header, _)| header)),
    }
}

/// How many of a row's cells are known names, are not empty, and are numbers or dates.
#[derive(Clone, Copy)]
struct Shape {
    known: usize,
    filled: usize,
    data: usize,
}

impl Shape {
    fn of(row: &StringRecord, known: &HashSet<String>) -> Self {
        let data = row.iter().filter(|cell| is_datum(cell)).count();
        let is_known = |name: &String| is_known(name, known);
        let known = if data + 2 > row.len() { 0 } else { names(row).filter(is_known).unique().count() };
        Self { known, filled: filled(row), data }
    }
}

fn place_among(rows: &[Shape], skipped: usize) -> Option<usize> {
    let places = || (skipped..rows.len()).filter(|&place| rows[place].filled > 0);
    let most = places().map(|place| rows[place].known).max()?;
    if most < 2 {
        let fullest = places().map(|place| rows[place].filled).max()?;
        return places().find(|&place| 2 * rows[place].filled > fullest);
    }
    // A comment above the header may list the names too. A header that comes again below some data is not the first.
    let first = places().find(|&place| rows[place].known == most)?;
    let run = places().skip_while(|&place| place <= first).take_while(|&place| rows[place].data < 2);
    run.filter(|&place| rows[place].known == most && rows[place].data == 0).last().or(Some(first))
}
