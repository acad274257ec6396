//! New sites, which are read as the data was.

use std::path::Path;

use api::Error;
use geometry::Columns;
use table::Request;

use super::columns::{Column, Sent};
use super::file::{Cells, File, FileOptions};
use super::{Data, Rows, converted, request};
use crate::cli::output::note;
use crate::cli::{cannot, invalid};

impl Data {
    /// New sites, from a file with the same coordinates and covariates. It need not have those that are `given`, by
    /// one row for all sites.
    pub fn new_sites(&self, path: &Path, given: &Columns) -> Result<(Columns, Rows), Error> {
        let is_open = |column: &&Column| column.names().is_empty() || !is_among(column, given);
        let mut columns = Vec::from_iter(self.needed().filter(is_open).cloned());
        let wanted = columns.iter().chain(self.optional()).map(|column| &column.wanted);
        let expected = wanted.flat_map(|it| [Some(it.name.clone()), it.clock.clone()]).flatten();
        let file = File::open(path, &Vec::from_iter(expected), &self.columns.reading)?;
        let optional = self.optional().filter(is_open);
        columns.extend(optional.filter(|it| file.table.header().contains(&it.wanted.name)).cloned());
        let request = Request { of_new_sites: true, ..request(&columns, &self.sites) };
        let (rows, cells) = Rows::read(file, &request, self.columns.drop_missing)?;
        rows.report.iter().for_each(|report| note(format_args!("In the new sites: {report}")));
        let sites = self.completed(sent(&columns, &converted(&columns, cells, &rows)?), given);
        self.dataset.locate(&sites).map_err(|error| rows.locate(error, &columns))?;
        Ok((sites, rows))
    }

    /// New sites from their first two coordinates. Each other column that they need must be `given`.
    pub fn sites_at(&self, coordinates: &[Vec<f64>; 2], given: &Columns) -> Result<Columns, Error> {
        let mut sites = Columns::default();
        for column in self.needed() {
            if let Some(axis) = self.axis_of(column) {
                sites.0.insert(column.names().remove(0), coordinates[axis].clone());
            } else if !is_among(column, given) {
                let name = column.source();
                let remedy =
                    format!("give it one with --set {name}=CELL, or list the sites in a file, for --at");
                return Err(invalid(format!("a grid has no values of `{name}`; {remedy}")));
            }
        }
        Ok(self.completed(sites, given))
    }

    /// One row, from the cells that are `set` by the names of the user's columns.
    pub fn constants(&self, set: &[(String, String)]) -> Result<Columns, Error> {
        let is_set = |column: &&Column| set.iter().any(|(name, _)| name == column.source());
        let free = self.needed().filter(|column| self.axis_of(column).is_none());
        let columns = Vec::from_iter(free.chain(self.optional()).filter(is_set).cloned());
        let is_read = |name: &String| {
            columns.iter().any(|it| it.source() == name || it.wanted.clock.as_ref() == Some(name))
        };
        if let Some((name, _)) = set.iter().find(|(name, _)| !is_read(name)) {
            return Err(invalid(format!("the new sites need no cell for `{name}`; drop it from --set")));
        } else if set.is_empty() {
            return Ok(Columns::default());
        }
        let numbers =
            self.read_cells(&columns, set).and_then(|(rows, cells)| converted(&columns, cells, &rows));
        numbers.map(|numbers| sent(&columns, &numbers)).map_err(|why| invalid(format!("in --set: {why}")))
    }

    fn needed(&self) -> impl Iterator<Item = &Column> {
        self.axes.iter().chain(&self.beside).chain(&self.terms).filter(|it| !it.names().is_empty())
    }

    fn optional(&self) -> impl Iterator<Item = &Column> {
        // A factor with one level has no coefficient, but new sites must not ask for another level.
        let lone = self.terms.iter().filter(|it| it.names().is_empty());
        self.effects.iter().chain(self.pollutants.as_ref().map(|it| &it.column)).chain(lone)
    }

    /// With the cells that are `given` for all sites, the terms' own numbers for the longitude, and the terms of a second pollutant.
    fn completed(&self, sites: Columns, given: &Columns) -> Columns {
        let mut sites = with_constants(sites, given);
        self.longitude.iter().for_each(|it| it.turn(&self.terms, &mut sites));
        self.pollutants.iter().for_each(|it| it.complete(&mut sites));
        sites
    }

    /// Which of the first two coordinates a column is, if either.
    fn axis_of(&self, column: &Column) -> Option<usize> {
        self.axes[..2].iter().position(|axis| axis.source() == column.source() && !column.is_factor())
    }

    /// The cells are read from a file, so that dates, labels and factors mean what they do in any other.
    pub(super) fn read_cells(
        &self,
        columns: &[Column],
        cells: &[(String, String)],
    ) -> Result<(Rows, Vec<Cells>), Error> {
        let row = one_row(cells).map_err(cannot("write a temporary file"))?;
        let (names, reading): (Vec<_>, FileOptions) =
            (cells.iter().map(|(name, _)| name.clone()).collect(), self.columns.reading.as_typed());
        let request = Request { sites: None, of_new_sites: true, ..request(columns, &self.sites) };
        Rows::read(File::open(row.path(), &names, &reading)?, &request, false)
    }
}

fn is_among(column: &Column, given: &Columns) -> bool {
    column.names().iter().all(|name| given.0.contains_key(name))
}

pub(super) fn sent(columns: &[Column], converted: &[Vec<f64>]) -> Columns {
    Columns(Sent::all(columns, converted).iter().map(|it| (it.name.clone(), it.numbers())).collect())
}

fn with_constants(mut sites: Columns, given: &Columns) -> Columns {
    let rows = sites.rows();
    sites.0.extend(given.0.iter().map(|(name, cell)| (name.clone(), cell.repeat(rows))));
    sites
}

/// A CSV file with these cells, by their columns' names. A further column keeps the separator and the header plain.
fn one_row(cells: &[(String, String)]) -> std::io::Result<tempfile::NamedTempFile> {
    let (header, row): (Vec<_>, Vec<_>) =
        cells.iter().cloned().chain([("(row)".into(), "0.5".into())]).unzip();
    let mut file = csv::Writer::from_writer(tempfile::NamedTempFile::with_suffix(".csv")?);
    [header, row].into_iter().try_for_each(|record| file.write_record(record))?;
    file.into_inner().map_err(|error| error.into_error())
}
