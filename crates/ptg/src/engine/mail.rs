//! Notes that wait, so that many share a parcel.
//!
//! There is no timer. A letter is held while its node has tasks whose priority is below the letter's mark, so an idle node
//! holds none. And whatever goes to a node takes all the letters for that node along.

use std::collections::{BTreeMap, BTreeSet};

use super::{Engine, Tile};
use crate::{Action, Graph, Kernel, Node, Note, Read};

pub(super) enum Letter<G: Graph> {
    /// A [standing order](super::standing).
    Order(Read<G>),
    Watch(G::Tile),
    /// That this node has finished the tile.
    News(G::Tile),
}

/// By addressee: the least mark of its letters, and those.
pub(super) type Mail<G> = BTreeMap<Node, (u64, Vec<Letter<G>>)>;

impl<K: Kernel> Engine<K> {
    /// Holds a letter at most until this node has no task with a priority below `until`, ready or running.
    pub(super) fn hold(&mut self, to: Node, letter: Letter<K::Graph>, until: u64) {
        if to != self.me {
            let (due, letters) = self.mail.entry(to).or_insert((until, Vec::new()));
            *due = until.min(*due);
            letters.push(letter);
        }
    }

    /// Asks to be told when an input is finished, unless that has been asked.
    pub(super) fn watch(&mut self, input: Tile<K>, is_critical: bool, until: u64) {
        match self.catalog.expect(input, is_critical) {
            true if is_critical => self.tell(self.owner(input), Note::Await(input)),
            true => self.hold(self.owner(input), Letter::Watch(input), until),
            false => {}
        }
    }

    /// Turns the letters that are due into actions.
    pub(super) fn post_mail(&mut self) {
        self.place_orders();
        if self.mail.is_empty() {
            return;
        }
        let next = self.running.iter().map(|&(priority, _)| priority).chain(self.next_priority()).min();
        // Nor does one long task hold anything up for long.
        let next = next.filter(|_| self.quiet_ticks < 2).unwrap_or(u64::MAX);
        let addressed = BTreeSet::from_iter(self.actions.iter().map(Action::addressee));
        let due = self.mail.extract_if(.., |to, (until, _)| *until <= next || addressed.contains(to));
        for (to, (_, mut letters)) in Vec::from_iter(due) {
            if !self.ownership.is_member(to) {
                continue;
            }
            // The watch of a finished tile is answered with the orders that its owner has by then.
            letters.sort_by_key(|letter| !matches!(letter, Letter::Order(_)));
            for letter in letters {
                match letter {
                    Letter::Order((tile, form)) => {
                        self.tell(to, Note::Standing(tile, form, self.standing.room_for(to)))
                    }
                    Letter::Watch(tile) => self.tell(to, Note::Watch(tile)),
                    Letter::News(tile) => self.announce(to, tile),
                }
            }
        }
    }
}
