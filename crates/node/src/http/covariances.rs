//! `/v1/covariances`, from which clients learn the names and domains of parameters.

use api::{Covariance, Covariances};
use axum::Json;

use super::errors::Reply;
use super::extract::{Bearer, Path};

/// List the covariances that this cluster can fit, with their parameters.
#[utoipa::path(get, path = "/v1/covariances", tag = "fits", responses((status = OK, body = Covariances)))]
pub async fn list_covariances(_: Bearer) -> Json<Covariances> {
    Json(Covariances::all())
}

/// The parameters that go with one value of a `covariance` field.
#[utoipa::path(get, path = "/v1/covariances/{name}", tag = "fits", params(("name" = String, Path)),
    responses((status = OK, body = Covariance)))]
pub async fn describe_covariance(_: Bearer, Path(name): Path<String>) -> Reply<Covariance> {
    Ok(Json(Covariance::from(&api::model_named(Some(&name))?)))
}
