//! A node's folder and the ledger's file in it: the log, the snapshots, and the state machine that is replayed from them.
//! Nothing here calls another node.

pub mod archive;
pub mod aside;
pub mod cache;
mod checked;
pub mod draft;
pub mod folder;
pub mod founding;
mod log;
pub mod machine;
pub mod origin;
pub mod pulse;
mod reading;
pub mod receipt;
pub mod reserve;
pub mod revocations;
pub mod seals;
pub mod store;
