//! What the machine, or the cgroup that confines this process, has to offer.

use std::time::Duration;

use likelihood::Ceiling;
use sysinfo::{MemoryRefreshKind, RefreshKind, System};

use super::Options;
use super::memory::{Budget, Excess, release, resident_bytes};

const RELEASE_EVERY: Duration = Duration::from_secs(5);
/// About how many threads a busy node has beside its workers.
const OTHER_THREADS: u64 = 16;
/// With this much memory for each thread, huge pages waste about a sixteenth of it.
const ROOMY_THREAD: u64 = 64 << 20;

/// The cores that affinity and the cgroup's quota allow.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How many files and sockets the process may have open.
pub fn open_files() -> u64 {
    rustix::process::getrlimit(rustix::process::Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// The default `--memory`. An eighth is left for the system.
pub fn usable_memory() -> u64 {
    memory() / 8 * 7
}

/// How the node divides the `--memory` that was `asked` for. More than there is counts as the default, and a
/// `--receive-budget` then shrinks in proportion.
pub fn budget(asked: Option<u64>, receive: Option<u64>) -> Result<Budget, Excess> {
    let usable = usable_memory();
    let budget = Budget::new(asked.unwrap_or(usable), receive)?;
    if budget.memory <= memory() {
        return Ok(budget);
    }
    Budget::new(usable, receive.map(|bytes| bytes / budget.memory.div_ceil(usable)))
}

/// Whether the node can afford huge pages. With those, each of its threads keeps megabytes that it never uses.
pub fn affords_huge_pages(options: &Options) -> bool {
    let threads = options.threads.map_or_else(cores, usize::from) as u64 + OTHER_THREADS;
    budget(options.memory, None).is_ok_and(|budget| budget.memory >= threads * ROOMY_THREAD)
}

/// Where evaluations are stopped, on a node that admits them to `capacity`: before it passes its `--memory`, and before
/// the system stops it.
pub fn ceiling(budget: &Budget, capacity: u64) -> Ceiling {
    let bytes = budget.ceiling().min(usable_memory());
    let lane = budget.small_lane.min(bytes / 8);
    Ceiling {
        bytes,
        resident: resident_bytes,
        release: || release(true),
        // When the node is full, one of its runs has at least this share. What fits in the small lane is never to blame.
        least_blamed: (capacity.min(bytes) / ledger::MOST_RUNS_PER_NODE as u64).max(lane + 1),
        is_glanced_at: true,
    }
}

/// The allocator sees that its delay is over only while it is busy, so an idle node would stay at its peak.
pub async fn keep_releasing() {
    loop {
        tokio::time::sleep(RELEASE_EVERY).await;
        drop(tokio::task::spawn_blocking(|| release(false)).await);
    }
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
/// Above `memory.high` the kernel throttles a process so hard that its heartbeats stop, so that is a limit too.
fn limit_files(groups: &str) -> impl Iterator<Item = String> {
    let hierarchies = groups.lines().filter_map(|line| match line.split_once(':')?.1.split_once(':')? {
        ("", group) => Some(("/sys/fs/cgroup".to_owned(), group, &["memory.max", "memory.high"][..])),
        (names, group) if names.split(',').any(|name| name == "memory") => {
            Some((format!("/sys/fs/cgroup/{names}"), group, &["memory.limit_in_bytes"][..]))
        }
        _ => None,
    });
    hierarchies.flat_map(|(mount, group, files)| {
        let groups = std::path::Path::new(group).ancestors();
        itertools::iproduct!(groups, files)
            .map(move |(group, file)| format!("{mount}{}/{file}", group.display()))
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
    fn a_limit_is_found_where_memory_is_mounted_with_another_controller() {
        let first = super::limit_files("3:cpu,memory:/job\n").next();
        assert_eq!(first.as_deref(), Some("/sys/fs/cgroup/cpu,memory/job/memory.limit_in_bytes"));
    }

    #[test]
    fn limits_are_sought_in_every_ancestor() {
        let files: Vec<_> = super::limit_files("3:cpu:/other\n0::/slurm/job\n").collect();
        assert_eq!(files.len(), 6);
        assert_eq!(files[2..4], ["/sys/fs/cgroup/slurm/memory.max", "/sys/fs/cgroup/slurm/memory.high"]);
    }
}
