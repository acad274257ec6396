//! What a row may have besides its site and its value: a time, a replicate, and a known error variance.
//!
//! The numerics know only a covariance that falls with Euclidean distance. So a richer model [places](MarkedSites::place)
//! the rows in a space where that is true of it. See `journal/models.md`.

mod metric;
mod separation;

use std::collections::HashMap;

pub use metric::{Anisotropy, Metric};
use serde::{Deserialize, Serialize};

use self::metric::Extent;
use crate::dataset::{coordinate, variance};
use crate::{CellProblem, Columns, DataError, Dataset, Sites};

/// The column that a model in space and time reads.
pub const TIME: &str = "time";

/// The columns that a request names, beside the coordinates and the value.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// It has a known error variance for each row, which is added to the nugget.
    pub noise: Option<String>,
    /// Rows that differ in it are independent.
    pub replicate: Option<String>,
}

/// Sites with what their rows say besides.
#[derive(Clone, Debug)]
pub struct MarkedSites {
    /// They carry the known noise.
    sites: Sites,
    times: Option<Vec<f64>>,
    /// Numbered from 0, in the order of the file.
    replicates: Option<Vec<u32>>,
    /// Of the whole dataset, so that any part of it is placed as the whole would be.
    extent: Extent,
}

/// Each replicate's number, by its label.
type Labels = HashMap<String, u32>;

impl MarkedSites {
    /// Reads the columns that the marks name, and the times if they are wanted.
    pub fn read(dataset: &Dataset, marks: &Marks, has_time: bool) -> Result<Self, DataError> {
        let noise = marks.noise.as_ref().map(|name| dataset.column(name, variance)).transpose()?;
        let times = has_time.then(|| dataset.column(TIME, coordinate)).transpose()?;
        let replicates = marks.replicate.as_ref().map(|name| Ok(labels(dataset, name)?.0)).transpose()?;
        Ok(Self::new(dataset.sites().clone().with_noise(noise), times, replicates))
    }

    /// Sites of one replicate, with a time for each or for none.
    pub fn at_times(sites: Sites, times: Option<Vec<f64>>) -> Self {
        Self::new(sites, times, None)
    }

    fn new(sites: Sites, times: Option<Vec<f64>>, replicates: Option<Vec<u32>>) -> Self {
        Self { extent: Extent::of(&sites, times.as_deref()), sites, times, replicates }
    }

    /// New sites for the dataset that these were read from. They have no known noise.
    pub(crate) fn locate(
        &self,
        (dataset, marks): (&Dataset, &Marks),
        sites: Sites,
        columns: &Columns,
    ) -> Result<Self, DataError> {
        let times = self.times.as_ref().map(|_| columns.column_within(TIME, coordinate)).transpose()?;
        let replicates = marks.replicate.as_ref().map(|name| {
            let known = labels(dataset, name)?.1;
            let number = |(&label, row)| {
                let (column, text) = (name.clone(), label_of(label));
                let found = known.get(&text).copied();
                found.ok_or(DataError::Cell { row, column, text, problem: CellProblem::UnknownReplicate })
            };
            columns.column(name)?.iter().zip(1..).map(number).collect()
        });
        let extent = self.extent.with([&self.sites, &sites], self.times.as_deref().zip(times));
        Ok(Self { sites, times: times.map(<[f64]>::to_vec), replicates: replicates.transpose()?, extent })
    }

    /// The sites as they were given, with their known noise.
    pub fn sites(&self) -> &Sites {
        &self.sites
    }

    /// The time of each row, if the model has times.
    pub fn times(&self) -> Option<&[f64]> {
        self.times.as_deref()
    }

    /// The rows with these indices, in that order.
    pub fn select(&self, indices: &[u32]) -> Self {
        use crate::sites::selected;
        Self {
            sites: self.sites.select(indices),
            times: self.times.as_ref().map(|all| selected(all, indices)),
            replicates: self.replicates.as_ref().map(|all| selected(all, indices)),
            extent: self.extent.clone(),
        }
    }
}

/// The replicate of each row, and of each label. A label is any text, but `1` and `1.0` are the same.
fn labels(dataset: &Dataset, name: &str) -> Result<(Vec<u32>, Labels), DataError> {
    let mut table = dataset.table()?;
    let (column, mut numbers, mut known) = (table.find(name)?, Vec::new(), Labels::new());
    while table.advance()? {
        let label = match table.measurement(column) {
            // A long serial number has more digits than a double.
            Ok(number) if number.abs() < 1e15 => label_of(number),
            Err(gap @ DataError::Cell { problem: CellProblem::Missing, .. }) => return Err(gap),
            _ => table.text(column).into(),
        };
        let next = known.len() as u32;
        numbers.push(*known.entry(label).or_insert(next));
    }
    Ok((numbers, known))
}

/// Adding zero makes the two zeros of floating point one.
fn label_of(number: f64) -> String {
    (number + 0.0).to_string()
}
