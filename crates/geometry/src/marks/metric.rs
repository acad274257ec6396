//! Placing rows so that a model's covariance depends only on the Euclidean distance between them.
//!
//! The map is linear, and is made in double-double. Rounded to doubles, it would move close sites by so large a share
//! of their distance that the likelihood changes by more than 1e-8, and the check would not see that.

use tile::Twofold;

use super::MarkedSites;
use super::separation::separation;
use crate::sites::sphere::sin_cos;
use crate::{Blur, DataError, Sites};

/// Two rotations and a stretch move a coordinate by less than this share of the largest. They take about twenty
/// operations in double-double, each good to 2^-104, and so does finding a point of the sphere.
const MAP_ERROR: f64 = 1.0 / (1_u128 << 97) as f64;
/// The same for adding a replicate's offset, and for taking the difference of two such sums.
const SHIFT_ERROR: f64 = 1.0 / (1_u128 << 103) as f64;
/// Placed sites lie within these distances of each other, so that no square overflows or underflows.
const LIMITS: [f64; 2] = [1e-130, 1e100];

/// How a model measures the distance between two rows.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Metric {
    /// Nothing if all directions are alike.
    pub anisotropy: Option<Anisotropy>,
    /// A distance, and the lag in time that counts as much.
    pub speed: Option<[f64; 2]>,
    /// Rows this far apart are independent.
    pub reach: f64,
}

/// Distances across one direction count for more than those along it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Anisotropy {
    /// Distances across are divided by this.
    pub ratio: f64,
    /// Of that direction, in degrees anticlockwise from the x axis, or from east.
    pub angle: f64,
}

/// What the map and the bound on its rounding need to know of all the rows.
#[derive(Clone, Debug)]
pub(super) struct Extent {
    /// On the sphere, the longitude and latitude at which east and north are taken.
    centre: Option<[f64; 2]>,
    /// No site is further from the origin, and no time from zero.
    largest: [f64; 2],
    /// No two different sites are nearer, and no two different times.
    separation: [f64; 2],
}

impl Extent {
    pub fn of(sites: &Sites, times: Option<&[f64]>) -> Self {
        Self::measure(sites.degrees().map(|_| centre(sites)), &[sites], times.unwrap_or_default())
    }

    /// Of the dataset's rows together with some new ones.
    pub fn with(&self, sites: [&Sites; 2], times: Option<(&[f64], &[f64])>) -> Self {
        Self::measure(self.centre, &sites, &times.map_or(Vec::new(), |(old, new)| [old, new].concat()))
    }

    fn measure(centre: Option<[f64; 2]>, sites: &[&Sites], times: &[f64]) -> Self {
        let points = sites.iter().flat_map(|sites| (0..sites.len()).map(|site| sites.precise_point(site)));
        let (points, times): (Vec<_>, Vec<_>) =
            (points.collect(), times.iter().map(|&time| [Twofold::from(time)]).collect());
        Self {
            centre,
            largest: [largest(&points), largest(&times)],
            separation: [separation(points), separation(times)],
        }
    }
}

fn largest<const N: usize>(points: &[[Twofold; N]]) -> f64 {
    points.iter().map(|point| point.iter().map(|it| it.hi * it.hi).sum()).fold(0.0, f64::max).sqrt()
}

/// The mean direction of some sites on the sphere, in whole degrees, so that a user can tell what it is.
fn centre(sites: &Sites) -> [f64; 2] {
    let [x, y, z] = [0, 1, 2].map(|axis| sites.parts()[axis].iter().sum::<f64>());
    [libm::atan2(y, x), libm::atan2(z, libm::hypot(x, y))].map(|angle| angle.to_degrees().round())
}

impl Metric {
    /// Whether it moves the sites of one replicate at all.
    pub fn is_euclidean(&self) -> bool {
        self.anisotropy.is_none() && self.speed.is_none()
    }
}

impl MarkedSites {
    /// The rows as points, whose distances are those of the metric within a replicate, and beyond its reach between two.
    ///
    /// The axes are: along the direction of anisotropy, across it, time if there is any, and height. On the sphere the
    /// height is the part of a chord that is vertical at the centre of the data.
    pub fn place(&self, metric: &Metric) -> Result<Sites, DataError> {
        if metric.is_euclidean() && self.replicates.is_none() {
            return Ok(self.sites.clone());
        }
        let Extent { centre, largest, separation } = self.extent;
        let speed = metric.speed.map_or(Twofold::ZERO, |[distance, lag]| Twofold::from(distance) / lag);
        let local = centre.filter(|_| !metric.is_euclidean()).map(|centre| centre.map(turn));
        let stretch = metric.anisotropy.map(|Anisotropy { ratio, angle }| (turn(angle), ratio));
        let ratio = metric.anisotropy.map_or(1.0, |it| it.ratio);
        let size = largest[0] / ratio + largest[1] * speed.hi;
        let least = separation[0].min(metric.speed.map_or(f64::INFINITY, |_| separation[1] * speed.hi));
        let reach = self.replicates.as_ref().map_or(0.0, |_| metric.reach);
        if size + reach > LIMITS[1] || least < LIMITS[0] {
            return Err(DataError::OutOfScale);
        }
        // A power of two, so that its multiples are exact.
        let step = self
            .replicates
            .as_ref()
            .map_or(f64::INFINITY, |_| libm::scalbn(1.0, libm::ilogb(2.0 * size + reach) + 1));
        let point = |site: usize| {
            let [mut x, mut y, mut z] = self.sites.precise_point(site);
            if let Some([by_longitude, by_latitude]) = &local {
                let [outward, east] = by_longitude([x, y]);
                (x, [z, y]) = (east, by_latitude([outward, z]));
            }
            if let Some((by_angle, ratio)) = &stretch {
                let [along, across] = by_angle([x, y]);
                (x, y) = (along, across / *ratio);
            }
            let [third, fourth] = self.times().map_or([z, Twofold::ZERO], |times| [speed * times[site], z]);
            let offset = self.replicates.as_ref().map_or(0.0, |all| f64::from(all[site]) * step);
            [x, y, third + offset, fourth]
        };
        let is_level = self.sites.parts_used() == 2 && self.times.is_none();
        let replicates = self.replicates.iter().flatten().max().filter(|_| !is_level);
        let moved = MAP_ERROR * size * f64::from(!metric.is_euclidean())
            + replicates.map_or(0.0, |&last| SHIFT_ERROR * f64::from(last) * step);
        // Each of two points is moved so along each of four axes.
        let blur = Blur { error: 4.0 * moved, least };
        let placed = Sites::from_placed((0..self.sites.len()).map(point), blur).with_step(step);
        Ok(placed.with_noise(self.sites.noise().map(<[f64]>::to_vec)))
    }
}

/// Gives the coordinates of a point of the plane on axes that are turned anticlockwise by so many degrees.
fn turn(degrees: f64) -> impl Fn([Twofold; 2]) -> [Twofold; 2] {
    let (sin, cos) = sin_cos(degrees);
    let [sin, cos] = [sin, cos].map(|it| Twofold { hi: it.hi(), lo: it.lo() });
    move |[x, y]| [x * cos + y * sin, y * cos - x * sin]
}
