//! What a file that is in use may hold without a reservation: a descriptor, or a little memory.
//!
//! A dataset has up to 1,024 files, and a node uses dozens of datasets. So the process has only so much of either for all
//! its files. One that gets neither stays on the disk, and is opened by its name for each chunk. Every call here blocks.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use rustix::fs::{AtFlags, CWD};
use tempfile::TempPath;
use tokio::sync::{Semaphore, SemaphorePermit};

/// How the names of files end that are cleared away when a node starts.
pub(super) const UNFINISHED: &str = "part";
/// A longer file goes to disk, unless the disk is full.
const LONGEST_IN_MEMORY: u64 = 128 << 10;

static BYTES: Semaphore = Semaphore::const_new(8 << 20);
static DESCRIPTORS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new((crate::host::open_files() / 4).min(2_048) as usize));

/// A short file's part of the memory for all such files.
#[derive(Default)]
pub(super) struct Short(Option<SemaphorePermit<'static>>);

impl Short {
    /// Whether the file may stay in memory with so many `bytes`. If not, it has given its part back.
    pub fn grows_to(&mut self, bytes: u64) -> bool {
        self.0 = None;
        self.0 = (bytes <= LONGEST_IN_MEMORY).then(|| BYTES.try_acquire_many(bytes as u32).ok()).flatten();
        self.0.is_some()
    }
}

/// The way to a file on disk.
pub(super) enum Backing {
    /// It outlasts its name, if it has one.
    Open {
        file: File,
        _permit: SemaphorePermit<'static>,
    },
    /// If it is erased meanwhile, its reader fetches another copy.
    Stored(PathBuf),
    Temporary(TempPath),
}

impl Backing {
    /// For a `file` that was opened at this `path`.
    pub fn stored(file: File, path: &Path) -> Self {
        DESCRIPTORS
            .try_acquire()
            .map_or_else(|_| Self::Stored(path.into()), |_permit| Self::Open { file, _permit })
    }

    /// An empty file, which is erased when this is dropped.
    pub fn temporary(folder: &Path) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        if let Ok(_permit) = DESCRIPTORS.try_acquire() {
            return Ok(Self::Open { file: tempfile::tempfile_in(folder)?, _permit });
        }
        let (start, end) = (format!("{}.", blake3::hash(b"")), format!(".{UNFINISHED}"));
        let mut builder = tempfile::Builder::new();
        Ok(Self::Temporary(builder.prefix(&start).suffix(&end).tempfile_in(folder)?.into_temp_path()))
    }

    pub fn with<T>(&self, call: impl FnOnce(&File) -> io::Result<T>) -> io::Result<T> {
        match self {
            Self::Open { file, .. } => call(file),
            Self::Stored(path) => call(&File::open(path)?),
            Self::Temporary(path) => call(&File::options().read(true).write(true).open(path)?),
        }
    }

    /// Gives a temporary file its first lasting name, if the system can.
    pub fn link(&self, path: &Path) -> io::Result<()> {
        match self {
            Self::Open { file, .. } if file.metadata()?.nlink() == 0 => {
                let open = format!("/proc/self/fd/{}", file.as_raw_fd());
                Ok(rustix::fs::linkat(CWD, open, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
            }
            Self::Temporary(own) if fs::metadata(own)?.nlink() == 1 => fs::hard_link(own, path),
            _ => Err(io::ErrorKind::Unsupported.into()),
        }
    }
}
