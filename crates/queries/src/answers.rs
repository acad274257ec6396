//! The answers of a method that works out every query itself, as the numbers of a tile.

use serde::{Deserialize, Serialize};
use tile::{Cast, Dense};

use super::{Gradient, Prediction};

/// All that a request may ask for beside its log-likelihood and its coefficients.
#[derive(Serialize, Deserialize)]
pub struct Answers {
    /// By the parameters that were asked for, which may be none.
    pub gradient: Gradient,
    /// On the scale where the model is Gaussian.
    pub prediction: Option<Prediction>,
}

impl Answers {
    /// Their bytes, which are carried as if they were numbers.
    pub fn into_tile(self) -> Dense {
        const FITS: &str = "they are plain data";
        let bytes = postcard::experimental::serialized_size(&self).expect(FITS);
        let mut tile = Dense::carrying_zeros(bytes.div_ceil(size_of::<f64>()));
        postcard::to_slice(&self, bytemuck::cast_slice_mut(tile.carried_mut())).expect(FITS);
        tile
    }

    /// Nothing if the tile is damaged.
    pub fn of_tile(tile: &Cast) -> Option<Self> {
        postcard::from_bytes(bytemuck::cast_slice(tile.carried())).ok()
    }
}
