//! The command line. Results go to standard output, and everything else to standard error.

mod admin;
mod aside;
mod backup;
mod covariances;
mod data;
mod datasets;
mod destination;
mod evaluation;
mod fit;
mod folders;
mod founding;
mod given;
mod local;
mod loglik;
mod lost;
mod model;
mod normal;
mod output;
mod picture;
mod plan;
mod predict;
mod progress;
mod quota;
mod safety;
mod session;
mod simulate;
mod validate;

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::ExitCode;

use api::{Error, invalid};
use clap::{CommandFactory, Parser, Subcommand};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use output::Output;

const EXAMPLES: &str = "\
Examples:
  cholla simulate --case medium --sites 5000 --output data.csv
  cholla fit data.csv --json > fit.json
  cholla predict data.csv --fit fit.json --grid 100 --out map.csv --map map.png
  cholla validate data.csv --fit fit.json --sheet sheet.png
  cholla loglik data.csv --variance 1 --range 0.1 --smoothness 0.5 --nugget 0.05 --nodes 4
  cholla up --nodes 4 --dir cluster";

/// Fits Matérn models to large spatial datasets, with every log-likelihood checked to 1e-8
#[derive(Parser)]
#[command(name = "cholla", version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,

    // Gives output that a script, or `--fit`, can read. Off, since tables are easier for people. Turn it on in
    // scripts, and to keep a fit. Nothing was measured. No journal entry covers it.
    /// Print one JSON object on standard output, on failure too
    #[arg(long, global = true, display_order = 100)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Find the maximum-likelihood mean and covariance parameters
    Fit(fit::Options),
    /// Evaluate one log-likelihood
    Loglik(loglik::Options),
    /// Krige at new sites or on a grid, to CSV and as a map
    Predict(Box<predict::Options>),
    /// Score a model on measurements that are left out: each alone, or in folds
    Validate(validate::Options),
    /// Forecast the time, traffic and memory of one evaluation
    Plan(plan::Options),
    /// Write a dataset drawn from the model
    Simulate(simulate::Options),
    /// List the covariances and their parameters
    Covariances,
    /// Run a whole cluster on this machine until interrupted
    Up(local::up::Options),
    /// Begin a cluster of several machines: write its key, its first folder and an operator's token
    Init(founding::InitOptions),
    /// Run one node of a cluster
    Node(node::Options),
    /// Show a cluster's nodes, queue and fits
    Status(session::Server),
    /// List, follow, export, cancel or delete a cluster's fits
    Fits(admin::FitsOptions),
    /// List or delete a cluster's datasets
    Datasets(datasets::Options),
    /// Issue, list or revoke tokens (operators only)
    Token(admin::TokenOptions),
    /// Show or change how much each analyst may keep on a cluster
    Quota(quota::Options),
    /// Have a node hand over its work and leave the cluster (operators only)
    Leave(admin::LeaveOptions),
    /// Take lost nodes that will not return off the status (operators only)
    Forget(lost::Options),
    /// Copy every result and dataset of a running cluster into a folder (operators only)
    Backup(backup::BackupOptions),
    /// Begin a new cluster from a backup
    Restore(backup::RestoreOptions),
    /// Restart a cluster's history from one stopped node, when its quorum is gone for good
    Recover(founding::RecoverOptions),
    /// Write the key of a cluster that exists: after an upgrade, or with a new secret
    Key(founding::KeyOptions),
    /// Print a completion script for a shell
    Completions {
        /// The shell that will source it
        shell: clap_complete::Shell,
    },
    /// Make a temporary folder, print its path, and remove it when standard input closes
    #[command(hide = true)]
    Scratch,
    /// Start a temporary cluster, print its URLs and token, and stop it when standard input closes
    #[command(hide = true)]
    Embed(local::embed::Options),
    /// Read one table for the node that is at the other end of standard input
    #[command(hide = true, name = node::reader::COMMAND)]
    ReadTable,
}

/// Runs the command that this process was given. The status is 0 only for a result, and 2 for bad usage.
pub fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        Err(error) => {
            if error.use_stderr() && std::env::args_os().any(|argument| argument == "--json") {
                let message = error.render().to_string();
                Output::Json.failure_object(&invalid(message.trim_start_matches("error: ").trim_end()));
            }
            error.exit();
        }
    };
    // A node of a large cluster holds more connections than the usual soft limit of 1,024 files.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });

    let output = if cli.json { Output::Json } else { Output::Text };
    match run(cli.command, output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            output.failure(&failure);
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command, output: Output) -> Result<(), output::Failure> {
    match command {
        Command::Fit(options) => block_on(fit::run(options, output)),
        Command::Loglik(options) => block_on(loglik::run(options, output)),
        Command::Predict(options) => block_on(predict::run(*options, output)),
        Command::Validate(options) => block_on(validate::run(options, output)),
        Command::Plan(options) => Ok(plan::run(&options, output)?),
        Command::Simulate(options) => Ok(simulate::run(&options, output)?),
        Command::Covariances => Ok(covariances::run(output)?),
        Command::Up(options) => block_on(local::up::run(options, output)),
        Command::Init(options) => founding::init(&options, output),
        Command::Key(options) => founding::key(&options, output),
        Command::Node(options) => {
            set_up_allocator(node::affords_huge_pages(&options));
            if options.tethered {
                local::scratch::tether();
            }
            Ok(crate::daemon::run(options).map_err(invalid)?)
        }
        Command::Status(server) => block_on(admin::status(server, output)),
        Command::Fits(options) => block_on(admin::fits(options, output)),
        Command::Datasets(options) => block_on(datasets::run(options, output)),
        Command::Token(options) => block_on(admin::token(options, output)),
        Command::Quota(options) => block_on(quota::run(options, output)),
        Command::Leave(options) => block_on(admin::leave(options, output)),
        Command::Forget(options) => block_on(lost::forget(options, output)),
        Command::Backup(options) => block_on(backup::backup(options, output)),
        Command::Restore(options) => backup::restore(&options, output),
        Command::Recover(options) => founding::recover(&options, output),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cholla", &mut script);
            Ok(output::print(|out| out.write_all(&script))?)
        }
        Command::Scratch => Ok(local::scratch::keep().map_err(cannot("keep a temporary folder"))?),
        Command::ReadTable => Ok(node::reader::serve().map_err(cannot("read a table for a node"))?),
        Command::Embed(options) => block_on(local::embed::run(options, output)),
    }
}

/// The allocator returns freed pages within seconds, and the kernel then spends an eighth of an evaluation
/// zeroing them again. It reads its settings before `main`, so the node starts over with a longer delay, and perhaps
/// without huge pages.
fn set_up_allocator(affords_huge_pages: bool) {
    const DELAY: &str = "MIMALLOC_PURGE_DELAY";
    if let (None, Ok(program)) = (std::env::var_os(DELAY), std::env::current_exe()) {
        // It would otherwise return only whole huge pages, and a full node could not get back a fifth of its memory.
        let in_small_pieces = ("MIMALLOC_ARENA_PURGE_MIN_SIZE", "64");
        let a_minute = [(DELAY, "60000"), ("MIMALLOC_ARENA_PURGE_MULT", "1"), in_small_pieces];
        let settings =
            a_minute.into_iter().chain((!affords_huge_pages).then_some(("MIMALLOC_ALLOW_THP", "0")));
        let _ = std::process::Command::new(program).args(std::env::args_os().skip(1)).envs(settings).exec();
    }
}

fn block_on<E: From<Error>>(command: impl Future<Output = Result<(), E>>) -> Result<(), E> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    runtime.map_err(cannot("start"))?.block_on(command)
}

fn read(path: &Path) -> Result<String, Error> {
    table::read_text(path).map_err(cannot(format!("read {}", path.display())))
}

/// A path as one word of a command that the user may paste into a shell.
fn quoted(path: &Path) -> String {
    format!("'{}'", path.display().to_string().replace('\'', r"'\''"))
}

/// Words a failure of this machine: "cannot read data.csv: No such file or directory".
fn cannot(action: impl std::fmt::Display) -> impl FnOnce(std::io::Error) -> Error {
    move |error| invalid(format!("cannot {action}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_flags_are_consistent() {
        Cli::command().debug_assert();
    }
}
