//! What is asked for.

use std::sync::Arc;

use covariance::{Extension, Local, Mean, Model, Role};
use geometry::{Columns, Dataset, Marks, TIME};
use serde::{Deserialize, Serialize};

use crate::regions::Regions;
use crate::summaries::Summaries;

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
    /// As a whole, in double-double. It is the last resort for a small matrix.
    DoubleDouble,
    /// One time after another, by a Kalman filter. It takes only the models of panels.
    Kalman,
    /// Likewise, but for many stations: by modes in time, and sparse regressions in space.
    Kronecker,
}

/// How the check multiplies by the covariance matrix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Product {
    /// By every entry, in time quadratic in the sites.
    EveryEntry,
    /// With distant blocks interpolated, in linear time. Their proved error goes into the bound.
    FarField,
}

/// What is predicted at.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Places {
    /// The new sites that the request lists, if any.
    #[default]
    Listed,
    /// The rows of another dataset. Each node supplies them to its own attempt.
    Stored {
        /// The caller's name for it.
        dataset: u64,
        /// Its rows.
        rows: usize,
    },
    /// Each row of the data, from all the others.
    LeftOut,
    /// Each row of the data, from the rows at other sites.
    SitesLeftOut,
}

impl Places {
    /// Whether the targets are the data's own measurements.
    pub fn are_left_out(self) -> bool {
        matches!(self, Self::LeftOut | Self::SitesLeftOut)
    }
}

/// Joint draws of the field at the new sites, given the data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draws {
    /// How many, which may be none.
    pub count: usize,
    /// The same seed gives the same draws.
    pub seed: u64,
}

/// One evaluation, as submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    /// Where to evaluate the likelihood.
    pub model: Model,
    /// The columns with known noise and with replicates, and the centre.
    pub marks: Marks,
    /// Whether the user has said that the model is to have no random effects.
    pub forgoes_effects: bool,
    /// Which precisions may be used.
    pub precision: Mode,
    /// What to try first; chosen automatically if not given. All double is always by Cholesky.
    pub method: Option<Method>,
    /// The multiscale method's product; the cheaper if not given. The whole factor's is always by every entry.
    pub product: Option<Product>,
    /// Sites in a tile; chosen automatically if not given.
    pub tile: Option<usize>,
    /// Whether to record a timeline.
    pub trace: bool,
    /// The mean, whose coefficients are profiled out.
    pub mean: Mean,
    /// Whether the likelihood is the restricted one (REML).
    pub restricted: bool,
    /// New sites to predict at: up to `MAX_NEW_SITES`.
    pub predict: Option<Arc<Columns>>,
    /// Whether a prediction is wanted without the log-likelihood.
    pub map_only: bool,
    /// Whether to predict elsewhere instead.
    pub places: Places,
    /// What to draw at the new sites.
    pub draws: Draws,
    /// What else to say of each prediction.
    pub summaries: Summaries,
    /// If rows are left out singly: flags those that are this many standard errors off, and predicts from the others.
    pub screen: Option<f64>,
    /// If given, the prediction has a row for each of these, and not for each new site.
    pub regions: Option<Regions>,
    /// The parameters to differentiate by, as places in the model.
    pub gradient: Vec<usize>,
}

impl Request {
    /// The likelihood with a zero mean, and every choice left to Cholla.
    pub fn at(model: Model) -> Self {
        let (precision, mean) = Default::default();
        Self {
            model,
            marks: Marks::default(),
            forgoes_effects: false,
            map_only: false,
            precision,
            method: None,
            product: None,
            tile: None,
            trace: false,
            mean,
            restricted: false,
            predict: None,
            places: Places::Listed,
            draws: Draws::default(),
            summaries: Summaries::default(),
            screen: None,
            regions: None,
            gradient: Vec::new(),
        }
    }

    /// Whether the rows of its matrix differ in their noise, by a known part or by their nuggets.
    pub fn has_unequal_noise(&self) -> bool {
        self.marks.noise.is_some() || self.model.metric().nuggets > 1
    }

    /// The parameters of the gradient whose derivatives must be generated. That by the nugget is the identity, and that
    /// by the variance follows from the matrix itself, unless the matrix has further terms, or is all but the nugget.
    /// With unequal noise each nugget's is generated too, since the wavelet basis is then not orthogonal. An attempt adds the
    /// [noise itself](crate::setup::Setup::derivatives).
    pub fn generated(&self) -> impl Iterator<Item = usize> {
        /// Taking the nugget off the matrix leaves fewer than eight digits of a field with less than this share of it.
        const FAINT: f64 = 1e-8;
        let is_faint = self.model.variance() < FAINT * self.model.nugget();
        self.gradient.iter().copied().filter(move |&index| match self.model.role(index) {
            Role::Effect => self.model.kind_of(index).is_some() && !self.model.is_of_panels(),
            Role::Nugget => self.has_unequal_noise(),
            Role::Variance => self.model.has(Extension::Nested) || is_faint,
            Role::Scale(_) => self.marks.noise.is_some(),
            Role::Shift => false,
            _ => true,
        })
    }

    /// Whether the gradient is by a shift, so that the [slopes](covariance::Vector::Slope) are among the data's vectors.
    pub fn needs_slopes(&self) -> bool {
        self.gradient.iter().any(|&index| self.model.role(index) == Role::Shift)
    }

    /// The columns that new sites must have, to go with this dataset.
    pub fn columns_of_new_sites(&self, dataset: &Dataset) -> Vec<String> {
        let time = self.model.has_time().then(|| TIME.into());
        let beside = time.into_iter().chain(self.marks.replicate.clone()).collect();
        [
            dataset.axes(),
            beside,
            self.mean.covariates.clone(),
            self.marks.slopes.clone(),
            self.marks.scale.iter().filter(|term| !Local::is_named(term)).cloned().collect(),
            self.regions.iter().flat_map(Regions::columns).cloned().collect(),
        ]
        .concat()
    }

    /// Whether its predictions, if any, are only means and variances at a few listed sites.
    pub fn predicts_little(&self) -> bool {
        self.places == Places::Listed && self.draws.count == 0
    }

    /// How many predictions are asked for, if the data has `n` sites.
    pub fn targets(&self, n: usize) -> usize {
        match self.places {
            Places::Listed => self.predict.as_ref().map_or(0, |columns| columns.rows()),
            Places::Stored { rows, .. } => rows,
            Places::LeftOut | Places::SitesLeftOut => n,
        }
    }
}
