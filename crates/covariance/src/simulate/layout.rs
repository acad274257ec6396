//! Patterns of sites, and the benchmark cases built on them.

use std::fmt::{self, Display};
use std::str::FromStr;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand_distr::StandardNormal;

use crate::Model;

const CITIES: u32 = 60;
const CITY_RADIUS: f64 = 0.015;
const URBAN_SHARE: f64 = 0.8;

/// Where simulated sites fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Evenly over the unit square.
    Uniform,
    /// Over the unit square, with 80% round 60 centres whose sizes follow Zipf's law.
    Cities,
    /// Evenly through the unit cube.
    Cube,
    /// Evenly over the Earth, as longitude and latitude; the range is then in km.
    Sphere,
}

impl Layout {
    /// Every layout.
    pub const ALL: [Self; 4] = [Self::Uniform, Self::Cities, Self::Cube, Self::Sphere];

    pub(super) fn axes(self) -> &'static [&'static str] {
        match self {
            Self::Uniform | Self::Cities => &["x", "y"],
            Self::Cube => &["x", "y", "z"],
            Self::Sphere => &["lon", "lat"],
        }
    }

    pub(super) fn scatter(self, count: usize, random: &mut impl Rng) -> Vec<[f64; 3]> {
        let centres: Vec<[f64; 2]> = (0..CITIES).map(|_| random.random()).collect();
        let sizes =
            WeightedIndex::new((1..=CITIES).map(|rank| 1.0 / f64::from(rank))).expect("positive sizes");
        let site = |_| {
            let [x, y, z]: [f64; 3] = random.random();
            match self {
                Self::Cities if z < URBAN_SHARE => {
                    let [x, y] = centres[random.sample(&sizes)]
                        .map(|centre| centre + CITY_RADIUS * random.sample::<f64, _>(StandardNormal));
                    [x, y, 0.0]
                }
                Self::Uniform | Self::Cities => [x, y, 0.0],
                Self::Cube => [x, y, z],
                Self::Sphere => [360.0 * x - 180.0, libm::asin(2.0 * y - 1.0).to_degrees(), 0.0],
            }
        };
        (0..count).map(site).collect()
    }
}

/// The cases on which speed is quoted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Case {
    /// Uniform sites, exponential covariance, range 0.1.
    Medium,
    /// The same with range 0.3.
    Strong,
    /// Clustered sites, range 0.05, smoothness 0.8.
    Cities,
}

impl Case {
    /// Every case.
    pub const ALL: [Self; 3] = [Self::Medium, Self::Strong, Self::Cities];

    /// Where its sites fall.
    pub fn layout(self) -> Layout {
        match self {
            Self::Medium | Self::Strong => Layout::Uniform,
            Self::Cities => Layout::Cities,
        }
    }

    /// Its true model.
    pub fn model(self) -> Model {
        let (range, smoothness, nugget) = match self {
            Self::Medium => (0.1, 0.5, 0.05),
            Self::Strong => (0.3, 0.5, 0.05),
            Self::Cities => (0.05, 0.8, 0.1),
        };
        Model::matern(1.0, range, smoothness, nugget)
    }
}

/// A word that names no layout or case.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{given}` is unknown; choose one of {choices}")]
pub struct UnknownName {
    given: String,
    choices: String,
}

fn by_name<T: Copy + Display>(name: &str, all: &[T]) -> Result<T, UnknownName> {
    let names: Vec<_> = all.iter().map(T::to_string).collect();
    let found = names.iter().position(|known| known == name).map(|index| all[index]);
    found.ok_or_else(|| UnknownName { given: name.into(), choices: names.join(", ") })
}

impl FromStr for Layout {
    type Err = UnknownName;

    fn from_str(name: &str) -> Result<Self, UnknownName> {
        by_name(name, &Self::ALL)
    }
}

impl FromStr for Case {
    type Err = UnknownName;

    fn from_str(name: &str) -> Result<Self, UnknownName> {
        by_name(name, &Self::ALL)
    }
}

impl Display for Layout {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Display for Case {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.pad(&format!("{self:?}").to_lowercase())
    }
}
