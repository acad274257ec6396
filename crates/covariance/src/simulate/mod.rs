//! Seeded data sets drawn from the model, the benchmark cases among them.
//!
//! There are two simulators. `field` draws a rough field on the built-in layouts, as the benchmark cases are, with the same
//! bits on every CPU and in every version. `joint` draws any other model, and at a user's sites however they lie. It is accurate
//! enough for conditional draws.

mod blocks;
mod conditional;
mod field;
mod joint;
mod layout;
mod panel;
mod sequence;
#[cfg(test)]
mod tests;
mod tree;

use std::io::{self, BufWriter, Write};

pub use conditional::{Room, TooSmooth};
use geometry::{DataError, MAX_ROWS, MarkedSites, Sites, TIME};
use joint::add_effects;
pub use joint::{draws_at, joint_draws, spare_normals};
pub use layout::{Case, Layout, UnknownName};
pub use panel::{DRAWS_AT_ONCE, Located, MOST_SIMULATED, PanelDraws};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
pub use sequence::Sequence;

use crate::{Model, ModelError, ScaleTotals};

/// What to draw. The same request always gives the same sample.
#[derive(Clone, Copy, Debug)]
pub struct Simulation {
    /// Where the sites fall.
    pub layout: Layout,
    /// The true model.
    pub model: Model,
    /// How many sites.
    pub sites: usize,
    /// Chooses both the sites and the values.
    pub seed: u64,
}

/// A request that cannot be drawn.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SimulationError {
    /// The model is not valid.
    #[error(transparent)]
    Parameter(#[from] ModelError),
    /// The model does not suit the layout.
    #[error(transparent)]
    Placement(#[from] DataError),
    /// The model cannot be drawn accurately.
    #[error(transparent)]
    TooSmooth(#[from] TooSmooth),
    /// Its rows would have nothing in common.
    #[error("a model of panels needs rows that share sites and times; give a file of such rows with --like")]
    NoPanel,
    /// Its rows would lack a column.
    #[error(
        "several nuggets, slopes and a scale need rows with further columns; give a file of such rows with --like"
    )]
    NoColumns,
    /// There are no sites, or too many.
    #[error("cannot simulate {0} sites; ask for 1 to {MAX_ROWS}")]
    Size(usize),
}

impl Simulation {
    /// Draws the sample on all cores, in time that grows with the number of sites, not its cube.
    pub fn draw(&self) -> Result<Sample, SimulationError> {
        self.model.validate()?;
        if !(1..=MAX_ROWS).contains(&self.sites) {
            return Err(SimulationError::Size(self.sites));
        }
        if self.model.is_of_panels() {
            return Err(SimulationError::NoPanel);
        } else if self.model.kinds() > 1 || self.model.slopes() > 0 || self.model.has_scale() {
            return Err(SimulationError::NoColumns);
        }
        let mut random = ChaCha8Rng::seed_from_u64(self.seed);
        let coordinates = self.layout.scatter(self.sites, &mut random);
        let has_time = self.model.has_time();
        let times = has_time.then(|| (0..self.sites).map(|_| random.random()).collect());
        let mut sample = Sample { layout: self.layout, coordinates, times, values: Vec::new() };
        let placed =
            MarkedSites::at_times(sample.sites(), sample.times.clone()).place(&self.model.metric())?;
        sample.values = match field::suits(&self.model) {
            true => field::draw(&placed, &self.model, &mut random),
            false => draws_at(&placed, self.model, 1, random.random())?.remove(0),
        };
        sample.values.iter_mut().for_each(|value| *value = self.model.to_value(*value));
        Ok(sample)
    }
}

/// `count` draws of a valid model's measurements at these rows, on the scale where it is Gaussian.
pub fn draws_like(
    marked: &MarkedSites,
    model: Model,
    count: usize,
    seed: u64,
) -> Result<Vec<Vec<f64>>, SimulationError> {
    marked.check_kinds(model.kinds())?;
    if model.is_of_panels() {
        return panel::draws_like(marked, model, count, seed);
    }
    let mut draws = draws_at(&marked.place(&model.metric())?, model, count, seed)?;
    add_effects(&mut draws, marked, &model, seed);
    let (scale, sites) = (model.scale(), marked.sites());
    ScaleTotals::of(sites, 0..sites.len()).check(&scale, Some(sites)).map_err(ModelError::from)?;
    for draw in &mut draws {
        draw.iter_mut().enumerate().for_each(|(row, it)| *it *= scale.at(sites.scale_terms(), row, 1.0));
    }
    Ok(draws)
}

/// Simulated measurements, in no spatial order.
#[derive(Clone, Debug)]
pub struct Sample {
    layout: Layout,
    /// As they are written: degrees on the sphere.
    coordinates: Vec<[f64; 3]>,
    /// For a model in space and time: uniform from 0 to 1.
    times: Option<Vec<f64>>,
    values: Vec<f64>,
}

impl Sample {
    /// The sites, exactly as they will be read back.
    pub fn sites(&self) -> Sites {
        let coordinates = self.coordinates.iter().copied();
        match self.layout {
            Layout::Sphere => Sites::from_lon_lat(coordinates.map(|[lon, lat, _]| [lon, lat])),
            _ => Sites::from_points(coordinates),
        }
    }

    /// The value at each site.
    pub fn values(&self) -> &[f64] {
        &self.values
    }

    /// Writes CSV that loses no bit. Does its own buffering.
    pub fn write_csv(&self, out: impl Write) -> io::Result<()> {
        let (mut out, axes) = (BufWriter::new(out), self.layout.axes());
        let time = self.times.as_ref().map(|_| TIME);
        writeln!(out, "{},value", [axes, time.as_slice()].concat().join(","))?;
        for (row, (point, value)) in self.coordinates.iter().zip(&self.values).enumerate() {
            for coordinate in point[..axes.len()].iter().chain(self.times.as_ref().map(|times| &times[row])) {
                write!(out, "{coordinate:?},")?;
            }
            writeln!(out, "{value:?}")?;
        }
        out.flush()
    }

    /// The same CSV, in memory.
    pub fn to_csv(&self) -> Vec<u8> {
        let mut csv = Vec::new();
        self.write_csv(&mut csv).expect("writing to memory cannot fail");
        csv
    }
}
