//! The check catches what the runtime is built never to do.

mod common;

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;

use common::{Spy, Trial, attempt, drawn};
use covariance::Model;
use covariance::simulate::Case;
use likelihood::graph::{Class, Summary, Task, Tile};
use likelihood::{CholeskyTask, Held, Kernels, Mode, Update, Verdict};
use ptg::{Node, Outcome, Step, Stint};
use tile::{Dense, Original, Precision};

#[derive(Clone, Copy, Debug)]
enum Harm {
    LostUpdate,
    DoubledUpdate,
    /// To bfloat16 by way of binary16, and then used as if it were what the reader needed.
    CastTwice,
    /// Narrowed, then widened again and passed off as the tile itself.
    CastTheWrongWay(Precision),
    FlippedBit(u32),
}

#[derive(Clone, Copy, Debug)]
struct Tamper {
    harm: Harm,
    tile: Tile,
    /// The update that is lost or doubled.
    step: u32,
}

impl Spy for Tamper {
    fn before(&self, _: Node, stint: &mut Stint<Kernels>) {
        let at = stint.steps.iter().position(|step| step.index == self.step);
        let Some(at) = at.filter(|_| stint.tile == self.tile) else { return };
        let Step { index, task, operands } = &mut stint.steps[at];
        let is_update =
            matches!(task, Task::Run(task) if matches!(task.downcast_ref(), Some(CholeskyTask::Update(_))));
        match self.harm {
            Harm::LostUpdate if is_update => {
                *task = Task::Run(Arc::new(CholeskyTask::Update(Update::default())))
            }
            Harm::DoubledUpdate if is_update => {
                let again = Step { index: *index, task: task.clone(), operands: operands.clone() };
                stint.steps.insert(at, again);
            }
            _ => {}
        }
    }

    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let Outcome::Finished(_, Some(held)) = outcome else { return };
        if tile != self.tile {
            return;
        }
        let through = |numbers: Dense, precision| Original::new(numbers, precision).whole().to_dense();
        let mut numbers = held.numbers().to_dense();
        match self.harm {
            Harm::LostUpdate | Harm::DoubledUpdate => return,
            Harm::CastTwice => numbers = through(through(numbers, Precision::F16), Precision::Bf16),
            Harm::CastTheWrongWay(precision) => numbers = through(numbers, precision),
            Harm::FlippedBit(bit) => {
                numbers.set(0, 0, f64::from_bits(numbers.get(0, 0).to_bits() ^ 1 << bit))
            }
        }
        // A round's tile has checksums among its numbers, which must not be flushed to zero.
        *held = Held::Whole(Arc::new(match tile.class {
            Class::Round => Original::verbatim(numbers),
            _ => Original::new(numbers, held.numbers().precision()),
        }));
    }
}

fn is_caught(harm: Harm) {
    assert!(times_stopped(harm, Case::Medium.model()) > 0, "{harm:?} never mattered, so this shows nothing");
}

/// Does one harm in many places. No answer may be off by more than its bound.
fn times_stopped(harm: Harm, model: Model) -> usize {
    let (problem, trial) = (drawn(Case::Medium, model, 768), Trial::on(3));
    let with = |mode| attempt(model, mode, 32);
    let truth = trial.answer(&problem, with(Mode::Double)).loglik;
    let factor = [(1, 1), (2, 1), (5, 5), (9, 4), (12, 11), (20, 3), (21, 10), (23, 14), (23, 22), (23, 23)];
    let factor = factor.map(|(i, j)| (Class::Factor.at([i, j]), [1, j as u32]));
    let sweeps =
        [Class::Whiten, Class::WhitenPart, Class::Back, Class::BackPart, Class::Check, Class::CheckPart];
    let vectors = sweeps.map(|class| (class.at([7]), [0, 0]));
    // Unharmed, both pass at once; so whatever is stopped below was stopped for its harm.
    for mode in [Mode::Mixed, Mode::Double] {
        assert!(matches!(trial.run(&problem, with(mode), ()).unwrap().0, Verdict::Answer(_)));
    }
    let mut stopped = 0;
    for (tile, step) in
        factor.into_iter().chain(vectors).flat_map(|(tile, steps)| steps.map(|step| (tile, step)))
    {
        let tamper = Tamper { harm, tile, step };
        for mode in [Mode::Mixed, Mode::Double] {
            match trial.run(&problem, with(mode), tamper).unwrap().0 {
                Verdict::Answer(answer) => {
                    let error = (answer.loglik / truth - 1.0).abs();
                    assert!(
                        error <= answer.error_bound + 1e-13,
                        "{tamper:?} passed with an error of {error:e}"
                    );
                }
                Verdict::Again(next) => {
                    assert!((trial.answer(&problem, next).loglik / truth - 1.0).abs() < 1e-8);
                    stopped += 1;
                }
                Verdict::Refused(_) => stopped += 1,
                Verdict::Short(..) => panic!("{tamper:?} ran out of memory"),
            }
        }
    }
    stopped
}

#[test]
fn a_lost_update_is_caught() {
    is_caught(Harm::LostUpdate);
}

#[test]
fn a_doubled_update_is_caught() {
    is_caught(Harm::DoubledUpdate);
}

#[test]
fn a_tile_cast_twice_is_caught() {
    is_caught(Harm::CastTwice);
}

#[test]
fn a_tile_cast_the_wrong_way_is_caught() {
    is_caught(Harm::CastTheWrongWay(Precision::F16));
    // One tile in single is within the tolerance here, and only matters to a worse-conditioned matrix.
    let (harm, medium) = (Harm::CastTheWrongWay(Precision::F32), Case::Medium.model());
    times_stopped(harm, medium);
    assert!(times_stopped(harm, medium.with("smoothness", 2.5).with("nugget", 1e-4)) > 0);
}

#[test]
fn a_flipped_bit_is_caught() {
    [36, 38, 40, 42, 44, 51, 55, 62, 63].into_iter().for_each(|bit| is_caught(Harm::FlippedBit(bit)));
}

/// Harms one tile of low rank as it is finished: flips a bit of it, or with no bit drops it.
#[derive(Clone, Copy, Debug)]
struct LowRankTamper {
    tile: Tile,
    /// Counted from the end of the tile's header.
    bit: Option<usize>,
}

impl Spy for LowRankTamper {
    fn after(&self, _: Node, tile: Tile, outcome: &mut Outcome<Kernels>) {
        let Outcome::Finished(_, Some(held)) = outcome else { return };
        if tile != self.tile {
            return;
        }
        assert!(held.numbers().is_low_rank(), "{tile} is dense, so this shows nothing");
        let Some(bit) = self.bit else { return *outcome = Outcome::Finished(Summary::Nothing, None) };
        let mut bytes = held.numbers().to_wire().to_vec();
        bytes[64 + bit / 8] ^= 1 << (bit % 8);
        *held = Held::Whole(Arc::new(Original::from_wire(&bytes).unwrap()));
    }
}

/// Dropping the tile, or changing the exponent of its largest pair, moves it by about its whole norm and must be stopped. The
/// flips among its entries move it by a twentieth or less, which the tolerance may have room for.
#[test]
fn harm_to_a_tile_of_low_rank_is_caught_or_is_within_the_bound() {
    let (model, trial) = (Case::Medium.model(), Trial::on(3));
    let problem = drawn(Case::Medium, model, 2_100);
    let truth = trial.answer(&problem, attempt(model, Mode::Double, 128)).loglik;
    let unharmed = trial.run(&problem, attempt(model, Mode::Mixed, 32), ()).unwrap().0;
    assert!(matches!(unharmed, Verdict::Answer(_)), "a retry would not show that the harm was caught");
    let gross = [None, Some(52), Some(62)];
    for bit in gross.into_iter().chain([Some(1_536 + 62), Some(2_048 + 51), Some(2_048 + 62)]) {
        let tamper = LowRankTamper { tile: Class::Factor.at([40, 5]), bit };
        let answer = match trial.run(&problem, attempt(model, Mode::Mixed, 32), tamper).unwrap().0 {
            Verdict::Answer(_) if gross.contains(&bit) => panic!("{tamper:?} was not stopped"),
            Verdict::Answer(answer) => answer,
            Verdict::Again(next) => trial.answer(&problem, next),
            other => panic!("{tamper:?}: {other:?}"),
        };
        assert!((answer.loglik / truth - 1.0).abs() <= answer.error_bound, "{tamper:?}");
    }
}

/// Makes each outline that has been finished wrong.
#[derive(Clone)]
struct WrongOutlines {
    /// What it says of every tile that has not vanished.
    grade: u8,
    seen: Rc<Cell<usize>>,
}

impl Spy for WrongOutlines {
    fn after(&self, _: Node, _: Tile, outcome: &mut Outcome<Kernels>) {
        if let Outcome::Finished(Summary::Outline(grades), _) = outcome {
            *grades = grades.iter().map(|&grade| grade.min(self.grade)).collect();
            self.seen.set(self.seen.get() + 1);
        }
    }
}

/// The grades drop every tile, or only updates.
#[test]
fn wrong_lists_cost_a_retry_that_has_none() {
    let (model, trial) = (Case::Medium.model(), Trial::on(3));
    let problem = drawn(Case::Medium, model, 2_100);
    let truth = trial.answer(&problem, attempt(model, Mode::Double, 128)).loglik;
    for grade in [0, 1, 110] {
        let spy = WrongOutlines { grade, seen: Rc::default() };
        let verdict = trial.run(&problem, attempt(model, Mode::Mixed, 32), spy.clone()).unwrap().0;
        let Verdict::Again(next) = verdict else { panic!("grade {grade} gave {verdict:?}") };
        assert!(spy.seen.take() > 0);
        let verdict = trial.run(&problem, next, spy.clone()).unwrap().0;
        let Verdict::Answer(answer) = verdict else { panic!("after grade {grade} came {verdict:?}") };
        assert!((answer.loglik / truth - 1.0).abs() <= answer.error_bound);
        assert_eq!(spy.seen.get(), 0);
    }
}

#[test]
fn a_flipped_bit_in_any_round_of_a_large_panel_is_caught() {
    let ((problem, attempt), trial) = (common::large_panel(), Trial::on(2));
    let (truth, mut harmless) = (trial.answer(&problem, attempt.clone()), Vec::new());
    for round in (0..17).chain(71..85) {
        let tamper = Tamper { harm: Harm::FlippedBit(20), tile: Class::Round.at([round, 0]), step: 0 };
        match trial.run(&problem, attempt.clone(), tamper).unwrap().0 {
            Verdict::Answer(it) if it.loglik == truth.loglik && it.gradient == truth.gradient => {
                harmless.push(round)
            }
            verdict => assert!(matches!(verdict, Verdict::Again(next) if next.follows_damage()), "{round}"),
        }
    }
    // The check's last round makes no parcel, and nobody reads the first parcel of the information's last.
    assert_eq!(harmless, [9, 83]);
}
