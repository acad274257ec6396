//! How the user's columns become those that the cluster reads: renamed, without gaps, and with factors expanded.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::Path;
use std::slice::from_ref;

use api::{Error, invalid};
use covariance::MAX_COVARIATES;
use geometry::{CellProblem, DataError, Table, is_gap};

use super::labels::{Census, Labels, Storage, check_encoding};
use super::{File, moments};

/// A covariate under one of these names would be read as something else.
const RESERVED: [&str; 7] = ["x", "y", "z", "lon", "lat", "value", "intercept"];

/// One of the user's columns, and what it becomes.
#[derive(Clone, PartialEq)]
pub struct Column {
    /// Its name in the user's file.
    pub source: String,
    /// Its name for the cluster.
    name: String,
    kind: Kind,
    /// In the file that is being read.
    storage: Storage,
}

/// It is learnt from the data, and holds for new sites too.
#[derive(Clone, PartialEq)]
enum Kind {
    Number,
    /// Standard deviations, which become variances.
    Squared,
    /// Dates or moments, which become days.
    Days,
    /// Each level becomes a column of zeros and ones, but for the first if that is the reference.
    Factor {
        levels: Labels,
        has_reference: bool,
    },
    /// Unless the labels can stay `as_they_are`, their places stand for them: new sites and folds have only doubles.
    Replicate {
        labels: Labels,
        as_they_are: bool,
        has_number_gaps: bool,
    },
}

impl Column {
    pub fn renamed(source: &str, name: &str) -> Self {
        Self { source: source.into(), name: name.into(), kind: Kind::Number, storage: Storage::Other }
    }

    /// Standard deviations, which become variances.
    pub fn squared(source: &str, name: &str) -> Self {
        Self { kind: Kind::Squared, ..Self::renamed(source, name) }
    }

    /// The same column, in this file.
    pub(super) fn within(self, file: &File) -> Self {
        Self { storage: file.storage(&self.source), ..self }
    }

    fn is_typed_text(&self) -> bool {
        self.storage == Storage::Text
    }

    /// Its cells are the labels of replicates.
    pub fn make_replicate(&mut self, csv: &[u8]) -> Result<(), Error> {
        let census = self.census(csv)?;
        let has_number_gaps = !self.is_typed_text() && census.has_numbers() && census.word.is_none();
        self.kind = Kind::Replicate { labels: Labels::default(), as_they_are: false, has_number_gaps };
        Ok(())
    }

    /// Its cells are times: numbers, or else dates.
    pub fn make_time(&mut self, csv: &[u8]) -> Result<(), Error> {
        let census = self.census(csv)?;
        if !census.has_numbers() && census.word.is_some() {
            self.kind = Kind::Days;
        }
        Ok(())
    }

    /// Whether it is a factor without being declared one. Numbers with a mistake among them are refused.
    pub fn holds_text(&self, csv: &[u8]) -> Result<bool, Error> {
        let census = self.census(csv)?;
        let (looks_numeric, word) = match self.is_typed_text() {
            true => (census.has_many_numbers(), census.word.as_ref().or(census.gap_word.as_ref())),
            false => (census.has_numbers(), census.word.as_ref()),
        };
        match word {
            Some((row, word)) if looks_numeric => Err(self.refusal(
                *row,
                format!("{word:?} is not a number, as other cells are; correct it, or name the column in --factors"),
            )),
            _ if !self.is_typed_text() && census.has_numbers() => Ok(false),
            _ => census.many_amounts.map_or(Ok(true), |(row, text)| {
                let advice = "make them numbers such as 1.5, or name the column in --factors";
                Err(self.refusal(row, format!("{text:?} and many like it are text; {advice}")))
            }),
        }
    }

    fn census(&self, csv: &[u8]) -> Result<Census, Error> {
        let ((mut table, places), mut census, mut row) = (open(csv, from_ref(self))?, Census::default(), 0);
        while table.advance().map_err(invalid)? {
            row += 1;
            let text = table.text(places[0]);
            if !text.is_empty() {
                census.add(row, &text);
            }
        }
        Ok(census)
    }

    fn refusal(&self, row: usize, reason: impl Display) -> Error {
        invalid(format!("row {row}, column `{}`: {reason}", self.source))
    }

    /// What the cluster reads for one of its cells.
    fn converted(&self, text: &str) -> Result<Vec<String>, String> {
        let cell = match &self.kind {
            Kind::Factor { levels, has_reference } => {
                let all = levels.spellings();
                let place = levels.place(text, self.storage).ok_or_else(|| {
                    format!("{text:?} is not among the levels of the data ({}), or could be several of them", all.join(", "))
                })?;
                let indicator = |level| u8::from(level == place).to_string();
                return Ok((usize::from(*has_reference)..all.len()).map(indicator).collect());
            }
            Kind::Replicate { labels, as_they_are, .. } => match labels.place(text, self.storage) {
                Some(_) if *as_they_are => text.into(),
                Some(place) => place.to_string(),
                None => return Err(format!("{text:?} {}", CellProblem::UnknownReplicate)),
            },
            Kind::Squared => match text.parse::<f64>() {
                Ok(number) if number >= 0.0 => format!("{:?}", number * number),
                _ => text.into(),
            },
            Kind::Days => moments::days(text).map(|days| format!("{days:?}")).ok_or_else(|| {
                format!("{text:?} is not a date; write every time as a number, or as in 2021-03-04 05:06:07 and in UTC")
            })?,
            Kind::Number => text.into(),
        };
        Ok(vec![cell])
    }

    /// A covariate. `others` are the coordinates and the value, which it may repeat.
    pub fn covariate(source: &str, is_factor: bool, others: &[Self]) -> Self {
        let is_itself = others.iter().any(|other| other.source == source && other.name == source);
        let is_reserved = RESERVED.contains(&source) && !is_itself;
        let name = if is_reserved && !is_factor { format!("({source})") } else { source.into() };
        let factor = Kind::Factor { levels: Labels::default(), has_reference: true };
        Self { kind: if is_factor { factor } else { Kind::Number }, ..Self::renamed(source, &name) }
    }

    /// The columns that it becomes.
    pub fn names(&self) -> Vec<String> {
        let Kind::Factor { levels, has_reference } = &self.kind else { return vec![self.name.clone()] };
        let levels = levels.spellings().iter().skip(usize::from(*has_reference));
        levels.map(|level| format!("{}={level}", self.name)).collect()
    }

    /// Whether the cluster can read it as it is.
    pub fn is_unchanged(&self) -> bool {
        self.keeps_its_cells() && self.source == self.name
    }

    fn keeps_its_cells(&self) -> bool {
        matches!(self.kind, Kind::Number | Kind::Replicate { as_they_are: true, .. })
    }

    /// Whether the cluster gets the same cells for both.
    fn repeats(&self, other: &Self) -> bool {
        let are_alike = self.kind == other.kind || self.keeps_its_cells() && other.keeps_its_cells();
        are_alike && self.source == other.source && self.name == other.name
    }

    pub fn is_factor(&self) -> bool {
        matches!(self.kind, Kind::Factor { .. })
    }

    /// The level that the others are compared with, if this is a factor that has one.
    pub fn reference(&self) -> Option<&String> {
        let Kind::Factor { levels, has_reference: true } = &self.kind else { return None };
        levels.spellings().first()
    }

    fn is_missing(&self, text: &str) -> bool {
        match self.kind {
            Kind::Number | Kind::Squared | Kind::Days | Kind::Replicate { has_number_gaps: true, .. } => {
                is_gap(text)
            }
            // `none` and `null` may well be labels.
            _ => text.is_empty() || !self.is_typed_text() && ["NA", "NaN"].contains(&text),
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
                .filter(|other| !other.repeats(column))
                .flat_map(Column::names)
                .any(|name| names.contains(&name))
        };
        while clashes(column) {
            column.name = format!("({})", column.name);
        }
    }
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
            let missing = Vec::from_iter(
                (0..columns.len()).filter(|&at| columns[at].is_missing(&table.text(places[at]))),
            );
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
        self.cells(path, name, |_, text| check_encoding(text).map(|()| text.into()))
    }

    /// The same as labels, with nothing for a gap.
    pub fn labels(&self, path: &Path, name: &str) -> Result<Vec<Option<String>>, Error> {
        let mut labels = Labels::default();
        self.cells(path, name, |column, text| match column.is_missing(text) {
            true => Ok(None),
            false => labels.add(text, column.storage).map(|()| Some(text.into())),
        })
    }

    fn cells<T>(
        &self,
        path: &Path,
        name: &str,
        mut read: impl FnMut(&Column, &str) -> Result<T, String>,
    ) -> Result<Vec<T>, Error> {
        let (file, mut cells) = (File::open(path)?, Vec::new());
        let column = Column::covariate(name.trim(), true, &[]).within(&file);
        self.visit(&file.csv(&[&column.source])?, from_ref(&column), |row, table, places| {
            cells.push(read(&column, &table.text(places[0])).map_err(|reason| column.refusal(row, reason))?);
            Ok(())
        })?;
        Ok(cells)
    }

    /// A number for each row of the file, from one for each of these.
    pub fn spread(&self, numbers: &[f64]) -> Vec<Option<f64>> {
        let mut all = vec![None; self.total];
        self.kept.iter().zip(numbers).for_each(|(row, &number)| all[row - 1] = Some(number));
        all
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

    /// Gives the factors and the replicate the labels that these rows have. In a mean with no constant term, each
    /// level of the first factor gets a coefficient.
    pub fn find_labels(
        &self,
        csv: &[u8],
        columns: &mut [Column],
        mut has_constant: bool,
    ) -> Result<(), Error> {
        for column in columns
            .iter_mut()
            .filter(|column| matches!(column.kind, Kind::Factor { .. } | Kind::Replicate { .. }))
        {
            let mut found = Labels::default();
            self.visit(csv, from_ref(column), |row, table, places| {
                found
                    .add(&table.text(places[0]), column.storage)
                    .map_err(|reason| column.refusal(row, reason))
            })?;
            if let Kind::Replicate { labels, as_they_are, .. } = &mut column.kind {
                (*as_they_are, *labels) = (found.are_doubles(), found);
                continue;
            }
            let [least, most] = [1, MAX_COVARIATES].map(|count| count + usize::from(has_constant));
            let (name, count) = (&column.source, found.spellings().len());
            if !(least..=most).contains(&count) {
                return Err(invalid(format!(
                    "a factor needs {least} to {most} levels, and `{name}` has {count}; drop it"
                )));
            }
            column.kind = Kind::Factor { levels: found.sorted(), has_reference: has_constant };
            has_constant = true;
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
                for cell in
                    column.converted(&table.text(place)).map_err(|reason| column.refusal(row, reason))?
                {
                    out.write_field(cell).map_err(invalid)?;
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
