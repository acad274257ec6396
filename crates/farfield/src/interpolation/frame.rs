//! The box in which a group of sites is interpolated.

use std::ops::Range;

use covariance::Covariance;
use geometry::{EARTH_RADIUS_KM, Sites, precise_sin_cos};
use serde::Serialize;
use tile::{PANEL, Twofold};

use super::chebyshev::rule;
use super::{MAX_ORDER, Orders, Points, rank};

/// Covers the rounding of a side's length, or of a gap.
const SLACK: f64 = 8.0 * f64::EPSILON;
/// A frame is loosened by this factor. It moves a place in the frame by a hundred or more units in its last bit, and by a
/// fraction of one that varies from place to place.
const LOOSENING: f64 = 1.0 + 101.0 * f64::EPSILON;

/// The logarithm of how much more the sizes of two frames' Chebyshev coefficients add up to than their differences' do.
const CHEBYSHEV_MARGIN: f64 = 4.0;
/// That takes a frame at most this many degrees beyond those of the differences.
const FURTHER_DEGREES: f64 = 3.0;

/// A box round some sites. Any side may have no length.
///
/// On the sphere its axes are longitude and latitude, in degrees. It may then cross the date line or touch a pole.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Frame {
    centre: [f64; 3],
    half: [f64; 3],
    /// On the sphere, the radii of the smallest and the largest circle of latitude that it meets.
    circles: Option<[f64; 2]>,
    /// The least and the greatest [fourth coordinate](Sites::fourth_between). It counts in distances, and has no nodes.
    fourth: [f64; 2],
}

/// One side of a frame, as the error bound sees it from another frame.
#[derive(Clone, Copy, Debug)]
pub(super) struct Side {
    /// At least half its length.
    pub half: f64,
    /// Half the angle of its arc, in radians. Zero if it is straight.
    pub angle: f64,
}

/// The covariance between two frames, as a function of three *variables* from -1 to 1. Those are the differences along the
/// axes. On the sphere they are the difference of the longitudes, the first frame's latitude, and the second's.
pub(crate) struct Differences {
    /// Their sides are the variables.
    pub frames: [Frame; 2],
    /// For each of the two original frames, what a variable gains as a site goes from its middle to its edge.
    pub shares: [[f64; 3]; 2],
}

impl Differences {
    /// For each variable, the axis of one original frame that moves it.
    pub fn axes(&self, side: usize) -> [usize; 3] {
        if side == 1 && self.is_spherical() { [0, 2, 1] } else { [0, 1, 2] }
    }

    pub fn is_spherical(&self) -> bool {
        self.frames[0].is_spherical()
    }

    /// Whether the covariance is an even function of the third variable, and not a constant.
    pub fn is_even(&self) -> bool {
        let [a, b] = &self.frames;
        a.centre[2] == b.centre[2] && b.half[2] > 0.0
    }

    /// The orders of the variables, from those of the two [frames](Self::frames).
    pub fn of_variables(&self, [a, b]: [Orders; 2]) -> Orders {
        if self.is_spherical() { [a[0], a[1], b[1]] } else { [a[0], b[1], b[2]] }
    }

    /// The orders of one original frame that a polynomial of these orders in the variables reads.
    pub fn of_side(&self, side: usize, orders: Orders) -> Orders {
        self.axes(side).map(|variable| if self.shares[side][variable] == 0.0 { 1 } else { orders[variable] })
    }

    /// About the orders at which each original frame's own Chebyshev coefficients are as small as the variables' are at these.
    /// Its side is only a share of a variable's, so the singularity is further from it. On a surface only.
    pub fn in_chebyshev(&self, orders: Orders) -> [Orders; 2] {
        let [a, b] = &self.frames;
        let mut sides = [0, 1].map(|side| self.of_side(side, orders));
        for (axis, [own, other]) in
            [[a, b], [b, a]].into_iter().enumerate().take(2 - usize::from(self.is_spherical()))
        {
            let ([along, across], order) = (own.singularity(other, axis), orders[axis] as f64);
            // The logarithm of the Bernstein ellipse of a side with this share, at the near end of the variable's.
            let rate = |share: f64| {
                let to = |end: f64| {
                    (((along - 1.0).max(-share) / share + end).powi(2) + (across / share).powi(2)).sqrt()
                };
                let major = (to(0.0) + to(2.0)) / 2.0;
                libm::logf((major + (major * major - 1.0).sqrt()) as f32)
            };
            let whole = rate(1.0);
            for (orders, shares) in sides.iter_mut().zip(self.shares).filter(|it| it.0[axis] > 1) {
                let needed =
                    (order * f64::from(whole) + CHEBYSHEV_MARGIN) / f64::from(rate(shares[axis].abs()));
                orders[axis] = (needed.min(order + FURTHER_DEGREES).ceil() as usize).clamp(1, MAX_ORDER);
            }
        }
        sides
    }

    /// The variables at a point of each original frame, without rounding.
    #[cfg(test)]
    pub fn precise_variables(&self, points: [[f64; 3]; 2]) -> [Twofold; 3] {
        let [a, b] = &self.frames;
        let [own, its] = [0, 1]
            .map(|side| [0, 1, 2].map(|axis| self.frames[side].precise_offset(axis, points[side][axis])));
        let scaled = |length: Twofold, half: f64| if half > 0.0 { length / half } else { Twofold::ZERO };
        let first = scaled(own[0] - its[0], a.half[0]);
        match a.circles {
            None => [first, scaled(its[1] - own[1], b.half[1]), scaled(its[2] - own[2], b.half[2])],
            Some(_) => [first, scaled(own[1], a.half[1]), scaled(its[1], b.half[1])],
        }
    }

    /// The squared distance at some `nodes` of each variable, in double-double. It is `sum + factor * along`, where `along`
    /// has a number for each node of the first variable. The other two are listed for the rest, with the second running faster.
    #[inline(always)]
    pub fn precise_squares(&self, nodes: [&[Twofold]; 3]) -> (Vec<Twofold>, Vec<[Twofold; 2]>) {
        let [a, b] = &self.frames;
        let (mut along, mut rest) =
            (Vec::with_capacity(nodes[0].len()), Vec::with_capacity(nodes[1].len() * nodes[2].len()));
        let middle = [0, 1, 2].map(|axis| b.precise_offset(axis, a.centre[axis]));
        if a.circles.is_none() {
            for &node in nodes[0] {
                let gap = middle[0] + node * a.half[0];
                along.push(gap * gap);
            }
            for &node in nodes[2] {
                let up = middle[2] - node * b.half[2];
                for &node in nodes[1] {
                    let across = middle[1] - node * b.half[1];
                    rest.push([up * up + across * across, 1.0.into()]);
                }
            }
            return (along, rest);
        }
        let (along, [own, its]) = self.on_the_sphere(nodes);
        for [its_height, its_radius] in its {
            for &[height, radius] in &own {
                let (up, out) = (height - its_height, radius - its_radius);
                rest.push([up * up + out * out, radius * its_radius]);
            }
        }
        (along, rest)
    }

    /// Writes the covariances at those on the sphere, in double, and up to [`MAX_ORDER`] more numbers that mean nothing.
    pub fn covariances(&self, covariance: &Covariance, nodes: [&[Twofold]; 3], values: &mut [f64]) {
        let count = rank(nodes.map(<[_]>::len));
        tile::vectorized(
            #[inline(always)]
            || self.squared_chords(nodes, values),
        );
        let last = values[count - 1];
        values[count..][..PANEL].fill(last);
        covariance.at_squared_distances(&mut values.as_chunks_mut().0[..count.div_ceil(PANEL)]);
    }

    /// Each is within seven roundoffs of itself, as that between two sites is.
    #[inline(always)]
    fn squared_chords(&self, nodes: [&[Twofold]; 3], squares: &mut [f64]) {
        let ((along, [own, its]), mut chords) = (self.on_the_sphere(nodes), [0.0; MAX_ORDER]);
        chords.iter_mut().zip(&along).for_each(|(chord, precise)| *chord = precise.hi);
        let (gap, mut first) = (|a: Twofold, b: Twofold| (a.hi - b.hi) + (a.lo - b.lo), 0);
        for &[its_height, its_radius] in &its {
            for &[height, radius] in &own {
                let (up, out) = (gap(height, its_height), gap(radius, its_radius));
                let (sum, factor) = (up.mul_add(up, out * out), radius.hi * its_radius.hi);
                // A line reaches into the next, which is written later.
                for (square, chord) in squares[first..][..MAX_ORDER].iter_mut().zip(&chords) {
                    *square = factor.mul_add(*chord, sum);
                }
                first += along.len();
            }
        }
    }

    /// The squared chord of a unit circle at each difference of the longitudes, and the height and the radius of each latitude.
    #[inline(always)]
    fn on_the_sphere(&self, nodes: [&[Twofold]; 3]) -> (Vec<Twofold>, [Vec<[Twofold; 2]>; 2]) {
        let ([a, b], mut angles) = (&self.frames, nodes.concat());
        let middles = [b.precise_offset(0, a.centre[0]) * 0.5, a.centre[1].into(), b.centre[1].into()];
        let (halves, ends) =
            ([a.half[0] / 2.0, a.half[1], b.half[1]], [nodes[0].len(), angles.len() - nodes[2].len()]);
        for (nth, angle) in angles.iter_mut().enumerate() {
            let variable = ends.partition_point(|&end| end <= nth);
            *angle = *angle * halves[variable] + middles[variable];
        }
        let (mut all, mut along) = (precise_sin_cos(&angles), Vec::with_capacity(ends[0]));
        for &[sine, _] in &all[..ends[0]] {
            along.push(sine * sine * 4.0);
        }
        for unit in all[ends[0]..].as_flattened_mut() {
            *unit = *unit * EARTH_RADIUS_KM;
        }
        (along, [all[ends[0]..ends[1]].to_vec(), all[ends[1]..].to_vec()])
    }
}

/// The [nodes](Frame::nodes) of a frame where they would lie without rounding.
pub(crate) enum PreciseNodes {
    /// Their coordinates along each axis.
    Flat([Vec<Twofold>; 3]),
    /// The sines and cosines of their longitudes and of their latitudes.
    Spherical([Vec<[Twofold; 2]>; 2]),
}

impl PreciseNodes {
    /// One of them, in the order of [`Frame::nodes`].
    #[inline(always)]
    pub fn get(&self, index: usize) -> [Twofold; 3] {
        match self {
            Self::Flat([x, y, z]) => {
                [x[index / z.len() / y.len()], y[index / z.len() % y.len()], z[index % z.len()]]
            }
            Self::Spherical([lon, lat]) => in_space(lon[index / lat.len()], lat[index % lat.len()]),
        }
    }
}

/// The point of the sphere with these sines and cosines of its longitude and its latitude.
#[inline(always)]
fn in_space([sin_lon, cos_lon]: [Twofold; 2], [sin_lat, cos_lat]: [Twofold; 2]) -> [Twofold; 3] {
    let circle = cos_lat * EARTH_RADIUS_KM;
    [circle * cos_lon, circle * sin_lon, sin_lat * EARTH_RADIUS_KM]
}

impl Frame {
    /// The smallest frame round these sites, of which there must be some.
    pub fn around(sites: &Sites, range: Range<usize>) -> Self {
        let is_spherical = sites.degrees().is_some();
        let points = || range.clone().map(|index| coordinates(sites, index));
        let plain = Self::of(points(), is_spherical)
            .widened(margins(sites, range.clone()))
            .with_fourth(sites.fourth_between(range.clone()));
        if !is_spherical || plain.half[0] <= 90.0 {
            return plain;
        }
        let first = coordinates(sites, range.start)[0];
        let turned = Self::of(points().map(|[lon, lat, _]| [first + turn(lon, first), lat, 0.0]), true);
        // Turning has rounded the longitudes, so the width is measured again.
        let half = points().map(|[lon, ..]| turn(lon, turned.centre[0]).abs()).fold(0.0, f64::max);
        if half < plain.half[0] { Self { half: [half, turned.half[1], 0.0], ..turned } } else { plain }
    }

    /// A frame round some others, of which there must be one.
    pub(crate) fn round(frames: &[Self]) -> Self {
        let (first, is_spherical) = (frames[0].centre[0], frames[0].is_spherical());
        let corner = |(frame, sign): (&Self, f64)| {
            let [x, y, z] = [0, 1, 2].map(|axis| sign * frame.half[axis]);
            let [lon, lat, up] = frame.centre;
            match is_spherical {
                true => [first + turn(lon, first) + x, (lat + y).clamp(-90.0, 90.0), 0.0],
                false => [lon + x, lat + y, up + z],
            }
        };
        let all = Self::of(itertools::iproduct!(frames, [-1.0, 1.0]).map(corner), is_spherical);
        // The corners were rounded. A side of no length stays so, or it would need nodes.
        let margin = |axis: usize| {
            let size = if is_spherical { 720.0 } else { all.centre[axis].abs() + all.half[axis] };
            let is_flat =
                frames.iter().all(|it| it.half[axis] == 0.0 && it.centre[axis] == frames[0].centre[axis]);
            if is_flat { 0.0 } else { 4.0 * f64::EPSILON * size }
        };
        let fourth = frames
            .iter()
            .fold(frames[0].fourth, |[low, high], it| [low.min(it.fourth[0]), high.max(it.fourth[1])]);
        let mut all = all.widened([0, 1, 2].map(margin)).with_fourth(fourth);
        if is_spherical {
            all.half[0] = all.half[0].min(180.0);
        }
        all
    }

    /// The smallest frame round points of the chart, whose longitudes are taken as they are.
    pub(crate) fn of(points: impl Iterator<Item = [f64; 3]>, is_spherical: bool) -> Self {
        let (mut low, mut high) = ([f64::INFINITY; 3], [f64::NEG_INFINITY; 3]);
        for point in points {
            for axis in 0..3 {
                (low[axis], high[axis]) = (low[axis].min(point[axis]), high[axis].max(point[axis]));
            }
        }
        let centre = [0, 1, 2].map(|axis| low[axis] / 2.0 + high[axis] / 2.0);
        let half = [0, 1, 2].map(|axis| (high[axis] - centre[axis]).max(centre[axis] - low[axis]));
        let (poleward, equatorward) = (low[1].abs().max(high[1].abs()), 0f64.clamp(low[1], high[1]));
        let circles = is_spherical.then(|| [poleward, equatorward].map(|lat| EARTH_RADIUS_KM * cosine(lat)));
        Self { centre, half, circles, fourth: [0.0; 2] }
    }

    /// The same for sites whose fourth coordinates lie between these.
    pub(crate) fn with_fourth(self, fourth: [f64; 2]) -> Self {
        Self { fourth, ..self }
    }

    /// Half of how far its sites reach along the fourth axis.
    pub fn half_of_fourth(&self) -> f64 {
        self.fourth[1] / 2.0 - self.fourth[0] / 2.0
    }

    /// Whether a fourth coordinate is in the lower half of that.
    pub(crate) fn is_before_middle_of_fourth(&self, fourth: f64) -> bool {
        fourth < self.fourth[0].midpoint(self.fourth[1])
    }

    /// With so much more on each side.
    pub(crate) fn widened(self, margins: [f64; 3]) -> Self {
        Self { half: [0, 1, 2].map(|axis| self.half[axis] + margins[axis]), ..self }
    }

    /// With the centre and the side of an `outer` frame, along each axis on which it has at least this `share` of that side.
    pub(crate) fn filling(mut self, outer: &Self, share: f64) -> Self {
        for axis in 0..3 {
            if self.half[axis] >= share * outer.half[axis] {
                (self.centre[axis], self.half[axis]) = (outer.centre[axis], outer.half[axis]);
                self.circles = if axis == 1 { outer.circles } else { self.circles };
            }
        }
        self
    }

    /// Hardly wider, but every place in it is rounded differently.
    pub(crate) fn loosened(self) -> Self {
        Self { half: self.half.map(|half| half * LOOSENING), ..self }
    }

    /// Two frames with three sides between them, whose points are as far apart as any points of these two. Along an axis on
    /// which only the difference of two places counts, one of them has both sides added up, and the other has none.
    pub(crate) fn differences(&self, other: &Self) -> Differences {
        let sums = [0, 1, 2].map(|axis| (self.half[axis] + other.half[axis]) * (1.0 + f64::EPSILON));
        let share = |frame: &Self, axis: usize| {
            if frame.half[axis] > 0.0 { frame.half[axis] / sums[axis] } else { 0.0 }
        };
        let [own, its] = [self, other].map(|frame| [0, 1, 2].map(|axis| share(frame, axis)));
        let (halves, shares) = match self.circles {
            None => (
                [[sums[0], 0.0, 0.0], [0.0, sums[1], sums[2]]],
                [[own[0], -own[1], -own[2]], [-its[0], its[1], its[2]]],
            ),
            Some(_) => (
                [[sums[0], self.half[1], 0.0], [0.0, other.half[1], 0.0]],
                [[own[0], f64::from(own[1] > 0.0), 0.0], [-its[0], 0.0, f64::from(its[1] > 0.0)]],
            ),
        };
        Differences {
            frames: [Self { half: halves[0], ..*self }, Self { half: halves[1], ..*other }],
            shares,
        }
    }

    pub(crate) fn is_spherical(&self) -> bool {
        self.circles.is_some()
    }

    /// Half the length of each side, as a distance.
    pub fn half_sides(&self) -> [f64; 3] {
        self.circles.map_or(self.half, |_| self.sides(self).map(|side| side.half))
    }

    /// No point of this frame is nearer than this to a point of the other.
    pub fn gap(&self, other: &Self) -> f64 {
        let apart = |axis| self.apart(other, axis);
        let square = match (self.circles, other.circles) {
            // The haversine formula.
            (Some([own, _]), Some([its, _])) => {
                let chord = |axis| 2.0 * libm::sin(apart(axis).to_radians() / 2.0);
                own * its * chord(0).powi(2) + (EARTH_RADIUS_KM * chord(1)).powi(2)
            }
            _ => {
                let fourth =
                    (self.fourth[0] - other.fourth[1]).max(other.fourth[0] - self.fourth[1]).max(0.0);
                apart(0).powi(2) + apart(1).powi(2) + apart(2).powi(2) + fourth.powi(2)
            }
        };
        square.sqrt() * (1.0 - SLACK)
    }

    /// The gap, over half the diagonal of the box of all differences between points of the two frames.
    pub(crate) fn separation(&self, other: &Self) -> f64 {
        let [own, its] = [self, other].map(Self::half_sides);
        self.gap(other) / (0..3).map(|axis| (own[axis] + its[axis]).powi(2)).sum::<f64>().sqrt()
    }

    /// On the sphere, half of its longer side in degrees. Otherwise zero.
    pub(crate) fn half_angle(&self) -> f64 {
        self.circles.map_or(0.0, |_| self.half[0].max(self.half[1]))
    }

    /// On the sphere, half of the degrees of longitude that it spans. Otherwise zero.
    pub(crate) fn half_of_longitudes(&self) -> f64 {
        self.circles.map_or(0.0, |_| self.half[0])
    }

    /// No point of this frame is further than this from a point of the other.
    pub(crate) fn farthest(&self, other: &Self) -> f64 {
        let centre = |frame: &Self| Self::of([frame.centre].into_iter(), frame.circles.is_some());
        let radius = |frame: &Self| match (frame.half_sides(), frame.circles) {
            (sides, None) => tile::dot(&sides, &sides).sqrt(),
            // Along a meridian, and then along a circle of latitude.
            (sides, Some(_)) => sides.iter().sum(),
        };
        let most = self.circles.map_or(f64::INFINITY, |_| 2.0 * EARTH_RADIUS_KM);
        let fourth = (self.fourth[1] - other.fourth[0]).max(other.fourth[1] - self.fourth[0]);
        1.001 * most.min(centre(self).gap(&centre(other)) + radius(self) + radius(other) + fourth)
    }

    /// The interpolation nodes.
    pub fn nodes(&self, orders: Orders) -> Points {
        let along = |axis: usize| rule(orders[axis]).nodes.iter().map(move |node| node * self.half[axis]);
        let [lon, lat, z] = self.centre;
        if self.circles.is_none() {
            let ([a, b, c], half) = (orders.map(|order| &rule(order).nodes[..]), self.half);
            let offset = |[i, j, k]: [usize; 3]| [a[i] * half[0], b[j] * half[1], c[k] * half[2]];
            return Points::new([lon, lat, z, 0.0, 0.0, 0.0], orders, offset);
        }
        // The changes in the cosine and sine of an angle, which keep their relative accuracy in a small frame.
        let changes = |[cos, sin]: [f64; 2], degrees: f64| {
            let angle = degrees.to_radians();
            let (versine, sine) = (2.0 * libm::sin(angle / 2.0).powi(2), libm::sin(angle));
            [-cos * versine - sin * sine, cos * sine - sin * versine]
        };
        let centre = precise_sin_cos(&[lon.into(), lat.into()]);
        let [[sin_lon, cos_lon], [sin_lat, cos_lat]] =
            [centre[0], centre[1]].map(|units| units.map(|it| it.hi));
        let by_lon: Vec<_> = along(0).map(|step| changes([cos_lon, sin_lon], step)).collect();
        let by_lat: Vec<_> = along(1).map(|step| changes([cos_lat, sin_lat], step)).collect();
        let offset = |[i, j, _]: [usize; 3]| {
            let ([x, y], [out, up]) = (by_lon[i], by_lat[j]);
            let [x, y] = [out * cos_lon + (cos_lat + out) * x, out * sin_lon + (cos_lat + out) * y];
            [x * EARTH_RADIUS_KM, y * EARTH_RADIUS_KM, up * EARTH_RADIUS_KM]
        };
        let [x, y, z] = in_space(centre[0], centre[1]);
        Points::new([x.hi, y.hi, z.hi, x.lo, y.lo, z.lo], orders, offset)
    }

    /// The same in double-double. On the sphere the third order must be 1.
    pub(crate) fn precise_nodes(&self, orders: Orders) -> PreciseNodes {
        let along = |axis: usize| {
            let nodes = rule(orders[axis]).precise_nodes.iter();
            nodes.map(move |&node| node * self.half[axis] + self.centre[axis])
        };
        match self.circles {
            None => PreciseNodes::Flat([0, 1, 2].map(|axis| along(axis).collect())),
            Some(_) => {
                PreciseNodes::Spherical([0, 1].map(|axis| precise_sin_cos(&Vec::from_iter(along(axis)))))
            }
        }
    }

    /// Row by row, the weight of each node in the value at each of these sites, which must lie in the frame.
    pub fn lagrange(&self, sites: &Sites, range: Range<usize>, orders: Orders) -> Vec<f64> {
        basis(range.map(|index| self.unit(sites, index)), orders)
    }

    /// The same for the nodes of a frame within this one. If none of its orders is less than ours, then
    /// interpolating through those nodes adds no error. On the sphere, a frame that is over half a turn wide may
    /// not hold the frame round some of its own sites.
    pub fn transfer(&self, orders: Orders, inner: &Self, inner_orders: Orders) -> Vec<f64> {
        let along = |axis: usize| {
            let (shift, scale) = self.place(inner, axis);
            rule(inner_orders[axis]).nodes.iter().map(move |node| shift + scale * node)
        };
        basis(itertools::iproduct!(along(0), along(1), along(2)).map(<[f64; 3]>::from), orders)
    }

    /// A site, in coordinates that run from -1 to 1 across the frame.
    pub(crate) fn unit(&self, sites: &Sites, index: usize) -> [f64; 3] {
        let (point, lost) = (coordinates(sites, index), remainders(sites, index));
        [0, 1, 2].map(|axis| self.in_units(axis, self.precise_offset(axis, point[axis]) + lost[axis]))
    }

    /// One such coordinate of up to `N` sites. The rest are zero.
    #[inline(always)]
    pub(crate) fn units<const N: usize>(&self, axis: usize, sites: &Sites, range: Range<usize>) -> [f64; N] {
        let mut units = [0.0; N];
        if let Some(degrees) = sites.degrees() {
            for (unit, site) in units.iter_mut().zip(range) {
                *unit = self.in_units(axis, self.precise_offset(axis, degrees[site][axis]));
            }
            return units;
        }
        let parts = sites.parts_in(range);
        for ((unit, &hi), &lo) in units.iter_mut().zip(parts[axis]).zip(parts[axis + 3]) {
            *unit = self.in_units(axis, Twofold::sum_of(hi, -self.centre[axis]) + lo);
        }
        units
    }

    pub(crate) fn is_before_centre(&self, point: [f64; 3], axis: usize) -> bool {
        point[axis] < self.centre[axis]
    }

    /// The centre of an inner frame and half its side, in those coordinates.
    pub(crate) fn place(&self, inner: &Self, axis: usize) -> (f64, f64) {
        (
            self.in_units(axis, self.precise_offset(axis, inner.centre[axis])),
            self.in_units(axis, inner.half[axis].into()),
        )
    }

    /// How often a point is rounded as it is moved to another centre, and a node as it is made.
    pub(super) fn roundings(&self) -> (f64, f64) {
        if self.circles.is_some() { (3.0, 8.0) } else { (2.0, 2.0) }
    }

    pub(super) fn sides(&self, other: &Self) -> [Side; 3] {
        let (Some([_, own]), Some([_, its])) = (self.circles, other.circles) else {
            return self.half.map(|half| Side { half: half * (1.0 + SLACK), angle: 0.0 });
        };
        // A complex longitude moves the squared distance in proportion to the radii of both points' circles.
        let radii = [(own * own.max(its)).sqrt(), EARTH_RADIUS_KM, 0.0];
        [0, 1, 2].map(|axis| {
            let angle = self.half[axis].to_radians() * (1.0 + SLACK);
            Side { half: radii[axis] * angle, angle }
        })
    }

    /// In halves of one side: how far at least from its middle, along it and across it, lies the complex point that is
    /// at no distance from some point of the other frame.
    pub(super) fn singularity(&self, other: &Self, axis: usize) -> [f64; 2] {
        let along = (self.between(other, axis) - other.half[axis]).max(0.0);
        let apart = |turn: usize| self.apart(other, (axis + turn) % 3);
        let place = match (self.circles, other.circles) {
            (Some([_, own]), Some([_, its])) if axis == 0 => {
                let half_chord = EARTH_RADIUS_KM * libm::sin(apart(1).to_radians() / 2.0);
                [along, 2.0 * libm::asinh(half_chord / (own * its).sqrt()).to_degrees()]
            }
            (Some(_), Some([least, _])) => self.singular_latitude(other, least / EARTH_RADIUS_KM),
            _ => [along, (apart(1).powi(2) + apart(2).powi(2)).sqrt()],
        };
        place.map(|length| length * (1.0 - SLACK) / self.half[axis])
    }

    /// That [singularity](Self::singularity) along a meridian, in degrees. No latitude of the other frame has a smaller `cosine`.
    ///
    /// Drop the perpendicular from a point to the meridian's great circle. The singularity's real part is the latitude of the foot,
    /// and the hyperbolic tangent of its imaginary part is the sine of the perpendicular.
    fn singular_latitude(&self, other: &Self, cosine: f64) -> [f64; 2] {
        let furthest = (self.offset(0, other.centre[0]).abs() + self.half[0] + other.half[0]) * (1.0 + SLACK);
        let turns = [self.apart(other, 0), furthest.min(180.0)].map(|it| libm::sincos(it.to_radians()));
        let across = (cosine * turns[0].0.min(turns[1].0 - SLACK)).max(0.0);
        // Mirrored, so that the other frame is to the north. The foot is monotonic in the turn and in the latitude.
        let way = (other.centre[1] - self.centre[1]).signum();
        let (own, south) = (way * self.centre[1], way * other.centre[1] - other.half[1]);
        let (sin, cos) = libm::sincos(south.to_radians());
        let foot = |(_, turn): (f64, f64)| libm::atan2(sin, cos * turn).to_degrees();
        let beyond = match (turns[1].1 > 0.0, south > 0.0) {
            (true, is_north) => foot(turns[usize::from(!is_north)]) - own,
            // Some feet lie beyond the pole, and they may be nearer the other way round.
            (false, true) => (foot(turns[0]).min(90.0) - own).min(180.0 + own),
            (false, false) if turns[0].1 < 0.0 => 90.0 - own.abs(),
            (false, false) => 0.0,
        };
        [(beyond - 180.0 * SLACK).max(0.0), (across + across.powi(3) / 3.0).to_degrees()]
    }

    /// At most the distance between the centres along an axis of the chart.
    fn between(&self, other: &Self, axis: usize) -> f64 {
        self.offset(axis, other.centre[axis]).abs() * (1.0 - SLACK)
    }

    /// At most the gap along that axis.
    fn apart(&self, other: &Self, axis: usize) -> f64 {
        (self.between(other, axis) - self.half[axis] - other.half[axis]).max(0.0)
    }

    fn offset(&self, axis: usize, coordinate: f64) -> f64 {
        match self.circles {
            Some(_) if axis == 0 => turn(coordinate, self.centre[0]),
            _ => coordinate - self.centre[axis],
        }
    }

    /// The same without rounding.
    #[inline(always)]
    fn precise_offset(&self, axis: usize, coordinate: f64) -> Twofold {
        let offset = Twofold::sum_of(coordinate, -self.centre[axis]);
        match self.circles {
            Some(_) if axis == 0 && offset.hi.abs() > 180.0 => offset - 360.0 * (offset.hi / 360.0).round(),
            _ => offset,
        }
    }

    /// It rounds once, so that [loosening](Self::loosened) changes all of its error.
    #[inline(always)]
    fn in_units(&self, axis: usize, length: Twofold) -> f64 {
        let half = self.half[axis];
        if half == 0.0 {
            return 0.0;
        }
        let most = length.hi / half;
        most + ((-most).mul_add(half, length.hi) + length.lo) / half
    }
}

/// A site as a point of the chart.
pub(crate) fn coordinates(sites: &Sites, index: usize) -> [f64; 3] {
    sites.degrees().map_or_else(|| sites.point(index), |degrees| [degrees[index][0], degrees[index][1], 0.0])
}

/// What rounding took from those coordinates, if a model has placed the site.
fn remainders(sites: &Sites, index: usize) -> [f64; 3] {
    if sites.degrees().is_some() { [0.0; 3] } else { sites.precise_point(index).map(|it| it.lo) }
}

/// How far these sites may lie outside the frame round their rounded coordinates.
pub(crate) fn margins(sites: &Sites, range: Range<usize>) -> [f64; 3] {
    let widen = |most: [f64; 3], lost: [f64; 3]| [0, 1, 2].map(|axis| most[axis].max(lost[axis].abs()));
    range.map(|index| remainders(sites, index)).fold([0.0; 3], widen)
}

fn basis(points: impl Iterator<Item = [f64; 3]>, orders: Orders) -> Vec<f64> {
    let mut weights = Vec::with_capacity(points.size_hint().0 * rank(orders));
    for point in points {
        let [x, y, z] = [0, 1, 2].map(|axis| rule(orders[axis]).lagrange(point[axis]));
        for x in &x[..orders[0]] {
            match orders[2] {
                1 => weights.extend(y[..orders[1]].iter().map(|y| x * y)),
                depth => {
                    y[..orders[1]].iter().for_each(|y| weights.extend(z[..depth].iter().map(|z| x * y * z)));
                }
            }
        }
    }
    weights
}

/// The longitude east of `from`, within half a turn, rounded only once.
fn turn(lon: f64, from: f64) -> f64 {
    let difference = lon - from;
    if difference.abs() <= 180.0 {
        return difference;
    }
    let kept = difference + from;
    let lost = (lon - kept) - (from + (difference - kept));
    difference - 360.0 * (difference / 360.0).round() + lost
}

/// Of a latitude, with its relative accuracy near a pole.
fn cosine(lat: f64) -> f64 {
    libm::sin((90.0 - lat.abs()).to_radians())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Gaps and sides on the sphere are taken from the circles.
    #[test]
    fn a_frame_that_fills_its_latitudes_has_their_circles() {
        let frame = |south, north| Frame::of([[0.0, south, 0.0], [9.0, north, 0.0]].into_iter(), true);
        assert_eq!(frame(70.2, 89.8).filling(&frame(70.0, 90.0), 0.95), frame(70.0, 90.0));
        assert_eq!(frame(72.0, 89.8).filling(&frame(70.0, 90.0), 0.95), frame(72.0, 89.8));
    }

    #[test]
    fn a_loosened_frame_does_not_share_the_rounding_of_places() {
        let scattered = |nth: usize| (nth as f64 * 0.618_033_988_7).fract().powi(3);
        for place in [&scattered as &dyn Fn(usize) -> f64, &|nth| 5e6 + 30.0 * nth as f64] {
            let sites = Sites::from_points((0..2_000).map(|nth| [place(nth), 0.0, 0.0]));
            let frame = Frame::around(&sites, 0..sites.len());
            let [tight, loose] = [frame, frame.loosened()].map(|frame| {
                let exact = |site| frame.precise_offset(0, sites.point(site)[0]) / frame.half[0];
                (0..sites.len())
                    .map(|site| (exact(site) - frame.unit(&sites, site)[0]).hi)
                    .collect::<Vec<_>>()
            });
            assert!(tile::dot(&tight, &loose).abs() < 0.2 * tile::dot(&tight, &tight));
        }
    }
}
