//! What the owner of a finished tile announces to its readers, who plan their tasks from it.

use std::ops::Range;
use std::sync::Arc;

use check::Sums;
use problem::predictors::Choice;
use problem::predictors::pieces::Left;
use serde::{Deserialize, Serialize};
use tile::{Cast, Precision, Profile, Sealed};

use super::failure::Failure;
use super::loads::Loads;
use super::seal::Seal;
use super::tally::Tally;

/// A tile's columns are judged in at most this many bands.
pub const BANDS: usize = 16;

/// What is announced about a finished tile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Summary {
    /// It is zero, or as good as zero, and is neither kept nor sent.
    Nothing,
    /// The tile has data, and there is no more to say.
    Something,
    /// A tile of the factor.
    Factor(Norms),
    /// How large each tile in a row of the factor is expected to be.
    Outline(Arc<[u8]>),
    /// A block of vectors.
    Vectors {
        /// Of the factor's tiles that went into it, in the first sweep.
        checksum: u64,
    },
    /// A tile that the check takes on trust, so that its reader must make sure that it has not changed.
    Checksummed {
        /// Of the tile as it was finished.
        checksum: u64,
        /// Its part of the check's sums.
        sums: Arc<Sealed<Sums>>,
    },
    /// A block of the check's solution.
    Sealed(Seal),
    /// What the far field's operators may be off by, and how they sample their entries.
    Tolerances(Arc<[f64]>),
    /// Some columns of a sparse inverse factor.
    Patch(Arc<Patch>),
    /// The predictors that a patch has chosen.
    Choice(Arc<Choice>),
    /// The predictors of a node's patches, which stay on that node.
    Piece(Arc<Left>),
    /// Covariances between these pairs of near cells, for other nodes to keep. Each comes with the words of its four records.
    Band(Arc<[([u32; 2], [u8; 4])]>),
    /// [Records](crate::Records) of so many words each.
    Records(Arc<[u32]>),
    /// Some spans, each with a patch that reaches it from afar.
    Strays(Arc<[[u32; 2]]>),
    /// Vectors on some parts of the sites, side by side.
    Parts {
        /// Which parts, in order.
        parts: Arc<[u32]>,
        /// Its part of the check's sums, if it has one.
        sums: Option<Arc<Sealed<Sums>>>,
    },
    /// A few numbers that steer later tasks.
    Numbers(Arc<[f64]>),
    /// What each of the far field's two operators needs of the vectors on one part of its tree.
    Packages(Arc<[farfield::Contents; 2]>),
    /// For each tile that a span's product may read, where a bundle has the fine operator's part of it, and any package's contents.
    Bundle(Arc<[(Range<usize>, farfield::Contents)]>),
    /// What the far field's product on one span may be off by.
    Errors(Arc<Sealed<farfield::Errors>>),
    /// The check's sums over one block, or over all.
    Sums(Arc<Sealed<Sums>>),
    /// A node's counters, what its tasks took, and whether all that it took on trust was intact after its last use.
    Tally(Arc<Tally>, Arc<Loads>, bool),
    /// The graph's result.
    Ending(Arc<Ending>),
    /// See [`Failure`].
    Failed(Failure),
    /// It had [sums](Self::Sums), which a lone node has added to their subtotal and dropped.
    Added,
}

impl Summary {
    /// Of a tile that has only these sums to announce.
    pub fn of_sums(sums: Sums) -> Self {
        Self::Sums(Arc::new(sums.into()))
    }

    /// The parts of the sites on which the tile has vectors, if it lists them.
    pub fn parts(&self) -> &[u32] {
        if let Self::Parts { parts, .. } = self { parts } else { &[] }
    }

    /// The words of each of the tile's [records](Self::Records).
    pub fn words(&self) -> impl Iterator<Item = usize> {
        let words = if let Self::Records(words) = self { &words[..] } else { &[] };
        words.iter().map(|&words| words as usize)
    }

    /// What the tile adds to the check's sums.
    #[inline]
    pub fn sums(&self) -> Option<&Arc<Sealed<Sums>>> {
        match self {
            Self::Sums(sums) | Self::Checksummed { sums, .. } => Some(sums),
            Self::Parts { sums, .. } => sums.as_ref(),
            _ => None,
        }
    }
}

/// What is announced about a finished tile of the factor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Norms {
    /// The Frobenius norm of each band of columns.
    pub bands: [f32; BANDS],
    /// The precision that the tile is kept in.
    pub kept: Precision,
    /// Nothing if the tile is dense.
    pub low_rank: Option<Profile>,
}

/// What is announced about a patch's columns of the inverse factor `U`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Patch {
    /// For each block, the quads of its level in which it has rows.
    pub quads: Vec<Vec<u32>>,
    /// All those quads, in order.
    pub reached: Arc<[u32]>,
    /// Their cells, in order.
    pub cells: Arc<[u32]>,
    /// Its share of the log-determinant, and the fingerprint of the entries that this was computed from.
    pub sums: Sealed<Sums>,
    /// The size of its tile.
    pub bytes: u64,
    /// Its predictors with their losses, if they are to be kept. Otherwise it has no blocks.
    pub choice: Arc<Choice>,
    /// The checksum of its columns.
    pub checksum: u64,
}

impl Patch {
    /// Where one block's quads are among all that are [reached](Self::reached).
    pub fn places_among_reached(&self, block: usize) -> Vec<usize> {
        self.quads[block].iter().map(|quad| self.reached.partition_point(|other| other < quad)).collect()
    }
}

/// All that is needed for a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ending {
    /// The check's sums, or why the attempt stopped before it had them.
    pub sums: Result<Arc<Sealed<Sums>>, Failure>,
    /// What the check's first pass found, even if a later stage has failed.
    #[serde(skip)]
    pub first: Option<Arc<Sealed<Sums>>>,
    /// What all nodes have spent.
    pub tally: Tally,
    /// What each node's tiles took.
    pub loads: Loads,
    /// Of every patch, if the predictors are to be kept whole.
    pub choices: Vec<Arc<Choice>>,
    /// Of every node, if they are to be kept in pieces.
    pub pieces: Vec<Arc<Left>>,
    /// The `Map` tile, if there is one. It is too large to be announced, and only its own node gives the verdict.
    #[serde(skip)]
    pub map: Option<Cast>,
}
