//! What was asked for, and how carefully to try for it this time.

use std::sync::Arc;

use covariance::{Mean, Model};
use geometry::Columns;
use serde::{Deserialize, Serialize};

use crate::Tally;

/// Below this the whole factor is about as quick: the two were timed alike at 3,500 to 4,500 sites.
const FEWEST_FOR_MULTISCALE: usize = 6_000;

/// Which precisions an evaluation may use.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// The cheapest that keep the promise.
    #[default]
    Mixed,
    /// Double throughout.
    Double,
}

/// How the matrix is factored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    /// As a whole, by tiles.
    Cholesky,
    /// By sparse regressions in a wavelet basis, and by tiles only at the coarsest level.
    Multiscale,
}

/// One evaluation, as submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Where to evaluate the likelihood.
    pub model: Model,
    /// Which precisions may be used.
    pub precision: Mode,
    /// What to try first; chosen automatically if not given. All double and prediction are always by Cholesky.
    pub method: Option<Method>,
    /// Sites in a tile; chosen automatically if not given.
    pub tile: Option<usize>,
    /// Whether to record a timeline.
    pub trace: bool,
    /// The mean, whose coefficients are profiled out.
    pub mean: Mean,
    /// Whether the likelihood is the restricted one (REML).
    pub restricted: bool,
    /// New sites to predict at: up to [`MAX_NEW_SITES`](crate::MAX_NEW_SITES).
    pub predict: Option<Arc<Columns>>,
}

impl Request {
    /// The likelihood with a zero mean, and every choice left to Cholla.
    pub fn at(model: Model) -> Self {
        let (precision, mean) = Default::default();
        Self {
            model,
            precision,
            method: None,
            tile: None,
            trace: false,
            mean,
            restricted: false,
            predict: None,
        }
    }

    pub(crate) fn new_sites(&self) -> usize {
        self.predict.as_ref().map_or(0, |columns| columns.rows())
    }
}

/// Where an attempt's error budget comes from.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Care {
    /// From a pilot on a sample of the sites.
    Predicted,
    /// From the pilot, but for a log-likelihood that is known to be at least this far from zero.
    Informed(f64),
    /// From what the previous attempt measured.
    Budget(f64),
    /// There is none: all is in double.
    Double,
}

/// One try at a request. Every node of a gang builds the same graph from it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attempt {
    pub(crate) request: Request,
    pub(crate) method: Method,
    /// How many came before by this method.
    pub(crate) number: u32,
    pub(crate) care: Care,
    /// How many times the memory that such a factor usually takes to ask for.
    pub(crate) roominess: f64,
    /// What the earlier attempts cost.
    pub(crate) spent: Tally,
    /// Only tests choose these.
    #[serde(skip)]
    pub(crate) levels: Option<usize>,
}

impl Attempt {
    /// The first try, on `n` sites.
    pub fn first(request: Request, n: usize) -> Self {
        let care = match request.precision {
            Mode::Mixed => Care::Predicted,
            Mode::Double => Care::Double,
        };
        let method = match request.method {
            _ if care == Care::Double || request.predict.is_some() => Method::Cholesky,
            Some(method) => method,
            None if n >= FEWEST_FOR_MULTISCALE && request.tile.is_none() => Method::Multiscale,
            None => Method::Cholesky,
        };
        Self { request, method, number: 0, care, roominess: 1.0, spent: Tally::default(), levels: None }
    }

    /// Gives a small problem the levels of a large one, for the simulator. This does not travel between nodes.
    #[cfg(feature = "testing")]
    pub fn with_levels(self, levels: usize) -> Self {
        Self { levels: Some(levels), ..self }
    }

    /// How this try factors the matrix.
    pub fn method(&self) -> Method {
        self.method
    }

    /// What was asked for.
    pub fn request(&self) -> &Request {
        &self.request
    }
}
