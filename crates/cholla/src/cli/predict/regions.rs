//! Weighted means of the field over regions. Their uncertainty is read off the joint draws.

use std::collections::BTreeMap;

use api::{Error, Prediction};
use covariance::Marginal;
use itertools::Itertools;
use serde::Serialize;
use table::Use;

use crate::cli::data::Rows;
use crate::cli::invalid;
use crate::cli::output::note;

/// Each region's name, and its sites with weights that add up to 1.
pub struct Regions(BTreeMap<String, Vec<(usize, f64)>>);

#[derive(Serialize)]
pub struct Region {
    pub name: String,
    pub sites: usize,
    /// Within the bound on the error of a site's mean.
    pub mean: f64,
    /// From `K` draws, so itself uncertain by one part in `sqrt(2K)`. Nothing if it is [withheld](Prediction::withholds_period_errors).
    pub standard_error: Option<f64>,
    /// The chance that the mean is above the limit. Under a transform, it is the share of the draws in which it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub exceedance: Option<f64>,
}

impl Regions {
    /// From these `rows` of a file. A row with no label is in no region.
    pub fn read(rows: &Rows, labels: &str, weights: Option<&str>) -> Result<Self, Error> {
        let numbers = weights.map(|column| rows.numbers(column)).transpose()?;
        let (names, mut regions) = (rows.labels(labels, Use::Region)?, BTreeMap::<_, Vec<_>>::new());
        if let outside @ 1.. = names.iter().filter(|name| name.is_none()).count() {
            note(format_args!(
                "{outside} of {} new sites are in no region, as `{labels}` has a gap",
                names.len()
            ));
        }
        for (site, label) in names.into_iter().enumerate() {
            let Some(label) = label else { continue };
            let weight = numbers.as_ref().map_or(1.0, |numbers| numbers[site]);
            if weight.is_nan() || weight < 0.0 {
                let (row, column) = (rows.number(site), weights.unwrap_or_default());
                let cell = if weight.is_nan() { "a gap".into() } else { format!("\"{weight}\"") };
                return Err(invalid(format!(
                    "row {row}, column `{column}`: {cell} is not a weight; it must be 0 or more"
                )));
            }
            regions.entry(label).or_default().push((site, weight));
        }
        for (name, sites) in &mut regions {
            let total: f64 = sites.iter().map(|&(_, weight)| weight).sum();
            if total == 0.0 {
                return Err(invalid(format!(
                    "region {name:?} is empty, as all its weights are 0; clear its labels"
                )));
            }
            sites.iter_mut().for_each(|(_, weight)| *weight /= total);
        }
        match regions.is_empty() {
            true => Err(invalid(format!("no new site is in a region: the column `{labels}` is empty"))),
            false => Ok(Self(regions)),
        }
    }

    /// The new sites may have `times`.
    pub fn summarize(&self, all: &Prediction, times: Option<&Vec<f64>>, limit: Option<f64>) -> Vec<Region> {
        let count = all.draws.len() / all.mean.len();
        let region = |(name, sites): (&String, &Vec<(usize, f64)>)| {
            let (mut mean, mut errors) = (0.0, vec![0.0; count]);
            for &(site, weight) in sites {
                mean += weight * all.mean[site];
                let draws = errors.iter_mut().zip(&all.draws[site * count..]);
                draws.for_each(|(error, draw)| *error += weight * (draw - all.mean[site]));
            }
            let variance = errors.iter().map(|error| error * error).sum::<f64>() / count as f64;
            // A mean of lognormal values has no distribution in closed form.
            let exceedance = limit.map(|limit| match all.log_mean.is_empty() {
                true => Marginal { location: mean, spread: variance, shift: None }.exceedance(limit),
                false => errors.iter().filter(|&error| mean + error > limit).count() as f64 / count as f64,
            });
            let is_period = times
                .is_some_and(|times| !sites.iter().filter(|it| it.1 > 0.0).map(|it| times[it.0]).all_equal());
            let is_shown = !(is_period && all.withholds_period_errors);
            Region {
                name: name.clone(),
                sites: sites.len(),
                mean,
                standard_error: is_shown.then(|| variance.sqrt()),
                exceedance: exceedance.filter(|_| is_shown),
            }
        };
        self.0.iter().map(region).collect()
    }
}
