//! Datasets on a node: uploads, the copies that the ledger asks for, and a cache of parsed ones.

mod allotment;
mod cache;
mod chores;
mod content;
mod disk;
mod files;
mod library;
mod scrub;
mod spread;
mod sweep;
mod upload;

pub use allotment::{Allotment, OVERRUN, overrun};
pub use cache::{Lease, View};
pub use content::{Content, Draft, Verified};
pub use disk::Disk;
pub use files::LARGEST_FILE;
pub use library::{Datasets, FOLDER};
pub use upload::{Incoming, Received};
