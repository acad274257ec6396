//! Heat spreads along a rod, on three processes of which one is killed. `cargo run --release --example heat`
//!
//! The rod is cut into blocks. Tile `(time, block)` is one task, which reads the block at the time before and, for its
//! two ends, the summaries of the blocks beside it. Nothing here mentions a message or a recovery.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use executor::{Config, Duty, Event, Executor, Malformed, Program};
use ptg::{Form, Graph, Home, Inputs, Kernel, Outcome, Plan, ROUTINE, Read, Reads, Stint};
use transport::{Endpoint, Peer, Secret};

const NODES: usize = 3;
const BLOCKS: u32 = 12;
const POINTS: usize = 500;
const TIMES: u32 = 200;
/// Tiles are numbered by time and then by block. The last is the middle block at the last time.
const GOAL: u32 = TIMES * BLOCKS + BLOCKS / 2;

fn start(block: u32) -> Vec<f64> {
    (0..POINTS).map(|point| f64::from(block) + (point % 97) as f64).collect()
}

/// One time step on some points, between two that are given.
fn diffuse(left: f64, points: &[f64], right: f64) -> Vec<f64> {
    let padded = [&[left], points, &[right]].concat();
    padded.windows(3).map(|three| (three[0] + 2.0 * three[1] + three[2]) / 4.0).collect()
}

struct Rod;

impl Graph for Rod {
    type Tile = u32;
    /// A block's first and last temperatures.
    type Summary = [f64; 2];
    type Format = ();
    /// The temperatures just beside a block. The rod is a ring.
    type Task = Option<[f64; 2]>;

    fn nodes(&self) -> usize {
        NODES
    }
    fn home(&self, tile: u32) -> Home {
        Home { node: (tile % BLOCKS) as usize % NODES, strand: (tile % BLOCKS) as usize / NODES }
    }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = u32> + Send> {
        Box::new((0..=GOAL).filter(move |&tile| Self.home(tile).node == node))
    }
    fn rank(&self, tile: u32) -> u64 {
        tile.into()
    }
    fn last_reader(&self, tile: u32) -> u64 {
        (tile + 2 * BLOCKS).into()
    }
    fn priority(&self, tile: u32, _: u32) -> u64 {
        ROUTINE + self.rank(tile)
    }
    /// Step 0 takes the block, and step 1 its neighbours.
    fn steps(&self, tile: u32) -> u32 {
        if tile < BLOCKS { 1 } else { 2 }
    }
    fn inputs(&self, tile: u32, step: u32) -> Inputs<Self> {
        let Some(before) = tile.checked_sub(BLOCKS) else { return Inputs::<Self>::new() };
        let beside = |offset| before - before % BLOCKS + (before + offset) % BLOCKS;
        if step == 0 {
            [before].into_iter().collect()
        } else {
            [beside(BLOCKS - 1), beside(1)].into_iter().collect()
        }
    }
    fn plan(&self, tile: u32, step: u32, inputs: &[&[f64; 2]]) -> Plan<Self> {
        match inputs {
            [left, right] => Plan::Run(Some([left[1], right[0]]), Reads::<Self>::new()),
            _ => Plan::Run(None, self.inputs(tile, step).into_iter().map(|it| (it, Form::Whole)).collect()),
        }
    }
    fn room(&self, _: &Read<Self>, _: &[f64; 2]) -> u64 {
        8 * POINTS as u64
    }
}

impl Kernel for Rod {
    type Graph = Self;
    type State = Arc<Vec<f64>>;
    type Data = Arc<Vec<f64>>;

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        let before = stint.state.or_else(|| stint.steps[0].operands.first().cloned());
        let points = match (before, stint.steps.last().and_then(|step| step.task)) {
            (None, _) => start(stint.tile),
            (Some(before), None) => return Outcome::Open(before),
            (Some(before), Some([left, right])) => diffuse(left, &before, right),
        };
        // The second node dies half way, with its tiles.
        if stint.tile > GOAL / 2 && std::env::args().nth(1).is_some_and(|node| node == "1") {
            std::process::exit(1);
        }
        Outcome::Finished([points[0], points[POINTS - 1]], Some(Arc::new(points)))
    }
}

impl Program for Rod {
    type Kernel = Self;
    type Output = Result<f64, String>;

    fn graph(&self) -> Arc<Self> {
        Arc::new(Self)
    }
    fn kernel(&self) -> &Self {
        self
    }
    fn output(&self, tile: u32, ends: &[f64; 2]) -> Option<Self::Output> {
        (tile == GOAL).then_some(Ok(ends[0]))
    }
    fn panicked(message: String) -> Self::Output {
        Err(message)
    }
    fn encode(&self, _: u32, _: Form<()>, points: &Arc<Vec<f64>>) -> Option<Bytes> {
        postcard::to_stdvec(points).ok().map(Bytes::from)
    }
    fn decode(_: Form<()>, bytes: &[u8]) -> Result<Arc<Vec<f64>>, Malformed> {
        Ok(postcard::from_bytes(bytes)?)
    }
}

/// Prints its address, takes a line for the gang and one for any loss, and prints the output if it has the last tile.
#[tokio::main]
async fn node() -> Result<(), Malformed> {
    let endpoint =
        Endpoint::bind(([127, 0, 0, 1], 0).into(), None, Secret::new("only for this example")?).await?;
    println!("{}", serde_json::to_string(&endpoint.me())?);
    let config = Config { threads: 1, receive_budget: 1 << 20, link_patience: Duration::MAX };
    let (executor, mut events) = Executor::<Rod>::start(config, endpoint);
    tokio::spawn(async move {
        while let Some(Event::Ended { output, .. }) = events.recv().await {
            println!("{}", output.expect("no kernel panics"));
        }
    });
    for line in std::io::stdin().lines() {
        let (gang, handovers) = serde_json::from_str(&line?)?;
        executor.reconcile(vec![Duty {
            run: 1,
            owner: 0,
            job: 0,
            gang,
            handovers,
            prepare: Arc::new(|_| Ok(Rod)),
        }]);
    }
    Ok(())
}

/// Starts the nodes, and plays the part of the ledger: it names the gang, and says who is lost.
fn main() -> Result<(), Malformed> {
    if std::env::args().nth(1).is_some_and(|node| node.parse::<usize>().is_ok()) {
        return node();
    }
    let (mut nodes, mut gang) = (Vec::new(), Vec::<Peer>::new());
    for node in 0..NODES {
        let mut command = Command::new(std::env::current_exe()?);
        let mut child = command.arg(node.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let mut lines = BufReader::new(child.stdout.take().ok_or("no pipe")?).lines();
        gang.push(serde_json::from_str(&lines.next().ok_or("no address")??)?);
        nodes.push((child.stdin.take().ok_or("no pipe")?, lines, child));
    }
    let heirs = (0..NODES).filter(|&node| node != 1).collect();
    for handovers in [vec![], vec![ptg::Handover { from: 1, heirs }]] {
        for (input, ..) in &mut nodes {
            // A dead node's pipe is closed.
            _ = writeln!(input, "{}", serde_json::to_string(&(&gang, &handovers))?);
        }
        assert!(!nodes[1].2.wait()?.success());
    }
    let found: f64 = nodes[Rod.home(GOAL).node].1.next().ok_or("no output")??.parse()?;
    let step = |rod: Vec<f64>, _| diffuse(rod[rod.len() - 1], &rod, rod[0]);
    let alone = (0..TIMES).fold((0..BLOCKS).flat_map(start).collect(), step);
    assert_eq!(found, alone[POINTS * BLOCKS as usize / 2]);
    println!("The middle of the rod is at {found} degrees, as on one process, though a node died half way.");
    Ok(())
}
