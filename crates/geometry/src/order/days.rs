//! Cutting small cells between their times, if those are few and far apart, as the days of a satellite are.
//!
//! Four smooth variables say more of a cell that lies within one day than of one that straddles two. Cuts across the longest side
//! seldom part the days, since two days are only one step thick (`journal/decisions/space-and-time.md`).

use tile::PANEL;

use super::bisection::{Site, compare};
use crate::sites::{Bounds, Placing, squared_distance};

/// A cell with more different times than this is taken to have them at any moment.
const MOST_DAYS: usize = 12;
/// Days are parted only if the step between them is this share of the width that sixteen sites of one day have.
const LEAST_STEP: f64 = 0.4;
/// They are parted once the cell is at most this many times as wide as it is thick.
const FLATTEST: f64 = 3.0;

/// How a point of the order's chart shows its time.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(super) enum Clock {
    ThirdAxis,
    /// See [`Shell`](crate::sites::Shell).
    Radius,
}

impl Clock {
    /// Nothing if the sites have no times.
    pub fn of(placing: Placing) -> Option<Self> {
        placing.is_timed.then_some(if placing.shell.is_some() { Self::Radius } else { Self::ThirdAxis })
    }

    /// As a distance in the chart.
    fn time(self, site: &Site) -> f64 {
        match self {
            Self::ThirdAxis => site.point[2],
            // The radii of one day differ by their rounding.
            Self::Radius => f64::from(squared_distance(site.point, [0.0; 3]).sqrt() as f32),
        }
    }

    /// Puts the earliest sites of a `cell` before the `cut`, if its days are worth parting, and says whether it has. A day that
    /// must be divided is cut across the longest side.
    pub fn parts_days(self, cell: &mut [Site], cut: usize) -> bool {
        let mut days = Vec::new();
        for time in cell.iter().map(|site| self.time(site)) {
            if !days.contains(&time) {
                days.push(time);
            }
            if days.len() > MOST_DAYS {
                return false;
            }
        }
        let [thickness] = Bounds::of(days.iter().map(|&day| [day])).sides();
        let sides = Bounds::of(cell.iter().map(|site| site.point)).sides();
        let axes = 0..if matches!(self, Self::Radius) { 3 } else { 2 };
        let axis = axes.max_by(|&a, &b| sides[a].total_cmp(&sides[b])).expect("there are axes");
        let of_sixteen = sides[axis] * ((PANEL * days.len()) as f64 / cell.len() as f64).sqrt();
        let is_worth_it = FLATTEST * thickness > sides[axis]
            && thickness >= LEAST_STEP * of_sixteen * (days.len() - 1) as f64;
        if is_worth_it {
            let by_time = |a: &Site, b: &Site| self.time(a).total_cmp(&self.time(b));
            cell.select_nth_unstable_by(cut, |a, b| by_time(a, b).then_with(|| compare(a, b, axis)));
        }
        is_worth_it
    }
}
