//! The state of a tile that is being worked on.

use std::collections::VecDeque;

use crate::{Graph, Kernel, Read, Reads};

/// One node's tiles, opened in order. An heir has a further lane for what each handover gives it, so that
/// tiles which wait for those cannot keep them from being opened.
pub(super) struct Lane<G: Graph> {
    tiles: std::iter::Fuse<Box<dyn Iterator<Item = G::Tile> + Send>>,
    pub open: usize,
    /// The next tile, if it waits to be finished from its spare.
    pub halted_at: Option<G::Tile>,
}

impl<G: Graph> Lane<G> {
    pub fn new(tiles: Box<dyn Iterator<Item = G::Tile> + Send>) -> Self {
        Self { tiles: tiles.fuse(), open: 0, halted_at: None }
    }

    pub fn next(&mut self, most_open: usize) -> Option<G::Tile> {
        if self.open < most_open { self.halted_at.take().or_else(|| self.tiles.next()) } else { None }
    }
}

/// A step that has its room, and waits for its copies or its turn.
pub(super) struct Planned<G: Graph> {
    pub index: u32,
    /// The step after it, or the length of the chain if it concludes that.
    pub next: u32,
    pub task: G::Task,
    pub reads: Reads<G>,
    /// The reads that are copies of other nodes' tiles.
    pub pins: Reads<G>,
}

pub(super) struct Chain<K: Kernel> {
    /// A borrowed tile is in none.
    pub lane: Option<usize>,
    pub steps: u32,
    /// See [`Graph::listed`]. It is known once the gate is planned, and then has the steps up to that too.
    pub listed: Option<Vec<u32>>,
    /// Every step before this one has been skipped or handed to a worker, and never is again.
    pub applied: u32,
    /// The next step to plan.
    pub next: u32,
    /// A planned step that must have run before the next is planned.
    pub branch: Option<u32>,
    pub planned: VecDeque<Planned<K::Graph>>,
    pub pins_in_use: Vec<Read<K::Graph>>,
    pub state: Option<K::State>,
    /// Queued to be planned.
    pub planning: bool,
    /// Queued to run, running, or on loan.
    pub busy: bool,
}

impl<K: Kernel> Chain<K> {
    pub fn new(lane: Option<usize>, steps: u32) -> Self {
        Self {
            lane,
            steps,
            listed: None,
            applied: 0,
            next: 0,
            branch: None,
            planned: VecDeque::new(),
            pins_in_use: Vec::new(),
            state: None,
            planning: false,
            busy: false,
        }
    }

    /// The first step after this one that may run, or else the length of the chain.
    pub fn after(&self, step: u32) -> u32 {
        let Some(listed) = &self.listed else { return step + 1 };
        listed.get(listed.partition_point(|&other| other <= step)).copied().unwrap_or(self.steps)
    }

    /// Takes back the steps that no worker has, and yields their pins.
    pub fn unplan(&mut self) -> impl Iterator<Item = Read<K::Graph>> {
        self.next = self.applied;
        self.branch.take_if(|&mut step| step >= self.applied);
        self.planned.drain(..).flat_map(|planned| planned.pins)
    }
}
