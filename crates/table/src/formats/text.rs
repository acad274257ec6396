//! Text with separators between its cells: which of its lines are rows of the table.

use std::io::{self, Read};

use csv::StringRecord;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::header::{self, Header, is_datum, splitter};
use super::packing::Packed;
use super::top::Top;
use super::totals::Totals;
use super::workbook::STORED;
use crate::cells::labels::trimmed;
use crate::error::{Place, refused};
use crate::part::{Cells, Heading, Part, Sink};
use crate::{Allowance, Error, Interface, Options, Result, Storage};

/// The header is within this much text.
const START_BYTES: usize = 128 << 10;
const LONGEST_ROW: u64 = 16 << 20;
const MOST_COLUMNS: usize = 16_384;
/// A last line, which a quote that is never closed swallows.
const END: &str = "\n\u{3}end";

pub struct Text {
    pub packed: Packed,
    pub encoding: &'static Encoding,
    pub header: Header,
    /// See [`Top::decimal_marks`].
    pub marks: Vec<[bool; 2]>,
    /// Whether it was made from a workbook's sheet, whose numbers begin with [`STORED`].
    pub is_sheet: bool,
    /// See [`Format::stand_in`](super::Format::stand_in).
    pub stand_in: Option<Error>,
    /// Its row of units, or no cells.
    pub units: StringRecord,
}

pub fn open(
    packed: Packed,
    expected: &[String],
    options: &Options,
    interface: Interface,
) -> Result<(Text, Vec<Heading>)> {
    let label = options.encoding.as_deref().unwrap_or("utf-8");
    let encoding = Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
        let label = interface.cell(label);
        refused(format!(
            "{label} is not an encoding; name one such as windows-1252, latin1, shift_jis or utf-16le"
        ))
    })?;
    let mut start = Vec::new();
    packed.unpack(|bytes| {
        let mut text = Lines::new(bytes, encoding, &packed).take(START_BYTES as u64);
        text.read_to_end(&mut start).map_err(|error| damaged(None, error))
    })?;
    if start.len() == START_BYTES {
        start.truncate(start.iter().rposition(|&byte| byte == b'\n').unwrap_or(START_BYTES));
    }
    let header = header::find(&String::from_utf8_lossy(&start), expected)?;
    let header = header
        .ok_or_else(|| refused("the file is empty; it needs a header, then one row for each measurement"))?;
    if start.split(|&byte| byte == b'\n').next().is_some_and(|line| line.contains(&0)) {
        return Err(refused(format!("the file is no table, or {}", interface.name_the_encoding(options))));
    } else if header.names.len() > MOST_COLUMNS || start.len() == START_BYTES {
        return Err(refused(format!(
            "the header has more than {MOST_COLUMNS} columns or {START_BYTES} bytes; drop those that the model does not use"
        )));
    }
    let headings = header
        .names
        .iter()
        .map(|name| Heading { name: name.clone(), storage: Storage::Untyped, zone: None })
        .collect();
    let top = Top::new(&header, &start, options);
    let units = top.units().unwrap_or_default();
    let marks = top.decimal_marks(!units.is_empty());
    Ok((Text { packed, encoding, header, marks, is_sheet: false, stand_in: None, units }, headings))
}

fn damaged(place: Option<Place>, cause: io::Error) -> Error {
    cause.downcast().unwrap_or_else(|cause| {
        let place = place.map(|place| format!(" at {place}")).unwrap_or_default();
        refused(format!(
            "the file or its gzip or other stream is damaged or cut short{place} ({cause}); compress or copy the file again"
        ))
    })
}

/// A file's text in UTF-8, with `\n` at the end of each line, so that lines can be counted.
struct Lines<'a> {
    text: Box<dyn Read + 'a>,
    after_return: bool,
    /// How many more bytes the file may have, and the row that is being read.
    left: u64,
    left_in_row: u64,
}

impl<'a> Lines<'a> {
    fn new(bytes: &'a mut dyn Read, encoding: &'static Encoding, packed: &Packed) -> Self {
        let mut decoder = DecodeReaderBytesBuilder::new();
        let text = Box::new(decoder.encoding(Some(encoding)).bom_override(true).strip_bom(true).build(bytes));
        Self { text, after_return: false, left: packed.most_bytes(), left_in_row: u64::MAX }
    }

    fn begin_row(&mut self) {
        self.left_in_row = LONGEST_ROW;
    }

    fn excess(&self) -> Option<Error> {
        match (self.left, self.left_in_row) {
            (0, _) => Some(refused(
                "the file unpacks to more than 4 GiB, and to over 100 times its size; unpack it",
            )),
            (_, 0) => Some(refused(
                "a row is longer than 16 MiB; check that the file is CSV and that its quotes are closed",
            )),
            _ => None,
        }
    }
}

impl Read for Lines<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            if let Some(excess) = self.excess() {
                return Err(io::Error::other(excess));
            }
            let count = self.text.read(buffer)?;
            self.left = self.left.saturating_sub(count as u64);
            self.left_in_row = self.left_in_row.saturating_sub(count as u64);
            if count == 0 || !self.after_return && !buffer[..count].contains(&b'\r') {
                return Ok(count);
            }
            let mut kept = 0;
            for index in 0..count {
                let byte = buffer[index];
                buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
                kept += usize::from(!(self.after_return && byte == b'\n'));
                self.after_return = byte == b'\r';
            }
            if kept > 0 {
                return Ok(kept);
            }
        }
    }
}

impl Text {
    pub fn separator(&self) -> u8 {
        self.header.separator
    }

    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<()> {
        self.packed.unpack(|bytes| {
            let text = Lines::new(bytes, self.encoding, &self.packed).chain(END.as_bytes());
            let mut reader = splitter(self.header.separator).from_reader(text);
            let fresh = |before| Part {
                before,
                rows: 0,
                lines: Vec::new(),
                file: None,
                columns: places.iter().map(|_| Cells::text()).collect(),
            };
            let (mut rows, mut record, mut part, mut bytes) =
                (Rows::new(&self.header, &self.units), StringRecord::new(), fresh(0), 0);
            loop {
                reader.get_mut().get_mut().0.begin_row();
                let has_more = reader.read_record(&mut record).map_err(|error| match error.into_kind() {
                    csv::ErrorKind::Io(cause) => {
                        damaged(Some(Place { row: rows.count + 1, line: None }), cause)
                    }
                    _ => unreachable!("the text is in UTF-8, and its rows may have any length"),
                })?;
                if !has_more {
                    return rows.finish().and_then(|()| sink(part));
                }
                let Some(place) = rows.admit(&record, reader.position().line() as usize - 1)? else {
                    continue;
                };
                for (cells, &column) in part.columns.iter_mut().zip(places) {
                    let cell = record.get(column).unwrap_or("");
                    bytes += cells.push(cell, place, column)?;
                    if self.is_sheet && cell.starts_with(STORED) {
                        cells.mark_as_stored();
                    }
                }
                part.lines.extend(place.line);
                (part.rows, bytes) = (part.rows + 1, bytes + 8);
                if bytes >= allowance.part_bytes {
                    sink(std::mem::replace(&mut part, fresh(rows.count)))?;
                    bytes = 0;
                }
            }
        })
    }
}

/// Tells the table's rows from what is around and between them. What it passes over cannot be a measurement.
struct Rows<'a> {
    header: &'a Header,
    units: &'a StringRecord,
    /// The columns before the first that has a name.
    margin: usize,
    /// The header's cells, up to the last that has a name.
    named: usize,
    /// How many records have come, of any kind, and how many were rows.
    records: usize,
    count: usize,
    /// The header as it was written, which files that were joined repeat.
    heading: StringRecord,
    /// The first row, its number of cells, and whether it begins with `#`.
    first: Option<(Place, usize, bool)>,
    /// A line of prose, which is a footnote unless rows follow.
    footnote: Option<(Place, usize)>,
    totals: Totals,
    /// Of the rows that begin in the first column, and of the others.
    openings: [Openings; 2],
}

/// The rows' first cells. `#3` is a cell like any other among words, but among numbers it may be a 3 that was commented out.
#[derive(Default)]
struct Openings {
    /// The first that has `#` before a digit.
    numbered: Option<Place>,
    /// Whether any of the others is a number or a date, whether any begins with a digit, and whether any does not.
    has_datum: bool,
    has_digit: bool,
    has_other: bool,
}

impl Openings {
    fn add(&mut self, cell: &str, place: Place) {
        match cell.as_bytes() {
            [b'#', b'0'..=b'9', ..] => _ = self.numbered.get_or_insert(place),
            [b'0'..=b'9', ..] | [b'-', b'0'..=b'9', ..] => {
                (self.has_digit, self.has_datum) = (true, self.has_datum || is_datum(cell));
            }
            _ => self.has_other = true,
        }
    }

    fn doubtful(&self) -> Option<Place> {
        self.numbered.filter(|_| self.has_datum || self.has_digit && !self.has_other)
    }
}

impl<'a> Rows<'a> {
    fn new(header: &'a Header, units: &'a StringRecord) -> Self {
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
            openings: Default::default(),
        }
    }

    /// The place of a record that ends on this line, if it is a row.
    fn admit(&mut self, record: &StringRecord, line: usize) -> Result<Option<Place>> {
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
        // `#N/A` is a cell like any other, and `#3` is left to the openings.
        let is_marked = opening.starts_with("//")
            || opening
                .strip_prefix('#')
                .is_some_and(|rest| !rest.starts_with(|it: char| it.is_ascii_digit()) && rest != "N/A");
        let has_no_data = || record.len() < self.named || !record.iter().any(is_datum);
        if is_lone && (opening.is_empty() || opening == &END[1..])
            || is_marked && self.named > 1 && has_no_data()
        {
            return Ok(None);
        } else if is_lone && self.named > 1 && (opening.starts_with("```") || is_prose(opening, record.len()))
        {
            self.footnote.get_or_insert((place, 1));
            return Ok(None);
        } else if record.as_slice().trim_start_matches('\u{feff}') == self.heading.as_slice()
            || record == self.units
        {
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

    fn finish(&self) -> Result<()> {
        match (self.openings.iter().find_map(Openings::doubtful), self.totals.first(self.count)) {
            (Some(place), _) => Err(commented(place)),
            (None, Some(place)) => Err(refused(format!(
                "{place} is named as a total or a mean of the others; remove it, or rename it"
            ))),
            (None, None) => Ok(()),
        }
    }
}

fn commented(place: Place) -> Error {
    refused(format!(
        "{place} begins with # or //, and may be a comment or a measurement; remove the row, or that mark"
    ))
}

/// Whether the only filled one of so many `cells` is a sentence, such as `Source: the city` or `End`, and not a station's name.
fn is_prose(text: &str, cells: usize) -> bool {
    text.eq_ignore_ascii_case("end")
        || text.contains(if cells == 1 { " " } else { ": " })
            && !text.starts_with(|it: char| it.is_ascii_digit())
}
