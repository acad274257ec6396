//! A closer approach to a peak whose observed information is wanted. See `journal/bugs/observed-errors-on-a-ridge.md`.
//!
//! Beside a flat ridge that bends, the curvature changes much within the search's tolerance. So the climb goes on with a finer
//! one. If that fails, or finds no peak nearby, the fit keeps the peak that it had.

use covariance::Model;

use super::TOLERANCE;
use super::scoring::{Climb, Next, longest};
use super::space::moved;
use super::uncertainty::Directions;

/// The distance that may be left to the peak, in standard errors, times the square of their length in coordinates.
const LEFT: f64 = 0.03;
/// The log-likelihood cannot show a smaller gain than this.
const FINEST: f64 = 1e-7;
/// A ridge that still rises this far away, in coordinates, is taken to have no end.
const FURTHEST: f64 = 2.5;
const MOST_EVALUATIONS: usize = 120;

#[derive(Clone, Debug)]
pub struct Closer {
    first: Climb,
    pub climb: Climb,
}

impl Closer {
    /// Nothing if the peak of this climb is close enough, or as close as its gradient can tell.
    pub fn new(first: &Climb) -> Option<Self> {
        let (Some(peak), Next::Peak(limit)) = (first.best(), first.next()) else { return None };
        let left = LEFT / Directions::new(&first.space, peak, limit)?.longest_square();
        let tolerance = (left.max(peak.value.gradient.error_bound?).powi(2) / 2.0).max(FINEST);
        let climb = (tolerance < TOLERANCE).then(|| first.with_tolerance(tolerance))??;
        Some(Self { first: first.clone(), climb })
    }

    /// The model to evaluate next, unless it is over.
    pub fn wanted(&self) -> Option<Model> {
        let &Next::Try(model) = self.climb.next() else { return None };
        (self.is_near() && self.climb.evaluations < self.first.evaluations + MOST_EVALUATIONS)
            .then_some(model)
    }

    /// The climb, if it has arrived. So it has if it has risen and no step gains any more, unless refusals hold it back.
    pub fn arrived(&self) -> Option<Climb> {
        let Self { first, climb } = self;
        let is_free = climb.refusals().len() == first.refusals().len();
        match climb.next() {
            _ if !self.is_near() => None,
            Next::Peak(_) => Some(climb.clone()),
            Next::Stuck if is_free && climb.height() > first.height() => climb.settled(),
            Next::Stuck | Next::Try(_) => None,
        }
    }

    fn is_near(&self) -> bool {
        self.first.best().zip(self.climb.best()).is_some_and(|(from, to)| {
            longest(&moved(&self.first.space.coordinates(&to.value.model), &from.x, -1.0)) < FURTHEST
        })
    }
}
