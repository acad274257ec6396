//! A node's log, which goes to standard error.
//!
//! Only a thread of its own writes there. Standard error may be a pipe that nobody reads, or a file on a disk that hangs,
//! and no work must wait for that.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, Write};
use std::time::Duration;

use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;

/// While this many entries wait to be written, further ones are dropped.
const MOST_WAITING: usize = 4096;
/// A panic may end the process, so its thread gives the message this long to be written.
const LAST_WORDS: Duration = Duration::from_millis(200);
/// A node that has ended gives its output this long.
const LAST_OUTPUT: Duration = Duration::from_secs(5);

/// Starts the log. Dropping the result writes what is left, and may wait for ever if standard output has stalled.
pub fn start(is_json: bool) -> WorkerGuard {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MOST_WAITING).lossy(true);
    let (queue, guard) = builder.thread_name("cholla-log").finish(io::stderr());
    log_panics(queue.clone());
    let filter = EnvFilter::try_from_env("CHOLLA_LOG").unwrap_or_else(|_| "info,openraft=off".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_writer(move || Printable(queue.clone()));
    // The subscriber would write its own errors straight to standard error.
    let log = log.with_ansi(false).log_internal_errors(false);
    drop(if is_json { log.json().try_init() } else { log.try_init() });
    guard
}

/// For a node that has ended. The process soon exits with this `status`, even if what it still prints is never read.
pub fn exit_even_if_stalled(status: i32) {
    drop(std::thread::Builder::new().spawn(move || {
        std::thread::sleep(LAST_OUTPUT);
        std::process::exit(status)
    }));
}

/// Rust's own hook writes on the thread that panics.
fn log_panics(queue: NonBlocking) {
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let mut message = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if trace.status() == BacktraceStatus::Captured {
            message += &trace.to_string();
        }
        drop(queue.clone().write_all(message.as_bytes()));
        std::thread::sleep(LAST_WORDS);
    }));
}

/// Takes one entry at a time, and escapes it. An entry may quote a name of an analyst's choice.
struct Printable(NonBlocking);

impl Write for Printable {
    fn write(&mut self, entry: &[u8]) -> io::Result<usize> {
        let line = crate::terminal::printable(String::from_utf8_lossy(entry).trim_end_matches('\n')) + "\n";
        self.0.write_all(line.as_bytes()).map(|()| entry.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
