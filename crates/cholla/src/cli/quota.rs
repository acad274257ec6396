//! `cholla quota`.

use api::{Amounts, NewQuotas, Quotas};
use indicatif::HumanBytes;
use node::parse_size;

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
    /// Show your quotas and what you have used, or everyone's for an operator (the default)
    List,
    /// Change quotas (operators only)
    Set {
        /// The name that the analyst's tokens were issued under [default: every name without quotas of its own]
        name: Option<String>,
        /// Room for datasets and saved evaluations, such as 50GiB
        #[arg(long, value_name = "SIZE", value_parser = parse_size)]
        storage: Option<u64>,
        /// Most datasets
        #[arg(long, value_name = "COUNT")]
        datasets: Option<u64>,
        /// Most fits, running or kept
        #[arg(long, value_name = "COUNT")]
        fits: Option<u64>,
        /// Most fits that the cluster optimizes at once; further ones wait
        #[arg(long, value_name = "COUNT")]
        optimizers: Option<u64>,
        /// Most that one evaluation may take, in seconds of one node, as `cholla plan --nodes 1` forecasts; 0 for no limit
        #[arg(long)]
        seconds: Option<u64>,
    },
    /// Give a name the default quotas again (operators only)
    Reset {
        /// As `cholla quota` lists it
        name: String,
    },
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let mut client = options.server.client()?;
    let quotas = match options.action.unwrap_or(Action::List) {
        Action::List => client.quotas().await?,
        Action::Set { name, storage, datasets, fits, optimizers, seconds } => {
            client.set_quotas(&NewQuotas { name, storage, datasets, fits, optimizers, seconds }).await?
        }
        Action::Reset { name } => client.reset_quotas(&name).await?,
    };
    output.result(&quotas, table)?;
    Ok(())
}

fn table(quotas: &Quotas) -> String {
    let cells = |Amounts { storage, datasets, fits, optimizers, .. }| {
        [HumanBytes(storage).to_string(), datasets.to_string(), fits.to_string(), optimizers.to_string()]
    };
    let row = |name: &str, [storage, datasets, fits, optimizers]: [String; 4], seconds: Option<u64>| {
        [
            name.to_owned(),
            storage,
            datasets,
            fits,
            optimizers,
            seconds.map_or("no limit".into(), |it| it.to_string()),
        ]
    };
    let accounts = quotas.accounts.iter().map(|account| {
        let (used, quotas) = (cells(account.used), cells(account.quotas));
        row(
            &account.name,
            std::array::from_fn(|i| format!("{} of {}", used[i], quotas[i])),
            account.quotas.seconds,
        )
    });
    let rows =
        std::iter::once(row("(default)", cells(quotas.defaults), quotas.defaults.seconds)).chain(accounts);
    titled(["NAME", "STORAGE", "DATASETS", "FITS", "OPTIMIZERS", "SECONDS EACH"], rows)
}
