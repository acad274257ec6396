//! Coarse grids of models, from which a [survey](super::survey) climbs.
//!
//! Each varies a few parameters of a base model over all that the data could show, and keeps the others.

use std::f64::consts::PI;

use covariance::{Extension, Model, Role};
use itertools::{Itertools, iproduct};
use libm::{log, pow};

use crate::scales::{Gaps, Scales};
use crate::space::Space;

/// One range is at most this many times the one before, unless that would take more than so many.
const RUNGS: (f64, f64) = (2.5, 16.0);
/// The values of a shape, as shares of its interval. They give a Matérn a smoothness of 0.2, 0.9 and 6.
const SHAPES: [f64; 3] = [0.25, 0.55, 0.9];
/// And one that is next to the end of its interval.
const SMOOTHEST: f64 = 0.99;
/// A field's variance and the nugget, in units of the values' mean square.
const SPLITS: [(f64, f64); 6] =
    [(0.02, 0.98), (0.15, 0.85), (0.5, 0.5), (0.95, 0.05), (1.0, 1e-3), (10.0, 1e-4)];
/// The shares of the nugget that one of two fields takes over, and the shares of the mean square that it adds instead.
const SECOND_SPLITS: ([f64; 3], [f64; 3]) = ([0.05, 0.5, 0.95], [0.02, 0.2, 1.0]);
/// Each ratio, and how many angles are tried with it.
const RATIOS: [(f64, usize); 3] = [(0.4, 6), (0.12, 12), (0.03, 24)];
/// Below this ratio a peak has close neighbours. So many angles are then tried on either side, each a peak's width apart.
pub const NARROW: (f64, i32) = (0.05, 8);
/// Its like may then be at any angle. All are tried, a peak's width apart unless that would take more than so many.
const MOST_ANGLES: f64 = 360.0;

/// Models that differ in one parameter from each rung to the next, such as a range. Each rung has a few to choose from,
/// the faintest field first.
pub type Ladder = Vec<Vec<Model>>;

/// From half the least gap to twice the extent, in even steps of the logarithm.
fn rungs(gaps: Gaps, extent: f64) -> Vec<f64> {
    let (least, span) = (gaps.least / 2.0, (4.0 * extent / gaps.least).max(RUNGS.0));
    let steps = (log(span) / log(RUNGS.0)).ceil().min(RUNGS.1);
    (0..=steps as usize).map(|nth| least * pow(span, nth as f64 / steps)).collect()
}

/// The model in which the correlation of a field, named by its `suffix`, reaches about as far as `distance`.
pub fn reaching(model: Model, suffix: &str, distance: f64) -> Model {
    let field = model.fields().nth(suffix.len()).expect("it has that field");
    let smoothness = field.family().smoothness(field.shape());
    let range = distance / (2.0 * smoothness).max(1.0).sqrt();
    // A range is that along the angle, and the times keep theirs.
    model.with(&format!("range{suffix}"), range / model.metric().anisotropy.map_or(1.0, |it| it.ratio.sqrt()))
}

/// The model with the shapes of a field at this share of their intervals.
pub fn shaped(model: Model, suffix: &str, share: f64) -> Model {
    let value = |(index, &value): (usize, &f64)| match model.role(index) {
        Role::Shape(it) if model.field_of(index).0 == suffix.len() => {
            let [least, most] = [it.least, it.most].map(|end| it.transform.forward(end));
            it.transform.inverse(least + share * (most - least))
        }
        _ => value,
    };
    model.with_values(&model.values().iter().enumerate().map(value).collect_vec())
}

/// The model with its first field as smooth as may be and reaching as far, unless it is that already.
pub fn smoothest(base: Model, space: &Space) -> Option<Model> {
    let (smooth, range) = (space.holding(&shaped(base, "", SMOOTHEST)), |it| reaching(it, "", 1.0).range());
    let is_smoother = range(smooth) < range(base);
    is_smoother.then(|| smooth.with("range", base.range() * range(smooth) / range(base)))
}

/// For each field and each of a few shapes, a ladder of its ranges with a choice of variances.
pub fn fields(base: Model, space: &Space, scales: &Scales) -> Vec<Ladder> {
    let (total, nugget) = (scales.mean_square * space.stretch(&base), base.nugget());
    let (suffixes, splits) = if base.has(Extension::Nested) {
        let taken = SECOND_SPLITS.0.map(|share| (share * nugget, (1.0 - share) * nugget));
        let added = SECOND_SPLITS.1.map(|share| (share * total, nugget));
        (vec!["", "2"], [taken, added].concat().into_iter().filter(|it| it.0 > 0.0).collect_vec())
    } else {
        (vec![""], SPLITS.map(|(variance, nugget)| (variance * total, nugget * total)).to_vec())
    };
    let ladder = |(suffix, shape): (&str, f64)| {
        let rung = |distance| {
            let model = reaching(space.holding(&shaped(base, suffix, shape)), suffix, distance);
            let split = |&(own, nugget)| model.with(&format!("variance{suffix}"), own).with("nugget", nugget);
            splits.iter().map(split).collect()
        };
        rungs(scales.spacing, scales.diameter).into_iter().map(rung).collect()
    };
    iproduct!(suffixes, SHAPES).map(ladder).collect()
}

/// Two fields afresh, in either order: a ladder of the shorter range, with a choice of longer ones.
pub fn pairs(base: Model, space: &Space, scales: &Scales) -> Vec<Ladder> {
    if !base.has(Extension::Nested) {
        return Vec::new();
    }
    let (half, rungs) = (scales.mean_square / 2.0, rungs(scales.spacing, scales.diameter));
    let even = base.with("variance", half).with("variance2", half).with("nugget", half / 10.0);
    let ladder = |([short, long], shape): ([&str; 2], f64)| {
        let even = space.holding(&shaped(shaped(even, short, shape), long, shape));
        let rung = |nth: usize| {
            let pair = |&far: &f64| reaching(reaching(even, short, rungs[nth]), long, far);
            rungs[nth + 1..].iter().map(pair).collect()
        };
        (0..rungs.len() - 1).map(rung).collect()
    };
    [(["", "2"], SHAPES[1]), (["2", ""], SHAPES[2])].map(ladder).into()
}

/// For each of a few ratios, a ladder of angles with a choice of ranges; and a ladder of ranges in time.
pub fn metrics(base: Model, space: &Space, scales: &Scales) -> Vec<Ladder> {
    let mut ladders = Vec::new();
    if let Some(now) = base.metric().anisotropy {
        let ladder = |(ratio, angles): (f64, usize)| {
            let rung = |nth: usize| {
                let turned = base.with("ratio", ratio).with("angle", 180.0 * nth as f64 / angles as f64);
                let ratio = space.holding(&turned).metric().anisotropy.map_or(ratio, |it| it.ratio);
                // Each keeps one range: the longest, their mean, or the shortest.
                [0.0, 0.5, 1.0].map(|power| stretched(turned, pow(now.ratio / ratio, power))).into()
            };
            (0..angles).map(rung).collect()
        };
        if space.axis("ratio").or(space.axis("angle")).is_some() {
            ladders.extend(RATIOS.map(ladder));
        }
        if space.axis("angle").is_some() && now.ratio < NARROW.0 {
            let rung = |nth: i32| {
                let angle = (now.angle + (f64::from(nth) * now.ratio).to_degrees()).rem_euclid(180.0);
                let narrower = stretched(base, 2.0).with("ratio", now.ratio / 2.0);
                [base, narrower].map(|model| model.with("angle", angle)).into()
            };
            ladders.push((-NARROW.1..=NARROW.1).map(rung).collect());
        }
        // With two fields, a climb may never reach the top of what this finds.
        if space.axis("angle").is_some() && now.ratio < NARROW.0 && !base.has(Extension::Nested) {
            // No pair of sites is further apart than the diameter, so a longer range does not narrow the peak.
            let range = base.fields().next().expect("it has a field").range();
            let angles = (PI / (now.ratio * (range / scales.diameter).max(1.0))).ceil().min(MOST_ANGLES);
            let rung = |nth: u32| vec![base.with("angle", 180.0 * f64::from(nth) / angles)];
            ladders.push((0..angles as u32).map(rung).collect());
        }
    }
    if space.axis("time_range").is_some() {
        let rung = |lag| [1.0, 0.3, 3.0].map(|by| stretched(base, by).with("time_range", lag)).into();
        ladders.push(rungs(scales.time_step, scales.duration).into_iter().map(rung).collect());
    }
    ladders
}

/// The model with every range in space times `factor`.
fn stretched(model: Model, factor: f64) -> Model {
    let value = |(index, value)| if model.role(index) == Role::Range { factor * value } else { value };
    model.with_values(&model.values().iter().copied().enumerate().map(value).collect_vec())
}
