//! The check of second order catches what the runtime is built never to do, in every class of tile.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Write;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, drawn, far_field, multiscale, problem, reshaped, road};
use covariance::simulate::{Case, Simulation};
use covariance::{Mean, Model};
use geometry::Dataset;
use itertools::{Itertools, iproduct};
use likelihood::faults::{self, Place};
use likelihood::graph::{Class, Summary, Task, Tile};
use likelihood::{Attempt, Held, Kernels, Method, Mode, Problem, Reason, Request, Retry, Verdict};
use ptg::{Node, Outcome, Step, Stint};
use tile::{Original, Precision};

#[derive(Clone, Copy, Debug)]
enum Harm {
    LostStep(u32),
    DoubledStep(u32),
    /// Narrowed, then widened again and passed off as the tile itself.
    Narrowed(Precision),
    /// In one entry of a row, which is this many eighths along it.
    FlippedAlong {
        row: usize,
        eighths: usize,
    },
    /// In every entry of a row. A reader takes only a slice of some tiles, which one flip may miss.
    FlippedRow(usize),
    /// In the largest entry of this row.
    FlippedBit {
        row: usize,
        bit: u32,
    },
    /// In the first entry of this row. The largest of some moments is of the highest order, and hardly counts.
    FlippedFirstBit {
        row: usize,
        bit: u32,
    },
}

#[derive(Clone, Copy, Debug)]
struct Tamper(Tile, Harm);

impl Spy for Tamper {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let (Harm::LostStep(step) | Harm::DoubledStep(step)) = self.1 else { return };
        let at = stint.steps.iter().position(|it| it.index == step);
        let Some(at) = at.filter(|_| stint.tile == self.0) else { return };
        let Step { index, task, operands } = &stint.steps[at];
        let again = Step { index: *index, task: task.clone(), operands: operands.clone() };
        match self.1 {
            Harm::DoubledStep(_) => stint.steps.insert(at, again),
            // A stint cannot be empty.
            _ if stint.steps.len() > 1 => drop(stint.steps.remove(at)),
            _ => {}
        }
    }

    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let (Outcome::Finished(_, Some(held)), true) = (outcome, tile == self.0) else { return };
        let mut numbers = held.numbers().to_dense();
        match self.1 {
            Harm::LostStep(_) | Harm::DoubledStep(_) => return,
            Harm::Narrowed(precision) => numbers = Original::new(numbers, precision).whole().to_dense(),
            Harm::FlippedFirstBit { row, bit } => {
                numbers.set(row, 0, f64::from_bits(numbers.get(row, 0).to_bits() ^ 1 << bit));
            }
            Harm::FlippedBit { row, bit } => {
                let row = row % numbers.rows();
                let column =
                    (0..numbers.cols()).max_by_key(|&c| numbers.get(row, c).abs().to_bits()).unwrap();
                numbers.set(row, column, f64::from_bits(numbers.get(row, column).to_bits() ^ 1 << bit));
            }
            Harm::FlippedAlong { row, eighths } => {
                let column = eighths * numbers.cols() / 8;
                numbers.set(row, column, f64::from_bits(numbers.get(row, column).to_bits() ^ 1 << 45));
            }
            Harm::FlippedRow(row) => (0..numbers.cols())
                .for_each(|c| numbers.set(row, c, f64::from_bits(numbers.get(row, c).to_bits() ^ 1 << 45))),
        }
        *held = Held::Whole(Arc::new(Original::new(numbers, Precision::F64)));
    }
}

type Chain = Vec<(u32, Task)>;

/// Notes the steps of each tile, and the tiles that end with data. The second pass, which no victim takes, has its own tests.
#[derive(Clone, Default)]
struct Census {
    steps: Rc<RefCell<BTreeMap<Tile, Chain>>>,
    held: Rc<RefCell<Vec<Tile>>>,
}

impl Spy for Census {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        if stint.tile.is_second() {
            return;
        }
        let steps = stint.steps.iter().map(|step| (step.index, step.task.clone()));
        self.steps.borrow_mut().entry(stint.tile).or_default().extend(steps);
    }

    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if matches!(outcome, Outcome::Finished(_, Some(_))) {
            self.held.borrow_mut().push(tile);
        }
    }
}

/// An evaluation that passes at once if it is left alone.
struct Victim {
    problem: Problem,
    attempt: Attempt,
    truth: f64,
    census: Census,
}

impl Victim {
    fn new(problem: Problem, request: Request, levels: usize) -> Self {
        let double = Attempt::first(Request { precision: Mode::Double, ..request.clone() }, 0);
        let truth = Trial::on(1).answer(&problem, double).loglik;
        let attempt = Trial::on(2).last_multiscale_attempt(&problem, multiscale(request, levels, 16));
        let census = Census::default();
        assert!(matches!(
            Trial::on(2).run(&problem, attempt.clone(), census.clone()).unwrap().0,
            Verdict::Answer(_)
        ));
        Self { problem, attempt, truth, census }
    }

    /// No answer may be off by more than its bound.
    fn stops(&self, tamper: Tamper) -> bool {
        // A node is sent only the parts of the basis that it lacks.
        let trial = Trial { is_cold: tamper.0.class == Class::Branch, ..Trial::on(2) };
        self.is_stopped(trial.run(&self.problem, self.attempt.clone(), tamper).unwrap().0, tamper)
    }

    /// Shows `fault` the numbers at a place, each time with how often it was passed before.
    fn run_with(
        &self,
        nodes: usize,
        place: Place,
        mut fault: impl FnMut(usize, &mut [f64]) + 'static,
    ) -> Verdict {
        let mut visits = 0..;
        let at_place = move |at, numbers: &mut [f64]| {
            if at == place {
                fault(visits.next().unwrap(), numbers);
            }
        };
        // Afresh, since the rotations are kept with it.
        let problem = Problem::new(self.problem.dataset().clone());
        faults::with(at_place, || Trial::on(nodes).run(&problem, self.attempt.clone(), ()).unwrap().0)
    }

    fn is_stopped(&self, verdict: Verdict, tamper: impl std::fmt::Debug) -> bool {
        let Verdict::Answer(answer) = verdict else { return true };
        let (error, bound) = ((answer.loglik / self.truth - 1.0).abs(), answer.error_bound);
        assert!(
            error <= bound + 1e-13,
            "{tamper:?} passed with an error of {error:e}, and a bound of {bound:e}"
        );
        false
    }
}

fn usual_victim() -> Victim {
    let mean = Mean { intercept: true, covariates: vec!["x".into()] };
    let request = Request { mean, restricted: true, ..Request::at(Case::Medium.model()) };
    Victim::new(problem(Case::Medium, 760), request, 2)
}

/// The middle one of each class.
fn one_of_each<T>(all: impl IntoIterator<Item = (Tile, T)>) -> BTreeMap<Class, (Tile, T)> {
    let classes = all.into_iter().into_group_map_by(|it| it.0.class);
    classes.into_iter().map(|(class, mut tiles)| (class, tiles.swap_remove(tiles.len() / 2))).collect()
}

#[test]
fn damage_to_any_class_of_tile_is_caught_or_bounded() {
    let victim = usual_victim();
    // The first node has the coarse matrix and the first two branches, so no other node reads those.
    let is_read = |tile: &Tile| tile.class != Class::Branch || tile.indices() >= [2];
    let classes =
        one_of_each(victim.census.held.take().into_iter().filter(is_read).sorted().map(|tile| (tile, ())));
    assert_eq!(classes.len(), 20, "{classes:?}");
    damage_tiles(&victim, classes.into_values().map(|it| it.0));
}

/// Further damage to a tile whose readers each take only some of its records.
fn flips_in_records(tile: Tile) -> impl Iterator<Item = Harm> {
    let flips = (0..8).map(|eighths| Harm::FlippedAlong { row: 3 * eighths, eighths });
    flips.chain([Harm::FlippedRow(0)]).filter(move |_| matches!(tile.class, Class::Branch | Class::Band))
}

fn damage_tiles(victim: &Victim, tiles: impl Iterator<Item = Tile>) {
    for tile in tiles {
        // A row of the values, one of the mean's terms, and a probe.
        let flips =
            iproduct!([0, 2, 9], [30, 35, 40, 45, 51, 62]).map(|(row, bit)| Harm::FlippedBit { row, bit });
        let has_moments = matches!(tile.class, Class::Package | Class::Export);
        let in_first = iproduct!([0, 9], [40, 51, 62]).map(|(row, bit)| Harm::FlippedFirstBit { row, bit });
        let flips = flips.chain(in_first.filter(|_| has_moments)).chain(flips_in_records(tile));
        let harms = flips.chain([Precision::F32, Precision::F16].map(Harm::Narrowed));
        let stopped = harms.filter(|&harm| victim.stops(Tamper(tile, harm))).count();
        // These are kept for kriging, which this method does not do.
        let is_unread = tile.class == Class::Check;
        assert!(stopped > 0 || is_unread, "{tile} never mattered, so this shows nothing");
    }
}

#[test]
fn a_lost_or_doubled_step_in_any_class_of_tile_is_caught_or_bounded() {
    let victim = usual_victim();
    let chains = victim.census.steps.take().into_iter().filter(|(_, steps)| steps.len() > 2);
    let adding = chains.filter(|(tile, _)| !matches!(tile.class, Class::Ending | Class::Total));
    let mut stopped = 0;
    for (tile, steps) in one_of_each(adding).into_values() {
        for &(step, _) in &steps[usize::from(tile.class == Class::Factor)..steps.len() - 1] {
            let harms = [Harm::LostStep(step), Harm::DoubledStep(step)];
            stopped += harms.into_iter().filter(|&harm| victim.stops(Tamper(tile, harm))).count();
        }
    }
    assert!(stopped > 20, "only {stopped} mattered");
}

/// These leave `F` symmetric, so the probes see only their squares.
#[test]
fn a_flipped_bit_inside_any_task_is_caught_or_bounded() {
    flip_bits_inside_tasks(&usual_victim(), &PLACES);
}

#[test]
fn so_it_is_where_noise_dominates_and_blocks_are_mixed() {
    let model = Model::matern(1.0, 0.2, 1.5, 0.5);
    flip_bits_inside_tasks(&Victim::new(drawn(Case::Medium, model, 760), Request::at(model), 2), &PLACES);
}

/// A mixing's checksum allows for rounding, so these faults pass it. They matter with a long range and a tiny nugget.
#[test]
fn so_is_a_fault_in_a_mixing_that_is_as_small_as_its_rounding() {
    let model = Model::matern(1.0, 30.0, 1.5, 3e-8);
    let victim = Victim::new(drawn(Case::Medium, model, 760), Request::at(model), 2);
    let Verdict::Answer(calm) = victim.run_with(1, Place::Projected, |_, _| ()) else {
        panic!("it must pass")
    };
    for (visit, error) in iproduct!(0..6, [-1.5e-12, 1.5e-12]) {
        let fault =
            move |nth, numbers: &mut [f64]| numbers[numbers.len() - 1] += f64::from(nth == visit) * error;
        if let Verdict::Answer(answer) = victim.run_with(1, Place::Projected, fault) {
            let moved = (answer.loglik / calm.loglik - 1.0).abs();
            assert!(moved <= answer.error_bound, "visit {visit} moved it by {moved:e}: {answer:?}");
        }
    }
}

/// Those that every evaluation passes.
const PLACES: [Place; 8] = {
    use Place::*;
    [Generated, Projected, Rotated, Remembered, Kept, Trace, Multiplied, Rotation]
};

fn flip_bits_inside_tasks(victim: &Victim, places: &[Place]) {
    for &place in places {
        let visits = Rc::new(RefCell::new(Vec::new()));
        let lengths = visits.clone();
        let note = move |_, numbers: &mut [f64]| lengths.borrow_mut().push(numbers.len());
        assert!(!victim.is_stopped(victim.run_with(2, place, note), place));
        let (visits, mut stopped) = (visits.take(), 0);
        // Most quads that a patch keeps are never read by a trace. The first whole square is a block's own, and is.
        let first_whole = visits.iter().position(|length| Some(length) == visits.iter().max());
        let chosen = (0..6).map(|sixth| visits.len() * sixth / 6).chain(first_whole).unique();
        // Among the far field's vectors the last ones are probes or padding, so the first, which is the data's, is flipped too.
        let ends =
            if matches!(place, Place::Weights | Place::Values) { &[false, true][..] } else { &[false] };
        for (visit, &is_first, bit) in iproduct!(chosen, ends, [0, 24, 30, 33, 36, 39, 42, 45, 63]) {
            let flip = move |nth, numbers: &mut [f64]| {
                // The last but one is in a detail, where the inverse is largest, and off the diagonal.
                let number = &mut numbers[if is_first { 0 } else { numbers.len().saturating_sub(2) }];
                *number = f64::from_bits(number.to_bits() ^ u64::from(nth == visit) << bit);
            };
            stopped += usize::from(victim.is_stopped(victim.run_with(2, place, flip), (place, visit, bit)));
        }
        assert!(stopped > 0, "{place:?} never mattered, so this shows nothing");
    }
}

/// Any weights will do, since the trace is taken from them, but only while the block's own make a triangle.
#[test]
fn so_is_a_wrong_weight_on_either_side_of_the_diagonal() {
    let (victim, mut stopped) = (usual_victim(), 0);
    // Of the first target on the second, on itself and on one of the next panel, and of the second on the first.
    for (at, visit, error) in iproduct!([16, 0, 256, 1], [0, 5], [1e-5, 1e-4, 1e-3, 2.0]) {
        let spoil = move |nth, weights: &mut [f64]| weights[at] += if nth == visit { error } else { 0.0 };
        let verdict = victim.run_with(2, Place::Regressed, spoil);
        stopped += usize::from(victim.is_stopped(verdict, (at, visit, error)));
    }
    assert!(stopped > 0, "no weight mattered, so this shows nothing");
}

/// On a strip most cells are far apart. It has two tiers of spans.
fn far_victim(model: Model) -> Victim {
    Victim::new(
        reshaped(model, 2_040, |[x, y]| format!("{},{}", 8.0 * x, y / 4.0), "x,y"),
        Request::at(model),
        3,
    )
}

#[test]
fn so_it_is_in_an_expansion_or_a_cached_moment() {
    for model in [Model::matern(1.0, 1.0, 0.5, 0.05), Model::matern(1.0, 1.0, 1.5, 0.5)] {
        flip_bits_inside_tasks(&far_victim(model), &[Place::Expanded, Place::Moment]);
    }
}

/// Sites in space are interpolated, where those of a plane have a series.
#[test]
fn so_it_is_in_an_expansion_in_space() {
    let model = Model::matern(1.0, 1.0, 0.5, 0.05);
    let tilted = reshaped(model, 2_040, |[x, y]| format!("{},{},{}", 8.0 * x, 0.2 * y, 0.15 * y), "x,y,z");
    flip_bits_inside_tasks(&Victim::new(tilted, Request::at(model), 3), &[Place::Expanded, Place::Moment]);
}

/// Two that agree are each other's witness, so no more than one may be believed.
#[test]
fn no_one_wrong_expansion_moves_the_answer() {
    let (victim, visits) = (far_victim(Model::matern(1.0, 1.0, 0.5, 0.05)), Rc::new(Cell::new(0)));
    let count = visits.clone();
    victim.run_with(2, Place::Expanded, move |nth, _| count.set(nth + 1));
    let is_stopped = |&visit: &usize| {
        let spoil = move |nth, numbers: &mut [f64]| numbers[0] += if nth == visit { 1e-4 } else { 0.0 };
        victim.is_stopped(victim.run_with(2, Place::Expanded, spoil), visit)
    };
    let stopped = (0..visits.get()).step_by(visits.get() / 60).filter(is_stopped).count();
    assert!(stopped > 10, "only {stopped} mattered");
}

#[test]
fn damage_to_a_band_or_to_a_span_of_the_upper_tier_is_caught_or_bounded() {
    let victim = far_victim(Model::matern(1.0, 1.0, 0.5, 0.05));
    let held = victim.census.held.take();
    let last = |class| *held.iter().filter(|tile| tile.class == class).max().unwrap();
    let bands = held.iter().copied().filter(|tile| tile.class == Class::Band);
    for tile in bands.chain([last(Class::Probes), last(Class::Residual)]) {
        let flips = iproduct!([0, 9], [30, 40, 51]).map(|(row, bit)| Harm::FlippedBit { row, bit });
        let steps = victim.census.steps.borrow()[&tile].clone();
        let lost =
            steps.iter().rev().skip(1).flat_map(|&(step, _)| [Harm::LostStep(step), Harm::DoubledStep(step)]);
        let stopped = flips
            .chain(flips_in_records(tile))
            .chain(lost)
            .filter(|&harm| victim.stops(Tamper(tile, harm)))
            .count();
        assert!(stopped > 0, "{tile} never mattered, so this shows nothing");
    }
}

#[test]
fn a_bad_rotation_costs_one_attempt_and_is_reported() {
    costs_one_attempt(&usual_victim(), Place::Rotation);
}

/// The stations have from one row to hundreds, so the finest rotations are scaled and no longer orthogonal.
#[test]
fn so_does_a_bad_scaled_rotation() {
    let model = Case::Medium.model();
    let at_station = |point: [f64; 2]| point.map(|x| (24.0 * x * x).floor() / 24.0).iter().join(",");
    let victim = Victim::new(reshaped(model, 3_000, at_station, "x,y"), Request::at(model), 2);
    costs_one_attempt(&victim, Place::Rotation);
    flip_bits_inside_tasks(&victim, &[Place::Rotation, Place::Rotated]);
}

#[test]
fn so_does_a_bad_moment() {
    costs_one_attempt(&far_victim(Model::matern(1.0, 1.0, 0.5, 0.05)), Place::Moment);
}

fn costs_one_attempt(victim: &Victim, place: Place) {
    let (problem, mut bit) = (Problem::new(victim.problem.dataset().clone()), 1 << 45);
    let flip_once = move |at, numbers: &mut [f64]| {
        if at == place {
            numbers[5] = f64::from_bits(numbers[5].to_bits() ^ std::mem::take(&mut bit));
        }
    };
    let answer = faults::with(flip_once, || Trial::on(2).answer(&problem, victim.attempt.clone()));
    let damaged = Retry { method: Method::Multiscale, reason: Reason::Damaged };
    assert_eq!(answer.retries[victim.attempt.retries().len()..], [damaged]);
    assert_eq!(answer.report.method, Method::Multiscale);
}

/// There a patch's entries are generated again on another node, and the products are no witness to them.
#[test]
fn a_wrong_quad_is_caught_in_a_wide_gang_too() {
    let victim = usual_victim();
    let flip = |mut bit: u64| {
        move |_, numbers: &mut [f64]| {
            // The first whole square is that of a block's own details, which its trace is sure to read.
            if let Some(detail) = numbers.get_mut(255) {
                *detail = f64::from_bits(detail.to_bits() ^ std::mem::take(&mut bit));
            }
        }
    };
    assert!(!victim.is_stopped(victim.run_with(12, Place::Kept, flip(0)), "nothing"));
    assert!(victim.is_stopped(victim.run_with(12, Place::Kept, flip(1)), "the last bit"));
}

/// A patch compares its quads with their seals itself, so the total has the verdict with the sums.
#[test]
fn a_patch_that_read_a_wrong_quad_says_so_in_its_own_sums() {
    #[derive(Clone)]
    struct Unmatched(Rc<Cell<usize>>);
    impl Spy for Unmatched {
        fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
            if let Outcome::Finished(Summary::Patch(patch), _) = outcome {
                self.0.set(self.0.get() + usize::from(patch.sums.unmatched.0 != 0));
            }
        }
    }
    let victim = usual_victim();
    for (mut bit, is_wrong) in [(0, false), (1, true)] {
        let flip = move |at, numbers: &mut [f64]| {
            if let Some(detail) = numbers.get_mut(255).filter(|_| at == Place::Kept) {
                *detail = f64::from_bits(detail.to_bits() ^ std::mem::take(&mut bit));
            }
        };
        let patches = Rc::new(Cell::new(0));
        let run = || Trial::on(2).run(&victim.problem, victim.attempt.clone(), Unmatched(patches.clone()));
        assert_eq!(victim.is_stopped(faults::with(flip, run).unwrap().0, is_wrong), is_wrong);
        assert_eq!(patches.get() > 0, is_wrong);
    }
}

/// Two towns of a span each, this far apart.
fn towns(gap: f64) -> Problem {
    let (case, mut csv) = (Case::Medium, String::from("x,y,value\n"));
    for seed in 0..2 {
        let town = Simulation { layout: case.layout(), model: case.model(), sites: 512, seed };
        for line in String::from_utf8(town.draw().unwrap().to_csv()).unwrap().lines().skip(1) {
            let (x, rest) = line.split_once(',').unwrap();
            writeln!(csv, "{},{rest}", x.parse::<f64>().unwrap() + seed as f64 * (1.0 + gap)).unwrap();
        }
    }
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

/// The product is taken both ways, so its loss leaves no asymmetry, and the probes see only its square.
#[test]
fn a_lost_or_doubled_product_of_distant_spans_is_caught() {
    let model = Case::Medium.model();
    for ranges in [2.0, 6.0, 8.0, 10.0] {
        let victim = Victim::new(towns(ranges * model.range()), Request::at(model), 1);
        let (tile, steps) = (victim.census.steps.take().into_iter())
            .find(|(_, steps)| matches!(&steps[0].1, Task::Run(task) if matches!(task.downcast_ref::<Option<[usize; 2]>>(), Some(Some([i, j])) if i != j)))
            .unwrap();
        assert_eq!(tile.class, Class::Product);
        for harm in [Harm::LostStep(steps[0].0), Harm::DoubledStep(steps[0].0)] {
            assert!(victim.stops(Tamper(tile, harm)));
        }
    }
}

/// The classes of the far field that have data.
const FAR_FIELD: [Class; 6] =
    [Class::Package, Class::Export, Class::Distant, Class::Bundle, Class::FineProduct, Class::SpanProduct];

/// The sites of five spans, which are the fewest among which a union of two has a pair of its own.
const WITH_UNIONS: usize = 2_200;

fn far_field_victim(sites: usize) -> Victim {
    let mean = Mean { intercept: true, covariates: vec!["x".into()] };
    Victim::new(road(sites), Request { mean, restricted: true, ..far_field(Case::Medium.model()) }, 2)
}

#[test]
fn damage_to_a_tile_of_the_far_field_is_caught_or_bounded() {
    let victim = far_field_victim(WITH_UNIONS);
    let held = victim.census.held.take().into_iter().sorted().into_group_map_by(|tile| tile.class);
    // The first is a span's, and the last a union's, if the class has both.
    let ends = |class| [held[class][0], held[class][held[class].len() - 1]];
    let middle = |class| held[class][held[class].len() / 2];
    damage_tiles(&victim, FAR_FIELD.iter().flat_map(ends).chain(FAR_FIELD.iter().map(middle)).unique());
}

#[test]
fn so_is_a_lost_or_doubled_step_of_the_far_field() {
    let victim = far_field_victim(WITH_UNIONS);
    let (chains, mut stopped) = (one_of_each(victim.census.steps.take()), 0);
    for (tile, steps) in FAR_FIELD.iter().chain([&Class::Tolerances]).map(|class| &chains[class]) {
        for &(step, _) in &steps[..steps.len() - 1] {
            let harms = [Harm::LostStep(step), Harm::DoubledStep(step)];
            stopped += harms.into_iter().filter(|&harm| victim.stops(Tamper(*tile, harm))).count();
        }
    }
    assert!(stopped > 5, "only {stopped} mattered");
}

#[test]
fn so_is_a_flipped_bit_inside_the_far_field_or_beside_it() {
    flip_bits_inside_tasks(&far_field_victim(WITH_UNIONS), &[Place::Weights, Place::Values]);
    flip_bits_inside_tasks(&far_field_victim(900), &PLACES);
}

/// Within a region a block is used both ways, so a fault in it leaves no asymmetry. Only the other operator shows it.
#[test]
fn so_is_a_panel_of_the_far_field_that_is_slightly_wrong_or_lost() {
    spoil_panels(&far_field_victim(900));
}

/// On the sphere the fine operator generates only a block's values at its turns.
#[test]
fn so_is_a_fault_in_a_block_with_turns() {
    let model = Model::matern(1.0, 300.0, 0.5, 0.1);
    let along_a_circle = |[x, y]: [f64; 2]| format!("{},{}", 170.0 * x, 50.0 + 0.01 * y);
    let victim = Victim::new(reshaped(model, WITH_UNIONS, along_a_circle, "lon,lat"), far_field(model), 2);
    spoil_panels(&victim);
    flip_bits_inside_tasks(&victim, &[Place::Multiplied]);
}

fn spoil_panels(victim: &Victim) {
    let visits = Rc::new(Cell::new(0));
    let count = visits.clone();
    assert!(
        !victim
            .is_stopped(victim.run_with(2, Place::Multiplied, move |nth, _| count.set(nth + 1)), "nothing")
    );
    let mut stopped = 0;
    for (part, error) in iproduct!(0..25, [1e-7, 1e-5, 1e-3, -1.0]) {
        let visit = visits.get() * part / 25;
        let scale = move |nth, panel: &mut [f64]| {
            panel.iter_mut().filter(|_| nth == visit).for_each(|entry| *entry *= 1.0 + error);
        };
        stopped +=
            usize::from(victim.is_stopped(victim.run_with(2, Place::Multiplied, scale), (visit, error)));
    }
    assert!(stopped > 25, "only {stopped} mattered");
}
