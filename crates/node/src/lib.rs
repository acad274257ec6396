//! One node of a cluster: it joins the ledger, the executor and the datasets. Only [`http`] knows of HTTP.

mod anchors;
mod batches;
mod blocking;
mod build;
mod calls;
mod crew;
#[allow(missing_docs, reason = "public only for the command line")]
pub mod datasets;
mod driver;
mod duties;
mod error;
pub(crate) mod evaluating;
mod folder;
mod head_start;
mod host;
pub mod http;
pub(crate) mod inquiries;
mod key;
mod links;
pub(crate) mod maps;
pub mod memory;
mod neighbours;
mod options;
mod parts;
mod prepared;
mod preparing;
#[allow(missing_docs, reason = "public only for the command line")]
pub mod pricing;
pub mod reader;
mod records;
#[allow(missing_docs, reason = "public only for the command line")]
pub mod requests;
pub(crate) mod secrets;
mod seeds;
mod sequel;
pub(crate) mod shares;
#[cfg(simulated)]
pub mod simulated;
mod speed;
mod startup;
mod tile_maps;
pub mod tls;
mod traces;
mod variances;
mod watchdog;

pub(crate) use blocking::{blocking, interruptible};
pub use error::Error;
pub use folder::make_private;
pub use host::{affords_huge_pages, cores, usable_memory};
pub use key::{Key, cluster_of_token, draw_secret, draw_token};
pub use memory::{Budget, Excess};
pub use options::{Options, USUAL_NETWORK_RATE, parse_size};
pub use parts::Node;
pub use seeds::address_of;
pub use startup::{start, work};
pub use tls::TlsError;
