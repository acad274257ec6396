//! The variances that one map keeps for later ones, and which attempts [look for them](crate::Reuse).

use problem::request::{Method, Mode, Places, Request};
use queries::{Coefficients, Prediction};
use serde::{Deserialize, Serialize};
use tile::{Intact, checksum_of};

use super::{Attempt, Experience, Verdict};

/// One node would keep an analyst waiting for too long with more sites than this.
const MOST_SITES: usize = 4_000_000;

/// A hash of all that some variances depend on, and of their owner.
pub type Name = [u8; 32];

/// What an attempt has to do with kept variances.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Keeping {
    #[default]
    Nothing,
    /// It looks for them.
    Seeks,
    /// Its answer brings them.
    Brings(Origin),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub name: Name,
    /// A checksum of the values that they were first made with.
    pub values: u64,
}

/// All of a map that does not depend on the values, on the scale where its model is Gaussian.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Variances {
    pub(crate) origin: Origin,
    /// With no means.
    pub(crate) prediction: Prediction,
    /// The covariance of the mean's coefficients.
    pub(crate) of_coefficients: Vec<Vec<f64>>,
    seal: u64,
}

impl Variances {
    /// Those of an `attempt`, if it is to bring them.
    pub(crate) fn of(
        attempt: &Attempt,
        map: &Prediction,
        coefficients: Option<&Coefficients>,
    ) -> Option<Self> {
        let Keeping::Brings(origin) = attempt.progress.keeping else { return None };
        let prediction = Prediction { mean: Vec::new(), mean_error_bound: 0.0, ..map.clone() };
        let of_coefficients = coefficients.map_or(Vec::new(), |it| it.covariance.clone());
        let unsealed = Self { origin, prediction, of_coefficients, seal: 0 };
        // Those from sweeps may be too small.
        attempt.maps().then(|| Self { seal: unsealed.checksum(), ..unsealed })
    }

    /// What to keep them under.
    pub fn name(&self) -> Name {
        self.origin.name
    }

    fn checksum(&self) -> u64 {
        checksum_of(&(&self.origin, &self.prediction, &self.of_coefficients))
    }
}

impl Intact for Variances {
    fn is_intact(&self) -> bool {
        self.checksum() == self.seal
    }
}

impl Attempt {
    /// For a first try on so many `rows`, of which only the map is wanted: one that looks for kept variances. Nothing if it could
    /// not use any.
    pub fn seeking_variances(self, rows: usize) -> Option<Self> {
        let request @ Request { model, marks, .. } = &self.request;
        let is_plain_map = request.targets(rows) > 0
            && !request.places.are_left_out()
            && request.draws.count == 0
            && request.gradient.is_empty();
        let is_free = request.precision == Mode::Mixed
            && (request.method, request.product, request.tile, request.trace) == (None, None, None, false);
        let has_plain_rows = (self.size.stations, self.size.fewest_stations, self.size.only_counts)
            == (None, None, false)
            && (model.nugget_range()[0] > 0.0 || marks.noise.is_some())
            && marks.replicate.is_none()
            && !model.has_time()
            && !model.has_scale();
        let is_large =
            (Experience::FEWEST_SITES..=MOST_SITES).contains(&rows) && self.method == Method::Multiscale;
        (is_plain_map && is_free && has_plain_rows && is_large)
            .then(|| self.with(|it| it.progress.keeping = Keeping::Seeks))
    }

    /// Whether it is such a try. It then runs as a [`Reuse`](crate::Reuse), and not as an [`Evaluation`](crate::Evaluation).
    pub fn seeks_variances(&self) -> bool {
        matches!(self.progress.keeping, Keeping::Seeks)
    }

    /// The usual first try, which follows.
    pub(crate) fn handing_on(&self, keeping: Keeping) -> Verdict {
        let mut next = self.clone().with(|it| it.progress.keeping = keeping);
        next.request.predict.take_if(|_| self.request.places != Places::Listed);
        Verdict::Again(next)
    }
}
