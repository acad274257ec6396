//! Where a command runs: on a cluster that is up, or on one started for the purpose.

use std::cell::Cell;
use std::io::IsTerminal;
use std::time::Duration;

use api::client::{Client, Csv};
use api::{Code, Error};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::data::{Data, Rows};
use super::local::{Resources, scratch::ScratchCluster};
use super::{cannot, invalid, progress};

/// Fewer sites than this a thread leave the extra threads idle.
const SITES_A_THREAD: usize = 500;
/// How long a command that gives up may spend withdrawing its evaluations.
const FAREWELL: Duration = Duration::from_secs(2);
/// And how long one that has its answer may keep that waiting. It is enough to pass over a silent node.
const TIDYING: Duration = Duration::from_secs(10);

/// A cluster that is up.
#[derive(clap::Args)]
pub struct Server {
    /// Any nodes of the cluster; the token is read from $CHOLLA_TOKEN [default: $CHOLLA_SERVER]
    #[arg(long, value_name = "URL,...", value_delimiter = ',', global = true)]
    server: Vec<String>,
}

impl Server {
    fn urls(&self) -> Vec<String> {
        match std::env::var("CHOLLA_SERVER") {
            Ok(urls) if self.server.is_empty() => urls.split_terminator(',').map(String::from).collect(),
            _ => self.server.clone(),
        }
    }

    pub fn client(&self) -> Result<Client, Error> {
        let token = std::env::var("CHOLLA_TOKEN").unwrap_or_default();
        let client = Client::new(&self.urls(), &token)?;
        if token.is_empty() {
            let remedy = "set CHOLLA_TOKEN to your token; `cholla up` keeps one in DIR/token";
            return Err(Error::new(Code::Unauthorized, remedy));
        }
        Ok(client)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Where to compute [default: on this machine]")]
pub struct ClusterOptions {
    #[command(flatten)]
    server: Server,

    /// Start this many node processes, and stop them afterwards
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=2000))]
    #[arg(conflicts_with = "server")]
    pub nodes: Option<u16>,

    #[command(flatten)]
    resources: Resources,
}

/// What a command leaves on a cluster that stays up.
#[derive(PartialEq)]
pub enum Keeping {
    Everything,
    /// It must then [tidy](Session::tidy) up.
    Nothing,
}

/// A cluster with the command's dataset on it.
pub struct Session {
    pub client: Client,
    pub dataset: api::Dataset,
    /// Which rows of the user's file the dataset has.
    rows: Rows,
    /// Held for its lifetime: the nodes stop when it is dropped.
    scratch: Option<ScratchCluster>,
}

impl Session {
    pub async fn open(cluster: &ClusterOptions, data: &Data, keeping: Keeping) -> Result<Self, Error> {
        let for_this_machine = cluster.nodes.is_some() || cluster.resources.any();
        let (mut client, scratch) = if for_this_machine || cluster.server.urls().is_empty() {
            if !cluster.server.server.is_empty() {
                return Err(invalid("a running cluster has its own threads and memory; drop those flags"));
            } else if !cluster.server.urls().is_empty() {
                super::output::note(
                    "$CHOLLA_SERVER is not used: --nodes, --threads, --memory and --receive-budget start a cluster here",
                );
            }
            // One process shares tiles without copying them, so more nodes on one machine only cost.
            let nodes = cluster.nodes.map_or(1, usize::from);
            let share = cluster.resources.share(nodes, data.dataset.len().div_ceil(SITES_A_THREAD));
            let (scratch, client) = ScratchCluster::start(nodes, &share).await?;
            (client, Some(scratch))
        } else {
            let mut client = cluster.server.client()?;
            client.discover().await?;
            if keeping == Keeping::Nothing {
                client.begin_loan();
            }
            (client, None)
        };
        let (bar, stored) = (progress::bar().with_message("storing the data"), Cell::new(0));
        let advance = |bytes| {
            stored.update(|before| before + bytes);
            progress::advance(&bar, stored.get() as f64 / data.csv.size() as f64);
        };
        Ok(Self {
            dataset: client.upload(&data.csv, advance).await?,
            rows: data.rows.clone(),
            client,
            scratch,
        })
    }

    /// Whether the cluster outlives this command.
    pub fn is_remote(&self) -> bool {
        self.scratch.is_none()
    }

    /// Where a browser shows the fit. A cluster that ends with this command has a token that the user cannot know, so
    /// the address holds it, but only on a terminal: other people may read a log.
    pub fn page(&self, fit: &str) -> Option<String> {
        let page = format!("{}#fit={fit}", self.client.server());
        match &self.scratch {
            None => Some(page),
            Some(scratch) => {
                std::io::stderr().is_terminal().then(|| format!("{page}&token={}", scratch.token()))
            }
        }
    }

    /// Opens a fit of the dataset.
    pub async fn open_fit(
        &mut self,
        interrupts: &mut Interrupts,
        optimize: Option<api::Optimize>,
    ) -> Result<api::Fit, Error> {
        let new = api::NewFit { dataset: self.dataset.id.clone(), optimize };
        self.attend(interrupts, async |client| client.open_fit(&new).await).await
    }

    /// Takes the command's fits and datasets off a cluster that stays up, with any work that nobody waits for any more.
    pub async fn tidy<T>(&mut self, outcome: &Result<T, Error>) {
        let patience = if outcome.is_ok() { TIDYING } else { FAREWELL };
        let _ = tokio::time::timeout(patience, self.client.end_loan()).await;
    }

    /// Runs `work`, unless the user interrupts it or every node of a scratch cluster dies.
    pub async fn attend<T>(
        &mut self,
        interrupts: &mut Interrupts,
        work: impl AsyncFnOnce(&mut Client) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let extinct = async {
            match &mut self.scratch {
                Some(cluster) => cluster.extinct().await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            outcome = interrupts.guard(work(&mut self.client)) => outcome.map_err(|it| self.rows.relocate(it)),
            error = extinct => Err(error),
        }
    }
}

/// Ctrl-C and SIGTERM, caught from the moment that this is made.
pub struct Interrupts([Signal; 2]);

impl Interrupts {
    pub fn catch() -> Result<Self, Error> {
        let catch = |kind| signal(kind).map_err(cannot("catch signals"));
        Ok(Self([catch(SignalKind::interrupt())?, catch(SignalKind::terminate())?]))
    }

    pub async fn next(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }

    /// Runs `work`, or drops it at an interrupt.
    pub async fn guard<T>(&mut self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        tokio::select! {
            biased;
            () = self.next() => Err(Error::new(Code::Cancelled, "interrupted")),
            outcome = work => outcome,
        }
    }
}
