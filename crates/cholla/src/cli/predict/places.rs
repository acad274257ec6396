//! Where to predict: the rows of a file, or a grid.

use std::collections::HashMap;
use std::path::PathBuf;

use api::Error;
use geometry::{Columns, MAX_ROWS, longitudes};

use super::period::Period;
use crate::cli::data::{Data, Rows};
use crate::cli::invalid;
use crate::cli::picture::{extent, shape};

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Predict at the rows of this file, which has the coordinates and every covariate
    #[arg(long, value_name = "FILE", required_unless_present = "grid", conflicts_with = "grid")]
    pub at: Option<PathBuf>,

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

    /// Give every new site this time, replicate, height or covariate, as in day=2005-03-01,soil=clay
    #[arg(long, value_name = "COLUMN=CELL,...", value_delimiter = ',', value_parser = assignment)]
    set: Vec<(String, String)>,
}

fn assignment(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, cell)| (name.trim().into(), cell.into())).ok_or("it must be like day=3")
}

pub struct Places {
    /// The cluster's names for the coordinates.
    pub axes: Vec<String>,
    /// The user's.
    pub labels: Vec<String>,
    /// The coordinates and the covariates.
    pub columns: Columns,
    /// A grid's spacing along each axis.
    pub spacing: Option<[f64; 2]>,
    /// Or which rows of a file these are.
    pub rows: Option<Rows>,
}

impl Places {
    /// With a `period`, they are at its first time.
    pub fn new(options: &Options, data: &Data, period: Option<&Period>) -> Result<Self, Error> {
        let mut given = data.constants(&options.set)?;
        period.iter().try_for_each(|period| period.start(&mut given))?;
        let Some(path) = &options.at else {
            return Self::grid(options, data, &given);
        };
        let (columns, rows) = data
            .new_sites(path, &given)
            .map_err(|error| invalid(format!("in {}: {error}", path.display())))?;
        Ok(Self {
            axes: data.dataset.axes(),
            labels: data.axis_names(),
            columns,
            spacing: None,
            rows: Some(rows),
        })
    }

    /// Row by row from the bottom left, with the edges included.
    fn grid(Options { grid, bounds, .. }: &Options, data: &Data, given: &Columns) -> Result<Self, Error> {
        let (dataset, axes) = (&data.dataset, data.dataset.axes());
        let (own, is_on_sphere) = (dataset.columns(&axes).map_err(invalid)?, axes[0] == "lon");
        let edges = match bounds[..] {
            [] if is_on_sphere => [extent(&longitudes::contiguous(&own[0], &own[1])), extent(&own[1])],
            [] => [extent(&own[0]), extent(&own[1])],
            [x0, x1, y0, y1] if is_on_sphere => [longitudes::eastwards(x0, x1), (y0, y1)],
            [x0, x1, y0, y1] => [(x0, x1), (y0, y1)],
            _ => [(0.0, 0.0); 2],
        };
        if !edges.iter().all(|(low, high)| low < high && (high - low).is_finite()) {
            return Err(invalid("the grid has no area; give --bounds X0,X1,Y0,Y1 with X0 < X1 and Y0 < Y1"));
        }
        let counts = counts(grid.as_deref().unwrap_or(""), shape(&axes, edges)).ok_or_else(|| {
            invalid(format!(
                "--grid must be like 200 or 200x150: at least 2 a side, and at most {MAX_ROWS} in all"
            ))
        })?;
        let spacing = [0, 1].map(|axis| (edges[axis].1 - edges[axis].0) / (counts[axis] - 1) as f64);
        let column = |axis: usize| {
            let index = |site: usize| if axis == 0 { site % counts[0] } else { site / counts[0] };
            let coordinate = |site| (edges[axis].0 + index(site) as f64 * spacing[axis]).min(edges[axis].1);
            (0..counts[0] * counts[1]).map(coordinate).collect()
        };
        let columns = data.sites_at(&[column(0), column(1)], given)?;
        dataset.locate(&columns).map_err(|error| invalid(format!("in the new sites: {error}")))?;
        Ok(Self { columns, axes, labels: data.axis_names(), spacing: Some(spacing), rows: None })
    }

    pub fn coordinates(&self, axis: usize) -> &[f64] {
        &self.columns.0[&self.axes[axis]]
    }

    /// GeoTIFF and GeoJSON have the east first, so coordinates whose names say otherwise would be mirrored there.
    pub fn check_east_is_first(&self) -> Result<(), Error> {
        let [first, second] = [&self.labels[0], &self.labels[1]];
        if self.axes[0] == "lon" || !table::has_north_first(first, second) {
            return Ok(());
        }
        Err(invalid(format!(
            "a GeoTIFF and polygons have the east first, and `{first}` seems to point north; give --coordinates {second},{first}"
        )))
    }

    /// What each site counts for in a region, unless the user says. A grid's cells on the sphere shrink to the poles.
    pub fn areas(&self) -> Vec<f64> {
        let is_uneven = self.spacing.is_some() && self.axes[0] == "lon";
        self.coordinates(1)
            .iter()
            .map(|lat| if is_uneven { libm::cos(lat.to_radians()) } else { 1.0 })
            .collect()
    }

    /// Whether two rows at one place in the plane differ in this column.
    pub fn are_stacked_by(&self, name: &str) -> bool {
        let mut layers = HashMap::new();
        // Adding zero makes -0 into 0.
        itertools::izip!(self.coordinates(0), self.coordinates(1), &self.columns.0[name]).any(
            |(x, y, layer)| *layers.entry([x, y].map(|it| (it + 0.0).to_bits())).or_insert(layer) != layer,
        )
    }
}

/// Keeps the rows that these flags say.
pub fn retain(columns: &mut Columns, are_kept: &[bool]) {
    for numbers in columns.0.values_mut() {
        let mut are_kept = are_kept.iter();
        numbers.retain(|_| are_kept.next() == Some(&true));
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
