//! A client of the HTTP API that fails over between nodes.
//!
//! Every request carries one idempotency key through all its retries, so it has its effect once.
//! A try ends when its connection has been silent for too long, however long the whole exchange takes.

mod uploads;

use std::convert::Infallible;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::stream;
use http_body_util::StreamBody;
use hyper::body::Frame;
use reqwest::{Body, Method, Response, Url};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Notify;
use tokio::time::timeout;

pub use self::uploads::Csv;
use crate::{self as api, Code, Error, invalid};

/// How long to keep trying: enough for an election, or for a whole cluster to restart.
const PATIENCE: Duration = Duration::from_secs(60);
/// Servers that have never answered are more likely a mistyped address than an outage.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
const CONNECT: Duration = Duration::from_secs(3);
/// Longer than a node takes to say that it has no quorum.
const ANSWER: Duration = Duration::from_secs(15);
/// A first try gets less if there is another node to ask, since this one may have gone silent.
const FIRST_ANSWER: Duration = Duration::from_secs(5);
/// A node that is ready, but has not answered, is at work on the request: on a large dataset, say, or on a copy of
/// the ledger. Later tries then get this many times as long, up to `LONGEST_ANSWER`.
const STRETCH: u32 = 4;
const LONGEST_ANSWER: Duration = Duration::from_secs(960);
/// A node is silent while it copies an upload to others, so the tries go on growing until they allow for this pace.
const COPIED_A_SECOND: u64 = 50_000;
/// A node checks an upload before it answers, so a body earns a second of silence for each this many bytes.
const CHECKED_A_SECOND: u64 = 1_000_000;
/// A body is handed to the connection in parts of this many bytes, and each part that it takes is a sign of life.
const PART: usize = 32 << 10;
/// The bytes of a file that are fetched at once.
const PIECE: usize = 4 << 20;
const PAUSE: Duration = Duration::from_millis(200);
/// How many nodes to know of, if the caller named fewer.
const SERVERS: usize = 5;
const TRUST: &str = "to trust a private authority, name its certificate in SSL_CERT_FILE";

/// Talks to one node of a cluster, and moves to the next when that one fails.
pub struct Client {
    http: reqwest::Client,
    servers: Vec<Url>,
    current: usize,
    token: String,
    has_been_answered: AtomicBool,
    /// Under which it uploads and opens fits, if they are not to be kept.
    loan: Option<String>,
}

struct Request<'a> {
    method: Method,
    path: &'a str,
    content_type: &'static str,
    body: Bytes,
    key: String,
    /// The bytes whose copying may hold it up.
    load: usize,
}

impl<'a> Request<'a> {
    fn new(method: Method, path: &'a str, body: Bytes) -> Self {
        let key = format!("{:032x}", rand::random::<u128>());
        Self { method, path, content_type: "application/json", load: body.len(), body, key }
    }
}

/// An answer whose head has arrived.
struct Answer {
    response: Response,
    silence: Duration,
}

impl Answer {
    async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let chunk = timeout(self.silence, self.response.chunk()).await;
        chunk.map_err(|_| silent(self.response.url(), self.silence))?.map_err(outage)
    }

    /// The status and the body.
    async fn whole(mut self) -> Result<(u16, Vec<u8>), Error> {
        let mut body = Vec::new();
        while let Some(chunk) = self.chunk().await? {
            body.extend_from_slice(&chunk);
        }
        Ok((self.response.status().as_u16(), body))
    }
}

impl Client {
    /// A client of the cluster behind `servers`, which are URLs or `HOST:PORT`. Nothing is sent yet.
    pub fn new(servers: &[String], token: &str) -> Result<Self, Error> {
        if servers.is_empty() {
            return Err(invalid("no server was given; pass --server URL"));
        }
        let token = token.trim().to_owned();
        if !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(invalid("the token holds spaces or control characters; copy it again"));
        }
        let servers: Vec<_> = servers.iter().map(|server| parse_url(server)).collect::<Result<_, _>>()?;
        Ok(Self {
            http: connector(&servers)?,
            servers,
            current: 0,
            token,
            has_been_answered: false.into(),
            loan: None,
        })
    }

    /// The node that is being talked to.
    pub fn server(&self) -> &Url {
        &self.servers[self.current]
    }

    /// Learns of a few more nodes, so that losing the only one named does not end a long wait.
    pub async fn discover(&mut self) -> Result<(), Error> {
        if self.servers.len() < SERVERS {
            let api::Status { nodes, .. } = self.brief_status().await?;
            self.learn(nodes.iter(), SERVERS);
        }
        Ok(())
    }

    /// Learns of the voters, which alone can copy the ledger.
    pub async fn discover_voters(&mut self) -> Result<(), Error> {
        let api::Status { nodes, .. } = self.brief_status().await?;
        self.learn(nodes.iter().filter(|node| !matches!(node.role, api::NodeRole::Other)), usize::MAX);
        Ok(())
    }

    fn learn<'a>(&mut self, nodes: impl Iterator<Item = &'a api::Node>, most: usize) {
        for url in nodes.filter_map(|node| parse_url(&node.url).ok()) {
            // A token that was meant to travel under TLS must not go to a node without it.
            let alike = self.servers.iter().any(|server| server.scheme() == url.scheme());
            if alike && self.servers.len() < most && !self.servers.contains(&url) {
                self.servers.push(url);
            }
        }
    }

    /// Whether that one of the servers takes work. Asks once.
    pub async fn ready(&self, server: usize) -> Result<api::Ready, Error> {
        let request = Request::new(Method::GET, "/v1/ready", Bytes::new());
        let (status, body) = self.ask(&self.servers[server], &request, ANSWER).await?.whole().await?;
        decode(status, &body)
    }

    /// The nodes, the queue and the fits in hand.
    pub async fn status(&mut self) -> Result<api::Status, Error> {
        self.get("/v1/status").await
    }

    /// The status, without asking each node how busy it is.
    pub async fn brief_status(&mut self) -> Result<api::Status, Error> {
        self.get("/v1/status?usage=false").await
    }

    /// What it uploads or opens from now on lasts only until [`end_loan`](Self::end_loan).
    pub fn begin_loan(&mut self) {
        self.loan = Some(format!("{:032x}", rand::random::<u128>()));
    }

    /// Deletes the fits of the loan, and its datasets and results unless something else wants them.
    pub async fn end_loan(&mut self) -> Result<(), Error> {
        let Some(path) = self.loan.as_ref().map(|loan| format!("/v1/loans/{loan}")) else { return Ok(()) };
        self.send::<api::EndedLoan>(Request::new(Method::DELETE, &path, Bytes::new())).await.map(drop)
    }

    fn on_loan(&self, path: &str) -> String {
        self.loan.as_ref().map_or_else(|| path.into(), |loan| format!("{path}?loan={loan}"))
    }

    /// The datasets that this token may see.
    pub async fn datasets(&mut self) -> Result<api::Datasets, Error> {
        self.get("/v1/datasets").await
    }

    /// A dataset's file. It is fetched in pieces, so a node that fails costs only one of them.
    pub async fn content(&mut self, id: &str) -> Result<Vec<u8>, Error> {
        // In HTTP/1.0, which a proxy may speak, an answer that is cut short looks whole. So its length is compared.
        let listed = self.datasets().await?.datasets.into_iter().find(|it| it.id == id);
        let gone =
            || Error::new(Code::NotFound, format!("there is no dataset {id}; it may have been deleted"));
        let (size, mut file) = (listed.ok_or_else(gone)?.bytes as usize, Vec::new());
        while file.len() < size {
            let length = PIECE.min(size - file.len());
            let bytes = |status, body: &[u8]| match status {
                200 if body.len() == length => Ok(body.to_vec()),
                200 => Err(Error::new(Code::Unavailable, "the file was cut short on its way; try again")),
                _ => decode(status, body),
            };
            let path = format!("/v1/datasets/{id}/content?from={}&bytes={PIECE}", file.len());
            file.extend(self.insist(Request::new(Method::GET, &path, Bytes::new()), bytes).await?);
        }
        Ok(file)
    }

    /// Deletes a dataset.
    pub async fn delete_dataset(&mut self, id: &str) -> Result<api::StoredDataset, Error> {
        self.send(Request::new(Method::DELETE, &format!("/v1/datasets/{id}"), Bytes::new())).await
    }

    /// A fit's final evaluations, as CSV.
    pub async fn history(&mut self, fit: &str) -> Result<String, Error> {
        // In HTTP/1.0, which a proxy may speak, an answer that is cut short looks whole. So its rows are counted.
        let ended = self.fit(fit).await?.ended;
        let is_whole =
            |csv: &[u8]| csv.ends_with(b"\n") && csv.split(|&it| it == b'\n').count() as u64 >= ended + 2;
        let text = |status, body: &[u8]| match status {
            200 if is_whole(body) => Ok(String::from_utf8_lossy(body).into_owned()),
            200 => Err(Error::new(Code::Unavailable, "the history was cut short on its way; try again")),
            _ => decode(status, body),
        };
        self.insist(Request::new(Method::GET, &format!("/v1/fits/{fit}/history"), Bytes::new()), text).await
    }

    /// Opens a fit.
    pub async fn open_fit(&mut self, fit: &api::NewFit) -> Result<api::Fit, Error> {
        self.post(&self.on_loan("/v1/fits"), fit).await
    }

    /// The fits that this token may see.
    pub async fn fits(&mut self) -> Result<api::Fits, Error> {
        self.get("/v1/fits").await
    }

    /// A fit as it is now.
    pub async fn fit(&mut self, fit: &str) -> Result<api::Fit, Error> {
        self.get(&format!("/v1/fits/{fit}")).await
    }

    /// A fit, once it is over or more than `ended` of its evaluations are, or else after a few seconds.
    pub async fn await_fit(&mut self, fit: &str, ended: u64) -> Result<api::Fit, Error> {
        self.get(&format!("/v1/fits/{fit}?wait=2&ended={ended}")).await
    }

    /// Cancels a fit and its unfinished evaluations.
    pub async fn cancel_fit(&mut self, fit: &str) -> Result<api::Fit, Error> {
        self.send(Request::new(Method::POST, &format!("/v1/fits/{fit}/cancel"), Bytes::new())).await
    }

    /// Erases a fit and its results.
    pub async fn delete_fit(&mut self, fit: &str) -> Result<api::DeletedFit, Error> {
        self.send(Request::new(Method::DELETE, &format!("/v1/fits/{fit}"), Bytes::new())).await
    }

    /// Queues an evaluation.
    pub async fn submit(&mut self, fit: &str, new: &api::NewEvaluation) -> Result<api::Evaluation, Error> {
        self.post(&format!("/v1/fits/{fit}/evaluations"), new).await
    }

    /// An evaluation, once it is final, or else after a second.
    pub async fn await_evaluation(
        &mut self,
        fit: &str,
        seq: u64,
        stamp: Option<u64>,
    ) -> Result<api::Evaluation, Error> {
        let stamp = stamp.map(|it| format!("&stamp={it}")).unwrap_or_default();
        self.get(&format!("/v1/fits/{fit}/evaluations/{seq}?wait=1{stamp}")).await
    }

    /// The timeline of an evaluation that asked for one.
    pub async fn trace(&mut self, fit: &str, seq: u64) -> Result<Box<serde_json::value::RawValue>, Error> {
        self.get(&format!("/v1/fits/{fit}/evaluations/{seq}/trace")).await
    }

    /// Issues a token.
    pub async fn issue_token(&mut self, token: &api::NewToken) -> Result<api::Token, Error> {
        self.post("/v1/tokens", token).await
    }

    /// The tokens in force.
    pub async fn tokens(&mut self) -> Result<api::Tokens, Error> {
        self.get("/v1/tokens").await
    }

    /// Puts a suspended token back in force.
    pub async fn confirm_token(&mut self, id: &str) -> Result<api::Token, Error> {
        self.post(&format!("/v1/tokens/{id}/confirm"), &()).await
    }

    /// Revokes a token.
    pub async fn revoke_token(&mut self, id: &str) -> Result<api::Token, Error> {
        self.send(Request::new(Method::DELETE, &format!("/v1/tokens/{id}"), Bytes::new())).await
    }

    /// The default quotas, and the accounts that this token may see.
    pub async fn quotas(&mut self) -> Result<api::Quotas, Error> {
        self.get("/v1/quotas").await
    }

    /// Changes the defaults, or the quotas of one name.
    pub async fn set_quotas(&mut self, quotas: &api::NewQuotas) -> Result<api::Quotas, Error> {
        self.post("/v1/quotas", quotas).await
    }

    /// Gives a name the default quotas again.
    pub async fn reset_quotas(&mut self, name: &str) -> Result<api::Quotas, Error> {
        let escaped: String = name.bytes().map(|byte| format!("%{byte:02X}")).collect();
        self.send(Request::new(Method::DELETE, &format!("/v1/quotas/{escaped}"), Bytes::new())).await
    }

    /// Ends the backup that has this hold.
    pub async fn release_hold(&mut self, hold: u64) -> Result<serde_json::Value, Error> {
        self.send(Request::new(Method::DELETE, &format!("/v1/backup/holds/{hold}"), Bytes::new())).await
    }

    /// Has a node hand over its work, its vote and its copies, and stop.
    pub async fn dismiss(&mut self, node: &str) -> Result<api::Node, Error> {
        self.send(Request::new(Method::POST, &format!("/v1/nodes/{node}/leave"), Bytes::new())).await
    }

    /// Takes a node off the list of those that are lost.
    pub async fn forget_node(&mut self, node: &str) -> Result<api::ForgottenNode, Error> {
        self.send(Request::new(Method::DELETE, &format!("/v1/nodes/{node}"), Bytes::new())).await
    }

    /// Writes an answer of any length to a file, and syncs it.
    pub async fn download(&mut self, path: &str, file: &Path) -> Result<(), Error> {
        let request = Request::new(Method::GET, path, Bytes::new());
        let unwritable = |error| invalid(format!("cannot write {}: {error}", file.display()));
        self.fail_over(LONGEST_ANSWER, async |client, server, limit| {
            let mut answer = client.ask(server, &request, limit).await?;
            if !answer.response.status().is_success() {
                let (status, body) = answer.whole().await?;
                return decode(status, &body);
            }
            let mut out = File::create(file).map_err(unwritable)?;
            while let Some(chunk) = answer.chunk().await? {
                out.write_all(&chunk).map_err(unwritable)?;
            }
            out.sync_all().map_err(unwritable)
        })
        .await
    }

    async fn get<T: DeserializeOwned>(&mut self, path: &str) -> Result<T, Error> {
        self.send(Request::new(Method::GET, path, Bytes::new())).await
    }

    async fn post<T: DeserializeOwned>(&mut self, path: &str, body: &impl Serialize) -> Result<T, Error> {
        let body = serde_json::to_vec(body).map_err(invalid)?;
        self.send(Request::new(Method::POST, path, body.into())).await
    }

    async fn send<T: DeserializeOwned>(&mut self, request: Request<'_>) -> Result<T, Error> {
        self.insist(request, decode).await
    }

    async fn insist<T>(
        &mut self,
        request: Request<'_>,
        decode: impl Fn(u16, &[u8]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let longest = Duration::from_secs(request.load as u64 / COPIED_A_SECOND).max(LONGEST_ANSWER);
        self.fail_over(longest, async |client, server, limit| {
            let (status, body) = client.ask(server, &request, limit).await?.whole().await?;
            client.has_been_answered.store(true, Relaxed);
            decode(status, &body)
        })
        .await
    }

    /// Tries one server after another, each with a limit on its silence, until one settles the matter. The limit
    /// grows until it is the `longest`.
    async fn fail_over<T>(
        &mut self,
        longest: Duration,
        ask: impl AsyncFn(&Self, &Url, Duration) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (mut tries, mut limit, mut spent) = (0, ANSWER, Duration::ZERO);
        loop {
            let is_hasty = tries == 0 && self.servers.len() > 1;
            let start = Instant::now();
            let outcome = ask(self, self.server(), if is_hasty { FIRST_ANSWER } else { limit }).await;
            let error = match outcome {
                Err(error) if error.retryable => error,
                outcome => return outcome,
            };
            // No try counts for more than its limit: this process may have been suspended meanwhile.
            let took = start.elapsed().min(limit);
            spent += took;
            if took == limit && limit < longest && self.is_ready().await {
                (limit, spent) = (limit * STRETCH, Duration::ZERO);
            }
            tries += 1;
            self.current = (self.current + 1) % self.servers.len();
            if tries % self.servers.len() == 0 {
                if spent > if self.has_been_answered.load(Relaxed) { PATIENCE } else { FIRST_PATIENCE } {
                    return Err(error);
                }
                tokio::time::sleep(PAUSE).await;
                spent += PAUSE;
            }
        }
    }

    async fn is_ready(&self) -> bool {
        timeout(FIRST_ANSWER, self.ready(self.current)).await.is_ok_and(|ready| ready.is_ok())
    }

    /// Sends a request, and waits for the head of its answer.
    async fn ask(&self, server: &Url, request: &Request<'_>, silence: Duration) -> Result<Answer, Error> {
        let url = format!("{}{}", server.as_str().trim_end_matches('/'), request.path);
        let mut sending = (self.http.request(request.method.clone(), url))
            .bearer_auth(&self.token)
            .header("Idempotency-Key", &request.key)
            .header("Content-Type", request.content_type);
        let (length, taken) = (request.body.len(), Arc::new(Notify::new()));
        if length > 0 {
            sending = sending.header("Content-Length", length).body(in_parts(&request.body, &taken));
        }
        let checking = Duration::from_secs(length as u64 / CHECKED_A_SECOND).min(LONGEST_ANSWER);
        let mut sending = pin!(sending.send());
        loop {
            tokio::select! {
                biased;
                response = &mut sending => return Ok(Answer { response: response.map_err(outage)?, silence }),
                sign = timeout(silence + checking, taken.notified()) => {
                    sign.map_err(|_| silent(server, silence + checking))?;
                }
            }
        }
    }
}

/// A body that says when a part of it is `taken`.
fn in_parts(body: &Bytes, taken: &Arc<Notify>) -> Body {
    let (body, taken) = (body.clone(), taken.clone());
    let parts = (0..body.len()).step_by(PART).map(move |start| {
        taken.notify_one();
        Ok::<_, Infallible>(Frame::data(body.slice(start..body.len().min(start + PART))))
    });
    Body::wrap(StreamBody::new(stream::iter(parts)))
}

fn connector(servers: &[Url]) -> Result<reqwest::Client, Error> {
    let mut builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT);
    if servers.iter().all(|server| server.scheme() == "http") {
        // Plain HTTP must work on a machine that has no store of certificates.
        builder = builder.tls_certs_only([]);
    }
    builder.build().map_err(|_| invalid(format!("no authority is trusted; {TRUST}")))
}

fn parse_url(server: &str) -> Result<Url, Error> {
    let scheme = if server.contains("://") { "" } else { "http://" };
    Url::parse(&format!("{scheme}{server}"))
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| invalid(format!("`{server}` is not a server; write it as http://HOST:PORT")))
}

fn decode<T: DeserializeOwned>(status: u16, body: &[u8]) -> Result<T, Error> {
    let foreign = |error: serde_json::Error| {
        if status < 300 && error.is_data() && body.starts_with(b"{") {
            return invalid(format!(
                "this program cannot read the answer ({error}); if the cluster runs another release, use that \
                 release's program, and otherwise check the server's URL"
            ));
        }
        // A proxy may be busy, or may have cut the answer short.
        let may_pass = matches!(status, 408 | 429 | 500..) || status < 300 && error.is_eof();
        let code = if may_pass { Code::Unavailable } else { Code::InvalidInput };
        Error::new(code, format!("the answer (status {status}) is not Cholla's; check the server's URL"))
    };
    if (200..300).contains(&status) {
        serde_json::from_slice(body).map_err(foreign)
    } else {
        Err(blame_the_release(serde_json::from_slice::<api::Failure>(body).map_err(foreign)?.error))
    }
}

/// This client sends only the fields of its own release. So a node that does not know one is earlier, and another may do.
fn blame_the_release(error: Error) -> Error {
    let unknown =
        error.message.split_once("unknown field `").and_then(|(_, rest)| rest.split_once("`, expected"));
    let Some((field, _)) = unknown.filter(|_| error.code == Code::InvalidInput) else { return error };
    let message =
        format!("a node runs an earlier release, which lacks `{field}`; try again when it has been upgraded");
    Error::new(Code::Unavailable, message)
}

fn silent(server: &Url, silence: Duration) -> Error {
    let (server, seconds) = (server.authority(), silence.as_secs());
    Error::new(
        Code::Unavailable,
        format!("no answer from {server} in {seconds} s; check that the cluster is up"),
    )
}

fn outage(error: reqwest::Error) -> Error {
    let server = error.url().map_or("the server", Url::authority);
    let mut cause: &dyn std::error::Error = &error;
    while let Some(deeper) = cause.source() {
        cause = deeper;
    }
    let remedy =
        if cause.to_string().contains("certificate") { TRUST } else { "check that the cluster is up" };
    Error::new(Code::Unavailable, format!("no answer from {server} ({cause}); {remedy}"))
}
