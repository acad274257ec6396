//! Where the measurements were taken.

use std::f64::consts::PI;

/// Radius of the sphere on which longitude and latitude are placed.
pub const EARTH_RADIUS_KM: f64 = 6371.0;

/// Points in 2-D or 3-D Euclidean space.
///
/// Coordinates are kept exactly as given, neither centred nor scaled: the difference of two nearby
/// coordinates is then exact, however far from the origin they lie.
#[derive(Clone, Debug, PartialEq)]
pub struct Sites {
    axes: [Vec<f64>; 3],
    flat: bool,
}

impl Sites {
    /// Sites at these finite points. In 2-D the last coordinate is zero.
    pub fn from_points(points: impl IntoIterator<Item = [f64; 3]>) -> Self {
        let (x, y, z): (Vec<f64>, Vec<f64>, Vec<f64>) =
            points.into_iter().map(|[x, y, z]| (x, y, z)).collect();
        Self { flat: z.iter().all(|&z| z == 0.0), axes: [x, y, z] }
    }

    /// Sites at `[longitude, latitude]` in degrees, so that distances are chords in km.
    pub fn from_lon_lat(places: impl IntoIterator<Item = [f64; 2]>) -> Self {
        Self::from_points(places.into_iter().map(|[lon, lat]| on_sphere(lon, lat)))
    }

    /// The number of sites.
    pub fn len(&self) -> usize {
        self.axes[0].len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// 2 if every last coordinate is zero, otherwise 3.
    pub fn dimensions(&self) -> usize {
        if self.flat { 2 } else { 3 }
    }

    /// The coordinates of one site.
    pub fn point(&self, index: usize) -> [f64; 3] {
        self.axes.each_ref().map(|axis| axis[index])
    }

    /// Every site in turn.
    pub fn points(&self) -> impl ExactSizeIterator<Item = [f64; 3]> + '_ {
        (0..self.len()).map(|index| self.point(index))
    }

    /// The sites with these indices, in that order.
    pub fn select(&self, indices: &[u32]) -> Self {
        Self::from_points(indices.iter().map(|&index| self.point(index as usize)))
    }

    /// The diagonal of the bounding box: no two sites are further apart.
    pub fn diameter(&self) -> f64 {
        Bounds::of(self.points()).diagonal()
    }

    pub(crate) fn axes(&self) -> [&[f64]; 3] {
        self.axes.each_ref().map(Vec::as_slice)
    }
}

/// The one order of operations that every kernel follows. Symmetric in its arguments, bit for bit.
#[inline(always)]
pub(crate) fn squared_distance(a: [f64; 3], b: [f64; 3]) -> f64 {
    let (x, y, z) = (a[0] - b[0], a[1] - b[1], a[2] - b[2]);
    z.mul_add(z, y.mul_add(y, x * x))
}

/// The smallest box round some points.
pub(crate) struct Bounds {
    low: [f64; 3],
    high: [f64; 3],
}

impl Bounds {
    pub fn of(points: impl Iterator<Item = [f64; 3]>) -> Self {
        let (mut low, mut high) = ([f64::INFINITY; 3], [f64::NEG_INFINITY; 3]);
        for point in points {
            for axis in 0..3 {
                low[axis] = low[axis].min(point[axis]);
                high[axis] = high[axis].max(point[axis]);
            }
        }
        Self { low, high }
    }

    pub fn sides(&self) -> [f64; 3] {
        [0, 1, 2].map(|axis| (self.high[axis] - self.low[axis]).max(0.0))
    }

    pub fn diagonal(&self) -> f64 {
        squared_distance(self.sides(), [0.0; 3]).sqrt()
    }

    pub fn squared_distance_to(&self, point: [f64; 3]) -> f64 {
        squared_distance(point, [0, 1, 2].map(|axis| point[axis].clamp(self.low[axis], self.high[axis])))
    }
}

pub(crate) fn on_sphere(lon: f64, lat: f64) -> [f64; 3] {
    let ((sin_lon, cos_lon), (sin_lat, cos_lat)) = (sin_cos_degrees(lon), sin_cos_degrees(lat));
    [cos_lat * cos_lon, cos_lat * sin_lon, sin_lat].map(|unit| unit * EARTH_RADIUS_KM)
}

/// Reduces in degrees, which is exact, so that longitudes 180 and -180 are one site, as is a pole.
fn sin_cos_degrees(degrees: f64) -> (f64, f64) {
    let quarters = (degrees / 90.0 + 0.5).floor();
    let (sin, cos) = libm::sincos((degrees - 90.0 * quarters) * (PI / 180.0));
    match (quarters as i64).rem_euclid(4) {
        0 => (sin, cos),
        1 => (cos, -sin),
        2 => (-sin, -cos),
        _ => (-cos, sin),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chord(a: [f64; 2], b: [f64; 2]) -> f64 {
        squared_distance(on_sphere(a[0], a[1]), on_sphere(b[0], b[1])).sqrt()
    }

    #[test]
    fn one_place_under_two_names_is_one_site() {
        assert_eq!(chord([180.0, 12.5], [-180.0, 12.5]), 0.0);
        assert_eq!(chord([315.0, -45.0], [-45.0, -45.0]), 0.0);
        assert_eq!(chord([17.0, 90.0], [-101.0, 90.0]), 0.0);
    }

    #[test]
    fn chords_match_the_haversine_formula() {
        for (a, b) in [([2.35, 48.86_f64], [24.94, 60.17]), ([179.5, -60.0], [-100.25, 75.0_f64])] {
            let haversine = |degrees: f64| (degrees.to_radians() / 2.0).sin().powi(2);
            let across = a[1].to_radians().cos() * b[1].to_radians().cos() * haversine(a[0] - b[0]);
            let expected = 2.0 * EARTH_RADIUS_KM * (haversine(a[1] - b[1]) + across).sqrt();
            assert!((chord(a, b) / expected - 1.0).abs() < 1e-14);
        }
    }
}
