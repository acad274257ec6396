//! `cholla init`, `cholla key` and `cholla recover`, and the step that every new cluster begins with.

use std::fs;
use std::io::{self, Write};
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, fchown};
use std::path::{Path, PathBuf};

use api::Error;
use itertools::Itertools;
use ledger::{ClusterId, Holding, LEDGER_FILE, Lineage};
use node::datasets::{FOLDER, continue_history};
use node::{Key, draw_secret, draw_token};
use serde_json::json;

use super::folders::Draft;
use super::output::{Failure, Output, count};
use super::{cannot, invalid, local};

/// The ledger has no more voters than this.
const MOST_VOTERS: usize = 5;

/// The flags that `init` and `restore` share.
#[derive(clap::Args)]
pub struct NewClusterOptions {
    /// The first two to five voters, each as it will --advertise itself. The node of this folder is one of them, and all
    /// must be started once [default: a cluster of one, which has no key]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "secret_file")]
    voters: Vec<String>,

    /// A new file for the cluster's key, which every node needs
    #[arg(long, value_name = "FILE", requires = "voters")]
    secret_file: Option<PathBuf>,

    /// A new file for the operator's token, which every node needs
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("folder").args(["data", "from"]).required(true)))]
pub struct InitOptions {
    /// The empty data folder of the new cluster's first node
    #[arg(long, value_name = "DIR", requires = "token_file")]
    data: Option<PathBuf>,

    /// Instead of --data: the folder of a stopped cluster of one, which grows in place and keeps its work and its tokens
    #[arg(long, value_name = "DIR", requires = "voters", conflicts_with = "token_file")]
    from: Option<PathBuf>,

    #[command(flatten)]
    cluster: NewClusterOptions,
}

#[derive(clap::Args)]
pub struct KeyOptions {
    /// The data folder of a stopped node of the cluster
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// The file for the key. If it holds a secret, the key keeps that; if it is missing, the key gets a new one
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
}

#[derive(clap::Args)]
pub struct RecoverOptions {
    /// The data folder of a surviving voter, which must be stopped
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Two to five new voters, each as it will --advertise itself. The node of this folder is one of them, and all must
    /// be started once
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true)]
    voters: Vec<String>,

    // Brings back a cluster whose quorum is gone. It must be given each time, since results that only the lost
    // voters had are given up. Give it only when their disks will never return. Nothing was measured. See
    // journal/decisions/stale-disks.md.
    /// Accept that whatever only the lost voters had is lost
    #[arg(long, required = true)]
    accept_loss: bool,
}

/// A cluster that is about to begin.
pub struct NewCluster {
    pub voters: Vec<SocketAddr>,
    /// A cluster of one has none.
    pub key_file: Option<PathBuf>,
    /// One that grows keeps the token that it has, and `cholla up` makes its own.
    pub token_file: Option<PathBuf>,
}

impl NewClusterOptions {
    pub fn resolve(&self) -> Result<NewCluster, Error> {
        // A cluster of one votes at whatever address its node is started on.
        let anywhere = || Ok(vec![SocketAddr::from(([127, 0, 0, 1], 7400))]);
        let voters = if self.voters.is_empty() { anywhere() } else { resolve_voters(&self.voters) }?;
        Ok(NewCluster { voters, key_file: self.secret_file.clone(), token_file: self.token_file.clone() })
    }
}

impl NewCluster {
    /// Writes an empty first log into `data`.
    pub fn found(&self, data: &Path) -> io::Result<()> {
        self.begin_in(data, |draft, id| ledger::found(draft, id, &self.voters))
    }

    /// Takes over the log of the cluster of one in `data`.
    pub fn grow(&self, data: &Path) -> io::Result<()> {
        let id = ClusterId::draw();
        self.with_key_and_token(id, || {
            let former = ledger::grow(data, id, &self.voters)?;
            // If this fails, the node only sets its files aside.
            drop(continue_history(&data.join(FOLDER), former, Lineage::new(id)));
            Ok(())
        })
    }

    /// Has `write` make the ledger's file in a draft folder. It takes its place in `data` last, so that a command which
    /// was cut short leaves no cluster. No other command can begin in `data` meanwhile.
    pub fn begin_in<T>(
        &self,
        data: &Path,
        write: impl FnOnce(&Path, ClusterId) -> io::Result<T>,
    ) -> io::Result<T> {
        require_no_ledger(data)?;
        node::make_private(data)?;
        let folder = fs::File::open(data)?;
        if let Err(fs::TryLockError::WouldBlock) = folder.try_lock() {
            return Err(io::Error::other("another command is making a cluster there"));
        }
        // Another command may have ended meanwhile.
        require_no_ledger(data)?;
        local::withhold(data, local::OTHERS)?;
        let (draft, id) = (Draft::begin_in(data)?, ClusterId::draw());
        let written = write(draft.path(), id)?;
        local::withhold(&draft.path().join(LEDGER_FILE), local::OTHERS)?;
        self.with_key_and_token(id, || fs::rename(draft.path().join(LEDGER_FILE), data.join(LEDGER_FILE)))?;
        sync(data).map(|()| written)
    }

    /// Writes the key and the token, and removes them again unless `commit` then puts the first log in place. No file is
    /// overwritten, since it may hold the only key of another cluster.
    fn with_key_and_token(&self, id: ClusterId, commit: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let key = self.key_file.iter().map(|path| (path, Key::line(id, &draw_secret())));
        // A cluster of one gets another id when it grows, and keeps its token.
        let draw = || if self.key_file.is_some() { draw_token(id) } else { draw_secret() };
        let token = self.token_file.iter().map(|path| (path, draw() + "\n"));
        let mut made = Vec::new();
        let written = key.chain(token).try_for_each(|(path, line)| {
            let draft = draft_beside(path, &line);
            draft.and_then(|draft| Ok(draft.persist_noclobber(path)?)).map_err(|error| {
                io::Error::other(match error.kind() {
                    io::ErrorKind::AlreadyExists => format!(
                        "{} exists, and a new cluster has a new key and a new token; move it away, or name a new file",
                        path.display()
                    ),
                    _ => format!("{} cannot be written ({})", path.display(), error.kind()),
                })
            })?;
            made.push(path);
            sync(parent(path))
        });
        written
            .and_then(|()| commit())
            .inspect_err(|_| made.iter().for_each(|path| drop(fs::remove_file(path))))
    }

    /// What the operator does next.
    pub fn next_steps(&self) -> String {
        if self.key_file.is_none() {
            return "Start its node with that token, and with no --seeds or --secret-file.".into();
        }
        let files = self.key_file.iter().chain(&self.token_file).map(|path| path.display()).join(" and ");
        format!(
            "Copy {files} to every node. Then start the voters, {}: this one on its folder, and the others on empty ones.",
            self.voters.iter().join(", ")
        )
    }
}

pub fn init(options: &InitOptions, output: Output) -> Result<(), Failure> {
    let cluster = options.cluster.resolve()?;
    let (data, made) = match (&options.data, &options.from) {
        (Some(data), _) => (data, cluster.found(data)),
        (_, Some(data)) => (data, cluster.grow(data)),
        _ => return Err(invalid("give --data or --from").into()),
    };
    made.map_err(cannot(format!("begin a cluster in {}", data.display())))?;
    let message = format!("A new cluster begins in {}. {}", data.display(), cluster.next_steps());
    report(output, message)
}

pub fn key(KeyOptions { data, secret_file }: &KeyOptions, output: Output) -> Result<(), Failure> {
    let holding = ledger::examine(data).map_err(cannot(format!("read {}", data.display())))?;
    let cluster = holding.cluster().ok_or_else(|| {
        let data = data.display();
        invalid(match holding {
            Holding::SoleVoter => {
                format!("{data} holds a cluster of one, which needs no key; `cholla init --from` grows it")
            }
            _ => format!("{data} holds no cluster in use; name the folder of another node"),
        })
    })?;
    write_key(secret_file, cluster).map_err(cannot(format!("write {}", secret_file.display())))?;
    report(
        output,
        format!("{} holds the key of cluster {cluster}. Copy it to every node.", secret_file.display()),
    )
}

/// Makes the file hold a key of a cluster that exists, with the secret that it has or else a new one.
pub fn write_key(file: &Path, cluster: ClusterId) -> io::Result<()> {
    if !file.try_exists()? {
        draft_beside(file, &Key::line(cluster, &draw_secret()))?.persist_noclobber(file)?;
        return sync(parent(file));
    }
    let file = &file.canonicalize()?;
    let key = Key::parse(&table::read_text(file)?);
    let key = key.ok_or_else(|| io::Error::other("it holds neither a secret nor a key; name a new file"))?;
    if let Some(other) = key.cluster.filter(|&named| named != cluster) {
        return Err(io::Error::other(format!(
            "it holds the key of another cluster, {other}; name a new file"
        )));
    }
    // Whoever could read the secret must be able to read the key.
    let (draft, former) = (draft_beside(file, &Key::line(cluster, &key.secret))?, fs::metadata(file)?);
    fchown(&draft, Some(former.uid()), Some(former.gid()))?;
    draft.as_file().set_permissions(former.permissions())?;
    draft.persist(file)?;
    sync(parent(file))
}

pub fn recover(RecoverOptions { data, voters, .. }: &RecoverOptions, output: Output) -> Result<(), Failure> {
    let voters = resolve_voters(voters)?;
    let kept =
        ledger::force_recovery(data, &voters).map_err(cannot(format!("recover {}", data.display())))?;
    let source = match kept.was_set_aside {
        true => {
            ", from the log that this node had set aside; it lacks all that was saved since an earlier recovery"
        }
        false => "",
    };
    let mut message = format!(
        "Recovered {}, up to log entry {}{source}. Start every node, with this one among its seeds. Work goes on once all of \
         {} are up.",
        count(kept.saved, "saved evaluation"),
        kept.index,
        voters.iter().join(", ")
    );
    if kept.suspended_tokens > 0 {
        message += &format!(
            "\nSuspended {}, since this log may lack a revocation. Once the cluster works, run `cholla token list` with \
             the token that the nodes are started with. {}",
            count(kept.suspended_tokens as u64, "issued token"),
            super::admin::HOW_TO_CONFIRM
        );
    }
    report(output, message)
}

fn report(output: Output, message: String) -> Result<(), Failure> {
    Ok(output.result(&json!({ "message": message }), |_| message.clone())?)
}

fn resolve_voters(names: &[String]) -> Result<Vec<SocketAddr>, Error> {
    let resolve =
        |name: &String| node::address_of(name).map_err(cannot(format!("resolve {name} as HOST:PORT")));
    let voters: Vec<_> = names.iter().map(resolve).try_collect()?;
    let named = || names.iter().zip(&voters);
    if !(2..=MOST_VOTERS).contains(&voters.len()) {
        return Err(invalid(format!(
            "--voters takes 2 to {MOST_VOTERS} nodes; three survive the loss of any one"
        )));
    }
    if let Some(twice) = voters.iter().duplicates().next() {
        return Err(invalid(format!("--voters names {twice} twice")));
    }
    if let Some((name, _)) = named().find(|(_, voter)| voter.ip().is_unspecified() || voter.port() == 0) {
        return Err(invalid(format!(
            "no node can dial {name}; name each voter as it will --advertise itself"
        )));
    }
    match named().find(|(_, voter)| voter.ip().is_loopback()) {
        Some((name, voter)) if voters.iter().any(|other| !other.ip().is_loopback()) => Err(invalid(format!(
            "{name} gives {voter}, which the voters on other machines cannot dial; name an address that they reach, \
             or take this host's name off the loopback line of /etc/hosts"
        ))),
        _ => Ok(voters),
    }
}

pub fn require_no_ledger(data: &Path) -> io::Result<()> {
    match data.join(LEDGER_FILE).exists() {
        true => Err(io::Error::other(format!(
            "{} already holds a ledger; move that folder away first",
            data.display()
        ))),
        false => Ok(()),
    }
}

/// A synced file that only its owner can read, and that is removed unless it is given a name. A missing folder is made.
fn draft_beside(path: &Path, line: &str) -> io::Result<tempfile::NamedTempFile> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(parent(path))?;
    let mut draft = tempfile::NamedTempFile::new_in(parent(path))?;
    draft.write_all(line.as_bytes())?;
    draft.as_file().sync_all().map(|()| draft)
}

pub fn sync(folder: &Path) -> io::Result<()> {
    fs::File::open(folder)?.sync_all()
}

pub fn parent(file: &Path) -> &Path {
    file.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
