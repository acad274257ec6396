//! Replicates are stacked along the third axis, out of each other's reach.
//!
//! Each replicate has a layer, which holds its data and every point within their reach. So the step from one layer to
//! the next depends on the data alone. A new site that is too early, late, high or low for its layer is independent of
//! all the data. It is set aside along the first axis, where it cannot come near another replicate.

use serde::{Deserialize, Serialize};
use tile::Twofold;

/// How some sites were stacked.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Stack {
    /// From one layer to the next.
    pub step: f64,
    /// Whether a site that was set aside may have been within reach of one that was not.
    pub is_torn: bool,
}

impl Stack {
    /// The replicate of a point of the data.
    #[inline]
    pub fn layer(stack: Option<Self>, point: &[f64; 3]) -> i64 {
        stack.map_or(0, |stack| (point[2] / stack.step).round() as i64)
    }

    /// Moves each point to its replicate. No point of the data is further than `data_size` from the origin.
    pub fn of(points: &mut [[Twofold; 4]], replicates: &[u32], data_size: f64, reach: f64) -> Self {
        let step = power_of_two_above(2.0 * data_size + 3.0 * reach);
        let widest = points.iter().map(|point| point[0].hi.abs()).fold(data_size, f64::max);
        let (edge, aside) = ((step - reach) / 2.0, power_of_two_above(2.0 * widest + reach));
        let (mut last_inside, mut first_outside) = (0.0_f64, f64::INFINITY);
        for (point, &replicate) in points.iter_mut().zip(replicates) {
            let height = point[2].hi.abs();
            if height <= edge {
                last_inside = last_inside.max(height);
                point[2] += f64::from(replicate) * step;
            } else {
                first_outside = first_outside.min(height);
                point[0] += f64::from(replicate + 1) * aside;
            }
        }
        Self { step, is_torn: first_outside - last_inside < reach }
    }
}

/// Its multiples are exact.
fn power_of_two_above(length: f64) -> f64 {
    libm::scalbn(1.0, libm::ilogb(length) + 1)
}
