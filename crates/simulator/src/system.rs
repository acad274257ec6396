//! This program's own `clock_gettime`, `getrandom` and calls that change files, which the linker prefers to the C library's.
//!
//! So the seed reaches every clock, draw, hash table and [disk](crate::disk), in Raft, redb and Tokio too, and no shipped crate
//! has to know of it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_char, c_int, c_long, c_uint, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{fmt, io};

use crate::disk::{self, Disk};

/// The time of day at the start, in January 2027.
const START: Duration = Duration::from_secs(1_800_000_000);
/// A seed that uses so much processor time is in a loop that lets no simulated time pass.
const MOST_SECONDS: libc::rlim_t = 300;

static SEED: OnceLock<u64> = OnceLock::new();
static ELAPSED_MILLIS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// Each thread counts for itself, so that the order in which threads draw does not matter.
    static DRAWS: Cell<u64> = const { Cell::new(0) };
}

/// Until this is called, both functions ask the kernel.
pub fn simulate(seed: u64) {
    SEED.set(seed).expect("one seed in a process");
    // SAFETY: the pointer is to a value that outlives the call.
    unsafe {
        libc::setrlimit(libc::RLIMIT_CPU, &libc::rlimit { rlim_cur: MOST_SECONDS, rlim_max: MOST_SECONDS })
    };
}

pub fn elapsed() -> Duration {
    Duration::from_millis(ELAPSED_MILLIS.load(Relaxed))
}

pub fn advance(time: Duration) {
    ELAPSED_MILLIS.fetch_add(time.as_millis() as u64, Relaxed);
}

/// Prints as the simulated time.
pub struct Now;

impl fmt::Display for Now {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:7.2} s", elapsed().as_secs_f64())
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    if SEED.get().is_none() {
        // SAFETY: the system call takes the same arguments as this function.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int;
    }
    let now = START + elapsed();
    // SAFETY: the caller has given room for a `timespec`.
    unsafe { time.write(libc::timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() }) };
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(bytes: *mut u8, length: usize, flags: c_uint) -> isize {
    let Some(&seed) = SEED.get() else {
        // SAFETY: the system call takes the same arguments as this function.
        return unsafe { libc::syscall(libc::SYS_getrandom, bytes, length, flags) } as isize;
    };
    // The time tells apart the threads of two commands.
    let stream = mix(mix(seed) ^ ELAPSED_MILLIS.load(Relaxed));
    for at in 0..length {
        let byte = mix(stream ^ DRAWS.replace(DRAWS.get() + 1)) as u8;
        // SAFETY: the caller has given room for `length` bytes.
        unsafe { bytes.add(at).write(byte) };
    }
    length as isize
}

/// One step of SplitMix64.
fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// Makes a system `call`, unless the running machine's disk, which hears of it `before`, has it fail.
fn on_disk(before: impl FnOnce(&mut Disk) -> io::Result<()>, call: impl FnOnce() -> c_long) -> c_long {
    let Some(Err(error)) = disk::intercept(before) else { return call() };
    // SAFETY: every thread has an `errno`.
    unsafe { *libc::__errno_location() = error.raw_os_error().unwrap_or(libc::EIO) };
    -1
}

/// # Safety
/// The `name` must be a C string that outlives the path.
unsafe fn path<'a>(name: *const c_char) -> &'a Path {
    // SAFETY: the caller has promised that.
    Path::new(OsStr::from_bytes(unsafe { CStr::from_ptr(name) }.to_bytes()))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(file: c_int, bytes: *const c_void, length: usize, offset: i64) -> isize {
    let before = |disk: &mut Disk| disk.write(file, offset as u64..offset as u64 + length as u64);
    // SAFETY: the system call takes the same arguments as this function.
    on_disk(before, || unsafe { libc::syscall(libc::SYS_pwrite64, file, bytes, length, offset) }) as isize
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(file: c_int, bytes: *const c_void, length: usize) -> isize {
    // SAFETY: it only asks for the position.
    let before = |disk: &mut Disk| match u64::try_from(unsafe { libc::lseek(file, 0, libc::SEEK_CUR) }) {
        Ok(offset) if file > libc::STDERR_FILENO => disk.write(file, offset..offset + length as u64),
        _ => Ok(()),
    };
    // SAFETY: the system call takes the same arguments as this function.
    on_disk(before, || unsafe { libc::syscall(libc::SYS_write, file, bytes, length) }) as isize
}

#[unsafe(no_mangle)]
extern "C" fn fsync(file: c_int) -> c_int {
    on_disk(|disk| disk.sync(file), || 0) as c_int
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(file: c_int) -> c_int {
    fsync(file)
}

/// Every call in this program is to drop pages. This drops those of the whole file.
#[unsafe(no_mangle)]
extern "C" fn posix_fadvise64(file: c_int, _offset: i64, _length: i64, _advice: c_int) -> c_int {
    disk::intercept(|disk| disk.uncache(file));
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn rename(from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: the system call takes the same names as this function.
    let call = || unsafe { libc::syscall(libc::SYS_renameat2, libc::AT_FDCWD, from, libc::AT_FDCWD, to, 0) };
    // SAFETY: the caller has given C strings.
    on_disk(|disk| disk.rename(&unsafe { [path(from), path(to)] }), call) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(name: *const c_char) -> c_int {
    // SAFETY: the system call takes the same names as this function.
    let call = || unsafe { libc::syscall(libc::SYS_unlinkat, libc::AT_FDCWD, name, 0) };
    // SAFETY: the caller has given C strings.
    on_disk(|disk| disk.rename(&[unsafe { path(name) }]), call) as c_int
}

#[unsafe(no_mangle)]
unsafe extern "C" fn linkat(
    from_in: c_int,
    from: *const c_char,
    to_in: c_int,
    to: *const c_char,
    flags: c_int,
) -> c_int {
    // SAFETY: the system call takes the same arguments as this function.
    let call = || unsafe { libc::syscall(libc::SYS_linkat, from_in, from, to_in, to, flags) };
    // SAFETY: the caller has given C strings.
    on_disk(|disk| disk.rename(&[unsafe { path(to) }]), call) as c_int
}
