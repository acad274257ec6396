//! How a node divides its `--memory`, which is the most that its process has resident.

const MIB: u64 = 1 << 20;
/// The program, its threads' stacks and small buffers, and a voter's copy of the ledger. An idle voter has 44 MiB.
const UNCOUNTED: u64 = 48 * MIB;
/// What a voter with links to a small gang has resident beside its runs.
const BESIDE_RUNS: u64 = 60 * MIB;
/// About the most that an HTTP connection holds without a reservation: a long head, or a short body and answer.
const CONNECTION: u64 = 64 << 10;
const MOST_CONNECTIONS: u64 = 4096;
const MOST_RECEIVED: u64 = 512 * MIB;
/// A cluster of one receives nothing, but leaves this much of that part for the allocator's waste.
const MOST_RECEIVED_ALONE: u64 = 128 * MIB;
const MOST_FOR_REQUESTS: u64 = 512 * MIB;
/// After evaluations are stopped, their running tasks and arriving tiles have taken a node up to this much further.
const OVERSHOOT: u64 = 64 * MIB;

/// Each worker has a task's scratch memory, and pages that the allocator keeps for that thread alone. Those take about a
/// fifth of this, which the forecasts leave to spare. See `journal/bugs/many-threads.md`.
const FOR_A_WORKER: u64 = 384 * MIB;
const FEWEST_WORKERS: u64 = 4;

/// The parts of a node's memory, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The whole.
    pub memory: u64,
    /// How many HTTP connections it takes.
    pub connections: u64,
    /// For all that is not reserved: the program itself, and those connections.
    pub allowance: u64,
    /// For tiles that are received from other nodes.
    pub receive: u64,
    /// For bodies and answers. They go at a client's pace, so they must not be able to hold what runs need.
    pub requests: u64,
    /// For small evaluations only, so that they can start beside any others.
    pub small_lane: u64,
    /// For runs, searches and caches: all the rest.
    pub work: u64,
    /// What a node of under 180 MiB keeps back from that, unless it is alone.
    unreachable: u64,
}

/// A receive budget that leaves too little for the rest.
#[derive(Debug, thiserror::Error)]
#[error("--receive-budget is part of --memory, and may be at most half of it ({} MiB); lower it, or raise --memory", .0 >> 21)]
pub struct Excess(u64);

impl Budget {
    /// For a node with this much `memory`, and the default receive budget unless one is given.
    pub fn new(memory: u64, receive: Option<u64>) -> Result<Self, Excess> {
        let receive = receive.unwrap_or(MOST_RECEIVED.min(memory / 8));
        if receive > memory / 2 {
            return Err(Excess(memory));
        }
        let least = (16 * MIB).min(memory / 16);
        let connections = (memory / 32 / CONNECTION).clamp(128, MOST_CONNECTIONS);
        let allowance = (UNCOUNTED + connections * CONNECTION).min(memory / 4);
        let (requests, small_lane) =
            ((memory / 24).clamp(least, MOST_FOR_REQUESTS), (memory / 32).max(least));
        let work = memory - allowance - receive - requests - small_lane;
        // The smallest nodes would otherwise admit a run that reaches their ceiling within its forecast.
        let unreachable = (work + BESIDE_RUNS).saturating_sub(ceiling(memory)).min(work / 4);
        let work = work - unreachable;
        Ok(Self { memory, connections, allowance, receive, requests, small_lane, work, unreachable })
    }

    /// The same for a cluster of one, which admits no other node.
    pub fn alone(self) -> Self {
        let receive = self.receive.min(MOST_RECEIVED_ALONE);
        Self { receive, work: self.work + self.unreachable + self.receive - receive, unreachable: 0, ..self }
    }

    /// How many of the `threads` that it was given it has the memory for.
    pub fn workers(&self, threads: usize) -> usize {
        threads.min((self.memory / FOR_A_WORKER).max(FEWEST_WORKERS) as usize)
    }

    /// What a node with this many threads admits runs to.
    pub fn for_runs(&self, threads: usize) -> u64 {
        likelihood::Pool::capacity(self.work, threads)
    }

    /// The resident memory at which evaluations that have outgrown their forecasts are stopped.
    pub fn ceiling(&self) -> u64 {
        ceiling(self.memory)
    }
}

fn ceiling(memory: u64) -> u64 {
    memory - OVERSHOOT.min(memory / 6)
}
