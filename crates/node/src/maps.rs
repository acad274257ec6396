//! Maps are too large for the ledger. So their sites come from a dataset, and their results are stored as one.

use std::fmt::Write;
use std::sync::Arc;
use std::time::Instant;

use geometry::{Census, Columns, Meter};
use ledger::{Caller, DatasetId, Role, Run, Upload};
use likelihood::{Answer, Attempt, CoreSeconds, Prediction, Problem, Request, Reuse, Tally, Verdict};

use super::build::BUILD;
use super::datasets::{Allotment, Copies, Incoming, Lease, Verified};
use super::memory::resident_bytes;
use super::{Node, blocking};

/// Text is added to a file in parts of about this size.
const PART_BYTES: usize = 256 << 10;

/// The coordinates and covariates in the dataset of a run's new sites.
pub(super) async fn new_sites(
    node: &Node,
    (run, allotment): (&Run, &mut Allotment<'_>),
    (problem, request): (&Problem, &Request),
    id: DatasetId,
) -> Result<Arc<Columns>, api::Error> {
    // The analyst's right to read was checked when the evaluation was submitted.
    let reader = Caller { owner: run.analyst.clone(), role: Role::Operator };
    let file = node.datasets.obtain(&node.ledger.dataset(&reader, id).await?, &[]).await?;
    let (source, mut names) = (file.clone(), request.columns_of_new_sites(problem.dataset()));
    let pollutants =
        request.marks.nugget_by.clone().filter(|_| request.model.has(covariance::Extension::Bivariate));
    let optional = request.marks.effects.clone().into_iter().chain(pollutants);
    let regions = request.regions.clone();
    let read = move || {
        let header = geometry::header(&*source)?;
        names.extend(optional.filter(|name| header.contains(name)));
        let columns = Columns::read(&*source, &names)?;
        regions
            .iter()
            .try_for_each(|it| columns.check_long_labels(&it.column, Some(&*source)))
            .map(|()| columns)
    };
    match node.datasets.scan_within(allotment, read).await? {
        Ok(columns) => Ok(Arc::new(columns)),
        Err(error) => {
            let field = if request.predict.is_some() { "predict" } else { "predict_at" };
            Err(node.datasets.blame(&run.analyst, file, api::invalid(format!("in `{field}`: {error}"))).await)
        }
    }
}

/// The verdict on an attempt that [seeks variances](Attempt::seeks_variances). It has no graph: its steps follow one another, so it
/// runs in its owner's turn, as a preparation does.
pub(super) async fn reuse(
    node: &Node,
    (run, allotment): (&Run, &mut Allotment<'_>),
    lease: Lease,
    attempt: Attempt,
) -> Result<Verdict, api::Error> {
    let (analyst, threads) = (run.analyst.clone(), node.machine.threads);
    let (ledger, variances) = (node.ledger.clone(), node.variances.clone());
    let work = move || {
        let (began, meter) = (Instant::now(), Meter::current().unwrap_or_default());
        let reuse = match Reuse::new(&lease.problem, attempt, &[BUILD, &analyst]) {
            Ok(reuse) => reuse,
            Err(verdict) => return *verdict,
        };
        let kept = tokio::runtime::Handle::current().block_on(variances.find(&ledger, reuse.name()));
        let spent = || {
            let worker_seconds = began.elapsed().as_secs_f64() * threads as f64;
            let tasks = meter.read().as_secs_f64().min(worker_seconds);
            Tally {
                worker_seconds,
                busy_seconds: tasks,
                task_seconds: tasks,
                core_seconds: CoreSeconds { tasks, traffic: 0.0, idle: worker_seconds - tasks },
                peak_rss_bytes: resident_bytes(),
                ..Tally::default()
            }
        };
        geometry::with_threads(threads, || reuse.verdict(kept, spent))
    };
    node.datasets.scan_within(allotment, work).await
}

/// Stores new sites that a request lists, but that are too many for the ledger.
pub async fn store_sites<'a>(
    node: &'a Node,
    (caller, key): (&Caller, Option<String>),
    columns: Arc<Columns>,
) -> Result<Copies<'a>, api::Error> {
    for name in columns.0.keys() {
        columns.column(name).map_err(|error| api::invalid(format!("in `predict`: {error}")))?;
    }
    let quoted = columns.0.keys().map(|name| format!("\"{}\"", name.replace('"', "\"\"")));
    let (header, rows) = (Vec::from_iter(quoted).join(","), columns.rows());
    let write = move |row: usize, text: &mut String| {
        columns.0.values().for_each(|column| _ = write!(text, "{:?},", column[row]));
        text.pop();
    };
    let incoming = node.datasets.receive(caller, key).charged_exactly();
    let called_off = incoming.called_off();
    let copied =
        async { node.datasets.copy(table(incoming, header, rows, write).await?, |_| census(rows)).await };
    tokio::select! {
        copied = copied => copied,
        error = called_off => Err(error),
    }
}

/// Stores predictions as a CSV file of the fit's owner. Returns once that is on two disks. The ledger deletes it again
/// unless the evaluation is saved.
///
/// A verdict that is made again has the same bits, and so finds its file already there.
pub(super) async fn store(node: &Node, run: &Run, answer: Arc<Answer>) -> Result<DatasetId, api::Error> {
    let prediction = prediction_of(&answer);
    // The quotas were checked when the evaluation was submitted.
    let (owner, rows) = (Caller { owner: run.analyst.clone(), role: Role::Operator }, prediction.mean.len());
    let (mut header, count) = (String::from("mean,variance"), prediction.draws.len() / rows);
    header.extend(prediction.further.iter().map(|(name, _)| format!(",{name}")));
    header.extend((1..=count).map(|nth| format!(",draw{nth}")));
    let write = move |row: usize, text: &mut String| {
        let prediction = prediction_of(&answer);
        _ = write!(text, "{:?},{:?}", prediction.mean[row], prediction.variance[row]);
        prediction.further.iter().for_each(|(_, column)| _ = write!(text, ",{:?}", column[row]));
        prediction.draws[row * count..][..count].iter().for_each(|draw| _ = write!(text, ",{draw:?}"));
    };
    let incoming = table(node.datasets.receive(&owner, None).prepaid(), header, rows, write).await?;
    let copies = node.datasets.copy(incoming, |_| census(rows)).await?;
    let as_result = |upload| Upload { result_of: Some(run.run), is_prepaid: true, ..upload };
    Ok(copies.record(|upload| node.ledger.record_dataset(&owner, None, as_result(upload))).await?.id)
}

fn prediction_of(answer: &Answer) -> &Prediction {
    answer.prediction.as_ref().expect("only an answer with a map is stored")
}

/// A table of the node's own making needs no check.
async fn census(rows: usize) -> Result<(Census, Option<Verified>), api::Error> {
    Ok((Census { rows, repeats: 0, checks_labels: true }, None))
}

/// Writes a CSV file in parts. `write` adds one row to the text, without its line break.
async fn table(
    mut incoming: Incoming,
    header: String,
    rows: usize,
    write: impl Fn(usize, &mut String) + Send + Sync + 'static,
) -> Result<Incoming, api::Error> {
    let (write, mut text, mut row) = (Arc::new(write), header + "\n", 0);
    while row < rows {
        let write = write.clone();
        let fill = move || {
            while row < rows && text.len() < PART_BYTES {
                write(row, &mut text);
                text.push('\n');
                row += 1;
            }
            (text, row)
        };
        (text, row) = blocking(fill).await;
        incoming.append(std::mem::take(&mut text).into_bytes()).await?;
    }
    Ok(incoming)
}
