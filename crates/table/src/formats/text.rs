//! Text with separators between its cells.

use std::io::{self, Read};

use csv::StringRecord;
use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::header::{self, Header, splitter};
use super::packing::Packed;
use super::rows::{END, Rows};
use super::skipped::Skipped;
use super::top::Top;
use super::workbook::{STORED, UNWORKED};
use crate::error::{Place, refused};
use crate::part::{Cells, Heading, Part, Sink};
use crate::{Allowance, Error, Interface, Options, Result, Storage};

/// The header is within this much text.
const START_BYTES: usize = 128 << 10;
const LONGEST_ROW: u64 = 16 << 20;
const MOST_COLUMNS: usize = 16_384;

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
    // The second byte of gzip is no text.
    if [&b"PAR1\x15"[..], b"PK\x03\x04", "\x1f\u{fffd}".as_bytes()].iter().any(|mark| start.starts_with(mark))
    {
        return Err(refused("the file has Parquet, a workbook or another archive packed in it; unpack it"));
    } else if start.len() == START_BYTES {
        start.truncate(start.iter().rposition(|&byte| byte == b'\n').unwrap_or(START_BYTES));
    }
    // UTF-16 without its mark has a zero in every line.
    if start.split(|&byte| byte == b'\n').next().is_some_and(|line| line.contains(&0)) {
        let encoding = interface.name_the_encoding(options);
        return Err(refused(format!(
            "the file has a zero byte in its first line, so it is damaged, or no table, or {encoding}"
        )));
    } else if let Some(zero) = start.iter().position(|&byte| byte == 0) {
        return Err(torn(Some(start[..zero].split(|&byte| byte == b'\n').count() as u64)));
    }
    let header = header::find(&String::from_utf8_lossy(&start), expected)?;
    let header = header
        .ok_or_else(|| refused("the file is empty; it needs a header, then one row for each measurement"))?;
    if header.names.len() > MOST_COLUMNS || start.len() == START_BYTES {
        return Err(refused(format!(
            "the header has more than {MOST_COLUMNS} columns or {START_BYTES} bytes; drop those that the model does not use"
        )));
    }
    let headings = header
        .names
        .iter()
        .map(|name| Heading { name: name.clone(), storage: Storage::Untyped, zone: None, declared: None })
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

/// After a power cut or an unfinished download, zero bytes stand in place of whole rows.
fn torn(line: Option<u64>) -> Error {
    let place = line.map_or("the file".into(), |line| format!("line {line}"));
    refused(format!(
        "{place} has a zero byte, which is no text. The file is damaged, as by a power cut or an unfinished download, \
         and may have lost rows; copy or export it again"
    ))
}

/// A file's text in UTF-8, with `\n` at the end of each line, so that lines can be counted.
struct Lines<'a> {
    text: Box<dyn Read + 'a>,
    after_return: bool,
    /// Whether it has had a zero byte, perhaps beyond the row that is being read.
    has_zero: bool,
    /// How many more bytes the file may have, and the row that is being read.
    left: u64,
    left_in_row: u64,
}

impl<'a> Lines<'a> {
    fn new(bytes: &'a mut dyn Read, encoding: &'static Encoding, packed: &Packed) -> Self {
        let mut decoder = DecodeReaderBytesBuilder::new();
        let text = Box::new(decoder.encoding(Some(encoding)).bom_override(true).strip_bom(true).build(bytes));
        Self { text, after_return: false, has_zero: false, left: packed.most_bytes(), left_in_row: u64::MAX }
    }

    fn begin_row(&mut self) {
        self.left_in_row = LONGEST_ROW;
    }

    fn excess(&self) -> Option<Error> {
        match (self.left, self.left_in_row) {
            (0, _) | (_, 0) if self.has_zero => Some(torn(None)),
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
            self.has_zero |= buffer[..count].contains(&0);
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

    pub fn scan(&self, places: &[usize], allowance: &Allowance, sink: Sink) -> Result<Skipped> {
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
                    return rows.finish().and_then(|skipped| sink(part).map(|()| skipped));
                }
                if reader.get_ref().get_ref().0.has_zero && record.as_slice().contains('\0') {
                    return Err(torn(record.position().map(csv::Position::line)));
                }
                let Some(place) = rows.admit(&record, reader.position().line() as usize - 1)? else {
                    continue;
                };
                for (cells, &column) in part.columns.iter_mut().zip(places) {
                    let cell = record.get(column).unwrap_or("");
                    bytes += cells.push(cell, place, column)?;
                    if self.is_sheet && cell.starts_with(STORED) {
                        cells.mark_as_stored();
                    } else if self.is_sheet && cell == UNWORKED {
                        return Err(refused(format!(
                            "{place}, column {} has a formula that was never worked out; open the workbook and save it again",
                            column + 1
                        )));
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
