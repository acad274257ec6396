//! Starting a task that nobody waits for.

use std::panic::AssertUnwindSafe;

use futures_util::FutureExt;
use tokio::task::JoinHandle;

/// Spawns a task that the node cannot do without, and ends the process if it panics.
///
/// Tokio would drop the panic, and leave a node that sends heartbeats but does only part of its work. The cluster
/// repairs the loss of a dead node, but it would wait for that one.
pub fn spawn_vital<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(
        AssertUnwindSafe(task).catch_unwind().map(|ended| ended.unwrap_or_else(|_| std::process::abort())),
    )
}
