//! The sizes of a block of regressions' weights, which decide how much an error in the matrix can move their trace
//! (Lemmas 10, 11 and 15).

use std::ops::Range;

use geometry::Level;
use tile::{Norms, PANEL, QUADS_IN_PANEL, Square, TARGET_PANELS, Weights};

/// The variables of a block of regressions that have one [support](Level::support). They are orthonormal on its sites.
pub struct Group {
    /// The place of its lowest quad among the block's.
    pub first: usize,
    /// The cells in its support.
    pub cells: Range<usize>,
    /// For each regression, the Euclidean norm of its weights on the group.
    pub columns: [[f64; PANEL]; TARGET_PANELS],
    /// The root of `|T T'|`, where `T` has the group's weights in all the regressions. It lies between the spectral
    /// norm of `T` and its Frobenius norm, and is far below the second if the regressions use different variables.
    pub norm: f64,
}

impl Group {
    /// The groups of a block, in the order of their cells, given its quads and the panels of its weights.
    pub fn all(level: &Level, quads: &[u32], weights: &[Square]) -> Vec<Self> {
        let support = |nth: usize| level.support(quads[nth] as usize / QUADS_IN_PANEL);
        let mut members: Vec<_> = (0..quads.len()).collect();
        members.sort_unstable_by_key(|&nth| quads[nth]);
        let weights = Weights::new(weights);
        let group = |members: &[usize]| {
            let Norms { mut columns, gram } = weights.norms(members);
            tile::vectorized(
                #[inline(always)]
                || columns.as_flattened_mut().iter_mut().for_each(|sum| *sum = sum.sqrt()),
            );
            Self { first: members[0], cells: support(members[0]), columns, norm: gram.sqrt().sqrt() }
        };
        let mut groups = Vec::with_capacity(members.len());
        groups.extend(members.chunk_by(|&a, &b| support(a) == support(b)).map(group));
        groups
    }
}
