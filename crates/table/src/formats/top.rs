//! What the first rows below a header tell: whether one holds units, and which decimal mark each column needs.

use csv::StringRecord;

use super::header::{Header, is_datum, splitter};
use crate::Options;
use crate::cells::gaps::Gaps;
use crate::cells::labels::trimmed;
use crate::cells::numbers;

/// So many rows show which columns hold numbers or dates.
const SAMPLE: usize = 50;

pub struct Top<'a> {
    header: &'a Header,
    start: &'a [u8],
    gaps: Gaps,
}

impl<'a> Top<'a> {
    /// From the `start` of a file.
    pub fn new(header: &'a Header, start: &'a [u8], options: &Options) -> Self {
        Self { header, start, gaps: Gaps::new(options) }
    }

    fn rows(&self) -> impl Iterator<Item = StringRecord> {
        let records = splitter(self.header.separator).from_reader(self.start).into_byte_records();
        records.skip(self.header.above + 1).flatten().map(StringRecord::from_byte_record_lossy)
    }

    fn is_word(&self, cell: &str) -> bool {
        let cell = trimmed(cell);
        !self.gaps.among_numbers(cell) && !self.gaps.is_doubtful_label(cell) && !is_datum(cell)
    }

    /// The first row, if it has words where the rows below have numbers or dates.
    ///
    /// The columns with known names decide, and not those of one request, since all requests must get the same rows.
    pub fn units(&self) -> Option<StringRecord> {
        let (named, is_known) = (self.header.named().end, |column: &usize| self.header.are_known[*column]);
        let first = self.rows().next().filter(|row| named > 1 && row.len() >= named)?;
        let is_measured = |row: &StringRecord| {
            row.len() >= named && row.iter().filter(|cell| is_datum(cell)).nth(1).is_some() && *row != first
        };
        let below = Vec::from_iter(self.rows().filter(is_measured).take(SAMPLE));
        let words = |columns: &[usize]| columns.iter().filter(|&&it| self.is_word(&first[it])).count();
        let data = |columns: &[usize]| {
            Vec::from_iter(columns.iter().map(|&it| trimmed(&first[it])).filter(|cell| is_datum(cell)))
        };
        let (numeric, others): (Vec<usize>, Vec<usize>) = (0..named).partition(|&column| {
            let cells = || below.iter().map(|row| &row[column]);
            below.is_empty() || cells().any(is_datum) && !cells().any(|cell| self.is_word(cell))
        });
        let known = Vec::from_iter(numeric.iter().copied().filter(is_known));
        let are_units = match (words(&known), data(&known)) {
            (words, _) if below.is_empty() => named > 2 && words > 0 && data(&numeric).is_empty(),
            (2.., data) => data.into_iter().all(is_ratio),
            (_, data) if named == 2 || !data.is_empty() => false,
            (1, _) => true,
            // A name beside empty coordinates is a site with a gap.
            (0, _) => {
                words(&numeric) > 0
                    && data(&numeric).into_iter().all(is_ratio)
                    && (known.is_empty()
                        || words(&others) == 0 && known.iter().all(|&it| trimmed(&first[it]).is_empty()))
            }
        };
        are_units.then_some(first)
    }

    /// For each column, whether its numbers can only be read with a decimal point, and only with a comma.
    pub fn decimal_marks(&self, has_units: bool) -> Vec<[bool; 2]> {
        let mut fits = vec![[true; 2]; self.header.names.len()];
        for row in self.rows().skip(has_units.into()) {
            let cells = fits.iter_mut().zip(row.iter().map(trimmed));
            for (fits, cell) in cells.filter(|it| !self.gaps.among_numbers(it.1)) {
                let readings = numbers::readings(cell);
                *fits = [0, 1].map(|mark| fits[mark] && readings[mark].is_some());
            }
        }
        fits.into_iter().map(|[point, comma]| [point && !comma, comma && !point]).collect()
    }
}

/// The CF conventions write the unit of a ratio as `1`, `1e-3` or `0.001`.
fn is_ratio(unit: &str) -> bool {
    ["1", "0.01", "0.001"].contains(&unit) || unit.starts_with("1e-") || unit.starts_with("1E-")
}

/// Whether a row of units plainly is one, since it has that of a coordinate. `Depot,tbd,tbd` has not.
pub fn names_a_length(units: &StringRecord, header: &Header) -> bool {
    const SHORT: [&str; 7] = ["m", "km", "cm", "ft", "mi", "dd", "\u{43c}"];
    const STEMS: [&str; 9] = ["met", "kilomet", "feet", "foot", "mile", "deg", "grad", "wgs", "utm"];
    let cells = units.iter().zip(&header.are_known).filter(|it| *it.1).map(|it| trimmed(it.0).to_lowercase());
    cells.filter(|cell| !cell.starts_with(|it: char| it.is_ascii_digit())).any(|cell| {
        let is_unit = |word: &str| SHORT.contains(&word) || STEMS.iter().any(|stem| word.starts_with(stem));
        cell.contains('\u{b0}') || cell.split(|it: char| !it.is_alphabetic()).any(is_unit)
    })
}
