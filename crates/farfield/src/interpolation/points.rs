//! Nodes as offsets from the centre of their frame, so that no accuracy is lost far from the origin.
//!
//! Sites keep their own coordinates until they meet some nodes, and are then measured from that centre too. A centre
//! of their own would not do: a cluster that is taken at its sites may be far larger than its gap to the nodes.

use std::borrow::Cow;
use std::ops::Range;

use covariance::Covariance;
use geometry::{PARTS, Sites};
use tile::PANEL;

/// Points in space.
#[derive(Clone, Debug)]
pub struct Points {
    /// The centre that nodes are measured from, in the [parts](Sites::parts) of a site. Sites have none.
    anchor: Option<[f64; PARTS]>,
    /// Every point's first part, then the second, and so on. An offset has only the first three; the rest are zero.
    parts: Vec<f64>,
}

impl Points {
    pub(super) fn new(anchor: [f64; PARTS], offsets: impl Iterator<Item = [f64; 3]>) -> Self {
        Self { anchor: Some(anchor), parts: by_part(offsets) }
    }

    /// Some sites, for the side of a pair that is not interpolated.
    pub fn of_sites(sites: &Sites, range: Range<usize>) -> Self {
        Self { anchor: None, parts: sites.parts_in(range).concat() }
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.parts.len() / PARTS
    }

    /// Writes any panel of the covariances between these points and others, as
    /// [`Dense::from_panels`](tile::Dense::from_panels) asks. No nugget is added.
    pub fn panels(&self, columns: &Self, covariance: &Covariance) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let anchor = columns.anchor.or(self.anchor);
        let (rows, columns) = (self.seen_from(anchor), columns.seen_from(anchor));
        let is_level = [&*rows, &*columns].iter().all(|all| parts(all)[2].iter().all(|&z| z == 0.0));
        let used = anchor.map_or(PARTS, |_| if is_level { 2 } else { 3 });
        move |index, panel| covariance.panels_of_parts(parts(&rows), parts(&columns), used)(index, panel)
    }

    /// The parts of the points' offsets from an anchor, if there is one.
    fn seen_from(&self, anchor: Option<[f64; PARTS]>) -> Cow<'_, [f64]> {
        let Some(anchor) = anchor.filter(|_| anchor != self.anchor) else { return Cow::from(&self.parts) };
        let parts = parts(&self.parts);
        let points = (0..self.count()).map(|index| parts.map(|part| part[index]));
        Cow::from(match self.anchor.map(|own| difference(own, anchor)) {
            Some(shift) => by_part(points.map(|offset| [0, 1, 2].map(|axis| offset[axis] + shift[axis]))),
            None => by_part(points.map(|site| difference(site, anchor))),
        })
    }
}

fn by_part(offsets: impl Iterator<Item = [f64; 3]>) -> Vec<f64> {
    let count = offsets.size_hint().0;
    let mut parts = vec![0.0; PARTS * count];
    offsets.enumerate().for_each(|(index, offset)| {
        (0..3).for_each(|axis| parts[axis * count + index] = offset[axis]);
    });
    parts
}

fn parts(all: &[f64]) -> [&[f64]; PARTS] {
    let count = all.len() / PARTS;
    std::array::from_fn(|part| &all[part * count..][..count])
}

fn difference(a: [f64; PARTS], b: [f64; PARTS]) -> [f64; 3] {
    [0, 1, 2].map(|axis| (a[axis] - b[axis]) + (a[axis + 3] - b[axis + 3]))
}
