//! Two engines whose messages are carried by hand. The likelihood's graphs take standing orders through the simulator.

use std::sync::Arc;

use crate::*;

/// Node 0 makes the tiles below this in one stage. This one is node 1's, and adds them up.
const SUM: usize = 6;
const TILE_BYTES: u64 = 100;

/// The sum reads each tile whole, and orders it in this form.
struct Stage(Form<()>);

#[rustfmt::skip]
impl Graph for Stage {
    type Tile = usize;
    type Summary = usize;
    type Format = ();
    type Task = ();
    fn nodes(&self) -> usize { 2 }
    fn tiles(&self, node: usize) -> Box<dyn Iterator<Item = usize> + Send> { Box::new((0..=SUM).filter(move |tile| tile / SUM == node)) }
    fn home(&self, tile: usize) -> Home { Home { node: tile / SUM, strand: 0 } }
    fn rank(&self, tile: usize) -> u64 { tile as u64 }
    fn last_reader(&self, _: usize) -> u64 { SUM as u64 }
    fn priority(&self, tile: usize, _: u32) -> u64 { ROUTINE + tile as u64 }
    fn news_waits_until(&self, _: usize) -> u64 { ROUTINE + SUM as u64 }
    fn often_ends_at_once(&self, _: usize) -> bool { false }
    fn steps(&self, tile: usize) -> u32 { if tile == SUM { SUM as u32 } else { 1 } }
    fn inputs(&self, tile: usize, step: u32) -> Inputs<Self> { (tile == SUM).then_some(step as usize).into_iter().collect() }
    fn standing_orders(&self, tile: usize, planned: u32, _: &[&usize]) -> Vec<Read<Self>> {
        (0..SUM).filter(|_| (tile, planned) == (SUM, 0)).map(|input| (input, self.0.clone())).collect()
    }
    fn plan(&self, tile: usize, step: u32, _: &[&usize]) -> Plan<Self> {
        Plan::Run((), self.inputs(tile, step).into_iter().map(|input| (input, Form::Whole)).collect())
    }
    fn room(&self, _: &Read<Self>, _: &usize) -> u64 { TILE_BYTES }
}

impl Kernel for Stage {
    type Graph = Self;
    type State = usize;
    type Data = usize;

    fn run(&self, Stint { tile, state, steps }: Stint<Self>) -> Outcome<Self> {
        let sum = state.unwrap_or(0) + steps.iter().flat_map(|step| &step.operands).sum::<usize>();
        match steps.last().map(|step| step.index + 1) == Some(self.steps(tile)) {
            true => Outcome::Finished(sum, Some(1 << tile)),
            false => Outcome::Open(sum),
        }
    }
}

/// What a run took.
#[derive(Debug, Default, PartialEq)]
struct Traffic {
    /// Each is all that an engine wanted sent at one time.
    parcels: usize,
    shipped: usize,
    pulled: usize,
}

/// Runs the graph to its right sum, within the budget. The first `lost` copies never arrive.
fn run(order: Form<()>, bytes: [u64; 2], lost: usize) -> Traffic {
    run_after(|_| {}, order, bytes, lost)
}

/// The same, with something done to the reader once it has placed its orders.
fn run_after(
    change: impl Fn(&mut Engine<Stage>),
    order: Form<()>,
    [receive_bytes, order_bytes]: [u64; 2],
    mut lost: usize,
) -> Traffic {
    let limits = Limits {
        receive_bytes,
        pull_bytes: u64::MAX,
        order_bytes,
        open_tiles: SUM,
        stint_length: SUM,
        fan_out: 1,
        borrowing_reach: 0,
    };
    let (graph, mut traffic) = (Arc::new(Stage(order)), Traffic::default());
    let mut engines = [0, 1].map(|node| Engine::<Stage>::new(graph.clone(), node, limits));
    for turn in 0..200 {
        let from = 1 - turn % 2;
        let actions = Vec::from_iter(engines[from].actions());
        if turn == 0 {
            change(&mut engines[1]);
        }
        traffic.parcels += usize::from(!actions.is_empty());
        for action in actions {
            let to = &mut engines[action.addressee()];
            match action {
                Action::Tell(_, note) => {
                    traffic.shipped += usize::from(matches!(note, Note::Shipped(..)));
                    traffic.pulled += usize::from(matches!(note, Note::Pull(_) | Note::Deliver(_)));
                    to.hear(from, note);
                }
                Action::Send(..) if lost > 0 => lost -= 1,
                Action::Send(order, data) => to.receive(from, order.read(), data),
                Action::Offer(..) => unreachable!("nothing is critical"),
            }
            assert!(to.received_bytes() + to.standing.room <= receive_bytes);
        }
        if let Some(stint) = engines[from].take_stint() {
            // A message that came during the stage's last task would look for what is due.
            assert!(from == 1 || engines[0].actions().next().is_none());
            engines[from].complete(stint.tile, graph.run(stint));
        }
        if turn > 50 && turn % 8 < 2 {
            engines[from].tick();
        }
    }
    assert_eq!(engines[1].summary(SUM), Some(&((1 << SUM) - 1)));
    assert_eq!(engines[1].standing.room, 0);
    traffic
}

const AMPLE: u64 = 100 * TILE_BYTES;

#[test]
fn a_stage_that_is_ordered_takes_one_parcel_each_way() {
    assert_eq!(run(Form::Whole, [AMPLE, TILE_BYTES], 0), Traffic { parcels: 2, shipped: SUM, pulled: 0 });
    assert_eq!(run(Form::Whole, [AMPLE, 0], 0), Traffic { parcels: 4, shipped: 0, pulled: SUM });
}

#[test]
fn the_room_of_all_orders_is_spent_on_any_and_the_rest_is_pulled() {
    let traffic = run(Form::Whole, [AMPLE, TILE_BYTES / 3 + 1], 0);
    assert_eq!([traffic.shipped, traffic.pulled], [2, SUM - 2]);
}

#[test]
fn orders_take_at_most_half_of_the_budget() {
    let traffic = run(Form::Whole, [4 * TILE_BYTES, TILE_BYTES], 0);
    assert_eq!([traffic.shipped, traffic.pulled], [2, SUM - 2]);
}

/// As when other runs begin on its node.
#[test]
fn orders_leave_half_of_a_budget_that_has_shrunk_below_them() {
    let shrink = |reader: &mut Engine<Stage>| reader.set_receive_bytes(20 * TILE_BYTES);
    let traffic = run_after(shrink, Form::Whole, [AMPLE, 8 * TILE_BYTES], 0);
    assert_eq!([traffic.shipped, traffic.pulled], [SUM, 0]);
}

#[test]
fn a_reader_that_turns_frugal_keeps_nothing_that_is_shipped_before_it_is_needed() {
    let traffic = run_after(|reader| reader.set_frugal(true), Form::Whole, [AMPLE, TILE_BYTES], 0);
    assert_eq!(traffic.shipped, SUM);
    assert!(traffic.pulled > 0);
}

#[test]
fn what_was_ordered_in_the_wrong_form_is_pulled_in_the_right_one() {
    let traffic = run(Form::Narrowed(()), [AMPLE, TILE_BYTES], 0);
    assert_eq!([traffic.shipped, traffic.pulled], [SUM, SUM]);
}

#[test]
fn a_shipped_copy_that_is_lost_is_asked_for_again() {
    let traffic = run(Form::Whole, [AMPLE, TILE_BYTES], 2);
    assert_eq!([traffic.shipped, traffic.pulled], [SUM, 2]);
}
