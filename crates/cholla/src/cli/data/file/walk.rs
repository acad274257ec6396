//! Which files a folder or a glob stands for. `docs/data.md` states the walk, which Python and R make too.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use api::{Error, invalid};
use itertools::Itertools;
use table::Source;

use crate::cli::cannot;
use crate::cli::data::outgoing::Unchanged;

const WILDCARDS: [char; 3] = ['*', '?', '['];

/// The files in and below a folder, or those that match a glob, in the order of their paths. Nothing for any other path.
pub fn files_named_by(path: &Path) -> Result<Option<Vec<PathBuf>>, Error> {
    let mut walk = Walk { skips_marks: path.is_dir(), ..Walk::default() };
    if path.is_dir() {
        walk.visit(path, &["**".as_ref()])?;
    } else if !path.exists() && path.to_string_lossy().contains(WILDCARDS) {
        walk.visit("".as_ref(), &Vec::from_iter(path))?;
    } else {
        return Ok(None);
    }
    walk.found.sort_by(|a, b| a.as_os_str().cmp(b.as_os_str()));
    // Hard links have different real paths.
    let mut inodes = HashSet::new();
    walk.found.retain(|path| path.metadata().ok().is_none_or(|it| inodes.insert((it.dev(), it.ino()))));
    if walk.found.is_empty() {
        return Err(invalid(format!("cannot read {}: it has no files", path.display())));
    }
    Ok(Some(walk.found))
}

#[derive(Default)]
struct Walk {
    /// Whether names such as `_SUCCESS` are passed over, as hidden ones always are.
    skips_marks: bool,
    /// The real path of each visit, and how much of the glob was left. So a link repeats no file, and makes no loop.
    seen: HashSet<(PathBuf, usize)>,
    found: Vec<PathBuf>,
}

impl Walk {
    /// Finds the files that the `parts` of a glob lead to from a `path`.
    fn visit(&mut self, path: &Path, parts: &[&OsStr]) -> Result<(), Error> {
        let unreadable = || cannot(format!("read {}", path.display()));
        let real = Path::new(".").join(path).canonicalize().map_err(unreadable())?;
        if real.is_dir() == parts.is_empty() || !self.seen.insert((real.clone(), parts.len())) {
            return Ok(());
        }
        let Some((part, rest)) = parts.split_first() else {
            self.found.push(path.into());
            return Ok(());
        };
        let text = part.to_string_lossy();
        if !text.contains(WILDCARDS) {
            return match path.join(part).symlink_metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                _ => self.visit(&path.join(part), rest),
            };
        }
        // As in a shell, stars within a name are one, and `[^a]` is `[!a]`.
        let plain = String::from_iter(text.replace("[^", "[!").chars().dedup_by(|a, b| [*a, *b] == ['*'; 2]));
        let pattern = glob::Pattern::new(&plain).map_err(|error| invalid(format!("in {text}: {error}")))?;
        let names = fs::read_dir(&real).and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
        let mut names: Vec<_> = names.map_err(unreadable())?;
        names.sort();
        let is_deep = text == "**";
        if is_deep {
            self.visit(path, rest)?;
        }
        for name in names {
            let spelt = name.to_string_lossy();
            let is_hidden = spelt.starts_with('.') && !text.starts_with('.');
            if is_hidden || self.skips_marks && spelt.starts_with('_') || !pattern.matches(&spelt) {
                continue;
            }
            if is_deep {
                self.visit(&path.join(&name), parts)?;
            }
            self.visit(&path.join(&name), rest)?;
        }
        Ok(())
    }
}

/// A file that is open only during each read, since a folder may have more files than a process may hold open.
pub struct Closed {
    pub path: PathBuf,
    /// From when it was listed.
    pub about: Metadata,
}

impl Source for Closed {
    fn size(&self) -> u64 {
        self.about.len()
    }

    fn read_from(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        Unchanged { file: File::open(&self.path)?, about: self.about.clone() }.read_from(offset, buffer)
    }
}
