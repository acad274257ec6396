//! Coarse grids of models, from which a survey climbs.
//!
//! Each varies a few parameters of a base model over all that the data could show, and keeps the others.

use covariance::{Model, Role};
use itertools::{Itertools, iproduct};
use libm::{log, pow};

use super::Freedom;
use crate::scales::{Gaps, Scales};

/// One range is at most this many times the one before, unless that would take more than so many.
const RUNGS: (f64, f64) = (2.5, 16.0);
/// The values of a shape, as shares of its interval. They give a Matérn a smoothness of 0.2, 0.9 and 6.
pub(super) const SHAPES: [f64; 3] = [0.25, 0.55, 0.9];
/// And one that is next to the end of its interval.
const SMOOTHEST: f64 = 0.99;
/// The nugget of a field that has next to none, as a share of its variance.
const NOISELESS: f64 = 1e-3;
/// A field's variance and the nugget, in units of the values' mean square.
const SPLITS: [(f64, f64); 6] =
    [(0.02, 0.98), (0.15, 0.85), (0.5, 0.5), (0.95, 0.05), (1.0, NOISELESS), (10.0, 1e-4)];
/// The shares of the nugget that one of two fields takes over, and the shares of the mean square that it adds instead.
const SECOND_SPLITS: ([f64; 3], [f64; 3]) = ([0.05, 0.5, 0.95], [0.02, 0.2, 1.0]);

/// Models that differ in one parameter from each rung to the next, such as a range. Each rung has a few to choose from,
/// the faintest field first.
pub type Ladder = Vec<Vec<Model>>;

/// From half the least gap to twice the extent, in even steps of the logarithm.
pub(super) fn rungs(gaps: Gaps, extent: f64) -> Vec<f64> {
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
pub fn smoothest(base: Model, space: &dyn Freedom) -> Option<Model> {
    let (smooth, range) = (space.holding(&shaped(base, "", SMOOTHEST)), |it| reaching(it, "", 1.0).range());
    let is_smoother = range(smooth) < range(base);
    is_smoother.then(|| smooth.with("range", base.range() * range(smooth) / range(base)))
}

/// The model whose first field has taken over the nugget, with a middling shape and reaching as far. Nothing if it has next to
/// no nugget as it is, or must keep it.
pub fn noiseless(base: Model, space: &dyn Freedom) -> Option<Model> {
    let (sill, range) = (base.variance() + base.nugget(), |it| reaching(it, "", 1.0).range());
    let quiet = shaped(base, "", SHAPES[1]).with("variance", sill).with("nugget", NOISELESS * sill);
    let quiet = space.holding(&quiet);
    (quiet.nugget() < base.nugget()).then(|| quiet.with("range", base.range() * range(quiet) / range(base)))
}

/// For each field and each of a few shapes, a ladder of its ranges with a choice of variances.
pub fn fields(base: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
    let (total, nugget) = (scales.mean_square * space.stretch(&base), base.nugget());
    let has_two = base.fields().count() > 1;
    let (suffixes, splits) = if has_two {
        let taken = SECOND_SPLITS.0.map(|share| (share * nugget, (1.0 - share) * nugget));
        let added = SECOND_SPLITS.1.map(|share| (share * total, nugget));
        (vec!["", "2"], [taken, added].concat().into_iter().filter(|it| it.0 > 0.0).collect_vec())
    } else {
        (vec![""], SPLITS.map(|(variance, nugget)| (variance * total, nugget * total)).to_vec())
    };
    let ladder = |(suffix, shape): (&str, f64)| {
        let rung = |distance| {
            let model = reaching(space.holding(&shaped(base, suffix, shape)), suffix, distance);
            let split = |&(own, nugget)| {
                let model = model.with(&format!("variance{suffix}"), own);
                // A second field takes its share of the first nugget. One field is tried beside equal nuggets.
                if has_two { model.with("nugget", nugget) } else { model.with_every_nugget(nugget) }
            };
            splits.iter().map(split).collect()
        };
        rungs(scales.spacing, scales.diameter).into_iter().map(rung).collect()
    };
    iproduct!(suffixes, SHAPES).map(ladder).collect()
}

/// The model with every range in space times `factor`.
pub(super) fn stretched(model: Model, factor: f64) -> Model {
    let value = |(index, value)| if model.role(index) == Role::Range { factor * value } else { value };
    model.with_values(&model.values().iter().copied().enumerate().map(value).collect_vec())
}
