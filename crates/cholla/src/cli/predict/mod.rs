//! `cholla predict`: kriging, as one evaluation for every few thousand new sites.

mod map;
mod places;

use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use covariance::Model;
use serde::Serialize;

use self::places::Places;
use super::evaluation::Pending;
use super::given::{Given, GivenOptions};
use super::output::{self, Failure, Output, count, figure};
use super::session::{ClusterOptions, Interrupts, Session};
use super::{cannot, invalid, progress};
use crate::api::{self, Code, Error, NewEvaluation, Parameters, Prediction};
use crate::client::Client;

/// Evaluations that are submitted and not yet collected.
const IN_FLIGHT: usize = 8;

#[derive(clap::Args)]
#[group(skip)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    #[command(flatten)]
    given: GivenOptions,

    #[command(flatten, next_help_heading = "The prediction")]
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
    cluster: ClusterOptions,
}

/// What `--json` prints.
#[derive(Serialize)]
struct Summary {
    #[serde(skip_serializing_if = "Option::is_none")]
    covariance: Option<String>,
    parameters: Parameters,
    sites: usize,
    mean_error_bound: f64,
    variance_error_bound: f64,
    /// Unless it went to a file.
    #[serde(skip_serializing_if = "Option::is_none")]
    prediction: Option<Prediction>,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let Given { data, model, mean } = options.given.load()?;
    let places = Places::new(&options.places, &data)?;
    if options.map.is_some() && places.axes.len() > 2 {
        return Err(invalid("a map needs sites in a plane or on the sphere; drop --map").into());
    }
    // A path that cannot be written should not wait for the computation to show it.
    for path in options.out.iter().chain(&options.map) {
        File::options().create(true).append(true).open(path).map_err(unwritable(path))?;
    }

    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data)).await?;
    let fit = session.open_fit(&mut interrupts, None).await?.id;
    let request = NewEvaluation::new(&model, mean, options.precision);
    let outcome =
        session.attend(&mut interrupts, async |client| krige(client, &fit, &request, &places).await).await;
    if outcome.is_err() {
        session.withdraw(&fit).await;
    }
    Ok(options.present(&model, &places, outcome?, output)?)
}

impl Options {
    fn present(&self, model: &Model, places: &Places, all: Prediction, output: Output) -> Result<(), Error> {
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
        let (covariance, parameters) = (api::covariance_of(model), model.into());
        output.result(
            &Summary { covariance, parameters, sites, mean_error_bound, variance_error_bound, prediction },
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
    let chunks = places.columns.rows().div_ceil(places.chunk_length());
    let chunk = |index| NewEvaluation { predict: Some(places.chunk(index)), ..request.clone() };
    let (bar, mut all, mut submitted) = (progress::bar(), Prediction::default(), VecDeque::new());
    for index in 0..chunks {
        for ahead in index + submitted.len()..chunks.min(index + IN_FLIGHT) {
            submitted.push_back(Pending::submit(client, fit, chunk(ahead)).await?);
        }
        let pending = submitted.pop_front().expect("just submitted");
        let evaluation = pending.finish(client, &bar, |share| (index as f64 + share) / chunks as f64).await?;
        let missing = || Error::new(Code::Internal, "the cluster gave no prediction; upgrade its nodes");
        let part = evaluation.prediction.ok_or_else(|| evaluation.error.unwrap_or_else(missing))?;
        all.mean.extend(part.mean);
        all.variance.extend(part.variance);
        all.mean_error_bound = all.mean_error_bound.max(part.mean_error_bound);
        all.variance_error_bound = all.variance_error_bound.max(part.variance_error_bound);
    }
    Ok(all)
}

fn write_csv(file: impl Write, places: &Places, all: &Prediction) -> std::io::Result<()> {
    let mut file = BufWriter::new(file);
    writeln!(file, "{},mean,variance", places.labels.join(","))?;
    for (site, (mean, variance)) in all.mean.iter().zip(&all.variance).enumerate() {
        for axis in 0..places.axes.len() {
            write!(file, "{:?},", places.coordinates(axis)[site])?;
        }
        writeln!(file, "{mean:?},{variance:?}")?;
    }
    file.flush()
}

fn unwritable(path: &Path) -> impl FnOnce(std::io::Error) -> Error {
    cannot(format!("write {}", path.display()))
}
