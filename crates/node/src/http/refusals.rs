//! A POST that is refused for a reason that can pass stays refused under its key.
//!
//! A try that the client has given up may lie in a paused node, and must not do what the client was told has not been done.
//! The record notes its own refusals. This notes those that a node gives before it has an order for the record.
//! Such a refusal is given only once it is recorded. Until then the answer is `unavailable`.

use api::{Code, Error};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use ledger::Refusal;

use super::app::App;
use super::holding::Holding;

pub async fn note(State(app): State<App>, request: Request, next: Next) -> Result<Response, Error> {
    let holding = Holding::of(request.extensions());
    let response = next.run(request).await;
    let Some(error) = response.extensions().get::<Error>().cloned() else { return Ok(response) };
    let refusal = match error.code {
        Code::OverQuota => Refusal::OverQuota,
        Code::TooLarge => Refusal::TooLarge,
        Code::NotFound => Refusal::NotFound,
        _ => return Ok(response),
    };
    let key = holding.unused_key.lock().take();
    let Some(((caller, _), key)) = holding.bearer.get().zip(key) else {
        return Ok(response);
    };
    let (why, is_outage) = match app.node.ledger.note_refusal(caller, key, refusal).await {
        Ok(()) => return Ok(response),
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
    Err(Error { is_outage, ..Error::new(Code::Unavailable, why) })
}
