//! Clusters of node processes on this machine: lasting ones for `up`, and scratch ones for one command.

mod claim;
pub mod embed;
mod home;
mod ports;
pub mod scratch;
pub mod up;

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use api::client::Client;
use api::{Code, Error};
use node::{cores, parse_size, usable_memory};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;

use super::output::{count, note};
use super::progress;
use super::{cannot, invalid};
use home::Home;
use ports::Ports;

/// Generous, because a thousand processes may be starting on a few cores.
const STARTUP: Duration = Duration::from_secs(180);
/// After this long, a start says what it is waiting for.
const SLOW_START: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(10);
/// The nodes that vote at first, and at which the others look for the cluster.
const SEEDS: usize = 3;
/// The permissions of all but a file's owner.
pub const OTHERS: u32 = 0o077;

/// What each local node may use.
#[derive(clap::Args)]
pub struct Resources {
    /// Worker threads a node [default: its share of the cores]
    #[arg(long, value_name = "T", value_parser = clap::value_parser!(u16).range(1..=4096))]
    threads: Option<u16>,

    /// Most memory that a node has resident, such as 3GiB [default: its share of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,

    /// The part of that for tiles from other nodes [default: an eighth, up to 512MiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    receive_budget: Option<u64>,
}

impl Resources {
    pub fn any(&self) -> bool {
        self.threads.is_some() || self.memory.is_some() || self.receive_budget.is_some()
    }

    /// The flags that give a node its part of the machine.
    pub fn share(&self, nodes: usize, useful_threads: usize) -> Vec<String> {
        let threads = self.threads.map_or((cores().min(useful_threads) / nodes).max(1), usize::from);
        let memory = self.memory.unwrap_or(usable_memory() / nodes as u64);
        let budget = self.receive_budget.map(|budget| format!("--receive-budget={budget}"));
        [format!("--threads={threads}"), format!("--memory={memory}")].into_iter().chain(budget).collect()
    }
}

/// A node as `cluster.json` describes it.
#[derive(Serialize)]
struct Node {
    pid: u32,
    url: String,
    zone: String,
    data: PathBuf,
    log: PathBuf,
    command: Vec<String>,
    #[serde(skip)]
    process: Child,
}

impl Node {
    fn obituary(&self, status: ExitStatus) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        format!(
            "the node at {} ended ({status}); it last said: {}",
            self.url,
            log.lines().last().unwrap_or("")
        )
    }
}

/// Node processes, which are killed when this is dropped.
#[derive(Serialize)]
struct Cluster {
    token: String,
    nodes: Vec<Node>,
    #[serde(skip)]
    ports: Ports,
}

impl Cluster {
    /// Starts a node on each pair of ports, with its files in `dir`, and deals them into so many `zones`.
    /// `adjust` has the last word on each.
    fn spawn(
        dir: &Path,
        ports: Ports,
        zones: Option<u16>,
        flags: &[String],
        adjust: impl Fn(&mut Command) -> io::Result<()>,
    ) -> Result<Self, Error> {
        let program = std::env::current_exe().map_err(cannot("find this program"))?;
        let home = Home::new(dir, &ports);
        home.make_ready().map_err(cannot(format!("use {}", dir.display())))?;
        let Home { key_file, token_file, seeds, .. } = home;
        let seeds = Vec::from_iter(seeds.iter().map(ToString::to_string));
        let key_file = key_file
            .exists()
            .then(|| secret(&key_file).map(|_| key_file.display().to_string()))
            .transpose()?;
        let mut cluster = Self { token: secret(&token_file)?, nodes: Vec::new(), ports };
        for index in 0..cluster.ports.nodes() {
            let (data, log) = (data_folder(dir, index), dir.join(format!("node-{index}.log")));
            let http = cluster.ports.http(index);
            let mut command = vec![program.display().to_string(), "node".into()];
            for (flag, value) in [
                ("--data", data.display().to_string()),
                ("--listen", cluster.ports.node(index).to_string()),
                ("--http", http.to_string()),
                ("--token-file", token_file.display().to_string()),
            ] {
                command.extend([flag.into(), value]);
            }
            if !seeds.is_empty() {
                command.extend(["--seeds".into(), seeds.join(",")]);
            }
            command.extend(key_file.iter().flat_map(|file| ["--secret-file".into(), file.clone()]));
            let zone = zones.map(|zones| format!("zone-{}", index % usize::from(zones)));
            command.extend(zone.iter().flat_map(|zone| ["--zone".into(), zone.clone()]));
            let zone = zone.unwrap_or(http.ip().to_string());
            command.extend_from_slice(flags);
            let process = launch(&command, &log, &adjust).map_err(cannot(format!("start node {index}")))?;
            let url = format!("http://{http}");
            cluster.nodes.push(Node { pid: process.id(), url, zone, data, log, command, process });
        }
        Ok(cluster)
    }

    fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.url.clone()).collect()
    }

    /// Waits until every node takes work, and until the ledger can spare any one of them.
    async fn ready(&mut self) -> Result<Client, Error> {
        let nodes = self.nodes.len();
        let _spinner = progress::spinner(format!("starting {}", count(nodes as u64, "node")));
        let client = Client::new(&self.urls(), &self.token)?;
        let voters = if nodes < SEEDS { 1 } else { SEEDS as u64 };
        let (start, mut has_explained) = (Instant::now(), false);
        for index in 0..nodes {
            let whole = |ready: api::Ready| ready.nodes >= nodes as u64 && ready.voters >= voters;
            loop {
                match client.ready(index).await.map(whole) {
                    Ok(true) => break,
                    Err(reason) if !has_explained && start.elapsed() > SLOW_START => {
                        note(format!("node {index} is not ready yet: {}", reason.message));
                        has_explained = true;
                    }
                    _ => {}
                }
                if let Some(death) = self.deaths().into_iter().next() {
                    return Err(invalid(death));
                }
                if start.elapsed() > STARTUP {
                    let log = self.nodes[index].log.display();
                    return Err(Error::new(
                        Code::Unavailable,
                        format!("the cluster did not form; see {log}"),
                    ));
                }
                tokio::time::sleep(POLL).await;
            }
        }
        Ok(client)
    }

    /// Forgets the nodes that have ended, and says how each did.
    fn deaths(&mut self) -> Vec<String> {
        let mut deaths = Vec::new();
        self.nodes.retain_mut(|node| {
            let Ok(Some(status)) = node.process.try_wait() else { return true };
            deaths.push(node.obituary(status));
            false
        });
        deaths
    }

    /// Asks the nodes to stop, and gives them `grace` to do so. SIGTERM would have them leave the cluster.
    async fn stop(mut self, grace: Duration) {
        for node in &self.nodes {
            for signal in [Signal::INT, Signal::CONT] {
                let _ = kill_process(Pid::from_child(&node.process), signal);
            }
        }
        let start = Instant::now();
        while !self.nodes.is_empty() && start.elapsed() < grace {
            tokio::time::sleep(POLL).await;
            self.deaths();
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.nodes.iter_mut().for_each(|node| _ = node.process.kill());
        self.nodes.iter_mut().for_each(|node| _ = node.process.wait());
    }
}

fn data_folder(dir: &Path, node: usize) -> PathBuf {
    dir.join(format!("node-{node}"))
}

/// Takes these permissions away, if the file or folder has any of them.
pub fn withhold(path: &Path, permissions: u32) -> io::Result<()> {
    let mode = fs::metadata(path)?.permissions().mode();
    if mode & permissions == 0 {
        Ok(())
    } else {
        fs::set_permissions(path, Permissions::from_mode(mode & !permissions))
    }
}

fn launch(
    words: &[String],
    log: &Path,
    adjust: impl Fn(&mut Command) -> io::Result<()>,
) -> io::Result<Child> {
    let log = File::options().create(true).append(true).mode(0o600).open(log)?;
    // An earlier version may have made it.
    log.set_permissions(Permissions::from_mode(0o600))?;
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
    // That would be the key of another cluster.
    command.env_remove("CHOLLA_SECRET");
    adjust(&mut command)?;
    command.spawn()
}

/// The secret in that file, which is made if it is missing.
fn secret(path: &Path) -> Result<String, Error> {
    if !path.exists() {
        write_private(path, (node::draw_secret() + "\n").as_bytes())?;
    }
    withhold(path, OTHERS).map_err(cannot(format!("close {} to other users", path.display())))?;
    Ok(super::read(path)?.trim().into())
}

/// Writes a file for its owner's eyes only. It appears whole or not at all.
fn write_private(path: &Path, contents: &[u8]) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    let write = || {
        let mut file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        super::founding::sync(super::founding::parent(path))
    };
    write().map_err(cannot(format!("write {}", path.display())))
}
