//! The starts and the bounds of a second field.

use api::{Error, Parameters};
use covariance::{Extension, Model, Parameter, Role, Search, Transform};

use super::seeds::{Ladder, SHAPES, reaching, rungs, shaped};
use super::{Component, Freedom};
use crate::scales::Scales;

pub struct Nested;

impl Component for Nested {
    fn is_in(&self, model: &Model) -> bool {
        model.has(Extension::Nested)
    }

    /// The fields start apart, the second with the longer range.
    fn start(&self, guess: Model, scales: &Scales, _: &Parameters) -> Result<Model, Error> {
        let (half, long) = (scales.mean_square / 2.0, scales.diameter / 5.0);
        let short = (2.0 * scales.spacing.median).clamp(long / 100.0, long / 4.0);
        Ok(guess.with("variance", half).with("range", short).with("variance2", half).with("range2", long))
    }

    fn search(&self, &Parameter { role, .. }: &Parameter, start: f64, scales: &Scales) -> Option<Search> {
        let (least, most) = (scales.least_variance(), scales.greatest_variance());
        (role == Role::Variance).then_some(Search { start, least, most, transform: Transform::Log })
    }

    fn meaning_of_bound(&self, &Parameter { role, .. }: &Parameter, _: bool) -> Option<&'static str> {
        (role == Role::Range).then_some(": one field may be enough")
    }

    /// Two fields afresh, in either order: a ladder of the shorter range, with a choice of longer ones.
    fn first_ladders(&self, base: Model, space: &dyn Freedom, scales: &Scales) -> Vec<Ladder> {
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
}
