//! The node's one account of its memory. See `journal/decisions/account.md`.
//!
//! Whatever grows with a request's input is reserved here, in an analyst's name, before it is allocated. A reservation
//! gives its bytes back when it is dropped. Caches take what nobody has reserved, and are evicted when somebody does.
//!
//! | File | Subject |
//! |---|---|
//! | `budget` | how `--memory` is divided |
//! | `account` | reservations and caches |
//! | `book` | who is next when memory is short, as a pure state machine |
//! | `grace` | how long a chore may keep runs waiting |
//! | `overdraft` | what becomes of a chore that takes more than it has reserved |
//! | `resident` | what the process and its children really have in memory |
//! | `sizes` | what reading and preparing a dataset take |

mod account;
mod book;
mod budget;
mod grace;
mod overdraft;
mod resident;
pub mod sizes;

pub(crate) use account::{Account, Cache, Reservation};
pub use budget::{Budget, Excess};
pub(crate) use grace::Grace;
pub(crate) use overdraft::note_allocated;
pub(crate) use resident::CountedChild;
pub use resident::{release, resident_bytes};
