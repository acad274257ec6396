//! One order of all tiles, in which inputs come before their readers.

/// The stages of an attempt, in order. Each method has only some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// The kriging weights that a basis is made from.
    Weights,
    /// The parts of the wavelet basis that nodes send each other.
    Basis,
    /// The regressions of the finest level that hand their covariances up to the next.
    EarlyPatches,
    /// The near pairs of cells above each patch.
    Regress,
    /// Those pairs, collected for each node.
    Bands,
    /// The coarse matrix.
    Coarse,
    /// The Cholesky factor, and the forward sweep behind it.
    Factor,
    /// The backward sweep.
    Back,
    /// The check of the Cholesky factor.
    Check,
    /// The sweeps for new sites.
    Krige,
    /// The regressions above the finest level.
    UpperPatches,
    /// The probes times their columns.
    UpperProbes,
    /// The regressions of the finest level.
    FinestPatches,
    /// The probes times the inverse factor, by span.
    Probes,
    /// What a product with the matrix needs first, such as the far field's packages.
    Packages,
    /// That product.
    Product,
    /// Each node's share of it, if it takes every entry.
    Share,
    /// Its sum on each span, and the residuals.
    Residual,
    /// The residuals at the coarse level.
    CoarseResidual,
    /// The check of each patch.
    PatchCheck,
    /// The sweep that checks the coarse matrix.
    Defect,
    /// The far field's packages for the derivatives.
    DerivativePackages,
    /// The predictors that are to be kept.
    Choice,
    /// The traces against the derivatives.
    Traces,
    /// The inverse of the Cholesky factor.
    Inverse,
    /// The fields that the probes stand for.
    Drawn,
    /// The traces over the inverse.
    InverseTrace,
    /// The quadratic forms in the derivatives.
    DerivativeForm,
    /// The total of the check's sums.
    End,
    /// The tiles of a second pass have the stages above once more, from here on.
    SecondPass = 64,
    /// Measuring parts of those again, if the total asks for it.
    Remeasure = 128,
    /// The total with those parts.
    Remeasured,
    /// The total with the gradient's sums.
    WithGradient,
    /// The solutions that a map is made from.
    Solutions,
    /// The map.
    Map,
    /// Each node's counters, and the last tile.
    Verdict,
}

/// The bits of each of a rank's first two keys, and of its last.
const KEY_BITS: [u32; 2] = [18, 19];
/// The bits of a rank below its stage.
const WITHIN_STAGE: u32 = 2 * KEY_BITS[0] + KEY_BITS[1];

impl Stage {
    /// The first two keys of a [rank](Self::rank) are below this, and the last below twice this.
    pub const KEYS: usize = 1 << KEY_BITS[0];

    /// A rank in this stage. A key may also take the bits of the one before it, if that is always zero.
    #[inline]
    pub fn rank(self, major: usize, minor: usize, least: usize) -> u64 {
        let keys = (major as u64) << KEY_BITS[0] | minor as u64;
        (self as u64) << WITHIN_STAGE | keys << KEY_BITS[1] | least as u64
    }

    /// The stages whose tiles other nodes read by the dozen, and need all of before they can go on.
    pub(super) const ANNOUNCED_TOGETHER: [Self; 13] = [
        Self::Weights,
        Self::Basis,
        Self::EarlyPatches,
        Self::Regress,
        Self::Bands,
        Self::UpperPatches,
        Self::UpperProbes,
        Self::FinestPatches,
        Self::Packages,
        Self::Residual,
        Self::PatchCheck,
        Self::DerivativePackages,
        Self::Choice,
    ];

    /// The rank of its first tile.
    #[inline]
    pub fn start(self) -> u64 {
        self.rank(0, 0, 0)
    }

    /// The first rank after all that have the stage and the first key of this `rank`.
    pub(super) fn end_of_first_key(rank: u64) -> u64 {
        (rank + 1).next_multiple_of(1 << (KEY_BITS[0] + KEY_BITS[1]))
    }

    /// The first rank after it.
    #[inline]
    pub fn end(self) -> u64 {
        self.start() + (1 << WITHIN_STAGE)
    }
}
