//! The point of the sphere at which an anisotropic model takes east and north.

use serde::{Deserialize, Serialize};

use crate::{DataError, EARTH_RADIUS_KM, Sites};

/// Coordinates are added as whole multiples of this many km, so that their sum does not depend on their order.
const QUANTUM_KM: f64 = 1.0 / (1_u64 << 48) as f64;
/// A mean of unit vectors that is shorter than this has no direction to speak of: the last digits of the coordinates
/// would decide it.
const SHORTEST_MEAN: f64 = 1e-6;

/// A longitude and a latitude, in degrees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "[f64; 2]", into = "[f64; 2]")]
pub struct Centre([f64; 2]);

impl Centre {
    /// The mean direction of some sites, in whole degrees so that a user can write it down. Nothing unless they are on
    /// the sphere and have a mean direction, which a global grid has not.
    ///
    /// It is the same for every order of the sites, and on every CPU.
    pub fn of(sites: &Sites) -> Option<Self> {
        sites.degrees()?;
        let mut sum = Directions::default();
        sum.add(sites);
        sum.centre()
    }
}

/// The exact sum of some sites on the sphere, which may come a few at a time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Directions {
    quanta: [i128; 3],
    count: usize,
}

impl Directions {
    pub fn add(&mut self, sites: &Sites) {
        for (sum, part) in self.quanta.iter_mut().zip(sites.parts()) {
            *sum += part.iter().map(|km| i128::from((km / QUANTUM_KM) as i64)).sum::<i128>();
        }
        self.count += sites.len();
    }

    pub fn joined(self, other: Self) -> Self {
        Self {
            quanta: [0, 1, 2].map(|axis| self.quanta[axis] + other.quanta[axis]),
            count: self.count + other.count,
        }
    }

    /// See [`Centre::of`].
    pub fn centre(&self) -> Option<Centre> {
        let [x, y, z] =
            self.quanta.map(|sum| sum as f64 * QUANTUM_KM / (EARTH_RADIUS_KM * self.count as f64));
        let from_axis = libm::hypot(x, y);
        // Sites that surround a pole evenly have the pole as their centre, and no longitude of their own.
        let lon = if from_axis < SHORTEST_MEAN { 0.0 } else { whole_degrees(libm::atan2(y, x)) };
        let centre = [if lon == -180.0 { 180.0 } else { lon }, whole_degrees(libm::atan2(z, from_axis))];
        (libm::hypot(from_axis, z) >= SHORTEST_MEAN).then_some(Centre(centre))
    }
}

/// A grid's mean is often half way between two degrees. Rounding to millionths first makes that an exact tie, which
/// goes away from zero.
fn whole_degrees(radians: f64) -> f64 {
    ((radians.to_degrees() * 1e6).round() / 1e6).round() + 0.0
}

impl TryFrom<[f64; 2]> for Centre {
    type Error = DataError;

    fn try_from([lon, lat]: [f64; 2]) -> Result<Self, DataError> {
        (lon.abs() <= 360.0 && lat.abs() <= 90.0)
            .then_some(Self([lon, lat]))
            .ok_or(DataError::CentreOffSphere)
    }
}

impl From<Centre> for [f64; 2] {
    fn from(Centre(degrees): Centre) -> Self {
        degrees
    }
}

#[cfg(test)]
mod tests {
    use itertools::iproduct;
    use proptest::prelude::*;

    use super::*;

    fn grid([west, south]: [f64; 2], step: f64, [columns, rows]: [u32; 2]) -> Vec<[f64; 2]> {
        iproduct!(0..columns, 0..rows)
            .map(|(c, r)| [west + step * f64::from(c), south + step * f64::from(r)])
            .collect()
    }

    fn centre(places: Vec<[f64; 2]>) -> Option<[f64; 2]> {
        Centre::of(&Sites::from_lon_lat(places)).map(Into::into)
    }

    #[test]
    fn grids_that_surround_something() {
        assert_eq!(centre(grid([-177.5, -87.5], 5.0, [72, 36])), None);
        assert_eq!(centre(grid([0.0, 60.0], 5.0, [72, 5])), Some([0.0, 90.0]));
        assert_eq!(centre(grid([175.0, -5.0], 1.0, [11, 11])), Some([180.0, 0.0]));
    }

    proptest! {
        #[test]
        fn a_tie_is_settled_alike_in_any_order(places in Just(grid([5.0, 47.0], 0.25, [21, 33])).prop_shuffle()) {
            prop_assert_eq!(centre(places), Some([8.0, 51.0]));
        }
    }
}
