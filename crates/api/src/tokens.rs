//! Who may use the cluster.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A request for a token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Whose it is. Tokens with one name see the same fits.
    pub name: String,
    // Lets the holder run the cluster. Off, since it also shows every analyst's work. Turn it on only for those
    // who run it. Nothing was measured. See journal/runs/attack-on-access.md for what a token keeps out.
    /// An operator sees all fits and manages tokens and nodes.
    #[serde(default)]
    pub operator: bool,
    // Keeps an analyst's work when their only token was revoked. Off, lest a newcomer of the same name get it.
    // Turn it on if the person is the same. Nothing was measured. No journal entry covers it.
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
    /// Those that a recovery or a restore has put out of force, until an operator confirms or revokes them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspended: Vec<Token>,
}
