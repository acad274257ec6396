//! A prediction reduced to one row for each region.

use covariance::Marginal;
use geometry::{Columns, TIME};
use itertools::Itertools;
use problem::regions::{Members, Regions};

use super::Prediction;

/// What has been predicted at the sites, in the value's own units.
#[derive(Clone, Copy)]
pub struct AtSites<'a> {
    /// One for each site.
    pub means: &'a [f64],
    /// Those of each site in turn.
    pub draws: &'a [f64],
    /// A limit, and each site's chance of exceeding it.
    pub limit: Option<(f64, &'a [f64])>,
    /// Whether a weighted mean of the sites is normal, as it is without a transformation.
    pub is_normal: bool,
    /// As in [`Prediction`].
    pub withholds_period_errors: bool,
}

impl AtSites<'_> {
    /// The result's columns by name, each with a number for each region. `mean` and `variance` come first.
    pub fn reduce(&self, regions: &Regions, sites: &Columns) -> Result<Vec<(String, Vec<f64>)>, String> {
        let (mut columns, times) = (Vec::<(String, Vec<f64>)>::new(), sites.0.get(TIME));
        for (number, members) in regions.members(sites)? {
            let weighed = || members.iter().filter(|member| member.1 > 0.0).map(|member| member.0);
            let is_period = times.is_some_and(|times| !weighed().map(|site| times[site]).all_equal());
            let mut row = self.row(&members, regions.percentile, is_period && self.withholds_period_errors);
            row.extend([("region", f64::from_bits(number)), ("sites", members.len() as f64)]);
            if columns.is_empty() {
                columns.extend(row.iter().map(|&(name, _)| (name.into(), Vec::new())));
            }
            columns.iter_mut().zip(row).for_each(|(column, (_, figure))| column.1.push(figure));
        }
        Ok(columns)
    }

    /// The figures of one region. If its errors `are_withheld`, they are not numbers.
    fn row(
        &self,
        members: &Members,
        percentile: Option<f64>,
        are_withheld: bool,
    ) -> Vec<(&'static str, f64)> {
        let shown = |error: f64| if are_withheld { f64::NAN } else { error };
        let variance =
            |errors: &[f64]| shown(errors.iter().map(|it| it * it).sum::<f64>() / errors.len() as f64);
        let (mean, errors) = self.sum(members.iter().copied(), self.means, |draw| draw);
        let mut row = vec![("mean", mean), ("variance", variance(&errors))];
        if let Some((limit, chances)) = self.limit {
            // A mean of lognormal values has no distribution in closed form.
            let exceedance = match self.is_normal {
                true => Marginal { location: mean, spread: variance(&errors), shift: None }.exceedance(limit),
                false => {
                    errors.iter().filter(|&error| mean + error > limit).count() as f64 / errors.len() as f64
                }
            };
            let is_above = |draw: f64| f64::from(draw > limit);
            let sites = self.sum(members.iter().map(|&(site, _)| (site, 1.0)), chances, is_above);
            let share = self.sum(members.iter().copied(), chances, is_above);
            row.push(("exceedance", shown(exceedance)));
            row.extend([("sites_above", sites.0), ("sites_above_error", variance(&sites.1).sqrt())]);
            row.extend([("share_above", share.0), ("share_above_error", variance(&share.1).sqrt())]);
        }
        if let Some(percent) = percentile {
            let drawn =
                Vec::from_iter((0..self.count()).map(|draw| self.quantile(members, draw, percent / 100.0)));
            let mean = drawn.iter().sum::<f64>() / drawn.len() as f64;
            let errors = Vec::from_iter(drawn.iter().map(|it| it - mean));
            // The errors are from an estimated mean, and that estimate is what is reported.
            let widening = (drawn.len() + 1) as f64 / (drawn.len() - 1) as f64;
            row.extend([("percentile", mean), ("percentile_error", (widening * variance(&errors)).sqrt())]);
        }
        row
    }

    /// How many draws each site has.
    fn count(&self) -> usize {
        self.draws.len() / self.means.len()
    }

    /// The expectation of a weighted sum of a `function` of the values, given what is `expected` of that at each site. With it
    /// comes how far each draw's sum is from that.
    fn sum(
        &self,
        members: impl Iterator<Item = (usize, f64)>,
        expected: &[f64],
        function: impl Fn(f64) -> f64,
    ) -> (f64, Vec<f64>) {
        let (mut sum, mut errors) = (0.0, vec![0.0; self.count()]);
        for (site, weight) in members {
            sum += weight * expected[site];
            let draws = errors.iter_mut().zip(&self.draws[site * self.count()..]);
            draws.for_each(|(error, &draw)| *error += weight * (function(draw) - expected[site]));
        }
        (sum, errors)
    }

    /// The least value of one draw that has at least this `share` of the weight at or below it.
    fn quantile(&self, members: &Members, draw: usize, share: f64) -> f64 {
        let weighed = members.iter().filter(|member| member.1 > 0.0);
        let values = weighed.map(|&(site, weight)| (self.draws[site * self.count() + draw], weight));
        // The weights are rounded, and ten of a tenth each must still reach 1.
        let (mut missing, mut last) = (share * (1.0 - members.len() as f64 * f64::EPSILON), f64::NAN);
        for (value, weight) in values.sorted_unstable_by(|a, b| a.0.total_cmp(&b.0)) {
            (missing, last) = (missing - weight, value);
            if missing <= 0.0 {
                break;
            }
        }
        last
    }
}

impl Prediction {
    /// The same with a row for each region of its `sites`, and no draws. It has the chances of exceeding any `limit`.
    pub fn over(mut self, regions: &Regions, sites: &Columns, limit: Option<f64>) -> Result<Self, String> {
        let column = |name: &str| self.further.iter().find(|it| it.0 == name).map(|it| &it.1[..]);
        let found = AtSites {
            means: &self.mean,
            draws: &self.draws,
            limit: limit.zip(column("exceedance")),
            is_normal: column("log_mean").is_none(),
            withholds_period_errors: self.withholds_period_errors,
        };
        let mut further = found.reduce(regions, sites)?;
        let [mean, variance] = [(); 2].map(|()| further.remove(0).1);
        self.warnings.extend(regions.warning(found.count()));
        Ok(Self { mean, variance, further, draws: Vec::new(), ..self })
    }
}
