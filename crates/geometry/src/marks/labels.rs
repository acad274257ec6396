//! The labels of replicates, and the numbers that stand for them.

use std::collections::HashMap;

use crate::{CellProblem, DataError, Table};

/// From here on, several whole numbers round to one double.
const INEXACT: f64 = (1_u64 << 53) as f64;

/// Numbers labels from 0, in the order in which they first appear. A label is any text, but `1` and `1.0` are the same.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Labels {
    numbers: HashMap<String, u32>,
}

impl Labels {
    /// The number of the label in this column of the table's current row. A new label gets the next number.
    pub(super) fn add(&mut self, table: &Table, column: usize) -> Result<u32, DataError> {
        Ok(self.number(read(table, column)?))
    }

    pub(super) fn count(&self) -> usize {
        self.numbers.len()
    }

    /// The labels, by their numbers.
    pub(super) fn in_order(&self) -> Vec<&str> {
        let mut all = vec![""; self.count()];
        self.numbers.iter().for_each(|(label, &number)| all[number as usize] = label);
        all
    }

    /// The numbers of the labels of new sites, from the column with this name. Labels that are not among these are
    /// refused, unless `may_be_new`: then they are numbered after these.
    pub(super) fn of_new_sites(
        &self,
        name: &str,
        labels: &[f64],
        may_be_new: bool,
    ) -> Result<Vec<u32>, DataError> {
        let mut new = Self::default();
        let number = |(&label, row): (&f64, usize)| {
            let text = label_of(label);
            let problem = match self.numbers.get(&text) {
                _ if label.abs() >= INEXACT => CellProblem::LongLabel,
                Some(&known) => return Ok(known),
                None if may_be_new => return Ok(self.count() as u32 + new.number(text)),
                None => CellProblem::UnknownReplicate,
            };
            Err(DataError::Cell { row, column: name.into(), text, problem })
        };
        labels.iter().zip(1..).map(number).collect()
    }

    fn number(&mut self, label: String) -> u32 {
        let next = self.count() as u32;
        *self.numbers.entry(label).or_insert(next)
    }
}

/// A hash of how each label was first written.
#[derive(Default)]
pub(super) struct Spellings(Vec<u64>);

impl Spellings {
    /// Fails if the label with this number may be another than the first that got the number.
    pub(super) fn check(&mut self, number: u32, text: &str) -> Result<(), CellProblem> {
        let whole = text.trim_end_matches('0').strip_suffix('.').unwrap_or(text);
        let hash = twox_hash::XxHash3_128::oneshot(whole.as_bytes()) as u64;
        match self.0.get(number as usize) {
            _ if text.contains(char::REPLACEMENT_CHARACTER) => return Err(CellProblem::Encoding),
            Some(&first) if first != hash => return Err(CellProblem::SameNumber),
            Some(_) => {}
            None => self.0.push(hash),
        }
        Ok(())
    }
}

/// A cell's label.
fn read(table: &Table, column: usize) -> Result<String, DataError> {
    match table.measurement(column) {
        Ok(number) if number.abs() < INEXACT => Ok(label_of(number)),
        Err(gap @ DataError::Cell { problem: CellProblem::Missing, .. }) => Err(gap),
        _ => Ok(shortened(table.text(column).into())),
    }
}

/// Adding zero makes the two zeros of floating point one.
fn label_of(number: f64) -> String {
    shortened((number + 0.0).to_string())
}

/// A long label is kept as its start and a hash of 128 bits, so that a row's label takes a bounded amount of memory.
fn shortened(label: String) -> String {
    if label.len() <= 48 {
        return label;
    }
    let start: String = label.chars().take(16).collect();
    format!("{start}#{:032x}", twox_hash::XxHash3_128::oneshot(label.as_bytes()))
}
