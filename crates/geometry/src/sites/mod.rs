//! Where the measurements were taken.

mod bounds;
mod outline;
mod shell;
pub(crate) mod sphere;
mod stack;
mod storing;

use std::ops::Range;
use std::sync::Arc;

pub use bounds::Bounds;
use serde::{Deserialize, Serialize};

pub use sphere::{EARTH_RADIUS_KM, precise_sin_cos};
use tile::{Intact, PANEL, Twofold};

pub(crate) use self::outline::{Outline, Slab};
pub(crate) use self::shell::Shell;
pub(crate) use self::stack::Stack;

pub(crate) use self::storing::Placing;
use crate::Paged;
use crate::paged::CHUNK;

/// A point's three coordinates, then what rounding took from each.
pub const PARTS: usize = 6;

/// A site as it travels without its dataset: its [parts](Sites::parts), the noise that is its own, its kind, and the two
/// parts of its fourth coordinate.
pub type Detached = [f64; PARTS + 4];

/// Stands in for a part that no site uses.
static ZEROS: [f64; CHUNK] = [0.0; CHUNK];

/// Points in 2-D or 3-D Euclidean space.
///
/// Coordinates are kept exactly as given, neither centred nor scaled: the difference of two nearby
/// coordinates is then exact, however far from the origin they lie.
///
/// [Stored](crate::stored) sites are fetched as they are read. The methods that go through every site then fetch them all.
#[derive(Clone, Debug, PartialEq)]
pub struct Sites {
    parts: [Paged<f64>; PARTS],
    /// The parts from here on are all zero: 2 in the plane, 3 in space, and 6 on the sphere.
    parts_used: usize,
    /// On the sphere, longitude and latitude as they were given.
    degrees: Option<Paged<[f64; 2]>>,
    /// Only sites with both a height and a time have a fourth coordinate.
    fourth: Option<Paged<Twofold>>,
    noise: Option<Paged<f64>>,
    scale_terms: Vec<Paged<f64>>,
    /// Only if they were placed for a model with several nuggets.
    kinds: Option<Paged<u8>>,
    /// Only if each site stands for the mean of some rows.
    stations: Option<Paged<u32>>,
    /// See [`Self::with_station_noise`].
    station_noise: Option<Paged<[f64; 2]>>,
    blur: Blur,
    /// Whether they were in the plane or on the sphere before a model without time placed them.
    is_from_surface: bool,
    /// Whether their third coordinate stands for a time.
    is_timed: bool,
    /// Only if they are of replicates.
    stack: Option<Stack>,
    /// Only if they are stored.
    outline: Option<Arc<Outline>>,
    /// Only if they are on the sphere and have a time.
    shell: Option<Shell>,
}

/// What the rounding of a map can have done to the distances between sites. Equal sites stay equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Blur {
    /// No distance is off by more.
    pub error: f64,
    /// No two different sites should be nearer, unless the error of their distance is smaller in proportion.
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
        Self { degrees: Some(places.into()), ..sites }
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
        Self { fourth: fourth.iter().any(|it| it.hi != 0.0).then(|| fourth.into()), blur, ..sites }
    }

    /// These sites and then some `new` ones, which get no known noise. The blur of new sites allows for the old ones too.
    pub fn followed_by(&self, new: &Self) -> Self {
        let placed = [self, new].into_iter().flat_map(|it| (0..it.len()).map(|site| it.placed(site)));
        let zeros = || std::iter::repeat_n(0.0, new.len());
        Self {
            degrees: self
                .degrees()
                .zip(new.degrees())
                .map(|(a, b)| a.iter().chain(b.iter()).copied().collect()),
            noise: self.noise().map(|noise| noise.iter().copied().chain(zeros()).collect()),
            kinds: self.kinds.as_ref().map(|all| all.iter().copied().chain(zeros().map(|_| 0)).collect()),
            is_from_surface: self.is_from_surface,
            is_timed: self.is_timed,
            ..Self::from_placed(placed, new.blur)
        }
    }

    /// Whether a model in space and time has placed them.
    pub fn are_timed(&self) -> bool {
        self.is_timed
    }

    /// The fourth coordinates of some sites. It is empty if they have none.
    #[inline(always)]
    pub fn fourth_in(&self, sites: Range<usize>) -> &[Twofold] {
        self.fourth.as_ref().map_or(&[], |all| &all[sites])
    }

    /// Two doubles between which the fourth coordinate of each of some sites lies. They are zero if there is none.
    pub fn fourth_between(&self, sites: Range<usize>) -> [f64; 2] {
        let Some(all) = &self.fourth else { return [0.0; 2] };
        let [[low], [high]] = Bounds::of(sites.map(|site| [all[site].hi])).corners();
        [low.next_down(), high.next_up()]
    }

    /// How much memory they take.
    pub fn heap_bytes(&self) -> usize {
        fn of<T: Serialize>(list: &Option<Paged<T>>) -> usize {
            list.as_ref().map_or(0, Paged::heap_bytes)
        }
        let used = self.parts[..self.parts_used].iter().map(Paged::heap_bytes);
        used.chain(self.degrees.iter().map(Paged::heap_bytes)).sum::<usize>()
            + of(&self.fourth)
            + of(&self.noise)
            + self.scale_terms.iter().map(Paged::heap_bytes).sum::<usize>()
            + of(&self.kinds)
            + of(&self.stations)
    }

    /// The same sites with this [known noise](Self::noise).
    pub fn with_noise(self, noise: Option<Vec<f64>>) -> Self {
        Self { noise: noise.map(Paged::from), ..self }
    }

    /// The same sites with these [terms of a scale](Self::scale_terms).
    pub(crate) fn with_scale_terms(self, scale_terms: Vec<Paged<f64>>) -> Self {
        Self { scale_terms, ..self }
    }

    /// The same sites with these [kinds](Self::kind).
    pub(crate) fn with_kinds(self, kinds: Option<Paged<u8>>) -> Self {
        Self { kinds, ..self }
    }

    /// The same sites as [stations](Self::station), numbered in their order, and without known noise.
    pub fn numbered(self) -> Self {
        Self { stations: Some((0..self.len() as u32).collect()), noise: None, ..self }
    }

    pub(crate) fn with_noise_of(self, other: &Self) -> Self {
        Self {
            noise: other.noise.clone(),
            scale_terms: other.scale_terms.clone(),
            stations: other.stations.clone(),
            ..self
        }
    }

    fn from_parts(sites: impl Iterator<Item = [f64; PARTS]>) -> Self {
        let (mut parts, mut len, expected) = (<[Vec<f64>; PARTS]>::default(), 0, sites.size_hint().0);
        for site in sites {
            // A part takes no memory until some site uses it.
            for (part, number) in parts.iter_mut().zip(site).filter(|(_, number)| number.to_bits() != 0) {
                if part.len() < len.max(1) {
                    part.reserve(expected.saturating_sub(part.len()));
                    part.resize(len, 0.0);
                }
                part.push(number);
            }
            len += 1;
        }
        Self::trimmed(parts.into(), len)
    }

    /// From the first parts of `len` sites. Each may lack any zeros at its end.
    fn trimmed(mut parts: Vec<Vec<f64>>, len: usize) -> Self {
        let suffices = |&used: &usize| parts.iter().skip(used).flatten().all(|&part| part == 0.0);
        parts.truncate([2, 3].into_iter().find(suffices).unwrap_or(PARTS));
        parts.iter_mut().for_each(|part| part.resize(len, 0.0));
        Self::of(parts.into_iter().map(Paged::from).collect(), len)
    }

    /// From the parts that are used.
    fn of(used: Vec<Paged<f64>>, len: usize) -> Self {
        let (parts_used, mut used) = (used.len(), used.into_iter());
        let zeros = Paged::lazy(len, len.next_power_of_two(), |sites| vec![0.0; sites.len()]);
        let parts = std::array::from_fn(|_| used.next().unwrap_or_else(|| zeros.clone()));
        Self {
            parts_used,
            parts,
            degrees: None,
            fourth: None,
            noise: None,
            scale_terms: Vec::new(),
            kinds: None,
            stations: None,
            station_noise: None,
            is_from_surface: false,
            is_timed: false,
            blur: Blur::default(),
            stack: None,
            outline: None,
            shell: None,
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
    #[inline]
    pub fn point(&self, index: usize) -> [f64; 3] {
        [self.part(0, index), self.part(1, index), self.part(2, index)]
    }

    /// The same without rounding.
    pub fn precise_point(&self, index: usize) -> [Twofold; 3] {
        [0, 1, 2].map(|axis| Twofold { hi: self.part(axis, index), lo: self.part(axis + 3, index) })
    }

    #[inline(always)]
    pub(crate) fn part(&self, part: usize, index: usize) -> f64 {
        if part < self.parts_used { self.parts[part][index] } else { 0.0 }
    }

    #[inline(always)]
    fn parts_at(&self, index: usize) -> [f64; PARTS] {
        let mut parts = [0.0; PARTS];
        for (part, all) in parts.iter_mut().zip(&self.parts).take(self.parts_used) {
            *part = all[index];
        }
        parts
    }

    /// The same with the fourth coordinate, which is zero unless the sites [have one](Self::has_fourth).
    #[inline(always)]
    pub fn placed(&self, index: usize) -> [Twofold; 4] {
        let [x, y, z] = self.precise_point(index);
        [x, y, z, self.fourth.as_ref().map_or(Twofold::ZERO, |all| all[index])]
    }

    /// The same of up to [`PANEL`] sites, side by side: the leading part along each axis, and then the rest along each. Further
    /// lanes repeat the last site.
    #[inline(always)]
    pub fn placed_panel(&self, sites: Range<usize>) -> [[[f64; PANEL]; 4]; 2] {
        let (mut lanes, last) = ([[[0.0; PANEL]; 4]; 2], sites.len() - 1);
        for (nth, part) in self.parts_in(sites.clone()).into_iter().enumerate() {
            let lanes = &mut lanes[nth / 3][nth % 3];
            match part.first_chunk() {
                Some(whole) => *lanes = *whole,
                None => (0..PANEL).for_each(|lane| lanes[lane] = part[lane.min(last)]),
            }
        }
        if let Some(fourth) = self.fourth.as_ref().map(|all| &all[sites]) {
            let [[.., his], [.., los]] = &mut lanes;
            let whole = fourth.first_chunk::<PANEL>();
            for lane in 0..PANEL {
                Twofold { hi: his[lane], lo: los[lane] } =
                    whole.map_or_else(|| fourth[lane.min(last)], |all| all[lane]);
            }
        }
        lanes
    }

    /// Whether distances take a fourth coordinate. Nothing may be interpolated between such sites, so a far field only drops entries.
    pub fn has_fourth(&self) -> bool {
        self.fourth.is_some()
    }

    /// Where the orders take a site to be. That is its point, unless it is on the sphere and has a time.
    #[inline]
    pub fn charted(&self, index: usize) -> [f64; 3] {
        self.shell.map_or_else(|| self.point(index), |shell| shell.chart(self.placed(index).map(|it| it.hi)))
    }

    /// Whether they are of several replicates, which lie one above another.
    pub fn is_stacked(&self) -> bool {
        self.stack.is_some()
    }

    /// The known error variance of the measurement at each site, if there is one.
    pub fn noise(&self) -> Option<&Paged<f64>> {
        self.noise.as_ref()
    }

    /// The columns that the logarithm of a model's standard deviation is linear in, if it has any.
    #[inline]
    pub fn scale_terms(&self) -> &[Paged<f64>] {
        &self.scale_terms
    }

    /// The place of a site's nugget among those of the model that it was placed for.
    #[inline]
    pub fn kind(&self, index: usize) -> usize {
        self.kinds.as_ref().map_or(0, |all| all[index].into())
    }

    /// The number of the station that a site stands for, if the sites are the means of repeated rows. The noise of such a
    /// mean depends on the model, so the sites do not hold it.
    #[inline]
    pub fn station(&self, index: usize) -> Option<usize> {
        self.stations.as_ref().map(|all| all[index] as usize)
    }

    /// The same stations, each with its noise under one model and the derivative of that. It is for a few that lie all over a
    /// stored dataset, since to look those up a node would have to read their chunks.
    pub fn with_station_noise(self, noise: Vec<[f64; 2]>) -> Self {
        Self { station_noise: Some(noise.into()), ..self }
    }

    /// That of one station, if it has been given any.
    #[inline]
    pub fn station_noise(&self, index: usize) -> Option<[f64; 2]> {
        self.station_noise.as_ref().map(|all| all[index])
    }

    /// Whether they lie in the plane or on the sphere, or did before they were stretched or stacked.
    pub fn are_on_surfaces(&self) -> bool {
        self.parts_used <= 2 || self.degrees.is_some() || self.is_from_surface
    }

    /// Whether their noise may differ from the nugget.
    pub fn has_own_noise(&self) -> bool {
        self.noise.is_some() || self.kinds.is_some() || self.stations.is_some()
    }

    /// What placing the sites has done to their distances.
    pub fn blur(&self) -> Blur {
        self.blur
    }

    /// The replicate of a site, if they are [stacked](Self::is_stacked).
    pub fn layer(&self, index: usize) -> i64 {
        Stack::layer(self.stack, &self.point(index))
    }

    pub(crate) fn stack(&self) -> Option<Stack> {
        self.stack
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
        let part = |all: &Paged<f64>| indices.iter().map(|&index| all[index as usize]).collect();
        Self {
            degrees: self.degrees().map(|all| indices.iter().map(|&index| all[index as usize]).collect()),
            fourth: self.fourth.as_ref().map(|all| selected(all, indices).into()),
            noise: self.noise().map(|all| selected(all, indices).into()),
            scale_terms: self.scale_terms.iter().map(|all| selected(all, indices).into()).collect(),
            kinds: self.kinds.as_ref().map(|all| selected(all, indices).into()),
            stations: self.stations.as_ref().map(|all| selected(all, indices).into()),
            station_noise: self.station_noise.as_ref().map(|all| selected(all, indices).into()),
            is_from_surface: self.is_from_surface,
            is_timed: self.is_timed,
            blur: self.blur,
            stack: self.stack,
            shell: self.shell,
            ..Self::trimmed(self.parts[..self.parts_used].iter().map(part).collect(), indices.len())
        }
    }

    /// The longitude and latitude of every site, if they lie on the sphere.
    pub fn degrees(&self) -> Option<&Paged<[f64; 2]>> {
        self.degrees.as_ref()
    }

    /// The box round them all.
    pub fn bounds(&self) -> Bounds {
        self.outline.as_ref().map_or_else(|| Bounds::of(self.points()), |it| it.bounds)
    }

    /// The sides of that box. One that a few remote sites have lengthened is cut down to about what the others span.
    pub fn sides_of_bulk(&self) -> [f64; 3] {
        self.outline.clone().unwrap_or_else(|| Outline::of(self.points()).into()).sides_of_bulk()
    }

    /// The diagonal of the bounding box: no two sites are further apart.
    pub fn diameter(&self) -> f64 {
        self.bounds().diagonal()
    }

    /// The squared distance between two sites, exactly as the covariance sees it.
    #[inline]
    pub fn squared_distance(&self, a: usize, b: usize) -> f64 {
        let square = precise_squared_distance(self.parts_at(a), self.parts_at(b));
        self.fourth.as_ref().map_or(square, |all| {
            let gap = (all[a].hi - all[b].hi) + (all[a].lo - all[b].lo);
            gap.mul_add(gap, square)
        })
    }

    /// The three coordinates of every site, and then what rounding took from each of the three.
    pub fn parts(&self) -> [&[f64]; PARTS] {
        self.parts_in(0..self.len())
    }

    /// The same of some sites. Stored ones should lie in one chunk.
    #[inline(always)]
    pub fn parts_in(&self, sites: Range<usize>) -> [&[f64]; PARTS] {
        let zeros = ZEROS.get(..sites.len());
        let mut parts = [zeros.unwrap_or_default(); PARTS];
        for (part, all) in parts.iter_mut().zip(&self.parts).take(zeros.map_or(PARTS, |_| self.parts_used)) {
            *part = &all[sites.clone()];
        }
        parts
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

impl Intact for Sites {
    fn is_intact(&self) -> bool {
        self.parts.is_intact()
            && self.degrees.is_intact()
            && self.fourth.is_intact()
            && self.noise.is_intact()
            && self.scale_terms.is_intact()
            && self.kinds.is_intact()
            && self.stations.is_intact()
            && self.station_noise.is_intact()
    }
}

pub(crate) fn selected<T: Copy + Serialize>(all: &Paged<T>, indices: &[u32]) -> Vec<T> {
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
