//! The only way in which a running ledger gets work done on another thread. Its `clippy.toml` sees to that.
//!
//! A build with `--cfg simulated` makes tasks of that work instead, so that a seed decides the order of all events.
#![allow(clippy::disallowed_methods)]

#[cfg(not(simulated))]
pub use real::*;
#[cfg(simulated)]
pub use simulated::*;

mod real {
    use std::io;

    use futures_util::FutureExt;
    use tokio::sync::mpsc::Receiver;

    /// Does work that blocks, such as a call to the disk.
    #[cfg(not(simulated))]
    pub fn spawn_blocking<T: Send + 'static>(
        work: impl FnOnce() -> T + Send + 'static,
    ) -> tokio::task::JoinHandle<T> {
        tokio::task::spawn_blocking(work)
    }

    /// Gives a `worker` a thread of its own. It may block, and may await nothing but [`next_jobs`].
    pub fn spawn_worker(name: &str, worker: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
        let run = || worker.now_or_never().expect("a worker blocks instead of waiting");
        std::thread::Builder::new().name(name.into()).spawn(run).map(drop)
    }

    /// Waits for a job, and takes all that are queued. False if no more can come.
    pub async fn next_jobs<T>(queue: &mut Receiver<T>, jobs: &mut Vec<T>) -> bool {
        queue.blocking_recv_many(jobs, queue.max_capacity()) > 0
    }
}

#[cfg(simulated)]
pub mod simulated {
    //! What stands in for threads in the simulator.

    use std::cell::Cell;
    use std::{io, time::Duration};

    use tokio::runtime::Handle;
    use tokio::sync::mpsc::Receiver;
    use tokio::task::JoinHandle;

    thread_local! {
        static SYNC_DELAY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    }

    /// Each write to the ledger's file that begins from now on takes this much longer.
    pub fn delay_syncs(delay: Duration) {
        SYNC_DELAY.set(delay);
    }

    /// A node that is killed meanwhile has not done the work.
    async fn wait_for_the_disk() {
        let longest = if rand::random_ratio(1, 50) { 300 } else { 15 };
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..longest))).await;
    }

    /// Does the work all at once, a moment later.
    pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
        let is_a_node = transport::simulated::is_running_a_machine();
        tokio::spawn(async move {
            if is_a_node {
                wait_for_the_disk().await;
            }
            work()
        })
    }

    /// A command on a stopped node's folder keeps its thread, since all else stands still until it has ended.
    pub fn spawn_worker(name: &str, worker: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
        match Handle::try_current() {
            Ok(runtime) => drop(runtime.spawn(worker)),
            Err(_) => super::real::spawn_worker(name, worker)?,
        }
        Ok(())
    }

    /// Also lets the time pass that the disk will take over them.
    pub async fn next_jobs<T>(queue: &mut Receiver<T>, jobs: &mut Vec<T>) -> bool {
        if Handle::try_current().is_err() {
            return super::real::next_jobs(queue, jobs).await;
        }
        let has_jobs = queue.recv_many(jobs, queue.max_capacity()).await > 0;
        wait_for_the_disk().await;
        if !SYNC_DELAY.get().is_zero() {
            tokio::time::sleep(SYNC_DELAY.get()).await;
        }
        has_jobs
    }
}
