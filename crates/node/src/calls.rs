//! Typed questions from one node to another, beside the ledger's own.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use transport::Endpoint;

use super::build::BUILD_MARK;

/// The longest piece of a file that one answer carries.
pub const CHUNK: usize = 1 << 20;

/// Each has connections of its own, so a transfer never delays a short question. Those that span builds keep their numbers.
#[derive(Clone, Copy)]
pub enum Service {
    Chunk = 8,
    Keep,
    Usage,
    Progress,
    Trace,
    Leave,
    TileMap,
    Doubt = 15,
    Excerpt = 17,
    Predictors,
    Part = 19,
    Typed,
    Spent,
    Errand,
    Variances,
    Frontier,
    Push,
    Order,
    Pieces,
    Lengths,
    Lend,
    Note = 40,
    Continuity,
}

impl Service {
    /// Whether it finds, moves or saves a file, and so goes round a cut link.
    fn carries_files(self) -> bool {
        use Service::*;
        matches!(
            self,
            Chunk | Keep | Push | Note | Trace | Excerpt | Part | Predictors | Pieces | Lend | Continuity
        )
    }

    /// Whether a node of another build may answer. The types of such a service change only by the rules for stored ones.
    fn spans_builds(self) -> bool {
        use Service::*;
        matches!(
            self,
            Chunk | Keep | Push | Note | Doubt | Part | Typed | Usage | Progress | Trace | Leave | Continuity
        )
    }

    fn encode(self, message: &impl Serialize) -> Bytes {
        match self.spans_builds() {
            true => ledger::encode_message(message),
            false => postcard::to_extend(message, Vec::from(BUILD_MARK)).unwrap_or_default().into(),
        }
    }

    fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Option<T> {
        match self.spans_builds() {
            true => ledger::decode_message(bytes).ok(),
            false => postcard::from_bytes(bytes.strip_prefix(BUILD_MARK.as_bytes())?).ok(),
        }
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
    try_to_ask(endpoint, to, question, timeout).await.ok()
}

/// The same, for a caller that needs to know why there is no answer.
pub async fn try_to_ask<Q: Question>(
    endpoint: &Endpoint,
    to: SocketAddr,
    question: &Q,
    timeout: Duration,
) -> Result<Q::Answer, transport::Error> {
    exchange(endpoint, to, question, (timeout, Q::SERVICE.carries_files())).await
}

/// As [`ask`], but it goes round a cut link, as a run's tiles do.
pub async fn ask_any_way<Q: Question>(
    endpoint: &Endpoint,
    to: SocketAddr,
    question: &Q,
    patience: Duration,
) -> Option<Q::Answer> {
    exchange(endpoint, to, question, (patience, true)).await.ok()
}

async fn exchange<Q: Question>(
    endpoint: &Endpoint,
    to: SocketAddr,
    question: &Q,
    (timeout, takes_detours): (Duration, bool),
) -> Result<Q::Answer, transport::Error> {
    let (service, request) = (Q::SERVICE as u8, Q::SERVICE.encode(question));
    let answer = match takes_detours {
        true => endpoint.fetch(to, service, request, timeout).await,
        false => endpoint.call(to, service, request, timeout).await,
    };
    let answer = answer.inspect_err(|error| tracing::debug!(%to, %error, "no answer"))?;
    Q::SERVICE.decode(&answer).ok_or(transport::Error::Unread)
}

/// Answers every `Q` with `handler`.
pub fn answer<Q: Question, F>(endpoint: &Endpoint, handler: impl Fn(Q) -> F + Send + Sync + 'static)
where
    F: Future<Output = Q::Answer> + Send + 'static,
{
    endpoint.serve(Q::SERVICE as u8, move |_, request| {
        let answer = Q::SERVICE.decode(&request).map(&handler);
        async move {
            match answer {
                Some(answer) => Q::SERVICE.encode(&answer.await),
                None => Bytes::new(),
            }
        }
    });
}
