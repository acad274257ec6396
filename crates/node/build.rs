//! Names the build by a hash of its sources, so that nodes of two builds share no gang.
//!
//! A gang must agree on the graphs, the arithmetic and the tiles' bytes. Those run through every crate and several
//! dependencies, so all Rust sources count, with the lock file. To keep a node out over a changed comment costs an
//! upgrade; to admit one over a changed message could hang a gang.
//! Only the command line is left out: nodes need not agree on it, and each edit there would rebuild this crate.

use std::path::{Path, PathBuf};
use std::{fs, io};

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    let crates = entries(Path::new(".."))?.into_iter().filter(|name| !name.ends_with("cholla"));
    let sources = crates.map(|name| name.join("src"));
    for path in sources.filter(|folder| folder.is_dir()).chain(["../../Cargo.lock".into()]) {
        println!("cargo::rerun-if-changed={}", path.display());
        hash(&path, &mut hasher)?;
    }
    println!("cargo::rustc-env=CHOLLA_BUILD={}", hasher.finalize());
    Ok(())
}

fn hash(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if path.is_dir() {
        entries(path)?.iter().try_for_each(|entry| hash(entry, hasher))?;
    } else if path.extension().is_some_and(|kind| kind == "rs" || kind == "lock") {
        hasher.update(&fs::read(path)?);
    }
    Ok(())
}

/// In one order on every machine.
fn entries(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut entries: Vec<_> =
        fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    entries.sort();
    Ok(entries)
}
