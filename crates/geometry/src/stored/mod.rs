//! The *stored form* of a large dataset: its rows in the order of a [`Hierarchy`](crate::Hierarchy), shared out over a gang.
//!
//! It is a set of [records](Record). Each is a pure function of the dataset, and is made at its [home](Home) when some node
//! first asks for it. So no bit depends on the gang, and whatever no member has any more is made again from what it came from.
//!
//! | Step | Where | What |
//! |---|---|---|
//! | `slices` | each run of the file's rows | is read, and dealt into buckets by a sample of all the rows |
//! | `buckets` | each box of the map | finds its repeated sites, and places its rows for the model |
//! | `cuts` | each large cell of the order | finds its exact cut, by asking the buckets that lie across it |
//! | `form` | each *piece* of the order | takes its rows from a few buckets, orders them, and serves them in *chunks* |
//!
//! Whatever else takes a pass over all the sites is a [`Survey`] of the pieces. The format is private to one build.

mod buckets;
mod cells;
mod cuts;
mod form;
mod records;
mod rows;
mod slices;
mod surveys;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

pub use form::{Form, Head};
pub use records::{Answers, Gang, Home, Kinds, Life, Name, Record, Section, Store, Wanted};
pub use rows::Rows;
pub use surveys::{Lookup, Survey};

pub use crate::paged::CHUNK;
use crate::{Marks, Metric};

/// With fewer sites, reading and ordering them all takes a node a fraction of a second and a few megabytes.
pub const FEWEST_STORED: usize = 80_000;

/// All that a stored form depends on, beside the dataset.
#[derive(Clone, PartialEq, serde::Serialize)]
pub struct Recipe {
    /// The further columns that its rows have.
    pub covariates: Vec<String>,
    /// The columns of its noise and its labels.
    pub marks: Marks,
    /// The rows have times if it has a speed.
    pub metric: Metric,
    /// Rows are merged if their stations are at most this share of them.
    pub most_stations: f64,
    /// Those of the hierarchy, unless they are the usual ones.
    pub levels: Option<usize>,
}

impl Recipe {
    fn has_time(&self) -> bool {
        self.metric.speed.is_some()
    }

    fn moves_sites(&self) -> bool {
        !self.metric.is_euclidean() || self.marks.replicate.is_some()
    }
}

/// Why a record that was wanted could be neither fetched nor made.
#[derive(Clone, Debug, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Unreadable {
    /// A checksum has failed. Only this says anything about a node's memory.
    #[error("numbers changed in a node's memory while it ordered the dataset; submit again")]
    Damaged,
    /// Something that it is made from could not be had, for this reason.
    #[error("{0}")]
    Unavailable(String),
    /// This node has no part in the run any more, so it has nobody to ask.
    #[error("this node has left the gang")]
    Withdrawn,
}

impl Unreadable {
    /// Ends the enclosing [`reading`].
    fn raise(self) -> ! {
        resume_unwind(Box::new(self))
    }
}

/// Runs `work`, which may read records. They are read deep within code that cannot fail, so a failure unwinds to here.
pub fn reading<T>(work: impl FnOnce() -> T) -> Result<T, Unreadable> {
    catch_unwind(AssertUnwindSafe(work))
        .map_err(|cause| *cause.downcast().unwrap_or_else(|other| resume_unwind(other)))
}

/// For what only a flipped bit can make false. It ends the enclosing [`reading`].
pub fn require(is_sound: bool) {
    if !is_sound {
        Unreadable::Damaged.raise()
    }
}

/// The kinds of record that this crate has.
pub fn kinds() -> Kinds {
    Kinds::default()
        .record::<slices::Slice>()
        .record::<slices::Overview>()
        .record::<slices::Labelling>()
        .record::<slices::Dealt>()
        .record::<buckets::Bucket>()
        .record::<buckets::Census>()
        .record::<cuts::Probe>()
        .record::<cuts::Cell>()
        .record::<cuts::Plan>()
        .record::<form::Piece>()
        .record::<form::Numbers>()
        .record::<form::Heading>()
        .record::<cells::Boxes>()
        .record::<cells::Points>()
        .record::<cells::Seen>()
        .record::<cells::Lower>()
        .survey::<cells::Upper>()
}
