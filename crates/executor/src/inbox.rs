//! Where the sockets' threads leave parcels and errands for the [clerk](crate::clerk).

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};

use crate::board::Board;
use crate::duty::Duty;
use crate::program::Program;

/// Parcels may wait up to the receive budget, and this much more for those that were not asked for.
const UNASKED_BYTES: u64 = 32 << 20;
/// Charged for each parcel, so that empty ones are bounded too.
const OVERHEAD: usize = 128;
const MOST_LOOKS: usize = 1024;

type Look<P> = Box<dyn FnOnce(&mut Board<P>) + Send>;

/// In the order in which they are seen to, but that looks and parcels take their turns as they came. So looks cannot starve a
/// run, and a run is never seen to be still while news for it lies here.
pub(crate) enum Errand<P: Program> {
    Close,
    Reconcile(Vec<Duty<P>>),
    Tick,
    Look(Look<P>),
    Deliver(Arrived),
}

/// A parcel, with its sender's id.
pub(crate) struct Arrived {
    pub from: u64,
    pub head: Bytes,
    pub body: Bytes,
}

impl Arrived {
    fn bytes(&self) -> u64 {
        (OVERHEAD + self.head.len() + self.body.len()) as u64
    }
}

struct Waiting<P: Program> {
    is_closed: bool,
    /// Only the latest matter.
    duties: Option<Vec<Duty<P>>>,
    queue: VecDeque<Errand<P>>,
    looks: usize,
    bytes: u64,
}

pub(crate) struct Inbox<P: Program> {
    waiting: Mutex<Waiting<P>>,
    filled: Condvar,
    most_bytes: u64,
}

impl<P: Program> Inbox<P> {
    pub fn new(receive_budget: u64) -> Self {
        let waiting = Mutex::new(Waiting {
            is_closed: false,
            duties: None,
            queue: VecDeque::new(),
            looks: 0,
            bytes: 0,
        });
        Self { waiting, filled: Condvar::new(), most_bytes: receive_budget.saturating_add(UNASKED_BYTES) }
    }

    pub fn close(&self) {
        self.change(|waiting| waiting.is_closed = true);
    }

    pub fn reconcile(&self, duties: Vec<Duty<P>>) {
        drop(self.change(|waiting| waiting.duties.replace(duties)));
    }

    /// Drops it if too many wait.
    pub fn look(&self, look: Look<P>) {
        self.change(|waiting| {
            if waiting.looks < MOST_LOOKS {
                waiting.looks += 1;
                waiting.queue.push_back(Errand::Look(look));
            }
        });
    }

    /// Drops it if too much waits. Whoever needs it asks again.
    pub fn deliver(&self, parcel: Arrived) {
        self.change(|waiting| {
            if waiting.bytes < self.most_bytes {
                waiting.bytes += parcel.bytes();
                waiting.queue.push_back(Errand::Deliver(parcel));
            }
        });
    }

    pub fn has_parcel_next(&self) -> bool {
        matches!(self.waiting.lock().queue.front(), Some(Errand::Deliver(_)))
    }

    fn change<T>(&self, change: impl FnOnce(&mut Waiting<P>) -> T) -> T {
        let changed = change(&mut self.waiting.lock());
        self.filled.notify_one();
        changed
    }

    pub fn next(&self, tick: Instant) -> Errand<P> {
        let mut waiting = self.waiting.lock();
        loop {
            if waiting.is_closed {
                return Errand::Close;
            } else if let Some(duties) = waiting.duties.take() {
                return Errand::Reconcile(duties);
            } else if Instant::now() >= tick {
                return Errand::Tick;
            } else if let Some(errand) = waiting.queue.pop_front() {
                match &errand {
                    Errand::Deliver(parcel) => waiting.bytes -= parcel.bytes(),
                    _ => waiting.looks -= 1,
                }
                return errand;
            }
            self.filled.wait_until(&mut waiting, tick);
        }
    }
}
