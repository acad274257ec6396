//! What an evaluation cost, counted where it happens.

use check::ByPrecision;
use serde::{Deserialize, Serialize};
use tile::Precision;

use super::tile::Tile;

/// Bytes sent between nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bytes {
    /// Tiles in double: of a factor, of vectors, or of what a node keeps for later.
    pub f64: u64,
    /// Tiles in single.
    pub f32: u64,
    /// Tiles in either 16-bit format.
    pub f16: u64,
    /// Notes, with the summaries that they carry.
    pub other: u64,
}

impl Bytes {
    /// Counts one copy of a tile.
    pub fn count(&mut self, precision: Precision, bytes: u64) {
        *match precision {
            Precision::F64 => &mut self.f64,
            Precision::F32 => &mut self.f32,
            Precision::F16 | Precision::Bf16 => &mut self.f16,
        } += bytes;
    }
}

/// What some regressions of the multiscale method took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Regressed {
    /// Of their factors, weights and traces.
    pub flops: ByPrecision,
    /// Of their weights in single, or in double where they need over four bytes.
    pub bytes: ByPrecision,
}

impl std::ops::AddAssign for Regressed {
    fn add_assign(&mut self, other: Self) {
        self.flops += other.flops;
        self.bytes += other.bytes;
    }
}

/// One stint on a timeline.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Interval {
    /// The node's place in the gang.
    pub node: u32,
    /// The worker's number on that node.
    pub worker: u32,
    /// The tile written.
    pub tile: Tile,
    /// How many tasks were run.
    pub tasks: u32,
    /// Microseconds since the node took up the attempt.
    pub start: u64,
    /// Microseconds.
    pub duration: u64,
}

/// The counters of one node, or their sum over several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Bytes sent.
    pub bytes: Bytes,
    /// The columns, or pairs, of tile updates, by precision.
    pub columns: [u64; 4],
    /// Regressions that were run.
    pub regressed: Regressed,
    /// Wall time, times the number of workers.
    pub worker_seconds: f64,
    /// Worker time spent on tasks of any evaluation.
    pub busy_seconds: f64,
    /// Worker time spent on tasks of this evaluation.
    pub task_seconds: f64,
    /// What the nodes' cores did meanwhile.
    pub core_seconds: CoreSeconds,
    /// The most bytes of copies that a node held.
    pub peak_receive_bytes: u64,
    /// The most resident memory that a node had.
    pub peak_rss_bytes: u64,
    /// The timeline, if one was asked for.
    pub timeline: Vec<Interval>,
}

/// Processor time. The tasks of other evaluations are in none of these.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreSeconds {
    /// Used by this evaluation's tasks.
    pub tasks: f64,
    /// Used outside of tasks.
    pub traffic: f64,
    /// What is left of the workers' time.
    pub idle: f64,
}

impl Tally {
    /// Adds the counts of another node or attempt.
    pub fn add(&mut self, other: &Self) {
        self.bytes.f64 += other.bytes.f64;
        self.bytes.f32 += other.bytes.f32;
        self.bytes.f16 += other.bytes.f16;
        self.bytes.other += other.bytes.other;
        self.columns = std::array::from_fn(|tier| self.columns[tier] + other.columns[tier]);
        self.regressed += other.regressed;
        self.worker_seconds += other.worker_seconds;
        self.busy_seconds += other.busy_seconds;
        self.task_seconds += other.task_seconds;
        self.core_seconds.tasks += other.core_seconds.tasks;
        self.core_seconds.traffic += other.core_seconds.traffic;
        self.core_seconds.idle += other.core_seconds.idle;
        self.peak_receive_bytes = self.peak_receive_bytes.max(other.peak_receive_bytes);
        self.peak_rss_bytes = self.peak_rss_bytes.max(other.peak_rss_bytes);
        self.timeline.extend_from_slice(&other.timeline);
    }
}
