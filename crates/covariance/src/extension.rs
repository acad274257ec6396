//! Richer models that are built on the Matérn, and may be combined. See `journal/decisions/models.md`.

use crate::family::matern::SMOOTHNESS;
use crate::{Domain, EFFECT_VARIANCE, Parameter, Role, Search, Transform};

/// One way in which a model goes beyond the isotropic Matérn. Its parameters follow the nugget.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extension {
    /// A second Matérn is added.
    Nested,
    /// The range depends on the direction.
    Anisotropic,
    /// Rows have a time, with a range of its own.
    Spacetime,
    /// The field is the product of a Matérn in space and an exponential in time.
    Separable,
    /// That, and a field that lasts, and a level and a drift at each site.
    Network,
    /// The rows are of two pollutants, whose fields are correlated.
    Bivariate,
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

const NETWORK: [Parameter; 4] = [
    Parameter { description: "The lag over which the field's correlation falls to 1/e.", ..SPACETIME[0] },
    Parameter {
        name: "static_variance",
        description: "The variance of a field that does not change, with the same range and smoothness.",
        ..EFFECT_VARIANCE
    },
    Parameter {
        name: "drift_variance",
        description: "The variance of each site's own drift.",
        ..EFFECT_VARIANCE
    },
    Parameter {
        name: "drift_range",
        description: "The lag over which a drift's correlation falls to 1/e.",
        ..SPACETIME[0]
    },
];

const BIVARIATE: [Parameter; 2] = [
    Parameter {
        name: "scale2",
        description: "The standard deviation of the second pollutant over that of the first, without their nuggets.",
        domain: Domain::closed(1e-20, 1e20),
        role: Role::Shape(Search { start: 1.0, least: 1e-20, most: 1e20, transform: Transform::Log }),
    },
    Parameter {
        name: "correlation",
        description: "The correlation of the two pollutants at one place and time, without their nuggets.",
        domain: Domain::closed(-1.0, 1.0),
        role: Role::Shape(Search { start: 0.0, least: -1.0, most: 1.0, transform: Transform::Identity }),
    },
];

impl Extension {
    /// In the order that names and parameters follow.
    pub const ALL: [Self; 6] =
        [Self::Nested, Self::Anisotropic, Self::Spacetime, Self::Separable, Self::Network, Self::Bivariate];

    /// Whether one model can have both.
    pub(crate) fn goes_with(self, other: Self) -> bool {
        let is_of_panels = |it| matches!(it, Self::Separable | Self::Network);
        let has = |it| [self, other].contains(&it);
        has(Self::Anisotropic) || has(Self::Bivariate) == (is_of_panels(self) || is_of_panels(other))
    }

    /// What `--covariance` calls it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Nested => "nested",
            Self::Anisotropic => "anisotropic",
            Self::Spacetime => "spacetime",
            Self::Separable => "separable",
            Self::Network => "network",
            Self::Bivariate => "bivariate",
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
            Self::Separable => {
                "The Matérn in space is multiplied by exp(-|lag| / time_range), with lags from the column `time`. \
                 `network` usually suits monitoring stations better."
            }
            Self::Network => {
                "For stations that measure again and again: a separable field that moves, a field that lasts, and \
                 a level and a drift at each site. Lags are from the column `time`."
            }
            Self::Bivariate => {
                "Two correlated pollutants share the ranges and the smoothness, and each has its own scale and nugget. \
                 The column `nugget_by` says which a row is of."
            }
        }
    }

    pub(crate) fn parameters(self) -> &'static [Parameter] {
        match self {
            Self::Nested => &NESTED,
            Self::Anisotropic => &ANISOTROPIC,
            Self::Spacetime => &SPACETIME,
            Self::Separable => &NETWORK[..1],
            Self::Network => &NETWORK,
            Self::Bivariate => &BIVARIATE,
        }
    }
}
