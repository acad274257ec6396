//! The scales of a dataset, from which a search takes its start and bounds.

use std::collections::HashMap;

use covariance::Design;
use geometry::{Dataset, MarkedSites, Sites};

use crate::api::Optimize;

/// How many sites have their nearest neighbour sought.
const SAMPLED: usize = 101;
/// A second field's variance is sought within this factor of the values' mean square.
const VARIANCES: f64 = 1e8;

#[derive(Clone, Debug)]
pub struct Scales {
    pub sites: usize,
    /// Whether the sites have two Euclidean coordinates.
    pub is_planar: bool,
    /// Zero if all rows are at one site.
    pub diameter: f64,
    /// The median distance to the nearest other site.
    pub spacing: f64,
    /// The same two for the times, if the model has any.
    pub duration: f64,
    pub time_step: f64,
    /// Of the values, less their mean by ordinary least squares if the model has one.
    pub mean: f64,
    pub mean_square: f64,
}

impl Scales {
    pub fn of(dataset: &MarkedSites, design: &Design) -> Self {
        let (values, sites) = (&design.vectors()[0], dataset.sites().len() as f64);
        let times =
            Sites::from_points(dataset.times().unwrap_or(&[0.0]).iter().map(|&time| [time, 0.0, 0.0]));
        Self {
            sites: values.len(),
            is_planar: dataset.sites().points().all(|site| site[2] == 0.0),
            duration: times.diameter(),
            time_step: spacing(&times).unwrap_or(1.0),
            diameter: dataset.sites().diameter(),
            spacing: spacing(dataset.sites()).unwrap_or(1.0),
            mean: values.iter().sum::<f64>() / sites,
            mean_square: values.iter().map(|value| value * value).sum::<f64>() / sites,
        }
    }

    /// The least variance of a field that is worth telling from zero.
    pub fn least_variance(&self) -> f64 {
        self.mean_square / VARIANCES
    }

    /// The greatest variance that a second field is given.
    pub fn greatest_variance(&self) -> f64 {
        self.mean_square * VARIANCES
    }

    /// At a shorter range, most sites are uncorrelated with all others.
    pub fn least_range(&self) -> f64 {
        self.spacing / 10.0
    }

    /// A model without an intercept can only explain an offset by a huge variance and range.
    pub fn warning(&self) -> Option<String> {
        (self.mean * self.mean > 0.8 * self.mean_square).then(|| {
            format!(
                "the values have mean {:.4}, but the model has no intercept; add one, or subtract it first",
                self.mean
            )
        })
    }
}

/// Rows that agree exactly are ever likelier as the nugget shrinks, unless other rows at one site differ.
pub fn unbounded(dataset: &Dataset, options: &Optimize) -> Option<String> {
    if options.noise.is_some() {
        return None;
    }
    let mut first = HashMap::new();
    let mut rows = dataset.sites().points().zip(dataset.values());
    let all_agree = rows.all(|(site, value)| *first.entry(site.map(f64::to_bits)).or_insert(value) == value);
    let repeats = dataset.len() - first.len();
    (all_agree && repeats > 0 && options.fixed.get("nugget").is_none()).then(|| {
        format!(
            "the site and the value of an earlier row recur in {repeats} of the rows, so the likelihood grows \
             without limit as the nugget falls, and the search is slow; drop the repeats, or fix the nugget"
        )
    })
}

fn spacing(sites: &Sites) -> Option<f64> {
    let nearest = |from: [f64; 3]| {
        geometry::checkpoint();
        let squared = |site: [f64; 3]| (0..3).map(|a| (site[a] - from[a]) * (site[a] - from[a])).sum();
        sites.points().map(squared).filter(|&squared: &f64| squared > 0.0).reduce(f64::min)
    };
    let sample = sites.points().step_by(sites.len().div_ceil(SAMPLED).max(1));
    let mut gaps: Vec<_> = sample.filter_map(nearest).collect();
    gaps.sort_by(f64::total_cmp);
    gaps.get(gaps.len() / 2).map(|squared| squared.sqrt())
}
