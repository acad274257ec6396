//! `cholla plan`: what an evaluation would cost, from the model that sizes gangs.

use std::path::PathBuf;

use indicatif::HumanBytes;
use likelihood::{Attempt, Forecast, Machine, Mode, Request};
use serde::Serialize;

use super::output::{self, Output, count, rough};
use super::{cannot, invalid};
use crate::api::{Error, Method, Precision};
use crate::node::parse_size;

#[derive(clap::Args)]
pub struct Options {
    /// The dataset
    #[arg(required_unless_present = "sites", conflicts_with = "sites")]
    data: Option<PathBuf>,

    /// Its size, instead
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    sites: Option<u32>,

    /// Nodes that one evaluation may use
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,

    /// Use them all, even if fewer would do as well
    #[arg(long)]
    all: bool,

    /// Workers on each node
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,

    /// Each node's memory for evaluations
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = "2.6GiB")]
    memory: u64,

    /// What a node can send in a second, while it receives as much
    #[arg(long, value_name = "SIZE", value_parser = parse_size, default_value = crate::node::USUAL_NETWORK_RATE)]
    network_rate: u64,

    /// Of one worker, in double
    #[arg(long, default_value_t = (Machine::USUAL_FLOPS / 1e9) as u16, value_parser = clap::value_parser!(u16).range(1..))]
    gflops: u16,

    /// The arithmetic
    #[arg(long, value_enum, default_value_t)]
    precision: Precision,

    /// How the matrix is factored [default: multiscale for a large dataset]
    #[arg(long, value_enum)]
    method: Option<Method>,
}

#[derive(Serialize)]
struct Plan {
    sites: usize,
    method: Method,
    nodes: usize,
    seconds: f64,
    bytes_moved: u64,
    bytes_per_node: u64,
    fits_in_memory: bool,
}

pub fn run(options: &Options, output: Output) -> Result<(), Error> {
    let sites = match &options.data {
        Some(path) => {
            let csv = std::fs::read(path).map_err(cannot(format!("read {}", path.display())))?;
            covariance::Dataset::from_csv(&csv).map_err(invalid)?.len()
        }
        None => options.sites.unwrap_or(1) as usize,
    };
    // The model knows only the size: it takes every matrix to be like the benchmark cases.
    let precision = if matches!(options.precision, Precision::Double) { Mode::Double } else { Mode::Mixed };
    let attempt = Attempt::first(
        Request {
            precision,
            method: options.method.map(Into::into),
            ..Request::at(covariance::simulate::Case::Medium.parameters())
        },
        sites,
    );
    let (flops, network) = (f64::from(options.gflops) * 1e9, options.network_rate as f64);
    let forecast =
        Forecast::new(sites, &attempt, Machine { threads: options.threads.into(), flops, network });
    let (demand, most) = (forecast.demand(), usize::from(options.nodes));
    let memory = |nodes: usize| demand.bytes / nodes as u64 + demand.bytes_per_node;
    let least = if options.all { most } else { demand.useful_nodes.min(most) };
    let nodes = (least..most).find(|&nodes| memory(nodes) <= options.memory).unwrap_or(most);
    let plan = Plan {
        sites,
        method: attempt.method().into(),
        nodes,
        seconds: forecast.seconds(nodes),
        bytes_moved: forecast.bytes_moved(nodes) as u64,
        bytes_per_node: memory(nodes),
        fits_in_memory: memory(nodes) <= options.memory,
    };
    output.result(&plan, |plan| {
        let too_much = if plan.fits_in_memory { "" } else { ", which is too much: add nodes" };
        let rows = [
            ["method".into(), format!("{:?}", plan.method).to_lowercase()],
            ["gang".into(), count(plan.nodes as u64, "node")],
            ["time".into(), format!("{} s", rough(plan.seconds))],
            ["bytes moved".into(), HumanBytes(plan.bytes_moved).to_string()],
            ["memory a node".into(), format!("{}{too_much}", HumanBytes(plan.bytes_per_node))],
        ];
        format!(
            "A forecast for one evaluation on {}:\n\n{}",
            count(sites as u64, "site"),
            output::table(rows)
        )
    });
    Ok(())
}
