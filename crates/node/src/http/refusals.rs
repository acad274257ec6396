//! A POST that is refused for a reason that can pass stays refused under its key.
//!
//! A try that the client has given up may lie in a paused node, and must not do what the client was told has not been done.
//! The record notes its own refusals. This notes those that a node gives before it has an order for the record.

use api::{Code, Error};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::Response;
use ledger::Refusal;

use super::app::App;
use super::holding::Holding;

pub async fn note(State(app): State<App>, request: Request, next: Next) -> Result<Response, Error> {
    let (holding, is_post) = (Holding::of(request.extensions()), request.method() == Method::POST);
    let response = next.run(request).await;
    let refusal = match response.extensions().get().filter(|_| is_post) {
        Some(Code::OverQuota) => Refusal::OverQuota,
        Some(Code::TooLarge) => Refusal::TooLarge,
        Some(Code::NotFound) => Refusal::NotFound,
        _ => return Ok(response),
    };
    if let (Some((caller, _)), Some(key)) = (holding.bearer.get(), holding.key.get()) {
        app.node.ledger.note_refusal(caller, key.clone(), refusal).await?;
    }
    Ok(response)
}
