//! Datasets on a node: uploads, the copies that the ledger asks for, and a cache of parsed ones.

mod cache;
mod disk;
mod files;
mod library;
mod spread;
mod sweep;
mod upload;

pub use disk::{Disk, digest};
pub use files::LARGEST_FILE;
pub use library::{Datasets, FOLDER};
