//! The covariance matrix times vectors, as task classes.
//!
//! The vectors `X` are cut into [`Spans`] of sites, and span `s` is the tile `Class::Probes.at([s])`, which the
//! operator's user defines. An [`Operator`] adds classes that make some *terms* for each span, whose sum is `Sigma X`.

mod entries;
mod every_entry;
mod far_field;
mod forecast;
mod forms;
mod mean_fit;
mod partition;
mod products;
mod sampling;
mod spans;

use std::ops::Range;
use std::sync::Arc;

use graph::{LikelihoodGraph, Summary, Tile};

pub use self::entries::Entries;
pub use self::every_entry::EveryEntry;
pub use self::far_field::{Aim, FarField, Regions};
pub use self::forecast::ProductCost;
pub use self::partition::Partition;
pub use self::products::Products;
pub use self::spans::{Spans, add};

/// One way to multiply by the covariance matrix.
pub trait Operator: Send + Sync {
    /// Adds its task classes. Returns the tiles that have a part of the check's sums.
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile>;

    /// Adds the classes that take `X' D X` for each of the setup's derivatives `D`. Returns the tiles with those sums.
    fn add_forms(&self, graph: &mut LikelihoodGraph) -> Vec<Tile>;

    /// The tiles that add up to `Sigma X` on a span. Some may come to nothing.
    fn terms(&self, span: usize) -> Vec<Tile>;
}

/// A tile that has a vector to a row, and a column for each of some sites in the factor's order.
#[derive(Clone)]
pub struct Solution {
    /// Its name.
    pub tile: Tile,
    /// The sites of its columns.
    pub sites: Range<usize>,
    /// Whether it is a term of `Sigma X`, and not `X`.
    pub is_image: bool,
}

/// The numbers of a summary that has some.
fn numbers(summary: &Summary) -> &Arc<[f64]> {
    let Summary::Numbers(numbers) = summary else { unreachable!("this class announces numbers") };
    numbers
}
