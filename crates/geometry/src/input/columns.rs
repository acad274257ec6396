//! New sites: coordinates and covariates by name, with no values.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{DataError, Domain, Source, find, header, measurement, typed};

/// Named columns of numbers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Columns(pub BTreeMap<String, Vec<f64>>);

impl Columns {
    /// Reads these columns of a plain or gzipped CSV file.
    pub fn from_csv(bytes: &[u8], names: &[String]) -> Result<Self, DataError> {
        Self::read(&bytes, names)
    }

    /// The same, from a file that need not be in memory.
    pub fn read(source: &dyn Source, names: &[String]) -> Result<Self, DataError> {
        let columns = Self(names.iter().cloned().zip(read(source, 1, names, measurement)?).collect());
        if columns.rows() == 0 { Err(DataError::NoRows) } else { Ok(columns) }
    }

    /// The length of the longest column.
    pub fn rows(&self) -> usize {
        self.0.values().map(Vec::len).max().unwrap_or(0)
    }

    /// One column, if it is there, complete, and of numbers that can be computed with.
    pub fn column(&self, name: &str) -> Result<&[f64], DataError> {
        self.column_within(name, measurement)
    }

    pub(crate) fn column_within(&self, name: &str, domain: Domain) -> Result<&[f64], DataError> {
        let column = self.0.get(name).filter(|column| column.len() == self.rows());
        let column = column.ok_or_else(|| DataError::Incomplete { name: name.into(), rows: self.rows() })?;
        for (&number, row) in column.iter().zip(1..) {
            if let Some(problem) = domain(number) {
                return Err(DataError::Cell {
                    row,
                    column: name.into(),
                    text: format!("{number:?}"),
                    problem,
                });
            }
        }
        Ok(column)
    }
}

/// Of about one row in `thinning`.
pub(crate) fn read(
    source: &dyn Source,
    thinning: u64,
    names: &[String],
    domain: Domain,
) -> Result<Vec<Vec<f64>>, DataError> {
    let header = header(source)?;
    let wanted =
        names.iter().map(|name| Ok((find(&header, name)?, domain))).collect::<Result<Vec<_>, _>>()?;
    if wanted.is_empty() {
        return Ok(Vec::new());
    }
    tile::made_twice(|| {
        let mut columns = vec![Vec::new(); names.len()];
        let push =
            |cells: &[f64]| columns.iter_mut().zip(cells).for_each(|(column, &cell)| column.push(cell));
        typed::each_row(source, thinning, &wanted, push)?;
        Ok(columns)
    })
}
