//! `cholla fit`: has the cluster search for the maximum, and watches it do so.

use std::path::PathBuf;

use super::evaluation::MethodOptions;
use super::invalid;
use super::model::{self, CovarianceOption, MeanOptions, settings};
use super::output::{self, Failure, Output, count};
use super::session::{ClusterOptions, Interrupts, Session};
use crate::api::{self, Code, Error, Fit, FitState};
use crate::client::Client;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// CSV, plain or gzipped, with columns x,y[,z],value or lon,lat,value
    data: PathBuf,

    #[command(flatten)]
    covariance: CovarianceOption,

    /// Hold parameters fixed, as in smoothness=0.5,nugget=0
    #[arg(long, value_name = "NAME=VALUE,...", value_delimiter = ',')]
    fix: Vec<String>,

    /// Start the search here [default: guessed from the data]
    #[arg(long, value_name = "NAME=VALUE,...", value_delimiter = ',')]
    start: Vec<String>,

    /// Give up after this many evaluations [default: 150]
    #[arg(long, value_name = "N")]
    max_evaluations: Option<u32>,

    #[command(flatten)]
    how: MethodOptions,

    /// Skip the dozen evaluations that give standard errors of the covariance parameters
    #[arg(long)]
    no_standard_errors: bool,

    /// Print the fit's id and leave it running on the server
    #[arg(long, conflicts_with = "nodes")]
    detach: bool,

    #[command(flatten)]
    mean: MeanOptions,

    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let optimize = api::Optimize {
        covariance: options.covariance.covariance,
        start: settings(&options.start)?,
        fixed: settings(&options.fix)?,
        max_evaluations: options.max_evaluations,
        precision: options.how.precision,
        method: options.how.method,
        tile: options.how.tile,
        mean: options.mean.mean(),
        standard_errors: !options.no_standard_errors,
    };
    // A mistyped name should not wait for a cluster to start.
    let named = optimize.start.iter().chain(optimize.fixed.iter());
    api::model_named(optimize.covariance.as_deref())?.with_some(named).map_err(invalid)?;
    // The fit would say this too, but only at its end. What is wrong with a file, the session will say.
    let dataset = std::fs::metadata(&options.data).ok().filter(|file| file.is_file());
    let dataset = dataset.and_then(|_| geometry::Dataset::from_csv(&std::fs::read(&options.data).ok()?).ok());
    if let Some(warning) = dataset.and_then(|dataset| crate::optimizer::unbounded(&dataset, &optimize)) {
        output::note(format_args!("warning: {warning}"));
    }
    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &options.data)).await?;
    if options.detach && !session.is_remote() {
        return Err(invalid("--detach needs a cluster that stays up; pass --server URL").into());
    }
    let fit = session.open_fit(&mut interrupts, Some(optimize)).await?;
    if options.detach {
        output.result(&fit, |fit| fit.id.clone());
        return Ok(());
    }
    let id = &fit.id;
    output::note(format_args!("Fitting {}", count(session.dataset.n, "site")));
    if session.is_remote() {
        output::note(format_args!("The fit goes on without you: `cholla fits follow {id}` returns to it"));
    }
    match session.attend(&mut interrupts, async |client| follow(client, id).await).await {
        Ok(fit) => conclude(&fit, output),
        Err(error) if session.is_remote() => Err(Failure::of(&fit, error)),
        Err(error) => Err(error.into()),
    }
}

/// Shows each clear improvement until the search is over.
pub async fn follow(client: &mut Client, id: &str) -> Result<Fit, Error> {
    let spinner = output::spinner("waiting for the first evaluation");
    let (mut ended, mut shown) = (0, f64::NEG_INFINITY);
    loop {
        let fit = client.await_fit(id, ended).await?;
        match fit.state {
            FitState::Running => {}
            FitState::Open if fit.ended < fit.evaluations => {}
            _ => return Ok(fit),
        }
        ended = fit.ended;
        if let (Some(loglik), Some(parameters)) = (fit.loglik, &fit.parameters) {
            spinner.set_message(format!("{}, best {loglik:.3}", count(ended, "evaluation")));
            if loglik > shown + 0.01 {
                let point = output::point(parameters);
                spinner.suspend(|| output::note(format_args!("{ended:>4}  loglik {loglik:.3}  {point}")));
                shown = loglik;
            }
        }
    }
}

/// Prints the estimates of a fit that is over, or says why it has none.
pub fn conclude(fit: &Fit, output: Output) -> Result<(), Failure> {
    let (parameters, loglik) = match (fit.state, &fit.parameters, fit.loglik) {
        (FitState::Done | FitState::Open, Some(parameters), Some(loglik)) => (parameters, loglik),
        (FitState::Cancelled, ..) => {
            return Err(Failure::of(fit, Error::new(Code::Cancelled, "the fit was cancelled")));
        }
        _ => {
            let empty = || Error::new(Code::NotFound, "the fit has no saved evaluation");
            return Err(Failure::of(fit, fit.error.clone().unwrap_or_else(empty)));
        }
    };
    output.result(fit, |fit| {
        let api::Inference { mean, coefficients, uncertainty, aic, .. } = &fit.inference;
        let mut rows: Vec<_> = coefficients.iter().flat_map(model::rows).collect();
        rows.extend(parameters.iter().map(|(name, value)| model::row(name, value, uncertainty.as_ref())));
        let kind = if mean.as_ref().is_some_and(|mean| mean.reml) { " (REML)" } else { "" };
        rows.push([format!("  log-likelihood{kind}"), format!("{loglik:.4}"), String::new()]);
        rows.extend(aic.map(|aic| ["  AIC".into(), format!("{aic:.2}"), String::new()]));
        let verdict = match fit.converged {
            Some(true) => "Converged after",
            Some(false) => "Not converged after",
            None => "The best of",
        };
        let estimates = output::table(rows);
        format!("{verdict} {}:\n\n{estimates}", count(fit.evaluations, "evaluation"))
    });
    for warning in &fit.warnings {
        output::note(format_args!("warning: {warning}"));
    }
    Ok(())
}
