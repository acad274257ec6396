//! Placing rows so that a model's covariance depends only on the Euclidean distance between them.
//!
//! The map is linear, and is made in double-double. Rounded to doubles, it would move close sites by so large a share
//! of their distance that the likelihood changes by more than 1e-8, and the check would not see that.

use serde::{Deserialize, Serialize};
use tile::Twofold;

use super::separation::{largest, relative_separation, separation};
use super::spread::Period;
use super::{MarkedSites, Marks};
use crate::sites::sphere::sin_cos;
use crate::sites::{Placing, Shell, Stack};
use crate::{Blur, DataError, EARTH_RADIUS_KM, Sites};

/// Two rotations and a stretch move a coordinate by less than this share of the largest. They take about twenty
/// operations in double-double, each good to 2^-104, and so does finding a point of the sphere.
const MAP_ERROR: f64 = 1.0 / (1_u128 << 97) as f64;
/// The same for adding a replicate's offset, and for taking the difference of two such sums.
const SHIFT_ERROR: f64 = 1.0 / (1_u128 << 103) as f64;
/// Placed sites lie within these distances of each other, so that no square overflows or underflows.
const LIMITS: [f64; 2] = [1e-130, 1e100];

/// How a model measures the distance between two rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Metric {
    /// Nothing if all directions are alike.
    pub anisotropy: Option<Anisotropy>,
    /// A distance, and the lag in time that counts as much.
    pub speed: Option<[f64; 2]>,
    /// Rows this far apart are independent.
    pub reach: f64,
    /// The model cannot tell shorter distances apart, so different rows must not come so near.
    pub resolution: f64,
    /// If this is more than one, each placed row has its [kind](Sites::kind) among so many nuggets.
    pub nuggets: usize,
}

/// Distances across one direction count for more than those along it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Anisotropy {
    /// Distances across are divided by this.
    pub ratio: f64,
    /// Of that direction, in degrees anticlockwise from the x axis, or from east.
    pub angle: f64,
}

/// How far some rows reach, and how near each other they come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Extent {
    /// No site is further from the origin, and no time from zero.
    largest: [f64; 2],
    /// No two different sites are nearer, and no two different times.
    separation: [f64; 2],
    /// Nor are two sites nearer than this share of the further one's distance from the origin. Zero if that is not known.
    relative_separation: f64,
    /// Only if the rows are not at hand: their [smallest coordinate](Sites::smallest_coordinate), and likewise their smallest time.
    smallest: Option<[f64; 2]>,
    /// Their first time and their last.
    period: [f64; 2],
}

impl Extent {
    /// Of several sets of rows together.
    pub fn of(sites: &[&Sites], times: &[Option<&[f64]>]) -> Self {
        let points = || sites.iter().flat_map(|sites| (0..sites.len()).map(|site| sites.precise_point(site)));
        let period = Period::of(times.iter().flatten().copied().flatten().copied()).ends;
        let times =
            Vec::from_iter(times.iter().flatten().copied().flatten().map(|&time| [Twofold::from(time)]));
        let (size, apart) = (largest(points()), separation(points().collect()));
        Self {
            largest: [size, largest(times.iter().copied())],
            separation: [apart, separation(times)],
            relative_separation: if apart < f64::EPSILON * size {
                relative_separation(points().collect())
            } else {
                0.0
            },
            smallest: None,
            period,
        }
    }

    /// Of rows that are not at hand. The `separation` in time need hold only for rows at one site.
    pub fn of_unseen(largest: f64, smallest: f64, period: Period, separation: [f64; 2]) -> Self {
        Self {
            largest: [largest, period.largest()],
            separation,
            relative_separation: 0.0,
            smallest: Some([smallest, period.smallest]),
            period: period.ends,
        }
    }

    /// Of such rows together with `new` sites, which may have `times`. Nothing if the rows are at hand.
    ///
    /// A row and a new site that differ do so in some coordinate. If the row's is zero, or a whole turn, they differ by at least the
    /// new site's. Otherwise they differ by at least half a unit in the last place of the row's. The same goes for their times.
    pub fn with_new(&self, new: &Sites, times: Option<&[f64]>) -> Option<Self> {
        let [in_space, in_time] = self.smallest?.map(|smallest| smallest * f64::EPSILON / 4.0);
        let in_time = in_time.min(Period::of(times.into_iter().flatten().copied()).smallest);
        let mut apart = in_space.min(new.smallest_coordinate());
        if let Some(degrees) = new.degrees() {
            // Longitudes may differ by a turn and a unit in the last place of the new site's. Those of a pole do not count.
            let circles = degrees.iter().map(|it| 1.0 - it[1].abs() / 90.0).filter(|&radius| radius > 0.0);
            let degrees = apart.min(new.smallest_coordinate().max(f64::EPSILON) * f64::EPSILON / 4.0);
            apart = EARTH_RADIUS_KM * degrees / 180.0 * circles.fold(1.0, f64::min);
        }
        let (own, apart) = (Self::of(&[new], &[times]), [apart, in_time]);
        Some(Self {
            largest: [0, 1].map(|nth| self.largest[nth].max(own.largest[nth])),
            separation: [0, 1].map(|nth| self.separation[nth].min(own.separation[nth]).min(apart[nth])),
            smallest: Some([0.0; 2]),
            ..*self
        })
    }

    /// The metric takes no row further from the origin.
    fn size(&self, metric: &Metric) -> f64 {
        self.largest[0] / metric.ratio() + self.largest[1] * metric.distance_per_time().hi
    }

    /// It brings no two different rows nearer.
    fn least(&self, metric: &Metric) -> f64 {
        let in_time = metric.speed.map(|_| self.separation[1] * metric.distance_per_time().hi);
        self.separation[0].min(in_time.unwrap_or(f64::INFINITY))
    }
}

impl Metric {
    /// Whether it moves the sites of one replicate at all.
    pub fn is_euclidean(&self) -> bool {
        self.anisotropy.is_none() && self.speed.is_none()
    }

    /// The same without its reach, unless that plays a part under these marks. So more models place their rows alike.
    pub fn for_marks(self, marks: &Marks) -> Self {
        if marks.replicate.is_some() || !self.is_euclidean() { self } else { Self { reach: 0.0, ..self } }
    }

    fn ratio(&self) -> f64 {
        self.anisotropy.map_or(1.0, |it| it.ratio)
    }

    fn distance_per_time(&self) -> Twofold {
        self.speed.map_or(Twofold::ZERO, |[distance, lag]| Twofold::from(distance) / lag)
    }
}

impl MarkedSites {
    /// The rows as points, whose distances are those of the metric within a replicate, and beyond its reach between two.
    ///
    /// The axes are: along the direction of anisotropy, across it, time if there is any, and height. On the sphere the
    /// height is the part of a chord that is vertical at the centre of the data.
    pub fn place(&self, metric: &Metric) -> Result<Sites, DataError> {
        Ok(self.moved(metric)?.with_kinds(self.kinds_among(metric.nuggets)?.map(Into::into)))
    }

    fn moved(&self, metric: &Metric) -> Result<Sites, DataError> {
        self.centre_for(metric)?;
        let (data_size, extent) =
            (self.schema.extent.size(metric), self.joint_extent.unwrap_or(self.schema.extent));
        let (size, least) = (extent.size(metric), extent.least(metric));
        if least < metric.resolution {
            return Err(DataError::OutOfScale);
        } else if metric.is_euclidean() && self.replicates.is_none() {
            return Ok(self.sites.clone());
        }
        let reach = self.replicates.as_ref().map_or(0.0, |_| metric.reach);
        if size + reach > LIMITS[1] || least < LIMITS[0] {
            return Err(DataError::OutOfScale);
        }
        // A new site beyond this size is out of the data's reach, so its rounding changes no covariance with the data.
        let size = size.min(2.0 * (data_size + metric.reach) / metric.ratio());
        let mut moved = MAP_ERROR * size * f64::from(!metric.is_euclidean());
        let mut points = self.mapped(metric);
        let mut stack = None;
        if let Some(replicates) = &self.replicates {
            let Stack { step, .. } = *stack.insert(Stack::of(&mut points, replicates, data_size, reach));
            let is_level = self.sites.parts_used() == 2 && self.times.is_none();
            moved += SHIFT_ERROR
                * self.schema.labels.count().saturating_sub(1) as f64
                * step
                * f64::from(!is_level);
        }
        // A turn and a stretch alone move each site in proportion to its own distance from the origin.
        let is_in_proportion = self.times.is_none() && stack.is_none();
        let least =
            least.max(f64::from(is_in_proportion) * extent.relative_separation * size * metric.ratio());
        // Each of two points is moved so along each of four axes.
        let blur = Blur { error: 4.0 * moved, least };

        let is_shell = self.sites.degrees().is_some() && self.times().is_some() && stack.is_none();
        let shell = is_shell.then(|| {
            Shell::round(self.schema.extent.period.map(|time| (metric.distance_per_time() * time).hi))
        });
        let placing = Placing { blur, stack, is_timed: self.times.is_some(), shell };
        let placed =
            Sites::from_placed(points.into_iter(), blur).once_placed(placing, self.sites.are_on_surfaces());
        Ok(placed.with_noise_of(&self.sites))
    }

    /// The rows under the metric's linear map, as if they were all of one replicate.
    fn mapped(&self, metric: &Metric) -> Vec<[Twofold; 4]> {
        // Without anisotropy the turn to the centre changes no distance, so any centre will do.
        let centre = self.sites.degrees().map(|_| <[f64; 2]>::from(self.schema.centre.unwrap_or_default()));
        let local = centre.filter(|_| !metric.is_euclidean()).map(|centre| centre.map(turn));
        let stretch = metric.anisotropy.map(|Anisotropy { ratio, angle }| (turn(angle), ratio));
        let speed = metric.distance_per_time();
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
            [x, y, third, fourth]
        };
        (0..self.sites.len()).map(point).collect()
    }
}

/// Gives the coordinates of a point of the plane on axes that are turned anticlockwise by so many degrees.
fn turn(degrees: f64) -> impl Fn([Twofold; 2]) -> [Twofold; 2] {
    let (sin, cos) = sin_cos(degrees);
    let [sin, cos] = [sin, cos].map(|it| Twofold { hi: it.hi(), lo: it.lo() });
    move |[x, y]| [x * cos + y * sin, y * cos - x * sin]
}
