//! An attempt at a log-likelihood, as a program for the executor.

mod cellar;
mod meter;
mod tile_map;
mod trace;

use std::sync::Arc;

use bytes::Bytes;
use executor::{Malformed, Observation, Place, Program};
use likelihood::graph::{LikelihoodGraph, Progress, Summary, Tile};
use likelihood::{Evaluation, Held, Kernels, Refusal, Verdict};
use parking_lot::Mutex;
use ptg::{Engine, Form, Graph, Room};
use tile::{Cast, Original, Precision};

use self::cellar::Cellar;
use self::meter::Meter;
pub use self::tile_map::{Cell, TileMap};
pub use self::trace::chrome_trace;
use super::prepared::{Holdings, Prepared, Stopwatch};

/// A borrowed task may read a whole patch of regressions, which can take 20 MB.
const LEAST_BUDGET_TO_BORROW: u64 = 32 << 20;

pub struct Evaluating {
    evaluation: Evaluation,
    graph: Arc<LikelihoodGraph>,
    kernels: Kernels,
    may_borrow: bool,
    meter: Arc<Meter>,
    cellar: Mutex<Cellar>,
    pub stopwatch: Arc<Stopwatch>,
    /// What was last shown.
    shown: Mutex<Option<Progress>>,
    /// Last, so that its memory is given back after it has been freed.
    _holdings: Holdings,
}

impl Evaluating {
    /// Quick, since all the slow work has been done.
    pub fn new(prepared: Prepared, place: Place) -> Result<Self, Box<Verdict>> {
        let Prepared { evaluation, graph, .. } = prepared;
        let meter = Arc::new(Meter::new(place.busy, place.me, prepared.is_traced));
        if graph.nodes() > 1 && place.receive_budget < evaluation.least_receive_bytes() {
            return Err(evaluation.short_of_room(place.receive_budget).into());
        }
        let may_borrow = prepared.may_borrow && place.receive_budget >= LEAST_BUDGET_TO_BORROW;
        let (counters, stopwatch) = (meter.clone(), prepared.stopwatch.clone());
        let kernels = Kernels::new(graph.clone(), prepared.allowance, move || counters.take())
            .stopped_by(prepared.stop)
            .billed_to(Arc::new(move |time| stopwatch.add(time)));
        Ok(Self {
            evaluation,
            graph,
            kernels,
            may_borrow,
            meter,
            cellar: Cellar::new(*prepared.spares).into(),
            stopwatch: prepared.stopwatch,
            shown: Mutex::default(),
            _holdings: prepared.holdings,
        })
    }

    /// How far this node has come. Not every class of tile knows its share, so one that has been shown is not taken back.
    pub fn progress(&self, engine: &Engine<Kernels>) -> Progress {
        let (mut now, mut shown) = (self.graph.progress(engine.frontier()), self.shown.lock());
        if let Some(before) = shown.filter(|before| before.detour == now.detour) {
            now.share = now.share.max(before.share);
        }
        *shown.insert(now)
    }

    /// The rank of the oldest tile that this node has yet to finish.
    pub fn frontier(&self, engine: &Engine<Kernels>) -> u64 {
        engine.frontier().map_or(u64::MAX, |tile| self.graph.rank(tile))
    }

    /// What this node knows of the factor. Nothing is recorded for this: it reads the engine's catalog.
    pub fn tile_map(&self, engine: &Engine<Kernels>) -> TileMap {
        TileMap::take(self.evaluation.tiling().tiles(), |tile| engine.summary(tile))
    }
}

impl Program for Evaluating {
    type Kernel = Kernels;
    type Output = Box<Verdict>;

    fn graph(&self) -> Arc<LikelihoodGraph> {
        self.graph.clone()
    }

    fn kernel(&self) -> &Kernels {
        &self.kernels
    }

    fn output(&self, _: Tile, summary: &Summary) -> Option<Box<Verdict>> {
        let Summary::Ending(ending) = summary else { return None };
        Some(Box::new(self.kernels.as_a_task(|| self.evaluation.verdict(ending))))
    }

    fn panicked(message: String) -> Box<Verdict> {
        Box::new(Verdict::Refused(Refusal::Bug(message)))
    }

    fn attend<T>(run: u64, task: impl FnOnce() -> T) -> T {
        crate::watchdog::Job::of_a_worker(run).perform(task)
    }

    fn encode(&self, tile: Tile, form: Form<Precision>, held: &Held) -> Option<Bytes> {
        let copy = held.in_form(form)?;
        let bytes = match &copy {
            Held::Whole(original) => original.to_wire(),
            Held::Narrowed(cast) | Held::Sliced(cast) => cast.to_wire(),
        };
        self.kernels.note_copied(held);
        for (precision, bytes) in copy.numbers().bytes_by_precision() {
            self.meter.sent_copy(tile, precision, bytes);
        }
        Some(bytes)
    }

    fn decode(form: Form<Precision>, bytes: &[u8]) -> Result<Held, Malformed> {
        // The numbers say what they are, so a copy cannot pass for a wider one.
        let cast = |precision| -> Result<Cast, Malformed> {
            let cast = Some(Cast::from_wire(bytes)?).filter(|cast| cast.precision() == precision);
            Ok(cast.ok_or("a copy is not in the precision that it claims")?)
        };
        Ok(match form {
            Form::Whole => Held::Whole(Arc::new(Original::from_wire(bytes)?)),
            Form::Narrowed(precision) => Held::Narrowed(cast(precision)?),
            Form::Sliced(_) => Held::Sliced(cast(Precision::F64)?),
        })
    }

    fn open_tiles(&self, workers: usize) -> usize {
        self.evaluation.open_tiles(workers)
    }

    fn borrowing_reach(&self) -> usize {
        if self.may_borrow { self.evaluation.borrowing_reach() } else { 0 }
    }

    fn is_short_of_memory(&self) -> bool {
        self.kernels.is_short_of_memory()
    }

    fn room_for_spares(&self) -> Room {
        self.kernels.room_for_spares()
    }

    fn stow(&self, tile: Tile, held: &Held) -> bool {
        let Held::Whole(original) = held else { return false };
        let bytes = original.to_wire();
        self.kernels.note_copied(held);
        self.cellar.lock().put(tile, &bytes)
    }

    fn stowed(&self, tile: Tile) -> Option<Held> {
        Self::decode(Form::Whole, &self.cellar.lock().get(tile)?).ok()
    }

    fn observe(&self, observation: Observation<Tile>) {
        match observation {
            Observation::Ran { worker, tile, tasks, started, took, used } => {
                self.stopwatch.add(used);
                self.kernels.note_time(tile, took.as_secs_f64());
                self.meter.ran(worker, tile, tasks, started, [took, used])
            }
            Observation::SentNotes(bytes) => self.meter.sent_notes(bytes),
            Observation::Holds(bytes) => self.meter.holds(bytes),
            Observation::Tick => self.meter.sample_memory(),
        }
    }
}
