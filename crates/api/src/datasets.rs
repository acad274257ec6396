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

/// An upload in parts that is to begin.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUpload {
    /// How many parts it will have, up to 1,024.
    pub parts: usize,
}

/// An unfinished upload in parts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upload {
    /// Its name in paths.
    pub id: String,
    /// The name on the token that opened it.
    pub owner: String,
    /// How many parts it is to have.
    pub parts: usize,
    /// Those that have not arrived, or are no longer on two living disks. They count from 1.
    pub missing: Vec<usize>,
    /// The rows in the others.
    pub n: u64,
    /// Their length.
    pub bytes: u64,
}

/// The unfinished uploads that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Uploads {
    /// Oldest first.
    pub uploads: Vec<Upload>,
}

/// Says that an upload has ended, or never began.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EndedUpload {}

/// A dataset, and what keeping it takes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoredDataset {
    /// Its name in paths.
    pub id: String,
    /// The name on the token that uploaded it.
    pub owner: String,
    /// The number of sites.
    pub n: u64,
    /// The length of its file, or of all its parts.
    pub bytes: u64,
    /// The copies of that file on living nodes, without those that were found damaged or missing. Of its parts, the
    /// one with fewest counts.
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
