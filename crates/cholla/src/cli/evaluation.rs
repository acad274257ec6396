//! What the commands that evaluate have in common: the flags for how, and the wait for an answer.

use api::client::Client;
use api::{Error, Evaluation, Method, NewEvaluation, Precision, Product};
use indicatif::ProgressBar;

use super::output;
use super::progress;

/// How often an evaluation that lost too many nodes is submitted again.
const RESUBMISSIONS: usize = 3;

#[derive(clap::Args)]
pub struct MethodOptions {
    /// The arithmetic; both keep the 1e-8 promise
    #[arg(long, value_enum, default_value_t)]
    pub precision: Precision,

    /// What to try first [default: multiscale for a large dataset, unless --tile is given]
    #[arg(long, value_enum)]
    pub method: Option<Method>,

    /// How the multiscale method's check multiplies by the covariance matrix [default: the cheaper]
    #[arg(long, value_enum)]
    pub product: Option<Product>,

    /// Sites along a tile's side [default: chosen from the data]
    #[arg(long, value_name = "B")]
    pub tile: Option<usize>,
}

/// An evaluation that a command has submitted, and what it takes to submit it again.
pub struct Pending<'a> {
    fit: &'a str,
    request: NewEvaluation,
    latest: Evaluation,
}

impl<'a> Pending<'a> {
    pub async fn submit(client: &mut Client, fit: &'a str, request: NewEvaluation) -> Result<Self, Error> {
        Ok(Self { latest: client.submit(fit, &request).await?, fit, request })
    }

    /// Waits until it is saved or has failed for good. `overall` turns its own progress into the bar's.
    pub async fn finish(
        self,
        client: &mut Client,
        bar: &ProgressBar,
        overall: impl Fn(f64) -> f64,
    ) -> Result<Evaluation, Error> {
        let (Self { fit, request, mut latest }, mut resubmissions) = (self, 0);
        loop {
            while !latest.state.is_final() {
                progress::advance(bar, overall(latest.progress.unwrap_or(0.0)));
                bar.set_message(progress::remark(&latest));
                latest = client.await_evaluation(fit, latest.seq, latest.stamp).await?;
            }
            match &latest.error {
                Some(error) if error.retryable && resubmissions < RESUBMISSIONS => {
                    bar.suspend(|| output::note(format_args!("{error}; submitting it again")));
                    (latest, resubmissions) = (client.submit(fit, &request).await?, resubmissions + 1);
                }
                _ => return Ok(latest),
            }
        }
    }
}
