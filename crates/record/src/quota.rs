//! Quotas: how much of the cluster one analyst may take up. See `journal/decisions/sharing.md`.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Something that has a quota.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Resource {
    /// Bytes in datasets' files and in saved evaluations, each counted once however many copies it has.
    Storage,
    /// Datasets that have not been deleted.
    Datasets,
    /// Fits that have not been deleted.
    Fits,
    /// Fits that the cluster optimizes at once. Further ones are not refused: they wait.
    Optimizers,
    /// What one attempt at an evaluation may take, in seconds of one node. Zero means no limit. It is never used up.
    Seconds,
}

/// An amount of each resource, or of some of them.
pub type Amounts = BTreeMap<Resource, u64>;

/// The default quota of fits.
pub(crate) const USUAL_FITS: u64 = 2_000;
/// The default quota of optimizers. No lower one holds back an operator's fits, but they too need some bound.
pub const USUAL_OPTIMIZERS: u64 = 256;

/// What a new cluster allows each analyst, until an operator says otherwise.
pub const DEFAULT_QUOTAS: [(Resource, u64); 4] = [
    (Resource::Storage, 10 << 30),
    (Resource::Datasets, 1_000),
    (Resource::Fits, USUAL_FITS),
    (Resource::Optimizers, USUAL_OPTIMIZERS),
];

/// The quotas that a caller may see.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Quotas {
    /// For every name that has none of its own.
    pub defaults: Amounts,
    /// By name.
    pub accounts: BTreeMap<String, Account>,
}

/// What one name may have, and what it has.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Account {
    /// The quotas that an operator has set for this name. They override the defaults.
    pub quotas: Amounts,
    /// A resource that is not listed is not used.
    pub used: Amounts,
}

impl Resource {
    /// An amount of this resource, in words.
    pub(crate) fn amount(self, amount: u64) -> String {
        match self {
            Self::Storage if amount >= 10 << 20 => format!("{} MiB", amount >> 20),
            Self::Storage => format!("{amount} bytes"),
            _ => amount.to_string(),
        }
    }
}

/// The name that the API and the command line use.
impl fmt::Display for Resource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}
