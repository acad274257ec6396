//! Which parts have blocks with each other.
//!
//! It follows from the frames alone, whatever the model and the tolerance. So a task graph can list what a task may read
//! before it runs, and each list has some dozens of parts however many sites there are.

use crate::tree::{Cluster, Id};
use crate::{Frame, Tree};

/// A union is interpolated whole against a part that has this [separation](Frame::separation) from it.
pub(crate) const UNIONS_APART: f64 = 1.2;
/// A union that is as thick as it is wide has about this many nodes. With fewer sites it is better cut.
const SOLID_NODES: f64 = 8_192.0;
/// On the sphere, a union that reaches further from its middle, in degrees, might need too high an order.
const WIDEST_HALF: f64 = 45.0;

/// The blocks in the rows of one part, other than those that a union above it has taken.
pub(crate) struct Neighbours {
    /// The parts with which it makes a pair, whole. One of the two is a union.
    pub far: Vec<usize>,
    /// The parts whose blocks with it are left to smaller clusters. It is among them.
    pub open: Vec<usize>,
    /// The far ones, and for a region the open ones too. In order.
    pub partners: Vec<usize>,
}

impl Neighbours {
    /// Both parts of a block decide it alike.
    pub fn of(tree: &Tree, part: usize) -> Self {
        let (mut others, mut far, mut open) = (Vec::new(), Vec::new(), Vec::new());
        match tree.above(part).next() {
            None => others.push(part),
            Some(parent) => tree.neighbours(parent).open.iter().for_each(|&other| match other == parent {
                true => others.extend(tree.halves(parent).into_iter().flatten()),
                false => others.push(other),
            }),
        }
        // Of two unions the larger is cut.
        let size = |part: usize| (part >= tree.regions(), longest(&tree.frame(part)), part);
        while let Some(other) = others.pop() {
            match tree.halves(other) {
                _ if are_far(tree, [part.max(other), part.min(other)]) => far.push(other),
                Some(halves) if size(other) > size(part) => others.extend(halves),
                _ => open.push(other),
            }
        }
        let mut partners = [&far[..], if part < tree.regions() { &open } else { &[] }].concat();
        partners.sort_unstable();
        Self { far, open, partners }
    }
}

fn are_far(tree: &Tree, parts: [usize; 2]) -> bool {
    let may_be_whole = |part: usize| {
        let (frame, Cluster { sites, nests, .. }) = (tree.frame(part), &tree[Id::of_part(part)]);
        let thinnest = frame.half_sides().into_iter().fold(f64::INFINITY, f64::min);
        let is_dense = sites.len() as f64 * longest(&frame) >= SOLID_NODES * thinnest;
        part < tree.regions() || *nests && is_dense && frame.half_angle() <= WIDEST_HALF
    };
    parts[0] >= tree.regions()
        && !tree.has_fourth()
        && parts.into_iter().all(may_be_whole)
        && tree.frame(parts[0]).separation(&tree.frame(parts[1])) > UNIONS_APART
}

/// Half of its longest side.
pub(crate) fn longest(frame: &Frame) -> f64 {
    frame.half_sides().into_iter().fold(frame.half_of_fourth(), f64::max)
}
