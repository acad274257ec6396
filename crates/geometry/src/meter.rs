//! The processor time of one piece of work, on all the threads that it starts.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use libc::clockid_t as ClockId;
use parking_lot::Mutex;

thread_local! {
    static METER: RefCell<Option<Meter>> = const { RefCell::new(None) };
}

/// Clones share it.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Threads>>);

#[derive(Default)]
struct Threads {
    running: Vec<ClockId>,
    ended: Duration,
}

/// A thread's place on a meter.
struct Entry(Meter, ClockId);

impl Meter {
    /// The one that counts this thread.
    pub fn current() -> Option<Self> {
        METER.with_borrow(Clone::clone)
    }

    /// Runs `work`, which must be all that this thread ever does.
    pub fn count<T>(self, work: impl FnOnce() -> T) -> T {
        let mut clock = 0;
        // SAFETY: this thread lives, and the pointer is to a local.
        let error = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &raw mut clock) };
        assert_eq!(error, 0, "a living thread has a clock");
        self.0.lock().running.push(clock);
        METER.set(Some(self.clone()));
        let _entry = Entry(self, clock);
        work()
    }

    /// The time so far.
    pub fn read(&self) -> Duration {
        let threads = self.0.lock();
        threads.ended + threads.running.iter().copied().map(time).sum()
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let mut threads = self.0.0.lock();
        threads.running.retain(|&clock| clock != self.1);
        threads.ended += time(self.1);
    }
}

fn time(clock: ClockId) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local, which a failure leaves as it is.
    unsafe { libc::clock_gettime(clock, &raw mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Makes `work`, which is for a new thread, count on this thread's [`Meter`], if it has one.
pub fn metered<T>(work: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let meter = Meter::current();
    move || match meter {
        Some(meter) => meter.count(work),
        None => work(),
    }
}
