//! This program's own `clock_gettime` and `getrandom`, which the linker prefers to the C library's.
//!
//! So the seed reaches every clock, draw and hash table, in Raft and Tokio too, and no shipped crate has to know of it.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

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
