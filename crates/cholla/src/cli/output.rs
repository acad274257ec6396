//! What the user sees: one JSON object or readable text.

use std::collections::BTreeMap;
use std::io::Write;

use comfy_table::{Table, presets};
use serde::Serialize;
use serde_json::{Value, json};

use crate::api::{Error, Opaque, Parameters};

#[derive(Clone, Copy)]
pub enum Output {
    Text,
    Json,
}

/// Why a command has no result.
pub struct Failure {
    error: Error,
    /// The evaluation or fit that failed, if it came that far.
    record: BTreeMap<String, Opaque>,
}

impl Failure {
    pub fn of(record: &impl Serialize, error: Error) -> Self {
        Self { error, record: Opaque::of(record).ok().and_then(|text| text.read().ok()).unwrap_or_default() }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::of(&json!({ "state": "failed" }), error)
    }
}

impl Output {
    pub fn result<T: Serialize>(self, result: &T, readable: impl FnOnce(&T) -> String) {
        let text = match self {
            Self::Text => readable(result),
            Self::Json => serde_json::to_string(result).expect("the API's types have string keys"),
        };
        // A reader that has left, as `head` does, is no error of ours.
        let _ = writeln!(std::io::stdout(), "{}", printable_lines(&text));
    }

    pub fn failure(self, failure: &Failure) {
        note(format_args!("error: {}", failure.error));
        if let Self::Json = self {
            let mut record = failure.record.clone();
            record.extend(Opaque::of(&failure.error).map(|error| ("error".into(), error)));
            self.result(&record, |_| String::new());
        }
    }

    /// For an error that standard error hears of in another way.
    pub fn failure_object(self, error: &Error) {
        self.result(&json!({ "state": "failed", "error": error }), Value::to_string);
    }
}

/// A line on standard error.
pub fn note(line: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{}", printable_lines(&line.to_string()));
}

/// Spells out control characters as JSON does. A name may be another analyst's choice, and a terminal would obey them.
pub fn printable(text: &str) -> String {
    let spell = |c: char| if c.is_control() { format!("\\u{:04x}", u32::from(c)) } else { c.into() };
    if text.contains(char::is_control) { text.chars().map(spell).collect() } else { text.into() }
}

fn printable_lines(text: &str) -> String {
    itertools::join(text.split('\n').map(printable), "\n")
}

/// Aligned columns without rules.
pub fn table<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows.into_iter().map(|row| row.map(|cell| printable(&cell))));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

/// A [`table`] under a row of titles.
pub fn titled<const N: usize>(titles: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    table(std::iter::once(titles.map(String::from)).chain(rows))
}

/// Six significant digits.
pub fn figure(value: f64) -> String {
    significant(value, 6)
}

/// Three significant digits.
pub fn rough(value: f64) -> String {
    significant(value, 3)
}

fn significant(value: f64, digits: u8) -> String {
    let after_first = digits - 1;
    match value.abs() {
        0.0 => "0".into(),
        size @ 1e-4..1e6 => format!("{value:.*}", (f64::from(after_first) - size.log10().floor()) as usize),
        _ => format!("{value:.*e}", after_first.into()),
    }
}

/// "1 node", "2 nodes".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn point(parameters: &Parameters) -> String {
    parameters.iter().map(|(name, value)| format!("{name} {}", figure(value))).collect::<Vec<_>>().join("  ")
}
