//! What an attempt does that nobody asked for: it learns from earlier evaluations of its fit, or finds a gradient for the
//! sake of later ones. Neither may cost it its answer, so each can be given up.

use serde::{Deserialize, Serialize};

use super::Attempt;

/// How far an evaluation has come with its extras.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extras {
    smoothing: Smoothing,
    gradient: Unasked,
    /// Whether that gradient is to lead to the [curvature](super::curvature). Nothing if that has not been considered.
    seeks_curvature: Option<bool>,
    is_on_hold: bool,
}

/// Whether an answer is brought into line with those at very near points of its fit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Smoothing {
    /// As for a prediction, or a point of the cluster's own search.
    #[default]
    Never,
    /// None of the points before this `seq` is its neighbour. So if it is given that `seq`, nobody need look again.
    NotIfAt(u64),
    /// It may have neighbours.
    Perhaps,
}

/// A gradient that nobody asked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Unasked {
    #[default]
    None,
    /// It is needed at least by the parameters at these places.
    Sought(Vec<usize>),
    Forgone,
}

impl Attempt {
    /// The same, with this kind of `smoothing`.
    pub fn with_smoothing(self, smoothing: Smoothing) -> Self {
        self.with(|it| it.progress.extras.smoothing = smoothing)
    }

    /// Whether its evaluation may have neighbours, now that it has this `seq`.
    pub fn may_have_neighbours(&self, seq: u64) -> bool {
        ![Smoothing::Never, Smoothing::NotIfAt(seq)].contains(&self.progress.extras.smoothing)
    }

    /// Whether no attempt at its request has been judged before it.
    pub fn is_untried(&self) -> bool {
        self.progress.retries.is_empty() && !self.takes_differences()
    }

    /// The same, but it also finds the gradient by every parameter, as far as [that can be had](Self::borrowing_gradient).
    /// At least the parameters at the `needed` places must have one.
    pub fn with_unasked_gradient(mut self, needed: &[usize]) -> Self {
        self.request.gradient = (0..self.request.model.values().len()).collect();
        self.progress.extras.gradient = Unasked::Sought(needed.to_vec());
        self.borrowing_gradient()
    }

    /// A first attempt without any gradient that nobody asked for.
    pub fn without_unasked_gradient(mut self) -> Self {
        self.progress.extras.seeks_curvature = None;
        if self.needed_gradient().is_some() {
            self.request.gradient.clear();
            (self.progress.extras.gradient, self.accuracy.may_borrow_gradient) = (Unasked::None, false);
        }
        self
    }

    /// If it seeks a gradient that nobody asked for, the places of the parameters that must have one.
    pub fn needed_gradient(&self) -> Option<&[usize]> {
        if let Unasked::Sought(needed) = &self.progress.extras.gradient { Some(needed) } else { None }
    }

    /// The same, once such a gradient has been given up for good.
    pub fn forgoing_gradient(self) -> Self {
        self.without_unasked_gradient().with(|it| it.progress.extras.gradient = Unasked::Forgone)
    }

    /// Whether that has happened.
    pub fn has_forgone_gradient(&self) -> bool {
        self.progress.extras.gradient == Unasked::Forgone
    }

    /// The same, once it is settled whether its gradient is to lead to the [curvature](super::curvature).
    pub fn seeking_curvature(self, seeks: bool) -> Self {
        self.with(|it| it.progress.extras.seeks_curvature = Some(seeks))
    }

    /// Whether it is.
    pub fn seeks_curvature(&self) -> bool {
        self.progress.extras.seeks_curvature == Some(true)
    }

    /// Whether that is settled.
    pub fn has_considered_curvature(&self) -> bool {
        self.progress.extras.seeks_curvature.is_some()
    }

    /// The same, as the start of a row that finds such a gradient by differences.
    pub(super) fn needing_gradient(self, needed: &[usize]) -> Self {
        self.with(|it| it.progress.extras.gradient = Unasked::Sought(needed.to_vec()))
    }

    /// Whether it differs from the plain attempt at its request by what its fit has learnt, or is about to learn.
    pub fn leans_on_its_fit(&self) -> bool {
        self.progress.awaits.is_some()
            || self.progress.lesson.is_some_and(|it| it.advice.changes_the_attempt())
    }

    /// Whether its fit has taught it to begin by a slower way.
    pub fn takes_a_detour(&self) -> bool {
        self.progress.lesson.is_some_and(|it| it.advice.detour.is_some())
    }

    /// Whether it has anything to give up.
    pub fn has_extras(&self) -> bool {
        self.needed_gradient().is_some() || self.leans_on_its_fit()
    }

    /// The plain first attempt at a request, to follow one that has `failed` with its extras.
    pub fn in_place_of(mut self, failed: &Self) -> Self {
        self.progress.extras.smoothing = failed.progress.extras.smoothing;
        self.progress.extras.seeks_curvature = failed.progress.extras.seeks_curvature.map(|_| false);
        match failed.progress.extras.gradient {
            Unasked::Sought(_) => {}
            Unasked::Forgone => self.progress.extras.gradient = Unasked::Forgone,
            Unasked::None => self.accuracy.may_borrow_gradient = failed.accuracy.may_borrow_gradient,
        }
        self
    }

    /// The same, put on hold or taken off it. An attempt on hold waits only for the memory of the plain one, so it is not run.
    pub fn on_hold(self, is_on_hold: bool) -> Self {
        self.with(|it| it.progress.extras.is_on_hold = is_on_hold)
    }

    /// See [`Self::on_hold`].
    pub fn is_on_hold(&self) -> bool {
        self.progress.extras.is_on_hold
    }
}
