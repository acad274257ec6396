//! A file for a command's result, which appears whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use api::Error;
use flate2::Compression;
use flate2::write::GzEncoder;
use tempfile::NamedTempFile;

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
        // Through a link, it is the file that is replaced.
        let destination =
            Self { path: path.canonicalize().unwrap_or_else(|_| path.into()), is_gzipped, is_tiff };
        let tried = match destination.is_special() {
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
        let written = match self.is_special() {
            true => File::create(&self.path).and_then(|file| write_to(&file)),
            false => self.draft().and_then(|draft| {
                write_to(draft.as_file())?;
                draft.as_file().sync_all()?;
                draft.persist(&self.path).map(drop).map_err(|failure| failure.error)
            }),
        };
        written.map_err(cannot(format!("write {}", self.path.display()))).map_err(|error| rescue(error, fill))
    }

    /// A pipe or a device cannot be replaced.
    fn is_special(&self) -> bool {
        self.path.metadata().is_ok_and(|metadata| !metadata.is_file())
    }

    fn draft(&self) -> io::Result<NamedTempFile> {
        let folder = self.path.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        tempfile::Builder::new()
            .suffix(".partial")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder)
    }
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
