//! Which of a model's parameters are the variances of [random effects](crate::effects).

use super::Model;
use crate::{BLOCKS, EFFECT_VARIANCE, slope_named};

impl Model {
    /// How many slopes a model has, if it has the parameters with these names.
    pub fn slopes_among<'a>(names: impl IntoIterator<Item = &'a str>) -> usize {
        names.into_iter().filter_map(slope_named).max().map_or(0, |last| last + 1)
    }

    /// The block of effects whose variance is the parameter at `index`, if there is one.
    pub fn block_of(&self, index: usize) -> Option<usize> {
        let name = self.parameters().nth(index)?.name;
        slope_named(name).map(|slope| 1 + slope).or((name == EFFECT_VARIANCE.name).then_some(0))
    }

    /// The variance of each block of effects. Those that it lacks have zero.
    pub fn block_variances(&self) -> [f64; BLOCKS] {
        let mut all = [0.0; BLOCKS];
        for (index, &value) in self.values().iter().enumerate() {
            self.block_of(index).inspect(|&block| all[block] = value);
        }
        all
    }
}
