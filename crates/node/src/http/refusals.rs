//! A POST that is refused for a reason that can pass stays refused under its key.
//!
//! A try that the client has given up may lie in a paused node, and must not do what the client was told has not been done.
//! The record notes its own refusals. This notes those that a node gives before it has an order for the record.
//! Such a refusal is given only once it is recorded. Until then the answer is `unavailable`.

use api::{Code, Error};
use axum::response::{IntoResponse, Response};
use ledger::Refusal;

use super::app::App;

pub async fn note(app: &App, response: Response) -> Response {
    let Some(error) = response.extensions().get::<Error>().cloned() else { return response };
    let refusal = match error.code {
        Code::OverQuota => Refusal::OverQuota,
        Code::TooLarge => Refusal::TooLarge,
        Code::NotFound => Refusal::NotFound,
        _ => return response,
    };
    let Some(key) = app.holding.unused_key.lock().take() else { return response };
    let (why, is_outage) = match app.ledger.note_refusal(&app.caller, key, refusal).await {
        Ok(()) => return response,
        Err(revoked @ ledger::Error::Revoked) => return Error::from(revoked).into_response(),
        Err(ledger::Error::KeyReused) => (
            "another try with this idempotency key has just taken effect; send it again for the answer"
                .into(),
            false,
        ),
        Err(why) => (
            format!("{}; that is not final, since it cannot be recorded: {why}", error.message),
            why.is_outage(),
        ),
    };
    Error { is_outage, ..Error::new(Code::Unavailable, why) }.into_response()
}
