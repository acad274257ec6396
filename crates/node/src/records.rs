//! The bytes that the ledger keeps without reading them: requests, attempts and answers.
//!
//! What outlives a run is JSON, which keeps every bit of a float and lets later versions add fields. A new field
//! needs a default. An attempt is only read by the build that wrote it, so it may change freely.

use std::net::SocketAddr;
use std::sync::Arc;

use api::{Code, Estimates, Mean, NewEvaluation};
use bytes::Bytes;
use covariance::Model;
use geometry::{Census, Columns, Marks, TIME};
use ledger::{DatasetId, Demand, FitId, Ledger, Submission};
use likelihood::{
    Attempt, CentralInterval, Draws, Experience, Forecast, MAX_NEW_SITES, Machine, Method, Mode, Places,
    Product, Regions, Request, Summaries,
};
use optimizer::{Correction, DEFAULT_LEVEL, Leads, chi_squared};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tile::{Intact, checksum_of};

use super::build::BUILD_MARK;
use super::memory::sizes;
use super::traces::Location;

/// The longest side of a tile. In double precision it then has 128 MiB.
const LARGEST_TILE: usize = 4096;
/// Bounds the bookkeeping that a request can cause by asking for tiny tiles.
const MOST_TILES_ACROSS: usize = 4096;
/// Bounds a batch's tile to about 128 MiB.
const MOST_DRAWS: usize = 10_000;
/// Listed new sites with more numbers than this are stored as a file. The attempt then keeps only one of their
/// columns, which tells how many they are.
const MOST_LISTED_NUMBERS: usize = 3 * MAX_NEW_SITES;
/// What the ledger keeps of a request, and so what every answer about it carries.
const LONGEST_ASKED: usize = 16 << 10;
/// A gang is widened beyond this parallel efficiency only with nodes that nobody else can use better.
const LEAST_EFFICIENCY: f64 = 0.5;
/// Up to format 13, only an answer was sealed: by a last field that begins with this.
const SEAL: &str = r#","seal":""#;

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
    fn enclose(attempt: Attempt) -> Bytes {
        let (attempt, new_sites) = attempt.split_off_new_sites();
        let attempt = postcard::to_stdvec(&attempt).expect("attempts are plain data").into();
        ledger::encode_message(&Self { build: BUILD_MARK.into(), new_sites, attempt })
    }

    /// Nothing if it is of format 15 or earlier.
    fn open(record: &[u8]) -> Option<Self> {
        ledger::decode_message(record).ok()
    }
}

/// The attempt, unless another build stored it.
pub fn attempt(record: &[u8]) -> Option<Attempt> {
    let Envelope { new_sites, attempt, .. } = Envelope::open(record).filter(|it| it.build == BUILD_MARK)?;
    Some(new_sites.into_iter().fold(postcard::from_bytes(&attempt).ok()?, Attempt::with_new_sites))
}

/// This build's [`submission`] of a request whose attempt another build stored. `sites` is the dataset of its new sites.
pub fn afresh(
    run: &ledger::Run,
    sites: Option<&ledger::Dataset>,
    machine: Machine,
) -> Result<Submission, api::Error> {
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
    let predict_at = sites.filter(|_| request.predict_at.is_some());
    Ok(submission(request, census(&run.dataset), predict_at, None, machine)?.0)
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

pub fn check_tile(tile: Option<usize>, n: usize) -> Result<(), api::Error> {
    let least = n.div_ceil(MOST_TILES_ACROSS).max(1);
    if tile.is_none_or(|tile| (least..=LARGEST_TILE).contains(&tile)) {
        return Ok(());
    }
    let message = format!("tile must be between {least} and {LARGEST_TILE} for {n} sites, or left out");
    Err(api::invalid(message))
}

pub fn census(dataset: &ledger::Dataset) -> Census {
    Census { rows: dataset.n, repeats: dataset.repeats, checks_labels: dataset.checks_labels }
}

/// Checks a request on such a dataset, and prices its first attempt. `predict_at` is the dataset that it names as such.
/// Also returns the listed new sites, if the caller must store them. It must then be [fitted](for_its_fit) to its fit.
pub fn submission(
    request: NewEvaluation,
    census @ Census { rows: n, .. }: Census,
    predict_at: Option<&ledger::Dataset>,
    earlier: Option<&Earlier>,
    machine: Machine,
) -> Result<(Submission, Option<Arc<Columns>>), api::Error> {
    let (asked, predict) = Asked::of(request)?;
    let (first, result_bytes) = first_attempt(&asked.request, predict, census, predict_at)?;
    let (nodes, apart) = (asked.request.nodes, first.request().predict.clone().filter(|it| is_too_long(it)));
    let plain = earlier.map(|_| demand(&first, n, &Forecast::new(n, &first, machine)));
    let (attempt, mut demand) = price(taught(first, earlier), n, machine);
    demand.is_raised =
        plain.is_some_and(|plain| demand.bytes > plain.bytes || demand.bytes_per_node > plain.bytes_per_node);
    let (request, sites) = (encode(&asked), predict_at.map(|sites| ledger::NewSites::Dataset(sites.id)));
    if request.len() > LONGEST_ASKED {
        let message =
            format!("beside its new sites, a request may have {LONGEST_ASKED} bytes; use shorter names");
        return Err(api::invalid(message));
    }
    Ok((Submission { request, attempt, demand, nodes, seq: None, sites, result_bytes }, apart))
}

/// Checks a request, with the new sites that it listed. Also returns the size of any file of results.
pub fn first_attempt(
    request @ &NewEvaluation { precision, method, tile, nodes, trace, ref mean, .. }: &NewEvaluation,
    predict: Option<api::NewSites>,
    census @ Census { rows: n, .. }: Census,
    predict_at: Option<&ledger::Dataset>,
) -> Result<(Attempt, Option<u64>), api::Error> {
    let model = request.model()?;
    check_tile(tile, n)?;
    if nodes == Some(0) {
        return Err(api::invalid("nodes must be at least 1, or left out"));
    }
    let (precision, method) = (Mode::from(precision), method.map(Method::from));
    let (restricted, mean) = (mean.as_ref().is_some_and(|mean| mean.reml), Mean::model(mean.as_ref()));
    mean.validate(n).map_err(api::invalid)?;
    let mut marks = request.marks();
    marks.checks_labels = census.checks_labels
        && (marks.replicate.is_some() || marks.effects.is_some() || marks.nugget_by.is_some());
    let regions = request.regions.clone().map(Regions::from);
    let predict =
        predict.map(|columns| check_new_sites(columns, &mean, &marks, regions.as_ref())).transpose()?;
    let places = match (&predict, predict_at, [request.leave_one_out, request.leave_sites_out]) {
        (_, None, [false, false]) => Places::Listed,
        (None, Some(sites), [false, false]) => Places::Stored { dataset: sites.id, rows: sites.n },
        (None, None, [true, false]) => Places::LeftOut,
        (None, None, [false, true]) => Places::SitesLeftOut,
        _ => {
            return Err(api::invalid(
                "give only one of `predict`, `predict_at`, `leave_one_out` and `leave_sites_out`",
            ));
        }
    };
    let new_sites = predict_at.map(|sites| sites.n).or(predict.as_ref().map(|sites| sites.rows()));
    let count =
        if regions.is_some() { draws_for_regions(request, new_sites)? } else { request.draws.unwrap_or(0) };
    let draws = Draws { count, seed: request.seed.unwrap_or(0) };
    check_draws(draws, new_sites)?;
    let product = request.product.map(Product::from);
    let gradient = request.gradient.as_ref().map_or(Ok(Vec::new()), |by| by.places(&model))?;
    let rows = new_sites.unwrap_or(n);
    let summaries = summaries(request, &model, predict.is_some() || places != Places::Listed)?;
    let further = if regions.is_some() {
        Regions::MOST_COLUMNS
    } else {
        summaries.count(&model) + draws.count + usize::from(request.screen.is_some())
    };
    let result_bytes = (places != Places::Listed || draws.count > 0).then(|| sizes::map_file(rows, further));
    let first = Attempt::first_on(
        Request {
            model,
            marks,
            map_only: request.map_only,
            forgoes_effects: request.effects == Some(api::Effects::None),
            precision,
            method,
            product,
            tile,
            trace,
            mean,
            restricted,
            predict,
            places,
            draws,
            summaries,
            screen: request.screen,
            regions,
            gradient,
        },
        census,
    );
    Ok((first, result_bytes))
}

/// What a [`submission`] is made to.
#[derive(Clone, Copy)]
pub struct Destination {
    pub fit: FitId,
    pub rows: usize,
    /// Whether the cluster optimizes the fit.
    pub is_search: bool,
}

/// The last step in pricing any [`submission`], whether a client, a search or an upgrade has made it.
///
/// Nothing is refused for rows that may merge until its stations have been counted. So a submission that would be refused,
/// for memory or for its quota of `most_seconds`, begins with that.
pub async fn for_its_fit(
    (ledger, machine): (&Ledger, Machine),
    Destination { fit, rows, is_search }: Destination,
    most_seconds: impl Future<Output = Result<Option<u64>, ledger::Error>>,
    mut submission: Submission,
) -> Result<Submission, ledger::Error> {
    if let Some(counting) = attempt(&submission.attempt).and_then(Attempt::counting_stations) {
        let (refusal, most) = tokio::try_join!(ledger.refusal(fit, submission.demand), most_seconds)?;
        if is_too_dear(&submission.demand, most) || refusal.is_some() {
            (submission.attempt, submission.demand) = price(counting, rows, machine);
        }
    }
    // What the usual attempts would be refused for is refused now, since they follow unless variances are found.
    let is_map_only = decode::<Asked>(&submission.request).is_ok_and(|it| it.request.map_only);
    if is_map_only
        && submission.nodes.is_none()
        && let Some(seeking) = attempt(&submission.attempt).and_then(|it| it.seeking_variances(rows))
        && !is_far_quicker_on_its_share((ledger, machine), &submission, rows).await?
    {
        let (seeking, demand) = price(seeking, rows, machine);
        let refusals = tokio::try_join!(ledger.refusal(fit, submission.demand), ledger.refusal(fit, demand))?;
        if let (None, None) = refusals {
            (submission.attempt, submission.demand) =
                (seeking, Demand { work: submission.demand.work, ..demand });
        }
    }
    if is_search {
        submission.attempt = for_a_search(&submission.attempt);
    }
    Ok(submission)
}

/// Whether a map's usual attempt, on its share of the cluster, would end sooner than one from kept variances does on one node.
async fn is_far_quicker_on_its_share(
    (ledger, machine): (&Ledger, Machine),
    usual: &Submission,
    rows: usize,
) -> Result<bool, ledger::Error> {
    /// The usual attempt is up to this many times the work.
    const DEARER: f64 = 8.0;
    let status =
        ledger.status(&ledger::Caller { owner: String::new(), role: ledger::Role::Operator }).await?;
    let fits = std::collections::BTreeSet::from_iter(status.runs.iter().map(|run| run.fit));
    let share = status.members.len() / (1 + fits.len());
    Ok(attempt(&usual.attempt).is_some_and(|attempt| {
        let forecast = Forecast::new(rows, &attempt, machine);
        forecast.seconds(1) > DEARER * forecast.seconds(share.min(usual.demand.useful_nodes).max(1))
    }))
}

/// An attempt whose stations have just been counted is new work, but admission takes it for work that it has accepted,
/// which may have the spare. So it is asked beforehand.
pub async fn refusal_for_the_spare(
    (ledger, machine): (&Ledger, Machine),
    run: &ledger::Run,
    counted: &Attempt,
) -> Option<api::Error> {
    let n = run.dataset.n;
    let demand = demand(counted, n, &Forecast::new(n, counted, machine));
    let failure = ledger.refusal(run.fit, demand).await.ok()??;
    matches!(failure, ledger::Failure::TooLargeForALoss { .. }).then(|| (&failure).into())
}

/// A submission's `attempt` for a search, which [may borrow](Attempt::borrowing_gradient) its gradient.
fn for_a_search(record: &[u8]) -> Bytes {
    Envelope::enclose(attempt(record).expect("this build has just stored it").borrowing_gradient())
}

fn digest(columns: &api::NewSites) -> String {
    let mut hasher = std::io::BufWriter::new(blake3::Hasher::new());
    serde_json::to_writer(&mut hasher, columns).expect("the keys of records are strings");
    hasher.into_inner().expect("hashing cannot fail").finalize().to_string()
}

fn is_too_long(columns: &Columns) -> bool {
    columns.0.values().map(Vec::len).sum::<usize>() > MOST_LISTED_NUMBERS
}

/// What a request wants to know of each prediction, if it `predicts` at all.
fn summaries(request: &NewEvaluation, model: &Model, predicts: bool) -> Result<Summaries, api::Error> {
    let &NewEvaluation { interval, level, limit, .. } = request;
    let is_left_out = request.leave_one_out || request.leave_sites_out;
    let refusal = match level {
        _ if !predicts && (interval.is_some() || limit.is_some()) => {
            Some("`interval` and `limit` need a prediction; give `predict`, `predict_at` or `leave_one_out`")
        }
        _ if is_left_out && interval == Some(api::IntervalOf::Field) => {
            Some("`leave_one_out` predicts measurements, so its `interval` must be `measurement`")
        }
        _ if !is_left_out && model.kinds() > 1 && interval == Some(api::IntervalOf::Measurement) => {
            Some("with several nuggets a new measurement has no one interval; ask for that of the `field`")
        }
        _ if request.screen.is_some() && !request.leave_one_out => {
            Some("`screen` needs `leave_one_out`, and so no folds")
        }
        _ if request.screen.is_some()
            && !matches!(request.gradient, None | Some(api::GradientBy::All(false))) =>
        {
            Some("`screen` changes the values, so it has no `gradient`; ask for that apart")
        }
        _ if request.screen.is_some_and(|limit| limit < 2.0) => {
            Some("`screen` is in standard errors, and must be at least 2")
        }
        Some(_) if interval.is_none() => Some("`level` is that of an `interval`; give one, or drop it"),
        Some(level) if !(0.0 < level && level < 1.0) => Some("`level` must lie between 0 and 1, like 0.95"),
        _ => None,
    };
    let interval = |of| CentralInterval {
        half_width: chi_squared::quantile(level.unwrap_or(DEFAULT_LEVEL)).sqrt(),
        noise: if of == api::IntervalOf::Measurement && !is_left_out { model.nugget() } else { 0.0 },
    };
    refusal.map_or_else(
        || Ok(Summaries { interval: request.interval.map(interval), limit }),
        |why| Err(api::invalid(why)),
    )
}

/// Checks a request that has `regions`, and chooses how many draws it makes.
fn draws_for_regions(request: &NewEvaluation, new_sites: Option<usize>) -> Result<usize, api::Error> {
    let percentile = request.regions.as_ref().and_then(|regions| regions.percentile);
    Err(api::invalid(match new_sites {
        None => "`regions` needs new sites, in `predict` or `predict_at`",
        _ if request.interval.is_some() => "regions get standard errors, and no `interval`; drop that",
        _ if request.draws.is_some_and(|count| count < 2) => "`regions` needs at least 2 draws",
        _ if percentile.is_some_and(|it| !(0.0..=100.0).contains(&it)) => {
            "`percentile` must be from 0 to 100"
        }
        Some(sites) => {
            return Ok(request.draws.unwrap_or(Regions::draws_at(sites)));
        }
    }))
}

fn check_draws(Draws { count, .. }: Draws, new_sites: Option<usize>) -> Result<(), api::Error> {
    match new_sites.map(|sites| (sites, MOST_DRAWS.min(Regions::MOST_DRAWN / sites))) {
        None if count > 0 => Err(api::invalid("`draws` needs new sites, in `predict` or `predict_at`")),
        Some((sites, most)) if count > most => Err(api::invalid(format!(
            "one evaluation makes at most {most} draws at {sites} sites; ask for fewer, and again with another seed"
        ))),
        _ => Ok(()),
    }
}

/// Drops the columns that can be of no use. What is missing shows when the dataset is read.
fn check_new_sites(
    columns: api::NewSites,
    mean: &covariance::Mean,
    marks: &Marks,
    regions: Option<&Regions>,
) -> Result<Arc<Columns>, api::Error> {
    let is_used = |name: &String| {
        ["x", "y", "z", "lon", "lat", TIME].contains(&&**name)
            || marks
                .replicate
                .iter()
                .chain(&marks.effects)
                .chain(&marks.nugget_by)
                .any(|labels| labels == name)
            || mean.covariates.contains(name)
            || regions.is_some_and(|it| it.columns().any(|column| column == name))
    };
    let mut columns = Columns(columns);
    columns.0.retain(|name, _| is_used(name));
    let checked = regions.map_or(Ok(()), |regions| columns.check_long_labels(&regions.column, None));
    checked.map_err(|error| api::invalid(format!("in `predict`: {error}")))?;
    if (1..=MAX_NEW_SITES).contains(&columns.rows()) {
        return Ok(Arc::new(columns));
    }
    let message = format!(
        "`predict` must have the coordinates of 1 to {MAX_NEW_SITES} sites; upload more as a dataset, for `predict_at`"
    );
    Err(api::invalid(message))
}

/// What admission is told of an attempt on `n` sites.
pub fn demand(attempt: &Attempt, n: usize, forecast: &Forecast) -> Demand {
    let likelihood::Demand { bytes, bytes_per_node, spared_alone, useful_nodes, takes_shares } =
        forecast.demand();
    let alone = forecast.seconds(1);
    let mut widths = std::iter::successors(Some(useful_nodes), |&nodes| (nodes > 1).then(|| nodes * 7 / 8));
    let efficient_nodes =
        widths.find(|&nodes| forecast.seconds(nodes) * nodes as f64 * LEAST_EFFICIENCY <= alone);
    let work = (alone * 1e3) as u64 + sizes::milliseconds_for_mean(n, attempt.request());
    let [spread, on_each] = sizes::inputs(n, attempt);
    let on_each = on_each + attempt.bytes_of_predictors(n);
    let (bytes, bytes_per_node) = (bytes + spread, bytes_per_node + on_each);
    Demand {
        bytes,
        bytes_per_node,
        spared_alone,
        useful_nodes,
        efficient_nodes,
        work,
        takes_shares,
        is_raised: false,
        awaits: attempt.awaits(),
    }
}

pub fn price(mut attempt: Attempt, n: usize, machine: Machine) -> (Bytes, Demand) {
    let demand = demand(&attempt, n, &Forecast::new(n, &attempt, machine));
    if let Some(columns) = attempt.request().predict.as_ref().filter(|columns| is_too_long(columns)) {
        let first = columns.0.iter().take(1).map(|(name, column)| (name.clone(), column.clone())).collect();
        attempt = attempt.with_new_sites(Arc::new(Columns(first)));
    }
    (Envelope::enclose(attempt), demand)
}

/// A retry that asks for no more memory than the `present` members have, if that is still more than it had `before`.
/// Failing that, it asks for what `all` have, and so waits for the absent ones.
pub fn within(
    next: Attempt,
    before: &Attempt,
    n: usize,
    machine: Machine,
    [present, all]: &[Vec<u64>; 2],
    (survivors, was_repaired): (usize, bool),
) -> Result<Attempt, api::Error> {
    let fits = |attempt: &Attempt, memories: &[u64]| {
        ledger::could_hold(memories, &demand(attempt, n, &Forecast::new(n, attempt, machine)))
    };
    let next = next.within(before, |it| fits(it, present)).within(before, |it| fits(it, all));
    if fits(&next, all) {
        return Ok(next);
    }
    // A gang that lacked a member has not shown that the cluster is too small. So the evaluation asks for all that a
    // wider gang could give it, and admission has it wait for the members that are away.
    let mut as_many = all.clone();
    as_many.sort_unstable_by(|a, b| b.cmp(a));
    as_many.truncate(survivors);
    if let Some(utmost) = next.clone().at_the_utmost(before, |it| fits(it, all))
        && (was_repaired || !fits(&utmost, &as_many))
    {
        return Ok(utmost);
    } else if was_repaired {
        let message = "it ran out of memory again and again after losing a node; mend that node or add one, and submit it again";
        return Err(api::Error::new(api::Code::Unavailable, message));
    }
    Ok(next)
}

fn is_too_dear(demand: &Demand, most_seconds: Option<u64>) -> bool {
    most_seconds.is_some_and(|most| demand.work.div_ceil(1000) > most)
}

/// Whether members with these `memories` could hold the `next` attempt of a run, within its owner's quota of seconds.
pub fn is_affordable(next: &Attempt, run: &ledger::Run, machine: Machine, memories: &[u64]) -> bool {
    let demand = demand(next, run.dataset.n, &Forecast::new(run.dataset.n, next, machine));
    ledger::could_hold(memories, &demand) && !is_too_dear(&demand, run.most_seconds)
}

pub fn again(attempt: Attempt, n: usize, machine: Machine) -> ledger::Verdict {
    let (attempt, demand) = price(attempt, n, machine);
    ledger::Verdict::Again { attempt, demand }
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
    ledger::Verdict::Refused { code: error.code.to_string(), message: error.message.clone() }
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

#[cfg(test)]
mod tests {
    use covariance::simulate::Case;

    use super::*;
    use crate::{Budget, USUAL_NETWORK_RATE, parse_size};

    /// A node takes seven eighths of its machine's memory, and a machine of 4 GiB reports about 3.8.
    #[test]
    fn twelve_fits_of_800_000_sites_start_together_on_512_small_machines_and_one_on_42() {
        let (sites, network) = (800_000, parse_size(USUAL_NETWORK_RATE).unwrap() as f64);
        let memory = Budget::new((3_800 << 20) / 8 * 7, None).unwrap().for_runs(1);
        let mean = covariance::Mean { intercept: true, covariates: Vec::new() };
        let request = Request { gradient: vec![0, 1, 2, 3], mean, ..Request::at(Case::Medium.model()) };
        let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network };
        let (_, demand) = price(Attempt::first(request, sites), sites, machine);

        let widths = ledger::rehearse(512, 1, memory, &[demand; 12]);
        assert!(widths.iter().all(|&width| width >= 42) && widths.iter().sum::<usize>() <= 512, "{widths:?}");
        assert_eq!(ledger::rehearse(42, 1, memory, &[demand]), [42]);
        assert!(ledger::accepts(&[memory; 28], &demand) && ledger::accepts(&[memory; 27], &demand));
    }

    #[test]
    fn a_retry_that_no_gang_could_hold_is_not_refused_for_good_if_a_member_was_missing() {
        let machine = Machine { threads: 1, flops: Machine::USUAL_FLOPS, network: 1e9 };
        let attempt = Attempt::first(Request::at(Case::Medium.model()), 50_000);
        let retry = |all: u64, was_repaired| {
            within(attempt.clone(), &attempt, 50_000, machine, &[vec![1], vec![1, all]], (1, was_repaired))
        };
        assert!(retry(1, false).is_ok() && retry(1 << 40, true).is_ok());
        assert!(retry(1, true).is_err_and(|error| error.retryable));
    }

    #[test]
    fn what_outgrows_the_survivors_waits_for_the_missing_member_however_little_that_adds() {
        let (n, machine) = (2_000_000, Machine { threads: 1, flops: Machine::USUAL_FLOPS, network: 1e9 });
        for members in [11, 40, 300] {
            let memories @ [present, all] = &[vec![8 << 30; members - 1], vec![8 << 30; members]];
            let fits =
                |it: &Attempt, memories| ledger::could_hold(memories, &price(it.clone(), n, machine).1);
            let after_shortage = |before: Attempt, gang| {
                let mut next = serde_json::to_value(&before).unwrap();
                next["memory_factor"] = (2.0 * next["memory_factor"].as_f64().unwrap()).into();
                within(serde_json::from_value(next).unwrap(), &before, n, machine, memories, gang).unwrap()
            };
            let mut attempt = Attempt::first(Request::at(Case::Medium.model()), n);
            while fits(&attempt, present) {
                attempt = after_shortage(attempt, (members - 1, false));
            }
            assert!(fits(&attempt, all), "it waits for all {members}");
            attempt = after_shortage(attempt, (members - 1, true));
            assert!(fits(&attempt, all), "and again if that gang loses one");
            assert!(!fits(&after_shortage(attempt, (members, false)), all));
        }
    }
}
