//! The far field: covariances between distant boxes of sites, by Chebyshev interpolation with a proved error.
//!
//! | module          | holds                                                                                  |
//! |-----------------|----------------------------------------------------------------------------------------|
//! | `interpolation` | a [`Frame`] round some sites, its nodes, and the [`ErrorBound`] between two frames     |
//! | `tree`          | the [`Tree`] of frames, and its *parts*, into which the work is cut                    |
//! | `product`       | the [`Operator`]: a covariance matrix times vectors, in time linear in the sites       |
//! | `difference`    | the [`Expander`]: the covariances of two cells' variables, from their moments          |
//! | `forest`        | the [`Forest`]: runs of the data in groups, for the treecode and for maps              |
//! | `treecode`      | the [`Treecode`]: the covariances of new sites with the data, times vectors            |
//!
//! Orders and bounds have the same bits on every CPU, because nodes that never compare notes must agree on them.

mod difference;
mod forest;
mod interpolation;
mod product;
mod tree;
mod treecode;

pub use difference::{About, Aim, Checksum, Cuboid, Expander, Expansion, Multipole, Plan, Shapes, Surface};
pub use forest::Forest;
pub use interpolation::{ErrorBound, Frame, MAX_ORDER, Orders, Points, lebesgue, rank};
pub use product::{
    Begun, Contents, Errors, Form, Forms, MUCH_READ, Operator, Package, Packing, Passing, Product, Vectors,
    Watched,
};
pub use tree::{Outline, Tree};
pub use treecode::{Accuracy, Opened, Rows, Sources, Treecode};
