//! The wavelet basis of a dataset, which is kept with it.

use std::sync::Arc;

use geometry::{Hierarchy, Level};

use crate::faults::{self, Place};
use crate::problem::{Ordered, Problem};

pub(super) struct Basis {
    /// The sites in cells, and then the padding.
    pub order: Arc<Ordered>,
    pub levels: Vec<Level>,
}

impl Basis {
    pub fn of(problem: &Problem, levels: usize) -> Arc<Self> {
        let make = || {
            let Hierarchy { rows, sites, mut levels } = Hierarchy::new(problem.dataset().sites(), levels);
            for rotation in levels.iter_mut().flat_map(|level| &mut level.rotations) {
                faults::expose(Place::Rotation, rotation.as_flattened_mut());
            }
            Self { order: Arc::new(Ordered { rows, sites }), levels }
        };
        problem.cached(|kept: &Self| kept.levels.len() == levels, make)
    }
}
