//! The parts of a request, each bounded and each refused in the documented shape.

use std::time::Duration;

use axum::body::Body;
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::header;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use ledger::{Caller, Role};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::App;
use super::errors::not_found;
use super::room::Pass;
use crate::api::{Code, Error, invalid};
use crate::node::secrets::Secrets;

/// Who owns the work of the token that the nodes were started with.
pub const OPERATOR: &str = "operator";
const LONGEST_JSON: usize = 16 << 10;
const LONGEST_KEY: usize = 255;
/// A body must keep up this many bytes a second, after a head start.
const SLOWEST_BODY: f64 = 32e3;
const HEAD_START: Duration = Duration::from_secs(20);

/// Whom the token that the nodes were started with stands for.
pub fn operator() -> Caller {
    Caller { owner: OPERATOR.into(), role: Role::Operator }
}

/// Whom the bearer token stands for.
pub struct Bearer(pub Caller);

impl FromRequestParts<App> for Bearer {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, app: &App) -> Result<Self, Error> {
        let value =
            parts.headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let Some((_, token)) = value.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")) else {
            return Err(Error::new(Code::Unauthorized, "send a token, as `Authorization: Bearer TOKEN`"));
        };
        let hash = Secrets::hash(token.trim());
        let unknown =
            || Error::new(Code::Unauthorized, "the token is unknown or revoked; ask an operator for one");
        let caller = if app.node.secrets.is_operator(&hash) {
            operator()
        } else {
            app.node.ledger.authenticate(hash).await?.ok_or_else(unknown)?
        };
        parts.extensions.get().inspect(|pass: &&Pass| pass.vouch());
        Ok(Self(caller))
    }
}

/// The `Idempotency-Key` header.
pub struct Key(pub Option<String>);

impl<S: Sync> FromRequestParts<S> for Key {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        match parts.headers.get("idempotency-key").map(|key| key.to_str()) {
            None => Ok(Self(None)),
            Some(Ok(key)) if (1..=LONGEST_KEY).contains(&key.len()) => Ok(Self(Some(key.to_owned()))),
            Some(_) => Err(invalid(format!("Idempotency-Key must be 1 to {LONGEST_KEY} ASCII characters"))),
        }
    }
}

/// The ids in the path. One that cannot be parsed names nothing.
pub struct Path<T>(pub T);

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        let path = extract::Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|_| not_found("id"))
    }
}

/// The query string.
pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        extract::Query::try_from_uri(&parts.uri)
            .map(|query| Self(query.0))
            .map_err(|error| invalid(error.body_text()))
    }
}

/// A JSON body, whatever its `Content-Type` says, so that a bare `curl -d` works.
pub struct Document<T, const LIMIT: usize = LONGEST_JSON>(pub T);

impl<S: Sync, T: DeserializeOwned, const LIMIT: usize> FromRequest<S> for Document<T, LIMIT> {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self, Error> {
        let bytes = read(request.into_body(), LIMIT).await?;
        let mut json = serde_json::Deserializer::from_slice(&bytes);
        let document = serde_path_to_error::deserialize(&mut json)
            .map_err(|error| invalid(format!("in the body: {error}")))?;
        json.end().map_err(|error| invalid(format!("in the body: {error}")))?;
        Ok(Self(document))
    }
}

pub fn too_long(limit: usize) -> Error {
    Error::new(
        Code::TooLarge,
        format!("the body is longer than the limit of {limit} bytes; send less, or gzip a dataset"),
    )
}

/// A whole body of at most `limit` bytes.
pub async fn read(mut body: Body, limit: usize) -> Result<Bytes, Error> {
    let started = Instant::now();
    let mut bytes = Vec::new();
    loop {
        let deadline = started + HEAD_START + Duration::from_secs_f64(bytes.len() as f64 / SLOWEST_BODY);
        let stalled = |_| Error::new(Code::Unavailable, "the body came too slowly; send it again");
        let Some(frame) = timeout_at(deadline, body.frame()).await.map_err(stalled)? else { break };
        let data = frame
            .map_err(|error| invalid(format!("the body is cut short: {error}")))?
            .into_data()
            .unwrap_or_default();
        if bytes.len() + data.len() > limit {
            return Err(too_long(limit));
        }
        bytes.extend_from_slice(&data);
    }
    bytes.shrink_to_fit();
    Ok(bytes.into())
}
