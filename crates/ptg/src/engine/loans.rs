//! Work stealing: a node with nothing to run makes a busy neighbour's tile, and sends it back.
//!
//! The tile keeps its owner, and nobody else learns of the loan. The borrower opens the tile as it would one of its own,
//! and hands over the result. The owner takes a result only while the tile is on loan, so it is finished once. An owner
//! that has waited for a tick with nothing else to do makes the tile itself. So no message of a loan has to arrive.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::chain::Chain;
use super::{Engine, Summary, Tile};
use crate::{Action, Graph, Kernel, Node, Note};

/// TRIAL
pub static TRIAL: [std::sync::atomic::AtomicUsize; 2] = [const { std::sync::atomic::AtomicUsize::new(0) }; 2];
fn trial(nth: usize) -> usize {
    match TRIAL[nth].load(std::sync::atomic::Ordering::Relaxed) {
        0 => std::env::var(["BACKLOG", "FAR"][nth]).map_or([3, 2][nth], |it| it.parse().unwrap()),
        set => set,
    }
}

pub(super) struct Loans<T> {
    /// The ready tiles that [may be lent](Graph::may_lend), by priority.
    pub ready: BTreeSet<(u64, T)>,
    /// The neighbours that have asked for work, and have not been answered.
    pub idle: BTreeSet<Node>,
    /// Who has each tile that is on loan.
    lent: BTreeMap<T, Node>,
    /// The neighbours that this node is to ask, when it is next idle.
    unasked: BTreeSet<Node>,
    borrowed: Option<T>,
}

impl<T> Loans<T> {
    /// The neighbours are those within `reach` of `me` in the gang's order.
    pub fn new(me: Node, nodes: usize, reach: usize) -> Self {
        let unasked = (me.saturating_sub(reach)..nodes.min(me + reach + 1)).filter(|&it| it != me).collect();
        Self { ready: BTreeSet::new(), idle: BTreeSet::new(), lent: BTreeMap::new(), unasked, borrowed: None }
    }
}

impl<K: Kernel> Engine<K> {
    fn is_idle(&self) -> bool {
        self.has_nothing_to_run() && self.loans.borrowed.is_none()
    }

    /// Asks for work if this node has none, and otherwise lends ready tiles that it would not run next.
    pub(super) fn trade(&mut self) {
        if self.is_idle() {
            std::mem::take(&mut self.loans.unasked).into_iter().for_each(|node| self.tell(node, Note::Idle));
        }
        while !self.loans.idle.is_empty() {
            let Some(entry) = self.next_to_lend() else { return };
            let nearest = self.loans.idle.iter().copied().min_by_key(|node| node.abs_diff(self.me));
            let borrower = nearest.expect("some node is idle");
            if self.graph.backlog_to_lend(entry.1) > 0 && borrower.abs_diff(self.me) > trial(1) {
                return;
            }
            self.loans.idle.remove(&borrower);
            self.loans.ready.remove(&entry);
            self.to_run.retain(|&Reverse(other)| other != entry);
            self.loans.lent.insert(entry.1, borrower);
            self.tell(borrower, Note::Lend(entry.1));
        }
    }

    /// The most urgent tile that is cheap to lend, or else the last dear one, if that has long enough to wait here.
    fn next_to_lend(&self) -> Option<(u64, Tile<K>)> {
        let next = self.to_run.peek().map(|&Reverse(next)| next);
        let is_cheap = |&&entry: &&(u64, Tile<K>)| self.graph.backlog_to_lend(entry.1) == 0;
        let dear = || {
            let last = self.loans.ready.last().filter(|last| !is_cheap(last))?;
            let before = self.to_run.iter().filter(|Reverse(other)| other < last).count();
            (self.running.len() + before >= trial(0)).then_some(last)
        };
        self.loans.ready.iter().filter(is_cheap).find(|&&entry| Some(entry) != next).or_else(dear).copied()
    }

    /// Opens another node's tile, unless this node has found work since it asked for some.
    pub(super) fn borrow(&mut self, lender: Node, tile: Tile<K>) {
        if self.owner(tile) != lender || self.chains.contains_key(&tile) {
            return;
        }
        self.loans.unasked.insert(lender);
        if !self.is_idle() {
            return self.tell(lender, Note::Decline(tile));
        }
        self.loans.borrowed = Some(tile);
        self.chains.insert(tile, Chain::new(None, self.graph.steps(tile)));
        self.watch_inputs(tile, 0);
        self.queue_to_plan(tile);
    }

    /// Ends the borrowing of this tile. Returns whether it was the borrowed one.
    pub(super) fn stop_borrowing(&mut self, tile: Tile<K>) -> bool {
        self.loans.borrowed.take_if(|borrowed| *borrowed == tile).is_some()
    }

    /// Sends a borrowed tile that is finished to its owner.
    pub(super) fn hand_back(&mut self, tile: Tile<K>, summary: Summary<K>, data: Option<K::Data>) {
        match (self.owner(tile), data) {
            (owner, _) if owner == self.me => {}
            (owner, Some(data)) => self.actions.push(Action::Offer(owner, tile, summary, data)),
            (owner, None) => self.tell(owner, Note::Finished(tile, summary)),
        }
    }

    /// Ends the loan of this tile to `borrower`. Returns whether there was such a loan.
    pub(super) fn end_loan(&mut self, tile: Tile<K>, borrower: Node) -> bool {
        self.loans.lent.get(&tile) == Some(&borrower) && self.loans.lent.remove(&tile).is_some()
    }

    /// Queues a tile to run here, after its loan has ended without a result.
    pub(super) fn take_back(&mut self, tile: Tile<K>) {
        self.chains.get_mut(&tile).expect("a tile on loan is open").busy = false;
        self.queue_to_run(tile);
    }

    /// Ends every loan.
    pub(super) fn recall_loans(&mut self) {
        std::mem::take(&mut self.loans.lent).into_keys().for_each(|tile| self.take_back(tile));
    }

    pub(super) fn waits_for_loans(&self) -> bool {
        self.has_nothing_to_run() && !self.loans.lent.is_empty()
    }
}
