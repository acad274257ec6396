//! A *region* is a set of new sites, such as a town's cells, or one cell's days.

use std::collections::BTreeMap;

use geometry::Columns;
use serde::{Deserialize, Serialize};

/// Which columns of the new sites make the regions, and what is asked of each.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Regions {
    /// Sites that have the same number in this column are one region. Those with a negative one are in none.
    pub column: String,
    /// All are 1 unless given.
    pub weights: Option<String>,
    /// From 0 to 100.
    pub percentile: Option<f64>,
}

/// A region's sites, with weights that add up to 1.
pub type Members = Vec<(usize, f64)>;

impl Regions {
    /// Unless told otherwise, regions have this many draws if they can. A standard error is then good to 5%.
    const USUAL_DRAWS: usize = 200;
    /// They get no fewer than this unasked, however many sites they have.
    const FEWEST_DRAWS: usize = 10;
    /// The most numbers that one evaluation draws, which bounds its result's file to about a gigabyte.
    pub const MOST_DRAWN: usize = 50_000_000;
    /// Their result has at most this many columns besides the mean and the variance.
    pub const MOST_COLUMNS: usize = 9;

    /// How many draws they get unasked, if they have so many `sites` in all.
    pub fn draws_at(sites: usize) -> usize {
        (Self::MOST_DRAWN / sites).clamp(Self::FEWEST_DRAWS, Self::USUAL_DRAWS)
    }

    /// What to tell the user if there are fewer `draws` than usual.
    pub fn warning(&self, draws: usize) -> Option<String> {
        let percent = 100.0 / (2.0 * draws as f64).sqrt();
        let percentile = self.percentile.map_or(String::new(), |_| {
            format!("; another seed would move a percentile by about {:.0}% of its error", 2.0 * percent)
        });
        (draws < Self::USUAL_DRAWS).then(|| {
            format!("the standard errors are from {draws} draws, and so are good to about {percent:.0}%{percentile}")
        })
    }

    /// The names of its columns of the new sites.
    pub fn columns(&self) -> impl Iterator<Item = &String> {
        [&self.column].into_iter().chain(&self.weights)
    }

    /// Each region in the order of its number, whose bits are the key. Fails with what is wrong with its columns.
    pub fn members(&self, sites: &Columns) -> Result<BTreeMap<u64, Members>, String> {
        let read = |name: &String| sites.column(name).map_err(|why| why.to_string());
        let (numbers, weights) = (read(&self.column)?, self.weights.as_ref().map(read).transpose()?);
        let mut all = BTreeMap::<u64, Members>::new();
        for (site, number) in numbers.iter().enumerate().filter(|(_, number)| **number >= 0.0) {
            let weight = weights.map_or(1.0, |weights| weights[site]);
            if weight < 0.0 {
                return Err(format!("row {}: the weight is {weight:?}, but must be 0 or more", site + 1));
            }
            all.entry(number.abs().to_bits()).or_default().push((site, weight));
        }
        for (&number, members) in &mut all {
            let total: f64 = members.iter().map(|&(_, weight)| weight).sum();
            if total == 0.0 {
                return Err(format!("region {} is empty, as all its weights are 0", f64::from_bits(number)));
            }
            members.iter_mut().for_each(|(_, weight)| *weight /= total);
        }
        if all.is_empty() { Err("no new site is in a region".into()) } else { Ok(all) }
    }
}
