//! A machine's disk, behind the system's cache.
//!
//! The real files, which are in memory, stand for the cache. This remembers where the disk differs from them. It hears of
//! every change through the program's [own system calls](crate::system), so redb and the node run unchanged.
//!
//! A failed sync behaves as on Linux: some of its blocks never reach the disk, and all stay in the cache as if they had.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::RawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rand::{random, random_range, random_ratio};

const BLOCK: u64 = 4096;

thread_local! {
    static IN_USE: RefCell<Option<Disk>> = const { RefCell::new(None) };
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    /// One sync fails.
    FailedSync,
    /// One call of any kind fails.
    FailedCall,
    /// Every call fails, until the disk is [mended](Disk::mend).
    ReadOnly,
    /// So it does, and the machine is to be stopped before any more time passes.
    Halt,
}

#[derive(Default)]
pub struct Disk {
    /// What is to go wrong, and after how many more of the calls that it can befall.
    pub fault: Option<(Fault, u32)>,
    /// Whether the fault befalls only the folders of the datasets, as if they had a disk of their own.
    pub spares_the_ledger: bool,
    /// By inode.
    unsynced_files: BTreeMap<u64, UnsyncedFile>,
    /// The oldest first. They reach the disk in that order, as through a journal.
    unsynced_names: Vec<Renaming>,
    /// Where files are kept whose names may come back.
    limbo: PathBuf,
    names_given: u64,
}

struct UnsyncedFile {
    file: File,
    blocks: BTreeMap<u64, Block>,
}

struct Block {
    on_disk: Vec<u8>,
    /// Otherwise its write has failed, and will not be tried again.
    is_dirty: bool,
}

/// The names that one call has changed, each with a link to the file that had it before.
type Renaming = Vec<(PathBuf, Option<PathBuf>)>;

/// Lets the disk of the machine that is running take part in a call. Calls that it makes itself pass it by.
pub fn intercept<T>(call: impl FnOnce(&mut Disk) -> T) -> Option<T> {
    IN_USE.try_with(|disk| disk.try_borrow_mut().ok()?.as_mut().map(call)).ok()?
}

fn path_of(descriptor: RawFd) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

impl UnsyncedFile {
    /// Makes the cache show what the disk has, in the blocks that are `chosen`.
    fn revert(&mut self, mut is_chosen: impl FnMut(&Block) -> bool) {
        let length = self.file.metadata().unwrap().len();
        for (start, block) in self.blocks.extract_if(.., |_, block| is_chosen(block)) {
            self.file
                .write_all_at(&block.on_disk[..length.saturating_sub(start).min(BLOCK) as usize], start)
                .unwrap();
        }
    }
}

impl Disk {
    pub fn new(limbo: PathBuf) -> Self {
        fs::create_dir_all(&limbo).unwrap();
        Self { limbo, ..Self::default() }
    }

    /// All changes of files go to this disk meanwhile.
    pub fn during<T>(&mut self, work: impl FnOnce() -> T) -> T {
        IN_USE.set(Some(std::mem::take(self)));
        let outcome = work();
        *self = IN_USE.take().expect("it is still there");
        outcome
    }

    pub fn has_halted(&self) -> bool {
        self.fault == Some((Fault::Halt, 0))
    }

    pub fn mend(&mut self) {
        (self.fault, self.spares_the_ledger) = (None, false);
    }

    /// The disk keeps any of the dirty blocks, and the oldest few changes of names.
    pub fn lose_power(&mut self) {
        for mut file in std::mem::take(&mut self.unsynced_files).into_values() {
            let keeps_some = random();
            file.revert(|block| !(block.is_dirty && keeps_some && random()));
        }
        let kept = if random() { 0 } else { random_range(0..=self.unsynced_names.len()) };
        for (name, former) in self.unsynced_names.drain(..).skip(kept).rev().flatten() {
            drop(fs::remove_file(&name));
            former.iter().for_each(|former| fs::hard_link(former, &name).unwrap());
        }
    }

    /// For an operator who replaces files by hand.
    pub fn take_all_for_synced(&mut self) {
        self.unsynced_files.clear();
        self.unsynced_names.clear();
    }

    /// Counts a call on the file at this `path`, and returns whether it is to fail.
    fn strikes(&mut self, path: &Path, is_sync: bool) -> Option<Fault> {
        let is_of_a_dataset =
            || fs::read_link(path).unwrap_or(path.into()).to_string_lossy().contains("/datasets");
        if self.spares_the_ledger && !self.has_halted() && !is_of_a_dataset() {
            return None;
        }
        let (fault, calls) =
            self.fault.as_mut().filter(|(fault, _)| is_sync || *fault != Fault::FailedSync)?;
        if *calls > 0 {
            *calls -= 1;
            return None;
        }
        let fault = *fault;
        self.fault.take_if(|_| matches!(fault, Fault::FailedSync | Fault::FailedCall));
        Some(fault)
    }

    fn admit(&mut self, path: &Path) -> io::Result<()> {
        self.strikes(path, false).map_or(Ok(()), |_| Err(io::Error::from_raw_os_error(libc::EROFS)))
    }

    /// Comes before a write of these `bytes` of a file.
    pub fn write(&mut self, descriptor: RawFd, bytes: Range<u64>) -> io::Result<()> {
        self.admit(&path_of(descriptor))?;
        // A copy of the descriptor would share the file's lock, and keep it after the process has gone.
        let open = || File::options().read(true).write(true).open(path_of(descriptor)).unwrap();
        let entry = self.unsynced_files.entry(fs::metadata(path_of(descriptor))?.ino());
        let UnsyncedFile { file, blocks } =
            entry.or_insert_with(|| UnsyncedFile { file: open(), blocks: BTreeMap::new() });
        for start in (bytes.start / BLOCK * BLOCK..bytes.end).step_by(BLOCK as usize) {
            let read = || {
                let mut on_disk = vec![0; BLOCK as usize];
                file.read_at(&mut on_disk, start).unwrap();
                Block { on_disk, is_dirty: true }
            };
            blocks.entry(start).or_insert_with(read).is_dirty = true;
        }
        Ok(())
    }

    /// Comes before a call that gives or takes away these `names`.
    pub fn rename(&mut self, names: &[&Path]) -> io::Result<()> {
        self.admit(names[0])?;
        let mut keep = |name: &Path| {
            self.names_given += 1;
            let former = self.limbo.join(self.names_given.to_string());
            (name.to_owned(), fs::hard_link(name, &former).is_ok().then_some(former))
        };
        let renaming = names.iter().map(|name| keep(name)).collect();
        self.unsynced_names.push(renaming);
        Ok(())
    }

    /// That of a file does nothing for its name.
    pub fn sync(&mut self, descriptor: RawFd) -> io::Result<()> {
        let (fault, inode) =
            (self.strikes(&path_of(descriptor), true), fs::metadata(path_of(descriptor))?.ino());
        if let Some(UnsyncedFile { blocks, .. }) =
            self.unsynced_files.get_mut(&inode).filter(|_| fault != Some(Fault::Halt))
        {
            let is_written = |block: &Block| block.is_dirty && (fault.is_none() || random_ratio(1, 3));
            blocks.retain(|_, block| !is_written(block));
            blocks.values_mut().for_each(|block| block.is_dirty = false);
        }
        if fault.is_some() {
            return Err(io::Error::from_raw_os_error(libc::EIO));
        }
        let is_here =
            |name: &Path| name.parent().and_then(|it| it.metadata().ok()).is_some_and(|it| it.ino() == inode);
        let last = self.unsynced_names.iter().rposition(|names| names.iter().any(|(name, _)| is_here(name)));
        self.unsynced_names.drain(..last.map_or(0, |last| last + 1));
        Ok(())
    }

    /// Drops the clean blocks of a file from the cache.
    pub fn uncache(&mut self, descriptor: RawFd) {
        let inode = fs::metadata(path_of(descriptor)).unwrap().ino();
        self.unsynced_files.get_mut(&inode).into_iter().for_each(|file| file.revert(|block| !block.is_dirty));
    }
}
