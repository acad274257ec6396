//! Sites cut in two again and again, with a frame round each piece.
//!
//! The caller gives the sites in an order in which consecutive ones are close, and runs of them are the *regions*.
//! Neighbouring runs are joined in pairs, up to the root. The regions and these unions are the *parts*, into which the
//! work is cut. Within a region a frame is cut at its middle, which leaves empty space outside the frames. Those cuts
//! are made when the region is first looked into, so a node of a gang makes only its own and its neighbours'.

mod isolation;
pub(crate) mod neighbours;

use std::borrow::Borrow;
use std::ops::{Index, Range};
use std::sync::{Arc, OnceLock};

use geometry::Sites;
use serde::{Deserialize, Serialize};
use tile::{Intact, Sealed, checksum_of};

use self::neighbours::Neighbours;
use crate::Frame;
use crate::interpolation::{coordinates, margins};

/// A cluster of at most this many sites is not cut.
const LEAF: usize = 64;
/// A frame that crosses the date line spans fewer degrees than this. The frames within it are then all narrow too.
const WIDEST_TURNED: f64 = 179.0;
/// A frame that has this share of the sites' whole thickness is given all of it. A table between two such frames is even along
/// the third axis, and so has half the terms.
const FILLING: f64 = 0.85;
/// A half that has this share of a side of the cluster round it is given all of that side. Moments then need no shift along it.
const NEARLY_ALL: f64 = 0.95;
/// Adding 360 to a longitude rounds it by less than this.
const TURNING_ERROR: f64 = 256.0 * f64::EPSILON;

/// A tree of clusters. It depends on the sites alone.
pub struct Tree {
    sites: Arc<dyn Borrow<Sites> + Send + Sync>,
    margins: [f64; 3],
    /// The least and the greatest third coordinate.
    layer: [f64; 2],
    /// The regions, and then their unions. Each comes after its halves.
    parts: Vec<Cluster>,
    regions: Arc<[OnceLock<Region>]>,
    /// By part. Each is found when it is first asked for.
    neighbours: Arc<[OnceLock<Neighbours>]>,
    /// If the tree has been [loosened](Self::loosened), these take the place of the parts.
    loose: Option<Vec<Cluster>>,
    /// Of the margins, the layer and the parts.
    seal: u64,
}

/// The inside of a region.
struct Region {
    /// The place of each site in the caller's run.
    rows: Sealed<Vec<u32>>,
    sites: Sites,
    /// The whole region comes first.
    clusters: Sealed<Vec<Cluster>>,
    /// The same, for a loosened tree.
    loose: OnceLock<Sealed<Vec<Cluster>>>,
    /// How far each site is from all others, at least.
    nearest: OnceLock<Sealed<Vec<f64>>>,
}

impl Intact for Tree {
    fn is_intact(&self) -> bool {
        checksum_of(&(self.margins, self.layer, &self.parts)) == self.seal && self.regions.is_intact()
    }
}

impl Intact for Region {
    fn is_intact(&self) -> bool {
        self.rows.is_intact()
            && self.sites.is_intact()
            && self.clusters.is_intact()
            && self.loose.is_intact()
            && self.nearest.is_intact()
    }
}

/// The name of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Id {
    part: u32,
    /// Its place in a region. Zero is the whole part.
    inner: u32,
}

impl Id {
    pub fn of_part(part: usize) -> Self {
        Self { part: part as u32, inner: 0 }
    }

    /// The part that the cluster is, or the region that it lies in.
    pub fn part(self) -> usize {
        self.part as usize
    }
}

/// Some consecutive sites.
#[derive(Clone, Serialize)]
pub(crate) struct Cluster {
    pub sites: Range<usize>,
    pub frame: Frame,
    /// Whether the frame crosses the date line.
    is_turned: bool,
    /// Whether the frame holds those of all the clusters within. A union that goes round the globe may not.
    pub nests: bool,
    parent: Option<Id>,
    children: Option<[Id; 2]>,
}

/// Three coordinates, and any fourth. On the sphere the longitude is between -180 and 180, and is given again between 0 and 360.
type Point = [f64; 4];
type Site = (Point, u32);
/// The least and the greatest of each coordinate.
type Corners = [Point; 2];

/// The box round each region, which is all that it takes to make a tree's parts.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    margins: [f64; 3],
    regions: Vec<(Range<usize>, Corners)>,
}

impl Outline {
    /// Of the first `count` of these sites, in regions of `size`. The last region may be smaller.
    pub fn new(sites: &Sites, count: usize, size: usize) -> Self {
        Self::of_run(sites, 0..count, size)
    }

    /// The same of a `run` of them, which is of whole regions or lies within one.
    pub fn of_run(sites: &Sites, run: Range<usize>, size: usize) -> Self {
        assert!(!run.is_empty(), "a tree needs some sites");
        let region = |first: usize| {
            let run = first..run.end.min(first + size);
            (run.clone(), run.map(|site| [point(sites, site); 2]).reduce(union).expect("it has a site"))
        };
        Self {
            margins: margins(sites, run.clone()),
            regions: run.clone().step_by(size).map(region).collect(),
        }
    }

    /// With that of the `next` run.
    pub fn joined(mut self, next: Self, size: usize) -> Self {
        for (run, corners) in next.regions {
            match self.regions.last_mut().filter(|_| !run.start.is_multiple_of(size)) {
                Some(last) => *last = (last.0.start..run.end, union(last.1, corners)),
                None => self.regions.push((run, corners)),
            }
        }
        Self { margins: [0, 1, 2].map(|axis| self.margins[axis].max(next.margins[axis])), ..self }
    }
}

impl Tree {
    /// No two of its sites are further apart.
    pub fn diameter(&self) -> f64 {
        let frame = &self[self.root()].frame;
        frame.farthest(frame)
    }

    /// Of the sites that the outline was made from. It reads none of them yet.
    pub fn new(sites: Arc<dyn Borrow<Sites> + Send + Sync>, outline: Outline) -> Self {
        let regions = outline.regions.iter().map(|_| OnceLock::new()).collect();
        let neighbours = (1..2 * outline.regions.len()).map(|_| OnceLock::new()).collect();
        let all = outline.regions.iter().map(|region| region.1).reduce(union).expect("there is a region");
        let mut tree = Self {
            layer: all.map(|corner| corner[2]),
            margins: outline.margins,
            sites,
            parts: Vec::new(),
            regions,
            neighbours,
            loose: None,
            seal: 0,
        };
        let mut corners = Vec::new();
        for (run, own) in outline.regions {
            corners.push(own);
            tree.parts.push(tree.cluster(run, own, true));
        }
        tree.join(0, &corners);
        Self { seal: checksum_of(&(tree.margins, tree.layer, &tree.parts)), ..tree }
    }

    /// The same clusters, with frames that are wider in their last few bits. A site's place in its frame is rounded, and
    /// two operators on one tree would share that error, so that comparing them could not show it.
    pub fn loosened(&self) -> Self {
        let Self { sites, margins, parts, regions, .. } = self;
        let loose = Some(loosened(parts));
        Self {
            sites: sites.clone(),
            margins: *margins,
            layer: self.layer,
            parts: parts.clone(),
            regions: regions.clone(),
            neighbours: self.neighbours.clone(),
            loose,
            seal: self.seal,
        }
    }

    /// About how much memory it takes now, without the caller's sites.
    pub fn heap_bytes(&self) -> usize {
        let inside = |it: &Region| {
            it.rows.len() * (size_of::<u32>() + size_of::<f64>())
                + it.sites.heap_bytes()
                + 2 * size_of_val(&**it.clusters)
        };
        size_of_val(&*self.parts) + self.regions.iter().filter_map(OnceLock::get).map(inside).sum::<usize>()
    }

    /// How many regions there are. They are the first parts.
    pub fn regions(&self) -> usize {
        self.regions.len()
    }

    /// How many parts there are. A part's number is greater than those of its halves.
    pub fn parts(&self) -> usize {
        self.parts.len()
    }

    /// The two parts that this one is the union of, unless it is a region.
    pub fn halves(&self, part: usize) -> Option<[usize; 2]> {
        self.parts[part].children.map(|halves| halves.map(Id::part))
    }

    /// The unions that a part lies in, from the smallest.
    pub fn above(&self, part: usize) -> impl Iterator<Item = usize> {
        self.path(Id::of_part(part)).skip(1).map(Id::part)
    }

    /// The sites of a part.
    pub fn run(&self, part: usize) -> Range<usize> {
        self.parts[part].sites.clone()
    }

    /// The frame round them.
    pub fn frame(&self, part: usize) -> Frame {
        self.parts[part].frame
    }

    /// The parts whose vectors the pairs of this one may read, and that may read its own. In order.
    pub fn partners(&self, part: usize) -> &[usize] {
        &self.neighbours(part).partners
    }

    pub(crate) fn neighbours(&self, part: usize) -> &Neighbours {
        self.neighbours[part].get_or_init(|| Neighbours::of(self, part))
    }

    /// Nothing is interpolated in such a tree.
    pub(crate) fn has_fourth(&self) -> bool {
        self.all_sites().has_fourth()
    }

    /// Whether its frames have no more than the first two axes.
    pub(crate) fn is_level(&self) -> bool {
        !self.has_fourth() && self[self.root()].frame.half_sides()[2] == 0.0
    }

    pub(crate) fn is_spherical(&self) -> bool {
        self.parts[0].frame.is_spherical()
    }

    /// For each row of a region's vectors, the place of its site in the region's [run](Self::run).
    pub fn rows(&self, region: usize) -> &[u32] {
        &self.region(region).rows
    }

    /// In the caller's order, with any that follow the tree's own.
    pub(crate) fn all_sites(&self) -> &Sites {
        (*self.sites).borrow()
    }

    pub(crate) fn root(&self) -> Id {
        Id::of_part(self.parts.len() - 1)
    }

    /// A number that no other cluster has. A region has fewer clusters than twice its sites.
    pub(crate) fn number(&self, id: Id) -> u32 {
        let first = if self.is_union(id) {
            2 * self[self.root()].sites.end + id.part()
        } else {
            2 * self.run(id.part()).start
        };
        first as u32 + id.inner
    }

    /// Whether a cluster is made of several regions.
    pub(crate) fn is_union(&self, id: Id) -> bool {
        id.part() >= self.regions()
    }

    pub(crate) fn children(&self, id: Id) -> Option<[Id; 2]> {
        match self.is_union(id) {
            true => self[id].children,
            false => self.region(id.part()).clusters[id.inner as usize].children,
        }
    }

    /// A cluster, and all that it lies in.
    pub(crate) fn path(&self, id: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(id), |&id| self[id].parent)
    }

    /// Where the sites of a cluster are among those of the region that it lies in.
    pub(crate) fn within_region(&self, id: Id) -> Range<usize> {
        let (sites, first) = (&self[id].sites, self.parts[id.part()].sites.start);
        sites.start - first..sites.end - first
    }

    /// The sites of the region that a cluster lies in, and its own range of them.
    pub(crate) fn sites_of(&self, id: Id) -> (&Sites, Range<usize>) {
        (&self.region(id.part()).sites, self.within_region(id))
    }

    /// One with no parent and no children yet. If it `may_turn`, its frame crosses the date line where that makes it narrow.
    fn cluster(&self, sites: Range<usize>, corners @ [low, high]: Corners, may_turn: bool) -> Cluster {
        let is_turned =
            may_turn && !self.has_fourth() && high[0] - low[0] > 180.0 && high[3] - low[3] < WIDEST_TURNED;
        let mut corners = corners.map(|[x, y, z, turned]| [if is_turned { turned } else { x }, y, z]);
        if high[2] - low[2] >= FILLING * (self.layer[1] - self.layer[0]) {
            [corners[0][2], corners[1][2]] = self.layer;
        }
        let frame = Frame::of(corners.into_iter(), self.all_sites().degrees().is_some())
            .widened(if is_turned { [TURNING_ERROR, 0.0, 0.0] } else { self.margins });
        let frame = frame.with_fourth(if self.has_fourth() {
            [low[3].next_down(), high[3].next_up()]
        } else {
            [0.0; 2]
        });
        Cluster { sites, frame, is_turned, nests: true, parent: None, children: None }
    }

    /// Makes the union of the regions from `first` on, which have these corners. It is cut near its middle, where that
    /// leaves the two smallest frames. That finds the cuts of a k-d order.
    fn join(&mut self, first: usize, corners: &[Corners]) -> Id {
        let count = corners.len();
        if count == 1 {
            return Id::of_part(first);
        }
        let grow = |all: &mut Corners, more: &Corners| {
            *all = union(*all, *more);
            Some(*all)
        };
        let before: Vec<_> = corners.iter().scan(corners[0], grow).collect();
        let after: Vec<_> = corners.iter().rev().scan(corners[count - 1], grow).collect();
        let spread = |growing: &[Corners], regions: usize| {
            let frame = self.cluster(0..0, growing[regions - 1], true).frame;
            regions as f64
                * (frame.half_sides().iter().map(|side| side * side).sum::<f64>()
                    + frame.half_of_fourth().powi(2))
        };
        let cuts = (count.div_ceil(4)..=count - count.div_ceil(4))
            .map(|cut| (spread(&before, cut) + spread(&after, count - cut), cut));
        let (_, cut) = cuts.min_by(|a, b| a.0.total_cmp(&b.0)).expect("two regions can be parted");
        let halves = [self.join(first, &corners[..cut]), self.join(first + cut, &corners[cut..])];
        let (id, sites) = (Id::of_part(self.parts()), self[halves[0]].sites.start..self[halves[1]].sites.end);
        halves.iter().for_each(|half| self.parts[half.part()].parent = Some(id));
        let whole = self.cluster(sites, before[count - 1], true);
        let nests = halves.iter().all(|&half| self[half].nests && (whole.is_turned || !self[half].is_turned));
        self.parts.push(Cluster { nests, children: Some(halves), ..whole });
        id
    }

    fn region(&self, region: usize) -> &Region {
        self.regions[region].get_or_init(|| self.cut(region))
    }

    fn cut(&self, region: usize) -> Region {
        let (run, mut clusters) = (self.run(region), vec![self.parts[region].clone()]);
        let mut order: Vec<Site> = run.clone().map(|site| point(self.all_sites(), site)).zip(0..).collect();
        let id = |inner: usize| Id { part: region as u32, inner: inner as u32 };
        for index in 0.. {
            let Some(Cluster { sites, frame, is_turned, .. }) = clusters.get(index).cloned() else { break };
            let own = &mut order[sites.start - run.start..sites.end - run.start];
            let cut = cut_at_middle(own, &frame, is_turned);
            if !(1..own.len()).contains(&cut) {
                // The vectors are then copied from the caller's order in long runs.
                own.sort_unstable_by_key(|site| site.1);
                continue;
            }
            clusters[index].children = Some([id(clusters.len()), id(clusters.len() + 1)]);
            clusters.extend([0..cut, cut..own.len()].map(|half| {
                let corners = own[half.clone()].iter().map(|site| [site.0; 2]).reduce(union);
                let sites = sites.start + half.start..sites.start + half.end;
                let own = self.cluster(sites, corners.expect("it has a site"), is_turned);
                let filled = (own.is_turned == is_turned).then(|| own.frame.filling(&frame, NEARLY_ALL));
                Cluster { parent: Some(id(index)), frame: filled.unwrap_or(own.frame), ..own }
            }));
        }
        let rows: Vec<_> = order.iter().map(|site| site.1).collect();
        let sites =
            self.all_sites().select(&rows.iter().map(|row| row + run.start as u32).collect::<Vec<_>>());
        Region {
            rows: rows.into(),
            sites,
            clusters: clusters.into(),
            loose: OnceLock::new(),
            nearest: OnceLock::new(),
        }
    }
}

impl Index<Id> for Tree {
    type Output = Cluster;

    fn index(&self, id: Id) -> &Cluster {
        if id.inner == 0 {
            return &self.loose.as_ref().unwrap_or(&self.parts)[id.part()];
        }
        let Region { clusters, loose, .. } = self.region(id.part());
        let clusters =
            if self.loose.is_some() { loose.get_or_init(|| loosened(clusters).into()) } else { clusters };
        &clusters[id.inner as usize]
    }
}

fn point(sites: &Sites, site: usize) -> Point {
    let [x, y, z] = coordinates(sites, site);
    match x {
        _ if sites.has_fourth() => [x, y, z, sites.placed(site)[3].hi],
        _ if sites.degrees().is_none() => [x, y, z, x],
        ..0.0 => [x, y, z, x + 360.0],
        // This subtraction is exact.
        _ => [if x > 180.0 { x - 360.0 } else { x }, y, z, x],
    }
}

fn loosened(clusters: &[Cluster]) -> Vec<Cluster> {
    clusters.iter().map(|cluster| Cluster { frame: cluster.frame.loosened(), ..cluster.clone() }).collect()
}

fn union(a: Corners, b: Corners) -> Corners {
    [[0, 1, 2, 3].map(|axis| a[0][axis].min(b[0][axis])), [0, 1, 2, 3].map(|axis| a[1][axis].max(b[1][axis]))]
}

/// Returns the size of the first half, which is none or all for a leaf.
fn cut_at_middle(sites: &mut [Site], frame: &Frame, is_turned: bool) -> usize {
    let sides = frame.half_sides();
    let axis = (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest });
    if sites.len() <= LEAF {
        0
    } else if frame.half_of_fourth() > sides[axis] {
        itertools::partition(sites, |site| frame.is_before_middle_of_fourth(site.0[3]))
    } else {
        itertools::partition(sites, |&([x, y, z, turned], _)| {
            frame.is_before_centre([if is_turned { turned } else { x }, y, z], axis)
        })
    }
}
