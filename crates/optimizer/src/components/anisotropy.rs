//! The starts of a ratio and an angle.

use std::f64::consts::PI;

use covariance::{Extension, Model};
use libm::pow;

use super::seeds::{Ladder, stretched};
use super::{Component, Freedom, SpecialCase};
use crate::scales::Scales;

/// Each ratio, and how many angles are tried with it.
const RATIOS: [(f64, usize); 3] = [(0.4, 6), (0.12, 12), (0.03, 24)];
/// Below this ratio a peak has close neighbours. So many angles are then tried on either side, each a peak's width apart.
pub const NARROW: (f64, i32) = (0.05, 8);
/// Its like may then be at any angle. All are tried, a peak's width apart unless that would take more than so many.
const MOST_ANGLES: f64 = 360.0;

pub struct Anisotropy;

impl Component for Anisotropy {
    fn is_in(&self, model: &Model) -> bool {
        model.has(Extension::Anisotropic)
    }

    fn special_case(&self) -> Option<SpecialCase> {
        Some(SpecialCase { parameter: "ratio", value: 1.0, needs_all_rows: false, has_ladders: true })
    }

    /// For each of a few ratios, a ladder of angles with a choice of ranges.
    fn ladders(&self, base: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
        let mut ladders = Vec::new();
        let Some(now) = base.metric().anisotropy else { return ladders };
        let ladder = |(ratio, angles): (f64, usize)| {
            let rung = |nth: usize| {
                let turned = base.with("ratio", ratio).with("angle", 180.0 * nth as f64 / angles as f64);
                let ratio = space.holding(&turned).metric().anisotropy.map_or(ratio, |it| it.ratio);
                // Each keeps one range: the longest, their mean, or the shortest.
                [0.0, 0.5, 1.0].map(|power| stretched(turned, pow(now.ratio / ratio, power))).into()
            };
            (0..angles).map(rung).collect()
        };
        if space.is_free("ratio") || space.is_free("angle") {
            ladders.extend(RATIOS.map(ladder));
        }
        if space.is_free("angle") && now.ratio < NARROW.0 {
            let rung = |nth: i32| {
                let angle = (now.angle + (f64::from(nth) * now.ratio).to_degrees()).rem_euclid(180.0);
                let narrower = stretched(base, 2.0).with("ratio", now.ratio / 2.0);
                [base, narrower].map(|model| model.with("angle", angle)).into()
            };
            ladders.push((-NARROW.1..=NARROW.1).map(rung).collect());
        }
        // With two fields, a climb may never reach the top of what this finds.
        if space.is_free("angle") && now.ratio < NARROW.0 && !base.has(Extension::Nested) {
            // No pair of sites is further apart than the diameter, so a longer range does not narrow the peak.
            let range = base.fields().next().expect("it has a field").range();
            let angles = (PI / (now.ratio * (range / scales.diameter).max(1.0))).ceil().min(MOST_ANGLES);
            let rung = |nth: u32| vec![base.with("angle", 180.0 * f64::from(nth) / angles)];
            ladders.push((0..angles as u32).map(rung).collect());
        }
        ladders
    }
}
