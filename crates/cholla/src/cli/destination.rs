//! A file for a command's result, which appears whole or not at all.

use std::fs::{File, Metadata, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use api::Error;
use flate2::Compression;
use flate2::write::GzEncoder;
use itertools::Itertools;
use tempfile::NamedTempFile;

use super::data::files_named_by;
use super::founding::{parent, sync};
use super::{cannot, invalid};

/// What a command writes.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Csv,
    /// Either, by the ending.
    CsvOrTiff,
    Png,
    Json,
}

impl Format {
    /// The endings that a file of it may have, the usual one first.
    fn endings(self) -> &'static [&'static str] {
        match self {
            Self::Csv => &["csv", "csv.gz", "txt"],
            Self::CsvOrTiff => &["csv", "csv.gz", "txt", "tif", "tiff"],
            Self::Png => &["png"],
            Self::Json => &["json", "json.gz"],
        }
    }

    /// Refuses a path whose ending promises other contents. One without an ending promises nothing.
    fn check(self, path: &Path) -> Result<(), Error> {
        let name = path.to_string_lossy().to_lowercase();
        if path.extension().is_none() || self.endings().iter().any(|it| name.ends_with(&format!(".{it}"))) {
            return Ok(());
        }
        let (usual, all) = (self.endings()[0], self.endings().join(" or ."));
        let elsewhere = match self {
            Self::CsvOrTiff => ". For NetCDF, use `save` in Python or `cholla_write` in R",
            Self::Csv | Self::Png | Self::Json => "",
        };
        Err(invalid(format!(
            "{} would hold {}, which is not what its name says; end the name in .{all}{elsewhere}",
            path.display(),
            usual.to_uppercase()
        )))
    }
}

pub struct Destination {
    path: PathBuf,
    /// A pipe, a device or a descriptor, which is added to and never replaced.
    is_stream: bool,
    is_gzipped: bool,
    pub is_tiff: bool,
}

impl Destination {
    /// Fails at once if the path is given and cannot be written in this format, so that no computation is wasted.
    pub fn of(path: &Option<PathBuf>, format: Format) -> Result<Option<Self>, Error> {
        path.as_deref().map(|path| Self::new(path, format)).transpose()
    }

    fn new(path: &Path, format: Format) -> Result<Self, Error> {
        format.check(path)?;
        let ends_in = |text| path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case(text));
        let (is_gzipped, is_tiff) = (ends_in("gz"), ends_in("tif") || ends_in("tiff"));
        let is_stream = is_stream(path);
        let destination = Self {
            path: if is_stream { path.into() } else { resolved(path) },
            is_stream,
            is_gzipped,
            is_tiff,
        };
        let tried = match is_stream {
            true if path.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
            true => Ok(()),
            false => destination.draft().map(drop),
        };
        tried.map_err(cannot(format!("write {}", path.display())))?;
        Ok(destination)
    }

    /// If that fails, the contents are [rescued](rescue).
    pub fn write(&self, fill: impl Fn(&mut dyn Write) -> io::Result<()>) -> Result<(), Error> {
        let write_to = |file: &File| {
            if self.is_gzipped {
                let mut file = BufWriter::new(GzEncoder::new(file, Compression::default()));
                fill(&mut file)?;
                return file.into_inner()?.finish().map(drop);
            }
            let mut file = BufWriter::new(file);
            fill(&mut file).and_then(|()| file.flush())
        };
        let written = match self.is_stream {
            true => self.stream().and_then(|file| write_to(&file)),
            false => self.draft().and_then(|draft| {
                write_to(draft.as_file())?;
                draft.as_file().sync_all()?;
                draft.persist(&self.path)?;
                // A folder that may be written but not read cannot be synced.
                drop(sync(parent(&self.path)));
                Ok(())
            }),
        };
        written.map_err(cannot(format!("write {}", self.path.display()))).map_err(|error| rescue(error, fill))
    }

    /// Standard output is not opened anew, or what is printed next would be written over the result.
    fn stream(&self) -> io::Result<File> {
        let own = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let identity = |about: Metadata| (about.dev(), about.ino());
        match identity(own.metadata()?) == identity(self.path.metadata()?) {
            true => Ok(own),
            false => File::options().append(true).open(&self.path),
        }
    }

    fn draft(&self) -> io::Result<NamedTempFile> {
        let former = self.path.metadata().ok();
        let mode = former.as_ref().map_or(Permissions::from_mode(0o666), Metadata::permissions);
        let draft =
            tempfile::Builder::new().suffix(".partial").permissions(mode).tempfile_in(parent(&self.path))?;
        if let Some(former) = former {
            // Only root may give a file away, and only a group's members may give one to it.
            _ = (fchown(&draft, None, Some(former.gid())), fchown(&draft, Some(former.uid()), None));
            // The umask is only for new files.
            draft.as_file().set_permissions(former.permissions())?;
        }
        Ok(draft)
    }
}

/// Refuses `results` that would replace each other, or one of the `inputs`. An input may be a folder or a glob.
pub fn keep_apart(results: &[&Option<PathBuf>], inputs: &[Option<&Path>]) -> Result<(), Error> {
    let results = results.iter().copied().flatten().filter(|path| !is_stream(path));
    let results = Vec::from_iter(results.map(|path| resolved(path)));
    let refuse = |path: &Path, why| Err(invalid(format!("{} {why}; name another file", path.display())));
    if let Some(twice) = results.iter().duplicates().next() {
        return refuse(twice, "would hold two results");
    }
    for &input in inputs.iter().flatten().filter(|_| results.iter().any(|path| path.exists())) {
        let files = files_named_by(input)?.unwrap_or_else(|| vec![input.into()]);
        if let Some(read) = files.iter().find(|file| results.contains(&resolved(file))) {
            return refuse(read, "is read by this command, and its result would replace it");
        }
    }
    Ok(())
}

/// The path, and then each that it leads to as a link.
fn links(path: &Path) -> impl Iterator<Item = PathBuf> {
    /// The system follows no more.
    const MOST_LINKS: usize = 40;
    let follow = |link: &PathBuf| Some(parent(link).join(link.read_link().ok()?));
    std::iter::successors(Some(path.into()), follow).take(MOST_LINKS)
}

/// Through a link, it is the file that is replaced or made.
fn resolved(path: &Path) -> PathBuf {
    let path = &links(path).last().expect("it begins with the path");
    let new = |_| parent(path).canonicalize().map(|folder| folder.join(path.file_name().unwrap_or_default()));
    path.canonicalize().or_else(new).unwrap_or_else(|_| path.into())
}

/// `/dev/stdout` and its like are links into a folder of descriptors.
fn is_stream(path: &Path) -> bool {
    let has_descriptors = |folder: PathBuf| folder.starts_with("/proc") && folder.ends_with("fd");
    path.metadata().is_ok_and(|about| !about.is_file())
        || links(path).any(|link| has_descriptors(resolved(parent(&link))))
}

/// The header of a table that has the user's columns `before` and `after` a command's `results`. One of the user's that
/// would share its name, as a third coordinate does with the score `z`, gets brackets.
pub fn csv_header<'a>(
    before: &[String],
    results: &[&str],
    after: impl IntoIterator<Item = &'a String>,
) -> Vec<String> {
    let mut header = Vec::from_iter(results.iter().map(|&name| name.to_owned()));
    for mut name in before.iter().cloned().chain(after.into_iter().cloned()) {
        while header.contains(&name) {
            name = format!("({name})");
        }
        header.push(name);
    }
    header[..results.len() + before.len()].rotate_left(results.len());
    header.iter().map(|name| table::for_spreadsheet(name).into()).collect()
}

/// Tries to keep what `error` has kept from its place in a private temporary file, and adds to the error where that is.
pub fn rescue(error: Error, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Error {
    let keep = || -> io::Result<PathBuf> {
        let mut file = BufWriter::new(NamedTempFile::with_prefix("cholla-result-")?);
        fill(&mut file)?;
        Ok(file.into_inner()?.keep()?.1)
    };
    match keep() {
        Ok(path) => Error::new(error.code, format!("{}; it is in {} instead", error.message, path.display())),
        Err(_) => error,
    }
}
