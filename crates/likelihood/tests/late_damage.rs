//! A bit that flips while a tile waits in memory spoils only its later readers, so the earlier ones are no witness.

mod common;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, attempt, drawn, far_field, multiscale, problem, road};
use covariance::Model;
use covariance::simulate::Case;
use geometry::Columns;
use itertools::iproduct;
use likelihood::Method::DoubleDouble;
use likelihood::faults::{self, Place};
use likelihood::graph::{Class, Summary, Tile};
use likelihood::{Answer, Attempt, Draws, Held, Kernels, Mode, Places, Problem, Reason, Request, Verdict};
use ptg::{Node, Outcome, Stint};
use tile::{Intact, Original, Precision};

/// A tile, one of its steps, and one of that step's operands.
type Read = (Tile, u32, usize);

/// Notes every read of a whole tile in double.
#[derive(Clone, Default)]
struct Reads(Rc<RefCell<Vec<Read>>>);

impl Spy for Reads {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        for step in &stint.steps {
            let is_double = |&nth: &usize| matches!(&step.operands[nth], Held::Whole(it) if it.precision() == Precision::F64);
            let operands = (0..step.operands.len()).filter(is_double);
            self.0.borrow_mut().extend(operands.map(|nth| (stint.tile, step.index, nth)));
        }
    }
}

/// Flips a bit of the largest entry in the first row, for one read alone. Of `X` that row is the values'.
#[derive(Clone, Copy, Debug)]
struct Flip(Read, u32);

impl Spy for Flip {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let (Self((tile, index, nth), bit), own) = (*self, stint.tile);
        for step in stint.steps.iter_mut().filter(|step| (own, step.index) == (tile, index)) {
            let mut numbers = step.operands[nth].numbers().to_dense();
            let column = (0..numbers.cols()).max_by_key(|&c| numbers.get(0, c).abs().to_bits()).unwrap();
            numbers.set(0, column, f64::from_bits(numbers.get(0, column).to_bits() ^ 1 << bit));
            step.operands[nth] = Held::Whole(Arc::new(Original::new(numbers, Precision::F64)));
        }
    }
}

fn agree(ours: &Answer, calm: &Answer) -> bool {
    let means_agree = ours.prediction.iter().zip(&calm.prediction).all(|(ours, calm)| {
        let allowed = ours.mean_error_bound + calm.mean_error_bound;
        ours.mean.iter().zip(&calm.mean).all(|(a, b)| (a - b).abs() <= allowed)
    });
    means_agree && (ours.loglik / calm.loglik - 1.0).abs() <= ours.error_bound + calm.error_bound
}

/// Spoils each operand of the last steps of the first tile of each of these classes.
fn spoil_the_last_reads(problem: &Problem, attempt: Attempt, classes: &[Class]) {
    let (trial, reads) = (Trial::on(2), Reads::default());
    let Verdict::Answer(calm) = trial.run(problem, attempt.clone(), reads.clone()).unwrap().0 else {
        panic!("it must pass when it is left alone")
    };
    let mut by_tile = BTreeMap::<Tile, Vec<Read>>::new();
    reads.0.take().into_iter().for_each(|read| by_tile.entry(read.0).or_default().push(read));
    for &class in classes {
        let (_, reads) = by_tile.iter().find(|(tile, _)| tile.class == class).expect("the class has read");
        let mut stopped = 0;
        for (&read, bit) in iproduct!(reads.iter().rev().take(3), [10, 16, 36, 51]) {
            match trial.run(problem, attempt.clone(), Flip(read, bit)).unwrap().0 {
                Verdict::Answer(answer) => assert!(agree(&answer, &calm), "{read:?}, bit {bit}: {answer:?}"),
                _ => stopped += 1,
            }
        }
        assert!(stopped > 0, "{class:?} never mattered, so this shows nothing");
    }
}

fn with_new_sites(model: Model) -> Attempt {
    let column = |step: f64| (0..20).map(|site| (f64::from(site) * step).fract()).collect();
    let predict = Some(Arc::new(Columns([("x".into(), column(0.618)), ("y".into(), column(0.071))].into())));
    Attempt::first(Request { tile: Some(48), predict, ..Request::at(model) }, 0)
}

#[test]
fn in_the_whole_factor_and_its_kriging() {
    let attempt = with_new_sites(Case::Medium.model());
    spoil_the_last_reads(&problem(Case::Medium, 200), attempt, &[Class::Check, Class::Kriged]);
}

/// Drops one step of a class.
#[derive(Clone)]
struct Lose(Class, u32);

impl Spy for Lose {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        if stint.tile.class == self.0 {
            stint.steps.retain(|step| step.index != self.1);
        }
    }
}

#[test]
fn a_lost_step_of_kriging_gives_no_answer() {
    let (problem, attempt) = (problem(Case::Medium, 200), with_new_sites(Case::Medium.model()));
    for step in 3..6 {
        let (verdict, _) = Trial::on(2).run(&problem, attempt.clone(), Lose(Class::Kriged, step)).unwrap();
        assert!(matches!(verdict, Verdict::Again(_)), "step {step}: {verdict:?}");
    }
}

#[test]
fn a_maps_collected_rows_must_be_those_of_its_batches() {
    let request = Request { places: Places::LeftOut, ..Request::at(Case::Medium.model()) };
    let (verdict, _) = Trial::on(2)
        .run(&problem(Case::Medium, 600), Attempt::first(request, 0), Lose(Class::Map, 0))
        .unwrap();
    assert!(is_damaged(&verdict), "{verdict:?}");
}

#[test]
fn in_the_multiscale_method() {
    let model = Case::Medium.model();
    for (problem, request) in
        [(problem(Case::Medium, 500), Request::at(model)), (road(600), far_field(model))]
    {
        let attempt = Trial::on(2).last_multiscale_attempt(&problem, multiscale(request, 1, 32));
        spoil_the_last_reads(&problem, attempt, &[Class::Residual]);
    }
}

/// The tiles of `Sigma X` have no checksum, so of the `Solutions` only the reads of `X` are spoilt.
#[test]
fn in_maps() {
    let (problem, model) = (problem(Case::Medium, 300), Case::Medium.model());
    let request = Request { places: Places::LeftOut, tile: Some(64), ..Request::at(model) };
    let (trial, reads, attempt) = (Trial::on(2), Reads::default(), Attempt::first(request, 0));
    assert!(matches!(trial.run(&problem, attempt.clone(), reads.clone()).unwrap().0, Verdict::Answer(_)));
    for class in [Class::Solutions, Class::MapBatch, Class::Map] {
        let read = *reads.0.borrow().iter().find(|read| read.0.class == class).expect("the class has read");
        let (verdict, _) = trial.run(&problem, attempt.clone(), FlipFirst(read)).unwrap();
        assert!(matches!(verdict, Verdict::Again(_)), "{read:?}");
    }
}

/// Flips a bit of a tile's first number, for one read alone.
#[derive(Clone, Copy)]
struct FlipFirst(Read);

impl Spy for FlipFirst {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let (Self((tile, index, nth)), own) = (*self, stint.tile);
        for step in stint.steps.iter_mut().filter(|step| (own, step.index) == (tile, index)) {
            let mut numbers = step.operands[nth].numbers().to_dense();
            numbers.set(0, 0, f64::from_bits(numbers.get(0, 0).to_bits() ^ 1 << 40));
            step.operands[nth] = Held::Whole(Arc::new(Original::new(numbers, Precision::F64)));
        }
    }
}

/// Flips a bit of the last number but zeros, in what every step of a class reads first.
#[derive(Clone, Copy)]
struct FlipLast(Class);

impl Spy for FlipLast {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        for step in stint.steps.iter_mut().filter(|_| stint.tile.class == self.0) {
            let mut numbers = step.operands[0].numbers().to_dense();
            let last = numbers.carried_mut().iter_mut().rfind(|it| **it != 0.0).unwrap();
            *last = f64::from_bits(last.to_bits() ^ 1 << 54);
            step.operands[0] = Held::Whole(Arc::new(Original::verbatim(numbers)));
        }
    }
}

/// A node's `Solutions` end with the simulated draws, or else with a probe, which decides how long a map is refined.
#[test]
fn in_a_maps_draws_and_probes() {
    let (problem, model) = (problem(Case::Medium, 300), Case::Medium.model());
    let drawn = Request { draws: Draws { count: 2, seed: 1 }, ..with_new_sites(model).request().clone() };
    for request in [drawn, Request { places: Places::LeftOut, ..Request::at(model) }] {
        let (verdict, _) =
            Trial::on(2).run(&problem, Attempt::first(request, 0), FlipLast(Class::MapBatch)).unwrap();
        assert!(is_damaged(&verdict), "{verdict:?}");
    }
}

#[test]
fn while_a_maps_draws_are_simulated() {
    let (problem, new_sites) = (problem(Case::Medium, 300), with_new_sites(Case::Medium.model()));
    let request = Request { draws: Draws { count: 2, seed: 1 }, ..new_sites.request().clone() };
    let mut bit = 1;
    let flip_once = move |place, numbers: &mut [f64]| {
        if place == Place::Simulated {
            numbers[0] = f64::from_bits(numbers[0].to_bits() ^ std::mem::take(&mut bit));
        }
    };
    let run = || Trial::on(1).run(&problem, Attempt::first(request, 0), ());
    let (verdict, _) = faults::with(flip_once, run).unwrap();
    assert!(is_damaged(&verdict), "{verdict:?}");
}

/// The second pass takes the first one's predictors, but none of its numbers.
#[test]
fn in_any_one_of_a_maps_regressions() {
    let (problem, new_sites) = (problem(Case::Medium, 300), with_new_sites(Case::Medium.model()));
    let request = Request { draws: Draws { count: 1, seed: 1 }, ..new_sites.request().clone() };
    for pass in 0..2 {
        let mut regressions = 0..;
        let spoil = move |place, gaps: &mut [f64]| {
            if place == Place::Gaps && regressions.next() == Some(pass) {
                gaps[0] += 1e-9;
            }
        };
        let run = || Trial::on(1).run(&problem, Attempt::first(request.clone(), 0), ());
        let (verdict, _) = faults::with(spoil, run).unwrap();
        assert!(is_damaged(&verdict), "{verdict:?}");
    }
}

/// A tile that has changed keeps every regression from being good enough. The first group must not use up its flops on that.
#[test]
fn a_map_that_is_never_good_enough_looks_at_its_seals() {
    let (problem, new_sites) = (problem(Case::Medium, 2_500), with_new_sites(Case::Medium.model()));
    let request = Request { draws: Draws { count: 1, seed: 1 }, ..new_sites.request().clone() };
    let regressions = Rc::new(Cell::new(0));
    let counted = regressions.clone();
    let spoil = move |place, gaps: &mut [f64]| {
        if place == Place::Gaps {
            gaps.fill(1.0);
            counted.set(counted.get() + 1);
        }
    };
    let run = || Trial::on(1).run(&problem, Attempt::first(request, 0), FlipLast(Class::MapBatch));
    let (verdict, _) = faults::with(spoil, run).unwrap();
    assert!(is_damaged(&verdict), "{verdict:?}");
    assert_eq!(regressions.get(), 1, "a batch is worked out twice unless it is stopped");
}

#[test]
fn in_an_answer() {
    let (problem, attempt) = (problem(Case::Medium, 200), with_new_sites(Case::Medium.model()));
    let answer = Trial::on(1)
        .answer(&problem, Attempt::first(Request { gradient: vec![1], ..attempt.request().clone() }, 0));
    assert!(answer.is_intact());
    let numbers: [fn(&mut Answer) -> &mut f64; 3] = [
        |it| &mut it.loglik,
        |it| &mut it.gradient.of_logdet[0],
        |it| &mut it.prediction.as_mut().unwrap().variance[19],
    ];
    for number in numbers {
        let mut answer = answer.clone();
        *number(&mut answer) = number(&mut answer).next_up();
        assert!(!answer.is_intact());
    }
}

#[test]
fn in_forms_that_are_measured_again() {
    let model = Model::matern(1.0, 0.5, 2.5, 2e-7);
    spoil_the_last_reads(&drawn(Case::Medium, model, 430), attempt(model, Mode::Double, 64), &[Class::Form]);
}

#[test]
fn in_double_double() {
    let model = Model::matern(1.0, 0.5, 2.5, 1e-10);
    let classes = [Class::ExtendedCheck, Class::ExtendedKriged];
    spoil_the_last_reads(
        &drawn(Case::Medium, model, 100),
        with_new_sites(model).exactly_by(DoubleDouble),
        &classes,
    );
}

fn is_damaged(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::Again(next) if next.retries()[0].reason == Reason::Damaged)
}

/// Flips a bit of the sum of the pivots' logarithms, in all the sums that a class announces.
#[derive(Clone, Copy)]
struct FlipSums(Class);

impl Spy for FlipSums {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Sums(sums) | Summary::Checksummed { sums, .. }, _) = outcome
            && tile.class == self.0
        {
            let mut bytes = postcard::to_stdvec(sums).unwrap();
            bytes[5] ^= 1;
            *sums = postcard::from_bytes(&bytes).unwrap();
        }
    }
}

#[test]
fn in_the_last_sums() {
    let (problem, attempt) = (problem(Case::Medium, 300), attempt(Case::Medium.model(), Mode::Mixed, 32));
    for class in [Class::Check, Class::Subtotal, Class::Total, Class::Remeasured, Class::WithGradient] {
        let (verdict, _) = Trial::on(2).run(&problem, attempt.clone(), FlipSums(class)).unwrap();
        assert!(is_damaged(&verdict), "{class:?}: {verdict:?}");
    }
}

/// Changes a byte of the tiles that a class reads, where they lie in memory.
#[derive(Clone, Copy)]
struct FlipInPlace(Class);

impl Spy for FlipInPlace {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let operands = stint.steps.iter().flat_map(|step| &step.operands).map(Held::numbers);
        for tile in operands.filter(|it| stint.tile.class == self.0 && it.precision() == Precision::F64) {
            let memory = std::fs::OpenOptions::new().write(true).open("/proc/self/mem").unwrap();
            memory.write_all_at(&[0x55], tile.all_squares().as_ptr() as u64 + 5).unwrap();
        }
    }
}

/// These all come after the check.
#[test]
#[cfg(target_os = "linux")]
fn in_what_only_a_gradient_reads() {
    let request = Request { gradient: vec![0, 1, 2, 3], ..Request::at(Case::Medium.model()) };
    let attempt = Attempt::first(Request { precision: Mode::Double, tile: Some(64), ..request }, 0);
    for class in [Class::Inverse, Class::Drawn, Class::InverseTrace] {
        let (verdict, _) =
            Trial::on(2).run(&problem(Case::Medium, 300), attempt.clone(), FlipInPlace(class)).unwrap();
        assert!(is_damaged(&verdict), "{class:?}: {verdict:?}");
    }
}

/// Flips a bit of a gradient's sums while they wait for their first term.
#[derive(Clone)]
struct FlipWaiting;

impl Spy for FlipWaiting {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        fn empty<T: Default>(_: fn(Arc<T>) -> Summary) -> T {
            T::default()
        }
        if stint.tile.class == Class::DerivativeForm && stint.state.is_none() {
            let mut sums = empty(Summary::Sums);
            let mut bytes = postcard::to_stdvec(&sums).unwrap();
            bytes[5] ^= 1;
            sums = postcard::from_bytes(&bytes).unwrap();
            stint.state = Some(Box::new(sums));
        }
    }
}

#[test]
fn in_a_gradients_partial_sums() {
    let request = Request { gradient: vec![1], ..Request::at(Case::Medium.model()) };
    let (trial, problem) = (Trial::on(2), problem(Case::Medium, 500));
    let attempt = trial.last_multiscale_attempt(&problem, multiscale(request, 1, 32));
    let (verdict, _) = trial.run(&problem, attempt, FlipWaiting).unwrap();
    assert!(is_damaged(&verdict), "{verdict:?}");
}

/// The flip is in one task's own copy of `X`.
#[test]
fn while_a_term_of_a_gradient_is_made() {
    let request = Request { gradient: vec![0, 1, 2, 3], ..Request::at(Case::Medium.model()) };
    let (trial, problem, reads) = (Trial::on(2), problem(Case::Medium, 500), Reads::default());
    let attempt = trial.last_multiscale_attempt(&problem, multiscale(request, 1, 32));
    let Verdict::Answer(calm) = trial.run(&problem, attempt.clone(), reads.clone()).unwrap().0 else {
        panic!("it must pass when it is left alone")
    };
    let read =
        *reads.0.borrow().iter().find(|read| read.0.class == Class::DerivativeForm).expect("it has read");
    if let Verdict::Answer(answer) = trial.run(&problem, attempt, Flip(read, 51)).unwrap().0 {
        assert!(answer.gradient.of_loglik() == calm.gradient.of_loglik(), "the gradient is wrong");
    }
}
