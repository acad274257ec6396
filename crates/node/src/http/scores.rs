//! `/v1/scores`: a node scores a validation's rows as they arrive, and keeps nothing of them.

use api::{Scores, Transform, invalid};
use axum::Json;
use axum::body::Body;
use covariance::Marginal;
use optimizer::scores::{Held, Tally};
use serde::Deserialize;

use super::app::App;
use super::body::Arriving;
use super::datasets::UPLOAD_BYTES;
use super::errors::Reply;
use super::extract::{Bearer, Query};
use crate::blocking;
use crate::datasets::LARGEST_FILE;

const ROW_BYTES: usize = 4 * size_of::<f64>();

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asked {
    /// The probability of the intervals that are scored; 0.95 unless given.
    level: Option<f64>,
    /// Says that the rows are of `log(value + shift)`. The scores are still in the value's own units.
    transform: Option<Transform>,
}

/// Score predictions of measurements. Each row of the body is four little-endian doubles: the value, its predicted mean, the
/// variance of that measurement, and its known noise. A row without a finite prediction is not scored.
#[utoipa::path(post, path = "/v1/scores", tag = "fits", params(Asked),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = Scores)))]
pub async fn score(app: App, _: Bearer, Query(asked): Query<Asked>, body: Body) -> Reply<Scores> {
    let level = asked.level.unwrap_or(optimizer::DEFAULT_LEVEL);
    if !(0.0 < level && level < 1.0) {
        return Err(invalid("`level` must lie between 0 and 1"));
    }
    // No score depends on the shift, since it moves a value and its prediction alike.
    let shift = asked.transform.map(|Transform::Log| 0.0);
    let mut body = Arriving::new(body, LARGEST_FILE)?;
    app.holding.reserve(UPLOAD_BYTES).await?;
    let (mut tally, mut bytes) = (Tally::new(level), Vec::new());
    while let Some(part) = body.next_part(&app.holding).await? {
        bytes.extend(part);
        (tally, bytes) = blocking(move || {
            let (rows, rest) = bytes.as_chunks::<ROW_BYTES>();
            for row in rows {
                let [value, location, spread, noise] =
                    std::array::from_fn(|nth| f64::from_le_bytes(row.as_chunks().0[nth]));
                let value = if shift.is_some() { value.exp() } else { value };
                tally.add(Held { value, predicted: Marginal { location, spread, shift } }, noise);
            }
            (tally, rest.to_vec())
        })
        .await;
    }
    if bytes.is_empty() {
        Ok(Json(tally.scores()))
    } else {
        Err(invalid("the body must end with a whole row of 4 doubles"))
    }
}
