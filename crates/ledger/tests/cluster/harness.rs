//! Ledgers on real sockets and disks, each on a runtime of its own, which can be killed or paused.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ledger::*;
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use transport::Endpoint;

use crate::switchboard::{Switchboard, secret};

pub const TIMEOUT: Duration = Duration::from_millis(1500);
pub const PATIENT: Duration = Duration::from_secs(4);
/// How long anything that should happen may take, on the slowest machine.
pub const DEADLINE: Duration = Duration::from_secs(90);

struct Process {
    ledger: Ledger,
    endpoint: Endpoint,
    runtime: Runtime,
    pause: Option<mpsc::Sender<()>>,
}

pub struct Cluster {
    folder: TempDir,
    /// A loopback address of its own, so that a port is still free when its node comes back.
    host: [u8; 4],
    seeds: usize,
    /// What nodes are started with from now on.
    pub credential: Credential,
    processes: Vec<Option<Process>>,
    switchboard: Option<Switchboard>,
    pub tune: fn(&mut Config),
}

pub fn operator() -> Caller {
    Caller { owner: "operator".into(), role: Role::Operator }
}

pub fn submission(request: &str, nodes: usize) -> Submission {
    let demand = Demand { bytes: 1 << 20, useful_nodes: nodes, ..Demand::default() };
    let request = Bytes::copy_from_slice(request.as_bytes());
    Submission { attempt: request.clone(), request, demand, nodes: Some(nodes), ..Submission::default() }
}

pub fn eventually<T>(what: &str, mut look: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(began.elapsed() < DEADLINE, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Cluster {
    pub fn new(nodes: usize) -> Self {
        Self::with(nodes, nodes.min(3), |_| {})
    }

    pub fn with(nodes: usize, seeds: usize, tune: fn(&mut Config)) -> Self {
        Self::launch(nodes, seeds, tune, None)
    }

    /// A cluster whose [`lines`](Self::lines) can be cut.
    pub fn switched(nodes: usize, seeds: usize) -> Self {
        Self::launch(nodes, seeds, |_| {}, Some(Switchboard::new()))
    }

    /// The same, with the default failure timeout, for tests of what must happen within one.
    pub fn switched_and_patient(nodes: usize) -> Self {
        Self::launch(nodes, 3, |config| config.failure_timeout = PATIENT, Some(Switchboard::new()))
    }

    pub fn lines(&self) -> &Switchboard {
        self.switchboard.as_ref().unwrap()
    }

    pub fn launch(
        nodes: usize,
        seeds: usize,
        tune: fn(&mut Config),
        switchboard: Option<Switchboard>,
    ) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        drop(tracing_subscriber::fmt().with_env_filter(filter).with_thread_names(true).try_init());
        let host = [127, rand::random_range(1..255), rand::random(), rand::random()];
        let id = ClusterId::draw();
        let credential = if nodes > 1 { Credential::Key(id) } else { Credential::None };
        let mut cluster = Self {
            folder: TempDir::new().unwrap(),
            host,
            seeds,
            credential,
            processes: Vec::new(),
            switchboard,
            tune,
        };
        let voters = Vec::from_iter(0..seeds.max(2).min(nodes));
        found(&cluster.dir(0), id, &cluster.addresses(&voters)).unwrap();
        (0..nodes).for_each(|node| cluster.start(node));
        cluster.settle();
        cluster
    }

    pub fn address(&self, node: usize) -> SocketAddr {
        (self.host, 7000 + node as u16).into()
    }

    pub fn addresses(&self, nodes: &[usize]) -> Vec<SocketAddr> {
        nodes.iter().map(|&node| self.address(node)).collect()
    }

    /// Forces a recovery from the folder of the first of these voters.
    pub fn recover(&self, voters: &[usize]) -> Recovered {
        force_recovery(self.dir(voters[0]), &self.addresses(voters)).unwrap()
    }

    /// Stops a cluster of one, and starts it again with so many voters.
    pub fn grow(&mut self, nodes: usize) {
        let id = ClusterId::draw();
        self.kill(&[0]);
        grow(&self.dir(0), id, &self.addresses(&Vec::from_iter(0..nodes))).unwrap();
        self.credential = Credential::Key(id);
        (0..nodes).for_each(|node| self.start(node));
        self.settle();
    }

    /// Why the node does not start on its folder.
    pub fn refusal_to_start(&self, node: usize) -> String {
        let opened = Builder::new_current_thread().build().unwrap().block_on(self.open(node));
        opened.err().expect("the folder is refused").to_string()
    }

    /// What a node does before it exits, if it has refused its folder.
    pub fn vacate(&self, node: usize) {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let endpoint = Endpoint::bind((self.host, 0).into(), None, secret()).await.unwrap();
            vacate(self.address(node), self.addresses(&self.awake()), endpoint, PATIENT).await;
        });
    }

    async fn open(&self, node: usize) -> std::io::Result<Folder> {
        let seeds = if self.credential == Credential::None { Seeds::None } else { Seeds::Others };
        Folder::open(
            &self.dir(node),
            Launch { credential: self.credential, seeds, address: self.address(node) },
        )
        .await
    }

    pub fn index(&self, address: SocketAddr) -> usize {
        usize::from(address.port() - 7000)
    }

    pub fn dir(&self, node: usize) -> PathBuf {
        self.folder.path().join(format!("node-{node}"))
    }

    /// Nodes use this file if it exists at their start.
    pub fn receipt(&self) -> PathBuf {
        self.folder.path().join("receipt")
    }

    pub fn start(&mut self, node: usize) {
        let profile = Profile {
            url: format!("node-{node}"),
            threads: 1,
            memory: 1 << 30,
            small_lane: 0,
            arithmetic: "same".into(),
            bf16: false,
            zone: None,
            build: String::new(),
        };
        let seeds = (0..self.seeds).map(|seed| self.address(seed)).collect();
        let mut config = Config::new(seeds, profile);
        (config.failure_timeout, config.call_timeout, config.snapshot_every) = (TIMEOUT, TIMEOUT * 2, 32);
        config.shelve_bytes = 1;
        config.receipt = Some(self.receipt()).filter(|file| file.exists());
        (self.tune)(&mut config);
        let name = format!("node-{node}");
        let runtime =
            Builder::new_multi_thread().worker_threads(1).thread_name(name).enable_all().build().unwrap();
        let public = self.address(node);
        let hidden = SocketAddr::new(public.ip(), public.port() + 1000);
        let listen = if self.switchboard.is_some() { hidden } else { public };
        let bind = || runtime.block_on(Endpoint::bind(listen, Some(public), secret())).ok();
        let endpoint = eventually("the port is free", bind);
        self.switchboard.iter().for_each(|switchboard| switchboard.plug_in(node, &endpoint, hidden));
        let folder = runtime.block_on(self.open(node)).unwrap();
        let ledger = runtime.block_on(Ledger::start(config, endpoint.clone(), folder)).unwrap();
        self.processes.resize_with(self.processes.len().max(node + 1), || None);
        self.processes[node] = Some(Process { ledger, endpoint, runtime, pause: None });
    }

    /// The port closes first, so that the others learn nothing from the way in which it stops.
    pub fn kill(&mut self, nodes: &[usize]) {
        let killed: Vec<_> = nodes.iter().filter_map(|&node| self.processes[node].take()).collect();
        killed.iter().for_each(|process| process.endpoint.close());
        for mut process in killed {
            process.pause.take();
            process.runtime.block_on(process.ledger.shutdown());
        }
    }

    pub fn pause(&mut self, node: usize) {
        let process = self.processes[node].as_mut().unwrap();
        let (pause, resumed) = mpsc::channel();
        let (stopping, stopped) = mpsc::channel();
        process.runtime.spawn(async move { stopping.send(()).map(|()| resumed.recv()) });
        stopped.recv().unwrap();
        process.pause = Some(pause);
    }

    pub fn resume(&mut self, node: usize) {
        self.processes[node].as_mut().unwrap().pause = None;
    }

    pub fn wipe(&self, node: usize) {
        std::fs::remove_dir_all(self.dir(node)).unwrap();
    }

    pub fn store(&self, node: usize) -> PathBuf {
        self.dir(node).join("ledger.redb")
    }

    /// A stopped node's file as it is now. The node is started again.
    pub fn back_up(&mut self, node: usize) -> Vec<u8> {
        self.kill(&[node]);
        let old = std::fs::read(self.store(node)).unwrap();
        self.start(node);
        self.settle();
        old
    }

    /// Puts old bytes back into the very same file, which no node can detect by itself.
    pub fn roll_back(&self, node: usize, old: &[u8]) {
        assert!(Path::exists(&self.store(node)));
        std::fs::write(self.store(node), old).unwrap();
    }

    pub fn awake(&self) -> Vec<usize> {
        let is_awake = |node: &usize| self.processes[*node].as_ref().is_some_and(|p| p.pause.is_none());
        (0..self.processes.len()).filter(is_awake).collect()
    }

    pub fn on<T>(&self, node: usize, call: impl AsyncFnOnce(&Ledger) -> T) -> T {
        let process = self.processes[node].as_ref().unwrap();
        process.runtime.block_on(call(&process.ledger))
    }

    /// The task ends when the node has left.
    pub fn begin_leaving(&self, node: usize) -> tokio::task::JoinHandle<()> {
        let Process { ledger, runtime, .. } = self.processes[node].as_ref().unwrap();
        let ledger = ledger.clone();
        runtime.spawn(async move { drop(ledger.leave().await) })
    }

    /// Makes a call through some node, again and again while the cluster is unavailable.
    pub fn insist<T>(&self, call: impl AsyncFn(&Ledger) -> Result<T, Error>) -> T {
        eventually("the cluster answers", || match self.on(self.awake()[0], &call) {
            Err(error) if error.is_outage() => None,
            outcome => Some(outcome.unwrap()),
        })
    }

    pub fn assignments(&self, node: usize) -> Assignments {
        self.on(node, async |ledger| ledger.assignments().borrow().clone())
    }

    pub fn status(&self) -> Status {
        self.insist(async |ledger| ledger.status(&operator()).await)
    }

    pub fn leader(&self) -> usize {
        self.index(self.status().leader)
    }

    /// Waits until exactly the waking nodes are members, enough of them vote, and the voters have stopped moving.
    pub fn settle(&self) -> Status {
        eventually("the cluster settles", || {
            let (status, awake) = (self.status(), self.awake());
            let joined =
                |&node: &usize| status.members.iter().any(|m| Some(m.peer) == self.assignments(node).me);
            let votes =
                |node: &usize| awake.contains(node) && !self.on(*node, async |l| l.is_taking_its_seat());
            let voting = status.voters.iter().map(|&voter| self.index(voter)).filter(votes).count();
            let wanted = if awake.len() >= 5 { 5 } else { awake.len().min(3) };
            let are_in_place = || !self.insist(Ledger::tolerance).voters_are_moving;
            let are_all_there = status.members.len() == awake.len() && awake.iter().all(joined);
            (are_all_there && voting >= wanted && are_in_place() && self.status().voters == status.voters)
                .then_some(status)
        })
    }

    /// A fit on a dataset that every waking node holds.
    pub fn fit(&self, spec: Option<Bytes>) -> FitId {
        let holders =
            self.awake().into_iter().map(|node| self.on(node, async |ledger| ledger.disk())).collect();
        let upload = Upload { hash: [7; 32], n: 100, size: 1000, holders, era: 0, ..Upload::default() };
        let dataset =
            self.insist(async |ledger| ledger.record_dataset(&operator(), None, upload.clone()).await);
        let key = Some(rand::random::<u64>().to_string());
        self.insist(async |ledger| {
            ledger
                .create_fit(
                    &operator(),
                    key.clone(),
                    dataset.id,
                    spec.clone().map(|spec| ledger::NewSearch { spec, ..Default::default() }),
                )
                .await
        })
        .id
    }

    /// Submits an evaluation and waits until it has a gang.
    pub fn run(&self, fit: FitId, request: &str, nodes: usize) -> Run {
        let (key, submission) = (Some(format!("{fit} {request}")), submission(request, nodes));
        let seq =
            self.insist(async |l| l.submit(&operator(), key.clone(), fit, submission.clone()).await).seq;
        self.run_after(fit, seq, 0)
    }

    /// The evaluation's run, as a waking member knows it, once it has one later than `after`.
    pub fn run_after(&self, fit: FitId, seq: u64, after: RunId) -> Run {
        eventually("a run starts", || {
            let mut runs = self.awake().into_iter().flat_map(|node| self.assignments(node).runs);
            runs.find(|run| (run.fit, run.seq) == (fit, seq) && run.run > after)
        })
    }

    /// Answers an evaluation with its own request, through whichever member has its run.
    pub fn finish(&self, fit: FitId, seq: u64) -> Evaluation {
        eventually("the evaluation ends", || {
            for node in self.awake() {
                for run in
                    self.assignments(node).runs.into_iter().filter(|run| (run.fit, run.seq) == (fit, seq))
                {
                    drop(
                        self.on(node, async |ledger| {
                            ledger.report(run.run, Verdict::Answer(run.attempt)).await
                        }),
                    );
                }
            }
            Some(self.evaluation(fit, seq)).filter(|evaluation| evaluation.state.is_final())
        })
    }

    pub fn evaluation(&self, fit: FitId, seq: u64) -> Evaluation {
        self.insist(async |ledger| ledger.evaluation(&operator(), fit, seq, Duration::ZERO).await)
    }

    /// Saves evaluations whose answers are their numbers.
    pub fn save(&self, fit: FitId, seqs: std::ops::Range<u64>) {
        for seq in seqs {
            assert_eq!(self.run(fit, &seq.to_string(), 1).seq, seq);
            assert_eq!(self.finish(fit, seq).state, EvaluationState::Saved(seq.to_string().into()));
        }
    }

    /// Checks that the first `count` evaluations read back as they were saved.
    pub fn assert_saved(&self, fit: FitId, count: u64) {
        let (mut all, mut has_more) = (Vec::new(), true);
        while has_more {
            let from = all.len() as u64;
            let (page, more) = self.insist(async |ledger| ledger.evaluations(&operator(), fit, from).await);
            has_more = more;
            all.extend(page);
        }
        let states = Vec::from_iter(all.into_iter().map(|evaluation| evaluation.state).take(count as usize));
        assert_eq!(
            states,
            Vec::from_iter((0..count).map(|seq| EvaluationState::Saved(seq.to_string().into())))
        );
    }

    /// Checks that no waking node gives any answer for a while.
    pub fn assert_unavailable(&self, period: Duration) {
        let began = Instant::now();
        for node in self.awake().into_iter().cycle().take_while(|_| began.elapsed() < period) {
            assert!(self.on(node, async |ledger| ledger.fits(&operator(), 1).await).unwrap_err().is_outage());
        }
    }

    /// Checks that every waking node refuses for a good while, and names the stopped voter that it waits for.
    pub fn assert_awaits(&self, voter: usize) {
        self.assert_unavailable(TIMEOUT * 5);
        let expected = Error::VotersStopped(vec![self.address(voter)]);
        for node in self.awake() {
            eventually("it says why", || (self.on(node, async |l| l.outage()) == expected).then_some(()));
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.kill(&Vec::from_iter(0..self.processes.len()));
    }
}
