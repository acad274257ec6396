//! The covariances of a few weighted sums over each of two boxes, in about a microsecond.
//!
//! The covariance of two sites depends only on their difference. So it is interpolated once, on the box of all
//! differences, and the polynomial meets the *moments* of the two boxes in a [convolution](tile::Polynomial). That takes
//! a few hundred entries, where nodes in both boxes would take the square of that. `journal/decisions/upper-levels.md` derives
//! the bound on the error. A plane or a sphere has [series of its own](surface).

mod expander;
mod multipole;
mod surface;

pub use expander::{Aim, Checksum, Expander, Plan};
pub use multipole::{Cuboid, Expansion, Multipole, Shapes};
pub use surface::{About, Surface};
