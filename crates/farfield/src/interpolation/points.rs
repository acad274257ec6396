//! Nodes as offsets from the centre of their frame, so that no accuracy is lost far from the origin.
//!
//! Sites keep their own coordinates until they meet some nodes, and are then measured from that centre too. A centre
//! of their own would not do: a cluster that is taken at its sites may be far larger than its gap to the nodes.

use std::borrow::Cow;
use std::ops::Range;

use covariance::Covariance;
use geometry::{PARTS, Sites};
use tile::PANEL;

use super::{Orders, rank};

/// Points in space.
#[derive(Clone, Debug)]
pub struct Points {
    /// The centre that nodes are measured from, in the [parts](Sites::parts) of a site. Sites have none.
    anchor: Option<[f64; PARTS]>,
    /// Every point's first part, then the second, and so on. An offset has only the first three; the rest are zero.
    parts: Vec<f64>,
}

impl Points {
    /// The nodes of these orders, from the `offset` of each. The last axis runs fastest.
    #[inline(always)]
    pub(super) fn new(anchor: [f64; PARTS], orders: Orders, offset: impl Fn([usize; 3]) -> [f64; 3]) -> Self {
        let mut parts = vec![0.0; PARTS * rank(orders)];
        let (x, rest) = parts.split_at_mut(rank(orders));
        let (y, z) = rest.split_at_mut(rank(orders));
        for (k, i) in itertools::iproduct!(0..orders[2], 0..orders[0]) {
            for j in 0..orders[1] {
                let node = (i * orders[1] + j) * orders[2] + k;
                [x[node], y[node], z[node]] = offset([i, j, k]);
            }
        }
        Self { anchor: Some(anchor), parts }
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
        let (own, mut moved) = (parts(&self.parts), vec![0.0; self.parts.len()]);
        for (axis, moved) in moved.chunks_mut(self.count().max(1)).take(3).enumerate() {
            let from_anchor = |hi: f64, lo: f64| (hi - anchor[axis]) + (lo - anchor[axis + 3]);
            let points = itertools::izip!(moved, own[axis], own[axis + 3]);
            match self.anchor.map(|own| from_anchor(own[axis], own[axis + 3])) {
                Some(shift) => points.for_each(|(moved, offset, _)| *moved = offset + shift),
                None => points.for_each(|(moved, &hi, &lo)| *moved = from_anchor(hi, lo)),
            }
        }
        Cow::from(moved)
    }
}

fn parts(all: &[f64]) -> [&[f64]; PARTS] {
    let count = all.len() / PARTS;
    std::array::from_fn(|part| &all[part * count..][..count])
}
