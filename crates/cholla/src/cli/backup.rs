//! `cholla backup` and `cholla restore`. A backup is laid out as a data folder: the ledger's file, and `datasets/`.

use std::path::{Path, PathBuf};
use std::{fs, io};

use api::client::Client;
use api::{Code, Error};
use ledger::{Digest, Inventory, LEDGER_FILE, Lineage};
use node::datasets::{Disk, FOLDER, Verified};
use serde_json::json;

use super::folders::{Draft, is_free};
use super::founding::{NewCluster, NewClusterOptions, sync};
use super::output::{Failure, Output, count, note};
use super::progress;
use super::session::{Interrupts, Server};
use super::{cannot, invalid, local};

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
    #[arg(long, value_name = "DIR", requires = "token_file")]
    data: Option<PathBuf>,
    #[command(flatten)]
    cluster: NewClusterOptions,

    /// Instead of all those: a new folder for `cholla up`
    #[arg(long, value_name = "DIR", conflicts_with_all = ["voters", "secret_file", "token_file"])]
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
    // A folder that exists may be a mount point or a link, which a renamed draft could not replace.
    let exists = folder.is_dir();
    let draft = Draft::begin_in(if exists { &folder } else { parent }).map_err(writing())?;
    let hold = rand::random();
    let downloaded = interrupts.guard(download(&mut client, draft.path(), hold)).await;
    // A hold that is not released lapses.
    drop(tokio::time::timeout(RELEASE_PATIENCE, client.release_hold(hold)).await);
    let inventory = downloaded?;
    // Another backup may have got there meanwhile.
    require_empty(&folder)?;
    sync(draft.path()).map_err(writing())?;
    let placed = match exists {
        true => move_contents(draft.path(), &folder),
        false => fs::rename(draft.path(), &folder).and_then(|()| sync(parent)),
    };
    placed.map_err(writing())?;
    report(output, &inventory, |held| format!("Backed up {held} to {}", options.folder.display()))
}

/// The ledger's file goes last, so a folder that has it is a whole backup.
fn move_contents(draft: &Path, folder: &Path) -> io::Result<()> {
    for name in [FOLDER, LEDGER_FILE].into_iter().filter(|name| draft.join(name).exists()) {
        local::withhold(&draft.join(name), local::OTHERS)?;
        fs::rename(draft.join(name), folder.join(name))?;
        sync(folder)?;
    }
    Ok(())
}

async fn download(client: &mut Client, draft: &Path, hold: u64) -> Result<Inventory, Error> {
    let _spinner = progress::spinner("copying the ledger and the datasets");
    client.discover_voters().await?;
    client.download(&format!("/v1/backup/ledger?hold={hold}"), &draft.join(LEDGER_FILE)).await?;
    let inventory = ledger::inspect_backup(draft).map_err(cannot("read the copy of the ledger"))?;
    let (disk, arriving) = (Disk::open(draft.join(FOLDER)), draft.join("arriving"));
    for (hash, (id, bytes)) in &inventory.files {
        let path = format!(
            "/v1/backup/datasets/{id}?hold={hold}&from={}&bytes={}",
            bytes.start,
            bytes.end - bytes.start
        );
        let downloaded = client.download(&path, &arriving).await;
        downloaded.map_err(|error| Error::new(error.code, format!("dataset {id}: {}", error.message)))?;
        let file = Verified::open(&arriving, *hash).map_err(|error| {
            Error::new(Code::Unavailable, format!("dataset {id} arrived damaged ({error}); try again"))
        })?;
        let saved = fs::remove_file(&arriving).and_then(|()| disk.save(&file));
        saved.map_err(cannot(format!("write dataset {id}")))?;
    }
    Ok(inventory)
}

pub fn restore(options: &RestoreOptions, output: Output) -> Result<(), Failure> {
    let restore = |cluster: &NewCluster, data: &Path| unpack(&options.backup, cluster, data);
    let restoring =
        |into: &Path| cannot(format!("restore {} into {}", options.backup.display(), into.display()));
    if options.backup.join(LEDGER_FILE).exists()
        && let Some(into) = options.data.iter().chain(&options.dir).find(|it| is_within(it, &options.backup))
    {
        let why = format!(
            "{} is in the backup, which must stay as it is; name a folder outside it",
            into.display()
        );
        return Err(invalid(why).into());
    }
    let (inventory, next) = match (&options.data, &options.dir) {
        (Some(data), _) => {
            let cluster = options.cluster.resolve()?;
            (restore(&cluster, data).map_err(restoring(data))?, cluster.next_steps())
        }
        (_, Some(dir)) => {
            let (mut claim, home) = local::up::prepare(dir, options.nodes.into())?;
            let inventory = home.restore(restore).map_err(restoring(dir))?;
            claim.keep();
            (
                inventory,
                format!("Now run `cholla up --nodes {} --dir {}`.", options.nodes, super::quoted(dir)),
            )
        }
        _ => return Err(invalid("give --data or --dir").into()),
    };
    note(format_args!(
        "every issued token is suspended, and `cholla token list` shows them. {} Or give each analyst a new one for \
         the same work, with `cholla token issue NAME --inherit`.",
        super::admin::HOW_TO_CONFIRM
    ));
    report(output, &inventory, |held| format!("Restored {held}. {next}"))
}

/// The `path` need not exist yet.
fn is_within(path: &Path, folder: &Path) -> bool {
    let path = std::path::absolute(path).unwrap_or_default();
    let existing = path.ancestors().find_map(|it| it.canonicalize().ok());
    existing.zip(folder.canonicalize().ok()).is_some_and(|(path, folder)| path.starts_with(folder))
}

/// The files that a restore has put in a `data` folder. They go again unless its ledger follows.
struct Added<'a> {
    data: &'a Path,
    files: Vec<Digest>,
}

impl Drop for Added<'_> {
    fn drop(&mut self) {
        if !self.files.is_empty() && !self.data.join(LEDGER_FILE).exists() {
            let disk = Disk::open(self.data.join(FOLDER));
            disk.erase(&self.files);
            disk.remove_note_if_empty();
            drop(fs::remove_dir(self.data.join(FOLDER)));
        }
    }
}

fn unpack(backup: &Path, cluster: &NewCluster, data: &Path) -> io::Result<Inventory> {
    let unpacked = cluster.begin_in(data, |draft, id| {
        io::copy(
            &mut fs::File::open(backup.join(LEDGER_FILE))?,
            &mut fs::File::create(draft.join(LEDGER_FILE))?,
        )?;
        let inventory = ledger::inspect_backup(draft)?;
        let from = Disk::open(backup.join(FOLDER));
        // Files that are there already keep their note, so the node will set them aside.
        let to = Disk::open(data.join(FOLDER)).noting(move || Some(Lineage::new(id)));
        to.remove_note_if_empty();
        let mut added = Added { data, files: Vec::new() };
        for (hash, (id, _)) in &inventory.files {
            let file = from
                .read(hash)
                .ok_or_else(|| io::Error::other(format!("dataset {id} is missing or damaged")))?;
            added.files.extend(Some(*hash).filter(|hash| !to.has(hash)));
            to.save(&file)?;
        }
        ledger::restore_backup(draft, id, &cluster.voters).map(|()| (inventory, added))
    });
    unpacked.map(|(inventory, _)| inventory)
}

fn require_empty(folder: &Path) -> Result<(), Error> {
    match is_free(folder) {
        true => Ok(()),
        false => Err(invalid(format!("{} is not an empty folder; name a new one", folder.display()))),
    }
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
