//! The way to the threads for slow work.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// Runs slow work off the threads that serve sockets.
pub(crate) async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Runs work on a dataset. If the caller stops waiting, it ends at its next [checkpoint](geometry::checkpoint).
///
/// It gets a thread that ends with it. The allocator cannot return what others free of a thread's memory while that
/// thread sleeps, as those of a pool do.
pub(crate) async fn interruptible<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let guard = StopWhenDropped::default();
    let (stop, runtime) = (guard.flag(), tokio::runtime::Handle::current());
    let on_its_own = move || {
        let thread = move || {
            let _within = runtime.enter();
            geometry::interruptible(stop, work)
        };
        std::thread::spawn(thread).join()
    };
    let ended = blocking(on_its_own).await.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
    ended.expect("it is stopped only when nobody waits")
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
