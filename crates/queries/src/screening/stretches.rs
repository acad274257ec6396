//! About the variance that the model gives the sum of `x` over a stretch of one sensor's rows.
//!
//! That is a block of the inverse matrix, of which leave-one-out has only the diagonal. We take the correlations within the block
//! from the sensor's [modes](super::modes), each of which a Kalman smoother inverts (de Jong, 1989).

use std::array::from_fn;
use std::collections::VecDeque;
use std::ops::Range;

use itertools::{Itertools, iproduct, izip};

use super::modes::{Mode, Modes, TERMS, Terms};
use super::series::Link;

/// Every stretch of up to so many rows is tested.
pub const LONGEST: usize = 64;

fn dot(a: &Terms, b: &Terms) -> f64 {
    izip!(a, b).map(|(a, b)| a * b).sum()
}

pub fn median(mut all: Vec<f64>) -> Option<f64> {
    let middle = all.len() / 2;
    (!all.is_empty()).then(|| *all.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// The smoother of one mode, which goes through a sensor's rows from the last.
struct Smoother {
    /// For each row that is still to come: the precision of its forecast, its gain, and each term's decay until the next row.
    filtered: Vec<(f64, Terms, Terms)>,
    /// What the later rows tell of the terms.
    information: [Terms; TERMS],
    /// How each later row's entry of `x` responds to the terms, the nearest first.
    responses: VecDeque<Terms>,
}

impl Smoother {
    /// Runs the filter. Each row has its noise, and each but the last its link to the next, unless that is independent of it.
    fn new(mode: &Mode, noises: &[f64], links: &[Option<Link>]) -> Self {
        let mut doubt: [Terms; TERMS] = from_fn(|a| from_fn(|b| f64::from(a == b) * mode.variances[a]));
        let advance = |(noise, link): (&f64, &Option<Link>)| {
            let decay = link.map_or([0.0; TERMS], |link| mode.decay(link));
            let shared = doubt.map(|row| row.iter().sum::<f64>());
            let precision = (noise + shared.iter().sum::<f64>()).recip();
            for (a, b) in iproduct!(0..TERMS, 0..TERMS) {
                let fresh = f64::from(a == b) * mode.variances[a] * (1.0 - decay[a] * decay[a]);
                doubt[a][b] = decay[a] * decay[b] * (doubt[a][b] - shared[a] * shared[b] * precision) + fresh;
            }
            (precision, from_fn(|a| decay[a] * shared[a] * precision), decay)
        };
        Self {
            filtered: noises.iter().zip(links.iter().chain([&None])).map(advance).collect(),
            information: Default::default(),
            responses: VecDeque::new(),
        }
    }

    /// For each row, the sum of the inverse's entries among the rows up to it: the squared length of their indicator, once whitened.
    fn leading_sums(mut self) -> Vec<f64> {
        let (mut forecast, mut sum) = ([0.0; TERMS], 0.0);
        let after_row = |(precision, gain, decay): &(f64, Terms, Terms)| {
            let error = 1.0 - forecast.iter().sum::<f64>();
            forecast = from_fn(|a| decay[a] * forecast[a] + gain[a] * error);
            sum += precision * error * error;
            (sum, forecast)
        };
        let (mut sums, forecasts): (Vec<f64>, Vec<Terms>) = self.filtered.iter().map(after_row).unzip();
        // In the later rows the indicator is zero, so all of its forecast is an error.
        for (sum, forecast) in izip!(&mut sums, &forecasts).rev() {
            *sum += dot(forecast, &self.information.map(|row| dot(&row, forecast)));
            self.responses.clear();
            self.retreat(0.0, &mut [0.0]);
        }
        sums
    }

    /// Adds `weight` times the next row's `line` of the inverse, from its diagonal on.
    fn retreat(&mut self, weight: f64, line: &mut [f64]) {
        let (precision, gain, decay) = self.filtered.pop().expect("a row is left");
        let back = |later: &Terms| -> Terms {
            let taken = dot(&gain, later);
            from_fn(|a| decay[a] * later[a] - taken)
        };
        let pulled = self.information.map(|row| dot(&row, &gain));
        line[0] += weight * (precision + dot(&gain, &pulled));
        self.responses.truncate(LONGEST - 1);
        for (entry, response) in izip!(&mut line[1..], &mut self.responses) {
            *entry -= weight * dot(&gain, response);
            *response = back(response);
        }
        self.responses.push_front(back(&pulled).map(|it| precision - it));
        let half = self.information.map(|row| back(&row));
        self.information = from_fn(|a| back(&half.map(|row| row[a])).map(|it| precision + it));
    }
}

/// For each row of a sensor, the variance for all its rows up to that one, and for all from that one on.
pub fn of_ends(Modes { long, noises, links, .. }: &Modes) -> Vec<[f64; 2]> {
    let backwards = (noises.iter().rev().copied().collect_vec(), links.iter().rev().copied().collect_vec());
    let mut all = vec![[0.0; 2]; noises.len()];
    for mode in long {
        let [leading, trailing] = [(noises, links), (&backwards.0, &backwards.1)]
            .map(|(noises, links)| Smoother::new(mode, noises, links).leading_sums());
        for (both, up_to, from) in izip!(&mut all, leading, trailing.into_iter().rev()) {
            *both = [both[0] + mode.weight * up_to, both[1] + mode.weight * from];
        }
    }
    all
}

/// Gives `visit` each of a sensor's `own` places, with the variance of each stretch that begins there, from a length of 1 on. `precision`
/// gives the exact variance of `x` at a place.
pub fn each_start(
    own: Range<usize>,
    Modes { short: modes, noises, links, .. }: &Modes,
    precision: impl Fn(usize) -> f64,
    mut visit: impl FnMut(usize, &[f64]),
) {
    let mut smoothers = modes.iter().map(|mode| Smoother::new(mode, noises, links)).collect_vec();
    // Each later row's entries are scaled so that its diagonal one is exact.
    let (mut variances, mut scales) = ([0.0; LONGEST], [0.0; LONGEST]);
    for start in own.clone().rev() {
        let mut line = [0.0; LONGEST];
        izip!(&mut smoothers, modes).for_each(|(smoother, mode)| smoother.retreat(mode.weight, &mut line));
        variances.rotate_right(1);
        scales.rotate_right(1);
        (variances[0], scales[0]) = (precision(start), (precision(start) / line[0]).sqrt());
        let (count, mut added) = (LONGEST.min(own.end - start), precision(start));
        for later in 1..count {
            added += 2.0 * scales[0] * scales[later] * line[later];
            variances[later] += added;
        }
        visit(start, &variances[..count]);
    }
}
