//! `cholla loglik`: one evaluation.

use std::path::PathBuf;
use std::time::Duration;

use indicatif::HumanBytes;

use super::model::{self, MeanOptions};
use super::output::{self, Failure, Output, count};
use super::session::{Interrupts, Place, Session};
use super::{cannot, invalid};
use crate::api::{self, Error, Evaluation};
use crate::client::Client;

/// How often an evaluation that lost too many nodes is submitted again.
pub const RESUBMISSIONS: usize = 3;
/// How long an interrupted command may spend withdrawing its evaluation.
pub const FAREWELL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// CSV, plain or gzipped, with columns x,y[,z],value or lon,lat,value
    data: PathBuf,

    /// The variance of the field
    #[arg(long)]
    variance: f64,

    /// The distance that scales the correlation; in km for lon,lat
    #[arg(long)]
    range: f64,

    /// In (0, 10]; 0.5 is the exponential covariance
    #[arg(long)]
    smoothness: f64,

    /// The variance of the measurement error
    #[arg(long)]
    nugget: f64,

    /// The arithmetic; both keep the 1e-8 promise
    #[arg(long, value_enum, default_value_t)]
    precision: api::Precision,

    /// What to try first [default: multiscale for a large dataset, unless --tile is given]
    #[arg(long, value_enum)]
    method: Option<api::Method>,

    /// Sites along a tile's side [default: chosen from the data]
    #[arg(long, value_name = "B")]
    tile: Option<usize>,

    /// How many nodes share the evaluation [default: all of --nodes, or the cluster's choice]
    #[arg(long, value_name = "N")]
    gang: Option<usize>,

    /// Write a timeline of the tasks, for https://ui.perfetto.dev
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,

    #[command(flatten)]
    mean: MeanOptions,

    #[command(flatten)]
    place: Place,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let Options { variance, range, smoothness, nugget, precision, tile, .. } = options;
    covariance::Parameters { variance, range, smoothness, nugget }.validate().map_err(invalid)?;
    let request = api::NewEvaluation {
        parameters: api::Parameters { variance, range, smoothness, nugget },
        precision,
        method: options.method,
        tile,
        nodes: options.gang.or(options.place.nodes.map(usize::from)),
        trace: options.trace.is_some(),
        mean: options.mean.mean().filter(|_| options.mean.any()),
        predict: None,
    };
    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.place, &options.data)).await?;
    let new = api::NewFit { dataset: session.dataset.id.clone(), optimize: None };
    let fit = session.attend(&mut interrupts, async |client| client.open_fit(&new).await).await?.id;

    let outcome = session.attend(&mut interrupts, async |client| {
        let evaluation = evaluate(client, &fit, &request).await?;
        if let (Some(path), None) = (&options.trace, &evaluation.error) {
            let trace = client.trace(&fit, evaluation.seq).await?;
            std::fs::write(path, trace.get()).map_err(cannot(format!("write {}", path.display())))?;
        }
        Ok(evaluation)
    });
    let outcome = outcome.await;
    if session.is_remote() && outcome.as_ref().is_err_and(|error| error.code == api::Code::Cancelled) {
        let _ = tokio::time::timeout(FAREWELL, session.client.cancel_fit(&fit)).await;
    }
    let evaluation = outcome?;
    if let Some(error) = evaluation.error.clone() {
        return Err(Failure::of(&evaluation, error));
    }
    output.result(&evaluation, |evaluation| summary(evaluation, session.dataset.n));
    Ok(())
}

async fn evaluate(client: &mut Client, fit: &str, request: &api::NewEvaluation) -> Result<Evaluation, Error> {
    let bar = output::bar();
    let mut resubmissions = 0;
    loop {
        let mut evaluation = client.submit(fit, request).await?;
        while !evaluation.state.is_final() {
            bar.set_position((1000.0 * evaluation.progress.unwrap_or(0.0)) as u64);
            bar.set_message(evaluation.waiting_for.unwrap_or_default());
            evaluation = client.await_evaluation(fit, evaluation.seq).await?;
        }
        match &evaluation.error {
            Some(error) if error.retryable && resubmissions < RESUBMISSIONS => {
                bar.suspend(|| output::note(format_args!("{error}; submitting it again")));
                resubmissions += 1;
            }
            _ => return Ok(evaluation),
        }
    }
}

fn summary(evaluation: &Evaluation, sites: u64) -> String {
    let [loglik, logdet, quadratic, bound] =
        [evaluation.loglik, evaluation.logdet, evaluation.quadratic, evaluation.error_bound]
            .map(|value| value.unwrap_or(f64::NAN));
    let report = evaluation.report.clone().unwrap_or_default();
    let (updates, moved) = (report.updates, report.bytes_moved);
    let updates = [updates.f64, updates.f32, updates.f16, updates.skipped];
    let [double, single, half, skipped] =
        updates.map(|part| 100.0 * part as f64 / updates.iter().sum::<u64>().max(1) as f64);
    let mut time = format!("{:.2} s on {}", report.seconds, count(report.nodes, "node"));
    time += &format!(", {:.0}% idle", 100.0 * report.idle_fraction);
    if report.attempts > 1 {
        time += &format!(", {}", count(report.attempts, "attempt"));
    }
    if report.nodes_lost > 0 {
        time += &format!(", {} lost", count(report.nodes_lost, "node"));
    }
    let moved = HumanBytes(moved.f64 + moved.f32 + moved.f16 + moved.other);
    let method = match report.method {
        api::Method::Cholesky => format!("tiles of {}", report.tile),
        api::Method::Multiscale => "wavelets, by the multiscale method".into(),
    };
    let rows = [
        ("log-likelihood", format!("{loglik:.6}  (relative error at most {bound:.1e})")),
        ("log-determinant", format!("{logdet:.6}")),
        ("quadratic form", format!("{quadratic:.6}")),
        ("matrix", format!("{} in {method}", count(sites, "site"))),
        ("time", time),
        (
            "updates",
            format!("{double:.0}% double, {single:.0}% single, {half:.0}% half, {skipped:.0}% skipped"),
        ),
        ("bytes", format!("{moved} moved, at most {} in a node's memory", HumanBytes(report.peak_rss_bytes))),
    ];
    let mut text = output::table(rows.map(|(name, value)| [name.into(), value]));
    if let Some(coefficients) = &evaluation.coefficients {
        text += &format!("\n\nThe mean's coefficients:\n\n{}", output::table(model::rows(coefficients)));
    }
    text
}
