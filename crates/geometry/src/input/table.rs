//! Rows of untrusted CSV, read in bounded memory.

use std::borrow::Cow;
use std::io::{BufRead, BufReader, Read, Take};
use std::ops::Range;

use flate2::bufread::MultiGzDecoder;

use super::records::{MAX_COLUMNS, Records};
use super::{CellProblem, DataError, Domain, Source};

/// The most rows that a dataset may have.
pub const MAX_ROWS: usize = 100_000_000;
/// The most text that one file may hold, after decompression.
pub(super) const MAX_BYTES: u64 = 4 << 30;
/// For the names of a new file together.
pub(super) const MAX_HEADER_BYTES: usize = 128 << 10;
pub(super) const MAX_FIELD_BYTES: usize = 4096;
const MAX_ROW_BYTES: u64 = 1 << 20;
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];

/// A plain or gzipped CSV file, read one row at a time.
pub struct Table<'a> {
    /// The allowance is renewed for each row, because the parser buffers a row whole.
    record: Records<BufReader<Take<Box<dyn Read + 'a>>>>,
    header: Vec<String>,
    row: usize,
    /// About one row in this many is used.
    thinning: u64,
    /// Any parts that follow this one.
    rest: Option<(&'a dyn Source, Range<usize>)>,
}

impl<'a> Table<'a> {
    /// Reads the header.
    pub fn open(bytes: impl BufRead + 'a) -> Result<Self, DataError> {
        let mut table = Self::at_header(bytes)?;
        let name = |field| String::from_utf8_lossy(field).trim_start_matches('\u{feff}').trim().to_owned();
        table.header = table.record.cells().map(name).collect();
        Ok(table)
    }

    /// Refuses a new file whose header would take more memory, with its copies, than an upload is given.
    pub fn check_header(bytes: impl BufRead + 'a) -> Result<(), DataError> {
        let length = Self::at_header(bytes)?.record.joined().len();
        if length <= MAX_HEADER_BYTES { Ok(()) } else { Err(DataError::LongHeader) }
    }

    fn at_header(mut bytes: impl BufRead + 'a) -> Result<Self, DataError> {
        // An error will come again when the header is read.
        let text: Box<dyn Read> = if bytes.fill_buf().is_ok_and(|start| start.starts_with(&GZIP_MAGIC)) {
            Box::new(MultiGzDecoder::new(bytes))
        } else {
            Box::new(bytes)
        };
        let record = Records::new(BufReader::new(text.take(0)));
        let mut table = Self { record, header: Vec::new(), row: 0, thinning: 1, rest: None };
        if !table.read()? {
            return Err(DataError::Empty);
        }
        if table.record.len() > MAX_COLUMNS {
            return Err(DataError::TooManyColumns);
        }
        Ok(table)
    }

    /// All the parts of a source, as one table.
    pub fn of(source: &'a dyn Source) -> Result<Self, DataError> {
        Ok(Self { rest: Some((source, 1..source.parts())), ..Self::open(source.text(0))? })
    }

    /// For a part that follows so many rows.
    pub(crate) fn after(self, row: usize) -> Self {
        Self { row, ..self }
    }

    /// How many rows there are up to the current one, or in all once it has ended.
    pub(crate) fn rows(&self) -> usize {
        self.row
    }

    /// Passes over all but about one row in this many. Those that it keeps are evenly spread, and in no fixed step, which
    /// might fall in with that of a grid.
    pub(crate) fn thinned(self, thinning: u64) -> Self {
        Self { thinning, ..self }
    }

    /// The names of the columns.
    pub fn header(&self) -> &[String] {
        &self.header
    }

    /// The place of the one column with this name.
    pub fn find(&self, name: &str) -> Result<usize, DataError> {
        find(&self.header, name)
    }

    /// Moves to the next row, if there is one. Blank lines are not rows.
    pub fn advance(&mut self) -> Result<bool, DataError> {
        while self.next_row()? {
            if is_sampled(self.row, self.thinning) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn next_row(&mut self) -> Result<bool, DataError> {
        self.row += 1;
        while !self.read()? {
            let Some(text) = self.rest.as_mut().and_then(|(source, parts)| Some(source.text(parts.next()?)))
            else {
                self.row -= 1;
                return Ok(false);
            };
            self.record = Self::at_header(text)?.record;
        }
        if self.row > MAX_ROWS {
            return Err(DataError::TooManyRows);
        }
        let (found, expected) = (self.record.len(), self.header.len());
        if found == expected {
            return Ok(true);
        }
        Err(self.zero_byte().unwrap_or(DataError::Ragged { row: self.row, found, expected }))
    }

    /// The refusal of the current row, if it has a zero byte. A stored dataset may have one, so only uploads ask for each row.
    pub fn zero_byte(&self) -> Option<DataError> {
        self.record.joined().contains(&0).then_some(DataError::ZeroByte { row: self.row })
    }

    /// A cell of the current row, without the spaces around it.
    pub fn text(&self, column: usize) -> Cow<'_, str> {
        // The strict check is the faster, and nearly always passes.
        let cell = self.record.cell(column).trim_ascii();
        str::from_utf8(cell).map_or_else(|_| String::from_utf8_lossy(cell), Cow::from)
    }

    /// A cell of the current row, as a number that can be computed with.
    pub fn measurement(&self, column: usize) -> Result<f64, DataError> {
        self.number(column, super::measurement)
    }

    /// A cell of the current row, if it is any number at all.
    pub(crate) fn any_number(&self, column: usize) -> Option<f64> {
        fast_float2::parse(self.record.cell(column).trim_ascii()).ok()
    }

    pub(crate) fn number(&self, column: usize, domain: Domain) -> Result<f64, DataError> {
        // This gives the same bits as the standard parser below, and needs no check of the encoding.
        if let Ok(number) = fast_float2::parse::<f64, _>(self.record.cell(column))
            && number.is_finite()
            && domain(number).is_none()
        {
            return Ok(number);
        }
        let text = self.text(column);
        let problem = match text.parse::<f64>() {
            _ if is_gap(&text) => CellProblem::Missing,
            Ok(number) if number.is_infinite() => CellProblem::TooLarge,
            Ok(number) => match domain(number) {
                None => return Ok(number),
                Some(problem) => problem,
            },
            Err(_) if text.starts_with(['<', '>', '\u{2264}', '\u{2265}']) && !text.ends_with('>') => {
                CellProblem::DetectionLimit
            }
            Err(_) => CellProblem::NotANumber,
        };
        Err(self.refusal(column, problem))
    }

    /// Says what is wrong with a cell of the current row.
    pub(crate) fn refusal(&self, column: usize, problem: CellProblem) -> DataError {
        let (text, column) = (excerpt(&self.text(column)), self.header[column].clone());
        self.zero_byte().unwrap_or(DataError::Cell { row: self.row, column, text, problem })
    }

    fn read(&mut self) -> Result<bool, DataError> {
        crate::checkpoint();
        let row = self.row;
        self.record.text.get_mut().set_limit(MAX_ROW_BYTES);
        let more =
            self.record.advance().map_err(|error| DataError::Damaged { row, cause: error.to_string() })?;
        // A spent allowance looks like the end of the file, and must not be taken for it.
        if self.record.text.get_ref().limit() == 0 {
            return Err(DataError::LongRow { row });
        }
        if self.record.position > MAX_BYTES {
            return Err(DataError::TooLarge);
        }
        let all = self.record.joined();
        if all.len() <= MAX_FIELD_BYTES
            && !all.iter().fold(false, |found, byte| found | matches!(byte, b'\n' | b'\r'))
        {
            return Ok(more);
        }
        for (field, column) in self.record.cells().zip(1..) {
            if field.iter().any(|byte| matches!(byte, b'\n' | b'\r')) {
                return Err(DataError::OpenQuote { row, column });
            }
            if field.len() > MAX_FIELD_BYTES {
                return Err(DataError::LongField { row, column });
            }
        }
        Ok(more)
    }
}

/// The place of the one column with this name.
pub(crate) fn find(header: &[String], name: &str) -> Result<usize, DataError> {
    let mut matches = (0..header.len()).filter(|&column| header[column] == name);
    match (matches.next(), matches.next()) {
        (Some(column), None) => Ok(column),
        (Some(_), Some(_)) => Err(DataError::RepeatedColumn { name: name.into() }),
        (None, _) => Err(DataError::MissingColumn { name: name.into(), header: excerpt(&header.join(",")) }),
    }
}

/// Whether a row, counted from 1, is among about one in `thinning`.
#[inline]
/// Whether a row, counted from 1, is among about one in `thinning` that are evenly spread.
pub fn is_sampled(row: usize, thinning: u64) -> bool {
    const GOLDEN_TURN: u64 = 0x9e37_79b9_7f4a_7c15;
    thinning == 1 || (row as u64 - 1).wrapping_mul(GOLDEN_TURN) <= u64::MAX / thinning
}

/// Whether a cell among numbers stands for a missing one.
fn is_gap(text: &str) -> bool {
    ["", "na", "n/a", "null", "none", "nan", "+nan", "-nan"]
        .iter()
        .any(|word| text.eq_ignore_ascii_case(word))
}

/// The start of a text, with `?` for any character that is undecoded or could steer a terminal.
fn excerpt(text: &str) -> String {
    let end = text.char_indices().nth(80).map_or(text.len(), |(end, _)| end);
    let start = text[..end].replace(|it: char| it.is_control() || it == char::REPLACEMENT_CHARACTER, "?");
    start + if end < text.len() { "..." } else { "" }
}
