//! The moments between two writes, which the model leaves out.

use super::*;
use crate::identity::ClusterId;
use crate::raft::{SnapshotMeta, Vote};

const RECOVERED: u16 = 1;
const SURVIVOR: u16 = 2;

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn log_id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term, address(0)).leader_id, index)
}

struct Process {
    port: u16,
    file: Contents,
    directory: Directory,
    recovery: Recovery,
}

impl Process {
    fn start(port: u16, lineage: Lineage, file: Contents) -> Self {
        let (voters, as_of) = ([RECOVERED, SURVIVOR].map(address).into(), lineage.first_index());
        let directory = Directory { lineage: Some(lineage), voters, as_of, witnessed: 0 };
        let file = Contents { directory: directory.clone(), ..file };
        Self { port, file, directory, recovery: Recovery::default() }
    }

    fn on<T>(&mut self, act: impl FnOnce(&mut Recovery, &mut Directory, &Node) -> T) -> T {
        let node = Node {
            address: address(self.port),
            file: Some(&self.file),
            is_file_open: true,
            started_with_a_log: true,
            has_a_leader: false,
            lease: Duration::from_secs(4),
        };
        act(&mut self.recovery, &mut self.directory, &node)
    }

    fn step(&mut self, event: Event) {
        self.on(|recovery, ours, node| recovery.step(ours, node, event, Instant::now()));
    }

    fn call(&mut self, other: &mut Self) {
        other.step(Event::Call(&self.on(|recovery, ours, node| recovery.greeting(ours, node, None))));
    }

    fn save(&mut self) -> Vec<Write> {
        let (writes, dissent) = self.recovery.writes(&self.directory, &self.file);
        self.step(Event::Saved(&dissent));
        writes
    }

    fn outage(&self) -> Error {
        self.recovery.outage(address(self.port), self.directory.lineage, Error::Unavailable)
    }
}

/// A node that was recovered with 10 entries, and a survivor with this `file`. Each has called the other.
fn meeting(file: Contents) -> (Process, Process) {
    let first = Lineage::new(ClusterId(1));
    let recovery = first.recovered(Some(log_id(1, 10)), 100).beginning_at(11);
    let short = Contents { purged: Some(log_id(2, 11)), ..Contents::default() };
    let (mut recovered, mut survivor) =
        (Process::start(RECOVERED, recovery, short), Process::start(SURVIVOR, first, file));
    recovered.call(&mut survivor);
    survivor.call(&mut recovered);
    (recovered, survivor)
}

fn snapshot_up_to(index: u64) -> Contents {
    let meta = SnapshotMeta { last_log_id: Some(log_id(1, index)), last_membership: Default::default() };
    Contents { snapshot: Some((meta, Default::default())), ..Contents::default() }
}

#[test]
fn an_objection_blocks_at_once_and_gives_advice_only_when_it_is_saved() {
    let (mut recovered, mut survivor) =
        meeting(Contents { purged: Some(log_id(1, 20)), ..snapshot_up_to(20) });
    assert!(recovered.recovery.objectors.contains_key(&address(SURVIVOR)));
    for node in [&recovered, &survivor] {
        assert!(node.outage().to_string().ends_with(UNSAVED), "{}", node.outage());
    }
    assert!(matches!(recovered.save()[..], [Write::Objectors(_)]));
    assert_eq!(recovered.outage(), Error::LongerLog(address(SURVIVOR)));
    assert!(matches!(survivor.save()[..], [Write::Refused(_)]));
    assert!(matches!(survivor.outage(), Error::LogKept { .. }));
}

#[test]
fn a_snapshot_counts_before_the_log_is_purged() {
    let objects = |index| !meeting(snapshot_up_to(index)).0.recovery.objectors.is_empty();
    assert_eq!([10, 20].map(objects), [false, true]);
}

#[test]
fn the_advice_waits_for_the_first_end_of_a_log_and_not_for_its_growth() {
    let (mut recovered, _) = meeting(snapshot_up_to(20));
    let hear = |node: &mut Process, port, index: Option<u64>| {
        node.recovery.objectors.insert(address(port), Objection::LongerLog(index.map(|it| log_id(1, it))));
    };
    hear(&mut recovered, 3, Some(15));
    recovered.save();
    hear(&mut recovered, SURVIVOR, Some(20));
    assert!(recovered.outage().to_string().ends_with(UNSAVED));
    recovered.save();
    hear(&mut recovered, 3, Some(21));
    assert_eq!(recovered.outage(), Error::LongerLog(address(3)));
}
