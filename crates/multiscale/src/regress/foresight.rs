//! Guessing whether a pair's details will come to be wanted, while the predictors are being chosen.
//!
//! Most pairs are first wanted for their smooth quad, as distant predictors of another block. Making all of a pair
//! later would generate its entries again. A guess changes what is kept, and no bit of it.

use geometry::{Level, SIBLINGS};

/// With a smaller chance, the details cost more to make and keep than they are likely to save. The second is
/// for the levels above the finest, where half of an expansion's cost is the same for one quad as for all.
const LIKELY: [f64; 2] = [0.6, 0.4];
/// One pair in this many is never made ahead of need, so that it shows whether it would have been wanted.
const SAMPLED: usize = 13;
/// Counts are halved when they reach this, so that they follow the data.
const MEMORY: u32 = 256;

/// For the finest level and for the others, and by the separation of the cells: how many pairs of the sample have been made, and
/// of how many the details were wanted.
#[derive(Default)]
pub(super) struct Foresight([[[u32; 2]; 32]; 2]);

impl Foresight {
    /// For a pair that is about to be made, for the first time or not.
    pub fn expects_details(
        &mut self,
        (nth, level): (usize, &Level),
        [a, b]: [usize; 2],
        is_new: bool,
        is_asked: bool,
    ) -> bool {
        let is_mixed = level.is_mixed(a) || level.is_mixed(b);
        // Above the finest level, the smooth quads of mixed blocks are far cheaper than all.
        if is_mixed && nth > 0 {
            return is_asked;
        }
        let [made, detailed] = &mut self.0[nth.min(1)][((2.0 * level.separation(a, b)) as usize).min(31)];
        let together = if is_mixed { SIBLINGS } else { 1 };
        if !(a / together + 5 * (b / together)).is_multiple_of(SAMPLED) {
            return is_asked || f64::from(*detailed) > LIKELY[nth.min(1)] * f64::from(*made);
        }
        (*made, *detailed) = (*made + u32::from(is_new), *detailed + u32::from(is_asked));
        if (*made).max(*detailed) >= MEMORY {
            (*made, *detailed) = (*made / 2, *detailed / 2);
        }
        is_asked
    }
}
