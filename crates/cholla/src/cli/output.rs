//! What the user sees: one JSON object or readable text.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};

use api::{Error, Opaque, Parameters};
use comfy_table::{Table, presets};
use rustix::io::Errno;
use serde::Serialize;
use serde_json::json;

use super::cannot;
use super::destination::rescue;

use crate::terminal::printable;

/// A longer result that cannot be written goes to a temporary file, and not to standard error.
const LONGEST_NOTE: usize = 64 << 10;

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
    /// Fails if standard output cannot take the result, which then goes elsewhere.
    pub fn result<T: Serialize>(self, result: &T, readable: impl FnOnce(&T) -> String) -> Result<(), Error> {
        let text = self.render(result, readable);
        print(|out| writeln!(out, "{text}")).map_err(|error| salvage(&text, error))
    }

    /// The same for a result that must not end up in a log.
    pub fn secret<T: Serialize>(self, result: &T, readable: impl FnOnce(&T) -> String) -> Result<(), Error> {
        print(|out| writeln!(out, "{}", self.render(result, readable)))
    }

    /// The same for a result whose files were to be written first. If that has failed, so does the command.
    pub fn result_after<T: Serialize>(
        self,
        written: Result<(), Error>,
        result: &T,
        readable: impl FnOnce(&T) -> String,
    ) -> Result<(), Error> {
        match written {
            Ok(()) => self.result(result, readable),
            Err(error) => Err(salvage(&self.render(result, readable), error)),
        }
    }

    fn render<T: Serialize>(self, result: &T, readable: impl FnOnce(&T) -> String) -> String {
        printable_lines(&match self {
            Self::Text => readable(result),
            Self::Json => serde_json::to_string(result).expect("the API's types have string keys"),
        })
    }

    pub fn failure(self, failure: &Failure) {
        note(format_args!("error: {}", failure.error));
        if let Self::Json = self {
            let mut record = failure.record.clone();
            record.extend(Opaque::of(&failure.error).map(|error| ("error".into(), error)));
            drop(print(|out| writeln!(out, "{}", self.render(&record, |_| String::new()))));
        }
    }

    /// For an error that standard error hears of in another way.
    pub fn failure_object(self, error: &Error) {
        drop(print(|out| writeln!(out, "{}", json!({ "state": "failed", "error": error }))));
    }
}

/// Writes to standard output, and fails unless all of it has arrived.
pub fn print(fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<(), Error> {
    let mut out = BufWriter::new(io::stdout().lock());
    // A network's file system reports a full disk only when it is synced. A pipe or a terminal cannot be.
    let sync = |()| match rustix::fs::fsync(io::stdout()) {
        Err(error @ (Errno::NOSPC | Errno::DQUOT | Errno::IO)) => Err(error.into()),
        _ => Ok(()),
    };
    match fill(&mut out).and_then(|()| out.flush()).and_then(sync) {
        // A reader that has left, as `head` does, is no error of ours.
        Err(error) if is_closed_pipe(&error) => Ok(()),
        written => written.map_err(cannot("write to standard output")),
    }
}

fn is_closed_pipe(error: &io::Error) -> bool {
    match error.get_ref().and_then(|inner| inner.downcast_ref()).map(csv::Error::kind) {
        Some(csv::ErrorKind::Io(cause)) => is_closed_pipe(cause),
        _ => error.kind() == io::ErrorKind::BrokenPipe,
    }
}

/// Puts a result that `error` has kept from its place where the user can still get it. It may have taken hours.
fn salvage(text: &str, error: Error) -> Error {
    if text.len() > LONGEST_NOTE {
        return rescue(error, |out| writeln!(out, "{text}"));
    }
    note(text);
    Error::new(error.code, format!("{}; the result is printed above", error.message))
}

/// A line on standard error.
pub fn note(line: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{}", printable_lines(&line.to_string()));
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
