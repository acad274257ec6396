//! What an heir keeps in memory, and what it believes. All else is tested on the likelihood's graphs, in the simulator.

use std::sync::Arc;

use crate::*;

/// Of two nodes, the first has both tiles. Tile 0 is local, and tile 1 reads it. Its data is this count.
#[derive(Clone, Default)]
struct Local(Arc<()>);

#[rustfmt::skip]
impl Graph for Local {
    type Tile = usize;
    type Summary = ();
    type Format = ();
    type Task = ();
    fn nodes(&self) -> usize { 2 }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = usize> + Send> { Box::new((0..2).filter(move |_| node == 0)) }
    fn home(&self, strand: usize) -> Home { Home { node: 0, strand } }
    fn rank(&self, tile: usize) -> u64 { tile as u64 }
    fn last_reader(&self, _: usize) -> u64 { 1 }
    fn is_local(&self, tile: usize) -> bool { tile == 0 }
    fn is_portable(&self, _: usize) -> bool { true }
    fn priority(&self, _: usize, _: u32) -> u64 { ROUTINE }
    fn steps(&self, _: usize) -> u32 { 1 }
    fn inputs(&self, tile: usize, _: u32) -> Inputs<Self> { (0..tile).collect() }
    fn plan(&self, tile: usize, _: u32, _: &[&()]) -> Plan<Self> {
        Plan::Run((), (0..tile).map(|input| (input, Form::Whole)).collect())
    }
    fn room(&self, _: &Read<Self>, (): &()) -> u64 { 0 }
}

impl Kernel for Local {
    type Graph = Self;
    type State = ();
    type Data = Arc<()>;

    fn run(&self, stint: Stint<Self>) -> Outcome<Self> {
        Outcome::Finished((), (stint.tile == 0).then(|| self.0.clone()))
    }
}

const LIMITS: Limits = Limits {
    receive_bytes: 0,
    pull_bytes: 0,
    order_bytes: 0,
    open_tiles: 2,
    stint_length: 1,
    fan_out: 1,
    borrowing_reach: 0,
};

/// Whether node 1, as the first of these `heirs`, holds the local tile while memory is ample, and once it is short.
fn is_held_among(heirs: Vec<Node>) -> [bool; 2] {
    let local = Arc::new(Local::default());
    let mut engine = Engine::<Local>::new(local.clone(), 1, LIMITS);
    engine.hand_over(&Handover { from: 0, heirs });
    engine.hear(2, Note::Listed(1, Vec::new()));
    while let Some(stint) = engine.take_stint() {
        engine.complete(stint.tile, local.run(stint));
    }
    [Room::Ample, Room::Tight].map(|room| {
        engine.set_room_for_spares(room);
        Arc::strong_count(&local.0) > 1
    })
}

#[test]
fn an_heir_that_grows_short_of_memory_frees_what_it_kept_only_for_its_own_heirs() {
    assert_eq!(is_held_among(vec![1]), [true, false]);
}

#[test]
fn it_keeps_what_another_heir_may_read() {
    assert_eq!(is_held_among(vec![1, 2]), [true, true]);
}

/// The owner may hold that only as a spare, and could then answer no pull until its earlier tiles were finished.
#[test]
fn a_tile_that_may_be_a_spare_is_no_news_that_its_owner_has_finished_it() {
    let mut reader = Engine::<Local>::new(Arc::default(), 2, LIMITS);
    reader.hand_over(&Handover { from: 0, heirs: vec![1, 2] });
    reader.hear(1, Note::Listed(1, Vec::new()));
    reader.actions().for_each(drop);
    reader.accept(1, 0, (), Arc::default());
    assert!(reader.summary(0).is_none());
    assert!(matches!(reader.actions().as_slice(), [Action::Tell(1, Note::Await(0))]));
    reader.hear(1, Note::Finished(0, ()));
    assert_eq!(reader.take_stint().map(|stint| stint.tile), Some(1));
}

/// Each node has the tile with its number, and the first one's reads all the others.
struct Star;

const POINTS: usize = 100;

#[rustfmt::skip]
impl Graph for Star {
    type Tile = usize;
    type Summary = ();
    type Format = ();
    type Task = ();
    fn nodes(&self) -> usize { 1 + POINTS }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = usize> + Send> { Box::new([node].into_iter()) }
    fn home(&self, node: usize) -> Home { Home { node, strand: 0 } }
    fn rank(&self, tile: usize) -> u64 { tile.wrapping_sub(1) as u32 as u64 }
    fn last_reader(&self, _: usize) -> u64 { self.rank(0) }
    fn priority(&self, _: usize, _: u32) -> u64 { ROUTINE }
    fn often_ends_at_once(&self, _: usize) -> bool { false }
    fn steps(&self, tile: usize) -> u32 { if tile == 0 { POINTS as u32 + 1 } else { 1 } }
    fn inputs(&self, tile: usize, step: u32) -> Inputs<Self> {
        Some(step as usize + 1).filter(|&input| tile == 0 && input <= POINTS).into_iter().collect()
    }
    fn plan(&self, _: usize, _: u32, inputs: &[&()]) -> Plan<Self> {
        if inputs.is_empty() { Plan::Conclude(()) } else { Plan::Skip }
    }
    fn room(&self, _: &Read<Self>, (): &()) -> u64 { 0 }
}

impl Kernel for Star {
    type Graph = Self;
    type State = ();
    type Data = ();

    fn run(&self, _: Stint<Self>) -> Outcome<Self> {
        Outcome::Finished((), None)
    }
}

/// A member's first questions are all lost if it starts long before the others. It once asked them again one by one.
#[test]
fn many_lost_questions_take_few_ticks_to_ask_again() {
    let mut engine = Engine::<Star>::new(Arc::new(Star), 0, LIMITS);
    engine.actions().for_each(drop);
    let is_ready = |_| {
        engine.tick();
        for action in Vec::from_iter(engine.actions()) {
            if let Action::Tell(owner, Note::Watch(tile)) = action {
                engine.hear(owner, Note::Finished(tile, ()));
            }
        }
        engine.take_stint().is_some()
    };
    let ticks = (0..10 * POINTS).position(is_ready).expect("it comes to an end");
    assert!(ticks < POINTS / 5, "{ticks}");
}

/// The first of two nodes has six tiles that it may lend. The last two are cheap to lend, and the others dear.
struct Lender;

#[rustfmt::skip]
impl Graph for Lender {
    type Tile = usize;
    type Summary = ();
    type Format = ();
    type Task = ();
    fn nodes(&self) -> usize { 2 }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = usize> + Send> { Box::new((0..6).filter(move |_| node == 0)) }
    fn home(&self, _: usize) -> Home { Home { node: 0, strand: 0 } }
    fn rank(&self, tile: usize) -> u64 { tile as u64 }
    fn last_reader(&self, tile: usize) -> u64 { tile as u64 }
    fn may_lend(&self, _: usize) -> bool { true }
    fn backlog_to_lend(&self, tile: usize) -> usize { if tile < 4 { 3 } else { 0 } }
    fn priority(&self, tile: usize, _: u32) -> u64 { ROUTINE + tile as u64 }
    fn steps(&self, _: usize) -> u32 { 1 }
    fn inputs(&self, _: usize, _: u32) -> Inputs<Self> { Inputs::<Self>::new() }
    fn plan(&self, _: usize, _: u32, _: &[&()]) -> Plan<Self> { Plan::Conclude(()) }
    fn room(&self, _: &Read<Self>, (): &()) -> u64 { 0 }
}

impl Kernel for Lender {
    type Graph = Self;
    type State = ();
    type Data = ();

    fn run(&self, _: Stint<Self>) -> Outcome<Self> {
        Outcome::Finished((), None)
    }
}

#[test]
fn a_dear_tile_is_lent_after_all_cheap_ones_and_only_if_it_would_wait_long() {
    let limits = Limits { open_tiles: 6, borrowing_reach: 1, ..LIMITS };
    let mut engine = Engine::<Lender>::new(Arc::new(Lender), 0, limits);
    engine.take_stint().expect("its tiles are ready");
    (0..6).for_each(|_| engine.hear(1, Note::Idle));
    let lent = engine.actions().filter_map(|action| match action {
        Action::Tell(1, Note::Lend(tile)) => Some(tile),
        _ => None,
    });
    assert_eq!(Vec::from_iter(lent), [4, 5, 3]);
}
