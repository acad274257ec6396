//! `cholla predict`: kriging, as one evaluation for every few thousand new sites.

mod map;
mod places;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use covariance::Dataset;
use likelihood::MAX_NEW_SITES;
use serde::Serialize;

use self::places::Places;
use super::loglik::{FAREWELL, RESUBMISSIONS};
use super::model::{MeanOptions, ParameterOptions};
use super::output::{self, Failure, Output, count, figure};
use super::session::{Interrupts, Place, Session};
use super::{cannot, invalid};
use crate::api::{self, Code, Error, Mean, NewEvaluation, Parameters, Prediction};
use crate::client::Client;

/// Evaluations that are submitted and not yet collected.
const IN_FLIGHT: usize = 8;

#[derive(clap::Args)]
#[group(skip)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// The measurements, as for `cholla fit`
    data: PathBuf,

    /// Take the parameters and the mean from what `cholla fit --json` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ParameterOptions::FLAGS)]
    #[arg(required_unless_present_all = ParameterOptions::FLAGS)]
    fit: Option<PathBuf>,

    #[command(flatten)]
    parameters: ParameterOptions,

    #[command(flatten)]
    places: places::Options,

    /// Write the coordinates, mean and variance here [default: standard output, without --map or --json]
    #[arg(long, short, alias = "output", value_name = "FILE")]
    out: Option<PathBuf>,

    /// Draw the mean and its standard error as a PNG image
    #[arg(long, value_name = "FILE")]
    map: Option<PathBuf>,

    /// The arithmetic; double gives tighter bounds on the variances
    #[arg(long, value_enum, default_value_t)]
    precision: api::Precision,

    #[command(flatten)]
    mean: MeanOptions,

    #[command(flatten)]
    place: Place,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Summary {
    parameters: Parameters,
    sites: usize,
    mean_error_bound: f64,
    variance_error_bound: f64,
    /// Unless it went to a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    prediction: Option<Prediction>,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let (parameters, mean) = options.model()?;
    let dataset = Dataset::from_csv(&read(&options.data)?).map_err(invalid)?;
    let places = Places::new(&options.places, &dataset, &Mean::model(mean.as_ref()).covariates)?;
    if options.map.is_some() && places.axes.len() > 2 {
        return Err(invalid("a map needs sites in a plane or on the sphere; drop --map").into());
    }
    // A path that cannot be written should not wait for the computation to show it.
    for path in options.out.iter().chain(&options.map) {
        File::options().create(true).append(true).open(path).map_err(unwritable(path))?;
    }

    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.place, &options.data)).await?;
    let new = api::NewFit { dataset: session.dataset.id.clone(), optimize: None };
    let fit = session.attend(&mut interrupts, async |client| client.open_fit(&new).await).await?.id;
    let request = NewEvaluation::new(parameters, mean, options.precision);
    let outcome =
        session.attend(&mut interrupts, async |client| krige(client, &fit, &request, &places).await).await;
    if session.is_remote() && outcome.is_err() {
        let _ = tokio::time::timeout(FAREWELL, session.client.cancel_fit(&fit)).await;
    }
    Ok(options.present(parameters, &places, outcome?, output)?)
}

impl Options {
    fn model(&self) -> Result<(Parameters, Option<Mean>), Error> {
        let Some(path) = &self.fit else {
            let given = self.parameters.all().ok_or_else(|| invalid("give all four parameters, or --fit"))?;
            given.validate().map_err(invalid)?;
            let covariance::Parameters { variance, range, smoothness, nugget } = given;
            return Ok((Parameters { variance, range, smoothness, nugget }, self.mean.mean()));
        };
        if self.mean.any() {
            return Err(invalid("the fit says what the mean is; drop the flags for the mean, or --fit"));
        }
        match serde_json::from_slice(&read(path)?) {
            Ok(api::Fit { state: api::FitState::Done, parameters: Some(parameters), inference, .. }) => {
                Ok((parameters, inference.mean))
            }
            _ => Err(invalid(format!(
                "{} is not a finished fit; save what `cholla fit --json` prints",
                path.display()
            ))),
        }
    }

    fn present(
        &self,
        parameters: Parameters,
        places: &Places,
        all: Prediction,
        output: Output,
    ) -> Result<(), Error> {
        if let Some(path) = &self.out {
            File::create(path).and_then(|file| write_csv(file, places, &all)).map_err(unwritable(path))?;
        }
        if let Some(path) = &self.map {
            File::create(path).and_then(|file| map::draw(file, places, &all)).map_err(unwritable(path))?;
        }
        let Prediction { mean_error_bound, variance_error_bound, .. } = all;
        let (sites, (low, high)) = (all.mean.len(), places::extent(&all.mean));
        let text = format!(
            "Predicted at {}: means from {} to {}\n\
             Errors of computation are at most {mean_error_bound:.1e} in a mean and {variance_error_bound:.1e} in a variance",
            count(sites as u64, "site"),
            figure(low),
            figure(high)
        );
        if let (Output::Text, None, None) = (output, &self.out, &self.map) {
            output::note(text);
            return write_csv(std::io::stdout(), places, &all).map_err(cannot("write the predictions"));
        }
        let prediction = self.out.is_none().then_some(all);
        output.result(
            &Summary { parameters, sites, mean_error_bound, variance_error_bound, prediction },
            |_| text,
        );
        Ok(())
    }
}

/// Submits the places in chunks, several at a time, and joins the answers in order.
async fn krige(
    client: &mut Client,
    fit: &str,
    request: &NewEvaluation,
    places: &Places,
) -> Result<Prediction, Error> {
    let chunks = places.columns.rows().div_ceil(MAX_NEW_SITES);
    let chunk = |index| NewEvaluation { predict: Some(places.chunk(index)), ..request.clone() };
    let (bar, mut all, mut submitted) = (output::bar(), Prediction::default(), VecDeque::new());
    for index in 0..chunks {
        for ahead in index + submitted.len()..chunks.min(index + IN_FLIGHT) {
            submitted.push_back(client.submit(fit, &chunk(ahead)).await?.seq);
        }
        let (mut seq, mut resubmissions) = (submitted.pop_front().expect("just submitted"), 0);
        let part = loop {
            let evaluation = client.await_evaluation(fit, seq).await?;
            bar.set_position(
                (1000.0 * (index as f64 + evaluation.progress.unwrap_or(0.0))) as u64 / chunks as u64,
            );
            match (evaluation.prediction, evaluation.error) {
                (Some(part), _) => break part,
                (_, Some(error)) if error.retryable && resubmissions < RESUBMISSIONS => {
                    bar.suspend(|| output::note(format_args!("{error}; submitting it again")));
                    (seq, resubmissions) = (client.submit(fit, &chunk(index)).await?.seq, resubmissions + 1);
                }
                (_, Some(error)) => return Err(error),
                _ if evaluation.state.is_final() => {
                    return Err(Error::new(
                        Code::Internal,
                        "the cluster gave no prediction; upgrade its nodes",
                    ));
                }
                _ => bar.set_message(evaluation.waiting_for.unwrap_or_default()),
            }
        };
        all.mean.extend(part.mean);
        all.variance.extend(part.variance);
        all.mean_error_bound = all.mean_error_bound.max(part.mean_error_bound);
        all.variance_error_bound = all.variance_error_bound.max(part.variance_error_bound);
    }
    Ok(all)
}

fn write_csv(file: impl Write, places: &Places, all: &Prediction) -> std::io::Result<()> {
    let mut file = BufWriter::new(file);
    writeln!(file, "{},mean,variance", places.axes.join(","))?;
    for (site, (mean, variance)) in all.mean.iter().zip(&all.variance).enumerate() {
        for axis in 0..places.axes.len() {
            write!(file, "{:?},", places.coordinates(axis)[site])?;
        }
        writeln!(file, "{mean:?},{variance:?}")?;
    }
    file.flush()
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(cannot(format!("read {}", path.display())))
}

fn unwritable(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    cannot(format!("write {}", path.display()))
}
