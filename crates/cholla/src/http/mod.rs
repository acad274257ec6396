//! The HTTP API. Every node serves all of it, and keeps nothing between requests.

mod cluster;
mod datasets;
mod errors;
mod evaluations;
mod extract;
mod fits;
mod history;
mod metrics;
mod openapi;
mod page;
mod room;
mod runs;
mod server;
mod tokens;

use std::sync::Arc;
use std::time::Duration;

use axum::routing::get;
use axum::{Json, Router, middleware};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::TlsAcceptor;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::api::{Code, Error, invalid};
use crate::node::Node;

const LONGEST_WAIT: f64 = 300.0;
const WAITERS: usize = 2048;

/// What handlers share.
#[derive(Clone)]
struct App {
    node: Arc<Node>,
    waiters: Arc<Semaphore>,
    /// One permit for each byte of the uploads in hand.
    upload_room: Arc<Semaphore>,
    requests: metrics::Requests,
}

impl App {
    /// How long a long poll may last, and its place among those that wait.
    fn wait(&self, seconds: Option<f64>) -> Result<(Duration, SemaphorePermit<'_>), Error> {
        let seconds = seconds.unwrap_or(0.0);
        if seconds.is_nan() || seconds < 0.0 {
            return Err(invalid("wait must be a number of seconds, zero or more"));
        }
        let crowded =
            |_| Error::new(Code::Unavailable, "too many requests are waiting here; try another node");
        let place = self.waiters.try_acquire_many(u32::from(seconds > 0.0)).map_err(crowded)?;
        Ok((Duration::from_secs_f64(seconds.min(LONGEST_WAIT)), place))
    }
}

pub(crate) async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, node: Arc<Node>) {
    let waiters = Arc::new(Semaphore::new(WAITERS));
    let upload_room = Arc::new(Semaphore::new(datasets::UPLOAD_ROOM));
    let requests = metrics::Requests::default();
    let router = router().layer(middleware::from_fn_with_state(requests.clone(), metrics::observe));
    server::accept(listener, tls, router.with_state(App { node, waiters, upload_room, requests })).await;
}

fn router() -> Router<App> {
    let (router, document) = OpenApiRouter::with_openapi(openapi::outline())
        .routes(routes!(datasets::upload, datasets::list_datasets))
        .routes(routes!(datasets::delete_dataset))
        .routes(routes!(fits::open_fit, fits::list_fits))
        .routes(routes!(fits::follow_fit, fits::delete_fit))
        .routes(routes!(fits::cancel_fit))
        .routes(routes!(evaluations::submit, evaluations::list_evaluations))
        .routes(routes!(evaluations::follow_evaluation))
        .routes(routes!(evaluations::cancel_evaluation))
        .routes(routes!(evaluations::trace))
        .routes(routes!(tokens::issue_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(cluster::ready))
        .routes(routes!(cluster::status))
        .routes(routes!(cluster::leave))
        .routes(routes!(history::history))
        .routes(routes!(runs::list_runs))
        .routes(routes!(runs::tiles))
        .routes(routes!(metrics::node_metrics))
        .routes(routes!(metrics::cluster_metrics))
        .split_for_parts();
    let document = Arc::new(openapi::complete(document));
    router
        .route("/v1/openapi.json", get(async move || Json(document.clone())))
        .merge(page::routes())
        .fallback(errors::unknown_route)
        .method_not_allowed_fallback(errors::unknown_method)
}
