//! The cells of one row of CSV at a time. Those beyond the most columns are counted, and take no memory.

use std::io::{self, BufRead};

use csv_core::{ReadRecordResult, Reader};

pub(super) const MAX_COLUMNS: usize = 1024;

pub(super) struct Records<R> {
    pub text: R,
    /// How much of the text has been read.
    pub position: u64,
    parser: Box<Reader>,
    bytes: Vec<u8>,
    /// A zero, and then where each cell ends among the `bytes`. Surplus cells share the last entry.
    bounds: Vec<usize>,
    cells: usize,
}

impl<R: BufRead> Records<R> {
    pub fn new(text: R) -> Self {
        let (parser, bytes, bounds) = (Box::new(Reader::new()), vec![0; 256], vec![0; MAX_COLUMNS + 2]);
        Self { text, position: 0, parser, bytes, bounds, cells: 0 }
    }

    /// Moves to the next row, if there is one.
    pub fn advance(&mut self) -> io::Result<bool> {
        let mut length = 0;
        self.cells = 0;
        loop {
            let ends = &mut self.bounds[1 + self.cells.min(MAX_COLUMNS)..];
            let (outcome, read, written, ended) =
                self.parser.read_record(self.text.fill_buf()?, &mut self.bytes[length..], ends);
            self.text.consume(read);
            self.position += read as u64;
            self.cells += ended;
            length += written;
            match outcome {
                ReadRecordResult::InputEmpty | ReadRecordResult::OutputEndsFull => {}
                ReadRecordResult::OutputFull => self.bytes.resize(2 * length, 0),
                ReadRecordResult::Record => return Ok(true),
                ReadRecordResult::End => return Ok(false),
            }
        }
    }

    /// How many cells the row has.
    pub fn len(&self) -> usize {
        self.cells
    }

    #[inline]
    pub fn cell(&self, column: usize) -> &[u8] {
        &self.bytes[self.bounds[column]..self.bounds[column + 1]]
    }

    /// Without any surplus ones.
    pub fn cells(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.cells.min(MAX_COLUMNS)).map(|column| self.cell(column))
    }

    /// The same, with nothing between them.
    pub fn joined(&self) -> &[u8] {
        &self.bytes[..self.bounds[self.cells.min(MAX_COLUMNS)]]
    }
}
