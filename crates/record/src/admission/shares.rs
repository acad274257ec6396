//! Dividing an evaluation's work between the members of its gang, by their speeds.

use super::Queue;
use super::gang::footprint;
use crate::record::Demand;

/// Members whose speeds are all within this factor get equal shares. Smaller differences are mostly noise.
const ALIKE: f64 = 1.2;
/// New shares are worth their cost once a member has this many times the share that its rate calls for.
const OVERLOADED: f64 = 1.12;
/// No share is more than this many times the mean, as one heir must be able to take it over.
const LARGEST: f64 = 2.5;
/// A fit's first points measure its members, so they are divided afresh.
const MEASURING: u64 = 3;
/// The mean share.
const MEAN: f64 = 1_000.0;

/// Returns each member's share, or none if they are to be equal, and the bytes to set aside on each member. Those are
/// for the largest share, which is kept small enough for the least `room` that a member has.
pub fn divide(demand: &Demand, speeds: &[f64], room: u64) -> (Vec<u16>, u64) {
    let (even, largest) = (footprint(demand, speeds.len()), largest(demand, speeds.len(), room));
    let (slowest, fastest) =
        speeds.iter().fold((f64::MAX, 0.0_f64), |(a, b), &speed| (a.min(speed), b.max(speed)));
    if !demand.takes_shares || fastest < ALIKE * slowest || largest <= 1.0 {
        return (Vec::new(), even);
    }
    // The fastest count as slower than they are, until their shares fit.
    let mean_below = |cap: f64| speeds.iter().map(|speed| speed.min(cap)).sum::<f64>() / speeds.len() as f64;
    let caps = std::iter::successors(Some(fastest), |cap| Some(0.97 * cap));
    let cap = caps
        .take_while(|&cap| cap > slowest)
        .find(|&cap| cap <= largest * mean_below(cap))
        .unwrap_or(slowest);
    let mean = mean_below(cap);
    let shares = speeds.iter().map(|speed| (MEAN * speed.min(cap) / mean).ceil() as u16).collect();
    (shares, bytes(demand, speeds.len(), cap / mean))
}

/// The same for a fit that is back on its last gang, if it keeps its last shares. Other shares would give the members other
/// sites. So it does, unless they no longer fit, or the `fresh` ones are by measured rates and show a member [`OVERLOADED`].
pub fn keep(demand: &Demand, queue: &Queue, fresh: Option<&Vec<u16>>, room: u64) -> Option<(Vec<u16>, u64)> {
    let width = queue.last_gang.len();
    let over_mean = |shares: &[u16]| {
        let mean = shares.iter().map(|&share| f64::from(share)).sum::<f64>() / width as f64;
        Vec::from_iter((0..width).map(|nth| shares.get(nth).map_or(1.0, |&share| f64::from(share) / mean)))
    };
    let last = over_mean(&queue.last_shares);
    let overload = |fresh: &Vec<u16>| {
        last.iter().zip(over_mean(fresh)).map(|(last, fresh)| last / fresh).fold(0.0, f64::max)
    };
    let pays = fresh.is_some_and(|fresh| overload(fresh) > OVERLOADED);
    let most = last.iter().copied().fold(1.0, f64::max);
    let fits = most <= largest(demand, width, room).max(1.0);
    (demand.takes_shares && queue.ended() >= MEASURING && fits && !pays)
        .then(|| (queue.last_shares.clone(), bytes(demand, width, most)))
}

/// The bytes on a member that grow with its share, if that is the mean.
fn spread(demand: &Demand, width: usize) -> f64 {
    footprint(demand, width).saturating_sub(demand.bytes_per_node).max(1) as f64
}

/// The largest share that fits, over the mean. As in a roomy gang, a tenth of the `room` is left for small runs.
fn largest(demand: &Demand, width: usize, room: u64) -> f64 {
    ((room / 10 * 9).saturating_sub(demand.bytes_per_node) as f64 / spread(demand, width)).min(LARGEST)
}

/// On a member whose share is this many times the mean.
fn bytes(demand: &Demand, width: usize, share: f64) -> u64 {
    let even = footprint(demand, width);
    if share <= 1.0 { even } else { even.max(demand.bytes_per_node + (spread(demand, width) * share) as u64) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_with_a_fifth_too_much_gets_a_new_share_at_any_point() {
        let demand = Demand { bytes: 4_000, takes_shares: true, ..Demand::default() };
        for submitted in 10..20 {
            let queue = Queue { last_gang: vec![1, 2], submitted, unfinished: 1, ..Queue::default() };
            assert!(keep(&demand, &queue, Some(&vec![950, 1_050]), 10_000).is_some());
            assert!(keep(&demand, &queue, Some(&vec![830, 1_170]), 10_000).is_none());
        }
    }

    #[test]
    fn shares_follow_speeds_as_far_as_memory_allows() {
        let demand = Demand { bytes: 4_000, bytes_per_node: 100, takes_shares: true, ..Demand::default() };
        let (even, speeds) = (footprint(&demand, 4), [1.0, 1.0, 2.0, 4.0]);
        assert_eq!(divide(&demand, &speeds, 10_000), (vec![500, 500, 1_000, 2_000], 2 * even - 100));
        let (shares, bytes) = divide(&demand, &speeds, 2_000);
        assert!(shares[0] < shares[3] && shares[3] < 1_400 && (even..=1_800).contains(&bytes));
        assert_eq!(divide(&demand, &speeds, even), (vec![], even));
        assert_eq!(divide(&demand, &[1.0, 1.1, 1.0, 0.95], 10_000), (vec![], even));
        assert_eq!(divide(&Demand { takes_shares: false, ..demand }, &speeds, 10_000), (vec![], even));
    }
}
