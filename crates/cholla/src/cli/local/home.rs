//! The folder of a local cluster. All its disks are in sight, so it needs no `cholla init` from an operator.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use itertools::Itertools;
use ledger::Holding;
use node::Key;

use super::{Ports, data_folder};
use crate::cli::folders::is_free;
use crate::cli::founding::{NewCluster, require_no_ledger, write_key};
use crate::cli::output::note;

pub struct Home {
    pub key_file: PathBuf,
    pub token_file: PathBuf,
    folders: Vec<PathBuf>,
    addresses: Vec<SocketAddr>,
    /// They are also the first voters.
    pub seeds: Vec<SocketAddr>,
}

impl Home {
    pub fn new(dir: &Path, ports: &Ports) -> Self {
        Self {
            key_file: dir.join("secret"),
            token_file: dir.join("token"),
            folders: (0..ports.nodes()).map(|node| data_folder(dir, node)).collect(),
            addresses: (0..ports.nodes()).map(|node| ports.node(node)).collect(),
            seeds: (0..ports.seeds()).map(|node| ports.node(node)).collect(),
        }
    }

    /// Founds the cluster if it is new, grows it if it was one node, and gives it a key if it has none.
    pub fn make_ready(&self) -> io::Result<()> {
        let (first, others) = (&self.folders[0], &self.folders[1..]);
        if self.seeds.is_empty() {
            return Ok(());
        }
        if self.folders.iter().all(|folder| is_free(folder)) {
            return self.with_new_key(None, |cluster| cluster.found(first));
        }
        let key = table::read_text(&self.key_file).ok().and_then(|text| Key::parse(&text));
        let has_key = key.is_some_and(|key| key.cluster.is_some());
        if others.is_empty() && !has_key {
            return Ok(());
        }
        // If another node has run, the first one's disk may be from before the cluster grew. That node then refuses it.
        if others.iter().all(|folder| require_no_ledger(folder).is_ok()) && self.needs_new_voters(first)? {
            return self.with_new_key(None, |cluster| cluster.grow(first));
        }
        if has_key {
            return Ok(());
        }
        let clusters = self.folders.iter().filter_map(|folder| ledger::examine(folder).ok()?.cluster());
        match clusters.unique().at_most_one() {
            Ok(cluster) => cluster.map_or(Ok(()), |cluster| write_key(&self.key_file, cluster)),
            Err(_) => {
                Err(io::Error::other("its nodes' folders are of different clusters; move the strays away"))
            }
        }
    }

    /// Has `unpack` put a backup into the first folder. That is refused while any node has a ledger, so the key and the
    /// token that it replaces open nothing here.
    pub fn restore<T>(&self, unpack: impl FnOnce(&NewCluster, &Path) -> io::Result<T>) -> io::Result<T> {
        self.folders.iter().try_for_each(|folder| require_no_ledger(folder))?;
        self.with_new_key(Some(self.token_file.clone()), |cluster| unpack(cluster, &self.folders[0]))
    }

    fn needs_new_voters(&self, first: &Path) -> io::Result<bool> {
        Ok(match ledger::examine(first)? {
            Holding::SoleVoter => true,
            // A command that was to start more nodes has failed before any ran.
            Holding::FirstLog { voters, .. } => !voters.iter().all(|voter| self.addresses.contains(voter)),
            _ => false,
        })
    }

    /// Has `begin` start a cluster. The key is set aside, and so is a token that is replaced or goes only with that key:
    /// they may be all that opens a cluster whose folders are elsewhere. They are put back if `begin` fails.
    fn with_new_key<T>(
        &self,
        token_file: Option<PathBuf>,
        begin: impl FnOnce(&NewCluster) -> io::Result<T>,
    ) -> io::Result<T> {
        let token_goes = token_file.is_some()
            || table::read_text(&self.token_file).is_ok_and(|token| node::cluster_of_token(&token).is_some());
        let key_file = (self.seeds.len() > 1).then(|| self.key_file.clone());
        let mut moved = Vec::new();
        let begun = std::iter::once(&self.key_file)
            .chain(token_goes.then_some(&self.token_file))
            .filter(|file| file.symlink_metadata().is_ok())
            .try_for_each(|file| set_aside(file).map(|aside| moved.push((file, aside))))
            .and_then(|()| begin(&NewCluster { voters: self.seeds.clone(), key_file, token_file }));
        for (file, aside) in moved {
            if begun.is_ok() || fs::rename(&aside, file).is_err() {
                note(format_args!("The former {} is now {}", file.display(), aside.display()));
            }
        }
        begun
    }
}

/// Gives a file a name that no other has, and returns that.
fn set_aside(file: &Path) -> io::Result<PathBuf> {
    let mut names = (1..).map(|nth| file.with_extension(format!("former-{nth}")));
    let aside = names.find(|name| name.symlink_metadata().is_err()).expect("the names have no end");
    fs::rename(file, &aside).map(|()| aside)
}
