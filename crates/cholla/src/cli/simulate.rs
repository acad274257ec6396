//! `cholla simulate`: datasets drawn from the model.

use std::fs::File;
use std::path::PathBuf;

use covariance::simulate::{Case, Layout, Simulation};
use serde_json::json;

use super::model::ParameterOptions;
use super::output::{Output, count};
use super::progress;
use super::{cannot, invalid};
use crate::api::{Error, Parameters};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// The benchmark case to start from: medium, strong or cities
    #[arg(long, default_value = "medium")]
    case: Case,

    /// How many sites
    #[arg(long, value_name = "N")]
    sites: usize,

    /// The same seed gives the same file [default: a random one]
    #[arg(long)]
    seed: Option<u64>,

    /// Where to write the CSV [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,

    /// Where the sites lie: uniform, cities, cube or sphere [default: the case's]
    #[arg(long)]
    layout: Option<Layout>,

    #[command(flatten, next_help_heading = "Instead of the case's parameters")]
    parameters: ParameterOptions,
}

pub fn run(options: &Options, output: Output) -> Result<(), Error> {
    if let (None, Output::Json) = (&options.output, output) {
        return Err(invalid("--json takes standard output; give the CSV a place with --output FILE"));
    }
    let model = options.parameters.or(options.case.model())?;
    let layout = options.layout.unwrap_or(options.case.layout());
    let (sites, seed) = (options.sites, options.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let spinner = progress::spinner("drawing the field");
    let sample = Simulation { layout, model, sites, seed }.draw().map_err(invalid)?;
    drop(spinner);

    let Some(path) = &options.output else {
        return sample.write_csv(std::io::stdout().lock()).map_err(cannot("write the data"));
    };
    let file = path.display().to_string();
    File::create(path).and_then(|file| sample.write_csv(file)).map_err(cannot(format!("write {file}")))?;
    let layout = layout.to_string();
    let record = json!({
        "output": file, "n": sites, "seed": seed, "layout": layout,
        "covariance": model.name(), "parameters": Parameters::from(&model),
    });
    output.result(&record, |_| {
        format!("Wrote {} to {file}: {layout}, {model}, seed {seed}", count(sites as u64, "site"))
    });
    Ok(())
}
