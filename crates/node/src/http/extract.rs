//! The parts of a request, each bounded and each refused in the documented shape.

use api::{Code, Error, Shape, invalid};
use axum::extract::{self, FromRequest, FromRequestParts, Request};
use axum::http::Method;
use axum::http::request::Parts;
use ledger::{Caller, Role};
use serde::de::DeserializeOwned;

use super::app::App;
use super::body::Arriving;
use super::errors::not_found;

const LONGEST_JSON: usize = 16 << 10;
/// A parsed body can take many times its length, so a long one may have only this many numbers and strings. That is
/// enough for the most new sites with the most covariates.
const MOST_NUMBERS: usize = likelihood::MAX_NEW_SITES * (covariance::MAX_COVARIATES + 16);
const MOST_STRINGS: usize = 4096;
/// What a number takes in a vector that has just doubled, and what a string takes as the key of a map.
const NUMBER_BYTES: usize = 16;
const STRING_BYTES: usize = 256;
const LONGEST_KEY: usize = 255;

pub fn require_operator(caller: &Caller) -> Result<(), ledger::Error> {
    if caller.role == Role::Operator { Ok(()) } else { Err(ledger::Error::Forbidden) }
}

/// The `Idempotency-Key` header.
pub struct Key(pub Option<String>);

impl Key {
    /// That of a request, which is yet to be [looked up](Self::look_up).
    pub fn of(parts: &Parts) -> Result<Self, Error> {
        match parts.headers.get("idempotency-key").map(|key| key.to_str()) {
            None => Ok(Self(None)),
            Some(Ok(key)) if (1..=LONGEST_KEY).contains(&key.len()) => Ok(Self(Some(key.to_owned()))),
            Some(_) => Err(invalid(format!("Idempotency-Key must be 1 to {LONGEST_KEY} ASCII characters"))),
        }
    }

    /// Notes in the request's holding if no try has used it.
    pub async fn look_up(&self, app: &App) -> Result<(), Error> {
        if let Some(key) = self.0.clone()
            && !app.ledger.is_used(&app.caller, key.clone()).await?
        {
            *app.holding.unused_key.lock() = Some(key);
        }
        Ok(())
    }
}

impl FromRequestParts<()> for Key {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, (): &()) -> Result<Self, Error> {
        let key = Self::of(parts)?;
        if parts.method == Method::POST {
            key.look_up(&App::of(&parts.extensions)).await?;
        }
        Ok(key)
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

impl<T: DeserializeOwned + Send + 'static, const LIMIT: usize> FromRequest<()> for Document<T, LIMIT> {
    type Rejection = Error;

    async fn from_request(request: Request, (): &()) -> Result<Self, Error> {
        let app = App::of(request.extensions());
        let (mut body, holding) = (Arriving::new(request.into_body(), LIMIT as u64)?, &app.holding);
        let (length, mut bytes) = (body.declared().map_or(LIMIT, |length| length as usize), Vec::new());
        body.read_up_to(LONGEST_JSON + 1, &mut bytes, holding).await?;
        if bytes.len() <= LONGEST_JSON {
            return parse(&bytes).map(Self);
        }
        // Its text, and what that becomes: numbers at worst in two bytes each, or strings as long as they came.
        let parsed = (NUMBER_BYTES * MOST_NUMBERS.min(length / 2)).max(length) + STRING_BYTES * MOST_STRINGS;
        holding.reserve((length + parsed) as u64).await?;
        bytes.reserve_exact(length - bytes.len());
        body.read_up_to(usize::MAX, &mut bytes, holding).await?;
        app.aside(move || check_long(&bytes).and_then(|()| parse(&bytes))).await.map(Self)
    }
}

/// Refuses a long body that could take more memory than was reserved for it.
fn check_long(json: &[u8]) -> Result<(), Error> {
    let Shape { commas, strings, longest_string, .. } = Shape::of(json);
    if commas > MOST_NUMBERS || strings > MOST_STRINGS {
        let message =
            "the body has too many numbers or names; upload new sites as a dataset, for `predict_at`";
        return Err(Error::new(Code::TooLarge, message));
    }
    // An error quotes the string that it is about, at up to six times its length.
    if longest_string > LONGEST_JSON {
        return Err(invalid(format!("a name in the body has over {LONGEST_JSON} bytes; use shorter names")));
    }
    Ok(())
}

/// `T` must not buffer what it has yet to check, as `untagged` and `flatten` do.
fn parse<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    let mut json = serde_json::Deserializer::from_slice(json);
    let document = serde_path_to_error::deserialize(&mut json)
        .map_err(|error| invalid(format!("in the body: {:.1000}", error.to_string())))?;
    json.end().map_err(|error| invalid(format!("in the body: {error}")))?;
    Ok(document)
}
