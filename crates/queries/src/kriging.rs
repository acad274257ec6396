//! Kriging with the whole factor, a batch of new sites at a time.
//!
//! With `C` their covariances with the data, a sweep solves `L W = C`. Then a `Kriged` tile adds up:
//!
//! | step     | reads                   | adds up                   |
//! |----------|-------------------------|---------------------------|
//! | `3t`     | whitened block, `W_t`   | `W'[w G]`, and `W'W`      |
//! | `3t + 1` | `X_t`                   | `C'X`, with `C` made anew |
//! | `3t + 2` | `Z_t`, `W_t`            | `W'Z`                     |

use std::ops::Range;
use std::sync::Arc;

use check::{Kriged, PROBES, Sums};
use graph::class::{Inputs, Node, Plan, Ran, Step, TaskClass, announce, inputs};
use graph::{Class, Failure, Held, LikelihoodGraph, Seal, Stage, Summary, Tile};
use problem::setup::Setup;
use problem::{Ordered, Targets};
use ptg::{Form, Home};
use tile::{Cast, Dense, Original, Precision};
use tiled::probing::with_probes;
use tiled::{Sweep, Tiling, sweep};

/// New sites that go through a sweep together.
const BATCH: usize = 128;

/// The sweep, and the class of the tiles that add up its results.
#[derive(Clone)]
pub struct Kriging {
    /// The attempt's matrix and vectors.
    pub setup: Arc<Setup>,
    /// The order in which the factor takes the sites.
    pub order: Arc<Ordered>,
    /// Of the factor.
    pub tiling: Tiling,
    /// The new sites.
    pub targets: Arc<Targets>,
}

impl Kriging {
    /// Returns the tiles that have a part of the check's sums.
    pub fn add_to(&self, graph: &mut LikelihoodGraph) -> impl Iterator<Item = Tile> + use<> {
        sweep::add_to(graph, self.tiling, self.clone());
        graph.add(self.clone());
        // A batch takes about an eighth as long as the likelihood.
        graph.expect([(Stage::Krige, self.batches() as f64 / 8.0)]);
        (0..self.batches()).map(|batch| Class::Kriged.at([batch]))
    }

    /// The receive budget below which one task's inputs may not fit.
    pub fn least_receive_bytes(&self) -> u64 {
        self.tiling.least_receive_bytes(self.width(0))
    }

    fn sites(&self, batch: usize) -> Range<usize> {
        batch * BATCH..self.targets.sites.len().min((batch + 1) * BATCH)
    }

    /// The covariances of a batch of new sites with the sites of tile row `t`.
    fn generate(&self, batch: usize, t: usize) -> Dense {
        self.setup
            .covariance
            .between((&self.targets.sites, self.sites(batch)), (&self.order.sites, self.tiling.rows(t)))
    }
}

impl Sweep for Kriging {
    const PART: Class = Class::KrigePart;
    const BLOCK: Class = Class::Krige;

    fn batches(&self) -> usize {
        self.targets.sites.len().div_ceil(BATCH)
    }

    fn width(&self, batch: usize) -> usize {
        self.sites(batch).len()
    }

    fn rank(&self, t: usize, batch: usize, place: usize) -> u64 {
        Stage::Krige.rank(batch, t, place)
    }

    fn last_reader(&self, batch: usize) -> u64 {
        TaskClass::rank(self, [batch])
    }

    fn right_hand_input(&self, _: usize) -> Option<Tile> {
        None
    }

    fn right_hand_side(&self, t: usize, batch: usize, _: Option<&Cast>, vectors: &mut Dense) {
        *vectors = self.generate(batch, t);
    }

    fn reserve(&self, node: &Node, bytes: u64) -> Result<(), Failure> {
        node.memory.take(bytes)
    }
}

/// Which sweep's block a step multiplies by.
pub enum Task {
    Whitened,
    Solved(Seal),
    /// The block had this checksum when it was checked.
    Checked {
        checksum: u64,
    },
}

/// A row for each new site, and a column for each of the data's vectors and each probe.
pub struct Products {
    /// `W'[w G]`.
    whitened: Dense,
    /// `C'X`, which would be the same without rounding.
    direct: Dense,
    /// `W'Z`.
    corrections: Dense,
    /// `|W|^2`.
    explained: Vec<f64>,
    /// How many steps have gone into these sums. Nothing else would show that one was lost or doubled.
    taken: usize,
}

impl TaskClass<1> for Kriging {
    type Task = Task;
    type State = Option<Products>;

    const CLASS: Class = Class::Kriged;

    fn range(&self, _: usize) -> impl Iterator<Item = [usize; 1]> + Send + 'static {
        (0..self.batches()).map(|batch| [batch])
    }

    fn home(&self, [batch]: [usize; 1]) -> Home {
        self.tiling.grid.home(batch, batch)
    }

    fn rank(&self, [batch]: [usize; 1]) -> u64 {
        Stage::Krige.rank(batch, self.tiling.tiles(), 0)
    }

    fn progress(&self, [batch]: [usize; 1]) -> f64 {
        (batch + 1) as f64 / self.batches() as f64
    }

    fn steps(&self, _: [usize; 1]) -> usize {
        3 * self.tiling.tiles()
    }

    fn inputs(&self, [batch]: [usize; 1], step: usize) -> Inputs {
        let (t, with) = (step / 3, [Class::Whiten, Class::Back, Class::Check][step % 3]);
        inputs([with.at([t])].into_iter().chain((with != Class::Back).then(|| Class::Krige.at([t, batch]))))
    }

    fn plan(&self, _: [usize; 1], _: usize, inputs: &[&Summary]) -> Plan<Task> {
        Plan::Run(match inputs {
            [_] => Task::Solved(Seal::of_last(inputs)),
            &[&Summary::Checksummed { checksum, .. }, _] => Task::Checked { checksum },
            _ => Task::Whitened,
        })
    }

    fn bytes(&self, _: [usize; 1], _: Form<Precision>, _: &Summary) -> u64 {
        0
    }

    fn run(&self, _: &Node, [batch]: [usize; 1], open: &mut Self::State, steps: &[Step<Task>]) -> Ran {
        let sums = open.get_or_insert_with(|| {
            let rows = self.width(batch);
            let [whitened, direct, corrections] = [(); 3].map(|()| Dense::zeros(rows, self.setup.vectors()));
            Products { whitened, direct, corrections, explained: vec![0.0; rows], taken: 0 }
        });
        for step in steps {
            if step.index != sums.taken {
                return Err(Failure::Damaged);
            }
            sums.taken += 1;
            let t = step.index / 3;
            match *step.task {
                Task::Whitened => {
                    let probed = Original::new(with_probes(&self.setup, t, step.operand(0)), Precision::F64);
                    sums.whitened.add_product_transposed(1.0, step.operand(1), probed.whole());
                    let w = step.operand(1).to_dense();
                    for (r, sum) in sums.explained.iter_mut().enumerate() {
                        *sum += (0..w.cols()).map(|c| w.get(r, c).powi(2)).sum::<f64>();
                    }
                }
                Task::Solved(seal) => {
                    let covariances = Original::new(self.generate(batch, t), Precision::F64);
                    sums.direct.add_product_transposed(1.0, covariances.whole(), step.operand(0));
                    seal.check(step.operand(0))?;
                }
                Task::Checked { checksum } => {
                    // Nothing else reads Z after the check, so nothing else would notice damage to it.
                    if !matches!(&step.operands[0], Held::Whole(z) if z.checksum() == checksum) {
                        return Err(Failure::Damaged);
                    }
                    sums.corrections.add_product_transposed(1.0, step.operand(1), step.operand(0));
                    if t + 1 == self.tiling.tiles() {
                        return announce(Summary::of_sums(sums.finish(self.setup.data_vectors())));
                    }
                }
            }
        }
        Ok(None)
    }
}

impl Products {
    fn finish(&self, vectors: usize) -> Sums {
        let site = |(r, &explained)| {
            let gaps = (vectors..vectors + PROBES).map(|c| self.direct.get(r, c) - self.whitened.get(r, c));
            let kriged = (0..vectors).map(|c| self.direct.get(r, c) - self.corrections.get(r, c));
            Kriged::new(kriged.collect(), explained, gaps)
        };
        Sums { kriged: self.explained.iter().enumerate().map(site).collect(), ..Sums::default() }
    }
}
