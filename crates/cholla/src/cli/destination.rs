//! A file for a command's result, which appears whole or not at all.

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;

use super::cannot;
use crate::api::Error;

pub struct Destination(PathBuf);

impl Destination {
    /// Fails at once if the path is given and cannot be written, so that no computation is wasted.
    pub fn of(path: &Option<PathBuf>) -> Result<Option<Self>, Error> {
        path.as_deref().map(Self::new).transpose()
    }

    fn new(path: &Path) -> Result<Self, Error> {
        // Through a link, it is the file that is replaced.
        let destination = Self(path.canonicalize().unwrap_or_else(|_| path.into()));
        let tried = match destination.is_special() {
            true if path.is_dir() => Err(io::ErrorKind::IsADirectory.into()),
            true => Ok(()),
            false => destination.draft().map(drop),
        };
        tried.map_err(cannot(format!("write {}", path.display())))?;
        Ok(destination)
    }

    pub fn write(&self, fill: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> Result<(), Error> {
        let write_to = |file: &File| {
            let mut file = BufWriter::new(file);
            fill(&mut file).and_then(|()| file.flush())
        };
        let written = match self.is_special() {
            true => File::create(&self.0).and_then(|file| write_to(&file)),
            false => self.draft().and_then(|draft| {
                write_to(draft.as_file())?;
                draft.persist(&self.0).map(drop).map_err(|failure| failure.error)
            }),
        };
        written.map_err(cannot(format!("write {}", self.0.display())))
    }

    /// A pipe or a device cannot be replaced.
    fn is_special(&self) -> bool {
        self.0.metadata().is_ok_and(|metadata| !metadata.is_file())
    }

    fn draft(&self) -> io::Result<NamedTempFile> {
        let folder = self.0.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
        tempfile::Builder::new()
            .suffix(".partial")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(folder)
    }
}
