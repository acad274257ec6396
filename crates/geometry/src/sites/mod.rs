//! Where the measurements were taken.

mod bounds;
pub(crate) mod sphere;

pub use bounds::Bounds;
pub use sphere::{EARTH_RADIUS_KM, precise_sin_cos};
use tile::Twofold;

use crate::marks::Stack;

/// A point's three coordinates, then what rounding took from each.
pub const PARTS: usize = 6;

/// Points in 2-D or 3-D Euclidean space.
///
/// Coordinates are kept exactly as given, neither centred nor scaled: the difference of two nearby
/// coordinates is then exact, however far from the origin they lie.
#[derive(Clone, Debug, PartialEq)]
pub struct Sites {
    parts: [Vec<f64>; PARTS],
    /// The parts from here on are all zero: 2 in the plane, 3 in space, and 6 on the sphere.
    parts_used: usize,
    /// On the sphere, longitude and latitude as they were given.
    degrees: Option<Vec<[f64; 2]>>,
    /// Only sites with both a height and a time have a fourth coordinate.
    fourth: Option<Vec<Twofold>>,
    noise: Option<Vec<f64>>,
    blur: Blur,
    /// Only if they are of replicates.
    stack: Option<Stack>,
}

/// What the rounding of a map can have done to the distances between sites. Equal sites stay equal.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Blur {
    /// No distance is off by more.
    pub error: f64,
    /// No two different sites should be nearer.
    pub least: f64,
}

impl Sites {
    /// Sites at these finite points. In 2-D the last coordinate is zero.
    pub fn from_points(points: impl IntoIterator<Item = [f64; 3]>) -> Self {
        Self::from_parts(points.into_iter().map(|[x, y, z]| [x, y, z, 0.0, 0.0, 0.0]))
    }

    /// Sites at `[longitude, latitude]` in degrees, so that distances are chords in km.
    pub fn from_lon_lat(places: impl IntoIterator<Item = [f64; 2]>) -> Self {
        let places: Vec<_> = places.into_iter().collect();
        let positions = places.iter().map(|&[lon, lat]| sphere::position(lon, lat));
        let sites =
            Self::from_parts(positions.map(|[x, y, z]| [x.hi(), y.hi(), z.hi(), x.lo(), y.lo(), z.lo()]));
        Self { degrees: Some(places), ..sites }
    }

    /// Sites at points that one double cannot hold, such as a centre plus an offset.
    pub fn from_precise_points(points: impl IntoIterator<Item = [Twofold; 3]>) -> Self {
        Self::from_parts(points.into_iter().map(|[x, y, z]| [x.hi, y.hi, z.hi, x.lo, y.lo, z.lo]))
    }

    /// Sites that a [`Metric`](crate::Metric) has placed, with that [blur](Self::blur).
    pub fn from_placed(points: impl Iterator<Item = [Twofold; 4]>, blur: Blur) -> Self {
        let mut fourth = Vec::new();
        let sites = Self::from_precise_points(points.map(|[x, y, z, last]| {
            fourth.push(last);
            [x, y, z]
        }));
        Self { fourth: fourth.iter().any(|it| it.hi != 0.0).then_some(fourth), blur, ..sites }
    }

    pub(crate) fn with_stack(self, stack: Option<Stack>) -> Self {
        Self { stack, ..self }
    }

    /// How much memory they take.
    pub fn heap_bytes(&self) -> usize {
        fn of<T>(list: &Option<Vec<T>>) -> usize {
            list.as_deref().map_or(0, size_of_val)
        }
        PARTS * size_of_val(&*self.parts[0]) + of(&self.degrees) + of(&self.fourth) + of(&self.noise)
    }

    /// The same sites with this [known noise](Self::noise).
    pub fn with_noise(self, noise: Option<Vec<f64>>) -> Self {
        Self { noise, ..self }
    }

    fn from_parts(sites: impl Iterator<Item = [f64; PARTS]>) -> Self {
        let parts: [Vec<f64>; PARTS] =
            sites.map(<(f64, f64, f64, f64, f64, f64)>::from).collect::<(_, _, _, _, _, _)>().into();
        let suffices = |&used: &usize| parts[used..].iter().flatten().all(|&part| part == 0.0);
        let parts_used = [2, 3].into_iter().find(suffices).unwrap_or(PARTS);
        Self {
            parts_used,
            parts,
            degrees: None,
            fourth: None,
            noise: None,
            blur: Blur::default(),
            stack: None,
        }
    }

    /// The number of sites.
    pub fn len(&self) -> usize {
        self.parts[0].len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The coordinates of one site; on the sphere, rounded.
    pub fn point(&self, index: usize) -> [f64; 3] {
        [0, 1, 2].map(|axis| self.parts[axis][index])
    }

    /// The same without rounding.
    pub fn precise_point(&self, index: usize) -> [Twofold; 3] {
        [0, 1, 2].map(|axis| Twofold { hi: self.parts[axis][index], lo: self.parts[axis + 3][index] })
    }

    /// The same with the fourth coordinate, which is zero unless the sites [have one](Self::has_fourth).
    #[inline(always)]
    pub fn placed(&self, index: usize) -> [Twofold; 4] {
        let [x, y, z] = self.precise_point(index);
        [x, y, z, self.fourth.as_ref().map_or(Twofold::ZERO, |all| all[index])]
    }

    /// Whether distances take a fourth coordinate. Orders ignore it, and nothing may be interpolated between such sites.
    pub fn has_fourth(&self) -> bool {
        self.fourth.is_some()
    }

    /// The known error variance of the measurement at each site, if there is one.
    pub fn noise(&self) -> Option<&[f64]> {
        self.noise.as_deref()
    }

    /// What placing the sites has done to their distances.
    pub fn blur(&self) -> Blur {
        self.blur
    }

    /// The replicate of one of its points.
    pub(crate) fn replicate_of(&self, point: &[f64; 3]) -> i64 {
        self.stack.map_or(0, |stack| (point[2] / stack.step).round() as i64)
    }

    /// Whether placing these new sites may have parted two that are correlated. Their covariances with the data are
    /// right even so, but they cannot be drawn jointly.
    pub fn is_torn(&self) -> bool {
        self.stack.is_some_and(|stack| stack.is_torn)
    }

    /// Every site in turn.
    pub fn points(&self) -> impl ExactSizeIterator<Item = [f64; 3]> + '_ {
        (0..self.len()).map(|index| self.point(index))
    }

    /// The sites with these indices, in that order.
    pub fn select(&self, indices: &[u32]) -> Self {
        let parts = indices.iter().map(|&index| self.parts().map(|part| part[index as usize]));
        Self {
            degrees: self.degrees().map(|all| selected(all, indices)),
            fourth: self.fourth.as_ref().map(|all| selected(all, indices)),
            noise: self.noise().map(|all| selected(all, indices)),
            blur: self.blur,
            stack: self.stack,
            ..Self::from_parts(parts)
        }
    }

    /// The longitude and latitude of every site, if they lie on the sphere.
    pub fn degrees(&self) -> Option<&[[f64; 2]]> {
        self.degrees.as_deref()
    }

    /// The diagonal of the bounding box: no two sites are further apart.
    pub fn diameter(&self) -> f64 {
        Bounds::of(self.points()).diagonal()
    }

    /// The squared distance between two sites, exactly as the covariance sees it.
    pub fn squared_distance(&self, a: usize, b: usize) -> f64 {
        let square =
            precise_squared_distance(self.parts().map(|part| part[a]), self.parts().map(|part| part[b]));
        self.fourth.as_ref().map_or(square, |all| {
            let gap = (all[a].hi - all[b].hi) + (all[a].lo - all[b].lo);
            gap.mul_add(gap, square)
        })
    }

    /// The three coordinates of every site, and then what rounding took from each of the three.
    pub fn parts(&self) -> [&[f64]; PARTS] {
        let [a, b, c, d, e, f] = &self.parts;
        [a, b, c, d, e, f]
    }

    /// How many of the [parts](Self::parts) a distance needs: 2 in the plane, 3 in space, all on the sphere.
    pub fn parts_used(&self) -> usize {
        self.parts_used
    }

    /// The most roundoffs by which a [squared distance](precise_squared_distance) is off, as a share of itself.
    ///
    /// A gap is rounded once, or twice on the sphere, and squaring doubles that. Each axis adds one more.
    pub fn distance_roundings(&self) -> f64 {
        match self.parts_used {
            _ if self.has_fourth() => 8.0,
            2 => 4.0,
            3 => 5.0,
            _ => 7.0,
        }
    }
}

pub(crate) fn selected<T: Copy>(all: &[T], indices: &[u32]) -> Vec<T> {
    indices.iter().map(|&index| all[index as usize]).collect()
}

/// The one order of operations that every kernel follows. Symmetric in its arguments, bit for bit.
#[inline(always)]
pub fn precise_squared_distance(a: [f64; PARTS], b: [f64; PARTS]) -> f64 {
    let gap = |axis: usize| (a[axis] - b[axis]) + (a[axis + 3] - b[axis + 3]);
    gap(2).mul_add(gap(2), gap(1).mul_add(gap(1), gap(0) * gap(0)))
}

/// Good enough to order sites by.
pub(crate) fn squared_distance(a: [f64; 3], b: [f64; 3]) -> f64 {
    let (x, y, z) = (a[0] - b[0], a[1] - b[1], a[2] - b[2]);
    x * x + y * y + z * z
}
