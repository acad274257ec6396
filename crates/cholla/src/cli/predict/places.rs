//! Where to predict: the rows of a file, or a grid.

use std::path::{Path, PathBuf};

use geometry::{Columns, Dataset, MAX_ROWS};
use likelihood::MAX_NEW_SITES;

use crate::api::{Error, NewSites};
use crate::cli::{invalid, read};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Predict at the rows of this CSV file, which has the coordinates and every covariate
    #[arg(long, value_name = "FILE", required_unless_present = "grid", conflicts_with = "grid")]
    at: Option<PathBuf>,

    /// Predict on a grid with N points along its longer side, or with COLUMNSxROWS
    #[arg(long, value_name = "N")]
    grid: Option<String>,

    /// The grid's edges [default: those of the data]
    #[arg(
        long,
        value_name = "X0,X1,Y0,Y1",
        value_delimiter = ',',
        conflicts_with = "at",
        allow_hyphen_values = true
    )]
    bounds: Vec<f64>,
}

pub struct Places {
    /// The names of the coordinates.
    pub axes: Vec<String>,
    /// Those and the covariates.
    pub columns: Columns,
    /// A grid's spacing along each axis.
    pub spacing: Option<[f64; 2]>,
}

impl Places {
    pub fn new(options: &Options, dataset: &Dataset, covariates: &[String]) -> Result<Self, Error> {
        let places = match (&options.at, &options.grid) {
            (Some(path), _) => Self::read(path, dataset.axes(), covariates)?,
            (None, size) => Self::grid(size.as_deref().unwrap_or(""), &options.bounds, dataset, covariates)?,
        };
        dataset.locate(&places.columns).map_err(|error| invalid(format!("in the new sites: {error}")))?;
        Ok(places)
    }

    fn read(path: &Path, axes: Vec<String>, covariates: &[String]) -> Result<Self, Error> {
        let columns = Columns::from_csv(&read(path)?, &[&axes, covariates].concat());
        let columns = columns.map_err(|error| invalid(format!("in {}: {error}", path.display())))?;
        Ok(Self { axes, columns, spacing: None })
    }

    /// Row by row from the bottom left, with the edges included.
    fn grid(size: &str, bounds: &[f64], dataset: &Dataset, covariates: &[String]) -> Result<Self, Error> {
        let axes = dataset.axes();
        if let Some(name) = axes.iter().chain(covariates).find(|name| !axes[..2].contains(name)) {
            return Err(invalid(format!(
                "a grid has no values of `{name}`; list the sites in a file, for --at"
            )));
        }
        let edges = match *bounds {
            [] => {
                let coordinates = dataset.columns(&axes).map_err(invalid)?;
                [extent(&coordinates[0]), extent(&coordinates[1])]
            }
            [x0, x1, y0, y1] => [(x0, x1), (y0, y1)],
            _ => [(0.0, 0.0); 2],
        };
        if !edges.iter().all(|(low, high)| low < high && (high - low).is_finite()) {
            return Err(invalid("the grid has no area; give --bounds X0,X1,Y0,Y1 with X0 < X1 and Y0 < Y1"));
        }
        let counts = counts(size, shape(&axes, edges)).ok_or_else(|| {
            invalid(format!(
                "--grid must be like 200 or 200x150: at least 2 a side, and at most {MAX_ROWS} in all"
            ))
        })?;
        let spacing = [0, 1].map(|axis| (edges[axis].1 - edges[axis].0) / (counts[axis] - 1) as f64);
        let column = |axis: usize| {
            let index = |site: usize| if axis == 0 { site % counts[0] } else { site / counts[0] };
            let coordinate = |site| (edges[axis].0 + index(site) as f64 * spacing[axis]).min(edges[axis].1);
            (axes[axis].clone(), (0..counts[0] * counts[1]).map(coordinate).collect())
        };
        Ok(Self { columns: Columns([column(0), column(1)].into()), axes, spacing: Some(spacing) })
    }

    pub fn coordinates(&self, axis: usize) -> &[f64] {
        &self.columns.0[&self.axes[axis]]
    }

    /// As many as one evaluation takes.
    pub fn chunk(&self, index: usize) -> NewSites {
        let rows = index * MAX_NEW_SITES..self.columns.rows().min((index + 1) * MAX_NEW_SITES);
        self.columns.0.iter().map(|(name, column)| (name.clone(), column[rows.clone()].to_vec())).collect()
    }
}

fn counts(size: &str, shape: [f64; 2]) -> Option<[usize; 2]> {
    let counts = match size.split_once('x') {
        Some((columns, rows)) => [columns.parse().ok()?, rows.parse().ok()?],
        None => {
            let longer = size.parse::<usize>().ok().filter(|&longer| longer >= 2)?;
            shape.map(|side| ((longer as f64 * side).round() as usize).max(2))
        }
    };
    (counts[0].min(counts[1]) >= 2 && counts[0].checked_mul(counts[1])? <= MAX_ROWS).then_some(counts)
}

/// The sides of a box on the ground, as shares of the longer.
pub fn shape(axes: &[String], [(x0, x1), (y0, y1)]: [(f64, f64); 2]) -> [f64; 2] {
    let narrowing = if axes[0] == "lon" { y0.midpoint(y1).to_radians().cos() } else { 1.0 };
    let (width, height) = ((x1 - x0) * narrowing, y1 - y0);
    [width, height].map(|side| side / width.max(height))
}

/// The least and the greatest.
pub fn extent(numbers: &[f64]) -> (f64, f64) {
    numbers.iter().fold((f64::INFINITY, f64::NEG_INFINITY), |(low, high), &x| (low.min(x), high.max(x)))
}
