//! Interpolation between two boxes: the nodes, the Lagrange bases, and the bound on the error.

mod bound;
pub(crate) mod chebyshev;
mod cut;
mod frame;
mod gaussians;
mod points;

pub use bound::ErrorBound;
pub use chebyshev::MAX_ORDER;
pub use frame::Frame;
pub(crate) use frame::{Differences, PreciseNodes};
pub(crate) use frame::{coordinates, margins};
pub use points::Points;

/// The number of nodes along each axis of a [`Frame`], from 1 to [`MAX_ORDER`]. Nodes are listed with the last axis
/// running fastest.
pub type Orders = [usize; 3];

/// How many nodes there are.
pub fn rank(orders: Orders) -> usize {
    orders.iter().product()
}

/// The most by which interpolation magnifies errors in the values at the nodes.
pub fn lebesgue(orders: Orders) -> f64 {
    orders.iter().map(|&order| chebyshev::rule(order).lebesgue).product()
}
