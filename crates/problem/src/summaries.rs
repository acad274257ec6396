//! What a request may ask to be said of each prediction.

use covariance::{Marginal, Model};
use serde::{Deserialize, Serialize};

/// The column with each new site's [scale](covariance::Scale), if the model has one.
pub const SCALE: &str = "scale";

/// What to say of each target besides its mean and its variance.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Summaries {
    /// For the columns `lower` and `upper`.
    pub interval: Option<CentralInterval>,
    /// For the column `exceedance`: the chance of a value above this.
    pub limit: Option<f64>,
}

/// An interval that leaves out the same chance on either side.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CentralInterval {
    /// Its upper end for a standard normal variable.
    pub half_width: f64,
    /// The variance of an error that is added to the target, on the scale where the model is Gaussian. A target's squared [`SCALE`] multiplies it.
    pub noise: f64,
}

/// A further column of a prediction: its name, and how it is worked out for a target with some [`SCALE`].
pub type Column = (&'static str, Box<dyn Fn(Marginal, f64) -> f64>);

impl Summaries {
    /// How many further columns a prediction by this model has.
    pub fn count(self, model: &Model) -> usize {
        self.columns(model).len() + usize::from(model.has_scale())
    }

    /// Those columns, but for the [`SCALE`].
    pub fn columns(self, model: &Model) -> Vec<Column> {
        let mut columns = Vec::<Column>::new();
        if let Some(CentralInterval { half_width, noise }) = self.interval {
            columns.push((
                "lower",
                Box::new(move |it, by| it.with_noise(noise * by * by).quantile(-half_width)),
            ));
            columns
                .push(("upper", Box::new(move |it, by| it.with_noise(noise * by * by).quantile(half_width))));
        }
        if let Some(limit) = self.limit {
            columns.push(("exceedance", Box::new(move |it, _| it.exceedance(limit))));
        }
        if model.transformation().is_some() {
            columns.push(("log_mean", Box::new(|it, _| it.location)));
            columns.push(("log_variance", Box::new(|it, _| it.spread)));
        }
        columns
    }
}
