//! The JSON that the HTTP API reads and writes, shared by the node and the client.

mod operations;
mod statistics;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use operations::*;
pub use statistics::{Estimates, Inference, Mean, NewSites, Prediction};

/// Why a request or an evaluation was turned down.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// What kind of failure this is.
    pub code: Code,
    /// What went wrong and what to do about it.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
}

impl Error {
    /// An error that is retryable if its code is.
    pub fn new(code: Code, message: impl ToString) -> Self {
        let retryable = matches!(code, Code::NodesLost | Code::Unavailable);
        Self { code, message: message.to_string(), retryable }
    }
}

/// The kinds of failure.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// A row, a parameter or the request itself is malformed.
    InvalidInput,
    /// The matrix is not positive definite in double precision.
    NotPositiveDefinite,
    /// 1e-8 cannot be vouched for, even in double precision.
    Inaccurate,
    /// The matrix or the upload does not fit.
    TooLarge,
    /// Its owner cancelled it.
    Cancelled,
    /// More than one of the evaluation's nodes was lost.
    NodesLost,
    /// There is no quorum, or a queue is full.
    Unavailable,
    /// The token is missing, unknown or revoked.
    Unauthorized,
    /// Only an operator may do this.
    Forbidden,
    /// There is no such thing, or it is someone else's.
    NotFound,
    /// The request contradicts an earlier one.
    Conflict,
    /// A bug, or nodes of different versions.
    Internal,
}

impl Code {
    /// The code with this name in JSON. One from a later version counts as `Internal`.
    pub fn named(name: &str) -> Self {
        serde_json::from_value(name.into()).unwrap_or(Self::Internal)
    }
}

impl std::fmt::Display for Code {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

/// The body of every answer with a 4xx or 5xx status.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Failure {
    /// Why.
    pub error: Error,
}

/// The parameters of the Matérn covariance.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// The variance of the field.
    pub variance: f64,
    /// The distance that scales the correlation; in km for longitudes and latitudes.
    pub range: f64,
    /// In (0, 10].
    pub smoothness: f64,
    /// The variance of the measurement error.
    pub nugget: f64,
}

/// Any subset of the parameters.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields of `Parameters`")]
pub struct SomeParameters {
    pub variance: Option<f64>,
    pub range: Option<f64>,
    pub smoothness: Option<f64>,
    pub nugget: Option<f64>,
}

/// The arithmetic that an evaluation may use. Both keep the 1e-8 promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Precision {
    /// The cheapest format that each update can bear.
    #[default]
    Mixed,
    /// Double precision throughout.
    Double,
}

/// How the matrix is factored. Both keep the 1e-8 promise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// As a whole, by tiles.
    #[default]
    Cholesky,
    /// By sparse regressions in a wavelet basis. If its check fails, the whole matrix is factored after all.
    Multiscale,
}

/// An uploaded dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Dataset {
    /// The hash of its bytes.
    pub id: String,
    /// The number of sites.
    pub n: u64,
}

/// A request to open a fit.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewFit {
    /// The id of an uploaded dataset.
    pub dataset: String,
    /// Have the cluster search for the maximum. Without this, the client submits the evaluations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub optimize: Option<Optimize>,
}

/// How the cluster should search for the maximum of the likelihood.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Optimize {
    /// Where to start; the rest is guessed from the data. The first steps are taken on a quick approximation.
    pub start: SomeParameters,
    /// Parameters to hold at these values.
    pub fixed: SomeParameters,
    /// Give up after this many evaluations.
    pub max_evaluations: Option<u32>,
    /// For every evaluation.
    pub precision: Precision,
    /// For every evaluation.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    /// For every evaluation.
    pub tile: Option<usize>,
    /// Zero unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// Spend up to 12 more evaluations on standard errors of the covariance parameters.
    pub standard_errors: bool,
}

/// Where a fit stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FitState {
    /// It takes evaluations from its owner.
    Open,
    /// The cluster is searching for the maximum.
    Running,
    /// The search has ended with an estimate.
    Done,
    /// The search has ended without one.
    Failed,
    /// Its owner cancelled it.
    Cancelled,
}

/// An ordered series of evaluations on one dataset.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fit {
    /// Its name in paths.
    pub id: String,
    /// The id of its dataset.
    pub dataset: String,
    /// The number of sites.
    pub n: u64,
    /// The name on the token that opened it.
    pub owner: String,
    /// Where it stands.
    pub state: FitState,
    /// How many evaluations were submitted.
    pub evaluations: u64,
    /// How many of them are final.
    pub ended: u64,
    /// The estimate once it is done; until then, the best point so far.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parameters: Option<Parameters>,
    /// The log-likelihood at `parameters`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loglik: Option<f64>,
    /// Once it is done: whether the optimizer met its tolerance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub converged: Option<bool>,
    /// Once it is done: coefficients, standard errors and AIC.
    #[serde(flatten)]
    pub inference: Inference,
    /// What to know before trusting the estimate.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
}

/// The fits that the caller may see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Fits {
    /// Oldest first.
    pub fits: Vec<Fit>,
}

/// A request for one log-likelihood.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewEvaluation {
    /// Where to evaluate.
    pub parameters: Parameters,
    /// Mixed unless told otherwise.
    #[serde(default)]
    pub precision: Precision,
    /// What to try first. Unless given, it is multiscale for a large dataset with no `tile`. All double and
    /// prediction are always by Cholesky.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub method: Option<Method>,
    /// Sites along a tile's side; chosen from the data unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tile: Option<usize>,
    /// The size of the gang; chosen from the data and the load unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nodes: Option<usize>,
    /// Record a timeline of the tasks.
    #[serde(default)]
    pub trace: bool,
    /// Zero unless given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// New sites to predict at.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, Vec<f64>>>)]
    pub predict: Option<NewSites>,
}

impl NewEvaluation {
    /// The likelihood with this mean, and every choice left to the cluster.
    pub fn new(parameters: Parameters, mean: Option<Mean>, precision: Precision) -> Self {
        Self {
            parameters,
            precision,
            method: None,
            tile: None,
            nodes: None,
            trace: false,
            mean,
            predict: None,
        }
    }
}

/// Where an evaluation stands. It is not final until all earlier ones of its fit are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It waits for a gang.
    Queued,
    /// It computes, or waits for earlier evaluations of its fit.
    Running,
    /// Final: its answer is recorded.
    Saved,
    /// Final: it has an error and no answer.
    Failed,
}

impl State {
    /// Whether the evaluation will never change again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Saved | Self::Failed)
    }
}

/// One log-likelihood, asked for or answered.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Evaluation {
    /// Its place in its fit, from 0.
    pub seq: u64,
    /// Where it stands.
    pub state: State,
    /// Where it is evaluated.
    pub parameters: Parameters,
    /// Its mean, unless that is zero.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mean: Option<Mean>,
    /// Within `error_bound` of the exact value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loglik: Option<f64>,
    /// The log-determinant of the covariance matrix.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logdet: Option<f64>,
    /// `v' inv(Sigma) v`, of the values less their fitted mean.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub quadratic: Option<f64>,
    /// Relative to `|loglik|`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_bound: Option<f64>,
    /// With REML: `logdet(X' inv(Sigma) X) - logdet(X'X)`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logdet_information: Option<f64>,
    /// Of the mean, by generalized least squares.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coefficients: Option<Estimates>,
    /// At the new sites. Not in lists.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prediction: Option<Prediction>,
    /// What it cost.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub report: Option<Report>,
    /// Why it failed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<Error>,
    /// While it runs: the share done, from 0 to 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub progress: Option<f64>,
    /// Until it is final: what holds it up, if anything.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub waiting_for: Option<String>,
    /// While it runs: the URLs of its nodes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gang: Vec<String>,
}

/// A fit's evaluations.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Evaluations {
    /// In order of `seq`.
    pub evaluations: Vec<Evaluation>,
}

/// What an evaluation cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Report {
    /// From its first gang to its answer.
    pub seconds: f64,
    /// The size of its gang.
    pub nodes: u64,
    /// How often the matrix was factored, each time more tightly.
    pub attempts: u64,
    /// How many of its nodes were lost.
    pub nodes_lost: u64,
    /// The share of worker time in which no task ran.
    pub idle_fraction: f64,
    /// Worker time spent on its own tasks.
    pub task_seconds: f64,
    /// Between nodes.
    pub bytes_moved: BytesMoved,
    /// Tile updates.
    pub updates: Updates,
    /// Of the worst node.
    pub peak_receive_bytes: u64,
    /// Of the worst node.
    pub peak_rss_bytes: u64,
    /// That of the attempt that passed.
    pub method: Method,
    /// Sites along a tile's side.
    pub tile: u64,
    /// Of the factor's bits, in hexadecimal.
    pub checksum: String,
}

/// Bytes by the precision that they carried; `f16` counts both 16-bit formats.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[expect(missing_docs, reason = "named after the formats")]
pub struct BytesMoved {
    pub f64: u64,
    pub f32: u64,
    pub f16: u64,
    pub other: u64,
}

/// Updates by the precision of their operands; `f16` counts both 16-bit formats.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[expect(missing_docs, reason = "named after the formats")]
pub struct Updates {
    pub f64: u64,
    pub f32: u64,
    pub f16: u64,
    pub skipped: u64,
}

/// The cluster as the ledger sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The id of the node that leads the ledger.
    pub leader: Option<String>,
    /// The ids of the nodes that hold the ledger.
    pub voters: Vec<String>,
    /// False on a cluster of one node, where losing its disk loses everything.
    pub saved_twice: bool,
    /// The nodes that are alive.
    pub nodes: Vec<Node>,
    /// Everyone's evaluations that wait for a gang.
    pub queued: u64,
    /// The caller's evaluations that have one; everyone's for an operator.
    pub running: u64,
    /// The caller's fits that have work in hand; everyone's for an operator.
    pub fits: Vec<Fit>,
}

/// A member of the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Node {
    /// New each time the node starts or rejoins.
    pub id: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Where clients reach it.
    pub url: String,
    /// Its part in the ledger.
    pub role: NodeRole,
    /// It finishes its runs and takes no more.
    pub leaving: bool,
    /// It did not answer just now, so its time, memory and bytes are 0.
    pub silent: bool,
    /// Worker threads.
    pub threads: u64,
    /// Bytes that evaluations may be admitted to.
    pub memory: u64,
    /// Time that its workers have spent in tasks, summed over them.
    pub busy_seconds: f64,
    /// Since its process started.
    pub peak_rss_bytes: u64,
    /// To other nodes, since its process started.
    pub bytes_sent: u64,
    /// From other nodes.
    pub bytes_received: u64,
    /// How many gangs it is in.
    pub runs: u64,
}

/// A node's part in the ledger. All nodes compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    /// The voter that decides.
    Leader,
    /// It keeps a copy of the ledger.
    Voter,
    /// It keeps none.
    Other,
}

/// The answer of a node that takes work.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Ready {
    /// How many nodes are alive.
    pub nodes: u64,
    /// How many of them hold the ledger.
    pub voters: u64,
}

/// A request for a token.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// Whose it is. Tokens with one name see the same fits.
    pub name: String,
    /// An operator sees all fits and manages tokens and nodes.
    #[serde(default)]
    pub operator: bool,
}

/// A right to use the cluster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// Names it for revocation; not a secret.
    pub id: String,
    /// Whose it is.
    pub name: String,
    /// Whether it is an operator's.
    pub operator: bool,
    /// The secret itself, shown only when it is issued.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

/// The tokens in force.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Tokens {
    /// Without their secrets.
    pub tokens: Vec<Token>,
}
