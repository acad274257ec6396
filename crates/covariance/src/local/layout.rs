//! Which rows a [local](super::Local) term is found from, in what order, and which of them are near each other.
//!
//! None of that depends on the order of the file, on the unit of length or on the origin. So nothing here is decided by the last bits of
//! a coordinate, or by a grid.

use std::cmp::Ordering;
use std::ops::Range;

use geometry::Sites;
use itertools::Itertools;

use super::{Tree, tree_of};

/// A row is kriged from so many others.
pub(super) const NEIGHBOURS: usize = 16;
/// Squared distances count as equal if they differ by less than this share. On a raster they differ by rounding.
const TIED: f64 = 1e-6;

/// Some rows in their order, in which those of a site follow each other.
pub(super) struct Layout {
    /// The place of each in the file.
    pub in_file: Vec<usize>,
    pub points: Vec<[f64; 3]>,
    /// The first row of each site, and then the number of rows.
    starts: Vec<usize>,
    /// For each row, the first one that is the same in all that is read.
    alike: Vec<u32>,
    /// Of the sites.
    tree: Tree,
}

impl Layout {
    /// Of these `rows` among the `sites`. Those of one site are ordered by some `columns`, which must have all that is read of them.
    pub fn new(sites: &Sites, mut rows: Vec<usize>, columns: &[&[f64]]) -> Self {
        let places = places(sites, &rows);
        let key = |row: usize| places[row].into_iter().chain(columns.iter().map(move |column| column[row]));
        rows.sort_unstable_by(|&a, &b| key(a).partial_cmp(key(b)).unwrap_or(Ordering::Equal));
        let points = rows.iter().map(|&row| sites.point(row)).collect_vec();
        let mut starts =
            (0..rows.len()).filter(|&row| row == 0 || points[row] != points[row - 1]).collect_vec();
        let tree = tree_of(starts.iter().map(|&row| points[row]));
        starts.push(rows.len());
        let mut alike = Vec::with_capacity(rows.len());
        for same in rows.chunk_by(|&a, &b| key(a).eq(key(b))) {
            alike.resize(alike.len() + same.len(), alike.len() as u32);
        }
        Self { in_file: rows, points, starts, alike, tree }
    }

    /// The nearest other rows. Where more are equally near than are wanted, it takes some that are evenly spread in their order.
    ///
    /// Rows that are alike are in no order, though a model may tell them apart by their times. So all have the first one's neighbours.
    pub fn neighbours(&self, row: usize) -> Vec<usize> {
        let row = self.alike[row] as usize;
        let mut sites = self.tree.nearest_neighbor_iter_with_distance_2(self.points[row]).peekable();
        let mut near = Vec::with_capacity(NEIGHBOURS);
        while near.len() < NEIGHBOURS
            && let Some((first, square)) = sites.next()
        {
            let tied = sites.peeking_take_while(|next| next.1 <= square * (1.0 + TIED)).map(|next| next.0);
            let ring =
                tied.chain([first]).map(|site| self.rows_at(site.data)).sorted_by_key(|rows| rows.start);
            let others =
                |rows: Range<usize>| [rows.start..rows.end.min(row), rows.start.max(row + 1)..rows.end];
            let ring = ring.flat_map(others).collect_vec();
            let count: usize = ring.iter().map(Range::len).sum();
            let wanted = count.min(NEIGHBOURS - near.len());
            let chosen = (0..wanted).map(|nth| (nth * count + row % count) / wanted);
            near.extend(chosen.filter_map(|nth| ring.iter().cloned().flatten().nth(nth)));
        }
        near
    }

    /// Divides the rows into pools. Each has those within a `radius` of its first that no earlier pool has.
    pub fn pools(&self, radius: f64) -> impl Iterator<Item = Vec<usize>> {
        let mut is_pooled = vec![false; self.tree.size()];
        (0..self.tree.size()).filter_map(move |first| {
            if is_pooled[first] {
                return None;
            }
            let within = self.tree.locate_within_distance(self.points[self.starts[first]], radius * radius);
            let sites = within.map(|site| site.data);
            let free = sites.filter(|&site| !std::mem::replace(&mut is_pooled[site as usize], true));
            Some(free.sorted_unstable().flat_map(|site| self.rows_at(site)).collect())
        })
    }

    fn rows_at(&self, site: u32) -> Range<usize> {
        self.starts[site as usize]..self.starts[site as usize + 1]
    }
}

/// What the sites are ordered by. On the sphere that is the latitude, and then the longitude from a meridian far from these `rows`.
fn places(sites: &Sites, rows: &[usize]) -> Vec<[f64; 3]> {
    /// That meridian is so many radians from the one opposite their middle, on which a grid may have sites.
    const ASIDE: f64 = 0.001_234_567;
    /// Rows whose middle is nearer the axis than this share of the radius lie all round the globe.
    const CENTRAL: f64 = 1e-6;
    let Some(degrees) = sites.degrees() else { return sites.points().collect() };
    let [x, y] =
        [0, 1].map(|axis| rows.iter().map(|&row| sites.point(row)[axis]).sum::<f64>() / rows.len() as f64);
    let middle =
        if libm::hypot(x, y) > CENTRAL * geometry::EARTH_RADIUS_KM { libm::atan2(y, x) } else { 0.0 };
    let (sin, cos) = libm::sincos(middle + ASIDE);
    let place = |(row, [x, y, _]): (usize, [f64; 3])| {
        [degrees[row][1], libm::atan2(y * cos - x * sin, x * cos + y * sin), 0.0]
    };
    sites.points().enumerate().map(place).collect()
}
