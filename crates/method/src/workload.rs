//! What a method needs to know, beside its job, to say what an attempt will cost.

use tiled::Machine;

/// The size of an attempt's work, and what it runs on.
#[derive(Clone, Copy)]
pub struct Workload {
    /// Each node of the gang.
    pub machine: Machine,
    /// The data's vectors and the probes.
    pub vectors: usize,
    /// The new sites that are kriged with the factor itself, and not by a map's regressions.
    pub new_sites: usize,
    /// The factor is taken to be this many times as dense as usual.
    pub denser: f64,
    /// How hard any regressions are.
    pub difficulty: Difficulty,
}

/// How a point of a dataset differs from the benchmark cases, in what it costs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Difficulty {
    /// How many times the usual number of predictors a block needs, at each level.
    pub sizes: [f64; Self::LEVELS],
    /// Whether the sites have three coordinates or more, as on the sphere. Expansions then have more terms.
    pub is_in_space: bool,
    /// Whether they fill a solid, as sites in space and time often do.
    pub is_cloud: bool,
    /// Whether that solid is one of space and time.
    pub is_in_time: bool,
    /// How many probes its pilot asks for, if one has run.
    pub probes: Option<usize>,
}

impl Difficulty {
    /// The most levels that regressions may have.
    pub const LEVELS: usize = 7;
    /// That of the benchmark cases, which admission assumes.
    pub const USUAL: Self = Self {
        sizes: [1.0; Self::LEVELS],
        is_in_space: false,
        is_cloud: false,
        is_in_time: false,
        probes: None,
    };
    /// What admission assumes in its place for a large dataset in space and time.
    pub const IN_TIME: Self = Self {
        sizes: [1.4; Self::LEVELS],
        is_in_space: true,
        is_cloud: true,
        is_in_time: true,
        probes: None,
    };
}
