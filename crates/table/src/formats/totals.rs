//! Rows that sum up the others, as spreadsheets have them. A word in one of their cells gives them away,
//! even where [arithmetic](crate::sums) does not.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeMap;

use csv::StringRecord;

use crate::cells::labels::trimmed;
use crate::error::Place;
use crate::sums::Group;

const TOTALS: &[&str] = &[
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "insgesamt",
    "gesamtergebnis",
    "totale",
    "totaal",
    "totalt",
    "totaux",
    "gesamtsumme",
    "zwischensumme",
    "ergebnis",
    "小計",
    "小计",
    "итого",
    "всего",
    "合計",
    "合计",
    "总计",
];
/// These may as well be grades, as `average` is beside `good`.
const MEANS: &[&str] = &[
    "mean",
    "average",
    "avg",
    "median",
    "mittelwert",
    "moyenne",
    "durchschnitt",
    "promedio",
    "gemiddelde",
    "平均",
];
/// These may as well be names, so they count only at the start of the last rows.
const STATISTICS: [&str; 9] = ["min", "max", "minimum", "maximum", "count", "std", "stdev", "overall", "all"];
/// Words that go with those, as in `Grand total` and `Mean, all stations`.
const FILLERS: [&str; 8] = ["grand", "sub", "annual", "network", "station", "stations", "sites", "rows"];
/// A word that comes more often than this in the midst of rows is a category, such as the `Total` beside `Dissolved`.
const FEW: usize = 8;
/// A cell with more bytes is a remark.
const LONGEST_LABEL: usize = 80;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    /// A total or a mean among other words, as in `Total 2023`. It counts only at the start of a few last rows.
    Mention,
    Statistic,
    Mean,
    Total,
}

/// The marked cells of one column.
struct Marked {
    first: Place,
    count: usize,
    strongest: Mark,
    /// Whether each is the first filled cell of its row.
    open_their_rows: bool,
    /// The first few different cells from there on. A column of names has many, and one of categories has not.
    different: Vec<String>,
    /// The first that is marked, and whether another is marked by other words, as `Max` is below `Min`.
    words: (String, bool),
}

/// The cells of one column that begin or end with one word for a total or a mean, as `Total North` and `Total South` do.
#[derive(Default)]
struct Series {
    count: usize,
    /// The numbers of its first row and of its last, from 1.
    ends: Option<[usize; 2]>,
    /// The first few different ones, each with its place unless it came again.
    labels: BTreeMap<String, Option<Place>>,
    /// How many name a group that the row above is in.
    echoes: usize,
    /// The rows since its last, and how many of its rows sum up such a group.
    group: Group,
    summaries: usize,
}

impl Series {
    fn add(&mut self, cell: &str, place: Place, row: usize) {
        self.count += 1;
        self.ends.get_or_insert([row; 2])[1] = row;
        if let Some(known) = self.labels.get_mut(cell) {
            *known = None;
        } else if self.labels.len() < FEW {
            self.labels.insert(cell.into(), Some(place));
        }
    }

    /// Takes the `numbers` of any row from its first on.
    fn follow(&mut self, numbers: &[f64], row: usize) {
        if self.ends.is_some_and(|[_, last]| last == row) {
            self.summaries += usize::from(std::mem::take(&mut self.group).is_summed_up_by(numbers));
        } else {
            self.group.add(numbers);
        }
    }

    /// Each group has one subtotal, while a category such as `Total nitrogen` comes again.
    /// It stands above its group or below, so one is at an end of the table, beside at most a few grand totals.
    /// Elsewhere it takes more to tell them from names such as `Mean Chey`.
    fn first_subtotal(&self, rows: usize) -> Option<Place> {
        let lone = || self.labels.values().flatten().copied();
        let is_at_an_end = self.ends.is_some_and(|[first, last]| first <= 2 || last + 3 >= rows);
        let is_likely = is_at_an_end || self.echoes >= 2 || self.summaries >= 2;
        lone().min().filter(|_| is_likely && lone().count() >= 2 && 2 * self.count < rows)
    }
}

#[derive(Default)]
pub struct Totals {
    /// By column, and by whether they are mere mentions.
    marked: BTreeMap<(usize, bool), Marked>,
    /// By column and word.
    series: BTreeMap<(usize, &'static str), Series>,
    rows: usize,
    /// The cells of the row above, run together.
    above: String,
}

impl Totals {
    pub fn add(&mut self, row: &StringRecord, place: Place) {
        self.rows += 1;
        for (&(column, _), Marked { different, .. }) in &mut self.marked {
            if different.len() <= FEW && !different.iter().any(|it| *it == row[column]) {
                different.push(row[column].into());
            }
        }
        let filled = row.iter().map(trimmed).enumerate().filter(|(_, cell)| !cell.is_empty());
        for (nth, (column, cell)) in filled.enumerate() {
            if let Some(word) = word_at_an_end(cell) {
                let series = self.series.entry((column, word)).or_default();
                series.add(cell, place, self.rows);
                let mut others = cell
                    .split(|it: char| !it.is_alphanumeric())
                    .filter(|it| !caseless(it).eq_ignore_ascii_case(word));
                let is_named = others.clone().any(|it| it.len() > 2 && it.contains(char::is_alphabetic));
                series.echoes += usize::from(is_named && others.all(|it| self.above.contains(it)));
            }
            let Some(mark) = mark(cell, nth == 0).filter(|&mark| nth == 0 || mark >= Mark::Mean) else {
                continue;
            };
            let fresh = || Marked {
                first: place,
                count: 0,
                strongest: mark,
                open_their_rows: true,
                different: Vec::new(),
                words: (cell.into(), false),
            };
            let marked = self.marked.entry((column, mark == Mark::Mention)).or_insert_with(fresh);
            marked.words.1 |= !marked.words.0.eq_ignore_ascii_case(cell);
            marked.count += 1;
            marked.strongest = marked.strongest.max(mark);
            marked.open_their_rows &= nth == 0;
        }
        let numbers = LazyCell::new(|| Vec::from_iter(row.iter().map(rough_number)));
        for series in self.series.values_mut().filter(|it| it.count <= FEW) {
            series.follow(&numbers, self.rows);
        }
        row.as_slice().clone_into(&mut self.above);
    }

    /// The first that may be a total, in a table of so many `rows`.
    pub fn first(&self, rows: usize) -> Option<Place> {
        let is_doubtful = |it: &&Marked| {
            if it.strongest == Mark::Mention {
                return it.count <= 2 && it.first.row + 2 > rows && 2 * it.count < rows;
            }
            // Several statistics may have others among them, whose names are not known.
            let unknown = if it.words.1 { FEW } else { 0 };
            let are_last = it.first.row + it.count + unknown > rows && 2 * it.count < rows;
            let are_rare = it.strongest >= Mark::Mean && 4 * it.count <= rows;
            let is_no_category =
                it.different.len() > FEW || it.count <= FEW && (are_last || it.strongest == Mark::Total);
            (are_last || are_rare) && (it.open_their_rows || is_no_category)
        };
        let subtotals = self.series.values().filter_map(|it| it.first_subtotal(self.rows));
        self.marked.values().filter(is_doubtful).map(|it| it.first).chain(subtotals).min()
    }
}

/// The word for a total or a mean that a label begins or ends with. `above average` is a grade.
fn word_at_an_end(cell: &str) -> Option<&'static str> {
    let is_digit = |it: char| it.is_ascii_digit() || it == '-';
    if cell.starts_with(is_digit) && cell.ends_with(is_digit) || cell.len() > LONGEST_LABEL {
        return None;
    }
    let mut words = cell.split(|it: char| !it.is_alphanumeric()).filter(|word| !word.is_empty());
    let ends = [words.next()?, words.next_back()?].map(caseless);
    let has = |word: &&str| ends.iter().any(|end| end.eq_ignore_ascii_case(word));
    TOTALS.iter().chain(MEANS).copied().find(has).filter(|_| !["above", "below"].iter().any(has))
}

/// The columns' notations are not known yet, so a comma counts as a point.
fn rough_number(cell: &str) -> f64 {
    trimmed(cell).replace(',', ".").parse().unwrap_or(f64::NAN)
}

/// For a comparison that minds no case in ASCII.
fn caseless(word: &str) -> Cow<'_, str> {
    if word.is_ascii() { word.into() } else { word.to_lowercase().into() }
}

fn mark(cell: &str, opens_its_row: bool) -> Option<Mark> {
    if !cell.starts_with(|it: char| it.is_alphabetic() || it == '*') {
        return None;
    } else if cell.ends_with(" Total") && !cell.contains(',') {
        // Excel names the subtotal of each group so.
        return Some(Mark::Total);
    }
    let (mut found, mut has_others) = (None, false);
    let words = cell.split([' ', ':', ',', '-', '.', '*', '/', '_']).filter(|word| !word.is_empty());
    for word in words.take_while(|word| *word != "of" && !word.starts_with('(')) {
        let word = caseless(word);
        let is_among = |words: &[&str]| words.iter().any(|it| word.eq_ignore_ascii_case(it));
        if is_among(TOTALS) {
            found = Some(Mark::Total);
        } else if is_among(MEANS) {
            found = found.max(Some(Mark::Mean));
        } else if is_among(&STATISTICS) {
            found = found.or(Some(Mark::Statistic));
        } else if !is_among(&FILLERS) {
            has_others = true;
            if !opens_its_row {
                return None;
            }
        }
    }
    if has_others { (found >= Some(Mark::Mean)).then_some(Mark::Mention) } else { found }
}
