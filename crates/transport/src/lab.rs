//! TRIAL: variants that take turns by the clock, and a log of what each costs.
#![allow(missing_docs, unsafe_code)]
use std::io::Write;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

pub const ACKS: u32 = 1;
pub const FLUSH: u32 = 2;
pub const BATCH: u32 = 4;
pub const DRAIN: u32 = 8;
pub const LOWAT: u32 = 16;
pub const NICE: u32 = 32;
static BITS: AtomicU32 = AtomicU32::new(0);
static LOG: LazyLock<Mutex<String>> = LazyLock::new(Mutex::default);

pub fn on(bit: u32) -> bool {
    BITS.load(Relaxed) & bit != 0
}

fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64()
}

pub fn mark(what: &str, run: u64) {
    LOG.lock().push_str(&format!("M {:.4} {what} {run}\n", now()));
}

pub fn option(fd: i32, level: i32, name: i32, value: i32) {
    unsafe { libc::setsockopt(fd, level, name, (&raw const value).cast(), 4) };
}

pub fn start(endpoint: crate::Endpoint) {
    let variants = std::env::var("TRIAL").unwrap_or("0,64,67".into());
    let variants = Vec::from_iter(variants.split(',').map(|it| it.parse::<u32>().unwrap()));
    let window: f64 = std::env::var("TRIAL_SECONDS").map_or(12.0, |it| it.parse().unwrap());
    let folder = std::env::var("TRIAL_LOG").or(std::env::var("OUT")).unwrap_or("/tmp".into());
    let mut file = std::fs::File::create(format!("{folder}/trial-{}.txt", std::process::id())).unwrap();
    std::thread::spawn(move || {
        loop {
            let nth = (now() / window + 0.01) as usize;
            let bits = variants[(nth + nth / variants.len()) % variants.len()];
            BITS.store(bits, Relaxed);
            let mut text = std::mem::take(&mut *LOG.lock());
            let counters = endpoint.counters();
            text += &format!("W {:.3} {bits} {} {} {}\n", now(), counters.bytes_sent, counters.bytes_received, counters.parcels_posted);
            let read = |path: &str| std::fs::read_to_string(path).unwrap_or_default();
            for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
                let (path, tid) = (task.path().display().to_string(), task.file_name().to_string_lossy().parse::<i32>().unwrap());
                let name = read(&format!("{path}/comm"));
                let name = name.trim();
                text += &format!("T {tid} {name} {}\n", read(&format!("{path}/schedstat")).trim());
                if name == "cholla-io" || name == "clerk" {
                    let policy = if bits & BATCH != 0 { libc::SCHED_BATCH } else { libc::SCHED_OTHER };
                    unsafe { libc::sched_setscheduler(tid, policy, &libc::sched_param { sched_priority: 0 }) };
                } else if name.starts_with("worker") {
                    unsafe { libc::setpriority(libc::PRIO_PROCESS, tid as u32, if bits & NICE != 0 { 15 } else { 0 }) };
                }
            }
            for (path, keys) in [("/proc/stat", &["cpu ", "ctxt"][..]), ("/proc/net/dev", &[":"]), ("/proc/net/snmp", &["Tcp: 1"])] {
                for line in read(path).lines().filter(|line| keys.iter().any(|key| line.contains(key))) {
                    text += &format!("S {}\n", line.trim());
                }
            }
            _ = file.write_all(text.as_bytes());
            std::thread::sleep(Duration::from_secs_f64(((nth + 1) as f64 * window - now()).max(0.0)));
        }
    });
}
