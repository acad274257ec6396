//! What goes wrong in a simulated run.

use std::ops::Range;

use arrayvec::ArrayVec;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::Time;
use crate::{Handover, Node, Ownership};

/// A schedule of faults. The default has none.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    /// Seeds the fate of each message.
    pub seed: u64,
    /// The chance that a message is lost.
    pub drop: f64,
    /// The chance that a message comes twice.
    pub duplicate: f64,
    /// Each message is held up to this much longer, so that messages overtake each other.
    pub jitter: Time,
    /// Nodes that stand still for a while.
    pub pauses: Vec<Pause>,
    /// Links that carry nothing for a while.
    pub cuts: Vec<Cut>,
    /// The nodes that the others are told to do without, in order.
    pub losses: Vec<Loss>,
    /// When every node is [short of memory](crate::Engine::set_frugal).
    pub shortage: Range<Time>,
    /// Whether no node has memory for spares. Each then has a [cellar](crate::Cellar), which spoils a few.
    pub are_nodes_full: bool,
}

/// A node that handles no event for a while.
#[derive(Clone, Debug)]
pub struct Pause {
    /// Which.
    pub node: Node,
    /// When.
    pub during: Range<Time>,
}

/// One direction of one link, dead for a while.
#[derive(Clone, Debug)]
pub struct Cut {
    /// The sender.
    pub from: Node,
    /// The receiver.
    pub to: Node,
    /// When.
    pub during: Range<Time>,
}

/// A node that is declared lost.
#[derive(Clone, Debug)]
pub struct Loss {
    /// Which, and who takes over.
    pub handover: Handover,
    /// When.
    pub at: Time,
    /// Each survivor hears of it at its own time, up to this much later, and then of all earlier losses too.
    pub noticed_within: Time,
    /// If it has not really crashed, it goes on computing and sending as if nothing had happened.
    pub crashed: bool,
}

impl Faults {
    /// Draws a schedule for a run that would take `length` without faults.
    pub fn draw(seed: u64, nodes: usize, length: Time) -> Self {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let node = |rng: &mut ChaCha8Rng| rng.random_range(0..nodes);
        let during = |rng: &mut ChaCha8Rng| {
            let start = rng.random_range(0..length);
            start..start + rng.random_range(0..length)
        };
        let sometimes =
            |rng: &mut ChaCha8Rng, most| if rng.random() { rng.random_range(0.0..most) } else { 0.0 };
        let mut faults = Self {
            seed,
            drop: sometimes(rng, 0.1),
            duplicate: sometimes(rng, 0.3),
            jitter: sometimes(rng, length as f64 / 20.0) as Time,
            ..Self::default()
        };
        for _ in 0..rng.random_range(0..3) {
            faults.pauses.push(Pause { node: node(rng), during: during(rng) });
        }
        for _ in 0..rng.random_range(0..4) {
            faults.cuts.push(Cut { from: node(rng), to: node(rng), during: during(rng) });
        }
        if nodes > 1 && rng.random_bool(0.8) {
            // Other faults stretch the run, so late losses must be drawn well past `length`.
            let at = rng.random_range(0..length) << rng.random_range(0..4);
            let noticed_within = rng.random_range(0..length);
            let from = node(rng);
            let handover = Handover { from, heirs: (1..nodes).map(|nth| (from + nth) % nodes).collect() };
            faults.losses.push(Loss { handover, at, noticed_within, crashed: rng.random() });
        }
        faults
    }

    /// The same schedule with further losses: at once, during a repair or after it, and often of the latest heir. Some
    /// heirs are nodes that join, so that all who began may be gone in the end.
    pub fn with_many_losses(seed: u64, nodes: usize, length: Time) -> Self {
        let (mut faults, rng) = (Self::draw(seed, nodes, length), &mut ChaCha8Rng::seed_from_u64(seed));
        rng.set_stream(1);
        let mut joiner = nodes;
        for _ in 0..rng.random_range(2..=nodes + 1) {
            let mut heirs = Vec::from_iter(faults.ownership(nodes).members());
            heirs.shuffle(rng);
            let last = faults.losses.last();
            let from = last.filter(|_| rng.random()).map_or(heirs[0], |last| last.handover.heirs[0]);
            heirs.retain(|&heir| heir != from);
            heirs.truncate(rng.random_range(1..=nodes));
            if heirs.is_empty() || rng.random_bool(0.25) {
                heirs.insert(0, joiner);
                joiner += 1;
            }
            let at = last.map_or(0, |last| last.at) + (rng.random_range(0..length) >> rng.random_range(0..6));
            let noticed_within = rng.random_range(0..length) >> rng.random_range(0..6);
            let handover = Handover { from, heirs };
            faults.losses.push(Loss { handover, at, noticed_within, crashed: rng.random() });
        }
        faults
    }

    /// Who owns what after all the losses, in a gang that began with so many `nodes`.
    pub fn ownership(&self, nodes: usize) -> Ownership {
        Ownership::new(nodes, self.losses.iter().map(|loss| &loss.handover))
    }

    /// How many machines such a gang takes, with those that join it.
    pub fn machines(&self, nodes: usize) -> usize {
        self.ownership(nodes).members().count() + self.losses.len()
    }

    pub(super) fn loss_of(&self, node: Node, now: Time) -> Option<&Loss> {
        self.losses.iter().find(|loss| loss.handover.from == node && loss.at <= now)
    }

    pub(super) fn paused_until(&self, node: Node, now: Time) -> Option<Time> {
        let pause = self.pauses.iter().find(|pause| pause.node == node && pause.during.contains(&now))?;
        Some(pause.during.end)
    }

    /// The extra delay of each time that a message is delivered.
    pub(super) fn deliveries(
        &self,
        from: Node,
        to: Node,
        now: Time,
        rng: &mut impl Rng,
    ) -> ArrayVec<Time, 2> {
        let is_cut = |cut: &Cut| (cut.from, cut.to) == (from, to) && cut.during.contains(&now);
        if self.cuts.iter().any(is_cut) || rng.random_bool(self.drop) {
            return ArrayVec::new();
        }
        let times = 1 + usize::from(rng.random_bool(self.duplicate));
        (0..times).map(|_| rng.random_range(0..=self.jitter)).collect()
    }
}
