//! The cluster reads one row from each line. A user's file may also have notes of several lines, and lines of spaces.

use std::io::{BufReader, Read};

use bytes::Bytes;
use flate2::bufread::MultiGzDecoder;
use geometry::{DataError, Table};

/// As much text as a dataset may hold.
const MOST_BYTES: u64 = 4 << 30;
/// A last line, which a quote that is never closed swallows.
const END: &[u8] = b"\nend";

/// The same table with one line for each row: the file itself, if it is so already.
pub fn one_for_each_row(file: Bytes) -> Result<Bytes, DataError> {
    let scan = || {
        let mut table = Table::open(BufReader::new(text(&file).chain(&b"\n"[..])))?;
        while table.advance()? {}
        Ok(())
    };
    match scan() {
        Err(
            DataError::OpenQuote { .. }
            | DataError::Ragged { found: 1, .. }
            | DataError::Ragged { expected: 1, .. },
        ) => joined(&file),
        // Any other fault is met again when the file is read, after those of its header.
        _ => Ok(file),
    }
}

pub fn on_one_line(cell: &str) -> String {
    cell.replace("\r\n", " ").replace(['\n', '\r'], " ")
}

fn joined(file: &[u8]) -> Result<Bytes, DataError> {
    let input = text(file).take(MOST_BYTES).chain(END);
    let mut reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(input);
    let mut out = csv::WriterBuilder::new().flexible(true).from_writer(Vec::new());
    let (mut row, mut width, in_memory) = (0, None, "a vector takes any bytes");
    let mut records = reader.byte_records().peekable();
    while let Some(record) = records.next() {
        let record = record.map_err(|error| DataError::Damaged { row, cause: error.to_string() })?;
        let cells = Vec::from_iter(record.iter().map(String::from_utf8_lossy));
        if records.peek().is_none() {
            if record[cells.len() - 1].ends_with(END) {
                return Err(DataError::OpenQuote { row, column: cells.len() });
            }
        } else if cells.len() > 1 || !cells[0].trim_ascii().is_empty() {
            // Two stray quotes would take in at least a row's worth of commas.
            let width = *width.get_or_insert(cells.len());
            let hides_a_row = |cell: &str| cell.contains(['\n', '\r']) && cell.split(',').count() >= width;
            if let Some(place) = cells.iter().position(|cell| hides_a_row(cell)) {
                return Err(DataError::OpenQuote { row, column: place + 1 });
            }
            out.write_record(cells.iter().map(|cell| on_one_line(cell))).expect(in_memory);
            row += 1;
        }
    }
    if reader.position().byte() >= MOST_BYTES {
        return Err(DataError::TooLarge);
    }
    Ok(out.into_inner().expect(in_memory).into())
}

fn text(file: &[u8]) -> Box<dyn Read + '_> {
    if file.starts_with(&[0x1f, 0x8b]) { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) }
}
