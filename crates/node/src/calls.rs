//! Typed questions from one node to another, beside the ledger's own.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use transport::Endpoint;

/// The longest piece of a file that one answer carries.
pub const CHUNK: usize = 1 << 20;

/// Each has connections of its own, so a transfer never delays a short question.
#[derive(Clone, Copy)]
pub enum Service {
    Chunk = 8,
    Keep,
    Usage,
    Progress,
    Trace,
    Leave,
    TileMap,
    Doubt,
    Ready,
    Excerpt,
    Predictors,
    Part,
    Typed,
    Errand,
    Shard,
    Ahead,
}

impl Service {
    /// Whether its answers are long, and cannot be done without.
    fn carries_files(self) -> bool {
        matches!(self, Self::Chunk | Self::Trace | Self::Excerpt | Self::Part)
    }
}

/// A request that another node answers.
pub trait Question: Serialize + DeserializeOwned + Send + 'static {
    const SERVICE: Service;
    type Answer: Serialize + DeserializeOwned;
}

/// The answer, or `None` if it did not come in time. For a piece of a file, only silence counts.
pub async fn ask<Q: Question>(
    endpoint: &Endpoint,
    to: SocketAddr,
    question: &Q,
    timeout: Duration,
) -> Option<Q::Answer> {
    let (service, request) = (Q::SERVICE as u8, postcard::to_stdvec(question).ok()?.into());
    let answer = match Q::SERVICE.carries_files() {
        true => endpoint.fetch(to, service, request, timeout).await,
        false => endpoint.call(to, service, request, timeout).await,
    };
    postcard::from_bytes(&answer.inspect_err(|error| tracing::debug!(%to, %error, "no answer")).ok()?).ok()
}

/// Answers every `Q` with `handler`.
pub fn answer<Q: Question, F>(endpoint: &Endpoint, handler: impl Fn(Q) -> F + Send + Sync + 'static)
where
    F: Future<Output = Q::Answer> + Send + 'static,
{
    endpoint.serve(Q::SERVICE as u8, move |_, request| {
        let answer = postcard::from_bytes(&request).map(&handler);
        async move {
            match answer {
                Ok(answer) => postcard::to_stdvec(&answer.await).unwrap_or_default().into(),
                Err(_) => Bytes::new(),
            }
        }
    });
}
