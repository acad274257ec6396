//! `/v1/transfers`: whether a fit's parameters apply to other data. Nothing is kept.

use api::{Transfer, Transferred};
use axum::Json;

use super::app::App;
use super::errors::Reply;
use super::extract::Document;

/// Check that some of a fit's parameters mean the same in another model. A refusal names the mismatch.
#[utoipa::path(post, path = "/v1/transfers", tag = "fits", request_body = Transfer,
    responses((status = OK, body = Transferred)))]
pub async fn check_transfer(app: App, Document(asked): Document<Transfer>) -> Reply<Transferred> {
    // Long expressions can take a tenth of a second.
    app.aside(move || asked.from.transfer(asked.parameters.iter().map(String::as_str), &asked.to))
        .await
        .map(Json)
}
