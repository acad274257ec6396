//! What the machine, or the cgroup that confines this process, has to offer.

use std::time::Duration;

use likelihood::Ceiling;
use parking_lot::Mutex;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

/// The most that a node keeps between evaluations: its datasets, a workspace and its copy of the ledger.
const KEPT_BYTES: u64 = 512 << 20;
const MOST_RECEIVE_BYTES: u64 = 512 << 20;
const RELEASE_EVERY: Duration = Duration::from_secs(5);

/// The cores that affinity and the cgroup's quota allow.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// The bytes that tiles may take. A fifth is left for the system and the allocator's waste.
pub fn usable_memory() -> u64 {
    let all = memory();
    all / 5 * 4 - KEPT_BYTES.min(all / 8)
}

/// The default receive budget. Copies still arrive when the ceiling is reached, so it must fit above that.
pub fn receive_budget() -> u64 {
    MOST_RECEIVE_BYTES.min(memory() / 8)
}

/// Where evaluations are stopped before the system stops a node that admits them to `capacity`.
pub fn ceiling(capacity: u64) -> Ceiling {
    let bytes = memory() / 8 * 7;
    Ceiling {
        bytes,
        resident: super::evaluating::resident_bytes,
        release: || release(true),
        // When the node is full, one of its runs has at least this share.
        least_blamed: capacity.min(bytes) / ledger::MOST_RUNS_PER_NODE as u64,
    }
}

/// The allocator sees that its delay is over only while it is busy, so an idle node would stay at its peak.
pub async fn keep_releasing() {
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        drop(tokio::task::spawn_blocking(|| release(false)).await);
    }
}

/// Returns freed pages to the system: all of them, or those whose delay is over.
fn release(all: bool) {
    // The allocator would ignore the second of two callers.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    mimalloc::collect(all);
}

fn memory() -> u64 {
    let system = System::new_with_specifics(
        RefreshKind::nothing().with_memory(MemoryRefreshKind::nothing().with_ram()),
    );
    let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    limit_files(&groups)
        .filter_map(|file| std::fs::read_to_string(file).ok()?.trim().parse().ok())
        .fold(system.total_memory(), u64::min)
}

/// The files that may hold a memory limit. Slurm and systemd set theirs on an ancestor of our cgroup.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let hierarchies = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
        ("", group) => Some(("/sys/fs/cgroup", group, "memory.max")),
        ("memory", group) => Some(("/sys/fs/cgroup/memory", group, "memory.limit_in_bytes")),
        _ => None,
    });
    hierarchies.flat_map(|(mount, group, file)| {
        std::path::Path::new(group).ancestors().map(move |group| format!("{mount}{}/{file}", group.display()))
    })
}

/// The most memory that this process has had resident, or 0 where the system does not say.
pub fn peak_rss() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).map_or(0, |kib| kib << 10)
}

#[cfg(test)]
mod tests {
    #[test]
    fn limits_are_sought_in_every_ancestor() {
        let files: Vec<_> = super::limit_files("3:cpu:/other\n0::/slurm/job\n").collect();
        assert_eq!(files.len(), 3);
        assert_eq!(files[1], "/sys/fs/cgroup/slurm/memory.max");
    }
}
