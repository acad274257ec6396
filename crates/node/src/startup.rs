//! From flags to the parts of a node, and setting those to work.

use std::fs::{self, Permissions};
use std::future::ready;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use executor::{Event, Executor};
use futures_util::FutureExt;
use futures_util::future::join_all;
use ledger::{Ledger, Profile};
use likelihood::Machine;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Notify, mpsc};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use transport::Endpoint;

use super::anchors::Anchors;
use super::datasets::Datasets;
use super::memory::Account;
use super::options::{LOOPBACK_RATE, USUAL_NETWORK_RATE, parse_size};
use super::secrets::{BUILD, Secrets};
use super::shares::Shares;
use super::traces::Traces;
use super::{Error, Node, Options, duties, host, inquiries, speed, tile_maps};

/// Machines that start together may not know each other's names at first. They are given this many failure timeouts.
const SEEDS_AWAITED_FOR: u32 = 15;
const LOOKUP_EVERY: Duration = Duration::from_secs(1);
const LOOKUPS_PER_WARNING: u64 = 60;
/// Freeing gigabytes of tiles takes a killed process a while.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(5);
/// Searches for a starting point that run at once: two, and one more for every two threads up to this many.
const SEARCHES: u64 = 2;
const MOST_SEARCH_THREADS: usize = 8;

/// Opens the data folder and starts the parts of a node. The events are for [`work`], and the listener for HTTP.
pub async fn start(
    options: &Options,
    threads: usize,
) -> Result<(Arc<Node>, mpsc::Receiver<Event<super::evaluating::Evaluating>>, TcpListener), Error> {
    let (secrets, secret) = Secrets::read(options)?;
    let listen = resolve(&options.listen).await?;
    let advertise = match &options.advertise {
        Some(name) => Some(resolve(name).await?),
        None => None,
    };
    if advertise.unwrap_or(listen).ip().is_unspecified() {
        return Err(Error::Unadvertised(listen));
    }
    let endpoint = once_free(|| Endpoint::bind(listen, advertise, secret.clone())).await;
    let endpoint = endpoint.map_err(Error::doing(format!("listen on {listen}")))?;
    let mut http = resolve(&options.http).await?;
    let listener =
        once_free(|| ready(bind(http))).await.map_err(Error::doing(format!("serve HTTP on {http}")))?;
    http = listener.local_addr().unwrap_or(http);
    if http.ip().is_unspecified() {
        http.set_ip(endpoint.me().address.ip());
    }

    let scheme = if options.tls_cert.is_some() { "https" } else { "http" };
    let url = format!("{scheme}://{}", options.advertise_http.clone().unwrap_or(http.to_string()));
    let failure_timeout = options.failure_timeout;
    let budget = host::budget(options.memory, options.receive_budget)?;
    let memory = budget.memory;
    let arithmetic = tile::arithmetic();
    tracing::info!(address = %endpoint.me().address, url, threads, memory, arithmetic, build = BUILD, "starting");
    if options.memory > Some(memory) {
        tracing::warn!(memory, "--memory is more than the machine or the cgroup has; taking the default");
    }
    super::make_private(&options.data).map_err(Error::doing(format!("use {}", options.data.display())))?;
    close_to_others(&options.data);
    let capacity = budget.for_runs(threads);
    let profile = Profile {
        url,
        threads,
        memory: capacity,
        small_lane: budget.small_lane,
        arithmetic: arithmetic.into(),
        bf16: tile::has_fast_bf16(),
        zone: options.zone.clone(),
    };
    let needs_all = ledger::is_to_found(&options.data);
    let (mut seeds, unknown) = seeds(&options.seeds, needs_all, failure_timeout).await?;
    if listen.ip().is_unspecified() && seeds.iter().any(|seed| !seed.ip().is_loopback()) {
        let me = endpoint.me().address;
        if me.ip().is_loopback() {
            return Err(Error::AdvertisesLoopback(me));
        }
        // Debian puts a host's own name on loopback. The other nodes know that seed by the address that it advertises.
        let own = seeds.iter_mut().filter(|seed| seed.ip().is_loopback() && seed.port() == listen.port());
        own.for_each(|seed| *seed = me);
    }
    let mut config = ledger::Config::new(options.data.clone(), seeds, profile);
    config.seed_names.clone_from(&options.seeds);
    config.failure_timeout = failure_timeout;
    config.explicit_founding |= options.explicit_founding;
    if options.tethered {
        // A scratch cluster has no earlier life to hear from.
        config.founding_wait = Duration::ZERO;
    }
    // These bound what a voter keeps in memory.
    (config.queue_bytes, config.fit_bytes) = ((memory / 128).clamp(2 << 20, config.queue_bytes), memory / 64);
    config.snapshot_bytes = config.snapshot_bytes.min(budget.memory / 64);
    config.queue_limit = options.queue_limit.unwrap_or(config.queue_limit);

    let ledger = once_free(|| Ledger::start(config.clone(), endpoint.clone())).await;
    let ledger = ledger.map_err(Error::doing(format!("use {}", options.data.display())))?;
    for name in unknown {
        tokio::spawn(add_once_resolved(name, ledger.clone()));
    }
    let account = Account::new(budget, threads);
    let pool = likelihood::Pool::new(budget.work, threads, host::ceiling(&budget, capacity));
    account.add_cache(&pool);
    let folder = options.data.join(super::datasets::FOLDER);
    let datasets = Datasets::open(folder, ledger.clone(), endpoint.clone(), account.clone(), threads);
    // The leader notices a dead peer long before this. It is for a living one that no relay can reach.
    let link_patience = 4 * failure_timeout;
    let config = executor::Config { threads, receive_budget: budget.receive, link_patience };
    let (executor, events) = Executor::start(config, endpoint.clone());
    let (traces, datasets) = (Traces::start(endpoint.clone()), Arc::new(datasets));
    let dataset_patience = 8 * failure_timeout;
    let usual = if endpoint.me().address.ip().is_loopback() { LOOPBACK_RATE } else { USUAL_NETWORK_RATE };
    let network = options.network_rate.unwrap_or_else(|| parse_size(usual).expect("a size")) as f64;
    let node = Node {
        machine: Machine { threads, flops: Machine::USUAL_FLOPS, network },
        ledger,
        anchors: Anchors::start(endpoint.clone(), datasets.clone()),
        datasets,
        traces,
        secrets,
        endpoint,
        executor,
        pool,
        account,
        dataset_patience,
        searches: Shares::new(SEARCHES + threads.min(MOST_SEARCH_THREADS) as u64 / 2),
        retries: Default::default(),
        asked_to_leave: Notify::new(),
    };
    Ok((Arc::new(node), events, listener))
}

/// Sets a node to work. The task that is returned ends only if the node breaks down.
pub fn work(
    node: &Arc<Node>,
    events: mpsc::Receiver<Event<super::evaluating::Evaluating>>,
) -> JoinHandle<()> {
    inquiries::answer(node);
    tile_maps::answer(node);
    tokio::spawn(node.datasets.clone().keep_sweeping());
    tokio::spawn(node.datasets.clone().keep_scrubbing(node.dataset_patience / 2));
    tokio::spawn(node.account.clone().keep_watch(node.ledger.clone()));
    tokio::spawn(node.datasets.ailments().clone().keep_reporting(node.ledger.clone()));
    tokio::spawn(host::keep_releasing());
    tokio::spawn(speed::keep_measuring(node.clone()));
    tokio::spawn(duties::follow(node.clone(), events))
}

/// Earlier versions left the folder open to all users. Closing it shuts them out of everything inside.
fn close_to_others(folder: &Path) {
    match fs::set_permissions(folder, Permissions::from_mode(0o700)) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => {
            tracing::warn!(folder = %folder.display(), %error, "cannot close the data folder to other users");
        }
        _ => {}
    }
}

/// A node that is restarted at once finds its ports and files still held by the process that is dying.
async fn once_free<T, F: Future<Output = io::Result<T>>>(claim: impl Fn() -> F) -> io::Result<T> {
    let started = Instant::now();
    loop {
        match claim().await {
            Err(error)
                if matches!(error.kind(), io::ErrorKind::AddrInUse | io::ErrorKind::ResourceBusy)
                    && started.elapsed() < PREDECESSOR_PATIENCE =>
            {
                sleep(Duration::from_millis(20)).await
            }
            claimed => return claimed,
        }
    }
}

fn bind(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(1024)
}

/// The least address of a name, so that every node and every command resolves it alike. Blocks.
pub fn address_of(name: &str) -> io::Result<SocketAddr> {
    name.to_socket_addrs()?.min().ok_or(io::ErrorKind::NotFound.into())
}

async fn resolve(name: &str) -> Result<SocketAddr, Error> {
    let owned = name.to_owned();
    let found = super::blocking(move || address_of(&owned)).await;
    found.map_err(Error::doing(format!("resolve {name} as HOST:PORT")))
}

/// The seeds that resolve, and the names that do not. A lost machine's name may have gone with it, so one seed is enough
/// to begin with, unless the node `needs_all`.
async fn seeds(
    names: &[String],
    needs_all: bool,
    failure_timeout: Duration,
) -> Result<(Vec<SocketAddr>, Vec<String>), Error> {
    let (began, patience) = (Instant::now(), failure_timeout * SEEDS_AWAITED_FOR);
    let has_enough = CancellationToken::new();
    // A silent name server takes longer to give up than a recovered node listens for survivors.
    let look_up = async |name: &String| {
        tokio::select! {
            found = resolve(name) => found.inspect(|_| if !needs_all { has_enough.cancel() }),
            () = has_enough.cancelled().then(|()| sleep(failure_timeout / 4)) => {
                Err(Error::doing(format!("resolve {name} in time"))(io::ErrorKind::TimedOut.into()))
            }
        }
    };
    loop {
        let (mut seeds, mut unknown, mut failure) = (Vec::new(), Vec::new(), None);
        for (name, found) in names.iter().zip(join_all(names.iter().map(&look_up)).await) {
            match found {
                Ok(seed) => seeds.push(seed),
                Err(error) if matches!(&error, Error::System { cause, .. } if cause.kind() != io::ErrorKind::InvalidInput) =>
                {
                    tracing::warn!(name, %error, "cannot resolve a seed yet");
                    unknown.push(name.clone());
                    failure = Some(error);
                }
                Err(error) => return Err(error),
            }
        }
        match failure.filter(|_| needs_all || seeds.is_empty()) {
            None => return Ok((seeds, unknown)),
            Some(_) if began.elapsed() < patience => sleep(LOOKUP_EVERY).await,
            Some(error) => return Err(error),
        }
    }
}

async fn add_once_resolved(name: String, ledger: Ledger) {
    for lookup in 1u64.. {
        sleep(LOOKUP_EVERY).await;
        match resolve(&name).await {
            Ok(seed) => return ledger.add_seed(seed),
            Err(error) if lookup % LOOKUPS_PER_WARNING == 0 => {
                tracing::warn!(name, %error, "cannot resolve a seed yet; no cluster can be founded without it");
            }
            Err(_) => {}
        }
    }
}
