//! Guessing which of a pair's details will come to be wanted, while the predictors are being chosen.
//!
//! Most pairs are first wanted for their smooth quad, as distant predictors of another block. Making all of a pair
//! later would generate its entries again. A guess changes what is kept, and no bit of it.

use geometry::{Level, SIBLINGS};

use crate::matrix::pair::{ALL, FIRST_ROW, Mask, SMOOTH};

/// What may be made of a pair. Each has those before it.
const STAGES: [Mask; 3] = [SMOOTH, FIRST_ROW, ALL];
const WHOLE: usize = STAGES.len() - 1;
/// With a smaller chance, each later stage costs more to make and keep than it is likely to save. The second two are
/// for the levels above the finest, where an expansion's first row costs little more than its first quad.
const LIKELY: [[f64; WHOLE]; 2] = [[0.3, 0.6], [0.2, 0.4]];
/// One pair in this many is never made ahead of need, so that it shows how much of it would have been wanted.
const SAMPLED: usize = 13;
/// Counts are halved when they reach this, so that they follow the data.
const MEMORY: u32 = 256;

/// For the finest level and for the others, and by the separation of the cells: how many pairs of the sample have come to each
/// of the [`STAGES`].
#[derive(Default)]
pub(super) struct Foresight([[[u32; STAGES.len()]; 32]; 2]);

impl Foresight {
    /// The quads to make of a pair that `has` some, and is asked for another `bit`.
    pub fn guess(
        &mut self,
        (nth, level): (usize, &Level),
        [a, b]: [usize; 2],
        has: Mask,
        bit: usize,
    ) -> Mask {
        let is_mixed = level.is_mixed(a) || level.is_mixed(b);
        let stage_of = |mask: Mask| STAGES.partition_point(|stage| mask & !stage != 0);
        // Two mixed blocks take nearly as long for their first rows as for all.
        let asked = stage_of(has | 1 << bit);
        let stage = if is_mixed && asked > 0 { WHOLE } else { asked };
        // Above the finest level, the smooth quads of mixed blocks are far cheaper than all.
        if is_mixed && nth > 0 {
            return STAGES[stage];
        }
        let counts = &mut self.0[nth.min(1)][((2.0 * level.separation(a, b)) as usize).min(31)];
        let together = if is_mixed { SIBLINGS } else { 1 };
        if (a / together + 5 * (b / together)).is_multiple_of(SAMPLED) {
            let first = if has == 0 { 0 } else { stage_of(has) + 1 };
            counts.iter_mut().take(stage + 1).skip(first).for_each(|count| *count += 1);
            if counts.iter().any(|&count| count >= MEMORY) {
                *counts = counts.map(|count| count / 2);
            }
            return STAGES[stage];
        }
        let is_likely = |later: usize| {
            f64::from(counts[later]) > LIKELY[nth.min(1)][later - 1] * f64::from(counts[stage])
        };
        STAGES[if is_likely(WHOLE) { WHOLE } else { stage.max(usize::from(!is_mixed && is_likely(1))) }]
    }
}
