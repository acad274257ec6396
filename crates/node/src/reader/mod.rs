//! Tables are read in a child process of this program. See `journal/decisions/reader-process.md`.
//!
//! The parsers of Parquet, workbooks and archives are libraries, and nothing tells beforehand what a file makes them take.
//! In a process of their own they can be held to a limit, be ended at any moment, and crash without harm to the node.
//!
//! | File | Subject |
//! |---|---|
//! | `parent` | the node's side: it starts the child, feeds it the question, and judges how it ended |
//! | `child` | the child's side |
//! | `protocol` | their messages |
//! | `allocator` | the limit on the child's memory |
//!
//! The child is given no key, no path and none of the node's environment: only a socket.

#[allow(unsafe_code)]
mod allocator;
mod child;
mod parent;
mod protocol;

pub use allocator::Allocator;
pub use child::serve;
pub(crate) use parent::{Ending, read};
pub use protocol::COMMAND;
pub(crate) use protocol::{LEAST_BYTES, Limits};
