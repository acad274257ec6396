//! How the user's columns become those that the cluster reads: renamed, without gaps, and with factors expanded.

use std::collections::BTreeSet;
use std::path::Path;

use covariance::MAX_COVARIATES;
use geometry::{CellProblem, DataError, Labels, Table};

use super::File;
use crate::api::{Error, invalid};

/// A covariate under one of these names would be read as something else.
const RESERVED: [&str; 7] = ["x", "y", "z", "lon", "lat", "value", "intercept"];

/// One of the user's columns, and what it becomes.
#[derive(Clone, PartialEq)]
pub struct Column {
    /// Its name in the user's file.
    pub source: String,
    /// Its name for the cluster.
    name: String,
    /// For a factor, in order. The first is the reference, and each other becomes a column of zeros and ones.
    levels: Option<Vec<String>>,
    /// For labels that are text, the number that stands for each.
    codes: Option<Labels>,
    /// Whether its numbers are squared.
    is_squared: bool,
}

impl Column {
    pub fn renamed(source: &str, name: &str) -> Self {
        Self { source: source.into(), name: name.into(), levels: None, codes: None, is_squared: false }
    }

    /// Standard deviations, which become variances.
    pub fn squared(source: &str, name: &str) -> Self {
        Self { is_squared: true, ..Self::renamed(source, name) }
    }

    /// Numbers its labels if any is text or a long serial number, as new sites and folds can have only doubles.
    pub fn code_labels(&mut self, csv: &[u8]) -> Result<(), DataError> {
        let mut table = Table::open(csv)?;
        let (place, mut codes) = (table.find(&self.source)?, Labels::default());
        while table.advance()? {
            if !self.is_missing(&table, place) {
                codes.add(&table, place)?;
            }
        }
        self.codes = Some(codes).filter(Labels::has_text);
        Ok(())
    }

    /// A cell of a column that is not a factor, as the cluster reads it.
    fn converted(&self, table: &Table, place: usize) -> Result<String, CellProblem> {
        match (&self.codes, table.measurement(place)) {
            (Some(codes), _) => {
                codes.find(table, place).map(|code| code.to_string()).ok_or(CellProblem::UnknownReplicate)
            }
            (None, Ok(number)) if self.is_squared && number >= 0.0 => Ok(format!("{:?}", number * number)),
            (None, _) => Ok(table.text(place).into()),
        }
    }

    /// A covariate. `others` are the coordinates and the value, which it may repeat.
    pub fn covariate(source: &str, is_factor: bool, others: &[Self]) -> Self {
        let is_itself = others.iter().any(|other| other.source == source && other.name == source);
        let is_reserved = RESERVED.contains(&source) && !is_itself;
        let name = if is_reserved && !is_factor { format!("({source})") } else { source.into() };
        Self { levels: is_factor.then(Vec::new), ..Self::renamed(source, &name) }
    }

    /// The columns that it becomes.
    pub fn names(&self) -> Vec<String> {
        match &self.levels {
            None => vec![self.name.clone()],
            Some(levels) => levels.iter().skip(1).map(|level| format!("{}={level}", self.name)).collect(),
        }
    }

    /// Whether the cluster can read it as it is.
    pub fn is_unchanged(&self) -> bool {
        self.levels.is_none() && self.codes.is_none() && self.source == self.name
    }

    pub fn is_factor(&self) -> bool {
        self.levels.is_some()
    }

    /// The level that the others are compared with, if this is a factor.
    pub fn reference(&self) -> Option<&String> {
        self.levels.as_ref()?.first()
    }

    fn is_missing(&self, table: &Table, place: usize) -> bool {
        match self.levels {
            // `none` and `null` may well be levels.
            Some(_) => ["", "NA", "NaN"].contains(&&*table.text(place)),
            None => is_gap(&table.measurement(place)),
        }
    }
}

/// Puts brackets round the name of each column that would otherwise share it with a different, earlier one.
pub fn name_apart(columns: &mut [Column]) {
    for at in 0..columns.len() {
        let (earlier, [column, ..]) = columns.split_at_mut(at) else { return };
        let clashes = |column: &Column| {
            let names = column.names();
            earlier
                .iter()
                .filter(|other| *other != column)
                .flat_map(Column::names)
                .any(|name| names.contains(&name))
        };
        while clashes(column) {
            column.name = format!("({})", column.name);
        }
    }
}

fn is_gap(cell: &Result<f64, DataError>) -> bool {
    matches!(cell, Err(DataError::Cell { problem: CellProblem::Missing, .. }))
}

/// Whether the column has text and no number. One that has both is a column of numbers with a mistake in it.
pub fn holds_only_text(csv: &[u8], name: &str) -> Result<bool, DataError> {
    let mut table = Table::open(csv)?;
    let (place, mut has_text) = (table.find(name)?, false);
    while table.advance()? {
        match table.measurement(place) {
            Err(DataError::Cell { problem: CellProblem::NotANumber, .. }) => has_text = true,
            cell if is_gap(&cell) => {}
            _ => return Ok(false),
        }
    }
    Ok(has_text)
}

/// The rows of a file that have every column.
pub struct Rows {
    /// Their numbers in the file, from 1.
    kept: Vec<usize>,
    /// For each column, the rows that lack it.
    gaps: Vec<usize>,
    total: usize,
}

impl Rows {
    pub fn find(csv: &[u8], columns: &[Column], drop_missing: bool) -> Result<Self, Error> {
        let (mut table, places) = open(csv, columns)?;
        let mut rows = Self { kept: Vec::new(), gaps: vec![0; columns.len()], total: 0 };
        while table.advance().map_err(invalid)? {
            rows.total += 1;
            let missing =
                Vec::from_iter((0..columns.len()).filter(|&at| columns[at].is_missing(&table, places[at])));
            match missing.first() {
                None => rows.kept.push(rows.total),
                Some(_) if drop_missing => missing.iter().for_each(|&at| rows.gaps[at] += 1),
                Some(&at) => {
                    let (row, column, text) = (rows.total, &columns[at].source, table.text(places[at]));
                    return Err(invalid(format!(
                        "row {row}, column `{column}`: {text:?} is a missing value; fill it in, remove the row, or pass --drop-missing"
                    )));
                }
            }
        }
        match rows.report(columns) {
            Some(report) if rows.kept.is_empty() => Err(invalid(format!("no row is complete. {report}"))),
            _ => Ok(rows),
        }
    }

    /// The number in the file of one of them.
    pub fn number(&self, index: usize) -> usize {
        self.kept[index]
    }

    /// Their cells in any column of the file.
    pub fn texts(&self, path: &Path, name: &str) -> Result<Vec<String>, Error> {
        let (name, mut texts) = (name.trim(), Vec::new());
        self.visit(&File::open(path)?.csv(&[name])?, &[Column::renamed(name, name)], |_, table, places| {
            texts.push(table.text(places[0]).into_owned());
            Ok(())
        })?;
        Ok(texts)
    }

    pub fn dropped(&self) -> usize {
        self.total - self.kept.len()
    }

    /// Says how many were dropped, and for which columns, if any were.
    pub fn report(&self, columns: &[Column]) -> Option<String> {
        let gaps = columns.iter().zip(&self.gaps).filter(|(_, gaps)| **gaps > 0);
        let gaps = BTreeSet::from_iter(gaps.map(|(column, gaps)| format!("`{}` in {gaps}", column.source)));
        let (dropped, total, gaps) = (self.dropped(), self.total, Vec::from_iter(gaps).join(", "));
        (dropped > 0).then(|| format!("Dropped {dropped} of {total} rows for missing values: {gaps}"))
    }

    /// Gives each factor the levels that these rows have.
    pub fn find_levels(&self, csv: &[u8], columns: &mut [Column]) -> Result<(), Error> {
        for column in columns.iter_mut().filter(|column| column.is_factor()) {
            let mut levels = BTreeSet::new();
            self.visit(csv, std::slice::from_ref(column), |_, table, places| {
                levels.insert(table.text(places[0]).into_owned());
                Ok(())
            })?;
            if !(2..=MAX_COVARIATES + 1).contains(&levels.len()) {
                let (name, count, most) = (&column.source, levels.len(), MAX_COVARIATES + 1);
                return Err(invalid(format!(
                    "a factor needs 2 to {most} levels, and `{name}` has {count}; drop it"
                )));
            }
            let mut levels = Vec::from_iter(levels);
            let number = |level: &String| level.parse().unwrap_or(f64::INFINITY);
            levels.sort_by(|a, b| number(a).total_cmp(&number(b)));
            column.levels = Some(levels);
        }
        Ok(())
    }

    /// The file that the cluster reads. A name that comes twice is written once.
    pub fn write(&self, csv: &[u8], columns: &[Column]) -> Result<Vec<u8>, Error> {
        let mut seen = BTreeSet::new();
        let columns = Vec::from_iter(columns.iter().filter(|column| seen.insert(column.names())).cloned());
        let mut out = csv::Writer::from_writer(Vec::new());
        out.write_record(columns.iter().flat_map(Column::names)).map_err(invalid)?;
        self.visit(csv, &columns, |row, table, places| {
            for (column, &place) in columns.iter().zip(places) {
                let text = table.text(place);
                let Some(levels) = &column.levels else {
                    let cell = column.converted(table, place).map_err(|problem| {
                        invalid(DataError::Cell {
                            row,
                            column: column.source.clone(),
                            text: text.into(),
                            problem,
                        })
                    });
                    out.write_field(cell?).map_err(invalid)?;
                    continue;
                };
                if !levels.iter().any(|level| *level == text) {
                    let (name, levels) = (&column.source, levels.join(", "));
                    return Err(invalid(format!(
                        "row {row}, column `{name}`: {text:?} is not among the levels of the data ({levels})"
                    )));
                }
                for level in &levels[1..] {
                    out.write_field(if *level == text { "1" } else { "0" }).map_err(invalid)?;
                }
            }
            out.write_record(None::<&[u8]>).map_err(invalid)
        })?;
        out.into_inner().map_err(invalid)
    }

    /// Words an error in what [`Self::write`] wrote with the row and the column of the user's file.
    pub fn locate(&self, mut error: DataError, columns: &[Column]) -> Error {
        if let DataError::Cell { row, column, .. } = &mut error {
            *row = self.kept[*row - 1];
            if let Some(found) = columns.iter().find(|it| it.name == *column) {
                column.clone_from(&found.source);
            }
        }
        invalid(error)
    }

    fn visit(
        &self,
        csv: &[u8],
        columns: &[Column],
        mut each: impl FnMut(usize, &Table, &[usize]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let ((mut table, places), mut row) = (open(csv, columns)?, 0);
        for &kept in &self.kept {
            while row < kept {
                table.advance().map_err(invalid)?;
                row += 1;
            }
            each(row, &table, &places)?;
        }
        Ok(())
    }
}

fn open<'a>(csv: &'a [u8], columns: &[Column]) -> Result<(Table<'a>, Vec<usize>), Error> {
    let table = Table::open(csv).map_err(invalid)?;
    let places = columns.iter().map(|column| table.find(&column.source)).collect::<Result<_, _>>();
    Ok((table, places.map_err(invalid)?))
}
