//! A chart in three dimensions of sites that are on the sphere and have a time.
//!
//! Such sites have four coordinates, but the orders and the cells work with three. Leaving one out would fold one half of
//! the globe onto the other. So a later site is put on a larger sphere. If the radius grows exponentially, the chart keeps
//! angles: every small region is only magnified.

use serde::{Deserialize, Serialize};

use super::{EARTH_RADIUS_KM, squared_distance};

/// The logarithm of the radius stays within this of the Earth's, so the chart compresses a very long period.
const MOST_GROWTH: f64 = 20.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shell {
    /// The time at which the radius is the Earth's.
    middle: f64,
    /// The time in which the radius grows by a factor of `e`.
    unit: f64,
}

impl Shell {
    /// The chart for sites between these times, which are given as distances.
    pub fn round([first, last]: [f64; 2]) -> Self {
        Self { middle: first.midpoint(last), unit: EARTH_RADIUS_KM.max((last - first) / 2.0 / MOST_GROWTH) }
    }

    pub fn chart(self, [x, y, time, z]: [f64; 4]) -> [f64; 3] {
        let growth = libm::exp((time - self.middle) / self.unit);
        [x * growth, y * growth, z * growth]
    }

    /// By about how much the chart magnifies distances round one of its points.
    pub fn magnification(charted: [f64; 3]) -> f64 {
        squared_distance(charted, [0.0; 3]).sqrt() / EARTH_RADIUS_KM
    }
}

#[cfg(test)]
mod tests {
    use tile::Twofold;

    use crate::{Blur, Hierarchy, Sites};

    #[test]
    fn no_cell_has_sites_on_opposite_sides_of_the_globe() {
        let spread = |site: u32, step: f64| (f64::from(site) * step).fract();
        let places = (0..16_384).map(|site| {
            [360.0 * spread(site, 0.754_877_7), (2.0 * spread(site, 0.569_840_3) - 1.0).asin().to_degrees()]
        });
        let globe = Sites::from_lon_lat(places);
        let points = globe.points().zip(0..).map(|([x, y, z], site)| [x, y, f64::from(site % 7) * 500.0, z]);
        let sites = Sites::from_placed(points.map(|point| point.map(Twofold::from)), Blur::default());
        let period = crate::Bounds::of(sites.points().map(|point| [point[2]])).corners().map(|[time]| time);
        let ordered = Hierarchy::new(&Sites { shell: Some(super::Shell::round(period)), ..sites }, 1).sites;
        assert!(
            (0..ordered.len()).all(|site| ordered.squared_distance(site, site / 16 * 16).sqrt() < 6_000.0)
        );
    }
}
