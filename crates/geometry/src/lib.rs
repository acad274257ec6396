//! Where the measurements are: datasets, their sites, orders of the sites, and a wavelet basis over them.
//!
//! Every result has the same bits on every CPU, because nodes that never compare notes must agree on the order.

mod cores;
mod dataset;
mod hashing;
mod input;
mod interrupt;
pub mod longitudes;
mod marks;
#[allow(unsafe_code)]
mod meter;
mod order;
mod paged;
mod sites;
pub mod stored;
mod threads;

pub use cores::{Bill, as_a_task, limit_cores, on_idle_cores};
pub use dataset::{Census, Checked, Dataset};
pub use input::{CellProblem, Columns, DataError, MAX_ROWS, Source, Table, Typing, header, is_sampled};
pub use interrupt::{checkpoint, interruptible};
pub use marks::{
    Anisotropy, Centre, Knot, MOST_KINDS, MOST_SLOPES, MarkedSites, Marks, Metric, Moment, NearMisses,
    Numbering, Panel, Station, TIME, Visit, compare_kinds, knots_among,
};
pub use meter::{Meter, metered};
pub use order::{
    Cells, Half, Hierarchy, Level, Preferred, Rotations, SIBLINGS, TileLevels, curve_cut, curve_order,
    halving_order, tile_order,
};
pub use paged::Paged;
pub use sites::{
    Blur, Bounds, Detached, EARTH_RADIUS_KM, PARTS, Sites, precise_sin_cos, precise_squared_distance,
};
pub use threads::{in_parallel, with_threads};
