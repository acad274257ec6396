//! Runs evaluations with real tiles under the simulator.
#![allow(dead_code, reason = "each test binary uses its own part")]

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;

use covariance::Model;
use covariance::simulate::{Case, Simulation as Draw};
use geometry::Dataset;
use likelihood::graph::{Class, LikelihoodGraph, Summary, Tile};
use likelihood::{Allowance, Attempt, Evaluation, Gang, Held, Kernels, Mode, Pool, Problem, Request, Tally};
use likelihood::{Answer, Ceiling, Method, Product, Verdict, Work};
use ptg::sim::{Cluster, Costs, Faults, Measures, Simulation, Time};
use ptg::{Graph, Kernel, Limits, Node, Outcome, Read, Step, Stint};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::StandardNormal;

pub const CLUSTER: Cluster = Cluster {
    workers: 1,
    latency: 2_000,
    bytes_per_second: 4e9,
    tick: 100_000,
    limits: Limits {
        receive_bytes: 1 << 30,
        pull_bytes: 1 << 16,
        order_bytes: 1 << 13,
        open_tiles: 8,
        stint_length: 16,
        fan_out: 2,
        borrowing_reach: 0,
    },
};

pub fn problem(case: Case, sites: usize) -> Problem {
    drawn(case, case.model(), sites)
}

pub fn drawn(case: Case, model: Model, sites: usize) -> Problem {
    let sample = Draw { layout: case.layout(), model, sites, seed: 1 }.draw().unwrap();
    Problem::new(Dataset::from_csv(&sample.to_csv()).unwrap())
}

/// Sites along a narrow road, where the far field needs so few nodes that it interpolates even a small dataset. The
/// values follow the medium case's model, but for the road's width.
pub fn road(sites: usize) -> Problem {
    let (mut rng, model) = (ChaCha8Rng::seed_from_u64(1), Case::Medium.model());
    let (mut csv, mut x, mut field) = (String::from("x,y,value\n"), 0.0, 0.0);
    for _ in 0..sites {
        let (step, [fresh, noise]) =
            (rng.random::<f64>() / 500.0, [(); 2].map(|()| rng.sample::<f64, _>(StandardNormal)));
        let kept = (-step / model.range()).exp();
        (x, field) = (x + step, kept * field + (1.0 - kept * kept).sqrt() * fresh);
        csv +=
            &format!("{x},{},{}\n", rng.random::<f64>() * 1e-6, 10.0 + field + model.nugget().sqrt() * noise);
    }
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

/// The medium case, with further columns: a `week` of 24, whose effects have this deviation; a known `noise`; and a `height`.
/// Each site has so many rows.
pub fn with_weeks(sites: usize, visits: usize, deviation: f64) -> Problem {
    let (case, mut rng) = (Case::Medium, ChaCha8Rng::seed_from_u64(1));
    let sample = Draw { layout: case.layout(), model: case.model(), sites, seed: 1 }.draw().unwrap();
    let effects = [(); 24].map(|()| deviation * rng.sample::<f64, _>(StandardNormal));
    let mut csv = String::from("x,y,value,week,noise,height\n");
    for (([x, y, _], value), _) in
        itertools::iproduct!(sample.sites().points().zip(sample.values()), 0..visits)
    {
        let (week, [noise, height]) = (rng.random_range(0..effects.len()), rng.random::<[f64; 2]>());
        csv += &format!("{x},{y},{},{week},{},{height}\n", value + effects[week], noise / 100.0);
    }
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

/// A model in space and time, with the other parameters that a satellite's CO2 has.
pub fn in_time(range: f64, time_range: f64) -> Model {
    let model = Model::named("matern,spacetime").unwrap().with("range", range).with("time_range", time_range);
    model.with("variance", 4.9).with("smoothness", 0.9).with("nugget", 5.75)
}

/// By the far field, whatever the number of sites.
pub fn far_field(model: Model) -> Request {
    Request { product: Some(Product::FarField), ..Request::at(model) }
}

/// Uniform sites in the unit square, each moved to where `place` says under the headings `axes`. The values stay.
pub fn reshaped(model: Model, sites: usize, place: impl Fn([f64; 2]) -> String, axes: &str) -> Problem {
    Problem::new(Dataset::from_csv(reshaped_csv(model, sites, place, axes).as_bytes()).unwrap())
}

/// The same as a file.
pub fn reshaped_csv(model: Model, sites: usize, place: impl Fn([f64; 2]) -> String, axes: &str) -> String {
    let sample = Draw { layout: Case::Medium.layout(), model, sites, seed: 1 }.draw().unwrap();
    let sites = sample.sites();
    let rows =
        sites.points().zip(sample.values()).map(|([x, y, _], value)| format!("{},{value}\n", place([x, y])));
    format!("{axes},value\n{}", rows.collect::<String>())
}

/// A panel of two regions with gaps, and an attempt at its gradient by the method for many stations.
pub fn large_panel() -> (Problem, Attempt) {
    let row = |nth: u32| {
        let (station, value) = (nth / 3, 2.0 * f64::from(nth * nth).sin());
        format!("{},{},{},{value}\n", station * 61 % 997, station * station % 991, nth % 3)
    };
    let rows = (0..1_590).filter(|nth| nth % 11 > 0).map(row);
    let csv = String::from_iter(["x,y,time,value\n".into()].into_iter().chain(rows));
    let problem = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
    let model =
        Model::named("network").unwrap().with_values(&[1.0, 300.0, 0.7, 1.0, 2.0, 0.1, 0.2, 9.0, 0.1]);
    let request = Request { method: Some(Method::Kronecker), gradient: vec![0, 1, 3], ..Request::at(model) };
    let attempt = Attempt::first_on(
        request,
        geometry::Census { rows: problem.dataset().len(), repeats: 0, checks_labels: true },
    )
    .counted(&problem)
    .unwrap()
    .unwrap();
    assert_eq!(attempt.method(), Method::Kronecker);
    (problem, attempt)
}

pub fn attempt(model: Model, precision: Mode, tile: usize) -> Attempt {
    Attempt::first(Request { precision, tile: Some(tile), ..Request::at(model) }, 0)
}

/// By the multiscale method, whose coarse matrix has tiles of this size.
pub fn multiscale(request: Request, levels: usize, tile: usize) -> Attempt {
    Attempt::first(Request { method: Some(Method::Multiscale), tile: Some(tile), ..request }, 0)
        .with_levels(levels)
}

/// Evenly spread sites, for tests that do no arithmetic.
pub fn lattice(sites: usize) -> Problem {
    let row =
        |site: usize| format!("{},{},1\n", (site as f64 * 0.618_034).fract(), site as f64 / sites as f64);
    let csv = format!("x,y,value\n{}", (0..sites).map(row).collect::<String>());
    Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap())
}

pub fn evaluation(problem: &Problem, attempt: &Attempt, nodes: usize) -> Evaluation {
    Evaluation::new(problem, attempt.clone(), Gang { nodes, fast_bf16: false, shares: &[] }).unwrap()
}

/// Every input is made once, and ranks before its reader.
pub fn assert_well_formed(problem: &Problem, attempt: &Attempt, nodes: usize) {
    let evaluation = evaluation(problem, attempt, nodes);
    let (graph, tiling) = (evaluation.graph(), evaluation.tiling());
    let mut all = BTreeSet::new();
    for node in 0..nodes {
        let tiles: Vec<_> = graph.tiles(node).collect();
        assert!(tiles.is_sorted_by(|&a, &b| graph.rank(a) < graph.rank(b)), "{tiling:?}");
        assert!(tiles.into_iter().all(|tile| graph.home(tile).node == node && all.insert(tile)));
    }
    for &tile in &all {
        for input in (0..graph.steps(tile)).flat_map(|step| graph.inputs(tile, step)) {
            assert!(all.contains(&input) && graph.rank(input) < graph.rank(tile), "{tile} reads {input}");
        }
    }
}

/// Stands between the engine and the real kernels, to watch or to meddle.
pub trait Spy: Clone {
    fn before(&self, _node: Node, _stint: &mut Stint<Kernels>) {}
    fn after(&self, _node: Node, _tile: Tile, _outcome: &mut Outcome<Kernels>) {}
}

impl Spy for () {}

struct Watched<S> {
    node: Node,
    kernels: Kernels,
    spy: S,
    stints: Rc<Cell<u64>>,
}

impl<S: Spy> Kernel for Watched<S> {
    type Graph = LikelihoodGraph;
    type State = Work;
    type Data = Held;

    fn run(&self, Stint { tile, state, steps }: Stint<Self>) -> Outcome<Self> {
        #[expect(clippy::map_identity, reason = "the steps change from one kernel's type to another's")]
        let steps = steps.into_iter().map(|Step { index, task, operands }| Step { index, task, operands });
        let mut stint = Stint { tile, state, steps: steps.collect() };
        self.stints.set(self.stints.get() + 1);
        self.spy.before(self.node, &mut stint);
        let mut outcome = self.kernels.run(stint);
        self.spy.after(self.node, tile, &mut outcome);
        match outcome {
            Outcome::Open(state) => Outcome::Open(state),
            Outcome::Jump(state, step) => Outcome::Jump(state, step),
            Outcome::Finished(summary, data) => Outcome::Finished(summary, data),
        }
    }
}

impl<S: Spy> Costs for Watched<S> {
    fn duration(&self, stint: &Stint<Self>, _: Time) -> Time {
        1_000 * stint.steps.len() as Time
    }

    fn transfer(&self, (_, form): Read<LikelihoodGraph>, data: &Held) -> (Held, u64) {
        let copy = data.in_form(form).expect("a copy is relayed only in its own form");
        let bytes = copy.numbers().bytes() as u64;
        (copy, bytes)
    }
}

/// A gang and its surroundings.
#[derive(Clone)]
pub struct Trial {
    pub gang: Gang<'static>,
    pub cluster: Cluster,
    pub faults: Faults,
    pub memory: u64,
    pub admitted: u64,
    pub ceiling: Ceiling,
    /// Whether each node starts with nothing but the dataset. Otherwise all share what is kept with the problem.
    pub is_cold: bool,
    /// What a lack of memory is settled by.
    pub room: likelihood::Unconstrained,
}

impl Trial {
    pub fn on(nodes: usize) -> Self {
        let gang = Gang { nodes, fast_bf16: true, shares: &[] };
        Self {
            gang,
            cluster: CLUSTER,
            faults: Faults::default(),
            memory: u64::MAX,
            admitted: 0,
            ceiling: Ceiling::NONE,
            is_cold: false,
            room: Default::default(),
        }
    }

    pub fn run(
        &self,
        problem: &Problem,
        attempt: Attempt,
        spy: impl Spy,
    ) -> Result<(Verdict, Measures), String> {
        let evaluation =
            Evaluation::new(problem, attempt.clone(), self.gang).map_err(|why| why.to_string())?;
        let stints = Rc::new(Cell::new(0));
        let machine = |node| {
            let memory = Allowance::new(Pool::new(self.memory, 1, self.ceiling), self.admitted);
            let afresh =
                || Evaluation::new(&Problem::new(problem.dataset().clone()), attempt.clone(), self.gang);
            let graph = if self.is_cold { afresh().unwrap().graph() } else { evaluation.graph() };
            let kernels = Kernels::new(graph.clone(), memory, Tally::default);
            (graph, Watched { node, kernels, spy: spy.clone(), stints: stints.clone() })
        };
        let simulation = Simulation::new(
            (0..self.faults.machines(self.gang.nodes)).map(machine),
            self.cluster,
            self.faults.clone(),
        );
        // With little look-ahead, about a ninth of all stints wait out a message's jitter one after another.
        let allowed = || 100_000_000_000 + stints.get() * self.faults.jitter / 4;
        let (summary, measures) = simulation.run(Class::Ending.at([]), 20_000_000_000, allowed)?;
        match summary {
            Summary::Ending(ending) => {
                Ok((evaluation.verdict(&ending).settle(&attempt, &self.room), measures))
            }
            other => Err(format!("the graph ended in {other:?}")),
        }
    }

    /// The attempt that gives the answer, which must be by the multiscale method.
    pub fn last_multiscale_attempt(&self, problem: &Problem, attempt: Attempt) -> Attempt {
        match self.run(problem, attempt.clone(), ()).unwrap().0 {
            Verdict::Again(next) => self.last_multiscale_attempt(problem, next),
            Verdict::Answer(answer) if answer.report.method == Method::Multiscale => attempt,
            other => panic!("the multiscale method gave way: {other:?}"),
        }
    }

    /// Follows the attempts to the last.
    pub fn settle(&self, problem: &Problem, attempt: Attempt) -> Verdict {
        match self.run(problem, attempt, ()).unwrap().0 {
            Verdict::Again(next) => self.settle(problem, next),
            last => last,
        }
    }

    pub fn answer(&self, problem: &Problem, attempt: Attempt) -> Answer {
        match self.settle(problem, attempt) {
            Verdict::Answer(answer) => answer,
            other => panic!("no answer: {other:?}"),
        }
    }
}
