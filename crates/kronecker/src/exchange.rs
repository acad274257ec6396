//! A graph of *rounds*. Each task of a round reads some *parcels* of numbers from tasks of earlier rounds, and makes its own.
//!
//! A task's tile is its parcels side by side, so a reader pulls only the slice that is meant for it.

use std::sync::Arc;

use check::Sums;
use graph::class::{
    Inputs, Node, Plan, Ran, Step, TaskClass, announce, columns_in, doubles, finish, inputs, sliced,
};
use graph::{Class, Failure, Held, Stage, Summary, Tile};
use itertools::Itertools;
use ptg::{Form, Home, Slice};
use tile::{Dense, Original, PANEL, Precision, STRIP};

/// It may have been padded with zeros.
pub type Parcel = Vec<f64>;

/// Cuts some numbers into so many parcels, since a node may have no room to receive them as one.
pub fn pieces(numbers: &[f64], count: usize) -> impl Iterator<Item = Parcel> {
    numbers.chunks(numbers.len().div_ceil(count).max(1)).map(Vec::from).pad_using(count, |_| Vec::new())
}

/// Puts them together again, if they were so `many`. It is empty if they are.
pub fn joined(pieces: &[Parcel], many: usize) -> Parcel {
    pieces
        .iter()
        .flat_map(|piece| piece.iter().take(many.div_ceil(pieces.len())))
        .take(many)
        .copied()
        .collect()
}

/// What a task makes.
#[derive(Default)]
pub struct Made {
    pub parcels: Vec<Parcel>,
    /// Its part of the check's sums.
    pub sums: Option<Sums>,
}

impl From<Vec<Parcel>> for Made {
    fn from(parcels: Vec<Parcel>) -> Self {
        Self { parcels, sums: None }
    }
}

/// Some parcels of the tasks of an earlier round, which is the first number. A parcel that was not made is empty.
#[derive(Clone, Copy)]
pub enum Source {
    /// From each task, the parcel whose number is the reader's plus the second.
    Dealt(usize, usize),
    /// From each, the one with this number.
    Shared(usize, usize),
    /// That one, but only from the task with the reader's own number.
    Own(usize, usize),
    /// From that task, as many parcels from that one on as the third number says. They are the [pieces] of a long one.
    Pieces(usize, usize, usize),
    None,
}

impl Source {
    /// No parcel, but the reader waits for that round's task with its own number.
    pub fn after(round: usize) -> Self {
        Self::Own(round, u32::MAX as usize)
    }

    fn round(self) -> Option<usize> {
        match self {
            Self::Dealt(round, _)
            | Self::Shared(round, _)
            | Self::Own(round, _)
            | Self::Pieces(round, ..) => Some(round),
            Self::None => None,
        }
    }
}

/// It is given its task's number, and the parcels of each source.
pub type Kernel = dyn Fn(Option<&Node>, usize, Vec<Vec<Parcel>>) -> Result<Made, Failure> + Send + Sync;

pub struct Round {
    pub tasks: usize,
    pub sources: Vec<Source>,
    pub kernel: Box<Kernel>,
    /// About how long it takes, beside the others.
    pub duration: f64,
}

pub struct Exchange {
    rounds: Vec<Round>,
    nodes: usize,
}

/// The slice of a tile that has one parcel.
pub fn slice_of(summary: &Summary, parcel: usize) -> Slice {
    let ends = summary.parts();
    Slice::new(ends.get(parcel + 1).map(|&end| ends[parcel] as usize..end as usize))
}

/// The numbers in such a slice, which is all that a step reads.
pub fn read(slice: &Slice, operands: &[Held]) -> Result<Parcel, Failure> {
    let Some(held) = operands.first() else { return Ok(Vec::new()) };
    let mut parcel = Vec::with_capacity(STRIP * slice.len());
    (0..STRIP / PANEL).flat_map(|panel| held.columns(slice, panel)).for_each(|lanes| parcel.extend(lanes));
    // A tile is read by many, so a look at all of it would take longer than the work. Each parcel ends with its own checksum.
    let sealed = parcel.pop().map(f64::to_bits);
    if sealed == Some(seal(&parcel)) { Ok(parcel) } else { Err(Failure::Damaged) }
}

fn seal(parcel: &[f64]) -> u64 {
    twox_hash::XxHash3_64::oneshot(bytemuck::cast_slice(parcel))
}

impl Exchange {
    pub fn new(rounds: Vec<Round>, nodes: usize) -> Self {
        Self { rounds, nodes }
    }

    /// The tiles of one round.
    pub fn tiles(&self, round: usize) -> impl Iterator<Item = Tile> + use<> {
        (0..self.rounds[round].tasks).map(move |task| Class::Round.at([round, task]))
    }

    /// Runs it here, on the threads that [this one may use](geometry::with_threads). Returns the first parcel of the last round,
    /// and all the sums.
    pub fn run_here(&self) -> Result<(Parcel, Sums), Failure> {
        let (mut tiles, mut total) = (Vec::<Vec<Vec<Parcel>>>::new(), Sums::default());
        for (round, Round { tasks, sources, kernel, .. }) in self.rounds.iter().enumerate() {
            let made = geometry::in_parallel(0..*tasks, |task| {
                let mut inputs = (0..).map_while(|step| self.input([round, task], step));
                let copy = |([round, task], nth): ([usize; 2], usize)| {
                    tiles[round][task].get(nth).cloned().unwrap_or_default()
                };
                kernel(
                    None,
                    task,
                    sources
                        .iter()
                        .map(|&it| inputs.by_ref().take(self.count(it)).map(copy).collect())
                        .collect(),
                )
            });
            let made: Vec<Made> = made.into_iter().try_collect()?;
            made.iter().flat_map(|it| &it.sums).for_each(|sums| total.add(sums));
            tiles.push(made.into_iter().map(|it| it.parcels).collect());
            (0..round).filter(|&it| self.last_round(it) == Some(round)).for_each(|it| tiles[it].clear());
        }
        Ok((tiles.pop().expect("there is a round").swap_remove(0).swap_remove(0), total))
    }

    /// The last that reads a `round`.
    fn last_round(&self, round: usize) -> Option<usize> {
        self.rounds.iter().rposition(|later| later.sources.iter().any(|source| source.round() == Some(round)))
    }

    fn count(&self, source: Source) -> usize {
        match source {
            Source::Dealt(round, _) | Source::Shared(round, _) => self.rounds[round].tasks,
            Source::Own(..) => 1,
            Source::Pieces(.., count) => count,
            Source::None => 0,
        }
    }

    /// The tile and the parcel that a step reads, unless it is the last.
    fn input(&self, [round, task]: [usize; 2], mut step: usize) -> Option<([usize; 2], usize)> {
        for &source in &self.rounds[round].sources {
            if let Some(later) = step.checked_sub(self.count(source)) {
                step = later;
                continue;
            }
            return Some(match source {
                Source::Dealt(round, first) => ([round, step], first + task),
                Source::Shared(round, parcel) => ([round, step], parcel),
                Source::Own(round, parcel) => ([round, task], parcel),
                Source::Pieces(round, first, _) => ([round, task], first + step),
                Source::None => unreachable!("it has no step"),
            });
        }
        None
    }
}

impl TaskClass<2> for Exchange {
    type Task = Slice;
    /// The parcels so far. They are copied only in the last step, since many tiles may wait at once.
    type State = Vec<(Slice, Vec<Held>)>;

    const CLASS: Class = Class::Round;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 2]> + Send + 'static {
        let counts = self.rounds.iter().map(|round| round.tasks).collect_vec();
        counts.into_iter().enumerate().flat_map(|(round, tasks)| (0..tasks).map(move |task| [round, task]))
    }

    /// Rounds of one batch go to each node in turn, since a gang keeps their tiles. The last is where the answers are made.
    fn home(&self, [round, task]: [usize; 2]) -> Home {
        let is_lone = |it: &&Round| it.tasks == 1 && self.rounds[0].tasks > 1;
        let node = match is_lone(&&self.rounds[round]) {
            true => self.rounds[round + 1..].iter().filter(is_lone).count() % self.nodes,
            false => task * self.nodes / self.rounds[round].tasks,
        };
        Home { node, strand: task }
    }

    fn rank(&self, [round, task]: [usize; 2]) -> u64 {
        Stage::Factor.rank(round, task, 0)
    }

    fn steps(&self, [round, _]: [usize; 2]) -> usize {
        1 + self.rounds[round].sources.iter().map(|&source| self.count(source)).sum::<usize>()
    }

    fn inputs(&self, at: [usize; 2], step: usize) -> Inputs {
        inputs(self.input(at, step).map(|it| Class::Round.at(it.0)))
    }

    fn plan(&self, at: [usize; 2], step: usize, summaries: &[&Summary]) -> Plan<Slice> {
        let Some((tile, parcel)) = self.input(at, step) else {
            return Plan::RunOn(Slice::new([]), Default::default());
        };
        let slice = slice_of(summaries[0], parcel);
        Plan::RunOn(slice.clone(), sliced(Class::Round.at(tile), &slice))
    }

    fn bytes(&self, _: [usize; 2], form: Form<Precision>, summary: &Summary) -> u64 {
        doubles(STRIP, columns_in(&form, summary.parts().last().map_or(0, |&all| all as usize)))
    }

    fn last_reader(&self, [round, _]: [usize; 2]) -> u64 {
        self.last_round(round)
            .map_or(Stage::Verdict.start(), |last| self.rank([last, self.rounds[last].tasks]))
    }

    fn is_private(&self, _: [usize; 2]) -> bool {
        self.nodes == 1
    }

    fn progress(&self, [round, task]: [usize; 2]) -> f64 {
        let until = |end: usize| self.rounds[..end].iter().map(|it| it.duration).sum::<f64>();
        let own = &self.rounds[round];
        (until(round) + own.duration * task as f64 / own.tasks as f64) / until(self.rounds.len())
    }

    fn run(
        &self,
        node: &Node,
        at @ [round, task]: [usize; 2],
        held: &mut Self::State,
        steps: &[Step<Slice>],
    ) -> Ran {
        held.extend(steps.iter().map(|step| (step.task.clone(), step.operands.to_vec())));
        if steps.last().is_none_or(|step| step.index + 1 < self.steps(at)) {
            return Ok(None);
        } else if held.len() != self.steps(at) {
            return Err(Failure::Damaged);
        }
        let began = std::time::Instant::now();
        let Round { sources, kernel, .. } = &self.rounds[round];
        let mut parcels = held.drain(..).map(|(slice, operands)| read(&slice, &operands));
        let given =
            sources.iter().map(|&it| parcels.by_ref().take(self.count(it)).try_collect()).try_collect()?;
        let Made { parcels, sums } = kernel(Some(node), task, given)?;

        let columns =
            |parcel: &Parcel| if parcel.is_empty() { 0 } else { (parcel.len() + 1).div_ceil(STRIP) };
        let ends = parcels.iter().scan(0, |end, parcel| {
            *end += columns(parcel) as u32;
            Some(*end)
        });
        let parts: Arc<[u32]> = [0].into_iter().chain(ends).collect();
        let summary = Summary::Parts { parts: parts.clone(), sums: sums.map(|sums| Arc::new(sums.into())) };
        let all @ 1.. = parts[parcels.len()] as usize else { return announce(summary) };
        node.memory.check_for(doubles(STRIP, all))?;
        let mut tile = Dense::zeros(STRIP, all);
        for (mut parcel, &first) in parcels.into_iter().zip(&*parts).filter(|it| !it.0.is_empty()) {
            parcel.resize(STRIP * columns(&parcel) - 1, 0.0);
            parcel.push(f64::from_bits(seal(&parcel)));
            for (panel, half) in tile.panels_mut().zip(parcel.chunks(parcel.len() / (STRIP / PANEL))) {
                panel[first as usize..].as_flattened_mut()[..half.len()].copy_from_slice(half);
            }
        }
        tracing::debug!(
            round,
            task,
            seconds = began.elapsed().as_secs_f64(),
            megabytes = all as f64 * 256e-6,
            "round"
        );
        finish(summary, Original::verbatim(tile))
    }
}
