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

/// An unchecked likelihood by such a method, on which a fit finds its start.
pub struct Rough {
    /// With any Jacobian.
    pub loglik: f64,
    /// `v' inv(Sigma) v`.
    pub quadratic: f64,
    /// It has no bound.
    pub gradient: Gradient,
}

impl Rough {
    /// As if each row stood for so many. Nothing unless all is finite.
    pub fn times(mut self, weight: f64) -> Option<Self> {
        let Gradient { of_logdet, of_quadratic, information, .. } = &mut self.gradient;
        let entries = information.iter_mut().chain([of_logdet, of_quadratic]).flatten();
        entries.chain([&mut self.loglik, &mut self.quadratic]).for_each(|entry| *entry *= weight);
        (self.loglik.is_finite() && self.gradient.is_finite()).then_some(self)
    }
}
