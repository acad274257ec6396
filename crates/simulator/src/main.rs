//! Runs clusters of real ledgers on a simulated clock and network, under faults that a seed chooses.
//!
//! | Module | Subject |
//! |---|---|
//! | `system`, `disk` | the clocks, the chance and the disks that all code in this program gets |
//! | `history` | what clients were told, and what the cluster must therefore say |
//! | `clients`, `tables` | the load on each node: on its ledger, or on its files |
//! | `machine`, `world` | one node, and all of them with the faults that can befall them |
//! | `scenes` | which faults a seed gets, and in what order |
//! | `crowd` | a large idle cluster, and what its members ask of the voters |

mod clients;
mod crowd;
mod disk;
mod history;
mod machine;
mod scenes;
mod system;
mod tables;
mod world;

use std::ops::Range;
use std::path::Path;
use std::process::{Command, ExitCode, Output};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, fs, panic, thread};

use clap::Parser;
use tempfile::TempDir;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Of a range of seeds, one in this many is run twice, and must take the same course.
const REPEATED_EVERY: u64 = 23;
const STACK_BYTES: usize = 256 << 20;

/// Runs ledgers under simulated faults, and checks what their clients are told.
#[derive(Parser)]
#[command(name = "scripts/simulate")]
struct Arguments {
    /// One seed, whose course is printed; RUST_LOG=info adds the nodes' logs. Or a range of them, such as 0..400.
    #[arg(value_parser = parse_seeds)]
    seeds: Seeds,
    /// How many seeds run at once [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    /// Of a range, run only the seeds that get this scene.
    #[arg(long)]
    scene: Option<String>,
    /// For one seed: in place of its scene, count the voters' traffic among so many members, in health and in outages.
    #[arg(long)]
    crowd: Option<usize>,
}

#[derive(Clone)]
enum Seeds {
    One(u64),
    Many(Range<u64>),
}

fn parse_seeds(text: &str) -> Result<Seeds, std::num::ParseIntError> {
    Ok(match text.split_once("..") {
        Some((first, end)) => Seeds::Many(first.parse()?..end.parse()?),
        None => Seeds::One(text.parse()?),
    })
}

fn main() -> ExitCode {
    let Arguments { seeds, jobs, scene, crowd } = Arguments::parse();
    match seeds {
        Seeds::One(seed) => run_one(seed, crowd),
        Seeds::Many(seeds) => {
            let is_wanted = |&seed: &u64| scene.as_ref().is_none_or(|name| scenes::of(seed).0 == name);
            let cores = thread::available_parallelism().map_or(1, usize::from);
            run_many(seeds.filter(is_wanted), jobs.unwrap_or(cores))
        }
    }
}

/// Any panic fails the seed, whether in a check or in a node.
fn run_one(seed: u64, crowd: Option<usize>) -> ExitCode {
    // A sync costs nothing in memory.
    let folder = TempDir::with_prefix_in("cholla-simulator-", "/dev/shm")
        .or_else(|_| TempDir::new())
        .expect("a scratch folder");
    let root = folder.path().to_owned();
    panic::set_hook(Box::new(move |failure| {
        println!("{} FAILED: {}", system::Now, failure.to_string().replace('\n', " "));
        drop(fs::remove_dir_all(&root));
        std::process::exit(1);
    }));
    let stamp: fn(&mut Writer) -> std::fmt::Result = |line| write!(line, "{}", system::Now);
    let filter = EnvFilter::try_from_default_env().unwrap_or("off".into());
    tracing_subscriber::fmt().with_env_filter(filter).with_timer(stamp).with_ansi(false).init();
    system::simulate(seed);
    // This thread has drawn the keys of its hash tables already.
    thread::scope(|scope| {
        let thread = thread::Builder::new().stack_size(STACK_BYTES);
        let run = || match crowd {
            Some(members) => crowd::play(members, folder.path()),
            None => play(seed, folder.path()),
        };
        thread.spawn_scoped(scope, run).expect("a thread");
    });
    ExitCode::SUCCESS
}

fn play(seed: u64, folder: &Path) {
    let (name, scene) = scenes::of(seed);
    println!("seed {seed}: {name}");
    let mut world = world::World::new(folder);
    scene(&mut world);
    world.heal();
    println!("{} passed: {}", system::Now, history::history().summary());
}

/// Each seed has a process of its own, since the clock and the network are global.
fn run_many(seeds: impl Iterator<Item = u64> + Send, jobs: usize) -> ExitCode {
    let (seeds, [passed, failed]) = (Mutex::new(seeds), [0; 2].map(AtomicU64::new));
    let next = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next() {
            let failure = failure_of(seed);
            failure
                .iter()
                .for_each(|why| println!("scripts/simulate {seed}  # {}: {why}", scenes::of(seed).0));
            if failure.is_none() { &passed } else { &failed }.fetch_add(1, Relaxed);
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    let [passed, failed] = [passed, failed].map(AtomicU64::into_inner);
    println!("test result: {passed} passed; {failed} failed");
    if passed > 0 && failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn failure_of(seed: u64) -> Option<String> {
    // Unlike the program's path, this still leads to it after a rebuild.
    let program = Some("/proc/self/exe").filter(|it| Path::new(it).exists());
    let program = program.map_or_else(|| env::current_exe().expect("this program"), Into::into);
    let run = || Command::new(&program).arg(seed.to_string()).output().expect("a process");
    let Output { status, stdout, .. } = run();
    if !status.success() {
        return Some(format!("{} ({status})", String::from_utf8_lossy(&stdout).lines().last().unwrap_or("")));
    }
    (seed.is_multiple_of(REPEATED_EVERY) && run().stdout != stdout).then(|| {
        "it took another course when repeated; some thread or clock has escaped the simulation".into()
    })
}
