//! The machines, the passing of time, and all that a fault or an operator can do to them.

mod disks;

pub use disks::Clearing;

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Seek};
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use ledger::{ClusterId, Config, Error, LEDGER_FILE, Ledger, Profile, Status};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{random, random_range};
use transport::simulated::{self, Conditions, conditions};

use crate::history::{history, operator, verify};
use crate::machine::Machine;
use crate::system::{self, Now, elapsed};

const TICK: Duration = Duration::from_millis(10);
/// How long anything that should happen may take.
const DEADLINE: Duration = Duration::from_secs(120);
const MACHINES: usize = 8;

/// The index of a machine.
pub type Node = usize;

pub struct World {
    machines: Vec<Machine>,
    cluster: ClusterId,
    /// The machines that [`heal`](Self::heal) starts.
    pub members: Vec<Node>,
    /// The machines that a starting node is told of.
    pub seeds: Vec<Node>,
    /// Log entries between snapshots. A former voter erases its log after an eighth of that.
    pub snapshot_every: u64,
    /// Whether the nodes keep real files, and get a load of [tables](crate::tables).
    pub keeps_files: bool,
    addresses_given: u8,
    /// The machine that has [moved at any time](Self::readdress_at_any_time) since the last healing, and the address that it had.
    moved: Option<(Node, SocketAddr)>,
}

/// A ledger's file as it once was.
pub struct OldFile(Vec<u8>);

pub fn any<T: Copy>(options: &[T]) -> T {
    *options.choose(&mut rand::rng()).expect("an option")
}

pub fn shuffled(nodes: &[Node]) -> Vec<Node> {
    let mut nodes = nodes.to_vec();
    nodes.shuffle(&mut rand::rng());
    nodes
}

fn tell(event: impl Display) {
    println!("{Now} {event}");
}

fn address(number: u8) -> SocketAddr {
    ([10, 0, 0, number], 7400).into()
}

/// Time, and questions to the nodes.
impl World {
    pub fn new(root: &Path) -> Self {
        let machine = |node: Node| Machine::new(node, address(node as u8), root.join(node.to_string()));
        Self {
            machines: (0..MACHINES).map(machine).collect(),
            cluster: ClusterId::draw(),
            members: Vec::new(),
            seeds: vec![0, 1, 2],
            snapshot_every: any(&[32, 8192]),
            keeps_files: false,
            addresses_given: MACHINES as u8,
            moved: None,
        }
    }

    pub fn pass(&mut self, millis: u64) {
        for _ in 0..millis.div_ceil(TICK.as_millis() as u64) {
            simulated::deliver();
            self.machines.iter_mut().for_each(|machine| machine.run_for(TICK));
            self.kill(&Vec::from_iter((0..MACHINES).filter(|&node| self.machines[node].disk.has_halted())));
            system::advance(TICK);
        }
    }

    /// Lets up to `most_millis` pass, and often far less, so that one event falls amid the consequences of the last.
    pub fn linger(&mut self, most_millis: u64) {
        self.pass(random_range(0..=most_millis) >> any(&[0, 0, 2, 5]));
    }

    pub fn until(&mut self, what: impl Display, has_happened: impl FnMut(&mut Self) -> bool) {
        if !self.happens_in_time(has_happened) {
            self.give_up(what);
        }
    }

    fn happens_in_time(&mut self, mut has_happened: impl FnMut(&mut Self) -> bool) -> bool {
        let began = elapsed();
        while !has_happened(self) {
            if elapsed() - began > DEADLINE {
                return false;
            }
            self.pass(50);
        }
        true
    }

    fn give_up(&self, what: impl Display) -> ! {
        let outages = Vec::from_iter(self.running().into_iter().map(|node| (node, self.outage(node))));
        panic!("it never happened that {what}; the nodes say {outages:?}");
    }

    /// Makes a call through a node, and waits for it.
    pub fn ask<T, F>(&mut self, node: Node, call: impl FnOnce(Ledger) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        self.until("a node started", |world| world.machines[node].ledger().is_some());
        let machine = &self.machines[node];
        let task = machine.spawn(call(machine.ledger().unwrap().clone()));
        self.until(format_args!("node {node} ended a call"), |_| task.is_finished());
        task.now_or_never().unwrap().unwrap()
    }

    /// Why no leader answers the node, if none does.
    pub fn outage(&self, node: Node) -> Option<Error> {
        self.machines[node].ledger().filter(|ledger| !ledger.is_led()).map(Ledger::outage)
    }

    pub fn running(&self) -> Vec<Node> {
        self.machines.iter().filter(|machine| machine.is_running()).map(|machine| machine.number).collect()
    }

    pub fn members_but(&self, nodes: &[Node]) -> Vec<Node> {
        self.members.iter().copied().filter(|node| !nodes.contains(node)).collect()
    }

    /// The machines that are no members, and have never run.
    pub fn spares(&self) -> Vec<Node> {
        (0..MACHINES)
            .filter(|node| !self.members.contains(node) && !self.machines[*node].dir.exists())
            .collect()
    }

    pub fn node_at(&self, address: SocketAddr) -> Option<Node> {
        self.machines.iter().position(|machine| machine.address == address)
    }

    fn status(&mut self, through: Node) -> Option<Status> {
        self.ask(through, async |ledger| ledger.status(&operator("auditor")).await.ok())
    }

    /// The leader, and then the other voters in any order.
    pub fn voters(&mut self) -> Vec<Node> {
        let mut status = None;
        self.until("a node knew the voters", |world| {
            status = world.status(any(&world.running()));
            status.is_some()
        });
        let Status { leader, voters, .. } = status.unwrap();
        let mut voters = shuffled(&Vec::from_iter(voters.into_iter().filter_map(|it| self.node_at(it))));
        voters.sort_by_key(|&voter| self.machines[voter].address != leader);
        voters
    }

    /// Returns as soon as the node's log has the beginning of a change of voters.
    pub fn until_the_voters_change(&mut self, node: Node) {
        let logged = |world: &Self| Some(world.machines[node].ledger()?.logged_voters()?.1);
        let before = logged(self);
        self.until("the voters changed", |world| logged(world) != before);
    }

    pub fn until_it_has_a_vote(&mut self, node: Node) {
        self.until("a node had a vote", |world| {
            world.machines[node].ledger().is_some_and(Ledger::has_a_vote)
        });
    }

    fn ip(&self, node: Node) -> IpAddr {
        self.machines[node].address.ip()
    }

    fn addresses(&self, nodes: &[Node]) -> Vec<SocketAddr> {
        nodes.iter().map(|&node| self.machines[node].address).collect()
    }

    fn file(&self, node: Node) -> PathBuf {
        self.machines[node].dir.join(LEDGER_FILE)
    }
}

/// What the cluster must do.
impl World {
    /// Waits until each of these nodes has acknowledged a write.
    ///
    /// One of only two voters cannot move, as the manual says. If one has by chance, it must work once it has its address back.
    pub fn expect_work(&mut self, nodes: &[Node]) {
        // A write that is under way may be an old one.
        let wanted = Vec::from_iter(nodes.iter().map(|&node| (node, self.machines[node].writes() + 2)));
        let have_worked =
            |world: &mut Self| wanted.iter().all(|&(node, writes)| world.machines[node].writes() >= writes);
        if self.happens_in_time(have_worked) {
            return tell(format_args!("{nodes:?} work, and there are {} facts", history().count()));
        }
        let Some((node, address)) = self.moved.take().filter(|it| self.is_one_of_two_voters(it.1)) else {
            self.give_up(format_args!("{nodes:?} worked"));
        };
        self.move_to(node, address);
        self.start(&[node]);
        self.expect_work(nodes);
    }

    /// By the latest log on any running node.
    fn is_one_of_two_voters(&self, address: SocketAddr) -> bool {
        let logs = self.machines.iter().filter_map(|machine| machine.ledger()?.logged_voters());
        logs.max().is_some_and(|(_, sets)| sets.iter().any(|it| it.len() == 2 && it.contains(&address)))
    }

    /// Puts every fact to the node.
    pub fn audit(&mut self, node: Node) {
        self.until("a node answered for every fact", |world| {
            let facts = history().facts().to_vec();
            world.ask(node, async move |ledger| {
                join_all(facts.iter().map(|fact| verify(&ledger, fact))).await.iter().all(Result::is_ok)
            })
        });
    }

    /// Ends all faults. Every member must then work, deny nothing, and get the cluster back its full count of voters.
    pub fn heal(&mut self) {
        tell("heal");
        *conditions() = Conditions::default();
        self.mend_the_disks();
        let members = self.members.clone();
        members.iter().for_each(|&node| self.machines[node].is_paused = false);
        self.start(&members);
        self.expect_work(&members);
        self.moved = None;
        self.until("the voters were in place", |world| world.is_settled());
        self.audit(any(&members));
        self.expect_sound_ledgers();
    }

    fn is_settled(&mut self) -> bool {
        let (node, addresses) = (any(&self.members), self.addresses(&self.members));
        let wanted = if addresses.len() >= 5 { 5 } else { addresses.len().min(3) };
        let is_seated =
            |&node: &Node| self.machines[node].ledger().is_some_and(|it| !it.is_taking_its_seat());
        let is_whole = |Status { voters, .. }| {
            voters.len() >= wanted && voters.iter().all(|voter| addresses.contains(voter))
        };
        self.members.iter().all(is_seated)
            && self.status(node).is_some_and(is_whole)
            && self.ask(node, async |ledger| ledger.tolerance().await.is_ok_and(|it| !it.voters_are_moving))
    }

    /// Lets every voter of a sound cluster get all that was acknowledged, and returns how many facts that is.
    pub fn checkpoint(&mut self) -> usize {
        let facts = history().count();
        self.pass(2000);
        facts
    }
}

/// Faults.
impl World {
    /// Starts those that are down, in any order, and each up to a moment after the last.
    pub fn start(&mut self, nodes: &[Node]) {
        for node in shuffled(nodes) {
            if self.machines[node].is_running() {
                continue;
            }
            tell(format_args!("start {node}"));
            conditions().dark.remove(&self.ip(node));
            let build = self.machines[node].build.clone();
            let profile = Profile { threads: 1, memory: 1 << 30, build, ..Profile::default() };
            let config = Config::new(self.addresses(&self.seeds), profile);
            let config = Config { snapshot_every: self.snapshot_every, shelve_bytes: 1 << 10, ..config };
            self.machines[node].start(self.cluster, config, self.keeps_files);
            self.linger(300);
        }
    }

    /// Kills their processes at the same moment. Some lose their power too, and then do not even refuse connections.
    pub fn kill(&mut self, nodes: &[Node]) {
        for &node in nodes {
            if !self.machines[node].is_running() {
                continue;
            }
            let is_dark = random() && conditions().dark.insert(self.ip(node));
            tell(format_args!("{} {node}", if is_dark { "unplug" } else { "kill" }));
            self.machines[node].kill();
            if is_dark {
                self.machines[node].disk.lose_power();
            }
        }
    }

    pub fn restart(&mut self, nodes: &[Node]) {
        self.kill(nodes);
        self.linger(1000);
        self.start(nodes);
    }

    pub fn set_paused(&mut self, node: Node, is_paused: bool) {
        tell(format_args!("{} {node}", if is_paused { "pause" } else { "resume" }));
        self.machines[node].is_paused = is_paused;
    }

    /// Holds back all that these nodes send to those.
    pub fn cut(&mut self, from: &[Node], to: &[Node]) {
        tell(format_args!("cut {from:?} to {to:?}"));
        for (&from, &to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            conditions().cut.extend((from != to).then_some((self.ip(from), self.ip(to))));
        }
    }

    pub fn isolate(&mut self, nodes: &[Node]) {
        let others = self.members_but(nodes);
        self.cut(nodes, &others);
        self.cut(&others, nodes);
    }

    pub fn slow_down(&mut self, node: Node, millis: u64) {
        tell(format_args!("slow the links of {node} to {millis} ms"));
        for other in self.members_but(&[node]) {
            let links = [(self.ip(node), self.ip(other)), (self.ip(other), self.ip(node))];
            conditions().slow.extend(links.map(|link| (link, Duration::from_millis(millis))));
        }
    }

    /// The node can still call others.
    pub fn close_port(&mut self, node: Node) {
        tell(format_args!("close the port of {node}"));
        conditions().closed.insert(self.ip(node));
    }

    pub fn mend_the_network(&mut self) {
        tell("mend the network");
        let mut conditions = conditions();
        *conditions = Conditions { dark: conditions.dark.clone(), ..Conditions::default() };
    }

    pub fn readdress(&mut self, node: Node) {
        self.addresses_given += 1;
        self.move_to(node, address(self.addresses_given));
    }

    /// The same, though it may be one of only two voters by now. No other move excuses a wait.
    pub fn readdress_at_any_time(&mut self, node: Node) {
        self.moved = Some((node, self.machines[node].address));
        self.readdress(node);
    }

    fn move_to(&mut self, node: Node, address: SocketAddr) {
        self.kill(&[node]);
        self.machines[node].address = address;
        tell(format_args!("move {node} to {}", self.ip(node)));
    }

    pub fn wipe(&mut self, node: Node) {
        self.kill(&[node]);
        tell(format_args!("wipe {node}"));
        self.machines[node].disk.take_all_for_synced();
        drop(fs::remove_dir_all(&self.machines[node].dir));
    }

    /// As a snapshot of the disk would have it.
    pub fn copy_file(&mut self, node: Node) -> OldFile {
        tell(format_args!("copy the file of {node}"));
        OldFile(fs::read(self.file(node)).unwrap())
    }

    /// Only a file that is not written `in_place` can be seen to be a copy.
    pub fn roll_back(&mut self, node: Node, old: &OldFile, in_place: bool) {
        self.kill(&[node]);
        tell(format_args!("give {node} its old file{}", if in_place { ", in place" } else { "" }));
        self.machines[node].disk.take_all_for_synced();
        let target = if in_place { self.file(node) } else { self.file(node).with_extension("old") };
        fs::create_dir_all(&self.machines[node].dir).unwrap();
        fs::write(&target, &old.0).and_then(|()| fs::rename(target, self.file(node))).unwrap();
    }

    /// The machines are gone for good.
    pub fn lose(&mut self, nodes: &[Node]) {
        self.kill(nodes);
        self.members = self.members_but(nodes);
    }
}

/// What an operator does.
impl World {
    pub fn found(&mut self, nodes: usize) {
        tell(format_args!("found a cluster of {nodes}, with a snapshot every {}", self.snapshot_every));
        self.members = (0..nodes).collect();
        ledger::found(&self.machines[0].dir, self.cluster, &self.addresses(&self.members[..nodes.min(3)]))
            .unwrap();
        self.heal();
    }

    /// Stops the first of these voters, and runs `cholla recover` on its folder. It becomes a seed of every node.
    pub fn recover(&mut self, voters: &[Node]) {
        self.kill(&voters[..1]);
        // No two commands are given in the same millisecond.
        self.pass(10);
        tell(format_args!("recover on {} for {voters:?}", voters[0]));
        self.machines[voters[0]].disk.take_all_for_synced();
        ledger::force_recovery(&self.machines[voters[0]].dir, &self.addresses(voters)).unwrap();
        let new = Vec::from_iter(voters.iter().filter(|voter| !self.members.contains(voter)));
        self.members.extend(new);
        self.seeds.retain(|&seed| seed != voters[0]);
        self.seeds.push(voters[0]);
        let seeds = self.addresses(&self.seeds);
        self.machines.iter().filter_map(Machine::ledger).for_each(|ledger| ledger.set_seeds(seeds.clone()));
    }

    /// Has the node hand over its duties, and stops it.
    pub fn retire(&mut self, node: Node) {
        tell(format_args!("have {node} leave"));
        self.ask(node, async |ledger| ledger.leave().await).unwrap();
        self.kill(&[node]);
    }

    /// Restarts the node under another build's name. Its code is the same.
    pub fn upgrade(&mut self, node: Node) {
        self.machines[node].build = "second".into();
        self.restart(&[node]);
    }

    pub fn wait_until_ready(&mut self, node: Node) {
        self.ask(node, async |ledger| ledger.ready().await);
    }

    pub fn back_up(&mut self, voter: Node) -> File {
        tell(format_args!("back up through {voter}"));
        let mut backup = None;
        self.until("a backup was made", |world| {
            backup = world.ask(voter, async |ledger| ledger.back_up().await.ok());
            backup.is_some()
        });
        backup.unwrap()
    }

    /// Makes a new cluster of these members, which must have empty folders.
    pub fn restore(&mut self, mut backup: &File, members: &[Node]) {
        tell(format_args!("restore onto {members:?}"));
        let voters = &members[..members.len().min(3)];
        (self.cluster, self.members, self.seeds) = (ClusterId::draw(), members.to_vec(), voters.to_vec());
        let dir = &self.machines[voters[0]].dir;
        fs::create_dir_all(dir).and_then(|()| backup.rewind()).unwrap();
        io::copy(&mut backup, &mut File::create(self.file(voters[0])).unwrap()).unwrap();
        ledger::restore_backup(dir, self.cluster, &self.addresses(voters)).unwrap();
    }
}
