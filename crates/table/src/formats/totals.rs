//! Rows that sum up the others, as spreadsheets have them. Only a word in one of their cells tells them from measurements.

use std::collections::BTreeMap;

use csv::StringRecord;

use crate::cells::labels::trimmed;
use crate::error::Place;

const TOTALS: [&str; 16] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "mean",
    "average",
    "avg",
    "median",
    "summe",
    "gesamt",
    "insgesamt",
    "gesamtergebnis",
    "mittelwert",
    "moyenne",
    "totale",
    "totaal",
];
/// These may as well be names, so they count only at the start of the last rows.
const STATISTICS: [&str; 9] = ["min", "max", "minimum", "maximum", "count", "std", "stdev", "overall", "all"];
/// Words that go with those, as in `Grand total` and `Mean, all stations`.
const FILLERS: [&str; 8] = ["grand", "sub", "annual", "network", "station", "stations", "sites", "rows"];
/// A word that comes more often than this in the midst of rows is a category, such as the `Total` beside `Dissolved`.
const FEW: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Statistic,
    Total,
}

/// The marked cells of one column.
struct Marked {
    first: Place,
    count: usize,
    strongest: Mark,
    /// Whether each is the first filled cell of its row.
    open_their_rows: bool,
}

/// The marked cells of a table, by column.
#[derive(Default)]
pub struct Totals(BTreeMap<usize, Marked>);

impl Totals {
    pub fn add(&mut self, row: &StringRecord, place: Place) {
        let filled = row.iter().map(trimmed).enumerate().filter(|(_, cell)| !cell.is_empty());
        for (nth, (column, cell)) in filled.enumerate() {
            let Some(mark) = mark(cell).filter(|&mark| nth == 0 || mark == Mark::Total) else { continue };
            let fresh = Marked { first: place, count: 0, strongest: mark, open_their_rows: true };
            let marked = self.0.entry(column).or_insert(fresh);
            marked.count += 1;
            marked.strongest = marked.strongest.max(mark);
            marked.open_their_rows &= nth == 0;
        }
    }

    /// The first that may be a total, in a table of so many `rows`.
    pub fn first(&self, rows: usize) -> Option<Place> {
        let is_doubtful = |it: &&Marked| {
            let are_last = it.first.row + it.count > rows && 2 * it.count < rows;
            let are_rare = it.strongest == Mark::Total && 4 * it.count <= rows;
            (are_last || are_rare) && (it.open_their_rows || it.count <= FEW)
        };
        self.0.values().filter(is_doubtful).map(|it| it.first).min()
    }
}

fn mark(cell: &str) -> Option<Mark> {
    if !cell.starts_with(|it: char| it.is_alphabetic() || it == '*') {
        return None;
    } else if cell.ends_with(" Total") && !cell.contains(',') {
        // Excel names the subtotal of each group so.
        return Some(Mark::Total);
    }
    let mut found = None;
    let words = cell.split([' ', ':', ',', '-', '.', '*', '/']).filter(|word| !word.is_empty());
    for word in words.take_while(|word| *word != "of" && !word.starts_with('(')) {
        let is_among = |words: &[&str]| words.iter().any(|it| word.eq_ignore_ascii_case(it));
        if is_among(&TOTALS) {
            found = Some(Mark::Total);
        } else if is_among(&STATISTICS) {
            found = found.or(Some(Mark::Statistic));
        } else if !is_among(&FILLERS) {
            return None;
        }
    }
    found
}
