//! How much of the cluster each analyst may take up.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An amount of each thing that has a quota.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Amounts {
    /// Bytes in datasets' files and in saved evaluations.
    pub storage: u64,
    /// Datasets that have not been deleted.
    pub datasets: u64,
    /// Fits that have not been deleted.
    pub fits: u64,
    /// Fits that the cluster optimizes at once. Further ones wait for their turn.
    pub optimizers: u64,
    /// What one attempt at an evaluation may take, in seconds of one node. Absent if there is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seconds: Option<u64>,
}

/// The quotas in force.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Quotas {
    /// For every name that has none of its own.
    pub defaults: Amounts,
    /// Yours, or everyone's for an operator.
    pub accounts: Vec<Account>,
}

/// What the tokens of one name may have, and what they have.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Account {
    /// The name that the tokens were issued under.
    pub name: String,
    /// What it may have.
    pub quotas: Amounts,
    /// What it has.
    pub used: Amounts,
}

/// Quotas to change. Those that are left out stay as they are.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQuotas {
    /// Whose they are. Left out, the defaults are changed.
    pub name: Option<String>,
    /// Bytes in datasets' files and in saved evaluations.
    pub storage: Option<u64>,
    /// Datasets.
    pub datasets: Option<u64>,
    /// Fits.
    pub fits: Option<u64>,
    /// Fits that the cluster optimizes at once.
    pub optimizers: Option<u64>,
    /// What one attempt at an evaluation may take, in seconds of one node. Zero means no limit.
    pub seconds: Option<u64>,
}
