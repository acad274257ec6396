//! The labels of replicates, and the numbers that stand for them.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{CellProblem, Columns, DataError, Source, Table};

/// From here on, several whole numbers round to one double.
const INEXACT: f64 = (1_u64 << 53) as f64;

/// Numbers labels from 0, in the order in which they first appear. A label is any text, but `1` and `1.0` are the same.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Labels {
    numbers: HashMap<String, u32>,
}

impl Labels {
    /// The number of the label in this column of the table's current row. A new label gets the next number.
    pub(super) fn add(&mut self, table: &Table, column: usize) -> Result<u32, DataError> {
        Ok(self.number(read(table, column)?))
    }

    /// The same for each of these.
    pub(crate) fn numbers_of(&mut self, uses: &[FirstUse]) -> Vec<u32> {
        uses.iter().map(|it| self.number(it.label.clone())).collect()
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

/// Where a label first appears among some rows, and how it is written there.
#[derive(Serialize, Deserialize)]
pub(crate) struct FirstUse {
    label: String,
    row: usize,
    text: String,
}

impl FirstUse {
    /// Fails if two of these, from the column with this name, may be different labels that are read as one.
    pub fn check<'a>(mut uses: impl Iterator<Item = &'a Self>, name: &str) -> Result<(), DataError> {
        let (mut labels, mut spellings) = (Labels::default(), Spellings::default());
        uses.try_for_each(|Self { label, row, text }| {
            let refusal =
                |problem| DataError::Cell { row: *row, column: name.into(), text: text.clone(), problem };
            spellings.check(labels.number(label.clone()), text).map_err(refusal)
        })
    }
}

/// The number of each row's label in a column, and of each label.
pub(super) fn labelled(table: Table, name: &str, is_checked: bool) -> Result<(Vec<u32>, Labels), DataError> {
    each_label(table, (name, is_checked), 0..usize::MAX, |_, _| Ok(()))
}

/// The same for some `rows`, as if there were no others.
pub(crate) fn labelled_among(
    table: Table,
    name: &str,
    is_checked: bool,
    rows: Range<usize>,
) -> Result<(Vec<u32>, Vec<FirstUse>), DataError> {
    let mut uses = Vec::new();
    let (numbers, _) = each_label(table, (name, is_checked), rows, |table, column| {
        uses.push(FirstUse {
            label: read(table, column)?,
            row: table.rows(),
            text: shortened(table.text(column).into()),
        });
        Ok(())
    })?;
    Ok((numbers, uses))
}

/// `note` is shown the cell in which each label first appears.
fn each_label(
    mut table: Table,
    (name, is_checked): (&str, bool),
    rows: Range<usize>,
    mut note: impl FnMut(&Table, usize) -> Result<(), DataError>,
) -> Result<(Vec<u32>, Labels), DataError> {
    let (column, mut numbers, mut labels) = (table.find(name)?, Vec::new(), Labels::default());
    let mut spellings = Spellings::default();
    while table.advance()? {
        if !rows.contains(&(table.rows() - 1)) {
            continue;
        }
        let (known, number) = (labels.count(), labels.add(&table, column)?);
        if is_checked {
            spellings.check(number, &table.text(column)).map_err(|problem| table.refusal(column, problem))?;
        }
        if labels.count() > known {
            note(&table, column)?;
        }
        numbers.push(number);
    }
    Ok((numbers, labels))
}

impl Columns {
    /// Fails if two labels in this column may have been rounded to one number. Only the `source` that they were read from
    /// can show that long ones were not.
    pub fn check_long_labels(&self, name: &str, source: Option<&dyn Source>) -> Result<(), DataError> {
        let labels = self.0.get(name).map_or(&[][..], Vec::as_slice);
        let is_long = |label: &f64| *label >= INEXACT;
        let Some(first) = labels.iter().position(is_long) else { return Ok(()) };
        let Some(source) = source else {
            let (text, problem) = (label_of(labels[first]), CellProblem::LongLabel);
            return Err(DataError::Cell { row: first + 1, column: name.into(), text, problem });
        };
        let (mut written, mut rows) = (HashMap::new(), 0);
        for part in 0..source.parts() {
            let mut table = Table::open(source.text(part))?.after(rows);
            let column = table.find(name)?;
            while table.advance()? {
                let (label, spelling) = (table.measurement(column)?, spelling(&table.text(column)));
                if is_long(&label) && *written.entry(label.to_bits()).or_insert(spelling) != spelling {
                    return Err(table.refusal(column, CellProblem::LongLabel));
                }
            }
            rows = table.rows();
        }
        Ok(())
    }
}

/// A hash of a label's text, to which `1` and `1.0` are the same.
fn spelling(text: &str) -> u64 {
    let whole = text.trim_end_matches('0').strip_suffix('.').unwrap_or(text);
    twox_hash::XxHash3_128::oneshot(whole.as_bytes()) as u64
}

/// A hash of how each label was first written.
#[derive(Default)]
struct Spellings(Vec<u64>);

impl Spellings {
    /// Fails if the label with this number may be another than the first that got the number.
    fn check(&mut self, number: u32, text: &str) -> Result<(), CellProblem> {
        let hash = spelling(text);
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
