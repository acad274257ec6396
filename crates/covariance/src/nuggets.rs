//! A nugget for each *kind* of row, such as cheap sensors beside reference monitors. The first kind has `nugget` itself.

use geometry::MOST_KINDS;

use crate::{Domain, Parameter, Role};

const fn further(name: &'static str) -> Parameter {
    Parameter {
        name,
        description: "The variance of the measurement error in the rows of one further level of `nugget_by`.",
        domain: Domain::closed(0.0, 1e100),
        role: Role::Effect,
    }
}

/// Those of the second kind and the later ones.
pub(crate) const FURTHER: [Parameter; MOST_KINDS - 1] = [
    further("nugget2"),
    further("nugget3"),
    further("nugget4"),
    further("nugget5"),
    further("nugget6"),
    further("nugget7"),
    further("nugget8"),
];
