//! `cholla embed`: a scratch cluster for a Python or R session, which holds our standard input open.

use serde_json::json;

use super::Resources;
use super::scratch::{self, ScratchCluster};
use crate::cli::output::{Failure, Output};

#[derive(clap::Args)]
pub struct Options {
    /// How many node processes
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=2000))]
    nodes: u16,

    #[command(flatten)]
    resources: Resources,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    scratch::tether();
    let nodes = usize::from(options.nodes);
    let (mut scratch, _) = ScratchCluster::start(nodes, &options.resources.share(nodes, usize::MAX)).await?;
    let access = json!({ "urls": scratch.cluster.urls(), "token": scratch.cluster.token });
    output.secret(&access, ToString::to_string)?;
    Err(scratch.extinct().await.into())
}
