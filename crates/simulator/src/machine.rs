//! One machine: its folder, and the process that may be running on it.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use ledger::{ClusterId, Config, Credential, Folder, Launch, Ledger, Seeds};
use node::simulated::Files;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinHandle;
use tokio::time::{Instant, advance, sleep};
use transport::{Endpoint, Secret, simulated};

use crate::clients::keep_busy;
use crate::disk::{Disk, Fault};
use crate::history::history;
use crate::tables;

pub struct Machine {
    pub number: usize,
    pub address: SocketAddr,
    pub dir: PathBuf,
    pub build: String,
    pub is_paused: bool,
    pub has_clients: bool,
    pub disk: Disk,
    /// How much longer than usual each sync of the ledger takes.
    pub sync_delay: Duration,
    process: Option<Process>,
}

/// To drop it is to kill it, between any two steps of its tasks.
struct Process {
    runtime: Runtime,
    ledger: Arc<OnceLock<Ledger>>,
    files: Arc<OnceLock<Files>>,
    writes: Arc<AtomicU64>,
}

impl Machine {
    pub fn new(number: usize, address: SocketAddr, dir: PathBuf) -> Self {
        let (disk, sync_delay) = (Disk::new(dir.with_extension("limbo")), Duration::ZERO);
        Self {
            number,
            address,
            dir,
            build: "first".into(),
            is_paused: false,
            has_clients: true,
            disk,
            sync_delay,
            process: None,
        }
    }

    /// A node that `keeps_files` gets a load of real [tables], and any other one of the ledger's own calls.
    pub fn start(&mut self, cluster: ClusterId, config: Config, keeps_files: bool) {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let process =
            Process { runtime, ledger: Arc::default(), files: Arc::default(), writes: Arc::default() };
        let (number, address, dir) = (self.number, self.address, self.dir.clone());
        let (started, files, writes) =
            (process.ledger.clone(), process.files.clone(), process.writes.clone());
        let has_clients = self.has_clients;
        process.runtime.spawn(async move {
            let launch = Launch { credential: Credential::Key(cluster), seeds: Seeds::Others, address };
            let folder = Folder::open(&dir, launch).await.unwrap();
            let secret = Secret::new("the secret of the simulation").unwrap().for_cluster(cluster.0);
            let endpoint = Endpoint::bind(address, None, secret).await.unwrap();
            let ledger = Ledger::start(config, endpoint.clone(), folder).await.unwrap();
            history().disks.insert(number, ledger.disk());
            let ledger = started.get_or_init(|| ledger).clone();
            if keeps_files {
                let files = files.get_or_init(|| Files::start(&dir, ledger.clone(), endpoint));
                tables::keep_busy(&ledger, files, &writes).await;
            } else if has_clients {
                keep_busy(ledger, writes).await;
            }
        });
        self.process = Some(process);
    }

    pub fn kill(&mut self) {
        let process = self.process.take();
        self.is_paused = false;
        // Otherwise it would close its files in good order.
        self.disk.fault = Some((Fault::Halt, 0));
        self.disk.during(|| simulated::on(self.address.ip(), || drop(process)));
        self.disk.mend();
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn ledger(&self) -> Option<&Ledger> {
        self.process.as_ref()?.ledger.get()
    }

    pub fn files(&self) -> Option<&Files> {
        self.process.as_ref()?.files.get()
    }

    /// How many writes its process has acknowledged.
    pub fn writes(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.writes.load(Relaxed))
    }

    pub fn spawn<T: Send + 'static>(&self, task: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        self.process.as_ref().expect("the machine is up").runtime.spawn(task)
    }

    /// Runs its tasks for this long, by the runtime's own clock. That first catches up with any pause.
    pub fn run_for(&mut self, time: Duration) {
        let Some(process) = self.process.as_ref().filter(|_| !self.is_paused) else { return };
        let _span = tracing::error_span!("node", n = self.number).entered();
        let running = async {
            let missed = Instant::from_std(std::time::Instant::now()) - Instant::now();
            if !missed.is_zero() {
                advance(missed).await;
            }
            sleep(time).await;
        };
        ledger::simulated::delay_syncs(self.sync_delay);
        self.disk.during(|| simulated::on(self.address.ip(), || process.runtime.block_on(running)));
    }
}
