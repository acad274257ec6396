//! A dataflow runtime for parameterized task graphs.
//!
//! A [`Graph`] describes tiles, and the chain of tasks that makes each, as functions of their indices.
//! Every node runs an [`Engine`] over the same graph. The engine takes events and returns actions; it has
//! no socket, thread or clock, so the same code runs in a cluster and in the seeded [`sim`]ulator.

mod engine;
mod graph;
mod placement;
mod protocol;
pub mod sim;
mod slice;

pub use engine::TRIAL;
pub use engine::{Cellar, Engine, Limits, Room, Stall};
pub use graph::{
    Form, Graph, Inputs, Kernel, MAX_INPUTS, MAX_READS, Outcome, Plan, ROUTINE, Read, Reads, Step, Stint,
};
pub use placement::{Grid, Handover, Home, Node, Ownership, USUAL_STRANDS, calls_for_spares};
pub use protocol::{Action, Note, Order};
pub use slice::Slice;
