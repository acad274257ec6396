//! `/v1/scores`: a node scores a validation's rows as they arrive, and keeps nothing of them.

use api::{Error, Scored, Transform, invalid};
use axum::Json;
use covariance::Marginal;
use optimizer::coverage::Coverage;
use optimizer::scores::{Held, Tally};
use serde::Deserialize;

use super::app::App;
use super::body::{Streamed, UPLOAD_BYTES};
use super::errors::Reply;
use super::extract::Query;

/// Holds the counts of coverage by place, and the sums of the most groups.
const COUNTS_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Asked {
    /// The probability of the intervals that are scored; 0.95 unless given.
    level: Option<f64>,
    /// Says that the rows are of `log(value + shift)`. The scores are still in the value's own units.
    transform: Option<Transform>,
    /// Says that each row has a further double, the number of its group, and asks for each group's scores. Leave out the rows
    /// that are set aside.
    #[serde(default)]
    by: bool,
    /// Says that each row ends with two more doubles, the first coordinates of its site, and asks whether coverage differs
    /// between regions. Leave out the rows that are set aside.
    #[serde(default)]
    sites: bool,
    /// With `sites`, says that one more double comes before those two. It numbers the groups or blocks that were held out, from 0.
    #[serde(default)]
    held: bool,
}

impl Asked {
    /// How many doubles a row has.
    fn width(self) -> usize {
        4 + usize::from(self.by) + usize::from(self.sites) * (2 + usize::from(self.held))
    }

    fn add(self, row: &[u8], (tally, coverage): &mut (Tally, Coverage)) -> Result<(), Error> {
        let number = |nth: usize| f64::from_le_bytes(row.as_chunks().0[nth]);
        let [value, location, spread, noise] = std::array::from_fn(number);
        // No score depends on the shift, since it moves a value and its prediction alike.
        let shift = self.transform.map(|Transform::Log| 0.0);
        let value = if shift.is_some() { value.exp() } else { value };
        let held = Held { value, predicted: Marginal { location, spread, shift } };
        tally.add(held, noise);
        let group = |nth: usize| {
            let whole = Some(number(nth) as u32).filter(|&it| f64::from(it) == number(nth));
            whole.ok_or_else(|| invalid("the number of a group must be a whole one, from 0"))
        };
        if self.by {
            tally.add_to_group(held, &group(4)?.to_string())?;
        }
        if let Some(is_covered) = tally.covers(held).filter(|_| self.sites) {
            let place = [2, 1].map(|back| number(self.width() - back));
            if !place.iter().all(|it| it.abs() <= 1e100) {
                return Err(invalid("the coordinates of a site must be numbers of at most 1e100"));
            }
            let group = self.held.then(|| group(self.width() - 3)).transpose()?;
            coverage.add(place, group.map(|it| it as usize), is_covered, held.z());
        }
        Ok(())
    }
}

/// Score predictions of measurements. Each row of the body is four little-endian doubles: the value, its predicted mean, the
/// variance of that measurement, and its known noise. A row without a finite prediction is not scored.
#[utoipa::path(post, path = "/v1/scores", tag = "fits", params(Asked),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, body = Scored)))]
pub async fn score(app: App, Query(asked): Query<Asked>, mut body: Streamed) -> Reply<Scored> {
    let level = asked.level.unwrap_or(optimizer::DEFAULT_LEVEL);
    if !(0.0 < level && level < 1.0) {
        return Err(invalid("`level` must lie between 0 and 1"));
    }
    app.holding.reserve(UPLOAD_BYTES + if asked.by || asked.sites { COUNTS_BYTES } else { 0 }).await?;
    let (mut sums, mut bytes) = ((Tally::new(level), Coverage::default()), Vec::new());
    while let Some(part) = body.next_part().await? {
        bytes.extend(part);
        (sums, bytes) = app
            .aside(move || {
                let mut rows = bytes.chunks_exact(asked.width() * size_of::<f64>());
                rows.try_for_each(|row| asked.add(row, &mut sums)).map(|()| (sums, rows.remainder().to_vec()))
            })
            .await?;
    }
    if !bytes.is_empty() {
        return Err(invalid(format!("the body must end with a whole row of {} doubles", asked.width())));
    }
    let (tally, coverage) = sums;
    let scored =
        move || Ok(Scored { scores: tally.scores(), warnings: Vec::from_iter(coverage.warning(level)) });
    app.aside(scored).await.map(Json)
}
