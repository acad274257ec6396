//! Cells that stand for a missing one.

use crate::Options;

/// In any case, these are gaps in every column.
const ANYWHERE: [&str; 10] = ["", "n/a", "#n/a", "#na", "#nv", "<na>", "n.a.", "no data", "nodata", r"\n"];
/// In any case, these are gaps among numbers and dates.
const AMONG_NUMBERS: [&str; 10] =
    ["na", "nan", "+nan", "-nan", "nat", "null", "none", "missing", "unavailable", "not available"];
/// As programs write them, these are gaps among labels too. `Nan` is a province.
const AMONG_LABELS: [&str; 4] = ["NaN", "nan", "NaT", "NULL"];
/// In any case, these may be gaps or labels.
const DOUBTFUL: [&str; 14] = [
    "null",
    "missing",
    "not available",
    "n.d.",
    "n/d",
    "k.a.",
    "-",
    "--",
    "\u{2013}",
    "\u{2014}",
    "?",
    ".",
    "-999",
    "-9999",
];
/// How [`Options::missing`] names the sites at 0,0.
pub const ORIGIN: &str = "0/0";

fn is_among(words: &[&str], text: &str) -> bool {
    words.iter().any(|word| text.eq_ignore_ascii_case(word))
}

/// Whether a cell is what a spreadsheet shows in place of a result, such as `#DIV/0!`, `#NAME?` or `#N/A`.
pub fn is_spreadsheet_error(text: &str) -> bool {
    let name = text.strip_prefix('#').and_then(|rest| rest.strip_suffix(['!', '?']));
    let is_word = |name: &str| {
        name.starts_with(char::is_alphabetic) && name.chars().all(|it| it.is_alphanumeric() || it == '/')
    };
    name.is_some_and(is_word) || text.starts_with('#') && is_among(&ANYWHERE, text)
}

/// The usual words for gaps, and those that the user has named.
pub struct Gaps {
    words: Vec<String>,
    numbers: Vec<f64>,
    /// Whether the user has said that any code which is not named is meant.
    pub others_are_meant: bool,
    /// Whether a site at 0,0 is a gap.
    pub has_origin: bool,
}

impl Gaps {
    pub fn new(options: &Options) -> Self {
        let named = || options.missing.iter().map(|word| word.trim());
        let words = Vec::from_iter(named().filter(|word| !["none", ORIGIN].contains(word)).map(String::from));
        Self {
            numbers: words.iter().filter_map(|word| word.parse().ok()).collect(),
            words,
            others_are_meant: named().any(|word| word == "none"),
            has_origin: named().any(|word| word == ORIGIN),
        }
    }

    pub fn has_number(&self, number: f64) -> bool {
        self.numbers.iter().any(|&code| crate::codes::is_written_for(number, code))
    }

    pub fn is_named(&self, text: &str) -> bool {
        self.words.iter().any(|word| word == text)
    }

    pub fn among_numbers(&self, text: &str) -> bool {
        is_among(&ANYWHERE, text) || is_among(&AMONG_NUMBERS, text) || self.is_named(text)
    }

    /// `NA` is not among these, since it depends on the column.
    pub fn among_labels(&self, text: &str) -> bool {
        let is_code = !self.numbers.is_empty() && text.parse().is_ok_and(|number| self.has_number(number));
        is_among(&ANYWHERE, text) || AMONG_LABELS.contains(&text) || self.is_named(text) || is_code
    }

    pub fn is_doubtful_label(&self, text: &str) -> bool {
        !self.others_are_meant && (is_among(&DOUBTFUL, text) || text == "na" || is_spreadsheet_error(text))
    }
}
