//! What the faults of one sensor add up to in each of its rows.

use std::ops::Range;

use itertools::Itertools;

use super::stretches::median;

/// So many of a sensor's longest runs of one shift may turn out to be its sound rows.
const RUNS: usize = 8;
/// What the logarithm of a fault's length costs. At the usual limit, it takes three standard errors to prefer one of ten times the rows.
const OF_LENGTH: f64 = 0.11;

/// The faults that a row is in.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Shifted {
    pub longest: usize,
    largest: f64,
    total: f64,
}

impl Shifted {
    /// At each of so many `places`.
    pub fn by<'a>(faults: impl Iterator<Item = &'a (Range<usize>, f64)>, places: usize) -> Vec<Self> {
        let mut all = vec![Self::default(); places];
        for (places, shift) in faults {
            all[places.clone()].iter_mut().for_each(|it| *it = it.and(places.len(), *shift));
        }
        all
    }

    fn and(self, length: usize, shift: f64) -> Self {
        Self {
            longest: self.longest.max(length),
            largest: self.largest.max(shift.abs()),
            total: self.total + shift,
        }
    }

    pub fn exceeds(&self, size: f64) -> bool {
        self.total.abs() > size
    }

    /// A stretch may take in sound rows, whose shift another fault gives back. Those are not faulty.
    pub fn is_faulty(&self) -> bool {
        self.exceeds(self.largest / 2.0)
    }
}

/// The median shift of a sensor's `rows`.
pub fn of_most(rows: &[Shifted]) -> f64 {
    median(rows.iter().map(|row| row.total).collect()).expect("a sensor has a row")
}

/// A fault for each run of faulty `rows` with one shift. They begin at this `place`.
pub fn faulty_runs(rows: &[Shifted], mut place: usize) -> impl Iterator<Item = (Range<usize>, f64)> {
    rows.chunk_by(|a, b| a == b).filter_map(move |run| {
        place += run.len();
        run[0].is_faulty().then(|| (place - run.len()..place, run[0].total))
    })
}

/// The shift of a whole sensor that makes some of its shifted `rows` the sound ones, if that explains it best.
///
/// A step in a series does not show which side is wrong. The sensor's level does: it suggests the shift `wanted`. Each choice costs
/// the square of how far it is from that, in units of the shift that is `on_limit`, and more the more rows it calls faulty.
pub fn for_other_side(rows: &[Shifted], [wanted, on_limit]: [f64; 2]) -> Option<f64> {
    let cost = |shift: f64| {
        let faulty = rows.iter().filter(|row| row.and(rows.len(), shift).is_faulty()).count();
        OF_LENGTH * libm::log(faulty.max(1) as f64 / rows.len() as f64)
            + ((shift - wanted) / on_limit).powi(2)
    };
    let runs = rows.chunk_by(|a, b| a == b).filter(|run| run.len() > 1 && run[0].is_faulty());
    let choices =
        runs.k_largest_by_key(RUNS, |run| run.len()).map(|run| (-run[0].total, cost(-run[0].total)));
    let (shift, least) = choices.min_by(|a, b| a.1.total_cmp(&b.1))?;
    (least < cost(0.0).min(1.0)).then_some(shift)
}
