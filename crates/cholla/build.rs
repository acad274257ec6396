//! Fingerprints the code that nodes must agree on: graphs, arithmetic, messages and the ledger's rules.

use std::path::{Path, PathBuf};
use std::{fs, io};

const SHARED: [&str; 7] = ["tile", "covariance", "ptg", "likelihood", "transport", "executor", "ledger"];

fn main() -> io::Result<()> {
    let mut hasher = blake3::Hasher::new();
    for name in SHARED {
        let sources = Path::new("..").join(name).join("src");
        println!("cargo::rerun-if-changed={}", sources.display());
        hash(&sources, &mut hasher)?;
    }
    println!("cargo::rustc-env=CHOLLA_FINGERPRINT={}", hasher.finalize());
    Ok(())
}

fn hash(path: &Path, hasher: &mut blake3::Hasher) -> io::Result<()> {
    if path.is_file() {
        hasher.update(&fs::read(path)?);
        return Ok(());
    }
    let mut entries: Vec<PathBuf> =
        fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?;
    entries.sort();
    entries.iter().try_for_each(|entry| hash(entry, hasher))
}
