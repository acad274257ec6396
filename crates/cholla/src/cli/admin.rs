//! Looking after a cluster: `status`, `fits`, `token` and `leave`.

use api::NodeRole;
use indicatif::HumanBytes;
use itertools::Itertools;
use serde_json::json;

use super::fit;
use super::output::{Failure, Output, count, titled};
use super::session::Server;

/// What an operator is told of suspended tokens.
pub const HOW_TO_CONFIRM: &str = "Revoke again any that had been revoked, and put the others back in force with \
    `cholla token confirm ID` or `--all`.";

#[derive(clap::Args)]
pub struct FitsOptions {
    #[command(subcommand)]
    action: Option<FitsAction>,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Subcommand)]
enum FitsAction {
    /// List your fits, or everyone's for an operator (the default)
    List,
    /// Watch a fit until it ends, and print its estimates
    Follow {
        /// As `cholla fits` lists it
        id: String,
    },
    /// Print a fit's evaluations as CSV
    Export {
        /// As `cholla fits` lists it
        id: String,
    },
    /// Erase a fit that is not at work, with all its results
    Delete {
        /// As `cholla fits` lists it
        id: String,
    },
    /// Stop a fit; what it has saved stays
    Cancel {
        /// As `cholla fits` lists it
        id: String,
    },
}

#[derive(clap::Args)]
pub struct TokenOptions {
    #[command(subcommand)]
    action: TokenAction,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Subcommand)]
enum TokenAction {
    /// Make a token and print it, this once
    Issue {
        /// Whose it is; tokens with one name see the same fits
        name: String,
        // Off by default: see `NewToken::operator` for why, and when to turn it on.
        /// Let it see all fits and manage tokens and nodes
        #[arg(long)]
        operator: bool,
        // Off by default: see `NewToken::inherit` for why, and when to turn it on.
        /// Give it the datasets and fits of this name's revoked tokens, as when replacing a token that has leaked
        #[arg(long)]
        inherit: bool,
    },
    /// List the tokens in force, and those that are suspended
    List,
    /// Put tokens back in force that a recovery or a restore has suspended
    Confirm {
        /// As `cholla token list` shows them
        #[arg(required_unless_present = "all")]
        ids: Vec<String>,
        /// Every suspended token; first revoke again any that was revoked before
        #[arg(long, conflicts_with = "ids")]
        all: bool,
    },
    /// Withdraw a token
    Revoke {
        /// As `cholla token list` shows it
        id: String,
    },
}

#[derive(clap::Args)]
pub struct LeaveOptions {
    /// The node's id, as `cholla status` shows it
    node: String,
    #[command(flatten)]
    server: Server,
}

pub async fn status(server: Server, output: Output) -> Result<(), Failure> {
    output.result(&server.client()?.status().await?, |status| {
        let nodes = count(status.nodes.len() as u64, "node");
        let mut text = format!("{nodes}; evaluations: {} running, {} queued", status.running, status.queued);
        if !status.lost.is_empty() {
            text +=
                &format!("\nIt has lost {}, listed below.", count(status.lost.len() as u64, "other node"));
        }
        text += &format!("\n{}", super::safety::describe(&status.can_lose));
        if !status.saved_twice && status.nodes.len() > 1 {
            text += "\nNot everything is saved twice yet: losing one disk can lose datasets or results.";
        } else if !status.saved_twice {
            text += "\nNothing is saved twice: losing this node's disk loses every dataset and result.";
        }
        if !status.nodes.iter().map(|node| &node.build).all_equal() {
            text += "\nAn upgrade is under way: only the nodes of the build with the most threads take work.";
        }
        text += &format!("\n\n{}", node_table(status));
        if !status.lost.is_empty() {
            text += &format!("\n\n{}", super::lost::describe(&status.lost));
        }
        if let Some(files) = super::aside::describe(&status.nodes) {
            text += &format!("\n\n{files}");
        }
        if !status.fits.is_empty() {
            text += &format!("\n\n{}", fit_table(&status.fits));
        }
        text
    })?;
    Ok(())
}

pub async fn fits(options: FitsOptions, output: Output) -> Result<(), Failure> {
    let mut client = options.server.client()?;
    match options.action.unwrap_or(FitsAction::List) {
        FitsAction::List => output.result(&client.fits().await?, |list| fit_table(&list.fits))?,
        FitsAction::Follow { id } => {
            client.discover().await?;
            let fit = fit::follow(&mut client, &id).await?;
            let fit = &api::Fit { error: super::given::Reading::relocated(&fit), ..fit };
            fit::conclude(&fit::Concluded { fit, range_unit: None }, output)?;
        }
        FitsAction::Export { id } => {
            let csv = client.history(&id).await?;
            output.result(&json!({ "csv": csv }), |_| csv.trim_end().into())?;
        }
        FitsAction::Delete { id } => {
            output.result(&client.delete_fit(&id).await?, |_| format!("Deleted fit {id}"))?
        }
        FitsAction::Cancel { id } => {
            output.result(&client.cancel_fit(&id).await?, |fit| format!("Fit {id} is {}", state(fit)))?;
        }
    }
    Ok(())
}

pub async fn token(options: TokenOptions, output: Output) -> Result<(), Failure> {
    let mut client = options.server.client()?;
    match options.action {
        TokenAction::Issue { name, operator, inherit } => {
            let token = client.issue_token(&api::NewToken { name, operator, inherit }).await?;
            output.secret(&token, |token| token.token.clone().unwrap_or_default())?;
        }
        TokenAction::List => output.result(&client.tokens().await?, |list| {
            let in_force = token_table(&list.tokens);
            match &list.suspended[..] {
                [] => in_force,
                suspended => {
                    format!("{in_force}\n\nSuspended. {HOW_TO_CONFIRM}\n\n{}", token_table(suspended))
                }
            }
        })?,
        TokenAction::Confirm { mut ids, all } => {
            if all {
                ids.extend(client.tokens().await?.suspended.into_iter().map(|token| token.id));
            }
            let mut tokens = Vec::new();
            for id in ids {
                tokens.push(client.confirm_token(&id).await?);
            }
            output.result(&json!({ "tokens": tokens }), |_| match &tokens[..] {
                [] => "No token is suspended".into(),
                tokens => {
                    tokens.iter().map(|it| format!("Confirmed token {} of {}", it.id, it.name)).join("\n")
                }
            })?;
        }
        TokenAction::Revoke { id } => {
            let token = client.revoke_token(&id).await?;
            output.result(&token, |token| format!("Revoked token {id} of {}", token.name))?;
        }
    }
    Ok(())
}

fn token_table(tokens: &[api::Token]) -> String {
    let rows = tokens.iter().map(|token| {
        let role = if token.operator { "operator" } else { "analyst" };
        [token.id.clone(), token.name.clone(), role.into()]
    });
    titled(["TOKEN", "NAME", "ROLE"], rows)
}

pub async fn leave(options: LeaveOptions, output: Output) -> Result<(), Failure> {
    let node = options.server.client()?.dismiss(&options.node).await?;
    output.result(&node, |node| {
        let which = if node.url.is_empty() { node.id.clone() } else { format!("at {}", node.url) };
        format!("The node {which} is leaving. Keep its folder until its process has ended with status 0")
    })?;
    Ok(())
}

fn node_table(status: &api::Status) -> String {
    let rows = status.nodes.iter().map(|node| {
        let ledger = match node.role {
            NodeRole::Leader => "leader",
            NodeRole::Voter => "voter",
            NodeRole::Other => "-",
        };
        let (threads, memory) = (node.threads.to_string(), HumanBytes(node.memory).to_string());
        [
            node.id.clone(),
            node.url.clone(),
            ledger.into(),
            threads,
            memory,
            node.runs.to_string(),
            node.zone.clone(),
            node.build.chars().take(8).collect(),
        ]
    });
    titled(["NODE", "URL", "LEDGER", "THREADS", "MEMORY", "GANGS", "ZONE", "BUILD"], rows)
}

fn fit_table(fits: &[api::Fit]) -> String {
    let rows = fits.iter().map(|fit| {
        let best = fit.loglik.map_or("-".into(), |loglik| format!("{loglik:.4}"));
        let evaluations = format!("{}/{}", fit.ended, fit.evaluations);
        [fit.id.clone(), fit.owner.clone(), state(fit), evaluations, best]
    });
    titled(["FIT", "OWNER", "STATE", "ENDED", "LOGLIK"], rows)
}

fn state(fit: &api::Fit) -> String {
    format!("{:?}", fit.state).to_lowercase()
}
