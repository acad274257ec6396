//! Which rounds an attempt has. They come in five *lanes*, which share only the factors:
//!
//! | lane        | vectors                     | finds                                               |
//! |-------------|-----------------------------|-----------------------------------------------------|
//! | check       | the check's probes          | the images of `F`, then `V`, then the images of `G` |
//! | solution    | the data's                  | the quadratic forms                                 |
//! | traces      | probes at the gaps          | the gaps' part of the gradient's traces             |
//! | information | probes of the observed rows | Fisher's information                                |
//! | map         | probes of both factors      | the variances of the predictions, and their bounds  |

use std::sync::Arc;

use check::{PROBES, Parts as Measurable, Probes, Setting};
use graph::class::Node;
use graph::{Class, Failure, LikelihoodGraph, Stage, Tile};
use method::Factor;
use operator::Solution;
use problem::Ordered;
use queries::{Answering, Answers, Passed};
use tile::{Intact, Sealed};
use tiled::{Arithmetic, Tiling, grid};

use crate::aims::{TRACE_PROBES, information_probes};
use crate::exchange::Source::{Dealt, Own, Pieces, Shared};
use crate::exchange::{self, Exchange, Made, Parcel, Round, Source};
use crate::gradient::Parts;
use crate::ground::Stream;
use crate::map::Map;
use crate::rounds::{Announced, Refined, Run, Solving, Task};
use crate::vectors::{Batches, Reaches};

/// The most steps of the solution. It usually converges in five.
const REFINEMENTS: usize = 10;
/// The round that makes `U`.
const FACTOR: usize = 0;
const PLAIN: Solving = Solving { are_gaps: false, inform: false };

/// One attempt.
pub struct Program {
    pub run: Arc<Run>,
    pub order: Arc<Ordered>,
    pub probes: Probes,
    pub nodes: usize,
}

/// The rounds so far.
struct Builder<'a> {
    run: &'a Arc<Run>,
    rounds: Vec<Round>,
    /// Those whose tasks have parts of the check's sums.
    measured: Vec<usize>,
    /// The parcels that have [parts](Parts) of the gradient.
    parts: Vec<Source>,
    /// Those of which one has the targets' products with the solutions.
    products: Vec<Source>,
}

type Outcome = Result<Made, Failure>;

impl<'a> Builder<'a> {
    fn new(run: &'a Arc<Run>) -> Self {
        let (rounds, products) = (Vec::new(), Vec::new());
        let mut builder = Self {
            run,
            rounds,
            measured: vec![FACTOR],
            parts: vec![Shared(FACTOR, Announced::Traces as usize)],
            products,
        };
        builder.by_region(builder.batches(Probes::USUAL.count), [], |task, []| task.factor());
        builder.rounds[FACTOR].duration *= 2.0;
        builder
    }

    fn batches(&self, vectors: usize) -> Batches {
        Batches::new(vectors, self.run.panel.stations.len(), self.run.panel.visits.len())
    }

    fn has_gaps(&self) -> bool {
        self.run.panel.rows.len() < self.run.panel.stations.len() * self.run.panel.visits.len()
    }

    fn add(
        &mut self,
        (tasks, batches): (usize, Batches),
        sources: Vec<Source>,
        kernel: impl Fn(&Task, Vec<Vec<Parcel>>) -> Outcome + Send + Sync + 'static,
    ) -> usize {
        let run = self.run.clone();
        let kernel = move |node: Option<&Node>, number, given| {
            kernel(&Task { run: &run, ground: run.ground()?, node, number, batches }, given)
        };
        self.rounds.push(Round {
            tasks,
            sources,
            kernel: Box::new(kernel),
            duration: batches.vectors as f64,
        });
        self.rounds.len() - 1
    }

    /// Adds a round with a task for each region, and returns its number.
    fn by_region<const N: usize>(
        &mut self,
        batches: Batches,
        sources: [Source; N],
        kernel: impl Fn(&Task, [Vec<Parcel>; N]) -> Outcome + Send + Sync + 'static,
    ) -> usize {
        let kernel =
            move |task: &Task, given: Vec<_>| kernel(task, given.try_into().expect("it has as many sources"));
        self.add((self.run.regions(), batches), sources.into(), kernel)
    }

    /// The same with a task for each batch, which is told the regions' reaches too.
    fn by_batch<const N: usize>(
        &mut self,
        batches: Batches,
        sources: [Source; N],
        kernel: impl Fn(&Task, [Vec<Parcel>; N], &[Reaches; 3]) -> Outcome + Send + Sync + 'static,
    ) -> usize {
        let kernel = move |task: &Task, mut given: Vec<Vec<_>>| {
            let reaches = Reaches::of_parcels(&given.remove(0));
            kernel(task, given.try_into().expect("it has as many sources"), &reaches)
        };
        let sources = [Shared(FACTOR, Announced::Reaches as usize)].into_iter().chain(sources).collect();
        self.add((batches.count(), batches), sources, kernel)
    }

    fn solve(&mut self, batches: Batches, values: usize, inform: bool) -> usize {
        self.by_region(batches, [Dealt(values, 0)], move |task, [values]| {
            task.solve(values, Solving { inform, ..PLAIN })
        })
    }

    /// `UU'` times what a round has at the gaps.
    fn solve_fills(&mut self, batches: Batches, fills: usize) -> usize {
        let spread =
            self.by_batch(batches, [Dealt(fills, 0)], |task, [fills], reaches| task.spread(&fills, reaches));
        self.solve(batches, spread, false)
    }

    /// `VV'` times the gaps' entries of some `weights`, and of any `before`. `V` is made in the round `of_gaps`.
    fn fill(
        &mut self,
        batches: Batches,
        (weights, before): (usize, Source),
        of_gaps: usize,
        inform: bool,
    ) -> usize {
        let picked =
            self.by_batch(batches, [Dealt(weights, 0), before], |task, [weights, before], reaches| {
                task.pick(weights, &before, reaches)
            });
        self.by_region(batches, [Dealt(picked, 0), Source::after(of_gaps)], move |task, [picked, _]| {
            task.solve(picked, Solving { are_gaps: true, inform })
        })
    }

    /// Returns the round that makes `V`, if there are gaps.
    fn check(&mut self, probes: Probes) -> Option<usize> {
        let batches = self.batches(probes.count);
        let drawn = self.by_region(batches, [Source::after(FACTOR)], |task, _| task.draw(Stream::Complete));
        let products =
            self.by_batch(batches, [Dealt(drawn, 0)], |task, [drawn], reaches| task.multiply(drawn, reaches));
        let sources = [Dealt(products, 0), Dealt(products, self.run.regions())];
        let of_gaps = self
            .by_region(batches, sources, |task, [products, at_gaps]| task.check_complete(products, &at_gaps));
        self.measured.extend([products, of_gaps]);
        if !self.has_gaps() {
            return None;
        }
        self.rounds[of_gaps].duration *= 4.0;
        let first = self.solve_fills(batches, of_gaps);
        let corrected =
            self.by_batch(batches, [Dealt(of_gaps, 0), Dealt(first, 0)], |task, [fills, solved], reaches| {
                task.correct(&fills, solved, reaches)
            });
        let second = self.solve(batches, corrected, false);
        let picked = self
            .by_batch(batches, [Dealt(second, 0)], |task, [solved], reaches| task.pick(solved, &[], reaches));
        let images = self.by_region(batches, [Dealt(picked, 0)], |task, [picked]| task.check_gaps(&picked));
        self.measured.extend([corrected, images]);
        Some(of_gaps)
    }

    /// Returns the parcels of which one has the images of the solution, in a rough evaluation.
    fn solution(&mut self, of_gaps: Option<usize>) -> Vec<Source> {
        let (vectors, regions) = (self.run.setup.data_vectors(), self.run.regions());
        let (batches, own) = (Batches { vectors, each: vectors }, |step, it: Refined| {
            Pieces(step, regions * it as usize, regions)
        });
        let mut steps =
            vec![self.by_batch(batches, [], |task, [], reaches| task.refine(None, false, reaches))];
        for nth in 1..=REFINEMENTS {
            let (step, mut changes) = (steps[nth - 1], [Source::None; 2]);
            let solved = self.solve(batches, step, false);
            if let Some(of_gaps) = of_gaps {
                let fills = self.fill(batches, (solved, own(step, Refined::OnGaps)), of_gaps, false);
                changes = [fills, self.solve_fills(batches, fills)].map(|round| Dealt(round, 0));
            }
            let sources = [own(step, Refined::Solution), Dealt(solved, 0), changes[0], changes[1]];
            steps.push(self.by_batch(batches, sources, move |task, given, reaches| {
                task.refine(Some(given), nth == REFINEMENTS, reaches)
            }));
        }
        self.parts.extend(steps.iter().map(|&step| Own(step, regions * Refined::Forms as usize)));
        self.products.extend(steps.iter().map(|&step| own(step, Refined::Products)));
        self.measured.extend(&steps);
        steps.iter().map(|&step| own(step, Refined::Images)).collect()
    }

    /// For the probes from the `first` on.
    fn traces(&mut self, of_gaps: usize, first: usize, batches: Batches) {
        let drawn = self.by_region(batches, [Source::after(of_gaps)], move |task, _| task.draw_gaps(first));
        let solved = self.solve_fills(batches, drawn);
        let forms = self.by_batch(batches, [Dealt(solved, 0)], move |task, [solved], reaches| {
            task.trace(first, solved, reaches)
        });
        self.parts.push(Shared(forms, 0));
    }

    fn information(&mut self, of_gaps: Option<usize>) {
        // Each probe has an image under every derivative, so a batch takes fewer.
        let batches = self.batches(information_probes(self.run.panel.rows.len()));
        let batches = Batches { each: batches.each.div_ceil(2), ..batches };
        let drawn =
            self.by_region(batches, [Source::after(FACTOR)], |task, _| task.draw(Stream::Information));
        let explained = of_gaps.map_or(Source::None, |of_gaps| {
            let fills = self.fill(batches, (drawn, Source::None), of_gaps, false);
            Dealt(self.solve_fills(batches, fills), 0)
        });
        let images =
            self.by_batch(batches, [Dealt(drawn, 0), explained], |task, [drawn, explained], reaches| {
                task.differentiate(&drawn, &explained, reaches)
            });
        self.inform(batches.times(self.run.setup.gradient.len()), images, of_gaps);
    }

    /// The forms of the derivatives' `images` with the inverse.
    fn inform(&mut self, batches: Batches, images: usize, of_gaps: Option<usize>) {
        let solved = self.solve(batches, images, true);
        let filled = of_gaps.map(|of_gaps| self.fill(batches, (solved, Source::None), of_gaps, true));
        self.parts.extend([solved].into_iter().chain(filled).map(|round| Shared(round, batches.count())));
    }

    /// Returns its last round.
    fn map(&mut self, of_gaps: Option<usize>) -> usize {
        let (batches, regions) = (self.batches(PROBES), self.run.regions());
        let drawn = self
            .by_region(batches, [Source::after(of_gaps.unwrap_or(FACTOR))], |task, _| task.draw_for_map());
        let sources = [Dealt(drawn, 0), Dealt(drawn, batches.count()), Shared(drawn, 2 * batches.count())];
        let products =
            self.by_batch(batches, sources, |task, given, reaches| task.multiply_for_map(given, reaches));
        let explained =
            self.by_region(batches, [0, 1, 2].map(|nth| Dealt(products, nth * regions)), |task, given| {
                task.explain(given)
            });
        self.rounds[explained].duration *= 40.0;
        explained
    }

    /// Adds the lanes of the gradient and of the map.
    fn queries(&mut self, of_gaps: Option<usize>) {
        if !self.run.setup.gradient.is_empty() {
            of_gaps.inspect(|&of_gaps| self.traces(of_gaps, 0, self.batches(TRACE_PROBES)));
            self.information(of_gaps);
        }
        let explained = if self.run.predicts { Shared(self.map(of_gaps), 0) } else { Source::None };
        self.collect(explained);
    }

    /// A last round makes one parcel of the gradient's parts, what is `explained` of the targets, and their products.
    fn collect(&mut self, explained: Source) {
        let (sources, count) = ([&self.parts, &[explained][..], &self.products].concat(), self.parts.len());
        self.add((1, self.batches(1)), sources, move |task, given| {
            let mut parts = Parts::zeros(task.ground);
            given[..count].iter().flatten().for_each(|parcel| parts.add(parcel));
            let mut all = parts.parcel();
            if task.run.predicts {
                all.extend(task.explained(&given[count]));
            }
            let products = (1 + task.run.predictions()) * task.run.setup.data_vectors();
            all.extend(given[count + 1..].iter().flat_map(|step| exchange::joined(step, products)));
            Ok(vec![all].into())
        });
    }
}

/// The rounds of an evaluation that has a gradient but no check. Its `probes` of the traces go a few at a time, to save memory.
pub fn rough(run: &Arc<Run>, probes: usize) -> Exchange {
    const AT_ONCE: usize = 8;
    let (mut builder, count) = (Builder::new(run), run.setup.gradient.len());
    let batches = Batches { vectors: count, each: count };
    let of_gaps = builder.has_gaps().then(|| builder.by_region(batches, [], |task, []| task.factor_gaps()));
    let sources = [vec![Shared(FACTOR, Announced::Reaches as usize)], builder.solution(of_gaps)].concat();
    let images = builder.add((1, batches), sources, |task, given| {
        task.deal_images(&given[1..], &Reaches::of_parcels(&given[0]))
    });
    builder.inform(batches, images, of_gaps);
    for (of_gaps, first) in itertools::iproduct!(of_gaps, (0..probes).step_by(AT_ONCE)) {
        builder.traces(of_gaps, first, Batches { vectors: probes.min(AT_ONCE), each: 1 });
    }
    builder.collect(Source::None);
    Exchange::new(builder.rounds, 1)
}

impl Program {
    fn built(&self) -> Builder<'_> {
        let mut builder = Builder::new(&self.run);
        let of_gaps = builder.check(self.probes);
        builder.solution(of_gaps);
        if self.run.predicts || !self.run.setup.gradient.is_empty() {
            builder.queries(of_gaps);
        }
        builder
    }
}

impl Factor for Program {
    fn add_to(&self, graph: &mut LikelihoodGraph) -> Vec<Tile> {
        let Builder { rounds, measured, .. } = self.built();
        let exchange = Exchange::new(rounds, self.nodes);
        let measured = measured.into_iter().flat_map(|round| exchange.tiles(round)).collect();
        graph.add(exchange);
        graph.expect([(Stage::Factor, 1.0)]);
        measured
    }

    fn add_solutions(&self, _: &mut LikelihoodGraph) -> Vec<Solution> {
        unreachable!("it answers its queries itself")
    }

    fn add_answers(&self, graph: &mut LikelihoodGraph, setting: Arc<Sealed<Setting>>) {
        let parts = Class::Round.at([self.built().rounds.len() - 1, 0]);
        let run = self.run.clone();
        let answers = move |_: &Node, passed: Passed| answers(&run, passed);
        graph.add(Answering::new(setting, Some((parts, |summary| exchange::slice_of(summary, 0))), answers));
    }

    fn complete(&self, setting: Setting) -> Setting {
        let cells = self.run.panel.stations.len() * self.run.panel.visits.len();
        Setting { longest_sum: cells, measurable: Measurable::NONE, ..setting }
    }

    fn is_intact(&self) -> bool {
        self.run.is_intact()
    }

    fn order(&self) -> &Arc<Ordered> {
        &self.order
    }

    /// That of the matrices in time, each of which is a single tile.
    fn tiling(&self) -> Tiling {
        let times = self.run.panel.visits.len();
        Tiling::new(times, times, self.nodes, grid(self.nodes), Arithmetic::Double)
    }

    fn open_tiles(&self, workers: usize) -> usize {
        4 * workers
    }

    /// That of one parcel, if a region reaches all the variables of a small panel, and a few thousand of a large one.
    fn least_receive_bytes(&self) -> u64 {
        let (Run { setup, panel, .. }, regions) = (&*self.run, self.run.regions());
        let (stations, times) = (panel.stations.len(), panel.visits.len());
        let each = Batches::new(self.probes.count, stations, times).each;
        let vectors = each.max(each.div_ceil(2) * setup.gradient.len()).max(setup.data_vectors());
        (size_of::<f64>() * vectors * times * (2 * stations).min(stations / regions + 6_000)
            + 8 * each.max(2) * self.run.predictions()) as u64
    }
}

/// From the parcel of the [last round](Builder::collect).
fn answers(
    run: &Run,
    Passed { sums, checked, setting, slice, operands }: Passed,
) -> Result<Answers, Failure> {
    let (ground, parcel) = (run.ground()?, exchange::read(slice, operands)?);
    let mut parts = Parts::zeros(ground);
    parts.add(&parcel);
    let (explained, products) = parcel[parts.parcel().len()..].split_at(2 * run.predictions());
    let bounds = sums.modes.as_ref().and_then(|it| it.forms.as_ref()).ok_or(Failure::Damaged)?;
    let value = |row: usize| ground.model().to_gaussian(run.source.dataset.values()[row]);
    let map =
        || Map { ground, wanted: run.wanted(ground), checked, bounds }.prediction(products, explained, value);
    let gradient = (!ground.derivatives.is_empty()).then(|| parts.gradient(ground, checked, setting));
    let prediction = Answers::made_twice(|| run.predicts.then(map).transpose())?;
    Ok(Answers { gradient: gradient.unwrap_or_default(), prediction })
}
