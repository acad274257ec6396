//! Failures, and their codes.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

const OUTSIDE_DOMAIN: &str = "outside_domain";

/// Why a request or an evaluation was turned down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What kind of failure this is.
    pub code: Code,
    /// What went wrong and what to do about it.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// With `invalid_input`: whether a parameter is outside the values that this data allows, so that a search should back away.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub outside_domain: bool,
    /// Whether no leader settled a call that this node made, or all room is taken. It is neither sent nor saved.
    #[serde(skip)]
    pub is_outage: bool,
}

impl Error {
    /// An error that is retryable if its code is.
    pub fn new(code: Code, message: impl ToString) -> Self {
        let retryable = matches!(code, Code::NodesLost | Code::Unavailable);
        Self { code, message: message.to_string(), retryable, outside_domain: false, is_outage: false }
    }

    /// The error of an evaluation that was refused with this [stored code](Self::stored_code).
    pub fn stored(code: &str, message: impl ToString) -> Self {
        match code {
            OUTSIDE_DOMAIN => Self { outside_domain: true, ..invalid(message) },
            _ => Self::new(Code::named(code), message),
        }
    }

    /// What the ledger keeps of it, beside the message.
    pub fn stored_code(&self) -> String {
        if self.outside_domain { OUTSIDE_DOMAIN.into() } else { self.code.to_string() }
    }
}

/// The error for anything malformed.
pub fn invalid(message: impl ToString) -> Error {
    Error::new(Code::InvalidInput, message)
}

/// The kinds of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// A row, a parameter or the request itself is malformed.
    InvalidInput,
    /// The matrix is not positive definite in double precision.
    NotPositiveDefinite,
    /// 1e-8 cannot be vouched for, even in double precision.
    Inaccurate,
    /// The matrix or the upload does not fit.
    TooLarge,
    /// Its owner cancelled it.
    Cancelled,
    /// An earlier release ended the evaluation at its second loss, or a node that the command line started has died.
    NodesLost,
    /// There is no quorum, or a queue is full.
    Unavailable,
    /// The token is missing, unknown or revoked.
    Unauthorized,
    /// Only an operator may do this.
    Forbidden,
    /// There is no such thing, or it is someone else's.
    NotFound,
    /// The request contradicts an earlier one.
    Conflict,
    /// A bug, or nodes of different versions.
    Internal,
    /// The analyst would have more than an operator allows.
    OverQuota,
}

impl Code {
    /// The code with this name in JSON. One from a later version counts as `Internal`.
    pub fn named(name: &str) -> Self {
        serde_json::from_value(name.into()).unwrap_or(Self::Internal)
    }
}

impl std::fmt::Display for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// The body of every answer with a 4xx or 5xx status.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// Why.
    pub error: Error,
}
