//! `cholla datasets`.

use indicatif::HumanBytes;

use super::output::{Failure, Output, titled};
use super::session::Server;

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Subcommand)]
enum Action {
    /// List your datasets, or everyone's for an operator (the default)
    List,
    /// Erase a dataset from every node; its fits keep their results
    Delete {
        /// As `cholla datasets` lists it
        id: String,
    },
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let mut client = options.server.client()?;
    match options.action.unwrap_or(Action::List) {
        Action::List => output.result(&client.datasets().await?, |list| {
            let rows = list.datasets.iter().map(|it| {
                let size = HumanBytes(it.bytes).to_string();
                [it.id.clone(), it.owner.clone(), it.n.to_string(), size, it.copies.to_string()]
            });
            titled(["DATASET", "OWNER", "SITES", "SIZE", "COPIES"], rows)
        })?,
        Action::Delete { id } => {
            output.result(&client.delete_dataset(&id).await?, |it| {
                format!("Deleted dataset {id} of {}", it.owner)
            })?;
        }
    }
    Ok(())
}
