//! Datasets on a node: uploads, the copies that the ledger asks for, and a cache of parsed ones.

mod ailments;
mod allotment;
mod backing;
mod cache;
mod chores;
mod content;
mod copies;
mod disk;
mod files;
mod library;
mod members;
mod ordering;
mod parts;
mod repair;
mod repairs;
mod room;
mod rows;
mod scrub;
mod spread;
mod stored;
mod superseded;
mod sweep;
mod typed;
mod upload;
mod view;

pub use allotment::{Allotment, OVERRUN, overrun};
pub use cache::Lease;
pub use content::{Content, Draft, Verified};
pub use disk::Disk;
pub use files::{File, LARGEST_FILE, Named};
pub use library::{Datasets, FOLDER};
pub use parts::PART;
pub(crate) use rows::Rows;
pub use stored::Subscription;
pub use upload::Incoming;
pub use view::View;
