//! The bytes that the ledger keeps without reading them: requests, attempts and answers.
//!
//! What outlives a run is JSON, which keeps every bit of a float and lets later versions add fields. A new field
//! needs a default. An attempt is only read by the build that wrote it, so it may change freely.

use std::net::SocketAddr;
use std::sync::Arc;

use api::{Code, Estimates, NewEvaluation};
use bytes::Bytes;
use covariance::{Extension, Model};
use geometry::{Census, Columns, Marks};
use ledger::DatasetId;
use likelihood::{Attempt, Experience};
use optimizer::{Correction, Leads};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tile::{Intact, checksum_of};

use super::build::BUILD_MARK;
use super::traces::Location;

/// Up to format 13, only an answer was sealed: by a last field that begins with this.
const SEAL: &str = r#","seal":""#;

/// The options of evaluations and searches that format 22 lacks. Each is left out of its JSON while it is unused.
const NEW_IN_FORMAT_23: &[&str] = &["scale", "slopes", "knots"];

/// The most sites on which format 22 takes a nugget for each kind of row, and an effect for each site.
const MOST_SITES_IN_FORMAT_22: [usize; 2] = [2_000, 500];

/// Whether a node of format 22 would not understand this `request` for an evaluation or a search, or would refuse its model
/// on such a dataset.
pub fn needs_format_23(request: &impl Serialize, (model, marks): (&Model, &Marks), census: Census) -> bool {
    let options = serde_json::to_value(request).expect("a request is plain data");
    let [with_kinds, with_effects] = MOST_SITES_IN_FORMAT_22.map(|most| census.rows - census.repeats > most);
    let is_beyond_its_limits = match marks.nugget_by {
        Some(_) => with_kinds || model.has(Extension::Nested) || model.has(Extension::Spacetime),
        None => with_effects && model.effect_variance().is_some() && marks.effects.is_none(),
    };
    NEW_IN_FORMAT_23.iter().any(|&name| options.get(name).is_some())
        || is_beyond_its_limits && !model.is_of_panels()
}

/// What the ledger keeps of a request for good. New sites are many, so they leave only a digest, by which a
/// request that is sent again is recognized.
#[derive(Serialize, Deserialize)]
pub struct Asked {
    #[serde(flatten)]
    pub request: NewEvaluation,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_sites: Option<String>,
    /// The first evaluation of a search has these parts of its start, for a node that takes over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub correction: Option<Correction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub leads: Option<Leads>,
    /// Up to format 23, the cluster noted a point's neighbours here. They are no part of the question.
    #[serde(default, rename = "neighbours", skip_serializing)]
    _neighbours: IgnoredAny,
    /// Options of a later release. To compute without them would answer another question.
    #[serde(flatten)]
    unknown: serde_json::Map<String, serde_json::Value>,
}

impl Asked {
    /// The record of a request, and the new sites that it listed.
    pub fn of(mut request: NewEvaluation) -> Result<(Self, Option<api::NewSites>), api::Error> {
        let (predict, model) = (request.predict.take(), request.model()?);
        // In one order, so that a request that is sent again is recognized whatever the order of its parameters.
        let (covariance, parameters) = (api::covariance_of(&model), (&model).into());
        let request = NewEvaluation { covariance, parameters, ..request };
        Ok((
            Self {
                request,
                new_sites: predict.as_ref().map(digest),
                correction: None,
                leads: None,
                _neighbours: IgnoredAny,
                unknown: Default::default(),
            },
            predict,
        ))
    }
}

/// An evaluation's answer.
#[derive(Serialize, Deserialize)]
pub struct Saved {
    pub loglik: f64,
    pub logdet: f64,
    pub quadratic: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_jacobian: Option<f64>,
    pub error_bound: f64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_rough: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logdet_information: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coefficients: Option<Estimates>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prediction: Option<api::Prediction>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gradient: Option<likelihood::Gradient>,
    /// One that was found only for the sake of its neighbours, and is not shown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unasked_gradient: Option<likelihood::Gradient>,
    /// Likewise: the slopes and the observed information, in the coordinates of [`likelihood::curvature`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub curvature: Option<likelihood::Gradient>,
    /// Without the figures that the ledger counts itself.
    pub report: api::Report,
    pub trace: Option<Location>,
    /// An [`Experience`]. It may change freely, since one that cannot be read is done without.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub experience: Option<serde_json::Value>,
    /// The nodes that were given its predictors, if it has kept any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub predictors: Vec<SocketAddr>,
}

impl Saved {
    /// It fails if the record's seal is broken, in whichever format it was made.
    pub fn read(record: &[u8]) -> Result<Self, api::Error> {
        let (bytes, ending) = record.split_at(record.len().saturating_sub(ending_of(&[]).len()));
        if ending.starts_with(SEAL.as_bytes()) && ending != ending_of(bytes).as_bytes() {
            return Err(changed_in_memory());
        }
        decode(record)
    }

    pub fn any_gradient(&self) -> Option<&likelihood::Gradient> {
        self.gradient.as_ref().or(self.unasked_gradient.as_ref())
    }
}

/// See [`Saved::predictors`].
pub fn holders_of_predictors(evaluation: &ledger::Evaluation) -> Vec<SocketAddr> {
    let ledger::EvaluationState::Saved(answer) = &evaluation.state else { return Vec::new() };
    Saved::read(answer).map(|saved| saved.predictors).unwrap_or_default()
}

/// What a saved evaluation can teach a later one of its fit.
#[derive(Clone)]
pub struct Earlier {
    seq: u64,
    experience: Experience,
}

impl Earlier {
    pub fn of(evaluation: &ledger::Evaluation) -> Option<Self> {
        #[derive(Deserialize)]
        struct Part {
            experience: Experience,
        }
        let ledger::EvaluationState::Saved(answer) = &evaluation.state else { return None };
        Some(Self { seq: evaluation.seq, experience: decode::<Part>(answer).ok()?.experience })
    }
}

/// A `first` attempt, with what any `earlier` evaluation can teach it.
pub fn taught(first: Attempt, earlier: Option<&Earlier>) -> Attempt {
    match earlier {
        Some(Earlier { seq, experience }) => first.learning_from(*seq, experience),
        None => first,
    }
}

/// Where the parts of an answer are that are too large for the ledger.
#[derive(Default)]
pub struct Apart {
    pub trace: Option<Location>,
    pub map: Option<DatasetId>,
    pub predictors: Vec<SocketAddr>,
}

/// The sealed JSON of a record.
pub fn encode(record: &impl Serialize) -> Bytes {
    ledger::seal(serde_json::to_vec(record).expect("the keys of records are strings"))
}

pub fn decode<T: DeserializeOwned>(record: &[u8]) -> Result<T, api::Error> {
    serde_json::from_slice(ledger::unseal(record).ok_or_else(changed_in_memory)?).map_err(unreadable)
}

fn changed_in_memory() -> api::Error {
    api::Error::new(
        Code::Internal,
        "a saved record has changed in a node's memory; ask again, and test the nodes' hardware",
    )
}

/// Whether two records say the same. Their bytes may differ even so, if two releases wrote them.
pub fn agree<T: Serialize + DeserializeOwned>(a: &[u8], b: &[u8]) -> bool {
    let meaning = |record| serde_json::to_value(decode::<T>(record).ok()?).ok();
    meaning(a).is_some_and(|a| Some(a) == meaning(b))
}

/// An attempt as the ledger has it, with what another build needs to make its own.
#[derive(Serialize, Deserialize)]
struct Envelope {
    build: String,
    /// The new sites that the request listed, which [`Asked`] does not keep.
    new_sites: Option<Arc<Columns>>,
    /// Without those.
    attempt: Bytes,
}

impl Envelope {
    /// Nothing if it is of format 15 or earlier.
    fn open(record: &[u8]) -> Option<Self> {
        ledger::decode_message(record).ok()
    }
}

/// The record of an attempt.
pub fn enclose(attempt: Attempt) -> Bytes {
    let (attempt, new_sites) = attempt.split_off_new_sites();
    let attempt = postcard::to_stdvec(&attempt).expect("attempts are plain data").into();
    ledger::encode_message(&Envelope { build: BUILD_MARK.into(), new_sites, attempt })
}

/// The attempt, unless another build stored it.
pub fn attempt(record: &[u8]) -> Option<Attempt> {
    let Envelope { new_sites, attempt, .. } = Envelope::open(record).filter(|it| it.build == BUILD_MARK)?;
    Some(new_sites.into_iter().fold(postcard::from_bytes(&attempt).ok()?, Attempt::with_new_sites))
}

/// A run's request as it was made, whichever build stored its attempt.
pub fn request_of(run: &ledger::Run) -> Result<NewEvaluation, api::Error> {
    let asked: Asked = decode_request(&run.request)?;
    if let Some(name) = asked.unknown.keys().next() {
        return Err(too_new(format_args!("unknown field `{name}`")));
    }
    let mut request = asked.request;
    if asked.new_sites.is_some() {
        let message = "the cluster was upgraded before this prediction was finished; submit it again";
        let listed = Envelope::open(&run.attempt).and_then(|it| it.new_sites);
        request.predict = Some(listed.ok_or(api::Error::new(Code::Unavailable, message))?.0.clone());
    }
    Ok(request)
}

/// A request that a node of another release may have taken.
pub fn decode_request<T: DeserializeOwned>(record: &[u8]) -> Result<T, api::Error> {
    serde_json::from_slice(ledger::unseal(record).ok_or_else(changed_in_memory)?).map_err(too_new)
}

fn too_new(error: impl std::fmt::Display) -> api::Error {
    let message =
        format!("this needs a later release ({error}); send it again when every node has been upgraded");
    api::Error::new(Code::Unavailable, message)
}

fn unreadable(error: impl std::fmt::Display) -> api::Error {
    let message = format!("a record cannot be read ({error}); run the same version on every node");
    api::Error::new(Code::Internal, message)
}

fn digest(columns: &api::NewSites) -> String {
    let mut hasher = std::io::BufWriter::new(blake3::Hasher::new());
    serde_json::to_writer(&mut hasher, columns).expect("the keys of records are strings");
    hasher.into_inner().expect("hashing cannot fail").finalize().to_string()
}

/// The sealed record of an answer whose other parts have been stored. Nothing if it has changed since it was judged.
///
/// The record is made twice, and the answer's own seal is looked at last. So there is no moment that neither covers.
pub fn answer(answer: &likelihood::Answer, apart: Apart) -> Option<Bytes> {
    let make = || encode(&saved(answer, &apart));
    Some(make()).filter(|record| *record == make() && answer.is_intact())
}

fn ending_of(bytes: &[u8]) -> String {
    format!("{SEAL}{:016x}\"}}", checksum_of(&bytes))
}

pub fn refusal(error: &api::Error) -> ledger::Verdict {
    ledger::Verdict::Refused { code: error.stored_code(), message: error.message.clone() }
}

fn saved(answer: &likelihood::Answer, Apart { trace, map, predictors }: &Apart) -> Saved {
    let &likelihood::Answer { loglik, logdet, quadratic, log_jacobian, error_bound, is_rough, .. } = answer;
    let coefficients = answer.coefficients.clone();
    let listed = |numbers: &[f64]| if map.is_some() { Vec::new() } else { numbers.to_vec() };
    let prediction = answer.prediction.as_ref().map(|it| {
        let mut shown = api::Prediction {
            mean: listed(&it.mean),
            variance: listed(&it.variance),
            draws: listed(&it.draws),
            file: map.map(|id| id.to_string()),
            mean_error_bound: if it.is_unbounded { f64::INFINITY } else { it.mean_error_bound },
            variance_error_bound: if it.is_unbounded { f64::INFINITY } else { it.variance_error_bound },
            sites_repeat: it.sites_repeat,
            warnings: it.warnings.clone(),
            withholds_period_errors: it.withholds_period_errors,
            ..Default::default()
        };
        it.further.iter().for_each(|(name, column)| *shown.column_mut(name) = listed(column));
        shown
    });
    Saved {
        loglik,
        logdet,
        quadratic,
        log_jacobian,
        error_bound,
        is_rough,
        logdet_information: coefficients.as_ref().and_then(|it| it.logdet_information),
        coefficients: coefficients.map(|it| Estimates::new(it.names, it.estimates, it.covariance)),
        prediction,
        gradient: Some(answer.gradient.clone()).filter(|it| !it.parameters.is_empty()),
        unasked_gradient: None,
        curvature: None,
        report: report(answer),
        trace: *trace,
        experience: answer.experience.as_ref().and_then(|it| serde_json::to_value(it).ok()),
        predictors: predictors.clone(),
    }
}

fn report(answer: &likelihood::Answer) -> api::Report {
    let report = &answer.report;
    let likelihood::Bytes { f64, f32, f16, other } = report.bytes_moved;
    let bytes_moved = api::BytesMoved { f64, f32, f16, other };
    let likelihood::Updates { f64, f32, f16, skipped } = report.updates;
    let likelihood::CoreSeconds { tasks, traffic, idle } = report.core_seconds;
    let by_precision = |likelihood::ByPrecision { f64, f32, f16 }| api::ByPrecision { f64, f32, f16 };
    let retry = |&likelihood::Retry { method, reason }| api::Retry {
        method: method.into(),
        reason: reason.code().into(),
        message: reason.to_string(),
    };
    api::Report {
        retries: answer.retries.iter().map(retry).collect(),
        learned_from: answer.learned_from,
        predictors_from: answer.predictors_from,
        reused_variances: answer.reused_variances,
        idle_fraction: report.idle_fraction,
        task_seconds: report.task_seconds,
        core_seconds: Some(api::CoreSeconds { tasks, traffic, idle }),
        bytes_moved,
        updates: api::Updates { f64, f32, f16, skipped },
        flops: by_precision(report.flops),
        weight_bytes: by_precision(report.weight_bytes),
        peak_receive_bytes: report.peak_receive_bytes,
        peak_rss_bytes: report.peak_rss_bytes,
        method: report.method.into(),
        product: report.product.into(),
        tile: report.tile as u64,
        checksum: format!("{:016x}", answer.checksum),
        ..api::Report::default()
    }
}
