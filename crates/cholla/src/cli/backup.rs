//! `cholla backup` and `cholla restore`. A backup is laid out as a data folder: the ledger's file, and `datasets/`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use api::client::Client;
use api::{Code, Error};
use ledger::{Inventory, LEDGER_FILE};
use node::datasets::{Disk, FOLDER, Verified};
use serde_json::json;

use super::output::{Failure, Output, count, note};
use super::progress;
use super::session::{Interrupts, Server};
use super::{admin, cannot, invalid, local};

const RELEASE_PATIENCE: std::time::Duration = std::time::Duration::from_secs(2);

#[derive(clap::Args)]
pub struct BackupOptions {
    /// A new folder. It appears only when the backup is complete and has been read back
    folder: PathBuf,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("target").args(["data", "dir"]).required(true)))]
pub struct RestoreOptions {
    /// A folder that `cholla backup` wrote. It is not changed
    backup: PathBuf,

    /// The empty data folder of the new cluster's first node
    #[arg(long, value_name = "DIR", requires = "address")]
    data: Option<PathBuf>,
    /// Where other nodes will reach that node: its --advertise, or else its --listen
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "dir")]
    address: Option<String>,

    /// Instead of --data: a new folder for `cholla up`
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The number of nodes that `cholla up` will start
    #[arg(long, value_name = "N", default_value_t = 1, conflicts_with = "data")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=2000))]
    nodes: u16,
}

pub async fn backup(options: BackupOptions, output: Output) -> Result<(), Failure> {
    let (mut interrupts, mut client) = (Interrupts::catch()?, options.server.client()?);
    let writing = || cannot(format!("write {}", options.folder.display()));
    let folder = std::path::absolute(&options.folder).map_err(writing())?;
    require_empty(&folder)?;
    let parent = folder.parent().unwrap_or(&folder);
    let draft = private_draft(parent).map_err(writing())?;
    let hold = rand::random();
    let downloaded = interrupts.guard(download(&mut client, draft.path(), hold)).await;
    // A hold that is not released lapses.
    drop(tokio::time::timeout(RELEASE_PATIENCE, client.release_hold(hold)).await);
    let inventory = downloaded?;
    sync(draft.path()).map_err(writing())?;
    fs::rename(draft.path(), &folder).and_then(|()| sync(parent)).map_err(writing())?;
    report(output, &inventory, |held| format!("Backed up {held} to {}", options.folder.display()))
}

async fn download(client: &mut Client, draft: &Path, hold: u64) -> Result<Inventory, Error> {
    let _spinner = progress::spinner("copying the ledger and the datasets");
    client.discover_voters().await?;
    client.download(&format!("/v1/backup/ledger?hold={hold}"), &draft.join(LEDGER_FILE)).await?;
    let inventory = ledger::inspect_backup(draft).map_err(cannot("read the copy of the ledger"))?;
    let (disk, arriving) = (Disk::open(draft.join(FOLDER)), draft.join("arriving"));
    for (hash, id) in &inventory.files {
        let downloaded = client.download(&format!("/v1/backup/datasets/{id}?hold={hold}"), &arriving).await;
        downloaded.map_err(|error| Error::new(error.code, format!("dataset {id}: {}", error.message)))?;
        let file =
            fs::File::open(&arriving).and_then(|file| Verified::open(file, *hash)).map_err(|error| {
                Error::new(Code::Unavailable, format!("dataset {id} arrived damaged ({error}); try again"))
            })?;
        let saved = fs::remove_file(&arriving).and_then(|()| disk.save(&file));
        saved.map_err(cannot(format!("write dataset {id}")))?;
    }
    Ok(inventory)
}

pub fn restore(options: &RestoreOptions, output: Output) -> Result<(), Failure> {
    let mut claim = None;
    let (data, address, next) = match (&options.data, &options.address, &options.dir) {
        (Some(data), Some(address), _) => {
            let next =
                "Start this node, then the others on empty folders, all with this one among their seeds.";
            (data.clone(), admin::resolve(address)?, next.to_owned())
        }
        (_, _, Some(dir)) => {
            let (claimed, data, address) = local::up::first_node(dir, options.nodes.into())?;
            claim = Some(claimed);
            (data, address, format!("Now run `cholla up --nodes {} --dir {}`.", options.nodes, dir.display()))
        }
        _ => return Err(invalid("give --data and --address, or --dir").into()),
    };
    let restoring = format!("restore {} into {}", options.backup.display(), data.display());
    let inventory = unpack(&options.backup, &data, address).map_err(cannot(restoring))?;
    claim.iter_mut().for_each(|claim| claim.keep());
    note("any token that was revoked after this backup is valid again; go through `cholla token list`");
    report(output, &inventory, |held| format!("Restored {held}. {next}"))
}

/// The ledger's file takes its place last, so a restore that was cut short can be run again.
fn unpack(backup: &Path, data: &Path, address: SocketAddr) -> io::Result<Inventory> {
    if data.join(LEDGER_FILE).exists() {
        return Err(io::Error::other("that folder already holds a ledger; move the folder away first"));
    }
    node::make_private(data)?;
    local::withhold(data, local::OTHERS)?;
    let draft = private_draft(data)?;
    io::copy(
        &mut fs::File::open(backup.join(LEDGER_FILE))?,
        &mut fs::File::create(draft.path().join(LEDGER_FILE))?,
    )?;
    let inventory = ledger::inspect_backup(draft.path())?;
    let (from, to) = (Disk::open(backup.join(FOLDER)), Disk::open(data.join(FOLDER)));
    for (hash, id) in &inventory.files {
        let file =
            from.read(hash).ok_or_else(|| io::Error::other(format!("dataset {id} is missing or damaged")))?;
        to.save(&file)?;
    }
    ledger::restore_backup(draft.path(), address)?;
    fs::rename(draft.path().join(LEDGER_FILE), data.join(LEDGER_FILE))?;
    sync(data).map(|()| inventory)
}

fn require_empty(folder: &Path) -> Result<(), Error> {
    match local::is_empty(folder) {
        true => Ok(()),
        false => Err(invalid(format!("{} is not an empty folder; name a new one", folder.display()))),
    }
}

/// A folder that is removed unless it is renamed. Only its owner can read it, because it holds everyone's data.
fn private_draft(parent: &Path) -> io::Result<tempfile::TempDir> {
    let owner_only = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    tempfile::Builder::new().prefix(".cholla-draft-").permissions(owner_only).tempdir_in(parent)
}

fn sync(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

fn report(
    output: Output,
    inventory: &Inventory,
    sentence: impl FnOnce(String) -> String,
) -> Result<(), Failure> {
    let (fits, files) = (inventory.fits, inventory.files.len() as u64);
    output.result(&json!({ "fits": fits, "files": files }), |_| {
        sentence(format!("{} and {}", count(fits, "fit"), count(files, "data file")))
    })?;
    Ok(())
}
