//! The HTTP API. Every node serves all of it, and keeps nothing between requests. All but a few routes are behind the `gate`.

mod app;
mod backup;
mod body;
mod cluster;
mod covariances;
mod datasets;
mod doubles;
mod errors;
mod evaluations;
mod extract;
mod fits;
mod gate;
mod history;
mod holding;
mod lanes;
mod listing;
mod loans;
mod metrics;
mod openapi;
mod pacing;
mod page;
mod quotas;
mod ready;
mod refusals;
mod room;
mod rounds;
mod runs;
mod scores;
mod server;
mod sessions;
mod socket;
mod submitter;
mod tables;
mod tokens;
mod transfers;
mod uploads;

use std::sync::Arc;

use axum::http::header;
use axum::routing::get;
use axum::{Router, middleware};
use bytes::Bytes;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::app::Common;
use self::ready::Readiness;
use crate::Node;

/// Answers the clients that connect to `listener`.
pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, node: Arc<Node>) {
    let connections =
        node.account.budget.connections.min(crate::links::files_for_clients(&node.ledger)) as usize;
    let common = Common::new(node);
    let observe = middleware::from_fn_with_state(common.requests.clone(), metrics::observe);
    server::accept(listener, tls, router(common).layer(observe), connections).await;
}

fn router(common: Arc<Common>) -> Router {
    let ready =
        OpenApiRouter::new().routes(routes!(ready::ready)).with_state(Readiness::new(common.node.clone()));
    let (router, document) = OpenApiRouter::with_openapi(openapi::outline())
        .routes(routes!(datasets::upload, datasets::list_datasets))
        .routes(routes!(datasets::delete_dataset))
        .routes(routes!(datasets::content))
        .routes(routes!(datasets::centre))
        .routes(routes!(uploads::open_upload, uploads::list_uploads))
        .routes(routes!(uploads::follow_upload, uploads::cancel_upload))
        .routes(routes!(uploads::send_part))
        .routes(routes!(uploads::finish_upload))
        .routes(routes!(tables::read_table))
        .routes(routes!(loans::end_loan))
        .routes(routes!(covariances::list_covariances))
        .routes(routes!(covariances::describe_covariance))
        .routes(routes!(fits::open_fit, fits::list_fits))
        .routes(routes!(fits::follow_fit, fits::delete_fit))
        .routes(routes!(fits::cancel_fit))
        .routes(routes!(scores::score))
        .routes(routes!(transfers::check_transfer))
        .routes(routes!(evaluations::submit, evaluations::list_evaluations))
        .routes(routes!(evaluations::follow_evaluation))
        .routes(routes!(evaluations::cancel_evaluation))
        .routes(routes!(evaluations::trace))
        .routes(routes!(tokens::issue_token, tokens::list_tokens))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(tokens::confirm_token))
        .routes(routes!(quotas::list_quotas, quotas::set_quotas))
        .routes(routes!(quotas::reset_quotas))
        .routes(routes!(cluster::status))
        .routes(routes!(cluster::leave))
        .routes(routes!(cluster::forget))
        .routes(routes!(backup::copy_ledger))
        .routes(routes!(backup::copy_dataset))
        .routes(routes!(backup::release_hold))
        .routes(routes!(history::history))
        .routes(routes!(runs::list_runs))
        .routes(routes!(runs::tiles))
        .routes(routes!(metrics::node_metrics))
        .routes(routes!(metrics::cluster_metrics))
        .route_layer(middleware::from_fn_with_state(common, gate::admit))
        .merge(ready)
        .split_for_parts();
    let document = Bytes::from(openapi::complete(document).to_json().expect("the document is plain data"));
    router
        .route(
            "/v1/openapi.json",
            get(async move || ([(header::CONTENT_TYPE, "application/json")], document.clone())),
        )
        .merge(page::routes())
        .fallback(errors::unknown_route)
        .method_not_allowed_fallback(errors::unknown_method)
}
