//! The function of distance that a generator tabulates: one field's covariance, or one of its derivatives.

use serde::Serialize;
use tile::Twofold;

use crate::family::{Curve, SERIES_TERMS, Scaled};
use crate::octave::{OCTAVE_SHIFT, Octave};
use crate::{Model, Role};

/// Between two measurements, `factor * curve((distance / range)^2)`. A measurement with itself has `diagonal`.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Profile {
    pub(crate) model: Model,
    pub(crate) curve: Curve,
    pub(crate) factor: f64,
    pub(crate) diagonal: f64,
    /// Whether 1 is subtracted from the correlation. Only a family with [expansions](crate::Family::expansions) is asked for that.
    pub(crate) is_centred: bool,
}

impl Profile {
    pub(crate) fn covariance(model: Model) -> Self {
        let (factor, diagonal) = (model.variance(), model.variance() + model.nugget());
        Self { model, curve: Curve::Correlation, factor, diagonal, is_centred: false }
    }

    /// The same less the field's variance.
    pub(super) fn centred(model: Model) -> Self {
        Self { diagonal: model.nugget(), is_centred: true, ..Self::covariance(model) }
    }

    /// The squared distance times the derivative of the covariance by it.
    pub(super) fn slope(model: Model) -> Self {
        Self { model, curve: Curve::Slope, factor: model.variance(), diagonal: 0.0, is_centred: false }
    }

    /// Zero everywhere.
    pub(super) fn zero(model: Model) -> Self {
        Self { model, curve: Curve::Correlation, factor: 0.0, diagonal: 0.0, is_centred: false }
    }

    /// `unit` times the derivative of the covariance by the field's parameter at `index`.
    pub(super) fn derivative(model: Model, index: usize, unit: f64) -> Self {
        let is_shape = |parameter: &&crate::Parameter| matches!(parameter.role, Role::Shape(_));
        let shapes_before = model.parameters().take(index).filter(is_shape).count();
        let (curve, factor, diagonal) = match model.role(index) {
            Role::Variance => (Curve::Correlation, 1.0, 1.0),
            Role::Range => (Curve::Slope, -2.0 * model.variance() / model.range(), 0.0),
            Role::Shape(_) => (Curve::ByShape(shapes_before), model.variance(), 0.0),
            Role::Nugget => (Curve::Correlation, 0.0, 1.0),
            Role::Ratio(_)
            | Role::Angle(_)
            | Role::TimeRange
            | Role::Effect
            | Role::Scale(_)
            | Role::Shift => {
                unreachable!("a field has no extension")
            }
        };
        Self { model, curve, factor: factor * unit, diagonal: diagonal * unit, is_centred: false }
    }

    /// The value between two measurements at one site.
    pub(super) fn at_zero(&self) -> f64 {
        if self.curve == Curve::Correlation && !self.is_centred { self.factor } else { 0.0 }
    }

    /// The value beyond its [reach](Self::reach).
    pub(super) fn far_away(&self) -> f64 {
        if self.is_centred { -self.factor } else { 0.0 }
    }

    /// The `t` from which the correlation is zero.
    pub(super) fn reach(&self) -> f64 {
        if self.factor == 0.0 { 0.0 } else { self.model.family().reach(self.model.shape()) }
    }

    /// `(distance / range)^2`.
    fn in_ranges(&self, squared_distance: f64) -> f64 {
        squared_distance / self.model.range() / self.model.range()
    }

    /// The `t` at which the squared distances with this biased exponent start, unless all their values are zero.
    pub(super) fn start_of_octave(&self, exponent: usize) -> Option<Twofold> {
        (self.in_ranges(square_of(exponent)) < self.reach()).then(|| self.start(exponent))
    }

    fn start(&self, exponent: usize) -> Twofold {
        /// Keeps a family's arithmetic finite. Sites that are nearer are [refused](geometry::Metric::resolution).
        const FLOOR: f64 = 1e-300;
        let (square, range) = (square_of(exponent), self.model.range());
        if self.in_ranges(square) < FLOOR { FLOOR.into() } else { Twofold::from(square) / range / range }
    }

    /// See [`Covariance::series`](super::Covariance::series).
    pub(super) fn series(&self, squared_distance: f64) -> Option<[Twofold; SERIES_TERMS]> {
        let (series, exponent) =
            (self.model.family().series()?, (squared_distance.to_bits() >> OCTAVE_SHIFT) as usize);
        // High derivatives reach further than the values do.
        if self.in_ranges(squared_distance) >= 4.0 * self.reach() {
            return Some(std::array::from_fn(|k| (f64::from(k == 0) * self.far_away()).into()));
        }
        let mantissa = squared_distance / square_of(exponent);
        Some(series(&self.scaled(), self.start(exponent), mantissa).map(|term| term * self.factor))
    }

    /// The octave of squared distances whose biased exponent is `exponent`.
    pub(super) fn tabulate(&self, exponent: usize) -> Option<Box<Octave>> {
        if exponent == 0 {
            Some(Octave::constant(self.at_zero()))
        } else if let Some(start) = self.start_of_octave(exponent) {
            self.model.family().tabulate(&self.scaled(), start)
        } else {
            Some(Octave::constant(self.far_away()))
        }
    }

    /// What its family is asked about.
    pub(crate) fn scaled(&self) -> Scaled<'_> {
        Scaled {
            shape: self.model.shape(),
            curve: self.curve,
            factor: self.factor,
            is_centred: self.is_centred,
        }
    }

    /// The value from the family itself, for where there is no table.
    #[cold]
    pub(super) fn at(&self, squared_distance: f64) -> f64 {
        self.factor * self.scaled().curve_at(self.model.family(), self.in_ranges(squared_distance))
            + self.far_away()
    }
}

/// The least squared distance that has this biased exponent.
fn square_of(exponent: usize) -> f64 {
    f64::from_bits((exponent as u64) << OCTAVE_SHIFT)
}
