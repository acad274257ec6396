//! Every failure leaves as the one documented shape.

use axum::Json;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};

use crate::api::{Code, Error, Failure, invalid};

/// What a handler returns.
pub type Reply<T> = Result<Json<T>, Error>;

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let (status, hint) = match self.code {
            Code::InvalidInput => (StatusCode::BAD_REQUEST, None),
            Code::Unauthorized => (StatusCode::UNAUTHORIZED, Some((header::WWW_AUTHENTICATE, "Bearer"))),
            Code::Forbidden | Code::OverQuota => (StatusCode::FORBIDDEN, None),
            Code::NotFound => (StatusCode::NOT_FOUND, None),
            Code::Conflict | Code::Cancelled => (StatusCode::CONFLICT, None),
            Code::Internal => (StatusCode::INTERNAL_SERVER_ERROR, None),
            Code::TooLarge => (StatusCode::PAYLOAD_TOO_LARGE, None),
            Code::NotPositiveDefinite | Code::Inaccurate => (StatusCode::UNPROCESSABLE_ENTITY, None),
            Code::Unavailable | Code::NodesLost => {
                (StatusCode::SERVICE_UNAVAILABLE, Some((header::RETRY_AFTER, "1")))
            }
        };
        let mut response = (status, Json(Failure { error: self })).into_response();
        response.headers_mut().extend(hint.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}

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
