//! Datasets, as they are uploaded and listed.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// An uploaded dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// Names it in later requests.
    pub id: String,
    /// The number of sites.
    pub n: u64,
}

/// A dataset, and what keeping it takes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoredDataset {
    /// Its name in paths.
    pub id: String,
    /// The name on the token that uploaded it.
    pub owner: String,
    /// The number of sites.
    pub n: u64,
    /// The length of its file.
    pub bytes: u64,
    /// The copies of that file on living nodes, without those that were found damaged or missing.
    pub copies: u64,
}

/// The centre of a dataset in longitude and latitude.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DatasetCentre {
    /// The mean direction of its sites, as a longitude and a latitude in whole degrees.
    #[schema(value_type = [f64; 2])]
    pub centre: geometry::Centre,
}

/// The datasets that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Datasets {
    /// Oldest first.
    pub datasets: Vec<StoredDataset>,
    /// The `from` for the rest, if `limit` has cut the list short.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next: Option<u64>,
}

/// Says that a loan has ended, or never began.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EndedLoan {}
