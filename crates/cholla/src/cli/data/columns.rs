//! How the user's columns become those that the cluster reads: renamed, and with factors expanded.

use std::io::Write;

use api::{Error, invalid};
use covariance::MAX_COVARIATES;
use geometry::CellProblem;
use itertools::Itertools;
use rayon::prelude::*;
use table::{Clock, Holds, Levels, Use, Wanted};

use super::file::Cells;
use super::rows::Rows;

/// A covariate under one of these names would be read as something else.
const RESERVED: [&str; 7] = ["x", "y", "z", "lon", "lat", "value", "intercept"];
pub const SECONDS_A_DAY: f64 = 86_400.0;

/// One of the user's columns, and what it becomes.
#[derive(Clone, PartialEq)]
pub struct Column {
    /// What is asked of the user's file.
    pub wanted: Wanted,
    /// Its name for the cluster.
    pub name: String,
    kind: Kind,
    /// Whether new sites may have labels that the data lacks.
    is_open: bool,
}

/// It is [learnt](Column::learn) from the data, and holds for new sites too.
#[derive(Clone, PartialEq)]
enum Kind {
    Number,
    /// Standard deviations, which become variances.
    Squared,
    /// Dates or moments, which become days. Those that name no zone are on this clock, which is the data's.
    Days(Clock),
    /// Each level becomes a column of zeros and ones, but for the first if that is the reference.
    Factor {
        levels: Levels,
        has_reference: bool,
    },
    /// Unless the labels have `values`, their places stand for them: new sites and folds have only doubles.
    Replicate {
        levels: Levels,
        values: Option<Vec<f64>>,
        is_ordered: bool,
    },
    /// Each level has a nugget, and becomes the number of that.
    Ranked(Levels),
}

impl Column {
    pub fn new(source: &str, name: &str, role: Use) -> Self {
        Self {
            wanted: Wanted::new(source.trim(), role),
            name: name.trim().into(),
            kind: Kind::Number,
            is_open: false,
        }
    }

    /// One that keeps its name if it can. `others` are the coordinates and the value, which it may repeat.
    pub fn beside(source: &str, role: Use, others: &[Self]) -> Self {
        let source = source.trim();
        let is_itself = others.iter().any(|other| other.source() == source && other.name == source);
        let is_reserved = RESERVED.contains(&source) && !is_itself;
        Self::new(source, &if is_reserved { format!("({source})") } else { source.into() }, role)
    }

    /// Labels that group the rows.
    pub fn replicate(source: &str) -> Self {
        Self::beside(source, Use::Replicate, &[])
    }

    /// The same, if new sites may be in other groups.
    pub fn open(source: &str) -> Self {
        Self { is_open: true, ..Self::replicate(source) }
    }

    /// Labels that choose the nugget. Unless a fit has its `levels`, they are the data's, in rising order.
    pub fn ranked(source: &str, levels: &[String]) -> Self {
        let levels = Levels { spellings: levels.to_vec(), are_numbers: false };
        Self { kind: Kind::Ranked(levels), ..Self::replicate(source) }
    }

    /// Those levels, if it is such a column.
    pub fn ranks(&self) -> &[String] {
        if let Kind::Ranked(levels) = &self.kind { &levels.spellings } else { &[] }
    }

    /// Makes it a factor with a fit's `levels`, whichever of them its own rows have. Without any, it stays as it is.
    pub fn keep_levels(&mut self, levels: &[String]) {
        if !levels.is_empty() {
            let levels = Levels { spellings: levels.to_vec(), are_numbers: false };
            let kind = Kind::Factor { levels, has_reference: true };
            *self = Self { kind, ..Self::new(self.source(), self.source(), Use::Factor) };
        }
    }

    /// All its levels, if it is a factor.
    pub fn levels(&self) -> &[String] {
        if let Kind::Factor { levels, .. } = &self.kind { &levels.spellings } else { &[] }
    }

    /// Standard deviations, which become variances.
    pub fn squared(source: &str) -> Self {
        Self { kind: Kind::Squared, ..Self::new(source, &format!("{source}^2"), Use::Noise) }
    }

    /// Its name in the user's file.
    pub fn source(&self) -> &str {
        &self.wanted.name
    }

    /// Whether it has replicates whose labels do not give their order.
    pub fn lacks_an_order(&self) -> bool {
        matches!(self.kind, Kind::Replicate { is_ordered: false, .. })
    }

    /// Takes its kind, and any levels, from the data's complete rows. In a mean that has no constant term so far, each
    /// level of a factor gets a coefficient.
    pub fn learn(
        &mut self,
        cells: &Cells,
        has_constant: &mut bool,
        terms: &super::Terms,
        dates: Option<table::Dates>,
    ) -> Result<(), Error> {
        let Some(mut levels) = cells.levels_in_use() else {
            match self.wanted.uses[0] {
                Use::Time if let Holds::Moments { clock, .. } = &cells.holds => {
                    (self.kind, self.wanted.dated) = (Kind::Days(clock.clone()), Some(true));
                }
                Use::Time => self.wanted.dated = Some(false),
                Use::Term => self.wanted.uses = vec![Use::Number],
                _ => {}
            }
            return Ok(());
        };
        if let Kind::Ranked(own) = &mut self.kind {
            if own.spellings.is_empty() {
                *own = levels;
                own.spellings.sort_by(|a, b| geometry::compare_kinds(a, b));
            }
            return Ok(());
        } else if self.is_factor() {
            return Ok(());
        } else if self.wanted.uses == [Use::Replicate] {
            // A screening takes replicates in the order of their numbers.
            let table::Order { places, is_known } = levels.order(dates);
            levels.spellings = places.into_iter().map(|nth| levels.spellings[nth].clone()).collect();
            let values = levels.values().filter(|_| !self.is_open);
            self.kind = Kind::Replicate { values, levels, is_ordered: is_known };
            return Ok(());
        }
        let [least, most] = [1, MAX_COVARIATES].map(|count| count + usize::from(*has_constant));
        let (name, count) = (self.source().to_owned(), levels.spellings.len());
        if count > most || count < least && terms.fit.is_none() {
            return Err(invalid(format!(
                "a factor needs {least} to {most} levels, and `{name}` has {count}; drop it"
            )));
        }
        let kind = Kind::Factor { levels, has_reference: std::mem::replace(has_constant, true) };
        *self = Self { kind, ..Self::new(&name, &name, Use::Factor) };
        Ok(())
    }

    /// A number for each of these `rows`. For a factor it is the place of the row's level.
    pub fn converted(&self, cells: Cells, rows: &Rows) -> Result<Vec<f64>, Error> {
        let each = |of: fn(f64) -> f64, numbers: Vec<f64>| Ok(numbers.into_iter().map(of).collect());
        let (levels, values) = match &self.kind {
            Kind::Number => return Ok(cells.numbers),
            // A negative one stays so, and is refused as a variance.
            Kind::Squared => return each(|it| if it >= 0.0 { it * it } else { it }, cells.numbers),
            Kind::Days(own) => {
                let Holds::Moments { clock, .. } = &cells.holds else { unreachable!("it must be dated") };
                let days = |(index, &seconds): (usize, &f64)| match own.settle(clock, seconds) {
                    Ok(seconds) => Ok(seconds / SECONDS_A_DAY),
                    Err(doubt) => Err(invalid(format!(
                        "{}, column `{}`: the time names no time zone, and {doubt}; give every time its offset, as in +01:00",
                        rows.name(index),
                        self.source()
                    ))),
                };
                return cells.numbers.iter().enumerate().map(days).collect();
            }
            Kind::Factor { levels, .. } => (levels, &None),
            Kind::Ranked(levels) => {
                (levels, &Some((1..=levels.spellings.len()).map(|it| it as f64).collect()))
            }
            Kind::Replicate { levels, values, .. } => (levels, values),
        };
        let places = levels.places(cells.labels(), rows.options());
        let near_misses = levels.near_misses(cells.labels(), &places, rows.options());
        let number = |(index, &code): (usize, &f64)| match places[code as usize] {
            Some(place) => Ok(values.as_ref().map_or(place as f64, |values| values[place])),
            None if self.is_open && near_misses[code as usize].is_none() => {
                Ok(levels.spellings.len() as f64 + code)
            }
            None => {
                let reason = match !matches!(self.kind, Kind::Replicate { .. }) {
                    true => format!(
                        "is not among the levels of the data ({}), or could be several of them",
                        levels.spellings.join(", ")
                    ),
                    false if let Some(miss) = near_misses[code as usize].filter(|_| self.is_open) => {
                        miss.reason(table::Interface::Shell)
                    }
                    false => CellProblem::UnknownReplicate.to_string(),
                };
                let (row, label) = (rows.name(index), &cells.labels().spellings[code as usize]);
                Err(invalid(format!("{row}, column `{}`: {label:?} {reason}", self.source())))
            }
        };
        cells.numbers.iter().enumerate().map(number).collect()
    }

    /// That of the data's times, if they are dates.
    pub fn clock(&self) -> Option<&Clock> {
        if let Kind::Days(clock) = &self.kind { Some(clock) } else { None }
    }

    /// The columns that it becomes.
    pub fn names(&self) -> Vec<String> {
        let Kind::Factor { levels, has_reference } = &self.kind else { return vec![self.name.clone()] };
        let levels = levels.spellings.iter().skip(usize::from(*has_reference));
        levels.map(|level| format!("{}={level}", self.name)).collect()
    }

    /// Whether the cluster can read it as it is.
    pub fn is_unchanged(&self) -> bool {
        self.keeps_its_cells() && self.source() == self.name
    }

    fn keeps_its_cells(&self) -> bool {
        matches!(self.kind, Kind::Number | Kind::Replicate { values: Some(_), .. })
    }

    /// Whether the cluster gets the same cells for both.
    fn repeats(&self, other: &Self) -> bool {
        let are_alike = self.kind == other.kind || self.keeps_its_cells() && other.keeps_its_cells();
        are_alike && self.source() == other.source() && self.name == other.name
    }

    pub fn is_factor(&self) -> bool {
        matches!(self.kind, Kind::Factor { .. })
    }

    /// The level that the others are compared with, if this is a factor that has one.
    pub fn reference(&self) -> Option<&String> {
        let Kind::Factor { levels, has_reference: true } = &self.kind else { return None };
        levels.spellings.first()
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

/// One of the cluster's columns.
pub struct Sent<'a> {
    pub name: String,
    converted: &'a [f64],
    /// The level that it indicates, if it is of a factor.
    level: Option<f64>,
}

impl<'a> Sent<'a> {
    /// All that some columns become, from their [converted](Column::converted) cells. A name comes only once.
    pub fn all(columns: &[Column], converted: &'a [Vec<f64>]) -> Vec<Self> {
        let of = |(column, converted): (&Column, &'a Vec<f64>)| {
            let (names, is_factor) = (column.names().into_iter(), column.is_factor());
            let levels = u32::from(column.reference().is_some())..;
            names.zip(levels).map(move |(name, level)| Self {
                name,
                converted,
                level: is_factor.then_some(level.into()),
            })
        };
        columns.iter().zip(converted).flat_map(of).unique_by(|it| it.name.clone()).collect()
    }

    /// Columns that are sent as they are.
    pub fn plain(columns: &'a geometry::Columns) -> Vec<Self> {
        columns
            .0
            .iter()
            .map(|(name, converted)| Self { name: name.clone(), converted, level: None })
            .collect()
    }

    fn at(&self, row: usize) -> f64 {
        self.level.map_or(self.converted[row], |level| f64::from(self.converted[row] == level))
    }

    pub fn numbers(&self) -> Vec<f64> {
        (0..self.converted.len()).map(|row| self.at(row)).collect()
    }
}

/// The file that the cluster reads, with every bit of every number.
pub fn write(columns: &[Sent]) -> Vec<u8> {
    const ROWS_AT_ONCE: usize = 4096;
    const PARTS_AT_ONCE: usize = 64;
    let (mut header, in_memory) = (csv::Writer::from_writer(Vec::new()), "a vector takes any bytes");
    header.write_record(columns.iter().map(|column| &column.name)).expect(in_memory);
    let (mut csv, rows) = (header.into_inner().expect(in_memory), columns[0].converted.len());
    let part = |&first: &usize| {
        let (mut text, mut digits) = (Vec::new(), zmij::Buffer::new());
        for row in first..rows.min(first + ROWS_AT_ONCE) {
            for column in columns {
                let number = digits.format(column.at(row)).as_bytes();
                text.extend_from_slice(number.strip_suffix(b".0").unwrap_or(number));
                text.push(b',');
            }
            text.pop();
            text.push(b'\n');
        }
        text
    };
    for firsts in Vec::from_iter((0..rows).step_by(ROWS_AT_ONCE)).chunks(PARTS_AT_ONCE) {
        firsts
            .par_iter()
            .map(part)
            .collect::<Vec<_>>()
            .iter()
            .for_each(|text| csv.write_all(text).expect(in_memory));
    }
    csv
}
