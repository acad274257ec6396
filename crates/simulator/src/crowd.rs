//! A large idle cluster, whose voters' traffic is counted in health and in outages.
//!
//! An overloaded voter looks like a cut link to every member at once. If their search for a way round adds to its load, the
//! overload never ends. So no outage may bring any voter more segments than the leader gets in health.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use ledger::{ClusterId, Config, Ledger, Profile};
use transport::simulated::{self, conditions};

use crate::machine::Machine;
use crate::system::{self, Now};

const TICK: Duration = Duration::from_millis(25);
/// Traffic is counted over spells of so many seconds. That is time for two turns of each member's slowest regular call.
const SPELL: u64 = 30;
/// The share of the leader's usual traffic that a voter can take in, while it is short of processor time.
const CAPACITY: f64 = 0.85;

struct Crowd(Vec<Machine>);

/// What befell the voters in one spell.
#[derive(Debug)]
struct Spell {
    /// That reached the busiest machine in a second, on average.
    segments: f64,
    offices_begun: usize,
}

pub fn play(members: usize, root: &Path) {
    let mut crowd = Crowd::start(members, root);
    crowd.until_led("all have joined", 30);
    // The votes are spread, and each member connects to every voter.
    crowd.spell("settling");
    let health = crowd.spell("health");
    assert_eq!(health.offices_begun, 0);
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
    crowd.pass(4);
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
    println!("test result: 1 passed; 0 failed");
}

impl Crowd {
    fn start(members: usize, root: &Path) -> Self {
        let address = |node: usize| SocketAddr::from(([10, 0, (node >> 8) as u8, node as u8], 7400));
        let (cluster, seeds) = (ClusterId::draw(), Vec::from_iter((0..3).map(address)));
        ledger::found(&root.join("0"), cluster, &seeds).unwrap();
        let start = |node: usize| {
            let mut machine = Machine::new(node, address(node), root.join(node.to_string()));
            machine.has_clients = false;
            machine.start(cluster, Config::new(seeds.clone(), Profile::default()), false);
            machine
        };
        Self((0..members).map(start).collect())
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
    fn pass(&mut self, seconds: u64) -> usize {
        let leading = |crowd: &Self| Vec::from_iter((0..crowd.0.len()).map(|node| crowd.leads(node)));
        let (mut before, mut begun) = (leading(self), 0);
        for _ in 0..seconds * 1000 / TICK.as_millis() as u64 {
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
        let offices_begun = self.pass(SPELL);
        let most = simulated::take_segment_counts().into_values().max().unwrap_or(0);
        let spell = Spell { segments: most as f64 / SPELL as f64, offices_begun };
        println!("{Now} {what}: {spell:.0?}");
        spell
    }

    fn until_led(&mut self, what: &str, most_seconds: u64) {
        let is_led = |machine: &Machine| {
            machine.ledger().is_some_and(|it| it.is_led() && it.assignments().borrow().me.is_some())
        };
        let seconds = (1..=most_seconds).find(|_| {
            self.pass(1);
            self.0.iter().all(is_led)
        });
        println!("{Now} {what}: after {} s", seconds.unwrap_or_else(|| panic!("not in time: {what}")));
    }
}
