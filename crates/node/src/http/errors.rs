//! Every failure leaves as the one documented shape.

use api::{Code, Error, invalid};
use axum::Json;
use axum::http::{Method, StatusCode};

/// What a handler returns.
pub type Reply<T> = Result<Json<T>, Error>;

pub fn not_found(what: &str) -> Error {
    Error::new(Code::NotFound, format!("there is no such {what}"))
}

pub async fn unknown_route() -> Error {
    not_found("route; /v1/openapi.json lists them")
}

pub async fn unknown_method(method: Method) -> (StatusCode, Error) {
    (
        StatusCode::METHOD_NOT_ALLOWED,
        invalid(format!("this route does not take {method}; see /v1/openapi.json")),
    )
}
