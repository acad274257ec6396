//! Conversions between the API's types and those of other crates.

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use likelihood::{Method, Mode, Product};

use crate::{self as api, Code, Error, Failure, Precision};

impl From<Precision> for Mode {
    fn from(precision: Precision) -> Self {
        match precision {
            Precision::Mixed => Self::Mixed,
            Precision::Double => Self::Double,
        }
    }
}

impl From<api::Method> for Method {
    fn from(method: api::Method) -> Self {
        match method {
            api::Method::Cholesky => Self::Cholesky,
            api::Method::Multiscale => Self::Multiscale,
            api::Method::Kalman => Self::Kalman,
            api::Method::Kronecker => Self::Kronecker,
        }
    }
}

impl From<Method> for api::Method {
    fn from(method: Method) -> Self {
        match method {
            Method::Cholesky | Method::DoubleDouble => Self::Cholesky,
            Method::Multiscale => Self::Multiscale,
            Method::Kalman => Self::Kalman,
            Method::Kronecker => Self::Kronecker,
        }
    }
}

impl From<api::Product> for Product {
    fn from(product: api::Product) -> Self {
        if product == api::Product::FarField { Self::FarField } else { Self::EveryEntry }
    }
}

impl From<Product> for api::Product {
    fn from(product: Product) -> Self {
        if product == Product::FarField { Self::FarField } else { Self::EveryEntry }
    }
}

impl From<record::Error> for api::Error {
    fn from(error: record::Error) -> Self {
        // Accepted work waits for room on the voters' disks as it does for their quorum.
        let is_outage = error.is_outage() || error == record::Error::DisksFull;
        Self { is_outage, ..Self::new(Code::named(error.code()), error) }
    }
}

impl From<&record::Failure> for api::Error {
    fn from(failure: &record::Failure) -> Self {
        Self::stored(failure.code(), failure)
    }
}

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
        let mut response =
            (status, axum::Extension(self.clone()), Json(Failure { error: self })).into_response();
        response.headers_mut().extend(hint.map(|(name, value)| (name, HeaderValue::from_static(value))));
        response
    }
}
