//! A cluster that lasts for one command, and leaves nothing behind even if the command is killed. Only the variances of
//! large maps stay, in the user's cache.
//!
//! Pipes do the cleaning up, because the kernel closes them however a process ends. The nodes exit when
//! the command's end of the *tether* closes. A *keeper* process owns the folder, and removes it when
//! the command and all the nodes have let go of the *lease*.

use std::ffi::OsString;
use std::fs::Permissions;
use std::io::{self, BufRead, BufReader, PipeWriter, Write};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use api::client::Client;
use api::{Code, Error};

use super::{Cluster, Ports};
use crate::cli::cannot;

/// The fields are dropped in this order: the nodes end before their folder goes.
pub struct ScratchCluster {
    pub(super) cluster: Cluster,
    _tether: PipeWriter,
    _lease: PipeWriter,
    _keeper: Keeper,
}

struct Keeper(Child);

impl Drop for Keeper {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

impl ScratchCluster {
    pub fn token(&self) -> &str {
        &self.cluster.token
    }

    pub async fn start(nodes: usize, flags: &[String]) -> Result<(Self, Client), Error> {
        let (keeper, lease, dir) = lease_folder().map_err(cannot("make a temporary folder"))?;
        let (tethered, tether) = io::pipe().map_err(cannot("make a pipe"))?;
        let ports = Ports::default().claim(nodes)?.without_a_sole_seed();
        let cluster = Cluster::spawn(&dir, ports, None, flags, |node| {
            node.arg("--tethered").stdin(tethered.try_clone()?).stdout(lease.try_clone()?);
            cache_folder().inspect(|cache| _ = node.arg("--variances").arg(cache.join("variances")));
            Ok(())
        })?;
        let mut scratch = Self { cluster, _tether: tether, _lease: lease, _keeper: keeper };
        let client = scratch.cluster.ready().await?;
        Ok((scratch, client))
    }

    /// Returns when the last node has died, with what it said.
    pub async fn extinct(&mut self) -> Error {
        loop {
            tokio::time::sleep(Duration::from_millis(200)).await;
            let last = self.cluster.deaths().pop();
            if self.cluster.nodes.is_empty() {
                return Error::new(Code::NodesLost, last.unwrap_or_default());
            }
        }
    }
}

/// The user's own, by the XDG convention unless `$CHOLLA_CACHE` is set. There is none if that is empty.
fn cache_folder() -> Option<PathBuf> {
    let named = |variable| std::path::absolute(std::env::var_os(variable)?).ok();
    if std::env::var_os("CHOLLA_CACHE").is_some() {
        return named("CHOLLA_CACHE");
    }
    Some(named("XDG_CACHE_HOME").or_else(|| Some(named("HOME")?.join(".cache")))?.join("cholla"))
}

fn lease_folder() -> io::Result<(Keeper, PipeWriter, PathBuf)> {
    let (announcement, announcer) = io::pipe()?;
    let (leased, lease) = io::pipe()?;
    // A group of its own keeps the terminal's Ctrl-C from the keeper.
    let keeper = (Command::new(std::env::current_exe()?).arg("scratch").process_group(0))
        .stdin(leased)
        .stdout(announcer)
        .spawn()?;
    let mut path = Vec::new();
    BufReader::new(announcement).read_until(b'\n', &mut path)?;
    path.pop().ok_or_else(|| io::Error::other("check $TMPDIR"))?;
    Ok((Keeper(keeper), lease, OsString::from_vec(path).into()))
}

/// The whole life of the keeper.
pub fn keep() -> io::Result<()> {
    let folder =
        tempfile::Builder::new().prefix("cholla-").permissions(Permissions::from_mode(0o700)).tempdir()?;
    io::stdout().write_all(&[folder.path().as_os_str().as_bytes(), b"\n"].concat())?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    folder.close()
}

/// Ends this process when its standard input closes.
pub fn tether() {
    std::thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        std::process::exit(1);
    });
}
