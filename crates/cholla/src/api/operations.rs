//! The JSON for looking after a cluster: its datasets, and the work under way.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A dataset, and what keeping it takes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoredDataset {
    /// Its name in paths.
    pub id: String,
    /// The name on the token that uploaded it.
    pub owner: String,
    /// The number of sites.
    pub n: u64,
    /// The length of its file.
    pub bytes: u64,
    /// The living nodes that are to keep that file.
    pub copies: u64,
}

/// A fit that no longer exists.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeletedFit {
    /// The name that it had, which is not given out again.
    pub id: String,
}

/// The datasets that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Datasets {
    /// Oldest first.
    pub datasets: Vec<StoredDataset>,
}

/// The evaluations that have a gang.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Runs {
    /// The caller's, or everyone's for an operator. Oldest first.
    pub runs: Vec<Run>,
    /// Everyone's evaluations that were saved since the cluster was founded.
    pub saved: u64,
    /// Those that failed.
    pub failed: u64,
    /// The nodes that were lost in that time.
    pub nodes_lost: u64,
}

/// An evaluation that has a gang.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Run {
    /// The id of its fit.
    pub fit: String,
    /// Its place in that fit.
    pub seq: u64,
    /// The number of sites.
    pub n: u64,
    /// That of its present attempt.
    pub method: Option<super::Method>,
    /// The size of its gang.
    pub nodes: u64,
    /// One of those was lost, and the rest are rebuilding its tiles.
    pub recovering: bool,
}

/// The finished tiles of a factor that is being made. Under the multiscale method, it is the coarse matrix's.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TileMap {
    /// Tiles along one side of the matrix; 0 unless the evaluation is computing.
    pub tiles: u64,
    /// The lower triangle, or 96 evenly spaced rows and columns of it. A tile is kept in `d` double, `s` single,
    /// `h` half or `b` bfloat16, or is `0` dropped or `.` not known to be finished.
    pub rows: Vec<String>,
}
