//! A node's copy of `X` and of `Sigma X - [v 0]` round its targets, and of the digests of the other [parcels](super::parcels).

use std::sync::Arc;

use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce, inputs, whole};
use graph::{Class, Seal, Summary, Tile};
use itertools::Itertools;
use ptg::{Form, Home};
use tile::{Dense, Original, Precision};

use super::parcels::{Layout, Parcels, wanted};
use super::{Judgement, Mapping, batch};

/// Announces what a round [reads](Parcels::reads). Finding that out takes too long for a plan.
pub(super) struct MapReads(pub Arc<Parcels>);

fn rounds_of(parcels: &Parcels, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + use<> {
    let rounds = parcels.rounds.iter().positions(|round| parcels.homes[round.start] == node);
    Vec::from_iter(rounds.map(|round| [round])).into_iter()
}

fn home(parcels: &Parcels, round: usize) -> Home {
    Mapping::home_on(parcels.homes[parcels.rounds[round].start])
}

/// The share of all batches that come before a round.
fn progress(parcels: &Parcels, round: usize) -> f64 {
    parcels.rounds[round].start as f64 / parcels.homes.len() as f64
}

impl TaskClass<1> for MapReads {
    type Task = Judgement;
    type State = ();

    const CLASS: Class = Class::MapReads;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        rounds_of(&self.0, node)
    }

    fn home(&self, [round]: [usize; 1]) -> Home {
        home(&self.0, round)
    }

    fn rank(&self, [round]: [usize; 1]) -> u64 {
        batch::rank(self.0.rounds[round].start, 0)
    }

    fn progress(&self, [round]: [usize; 1]) -> f64 {
        progress(&self.0, round)
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        1
    }

    /// A round awaits the node's last batch before it, so that what that has read is freed first.
    fn inputs(&self, [round]: [usize; 1], _: usize) -> Inputs {
        let (homes, first) = (&self.0.homes, self.0.rounds[round].start);
        let before = first.checked_sub(1).filter(|&batch| homes[batch] == homes[first]);
        inputs([Class::Remeasured.at([])].into_iter().chain(before.map(|batch| Class::MapBatch.at([batch]))))
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Judgement> {
        self.0
            .mapping
            .checked(inputs[0])
            .map_or(Plan::Conclude(Summary::Nothing), |it| Plan::RunOn(it, Reads::new()))
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, [round]: [usize; 1], (): &mut (), steps: &[Step<Judgement>]) -> Ran {
        // The node would otherwise hold the last round's collection to the end.
        node.inspect_what_was_put_off();
        announce(Summary::Parts { parts: self.0.reads(round, steps[0].task).into(), sums: None })
    }
}

/// What one step of [`Surroundings`] may read.
#[derive(Clone, Copy)]
struct Source {
    /// Or the group, for a digest.
    parcel: usize,
    /// Whether the tile is a term of `Sigma X`, and not of `X`. It is `None` for the digest.
    is_image: Option<bool>,
    tile: Tile,
}

/// A step for what the round reads, one for each digest and each tile of the solution, and one to finish.
pub(super) struct Surroundings {
    parcels: Arc<Parcels>,
    sources: Vec<Source>,
}

impl Surroundings {
    pub fn new(parcels: Arc<Parcels>) -> Self {
        let parts = parcels.parts.iter().enumerate().flat_map(|(parcel, parts)| {
            parts.iter().map(move |part| Source { parcel, is_image: Some(part.is_image), tile: part.tile })
        });
        let digest = |parcel| Source { parcel, is_image: None, tile: Class::Digest.at([parcel]) };
        // The digests come last, so that they can be made while the other tiles arrive.
        Self { sources: parts.chain((0..parcels.forest.count()).map(digest)).collect(), parcels }
    }

    fn source(&self, step: usize) -> Option<Source> {
        self.sources.get(step.checked_sub(1)?).copied()
    }

    fn is_among(&self, reads: &[u32], &Source { parcel, is_image, .. }: &Source) -> bool {
        reads
            .binary_search(&is_image.map_or(self.parcels.wanted_digest(parcel), |it| wanted(parcel, it)))
            .is_ok()
    }
}

impl TaskClass<1> for Surroundings {
    type Task = (Arc<[u32]>, Seal);
    type State = Option<(Layout, Dense)>;

    const CLASS: Class = Class::Solutions;

    fn range(&self, node: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        rounds_of(&self.parcels, node)
    }

    fn home(&self, [round]: [usize; 1]) -> Home {
        home(&self.parcels, round)
    }

    fn rank(&self, [round]: [usize; 1]) -> u64 {
        batch::rank(self.parcels.rounds[round].start, 1)
    }

    fn progress(&self, [round]: [usize; 1]) -> f64 {
        progress(&self.parcels, round)
    }

    fn last_reader(&self, [round]: [usize; 1]) -> u64 {
        batch::rank(self.parcels.rounds[round].end - 1, 2)
    }

    fn is_private(&self, _: [usize; 1]) -> bool {
        true
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        self.sources.len() + 2
    }

    fn inputs(&self, at: [usize; 1], step: usize) -> Inputs {
        inputs([Class::MapReads.at(at)].into_iter().chain(self.source(step).map(|source| source.tile)))
    }

    /// So a node hears only of the tiles that it reads.
    fn listed(&self, at: [usize; 1], inputs: &[&Summary]) -> Option<Vec<u32>> {
        let [Summary::Parts { parts: reads, .. }] = inputs else { return None };
        let read = self.sources.iter().positions(|source| self.is_among(reads, source));
        Some(read.map(|nth| nth + 1).chain([self.steps(at) - 1]).map(|step| step as u32).collect())
    }

    fn plan(&self, _: [usize; 1], step: usize, inputs: &[&Summary]) -> Plan<Self::Task> {
        let Summary::Parts { parts: reads, .. } = inputs[0] else { return Plan::Conclude(Summary::Nothing) };
        let task = (reads.clone(), Seal::of_last(inputs));
        match self.source(step) {
            None if step == 0 => Plan::Skip,
            None => Plan::RunOn(task, Reads::new()),
            Some(source) if matches!(inputs[1], Summary::Nothing) || !self.is_among(reads, &source) => {
                Plan::Skip
            }
            Some(source) => Plan::RunOn(task, whole([source.tile])),
        }
    }

    /// It never travels: its readers live where it does.
    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, _: [usize; 1], open: &mut Self::State, steps: &[Step<Self::Task>]) -> Ran {
        let parcels = &*self.parcels;
        let (layout, mut tile) = match open.take() {
            Some(open) => open,
            None => {
                let layout = parcels.layout(&steps[0].task.0);
                node.memory.check_for((layout.numbers * size_of::<f64>()) as u64)?;
                let tile = Dense::carrying_zeros(layout.numbers);
                (layout, tile)
            }
        };
        for step in steps {
            let all = tile.carried_mut();
            let Some(Source { parcel, is_image, .. }) = self.source(step.index) else {
                (0..parcels.count())
                    .for_each(|parcel| parcels.subtract_data(parcel, &mut all[layout.rows(parcel, true)]));
                let tile = Original::verbatim(tile);
                node.memory.take_for(&tile)?;
                return Seal::finish(tile);
            };
            match is_image {
                Some(is_image) => parcels.add(step.operand(0), &mut all[layout.rows(parcel, is_image)]),
                None => {
                    let place = &mut all[layout.digests[parcel].clone()];
                    place.copy_from_slice(&step.operand(0).carried()[..place.len()]);
                }
            }
            step.task.1.check(step.operand(0))?;
        }
        *open = Some((layout, tile));
        Ok(None)
    }
}
