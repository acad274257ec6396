//! Which set of whole sensors best explains the data, if each may have any shift. This is plain algebra on a few numbers.

use std::collections::{BTreeSet, HashSet};

use covariance::SmallFactor;
use itertools::{Itertools, iproduct};
use tile::rows::dot;

/// The search tries every neighbour of so many sets, the cheapest first. Up to seven sensors, that is every set.
const MOST_VISITS: usize = 128;
/// A shift is not determined, if the mean and the other shifts leave less than this share of its rough precision.
pub const UNDETERMINED: f64 = 1e-6;

/// A bit for each of up to 32 sensors.
pub type Set = u32;

/// What a round says of one whole sensor.
#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Whole {
    pub sensor: usize,
    /// The sum of `x` over its rows.
    pub sum: f64,
    /// About the variance of that sum, if the mean were known.
    pub rough: f64,
    /// The share of that variance that the mean is expected to leave.
    pub left: f64,
    /// What a fault must take off the quadratic form to be flagged. Nothing if its shift is to stay as it is.
    pub price: Option<f64>,
    /// That price is so many times the model's, since the sensors' levels vary more than it says, or less.
    pub misfit: f64,
    /// What has been taken off its values.
    pub shift: f64,
}

impl Whole {
    /// The same if the levels varied only so many times as much as the model says. This never raises its price.
    pub fn excused_by(&self, misfit: f64) -> Self {
        let misfit = self.misfit.min(misfit.max(1.0));
        Self { price: self.price.map(|price| price * misfit / self.misfit), misfit, ..*self }
    }
}

/// Sensors whose sums have known covariances.
pub struct Subsets<'a> {
    pub wholes: Vec<&'a Whole>,
    pub covariances: Vec<Vec<f64>>,
}

/// The best shifts for one set.
pub struct Explanation {
    pub set: Set,
    /// What they add to the quadratic form, with the price of each.
    pub cost: f64,
    /// For each sensor, what they add to its present shift.
    pub changes: Vec<f64>,
    /// Of the covariances within the set.
    factor: SmallFactor,
}

pub fn members(set: Set) -> impl Iterator<Item = usize> + Clone {
    (0..Set::BITS as usize).filter(move |nth| set >> nth & 1 == 1)
}

impl Subsets<'_> {
    /// Those that have a shift now.
    pub fn present(&self) -> Set {
        self.wholes.iter().positions(|it| it.shift != 0.0).map(|nth| 1 << nth).sum()
    }

    /// Nothing if the data cannot tell those shifts apart. All is relative to the present shifts, so a gross one costs no digits.
    pub fn explain(&self, set: Set) -> Option<Explanation> {
        let own = members(set).collect_vec();
        let factor = SmallFactor::new(own.len(), own.len(), |r, c| self.covariances[own[r]][own[c]])?;
        let is_determined =
            |(nth, &it): (usize, &usize)| factor.row(nth)[nth].powi(2) > UNDETERMINED * self.wholes[it].rough;
        own.iter().enumerate().all(is_determined).then_some(())?;
        let mut changes = self.wholes.iter().map(|it| -it.shift).collect_vec();
        own.iter().for_each(|&it| changes[it] = 0.0);
        let sum = |nth: usize| self.wholes[nth].sum - dot(&self.covariances[nth], &changes);
        let undone = members(self.present() & !set).map(|it| -changes[it] * (self.wholes[it].sum + sum(it)));
        let prices = own.iter().map(|&it| self.wholes[it].price).sum::<Option<f64>>()?;
        let whitened = factor.forward(own.iter().map(|&it| sum(it)).collect());
        let cost = undone.sum::<f64>() - dot(&whitened, &whitened) + prices;
        own.iter().zip(factor.backward(whitened)).for_each(|(&it, change)| changes[it] = change);
        cost.is_finite().then_some(Explanation { set, cost, changes, factor })
    }

    /// The sets that a search finds from the present one and from none, the cheapest first. A step adds, drops or swaps a sensor.
    pub fn ranked(&self) -> Vec<(Set, f64)> {
        let bits = || (0..self.wholes.len()).map(|nth| 1 << nth).chain([0]);
        let (mut seen, mut visited, mut all) = (HashSet::new(), BTreeSet::new(), Vec::<(Set, f64)>::new());
        let mut next = vec![self.present(), 0];
        for _ in 0..=MOST_VISITS {
            geometry::checkpoint();
            let new = next.into_iter().filter(|&set| seen.insert(set));
            all.extend(new.filter_map(|set| Some((set, self.explain(set)?.cost))));
            let open = all.iter().filter(|it| !visited.contains(&it.0));
            let Some(&(set, _)) = open.min_by(|a, b| a.1.total_cmp(&b.1)) else { break };
            visited.insert(set);
            next = iproduct!(bits(), bits())
                .map(|(dropped, added): (Set, Set)| set & !dropped | added)
                .collect();
        }
        all.sort_by(|a, b| a.1.total_cmp(&b.1));
        all
    }
}

impl Explanation {
    /// About what a shift of one `further` sensor would take off the quadratic form. Its sum has these `covariances` with the others'.
    pub fn gain(&self, further: &Whole, covariances: &[f64]) -> f64 {
        let shared = self.factor.forward(members(self.set).map(|it| covariances[it]).collect());
        let variance = further.rough * further.left;
        // Its own variance is only roughly known, so the difference is not taken at its word.
        (further.sum - dot(covariances, &self.changes)).powi(2)
            / (variance - dot(&shared, &shared)).max(variance / 64.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first has a fault of 20, and the mean ties it to the others, which have been shifted in its place.
    #[test]
    fn one_fault_replaces_its_two_echoes() {
        let covariances = vec![vec![1.0, -0.68, -0.68], vec![-0.68, 1.0, 0.0], vec![-0.68, 0.0, 1.0]];
        let shifts = [0.0, -13.6, -13.6];
        let whole = |sensor: usize| Whole {
            sensor,
            sum: 20.0 * covariances[sensor][0] - dot(&covariances[sensor], &shifts),
            rough: 1.0,
            left: 1.0,
            price: Some(36.0),
            misfit: 1.0,
            shift: shifts[sensor],
        };
        let wholes = [0, 1, 2].map(whole);
        let subsets = Subsets { wholes: wholes.iter().collect(), covariances };
        let best = subsets.explain(subsets.ranked()[0].0).unwrap();
        assert_eq!(best.set, 0b001);
        assert!(best.changes.iter().zip([20.0, 13.6, 13.6]).all(|(a, b)| (a - b).abs() < 1e-9));
    }
}
