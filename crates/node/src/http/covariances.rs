//! `/v1/covariances`, from which clients learn the names and domains of parameters.

use api::{Covariance, Covariances, Transform};
use axum::Json;
use serde::Deserialize;

use super::errors::Reply;
use super::extract::{Path, Query};

/// List the covariances that this cluster can fit, with their parameters.
#[utoipa::path(get, path = "/v1/covariances", tag = "fits", responses((status = OK, body = Covariances)))]
pub async fn list_covariances() -> Json<Covariances> {
    Json(Covariances::all())
}

/// The other fields of a request that give its model a parameter.
#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Besides {
    /// Adds the parameters of this transform.
    transform: Option<Transform>,
    /// Adds a nugget for each of so many levels of `nugget_by`.
    nuggets: Option<usize>,
    /// Adds a variance for each of so many `slopes`.
    slopes: Option<usize>,
    /// Adds a parameter for each of these terms of a `scale`, which have line feeds between them.
    scale: Option<String>,
}

/// The parameters that go with one value of a `covariance` field.
#[utoipa::path(get, path = "/v1/covariances/{name}", tag = "fits", params(("name" = String, Path), Besides),
    responses((status = OK, body = Covariance)))]
pub async fn describe_covariance(
    Path(name): Path<String>,
    Query(besides): Query<Besides>,
) -> Reply<Covariance> {
    let model = api::model_named(Some(&name), besides.transform)?.with_kinds(besides.nuggets.unwrap_or(1));
    let model = model.and_then(|it| it.with_slopes(besides.slopes.unwrap_or(0)));
    let terms = Vec::from_iter(besides.scale.iter().flat_map(|terms| terms.lines()));
    let model = model.and_then(|model| model.with_scale(&terms));
    Ok(Json(Covariance::from(&model.map_err(api::invalid)?)))
}
