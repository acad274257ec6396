//! What is known of a parameter before it has a value: its name, its domain and its role.

use std::fmt::{self, Display};
use std::ops::{Bound, RangeBounds};

/// The most [stations](geometry::Panel::stations) that a panel may have. A time costs their cube.
pub const MAX_STATIONS: usize = 2_000;

/// One named number of a model.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Parameter {
    /// What requests, flags and results call it: lower case, with underscores between words. A model [names](crate::Model::names)
    /// those of its scale itself.
    pub name: &'static str,
    /// One sentence for users.
    pub description: &'static str,
    /// The values that give a valid covariance.
    pub domain: Domain,
    /// What it does to the covariance, which tells an optimizer how to treat it.
    pub role: Role,
}

/// An interval of valid values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Domain {
    /// Its lower end.
    pub lower: Bound<f64>,
    /// Its upper end.
    pub upper: Bound<f64>,
}

/// What a parameter does to the covariance.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    /// The variance of the field, in the squared units of the values.
    Variance,
    /// A scale of distance, in the units of the coordinates.
    Range,
    /// A pure number that changes the form of the correlation.
    Shape(Search),
    /// The variance of the measurement error, in the squared units of the values.
    Nugget,
    /// The range across the direction of anisotropy, over that along it.
    Ratio(Search),
    /// That direction, in degrees.
    Angle(Search),
    /// A scale of time, in the units of the times.
    TimeRange,
    /// The variance of random effects, or of another term that may be zero, in the squared units of the values.
    Effect,
    /// The slope of the logarithm of the [scale](crate::Scale) along this term.
    Scale(usize),
    /// What is added to the values before they are [transformed](crate::Transformation). The covariance does not depend on it.
    Shift,
}

impl Role {
    /// How to look for the parameter, unless the data suggest that.
    pub fn search(self) -> Option<Search> {
        match self {
            Self::Shape(search) | Self::Ratio(search) | Self::Angle(search) => Some(search),
            Self::Variance
            | Self::Range
            | Self::Nugget
            | Self::TimeRange
            | Self::Effect
            | Self::Scale(_)
            | Self::Shift => None,
        }
    }
}

/// How an optimizer looks for a shape parameter. The data suggest all this for the other roles.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Search {
    /// Where to start.
    pub start: f64,
    /// The least value worth trying. It lies in the domain.
    pub least: f64,
    /// The greatest value worth trying. It lies in the domain.
    pub most: f64,
    /// The scale on which steps are taken.
    pub transform: Transform,
}

/// A scale on which the log-likelihood is nearer to a quadratic than on the parameter's own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transform {
    /// Steps are added to the value.
    Identity,
    /// Steps are added to its logarithm. Only for a positive parameter.
    Log,
    /// Steps are added to the logarithm of the value plus this offset, so that zero is a few steps away.
    Offset(f64),
}

impl Parameter {
    /// The outer limits of these three keep squares and products finite.
    pub(crate) const VARIANCE: Self = Self {
        name: "variance",
        description: "The variance of the field, without the nugget.",
        domain: Domain::closed(1e-100, 1e100),
        role: Role::Variance,
    };
    pub(crate) const RANGE: Self = Self {
        name: "range",
        description: "The distance that scales the correlation; in km for longitudes and latitudes.",
        domain: Domain::closed(1e-50, 1e50),
        role: Role::Range,
    };
    pub(crate) const NUGGET: Self = Self {
        name: "nugget",
        description: "The variance of the measurement error.",
        domain: Domain::closed(0.0, 1e100),
        role: Role::Nugget,
    };
}

impl Domain {
    /// The interval `[least, most]`.
    pub const fn closed(least: f64, most: f64) -> Self {
        Self { lower: Bound::Included(least), upper: Bound::Included(most) }
    }

    /// The interval `(floor, most]`.
    pub const fn above(floor: f64, most: f64) -> Self {
        Self { lower: Bound::Excluded(floor), upper: Bound::Included(most) }
    }

    /// Whether `value` is finite and within the interval.
    pub fn contains(&self, value: f64) -> bool {
        value.is_finite() && (self.lower, self.upper).contains(&value)
    }
}

impl Display for Domain {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let end = |bound, included: &str, excluded: &str| {
            let (words, value) = match bound {
                Bound::Included(value) => (included, value),
                Bound::Excluded(value) => (excluded, value),
                Bound::Unbounded => return None,
            };
            Some(format!("{words} {}", format!("{value:?}").trim_end_matches(".0")))
        };
        let ends = [end(self.lower, "at least", "above"), end(self.upper, "at most", "below")];
        let ends: Vec<_> = ends.into_iter().flatten().collect();
        out.pad(&if ends.is_empty() { "finite".into() } else { ends.join(" and ") })
    }
}

impl Transform {
    /// From the parameter's value to the scale of the steps.
    pub fn forward(self, value: f64) -> f64 {
        match self {
            Self::Identity => value,
            Self::Log => libm::log(value),
            Self::Offset(offset) => libm::log1p(value / offset),
        }
    }

    /// From the scale of the steps back to the parameter's value.
    pub fn inverse(self, transformed: f64) -> f64 {
        match self {
            Self::Identity => transformed,
            Self::Log => libm::exp(transformed),
            Self::Offset(offset) => offset * libm::expm1(transformed),
        }
    }
}
