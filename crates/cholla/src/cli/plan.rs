//! `cholla plan`: what an evaluation would cost, from the model that sizes gangs.

use std::path::PathBuf;

use api::{Error, Method, NewEvaluation, Precision};
use indicatif::HumanBytes;
use likelihood::{Attempt, Difficulty, Forecast, Machine, Problem};
use node::memory::sizes;
use node::{Budget, parse_size, pricing, requests};
use serde::Serialize;

use super::data::{ColumnOptions, Data, Terms};
use super::given::SavedFit;
use super::invalid;
use super::model::ParameterOptions;
use super::output::{self, Output, count, rough};
use super::progress;

#[derive(clap::Args)]
#[command(allow_negative_numbers = true)]
pub struct Options {
    /// The dataset. With all the parameters, a few of its regressions are tried
    #[arg(required_unless_present = "sites", conflicts_with = "sites")]
    data: Option<PathBuf>,

    /// Its size, instead: the forecast is then for data like the benchmark cases
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    sites: Option<u32>,

    /// Nodes that one evaluation may use
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,

    // Shows what a gang of a set width would cost. Off, since the cluster too takes no more nodes than help.
    // Turn it on to forecast a request that names its `nodes`. Nothing was measured. See journal/runs/scale.md.
    /// Use them all, even if fewer would do as well
    #[arg(long)]
    all: bool,

    /// Workers on each node
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,

    /// Each node's --memory; the default is that of a machine with 4GiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "3.5GiB")]
    memory: u64,

    /// What a node can send in a second, while it receives as much
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = node::USUAL_NETWORK_RATE)]
    network_rate: u64,

    /// Of one worker, in double
    #[arg(long, default_value_t = (Machine::USUAL_FLOPS / 1e9) as u16, value_parser = clap::value_parser!(u16).range(1..))]
    gflops: u16,

    // Counts a gradient's time and memory; it added 65% to the time at 100,000 sites, before the far field.
    // Off, as it is in an evaluation. Turn it on to size a cluster for fits. See journal/decisions/gradient.md.
    /// Forecast an evaluation with its gradient, which is what a fit needs
    #[arg(long)]
    gradient: bool,

    /// The arithmetic
    #[arg(long, value_enum, default_value_t)]
    precision: Precision,

    /// How the matrix is factored [default: multiscale for a large dataset]
    #[arg(long, value_enum)]
    method: Option<Method>,

    /// Take the parameters and the columns from what `cholla fit --json` printed
    #[arg(long, value_name = "FILE", conflicts_with_all = ParameterOptions::FLAGS)]
    fit: Option<PathBuf>,

    #[command(flatten, next_help_heading = "The point")]
    parameters: ParameterOptions,

    #[command(flatten)]
    columns: ColumnOptions,
}

#[derive(Serialize)]
struct Plan {
    sites: usize,
    method: Method,
    nodes: usize,
    seconds: f64,
    bytes_moved: u64,
    bytes_per_node: u64,
    resident_bytes: u64,
    fits_in_memory: bool,
}

pub fn run(options: &Options, output: Output) -> Result<(), Error> {
    let (sites, [first, attempt], difficulty) = attempts(options)?;
    let (flops, network) = (f64::from(options.gflops) * 1e9, options.network_rate as f64);
    let budget = Budget::new(options.memory, None).map_err(invalid)?;
    let machine = Machine { threads: budget.workers(options.threads.into()), flops, network };
    let forecast = Forecast::new(sites, &attempt, machine).at(difficulty);
    let (demand, most) = (pricing::demand(&attempt, sites, &forecast), usize::from(options.nodes));
    let [spread, on_each] = sizes::inputs(sites, &attempt);
    let inputs = |nodes: usize| spread / nodes as u64 + on_each;
    let memory = |nodes: usize| ledger::footprint(&demand, nodes);
    let budget = if most == 1 { budget.alone() } else { budget };
    let capacity = budget.for_runs(machine.threads);
    let least = if options.all { most } else { demand.useful_nodes.min(most) };
    let nodes = (least..most).find(|&nodes| memory(nodes) <= capacity).unwrap_or(most);
    // The cluster accepts it by its size alone, and finds out how hard it is by trying.
    let first = first.clone().priced_as_in_space(sites).unwrap_or(first);
    let (submitted, memories) =
        (pricing::demand(&first, sites, &Forecast::new(sites, &first, machine)), vec![capacity; most]);
    let plan = Plan {
        sites,
        method: attempt.method().into(),
        nodes,
        seconds: forecast.seconds(nodes),
        bytes_moved: forecast.bytes_moved(nodes) as u64,
        bytes_per_node: memory(nodes),
        resident_bytes: forecast.resident_bytes(nodes) as u64 + inputs(nodes) + budget.allowance,
        fits_in_memory: ledger::accepts(&memories, &submitted) && ledger::could_hold(&memories, &demand),
    };
    output.result(&plan, |plan| {
        let too_much = match plan.fits_in_memory {
            true => "",
            false if plan.bytes_per_node <= capacity => {
                ", which leaves too little to spare for a loss: add nodes"
            }
            false => ", which is too much: add nodes",
        };
        let rows = [
            ["method".into(), format!("{:?}", plan.method).to_lowercase()],
            ["gang".into(), count(plan.nodes as u64, "node")],
            ["time".into(), format!("{} s", rough(plan.seconds))],
            ["bytes moved".into(), HumanBytes(plan.bytes_moved).to_string()],
            ["memory a node".into(), format!("{} set aside{too_much}", HumanBytes(plan.bytes_per_node))],
            ["at its peak".into(), format!("{} resident", HumanBytes(plan.resident_bytes))],
        ];
        format!(
            "A forecast for one evaluation{} on {}:\n\n{}{}",
            if options.gradient { " with its gradient" } else { "" },
            count(sites as u64, "site"),
            output::table(rows),
            if options.gradient {
                ""
            } else {
                "\n\nA fit also needs the gradient: add --gradient to plan for that."
            }
        )
    })?;
    Ok(())
}

/// The number of sites, the first attempt and the one that is likely to answer, and how hard that is.
fn attempts(options: &Options) -> Result<(usize, [Attempt; 2], Difficulty), Error> {
    let SavedFit { model, columns, terms, mean, meaning, .. } = match &options.fit {
        Some(path) => SavedFit::read(path)?,
        None => SavedFit {
            model: options.parameters.or(covariance::simulate::Case::Medium.model())?,
            columns: ColumnOptions::default(),
            terms: Terms::default(),
            mean: None,
            meaning: Default::default(),
            is_foreign: false,
            obstacle: None,
        },
    };
    let columns = options.columns.or(columns).centred_as(&meaning);
    let terms = Terms { fit: options.fit.as_ref().map(|_| meaning), ..terms };
    let read = |path| Data::read(path, &columns, &terms, &model);
    let data = options.data.as_deref().map(read).transpose()?;
    let model = match &data {
        Some(data) => data.with_scale(model.with_scale(&data.marks.scale).map_err(invalid)?)?,
        None => model,
    };
    let marks = data.as_ref().map_or_else(|| columns.marks(), |data| data.marks.clone());
    let request = NewEvaluation {
        effects: data.as_ref().and_then(Data::effects),
        gradient: options.gradient.then_some(api::GradientBy::All(true)),
        ..NewEvaluation::new(&model, marks, mean, options.precision)
    };
    let dataset = data.map(|data| data.dataset);
    let sites = dataset.as_ref().map_or(options.sites.unwrap_or(1) as usize, |dataset| dataset.len());
    let repeats = dataset.as_ref().map_or(0, |it| sites.saturating_sub(it.sites().estimate_distinct()));
    let census = geometry::Census { rows: sites, repeats, checks_labels: true };
    let by = |method| {
        requests::first_attempt(&NewEvaluation { method, ..request.clone() }, None, census, None)
            .map(|it| it.0)
    };
    let is_for_a_point = options.parameters.any() || options.fit.is_some() && dataset.is_some();
    if options.parameters.any() && (dataset.is_none() || options.parameters.all().is_err()) {
        return Err(invalid("to plan for a point, give the dataset and all the parameters"));
    }
    let first = by(options.method)?;
    let Some(problem) = dataset.map(Problem::new) else {
        if first.only_counts() {
            return Err(invalid(
                "this model's cost goes by its stations or its groups; give the dataset, not --sites",
            ));
        }
        return Ok((sites, [first.clone(), first], Difficulty::USUAL));
    };
    // The cluster counts the stations before it refuses anything for the number of its rows.
    let counted = |attempt: Attempt| {
        let attempt = attempt.clone().counting_stations().unwrap_or(attempt);
        attempt.counted(&problem).map(|it| it.unwrap_or(attempt)).map_err(invalid)
    };
    let first = counted(first)?;
    if !is_for_a_point {
        return Ok((sites, [first.clone(), first], Difficulty::USUAL));
    }
    let _spinner = progress::spinner("trying a few regressions");
    Ok(match first.difficulty(&problem).map_err(invalid)? {
        Some(difficulty) => (sites, [first.clone(), first], difficulty),
        None if Method::from(first.method()) != Method::Multiscale => {
            (sites, [first.clone(), first], Difficulty::USUAL)
        }
        None => (sites, [first, counted(by(Some(Method::Cholesky))?)?], Difficulty::USUAL),
    })
}
