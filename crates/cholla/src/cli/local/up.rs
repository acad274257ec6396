//! `cholla up`: a lasting cluster in a folder.

use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use api::client::Client;
use api::{Code, Error};
use node::make_private;
use serde_json::json;

use super::claim::{Claim, PORTS_FILE};
use super::{Cluster, Home, Ports, Resources, data_folder, withhold, write_private};
use crate::cli::output::{Failure, Output, count, note};
use crate::cli::session::Interrupts;
use crate::cli::{cannot, invalid};

/// How long nodes get to stop before they are killed, which loses nothing that was acknowledged.
const GRACE: Duration = Duration::from_secs(5);
const MOST_NODES: u16 = 2000;
const WATCH: Duration = Duration::from_millis(50);
const LONGEST_MOVE: Duration = Duration::from_secs(30);
const WRITING_BY_OTHERS: u32 = 0o022;
/// The mark of a folder such as `/tmp`.
const STICKY: u32 = 0o1000;

#[derive(clap::Args)]
pub struct Options {
    /// How many node processes; three or more survive the loss of any one
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(MOST_NODES)))]
    nodes: u16,

    /// Where the cluster keeps everything; the same folder brings the same cluster back
    #[arg(long)]
    dir: PathBuf,

    /// Deal the nodes into this many zones; with three or more, any one can be lost [default: one, this machine]
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u16).range(1..=2000))]
    zones: Option<u16>,

    #[command(flatten)]
    resources: Resources,

    /// More flags for every `cholla node`
    #[arg(last = true, value_name = "NODE FLAGS")]
    node_flags: Vec<String>,
}

pub async fn run(options: Options, output: Output) -> Result<(), Failure> {
    let mut interrupts = Interrupts::catch()?;
    let nodes = usize::from(options.nodes);
    if let Some(zones) = options.zones.filter(|&zones| zones > options.nodes) {
        return Err(
            invalid(format!("{zones} zones need {zones} nodes or more, and --nodes is {nodes}")).into()
        );
    }
    let dir = make(&options.dir)?;
    let (mut claim, ports) = claim_ports(&dir, nodes)?;
    // Its presence says that the cluster takes work.
    let description = dir.join("cluster.json");
    let _ = fs::remove_file(&description);

    let receipt = receipt_flags(&dir, nodes).map_err(cannot(format!("use {}", dir.display())))?;
    let flags = [options.resources.share(nodes, usize::MAX), receipt, options.node_flags].concat();
    let mut cluster = Cluster::spawn(&dir, ports, options.zones, &flags, |_| Ok(()))?;
    interrupts.guard(async { until_voters_rest(cluster.ready().await?).await }).await?;
    claim.keep();
    write_private(&description, &serde_json::to_vec_pretty(&cluster).map_err(invalid)?)?;

    let urls = cluster.urls();
    output.result(&json!({ "cluster": description, "urls": urls }), |_| {
        format!(
            "{} up. To use the cluster from another shell:\n\n  export CHOLLA_SERVER={}\n  \
             export CHOLLA_TOKEN=$(cat {})\n\nCtrl-C stops it.",
            count(nodes as u64, "node"),
            urls[..cluster.ports.seeds()].join(","),
            crate::cli::quoted(&dir.join("token")),
        )
    })?;
    if nodes == 1 {
        note("warning: with one node, nothing is saved twice");
    }
    while tokio::time::timeout(WATCH, interrupts.next()).await.is_err() {
        cluster.deaths().into_iter().for_each(note);
    }
    cluster.stop(GRACE).await;
    Ok(())
}

/// Gives two nodes a file to share, by which either folder can be trusted if the other is lost. A pair that grows needs it
/// until it has a leader, which removes it before a third node may vote.
fn receipt_flags(dir: &Path, nodes: usize) -> io::Result<Vec<String>> {
    let path = dir.join("receipt");
    if nodes == 2 {
        fs::File::options().create(true).append(true).mode(0o600).open(&path)?;
    }
    Ok(if path.try_exists()? { vec!["--receipt".into(), path.display().to_string()] } else { Vec::new() })
}

/// The first voters are neighbours. Until the leader has moved them apart, one rack's loss could stop the cluster.
async fn until_voters_rest(mut client: Client) -> Result<(), Error> {
    let began = Instant::now();
    while client.brief_status().await?.can_lose.voters_are_moving {
        if began.elapsed() > LONGEST_MOVE {
            note(
                "warning: the voters are still being moved apart; `cholla status` says what can be lost meanwhile",
            );
            break;
        }
        tokio::time::sleep(WATCH).await;
    }
    Ok(())
}

/// Prepares a folder for a cluster of `nodes`.
pub fn prepare(dir: &Path, nodes: usize) -> Result<(Claim, Home), Error> {
    let dir = make(dir)?;
    let (claim, ports) = claim_ports(&dir, nodes)?;
    Ok((claim, Home::new(&dir, &ports)))
}

fn make(dir: &Path) -> Result<PathBuf, Error> {
    let made = make_private(dir).and_then(|()| std::path::absolute(dir));
    let dir = made.map_err(cannot(format!("make {}", dir.display())))?;
    secure(&dir).map_err(cannot(format!("use {}", dir.display())))?;
    Ok(dir)
}

/// Whoever can put a `secret`, a `token` or a ledger in the folder is an operator of its cluster. So it must be this
/// user's, closed to others' writing, and hold nothing that they have left.
fn secure(dir: &Path) -> io::Result<()> {
    let me = rustix::process::geteuid().as_raw();
    let foreign = |path: &Path| {
        let path = path.display();
        io::Error::other(format!("{path} belongs to another user; run as that user, or name a new folder"))
    };
    if fs::metadata(dir)?.uid() != me {
        return Err(foreign(dir));
    }
    // Root needs no such trick, and may have left a `lost+found`.
    let check_entries = || {
        fs::read_dir(dir)?.flatten().try_for_each(|entry| match entry.metadata() {
            Ok(found) if ![me, 0].contains(&found.uid()) => Err(foreign(&entry.path())),
            _ => Ok(()),
        })
    };
    // A folder that others are using is refused unchanged. The second look is for what came in between.
    check_entries()?;
    if fs::metadata(dir)?.mode() & STICKY != 0 {
        return Err(io::Error::other("all users share it; name a new folder inside it"));
    }
    withhold(dir, WRITING_BY_OTHERS)?;
    check_entries()
}

/// The ledger knows its voters by address, so a folder keeps its ports for good.
fn claim_ports(dir: &Path, nodes: usize) -> Result<(Claim, Ports), Error> {
    let mut claim = Claim::lock(dir)?;
    let path = dir.join(PORTS_FILE);
    let former = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => recall_ports(dir),
        read => read.and_then(|json| Ok(serde_json::from_slice(&json)?)),
    };
    let former = former.map_err(cannot(format!("read {}", path.display())))?;
    let (dir, had) = (dir.display(), former.nodes());
    if nodes < had {
        return Err(invalid(format!("{dir} holds {had} nodes; pass --nodes {had} or more, or a new --dir")));
    }
    let ports = former.claim(nodes)?;
    if let Some(taken) =
        (0..had).map(|index| ports.node(index)).find(|a| std::net::TcpListener::bind(a).is_err())
    {
        return Err(Error::new(
            Code::Conflict,
            format!("{taken} is taken; stop the nodes of {dir} that still run"),
        ));
    }
    claim.record(&ports, had)?;
    Ok((claim, ports))
}

/// For a folder that has no file of ports: those that its nodes' ledgers remember, if any.
fn recall_ports(dir: &Path) -> io::Result<Ports> {
    let has_ledger = |node: &usize| data_folder(dir, *node).join(ledger::LEDGER_FILE).exists();
    let had = (0..MOST_NODES.into()).rfind(has_ledger).map_or(0, |last| last + 1);
    // A cluster of one works at any address, and may be a copy that is to run beside its original.
    if had == 1 && matches!(ledger::examine(&data_folder(dir, 0)), Ok(ledger::Holding::SoleVoter)) {
        return Ok(Ports::default());
    }
    let address = |node| match ledger::last_address(&data_folder(dir, node)) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Err(error),
        // The node deals with a damaged ledger when it starts.
        read => Ok(read.ok().flatten()),
    };
    Ok(Ports::recalled(&(0..had).map(address).collect::<io::Result<Vec<_>>>()?))
}
