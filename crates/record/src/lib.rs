//! The record of a cluster and its rules: who is alive, what was submitted, who computes it, and the results.
//! Knows nothing of Raft, disks or sockets: the crate `ledger` replicates it.

// The public modules are for `ledger` alone. What other crates use is exported below, and documented.
#[allow(missing_docs)]
pub mod admission;
#[doc(hidden)]
pub mod compact;
mod error;
#[allow(missing_docs)]
pub mod forgetting;
pub mod placement;
mod quota;
mod record;
mod seal;
mod share;
#[allow(missing_docs)]
pub mod state;
#[allow(missing_docs)]
pub mod stored;
mod summaries;
#[allow(missing_docs)]
pub mod wire;

pub use admission::{MOST_RUNS_PER_NODE, accepts, could_hold, footprint, rehearse};
pub use error::{Error, Kind, Refusal};
pub use quota::{Account, Amounts, DEFAULT_QUOTAS, Quotas, Resource, USUAL_OPTIMIZERS};
pub use record::*;
pub use seal::{seal, unseal};
pub use share::share_of;
pub use summaries::{Sizes, Totals, keepers};
