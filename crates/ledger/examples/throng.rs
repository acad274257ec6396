//! Times the ledger alone: `throng [NODES] [FITS] [GANG] [SECONDS]`.
//!
//! Starts every node at once in this process, on loopback and real disks. Each fit then submits one
//! evaluation after another, and the first member of each gang answers at once. Requests, answers and keys
//! are like a real client's, so that a long run shows what a long history costs.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::{join_all, try_join_all};
use ledger::*;
use transport::{Endpoint, Secret};

/// As in a node.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const OWNERS: usize = 12;
const EVALUATIONS_A_FIT: usize = 150;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    tracing_subscriber::fmt().with_env_filter(tracing_subscriber::EnvFilter::from_default_env()).init();
    let argument = |i, default| std::env::args().nth(i).map_or(Ok(default), |text| text.parse::<usize>());
    let (nodes, fits, gang, seconds) = (argument(1, 3)?, argument(2, 1)?, argument(3, 1)?, argument(4, 5)?);
    let folder = tempfile::tempdir()?;
    let caller = Caller { owner: "operator".into(), role: Role::Operator };

    let began = Instant::now();
    let ledgers = start(nodes, folder.path()).await?;
    join_all(ledgers.iter().map(Ledger::ready)).await;
    println!("{nodes} nodes joined in {:.2?}", began.elapsed());

    let upload = Upload {
        hash: [0; 32],
        n: 1,
        size: 1,
        holders: ledgers.iter().take(3).map(Ledger::disk).collect(),
        ..Upload::default()
    };
    let dataset = ledgers[0].record_dataset(&caller, None, upload).await?.id;
    let until = Instant::now() + Duration::from_secs(seconds as u64);
    let analysts =
        (0..fits).map(|fit| analyst(&ledgers[nodes - 1 - fit % nodes], fit % OWNERS, dataset, gang, until));
    let mut times = try_join_all(analysts).await?.concat();
    times.sort();
    let at = |share: f64| times[((times.len() - 1) as f64 * share) as usize];
    println!(
        "{} evaluations a second; submitted to saved: median {:.1?}, 99% {:.1?}, slowest {:.1?}; {} nodes lost",
        times.len() / seconds,
        at(0.5),
        at(0.99),
        at(1.0),
        ledgers[0].status(&caller).await?.losses,
    );
    // Snapshots come far more often here than in use, and the allocator is slow to give their buffers back.
    tokio::time::sleep(Duration::from_secs(seconds as u64 / 20)).await;
    let status = std::fs::read_to_string("/proc/self/status")?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim();
    let (peak, rest) = (field("VmHWM:"), field("VmRSS:"));
    let file = std::fs::metadata(folder.path().join("0/ledger.redb"))?.blocks() / 2048;
    println!(
        "{} saved; the process peaked at {peak} and rests at {rest}; one voter's file takes {file} MiB",
        times.len()
    );
    join_all(ledgers.iter().map(Ledger::shutdown)).await;
    Ok(())
}

/// As long as JSON with this many fields, and no easier to compress.
fn record(fields: usize) -> Bytes {
    (0..fields)
        .map(|field| format!("\"field_{field}\":{},", rand::random::<f64>()))
        .collect::<String>()
        .into()
}

async fn start(nodes: usize, folder: &std::path::Path) -> Result<Vec<Ledger>> {
    let (mut endpoints, anywhere) = (Vec::new(), SocketAddr::from(([127, 0, 0, 1], 0)));
    for _ in 0..nodes {
        endpoints.push(Endpoint::bind(anywhere, None, Secret::new(b"a secret for loopback only")?).await?);
    }
    let seeds: Vec<_> = endpoints.iter().take(3).map(|endpoint| endpoint.me().address).collect();
    let cluster = ledger::ClusterId::draw();
    ledger::found(&folder.join("0"), cluster, &seeds)?;
    let starting = endpoints.into_iter().enumerate().map(async |(node, endpoint)| {
        let profile = Profile {
            url: String::new(),
            threads: 1,
            memory: 1,
            small_lane: 0,
            arithmetic: String::new(),
            bf16: false,
            zone: None,
            build: String::new(),
        };
        let (credential, address) = (ledger::Credential::Key(cluster), endpoint.me().address);
        let launch = ledger::Launch { credential, seeds: ledger::Seeds::Others, address };
        let folder = ledger::Folder::open(&folder.join(node.to_string()), launch).await?;
        Ledger::start(Config::new(seeds.clone(), profile), endpoint, folder).await
    });
    let ledgers = try_join_all(starting).await?;
    ledgers.iter().for_each(|ledger| drop(tokio::spawn(answer_at_once(ledger.clone()))));
    Ok(ledgers)
}

async fn answer_at_once(ledger: Ledger) {
    let mut assignments = ledger.assignments();
    while assignments.changed().await.is_ok() {
        let Assignments { me, runs, .. } = assignments.borrow_and_update().clone();
        let mine = runs.iter().filter(|run| Some(run.gang[0]) == me);
        join_all(mine.map(|run| ledger.report(run.run, Verdict::Answer(record(15))))).await;
    }
}

async fn analyst(
    ledger: &Ledger,
    owner: usize,
    dataset: DatasetId,
    gang: usize,
    until: Instant,
) -> Result<Vec<Duration>> {
    let caller = &Caller { owner: owner.to_string(), role: Role::Operator };
    let demand = Demand { useful_nodes: gang, ..Demand::default() };
    let (mut times, mut fit) = (Vec::new(), 0);
    while Instant::now() < until {
        if times.len().is_multiple_of(EVALUATIONS_A_FIT) {
            fit = ledger.create_fit(caller, None, dataset, None).await?.id;
        }
        let submission = Submission {
            request: record(5),
            attempt: "".into(),
            demand,
            nodes: Some(gang),
            seq: None,
            ..Submission::default()
        };
        let (began, key) = (Instant::now(), format!("{:032x}", rand::random::<u128>()));
        let seq = ledger.submit(caller, Some(key), fit, submission).await?.seq;
        ledger.evaluation(caller, fit, seq, Duration::MAX).await?;
        times.push(began.elapsed());
    }
    Ok(times)
}
