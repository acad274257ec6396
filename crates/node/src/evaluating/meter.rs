//! Counts what a run costs this node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use executor::BusyClock;
use likelihood::graph::{Class, Tile};
use likelihood::{CoreSeconds, Interval, Tally};
use parking_lot::Mutex;
use tile::Precision;

use crate::memory::resident_bytes;

/// A node's timeline travels in one note, so it stops here.
const MOST_INTERVALS: usize = 100_000;

/// What the tiles of one task class have cost.
#[derive(Default)]
struct Cost {
    seconds: f64,
    bytes_sent: usize,
}

struct Counts {
    tally: Tally,
    by_class: BTreeMap<Class, Cost>,
    since: Instant,
    busy_before: f64,
    used_before: [f64; 2],
}

impl Counts {
    fn new(clock: &BusyClock) -> Self {
        let (tally, by_class) = Default::default();
        Self {
            tally,
            by_class,
            since: Instant::now(),
            busy_before: clock.seconds(),
            used_before: clock.processor_seconds(),
        }
    }
}

pub(super) struct Meter {
    clock: Arc<BusyClock>,
    node: u32,
    /// When the timeline starts, if there is one.
    traced_from: Option<Instant>,
    counts: Mutex<Counts>,
}

impl Meter {
    pub fn new(clock: Arc<BusyClock>, node: usize, trace: bool) -> Self {
        let counts = Counts::new(&clock);
        Self {
            clock,
            node: node as u32,
            traced_from: trace.then_some(counts.since),
            counts: Mutex::new(counts),
        }
    }

    pub fn ran(
        &self,
        worker: usize,
        tile: Tile,
        tasks: usize,
        started: Instant,
        [took, used]: [Duration; 2],
    ) {
        let Counts { tally, by_class, .. } = &mut *self.counts.lock();
        by_class.entry(tile.class).or_default().seconds += took.as_secs_f64();
        tally.task_seconds += took.as_secs_f64();
        tally.core_seconds.tasks += used.as_secs_f64();
        if let Some(from) = self.traced_from.filter(|_| tally.timeline.len() < MOST_INTERVALS) {
            let (start, duration) = ((started - from).as_micros() as u64, took.as_micros() as u64);
            let (node, worker, tasks) = (self.node, worker as u32, tasks as u32);
            tally.timeline.push(Interval { node, worker, tile, tasks, start, duration });
        }
    }

    pub fn sent_copy(&self, tile: Tile, precision: Precision, bytes: usize) {
        let Counts { tally, by_class, .. } = &mut *self.counts.lock();
        by_class.entry(tile.class).or_default().bytes_sent += bytes;
        tally.bytes.count(precision, bytes as u64);
    }

    pub fn sent_notes(&self, bytes: usize) {
        self.counts.lock().tally.bytes.other += bytes as u64;
    }

    pub fn holds(&self, received_bytes: u64) {
        let peak = &mut self.counts.lock().tally.peak_receive_bytes;
        *peak = received_bytes.max(*peak);
    }

    pub fn sample_memory(&self) {
        let resident = resident_bytes();
        let peak = &mut self.counts.lock().tally.peak_rss_bytes;
        *peak = resident.max(*peak);
    }

    /// All since the last call. A node that also answers for a lost one is asked twice.
    pub fn take(&self) -> Tally {
        self.sample_memory();
        let fresh = Counts::new(&self.clock);
        let (now, busy, used) = (fresh.since, fresh.busy_before, fresh.used_before);
        let Counts { tally, by_class, since, busy_before, used_before } =
            std::mem::replace(&mut *self.counts.lock(), fresh);
        for (class, Cost { seconds, bytes_sent }) in by_class {
            tracing::debug!(node = self.node, ?class, seconds, bytes_sent, "cost of a task class");
        }
        let worker_seconds = (now - since).as_secs_f64() * self.clock.workers() as f64;
        // A task that is under way counts as outside until it ends, so a difference can be slightly below zero.
        let [in_tasks, traffic] = [0, 1].map(|nth| (used[nth] - used_before[nth]).max(0.0));
        let idle = (worker_seconds - in_tasks - traffic).max(0.0);
        let core_seconds = CoreSeconds { traffic, idle, ..tally.core_seconds };
        Tally { worker_seconds, busy_seconds: busy - busy_before, core_seconds, ..tally }
    }
}
