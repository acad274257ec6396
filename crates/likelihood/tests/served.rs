//! A point that is served from precedents keeps within its bound, and has the same bits whatever its nodes have kept.

mod common;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use common::{Trial, assert_well_formed, drawn, far_field};
use covariance::Model;
use covariance::simulate::Case;
use itertools::iproduct;
use likelihood::faults::{self, Place};
use likelihood::precedents::{Sheet, Shelf, Unlimited};
use likelihood::{Answer, Attempt, Problem, Reason, Verdict};
use ptg::sim::Faults;

/// Every level then has a cell with both sites and padding.
const SITES: usize = 20_333;
const LEVELS: usize = 4;
const NODES: usize = 3;
/// More parts than there are.
const PARTS: usize = 200;

/// A node's shelf. It fetches a dear part from whichever other has most of it.
#[derive(Debug)]
struct Linked(Arc<Unlimited>, Vec<Arc<Unlimited>>);

impl Shelf for Linked {
    fn sheets(&self, part: usize) -> Vec<Arc<Sheet>> {
        self.0.sheets(part)
    }

    fn keep(&self, part: usize, sheets: Vec<Arc<Sheet>>, is_dear: bool) {
        self.0.keep(part, sheets, is_dear);
    }

    fn fetch(&self, part: usize, _: &[u64], is_dear: bool) -> Vec<Arc<Sheet>> {
        self.1.iter().filter(|_| is_dear).map(|it| it.sheets(part)).max_by_key(Vec::len).unwrap_or_default()
    }
}

/// A fit that has just been served for the first time.
struct Fit {
    problem: Problem,
    shelves: Vec<Arc<Unlimited>>,
    /// The last point that set a precedent, and the one that was served.
    last: [(Attempt, Answer); 2],
}

fn alone(model: Model) -> Attempt {
    Attempt::first(far_field(model), SITES).with_levels(LEVELS)
}

/// Returns the numbers that pass a place meanwhile, too.
fn counting<T>(place: Place, work: impl FnOnce() -> T) -> (T, usize) {
    let count = Rc::new(Cell::new(0));
    let counted = count.clone();
    let note =
        move |at, numbers: &mut [f64]| counted.set(counted.get() + usize::from(at == place) * numbers.len());
    (faults::with(note, work), count.get())
}

fn on(shelves: &[Arc<Unlimited>]) -> Trial {
    Trial { shelves: shelves.iter().map(|it| it.clone() as Arc<dyn Shelf>).collect(), ..Trial::on(NODES) }
}

fn at_once(trial: &Trial, problem: &Problem, attempt: &Attempt) -> Answer {
    match trial.run(problem, attempt.clone(), ()).unwrap().0 {
        Verdict::Answer(answer) => answer,
        other => panic!("no answer: {other:?}"),
    }
}

impl Fit {
    /// Its points wander within a hundredth of a `centre`, but for their variances and nuggets.
    fn new(case: Case, centre: Model) -> Self {
        let (problem, shelves) =
            (drawn(case, centre, SITES), Vec::from_iter((0..NODES).map(|_| Arc::default())));
        let (mut answers, mut set) = (vec![Trial::on(1).answer(&problem, alone(centre))], None);
        // The fit seems to have gone on for a while.
        let before = 100;
        for seq in 0..30 {
            let factor =
                |nth: usize| 1.0 + [0.1, 0.01, 0.002, 0.1][nth] * (((nth + 1) * (seq + 1)) as f64).sin();
            let values = centre.values().iter().enumerate().map(|(nth, it)| it * factor(nth));
            let attempt = alone(centre.with_values(&Vec::from_iter(values)));
            let mut attempt = attempt
                .learning_from(before + seq as u64, answers[seq].experience.as_ref().unwrap())
                .with_precedents();
            if let Some(wanted) = attempt.wanted_predictors() {
                assert!(
                    attempt.supply_predictors(
                        answers[(wanted.seq - before) as usize].predictors.clone().unwrap()
                    )
                );
            }
            let (answer, made) =
                counting(Place::Remainder, || on(&shelves).answer(&problem, attempt.clone()));
            answers.push(answer.clone());
            match (answer.has_precedents, made) {
                (true, 0) => return Self { problem, shelves, last: [set.unwrap(), (attempt, answer)] },
                (true, _) => set = Some((attempt, answer)),
                (false, _) => {}
            }
        }
        panic!("no point was served");
    }

    fn usual() -> Self {
        Self::new(Case::Medium, Model::matern(1.0, 0.3, 0.6, 0.05))
    }

    /// Copies of its shelves, with what `change` makes of each part's sheets.
    fn shelves(&self, change: impl Fn(usize, &mut Vec<Arc<Sheet>>)) -> Vec<Arc<Unlimited>> {
        let copy = |shelf: &Arc<Unlimited>| {
            let copy = Unlimited::default();
            for part in 0..PARTS {
                let mut sheets = shelf.sheets(part);
                change(part, &mut sheets);
                copy.keep(part, sheets, false);
            }
            Arc::new(copy)
        };
        self.shelves.iter().map(copy).collect()
    }

    /// Whether an attempt was stopped as damaged. If not, its answer must be as good as the `calm` one.
    fn is_stopped(&self, trial: &Trial, (attempt, calm): &(Attempt, Answer)) -> bool {
        match trial.run(&self.problem, attempt.clone(), ()).unwrap().0 {
            Verdict::Answer(it) => assert!((it.loglik / calm.loglik - 1.0).abs() <= 1e-3 * calm.error_bound),
            Verdict::Again(next) if next.retries().last().unwrap().reason == Reason::Damaged => return true,
            other => panic!("it ended in {other:?}"),
        }
        false
    }
}

/// In the second fit noise dominates, so blocks are mixed.
#[test]
fn a_served_point_agrees_with_an_ordinary_one_and_generates_no_entry() {
    for fit in [Fit::usual(), Fit::new(Case::Cities, Model::matern(3.0, 0.2, 1.2, 1.0))] {
        for (attempt, answer) in &fit.last {
            assert_well_formed(&fit.problem, attempt, NODES);
            let truth = Trial::on(1).answer(&fit.problem, alone(attempt.request().model).with_budget(1e-5));
            // Most of a bound is for the probes, which seldom come near it.
            assert!(
                (answer.loglik / truth.loglik - 1.0).abs() <= 0.1 * answer.error_bound + truth.error_bound
            );
        }
        let serve = || at_once(&on(&fit.shelves), &fit.problem, &fit.last[1].0);
        assert_eq!([Place::Generated, Place::Expanded].map(|place| counting(place, serve).1), [0; 2]);
    }
}

#[test]
fn it_has_the_same_bits_on_any_gang_whatever_that_has_kept_or_loses() {
    let fit = Fit::usual();
    for (attempt, answer) in &fit.last {
        let assert_same = |trial: &Trial| {
            let again = at_once(trial, &fit.problem, attempt);
            assert_eq!((again.checksum, again.error_bound), (answer.checksum, answer.error_bound));
        };
        assert_same(&Trial::on(1));
        assert_same(&on(&fit.shelves(|part, sheets| sheets.truncate(part % 7))));
        let mut moved = on(&fit.shelves(|_, _| ()));
        moved.gang.shares = &[10, 100, 40];
        assert_same(&moved);
        let elapsed = on(&fit.shelves).run(&fit.problem, attempt.clone(), ()).unwrap().1.elapsed;
        for seed in 0..3 {
            assert_same(&Trial { faults: Faults::draw(seed, NODES, elapsed), ..on(&fit.shelves(|_, _| ())) });
        }
    }
}

#[test]
fn a_node_fetches_what_is_dear_to_make_again_and_keeps_all_that_it_has_made() {
    let fit = Fit::usual();
    let (attempt, answer) = &fit.last[1];
    let remade = |others: Vec<Arc<Unlimited>>| {
        let shelves = (0..NODES).map(|_| Arc::new(Linked(Arc::default(), others.clone())) as Arc<dyn Shelf>);
        let trial = Trial { shelves: shelves.collect(), ..Trial::on(NODES) };
        let run = || {
            counting(Place::Remainder, || {
                assert_eq!(at_once(&trial, &fit.problem, attempt).checksum, answer.checksum)
            })
            .1
        };
        let remade = run();
        assert_eq!(run(), 0);
        remade
    };
    let spoilt = fit.shelves(|_, sheets| sheets.iter_mut().skip(1).for_each(|it| flip(it, 7, 62)));
    let [all, few, despite] = [Vec::new(), fit.shelves.clone(), spoilt].map(remade);
    assert!(few < all && despite == all, "{all}, {few}, {despite}");
}

/// In the word that is so many eighths along it.
fn flip(sheet: &mut Arc<Sheet>, eighths: usize, bit: u32) {
    let mut words = sheet.words.clone();
    words[eighths * words.len() / 8] ^= 1 << bit;
    *sheet = Arc::new(Sheet { name: sheet.name, words });
}

#[test]
fn a_flipped_bit_in_a_sheet_is_caught_or_mended_or_moves_nothing() {
    let (fit, mut stopped) = (Fit::usual(), 0);
    let last = (0..PARTS).rfind(|&part| fit.shelves.iter().any(|it| !it.sheets(part).is_empty())).unwrap();
    for (victim, nth, (eighths, bit)) in iproduct!([1, last], [0, 1, 3], [(0, 3), (1, 62), (3, 50), (7, 30)])
    {
        let spoil = |part, sheets: &mut Vec<_>| {
            sheets.get_mut(nth).filter(|_| part == victim).into_iter().for_each(|it| flip(it, eighths, bit));
        };
        let trial = on(&fit.shelves(spoil));
        if fit.is_stopped(&trial, &fit.last[1]) {
            stopped += 1;
            assert!(!fit.is_stopped(&trial, &fit.last[1]), "the part was not discarded");
        }
    }
    assert!(stopped >= 4, "only {stopped} mattered");
}

/// A fault in the setting of a precedent must not be kept for later points either.
#[test]
fn so_is_one_inside_a_task() {
    let fit = Fit::usual();
    let without_the_last = || on(&fit.shelves(|_, sheets| drop(sheets.pop())));
    for place in [Place::Generated, Place::Kept, Place::Remainder, Place::Combined, Place::Served] {
        let (visits, mut stopped) = (Rc::new(RefCell::new(0)), 0);
        for (visit, bit) in iproduct!([0, 7], [30, 45, 52]) {
            let (trial, seen) = (without_the_last(), visits.clone());
            seen.replace(0);
            let flip = move |at, numbers: &mut [f64]| {
                let is_due = at == place && !numbers.is_empty() && seen.replace_with(|it| *it + 1) == visit;
                // The last but one is off the diagonal.
                numbers
                    .iter_mut()
                    .rev()
                    .skip(1)
                    .take(usize::from(is_due))
                    .for_each(|it| *it = f64::from_bits(it.to_bits() ^ 1 << bit));
            };
            if faults::with(flip, || fit.is_stopped(&trial, &fit.last[0])) {
                stopped += 1;
                assert!(!fit.is_stopped(&trial, &fit.last[1]));
            }
        }
        assert!(stopped > 0, "{place:?} never mattered, so this shows nothing");
    }
}
