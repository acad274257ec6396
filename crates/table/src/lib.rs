//! What a user's table means. The command line calls this crate, and Python and R reach it through `POST /v1/tables`.
//!
//! **A heuristic may refuse, and may never choose.** Where a file can be read in two ways, the refusal names the cause,
//! the file's own row, and the [option](Options) that settles it.
//!
//! A table is read twice, in parts, so memory grows only with the number of different labels:
//!
//! 1. [`Table::open`] finds the format and the header (`formats/`).
//! 2. [`Table::survey`] takes a census of each wanted column (`census.rs`), and decides from that and from the column's
//!    [uses](Use) whether it holds numbers, moments or labels (`meaning/`). Every refusal comes from here.
//! 3. [`Reading::parts`] gives the cells as doubles.
//!
//! `cells/` has the rules for a single cell, and `sites.rs` those for coordinates.

mod cells;
mod census;
mod clock;
mod codes;
mod doubts;
mod error;
mod formats;
mod levels;
mod meaning;
mod options;
mod order;
mod part;
mod reading;
mod screen;
mod singles;
mod sites;
mod source;
mod spans;
mod spellings;
mod strays;
mod sums;
mod uses;
pub mod wire;

pub use cells::labels::{for_spreadsheet, tidied};
pub use clock::Clock;
pub use error::{Error, Result};
pub use levels::{Levels, NearMiss};
pub use meaning::{Holds, Labels};
pub use options::{Dates, Decimal, Interface, Options, Padded, Spelling};
pub use order::Order;
pub use part::Storage;
pub use reading::{Reading, Request, Table};
pub use screen::{Screen, as_labels};
pub use sites::{SiteChoice, Sites, has_north_first};
pub use source::{Allowance, Cursor, Source, read_text};
pub use uses::{Use, Wanted};
