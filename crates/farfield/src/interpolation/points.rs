//! Nodes or sites as offsets from a nearby anchor, so that no accuracy is lost far from the origin.

use std::ops::Range;

use covariance::Covariance;
use geometry::{PARTS, Sites};
use tile::PANEL;

/// Points in space.
#[derive(Clone, Debug)]
pub struct Points {
    /// In the [parts](Sites::parts) of a site.
    anchor: [f64; PARTS],
    /// Every point's first coordinate, then the second, then the third, then as many zeros.
    offsets: Vec<f64>,
    is_level: bool,
}

impl Points {
    pub(super) fn new(anchor: [f64; PARTS], points: impl Iterator<Item = [f64; 3]>) -> Self {
        let count = points.size_hint().0;
        let mut offsets = vec![0.0; 4 * count];
        points.enumerate().for_each(|(index, point)| {
            (0..3).for_each(|axis| offsets[axis * count + index] = point[axis]);
        });
        Self { anchor, is_level: offsets[2 * count..3 * count].iter().all(|&z| z == 0.0), offsets }
    }

    /// Some sites, for the side of a pair that is not interpolated.
    pub fn of_sites(sites: &Sites, range: Range<usize>) -> Self {
        let site = |index: usize| sites.parts().map(|part| part[index]);
        let anchor = site(range.start + range.len() / 2);
        Self::new(anchor, range.map(|index| difference(site(index), anchor)))
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.offsets.len() / 4
    }

    /// Writes any panel of the covariances between these points and others, as
    /// [`Dense::from_panels`](tile::Dense::from_panels) asks. No nugget is added.
    pub fn panels(&self, columns: &Self, covariance: &Covariance) -> impl Fn(usize, &mut [[f64; PANEL]]) {
        let shift = difference(self.anchor, columns.anchor);
        let used = if self.is_level && columns.is_level && shift[2] == 0.0 { 2 } else { 3 };
        let mut moved = self.offsets.clone();
        for (offsets, shift) in moved.chunks_mut(self.count()).zip(shift) {
            offsets.iter_mut().for_each(|offset| *offset += shift);
        }
        move |index, panel| {
            covariance.panels_of_parts(parts(&moved), parts(&columns.offsets), used)(index, panel);
        }
    }
}

fn parts(offsets: &[f64]) -> [&[f64]; PARTS] {
    let count = offsets.len() / 4;
    [0, 1, 2, 3, 3, 3].map(|part| &offsets[part * count..][..count])
}

fn difference(a: [f64; PARTS], b: [f64; PARTS]) -> [f64; 3] {
    [0, 1, 2].map(|axis| (a[axis] - b[axis]) + (a[axis + 3] - b[axis + 3]))
}
