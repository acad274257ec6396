//! Lost nodes: their part of `cholla status`, and `cholla forget`.

use std::time::{Duration, UNIX_EPOCH};

use api::{Code, LostNode};
use indicatif::HumanDuration;
use serde_json::json;

use super::output::{Failure, Output, count, titled};
use super::session::Server;

#[derive(clap::Args)]
pub struct Options {
    /// The ids of lost nodes, as `cholla status` shows them
    #[arg(required_unless_present = "all")]
    nodes: Vec<String>,
    /// Forget every node that is lost at present
    #[arg(long, conflicts_with = "nodes")]
    all: bool,
    #[command(flatten)]
    server: Server,
}

pub async fn forget(Options { mut nodes, all, server }: Options, output: Output) -> Result<(), Failure> {
    let mut client = server.client()?;
    if all {
        nodes.extend(client.status().await?.lost.into_iter().map(|node| node.id));
    }
    let mut forgotten = Vec::new();
    for node in &nodes {
        match client.forget_node(node).await {
            Ok(node) => forgotten.push(node.id),
            // It has come back since it was listed.
            Err(error) if all && error.code == Code::NotFound => {}
            Err(error) => {
                return Err(api::Error { message: format!("{node}: {}", error.message), ..error }.into());
            }
        }
    }
    let said = format!("Forgot {}", count(forgotten.len() as u64, "lost node"));
    output.result(&json!({ "forgotten": forgotten }), |_| said)?;
    Ok(())
}

pub fn describe(lost: &[LostNode]) -> String {
    let rows = lost.iter().map(|node| {
        let away = (UNIX_EPOCH + Duration::from_secs(node.since)).elapsed().unwrap_or_default();
        let place = if node.url.is_empty() { &node.address } else { &node.url };
        [node.id.clone(), place.clone(), node.zone.clone(), HumanDuration(away).to_string()]
    });
    let table = titled(["LOST NODE", "URL", "ZONE", "AWAY FOR"], rows);
    format!(
        "{table}\nStart each again or, if it will not return, take it off this list with `cholla forget ID`."
    )
}
