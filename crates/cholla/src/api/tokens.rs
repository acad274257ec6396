//! Who may use the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A request for a token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Whose it is. Tokens with one name see the same fits.
    pub name: String,
    /// An operator sees all fits and manages tokens and nodes.
    #[serde(default)]
    pub operator: bool,
    /// Needed if all earlier tokens of this name were revoked: the new one then owns their datasets and fits.
    #[serde(default)]
    pub inherit: bool,
}

/// A right to use the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Names it for revocation; not a secret.
    pub id: String,
    /// Whose it is.
    pub name: String,
    /// Whether it is an operator's.
    pub operator: bool,
    /// The secret itself, shown only when it is issued.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The tokens in force.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tokens {
    /// Without their secrets.
    pub tokens: Vec<Token>,
}
