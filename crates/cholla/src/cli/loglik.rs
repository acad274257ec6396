//! `cholla loglik`: one evaluation.

use std::path::PathBuf;

use api::Evaluation;
use indicatif::HumanBytes;

use super::destination::{Destination, Format};
use super::evaluation::{MethodOptions, Pending};
use super::given::{Given, GivenOptions};
use super::output::{self, Failure, Output, count};
use super::session::{ClusterOptions, Interrupts, Keeping, Session};
use super::{model, progress};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    #[command(flatten)]
    given: GivenOptions,

    #[command(flatten, next_help_heading = "How to compute")]
    how: MethodOptions,

    // Off by default: see `NewEvaluation::gradient` for its gain and cost, and when to turn it on
    // (journal/decisions/gradient.md).
    /// Also find the gradient and Fisher's information
    #[arg(long)]
    gradient: bool,

    /// How many nodes share the evaluation [default: all of --nodes, or the cluster's choice]
    #[arg(long, value_name = "N")]
    gang: Option<usize>,

    /// Write a timeline of the tasks, for https://ui.perfetto.dev
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,

    #[command(flatten)]
    cluster: ClusterOptions,
}

/// What `--json` prints.
#[derive(serde::Serialize)]
struct Answer {
    #[serde(flatten)]
    evaluation: Evaluation,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let MethodOptions { precision, method, product, tile } = options.how;
    options.given.keep_apart(&[&options.trace], &[])?;
    let timeline = Destination::of(&options.trace, Format::Json)?;
    let Given { data, model, mean, warnings } = options.given.load()?;
    let mean = mean.filter(|_| options.given.has_mean());
    let request = api::NewEvaluation {
        method,
        product,
        tile,
        nodes: options.gang.or(options.cluster.nodes.map(usize::from)),
        effects: data.effects(),
        trace: options.trace.is_some(),
        gradient: options.gradient.then_some(api::GradientBy::All(true)),
        ..api::NewEvaluation::new(&model, data.marks.clone(), mean, precision)
    };
    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data, Keeping::Nothing)).await?;
    let new = api::NewFit { dataset: session.dataset.id.clone(), optimize: None };

    let outcome = session.attend(&mut interrupts, async |client| {
        let fit = client.open_fit(&new).await?.id;
        let pending = Pending::submit(client, &fit, request).await?;
        let evaluation = pending.finish(client, &progress::bar(), |share| share).await?;
        let mut written = Ok(());
        if let (Some(timeline), None) = (&timeline, &evaluation.error) {
            let trace = client.trace(&fit, evaluation.seq).await?;
            written = timeline.write(|file| file.write_all(trace.get().as_bytes()));
        }
        Ok((evaluation, written))
    });
    let outcome = outcome.await;
    session.tidy(&outcome).await;
    let (evaluation, written) = outcome?;
    if let Some(error) = evaluation.error.clone() {
        return Err(Failure::of(&evaluation, data.rows.relocate(error)));
    }
    output.result_after(written, &Answer { evaluation, warnings }, |it| {
        summary(&it.evaluation, session.dataset.n)
    })?;
    Ok(())
}

/// The whole factor shows how many of its updates it saved. The multiscale method has next to none.
fn precisions(&api::Report { method, updates, flops, .. }: &api::Report) -> (&'static str, String) {
    let (name, counts) = match method {
        api::Method::Cholesky => ("updates", &[updates.f64, updates.f32, updates.f16, updates.skipped][..]),
        api::Method::Multiscale | api::Method::Kalman | api::Method::Kronecker => {
            ("flops", &[flops.f64, flops.f32][..])
        }
    };
    let total = counts.iter().sum::<u64>().max(1) as f64;
    let shares = counts.iter().zip(["double", "single", "half", "skipped"]);
    let shares: Vec<_> =
        shares.map(|(&count, kind)| format!("{:.0}% {kind}", 100.0 * count as f64 / total)).collect();
    (name, shares.join(", "))
}

fn summary(evaluation: &Evaluation, sites: u64) -> String {
    let [loglik, logdet, quadratic, bound] =
        [evaluation.loglik, evaluation.logdet, evaluation.quadratic, evaluation.error_bound]
            .map(|value| value.unwrap_or(f64::NAN));
    let report = evaluation.report.clone().unwrap_or_default();
    let mut time = format!("{:.2} s on {}", report.seconds, count(report.nodes, "node"));
    if let Some(api::CoreSeconds { tasks, traffic, idle }) = report.core_seconds {
        let [tasks, traffic, idle] = [tasks, traffic, idle].map(|it| 100.0 * it / (tasks + traffic + idle));
        time += &format!(", {tasks:.0}% tasks, {traffic:.0}% traffic, {idle:.0}% idle");
    }
    if report.attempts > 1 {
        time += &format!(", {}", count(report.attempts, "attempt"));
    }
    report.retries.iter().for_each(|retry| time += &format!(" ({})", retry.message));
    if report.nodes_lost > 0 {
        time += &format!(", {} lost", count(report.nodes_lost, "node"));
    }
    let moved = HumanBytes(report.bytes_moved.total());
    let method = match report.method {
        api::Method::Cholesky => format!("tiles of {}", report.tile),
        api::Method::Multiscale => "wavelets, by the multiscale method".into(),
        api::Method::Kalman => "steps of a Kalman filter".into(),
        api::Method::Kronecker => "modes in time, and windows in space".into(),
    };
    let rows = [
        ("log-likelihood", format!("{loglik:.6}  (relative error at most {bound:.1e})")),
        ("log-determinant", format!("{logdet:.6}")),
        ("quadratic form", format!("{quadratic:.6}")),
    ];
    let jacobian = evaluation.log_jacobian.map(|term| ("log-Jacobian", format!("{term:.6}")));
    let costs = [
        ("matrix", format!("{} in {method}", count(sites, "site"))),
        ("time", time),
        precisions(&report),
        ("bytes", format!("{moved} moved, at most {} in a node's memory", HumanBytes(report.peak_rss_bytes))),
    ];
    let mut text = output::table(
        rows.into_iter().chain(jacobian).chain(costs).map(|(name, value)| [name.into(), value]),
    );
    if let Some(coefficients) = &evaluation.coefficients {
        text += &format!("\n\nThe mean's coefficients:\n\n{}", output::table(model::rows(coefficients)));
    }
    if let api::Derivatives { gradient: Some(gradient), gradient_error_bound, .. } = &evaluation.derivatives {
        let bound =
            gradient_error_bound.map(|bound| format!(", to {bound:.1e} standard errors")).unwrap_or_default();
        let rows = gradient.iter().map(|(name, value)| model::row(name, value, None));
        text += &format!("\n\nThe gradient{bound}:\n\n{}", output::table(rows));
    }
    if let api::Derivatives { information_withheld: Some(why), gradient_error_bound: None, .. } =
        &evaluation.derivatives
    {
        text += &format!("\n\nIt has no bound in standard errors: {why}.");
    }
    text
}
