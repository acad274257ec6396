//! What every task graph of an evaluation is made of. It knows no method and no query.
//!
//! A graph is a set of *task classes*. A class is a family of tiles, and one implementation of `TaskClass` says all
//! about it: which tiles there are, where they live, what each step of their chains reads, and its kernel.

pub mod class;
mod classes;
pub mod ending;
mod failure;
pub mod faults;
mod held;
mod loads;
mod memory;
mod order;
mod progress;
mod records;
mod schedule;
mod seal;
mod second_pass;
mod summary;
mod tally;
mod tile;
pub mod totals;
mod uses;
mod workspaces;

pub use self::classes::{Kernels, LikelihoodGraph, Task, Work};
pub use self::failure::Failure;
pub use self::held::Held;
pub use self::loads::Loads;
pub use self::memory::{Allowance, Ceiling, Pool};
pub use self::memory::{Cache, note_freed, note_kept, note_scratch};
pub use self::order::Stage;
pub use self::progress::Progress;
pub use self::records::{Records, Selection};
pub use self::schedule::Detour;
pub use self::seal::Seal;
pub use self::summary::BANDS;
pub use self::summary::{Ending, Norms, Patch, Summary};
pub use self::tally::{Bytes, CoreSeconds, Interval, Regressed, Tally};
pub use self::tile::{Class, Tile};
pub use self::workspaces::WORKSPACE_BYTES;
