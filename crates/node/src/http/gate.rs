//! The one way from a request to its handler.
//!
//! A handler can reach the node only through an [`App`], and only this makes one. So every route has the following, without
//! asking for it:
//!
//! - **A token that is in force** when the answer is made. A revocation ends the request within a second.
//! - **Its analyst's turns,** on the threads that serve clients and at the leader. See [`lanes`](super::lanes).
//! - **Reserved memory** for its body and for the ledger's answers, until its own answer is sent. See [`holding`](super::holding).
//! - **Cancellation.** The handler is dropped when its client hangs up, and the work that it has set [aside](App::aside) is stopped.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use api::{Code, Error};
use axum::extract::{Request, State};
use axum::http::{HeaderMap, header};
use axum::middleware::Next;
use axum::response::Response;
use ledger::Digest;

use super::app::{App, Common};
use super::room::Pass;
use super::{pacing, refusals};
use crate::secrets::Secrets;

pub async fn admit(
    State(common): State<Arc<Common>>,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let (session, is_confirmed) = common.sessions.open(token(request.headers())?).await?;
    let pass = request.extensions().get::<Pass>().expect("every connection has one").clone();
    pass.vouch(&session);
    let app = App::new(common, session.clone());
    request.extensions_mut().insert(app.clone());
    let bearer = &app.holding.bearer;
    bearer.set_confirmed(is_confirmed);
    let answer = async {
        let mut handler = pin!(async { refusals::note(&app, next.run(request).await).await });
        let step = |context: &mut std::task::Context| {
            let polled = handler.as_mut().poll(context);
            if polled.is_pending() {
                bearer.set_confirmed(false);
            }
            polled
        };
        let response = session.lane.turns.run(poll_fn(step)).await;
        let is_outage = response.extensions().get::<Error>().is_some_and(|error| error.is_outage);
        if bearer.needs_confirming() && !is_outage {
            app.ledger.confirm_token().await?;
        }
        Ok(response)
    };
    let response = tokio::select! {
        biased;
        response = answer => response,
        () = bearer.called_off() => Err(ledger::Error::Revoked),
    };
    Ok(pacing::paced(response?, app.holding.clone(), pass))
}

/// The hash of a request's token.
fn token(headers: &HeaderMap) -> Result<Digest, Error> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    let token = value.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    let missing = || Error::new(Code::Unauthorized, "send a token, as `Authorization: Bearer TOKEN`");
    Ok(Secrets::hash(token.ok_or_else(missing)?.1.trim()))
}
