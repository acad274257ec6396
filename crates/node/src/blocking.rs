//! The way to the threads for slow work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

#[cfg(simulated)]
use ledger::simulated::spawn_blocking;
#[cfg(not(simulated))]
use tokio::task::spawn_blocking;

use super::watchdog::{Job, RUN};

/// Runs slow work off the threads that serve sockets. That of a run is [watched](super::watchdog).
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if RUN.try_with(|_| ()).is_ok() { as_a_job(|_| work()).await } else { pooled(work).await }
}

async fn pooled<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Runs work on a dataset. If the caller stops waiting, it ends at its next [checkpoint](geometry::checkpoint).
pub(crate) async fn interruptible<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    as_a_job(|stop| geometry::interruptible(stop, work)).await.expect("it is stopped only when nobody waits")
}

/// Gives `work` a flag that is set if the caller stops waiting, and a thread that ends with it. The allocator cannot return
/// what others free of a thread's memory while that thread sleeps, as those of a pool do.
async fn as_a_job<T: Send + 'static>(work: impl FnOnce(Arc<AtomicBool>) -> T + Send + 'static) -> T {
    let guard = StopWhenDropped::default();
    if cfg!(simulated) {
        let stop = guard.flag();
        return pooled(|| work(stop)).await;
    }
    let (stop, runtime) = (guard.flag(), tokio::runtime::Handle::current());
    let job = Job::new(RUN.try_with(|&run| run).ok(), guard.flag());
    let thread = move || {
        let _within = runtime.enter();
        job.perform(|| work(stop))
    };
    pooled(|| std::thread::spawn(thread).join())
        .await
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Sets a flag for [`geometry::interruptible`] when it is dropped.
#[derive(Default)]
pub(crate) struct StopWhenDropped(Arc<AtomicBool>);

impl StopWhenDropped {
    pub fn flag(&self) -> Arc<AtomicBool> {
        self.0.clone()
    }
}

impl Drop for StopWhenDropped {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
