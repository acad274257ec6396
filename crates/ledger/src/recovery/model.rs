//! An exhaustive check of the rules of recovery, in a small model.
//!
//! A history has three results. Each node is empty, or has some of them, or has been recovered with some. One at a time may be
//! unable to open its file. From there the real [`Recovery::step`] takes every order of calls, lost answers, restarts and lapsed
//! leases. The model does what the seat does: it sets a superseded log aside, stores objections and outbids rivals.
//! It ends where a recovery would elect a leader. What follows is left to the simulator.

use std::collections::{BTreeMap, HashSet};
use std::rc::Rc;

use itertools::Itertools;
use record::Verdict;
use record::state::Command;

use super::*;
use crate::identity::ClusterId;
use crate::raft::{Proposal, Vote};

const RESULTS: u64 = 3;
const LEASE: Duration = Duration::from_secs(4);

fn address(node: usize) -> SocketAddr {
    ([127, 0, 0, 1], node as u16).into()
}

fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, address(0)).leader_id, index)
}

#[derive(Clone, Default)]
struct Disk {
    file: Rc<Contents>,
    /// How many results its log has, if it has a log.
    results: Option<u64>,
}

impl Disk {
    fn new(directory: Directory, results: Option<u64>, objectors: Objectors) -> Self {
        let result = |index| {
            let command = Command::Report { member: 0, run: index, verdict: Verdict::Answer("".into()) };
            let payload = EntryPayload::Normal(Proposal { at: 0, command, ticket: None });
            (index, Entry { log_id: log_id(1, index), payload })
        };
        let mut file = Contents { directory, objectors, ..Contents::default() };
        match results {
            Some(kept) if file.directory.is_a_new_recovery() => file.purged = Some(log_id(2, kept + 1)),
            _ => file.log.extend((1..=results.unwrap_or(0)).map(result)),
        }
        Self { file: file.into(), results }
    }
}

#[derive(Clone, Default)]
struct Process {
    disk: Disk,
    has_read_file: bool,
    started_with_a_log: bool,
    directory: Directory,
    recovery: Recovery,
}

#[derive(Clone)]
struct Scene {
    nodes: Vec<Rc<Process>>,
    /// Whether the first history still has a leader, for the nodes that follow it.
    has_a_leader: bool,
    now: Instant,
}

/// What outbidding has come to before. Its random draw would make every scene a new one.
type Bids = BTreeMap<(Option<Lineage>, Option<Lineage>), Directory>;

impl Scene {
    fn new(disks: Vec<Disk>, has_a_leader: bool) -> Self {
        let nodes = disks.into_iter().map(|disk| Rc::new(Process { disk, ..Process::default() })).collect();
        let mut scene = Self { nodes, has_a_leader, now: Instant::now() };
        (0..scene.nodes.len()).for_each(|node| scene.restart(node, true));
        scene
    }

    fn on<T>(&mut self, node: usize, act: impl FnOnce(&mut Process, &Node) -> T) -> T {
        let process = Rc::make_mut(&mut self.nodes[node]);
        let file = process.has_read_file.then(|| process.disk.file.clone());
        let is_in_the_first = process.directory.lineage.is_some_and(|it| it.recoveries() == 0);
        let facts = Node {
            address: address(node),
            file: file.as_deref(),
            is_file_open: file.is_some(),
            started_with_a_log: process.started_with_a_log,
            has_a_leader: self.has_a_leader && is_in_the_first,
            lease: LEASE,
        };
        act(process, &facts)
    }

    fn step(&mut self, node: usize, event: Event) {
        let now = self.now;
        self.on(node, |it, facts| it.recovery.step(&mut it.directory, facts, event, now));
        let Process { disk, directory, recovery, has_read_file: true, .. } =
            Rc::make_mut(&mut self.nodes[node])
        else {
            return;
        };
        let is_superseded = disk.file.directory.lineage != directory.lineage;
        if is_superseded || disk.file.objectors != recovery.objectors {
            *disk = Disk::new(
                directory.clone(),
                disk.results.filter(|_| !is_superseded),
                recovery.objectors.clone(),
            );
        }
        recovery.saved = recovery.dissent();
    }

    fn open(&mut self, node: usize) {
        let is_first = !std::mem::replace(&mut Rc::make_mut(&mut self.nodes[node]).has_read_file, true);
        self.step(node, Event::Opened { stored: &self.nodes[node].disk.file.directory.clone(), is_first });
    }

    fn restart(&mut self, node: usize, can_open: bool) {
        let disk = self.nodes[node].disk.clone();
        let started_with_a_log = can_open && disk.results.is_some();
        self.nodes[node] = Process { started_with_a_log, disk, ..Process::default() }.into();
        if can_open {
            self.open(node);
        }
    }

    fn call(&mut self, from: usize, to: usize, is_answered: bool) {
        let call = self.on(from, |it, facts| it.recovery.greeting(&it.directory, facts, None));
        let cannot_compare = call.directory.is_a_new_recovery() && !self.nodes[to].has_read_file;
        self.step(to, Event::Call(&call));
        if is_answered {
            let answer = self.on(to, |it, facts| it.recovery.greeting(&it.directory, facts, Some(&call)));
            self.step(from, Event::Answer(address(to), &Greeting { cannot_compare, ..answer }));
        }
    }

    fn outbid(&mut self, node: usize, bids: &mut Bids) {
        let Process { disk, directory, recovery, .. } = Rc::make_mut(&mut self.nodes[node]);
        if let Some(bid) = recovery.outbid(directory) {
            let bid = bids.entry((directory.lineage, recovery.refused_lineage())).or_insert(bid);
            *disk = Disk::new(bid.clone(), disk.results, Objectors::new());
            self.open(node);
        }
    }

    fn successors(&self, bids: &mut Bids) -> Vec<Self> {
        let mut all = vec![Self { now: self.now + LEASE, ..self.clone() }];
        let mut add = |change: &mut dyn FnMut(&mut Self)| change(all.push_mut(self.clone()));
        for node in 0..self.nodes.len() {
            add(&mut |it| it.open(node));
            add(&mut |it| it.outbid(node, bids));
            add(&mut |it| it.restart(node, true));
            if self.nodes.iter().all(|it| it.has_read_file) {
                add(&mut |it| it.restart(node, false));
            }
            for (to, is_answered) in
                (0..self.nodes.len()).filter(|&to| to != node).cartesian_product([false, true])
            {
                add(&mut |it| it.call(node, to, is_answered));
            }
        }
        all
    }

    /// Equal for scenes that have the same futures. Lineages are given by their places in `known`.
    fn key(&self, known: &mut Vec<Lineage>) -> Vec<u8> {
        let mut number = |lineage: Option<Lineage>| {
            let Some(lineage) = lineage else { return u8::MAX };
            known.iter().position(|it| *it == lineage).unwrap_or_else(|| {
                known.push(lineage);
                known.len() - 1
            }) as u8
        };
        let held =
            |lease: Option<(Lineage, Instant)>| lease.filter(|(_, end)| self.now < *end).map(|(it, _)| it);
        let mut key = Vec::with_capacity(64);
        for process in &self.nodes {
            let Process { disk, has_read_file, started_with_a_log, directory, recovery } = &**process;
            let heard = [recovery.refused_lineage(), held(recovery.contested), held(recovery.blocked)];
            key.extend(
                [disk.file.directory.lineage, directory.lineage].into_iter().chain(heard).map(&mut number),
            );
            key.extend([
                disk.results.unwrap_or(0) as u8,
                u8::from(*has_read_file),
                u8::from(*started_with_a_log),
            ]);
            for (objectors, node) in
                [&disk.file.objectors, &recovery.objectors].into_iter().cartesian_product(0..self.nodes.len())
            {
                key.push(match objectors.get(&address(node)) {
                    None => 0,
                    Some(Objection::Unread) => 1,
                    Some(Objection::LongerLog(end)) => end.map_or(2, |end| 3 + end.index as u8),
                });
            }
        }
        key
    }

    fn results(&self, node: usize) -> Option<u64> {
        self.nodes[node].disk.results
    }

    fn most_results(&self) -> Option<u64> {
        self.nodes.iter().map(|it| it.disk.results).max().flatten()
    }

    /// The nodes that hold the log of a recovery.
    fn recovered(&self) -> Vec<usize> {
        let is_recovered =
            |it: &Rc<Process>| it.disk.results.is_some() && it.disk.file.directory.is_a_new_recovery();
        self.nodes.iter().positions(is_recovered).collect()
    }

    /// Where the scene ends up once the faults stop, and all nodes keep calling each other.
    fn settled(mut self, bids: &mut Bids, known: &mut Vec<Lineage>) -> Self {
        let nodes = 0..self.nodes.len();
        nodes.clone().for_each(|node| self.open(node));
        for _ in 0..12 {
            let before = self.key(known);
            self.now += LEASE / 2;
            for pair in nodes.clone().permutations(2) {
                self.call(pair[0], pair[1], true);
                self.outbid(pair[0], bids);
            }
            if self.key(known) == before {
                return self;
            }
        }
        panic!("the nodes keep changing sides");
    }

    fn assert_safe_after(&self, before: &Self) {
        assert_eq!(self.most_results(), before.most_results(), "the longest log was set aside");
        for node in self.recovered() {
            let objectors =
                |scene: &Self, other| scene.nodes[node].disk.file.objectors.contains_key(&address(other));
            let has_more = |&other: &usize| self.results(other) > self.results(node);
            let is_forgotten = |other| objectors(before, other) && !objectors(self, other);
            assert!(!(0..self.nodes.len()).filter(has_more).any(is_forgotten), "an objection was forgotten");
        }
    }

    fn assert_resolved(&self) {
        let (mut can_work, most) = (Vec::new(), self.most_results());
        for node in self.recovered() {
            let Process { recovery, directory, .. } = &*self.nodes[node];
            match recovery.outage(address(node), directory.lineage, Error::Unavailable) {
                Error::LongerLog(named) => {
                    assert_eq!(self.results(named.port().into()), most, "the advice names a shorter log");
                    assert!(self.results(node) < most, "a recovery that has every result is blocked");
                }
                _ => can_work.push(node),
            }
        }
        assert!(
            can_work.iter().all(|&node| self.results(node) == most),
            "a recovery that lacks results can work"
        );
        let lineages = self.nodes.iter().map(|it| it.directory.lineage);
        if !can_work.is_empty() && !self.has_a_leader {
            assert!(lineages.clone().all_equal(), "a node stays out of a recovery that has every result");
        }
        // The first history may need every node that it can get.
        if can_work.is_empty() {
            let stays = lineages.filter(|it| it.is_some_and(|it| it.recoveries() > 0)).count();
            let is_a_rival = self.nodes.iter().all(|it| it.disk.results < most || it.directory.is_unused());
            assert!(
                stays == self.recovered().len() || is_a_rival,
                "a node without a log stays in a blocked recovery"
            );
        }
    }
}

/// Every choice of disks with so many recoveries. Those are made in the order of the nodes.
fn starts(nodes: usize, recoveries: usize) -> Vec<Vec<Disk>> {
    let (first, voters) = (Lineage::new(ClusterId(1)), Vec::from_iter((0..nodes).map(address)));
    let disk = |lineage: Lineage, results, witnessed| {
        let (as_of, voters) = (lineage.first_index(), voters.clone());
        let directory = Directory { lineage: Some(lineage), voters, as_of, witnessed };
        Disk::new(directory, Some(results), Objectors::new())
    };
    // The longest come first, since a tie between objectors goes to the last address.
    let survivors = (1..=RESULTS).rev().map(|results| disk(first, results, 1)).chain([Disk::default()]);
    let mut all = Vec::new();
    for kept in std::iter::repeat_n(1..=RESULTS, recoveries).multi_cartesian_product() {
        let recover = |(made, &kept): (u64, &u64)| {
            disk(first.recovered(Some(log_id(1, kept)), 100 * made).beginning_at(kept + 1), kept, 0)
        };
        let recovered = Vec::from_iter((1..).zip(&kept).map(recover));
        let others = survivors.clone().combinations_with_replacement(nodes - kept.len());
        all.extend(others.map(|others| [recovered.clone(), others].concat()));
    }
    all
}

/// Returns how many scenes there were.
fn explore(starts: Vec<Vec<Disk>>) -> usize {
    let mut count = 0;
    for (disks, has_a_leader) in starts.into_iter().cartesian_product([false, true]) {
        let mut open = vec![Scene::new(disks, has_a_leader)];
        let (mut seen, mut bids, mut known) = (HashSet::new(), Bids::new(), Vec::new());
        while let Some(scene) = open.pop() {
            for next in scene.successors(&mut bids) {
                next.assert_safe_after(&scene);
                open.extend(seen.insert(next.key(&mut known)).then_some(next));
            }
            scene.settled(&mut bids, &mut known).assert_resolved();
        }
        count += seen.len();
    }
    println!("{count} scenes");
    count
}

#[test]
fn one_recovery_beside_two_nodes_loses_nothing_and_is_resolved() {
    assert!(explore(starts(3, 1)) > 10_000);
}

#[test]
fn so_do_two_rivals() {
    assert!(explore(starts(2, 2)) > 100);
}

#[test]
#[ignore = "takes too long"]
fn so_do_two_rivals_beside_a_third_node() {
    assert!(explore(starts(3, 2)) > 10_000);
}

#[test]
fn without_faults_the_advice_names_the_longest_of_a_rival_and_a_survivor() {
    let first_calls = (0..3).permutations(2).permutations(3);
    for (disks, calls) in starts(3, 2).into_iter().cartesian_product(first_calls) {
        let mut scene = Scene::new(disks, false);
        calls.iter().for_each(|pair| scene.call(pair[0], pair[1], true));
        scene.settled(&mut Bids::new(), &mut Vec::new()).assert_resolved();
    }
}
