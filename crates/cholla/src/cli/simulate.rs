//! `cholla simulate`: datasets drawn from the model.

use std::path::PathBuf;

use api::{Error, Parameters};
use covariance::simulate::{Case, Layout, Simulation, draws_like};
use serde_json::json;

use super::data::{ColumnOptions, Data, Terms};
use super::destination::{Destination, Format};
use super::model::ParameterOptions;
use super::output::{Output, count};
use super::progress;
use super::{cannot, invalid};

#[derive(clap::Args)]
#[command(allow_negative_numbers = true, mut_group("ColumnOptions", |group| group.conflicts_with("sites")))]
pub struct Options {
    /// The benchmark case to start from: medium, strong or cities
    #[arg(long, default_value = "medium")]
    case: Case,

    /// How many sites
    #[arg(long, value_name = "N", required_unless_present = "like")]
    sites: Option<usize>,

    /// Instead: print draws at the sites of this dataset, row for row, as columns draw1, draw2, ...
    #[arg(long, value_name = "DATA", conflicts_with_all = ["sites", "layout", "output"])]
    like: Option<PathBuf>,

    /// How many such draws
    #[arg(long, value_name = "K", default_value_t = 1, conflicts_with = "sites")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    draws: u16,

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

    #[command(flatten)]
    columns: ColumnOptions,
}

pub fn run(options: &Options, output: Output) -> Result<(), Error> {
    if let (None, Output::Json) = (&options.output, output) {
        return Err(invalid(match options.like {
            Some(_) => "--like prints its draws as CSV; drop --json",
            None => "--json takes standard output; give the CSV a place with --output FILE",
        }));
    }
    let destination = Destination::of(&options.output, Format::Csv)?;
    let model = options.parameters.or(options.case.model())?;
    let layout = options.layout.unwrap_or(options.case.layout());
    let (sites, seed) =
        (options.sites.unwrap_or(0), options.seed.unwrap_or_else(|| rand::random::<u32>().into()));
    let spinner = progress::spinner("drawing the field");
    if let Some(path) = &options.like {
        let data = Data::read(path, &options.columns, &Terms::default(), &model)?;
        model
            .with_slopes(data.marks.slopes.len())
            .and_then(|it| it.with_all(Parameters::from(&model).iter()))
            .map_err(invalid)?;
        let model = data.with_scale(model)?;
        if model.local_term().is_some() {
            return Err(invalid(
                "a `local` term is worked out from values, so none can be simulated with it; drop it",
            ));
        }
        let mut draws = draws_like(&data.marked, model, options.draws.into(), seed).map_err(invalid)?;
        draws.iter_mut().flatten().for_each(|draw| *draw = model.to_value(*draw));
        drop(spinner);
        return print_columns(&draws).map_err(cannot("write the draws"));
    }
    if model.has_indicators() && model.effect_variance().is_some() {
        return Err(invalid(
            "random effects need rows that share a level; give a file of such rows with --like",
        ));
    }
    let sample = Simulation { layout, model, sites, seed }.draw().map_err(invalid)?;
    drop(spinner);

    let Some((destination, path)) = destination.zip(options.output.as_ref()) else {
        return sample.write_csv(std::io::stdout().lock()).map_err(cannot("write the data"));
    };
    let file = path.display().to_string();
    destination.write(|file| sample.write_csv(file))?;
    let layout = layout.to_string();
    let record = json!({
        "output": file, "n": sites, "seed": seed, "layout": layout,
        "covariance": model.name(), "parameters": Parameters::from(&model),
    });
    output.result(&record, |_| {
        format!("Wrote {} to {file}: {layout}, {model}, seed {seed}", count(sites as u64, "site"))
    })?;
    Ok(())
}

fn print_columns(draws: &[Vec<f64>]) -> std::io::Result<()> {
    let mut csv = csv::Writer::from_writer(std::io::stdout().lock());
    csv.write_record((1..=draws.len()).map(|draw| format!("draw{draw}")))?;
    for row in 0..draws[0].len() {
        csv.write_record(draws.iter().map(|draw| format!("{:?}", draw[row])))?;
    }
    csv.flush()
}
