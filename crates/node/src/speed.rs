//! Measures how much of a core this node's workers really get, so that admission can avoid a slow machine.
//!
//! The measure is the process's CPU time over the wall time that its workers spend in tasks. It falls when other
//! programs, a cgroup's quota or a hypervisor take the cores. It says nothing of how fast a core is: for that the
//! node also reports its [`Pace`].

use std::sync::Arc;
use std::time::{Duration, Instant};

use likelihood::Pace;
use rustix::time::{ClockId, clock_gettime};

use super::{Node, blocking};

const INTERVAL: Duration = Duration::from_millis(500);
/// Older measurements fade by a factor of e in this many seconds of work.
const MEMORY_SECONDS: f64 = 2.0;
/// Admission keeps work from a slow node, which then has nothing to measure. So one that is idle and seems
/// slower than this tests itself, for longer than a cgroup's period.
const DOUBTFUL: f64 = 0.7;
const PROBE: Duration = Duration::from_millis(250);
const PROBE_AFTER: Duration = Duration::from_secs(4);

pub async fn keep_measuring(node: Arc<Node>) {
    let workers = node.executor.workers() as f64;
    // Nodes on one machine start alike.
    if !node.endpoint.me().address.ip().is_loopback() {
        blocking(likelihood::try_out_pace).await;
    }
    let clocks = || (cpu_seconds(ClockId::ProcessCPUTime), node.executor.busy_seconds());
    let (mut speed, mut before, mut measured) = (1.0, clocks(), Instant::now());
    loop {
        node.ledger.report_throughput(Pace::now());
        tokio::time::sleep(INTERVAL).await;
        let now = clocks();
        let (cpu, busy) = (now.0 - before.0, now.1 - before.1);
        // A task's time is counted when it ends, so the CPU time is left to add up until one has.
        let (cpu, wall) = if busy > 0.0 {
            (cpu / workers, busy / workers)
        } else if speed < DOUBTFUL && measured.elapsed() > PROBE_AFTER && node.executor.is_idle().await {
            blocking(probe).await
        } else {
            continue;
        };
        speed += ((cpu / wall).min(1.0) - speed) * (1.0 - (-wall / MEMORY_SECONDS).exp());
        node.ledger.report_speed(speed);
        (before, measured) = (clocks(), Instant::now());
    }
}

/// The CPU time and the wall time of a thread that only spins.
fn probe() -> (f64, f64) {
    let (began, before) = (Instant::now(), cpu_seconds(ClockId::ThreadCPUTime));
    while began.elapsed() < PROBE {}
    (cpu_seconds(ClockId::ThreadCPUTime) - before, began.elapsed().as_secs_f64())
}

fn cpu_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
