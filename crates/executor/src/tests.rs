//! Two executors on loopback, with a graph of two tiles: the second node reads the first node's.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use ptg::{Form, Graph, Home, Inputs, Kernel, Outcome, Plan, ROUTINE, Read, Stint};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::Receiver;
use tokio::time::{sleep, timeout};
use transport::{Endpoint, Peer, Secret};

use crate::board::{Board, Work};
use crate::run::Run;
use crate::{Config, Duty, Event, Executor, Malformed, Program};

const PATIENCE: Duration = Duration::from_secs(60);
const SENSELESS: u8 = 255;

#[derive(Clone, Copy, Default, PartialEq)]
enum Quirk {
    #[default]
    None,
    SlowPlan,
    SlowKernel,
    SlowOutput,
    PanickingOutput,
    Unsendable,
    Senseless,
    /// The first tile is never made.
    Forgotten,
    /// Its tiles are on the critical path.
    Urgent,
}

#[derive(Default)]
struct Scene {
    quirk: Quirk,
    summary_bytes: usize,
    tile_bytes: usize,
    sent: AtomicUsize,
    /// Set while something is being slow, until the test clears it.
    is_held: AtomicBool,
    gave_up: AtomicBool,
}

#[derive(Clone)]
struct Pair(Arc<Scene>);

impl Pair {
    fn hold_if(&self, quirk: Quirk) {
        if self.0.quirk == quirk {
            let began = std::time::Instant::now();
            self.0.is_held.store(true, SeqCst);
            while self.0.is_held.load(SeqCst) {
                if began.elapsed() > PATIENCE / 2 {
                    return self.0.gave_up.store(true, SeqCst);
                }
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    }
}

#[rustfmt::skip]
impl Graph for Pair {
    type Tile = usize;
    type Summary = Vec<u8>;
    type Format = ();
    type Task = ();
    fn nodes(&self) -> usize { 2 }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = usize> + Send> {
        Box::new((node == 1 || self.0.quirk != Quirk::Forgotten).then_some(node).into_iter())
    }
    fn home(&self, node: usize) -> Home { Home { node, strand: 0 } }
    fn rank(&self, tile: usize) -> u64 { tile as u64 }
    fn last_reader(&self, _: usize) -> u64 { 1 }
    fn priority(&self, _: usize, _: u32) -> u64 { if self.0.quirk == Quirk::Urgent { 0 } else { ROUTINE } }
    fn steps(&self, _: usize) -> u32 { 1 }
    fn inputs(&self, tile: usize, _: u32) -> Inputs<Self> { (0..tile).collect() }
    fn plan(&self, tile: usize, _: u32, _: &[&Vec<u8>]) -> Plan<Self> {
        if tile == 1 { self.hold_if(Quirk::SlowPlan) }
        Plan::Run((), (0..tile).map(|input| (input, Form::Whole)).collect())
    }
    fn room(&self, _: &Read<Self>, _: &Vec<u8>) -> u64 { self.0.tile_bytes as u64 }
}

impl Kernel for Pair {
    type Graph = Self;
    type State = ();
    type Data = Bytes;

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        if let Some(read) = stint.steps[0].operands.first() {
            assert_eq!(read.len(), self.0.tile_bytes);
            return Outcome::Finished(Vec::new(), None);
        }
        self.hold_if(Quirk::SlowKernel);
        Outcome::Finished(vec![0; self.0.summary_bytes], Some(vec![0; self.0.tile_bytes].into()))
    }
}

#[rustfmt::skip]
impl Program for Pair {
    type Kernel = Self;
    type Output = Result<(), String>;
    fn graph(&self) -> Arc<Self> { Arc::new(self.clone()) }
    fn kernel(&self) -> &Self { self }
    fn output(&self, tile: usize, _: &Vec<u8>) -> Option<Self::Output> {
        (tile == 1).then(|| {
            assert!(self.0.quirk != Quirk::PanickingOutput, "no verdict");
            self.hold_if(Quirk::SlowOutput);
            Ok(())
        })
    }
    fn panicked(message: String) -> Self::Output { Err(message) }
    fn encode(&self, _: usize, _: Form<()>, data: &Bytes) -> Option<Bytes> {
        self.0.sent.fetch_add(1, SeqCst);
        match self.0.quirk {
            Quirk::Unsendable => None,
            Quirk::Senseless => Some(vec![SENSELESS].into()),
            _ => Some(data.clone()),
        }
    }
    fn decode(_: Form<()>, bytes: &[u8]) -> Result<Bytes, Malformed> {
        if bytes == [SENSELESS] { Err("not a tile".into()) } else { Ok(Bytes::copy_from_slice(bytes)) }
    }
}

struct Gang {
    scene: Arc<Scene>,
    nodes: Vec<(Executor<Pair>, Receiver<Event<Pair>>)>,
}

impl Gang {
    async fn with(quirk: Quirk) -> Self {
        Self::start(Scene { quirk, ..Scene::default() }, false).await
    }

    async fn start(scene: Scene, is_link_slow: bool) -> Self {
        let (scene, secret) = (Arc::new(scene), Secret::new("the secret of both ends").unwrap());
        let bind = async |listen, advertise| Endpoint::bind(listen, advertise, secret.clone()).await.unwrap();
        let anywhere = SocketAddr::from(([127, 0, 0, 1], 0));
        let (listen, advertise) = if is_link_slow { slow_link().await } else { (anywhere, None) };
        let endpoints = [bind(anywhere, None).await, bind(listen, advertise).await];
        let gang = Vec::from_iter(endpoints.iter().map(Endpoint::me));
        let config = Config { threads: 1, receive_budget: 1 << 30, link_patience: Duration::MAX };
        let nodes = Vec::from_iter(endpoints.map(|endpoint| Executor::start(config, endpoint)));
        for (executor, _) in &nodes {
            let pair = Pair(scene.clone());
            let prepare = Arc::new(move |_| Ok(pair.clone()));
            executor.reconcile(vec![Duty {
                run: 1,
                owner: 0,
                job: 0,
                gang: gang.clone(),
                handovers: Vec::new(),
                prepare,
            }]);
        }
        Self { scene, nodes }
    }

    async fn event(&mut self, node: usize) -> Event<Pair> {
        timeout(PATIENCE, self.nodes[node].1.recv()).await.expect("nothing happened").unwrap()
    }

    async fn output(&mut self) -> Result<(), String> {
        let Event::Ended { output, .. } = self.event(1).await else { panic!("the run did not end") };
        output
    }

    async fn still_for(&self, node: usize) -> Duration {
        self.nodes[node].0.status(1).await.unwrap().still_for
    }
}

async fn until(holds: impl AsyncFn() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, wait).await.expect("the condition never held");
}

/// Where to listen, and what to advertise, to be behind a link that carries under a megabyte a second.
async fn slow_link() -> (SocketAddr, Option<SocketAddr>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let front = listener.local_addr().unwrap();
    let back = SocketAddr::from(([127, 0, 0, 2], front.port()));
    tokio::spawn(async move {
        loop {
            let mut near = listener.accept().await.unwrap().0.into_split();
            let mut far = TcpStream::connect(back).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut far.0, &mut near.1).await });
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(read @ 1..) = near.0.read(&mut buffer).await
                    && far.1.write_all(&buffer[..read]).await.is_ok()
                {
                    sleep(Duration::from_micros(read as u64)).await;
                }
            });
        }
    });
    (back, Some(front))
}

#[tokio::test]
async fn a_summary_and_a_tile_that_are_longer_than_a_frame_arrive() {
    let scene = Scene { summary_bytes: 5 << 20, tile_bytes: transport::MAX_BODY + 1, ..Scene::default() };
    assert_eq!(Gang::start(scene, false).await.output().await, Ok(()));
}

#[tokio::test]
async fn a_tile_that_cannot_be_delivered_is_reported() {
    for (quirk, node) in [(Quirk::Unsendable, 0), (Quirk::Senseless, 1)] {
        assert!(matches!(Gang::with(quirk).await.event(node).await, Event::Undeliverable { run: 1, .. }));
    }
}

/// The test's one thread serves all the sockets, so if it waited it could not let go.
#[tokio::test]
async fn the_sockets_wait_for_neither_a_plan_nor_an_output() {
    for quirk in [Quirk::SlowPlan, Quirk::SlowOutput] {
        let mut gang = Gang::with(quirk).await;
        until(async || gang.scene.is_held.load(SeqCst)).await;
        _ = timeout(Duration::from_secs(1), gang.still_for(1)).await;
        sleep(2 * crate::run::TICK).await;
        gang.scene.is_held.store(false, SeqCst);
        assert_eq!(gang.output().await, Ok(()));
        assert!(!gang.scene.gave_up.load(SeqCst));
    }
}

#[tokio::test]
async fn a_run_ends_however_much_it_is_looked_at() {
    let Gang { scene, mut nodes } = Gang::with(Quirk::SlowKernel).await;
    let (reader, mut events) = nodes.pop().unwrap();
    until(async || scene.is_held.load(SeqCst) && reader.inspect(1, |_, _| ()).await.is_some()).await;
    let keep_looking = async || loop {
        let scene = scene.clone();
        let look = move |_: &_, _: &_| {
            scene.is_held.store(false, SeqCst);
            std::thread::sleep(Duration::from_millis(50));
        };
        reader.inspect(1, look).await;
    };
    tokio::select! {
        _ = async { tokio::join!(keep_looking(), keep_looking(), keep_looking(), keep_looking()) } => {}
        event = timeout(PATIENCE / 2, events.recv()) => assert!(matches!(event, Ok(Some(Event::Ended { .. })))),
    }
}

#[tokio::test]
async fn a_panic_in_the_output_ends_only_its_run() {
    assert_eq!(Gang::with(Quirk::PanickingOutput).await.output().await, Err("no verdict".into()));
}

#[tokio::test]
async fn a_gang_that_waits_for_nobody_is_still_on_every_member() {
    let gang = Gang::with(Quirk::Forgotten).await;
    for node in [0, 1] {
        until(async || gang.still_for(node).await > Duration::from_secs(4)).await;
    }
}

#[tokio::test]
async fn a_member_is_not_still_while_it_works_nor_once_it_has_the_output() {
    let mut gang = Gang::with(Quirk::SlowKernel).await;
    until(async || gang.scene.is_held.load(SeqCst) && gang.still_for(1).await > Duration::from_secs(1)).await;
    assert_eq!(gang.still_for(0).await, Duration::ZERO);
    gang.scene.is_held.store(false, SeqCst);
    assert_eq!(gang.output().await, Ok(()));
    until(async || gang.still_for(0).await > Duration::from_secs(1)).await;
    assert_eq!(gang.still_for(1).await, Duration::ZERO);
}

/// The reader asks again five times meanwhile. One of those may cross the tile's last bytes.
#[tokio::test]
async fn on_a_slow_link_a_tile_is_not_sent_again_and_its_sender_is_not_still() {
    let mut gang = Gang::start(Scene { tile_bytes: 7 << 20, ..Scene::default() }, true).await;
    until(async || gang.scene.sent.load(SeqCst) > 0).await;
    until(async || gang.still_for(1).await > Duration::from_secs(5) || !gang.nodes[1].1.is_empty()).await;
    let still_for = gang.still_for(0).await;
    assert!(still_for < Duration::from_secs(3) || !gang.nodes[1].1.is_empty(), "still for {still_for:?}");
    assert_eq!(gang.output().await, Ok(()));
    assert!(gang.scene.sent.load(SeqCst) <= 2);
}

/// The run that a worker takes next. Each is a job of its own, with an owner, a quirk and the seconds that it has had.
fn served_next(runs: &[(u64, Quirk, f64)]) -> u64 {
    let gang = Vec::from_iter((0..2).map(|id| Peer { id, address: ([127, 0, 0, 1], 0).into() }));
    let duty = |(run, &(owner, ..)): (u64, &(u64, Quirk, f64))| {
        let prepare = Arc::new(|_| unreachable!("the test starts the runs"));
        Duty { run, owner, job: run, gang: gang.clone(), handovers: Vec::new(), prepare }
    };
    let mut board = Board::new(0);
    board.reconcile((0..).zip(runs).map(duty).collect(), gang[0]);
    for (run, &(_, quirk, seconds)) in (0..).zip(runs) {
        board.start(run, Box::new(Run::new(Pair(Arc::new(Scene { quirk, ..Scene::default() })), 0, 1)));
        board.charge(run, seconds);
    }
    let Some(Work::Compute(run, ..)) = board.take_work() else { panic!("there is no work") };
    run
}

#[test]
fn a_critical_path_goes_first_but_does_not_take_another_owners_share() {
    let after = |seconds| served_next(&[(0, Quirk::Urgent, seconds), (1, Quirk::None, 0.0)]);
    assert_eq!([after(0.5), after(10.0)], [0, 1]);
}

#[test]
fn an_older_run_has_more_of_its_owners_share_and_none_of_anothers() {
    let beside = |owner| served_next(&[(0, Quirk::None, 1.2), (owner, Quirk::None, 1.0)]);
    assert_eq!([beside(0), beside(1)], [0, 1]);
}
