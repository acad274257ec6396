//! Answers that grow with a history. They are read from the ledger a page at a time, and each page is sent before the
//! next is read.

use std::io;

use api::{Code, Error, invalid};
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use super::app::App;

/// This much of an answer is made before any is sent, so that a failure in a short one still gets its status.
const FIRST_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Range {
    /// The first id, or `seq`, to list.
    pub from: Option<u64>,
    /// The most to list. If more follow, the answer's `next` is the `from` for those.
    limit: Option<usize>,
}

/// Some items in order, each with its id, and whether more may follow.
pub type Page<T> = (Vec<(u64, T)>, bool);

/// The pages that `read` gives, beginning with `from`. Each takes the place of the one before in the request's holding.
pub fn pages<T, F: Future<Output = Result<Page<T>, Error>>, R: Fn(u64) -> F + Clone>(
    from: u64,
    read: R,
) -> impl Stream<Item = Result<Vec<(u64, T)>, Error>> + use<T, F, R> {
    stream::try_unfold(Some(from), move |from| {
        let read = read.clone();
        async move {
            let Some(from) = from else { return Ok(None) };
            let (items, may_have_more) = read(from).await?;
            let next = items.last().filter(|_| may_have_more).map(|(id, _)| id + 1);
            Ok(Some((items, next)))
        }
    })
}

/// A JSON object whose field `name` lists the items.
pub async fn json<T: Serialize + Send + 'static>(
    app: &App,
    name: &'static str,
    range: Range,
    pages: impl Stream<Item = Result<Vec<(u64, T)>, Error>> + Send + 'static,
) -> Result<Response, Error> {
    if range.limit == Some(0) {
        return Err(invalid("limit must be at least 1, or left out"));
    }
    let limit = range.limit.unwrap_or(usize::MAX);
    let parts = stream::try_unfold(Some((Box::pin(pages), 0)), move |state| async move {
        let Some((mut pages, mut listed)) = state else { return Ok(None) };
        let Some(page) = pages.try_next().await? else { return Ok(Some((b"]}".to_vec(), None))) };
        let mut text = Vec::new();
        for (id, item) in page {
            if listed == limit {
                text.extend(format!("],\"next\":{id}}}").bytes());
                return Ok(Some((text, None)));
            }
            text.extend((listed > 0).then_some(b','));
            serde_json::to_writer(&mut text, &item).map_err(|error| Error::new(Code::Internal, error))?;
            listed += 1;
        }
        Ok(Some((text, Some((pages, listed)))))
    });
    respond(app, "application/json", format!("{{\"{name}\":[").into_bytes(), parts).await
}

/// An answer that is `start` and then these `parts`. If a late one fails, the connection is closed before the end.
pub async fn respond(
    app: &App,
    content_type: &'static str,
    mut start: Vec<u8>,
    parts: impl Stream<Item = Result<Vec<u8>, Error>> + Send + 'static,
) -> Result<Response, Error> {
    let (mut parts, headers) = (Box::pin(parts), [(header::CONTENT_TYPE, content_type)]);
    while start.len() < FIRST_BYTES {
        match parts.try_next().await? {
            Some(part) => start.extend(part),
            None => {
                start.shrink_to_fit();
                if start.len() > super::pacing::FRAME {
                    app.holding.reserve(start.len() as u64).await?;
                }
                return Ok((headers, start).into_response());
            }
        }
    }
    app.holding.reserve(start.capacity() as u64).await?;
    let parts = stream::iter([Ok(start)]).chain(parts).map_err(io::Error::other);
    Ok((headers, Body::from_stream(parts)).into_response())
}
