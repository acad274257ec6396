//! Two columns of values, as the one column of a model of two pollutants. The first one's rows come first.

use api::Error;
use geometry::Columns;

use super::columns::Column;
use super::file::Cells;
use super::rows::Rows;
use crate::cli::invalid;

/// The column that new sites name their pollutant in.
const COLUMN: &str = "pollutant";

/// Each has a mean of its own: the second has further terms, which are zero in the rows of the first.
#[derive(Clone)]
pub struct Pollutants {
    pub column: Column,
    /// The name of each such term, and of the covariate that it repeats unless it is the constant.
    further: Vec<(String, Option<String>)>,
}

impl Pollutants {
    /// With these `names`, and a mean of these `terms`, which `has_constant` or not.
    pub fn new(names: &[String], terms: &[Column], has_constant: bool) -> Self {
        let second = format!("{COLUMN}={}", names[1]);
        let slopes =
            terms.iter().flat_map(Column::names).map(|name| (format!("{name}:{second}"), Some(name)));
        let further = has_constant.then(|| (second.clone(), None)).into_iter().chain(slopes).collect();
        Self { column: Column::ranked(COLUMN, names), further }
    }

    /// Makes a row of each value. The `cells` have the first pollutant at the place `value`, and lose the second, which is last.
    /// Returns the pollutant of each row.
    pub fn stack(&self, rows: &mut Rows, cells: &mut Vec<Cells>, value: usize) -> Result<Vec<f64>, Error> {
        let both = [cells[value].numbers.clone(), cells.pop().expect("it has the second").numbers];
        let (mut kept, mut values, mut pollutants) = (Vec::new(), Vec::new(), Vec::new());
        for ((numbers, name), pollutant) in both.iter().zip(self.column.ranks()).zip([1.0, 2.0]) {
            for (row, &number) in numbers.iter().enumerate().filter(|it| !it.1.is_nan()) {
                kept.push(row);
                values.push(number);
                pollutants.push(pollutant);
            }
            if pollutants.last() != Some(&pollutant) {
                return Err(invalid(format!(
                    "`{name}` has no value in any complete row; drop it from --value"
                )));
            }
        }
        cells.iter_mut().for_each(|it| it.numbers = kept.iter().map(|&row| it.numbers[row]).collect());
        (cells[value].numbers, rows.stacked) = (values, Some(kept.into()));
        Ok(pollutants)
    }

    pub fn terms(&self) -> impl Iterator<Item = String> {
        self.further.iter().map(|it| it.0.clone())
    }

    /// Adds those terms to some rows. Rows that name no pollutant are of the first.
    pub fn complete(&self, rows: &mut Columns) {
        let count = rows.rows();
        let pollutants = rows.0.entry(COLUMN.into()).or_insert_with(|| vec![1.0; count]).clone();
        for (name, covariate) in &self.further {
            let entry = |row: usize| {
                (pollutants[row] - 1.0) * covariate.as_ref().map_or(1.0, |it| rows.0[it][row]) + 0.0
            };
            let column = (0..count).map(entry).collect();
            rows.0.insert(name.clone(), column);
        }
    }
}
