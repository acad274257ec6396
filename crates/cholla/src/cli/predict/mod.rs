//! `cholla predict`: kriging at new sites, as one evaluation.

mod map;
mod places;
pub mod request;

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use covariance::Model;
use serde::Serialize;

use self::places::Places;
use super::destination::Destination;
use super::given::{Given, GivenOptions};
use super::output::{self, Failure, Output, count, figure};
use super::session::{ClusterOptions, Interrupts, Session};
use super::{cannot, invalid};
use crate::api::{self, Error, NewEvaluation, Parameters, Prediction};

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

    /// What to try first [default: multiscale for a large dataset]
    #[arg(long, value_enum)]
    method: Option<api::Method>,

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
    let [out, map] =
        [&options.out, &options.map].map(|path| path.as_deref().map(Destination::new).transpose());
    let (out, map) = (out?, map?);

    let mut interrupts = Interrupts::catch()?;
    let mut session = interrupts.guard(Session::open(&options.cluster, &data)).await?;
    let fit = session.open_fit(&mut interrupts, None).await?.id;
    let request = NewEvaluation {
        method: options.method,
        ..NewEvaluation::new(&model, data.marks.clone(), mean, options.precision)
    };
    let krige = async |client: &mut _| {
        let request = request::at(client, &places.columns, request).await?;
        request::predict(client, &fit, request).await
    };
    let outcome = session.attend(&mut interrupts, krige).await;
    if outcome.is_err() {
        session.withdraw(&fit).await;
    }
    let all = outcome?;
    out.map_or(Ok(()), |out| out.write(|file| write_csv(file, &places, &all)))?;
    map.map_or(Ok(()), |map| map.write(|file| map::draw(file, &places, &all)))?;
    Ok(options.present(&model, &places, all, output)?)
}

impl Options {
    fn present(&self, model: &Model, places: &Places, all: Prediction, output: Output) -> Result<(), Error> {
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
