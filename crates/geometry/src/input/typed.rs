//! The *typed form* of a CSV file: the numbers in it, as doubles, so that evaluations need not parse its text.
//!
//! It has the header, and then groups of rows. A group has each column whose cells have all been finite numbers so far.
//! Whatever else is asked of a file is read from its text: labels, and the words for a cell that is refused.
//! The format is private to one build.

use std::hash::Hasher;
use std::io::{self, BufRead, Read};

use twox_hash::XxHash3_64;

use super::table::is_sampled;
use super::{DataError, Domain, Source, Table};

/// A group has about this many numbers.
const GROUP: usize = 32_768;
/// A header has at most 1,024 names of 4,096 bytes.
const LONGEST_HEADER: u64 = 16 << 20;

/// Makes a typed form, row by row.
pub struct Typing<W> {
    /// Nothing once it has failed.
    out: Option<W>,
    /// The group so far. Nothing for a column that has had a cell which is no number.
    columns: Vec<Option<Vec<u8>>>,
    rows: usize,
    /// Of all that it has written.
    checksum: XxHash3_64,
}

impl<W: io::Write> Typing<W> {
    pub(crate) fn new(out: W) -> Self {
        Self { out: Some(out), columns: Vec::new(), rows: 0, checksum: XxHash3_64::new() }
    }

    /// The next row, with each cell that is a number.
    pub fn add(&mut self, header: &[String], cells: &[Option<f64>]) {
        if self.out.is_none() {
            return;
        } else if self.columns.is_empty() {
            let names = postcard::to_stdvec(header).expect("it is plain data");
            self.write(&[&(names.len() as u32).to_le_bytes(), &names[..]].concat());
            self.columns = vec![Some(Vec::new()); header.len()];
        }
        for (column, cell) in self.columns.iter_mut().zip(cells) {
            match (&mut *column, cell) {
                (Some(bytes), Some(number)) if number.is_finite() => bytes.extend(number.to_le_bytes()),
                _ => *column = None,
            }
        }
        self.rows += 1;
        if self.rows * self.columns.len() >= GROUP {
            self.end_group();
        }
    }

    /// With its checksum. Nothing if a write has failed.
    pub(crate) fn finish(mut self) -> Option<(W, u64)> {
        self.end_group();
        Some((self.out?, self.checksum.finish()))
    }

    fn end_group(&mut self) {
        let mut group = Vec::from((std::mem::take(&mut self.rows) as u32).to_le_bytes());
        group.extend(self.columns.iter().map(|column| u8::from(column.is_some())));
        self.columns.iter_mut().flatten().for_each(|bytes| group.append(bytes));
        self.write(&group);
    }

    fn write(&mut self, bytes: &[u8]) {
        self.out.take_if(|out| out.write_all(bytes).is_err());
        // After the write, so that a bit cannot flip unseen between the two.
        self.checksum.write(bytes);
    }
}

/// A typed form that is being read.
struct Groups<'a> {
    bytes: Box<dyn BufRead + 'a>,
    header: Vec<String>,
}

impl<'a> Groups<'a> {
    fn open(mut bytes: Box<dyn BufRead + 'a>) -> io::Result<Self> {
        let (length, mut names) = (count(&mut bytes)? as u64, Vec::new());
        bytes.by_ref().take(length.min(LONGEST_HEADER)).read_to_end(&mut names)?;
        Ok(Self { header: postcard::from_bytes(&names).map_err(io::Error::other)?, bytes })
    }

    /// Gives `visit` these columns of each row. Returns false if it had to stop at a group in which they have other cells
    /// than their domains allow.
    fn each_row(mut self, wanted: &[(usize, Domain)], mut visit: impl FnMut(&[f64])) -> io::Result<bool> {
        let (mut present, mut bytes, mut cells) = (vec![0; self.header.len()], Vec::new(), Vec::new());
        while !self.bytes.fill_buf()?.is_empty() {
            let rows = count(&mut self.bytes)?.min(GROUP);
            self.bytes.read_exact(&mut present)?;
            let start = |column: usize| rows * present[..column].iter().filter(|&&it| it != 0).count();
            bytes.resize(8 * start(present.len()), 0);
            self.bytes.read_exact(&mut bytes)?;
            cells.resize(rows * wanted.len(), 0.0);
            for (nth, &(column, domain)) in wanted.iter().enumerate() {
                let numbers =
                    bytes.as_chunks().0[start(column)..].iter().take(rows).map(|it| f64::from_le_bytes(*it));
                if present[column] == 0 || numbers.clone().any(|number| domain(number).is_some()) {
                    // A damaged copy may show only at its end.
                    return io::copy(&mut self.bytes, &mut io::sink()).map(|_| false);
                }
                cells.chunks_exact_mut(wanted.len()).zip(numbers).for_each(|(row, number)| row[nth] = number);
            }
            cells.chunks_exact(wanted.len()).for_each(&mut visit);
        }
        Ok(true)
    }
}

fn count(from: &mut impl Read) -> io::Result<usize> {
    let mut bytes = [0; 4];
    from.read_exact(&mut bytes).map(|()| u32::from_le_bytes(bytes) as usize)
}

/// The names of a file's columns.
pub fn header(source: &dyn Source) -> Result<Vec<String>, DataError> {
    match source.typed(0) {
        Some(typed) => Ok(Groups::open(typed).map_err(|error| damaged(0, &error))?.header),
        None => Ok(Table::open(source.text(0))?.header().to_vec()),
    }
}

/// Gives `visit` the `wanted` columns, of which there must be some, of about one row in `thinning`.
pub(crate) fn each_row(
    source: &dyn Source,
    thinning: u64,
    wanted: &[(usize, Domain)],
    visit: impl FnMut(&[f64]),
) -> Result<(), DataError> {
    each_row_after(source, (0, thinning), wanted, visit)
}

/// The same, for a source that follows so many `rows`.
pub(crate) fn each_row_after(
    source: &dyn Source,
    (mut rows, thinning): (usize, u64),
    wanted: &[(usize, Domain)],
    mut visit: impl FnMut(&[f64]),
) -> Result<(), DataError> {
    let mut cells = Vec::new();
    for part in 0..source.parts() {
        let before = rows;
        if let Some(typed) = source.typed(part) {
            let sampled = |cells: &[f64]| {
                rows += 1;
                if is_sampled(rows, thinning) {
                    visit(cells);
                }
            };
            let read = Groups::open(typed).and_then(|groups| groups.each_row(wanted, sampled));
            if read.map_err(|error| damaged(rows, &error))? {
                continue;
            }
        }
        let mut table = Table::open(source.text(part))?.after(before).thinned(thinning);
        while table.advance()? {
            if table.rows() > rows {
                cells.clear();
                for &(column, domain) in wanted {
                    cells.push(table.number(column, domain)?);
                }
                visit(&cells);
            }
        }
        rows = table.rows();
    }
    Ok(())
}

fn damaged(row: usize, error: &io::Error) -> DataError {
    DataError::Damaged { row, cause: error.to_string() }
}
