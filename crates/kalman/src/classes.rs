//! The graph of an attempt by this method. A step of the filter depends on the one before, so it has only two tiles.
//!
//! | class    | makes                                                |
//! |----------|------------------------------------------------------|
//! | `Filter` | the factor and the check's sums                      |
//! | `Map`    | the gradient and the predictions, if the check passes |
//!
//! The factor is never sent. It stays in a cache, and an heir that needs it makes it again, with the same bits.

use std::sync::{Arc, OnceLock};

use check::{ByPrecision, Checked, Parts, Setting};
use covariance::Covariance;
use graph::class::{Inputs, Node, Plan, Ran, Reads, Step, TaskClass, announce};
use graph::totals::FIRST_NODE;
use graph::{Class, Failure, LikelihoodGraph, Regressed, Stage, Summary, Tile};
use method::Factor;
use operator::Solution;
use problem::request::{Places, Request};
use problem::setup::Setup;
use problem::stations::Stations;
use problem::{Ordered, Problem, Source, Targets};
use ptg::{Form, Home};
use queries::{Answering, Answers, Gradient, Passed, Prediction};
use tile::{Intact, Precision, Sealed};
use tiled::{Arithmetic, Tiling, grid};

use crate::entries::EntryErrors;
use crate::left_out::LeftOut;
use crate::map::{Map, NewSites};
use crate::matrix::Matrix;
use crate::precise::{Extended, PreciseMatrix};
use crate::solved::{SPAN, Solved};

/// The check divides by the error of an entry, so this stands for none.
const NO_ERROR: f64 = 1e-40;

/// One attempt.
#[derive(Clone)]
pub struct Filtering(Arc<Shared>);

struct Shared {
    setup: Arc<Setup>,
    source: Arc<Source>,
    order: Arc<Ordered>,
    matrix: Arc<Matrix>,
    extended: Extended,
    has_more_digits: bool,
    nodes: usize,
    places: Places,
    new: Option<NewSites>,
    solved: OnceLock<Result<Solved, Failure>>,
}

impl Filtering {
    pub fn new(
        (request, nodes, extended): (&Request, usize, Extended),
        has_more_digits: bool,
        problem: &Problem,
        setup: Arc<Setup>,
        targets: Option<Arc<Targets>>,
    ) -> Self {
        let (dataset, panel, model) =
            (problem.dataset(), problem.panel(&setup.model), *setup.covariance.model());
        let order = Arc::new(Ordered::new(dataset, panel.rows.clone()));
        let matrix = Matrix::new(model, setup.unit().powi(-2), &dataset.marked(), panel).into();
        let new = targets.map(|targets| {
            let panel = targets.panel.clone().expect("a model of panels makes one of its targets");
            NewSites { panel, sites: targets.sites.clone(), draws: request.draws, targets }
        });
        let (source, places) = (problem.source().clone(), request.places);
        Self(Arc::new(Shared {
            setup,
            source,
            order,
            matrix,
            extended,
            has_more_digits,
            nodes,
            places,
            new,
            solved: OnceLock::new(),
        }))
    }

    fn solved(&self, node: &Node) -> Result<&Solved, Failure> {
        let Shared { setup, order, matrix, extended, solved, .. } = &*self.0;
        let solve = || {
            let kept = matrix.steps.iter().map(|step| step.rows.len() * (step.rows.len() + matrix.state()));
            node.memory.take(size_of::<f64>() as u64 * kept.sum::<usize>() as u64)?;
            let f64 = (matrix.rows() * matrix.state() * (matrix.state() + 2 * matrix.stations())) as u64;
            node.count_regression(Regressed {
                flops: ByPrecision { f64, ..Default::default() },
                ..Default::default()
            });
            Solved::new((matrix, *extended), setup, order)
        };
        solved.get_or_init(solve).as_ref().map_err(|&failure| failure)
    }

    fn answers(
        &self,
        node: &Node,
        Passed { sums, checked, setting, .. }: Passed,
    ) -> Result<Answers, Failure> {
        let (solved, Shared { setup, order, .. }) = (self.solved(node)?, &*self.0);
        let gradient = match setup.gradient.is_empty() {
            true => Gradient::default(),
            false => crate::gradient::of_checked(solved, (setup, order), (checked, setting)),
        };
        if self.0.new.as_ref().is_some_and(|new| new.draws.count > 0) && !self.can_simulate(setting) {
            return Err(Failure::TooSmooth);
        }
        let prediction = Answers::made_twice(|| self.prediction(solved, checked))?;
        let is_intact = solved.filter.checksum() == sums.checksum && solved.solutions.is_intact();
        is_intact.then_some(Answers { gradient, prediction }).ok_or(Failure::Damaged)
    }

    /// Draws simulate the data in double. That is close enough if the filter in double passes the check.
    fn can_simulate(&self, setting: &Setting) -> bool {
        let Shared { setup, order, matrix, extended, .. } = &*self.0;
        *extended != Extended::ProductAndFilter
            || Solved::new((matrix, Extended::Product), setup, order)
                .is_ok_and(|it| Checked::new(&it.sums, setting).suffices(setting))
    }

    fn prediction(&self, solved: &Solved, checked: &Checked) -> Result<Option<Prediction>, Failure> {
        let Shared { setup, source, matrix, places, new, .. } = &*self.0;
        let left_out = || {
            let values =
                source.dataset.values().iter().map(|&value| matrix.model.to_gaussian(value)).collect();
            LeftOut { solved, setup, checked, values }
        };
        Ok(match (new, places) {
            (Some(new), _) => Some(
                Map { solved, setup, checked, new, has_more_digits: self.0.has_more_digits }.prediction()?,
            ),
            (None, Places::SitesLeftOut) => Some(left_out().sites()?),
            (None, Places::LeftOut) => {
                let sites = matrix.panel.by_site().len();
                let sites_repeat = sites > 1 && Stations::are_few(sites, matrix.rows());
                Some(Prediction { sites_repeat, ..left_out().rows()? })
            }
            (None, _) => None,
        })
    }
}

impl Factor for Filtering {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        graph.add(self.clone());
        graph.expect([(Stage::Factor, 1.0)]);
        vec![Class::Filter.at([])]
    }

    fn add_solutions(&self, _: &mut LikelihoodGraph) -> Vec<Solution> {
        unreachable!("it answers its queries itself")
    }

    fn add_answers(&self, graph: &mut LikelihoodGraph, setting: Arc<Sealed<Setting>>) {
        let attempt = self.clone();
        graph.add(Answering::new(setting, None, move |node, passed| attempt.answers(node, passed)));
        graph.expect([(Stage::Map, 3.0)]);
    }

    /// Lemmas 49, 53 and 53a.
    fn complete(&self, setting: Setting) -> Setting {
        let matrix = &self.0.matrix;
        let (total, errors) = (matrix.model.total_variance(), EntryErrors::of(matrix));
        let diagonals = matrix.even_noise().map(|noise| (total + noise) / setting.diagonal);
        let of_units: f64 =
            (0..matrix.rows()).map(|place| 2.0 * libm::log(matrix.unit_of(place).max(1.0))).sum();
        // With several nuggets, a row's noise is not what the setup takes it for.
        let (setup, order) = (&self.0.setup, &self.0.order);
        let of_noise = if order.sites.has_own_noise() { Covariance::NOISE_ERROR } else { 0.0 };
        let (entry_error, share) = match (self.0.extended, errors.share) {
            (Extended::Nothing, None) => (errors.each, 0.0),
            (Extended::Nothing, Some(share)) => (NO_ERROR, share),
            _ => (PreciseMatrix::entry_error(matrix), 0.0),
        };
        Setting {
            data_rounding: setup.data_rounding_with(order, |place| matrix.noise[place]).map(Arc::new),
            large_logarithms: diagonals.filter(|&ratio| ratio > 1.0).map(libm::log).sum::<f64>() + of_units,
            nugget: errors.floor,
            noise_error: of_noise + share,
            entry_error,
            placement_error: 0.0,
            longest_sum: SPAN,
            measurable: Parts::NONE,
            ..setting
        }
    }

    fn is_intact(&self) -> bool {
        self.0.order.is_intact() && self.0.matrix.is_intact() && self.0.new.is_intact()
    }

    fn order(&self) -> &Arc<Ordered> {
        &self.0.order
    }

    /// That of one time, which is a single tile.
    fn tiling(&self) -> Tiling {
        let (stations, nodes) = (self.0.matrix.stations(), self.0.nodes);
        Tiling::new(stations, stations, nodes, grid(nodes), Arithmetic::Double)
    }

    fn open_tiles(&self, workers: usize) -> usize {
        2 * workers
    }

    fn least_receive_bytes(&self) -> u64 {
        0
    }
}

impl TaskClass<0> for Filtering {
    type Task = ();
    type State = ();

    const CLASS: Class = Class::Filter;

    fn home(&self, []: [usize; 0]) -> Home {
        FIRST_NODE
    }

    fn rank(&self, []: [usize; 0]) -> u64 {
        Stage::Factor.start()
    }

    fn steps(&self, []: [usize; 0]) -> usize {
        1
    }

    fn inputs(&self, []: [usize; 0], _: usize) -> Inputs {
        Inputs::new()
    }

    fn plan(&self, []: [usize; 0], _: usize, _: &[&Summary]) -> Plan<()> {
        Plan::RunOn((), Reads::new())
    }

    fn bytes(&self, []: [usize; 0], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, node: &Node, []: [usize; 0], (): &mut (), _: &[Step<()>]) -> Ran {
        announce(Summary::of_sums(self.solved(node)?.sums.clone()))
    }
}

#[cfg(test)]
mod tests {
    use check::fixtures::PLAIN;
    use covariance::Model;
    use geometry::Dataset;

    use super::*;
    use crate::filter::Filter;

    /// A flipped bit in the factor moves the log-likelihood by no more than its bound, or else the check fails.
    #[test]
    fn the_check_does_not_trust_the_filter() {
        [Extended::Nothing, Extended::Product].into_iter().for_each(harm_the_filter);
    }

    fn harm_the_filter(extended: Extended) {
        let row = |nth: u32| {
            let (station, value) = (f64::from(nth % 11), libm::sin(f64::from(nth * nth)));
            format!("{},{},{},{value}\n", station / 7.0, libm::cos(station), nth / 12)
        };
        let csv = ["x,y,time,value\n".into()].into_iter().chain((0..240).map(row)).collect::<String>();
        let values = [0.3, 0.8, 0.7, 0.2, 2.0, 0.1, 0.2, 9.0, 0.1];
        let request = Request::at(Model::named("network").unwrap().with_values(&values));
        let rows = Problem::new(Dataset::from_csv(csv.as_bytes()).unwrap());
        let problem = rows.placed(&request.model, &request.marks).unwrap().unwrap();
        let setup = Arc::new(Setup::new(request.model, rows.design_for(&request).unwrap(), &problem, 0));
        let attempt = Filtering::new((&request, 1, extended), false, &problem, setup.clone(), None);
        let setting = attempt.complete(Setting { sites: 240, padded: 240, longest_sum: 240, ..PLAIN });
        let checked = |harm: &dyn Fn(&mut Filter)| {
            let mut filter = Filter::new(attempt.0.matrix.clone()).unwrap();
            harm(&mut filter);
            Checked::new(&Solved::by((filter, extended), &setup, attempt.order()).sums, &setting)
        };
        let (truth, mut stopped) = (checked(&|_| ()), 0);
        assert!(truth.passes());
        for (step, bit, in_gain) in itertools::iproduct!([0, 7, 18], (10..63).step_by(4), [false, true]) {
            let found = checked(&|filter| {
                let update = &mut filter.updates[step];
                let entry = if in_gain { &mut update.gain[3][5] } else { &mut update.whitener[3][3] };
                *entry = f64::from_bits(entry.to_bits() ^ 1 << bit);
            });
            stopped += usize::from(!found.passes());
            assert!(!found.passes() || (found.loglik - truth.loglik).abs() <= found.error() + truth.error());
        }
        assert!(stopped > 20, "only {stopped} faults mattered, so this shows little");
    }
}
