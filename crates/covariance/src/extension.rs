//! Richer models that are built on the Matérn, and may be combined. See `journal/models.md`.

use crate::family::matern::SMOOTHNESS;
use crate::{Domain, Parameter, Role, Search, Transform};

/// One way in which a model goes beyond the isotropic Matérn. Its parameters follow the nugget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extension {
    /// A second Matérn is added.
    Nested,
    /// The range depends on the direction.
    Anisotropic,
    /// Rows have a time, with a range of its own.
    Spacetime,
}

const NESTED: [Parameter; 3] = [
    Parameter { name: "variance2", description: "The variance of the second field.", ..Parameter::VARIANCE },
    Parameter { name: "range2", description: "The range of the second field.", ..Parameter::RANGE },
    Parameter { name: "smoothness2", description: "The smoothness of the second field.", ..SMOOTHNESS },
];

const ANISOTROPIC: [Parameter; 2] = [
    Parameter {
        name: "ratio",
        description: "The range across the direction of `angle`, over the range along it.",
        domain: Domain::closed(1e-50, 1.0),
        role: Role::Ratio(Search { start: 0.9, least: 1e-3, most: 1.0, transform: Transform::Log }),
    },
    Parameter {
        name: "angle",
        description: "The direction of the longest range, in degrees anticlockwise from the x axis, or from east.",
        domain: Domain::closed(-360.0, 360.0),
        role: Role::Angle(Search { start: 45.0, least: -180.0, most: 270.0, transform: Transform::Identity }),
    },
];

const SPACETIME: [Parameter; 1] = [Parameter {
    name: "time_range",
    description: "The lag that counts as much as a distance of `range`, in the units of the column `time`.",
    role: Role::TimeRange,
    ..Parameter::RANGE
}];

impl Extension {
    /// In the order that names and parameters follow.
    pub const ALL: [Self; 3] = [Self::Nested, Self::Anisotropic, Self::Spacetime];

    /// What `--covariance` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Nested => "nested",
            Self::Anisotropic => "anisotropic",
            Self::Spacetime => "spacetime",
        }
    }

    /// One sentence for users.
    pub fn description(self) -> &'static str {
        match self {
            Self::Nested => "A second, independent Matérn field is added to the first.",
            Self::Anisotropic => {
                "The Matérn has its range along one direction, and a shorter one across that."
            }
            Self::Spacetime => {
                "The Matérn is taken at r = sqrt((distance / range)^2 + (lag / time_range)^2), with lags from the \
                 column `time`."
            }
        }
    }

    pub(crate) fn parameters(self) -> &'static [Parameter] {
        match self {
            Self::Nested => &NESTED,
            Self::Anisotropic => &ANISOTROPIC,
            Self::Spacetime => &SPACETIME,
        }
    }
}
