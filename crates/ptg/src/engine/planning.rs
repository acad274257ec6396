//! How tiles are opened, and how their steps get room and become ready.

use std::cmp::Reverse;

use arrayvec::ArrayVec;

use super::chain::{Chain, Planned};
use super::{Engine, Tile};
use crate::graph::{MAX_INPUTS, MAX_READS};
use crate::{Form, Graph, Kernel, Note, Order, Plan, ROUTINE, Read, Reads};

impl<K: Kernel> Engine<K> {
    /// Opens tiles and plans steps, most urgent first, until something has to be waited for.
    pub(super) fn advance(&mut self) {
        for lane in 0..self.lanes.len() {
            self.open_next(lane);
        }
        let halted = self.lanes.iter().filter_map(|lane| lane.halted_at).map(|tile| self.graph.rank(tile));
        let frontier = halted.chain(self.open_ranks.first().copied()).min().unwrap_or(u64::MAX);
        self.copies.expire(frontier);
        self.store.expire(frontier);
        while let Some(Reverse((priority, tile))) = self.to_plan.pop() {
            let had_room = self.plan(tile, priority);
            self.queue_to_run(tile);
            if !had_room {
                // Nothing less urgent may take the room that this tile waits for.
                self.to_plan.push(Reverse((priority, tile)));
                break;
            }
        }
        if self.is_frugal {
            self.copies.make_room(0, 0);
        }
        while self.may_pull()
            && let Some(order) = self.copies.next_pull(self.limits.pull_bytes)
        {
            self.tell(self.owner(order.tile), Note::Pull(order));
        }
        self.fetch_spares();
        self.trade();
    }

    fn may_pull(&self) -> bool {
        !self.is_frugal || (self.has_nothing_to_run() && !self.copies.is_pulling())
    }

    /// Opens a lane's next tiles, or finishes them from their spares.
    ///
    /// A spare waits until the lane's earlier tiles are finished. Those may leave something on the node that its readers count on.
    fn open_next(&mut self, lane: usize) {
        while let Some(tile) = self.lanes[lane].next(self.limits.open_tiles) {
            if !self.expects_spare(tile) || self.chains.contains_key(&tile) {
                self.open(tile, lane);
            } else if self.lanes[lane].open == 0 && self.has_spare_in_hand(tile) {
                match self.spares.take(tile, self.graph.sequel(tile)) {
                    Some((summary, data)) => self.publish(tile, summary, data),
                    None => self.open(tile, lane),
                }
            } else {
                self.lanes[lane].halted_at = Some(tile);
                return;
            }
        }
    }

    pub(super) fn open(&mut self, tile: Tile<K>, lane: usize) {
        self.forgo_spare(tile);
        self.lanes[lane].open += 1;
        self.open_ranks.insert(self.graph.rank(tile));
        // An heir may have borrowed the tile from the node that was lost.
        if self.stop_borrowing(tile) {
            self.chains.get_mut(&tile).expect("a borrowed tile is open").lane = Some(lane);
            return;
        }
        self.chains.insert(tile, Chain::new(Some(lane), self.graph.steps(tile)));
        if self.graph.nodes() > 1 {
            self.foresee(tile, self.graph.standing_orders(tile, 0, &[]), 0);
        }
        self.watch_inputs(tile, 0);
        self.queue_to_plan(tile);
    }

    /// Asks about all of a chain's inputs at once, so that planning does not pay a round trip a step.
    /// If a first step with inputs [often concludes the chain](Graph::often_ends_at_once), only they are asked about at first.
    /// Routine questions are [held](Self::hold) `until` that priority.
    pub(super) fn watch_inputs(&mut self, tile: Tile<K>, until: u64) {
        if self.graph.nodes() == 1 {
            return;
        }
        let chain = &self.chains[&tile];
        let is_gated =
            chain.next == 0 && self.graph.often_ends_at_once(tile) && !self.graph.inputs(tile, 0).is_empty();
        let steps = std::iter::successors(Some(chain.next), |&step| Some(chain.after(step)));
        let end = match self.graph.gate(tile) {
            _ if is_gated => 1,
            gate @ 1.. if chain.next <= gate => gate + 1,
            _ => chain.steps,
        };
        for step in Vec::from_iter(steps.take_while(|&step| step < end)) {
            let inputs = self.graph.inputs(tile, step);
            if self.is_cancelled(tile, step, &inputs) {
                continue;
            }
            let is_critical = self.graph.priority(tile, step) < ROUTINE;
            inputs.into_iter().for_each(|input| self.watch(input, is_critical, until));
        }
    }

    fn is_cancelled(&self, tile: Tile<K>, step: u32, inputs: &[Tile<K>]) -> bool {
        let cancels =
            |&input: &Tile<K>| self.catalog.get(input).is_some_and(|it| self.graph.cancels(tile, step, it));
        step > 0 && inputs.len() > 1 && inputs.iter().any(cancels)
    }

    /// Plans a chain as far as it goes at this priority. False if it stopped for want of room.
    fn plan(&mut self, tile: Tile<K>, priority: u64) -> bool {
        let mut has_had_turn = false;
        loop {
            let Some(chain) = self.chains.get_mut(&tile) else { return true };
            let index = chain.next;
            if index == chain.steps
                || chain.branch.is_some()
                || chain.planned.len() >= self.limits.stint_length
            {
                chain.planning = false;
                return true;
            }
            if has_had_turn && self.graph.priority(tile, index) > priority {
                chain.planning = false;
                self.queue_to_plan(tile);
                return true;
            }
            let inputs = self.graph.inputs(tile, index);
            let is_cancelled = self.is_cancelled(tile, index, &inputs);
            let chain = self.chains.get_mut(&tile).expect("looked up above");
            if is_cancelled {
                chain.next = chain.after(index);
                continue;
            }
            let summaries: ArrayVec<_, MAX_INPUTS> =
                inputs.iter().map_while(|&input| self.catalog.get(input)).collect();
            if summaries.len() < inputs.len() {
                let reads_ahead = summaries.first().is_some_and(|it| self.graph.reads_ahead(tile, index, it));
                drop(summaries);
                // Whichever comes first may cancel the step.
                inputs.iter().for_each(|&input| self.catalog.wait(input, tile));
                chain.planning = false;
                if reads_ahead {
                    self.pull_ahead(inputs[0], tile, priority);
                }
                return true;
            }
            let plan = self.graph.plan(tile, index, &summaries);
            let goes_on = !matches!(plan, Plan::Conclude(_));
            let is_gate = goes_on && index == self.graph.gate(tile);
            let opens_more = index == 0 && goes_on && !inputs.is_empty() || index > 0 && is_gate;
            let foreseen = match opens_more && self.graph.nodes() > 1 {
                true => self.graph.standing_orders(tile, index + 1, &summaries),
                false => Vec::new(),
            };
            if is_gate {
                chain.listed =
                    self.graph.listed(tile, &summaries).map(|later| (0..=index).chain(later).collect());
            }
            drop(summaries);
            let branch = matches!(plan, Plan::Branch(..)).then_some(index);
            let (task, next) = match plan {
                Plan::Skip => (None, chain.after(index)),
                Plan::Run(task, reads) | Plan::Branch(task, reads) => {
                    (Some((task, reads)), chain.after(index))
                }
                Plan::Conclude(task) => (Some((task, Reads::<K::Graph>::new())), chain.steps),
            };
            if let Some((task, reads)) = task {
                let Some([reads, pins]) = self.reserve(tile, reads, priority) else { return false };
                let chain = self.chains.get_mut(&tile).expect("looked up above");
                chain.planned.push_back(Planned { index, next, task, reads, pins });
                (chain.next, chain.branch) = (next, branch);
                has_had_turn = true;
            } else {
                chain.next = next;
            }
            if opens_more {
                // What this node's own tiles lead it to ask goes out with their news.
                let is_own = |input| self.owner(input) == self.me;
                let waits =
                    |&input: &Tile<K>| if is_own(input) { self.graph.news_waits_until(input) } else { 0 };
                let until = inputs.iter().map(waits).min().unwrap_or(0);
                self.foresee(tile, foreseen, until);
                self.watch_inputs(tile, until);
            }
        }
    }

    /// Orders a copy that `reader` will want, if there is room to spare. No step pins it, so its room comes back on arrival.
    fn pull_ahead(&mut self, input: Tile<K>, reader: Tile<K>, priority: u64) {
        let (read, budget) = ((input, Form::Whole), self.room_for_pulls());
        let room = self.graph.room(&read, self.catalog.get(input).expect("it is finished"));
        let is_held = self.owner(input) == self.me || self.copies.contains(&read);
        if !is_held && !self.is_frugal && self.copies.bytes() + room <= budget {
            let order = Order { tile: input, form: Form::Whole, reader: self.me, priority };
            self.copies.reserve(
                order,
                room,
                self.graph.rank(reader).max(self.graph.last_reader(input)),
                reader,
            );
            self.copies.unpin(read);
        }
    }

    /// Pins a copy for each read of another node's tile, all or none, and orders those that are new.
    /// Returns the reads as they will be served, and the pins.
    fn reserve(
        &mut self,
        tile: Tile<K>,
        mut reads: Reads<K::Graph>,
        priority: u64,
    ) -> Option<[Reads<K::Graph>; 2]> {
        let mut pins = Reads::<K::Graph>::new();
        for read in &mut reads {
            if self.owner(read.0) != self.me {
                if !self.copies.contains(read) && self.copies.contains(&(read.0, Form::Whole)) {
                    read.1 = Form::Whole;
                }
                if !pins.contains(read) {
                    pins.push(read.clone());
                }
            }
        }
        let room = |read: &Read<K::Graph>| {
            self.graph.room(read, self.catalog.get(read.0).expect("a step reads only its inputs"))
        };
        if !self.copies.admits(&pins, room, self.room_for_pulls()) {
            return None;
        }
        let new: Reads<K::Graph> =
            pins.iter().filter(|read| !self.copies.pin(read, tile, priority)).cloned().collect();
        let rooms: ArrayVec<u64, MAX_READS> = new.iter().map(room).collect();
        self.copies.make_room(rooms.iter().sum(), self.room_for_pulls());
        for ((input, form), room) in new.into_iter().zip(rooms) {
            let order = Order { tile: input, form, reader: self.me, priority };
            let last_reader =
                if order.form.is_slice() { self.graph.rank(tile) } else { self.graph.last_reader(input) };
            self.copies.reserve(order, room, last_reader, tile);
        }
        Some([reads, pins])
    }

    pub(super) fn queue_to_plan(&mut self, tile: Tile<K>) {
        if let Some(chain) = self.chains.get_mut(&tile).filter(|chain| !chain.planning) {
            chain.planning = true;
            self.to_plan.push(Reverse((self.graph.priority(tile, chain.next), tile)));
        }
    }

    pub(super) fn queue_to_run(&mut self, tile: Tile<K>) {
        let Some(chain) = self.chains.get_mut(&tile) else { return };
        if let Some(first) = chain.planned.front()
            && !chain.busy
            && self.copies.have_come(&first.pins)
        {
            chain.busy = true;
            let entry = (self.graph.priority(tile, first.index), tile);
            if self.limits.borrowing_reach > 0 && chain.lane.is_some() && self.graph.may_lend(tile) {
                self.loans.ready.insert(entry);
            }
            self.to_run.push(Reverse(entry));
        }
    }
}
