//! A large idle cluster, whose voters' traffic is counted in health and in outages.
//!
//! An overloaded voter looks like a cut link to every member at once. If their search for a way round adds to its load, the
//! overload never ends. So no outage may bring any voter more segments than the leader gets in health.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use ledger::{Caller, ClusterId, Config, Ledger, Profile, Role, Upload};
use transport::simulated::{self, conditions};

use crate::machine::Machine;
use crate::system::{self, Now};

const TICK: Duration = Duration::from_millis(25);
/// Traffic is counted over spells of so many seconds. That is time for two turns of each member's slowest regular call.
const SPELL: u64 = 30;
/// The share of the leader's usual traffic that a voter can take in, while it is short of processor time.
const CAPACITY: f64 = 0.85;

/// Datasets that are deleted in one spell, each after a second.
const DELETIONS: usize = 20;

struct Crowd(Vec<Machine>);

/// What befell the voters in one spell.
#[derive(Debug)]
struct Spell {
    /// That reached the busiest machine in a second, on average.
    segments: f64,
    /// The same in its busiest quarter of a second.
    burst: f64,
    offices_begun: usize,
}

pub fn play(members: usize, root: &Path) {
    let mut crowd = Crowd::start(members, root);
    crowd.until_led("all have joined", 30);
    // The votes are spread, and each member connects to every voter.
    crowd.spell("settling");
    let health = crowd.spell("health");
    assert_eq!(health.offices_begun, 0);
    assert!(health.burst < 2.0 * health.segments, "the members beat in step");
    let incarnations = crowd.incarnations();

    let leader = crowd.leader();
    crowd.0[leader].is_paused = true;
    let pause = crowd.spell("the leader is paused");
    crowd.0[leader].is_paused = false;
    assert!(pause.offices_begun == 1 && pause.segments <= health.segments, "{pause:?}");
    let evicted = crowd.incarnations().into_iter().zip(incarnations).filter(|(now, before)| now != before);
    assert_eq!(evicted.count(), 0, "a living member was evicted");
    crowd.until_led("it is back", 30);
    crowd.spell("settling");

    let leader = crowd.leader();
    conditions().capacity = Some(CAPACITY * health.segments);
    assert_eq!(crowd.spell("every machine is overloaded").offices_begun, 0);
    crowd.0[leader].is_paused = true;
    crowd.pass(Duration::from_secs(4));
    crowd.0[leader].is_paused = false;
    crowd.spell("the overloaded leader has been paused");
    assert_eq!(crowd.spell("its successor is overloaded").offices_begun, 0);
    conditions().capacity = None;
    crowd.until_led("the overload is over", 30);

    let voters =
        Vec::from_iter((0..members).filter(|&node| crowd.ledger(node).is_some_and(Ledger::has_a_vote)));
    voters[..3].iter().for_each(|&voter| crowd.0[voter].is_paused = true);
    let outage = crowd.spell("most voters are paused");
    assert!(outage.segments <= health.segments, "{outage:?}");
    voters.iter().for_each(|&voter| crowd.0[voter].is_paused = false);
    crowd.until_led("they are back", 30);
    crowd.spell("settling");

    let deleting = crowd.delete_datasets();
    // A deletion that woke all members would bring a segment from each.
    assert!((deleting.segments - health.segments) * (SPELL as f64) < (DELETIONS * members / 4) as f64);
    crowd.cut_a_quarter_off_from_two_voters();
    crowd.restart_all();
    crowd.lose_half();
    println!("test result: 1 passed; 0 failed");
}

fn address(node: usize) -> SocketAddr {
    ([10, 0, (node >> 8) as u8, node as u8], 7400).into()
}

fn config() -> Config {
    Config::new((0..3).map(address).collect(), Profile::default())
}

impl Crowd {
    fn start(members: usize, root: &Path) -> Self {
        let cluster = ClusterId::draw();
        ledger::found(&root.join("0"), cluster, &config().seeds).unwrap();
        let start = |node: usize| {
            let mut machine = Machine::new(node, address(node), root.join(node.to_string()));
            machine.has_clients = false;
            machine.start(cluster, config(), false);
            machine
        };
        Self((0..members).map(start).collect())
    }

    /// Every member must hear the name of each, or it would have to ask about all its files.
    fn delete_datasets(&mut self) -> Spell {
        let ledger = self.ledger(self.leader()).expect("it leads").clone();
        let holders = Vec::from_iter((0..3).filter_map(|node| self.ledger(node)).map(Ledger::disk));
        self.0[self.leader()].spawn(async move {
            let caller = Caller { owner: "operator".into(), role: Role::Operator };
            for _ in 0..DELETIONS {
                let upload = Upload { hash: rand::random(), holders: holders.clone(), ..Upload::default() };
                let dataset = ledger.record_dataset(&caller, None, upload).await.unwrap();
                ledger.delete_dataset(&caller, None, dataset.id).await.unwrap();
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
        let spell = self.spell("datasets are deleted");
        for ledger in self.0.iter().filter_map(Machine::ledger) {
            let assignments = ledger.assignments().borrow().clone();
            assert_eq!(
                (assignments.condemnations as usize, assignments.latest_condemned.len()),
                (DELETIONS, DELETIONS)
            );
        }
        spell
    }

    /// One of the two is the leader. The other voters must relay so many heartbeats in time.
    fn cut_a_quarter_off_from_two_voters(&mut self) {
        let (leader, before) = (self.leader(), self.incarnations());
        let (voters, others): (Vec<_>, Vec<_>) =
            (0..self.0.len()).partition(|&node| self.ledger(node).is_some_and(Ledger::has_a_vote));
        let follower = voters.into_iter().find(|&voter| voter != leader).expect("there are five");
        for member in others.into_iter().step_by(4).map(|member| address(member).ip()) {
            let voters = [leader, follower].map(|voter| address(voter).ip());
            conditions().cut.extend(voters.into_iter().flat_map(|voter| [(member, voter), (voter, member)]));
        }
        assert_eq!(self.spell("a quarter are cut off from two voters").offices_begun, 0);
        let evicted = self.incarnations().into_iter().zip(before).filter(|(now, before)| now != before);
        assert_eq!(evicted.count(), 0, "members that could reach three voters were evicted");
        conditions().cut.clear();
    }

    /// Their machines go dark, and all voters stay.
    fn lose_half(&mut self) {
        let ledger = self.ledger(self.leader()).expect("it leads").clone();
        let lost =
            (0..self.0.len()).step_by(2).filter(|&node| !self.ledger(node).is_some_and(Ledger::has_a_vote));
        conditions().dark.extend(lost.map(|node| address(node).ip()));
        let left = self.0.len() - conditions().dark.len();
        let seconds = (1..=30).find(|_| {
            self.pass(Duration::from_secs(1));
            ledger.members() == left
        });
        println!("{Now} half are lost, and evicted after {seconds:?} s");
        assert!(seconds.is_some_and(|seconds| seconds <= 12));
    }

    fn restart_all(&mut self) {
        let cluster = self.ledger(0).and_then(Ledger::lineage).expect("it has joined").cluster();
        self.0.iter_mut().for_each(Machine::kill);
        self.0.iter_mut().for_each(|machine| machine.start(cluster, config(), false));
        self.until_led("all have restarted", 30);
        let joined = self.incarnations();
        assert_eq!(self.spell("settling").offices_begun, 0);
        assert!(self.incarnations() == joined, "a member that had just joined was evicted");
    }

    fn ledger(&self, node: usize) -> Option<&Ledger> {
        self.0[node].ledger()
    }

    fn leads(&self, node: usize) -> bool {
        !self.0[node].is_paused && self.ledger(node).is_some_and(Ledger::holds_office)
    }

    fn leader(&self) -> usize {
        (0..self.0.len()).find(|&node| self.leads(node)).expect("a leader")
    }

    fn incarnations(&self) -> Vec<Option<u64>> {
        self.0.iter().map(|machine| Some(machine.ledger()?.assignments().borrow().me?.id)).collect()
    }

    /// Returns how many offices were begun meanwhile.
    fn pass(&mut self, time: Duration) -> usize {
        let leading = |crowd: &Self| Vec::from_iter((0..crowd.0.len()).map(|node| crowd.leads(node)));
        let (mut before, mut begun) = (leading(self), 0);
        for _ in 0..time.as_millis() / TICK.as_millis() {
            simulated::deliver();
            self.0.iter_mut().for_each(|machine| machine.run_for(TICK));
            system::advance(TICK);
            let now = leading(self);
            begun += now.iter().zip(&before).filter(|&(&now, &before)| now && !before).count();
            before = now;
        }
        begun
    }

    fn spell(&mut self, what: &str) -> Spell {
        drop(simulated::take_segment_counts());
        let (mut totals, mut burst, mut offices_begun) = (BTreeMap::new(), 0, 0);
        for _ in 0..4 * SPELL {
            offices_begun += self.pass(Duration::from_millis(250));
            for (machine, count) in simulated::take_segment_counts() {
                *totals.entry(machine).or_insert(0) += count;
                burst = burst.max(4 * count);
            }
        }
        let most = totals.into_values().max().unwrap_or(0);
        let spell = Spell { segments: most as f64 / SPELL as f64, burst: burst as f64, offices_begun };
        println!("{Now} {what}: {spell:.0?}");
        spell
    }

    fn until_led(&mut self, what: &str, most_seconds: u64) {
        let is_led = |machine: &Machine| {
            machine.ledger().is_some_and(|it| it.is_led() && it.assignments().borrow().me.is_some())
        };
        let seconds = (1..=most_seconds).find(|_| {
            self.pass(Duration::from_secs(1));
            self.0.iter().all(is_led)
        });
        println!("{Now} {what}: after {} s", seconds.unwrap_or_else(|| panic!("not in time: {what}")));
    }
}
