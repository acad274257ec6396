//! Which rows of the user's file are used, so that every message can name a row as the file has it.

use std::collections::BTreeSet;
use std::sync::Arc;

use api::{Code, Error, invalid};
use geometry::DataError;
use itertools::Itertools;
use table::{Options, Request, Use, Wanted};

use super::columns::Column;
use super::file::{Cells, File};
use crate::cli::output::note;

/// The rows of a file that have every column.
#[derive(Clone)]
pub struct Rows {
    pub(super) file: Arc<File>,
    /// The places of the others, from 0 and in order.
    dropped: Arc<[usize]>,
    pub(super) total: usize,
    are_new_sites: bool,
    /// For two pollutants: which of the rows that were not dropped each value is from.
    pub(super) stacked: Option<Arc<[usize]>>,
    /// Says how many were dropped, and for which columns, if any were.
    pub report: Option<String>,
}

impl Rows {
    /// Reads these columns, and leaves out the rows that lack any.
    pub(super) fn read(
        file: File,
        request: &Request,
        drop_missing: bool,
    ) -> Result<(Self, Vec<Cells>), Error> {
        Self::read_with_either(file, request, drop_missing, None)
    }

    /// The same, but a row may lack `either` of two columns if it has the other.
    pub(super) fn read_with_either(
        file: File,
        request: &Request,
        drop_missing: bool,
        either: Option<[usize; 2]>,
    ) -> Result<(Self, Vec<Cells>), Error> {
        let mut all = file.read(request)?;
        if let Some(lines) = file.table.passed_over() {
            note(format_args!("{}{lines}", if request.of_new_sites { "In the new sites: " } else { "" }));
        }
        let mut gaps = Vec::from_iter(
            all.iter().map(|it| Vec::from_iter(it.numbers.iter().positions(|it| it.is_nan()))),
        );
        for [own, other] in either.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
            gaps[own].retain(|&row| all[other].numbers[row].is_nan());
        }
        let lacking = || request.columns.iter().zip(&gaps).filter(|(_, gaps)| !gaps.is_empty());
        if let Some((column, gaps)) = lacking().min_by_key(|(_, gaps)| gaps[0]).filter(|_| !drop_missing) {
            return Err(invalid(format!(
                "{}, column `{}` has a missing value; fill it in, remove the row, or pass --drop-missing",
                file.table.name_row(gaps[0] + 1),
                column.name
            )));
        }
        let (dropped, total) = (Arc::from_iter(gaps.iter().kmerge().dedup().copied()), all[0].numbers.len());
        let causes = BTreeSet::from_iter(
            lacking().map(|(column, gaps)| format!("`{}` in {}", column.name, gaps.len())),
        );
        let mut rows = Self {
            file: file.into(),
            dropped,
            total,
            are_new_sites: request.of_new_sites,
            stacked: None,
            report: None,
        };
        if rows.dropped() > 0 {
            let report = format!(
                "Dropped {} of {total} rows for missing values: {}",
                rows.dropped(),
                causes.iter().join(", ")
            );
            if rows.dropped() == total {
                return Err(invalid(format!("no row is complete. {report}")));
            }
            rows.report = Some(report);
        }
        all.iter_mut().for_each(|cells| rows.keep(cells));
        Ok((rows, all))
    }

    /// For each row of the file, whether it is one of these.
    fn are_kept(&self) -> impl Iterator<Item = bool> {
        let mut dropped = self.dropped.iter().peekable();
        (0..self.total).map(move |row| dropped.next_if_eq(&&row).is_none())
    }

    fn keep(&self, cells: &mut Cells) {
        let mut are_kept = self.are_kept();
        cells.numbers.retain(|_| are_kept.next() == Some(true));
        self.stacked
            .iter()
            .for_each(|rows| cells.numbers = rows.iter().map(|&row| cells.numbers[row]).collect());
    }

    pub(super) fn options(&self) -> &Options {
        self.file.table.options()
    }

    /// The number in the file of one of them, from 1.
    pub fn number(&self, index: usize) -> usize {
        let index = self.stacked.as_ref().map_or(index, |rows| rows[index]);
        let (mut low, mut high) = (0, self.dropped.len());
        while low < high {
            let middle = low.midpoint(high);
            (low, high) =
                if self.dropped[middle] - middle <= index { (middle + 1, high) } else { (low, middle) };
        }
        index + low + 1
    }

    /// What a refusal calls one of them. That names its file, if there are several.
    pub fn name(&self, index: usize) -> String {
        self.file.table.name_row(self.number(index))
    }

    /// Their cells in any column of the file.
    fn cells(&self, name: &str, role: Use) -> Result<Cells, Error> {
        let request = Request {
            columns: vec![Wanted::new(self.file.table.as_in_header(name.trim()), role)],
            sites: None,
            of_new_sites: self.are_new_sites,
        };
        let mut cells = self.file.read(&request)?.remove(0);
        if cells.numbers.len() != self.total {
            return Err(invalid("the file changed while it was being read; try again"));
        }
        self.keep(&mut cells);
        Ok(cells)
    }

    /// Their numbers in any column, with NaN for a gap.
    pub fn numbers(&self, name: &str) -> Result<Vec<f64>, Error> {
        Ok(self.cells(name, Use::Number)?.numbers)
    }

    /// Their labels in any column, with nothing for a gap.
    pub fn labels(&self, name: &str, role: Use) -> Result<Vec<Option<String>>, Error> {
        let cells = self.cells(name, role)?;
        let label = |code: &f64| (!code.is_nan()).then(|| cells.labels().spellings[*code as usize].clone());
        Ok(cells.numbers.iter().map(label).collect())
    }

    /// The columns that a flag lists, each with its name, as they were written.
    pub fn texts(&self, list: &[String]) -> Result<Vec<(String, Vec<String>)>, Error> {
        let texts = |name: &str| Ok(self.labels(name, Use::Verbatim)?.into_iter().flatten().collect());
        self.file.names(list).into_iter().map(|name| texts(&name).map(|texts| (name, texts))).collect()
    }

    /// A number for each row of the file, from one for each of these.
    pub fn spread(&self, numbers: &[f64]) -> Vec<Option<f64>> {
        let mut numbers = numbers.iter().copied();
        self.are_kept().map(|is_kept| if is_kept { numbers.next() } else { None }).collect()
    }

    pub fn dropped(&self) -> usize {
        self.dropped.len()
    }

    /// The first and the last of each run of dropped rows, counted from 1. None if those do not tell which row a value is from.
    pub fn dropped_runs(&self) -> Vec<[usize; 2]> {
        let runs = self.dropped.chunk_by(|a, b| a + 1 == *b).filter(|_| self.stacked.is_none());
        runs.map(|run| [run[0] + 1, run[0] + run.len()]).collect()
    }

    /// Words an error in what the cluster is sent with the row and the column of the user's file.
    pub(super) fn locate(&self, mut error: DataError, columns: &[Column]) -> Error {
        let DataError::Cell { row, column, .. } = &mut error else { return invalid(error) };
        let (ours, theirs) = (format!("row {row}"), self.name(*row - 1));
        if let Some(found) = columns.iter().find(|it| it.names() == [column.as_str()]) {
            *column = found.source().into();
        }
        invalid(error.to_string().replacen(&ours, &theirs, 1))
    }

    /// Words the cluster's refusal of a repeated site with the rows of the user's file.
    pub fn relocate(&self, error: Error) -> Error {
        Self::renumber(error, |place| self.number(place))
    }

    /// The same refusal, with the `number` of each row's place from 0.
    pub fn renumber(mut error: Error, number: impl Fn(usize) -> usize) -> Error {
        const BEFORE: &str = "data row ";
        let renumbered = |piece: &str| {
            let rest = piece.trim_start_matches(|it: char| it.is_ascii_digit());
            match piece[..piece.len() - rest.len()].parse::<usize>() {
                Ok(row @ 1..) => format!("{}{rest}", number(row - 1)),
                _ => piece.into(),
            }
        };
        if error.code == Code::NotPositiveDefinite {
            error.message = error.message.split(BEFORE).map(renumbered).join(BEFORE);
        }
        error
    }
}
