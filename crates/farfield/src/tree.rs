//! Sites cut in two again and again, with a frame round each part.
//!
//! The upper cuts are at the median, and end in *regions* of equal size. Within a region a frame is cut at its
//! middle, which leaves empty space outside the frames.

use std::ops::Range;

use geometry::Sites;

use crate::Frame;
use crate::interpolation::{coordinates, margins};

/// A cluster of at most this many sites is not cut.
const LEAF: usize = 64;

/// A tree of clusters. It depends on the sites alone.
pub struct Tree {
    rows: Vec<u32>,
    sites: Sites,
    regions: usize,
    /// The root is at 1, and down to the regions the children of `k` are at `2k` and `2k + 1`.
    pub(crate) clusters: Vec<Cluster>,
}

/// Some consecutive sites.
#[derive(Clone)]
pub(crate) struct Cluster {
    pub sites: Range<usize>,
    pub frame: Frame,
    parent: Option<usize>,
    pub children: Option<[usize; 2]>,
    /// Those that it is made of, or the one that it lies in.
    pub regions: Range<usize>,
}

type Site = ([f64; 3], u32);

impl Tree {
    /// With this many regions: a power of two, and no more than the sites.
    pub fn new(sites: &Sites, regions: usize) -> Self {
        let count = sites.len();
        assert!(regions.is_power_of_two() && regions <= count, "{count} sites cannot make {regions} regions");
        let is_spherical = sites.degrees().is_some();
        // Frames must nest, so every longitude is brought into one turn. The subtraction is exact.
        let in_one_turn = |[x, y, z]: [f64; 3]| [if is_spherical && x > 180.0 { x - 360.0 } else { x }, y, z];
        let mut order: Vec<Site> =
            (0..count).map(|index| in_one_turn(coordinates(sites, index))).zip(0..).collect();
        assert!(!sites.has_fourth(), "a frame has three axes");
        let margins = margins(sites, 0..count);
        let cluster = |order: &[Site], sites: Range<usize>, regions, parent| {
            let frame =
                Frame::of(order[sites.clone()].iter().map(|site| site.0), is_spherical).widened(margins);
            Cluster { sites, frame, parent, children: None, regions }
        };
        let mut clusters = vec![cluster(&order, 0..count, 0..regions, None); 2];
        for index in 1.. {
            let Some(Cluster { sites, frame, regions, .. }) = clusters.get(index).cloned() else { break };
            let middle = regions.start + regions.len() / 2;
            let (first_half, shares) = match regions.len() {
                1 => (cut_at_middle(&mut order[sites.clone()], &frame), [regions.clone(), regions]),
                _ => (
                    cut_at_median(&mut order[sites.clone()], &frame),
                    [regions.start..middle, middle..regions.end],
                ),
            };
            if (1..sites.len()).contains(&first_half) {
                let cut = sites.start + first_half;
                clusters[index].children = Some([clusters.len(), clusters.len() + 1]);
                let halves = [sites.start..cut, cut..sites.end].into_iter().zip(shares);
                clusters.extend(halves.map(|(sites, regions)| cluster(&order, sites, regions, Some(index))));
            } else {
                // Selection leaves an order of its own, which the bits of a product must not depend on.
                order[sites].sort_unstable_by_key(|site| site.1);
            }
        }
        let rows: Vec<_> = order.iter().map(|site| site.1).collect();
        Self { sites: sites.select(&rows), rows, regions, clusters }
    }

    /// About how much memory it takes.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&*self.rows) + self.sites.heap_bytes() + size_of_val(&*self.clusters)
    }

    /// How many regions there are.
    pub fn regions(&self) -> usize {
        self.regions
    }

    /// The sites of a region, by their indices among those that the tree was made from. Vectors follow this order.
    pub fn rows(&self, region: usize) -> &[u32] {
        &self.rows[self.region(region).sites.clone()]
    }

    /// In the tree's order.
    pub(crate) fn sites(&self) -> &Sites {
        &self.sites
    }

    pub(crate) fn region(&self, region: usize) -> &Cluster {
        &self.clusters[self.regions + region]
    }

    /// A cluster, and all that it lies in.
    pub(crate) fn path(&self, cluster: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(cluster), |&cluster| self.clusters[cluster].parent)
    }

    /// Where the sites of a cluster are among those of the region that it lies in.
    pub(crate) fn within_region(&self, cluster: usize) -> Range<usize> {
        let Cluster { sites, regions, .. } = &self.clusters[cluster];
        let first = self.region(regions.start).sites.start;
        sites.start - first..sites.end - first
    }
}

fn longest_axis(frame: &Frame) -> usize {
    let sides = frame.half_sides();
    (0..3).fold(0, |longest, axis| if sides[axis] > sides[longest] { axis } else { longest })
}

/// Returns the size of the first half.
fn cut_at_median(sites: &mut [Site], frame: &Frame) -> usize {
    let (axis, cut) = (longest_axis(frame), sites.len() / 2);
    // A total order, so that the halves do not depend on how the selection breaks ties.
    sites.select_nth_unstable_by(cut, |a, b| {
        let along = |turn: usize| a.0[(axis + turn) % 3].total_cmp(&b.0[(axis + turn) % 3]);
        along(0).then_with(|| along(1)).then_with(|| along(2)).then(a.1.cmp(&b.1))
    });
    cut
}

/// Returns the size of the first half, which is none or all for a leaf.
fn cut_at_middle(sites: &mut [Site], frame: &Frame) -> usize {
    let axis = longest_axis(frame);
    if sites.len() <= LEAF {
        0
    } else {
        itertools::partition(sites, |site| frame.is_before_centre(site.0, axis))
    }
}
