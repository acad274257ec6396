//! Which records of a text are rows of its table.

use csv::StringRecord;

use super::header::{Header, is_datum};
use super::skipped::Skipped;
use super::top::names_a_length;
use super::totals::Totals;
use crate::cells::gaps::is_spreadsheet_error;
use crate::cells::labels::trimmed;
use crate::error::{Place, refused};
use crate::{Error, Result};

/// A last line, which a quote that is never closed swallows.
pub const END: &str = "\n\u{3}end";

/// Tells the table's rows from what is around and between them. What it passes over cannot be a measurement.
pub struct Rows<'a> {
    header: &'a Header,
    units: &'a StringRecord,
    /// The columns before the first that has a name.
    margin: usize,
    /// The header's cells, up to the last that has a name.
    named: usize,
    /// How many records have come, of any kind, and how many were rows.
    records: usize,
    pub count: usize,
    /// The header as it was written, which files that were joined repeat.
    heading: StringRecord,
    /// The first row, its number of cells, and whether it begins with `#`.
    first: Option<(Place, usize, bool)>,
    /// A line of prose, which is a footnote unless rows follow.
    footnote: Option<(Place, usize)>,
    totals: Totals,
    skipped: Skipped,
    /// The line of the first record of empty cells since the last row, and how many there are. Those at the end do not count.
    empty: Option<(usize, usize)>,
    /// Of the rows that begin in the first column, and of the others.
    openings: [Openings; 2],
}

/// The rows' first cells. `#3` is a cell like any other among words, but among numbers it may be a 3 that was commented out.
#[derive(Default)]
struct Openings {
    /// The first that has the mark of a comment before a digit.
    numbered: Option<Place>,
    /// Whether any of the others is a number or a date, how many begin with a digit, and how many do not.
    has_datum: bool,
    digits: usize,
    others: usize,
}

impl Openings {
    fn add(&mut self, cell: &str, place: Place) {
        match cell.as_bytes() {
            [b'#' | b'%' | b';' | b'!', b'0'..=b'9', ..] => _ = self.numbered.get_or_insert(place),
            [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..] => {
                (self.digits, self.has_datum) = (self.digits + 1, self.has_datum || is_datum(cell));
            }
            _ => self.others += 1,
        }
    }

    fn doubtful(&self) -> Option<Place> {
        self.numbered.filter(|_| self.has_datum || self.digits > 4 * self.others)
    }
}

impl<'a> Rows<'a> {
    pub fn new(header: &'a Header, units: &'a StringRecord) -> Self {
        Self {
            header,
            units,
            margin: header.named().start,
            named: header.named().end,
            records: 0,
            count: 0,
            heading: StringRecord::new(),
            first: None,
            footnote: None,
            totals: Totals::default(),
            skipped: Skipped::default(),
            empty: None,
            openings: Default::default(),
        }
    }

    /// The place of a record that ends on this line, if it is a row.
    pub fn admit(&mut self, record: &StringRecord, line: usize) -> Result<Option<Place>> {
        self.records += 1;
        let is_below = self.records > self.header.above + 1;
        let mut place = Place { row: self.count + usize::from(is_below), line: Some(line) };
        if record.as_slice().contains('\n') {
            place.line = None;
            self.check_quotes(record, place)?;
            place.line = Some(line - record.as_slice().matches('\n').count());
        }
        if !is_below {
            self.heading.clone_from(record);
            return Ok(None);
        }
        // A table need not begin in the first column.
        let mut cells = record.iter().map(trimmed);
        let opening = cells.by_ref().take(self.margin + 1).find(|cell| !cell.is_empty()).unwrap_or("");
        let is_lone = cells.all(str::is_empty);
        // `#DIV/0!` is a cell like any other, and `#3` is left to the openings.
        let is_marked = opening.starts_with("//")
            || opening.strip_prefix('#').is_some_and(|rest| {
                !rest.starts_with(|it: char| it.is_ascii_digit()) && !is_spreadsheet_error(opening)
            });
        let has_no_data = || record.len() < self.named || !record.iter().any(is_datum);
        if is_lone && (opening.is_empty() || opening == &END[1..]) {
            if record.len() > 1 {
                self.empty.get_or_insert((line, 0)).1 += 1;
            }
            return Ok(None);
        }
        let other = if is_marked && self.named > 1 && has_no_data() {
            Some("is a comment")
        } else if is_lone && self.named > 1 && (opening.starts_with("```") || is_prose(opening, record.len()))
        {
            self.footnote.get_or_insert((place, 1));
            Some("is a footnote")
        } else if record.as_slice().trim_start_matches('\u{feff}') == self.heading.as_slice() {
            Some("repeats the header")
        } else {
            (record == self.units).then_some("has words in place of numbers")
        };
        if let Some(reason) = other {
            self.skipped.add(line, 1, reason, record == self.units && !names_a_length(record, self.header));
            return Ok(None);
        }
        let (first, width, was_marked) = *self.first.get_or_insert((place, record.len(), is_marked));
        // Every row may end in separators that the header lacks, or the reverse. If only some do, cells have shifted.
        let surplus = record.iter().skip(self.header.names.len());
        if let Some((place, found)) = self.footnote {
            return Err(self.ragged(place, found));
        } else if record.len() != width && record.len() == self.header.names.len() {
            return Err(self.ragged(first, width));
        } else if record.len() != width
            || width < self.named
            || width > self.header.names.len() && surplus.map(trimmed).any(|it| !it.is_empty())
        {
            return Err(self.ragged(place, record.len()));
        } else if is_marked != was_marked {
            return Err(commented(if is_marked { place } else { first }));
        }
        if let Some((line, count)) = self.empty.take() {
            // pandas writes a site without coordinates so. Where sites have other cells, such as names, this is none.
            let may_be_a_site = self.header.are_known[self.margin..self.named].iter().all(|&it| it);
            self.skipped.add(line, count, "is empty", may_be_a_site);
        }
        self.totals.add(record, place);
        self.openings[usize::from(trimmed(&record[0]).is_empty())].add(opening, place);
        self.count += 1;
        Ok(Some(place))
    }

    fn check_quotes(&self, record: &StringRecord, place: Place) -> Result<()> {
        // Two stray quotes would take in at least a row's worth of separators.
        let separator = char::from(self.header.separator);
        let hides_rows = |cell: &str| {
            cell.ends_with(END) || cell.contains('\n') && cell.split(separator).count() >= self.named
        };
        match record.iter().position(hides_rows) {
            Some(column) => Err(refused(format!(
                "{place}, column {}: a quote runs past the end of the line and would swallow the rows below; close the \
                 quote, or remove the line break",
                column + 1
            ))),
            None => Ok(()),
        }
    }

    fn ragged(&self, place: Place, found: usize) -> Error {
        let separator = match self.header.separator {
            b',' => "a comma",
            b';' => "a semicolon",
            _ => "the separator",
        };
        refused(format!(
            "{place} has {found} columns but the header has {}; fill in what is missing, or put quotes round text that \
             contains {separator}",
            self.header.names.len()
        ))
    }

    pub fn finish(self) -> Result<Skipped> {
        match (self.openings.iter().find_map(Openings::doubtful), self.totals.first(self.count)) {
            (Some(place), _) => Err(commented(place)),
            (None, Some(place)) => Err(refused(format!(
                "{place} is named as a total or a mean of the others; remove it, or rename it"
            ))),
            (None, None) => Ok(self.skipped),
        }
    }
}

fn commented(place: Place) -> Error {
    refused(format!(
        "{place} begins with # or a like mark, and may be a comment or a measurement; remove the row, or that mark"
    ))
}

/// Whether the only filled one of so many `cells` is a sentence, such as `Source: the city` or `End`, and not a station's name.
fn is_prose(text: &str, cells: usize) -> bool {
    text.eq_ignore_ascii_case("end")
        || text.contains(if cells == 1 { " " } else { ": " })
            && !text.starts_with(|it: char| it.is_ascii_digit())
}
