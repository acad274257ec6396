//! Which rows are held out together.

use std::collections::HashMap;
use std::hash::Hash;

use api::{Error, Mean};
use geometry::Columns;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::cli::data::Data;
use crate::cli::invalid;

const USUAL_FOLDS: usize = 10;
/// What the earlier terms leave of a covariate is only rounding below this share of its length,
const ROUNDING: f64 = 1e-12;
/// and sets a row apart above this share.
const APART: f64 = 1e-9;

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Hold out K random parts of the rows in turn, and not each row alone [default with --group or --blocks: 10]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(2..))]
    folds: Option<u16>,

    /// Keep the rows that agree in this column in one fold: a whole station, say
    #[arg(long, value_name = "COLUMN")]
    group: Option<String>,

    /// Keep cubes of this side in one fold, which shows how gaps are filled; in km for lon,lat
    #[arg(long, value_name = "SIDE", conflicts_with = "group")]
    blocks: Option<f64>,

    /// The same seed gives the same folds
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub struct Folds {
    /// The scheme's name in `--json`.
    pub scheme: &'static str,
    pub count: usize,
    /// The fold of each row, from 0.
    pub of_row: Vec<usize>,
    /// The number of each row's group or block. Random folds have none.
    pub groups: Option<Vec<usize>>,
}

impl Options {
    /// Nothing for leave-one-out.
    pub fn deal(&self, data: &Data) -> Result<Option<Folds>, Error> {
        let (scheme, units) = match (&self.group, self.blocks, self.folds) {
            (Some(column), ..) => ("group", numbered(data.rows.labels(column, table::Use::Factor)?)),
            (_, Some(side), _) if side > 0.0 => {
                let cube = |point: [f64; 3]| point.map(|x| (x / side).floor() as i64);
                ("blocks", numbered(data.dataset.sites().points().map(cube)))
            }
            (_, Some(_), _) => return Err(invalid("--blocks must be a positive length")),
            (.., Some(_)) => ("folds", (0..data.dataset.len()).collect()),
            _ => return Ok(None),
        };
        let mut order = Vec::from_iter(0..units.iter().max().map_or(0, |last| last + 1));
        if order.len() < 2 {
            return Err(invalid(
                "all rows would be held out together; use smaller blocks, or another column",
            ));
        }
        order.shuffle(&mut ChaCha8Rng::seed_from_u64(self.seed));
        let count = self.folds.map_or(USUAL_FOLDS, usize::from).min(order.len());
        Ok(Some(Folds {
            scheme,
            count,
            of_row: units.iter().map(|&unit| order[unit] % count).collect(),
            groups: (scheme != "folds").then_some(units),
        }))
    }
}

impl Folds {
    /// Takes from the mean each covariate that only this fold's rows tell from the terms before it, such as a level that
    /// the other rows lack. Returns the rows that need those, and so cannot be predicted.
    pub fn narrow(&self, fold: usize, mean: &mut Mean, table: &Columns) -> Vec<usize> {
        let (held, kept): (Vec<_>, Vec<_>) =
            (0..self.of_row.len()).partition(|&row| self.of_row[row] == fold);
        let dot = |a: &[f64], b: &[f64]| kept.iter().map(|&row| a[row] * b[row]).sum::<f64>();
        let constant = vec![(kept.len() as f64).sqrt().recip(); self.of_row.len()];
        let (mut basis, mut unknown) = (Vec::from_iter(mean.intercept.then_some(constant)), Vec::new());
        mean.covariates.retain(|name| {
            let mut rest = table.0[name].clone();
            let length = dot(&rest, &rest).sqrt();
            for unit in basis.iter().chain(&basis) {
                let share = dot(unit, &rest);
                rest.iter_mut().zip(unit).for_each(|(rest, unit)| *rest -= share * unit);
            }
            let left = dot(&rest, &rest).sqrt();
            if left > ROUNDING * length {
                basis.push(rest.iter().map(|rest| rest / left).collect());
                return true;
            }
            let before = unknown.len();
            unknown.extend(held.iter().filter(|&&row| rest[row].abs() > APART * length));
            // One that no row at all sets apart is left for the cluster to refuse.
            unknown.len() == before
        });
        unknown
    }
}

/// Gives equal labels one number, in the order in which they first appear.
fn numbered<T: Eq + Hash>(labels: impl IntoIterator<Item = T>) -> Vec<usize> {
    let mut numbers = HashMap::new();
    let number = |label| {
        let next = numbers.len();
        *numbers.entry(label).or_insert(next)
    };
    labels.into_iter().map(number).collect()
}
