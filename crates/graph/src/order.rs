//! One order of all tiles, in which inputs come before their readers.

/// The stages of an attempt, in order. Each method has only some.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Basis,
    Regress,
    Bands,
    Coarse,
    Factor,
    Back,
    Check,
    Krige,
    UpperPatches,
    UpperProbes,
    FinestPatches,
    Probes,
    Packages,
    Product,
    Share,
    Residual,
    CoarseResidual,
    PatchCheck,
    Defect,
    DerivativePackages,
    Audit,
    Traces,
    Inverse,
    Drawn,
    InverseTrace,
    DerivativeForm,
    End,
    /// The tiles of a [second pass](super::second_pass) have the stages above once more, from here on.
    SecondPass = 64,
    Remeasure = 128,
    Remeasured,
    WithGradient,
    Solutions,
    Map,
    Verdict,
}

/// The bits of a rank below its stage.
const WITHIN_STAGE: u32 = 52;

impl Stage {
    /// A rank in this stage. The first two keys are tile indices, and the last is below `2^20`.
    pub fn rank(self, major: usize, minor: usize, least: usize) -> u64 {
        (self as u64) << WITHIN_STAGE | (major as u64) << 36 | (minor as u64) << 20 | least as u64
    }

    /// The rank of its first tile.
    pub fn start(self) -> u64 {
        self.rank(0, 0, 0)
    }

    /// The first rank after it.
    pub fn end(self) -> u64 {
        self.start() + (1 << WITHIN_STAGE)
    }
}
